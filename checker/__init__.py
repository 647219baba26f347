"""Checks LedgerProof's promises from outside, knowing only its manual. See docs/internals/promises.md."""

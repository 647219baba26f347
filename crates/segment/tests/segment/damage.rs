//! Files that are not what the ledger says give errors: never a panic, and never a short answer.

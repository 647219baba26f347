//! Exact, read-only SQL over one pinned view of the ledger.

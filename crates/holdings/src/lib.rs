//! Balances, statements and reconciliation from an index built during ingest.

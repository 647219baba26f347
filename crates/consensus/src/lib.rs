//! Replicates the ledger with Raft and mirrors it to every node.

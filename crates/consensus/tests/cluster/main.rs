//! The replicated ledger over real sockets and disks.

mod replication;
mod restarts;
#[allow(dead_code)]
mod rig;

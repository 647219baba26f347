//! The replicated ledger over real sockets and disks.

mod membership;
mod replication;
mod restarts;
mod rig;

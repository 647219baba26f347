//! The replicated ledger over real sockets and disks.

mod addresses;
mod conflicts;
mod head_starts;
mod links;
mod membership;
mod mirrors;
mod narrow_links;
mod older_disks;
mod ownership;
mod record;
mod rejoining;
mod replication;
mod restarts;
mod rig;
mod standstills;
mod twins;
mod zones;

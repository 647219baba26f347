//! The query log of several nodes, under faults.

mod bad_sectors;
mod clocks;
mod collection;
mod damage;
mod failed_syncs;
#[cfg(target_os = "linux")]
#[path = "../../../net/tests/failing_disk/mod.rs"]
mod failing_disk;
mod kept;
mod lens;
mod losses;
mod misses;
mod pieces;
mod requests;
mod restores;
mod rig;
mod room;
mod swaps;

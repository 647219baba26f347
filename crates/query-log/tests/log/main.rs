//! The query log of several nodes, under faults.

mod allowances;
mod archive_faults;
mod clocks;
mod closing;
mod costs;
mod disks;
#[cfg(target_os = "linux")]
#[path = "../../../net/tests/failing_disk/mod.rs"]
mod failing_disk;
mod failing_disks;
mod handing_on;
mod lens;
mod losses;
mod migration;
mod reading;
mod refilling;
mod releasing;
mod requests;
mod retractions;
mod rig;
mod room;
mod second_copies;
mod shares;
mod turns;
mod vouching;
mod witnesses;
mod zones;

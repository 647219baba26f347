//! The query log of several nodes, under faults.

mod bad_sectors;
mod clocks;
mod collection;
mod damage;
mod kept;
mod lens;
mod losses;
mod misses;
mod pieces;
mod requests;
mod restores;
mod rig;
mod room;

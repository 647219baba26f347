//! How much of a disk the log may take.
//!
//! A store's copies have a share of it. Questions go on beside full stores, so a spool takes part of the ledger's reserve: half, and a quarter more for short
//! lines, so that a few long statements do not stop every question.

use std::io;
use std::path::Path;
use store::Space;

/// Measures the disk that a folder is on.
pub type Gauge = fn(&Path) -> io::Result<Space>;

pub(crate) const SHORT_LINE_BYTES: usize = 4 << 10;

/// The copies have a tenth of each store's disk.
pub(crate) const SHARE_DIVISOR: u64 = 10;

pub(crate) fn share(space: &Space) -> u64 {
    space.size / SHARE_DIVISOR
}

/// For a copy that no spool waits for.
pub(crate) fn check_beside_reserve(space: Space, bytes: u64) -> io::Result<()> {
    if space.free < space.reserve + bytes { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
}

/// Fails if so many `bytes` of lines would leave the ledger too little.
pub(crate) fn check(space: Space, bytes: usize, are_long: bool) -> io::Result<()> {
    if space.free < space.reserve / if are_long { 2 } else { 4 } + bytes as u64 {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "the rest of the disk is kept for the ledger"));
    }
    Ok(())
}

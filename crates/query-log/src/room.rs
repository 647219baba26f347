//! How much of a disk that is nearly full a spool may take.
//!
//! Questions go on beside full stores, so it takes part of the ledger's reserve: half, and a quarter more for short
//! lines, so that a few long statements do not stop every question.

use std::io;
use std::path::Path;
use store::Space;

/// Measures the disk that a folder is on.
pub type Gauge = fn(&Path) -> io::Result<Space>;

pub(crate) const SHORT_LINE_BYTES: usize = 4 << 10;

/// Fails if so many `bytes` of lines would leave the ledger too little.
pub(crate) fn check(space: Space, bytes: usize, are_long: bool) -> io::Result<()> {
    if space.free < space.reserve / if are_long { 2 } else { 4 } + bytes as u64 {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "the rest of the disk is kept for the ledger"));
    }
    Ok(())
}

//! How much of a disk that is nearly full a spool may take.
//!
//! Questions go on beside full stores, so it takes part of the ledger's reserve: half, and a quarter more for short
//! lines, so that a few long statements do not stop every question.

use std::io;
use std::path::Path;
use store::Space;

/// Measures the disk that a folder is on.
pub type Gauge = fn(&Path) -> io::Result<Space>;

pub(crate) const SHORT_LINE_BYTES: u64 = 4 << 10;

/// Fails if a line of so many `bytes` would leave the ledger too little.
pub(crate) fn check(space: Space, bytes: u64) -> io::Result<()> {
    let kept = space.reserve / if bytes <= SHORT_LINE_BYTES { 4 } else { 2 };
    if space.free < kept + bytes {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "the rest of the disk is kept for the ledger"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_lines_are_refused_first_and_none_takes_the_last_quarter_of_the_reserve() {
        let (reserve, mut free) = (32 << 20, 32 << 20);
        for (bytes, left) in [(256 << 10, 16 << 20), (512, 8 << 20)] {
            while free > 0 && check(Space { free, reserve }, bytes).is_ok() {
                free -= bytes;
            }
            assert_eq!(free, left);
        }
    }
}

//! How much of a disk that is nearly full a spool may take.
//!
//! Questions go on beside full stores, so it takes part of the ledger's reserve: half, and a quarter more for short
//! lines, so that a few long statements do not stop every question. A backup's own line may take a little more.

use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;
use store::Space;

/// Measures the disk that a folder is on.
pub type Gauge = fn(&Path) -> io::Result<Space>;

pub(crate) const SHORT_LINE_BYTES: u64 = 4 << 10;

/// What a line is for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Claim {
    Ordinary,
    /// One is wanted most before work on full disks.
    Backup,
}

/// Fails if a line of so many `bytes` would leave the ledger too little.
pub(crate) fn check(space: Space, bytes: u64, claim: Claim) -> io::Result<()> {
    let kept = match claim {
        _ if bytes > SHORT_LINE_BYTES => space.reserve / 2,
        Claim::Ordinary => space.reserve / 4,
        Claim::Backup => space.reserve / 16,
    };
    if space.free < kept + bytes {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "the rest of the disk is kept for the ledger"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_lines_are_refused_first_and_only_a_backups_take_from_the_last_quarter_of_the_reserve() {
        let (reserve, mut free) = (32 << 20, 32 << 20);
        for (bytes, claim, left) in
            [(256 << 10, Claim::Ordinary, 16 << 20), (512, Claim::Ordinary, 8 << 20), (512, Claim::Backup, 2 << 20)]
        {
            while free > 0 && check(Space { free, reserve }, bytes, claim).is_ok() {
                free -= bytes;
            }
            assert_eq!(free, left);
        }
    }
}

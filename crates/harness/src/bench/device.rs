//! What the disk under a cluster has done, for all processes of the machine.

use crate::record::{Time, now};
use rustix::fs::{major, minor, stat};
use std::path::Path;

const SECTOR_BYTES: f64 = 512.0;

/// The places of counts in Linux's statistics of a block device.
const READS: usize = 0;
const SECTORS_READ: usize = 2;
const MS_READING: usize = 3;
const WRITES: usize = 4;

pub struct Device {
    counts: Vec<f64>,
    at: Time,
}

impl Device {
    /// `None` if `dir` is on no block device that Linux tells of.
    pub fn under(dir: &Path) -> Option<Self> {
        let number = stat(dir).ok()?.st_dev;
        let text = std::fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(number), minor(number))).ok()?;
        Some(Self { counts: text.split_whitespace().map(str::parse).collect::<Result<_, _>>().ok()?, at: now() })
    }

    pub fn since(&self, before: &Self, questions: usize) -> String {
        let [reads, sectors, ms, writes] =
            [READS, SECTORS_READ, MS_READING, WRITES].map(|nth| self.counts[nth] - before.counts[nth]);
        let questions = questions as f64;
        format!(
            "the disk made {:.1} reads of {:.0} KB in all and {:.1} writes for each: {:.0} reads a second, of {:.2} ms each",
            reads / questions,
            sectors * SECTOR_BYTES / 1e3 / questions,
            writes / questions,
            reads / (self.at - before.at),
            ms / reads.max(1.0),
        )
    }
}

//! How large a job may be on this node, and what it reserves of the node's memory for jobs.

use super::Config;
use ledger::State;
use ledger::sums::Piece;

/// To make a file takes about so many times the bytes of its legs or trees.
pub const FILE_GROWTH: usize = 8;

/// Each piece goes through all of its member's wallets, and costs each question a read. So a giant's file may have this much
/// for each row.
const FILE_BYTES_PER_ROW: usize = 64;

/// Every part by block of one member would seek all its wallets again. So its job may hold this much for each row, up to so many
/// times as much as others.
const JOB_BYTES_PER_ROW: usize = 1024;
const GIANT_TIMES: usize = 4;

/// A job's legs, and its files, may turn out half as large again as planned. Each may then have about half of the memory.
const PLANNED_PART: usize = 4;

impl Config {
    /// The bytes of legs that the job of one member may hold. That of several holds what one with no rows does.
    pub(super) fn legs_bytes(&self, rows: u64) -> usize {
        let giant = (rows as usize * JOB_BYTES_PER_ROW).min(GIANT_TIMES * self.job_bytes);
        giant.max(self.job_bytes).min(self.memory.bytes() / PLANNED_PART)
    }

    /// What a file of just this piece may hold, if that is more than others do.
    pub(super) fn giant_file_bytes(&self, view: &State, (member, _): Piece) -> usize {
        let wanted = view.sums.members[&member].rows as usize * FILE_BYTES_PER_ROW;
        wanted.min(self.memory.bytes() / PLANNED_PART / FILE_GROWTH)
    }

    /// What a job reserves that has more legs than one file takes: room for so many, and for a file on each thread.
    pub(super) fn large_job_bytes(&self, legs_bytes: usize, giant_file_bytes: usize) -> usize {
        2 * legs_bytes + FILE_GROWTH * giant_file_bytes.max(self.threads * self.file_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_job_fits_the_memory_of_any_worker() {
        for (workers, rows) in itertools::iproduct!([1, 2, 3, 8, 32, 128], [0, 40_000, 20_000_000]) {
            let config = Config::of_workers(workers);
            let giant_file = config.memory.bytes() / PLANNED_PART / FILE_GROWTH;
            let needed = config.large_job_bytes(config.legs_bytes(rows), giant_file);
            assert!(needed <= config.memory.bytes(), "{needed} bytes for {rows} rows on {workers} cores");
        }
    }
}

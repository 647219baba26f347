//! The breaks of all registers, a few at a time. Between two steps a scan holds no rows, and holds up no writer.

use crate::{BreakId, Reader, Result, Row, require};
use ledger::PeriodName;
use std::collections::BTreeSet;

/// The most breaks that one step looks at.
const STEP_BREAKS: usize = 4096;

/// A step ends once its rows take this.
pub const SCAN_STEP_BYTES: usize = 2 << 20;

/// Where a scan goes on.
#[derive(Clone, Copy, Debug)]
pub struct ScanCursor {
    next: BreakId,
    /// How many times a loss had been given up when it began.
    give_ups: usize,
}

impl Reader<'_> {
    /// The next rows of some funds or of all, by ID. There may be none though the scan goes on.
    pub fn scan(
        &self,
        funds: Option<&BTreeSet<String>>,
        period: Option<PeriodName>,
        cursor: Option<ScanCursor>,
    ) -> Result<(Vec<Row>, Option<ScanCursor>)> {
        self.check_funds(funds)?;
        let give_ups = self.registers.given_up.len();
        let ScanCursor { next, give_ups: first } = cursor.unwrap_or(ScanCursor { next: BreakId(0), give_ups });
        require!(first == give_ups, Unavailable, "a loss was given up while the breaks were read: ask again");
        let period = period.map(|it| self.period(it)).transpose()?;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for (nth, (&next, _)) in self.registers.breaks.range(next..).enumerate() {
            if nth == STEP_BREAKS || bytes >= SCAN_STEP_BYTES {
                return Ok((rows, Some(ScanCursor { next, give_ups })));
            }
            rows.extend(self.row_among(next, funds, period).inspect(|row| bytes += row.bytes()));
        }
        Ok((rows, None))
    }
}

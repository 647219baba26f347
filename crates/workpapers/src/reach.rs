//! Tells whoever saves a run or signs a break off if that will not be in a package.

use crate::registers::{Seen, key};
use crate::standing::Run;
use crate::{BreakId, Closed, Reader, Result, Row};
use corvid::{CHECKPOINT_INTERVAL, Height};
use jiff::Timestamp;
use ledger::PeriodName;
use std::collections::BTreeSet;

/// The blocks that the chain's key has signed in two ways.
#[derive(Clone, Copy, Default)]
pub(crate) struct Disputes<'a> {
    /// The first of them, until an operator resolves that.
    pub from: Option<Height>,
    /// The checkpoint of each resolved dispute, oldest first.
    pub resolved: &'a [Height],
    /// The last restore. Only a restore resolves a dispute.
    pub restored: Option<Timestamp>,
}

impl Disputes<'_> {
    /// Whether the run has looked at a disputed block, unless it is known to be later than the resolution. That may have
    /// replaced the block.
    pub fn touch(&self, Run { origin, terms, .. }: &Run) -> bool {
        let by_its_time = if self.restored.is_some_and(|time| time < origin.time) { self.resolved.len() } else { 0 };
        let since = self.resolved.iter().skip(terms.resolved_disputes.unwrap_or(by_its_time));
        let mut firsts = since.map(|checkpoint| (checkpoint + 1).saturating_sub(CHECKPOINT_INTERVAL)).chain(self.from);
        firsts.any(|first| first <= terms.until_block.unwrap_or(terms.basis.block))
    }
}

pub(crate) const DISPUTED: &str = "has looked at blocks that were disputed, and is not known to be later than a resolution. Save \
    the books again, with --until below those blocks or once the dispute is resolved";

impl Reader<'_> {
    /// The register from which packages take the fund's breaks, in place of those of this run.
    pub(crate) fn superseded_by(&self, Seen { series, run, .. }: &Seen) -> Option<PeriodName> {
        let basis = Some(&run.terms.basis).filter(|basis| self.is_closed(basis))?;
        let last = self.registers.runs.last(&series.fund, basis, self.through)?.terms.register;
        (key(last) != key(series.register)).then_some(last)
    }

    /// Fails if a lost entry may be a later run of the period, in any register.
    pub(crate) fn check_period(&self, period: &Closed, fund: &str) -> Result<()> {
        self.registers.holes.check_block(period.basis.block, &[fund]).map(drop)
    }

    /// For whoever reads a break.
    pub fn warnings_of_break(&self, id: BreakId, period: Option<PeriodName>) -> Result<Vec<String>> {
        let (seen, mut lines) = (self.find(id, period)?, Vec::new());
        for closed @ Closed { name, .. } in self.periods {
            let Some(in_period) = self.visible(id, Some(closed)) else { continue };
            if self.check_period(closed, &seen.series.fund).is_err() {
                lines.push(format!(
                    "How {id} stands in the package of {name} is unknown, since entries cannot be read."
                ));
            } else if let Some(other) = self.superseded_by(&in_period) {
                lines.push(format!(
                    "In the package of {name}, {id} is superseded, since its fund's last run is in the register {other}. No \
                     sign-off counts there until the books are saved in this register again."
                ));
            }
        }
        lines.extend(self.registers.holes.warnings(seen.series.register, seen.run.origin.entry));
        lines.extend(self.disputes.touch(seen.run).then(|| format!("The run of {id} {DISPUTED}.")));
        Ok(lines)
    }

    /// More of those, for whoever has just explained or approved it.
    pub fn warning_of_sign_off(&self, row: &Row) -> Option<String> {
        let words =
            || format!("This run of {} is of no closed period, so what is said of it here is in no package.", row.id);
        (row.period.is_none() && !self.periods.is_empty()).then(words)
    }

    /// For whoever has just saved it.
    pub(crate) fn warnings_of_run(&self, Run { origin, terms, .. }: &Run) -> Vec<String> {
        if !self.is_closed(&terms.basis) {
            let missed = |Closed { name, .. }: &Closed| {
                format!(
                    "The run ends with the period {name}, but is not in its package, since it has other versions or edges. \
                     To save it for that, name the period (--period)."
                )
            };
            return self.periods.iter().filter(|it| it.basis.block == terms.basis.block).map(missed).collect();
        }
        let before =
            terms.funds.iter().filter_map(|fund| self.registers.runs.last(fund, &terms.basis, origin.entry - 1));
        let others = before.map(|run| run.terms.register).filter(|&other| key(other) != key(terms.register));
        let replaced = |other| {
            format!(
                "In the package, this run takes the place of one in the register {other}. That one's breaks are now \
                 superseded, and their explanations and approvals no longer count."
            )
        };
        BTreeSet::from_iter(others.map(|other| other.to_string())).into_iter().map(replaced).collect()
    }
}

/// For whoever lists them.
pub(crate) fn warnings_of_rows(rows: &[Row]) -> Vec<String> {
    let superseded = rows.iter().filter_map(|row| Some((row.period?.to_string(), row.superseded_by?.to_string())));
    let lines = BTreeSet::from_iter(superseded).into_iter().map(|(period, other)| {
        format!(
            "In the package of {period}, some of these breaks are superseded by a later run in the register {other}."
        )
    });
    let disputed = rows.iter().any(|row| row.disputed).then(|| format!("The run of some of these breaks {DISPUTED}."));
    lines.chain(disputed).collect()
}

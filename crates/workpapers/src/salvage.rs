//! What still holds of an entry that was made after lost ones of its register.
//!
//! Later entries are built on the result, so these rules may never change for a loss that was given up under them.

use crate::entry::{Outcome, Target};
use crate::holes::Missing;
use crate::standing::{Break, Series, Standing};
use crate::{Act, BreakId, Fate, Finding, Registers};

impl Registers {
    /// `None` if the entry `number` is about a run, a difference or an explanation that only the lost ones had.
    pub(crate) fn salvage(&self, number: u64, act: Act, missing: Missing) -> Option<Act> {
        let holds = match act {
            Act::Run { terms, outcomes } => {
                let mut kept = Vec::<(BreakId, Outcome)>::new();
                for (id, outcome) in outcomes {
                    let is_second = kept.last().is_some_and(|(last, _)| *last == id);
                    kept.extend(self.salvage_outcome(number, id, outcome, is_second).map(|it| (id, it)));
                }
                return Some(Act::Run { terms, outcomes: kept });
            }
            Act::Explain(ref target, _) => self.meant(number, target, missing).is_some(),
            Act::Approve(ref target) => {
                let explained = self.meant(number, target, missing)?.explained.as_ref()?.origin.entry;
                target.explanation.map_or(explained > missing.last, |approved| approved == explained)
            }
            Act::GiveUp(_) => true,
        };
        holds.then_some(act)
    }

    /// The standing that was signed off, if it is known to have the difference that its author saw.
    fn meant(&self, number: u64, target: &Target, missing: Missing) -> Option<&Standing> {
        let of = self.breaks.get(&target.id)?;
        let standing = found(of, &self.series[of.series], target.run, number)?;
        let is_same = match &target.difference {
            Some(difference) => *difference == standing.finding.difference,
            None => target.run <= missing.before || standing.opened.entry > missing.last,
        };
        is_same.then_some(standing)
    }

    fn salvage_outcome(&self, number: u64, id: BreakId, outcome: Outcome, is_second: bool) -> Option<Outcome> {
        let Some(of) = self.breaks.get(&id) else { return outcome.finding().cloned().map(Outcome::Opened) };
        let series = &self.series[of.series];
        let stands_in = |run| found(of, series, run, number);
        let last = of.last(series, number).filter(|(it, _)| it.gone.is_none()).map(|(_, run)| run.origin.entry);
        // In place of a lost run, it follows the last that is left.
        let going_on = |from, finding: Finding, outcome: fn(u64, Finding) -> Outcome| {
            let from = if series.find_run(from).is_some() { Some(from) } else { last };
            match from.filter(|&from| stands_in(from).is_some_and(|it| it.finding.is_as(&finding))) {
                Some(from) => outcome(from, finding),
                None => Outcome::Opened(finding),
            }
        };
        Some(match outcome {
            Outcome::Kept(from, finding) => going_on(from, finding, Outcome::Kept),
            Outcome::Moved(from, finding) => going_on(from, finding, Outcome::Moved),
            Outcome::Gone(from, _) if stands_in(from).is_none() => {
                Outcome::Gone(last.filter(|_| !is_second)?, Fate::LostRun)
            }
            Outcome::Opened(_) | Outcome::Gone(..) | Outcome::Unproved | Outcome::Passed => outcome,
        })
    }
}

fn found<'a>(of: &'a Break, series: &Series, run: u64, through: u64) -> Option<&'a Standing> {
    of.found_in(series.find_run(run)?, through)
}

//! The rules for explaining and approving.

use crate::entry::Target;
use crate::reach::DISPUTED;
use crate::registers::Seen;
use crate::{Act, BreakId, Error, Explanation, Reader, Result, require};
use ledger::PeriodName;

/// A break as a request names it.
#[derive(Clone, Copy)]
pub struct Named {
    pub id: BreakId,
    /// Without one, it is meant as it stands in the last run that has compared it.
    pub period: Option<PeriodName>,
    /// As the user read it.
    pub version: Option<u64>,
}

impl<'a> Reader<'a> {
    /// A break that is still there, and is as the user saw it.
    fn current(&self, Named { id, period, version }: Named) -> Result<Seen<'a>> {
        let seen = self.find(id, period)?;
        if seen.standing.gone.is_some() {
            let standing = self.in_periods(id).into_iter().filter(|it| it.state.stands());
            let ways =
                String::from_iter(standing.map(|it| format!(". It stands in the period {}: name that", it.period)));
            let state = seen.standing.state().name().replace('_', " ");
            return Err(Error::Conflict(format!("{id} is {state}: the last run does not have it{ways}")));
        }
        let now = seen.standing.version;
        require!(
            version.is_none_or(|read| read == now),
            Conflict,
            "{id} has changed, and is at version {now}: read it again"
        );
        Ok(seen)
    }

    /// A new explanation takes the place of the last, and needs its own approval.
    pub fn explain(&self, named: Named, explanation: Explanation) -> Result<Act> {
        self.current(named).map(|seen| Act::Explain(target(&seen), explanation))
    }

    pub fn approve(&self, named: Named) -> Result<Act> {
        let (seen, id) = (self.current(named)?, named.id);
        require!(!self.disputes.touch(seen.run), Conflict, "the run of {id} {DISPUTED}");
        if let Some(approval) = &seen.standing.approved {
            return Err(Error::Conflict(format!("{id} is approved already, by {}", approval.by)));
        }
        let Some(explained) = &seen.standing.explained else {
            return Err(Error::Conflict(format!("{id} has no explanation to approve")));
        };
        let is_other = !explained.origin.holder().person.may_be(&self.access.holder_of(self.user).person);
        require!(is_other, Forbidden, "you explained {id}, so another person must approve it");
        Ok(Act::Approve(target(&seen)))
    }
}

fn target(Seen { id, series, run, standing, .. }: &Seen) -> Target {
    let (register, fund) = (series.register, series.fund.clone());
    let difference = Some(standing.finding.difference.clone());
    let explanation = standing.explained.as_ref().map(|it| it.origin.entry);
    Target { id: *id, run: run.origin.entry, register, fund, block: run.terms.basis.block, difference, explanation }
}

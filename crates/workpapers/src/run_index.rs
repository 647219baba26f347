//! Finds a fund's runs in all registers. Runs of the same funds share one list of them.

use crate::standing::Run;
use crate::{Basis, Funds};
use std::collections::HashMap;
use std::sync::Arc;

/// What a set of funds takes besides its names, and what a fund takes that no run has had before.
const SET_BYTES: usize = 256;
const FUND_BYTES: usize = 160;

#[derive(Default)]
pub(crate) struct RunIndex {
    /// The runs of each set of funds, in order.
    runs: Vec<Vec<Arc<Run>>>,
    /// Places in `runs`.
    sets: HashMap<Funds, u32>,
    by_fund: HashMap<Box<str>, Vec<u32>>,
}

impl RunIndex {
    /// Equal to `funds`, and in the memory of an earlier run's if there is one.
    pub fn shared(&self, funds: Funds) -> Funds {
        self.sets.get_key_value(&funds).map_or(funds, |(known, _)| known.clone())
    }

    /// About the most that a run of `funds` adds for them.
    pub fn bytes_for(&self, funds: &Funds) -> usize {
        if self.sets.contains_key(funds) {
            return 0;
        }
        let new = funds.iter().filter(|&fund| !self.by_fund.contains_key(fund)).map(|fund| FUND_BYTES + fund.len());
        SET_BYTES + funds.bytes() + 2 * size_of::<u32>() * funds.iter().len() + new.sum::<usize>()
    }

    pub fn add(&mut self, run: Arc<Run>) {
        let place = *self.sets.entry(run.terms.funds.clone()).or_insert_with_key(|funds| {
            let place = u32::try_from(self.runs.len()).expect("each set takes memory");
            funds.iter().for_each(|fund| self.by_fund.entry(fund.into()).or_default().push(place));
            self.runs.push(Vec::new());
            place
        });
        self.runs[place as usize].push(run);
    }

    /// A fund's last run of a basis.
    pub fn last(&self, fund: &str, basis: &Basis, through: u64) -> Option<&Arc<Run>> {
        let is_wanted = |run: &&Arc<Run>| run.origin.entry <= through && run.terms.basis == *basis;
        let lasts =
            self.by_fund.get(fund)?.iter().filter_map(|&place| self.runs[place as usize].iter().rfind(is_wanted));
        lasts.max_by_key(|run| run.origin.entry)
    }
}

//! What some blocks add to an oracle. Parts add up in any order, however the blocks were dealt among them.

use super::funds::{Address, Funds};
use super::history::{Change, History, Sum};
use super::sample::Sample;
use super::wallet::Leg;
use super::{Detail, Grid, Mark, Oracle};
use crate::digest::Digest;
use foldhash::HashMap;
use rayon::prelude::*;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Part {
    /// The totals of the blocks since the mark before.
    pub marks: BTreeMap<u64, Mark>,
    /// By owner. Only a full oracle has these.
    pub changes: HashMap<usize, Vec<Change>>,
    /// By owner and mark. Only a brief one has these.
    pub sums: HashMap<(usize, u64), Sum>,
    /// Of the sampled wallets.
    pub legs: HashMap<Address, Vec<Leg>>,
    /// Of the sampled transactions.
    pub transactions: HashMap<[u8; 32], Digest>,
}

impl Part {
    pub fn plus(mut self, other: Self) -> Self {
        for (block, theirs) in other.marks {
            let mark = self.marks.entry(block).or_default();
            mark.add(&theirs);
            // Only the part that had the mark's own block knows its hash.
            mark.hash = mark.hash.max(theirs.hash);
        }
        other.changes.into_iter().for_each(|(owner, changes)| self.changes.entry(owner).or_default().extend(changes));
        other.sums.into_iter().for_each(|(key, sum)| self.sums.entry(key).or_default().add(sum));
        other.legs.into_iter().for_each(|(wallet, legs)| self.legs.entry(wallet).or_default().extend(legs));
        other
            .transactions
            .into_iter()
            .for_each(|(hash, digest)| self.transactions.entry(hash).or_default().add(digest));
        self
    }

    /// It must have every block of the grid.
    pub fn into_oracle(mut self, funds: Funds, grid: Grid, detail: Detail) -> Oracle {
        let mut running = Mark::default();
        for mark in self.marks.values_mut() {
            running.add(mark);
            *mark = Mark { hash: mark.hash, ..running.clone() };
        }
        let mut sums = HashMap::<_, BTreeMap<_, _>>::default();
        self.sums.into_iter().for_each(|((owner, mark), sum)| _ = sums.entry(owner).or_default().insert(mark, sum));
        let of_owner = |(name, owner)| (name, self.changes.remove(&owner), sums.remove(&owner));
        let owners = Vec::from_iter(funds.owners.into_iter().map(of_owner)).into_par_iter();
        let owners = owners
            .map(|(name, changes, sums)| (name, History::new(changes.unwrap_or_default(), sums.unwrap_or_default())));
        Oracle {
            grid,
            detail,
            marks: self.marks,
            owners: owners.collect(),
            sample: Sample::new(self.legs, self.transactions),
            unlisted: Default::default(),
            pages: Default::default(),
        }
    }
}

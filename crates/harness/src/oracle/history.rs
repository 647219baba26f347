//! What one owner held at each mark.

use super::{Asset, fingerprint_of};
use crate::fingerprint::Fingerprint;
use dashu_int::IBig;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// It is kept either as balances or as sums, and the other is empty.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct History {
    /// For each asset, the balance from each mark at which it changed.
    balances: BTreeMap<Asset, Vec<(u64, IBig)>>,
    /// The changes that take effect at each mark.
    sums: BTreeMap<u64, Sum>,
}

/// What an asset's balance gains at a mark.
pub(super) type Change = (Asset, u64, IBig);

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sum {
    tokens: Fingerprint,
    items: Fingerprint,
    changes: usize,
}

impl Sum {
    pub fn of(asset: &Asset, change: IBig) -> Self {
        let (change, none) = (Fingerprint::of_balance(&asset.token, asset.id.as_ref(), change), Fingerprint::default());
        let (tokens, items) = if asset.id.is_some() { (none, change) } else { (change, none) };
        Self { tokens, items, changes: 1 }
    }

    pub fn add(&mut self, other: Self) {
        *self = Self {
            tokens: self.tokens + other.tokens,
            items: self.items + other.items,
            changes: self.changes + other.changes,
        };
    }
}

impl History {
    /// The changes may come in any order.
    pub fn new(mut changes: Vec<Change>, sums: BTreeMap<u64, Sum>) -> Self {
        changes.par_sort_unstable_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
        let mut balances = BTreeMap::<_, Vec<(u64, IBig)>>::new();
        for (asset, mark, change) in changes {
            let history = balances.entry(asset).or_insert_with(|| Vec::with_capacity(1));
            let balance = change + history.last().map_or(&IBig::ZERO, |(_, balance)| balance);
            history.pop_if(|last| last.0 == mark);
            history.push((mark, balance));
        }
        Self { balances, sums }
    }

    /// Those that are not zero.
    pub fn balances(&self, block: u64) -> impl Iterator<Item = (&Asset, &IBig)> {
        self.balances.iter().filter_map(move |(asset, history)| {
            let (_, balance) = history[..history.partition_point(|(mark, _)| *mark <= block)].last()?;
            (!balance.is_zero()).then_some((asset, balance))
        })
    }

    pub fn fingerprint(&self, block: u64) -> Fingerprint {
        fingerprint_of(self.balances(block)) + self.sums.range(..=block).map(|(_, sum)| sum.tokens + sum.items).sum()
    }

    pub fn most_rows(&self, block: u64) -> usize {
        self.balances(block).count() + self.sums.range(..=block).map(|(_, sum)| sum.changes).sum::<usize>()
    }

    pub fn drop_items(&mut self) {
        self.balances.retain(|asset, _| asset.id.is_none());
        self.sums.values_mut().for_each(|sum| sum.items = Fingerprint::default());
    }
}

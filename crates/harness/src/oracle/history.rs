//! What one owner held at each mark.

use super::{Asset, Detail, fingerprint_of};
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

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sum {
    tokens: Fingerprint,
    items: Fingerprint,
    changes: usize,
}

impl History {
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

/// Collects a [`History`] from changes in any order.
#[derive(Default)]
pub(super) struct Changes {
    balances: foldhash::HashMap<(Asset, u64), IBig>,
    sums: BTreeMap<u64, Sum>,
}

impl Changes {
    pub fn add(&mut self, detail: Detail, mark: u64, asset: &Asset, change: IBig) {
        match detail {
            Detail::Full => *self.balances.entry((asset.clone(), mark)).or_default() += change,
            Detail::Brief => {
                let sum = self.sums.entry(mark).or_default();
                let kind = if asset.id.is_some() { &mut sum.items } else { &mut sum.tokens };
                *kind = *kind + Fingerprint::of_balance(&asset.token, asset.id.as_ref(), change);
                sum.changes += 1;
            }
        }
    }

    pub fn finish(self) -> History {
        let mut changes: Vec<_> = self.balances.into_iter().collect();
        changes.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let mut balances = BTreeMap::<_, Vec<_>>::new();
        for ((asset, mark), change) in changes {
            let history = balances.entry(asset).or_insert_with(|| Vec::with_capacity(1));
            let balance = change + history.last().map_or(&IBig::ZERO, |(_, balance)| balance);
            history.push((mark, balance));
        }
        History { balances, sums: self.sums }
    }
}

//! The versioned registry of which fund owns which wallet.

use crate::{FundsVersion, digest::digest, numbering::Numbering, size::Size};
use corvid::{Address, B256, Height};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// What a fund takes in memory beside its name and rows, what each of its changes takes, and each row.
pub(crate) const FUND_BYTES: usize = 1024;
const CHANGE_BYTES: usize = 256;
pub(crate) const ROW_BYTES: usize = 48;

/// A fund's hold on a wallet over a span of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ownership {
    pub wallet: Address,
    pub from_block: Height,
    /// Exclusive. `None` while the wallet is owned.
    pub to_block: Option<Height>,
}

impl Ownership {
    pub fn covers(&self, block: Height) -> bool {
        self.from_block <= block && self.to_block.is_none_or(|to| block < to)
    }
}

/// A fund's rows, sorted and distinct, with their digest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Wallets(Arc<[Ownership]>, B256);

impl Wallets {
    pub fn new(mut rows: Vec<Ownership>) -> Self {
        rows.sort_unstable();
        rows.dedup();
        let digest = digest(&rows);
        Self(rows.into(), digest)
    }
}

/// What one version did to a fund.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Change {
    added: Vec<Ownership>,
    removed: Vec<Ownership>,
}

/// The newest definition is kept whole, and an earlier one is made by undoing the changes since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Fund {
    wallets: Arc<[Ownership]>,
    digest: B256,
    /// The first is never undone, and so is left empty.
    changes: OrdMap<FundsVersion, Arc<Change>>,
    /// The changes that took it off the list. They leave its wallets as they were.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_4")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    removals: OrdSet<FundsVersion>,
}

impl Fund {
    fn since(&self, version: FundsVersion) -> Option<FundsVersion> {
        self.changes.get_prev(&version).map(|(since, _)| *since).filter(|since| !self.removals.contains(since))
    }

    fn at(&self, version: FundsVersion) -> Option<(FundsVersion, Arc<[Ownership]>)> {
        let since = self.since(version)?;
        let mut was_there = BTreeMap::new();
        for (_, change) in self.changes.range(since.next()..).rev() {
            was_there.extend(change.added.iter().map(|row| (row, false)));
            was_there.extend(change.removed.iter().map(|row| (row, true)));
        }
        if was_there.is_empty() {
            return Some((since, self.wallets.clone()));
        }
        let mut wallets: Vec<Ownership> =
            self.wallets.iter().filter(|row| !was_there.contains_key(row)).copied().collect();
        wallets.extend(was_there.into_iter().filter_map(|(row, was_there)| was_there.then_some(row)));
        wallets.sort();
        Some((since, wallets.into()))
    }
}

/// The rows of `these` that are not among `those`. Both are sorted.
pub fn rows_without(these: &[Ownership], those: &[Ownership]) -> Vec<Ownership> {
    let mut those = those.iter().peekable();
    let is_absent = |row: &&Ownership| {
        while those.next_if(|other| other < row).is_some() {}
        those.peek() != Some(row)
    };
    these.iter().filter(is_absent).copied().collect()
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Funds {
    by_name: OrdMap<String, Fund>,
    /// From version 1 on.
    digests: Vector<B256>,
    pub version: FundsVersion,
    #[serde(skip)]
    pub(crate) numbering: Numbering,
}

impl Funds {
    /// A fund's wallets in `version`, sorted, with the version that last changed them. A definition that has since been
    /// replaced costs a pass over the fund.
    pub fn get(&self, name: &str, version: FundsVersion) -> Option<(FundsVersion, Arc<[Ownership]>)> {
        self.by_name.get(name)?.at(version)
    }

    /// The first part of [`Self::get`], which is always cheap.
    pub fn since(&self, name: &str, version: FundsVersion) -> Option<FundsVersion> {
        self.by_name.get(name)?.since(version)
    }

    /// Whether any version has the fund.
    pub fn has_had(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    /// Every fund in `version`, by name.
    pub fn iter(&self, version: FundsVersion) -> impl Iterator<Item = (&str, Arc<[Ownership]>)> {
        self.by_name.iter().filter_map(move |(name, fund)| Some((name.as_str(), fund.at(version)?.1)))
    }

    /// Like [`Self::iter`], for a reader that keeps its place for long.
    pub fn into_listed(self, version: FundsVersion) -> impl Iterator<Item = (String, Arc<[Ownership]>)> {
        self.by_name.into_iter().filter_map(move |(name, fund)| Some((name, fund.at(version)?.1)))
    }

    /// The names that [`Self::iter`] gives, each with its [`Self::since`].
    pub fn names(&self, version: FundsVersion) -> impl Iterator<Item = (&str, FundsVersion)> {
        self.by_name.iter().filter_map(move |(name, fund)| Some((name.as_str(), fund.since(version)?)))
    }

    /// Equal lists have equal digests, however they came about. That of the empty list is zero.
    pub fn digest(&self, version: FundsVersion) -> B256 {
        let place = self.numbering.place(version.0, self.count()).expect("the version is there");
        place.checked_sub(1).map_or(B256::ZERO, |nth| self.digests[nth])
    }

    /// The digest of a list that has only those of `names`, which rise, that are in `version`.
    ///
    /// Anyone who has a digest can test guesses at its list, so a reader who may not see all funds gets this one.
    pub fn digest_of<'a>(&self, names: impl IntoIterator<Item = &'a String>, version: FundsVersion) -> B256 {
        let of_fund = |name: &'a String| {
            let fund = self.by_name.get(name)?;
            let (_, wallets) = fund.at(version)?;
            Some((name, if Arc::ptr_eq(&wallets, &fund.wallets) { fund.digest } else { digest(&&*wallets) }))
        };
        let funds: Vec<_> = names.into_iter().filter_map(of_fund).collect();
        if funds.is_empty() { B256::ZERO } else { digest(&funds) }
    }

    /// False for one that is yet to come, or whose number was skipped.
    pub fn has(&self, version: FundsVersion) -> bool {
        self.numbering.place(version.0, self.count()).is_some()
    }

    pub(crate) fn count(&self) -> usize {
        self.digests.len()
    }

    pub(crate) fn ever_listed(&self) -> usize {
        self.by_name.len()
    }

    /// It counts the funds of the newest version.
    pub(crate) fn size(&self) -> Size {
        let of_change = |it: &Arc<Change>| CHANGE_BYTES + (it.added.len() + it.removed.len()) * ROW_BYTES;
        let of_fund = |(name, fund): (&String, &Fund)| {
            let history: usize = fund.changes.values().map(of_change).sum();
            let bytes = FUND_BYTES + name.len() + fund.wallets.len() * ROW_BYTES + history;
            Size { count: fund.since(self.version).iter().count(), bytes }
        };
        self.by_name.iter().map(of_fund).sum()
    }

    /// What a definition would add to that. One that only takes rows away is free, so that it is never refused.
    pub(crate) fn growth(&self, name: &str, Wallets(rows, _): &Wallets) -> Size {
        let Some(fund) = self.by_name.get(name) else {
            return Size { count: 1, bytes: FUND_BYTES + name.len() + rows.len() * ROW_BYTES + CHANGE_BYTES };
        };
        match (fund.since(self.version).is_none().into(), rows_without(rows, &fund.wallets).len()) {
            (0, 0) => Size::default(),
            (count, added) => Size { count, bytes: CHANGE_BYTES + 2 * added * ROW_BYTES },
        }
    }

    /// Whether making its imports again gives the same, digests included.
    pub(crate) fn is_intact(&self) -> bool {
        let mut imports = BTreeMap::<FundsVersion, Vec<_>>::new();
        for (name, fund) in &self.by_name {
            fund.changes.keys().for_each(|&version| imports.entry(version).or_default().push((name, fund)));
        }
        let mut again = Self { numbering: self.numbering.clone(), ..Self::default() };
        for (version, funds) in imports {
            let defined = |(name, fund): (&String, &Fund)| Some((name.clone(), fund.at(version)?.1.to_vec()));
            match funds[..] {
                [(name, fund)] if fund.removals.contains(&version) => again.remove(name),
                _ => again.import(funds.into_iter().filter_map(defined).collect()),
            };
        }
        again == *self
    }

    /// Redefines the funds named, and leaves the others. An import that changes nothing makes no version.
    pub fn import(&mut self, funds: BTreeMap<String, Vec<Ownership>>) -> FundsVersion {
        self.redefine(funds.into_iter().map(|(name, rows)| (name, Wallets::new(rows))))
    }

    pub(crate) fn redefine(&mut self, funds: impl IntoIterator<Item = (String, Wallets)>) -> FundsVersion {
        let (after, mut has_changed) = (self.next_version(), false);
        for (name, Wallets(wallets, digest)) in funds {
            let (change, changes, removals) = match self.by_name.get(&name).cloned() {
                None => Default::default(),
                Some(fund) if fund.digest == digest && fund.since(after).is_some() => continue,
                Some(Fund { wallets: known, changes, removals, .. }) => {
                    let (added, removed) = (rows_without(&wallets, &known), rows_without(&known, &wallets));
                    (Change { added, removed }, changes, removals)
                }
            };
            let changes = changes.update(after, Arc::new(change));
            self.by_name.insert(name, Fund { wallets, digest, changes, removals });
            has_changed = true;
        }
        if has_changed { self.make_version(after) } else { self.version }
    }

    /// Makes a version without the fund, unless the list lacks it already. Earlier versions keep it.
    pub fn remove(&mut self, name: &str) -> FundsVersion {
        let after = self.next_version();
        let Some(fund) = self.by_name.get_mut(name).filter(|fund| fund.since(after).is_some()) else {
            return self.version;
        };
        fund.changes.insert(after, Arc::default());
        fund.removals.insert(after);
        self.make_version(after)
    }

    fn next_version(&self) -> FundsVersion {
        FundsVersion(self.numbering.number(self.count() + 1))
    }

    fn make_version(&mut self, version: FundsVersion) -> FundsVersion {
        let listed = self.by_name.iter().filter(|(_, fund)| fund.since(version).is_some());
        let funds = Vec::from_iter(listed.map(|(name, fund)| (name, fund.digest)));
        self.digests.push_back(if funds.is_empty() { B256::ZERO } else { digest(&funds) });
        self.version = version;
        version
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_grows_by_what_was_foreseen_and_its_history_counts() {
        let mut funds = Funds::default();
        for wallets in [0..100, 50..150, 50..150, 0..100] {
            let row = |nth| Ownership { wallet: Address::with_last_byte(nth), from_block: 0, to_block: None };
            let rows = Wallets::new(wallets.map(row).collect());
            let foreseen: Size = [funds.size(), funds.growth("oak", &rows)].into_iter().sum();
            funds.redefine([("oak".into(), rows)]);
            assert_eq!(funds.size(), foreseen);
        }
        assert!(funds.size().bytes > 300 * size_of::<Ownership>());
    }
}

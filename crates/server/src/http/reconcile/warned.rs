//! A run's warnings by fund, as its register keeps them. A package may be of only some of the funds, so they have no counts.

use holdings::{SharedWallet, Warnings};
use ledger::warning::Warning;
use reconciliation::transactions::Counts;
use reconciliation::{Materiality, NamedWallets};
use std::collections::{BTreeMap, BTreeSet};
use workpapers::Funds;

/// All that the reply's warnings are made from. Those of its bound are in every certificate of a package.
pub struct Warned<'a> {
    pub of_balances: &'a [(String, Warnings)],
    pub of_rows: &'a [(String, Counts)],
    pub shared_wallets: &'a [SharedWallet],
    pub has_rows_without_wallet: &'a (dyn Fn(&str) -> bool + Sync),
}

pub fn of_rows(counts: Counts) -> Vec<Warning> {
    vec![Warning::MatchedWithoutHash(counts.without_hash), Warning::MatchedAsNetAmount(counts.netted)]
}

impl Warned<'_> {
    /// Each line, and those of the compared `funds` that it is about. What was set aside has its own terms.
    pub fn lines(
        &self,
        funds: &BTreeSet<String>,
        materiality: Option<&Materiality>,
        named_wallets: Option<&NamedWallets>,
    ) -> BTreeMap<String, Funds> {
        let of_balances = self.of_balances.iter().flat_map(|(fund, own)| own.list().map(|it| (fund, it)));
        let of_rows = self.of_rows.iter().flat_map(|(fund, own)| of_rows(*own).into_iter().map(move |it| (fund, it)));
        let sharing = BTreeSet::from_iter(self.shared_wallets.iter().flat_map(|it| &it.funds));
        let shared = funds.iter().filter(|fund| sharing.contains(fund)).map(|fund| (fund, Warning::SharedWallets(1)));
        let counted =
            of_balances.chain(of_rows).chain(shared).filter_map(|(fund, it)| Some((fund, it.without_count()?)));
        let threshold = materiality.and_then(Materiality::warning_of_threshold);
        let others = funds.iter().flat_map(|fund| {
            let summed = named_wallets.and_then(|it| it.warning_of(fund, || (self.has_rows_without_wallet)(fund)));
            summed.into_iter().chain(threshold.map(String::from)).map(move |line| (fund, line))
        });
        let mut lines = BTreeMap::<String, Vec<&String>>::new();
        counted.chain(others).for_each(|(fund, line)| lines.entry(line).or_default().push(fund));
        lines.into_iter().map(|(line, funds)| (line, funds.into_iter().collect())).collect()
    }
}

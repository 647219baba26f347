//! What a reconciliation shows to agree exactly, whatever its policy and its options.

use corvid::{Address, Asset};
use holdings::{Books, Break};
use ledger::FundsVersion;
use query::Bound;
use reconciliation::NamedWallets;
use reconciliation::transactions::Pairs;
use std::collections::{BTreeMap, BTreeSet};
use workpapers::{Basis, Fate, Finding, Witness};

pub struct Exact<'a> {
    bound: &'a Bound,
    compared: Compared<'a>,
}

enum Compared<'a> {
    Balances(&'a Books, BTreeMap<(&'a str, Asset), Differences>),
    Transactions(&'a BTreeMap<String, Pairs>, Option<&'a NamedWallets>),
}

/// Those of one fund's balances of one asset.
#[derive(Default)]
struct Differences {
    wallets: BTreeSet<Option<Address>>,
    has_set_aside: bool,
}

impl<'a> Exact<'a> {
    /// `rows` are all the differences, whatever their class.
    pub fn of_balances(
        bound: &'a Bound,
        books: &'a Books,
        rows: &'a [Break],
        is_saved: impl Fn(&Break) -> bool,
    ) -> Self {
        let mut all = BTreeMap::<_, Differences>::new();
        for row in rows {
            let own = all.entry((&*row.fund, row.asset())).or_default();
            own.wallets.insert(row.wallet.as_deref().copied());
            own.has_set_aside |= !is_saved(row);
        }
        Self { bound, compared: Compared::Balances(books, all) }
    }

    pub fn of_transactions(
        bound: &'a Bound,
        pairs: &'a BTreeMap<String, Pairs>,
        named: Option<&'a NamedWallets>,
    ) -> Self {
        Self { bound, compared: Compared::Transactions(pairs, named) }
    }

    fn owns(&self, fund: &str, wallet: Address) -> bool {
        let (_, holds) = self.bound.view.funds.get(fund, self.bound.funds_version).expect("it has been compared");
        let rest = holds[holds.partition_point(|it| it.wallet < wallet)..].iter();
        rest.take_while(|it| it.wallet == wallet).any(|it| it.covers(self.bound.block))
    }

    fn of_balance(&self, finding: &Finding, books: &Books, differences: Option<&Differences>) -> Fate {
        let Some(wallet) = finding.wallet else {
            return if differences.is_none() { Fate::Cleared } else { Fate::Differs };
        };
        let books = &books.funds[&*finding.fund];
        let is_compared = books.is_by_wallet()
            && !books.has_without_wallet(finding.asset())
            && (&*finding.kind == "wallet_not_owned" || self.owns(&finding.fund, wallet));
        match differences {
            _ if !is_compared => Fate::OtherWallets,
            // The amount may only have moved to another wallet, where it is in no break.
            Some(it) if it.has_set_aside || it.wallets.contains(&Some(wallet)) => Fate::Differs,
            _ => Fate::Cleared,
        }
    }
}

fn of_transaction(finding: &Finding, pairs: &Pairs, is_by_wallet: bool) -> Fate {
    let (asset, hash) = (finding.asset(), finding.tx_hash.as_deref().filter(|_| finding.has_movement()));
    if finding.wallet.is_some() && !is_by_wallet {
        Fate::OtherWallets
    } else if pairs.has_all(asset) || hash.is_some_and(|&hash| pairs.has_transaction(asset, hash, finding.wallet)) {
        Fate::Cleared
    } else {
        Fate::Unpaired
    }
}

impl Witness for Exact<'_> {
    fn had_same_wallets(&self, fund: &str, earlier: &Basis) -> bool {
        let funds = &self.bound.view.funds;
        funds.since(fund, FundsVersion(earlier.funds_version)) == funds.since(fund, self.bound.funds_version)
    }

    fn testify(&self, finding: &Finding) -> Fate {
        let fund = &*finding.fund;
        match &self.compared {
            Compared::Balances(books, all) => self.of_balance(finding, books, all.get(&(fund, finding.asset()))),
            Compared::Transactions(pairs, named) => {
                of_transaction(finding, &pairs[fund], named.is_some_and(|it| it.is_by_wallet(fund)))
            }
        }
    }
}

//! Applies the user's policy to the differences between books and the chain.

use crate::{Amount, AsOf, Books, Break, BreakKind, Holdings, HoldingsError, Reconciliation, unbounded};
use admission::Account;
use corvid::{Address, Asset};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use ledger::Ownership;
use reconciliation::{Assessed, Materiality, Parts, Rounding, Valuation, Worth};

/// What a price and a value add to a break, with their JSON.
const VALUE_BYTES: usize = 256;

impl Reconciliation {
    /// Classes and totals the differences that were found between `books` and the chain.
    pub async fn assess(
        &mut self,
        (holdings, as_of, books): (&Holdings, &AsOf, &Books),
        valuation: &Valuation,
        memory: &Account,
    ) -> Result<(), HoldingsError> {
        if valuation.policy.is_exact() {
            return Ok(());
        }
        memory.try_take(self.breaks.len() * VALUE_BYTES).map_err(|busy| HoldingsError::Busy(busy.to_string()))?;
        for rows in Vec::from_iter(self.breaks.chunk_by_mut(|a, b| a.fund == b.fund)) {
            let (_, holds) = as_of.view.funds.get(&rows[0].fund, as_of.funds).expect("it has been compared");
            let books = &books.funds[&*rows[0].fund];
            for row in rows {
                tokio::task::consume_budget().await;
                let is_qualitative = row.kind == BreakKind::WalletNotOwned || row.label.negative;
                let rounding = valuation.policy.rounding(row.label.decimals, valuation.version);
                let rows = match row.wallet {
                    _ if is_qualitative => None,
                    Some(_) => Some(Parts::default()),
                    None => {
                        let parts = books.parts_of(row.asset(), &holds, as_of.block).collect();
                        holdings.rounded_terms((as_of, &holds), row, &rounding, parts).await?
                    }
                };
                let (books, chain, decimals) = (&unbounded(row.books), &unbounded(row.chain), row.label.decimals);
                let assessed = Assessed { books, chain, decimals, rows, may_be_unrelated: false, is_qualitative };
                row.assessment = valuation.assess(row.asset(), assessed);
            }
        }
        let worth = self.worth((as_of, books), valuation).await;
        self.materiality = Materiality::of(&valuation.policy, &worth, self.breaks.iter().map(|row| &row.assessment));
        Ok(())
    }

    /// A negative amount counts as nothing, since a misread event can make one of any size.
    async fn worth(&self, (as_of, books): (&AsOf, &Books), valuation: &Valuation) -> Worth {
        let (mut sums, mut worth) = (HashMap::<Asset, [reconciliation::Amount; 2]>::default(), Worth::default());
        let mut add = |asset: Asset, sides: [Amount; 2]| {
            if valuation.counts(asset) {
                sums.entry(asset).or_default().iter_mut().zip(sides).for_each(|(sum, it)| sum.0 += unbounded(it).0);
            }
        };
        // The chain has what the books have, but for the breaks.
        for (_, balance) in books.compared(as_of).take_while(|_| !valuation.prices.is_empty()) {
            tokio::task::consume_budget().await;
            add(balance.asset, [balance.amount.max(Amount::ZERO); 2]);
        }
        for row in &self.breaks {
            tokio::task::consume_budget().await;
            let [booked, held] = [row.books, row.chain].map(|it| it.max(Amount::ZERO));
            let is_foreign = row.kind == BreakKind::WalletNotOwned;
            add(row.asset(), if is_foreign { [booked, Amount::ZERO] } else { [Amount::ZERO, held - booked] });
        }
        for (asset, sides) in sums {
            let listed = || as_of.view.tokens.get(&asset.token, as_of.tokens).map(|it| it.decimals);
            worth += valuation.worth(asset, asset.token_id.map(|_| 0).or_else(listed), sides);
        }
        worth
    }
}

impl Holdings {
    /// The terms whose rounding explains a difference in the sum of some `rows` of the books, if any do.
    async fn rounded_terms(
        &self,
        (as_of, holds): (&AsOf, &[Ownership]),
        sum: &Break,
        rounding: &Rounding,
        rows: Vec<(Option<Address>, Amount)>,
    ) -> Result<Option<Parts>, HoldingsError> {
        let exact = |amount| unbounded(amount).0;
        let parts: Parts = Vec::from_iter(rows.iter().map(|it| exact(it.1))).iter().collect();
        let explain = |terms: Option<&[_]>| {
            rounding.explain((&exact(sum.books), parts), (&exact(sum.chain), terms.map(<[_]>::iter)))
        };
        let wallets = Vec::from_iter(rows.iter().filter_map(|it| it.0));
        // The wallets' own balances are read only if their rounding could come to so much.
        let is_in_reach = !wallets.is_empty() && rounding.is_close(&exact(sum.books), &exact(sum.chain), holds.len());
        if let found @ Some(_) = explain(None) {
            return Ok(found);
        } else if !is_in_reach {
            return Ok(None);
        }
        let held = self.balances_of_wallets(as_of, &wallets, sum.asset()).await?;
        let with = |more: &[Amount]| explain(Some(&Vec::from_iter(held.iter().chain(more).copied().map(exact))));
        // One row with no wallet may stand for all the others. Or they have none, since each rounds to zero.
        let found = with(&[held.iter().fold(sum.chain, |rest, &it| rest - it)]);
        if found.is_some() || with(&[]).is_none() {
            return Ok(found);
        }
        let named = HashSet::from_iter(wallets);
        let others = holds.iter().filter(|it| it.covers(as_of.block) && !named.contains(&it.wallet));
        let others = others.map(|it| it.wallet).unique().collect_vec();
        Ok(with(&self.balances_of_wallets(as_of, &others, sum.asset()).await?))
    }
}

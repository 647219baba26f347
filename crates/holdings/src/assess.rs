//! Applies the user's policy to the differences between books and the chain.

use crate::{Amount, AsOf, Books, BreakKind, HoldingsError, Reconciliation, unbounded};
use admission::Account;
use corvid::Asset;
use foldhash::HashMap;
use reconciliation::{Assessed, Materiality, Valuation, Worth};

/// What a price and a value add to a break, with their JSON.
const VALUE_BYTES: usize = 256;

impl Reconciliation {
    /// Classes and totals the differences that were found between `books` and the chain.
    pub async fn assess(
        &mut self,
        (as_of, books): (&AsOf, &Books),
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
                // A row of zero is taken to have lost an amount with the balance's sign.
                let is_negative = |part: Amount| if part.is_zero() { row.chain } else { part }.is_negative();
                let rows = (!is_qualitative).then(|| match row.wallet {
                    Some(_) => [is_negative(row.books)].into_iter().collect(),
                    None => books.parts_of(row.asset(), &holds, as_of.block).map(is_negative).collect(),
                });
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

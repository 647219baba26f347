//! Pages of a fund's balances, wallet by wallet. Each wallet is looked up as any address is.

use crate::{
    AsOf, Balances, BalancesPage, Cursor, Holding, Holdings, HoldingsError, Marks, Subject, WalletHolding, WalletsPage,
    Warnings,
};
use corvid::{Address, Asset};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A page is cut short after this many, to bound its time.
const MAX_PAGE_WALLETS: usize = 128;
const WALLETS_AT_ONCE: usize = 8;

impl Holdings {
    /// Up to `limit` balances of the wallets that a fund owns at the bound, from [`Cursor::first_by_wallet`] or from a
    /// page's `next`. A page may be short and not the last. The pages' warnings add up.
    pub async fn holdings_by_wallet(
        self: &Arc<Self>,
        as_of: &AsOf,
        cursor: &Cursor,
        limit: usize,
    ) -> Result<WalletsPage, HoldingsError> {
        let (fund, from) = cursor.place_by_wallet(as_of, limit)?;
        let unknown = || HoldingsError::UnknownFund { name: fund.clone(), version: as_of.funds };
        let (_, stakes) = as_of.view.funds.get(fund, as_of.funds).ok_or_else(unknown)?;
        let owned = stakes.iter().filter(|stake| stake.covers(as_of.block)).map(|stake| stake.wallet);
        let owned = owned.sorted_unstable().dedup().collect_vec();
        let mut wallets = owned.iter().copied().filter(|wallet| *wallet >= from.0);
        let starts =
            wallets.by_ref().take(MAX_PAGE_WALLETS).map(|it| if it == from.0 { from } else { (it, Asset::default()) });
        let look_ups = starts.map(|start| self.of_wallet(as_of, start, cursor.only, limit).boxed()).collect_vec();

        let rows = async {
            let (mut found, mut rows) = (stream::iter(look_ups).buffered(WALLETS_AT_ONCE), Vec::new());
            while let Some((more, next)) = found.try_next().await? {
                rows.extend(more);
                let next = rows.get(limit).map(|row| place_of(row, &rows[limit - 1])).or(next);
                if next.is_some() {
                    rows.truncate(limit);
                    return Ok((rows, next));
                }
            }
            Ok((rows, wallets.next().map(|wallet| (wallet, Asset::default()))))
        };
        let fund = Subject::Fund(fund.clone());
        let ((holdings, next), (mut warnings, of_fund)) =
            futures::try_join!(rows, self.marked_holdings(as_of, &fund, cursor))?;
        // A token that the fund holds is in some wallet. One whose balances cancel out is counted where it first appears.
        of_fund.values().filter(|_| cursor.is_first()).for_each(|&marks| warnings.count_token(marks));
        let others = holdings.iter().map(|row| (row.holding.token, row.holding.label.marks));
        let others = others.filter(|(token, marks)| marks.any() && !of_fund.contains_key(token));
        for (token, marks) in others.unique_by(|(token, _)| *token).collect_vec() {
            let earlier = &owned[..owned.partition_point(|&wallet| (wallet, token.into()) < from)];
            if !self.is_held_by_any(as_of, earlier, token).await? {
                warnings.count_token(marks);
            }
        }
        warnings.count_negative(holdings.iter().map(|row| &row.holding.label));
        let next = next.map(|(wallet, asset)| cursor.at(wallet, asset));
        Ok(WalletsPage { holdings, next: next.map(|cursor| cursor.to_string()), warnings })
    }

    /// The page's share of the events that name the fund's wallets, and the listed tokens that the fund holds with a mark.
    async fn marked_holdings(
        self: &Arc<Self>,
        as_of: &AsOf,
        fund: &Subject,
        cursor: &Cursor,
    ) -> Result<(Warnings, BTreeMap<Address, Marks>), HoldingsError> {
        let mut parts = match cursor.only {
            None => self.holdings_in_parts(as_of, fund, |rows| marked(rows)).await?,
            Some(token) => {
                let Balances { holdings, warnings } = self.holding(as_of, fund, token).await?;
                stream::iter([Ok((marked(holdings.into_iter()), warnings))]).boxed()
            }
        };
        let (mut warnings, mut tokens) = (Warnings::default(), BTreeMap::new());
        while let Some((marked, theirs)) = parts.try_next().await? {
            tokens.extend(marked);
            if cursor.is_first() {
                warnings.add_wallets(&theirs);
            }
        }
        Ok((warnings, tokens))
    }

    async fn is_held_by_any(
        self: &Arc<Self>,
        as_of: &AsOf,
        wallets: &[Address],
        token: Address,
    ) -> Result<bool, HoldingsError> {
        // The nearest wallets were looked up for the last page, and are remembered.
        let look_ups =
            wallets.iter().rev().map(|&it| self.of_wallet(as_of, (it, token.into()), Some(token.into()), 1).boxed());
        let found = stream::iter(look_ups.collect_vec()).buffered(WALLETS_AT_ONCE);
        found.try_any(|(rows, _)| std::future::ready(!rows.is_empty())).await
    }

    /// Up to `limit` of a wallet's balances from a token on, and where the others start.
    async fn of_wallet(
        self: &Arc<Self>,
        as_of: &AsOf,
        (wallet, from): (Address, Asset),
        only: Option<Asset>,
        limit: usize,
    ) -> Result<(Vec<WalletHolding>, Option<(Address, Asset)>), HoldingsError> {
        let subject = Subject::Wallet(wallet);
        let (holdings, next) = match only {
            Some(token) => (self.holding(as_of, &subject, token).await?.holdings, None),
            None => {
                let cursor = Cursor::first_of_holdings(as_of, subject).at(Address::ZERO, from);
                let BalancesPage { holdings, next, .. } = self.holdings_page(as_of, &cursor, limit).await?;
                (holdings, next.map(|next| next.parse::<Cursor>()).transpose()?.map(|next| next.from_asset))
            }
        };
        let rows =
            holdings.into_iter().filter(|it| it.asset() >= from).map(|holding| WalletHolding { wallet, holding });
        Ok((rows.collect(), next.map(|token| (wallet, token))))
    }
}

/// Where a page starts that has `row` first. It is within a token only if that has the row `before` it too.
fn place_of(row: &WalletHolding, before: &WalletHolding) -> (Address, Asset) {
    let has_begun = (row.wallet, row.holding.token) == (before.wallet, before.holding.token);
    (row.wallet, if has_begun { row.holding.asset() } else { row.holding.token.into() })
}

fn marked(rows: impl Iterator<Item = Holding>) -> Vec<(Address, Marks)> {
    rows.map(|row| (row.token, row.label.marks)).filter(|it| it.1.any()).collect()
}

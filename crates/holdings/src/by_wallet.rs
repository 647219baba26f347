//! Pages of a fund's balances, wallet by wallet.

use crate::legs::merging;
use crate::totals::{self, Page, Wanted};
use crate::{
    Amount, AsOf, Balances, BalancesPage, Cursor, Holding, Holdings, HoldingsError, Marks, Subject, WalletHolding,
    WalletsPage, Warnings,
};
use accounts::TokenRange;
use corvid::{Address, Asset, Span};
use futures::{StreamExt, TryStreamExt, stream};
use holdings_index::definition::Definition;
use holdings_index::order::{Detail, Kinds};
use itertools::Itertools;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A page is cut short after this many, to bound its time.
const MAX_PAGE_WALLETS: usize = 4096;

/// A page reads so many wallets together at first. Then it goes by their rows, up to the most.
const FIRST_WALLETS: usize = 8;
const MOST_WALLETS: usize = 512;

/// Some rows, and the wallet and asset at which their last wallet's others start.
type Found = (Vec<WalletHolding>, Option<(Address, Asset)>);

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
        let owned = owned.dedup().collect_vec();
        let rows = async {
            let (wallets, mut rows, mut done) = (&owned[owned.partition_point(|&it| it < from.0)..], Vec::new(), 0);
            while done < wallets.len().min(MAX_PAGE_WALLETS) {
                let (count, (more, next)) = if wallets[done] == from.0 && from.1 != Asset::default() {
                    (1, self.of_wallet(as_of, from, cursor.only, limit).await?)
                } else {
                    let needed = (limit + 1 - rows.len()) * done / rows.len().max(1);
                    let count = needed.clamp(FIRST_WALLETS, MOST_WALLETS).min(wallets.len() - done);
                    (count, self.of_wallets(as_of, &wallets[done..done + count], cursor.only, limit).await?)
                };
                rows.extend(more);
                done += count;
                let next = rows.get(limit).map(|row| place_of(row, &rows[limit - 1])).or(next);
                if next.is_some() {
                    rows.truncate(limit);
                    return Ok((rows, next));
                }
            }
            Ok((rows, wallets.get(done).map(|&wallet| (wallet, Asset::default()))))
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
            if !self.is_held_by_any(as_of, earlier, cursor.only.unwrap_or(token.into())).await? {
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
        asset: Asset,
    ) -> Result<bool, HoldingsError> {
        for some in wallets.rchunks(MOST_WALLETS) {
            if !self.of_wallets(as_of, some, Some(asset), 1).await?.0.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What each of some wallets holds of an asset, if anything.
    pub(crate) async fn balances_of_wallets(
        &self,
        as_of: &AsOf,
        wallets: &[Address],
        asset: Asset,
    ) -> Result<Vec<Amount>, HoldingsError> {
        let mut all = Vec::new();
        for some in wallets.chunks(MOST_WALLETS) {
            let (rows, _) = self.of_wallets(as_of, some, Some(asset), usize::MAX).await?;
            all.extend(rows.into_iter().filter(|it| it.holding.asset() == asset).map(|it| it.holding.amount));
        }
        Ok(all)
    }

    /// Some wallets' balances. They end with the wallet that brings them over `limit`.
    async fn of_wallets(
        &self,
        as_of: &AsOf,
        wallets: &[Address],
        only: Option<Asset>,
        limit: usize,
    ) -> Result<Found, HoldingsError> {
        let (block, wanted) = (as_of.block, Wanted { only, limit, ..Wanted::ALL });
        let definitions = wallets.iter().map(|&wallet| Arc::new(Definition::of_wallet(wallet))).collect();
        let mut order = as_of
            .order(definitions, TokenRange::ALL, Span::new(0, block + 1), Detail::Net)
            .narrowed_to(wanted.tokens());
        order.focus.kinds = Kinds::AMOUNTS;
        let (all, tokens) = futures::try_join!(self.gatherer.excerpts(&order), self.tokens(as_of))?;
        let mut rows = Vec::new();
        for (definition, excerpts) in order.definitions.into_iter().zip(all) {
            let (wallet, tokens) = (definition.stakes[0].wallet, tokens.clone());
            let page = merging(excerpts, move |it| totals::balances((&tokens, &definition), it, block, wanted));
            let Page { rows: own, next, .. } = page.await?;
            rows.extend(own.into_iter().map(|holding| WalletHolding { wallet, holding }));
            if next.is_some() || rows.len() > limit {
                return Ok((rows, next.map(|asset| (wallet, asset))));
            }
        }
        Ok((rows, None))
    }

    /// Up to `limit` of a wallet's balances from a token on, and where the others start.
    async fn of_wallet(
        self: &Arc<Self>,
        as_of: &AsOf,
        (wallet, from): (Address, Asset),
        only: Option<Asset>,
        limit: usize,
    ) -> Result<Found, HoldingsError> {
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

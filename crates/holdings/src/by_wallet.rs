//! Pages of a fund's balances, wallet by wallet. Each wallet is looked up as any address is.

use crate::{AsOf, BalancesPage, Cursor, Holdings, HoldingsError, Subject, WalletHolding, WalletsPage};
use corvid::Address;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use std::sync::Arc;

/// A page is cut short after this many, to bound its time.
const MAX_PAGE_WALLETS: usize = 128;
const WALLETS_AT_ONCE: usize = 8;

impl Holdings {
    /// Up to `limit` balances of the wallets that a fund owns at the bound, from [`Cursor::first_by_wallet`] or from a
    /// page's `next`. A page may be short and not the last.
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
        let mut wallets = owned.filter(|wallet| *wallet >= from.0).sorted_unstable().dedup();
        let starts =
            wallets.by_ref().take(MAX_PAGE_WALLETS).map(|it| if it == from.0 { from } else { (it, Address::ZERO) });
        let look_ups = starts.map(|start| self.of_wallet(as_of, start, cursor.token, limit).boxed()).collect_vec();

        let rows = async {
            let (mut found, mut rows) = (stream::iter(look_ups).buffered(WALLETS_AT_ONCE), Vec::new());
            while let Some((more, next)) = found.try_next().await? {
                rows.extend(more);
                let next = rows.get(limit).map(|row: &WalletHolding| (row.wallet, row.holding.token)).or(next);
                if next.is_some() {
                    rows.truncate(limit);
                    return Ok((rows, next));
                }
            }
            Ok((rows, wallets.next().map(|wallet| (wallet, Address::ZERO))))
        };
        let fund = Subject::Fund(fund.clone());
        let ((holdings, next), mut warnings) = futures::try_join!(rows, self.wallets_warnings(as_of, &fund))?;
        let tokens = holdings.iter().map(|row| &row.holding).unique_by(|holding| holding.token);
        tokens.for_each(|holding| warnings.count_token(holding.label.marks));
        let next = next.map(|(wallet, token)| cursor.at(wallet, token));
        Ok(WalletsPage { holdings, next: next.map(|cursor| cursor.to_string()), warnings })
    }

    /// Up to `limit` of a wallet's balances from a token on, and where the others start.
    async fn of_wallet(
        self: &Arc<Self>,
        as_of: &AsOf,
        (wallet, from): (Address, Address),
        only: Option<Address>,
        limit: usize,
    ) -> Result<(Vec<WalletHolding>, Option<(Address, Address)>), HoldingsError> {
        let subject = Subject::Wallet(wallet);
        let (holdings, next) = match only {
            Some(token) => (self.holding(as_of, &subject, token).await?.holdings, None),
            None => {
                let cursor = Cursor::first_of_holdings(as_of, subject).at(Address::ZERO, from);
                let BalancesPage { holdings, next, .. } = self.holdings_page(as_of, &cursor, limit).await?;
                (holdings, next.map(|next| next.parse::<Cursor>()).transpose()?.map(|next| next.from_token))
            }
        };
        let rows = holdings.into_iter().map(|holding| WalletHolding { wallet, holding });
        Ok((rows.collect(), next.map(|token| (wallet, token))))
    }
}

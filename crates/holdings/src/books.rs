//! A client's own record of what each fund holds.

use crate::{Amount, AsOf};
use accounts::token_range::TokenRange;
use corvid::{Address, Asset, Height, TokenId};
use holdings_index::definition::owns;
use itertools::Itertools;
use ledger::Ownership;
use reconciliation::NamedWallets;
use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc};

/// A clone shares the entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Books {
    pub funds: BTreeMap<String, FundBooks>,
}

/// One row of the books. It is kept small, since there may be millions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BookEntry {
    pub token: Address,
    pub token_id: Option<Box<TokenId>>,
    /// Its place among the books' wallets, counted from 1, if the row names one.
    pub wallet: Option<NonZeroU32>,
    pub amount: Amount,
}

impl BookEntry {
    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id.as_deref().copied() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FundBooks {
    entries: Arc<Vec<BookEntry>>,
    wallets: Arc<[Address]>,
    /// The entries' places, by wallet and then asset, if each wallet is compared.
    by_wallet: Option<Arc<[u32]>>,
}

/// An amount that is compared with a wallet's balance, or else with its fund's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookBalance {
    pub asset: Asset,
    pub wallet: Option<Address>,
    pub amount: Amount,
}

impl Books {
    /// Has the funds whose rows name wallets compared wallet by wallet, unless those are to be `summed`.
    pub fn use_wallets(&mut self, summed: bool) -> Option<NamedWallets> {
        let mut named = NamedWallets { summed, ..NamedWallets::default() };
        for (fund, books) in self.funds.iter_mut().filter(|(_, books)| books.name_wallets()) {
            named.funds.push(fund.clone());
            if !summed {
                let places = (0..books.entries.len() as u32).sorted_by_key(|&nth| books.entries[nth as usize].wallet);
                books.by_wallet = Some(places.collect());
                named.without_wallet += books.entries.iter().filter(|it| it.wallet.is_none()).count() as u64;
            }
        }
        named.unless_empty()
    }

    /// The balances that a reconciliation compares with the chain, by fund, asset and wallet.
    pub fn compared<'a>(&'a self, as_of: &'a AsOf) -> impl Iterator<Item = (&'a str, BookBalance)> {
        self.funds.iter().flat_map(|(fund, books)| {
            let holds = as_of.view.funds.get(fund, as_of.funds).map(|(_, holds)| holds).unwrap_or_default();
            books.owned(TokenRange::ALL, holds, as_of.block).map(move |balance| (fund.as_str(), balance))
        })
    }

    pub fn name_wallets(&self) -> bool {
        self.funds.values().any(FundBooks::name_wallets)
    }

    /// A fund, and a wallet in which it has an entry without owning it.
    pub fn first_not_owned(&self, as_of: &AsOf) -> Option<(&str, Address)> {
        self.funds.iter().find_map(|(fund, books)| {
            let (_, holds) = as_of.view.funds.get(fund, as_of.funds)?;
            books.not_owned(TokenRange::ALL, &holds, as_of.block).next().map(|(wallet, _)| (fund.as_str(), wallet))
        })
    }
}

impl FundBooks {
    /// `entries` rise strictly by asset and then by wallet, and `wallets` by address.
    pub fn new(entries: Vec<BookEntry>, wallets: Arc<[Address]>) -> Self {
        Self { entries: Arc::new(entries), wallets, by_wallet: None }
    }

    fn name_wallets(&self) -> bool {
        !self.wallets.is_empty() && self.entries.iter().any(|entry| entry.wallet.is_some())
    }

    pub fn is_by_wallet(&self) -> bool {
        self.by_wallet.is_some()
    }

    /// Each asset's sum, in order, whoever owns the wallets.
    pub fn totals(&self) -> impl Iterator<Item = (Asset, Amount)> {
        self.add_up(self.entries.iter(), false).map(|it| (it.asset, it.amount))
    }

    /// What would be compared, in order, if the fund owned all the wallets.
    pub fn balances(&self) -> impl Iterator<Item = BookBalance> {
        self.add_up(self.entries.iter(), self.is_by_wallet())
    }

    /// The same for one shard, without the entries of wallets that `holds` do not cover at `block`.
    pub(crate) fn owned(
        &self,
        shard: TokenRange,
        holds: impl AsRef<[Ownership]>,
        block: Height,
    ) -> impl Iterator<Item = BookBalance> {
        let is_owned = move |entry: &&BookEntry| self.wallet_not_owned(entry, holds.as_ref(), block).is_none();
        self.add_up(self.entries_in(shard).iter().filter(is_owned), self.is_by_wallet())
    }

    /// One wallet's entries in order, if each wallet is compared.
    pub(crate) fn of_wallet(&self, wallet: Address) -> impl Iterator<Item = (Asset, Amount)> {
        let (places, entry) = (self.by_wallet.as_deref().unwrap_or_default(), |&nth: &u32| &self.entries[nth as usize]);
        let rest = places[places.partition_point(|nth| self.wallet_of(entry(nth)) < Some(wallet))..].iter().map(entry);
        rest.take_while(move |it| self.wallet_of(it) == Some(wallet)).map(|it| (it.asset(), it.amount))
    }

    /// Whether the asset is compared with the fund's balance, and not with each wallet's.
    pub(crate) fn is_summed(&self, asset: Asset) -> bool {
        !self.is_by_wallet() || self.has_without_wallet(asset)
    }

    pub fn has_rows_without_wallet(&self) -> bool {
        self.entries.iter().any(|it| it.wallet.is_none())
    }

    /// Whether a row of the asset names no wallet.
    pub fn has_without_wallet(&self, asset: Asset) -> bool {
        self.entries_of(asset).next().is_some_and(|it| it.wallet.is_none())
    }

    /// The entries that [`Self::owned`] leaves out, each with its wallet.
    pub(crate) fn not_owned(
        &self,
        shard: TokenRange,
        holds: &[Ownership],
        block: Height,
    ) -> impl Iterator<Item = (Address, &BookEntry)> {
        let entries = self.entries_in(shard).iter();
        entries.filter_map(move |entry| Some((self.wallet_not_owned(entry, holds, block)?, entry)))
    }

    /// The amounts that [`Self::owned`] adds up for an asset, with their wallets.
    pub(crate) fn parts_of(
        &self,
        asset: Asset,
        holds: &[Ownership],
        block: Height,
    ) -> impl Iterator<Item = (Option<Address>, Amount)> {
        let owned = self.entries_of(asset).filter(move |it| self.wallet_not_owned(it, holds, block).is_none());
        owned.map(|it| (self.wallet_of(it), it.amount))
    }

    fn entries_of(&self, asset: Asset) -> impl Iterator<Item = &BookEntry> {
        let rest = self.entries[self.entries.partition_point(|it| it.asset() < asset)..].iter();
        rest.take_while(move |it| it.asset() == asset)
    }

    fn add_up<'a>(
        &'a self,
        entries: impl Iterator<Item = &'a BookEntry>,
        is_by_wallet: bool,
    ) -> impl Iterator<Item = BookBalance> {
        entries.peekable().batching(move |rest| {
            let first = rest.next()?;
            let is_part = |it: &&BookEntry| !is_by_wallet && it.token == first.token && it.token_id == first.token_id;
            let amount = rest.peeking_take_while(is_part).fold(first.amount, |sum, entry| sum + entry.amount);
            Some(BookBalance { asset: first.asset(), wallet: self.wallet_of(first).filter(|_| is_by_wallet), amount })
        })
    }

    fn wallet_of(&self, entry: &BookEntry) -> Option<Address> {
        Some(self.wallets[entry.wallet?.get() as usize - 1])
    }

    fn wallet_not_owned(&self, entry: &BookEntry, holds: &[Ownership], block: Height) -> Option<Address> {
        let wallet = self.wallet_of(entry)?;
        (!owns(holds, wallet, block)).then_some(wallet)
    }

    fn entries_in(&self, shard: TokenRange) -> &[BookEntry] {
        let entries = &self.entries[..self.entries.partition_point(|it| !shard.is_below(&it.token))];
        &entries[entries.partition_point(|it| !shard.has(&it.token))..]
    }
}

/// Of balances that name no wallet, in order.
impl<A: Into<Asset>> FromIterator<(A, Amount)> for FundBooks {
    fn from_iter<I: IntoIterator<Item = (A, Amount)>>(balances: I) -> Self {
        let entry = |(asset, amount): (A, Amount)| {
            let Asset { token, token_id } = asset.into();
            BookEntry { token, token_id: token_id.map(Box::new), wallet: None, amount }
        };
        Self::new(balances.into_iter().map(entry).collect(), Arc::default())
    }
}

/// The same amount, in the arithmetic of certificates.
pub fn unbounded(amount: Amount) -> reconciliation::Amount {
    let (bytes, length) = amount.magnitude();
    reconciliation::Amount::from_magnitude(&bytes[..length], amount.is_negative())
}

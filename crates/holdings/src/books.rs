//! A client's own record of what each fund holds.

use crate::{Amount, AsOf};
use corvid::{Address, Height};
use holdings_index::definition::owns;
use holdings_index::shard::Shard;
use itertools::Itertools;
use ledger::Ownership;
use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc};

/// A clone shares the entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Books {
    pub funds: BTreeMap<String, FundBooks>,
}

/// One row of the books. It is kept small, since there may be millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookEntry {
    pub token: Address,
    /// Its place among the books' wallets, counted from 1, if the row names one.
    pub wallet: Option<NonZeroU32>,
    pub amount: Amount,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FundBooks {
    entries: Arc<Vec<BookEntry>>,
    wallets: Arc<[Address]>,
}

impl Books {
    /// The balances that a reconciliation compares with the chain, by fund and then token.
    pub fn compared<'a>(&'a self, as_of: &'a AsOf) -> impl Iterator<Item = (&'a str, Address, Amount)> {
        self.funds.iter().flat_map(|(fund, books)| {
            let holds = as_of.view.funds.get(fund, as_of.funds).map(|(_, holds)| holds).unwrap_or_default();
            books.owned(Shard::ALL, holds, as_of.block).map(move |(token, amount)| (fund.as_str(), token, amount))
        })
    }
}

impl FundBooks {
    /// `entries` rise strictly by token and then by wallet, and `wallets` by address.
    pub fn new(entries: Vec<BookEntry>, wallets: Arc<[Address]>) -> Self {
        Self { entries: Arc::new(entries), wallets }
    }

    /// Each token's sum, in token order, whoever owns the wallets.
    pub fn totals(&self) -> impl Iterator<Item = (Address, Amount)> {
        sum_by_token(self.entries.iter())
    }

    /// The same for one shard, without the entries of wallets that `holds` do not cover at `block`.
    pub(crate) fn owned(
        &self,
        shard: Shard,
        holds: impl AsRef<[Ownership]>,
        block: Height,
    ) -> impl Iterator<Item = (Address, Amount)> {
        let is_owned = move |entry: &&BookEntry| self.wallet_not_owned(entry, holds.as_ref(), block).is_none();
        sum_by_token(self.entries_in(shard).iter().filter(is_owned))
    }

    /// The entries that [`Self::owned`] leaves out, each with its wallet.
    pub(crate) fn not_owned(
        &self,
        shard: Shard,
        holds: &[Ownership],
        block: Height,
    ) -> impl Iterator<Item = (Address, &BookEntry)> {
        let entries = self.entries_in(shard).iter();
        entries.filter_map(move |entry| Some((self.wallet_not_owned(entry, holds, block)?, entry)))
    }

    fn wallet_not_owned(&self, entry: &BookEntry, holds: &[Ownership], block: Height) -> Option<Address> {
        let wallet = self.wallets[entry.wallet?.get() as usize - 1];
        (!owns(holds, wallet, block)).then_some(wallet)
    }

    fn entries_in(&self, shard: Shard) -> &[BookEntry] {
        let entries = &self.entries[..self.entries.partition_point(|it| !shard.is_below(&it.token))];
        &entries[entries.partition_point(|it| !shard.has(&it.token))..]
    }
}

/// Of balances that name no wallet, in token order.
impl FromIterator<(Address, Amount)> for FundBooks {
    fn from_iter<I: IntoIterator<Item = (Address, Amount)>>(balances: I) -> Self {
        let entries = balances.into_iter().map(|(token, amount)| BookEntry { token, wallet: None, amount });
        Self::new(entries.collect(), Arc::default())
    }
}

fn sum_by_token<'a>(entries: impl Iterator<Item = &'a BookEntry>) -> impl Iterator<Item = (Address, Amount)> {
    entries.peekable().batching(|rest| {
        let first = rest.next()?;
        let others = rest.peeking_take_while(|entry| entry.token == first.token);
        Some((first.token, others.fold(first.amount, |sum, entry| sum + entry.amount)))
    })
}

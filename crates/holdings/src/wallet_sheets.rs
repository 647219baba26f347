//! The balances of many single wallets. The index has only funds' sums, so these are read from the events.

use crate::sheet::Sheet;
use crate::tokens::Tokens;
use crate::{AsOf, Holdings, HoldingsError};
use accounts::token_range::TokenRange;
use admission::Account;
use corvid::{Address, Height};
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use holdings_index::definition::Name;
use itertools::Itertools;

/// Each takes a look-up, so this bounds the time of one reconciliation.
pub const MAX_COMPARED_WALLETS: usize = 50_000;

/// Their pages are read together. Each of them is planned for the pages of all, so more would cost more.
const WALLETS_PER_BATCH: usize = 16;
const BATCHES_AT_ONCE: usize = 4;

pub(crate) type WalletSheets = HashMap<(Height, Address), Sheet>;

impl Holdings {
    /// What each wallet holds at its block. The sheets stay charged to `memory`, which must be a request's.
    pub(crate) async fn wallet_sheets(
        &self,
        (as_of, tokens): (&AsOf, &Tokens),
        mut wanted: Vec<(Height, Address)>,
        memory: &Account,
    ) -> Result<WalletSheets, HoldingsError> {
        let too_many = |what: String| {
            let advice = "compare fewer funds (--fund), or add up each fund's wallets (--sum-wallets)";
            HoldingsError::Limit(format!("{what} to compare one by one: {advice}"))
        };
        wanted.sort_unstable();
        wanted.dedup();
        if wanted.len() > MAX_COMPARED_WALLETS {
            return Err(too_many(format!("there are over {MAX_COMPARED_WALLETS} wallets")));
        }
        let read = async |batch: Vec<(Height, Address)>| {
            let as_of = AsOf { block: batch[0].0, ..as_of.clone() };
            let wallets =
                self.gatherer.define(&as_of.view, batch.iter().map(|it| Name::Wallet(it.1)).collect()).await?;
            let (sheets, _) =
                self.openings.sheets(&as_of, &wallets, TokenRange::ALL, future::ok(tokens.clone())).await?;
            let bytes = sheets.iter().map(|sheet| size_of::<Sheet>() + sheet.bytes()).sum();
            if memory.used_by_request() + bytes > memory.limit() {
                return Err(too_many("the wallets have too many balances".into()));
            }
            memory.try_grow(bytes).map_err(|busy| HoldingsError::Busy(busy.to_string()))?;
            Ok(batch.into_iter().zip(sheets).collect::<WalletSheets>())
        };
        let batches = wanted.chunk_by(|a, b| a.0 == b.0).flat_map(|of_block| of_block.chunks(WALLETS_PER_BATCH));
        let reads = batches.map(|batch| read(batch.to_vec()).boxed()).collect_vec();
        stream::iter(reads).buffer_unordered(BATCHES_AT_ONCE).try_concat().await
    }
}

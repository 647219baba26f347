//! The balances of many single wallets.

use crate::sheet::Sheet;
use crate::tokens::Tokens;
use crate::{AsOf, Holdings, HoldingsError};
use accounts::token_range::TokenRange;
use admission::Account;
use corvid::{Address, Height};
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdings_index::definition::Definition;
use holdings_index::order::Kinds;
use itertools::Itertools;
use std::sync::Arc;

/// They are read together.
const WALLETS_PER_BATCH: usize = 512;
const BATCHES_AT_ONCE: usize = 4;

pub(crate) type WalletSheets = HashMap<(Height, Address), Sheet>;

impl Holdings {
    /// What each wallet holds at its block, with no count of its events. The sheets stay charged to `memory`, which must be a request's.
    pub(crate) async fn wallet_sheets(
        &self,
        (as_of, tokens): (&AsOf, &Tokens),
        mut wanted: Vec<(Height, Address)>,
        memory: &Account,
    ) -> Result<WalletSheets, HoldingsError> {
        wanted.sort_unstable();
        wanted.dedup();
        let read = async |batch: Vec<(Height, Address)>| {
            let as_of = AsOf { block: batch[0].0, ..as_of.clone() };
            let wallets = batch.iter().map(|it| Arc::new(Definition::of_wallet(it.1))).collect_vec();
            let tokens =
                async { if tokens.block == as_of.block { Ok(tokens.clone()) } else { self.tokens(&as_of).await } };
            let (sheets, _) =
                self.sheets(&as_of, &wallets, (TokenRange::ALL, Kinds::AMOUNTS), u64::MAX, tokens).await?;
            let bytes = sheets.iter().map(|sheet| size_of::<Sheet>() + sheet.bytes()).sum();
            if memory.used_by_request() + bytes > memory.limit() {
                let advice = "compare fewer funds (--fund), or add up each fund's wallets (--sum-wallets)";
                return Err(HoldingsError::Limit(format!(
                    "the wallets have too many balances to compare one by one: {advice}"
                )));
            }
            memory.try_grow(bytes).map_err(|busy| HoldingsError::Busy(busy.to_string()))?;
            Ok(batch.into_iter().zip(sheets).collect::<WalletSheets>())
        };
        let batches = wanted.chunk_by(|a, b| a.0 == b.0).flat_map(|of_block| of_block.chunks(WALLETS_PER_BATCH));
        let reads = batches.map(|batch| read(batch.to_vec()).boxed()).collect_vec();
        stream::iter(reads).buffer_unordered(BATCHES_AT_ONCE).try_concat().await
    }
}

//! Whole blocks and their receipts. `eth_getLogs` is never asked, since nothing could show that its reply is complete.

use crate::json::{Receipts, Served};
use crate::{Call, Client, Error};
use alloy_primitives::U64;
use chain::{Block, Unreadable};
use corvid::{B256, CHECKPOINT_INTERVAL, Height, Network, Span};
use ethereum::Header;
use serde_json::json;
use serde_json::value::RawValue;
use std::sync::atomic::Ordering::Relaxed;

/// Transactions and logs to ask for in one batch. Each takes about a kilobyte, so the reply stays in the cache.
const BATCH_ITEMS: u64 = 2000;

/// An endpoint that keeps giving receipts only one by one is asked for a block's again after so many times, twice as many, and so on.
const BLOCK_RECEIPTS_TRIAL: u64 = 16;

/// What an endpoint says of a block, unchecked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
pub struct Head {
    pub number: U64,
    pub hash: B256,
}

/// The text of an object. Some gateways send the words of a refusal as a result.
#[derive(serde::Deserialize)]
#[serde(try_from = "Box<RawValue>")]
struct Object(Box<RawValue>);

impl TryFrom<Box<RawValue>> for Object {
    type Error = &'static str;

    fn try_from(text: Box<RawValue>) -> Result<Self, Self::Error> {
        text.get().starts_with('{').then_some(Self(text)).ok_or("it is no object")
    }
}

pub(crate) fn block_call(height: Height, with_transactions: bool) -> Call {
    ("eth_getBlockByNumber", json!([U64::from(height), with_transactions]))
}

fn receipt_call(transaction: &B256) -> Call {
    ("eth_getTransactionReceipt", json!([transaction]))
}

impl Client {
    pub async fn chain_id(&self) -> Result<u64, Error> {
        Ok(self.call::<U64>("eth_chainId", json!([])).await?.ok_or(Error::Malformed)?.to())
    }

    /// The block with a tag such as `latest`.
    pub async fn head(&self, tag: &str) -> Result<Head, Error> {
        self.call("eth_getBlockByNumber", json!([tag, false])).await?.ok_or(Error::Malformed)
    }

    /// The headers at `heights`, up to the first that the endpoint lacks. Each has the hash that it was served with.
    pub async fn headers(&self, heights: &[Height]) -> Result<Vec<Result<Header, Unreadable>>, Error> {
        Ok(self.served(heights, false).await?.iter().map(Served::header).collect())
    }

    /// The blocks of `span`, up to the first that the endpoint lacks or has no receipts for.
    ///
    /// Their transactions' hashes have been checked against their headers. Their receipts have not.
    pub async fn blocks(&self, span: Span, network: &Network) -> Result<Vec<Result<Block, Unreadable>>, Error> {
        let blocks = self.fetch(span, network).await.inspect_err(|_| self.batch_blocks.store(1, Relaxed))?;
        let items: u64 = blocks.iter().flatten().map(|block| block.counts.len() as u64 + block.event_count()).sum();
        // It grows slowly, since one empty block says little of the next.
        let most = CHECKPOINT_INTERVAL.min(2 * self.batch_blocks());
        self.batch_blocks.store((BATCH_ITEMS * span.len() / items.max(1)).clamp(1, most), Relaxed);
        Ok(blocks)
    }

    /// How many blocks to ask for at once, by the size of the last ones.
    pub fn batch_blocks(&self) -> u64 {
        self.batch_blocks.load(Relaxed)
    }

    async fn fetch(&self, span: Span, network: &Network) -> Result<Vec<Result<Block, Unreadable>>, Error> {
        let served = self.served(&Vec::from_iter(span.heights()), true).await?;
        let mut receipts =
            self.receipts(&Vec::from_iter(served.iter().filter(|it| it.needs_receipts()))).await?.into_iter();
        let complete = |block: &Served| match block.needs_receipts() {
            // A node that has pruned them may give an empty list.
            true => receipts.next()?.filter(|it| !it.is_empty()).map(|it| block.with(it, network)),
            false => Some(block.with(Receipts::default(), network)),
        };
        Ok(served.iter().map_while(complete).collect())
    }

    async fn served(&self, heights: &[Height], with_transactions: bool) -> Result<Vec<Served>, Error> {
        let calls = Vec::from_iter(heights.iter().map(|&height| block_call(height, with_transactions)));
        let served: Vec<Served> = self.call_all(&calls).await?.into_iter().map_while(|block| block).collect();
        let is_as_asked = served.iter().zip(heights).all(|(block, &height)| block.height == height);
        if is_as_asked { Ok(served) } else { Err(Error::Malformed) }
    }

    /// They are asked for by hash, so that a fork between two requests cannot pass for a lie.
    async fn receipts(&self, blocks: &[&Served]) -> Result<Vec<Option<Receipts>>, Error> {
        let (calls, singles) =
            (blocks.iter().map(|it| ("eth_getBlockReceipts", json!([it.hash]))), &self.single_receipts);
        let (calls, mut refusal) = (Vec::from_iter(calls), None);
        if calls.is_empty() {
            return Ok(Vec::new());
        }
        // One refusal may be for one block's size.
        let times = singles.load(Relaxed);
        if times <= 1 || (times >= BLOCK_RECEIPTS_TRIAL && times.is_power_of_two()) {
            match self.call_all(&calls).await {
                Ok(all) if !self.has_more_singly(blocks, &all).await => {
                    singles.store(0, Relaxed);
                    return Ok(all);
                }
                Err(error) if error.is_outage() => return Err(error),
                // A limit on this method alone has the same code and words as one on the rate.
                Err(error @ Error::RateLimited) if !self.gives_a_receipt_of(blocks[0]).await => return Err(error),
                other => refusal = other.err().filter(|error| !error.is_unknown_method()),
            }
        }
        let all = self.receipts_singly(blocks).await;
        match &all {
            Ok(all) if all.iter().all(Option::is_some) => _ = singles.fetch_add(1, Relaxed),
            _ => singles.store(0, Relaxed),
        }
        all.map_err(|error| refusal.unwrap_or(error))
    }

    /// Whether it gives the last receipt of the first block for which `served` has too few.
    async fn has_more_singly(&self, blocks: &[&Served], served: &[Option<Receipts>]) -> bool {
        let is_short = |(block, receipts): &(&&Served, &Option<Receipts>)| {
            receipts.as_ref().is_none_or(|it| it.are_fewer_than(block.tx_hashes().len()))
        };
        let Some((short, _)) = blocks.iter().zip(served).find(is_short) else { return false };
        self.gives_a_receipt_of(short).await
    }

    async fn gives_a_receipt_of(&self, block: &Served) -> bool {
        let (method, params) = receipt_call(&block.tx_hashes()[block.tx_hashes().len() - 1]);
        matches!(self.call(method, params).await, Ok(Some(Object(_))))
    }

    async fn receipts_singly(&self, blocks: &[&Served]) -> Result<Vec<Option<Receipts>>, Error> {
        let calls = Vec::from_iter(blocks.iter().flat_map(|block| block.tx_hashes()).map(receipt_call));
        let mut each = self.call_all::<Object>(&calls).await?.into_iter();
        let join = |block: &&Served| {
            let own = Vec::from_iter(each.by_ref().take(block.tx_hashes().len()));
            let texts: Option<Vec<&str>> = own.iter().map(|it| it.as_ref().map(|it| it.0.get())).collect();
            texts.map(|it| serde_json::from_str(&format!("[{}]", it.join(","))).or(Err(Error::Malformed))).transpose()
        };
        blocks.iter().map(join).collect()
    }
}

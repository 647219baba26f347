//! Whole blocks and their receipts. `eth_getLogs` is never asked, since nothing could show that its reply is complete.

use crate::batching::MOST_CALLS;
use crate::http::MOST_BYTES;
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

/// Receipts that are asked for together when they come one by one. Their texts are held until all have come.
const SINGLE_RECEIPTS: usize = 4 * MOST_CALLS;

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

    /// The first blocks of `span`. They end where the endpoint lacks one or its receipts, or where they would take too much memory.
    ///
    /// Their transactions' hashes have been checked against their headers. Their receipts have not.
    pub async fn blocks(&self, mut span: Span, network: &Network) -> Result<Vec<Result<Block, Unreadable>>, Error> {
        let batch_blocks = &self.shared.batch_blocks;
        let blocks = loop {
            match self.fetch(span, network).await.inspect_err(|_| batch_blocks.store(1, Relaxed)) {
                Err(Error::TooLarge) if span.len() > 1 => span.end = span.start + span.len().div_ceil(8),
                fetched => break fetched?,
            }
        };
        // Single receipts take a call each, and a batch's blocks show as progress only when all have come.
        let is_singly = self.shared.single_receipts.load(Relaxed) > 1;
        let items = |block: &Block| {
            let (transactions, bytes) = (block.counts.len() as u64, block.body.len() as u64);
            let for_calls = if is_singly { transactions * BATCH_ITEMS / SINGLE_RECEIPTS as u64 } else { 0 };
            (transactions + block.event_count()).max(bytes >> 10).max(for_calls)
        };
        let items: u64 = blocks.iter().flatten().map(items).sum();
        // It grows slowly, since one empty block says little of the next.
        let most = CHECKPOINT_INTERVAL.min(2 * self.batch_blocks());
        batch_blocks.store((BATCH_ITEMS * span.len() / items.max(1)).clamp(1, most), Relaxed);
        Ok(blocks)
    }

    /// How many blocks to ask for at once, by the size of the last ones.
    pub fn batch_blocks(&self) -> u64 {
        self.shared.batch_blocks.load(Relaxed)
    }

    async fn fetch(&self, span: Span, network: &Network) -> Result<Vec<Result<Block, Unreadable>>, Error> {
        let served = self.served(&Vec::from_iter(span.heights()), true).await?;
        let mut receipts =
            self.patient().receipts(&Vec::from_iter(served.iter().filter(|it| it.needs_receipts()))).await?.into_iter();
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
            (blocks.iter().map(|it| ("eth_getBlockReceipts", json!([it.hash]))), &self.shared.single_receipts);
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
                Err(error @ Error::TooLarge) if blocks.len() > 1 => return Err(error),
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

    /// Only a few texts are held at a time, so a block's may be far larger than any reply.
    async fn receipts_singly(&self, blocks: &[&Served]) -> Result<Vec<Option<Receipts>>, Error> {
        let of_block = |nth: usize| blocks[nth].tx_hashes().iter().map(move |hash| (nth, hash));
        let wanted = Vec::from_iter((0..blocks.len()).flat_map(of_block));
        let mut all = Vec::from_iter(blocks.iter().map(|_| Some(Receipts::default())));
        let (mut rest, mut most) = (&wanted[..], SINGLE_RECEIPTS);
        while !rest.is_empty() {
            let (part, later) = rest.split_at(most.min(rest.len()));
            let texts = match self.call_all::<Object>(&Vec::from_iter(part.iter().map(|it| receipt_call(it.1)))).await {
                Err(Error::TooLarge) if part.len() > 1 => {
                    most = part.len().div_ceil(8);
                    continue;
                }
                texts => texts?,
            };
            for (&(nth, _), text) in part.iter().zip(texts) {
                match (&mut all[nth], text) {
                    (Some(receipts), Some(text)) => receipts.add_text(text.0.get()).or(Err(Error::Malformed))?,
                    (receipts, _) => *receipts = None,
                }
            }
            if all.iter().flatten().map(Receipts::bytes).sum::<usize>() > MOST_BYTES {
                return Err(Error::TooLarge);
            }
            rest = later;
        }
        Ok(all)
    }
}

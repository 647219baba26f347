//! The same chain in Ethereum's true format, for a profile with `ethereum = true`.
//!
//! Each block has a twin with the same events, and with real transactions, receipts, roots and hashes. Only alloy encodes
//! them, so the twins share no code with the indexer. Signatures and state roots are made up.

mod json;

use crate::canon::Canon;
use crate::tip::Branch;
use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{
    EMPTY_ROOT_HASH, Header, Receipt, ReceiptEnvelope, Sealed, SignableTransaction, TxEip1559, TxEnvelope, TxLegacy,
};
use alloy_primitives::{Bloom, Bytes, Log, Signature, U256};
use corvid::{Address, B256, Block, Height};
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use rayon::prelude::*;
use std::collections::HashMap;
use std::sync::Arc;

/// Gas for a transaction, and more for each of its logs, as on mainnet.
const TX_GAS: u64 = 21_000;
const LOG_GAS: u64 = 30_000;
/// Words of call data for each log. Transactions then take about as many bytes a log as mainnet's.
const INPUT_WORDS: usize = 5;

/// Events of the twins that are kept between the request for a block and that for its receipts.
const CACHED_EVENTS: u64 = 1 << 19;

pub struct Twin {
    pub header: Sealed<Header>,
    /// The original, with its transactions' new hashes.
    pub block: Block,
    transactions: Vec<TxEnvelope>,
    receipts: Vec<ReceiptEnvelope>,
}

impl Twin {
    /// Its header is `known`, or else has no parent yet.
    fn new(block: Block, known: Option<Sealed<Header>>) -> Self {
        let (mut transactions, mut receipts, mut gas_used) = (Vec::new(), Vec::new(), 0);
        let mut events = block.events().flatten();
        for (tx_index, &count) in (0u32..).zip(&block.counts) {
            let log = |it: corvid::body::Event<'_>| {
                Log::new_unchecked(
                    it.contract.into(),
                    it.topics.iter().map(B256::from).collect(),
                    Bytes::copy_from_slice(it.data),
                )
            };
            let logs = Vec::from_iter(events.by_ref().take(count as usize).map(log));
            let seed =
                [&block.header.content_hash[..], &block.header.time.to_le_bytes(), &tx_index.to_le_bytes()].concat();
            let transaction = transaction(block.header.chain_id, corvid::Header::hash_content(&seed), &logs);
            gas_used += TX_GAS + LOG_GAS * u64::from(count);
            let receipt =
                Receipt { status: (count > 0 || tx_index % 8 > 0).into(), cumulative_gas_used: gas_used, logs };
            receipts.push(ReceiptEnvelope::from_typed(transaction.tx_type(), receipt.with_bloom()));
            transactions.push(transaction);
        }
        let header = known.unwrap_or_else(|| {
            Sealed::new(Header {
                number: block.header.height,
                timestamp: block.header.time / 1000,
                transactions_root: calculate_transaction_root(&transactions),
                receipts_root: calculate_receipt_root(&receipts),
                logs_bloom: receipts.iter().fold(Bloom::ZERO, |all, it| all | *it.logs_bloom()),
                gas_limit: 2 * gas_used,
                gas_used,
                // So that the empty blocks of two branches differ.
                mix_hash: block.header.hash(),
                base_fee_per_gas: Some(7),
                withdrawals_root: Some(EMPTY_ROOT_HASH),
                ..Header::default()
            })
        });
        let renamed = block
            .events()
            .flatten()
            .map(|event| corvid::body::Event { tx_hash: transactions[event.tx_index as usize].tx_hash(), ..event });
        let body = corvid::body::encode(&Vec::from_iter(renamed)).into();
        Self { header, block: Block { body, ..block }, transactions, receipts }
    }
}

/// One in eight is a legacy transaction.
fn transaction(chain_id: u64, seed: B256, logs: &[Log]) -> TxEnvelope {
    let signature = Signature::new(seed.into(), U256::from_le_bytes(seed.0) >> 2, seed[0] & 1 == 1);
    let to = logs.first().map_or(Address::from_word(seed), |log| log.address).into();
    let (nonce, gas_limit, price) = (seed[1].into(), TX_GAS + LOG_GAS * logs.len() as u64, 1 << 33);
    let (value, input) = (U256::ZERO, seed.repeat(INPUT_WORDS * logs.len()).into());
    if seed[2] < 32 {
        let chain_id = Some(chain_id);
        return TxLegacy { chain_id, nonce, gas_price: price, gas_limit, to, value, input }
            .into_signed(signature)
            .into();
    }
    let fees = TxEip1559 { max_fee_per_gas: price, max_priority_fee_per_gas: price / 8, ..TxEip1559::default() };
    TxEip1559 { chain_id, nonce, gas_limit, to, value, input, ..fees }.into_signed(signature).into()
}

fn linked(header: Sealed<Header>, parent_hash: B256) -> Sealed<Header> {
    Sealed::new(Header { parent_hash, ..header.into_inner() })
}

#[derive(Clone)]
struct ByEvents;

impl quick_cache::Weighter<B256, Arc<Twin>> for ByEvents {
    fn weight(&self, _: &B256, twin: &Arc<Twin>) -> u64 {
        u64::from(twin.block.header.event_count) + 4
    }
}

/// One replica's twins.
pub struct Twins {
    /// The canonical headers from block 0 on, at about 700 bytes each.
    headers: RwLock<Vec<Sealed<Header>>>,
    extending: Mutex<()>,
    heights: RwLock<HashMap<B256, Height>>,
    /// By the hash of the original.
    cached: Cache<B256, Arc<Twin>, ByEvents>,
}

impl Twins {
    /// It takes one pass over history on every core.
    pub fn new(canon: &Canon) -> Self {
        let (headers, extending, heights) = Default::default();
        let twins = Self { headers, extending, heights, cached: Cache::with_weighter(64, CACHED_EVENTS, ByEvents) };
        twins.canonical(canon, canon.profile.history_blocks - 1);
        twins
    }

    fn canonical(&self, canon: &Canon, height: Height) -> Sealed<Header> {
        if self.headers.read().len() as u64 <= height {
            let _only_writer = self.extending.lock();
            let start = self.headers.read().len() as u64;
            let unlinked = (start..height + 1).into_par_iter().map(|at| Twin::new(canon.block(at, None), None).header);
            for header in unlinked.collect::<Vec<_>>() {
                let mut headers = self.headers.write();
                let header = linked(header, headers.last().map_or(B256::ZERO, Sealed::hash));
                self.heights.write().insert(header.hash(), header.number);
                headers.push(header);
            }
        }
        self.headers.read()[height as usize].clone()
    }

    pub fn of_canonical(&self, canon: &Canon, block: Block) -> (B256, Block) {
        let header = self.canonical(canon, block.header.height);
        (header.hash(), Twin::new(block, Some(header)).block)
    }

    /// The header at `height` on `branch`, which is not past its head.
    pub fn header(&self, canon: &Canon, branch: &Branch, height: Height) -> Sealed<Header> {
        let canonical = self.canonical(canon, height);
        match branch.recent_block(height) {
            Some(block) if block.header.hash() != canonical.mix_hash => self.twin(canon, branch, height).header.clone(),
            _ => canonical,
        }
    }

    pub fn twin(&self, canon: &Canon, branch: &Branch, height: Height) -> Arc<Twin> {
        let canonical = self.canonical(canon, height);
        let original = branch.recent_block(height).map_or(canonical.mix_hash, |block| block.header.hash());
        self.cached.get(&original).unwrap_or_else(|| {
            let is_doomed = original != canonical.mix_hash;
            let mut twin = Twin::new(branch.block(canon, height, None), (!is_doomed).then_some(canonical));
            if is_doomed {
                twin.header = linked(twin.header, self.header(canon, branch, height - 1).hash());
                self.heights.write().insert(twin.header.hash(), height);
            }
            let twin = Arc::new(twin);
            self.cached.insert(original, twin.clone());
            twin
        })
    }

    /// The height of the twin with this hash, if it is on `branch`.
    pub fn find(&self, canon: &Canon, branch: &Branch, hash: B256) -> Option<Height> {
        let height = self.heights.read().get(&hash).copied();
        height.filter(|&height| height <= branch.head().height && self.header(canon, branch, height).hash() == hash)
    }
}

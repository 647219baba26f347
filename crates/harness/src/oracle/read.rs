//! The two ways to read the chain into an oracle.

use super::funds::Address;
use super::tally::{Event, Tally};
use super::{Detail, Funds, Grid, Oracle};
use crate::rpc::{Block, Log, Position, Rpc};
use anyhow::{Result, ensure};
use corvid_sim::Simulator;
use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};
use rand::{SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// Blocks in one JSON-RPC call: at the tip's density, about 40 MB of JSON.
const BLOCKS_PER_CALL: u64 = 16;

const CALLS_IN_FLIGHT: usize = 8;

/// Blocks that one thread takes from the generator at a time.
const BLOCKS_PER_TASK: u64 = 256;

/// The sampled transactions are those of the first few transfers of some random blocks.
const SAMPLED_BLOCKS: usize = 20_000;
const SAMPLED_TRANSFERS: usize = 6;

/// A full oracle's sample has so many of the busiest accounts that are in no fund, whatever else is drawn.
pub const BUSIEST_WALLETS: usize = 16;

impl Oracle {
    /// Reads settled blocks through JSON-RPC, which shares nothing with the endpoint that the product reads.
    pub async fn from_rpc(rpc: &Rpc, funds: Funds, grid: Grid) -> Result<Self> {
        Self::from_rpc_with_wallets(rpc, funds, grid, &[]).await
    }

    /// The same, with these wallets as its sample.
    pub async fn from_rpc_with_wallets(rpc: &Rpc, funds: Funds, grid: Grid, wallets: &[&str]) -> Result<Self> {
        let settled = rpc.settled().await?;
        ensure!(grid.through <= settled, "block {} is past the settled tip, {settled}", grid.through);
        let mut tally = Tally::new(funds, grid, Detail::Full);
        tally.wallets = wallets.iter().map(const_hex::decode_to_array).collect::<Result<_, _>>()?;
        let tally = Arc::new(tally);
        let read = |heights: RangeInclusive<u64>| {
            let tally = tally.clone();
            async move {
                let (blocks, logs) = tokio::try_join!(rpc.blocks(heights.clone()), rpc.logs(heights))?;
                tokio::task::spawn_blocking(move || add_logs(&tally, &blocks, &logs)).await?
            }
        };
        let calls = stream::iter(pieces(grid.through, BLOCKS_PER_CALL)).map(read);
        calls.buffer_unordered(CALLS_IN_FLIGHT).try_collect::<()>().await?;
        Ok(Arc::into_inner(tally).expect("every reader has finished").finish())
    }

    /// Reads the canonical chain straight from the generator, on every core. For chains too long for JSON.
    ///
    /// Its sample is drawn from all accounts alike, and has up to so many `wallets`. A brief oracle is made in the same
    /// pass as the chain's checkpoints, if those are still to be made.
    pub fn from_generator(
        simulator: &Simulator,
        funds: Funds,
        grid: Grid,
        detail: Detail,
        wallets: usize,
    ) -> Result<Self> {
        let wallets = draw_wallets(simulator, &funds, detail, wallets);
        let mut tally = Tally::new(funds, grid, detail);
        tally.wallets = wallets;
        if detail == Detail::Brief {
            tally.transactions = draw_transactions(grid, |height| simulator.unhashed_block(height));
            let progress = Progress::new(simulator.profile().history_events);
            simulator.read_history(|block| {
                tally.add_block(block.header.height, [0; 32], events(block));
                progress.add(block.counts.iter().copied().map(u64::from).sum());
            })?;
            let mut oracle = tally.finish();
            oracle.sample.drop_quiet_wallets();
            // A block's hash is known only once all before it are linked.
            oracle.marks.par_iter_mut().for_each(|(&height, mark)| mark.hash = simulator.checkpoint(height).hash.0);
            return Ok(oracle);
        }
        simulator.prepare()?;
        let as_indexed = simulator.as_indexed();
        let blocks = |heights: RangeInclusive<u64>| {
            simulator.blocks(corvid::Span::new(*heights.start(), heights.end() + 1)).map(&as_indexed)
        };
        tally.transactions =
            draw_transactions(grid, |height| blocks(height..=height).next().expect("it is one block").1);
        pieces(grid.through, BLOCKS_PER_TASK).into_par_iter().with_max_len(1).for_each(|heights| {
            blocks(heights).for_each(|(hash, block)| tally.add_block(block.header.height, hash.0, events(&block)));
        });
        let mut oracle = tally.finish();
        oracle.sample.drop_quiet_wallets();
        Ok(oracle)
    }
}

fn draw_wallets(simulator: &Simulator, funds: &Funds, detail: Detail, count: usize) -> HashSet<Address> {
    let accounts = simulator.accounts() as usize;
    let in_no_fund = |rank: usize| Some(simulator.account(rank as u64)).filter(|it| !funds.wallets.contains_key(it));
    // Every leg of a sampled wallet is kept, and the busiest have too many in the histories that need a brief oracle.
    let busiest = (0..accounts).filter_map(in_no_fund).take(if detail == Detail::Full { BUSIEST_WALLETS } else { 0 });
    let ranks = rand::seq::index::sample(&mut StdRng::seed_from_u64(0), accounts, accounts.min(2 * count));
    busiest.chain(ranks.into_iter().filter_map(in_no_fund)).take(count).collect()
}

fn draw_transactions(grid: Grid, block: impl Fn(u64) -> corvid::Block + Sync) -> HashSet<[u8; 32]> {
    let blocks = grid.through as usize;
    let heights = rand::seq::index::sample(&mut StdRng::seed_from_u64(0), blocks, SAMPLED_BLOCKS.min(blocks));
    let hashes = |height| {
        let block = block(height as u64);
        let transfers = events(&block).filter(|event| event.parties().is_some()).take(SAMPLED_TRANSFERS);
        Vec::from_iter(transfers.map(|event| <[u8; 32]>::try_from(event.tx_hash).expect("a hash has 32 bytes")))
    };
    heights.into_vec().into_par_iter().flat_map_iter(hashes).collect()
}

/// Says how far a long pass has come, after each billion events.
struct Progress {
    began: Instant,
    events: u64,
    done: AtomicU64,
}

impl Progress {
    fn new(events: u64) -> Self {
        Self { began: Instant::now(), events, done: 0.into() }
    }

    fn add(&self, events: u64) {
        const STEP: u64 = 1_000_000_000;
        let done = self.done.fetch_add(events, Relaxed) + events;
        if done % STEP < events {
            let (seconds, left) = (self.began.elapsed().as_secs_f64(), self.events.saturating_sub(done) as f64);
            eprintln!(
                "{} billion events read in {seconds:.0} s; about {:.0} s are left",
                done / STEP,
                seconds * left / done as f64
            );
        }
    }
}

fn events(block: &corvid::Block) -> impl Iterator<Item = Event<'_>> {
    block.events().map(|event| {
        let corvid::body::Event { tx_index, event_index, tx_hash, contract, topics, data } =
            event.expect("the generator makes whole blocks");
        let position =
            Position { block: block.header.height, tx_index: tx_index.into(), event_index: event_index.into() };
        Event { position, tx_hash, contract, topics, data }
    })
}

fn pieces(through: u64, blocks: u64) -> Vec<RangeInclusive<u64>> {
    (0..=through).step_by(blocks as usize).map(|first| first..=through.min(first + blocks - 1)).collect()
}

fn add_logs(tally: &Tally, blocks: &[Block], logs: &[Log]) -> Result<()> {
    let words = |log: &Log| log.topics.iter().map(|topic| <[u8; 32]>::try_from(&topic.0[..])).collect();
    let topics: Vec<Vec<_>> = logs.iter().map(words).collect::<Result<_, _>>()?;
    for block in blocks {
        let in_block = logs.iter().zip(&topics).filter(|(log, _)| log.block_number == block.number);
        let events = in_block.map(|(log, topics)| {
            let contract = log.address.0[..].try_into()?;
            Ok(Event {
                position: log.position(),
                tx_hash: &log.transaction_hash.0,
                contract,
                topics,
                data: &log.data.0,
            })
        });
        let events: Vec<_> = events.collect::<Result<_>>()?;
        tally.add_block(block.number, const_hex::decode_to_array(&block.hash)?, events.into_iter());
    }
    Ok(())
}

//! The two ways to read the chain into an oracle.

use super::tally::{Event, Tally};
use super::{Detail, Funds, Grid, Oracle};
use crate::rpc::{Block, Log, Position, Rpc};
use anyhow::{Result, ensure};
use corvid_sim::Simulator;
use futures::{StreamExt, TryStreamExt, stream};
use rand::{SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::sync::Arc;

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
        let settled = rpc.settled().await?;
        ensure!(grid.through <= settled, "block {} is past the settled tip, {settled}", grid.through);
        let tally = Arc::new(Tally::new(funds, grid, Detail::Full));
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
    /// Its sample is drawn from all accounts alike, and has up to so many `wallets`.
    pub fn from_generator(simulator: &Simulator, funds: Funds, grid: Grid, detail: Detail, wallets: usize) -> Self {
        let accounts = simulator.accounts() as usize;
        let in_no_fund =
            |rank: usize| Some(simulator.account(rank as u64)).filter(|it| !funds.wallets.contains_key(it));
        // Every leg of a sampled wallet is kept, and the busiest have too many in the histories that need a brief oracle.
        let busiest =
            (0..accounts).filter_map(in_no_fund).take(if detail == Detail::Full { BUSIEST_WALLETS } else { 0 });
        let ranks = rand::seq::index::sample(&mut StdRng::seed_from_u64(0), accounts, accounts.min(2 * wallets));
        let wallets = Vec::from_iter(busiest.chain(ranks.into_iter().filter_map(in_no_fund)).take(wallets));

        let (mut tally, as_indexed) = (Tally::new(funds, grid, detail), simulator.as_indexed());
        wallets.into_iter().for_each(|wallet| tally.sampler.follow_wallet(wallet));
        let drawn = rand::seq::index::sample(
            &mut StdRng::seed_from_u64(0),
            grid.through as usize,
            SAMPLED_BLOCKS.min(grid.through as usize),
        );
        let single = |height| simulator.blocks(corvid::Span::single(height)).map(&as_indexed);
        let drawn = drawn.into_vec().into_par_iter().map(|height| height as u64);
        let drawn: Vec<_> = match detail {
            Detail::Full => drawn.flat_map_iter(single).map(|(_, block)| block).collect(),
            Detail::Brief => drawn.map(|height| simulator.unhashed_block(height)).collect(),
        };
        for block in drawn {
            events(&block)
                .filter(|event| event.parties().is_some())
                .take(SAMPLED_TRANSFERS)
                .for_each(|it| tally.sampler.follow_transaction(it.tx_hash.try_into().expect("a hash has 32 bytes")));
        }
        pieces(grid.through, BLOCKS_PER_TASK).into_par_iter().with_max_len(1).for_each(|heights| match detail {
            Detail::Full => {
                let blocks = simulator.blocks(corvid::Span::new(*heights.start(), heights.end() + 1));
                for (hash, block) in blocks.map(&as_indexed) {
                    tally.add_block(block.header.height, hash.0, events(&block));
                }
            }
            // Hashing a block costs more than making it, and only a mark's hash is kept.
            Detail::Brief => heights.for_each(|height| {
                let hashed = (grid.mark_from(height) == Some(height)).then(|| single(height).next()).flatten();
                let hash = hashed.map_or([0; 32], |(hash, _)| hash.0);
                tally.add_block(height, hash, events(&simulator.unhashed_block(height)));
            }),
        });
        tally.finish()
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

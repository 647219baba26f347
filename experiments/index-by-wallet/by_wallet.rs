//! What two other indexes of wallets would cost, beside the locator. See journal/index-by-wallet.md.
//!
//! Copy this file to `crates/locator/examples`, and run `cargo run --release -p locator --example by_wallet -- EVENTS`.
//!
//! Both are built in runs, as the locator is. They have only ERC-20 transfers, a key of 40 bits and no read-back, and get
//! their tokens' IDs for nothing. So a real one would cost more.

use corvid::{Span, U256, token::Form, varint};
use corvid_sim::{Profile, Simulator};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::collections::HashMap;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_EVENTS: u64 = 1000;
const RUN_BLOCKS: u64 = 15_000;
const KEY_BITS: u32 = 40;
const ROW_BITS: u32 = 16;

/// Each design's name, the legs in one run from which a wallet is kept, and whether they are summed by token.
const DESIGNS: [(&str, usize, bool); 5] = [
    ("every leg", 1, false),
    ("every balance", 1, true),
    ("balances from 4 legs", 4, true),
    ("balances from 16 legs", 16, true),
    ("balances from 256 legs", 256, true),
];

#[derive(Clone, Copy, Default)]
struct Leg {
    key: u64,
    token: u32,
    block: u32,
    /// In two's complement.
    change: U256,
}

/// Rows of wallets, by the first bits of their keys.
type Run = Vec<Vec<u8>>;

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let before = now();
    (work(), (now() - before).as_nanos() as f64)
}

fn row_of(key: u64) -> usize {
    (key >> (KEY_BITS - ROW_BITS)) as usize
}

fn legs(chain: &Simulator, blocks: Span, ids: &mut HashMap<[u8; 20], u32>) -> Vec<Leg> {
    let of_block = |height: u64| {
        let (block, mut legs) = (chain.blocks(Span::single(height)).next().unwrap(), Vec::new());
        for event in block.events().flatten() {
            let Some(moved) = event.movement().filter(|it| it.form == Form::Transfer) else { continue };
            let amount = U256::from_be_bytes(*moved.value);
            for (wallet, change) in [(moved.sender, amount.wrapping_neg()), (moved.recipient, amount)] {
                let key = segment::Key::Address(wallet.into()).fingerprint() >> (64 - KEY_BITS);
                legs.push((*event.contract, Leg { key, token: 0, block: (height - blocks.start) as u32, change }));
            }
        }
        legs
    };
    let all: Vec<_> = (blocks.start..blocks.end).into_par_iter().flat_map_iter(of_block).collect();
    let with_id = |(token, leg)| {
        let next = ids.len() as u32;
        Leg { token: *ids.entry(token).or_insert(next), ..leg }
    };
    all.into_iter().map(with_id).collect()
}

/// Deals the legs into parts that fit the cache, and sorts each.
fn sorted(legs: &[Leg]) -> Vec<Vec<Leg>> {
    let mut parts = Vec::from_iter((0..1024).map(|_| Vec::with_capacity(legs.len() / 900)));
    legs.iter().for_each(|leg| parts[row_of(leg.key) >> (ROW_BITS - 10)].push(*leg));
    parts.iter_mut().for_each(|part| part.sort_unstable_by_key(|leg| leg.key << 24 | u64::from(leg.token)));
    parts
}

fn write(parts: &[Vec<Leg>], least: usize, is_summed: bool) -> Run {
    let (mut rows, mut own) = (vec![Vec::new(); 1 << ROW_BITS], Vec::new());
    for wallet in parts.iter().flat_map(|it| it.chunk_by(|a, b| a.key == b.key)).filter(|it| it.len() >= least) {
        let mut token = 0;
        for legs in wallet.chunk_by(|a, b| is_summed && a.token == b.token) {
            varint::put((legs[0].token - std::mem::replace(&mut token, legs[0].token)).into(), &mut own);
            if !is_summed {
                varint::put(legs[0].block.into(), &mut own);
            }
            let change = legs.iter().fold(U256::ZERO, |sum, leg| sum.wrapping_add(leg.change));
            let size = if change.bit(255) { change.wrapping_neg() } else { change };
            own.push(u8::from(change.bit(255)) << 7 | size.byte_len() as u8);
            own.extend_from_slice(&size.as_le_slice()[..size.byte_len()]);
        }
        let row = &mut rows[row_of(wallet[0].key)];
        row.extend_from_slice(&wallet[0].key.to_le_bytes()[..3]);
        varint::put(own.len() as u64, row);
        row.append(&mut own);
    }
    rows
}

/// Adds a wallet's changes to its balances, if the run has it.
fn look_up(run: &Run, key: u64, balances: &mut HashMap<u32, U256>) -> Option<()> {
    let mut row = &run[row_of(key)][..];
    std::hint::black_box(store::file_hash(row));
    loop {
        let (tag, len) = (row.split_off(..3)?, varint::take(&mut row)?);
        let (mut own, mut token) = (row.split_off(..len)?, 0);
        if tag == &key.to_le_bytes()[..3] {
            while let Some(step) = varint::take::<u32>(&mut own) {
                let head = *own.split_off_first()?;
                let size = U256::from_le_slice(own.split_off(..usize::from(head & 127))?);
                token += step;
                let balance = balances.entry(token).or_default();
                *balance = if head > 127 { balance.wrapping_sub(size) } else { balance.wrapping_add(size) };
            }
            return Some(());
        }
    }
}

fn main() {
    let events: u64 = std::env::args().nth(1).map_or(30_000_000, |it| it.parse().unwrap());
    let (blocks, dir) = (events / BLOCK_EVENTS, tempfile::tempdir().unwrap());
    let profile = format!(
        "history_blocks = {blocks}\nhistory_events = {events}\naccounts = 200000000\ncontracts = 1000000\n\
        density = [[0.0, 1.0], [1.0, 1.0]]"
    );
    let chain = Simulator::open(Profile::parse(&profile).unwrap(), dir.path()).unwrap();
    let (mut ids, mut sorting, mut costs, mut all_balances) =
        (HashMap::new(), 0.0, DESIGNS.map(|_| [0.0; 2]), Vec::new());
    // Of one wallet in 64: its legs in each run, and the sum of their changes.
    let mut sample = HashMap::<u64, (Vec<usize>, U256)>::new();
    for start in (0..blocks).step_by(RUN_BLOCKS as usize) {
        let legs = legs(&chain, Span::new(start, blocks.min(start + RUN_BLOCKS)), &mut ids);
        drop(sorted(&legs));
        let (parts, time) = timed(|| sorted(&legs));
        sorting += time;
        for wallet in parts[..16].iter().flat_map(|part| part.chunk_by(|a, b| a.key == b.key)) {
            let (counts, sum) = sample.entry(wallet[0].key).or_default();
            counts.push(wallet.len());
            *sum = wallet.iter().fold(*sum, |sum, leg| sum.wrapping_add(leg.change));
        }
        for ((_, least, is_summed), [bytes, nanos]) in DESIGNS.into_iter().zip(&mut costs) {
            let (run, time) = timed(|| write(&parts, least, is_summed));
            (*bytes, *nanos) = (*bytes + run.iter().map(Vec::len).sum::<usize>() as f64, *nanos + time);
            all_balances.extend(((least, is_summed) == (1, true)).then_some(run));
        }
    }
    sample.retain(|_, (counts, _)| (20..=300).contains(&counts.iter().sum::<usize>()));
    let legs_from = |least| sample.values().flat_map(|it| &it.0).filter(|&&it| it >= least).sum::<usize>() as f64;
    for ((name, least, _), [bytes, nanos]) in DESIGNS.into_iter().zip(costs) {
        let ([bytes, nanos], share) =
            ([bytes, nanos + sorting].map(|it| it / events as f64), legs_from(least) / legs_from(0));
        println!(
            "{name}: {bytes:.2} bytes and {nanos:.0} ns an event, and {:.1}% of the legs of wallets with 20 to 300",
            100.0 * share
        );
    }
    let ((), time) = timed(|| {
        for (&key, (_, sum)) in &sample {
            let mut balances = HashMap::new();
            all_balances.iter().for_each(|run| _ = look_up(run, key, &mut balances));
            assert_eq!(balances.values().fold(U256::ZERO, |sum, it| sum.wrapping_add(*it)), *sum);
        }
    });
    println!("a look-up of every balance, in {} runs: {:.0} µs", all_balances.len(), time / 1e3 / sample.len() as f64);
}

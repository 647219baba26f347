//! Prints what the holdings index costs for each event, in CPU time and bytes, with the full chain's population.
//!
//! `cargo run --release -p ingest --example index_costs -- [SEGMENTS] [LOWEST_FAN_IN] [PROFILE_KEYS]`
//!
//! Three workers index the segments in turn. Nothing is stored or sent.

use anyhow::{Context, Result};
use bytes::Bytes;
use corvid::Span;
use corvid_sim::{Profile, Simulator};
use holdings_index::definition::{Definition, Key, LIST_KEYS, Name, whole_registry};
use holdings_index::file::{self, Head};
use holdings_index::first_blocks::Fact;
use holdings_index::section::{self, Excerpt};
use holdings_index::{FirstBlocks, Indexer};
use ledger::{Abi, Ownership, State};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use segment::{Decoder, Sealed, Sealer};
use std::collections::{BTreeMap, HashSet};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FULL_POPULATION: &str = "accounts = 200_000_000\ncontracts = 1_000_000";
const BLOCKS: u64 = 2048;
const EVENTS: u64 = BLOCKS * 244;
const WORKERS: usize = 3;

/// A file, and its blocks.
type File = (Span, Head);

fn cpu_nanos() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

fn registries(chain: &Simulator) -> Result<State> {
    let (mut state, mut funds) = (State::default(), BTreeMap::<String, Vec<Ownership>>::new());
    for line in chain.funds_csv().lines().skip(1) {
        let [fund, wallet, from, to] = line.split(',').collect::<Vec<_>>().try_into().ok().context("four columns")?;
        let stake = Ownership { wallet: wallet.parse()?, from_block: from.parse()?, to_block: to.parse().ok() };
        funds.entry(fund.into()).or_default().push(stake);
    }
    state.funds.import(funds);
    chain.abis().into_iter().for_each(|(name, json)| _ = state.decoders.add(Abi { name, json: json.into() }));
    Ok(state)
}

fn seal(chain: &Simulator, state: &State, span: Span) -> Result<Sealed> {
    let decoders = [Decoder::of(&state.decoders, state.decoders.newest())?];
    let mut sealer = Sealer::watching(&decoders, EVENTS as usize, Indexer::new(state).watch(), None);
    sealer.use_contracts(&state.contracts);
    chain.blocks(span).try_for_each(|block| sealer.push(&block))?;
    Ok(sealer.finish(&[])?)
}

fn report(stage: &str, nanos: f64, files: &[File]) {
    let events = files.iter().map(|(span, _)| span.len() / BLOCKS * EVENTS).sum::<u64>() as f64;
    let bytes = |of: fn(&Head) -> usize| files.iter().map(|(_, head)| of(head)).sum::<usize>() as f64 / events;
    let all = bytes(|head| head.bytes.len());
    let lists = bytes(|head| LIST_KEYS.flat_map(|key| head.find(key)).map(|range| range.len()).sum());
    println!("{stage:<20}{:>6.1} ns; bytes: funds {:.2}, emitters {lists:.2}", nanos / events, all - lists);
}

/// For each key, its sections in the files.
fn excerpts(state: &State, keys: &[Key], files: &[File]) -> Result<Vec<Vec<Excerpt>>> {
    let mut excerpts = vec![Vec::new(); keys.len()];
    for &(sources, ref head) in files {
        let sections = head.sections(keys.iter().copied(), &state.contracts)?;
        excerpts.iter_mut().zip(sections).for_each(|(all, section)| all.push(Excerpt { section, sources }));
    }
    Ok(excerpts)
}

fn roll_up(state: &State, keys: &[Key], inputs: &[File]) -> Result<File> {
    let span = Span::new(inputs[0].0.start, inputs[inputs.len() - 1].0.end);
    let sum = |(&key, excerpts): (&Key, Vec<_>)| Ok((key, section::sum(&excerpts, span)?));
    let sums: Vec<(Key, Bytes)> = keys.iter().zip(excerpts(state, keys, inputs)?).map(sum).collect::<Result<_>>()?;
    Ok((span, Head::new(file::write(&sums, &state.contracts)?)?))
}

/// What each node that takes questions does.
fn read_lists(state: &State, files: &[File]) -> Result<()> {
    let (known, decoder) = (FirstBlocks::default(), state.decoders.newest());
    for some in files.chunks(16) {
        for list in excerpts(state, &Vec::from_iter(LIST_KEYS), some)? {
            known.note(&Fact::all_in(decoder, &list)?);
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let count = args.next().map_or(Ok(192), |arg| arg.parse::<u64>())?;
    let mut fan_in = args.next().map_or(Ok(32), |arg| arg.parse())?;
    let keys = args.next().unwrap_or(FULL_POPULATION.into());
    let size = format!("history_blocks = {}\nhistory_events = {}", (count + 1) * BLOCKS, (count + 1) * EVENTS);
    let dir = tempfile::tempdir()?;
    let chain = Simulator::open(Profile::parse(&format!("{size}\ndensity = [[0, 1], [1, 1]]\n{keys}"))?, dir.path())?;
    let mut state = registries(&chain)?;
    let cohort = whole_registry(state.funds.version);
    let funds = Name::members(&cohort, &state).filter(|name| !name.lists_emitters());
    let mut keys = Vec::from_iter(funds.filter_map(|name| Some(Definition::new(name, &state.funds)?.key)));
    keys.sort_unstable();

    let spans: Vec<Span> = (1..=count).map(|nth| Span::new(nth * BLOCKS, (nth + 1) * BLOCKS)).collect();
    let mut workers: [(_, HashSet<_>); WORKERS] = Default::default();
    let (mut level, mut nanos) = (Vec::new(), 0.0);
    for batch in spans.chunks(WORKERS) {
        let sealed = batch.par_iter().map(|&span| seal(&chain, &state, span)).collect::<Result<Vec<_>>>()?;
        for ((sealed, &span), (earlier, met)) in sealed.into_iter().zip(batch).zip(&mut workers) {
            let (indexer, started) = (Indexer::new(&state), cpu_nanos());
            let indexed = indexer.index(span, state.decoders.newest(), &sealed.transfers, Some(earlier))?;
            nanos += cpu_nanos() - started;
            level.push((span, Head::new(indexed.bytes)?));
            let room = state.room_for_contracts() as usize;
            state.contracts.extend(sealed.unlisted.into_iter().filter(|&it| !met.insert(it)).take(room));
        }
    }
    report("segments' files", nanos, &level);
    let started = cpu_nanos();
    read_lists(&state, &level)?;
    println!("{:<20}{:>6.1} ns", "reading the lists", (cpu_nanos() - started) / (count * EVENTS) as f64);
    while level.len() >= fan_in {
        let started = cpu_nanos();
        level = level.chunks(fan_in).map(|inputs| roll_up(&state, &keys, inputs)).collect::<Result<_>>()?;
        report("a level of rollups", cpu_nanos() - started, &level);
        fan_in = 8;
    }
    Ok(())
}

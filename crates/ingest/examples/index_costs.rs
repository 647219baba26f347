//! Prints what the holdings index costs for each event, in CPU time and bytes, with the full chain's population.
//!
//! `cargo run --release -p ingest --example index_costs -- [SEGMENTS] [PROFILE_KEYS]`
//!
//! One worker indexes every segment in turn, as each of 100 does 220 on the full chain. Nothing is stored or sent.

use anyhow::{Context, Result};
use bytes::Bytes;
use corvid::Span;
use corvid_sim::{Profile, Simulator};
use holdings_index::definition::{Definition, Name, whole_registry};
use holdings_index::file::Head;
use holdings_index::section::{self, Excerpt};
use holdings_index::{FirstBlocks, Indexer};
use ledger::{Abi, Ownership, State};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use segment::{Decoder, Sealer, Transfers};
use std::collections::BTreeMap;
use std::sync::Arc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FULL_POPULATION: &str = "accounts = 200_000_000\ncontracts = 1_000_000";
const BLOCKS: u64 = 2048;
const EVENTS: u64 = BLOCKS * 244;
const FAN_IN: usize = 8;

/// A span, with a section for each definition.
type Sections = (Span, Vec<Bytes>);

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

fn transfers(chain: &Simulator, decoder: &Arc<Decoder>, indexer: &Indexer, span: Span) -> Result<(Span, Transfers)> {
    let mut sealer = Sealer::watching(std::slice::from_ref(decoder), EVENTS as usize, indexer.watch(), None);
    chain.blocks(span).try_for_each(|block| sealer.push(&block))?;
    Ok((span, sealer.finish(&[])?.transfers))
}

fn report(stage: &str, nanos: f64, definitions: &[Definition], made: &[Sections]) {
    let events = made.iter().map(|(span, _)| span.len() / BLOCKS * EVENTS).sum::<u64>() as f64;
    let bytes = |of_funds: bool| {
        let sections = made.iter().flat_map(|(_, sections)| sections.iter().zip(definitions));
        let chosen = sections.filter(|(_, definition)| matches!(definition.name, Name::Fund { .. }) == of_funds);
        chosen.map(|(section, _)| section.len()).sum::<usize>() as f64 / events
    };
    println!("{stage:<20}{:>6.1} ns; bytes: funds {:.2}, emitters {:.2}", nanos / events, bytes(true), bytes(false));
}

fn roll_up(inputs: &[Sections]) -> Result<Sections> {
    let span = Span::new(inputs[0].0.start, inputs[inputs.len() - 1].0.end);
    let sum = |nth: usize| {
        let excerpts = inputs.iter().map(|(sources, all)| Excerpt { section: all[nth].clone(), sources: *sources });
        section::sum(&excerpts.collect::<Vec<_>>(), span)
    };
    Ok((span, (0..inputs[0].1.len()).map(sum).collect::<Result<_, _>>()?))
}

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let count = args.next().map_or(Ok(64), |arg| arg.parse::<u64>())?;
    let keys = args.next().unwrap_or(FULL_POPULATION.into());
    let size = format!("history_blocks = {}\nhistory_events = {}", (count + 1) * BLOCKS, (count + 1) * EVENTS);
    let dir = tempfile::tempdir()?;
    let chain = Simulator::open(Profile::parse(&format!("{size}\ndensity = [[0, 1], [1, 1]]\n{keys}"))?, dir.path())?;
    let state = registries(&chain)?;
    let decoder = Decoder::of(&state.decoders, state.decoders.newest())?;
    let cohort = whole_registry(state.funds.version);
    let names = Name::members(&cohort, &state);
    let definitions: Vec<Definition> = names.filter_map(|name| Definition::new(name, &state.funds)).collect();
    let indexer = Indexer::new(&state);

    let spans: Vec<Span> = (1..=count).map(|nth| Span::new(nth * BLOCKS, (nth + 1) * BLOCKS)).collect();
    let (earlier, mut level, mut nanos, mut last) = (FirstBlocks::default(), Vec::new(), 0.0, 0.0);
    for batch in spans.chunks(FAN_IN) {
        let sealed =
            batch.par_iter().map(|&span| transfers(&chain, &decoder, &indexer, span)).collect::<Result<Vec<_>>>()?;
        let started = cpu_nanos();
        for (span, transfers) in &sealed {
            let head = Head::new(indexer.index(*span, decoder.version(), transfers, Some(&earlier))?.bytes)?;
            let section = |it: &Definition| head.slice(&head.find(it.key)?).context("a whole file");
            level.push((*span, definitions.iter().map(section).collect::<Result<_>>()?));
        }
        last = cpu_nanos() - started;
        nanos += last;
    }
    report("segments' files", nanos, &definitions, &level);
    report("  the last eight", last, &definitions, &level[level.len().saturating_sub(FAN_IN)..]);
    while level.len() >= FAN_IN {
        let started = cpu_nanos();
        level = level.chunks(FAN_IN).map(roll_up).collect::<Result<_>>()?;
        report("a level of rollups", cpu_nanos() - started, &definitions, &level);
    }
    Ok(())
}

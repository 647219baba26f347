//! Compares the holdings index with one of every account, on the same transfers, in one process and in memory.
//!
//! `cargo run --release -p holdings --example every-account -- 'history_events = 100_000_000'` takes any profile text.
//! Every answer of one design is checked against the other's. `journal/holdings-index.md` has the results.

mod design;

use alloy_primitives::Address;
use anyhow::{Result, ensure};
use bytes::Bytes;
use corvid::{Height, Span};
use corvid_sim::{Profile, Simulator};
use cpu_time::{ProcessTime, ThreadTime};
use holdings::{AsOf, Config, Holdings, Subject};
use ledger::{Command, Genesis, Grant, Ledger, LocalLedger, NodeInfo, Roles, Segment, State, Task, Work};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use store::{MemoryStore, Priority, Store};

const FAN_IN: usize = 8;
const QUERIES: usize = 1500;

/// One segment, indexed both ways.
struct Both {
    segment: (ledger::Summary, ledger::Decoding),
    by_fund: holdings::Indexed,
    by_account: design::File,
    cpu: [Duration; 2],
}

#[derive(Default)]
struct Dictionary(Mutex<HashMap<Address, u32>>);

impl Dictionary {
    fn numbers(&self, tokens: impl Iterator<Item = Address>) -> Vec<u32> {
        let mut known = self.0.lock().unwrap();
        let number = |token| {
            let next = known.len() as u32;
            *known.entry(token).or_insert(next)
        };
        tokens.map(number).collect()
    }
}

fn cut(sim: &Simulator) -> Vec<Span> {
    let size =
        |nth: u64| sim.blocks(Span::single(nth * 64 + 32)).map(|block| u64::from(block.header.event_count) * 64).sum();
    let sizes: Vec<u64> = (0..sim.history_blocks() / 64).into_par_iter().map(size).collect();
    let (mut spans, mut start, mut events) = (Vec::new(), 0, 0);
    for (end, size) in (64..).step_by(64).zip(sizes) {
        events += size;
        if events >= segment::SEGMENT_EVENTS || end - start == 1 << 16 || end == sim.history_blocks() {
            spans.push(Span::new(start, end));
            (start, events) = (end, 0);
        }
    }
    spans
}

fn index(sim: &Simulator, view: &State, dictionary: &Dictionary, span: Span) -> Result<Both> {
    let blocks: Vec<_> = sim.blocks(span).map(|block| block.verify().expect("the simulator is honest")).collect();
    let sealed = segment::seal(&blocks, &[], &[segment::Decoder::of(&view.decoders, view.decoders.active)?])?;
    let tokens = dictionary.numbers(sealed.transfers.contracts.iter().copied());
    let clock = ThreadTime::now();
    let by_fund = holdings::index_segment(view, span, view.decoders.active, &sealed.transfers, None)?;
    let first = clock.elapsed();
    let by_account = design::File::of_segment(span.start, &sealed.transfers, &tokens);
    let segment = (sealed.summary, sealed.outcomes[0].decoding(ledger::FileId { epoch: ledger::Epoch(0), seq: 0 }));
    Ok(Both { segment, by_fund, by_account, cpu: [first, clock.elapsed() - first] })
}

/// Only the index is stored, since no question here needs the events.
async fn commit(sim: &Simulator, ledger: &Arc<dyn Ledger>, store: &MemoryStore, both: &Both) -> Result<()> {
    let (summary, decoding) = both.segment.clone();
    let span = summary.span();
    let grant = Grant::acquire(ledger, Some(Task::Range(span))).await?;
    let [records, events, outcomes, index] = [(); 4].map(|()| grant.next_name());
    let files = [records, events, outcomes].map(|name| (name, Bytes::new())).into_iter();
    let files = store.put(files.chain([(index, both.by_fund.bytes.clone())]).collect(), Priority::Bulk).await?;
    let decodings = [(ledger.view().decoders.active, ledger::Decoding { outcomes, ..decoding })].into();
    let segments = vec![Segment { summary, records, events, decodings, index: Some(both.by_fund.entry(index)) }];
    let checkpoints = vec![sim.checkpoint(span.last())];
    Ok(grant.commit(files, Work::Range { through: span.end, segments, checkpoints, gaps: Vec::new() }).await?)
}

/// The every-account answer, and the pages read for it.
fn by_account(
    levels: &[Vec<design::File>],
    segment: usize,
    wallets: &[Address],
    block: Height,
) -> (BTreeMap<u32, design::Sum>, usize) {
    let mut balances = BTreeMap::new();
    let (mut pages, mut whole) = (levels[0][segment].add_to(&mut balances, wallets, block), segment);
    for level in levels {
        for file in &level[whole / FAN_IN * FAN_IN..whole] {
            pages += file.add_to(&mut balances, wallets, block);
        }
        whole /= FAN_IN;
    }
    balances.retain(|_, amount| !amount.is_zero());
    (balances, pages)
}

fn report(name: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    let at = |share: f64| values[((values.len() - 1) as f64 * share) as usize];
    println!("{name:<44} p50 {:>9.2}  p99 {:>9.2}  max {:>9.2}", at(0.5), at(0.99), at(1.0));
}

/// Five funds, the largest among them, take half of the questions.
async fn ask(
    node: &Holdings,
    view: ledger::View,
    spans: &[Span],
    levels: &[Vec<design::File>],
    dictionary: &Dictionary,
) -> Result<()> {
    let funds: Vec<_> = view.funds.iter(view.funds.version).collect();
    let (mut rng, mut samples) = (StdRng::seed_from_u64(1), [const { Vec::new() }; 6]);
    for _ in 0..QUERIES {
        let rank =
            if rng.random() { [0, 3, 20, 100, 600][rng.random_range(0..5)] } else { rng.random_range(0..funds.len()) };
        let ((name, stakes), segment) = (funds[rank % funds.len()].clone(), rng.random_range(0..spans.len()));
        let block = rng.random_range(spans[segment].heights());
        let as_of = AsOf {
            view: view.clone(),
            tokens: view.tokens.version,
            block,
            block_hash: Default::default(),
            funds: view.funds.version,
            decoder: view.decoders.active,
        };
        let clock = ProcessTime::now();
        let answer = node.holdings(&as_of, &Subject::Fund(name.into())).await?.holdings;
        let first = clock.elapsed();
        let json = serde_json::to_vec(&answer)?.len();
        let rendered = clock.elapsed();
        let wallets: Vec<Address> =
            stakes.iter().filter(|stake| stake.covers(block)).map(|stake| stake.wallet).collect();
        let (balances, pages) = by_account(levels, segment, &wallets, block);
        let second = clock.elapsed() - rendered;
        let numbers = dictionary.numbers(answer.iter().map(|holding| holding.token));
        let agrees = answer
            .iter()
            .zip(numbers)
            .all(|(row, token)| balances.get(&token).is_some_and(|sum| sum.to_string() == row.amount.to_string()));
        ensure!(agrees && answer.len() == balances.len(), "the designs disagree on {name} at {block}");
        let sample = [
            answer.len() as f64,
            first.as_secs_f64() * 1e3,
            second.as_secs_f64() * 1e3,
            pages as f64,
            json as f64 / 1e3,
            (rendered - first).as_secs_f64() * 1e3,
        ];
        samples.iter_mut().zip(sample).for_each(|(all, value)| all.push(value));
    }
    let names = [
        "tokens in an answer",
        "by fund: CPU ms a look-up",
        "by account: CPU ms a look-up",
        "by account: pages read",
        "JSON: kB",
        "JSON: CPU ms",
    ];
    names.into_iter().zip(samples).for_each(|(name, values)| report(name, values));
    Ok(())
}

async fn found(sim: &Simulator, spans: &[Span]) -> Result<Arc<dyn Ledger>> {
    let node = |name: &str, worker| NodeInfo {
        name: name.into(),
        address: String::new(),
        zone: None,
        roles: Roles { worker, ..Roles::ALL },
    };
    let ledger = LocalLedger::new(node("a", true));
    ledger.join(node("b", false));
    let mut genesis = Genesis { chain: sim.chain(), ..Genesis::default() };
    let mut funds = BTreeMap::<String, Vec<_>>::new();
    for row in csv::Reader::from_reader(sim.funds_csv().as_bytes()).deserialize() {
        let (fund, wallet, from_block, to_block): (String, String, _, _) = row?;
        funds.entry(fund).or_default().push(ledger::Ownership { wallet: wallet.parse()?, from_block, to_block });
    }
    genesis.funds.import(funds);
    sim.abis().into_iter().for_each(|(name, json)| _ = genesis.decoders.add(ledger::Abi { name, json: json.into() }));
    ledger.apply(Command::Found(Box::new(genesis)))?;
    let (checkpoints, cuts) =
        (vec![sim.checkpoint(sim.history_blocks() - 1)], spans.iter().map(|span| span.end).collect());
    ledger.apply(Command::Settle { checkpoints, cuts })?;
    Ok(ledger)
}

#[tokio::main]
async fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let sim = Simulator::open(Profile::parse(&std::env::args().skip(1).collect::<Vec<_>>().join("\n"))?, dir.path())?;
    let spans = cut(&sim);
    let ledger = found(&sim, &spans).await?;
    let (store, dictionary, view) = (MemoryStore::new(ledger.clone()), Dictionary::default(), ledger.view());
    let all: Vec<Both> = spans.par_iter().map(|&span| index(&sim, &view, &dictionary, span)).collect::<Result<_>>()?;
    for both in &all {
        commit(&sim, &ledger, &store, both).await?;
    }
    let (events, unfolded) = (ledger.view().log.stored_events as f64, ledger.view().files.bytes);
    let line = |name: &str, cpu: Duration, bytes: f64| {
        println!("{name:<24} {:>7.1} ns and {:>6.2} bytes an event", cpu.as_secs_f64() * 1e9 / events, bytes / events);
    };
    println!("{events} events in {} segments", spans.len());
    line("by fund: segments", all.iter().map(|both| both.cpu[0]).sum(), unfolded as f64);

    let (clock, peers) = (ProcessTime::now(), net::Peers::new(&net::testing::credentials())?);
    let node = Holdings::start(Config::default(), ledger.clone(), store, peers, &mut net::Routes::default());
    while node.backlog().await > 0 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    line("by fund: folds", clock.elapsed(), (ledger.view().files.bytes - unfolded) as f64);

    let size = |levels: &[Vec<design::File>]| levels.iter().flatten().map(design::File::size).sum::<usize>() as f64;
    let cpu = all.iter().map(|both| both.cpu[1]).sum();
    let mut levels = vec![all.into_iter().map(|both| both.by_account).collect::<Vec<_>>()];
    line("by account: segments", cpu, size(&levels));
    let clock = ProcessTime::now();
    while let Some(below) = levels.last().filter(|level| level.len() >= FAN_IN) {
        levels.push(below.par_chunks_exact(FAN_IN).map(design::File::fold).collect());
    }
    line("by account: folds", clock.elapsed(), size(&levels[1..]));
    ask(&node, ledger.view(), &spans, &levels, &dictionary).await
}

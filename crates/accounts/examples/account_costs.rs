//! Prints what the index by account costs to build, merge and read for a simulated chain, in CPU time and bytes.
//!
//! `cargo run --release -p accounts --example account_costs -- PROFILE DIR [RUNS] [SEGMENTS_PER_RUN]`
//!
//! It takes the end of the profile's history. The chain keeps its checkpoints in `DIR`. Runs' segments interleave, as those of
//! workers do. Reads copy and hash whole leaves, as a store's do.

use accounts::format::{self, Batch, Collector, Files};
use accounts::{Detail, Leg, TokenRange, Total, Visitor, Want, emitters::SeenEmitters};
use anyhow::{Context, Result};
use bytes::Bytes;
use corvid::{Address, Block, Span};
use corvid_sim::{Profile, Simulator};
use cpu_time::{ProcessTime, ThreadTime};
use futures::executor::block_on;
use itertools::Itertools;
use ledger::runs::Shape;
use ledger::{Abi, Contracts, CopyName, DecoderVersion, Epoch, File};
use parking_lot::Mutex;
use rayon::prelude::*;
use segment::{Decoder, SEGMENT_EVENTS, Sealer};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use store::{Priority, Store, StoreError};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Files in memory, with the number of reads and their bytes.
#[derive(Default)]
struct Shelf(Mutex<Vec<Bytes>>, [AtomicU64; 2]);

#[async_trait::async_trait]
impl Store for Shelf {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, _: Priority) -> Result<Vec<File>, StoreError> {
        let put = |(id, bytes): (CopyName, Bytes)| {
            let (hash, mut all) = (store::file_hash(&bytes), self.0.lock());
            let id = CopyName { seq: all.len() as u64, ..id };
            all.push(bytes.clone());
            File {
                id,
                hash,
                bytes: bytes.len() as u64,
                copies: Vec::new(),
                archived: None,
                is_original: false,
                is_lone: false,
            }
        };
        Ok(files.into_iter().map(put).collect())
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        let leaf = store::LEAF_BYTES as u64;
        let (start, end) = (range.start / leaf * leaf, range.end.next_multiple_of(leaf).min(file.bytes));
        let copy = Bytes::copy_from_slice(&self.0.lock()[file.id.seq as usize][start as usize..end as usize]);
        std::hint::black_box(blake3::hash(&copy));
        self.1.iter().zip([1, end - start]).for_each(|(sum, more)| _ = sum.fetch_add(more, Relaxed));
        Ok(copy.slice((range.start - start) as usize..(range.end - start) as usize))
    }
}

struct Run(Shape, Vec<File>);

impl Run {
    fn put(shelf: &Shelf, shape: Shape, shards: Vec<Bytes>) -> Result<Self> {
        let named = shards.into_iter().map(|bytes| (CopyName { epoch: Epoch(0), seq: 0 }, bytes));
        Ok(Self(shape, block_on(shelf.put(named.collect(), Priority::Bulk))?))
    }

    fn bytes(&self) -> u64 {
        self.1.iter().map(|file| file.bytes).sum()
    }
}

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let profile = Profile::parse(&std::fs::read_to_string(args.next().context("name a profile")?)?)?;
    let mut end = profile.history_blocks;
    let chain = Simulator::open(profile, args.next().context("name a folder")?)?;
    let [runs, per_run] = [3, 16].map(|usual| args.next().map_or(Ok(usual), |arg| arg.parse::<usize>()));
    let (runs, per_run) = (runs?, per_run?);
    let abis: Vec<_> = chain.abis().into_iter().map(|(name, json)| Abi { name, json: json.into() }).collect();
    let version = DecoderVersion(abis.len() as u64);
    let decoder = Arc::new(Decoder::new(version, &abis)?);

    let mut spans = Vec::new();
    while spans.len() < runs * per_run {
        let sample: u64 = chain.blocks(Span::new(end - 256, end)).map(|it| u64::from(it.header.event_count)).sum();
        let start = end.checked_sub(SEGMENT_EVENTS * 256 / sample).context("the history is too short")?;
        spans.insert(0, Span::new(start, std::mem::replace(&mut end, start)));
    }
    let contracts = dictionary(&chain, &spans);
    // A node uses its memory again and again, so the first touch of each page is left out.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    std::hint::black_box(vec![vec![1u8; 1 << 20]; 64 * spans.len() + 1024]);
    let (seen, mut spent, mut events, mut batches) = (SeenEmitters::default(), [0.0; 2], 0, [Vec::new(), Vec::new()]);
    for spans in spans.chunks(runtime::cores()) {
        let segments: Vec<Vec<Block>> = spans.par_iter().map(|&span| chain.blocks(span).collect()).collect();
        for (&span, blocks) in spans.iter().zip(segments) {
            events += blocks.iter().map(|block| u64::from(block.header.event_count)).sum::<u64>();
            let both = seal(span, &blocks, (&decoder, version), &contracts, &seen, &mut spent)?;
            batches.iter_mut().zip(both).for_each(|(batches, batch)| batches.push(batch));
        }
    }
    println!("{events} events in {runs} runs, with {} contracts listed", contracts.len());
    let print = |name: &str, nanos: f64, bytes: u64| {
        println!("{name:<28}{:>8.1} ns/event{:>8.2} B/event", nanos / events as f64, bytes as f64 / events as f64);
    };
    print("seal, for scale", spent[0], 0);
    print("collect", spent[1], batches.iter().flatten().map(Batch::bytes).sum());

    let shelf = Arc::new(Shelf::default());
    let (files, mut of_balances) = (Files::new(shelf.clone(), 64 << 20), None);
    for (name, batches) in ["balances", "undecoded"].into_iter().zip(batches) {
        let (mut built, mut nanos) = (Vec::new(), 0.0);
        for (_, own) in batches.into_iter().enumerate().into_group_map_by(|(nth, _)| nth % runs) {
            let start = ProcessTime::now();
            let (shape, run) = format::build(own.into_iter().map(|it| it.1).collect(), 2, &contracts)?;
            nanos += start.elapsed().as_nanos() as f64;
            built.push(Run::put(&shelf, shape, run.files)?);
        }
        let bytes = built.iter().map(Run::bytes).sum();
        print(&format!("build {name}"), nanos, bytes);
        let shape = format::shape_for(bytes, built.iter().map(|run| run.0.shard_bits).max().unwrap_or(0));
        let (mut shards, mut nanos) = (Vec::new(), 0.0);
        for nth in 0..shape.shards() {
            let part = |Run(own, all): &Run| {
                block_on(files.part(&all[nth as usize >> (shape.shard_bits - own.shard_bits)], shape, nth))
            };
            let parts = built.iter().map(part).collect::<Result<Vec<_>, _>>()?;
            let start = ProcessTime::now();
            shards.push(format::merge(parts, shape, nth, &contracts)?.files);
            nanos += start.elapsed().as_nanos() as f64;
        }
        let merged = Run::put(&shelf, shape, shards)?;
        print(&format!("merge {name}"), nanos, merged.bytes());
        of_balances.get_or_insert((built, merged));
    }
    let (built, merged) = of_balances.context("there are two families")?;
    let asker = Asker { shelf: &shelf, files, contracts };
    asker.ask_all(&built, &merged, Span::new(spans[0].start, spans[spans.len() - 1].end))
}

/// The contracts that have three or more events, busiest first.
fn dictionary(chain: &Simulator, spans: &[Span]) -> Contracts {
    let of_block = |block: Block| block.events().flatten().map(|event| Address::from(event.contract)).collect_vec();
    let mut uses: Vec<Address> = spans.par_iter().flat_map_iter(|&it| chain.blocks(it).flat_map(of_block)).collect();
    uses.par_sort_unstable();
    let busy = uses.into_iter().dedup_with_count().filter(|&(count, _)| count > 2).sorted_unstable();
    let mut contracts = Contracts::default();
    contracts.extend(busy.rev().map(|(_, contract)| contract));
    contracts
}

/// Adds the nanoseconds of sealing and of collecting to `spent`.
fn seal(
    span: Span,
    blocks: &[Block],
    (decoder, version): (&Arc<Decoder>, DecoderVersion),
    contracts: &Contracts,
    seen: &SeenEmitters,
    spent: &mut [f64; 2],
) -> Result<[Batch; 2]> {
    let (start, mut collecting) = (ThreadTime::now(), 0.0);
    let mut sealer =
        Sealer::with_buffers(std::slice::from_ref(decoder), SEGMENT_EVENTS as usize * 5 / 4, &Arc::default());
    sealer.use_contracts(contracts);
    let mut collector = Collector::new(contracts, version);
    for block in blocks {
        sealer.push(block)?;
        sealer.drain_transfers(|transfers| {
            let start = ThreadTime::now();
            collector.add(transfers);
            collecting += start.elapsed().as_nanos() as f64;
        });
    }
    let (sealed, last) = (sealer.finish(&[])?, ThreadTime::now());
    collector.add(&sealed.transfers);
    let batches = collector.finish(span, Some(seen));
    collecting += last.elapsed().as_nanos() as f64;
    *spent = [spent[0] + start.elapsed().as_nanos() as f64 - collecting, spent[1] + collecting];
    Ok(batches)
}

struct Asker<'a> {
    shelf: &'a Shelf,
    files: Files,
    contracts: Contracts,
}

/// The number of legs and totals, and something of each.
#[derive(Default)]
struct Tally(u64, u64);

impl Visitor for Tally {
    fn leg(&mut self, leg: &Leg) {
        *self = Self(self.0 + 1, self.1 ^ std::hint::black_box(leg).position.block);
    }

    fn total(&mut self, total: &Total) {
        *self = Self(self.0 + 1, self.1 ^ std::hint::black_box(total).count as u64);
    }
}

impl Asker<'_> {
    fn ask_all(&self, built: &[Run], merged: &Run, whole: Span) -> Result<()> {
        let (mut accounts, mut tokens) = (Vec::<(Address, u64)>::new(), Vec::new());
        for file in &merged.1 {
            let shard = self.shelf.0.lock()[file.id.seq as usize].clone();
            format::each_stored_leg(&shard, &self.contracts, |account, leg| match accounts.last_mut() {
                Some((last, legs)) if last == account => {
                    *legs += 1;
                    tokens.extend((*legs % 10_007 == 0).then_some(leg.token));
                }
                _ => accounts.push((*account, 1)),
            })?;
        }
        accounts.sort_by_key(|&(_, legs)| std::cmp::Reverse(legs));
        println!(
            "\n{} accounts, of which the busiest have {:?} legs",
            accounts.len(),
            accounts[..4].iter().map(|it| it.1).collect_vec()
        );
        let with =
            |legs: u64, len: usize| accounts.iter().skip_while(|it| it.1 > legs).take(len).map(|it| it.0).collect_vec();
        let span = Span::new(0, whole.start + whole.len() * 3 / 4);
        let net = Want { span, detail: Detail::Net, tokens: TokenRange::ALL, only: None, only_names: false };
        let plain = Want { tokens: TokenRange::WITHOUT_ITEMS, ..net.clone() };
        let page = Want { tokens: TokenRange { first: 5, last: 5, has_items: true }, ..net.clone() };
        let only = Want { only: Some(tokens.into_iter().unique().take(100).sorted().collect()), ..plain.clone() };
        let later = Span::new(whole.start + whole.len() / 2, whole.end);
        let legs = Want { span: later, detail: Detail::Legs { at_least: 100 }, ..net.clone() };
        let all = Want { span: whole, detail: Detail::Legs { at_least: u64::MAX }, ..net.clone() };
        let many = accounts.iter().skip(100).step_by(accounts.len() / 40_000 + 1).map(|it| it.0).collect_vec();
        for (name, runs) in [("first runs", built), ("merged run", std::slice::from_ref(merged))] {
            println!("{name:<36}  read µs  visit µs   reads      KB    rows");
            self.ask("wallet of 100 legs", runs, &with(100, 1000), 1, &net)?;
            self.ask("wallet of 6,000 legs", runs, &with(6000, 20), 1, &net)?;
            for (nth, (account, _)) in accounts[..2].iter().enumerate() {
                for (name, want) in
                    [("net", &net), ("no items", &plain), ("a 64th", &page), ("100 tokens", &only), ("100 legs", &legs)]
                {
                    self.ask(&format!("busiest {}: {name}", nth + 1), runs, &[*account; 3], 1, want)?;
                }
            }
            self.ask(&format!("all legs of {} wallets", many.len()), runs, &many, many.len(), &all)?;
        }
        Ok(())
    }

    /// Prints the mean of questions about `together` accounts each.
    fn ask(&self, name: &str, runs: &[Run], accounts: &[Address], together: usize, want: &Want) -> Result<()> {
        self.shelf.1.iter().for_each(|sum| sum.store(0, Relaxed));
        let (start, mut slices, mut tally) = (ThreadTime::now(), Vec::new(), Tally::default());
        for (accounts, Run(shape, shards)) in accounts.chunks(together).cartesian_product(runs) {
            for (nth, own) in accounts.iter().copied().into_group_map_by(|it| format::shard_of(it, shape.shard_bits)) {
                slices.extend(block_on(self.files.slices(&shards[nth as usize], &own, want))?);
            }
        }
        let (read, start) = (start.elapsed(), ThreadTime::now());
        slices.iter().try_for_each(|(_, slice)| slice.visit(want, &self.contracts, &mut tally))?;
        let [reads, bytes] = self.shelf.1.each_ref().map(|sum| sum.load(Relaxed) as f64);
        let figures =
            [read.as_secs_f64() * 1e6, start.elapsed().as_secs_f64() * 1e6, reads, bytes / 1e3, tally.0 as f64];
        let [read, visit, reads, bytes, rows] = figures.map(|sum| sum * together as f64 / accounts.len() as f64);
        println!("  {name:<34}{read:>9.1}{visit:>10.1}{reads:>8.1}{bytes:>8.0}{rows:>8.0}");
        Ok(())
    }
}

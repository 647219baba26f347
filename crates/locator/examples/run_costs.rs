//! What a run of the default profile's keys costs: `cargo run --release -p locator --example run_costs -- EVENTS`.

use corvid::Span;
use corvid_sim::{Profile, Simulator};
use locator::{Batch, build};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_EVENTS: u64 = 650;
const SEGMENT_BLOCKS: u64 = 768;

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let before = now();
    (work(), (now() - before).as_nanos() as f64)
}

fn main() {
    let wanted: u64 = std::env::args().nth(1).map_or(15_000_000, |it| it.parse().unwrap());
    let segments = wanted.div_ceil(BLOCK_EVENTS * SEGMENT_BLOCKS);
    let profile = format!("history_blocks = {}\nhistory_events = {wanted}", segments * SEGMENT_BLOCKS);
    let dir = tempfile::tempdir().unwrap();
    let chain = Simulator::open(Profile::parse(&profile).unwrap(), dir.path()).unwrap();
    let seal = |nth: u64| {
        let blocks = chain.blocks(Span::new(nth * SEGMENT_BLOCKS, (nth + 1) * SEGMENT_BLOCKS));
        let sealed = segment::seal::<segment::Decoder>(&Vec::from_iter(blocks), &[], &[]).unwrap();
        (sealed.summary, sealed.keys)
    };
    let sealed: Vec<_> = (0..segments).into_par_iter().map(seal).collect();
    let events = sealed.iter().map(|(summary, _)| summary.stored_events).sum::<u64>() as f64;
    for shard_bits in [0, 0, 0, 4, 4] {
        let (batches, dealing) =
            timed(|| sealed.iter().map(|(summary, keys)| Batch::new(summary.span(), keys)).collect());
        let (built, building) = timed(|| build(batches, shard_bits).unwrap());
        let bytes = built.shards.iter().map(|shard| shard.len() as f64).sum::<f64>();
        let [entries, dealing, building, bytes] =
            [built.checksum.entries.count as f64, dealing, building, bytes].map(|it| it / events);
        println!(
            "{:2} shards, for each event: {entries:.2} entries, {dealing:.1} ns to deal, {building:.1} ns to build, {bytes:.2} bytes",
            built.shards.len()
        );
    }
}

//! Times proofs over a log of the full chain's size: 45 million blocks in about 22,000 segments.
//!
//! Run it with `cargo run --release -p evidence --example proof_speed`.

#[path = "../tests/evidence/log.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod log;

use corvid::Header;
use evidence::Prover;
use evidence::proof::root_from_inclusion;
use ledger::IngestLog;
use std::time::Instant;

const BLOCKS: u64 = 45_000_000;

/// Every so many segments, one keeps its headers, so that blocks in it can be proved.
const KEPT_EVERY: usize = 200;

fn main() {
    let (mut log, mut headers, mut kept) = (IngestLog::default(), log::headers().take(BLOCKS as usize), Vec::new());
    let (mut last, started) = (Vec::new(), Instant::now());
    for nth in 0.. {
        let page: Vec<Header> = headers.by_ref().take(64 * (1 + nth * 37 % 63)).collect();
        if page.is_empty() {
            break;
        }
        log::add_segment(&mut log, &page);
        kept.extend((nth % KEPT_EVERY == 0).then(|| page.clone()));
        last = page;
    }
    println!("{} segments, made from their headers in {:.1?}", log.segments.len(), started.elapsed());
    let prove = |prover: &Prover, page: &[Header]| {
        let (headers, header, started) =
            (Vec::from_iter(page.iter().chain(&last).map(|&it| it.into())), page[page.len() / 3], Instant::now());
        let tree = prover.tree(&log, BLOCKS, &headers).unwrap();
        let (head, inclusion) = (tree.head().unwrap(), tree.inclusion(header.height).unwrap());
        tree.since(header.height + 1).unwrap();
        let time = started.elapsed();
        let leaf = ledger::merkle::leaf(&header);
        assert_eq!(root_from_inclusion(header.height, BLOCKS, leaf, &inclusion), Some(head.root));
        assert_eq!(head.root, log.watermark.as_ref().unwrap().tree.root());
        time
    };
    let lasting = Prover::default();
    let first: Vec<_> = kept.iter().map(|page| prove(&Prover::default(), page)).collect();
    let later: Vec<_> = kept.iter().map(|page| prove(&lasting, page)).skip(1).collect();
    for (name, mut times) in [("a node's first file", first), ("later files", later)] {
        times.sort();
        let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
        println!("root, inclusion and consistency for {name}: median {median:.2?}, worst {worst:.2?}");
    }
}

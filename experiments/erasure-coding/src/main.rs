//! Compares ways of storing a settled segment that all survive the loss of any two nodes.
//!
//! Coding and hashing are measured, and every pair of losses is recovered and compared. Moving is priced, not measured.
//! Run `cargo run --release`; journal/erasure-coding.md discusses the table.

use reed_solomon_simd::{Error, ReedSolomonDecoder, ReedSolomonEncoder};
use rustix::time::{ClockId, clock_gettime};
use std::hint::black_box;

const SEGMENT_BYTES: usize = 48 << 20;

/// One shard's part of a stripe: the store's chunk, so that a short read touches one shard.
const CELL_BYTES: usize = 64 << 10;

/// CPU for a byte sent between two machines, both ends together.
const MOVE_NS: f64 = 10.0;
const BYTES_PER_EVENT: f64 = 55.0;

/// The writer keeps a whole copy, or else one of the shards.
struct Scheme {
    keeps_whole: bool,
    data: usize,
    parity: usize,
}

/// The least CPU time of five runs, in nanoseconds for each byte of the segment.
fn cost(mut work: impl FnMut()) -> f64 {
    let now = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let run = |_| {
        let before = now();
        work();
        now() - before
    };
    (0..5).map(run).fold(f64::MAX, f64::min) / SEGMENT_BYTES as f64
}

impl Scheme {
    /// Leaves the parity cells of each stripe in `parity`, one after another.
    fn encode(&self, segment: &[u8], parity: &mut Vec<u8>) -> Result<(), Error> {
        let mut encoder = ReedSolomonEncoder::new(self.data, self.parity, CELL_BYTES)?;
        parity.clear();
        for stripe in segment.chunks(self.data * CELL_BYTES) {
            stripe.chunks(CELL_BYTES).try_for_each(|cell| encoder.add_original_shard(cell))?;
            encoder.encode()?.recovery_iter().for_each(|cell| parity.extend_from_slice(cell));
        }
        Ok(())
    }

    /// Rebuilds the data shards among `lost` from the others, and compares them with the segment.
    fn recover(&self, segment: &[u8], parity: &[u8], lost: &[usize]) -> Result<(), Error> {
        let mut decoder = ReedSolomonDecoder::new(self.data, self.parity, CELL_BYTES)?;
        for (stripe, parity) in segment.chunks(self.data * CELL_BYTES).zip(parity.chunks(self.parity * CELL_BYTES)) {
            let cells = stripe.chunks(CELL_BYTES).chain(parity.chunks(CELL_BYTES)).enumerate();
            for (nth, cell) in cells.filter(|(nth, _)| !lost.contains(nth)) {
                match nth.checked_sub(self.data) {
                    None => decoder.add_original_shard(nth, cell)?,
                    Some(nth) => decoder.add_recovery_shard(nth, cell)?,
                }
            }
            let restored = decoder.decode()?;
            for &nth in lost.iter().filter(|&&nth| nth < self.data) {
                assert!(restored.restored_original(nth) == stripe.chunks(CELL_BYTES).nth(nth));
            }
        }
        Ok(())
    }

    fn report(&self, segment: &[u8], hash_ns: f64) -> Result<(), Error> {
        let (shards, mut parity) = (self.data + self.parity, Vec::new());
        let encode_ns = cost(|| self.encode(segment, &mut parity).expect("the shape is supported"));
        for (first, second) in (0..shards).flat_map(|first| (first..shards).map(move |second| (first, second))) {
            // Beside a whole copy, the shards matter only when it is one of the two losses.
            if !self.keeps_whole || first == second {
                self.recover(segment, &parity, &[first, second])?;
            }
        }
        let rebuild_ns = cost(|| self.recover(segment, &parity, &[0]).expect("one loss is tolerated"));
        let (whole, data) = (f64::from(self.keeps_whole), self.data as f64);
        let (disk, moved) = (whole + shards as f64 / data, (shards as f64 - 1.0 + whole) / data);
        // The writer hashes the segment and the parity, and each receiver what it gets.
        let write_ns = encode_ns + hash_ns * (shards as f64 / data + moved) + MOVE_NS * moved;
        let scan_ns = MOVE_NS * (1.0 - whole) * (data - 1.0) / data;
        let name = format!("{}{}+{}", if self.keeps_whole { "whole, " } else { "" }, self.data, self.parity);
        print_row(&name, shards + whole as usize, [disk, moved, encode_ns, rebuild_ns], [write_ns, scan_ns]);
        Ok(())
    }
}

fn print_row(name: &str, nodes: usize, per_byte: [f64; 4], priced: [f64; 2]) {
    let ([disk, moved, encode, rebuild], [write, scan]) = (per_byte, priced.map(|ns| ns * BYTES_PER_EVENT));
    println!("| {name} | {nodes} | {disk:.2} | {moved:.2} | {encode:.2} | {rebuild:.2} | {write:.0} | {scan:.0} |");
}

fn main() -> Result<(), Error> {
    let mut segment = vec![0; SEGMENT_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut segment);
    let hash_ns = cost(|| segment.chunks(CELL_BYTES).for_each(|cell| _ = black_box(blake3::hash(cell))));
    println!("hashing: {hash_ns:.2} ns/B\n");
    println!("| Scheme | Nodes | Disk | Moved | Encode, ns/B | Rebuild, ns/B | Write, ns/event | Scan, ns/event |");
    println!("|---|---|---|---|---|---|---|---|");
    print_row("three copies", 3, [3.0, 2.0, 0.0, 0.0], [hash_ns * 3.0 + MOVE_NS * 2.0, 0.0]);
    for (keeps_whole, parity) in [(false, 2), (true, 1)] {
        [2, 4, 8].into_iter().try_for_each(|data| Scheme { keeps_whole, data, parity }.report(&segment, hash_ns))?;
    }
    Ok(())
}

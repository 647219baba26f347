//! What storing and reading cost, with all stores in this process. Run `cargo bench -p store`.

#[path = "../tests/store/cluster.rs"]
#[expect(dead_code, reason = "it is the tests' fixture")]
mod cluster;

use cluster::{Cluster, noise};
use futures::{StreamExt, stream};
use ledger::File;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};
use store::Priority;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BULK_SEGMENT: [usize; 4] = [24_000_000, 1_000_001, 100_003, 500_007];
const TIP_SEGMENT: [usize; 4] = [250_000, 2_000, 1_500, 10_000];

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

/// Runs `work` `times` times, `at_once` at a time, and prints what one run of it took.
async fn measure<T>(what: &str, times: usize, at_once: usize, bytes: usize, work: impl AsyncFn() -> T) -> T {
    let before = cpu();
    let timed = stream::iter(0..times).map(|_| async {
        let started = Instant::now();
        let result = work().await;
        (started.elapsed(), result)
    });
    let (mut waits, mut last) = (Vec::new(), None);
    let mut timed = timed.buffer_unordered(at_once);
    while let Some((wait, result)) = timed.next().await {
        waits.push(wait);
        last = Some(result);
    }
    let each = (cpu() - before) / times as u32;
    waits.sort_unstable();
    let (median, p99, per_byte) = (waits[times / 2], waits[times * 99 / 100], each.as_nanos() as f64 / bytes as f64);
    println!("{what:24} median {median:9.2?}  p99 {p99:9.2?}  CPU {each:9.2?}  {per_byte:7.2} CPU-s/GB");
    last.expect("it ran")
}

async fn put(cluster: &Cluster, what: &str, sizes: [usize; 4], times: usize, priority: Priority) -> File {
    let (grant, contents) = (cluster.grant("n1").await, sizes.map(noise));
    let at_once = if priority == Priority::Bulk { 2 } else { 1 };
    let put = async || {
        let files = contents.iter().map(|bytes| (grant.next_name(), bytes.clone())).collect();
        cluster.store("n1").put(files, priority).await.expect("the stores are well").remove(0)
    };
    measure(what, times, at_once, sizes.iter().sum(), put).await
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3", "w1"]).await;
    put(&cluster, "put a tip segment", TIP_SEGMENT, 200, Priority::Tip).await;
    let file = put(&cluster, "put a bulk segment", BULK_SEGMENT, 24, Priority::Bulk).await;
    for (node, place) in [("n1", "local"), ("w1", "remote")] {
        for (bytes, times) in [(4 << 10, 5000), (8 << 20, 100)] {
            let read = async || {
                let start = rand::rng().random_range(0..file.bytes - bytes);
                cluster.store(node).read(&file, start..start + bytes).await.expect("the file is whole")
            };
            measure(&format!("read {} KiB, {place}", bytes >> 10), times, 1, bytes as usize, read).await;
        }
    }
    tokio::select! {
        _ = put(&cluster, "the bulk ended too soon", BULK_SEGMENT, 200, Priority::Bulk) => {}
        _ = put(&cluster, "put a tip beside bulk", TIP_SEGMENT, 100, Priority::Tip) => {}
    }
    cluster.start("n4").await;
    let _paused = cluster.pause("n2").await;
    put(&cluster, "put a tip past a pause", TIP_SEGMENT, 100, Priority::Tip).await;
}

//! What storing and reading cost, with all stores in this process. Run `cargo bench -p store`.
//!
//! Under `taskset -c 0,1` the stores share two threads, as the parts of a small node do.

#[path = "../tests/store/cluster.rs"]
#[expect(dead_code, clippy::disallowed_methods, reason = "it is the tests' fixture")]
mod cluster;

use cluster::{Cluster, noise};
use futures::{StreamExt, stream};
use ledger::File;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};
use store::{Priority, StoreError};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BULK_SEGMENT: [usize; 4] = [24_000_000, 1_000_001, 100_003, 500_007];
const TIP_SEGMENT: [usize; 4] = [250_000, 2_000, 1_500, 10_000];

/// Time for bulk writes to get under way.
const WARM_UP: Duration = Duration::from_millis(200);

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
        let store = cluster.store("n1").clone();
        spawned(async move { store.put(files, priority).await }).await.remove(0)
    };
    measure(what, times, at_once, sizes.iter().sum(), put).await
}

async fn read(cluster: &Cluster, what: &str, node: &str, file: &File, bytes: u64, times: usize) {
    let read = async || {
        let start = rand::rng().random_range(0..file.bytes - bytes);
        let (store, file) = (cluster.store(node).clone(), file.clone());
        spawned(async move { store.read(&file, start..start + bytes).await }).await
    };
    measure(what, times, 1, bytes as usize, read).await;
}

/// Puts bulk segments for ever. They are never committed, and so are collected.
async fn bulk(cluster: &Cluster) {
    let contents = BULK_SEGMENT.map(noise);
    let put = |()| async {
        let (grant, store) = (cluster.grant("n1").await, cluster.store("n1").clone());
        let files = contents.iter().map(|bytes| (grant.next_name(), bytes.clone())).collect();
        spawned(async move { store.put(files, Priority::Bulk).await }).await;
        grant.release().await;
    };
    stream::repeat(()).for_each_concurrent(2, put).await;
}

async fn spawned<T: Send + 'static>(work: impl Future<Output = Result<T, StoreError>> + Send + 'static) -> T {
    tokio::spawn(work).await.expect("it does not panic").expect("the stores are well")
}

#[tokio::main]
async fn main() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3", "w1"]).await;
    put(&cluster, "put a tip segment", TIP_SEGMENT, 200, Priority::Tip).await;
    let file = put(&cluster, "put a bulk segment", BULK_SEGMENT, 24, Priority::Bulk).await;
    for (node, place) in [("n1", "local"), ("w1", "remote")] {
        for (bytes, times) in [(8 << 20, 100), (4 << 10, 5000)] {
            read(&cluster, &format!("read {} KiB, {place}", bytes >> 10), node, &file, bytes, times).await;
        }
    }
    for bytes in [32, 4 << 10, 24 << 10, 220 << 10] {
        let read = async || {
            let start = rand::rng().random_range(0..file.bytes - bytes);
            cluster.store("n1").read(&file, start..start + bytes).await.expect("the store is well")
        };
        measure(&format!("read {bytes} B, in place"), 20_000, 1, bytes as usize, read).await;
    }
    let beside_bulk = async {
        sleep(WARM_UP).await;
        read(&cluster, "read 4 KiB beside bulk", "w1", &file, 4 << 10, 500).await;
        put(&cluster, "put a tip beside bulk", TIP_SEGMENT, 100, Priority::Tip).await;
    };
    tokio::select! {
        () = bulk(&cluster) => {}
        _ = beside_bulk => {}
    }
    cluster.start("n4").await;
    let partner = put(&cluster, "put a tip, four stores", TIP_SEGMENT, 100, Priority::Tip).await.copies.remove(1).node;
    let _paused = cluster.pause(partner.as_str()).await;
    put(&cluster, "put a tip past a pause", TIP_SEGMENT, 100, Priority::Tip).await;
}

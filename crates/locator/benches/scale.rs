//! What building, merging and looking up cost, on many stores in one process that talk TLS over loopback.
//!
//! `cargo bench -p locator -- STORES RUNS SEGMENTS_PER_RUN KEYS_PER_PAGE`. Segments are thin, and are given made-up keys
//! for 128 pages. A row has the same size in a run of any size, so thin runs of the real number cost a look-up the same.
//! Keep to 255 runs or fewer, or merging begins early.

use async_trait::async_trait;
use bytes::Bytes;
use corvid::{B256, Span};
use corvid_sim::{Profile, Simulator};
use ledger::{
    COPIES, Command, CopyName, File, FileCopy, Genesis, Grant, Ledger, LocalLedger, NodeInfo, Roles, Segment, Work,
};
use locator::{Config, Locator};
use segment::{Decoder, Key, PageKeys};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use store::{LEAF_BYTES, MemoryStore, Priority, Store, StoreError};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAGES: u64 = 128;
/// The pages that each wallet is on.
const WALLET_PAGES: u64 = 21;
const LOOK_UPS: u64 = 600;

static READS: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);

/// One node's way to the shared files. It hashes whole chunks as a real store does, and spreads the copies.
struct Disk(Arc<MemoryStore>, Arc<LocalLedger>);

#[async_trait]
impl Store for Disk {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        let (mut files, view) = (self.0.put(files, priority).await?, self.1.view());
        let stores: Vec<_> = view.nodes.iter().filter(|node| node.info.roles.store).collect();
        let own = stores.iter().position(|node| node.info.name == *self.1.vitals().node()).unwrap();
        for file in &mut files {
            let step = 1 + file.id.epoch.0 as usize % ((stores.len() - 1) / 2);
            let copy = |node: &ledger::Node| FileCopy {
                node: node.info.name.clone(),
                incarnation: node.incarnation,
                name: file.id,
            };
            file.copies = (0..COPIES).map(|nth| copy(stores[(own + nth * step) % stores.len()])).collect();
        }
        Ok(files)
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        let chunk = LEAF_BYTES as u64;
        let whole = range.start / chunk * chunk..range.end.next_multiple_of(chunk).min(file.bytes);
        let checked = self.0.read(file, whole).await?;
        std::hint::black_box(store::file_hash(&checked));
        READS.fetch_add(1, Relaxed);
        BYTES.fetch_add(checked.len() as u64, Relaxed);
        self.0.read(file, range).await
    }
}

fn cpu() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn wallet(nth: u64) -> Key {
    Key::Transaction(B256::left_padding_from(&nth.to_be_bytes()))
}

/// Page `n` has wallet `n` modulo their number, among keys that are on no other page.
fn keys(span: Span, count: u64, wallets: u64) -> Vec<PageKeys> {
    let key = |page, nth| wallet(if nth == 0 { page % wallets } else { wallets + page * count + nth }).fingerprint();
    let page = |page| PageKeys {
        span: Span::single(page),
        fingerprints: (0..count).map(|nth| key(page, nth)).collect(),
        parties: Vec::new(),
    };
    span.heights().map(page).collect()
}

async fn look_up(locator: &Arc<Locator>, ledger: &LocalLedger, wallets: Range<u64>, all: u64) {
    let (view, mut times) = (ledger.view(), Vec::new());
    let before = (cpu(), READS.load(Relaxed), BYTES.load(Relaxed));
    for nth in wallets {
        let started = Instant::now();
        let found = locator.locate(&view, &[wallet(nth % all)], Span::new(0, view.log.frontier)).await;
        times.push(started.elapsed());
        let mut pages = (nth % all..view.log.frontier).step_by(all as usize);
        assert!(found.scanned_blocks == 0 && pages.all(|page| found.spans.iter().any(|span| span.contains(page))));
    }
    times.sort_unstable();
    let count = times.len() as f64;
    println!(
        "  a look-up in {} runs: median {:.1?}, p99 {:.1?}, {:.2} CPU-ms, {:.0} reads, {:.2} MB",
        view.locator.by_id.len(),
        times[times.len() / 2],
        times[times.len() * 99 / 100],
        (cpu() - before.0) * 1e3 / count,
        (READS.load(Relaxed) - before.1) as f64 / count,
        (BYTES.load(Relaxed) - before.2) as f64 / 1e6 / count,
    );
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let numbers: Vec<u64> = std::env::args().filter_map(|it| it.parse().ok()).collect();
    let [stores, runs, segments, keys_per_page] = numbers.try_into().unwrap_or([3, 3, 30, 6500]);
    let blocks = runs * segments * PAGES;
    let (dir, wallets) = (tempfile::tempdir().unwrap(), blocks / WALLET_PAGES);
    let profile = format!("history_blocks = {}\nhistory_events = {blocks}\nfunds = 2", blocks + 64);
    let sim = Simulator::open(Profile::parse(&profile).unwrap(), dir.path()).unwrap();

    let (credentials, files) = (net::testing::credentials(), Arc::new(MemoryStore::default()));
    let info = |name: &str, address, roles| NodeInfo { name: name.into(), address, zone: None, roles };
    let asker = LocalLedger::new(info("query", String::new(), Roles { store: false, worker: false, ..Roles::ALL }));
    asker.apply(Command::Found(Box::new(Genesis { chain: sim.chain(), ..Genesis::default() }))).unwrap();
    let cuts = (1..runs * segments).map(|nth| nth * PAGES).collect();
    asker.apply(Command::Settle { checkpoints: vec![sim.checkpoint(blocks - 1)], cuts }).unwrap();
    let start = |config, ledger: &Arc<LocalLedger>, routes: &mut net::Routes| {
        let disk = Arc::new(Disk(files.clone(), ledger.clone()));
        Locator::start(config, ledger.clone(), disk, net::Peers::new(&credentials).unwrap(), routes)
    };
    let (never, mut nodes) = (Duration::from_secs(86_400), Vec::new());
    let run_entries = segments * PAGES * keys_per_page;
    let config = Config {
        builds: true,
        run_entries,
        longest_wait: never,
        patience: never,
        quiet: never,
        growth: 3,
        ..Config::default()
    };
    for nth in 0..stores {
        let ((listener, address), mut routes) = (net::testing::listener().await, net::Routes::default());
        let ledger = asker.join(info(&format!("n{nth:03}"), address, Roles::ALL));
        nodes.push((
            start(config.clone(), &ledger, &mut routes),
            ledger,
            routes.serve(listener, &credentials).unwrap(),
        ));
    }

    let (decoder, mut building) = (Decoder::of(&asker.view().decoders, Default::default()).unwrap(), 0.0);
    for (run, (locator, ledger, _)) in (0..runs).zip(nodes.iter().cycle()) {
        let mut offers = Vec::new();
        for span in (run * segments..(run + 1) * segments).map(|nth| Span::new(nth * PAGES, (nth + 1) * PAGES)) {
            let grant = Grant::acquire(&(ledger.clone() as Arc<dyn Ledger>), None).await.unwrap();
            let blocks: Vec<_> = sim.blocks(span).collect();
            let sealed = segment::seal(&blocks, &[], std::slice::from_ref(&decoder)).unwrap();
            let names @ [records, events] = [(); 2].map(|()| grant.next_name());
            let disk = Disk(files.clone(), ledger.clone());
            let stored = disk.put(names.map(|name| (name, Bytes::new())).into(), Priority::Bulk).await.unwrap();
            let decodings = [(decoder.version(), sealed.outcomes[0].decoding(events))].into();
            let segments =
                vec![Segment { summary: sealed.summary.clone(), records, events, decodings, index: None, legs: None }];
            let work = Work::Range {
                through: span.end,
                segments,
                checkpoints: vec![sim.checkpoint(span.last())],
                gaps: Vec::new(),
            };
            offers.push((grant, stored, work, sealed.summary));
        }
        for (.., summary) in &offers {
            let keys = keys(summary.span(), keys_per_page, wallets);
            let before = cpu();
            locator.offer(summary, &keys);
            building += cpu() - before;
        }
        let (before, end) = (cpu(), (run + 1) * segments * PAGES);
        for (grant, stored, work, _) in offers {
            grant.commit(stored, work).await.unwrap();
        }
        while stores <= 3 && asker.view().locator.uncovered(Span::new(0, end)).next().is_some() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        building += cpu() - before;
    }
    while asker.view().locator.uncovered(Span::new(0, blocks)).next().is_some() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let entries = (blocks * keys_per_page) as f64;
    let bytes = || asker.view().files.bytes as f64 / entries;
    println!("built: {:.1} CPU-ns and {:.2} bytes an entry", building * 1e9 / entries, bytes());
    let reader = start(Config::default(), &asker, &mut net::Routes::default());
    let sample = LOOK_UPS.min(wallets / 4);
    for nth in 0..2 {
        look_up(&reader, &asker, nth * sample..(nth + 1) * sample, wallets).await;
    }

    let (before, started) = (cpu(), Instant::now());
    start(
        Config { quiet: Duration::ZERO, run_entries: Config::default().run_entries.min(4 * run_entries), ..config },
        &nodes[0].1,
        &mut net::Routes::default(),
    );
    let mut view = asker.view();
    while view.locator.by_id.len() > 3.min(runs as usize - 1) || !view.locator.merges.is_empty() {
        view = asker.view_after(view.revision).await;
    }
    let (took, each) = (started.elapsed(), (cpu() - before) * 1e9 / entries);
    println!("merged in {took:.1?}: {each:.1} CPU-ns and {:.2} bytes an entry", bytes());
    for nth in 2..4 {
        look_up(&reader, &asker, nth * sample..(nth + 1) * sample, wallets).await;
    }
}

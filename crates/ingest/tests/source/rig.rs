//! Real ingest against replicas of the simulated chain over HTTP, with the ledger and the store in memory.

use corvid::{Block, Height, Span};
use corvid_sim::{Profile, Simulator};
use ingest::{Config, DecoderFactory, Ingest, Parts, Sizes};
use ledger::{Command, FileId, GapKind, Genesis, Ledger, LocalLedger, NodeInfo, Roles, State, View};
use serde_json::Value;
use std::sync::Arc;
use std::time::{Duration, Instant};
use store::{MemoryStore, Store};
use tempfile::TempDir;

pub const HISTORY: u64 = 640;
const PROFILE: &str = "
history_blocks = 640
history_events = 12_000
density = [[0.0, 1.0], [1.0, 1.0]]
tip_events = [8, 16]
funds = 2
fork_rate = 0.0
";
/// How long a goal is waited for once history is no longer being stored or decoded. Ten times that is the most in all.
const DEADLINE: Duration = Duration::from_secs(120);

/// A faulty event: its block, transaction, index and kind.
pub type Reported = (Height, u32, u32, GapKind);

pub struct Rig {
    pub sim: Simulator,
    pub ledger: Arc<LocalLedger>,
    pub store: Arc<MemoryStore>,
    pub sizes: Sizes,
    pub decoders: Option<DecoderFactory>,
    pub compress: Option<bool>,
    pub urls: Vec<String>,
    _dir: TempDir,
}

pub fn node(name: &str, address: &str, worker: bool) -> NodeInfo {
    NodeInfo { name: name.into(), address: address.into(), zone: None, roles: Roles { worker, ..Roles::ALL } }
}

impl Rig {
    /// A chain whose tip stands still.
    pub async fn history(replicas: u32) -> Self {
        Self::new(replicas, "block_time_ms = 3_600_000").await
    }

    /// A chain that grows by a checkpoint every two and a half seconds.
    pub async fn live(replicas: u32) -> Self {
        Self::new(replicas, "block_time_ms = 40").await
    }

    pub async fn new(replicas: u32, more: &str) -> Self {
        Self::restored(replicas, more, None).await
    }

    /// A cluster founded from the backup of one whose W was `issued`.
    pub async fn restored(replicas: u32, more: &str, issued: Option<Height>) -> Self {
        let mut keys: toml::Table = PROFILE.parse().unwrap();
        keys.extend(more.parse::<toml::Table>().unwrap());
        let dir = TempDir::new().unwrap();
        let sim = Simulator::open(Profile::parse(&keys.to_string()).unwrap(), dir.path()).unwrap();
        let mut urls = Vec::new();
        for replica in 0..replicas {
            let (listener, address) = net::testing::listener().await;
            tokio::spawn(sim.as_endpoint(replica).serve(listener));
            urls.push(format!("http://{address}"));
        }
        let ledger = LocalLedger::new(node("worker", "", true));
        ledger.join(node("store", "", false));
        let issued = issued.map(|height| sim.checkpoint(height));
        ledger.apply(Command::Found(Box::new(Genesis { chain: sim.chain(), issued, ..Genesis::default() }))).unwrap();
        let sizes = Sizes { range_events: 4000, least_range_events: 2000, ..Sizes::default() };
        let store = MemoryStore::new(ledger.clone());
        Self { sim, ledger, store, sizes, decoders: None, compress: None, urls, _dir: dir }
    }

    pub fn parts(&self, ledger: Arc<LocalLedger>) -> Parts {
        let sources = self.urls.iter().map(|url| url.parse().unwrap()).collect();
        let config =
            Config { sources, workers: 1, watch_checkpoints: true, compress: self.compress, ..Config::default() };
        let parts = Parts::new(config, ledger, self.store.clone()).unwrap();
        Parts { sizes: self.sizes, decoders: self.decoders.clone().unwrap_or(parts.decoders), ..parts }
    }

    pub fn start(&self) -> Arc<Ingest> {
        Self::run(self.parts(self.ledger.clone()))
    }

    pub fn run(parts: Parts) -> Arc<Ingest> {
        let ingest = Ingest::new(parts);
        ingest.tasks().into_iter().for_each(|task| drop(tokio::spawn(task)));
        ingest
    }

    pub async fn control(&self, replica: usize, call: &str, body: Value) {
        let request = reqwest::Client::new().post(format!("{}/control/{call}", self.urls[replica])).json(&body);
        let response = request.send().await.unwrap();
        assert!(response.status().is_success(), "{call}: {}", response.text().await.unwrap());
    }

    pub async fn control_all(&self, call: &str, body: Value) {
        for replica in 0..self.urls.len() {
            self.control(replica, call, body.clone()).await;
        }
    }

    pub async fn release(&self) {
        self.control_all("release", serde_json::json!({})).await;
    }

    /// Gives the segment at `block` a file with the outcomes of version 0, as a later version gets one.
    pub async fn decode_again(&self, block: u64, edit: fn(&mut ledger::Decoding)) -> ledger::FileId {
        let (view, version) = (self.ledger.view(), ledger::DecoderVersion(0));
        let (segment, decoder) = (view.log.segment_at(block).unwrap(), segment::Decoder::of(&view.decoders, version));
        let events = self.store.read_all(view.files.get(segment.events).unwrap()).await.unwrap();
        let (outcomes, file, _) =
            segment::redecode(&segment.summary, &events, &*decoder.unwrap(), &view.contracts).unwrap();
        let task = ledger::Task::Decode(version, segment.span());
        let grant = ledger::Grant::acquire(&(self.ledger.clone() as Arc<dyn Ledger>), Some(task)).await.unwrap();
        let name = grant.next_name();
        let mut decoding = outcomes.decoding(name);
        edit(&mut decoding);
        let files = self.store.put(vec![(name, file)], store::Priority::Bulk).await.unwrap();
        grant.commit(files, ledger::Work::Decode(vec![(segment.span().start, decoding)])).await.unwrap();
        name
    }

    /// Destroys every copy of a file.
    pub fn lose(&self, id: FileId) {
        for copy in &self.ledger.view().files.get(id).unwrap().copies {
            let (node, incarnation) = (copy.node.clone(), copy.incarnation);
            self.ledger.apply(Command::Lose { node, incarnation, copies: vec![(id, copy.name)] }).unwrap();
        }
        self.store.lose(id);
    }

    pub fn problems(&self) -> Vec<String> {
        self.ledger.vitals().heartbeat(Default::default()).problems
    }

    pub async fn until(&self, goal: &str, holds: impl Fn(&State) -> bool) -> View {
        let (first, mut started, mut furthest) = (Instant::now(), Instant::now(), [0; 3]);
        loop {
            let view = self.ledger.view();
            if holds(&view) {
                return view;
            }
            for (most, blocks) in furthest.iter_mut().zip(progress(&view)) {
                if blocks > *most {
                    (started, *most) = (Instant::now(), blocks);
                }
            }
            let (w, gaps) = (view.log.watermark_end(), &view.log.gaps);
            assert!(
                started.elapsed() < DEADLINE && first.elapsed() < 10 * DEADLINE,
                "never {goal}: W {w}, {gaps:?}, {:?}",
                self.problems()
            );
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn until_problem(&self, words: &str) {
        self.until(words, |_| self.problems().iter().any(|it| it.starts_with("source") && it.contains(words))).await;
    }

    /// Waits until backfill has nothing left to try.
    pub async fn until_stalled(&self) -> View {
        let is_stalled = |view: &State| {
            let is_leased = view.leases.iter().any(|lease| matches!(lease.task, ledger::Task::Range(_)));
            !is_leased && !view.log.pending.is_empty() && view.log.pending.values().all(|it| it.faulty)
        };
        self.until("stalled", is_stalled).await
    }

    /// Waits for W to reach `end`, and holds the stored bytes against the generator's.
    pub async fn certifies(&self, end: Height) -> View {
        let view = self.until("certified", |view| view.log.watermark_end() >= end).await;
        let span = Span::new(0, view.log.watermark_end());
        let mut stored = Vec::new();
        for it in view.log.segments_in(span) {
            let (blocks, _) = segment::Reader::new(&*self.store, &view, it).blocks().await.unwrap();
            stored.extend(blocks.iter().map(chain::Block::from));
        }
        assert!(
            stored.into_iter().eq(self.sim.blocks(span).map(chain::Block::from)),
            "the stored blocks are not the chain's"
        );
        assert!(view.log.gaps.range(span.heights()).next().is_none());
        view
    }

    /// The first block from `from` up that has a transaction of three or more events, that one's index, and its count.
    pub fn busy_transaction(&self, from: Height) -> (Height, u32, u32) {
        let find = |block: Block| {
            (0..).zip(block.counts).find(|&(_, count)| count >= 3).map(|(tx, count)| (block.header.height, tx, count))
        };
        self.sim.blocks(Span::new(from, from + 20)).find_map(find).unwrap()
    }
}

/// How many blocks of history are stored, are decoded by the newest version, and have a gap.
fn progress(view: &State) -> [u64; 3] {
    let history = Span::new(0, view.log.history_end);
    let stored = view.log.segments_in(history).map(|it| it.span().len()).sum();
    let decoded = view.log.segments_in(history).filter(|it| it.decodings.contains_key(&view.decoders.newest()));
    [stored, decoded.map(|it| it.span().len()).sum(), view.log.gaps.range(history.heights()).count() as u64]
}

/// Whether every listed file has a copy.
pub fn is_whole(view: &State) -> bool {
    view.files.all().values().all(|file| !file.copies.is_empty())
}

/// Every event that the ledger reports.
pub fn reported(view: &State) -> Vec<Reported> {
    let runs = view.log.gaps.values().flatten().filter_map(|gap| Some((gap.blocks.start, gap.events?, gap.kind)));
    runs.flat_map(|(block, run, kind)| {
        (0..run.count).map(move |nth| (block, run.tx_index, run.event_index + nth, kind))
    })
    .collect()
}

/// The settled blocks that are not stored.
pub fn holes(view: &State) -> Vec<Span> {
    let mut holes: Vec<Span> = Vec::new();
    for span in view.log.pending.values().map(|pending| pending.span) {
        match holes.last_mut() {
            Some(last) if last.end == span.start => last.end = span.end,
            _ => holes.push(span),
        }
    }
    holes
}

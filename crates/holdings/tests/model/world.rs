//! A small cluster in one process, fed with a simulated chain by hand.

use crate::lagging::Lagging;
use async_trait::async_trait;
use bytes::Bytes;
use corvid::{Block, Height, Span, VerifiedBlock};
use corvid_sim::{Profile, Simulator};
use holdings::{AsOf, Config, Holdings, Limits};
use holdings_index::Indexer;
use ledger::index::{IndexTask, IndexWork};
use ledger::{
    Abi, COPIES, Command, CopyName, File, FileCopy, FileId, FundsVersion, Genesis, Grant, Health, Ledger, LocalLedger,
    Node, NodeInfo, Roles, Segment, Task, View, Work,
};
use locator::Locator;
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};
use segment::{Decoder, Reader, Sealed, Sealer, Transfers};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use store::{MemoryStore, Priority, Store, StoreError};

pub const HISTORY: Height = 64 * 150;

/// Fewer than usual, so that such a history has two levels of rollups.
pub const SEGMENTS_PER_ROLLUP: usize = 8;

pub const FURTHER_STORES: [&str; 8] = ["d", "e", "f", "g", "h", "i", "j", "k"];

const STORE: Roles = Roles { ledger: false, worker: false, store: true, query: false };

/// Counts reads, so that a test can tell an answer from the index from one that scans.
pub struct CountingStore {
    store: Arc<MemoryStore>,
    pub reads: AtomicUsize,
    pub files_read: parking_lot::Mutex<std::collections::BTreeSet<ledger::FileId>>,
    /// Reads wait while a test holds this for writing.
    pub gate: tokio::sync::RwLock<()>,
    pub waiting: AtomicUsize,
    /// Whether the next write panics.
    pub panics: std::sync::atomic::AtomicBool,
    /// With it, each file is listed on three of its nodes at random.
    scatters_over: Option<Arc<LocalLedger>>,
}

#[async_trait]
impl Store for CountingStore {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        assert!(!self.panics.swap(false, Ordering::Relaxed), "the test has this write panic");
        let mut files = self.store.put(files, priority).await?;
        if let Some(ledger) = &self.scatters_over {
            let view = ledger.view();
            for File { id, copies, .. } in &mut files {
                let nodes = view.nodes.iter().choose_multiple(&mut StdRng::seed_from_u64(id.epoch.0 ^ id.seq), COPIES);
                let copy =
                    |node: &Node| FileCopy { node: node.info.name.clone(), incarnation: node.incarnation, name: *id };
                *copies = nodes.into_iter().map(copy).collect();
            }
        }
        Ok(files)
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        drop(self.gate.read().await);
        self.waiting.fetch_sub(1, Ordering::Relaxed);
        self.reads.fetch_add(1, Ordering::Relaxed);
        self.files_read.lock().insert(file.id);
        self.store.read(file, range).await
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    /// The first three nodes hold every file, and all nodes have the same view.
    Even,
    /// The same, and no work is begun twice however slow the machine, or forgotten, so that reads can be counted.
    Patient,
    /// Files are scattered over all nodes. Most see the ledger late: they do their share, but take no questions. One
    /// begins every call's work twice. Some segments come with no file of the index, or with one of earlier versions.
    Uneven,
}

impl Layout {
    fn locator(self, builds: bool) -> locator::Config {
        let usual = locator::Config { builds, patience: Duration::ZERO, ..Default::default() };
        let patient = locator::Config { silence: Duration::from_secs(3600), quiet: Duration::from_secs(3600), ..usual };
        if self == Layout::Patient { patient } else { usual }
    }

    fn config(self, node: &str, rollups: bool) -> Config {
        // These chains are tiny, and should still have long scans and large funds. Nodes need not agree on either.
        let limits = match node {
            _ if node == "b" || self == Layout::Patient => Limits::default(),
            _ => Limits { long_scan_pages: 4, shard_bytes: if node == "a" { 512 } else { 4096 } },
        };
        // Stores stay down for a number of steps, and what the index owes must not depend on how long those take.
        let stranded = if self == Layout::Uneven { Duration::MAX } else { ledger::STRANDED };
        let usual = Config { rollups, segments_per_rollup: SEGMENTS_PER_ROLLUP, limits, stranded, ..Config::default() };
        // One node has next to no memory, so it forgets everything, sums its scans as they come and cuts its rollups small.
        let usual = if node == "c" && self != Layout::Patient { Config { cache_bytes: 4096, ..usual } } else { usual };
        let silence = match (self, node) {
            (Layout::Patient, _) => Duration::from_secs(3600),
            (Layout::Uneven, "e") => Duration::from_micros(1),
            _ => return usual,
        };
        Config {
            look_up_silence: silence,
            scan_silence: silence,
            emitters_interval: silence.max(usual.emitters_interval),
            ..usual
        }
    }
}

pub fn as_of(view: View, blocks: &[Block], block: Height, funds: FundsVersion) -> AsOf {
    AsOf {
        block,
        block_hash: blocks[block as usize].header.hash(),
        funds,
        tokens: view.tokens.version,
        decoder: view.decoders.active,
        view,
    }
}

pub struct World {
    pub sim: Simulator,
    pub ledger: Arc<LocalLedger>,
    pub store: Arc<CountingStore>,
    /// Those that take questions.
    pub nodes: Vec<Arc<Holdings>>,
    /// The stored blocks, the tip's present branch included.
    pub blocks: Vec<Block>,
    /// Views that slow questions and workers may still hold, oldest first, each with its branch.
    pub pinned: Vec<(View, Vec<Block>)>,
    layout: Layout,
    tip: Option<Grant>,
    silent: Vec<tokio::net::TcpListener>,
    _servers: Vec<net::Server>,
    _dir: tempfile::TempDir,
}

impl World {
    /// `extra_events` is the text of the profile's file of that name. Odd seeds have thousands of tokens, and
    /// enough further stores for keepers.
    pub async fn new(seed: u64, extra_events: &str, rollups: bool) -> Self {
        Self::of_layout(seed, extra_events, rollups, Layout::Even).await
    }

    pub async fn of_layout(seed: u64, extra_events: &str, rollups: bool, layout: Layout) -> Self {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("extra.jsonl"), extra_events).unwrap();
        let contracts = if seed.is_multiple_of(2) { 20 } else { 5000 };
        let profile = format!(
            "seed = {seed}\nhistory_blocks = {HISTORY}\nhistory_events = 40000\ntip_events = [5, 30]\nfunds = 3\n\
             largest_fund = 5\naccounts = 300\ncontracts = {contracts}\ndensity = [[0, 1], [1, 3]]\nempty_spans = [[700, 1900]]\n\
             extra_events = \"extra.jsonl\""
        );
        std::fs::write(dir.path().join("profile.toml"), profile).unwrap();
        let sim = Simulator::open(Profile::load(dir.path().join("profile.toml")).unwrap(), dir.path()).unwrap();

        let (mut ledgers, mut listeners) = (Vec::<Arc<LocalLedger>>::new(), Vec::new());
        let stores = if seed.is_multiple_of(2) { 0 } else { 8 };
        let further = FURTHER_STORES.map(|name| (name, STORE)).into_iter().take(stores);
        for (name, roles) in ["a", "b", "c"].map(|name| (name, Roles::ALL)).into_iter().chain(further) {
            let (listener, address) = net::testing::listener().await;
            let node = NodeInfo { name: name.into(), address, zone: None, roles };
            ledgers
                .push(ledgers.first().map_or_else(|| LocalLedger::new(node.clone()), |first| first.join(node.clone())));
            listeners.push(listener);
        }
        let ledger = ledgers[0].clone();
        ledger.apply(Command::Found(Box::new(Genesis { chain: sim.chain(), ..Genesis::default() }))).unwrap();
        let store = Arc::new(CountingStore {
            store: MemoryStore::new(ledger.clone()),
            reads: AtomicUsize::new(0),
            files_read: Default::default(),
            gate: Default::default(),
            waiting: Default::default(),
            panics: Default::default(),
            scatters_over: (layout == Layout::Uneven).then(|| ledger.clone()),
        });
        let credentials = net::testing::credentials();
        let (mut nodes, mut _servers) = (Vec::new(), Vec::new());
        for ((nth, ledger), listener) in (0..).zip(ledgers).zip(listeners) {
            let (mut routes, peers) = (net::Routes::default(), net::Peers::new(&credentials).unwrap());
            let name = ledger.vitals().node().as_str().to_owned();
            let config = layout.config(&name, rollups);
            let lags = layout == Layout::Uneven && !["a", "d", "e"].contains(&name.as_str());
            let ledger: Arc<dyn Ledger> = if lags { Lagging::start(ledger, seed << 8 | nth) } else { ledger };
            let locating = layout.locator(["a", "b", "c"].contains(&name.as_str()) && rollups);
            let locator = Locator::start(locating, ledger.clone(), store.clone(), peers.clone(), &mut routes);
            let node = Holdings::start(config, ledger, store.clone(), locator, peers, &mut routes);
            nodes.extend((!lags).then_some(node));
            _servers.push(routes.serve(listener, &credentials).unwrap());
        }
        let (blocks, pinned) = Default::default();
        Self { sim, ledger, store, nodes, blocks, pinned, layout, tip: None, silent: Vec::new(), _servers, _dir: dir }
    }

    /// Registers a store that never answers, or moves a node to such an address. It stays listed as up.
    pub async fn silence(&mut self, name: &str) {
        let (listener, address) = net::testing::listener().await;
        let roles = self.view().nodes.get(&name.into()).map_or(STORE, |node| node.info.roles);
        self.ledger.join(NodeInfo { name: name.into(), address, zone: None, roles });
        self.silent.push(listener);
    }

    pub fn view(&self) -> View {
        self.ledger.view()
    }

    pub fn end(&self) -> Height {
        self.blocks.len() as Height
    }

    pub fn as_of(&self, block: Height, funds: FundsVersion) -> AsOf {
        as_of(self.view(), &self.blocks, block, funds)
    }

    /// Keeps the present view for later questions.
    pub fn pin(&mut self) {
        self.pinned.push((self.view(), self.blocks.clone()));
    }

    /// The blocks through a question's bound, which a fork may have replaced since.
    pub fn blocks_of(&self, as_of: &AsOf) -> &[Block] {
        let branches = [&self.blocks].into_iter().chain(self.pinned.iter().map(|(_, blocks)| blocks));
        let mut branches = branches.filter_map(|blocks| blocks.get(..=as_of.block as usize));
        branches.find(|blocks| blocks[as_of.block as usize].header.hash() == as_of.block_hash).unwrap()
    }

    /// Lists a node as up or down. It goes on answering calls, as one does that only the ledger cannot reach.
    pub fn set_up(&self, name: &str, up: bool) {
        if let Some(node) = self.view().nodes.get(&name.into()) {
            let health = Health { up, ..node.health.clone() };
            self.ledger.apply(Command::SetHealth { node: name.into(), incarnation: node.incarnation, health }).unwrap();
        }
    }

    pub async fn grant(&self, task: Option<Task>) -> Grant {
        Grant::acquire(&(self.ledger.clone() as Arc<dyn Ledger>), task).await.unwrap()
    }

    async fn store_segment(&self, grant: &Grant, span: Span) -> (Vec<File>, Segment) {
        let view = self.view();
        let blocks = &self.blocks[span.start as usize..span.end as usize];
        let blocks: Vec<VerifiedBlock> = blocks.iter().map(|block| block.clone().verify().unwrap()).collect();
        // Every other segment is sealed as backfill does it.
        let seal = |view: &View| {
            let (decoders, indexer) =
                ([Decoder::of(&view.decoders, view.decoders.active).unwrap()], Indexer::new(view));
            let is_watched = (span.start / 64).is_multiple_of(2);
            let mut sealer = if is_watched {
                Sealer::watching(&decoders, 0, indexer.watch(), None)
            } else {
                Sealer::new(&decoders, 0)
            };
            blocks.iter().for_each(|block| sealer.push(block).unwrap());
            sealer.finish(&[]).unwrap()
        };
        let index = |view: &View, sealed: &Sealed| {
            Indexer::new(view).index(span, view.decoders.active, &sealed.transfers, None).unwrap()
        };
        let sealed = seal(&view);
        let indexed = match (self.layout, span.start % 7, self.pinned.first()) {
            (Layout::Uneven, 0, _) => None,
            (Layout::Uneven, 1, Some((earlier, _))) => Some(index(earlier, &seal(earlier))),
            _ => Some(index(&view, &sealed)),
        };
        let [records, events, index] = [(); 3].map(|()| grant.next_name());
        let segment = Segment {
            summary: sealed.summary,
            records,
            events,
            decodings: [(view.decoders.active, sealed.outcomes[0].decoding(events))].into(),
            index: indexed.as_ref().map(|indexed| indexed.entry(index)),
        };
        let bytes = [sealed.records, sealed.events];
        let bytes = bytes.into_iter().chain(indexed.map(|indexed| indexed.bytes));
        let files = [records, events, index].into_iter().zip(bytes).collect();
        (self.store.put(files, Priority::Bulk).await.unwrap(), segment)
    }

    /// Stores the next `checkpoints` (two at least) stretches of 64 blocks, a segment each, highest first.
    pub async fn backfill(&mut self, checkpoints: u64) {
        for span in self.open_ranges(checkpoints).into_iter().rev() {
            self.store_range(span).await;
        }
    }

    /// Settles the next `checkpoints` stretches of 64 blocks, and leaves them pending. That fences any tip, and drops it.
    pub fn open_ranges(&mut self, checkpoints: u64) -> Vec<Span> {
        let start = self.view().log.frontier;
        self.blocks.truncate(start as usize);
        self.tip = None;
        let cuts: Vec<Height> = (1..=checkpoints).map(|nth| start + 64 * nth).collect();
        self.blocks.extend(self.sim.blocks(Span::new(start, start + 64 * checkpoints)));
        let checkpoints = vec![self.sim.checkpoint(self.end() - 1)];
        self.ledger.apply(Command::Settle { checkpoints, cuts: cuts.clone() }).unwrap();
        cuts.into_iter().map(|end| Span::new(end - 64, end)).collect()
    }

    pub async fn store_range(&self, span: Span) {
        let grant = self.grant(Some(Task::Range(span))).await;
        let (files, segment) = self.store_segment(&grant, span).await;
        let checkpoints = vec![self.sim.checkpoint(span.last())];
        let work = Work::Range { through: span.end, segments: vec![segment], checkpoints, gaps: Vec::new() };
        grant.commit(files, work).await.unwrap();
    }

    /// Makes `branch` the tip, a segment a block, in place of any blocks at its heights or above.
    pub async fn follow(&mut self, branch: Vec<Block>) {
        if self.tip.is_none() {
            self.tip = Some(self.grant(Some(Task::Tip)).await);
        }
        for mut block in branch {
            let height = block.header.height;
            self.blocks.truncate(height as usize);
            block.header.parent = self.blocks[height as usize - 1].header.hash();
            self.blocks.push(block);
            let tip = self.tip.as_ref().unwrap();
            let (files, segment) = self.store_segment(tip, Span::single(height)).await;
            tip.commit(files, Work::Tip { rollback_from: Some(height), segments: vec![segment], gaps: Vec::new() })
                .await
                .unwrap();
        }
    }

    /// A branch that takes the place of `span`, with the events of later blocks.
    pub fn doomed(&self, span: Span) -> Vec<Block> {
        let later = self.sim.blocks(Span::new(span.start + 1000, span.end + 1000));
        let moved = |(mut block, true_block): (Block, Block)| {
            (block.header.height, block.header.time) = (true_block.header.height, true_block.header.time);
            block
        };
        later.zip(self.sim.blocks(span)).map(moved).collect()
    }

    /// Publishes the checkpoint of the last block.
    pub fn settle(&self) {
        let checkpoints = vec![self.sim.checkpoint(self.end() - 1)];
        self.ledger.apply(Command::Settle { checkpoints, cuts: Vec::new() }).unwrap();
    }

    /// Rewrites the segments that overlap `span` as one, or as two if W stands among them: it waits below a segment whose
    /// holders are down, and no segment may cross it.
    pub async fn compact(&self, span: Span) {
        let view = self.view();
        let span = Span::new(
            view.log.segment_at(span.start).unwrap().span().start,
            view.log.segment_at(span.last()).unwrap().span().end,
        );
        let border = view.log.watermark_end().clamp(span.start, span.end);
        for span in [Span::new(border, span.end), Span::new(span.start, border)].into_iter().filter(|it| !it.is_empty())
        {
            let grant = self.grant(Some(Task::Rewrite(span))).await;
            let (files, segment) = self.store_segment(&grant, span).await;
            grant.commit(files, Work::Rewrite(vec![segment])).await.unwrap();
        }
    }

    /// Gives a segment a file of the index that is made from changed transfers.
    pub async fn misindex(&self, span: Span, change: impl FnOnce(&mut Transfers)) -> FileId {
        let (grant, view) = (self.grant(Some(Task::Index(IndexTask::Segment(span)))).await, self.view());
        let decoder = Decoder::of(&view.decoders, view.decoders.active).unwrap();
        let reader = Reader::new(&*self.store, &view, &view.log.segments[&span.start]);
        let mut transfers = reader.transfers(&decoder, span, None).await.unwrap();
        change(&mut transfers);
        let (indexed, name) =
            (Indexer::new(&view).index(span, decoder.version(), &transfers, None).unwrap(), grant.next_name());
        let files = self.store.put(vec![(name, indexed.bytes.clone())], Priority::Bulk).await.unwrap();
        grant.commit(files, Work::Index(IndexWork::Segment(indexed.entry(name)))).await.unwrap();
        name
    }

    /// Registers an ABI, and decodes every segment with it, so that it takes over.
    pub async fn add_abi(&self, abi: Abi) {
        self.ledger.apply(Command::AddAbi(abi)).unwrap();
        let view = self.view();
        let (version, span) = (view.decoders.newest(), Span::new(0, self.end()));
        let decoder = Decoder::of(&view.decoders, version).unwrap();
        let grant = self.grant(Some(Task::Decode(version, span))).await;
        let (mut files, mut decodings) = (Vec::new(), Vec::new());
        for (&start, segment) in &view.log.segments {
            let events = self.store.read_all(view.files.get(segment.events).unwrap()).await.unwrap();
            let ((outcomes, file), name) =
                (segment::redecode(&segment.summary, &events, &*decoder, &view.contracts).unwrap(), grant.next_name());
            decodings.push((start, outcomes.decoding(name)));
            files.push((name, file));
        }
        grant.commit(self.store.put(files, Priority::Bulk).await.unwrap(), Work::Decode(decodings)).await.unwrap();
        assert_eq!(self.view().decoders.active, version);
    }

    /// Every store reports its copy of a file lost.
    pub fn lose(&self, file: FileId) {
        for copy in self.view().files.get(file).map_or(Vec::new(), |file| file.copies.clone()) {
            let lose =
                Command::Lose { node: copy.node, incarnation: copy.incarnation, copies: vec![(file, copy.name)] };
            self.ledger.apply(lose).unwrap();
        }
        self.store.store.lose(file);
    }

    /// A node counts only what has changed since it last looked, and must agree with a walk of all history.
    pub async fn backlog(&self) -> u64 {
        loop {
            let (view, counted) = (self.view(), self.nodes[0].backlog().await);
            if view.revision == self.view().revision {
                assert_eq!(counted, holdings_index::backlog(&view, SEGMENTS_PER_ROLLUP));
                return counted;
            }
        }
    }

    /// The spans whose rollups or patches fail the audit.
    pub async fn audit_above(&self) -> Vec<Span> {
        self.audit(None).await.0
    }

    /// The segments that have an emitter which no list has in time.
    pub async fn audit_lists(&self) -> Vec<Span> {
        self.audit(Some(Default::default())).await.0
    }

    /// Audits the lists, or else the rollups and patches. Gives the spans that fail, and the segments that need a lost file.
    pub async fn audit(&self, lists: Option<holdings_index::Listed>) -> (Vec<Span>, Vec<Span>) {
        let (view, mut failed, mut unchecked) = (self.view(), Vec::new(), Vec::new());
        let (decoder, depth) =
            (Decoder::of(&view.decoders, view.decoders.active).unwrap(), holdings_index::Depth::Full);
        for segment in view.log.segments.values().filter(|it| view.file_loss(it.events).is_none()) {
            let transfers = Reader::new(&*self.store, &view, segment).transfers(&decoder, segment.span(), None).await;
            let transfers = (decoder.version(), Arc::new(transfers.unwrap()));
            let verdict = match &lists {
                Some(lists) => lists.audit(&*self.store, &view, segment.span(), transfers, depth).await,
                None => holdings_index::audit_above(&*self.store, &view, segment.span(), transfers, depth).await,
            };
            match verdict {
                Ok(verdict) => failed.extend(verdict.err().map(|mismatch| mismatch.0)),
                Err(error) => {
                    let mut lost = view.files.all().keys().filter(|&&file| view.file_loss(file).is_some());
                    assert!(lost.any(|file| error.to_string().contains(&file.to_string())), "{error}");
                    unchecked.push(segment.span());
                }
            }
        }
        (failed, unchecked)
    }

    /// It waits for the locator too, unless a range is missing: the locator waits for that.
    pub async fn until_rolled_up(&self) {
        // A patient locator merges nothing for an hour.
        let owed = if self.layout == Layout::Patient { locator::holes } else { locator::backlog };
        let unlocated = |view: View| view.log.watermark_end() == view.log.frontier && owed(&view) > 0;
        let rolled_up = async {
            while self.backlog().await > 0 || unlocated(self.view()) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), rolled_up).await.expect("the rollups catch up");
    }
}

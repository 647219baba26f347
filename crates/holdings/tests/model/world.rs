//! A small cluster in one process, fed with a simulated chain by hand.

use crate::lagging::Lagging;
use accounts::format::{self, Collector};
use accounts::{Family, ReadConfig, Upkeep, UpkeepConfig};
use async_trait::async_trait;
use bytes::Bytes;
use corvid::{Block, Height, Span};
use corvid_sim::{Profile, Simulator};
use holdings::{AsOf, Config, Holdings, Limits, SumsConfig};
use holdings_index::direct::Room;
use itertools::Itertools;
use ledger::accounts::{AccountsWork, Measured, Run};
use ledger::runs::{RunChange, RunTask, RunWork};
use ledger::{
    Abi, COPIES, Command, CopyName, File, FileCopy, FileId, FundsVersion, Genesis, Grant, Health, Ledger, LocalLedger,
    Node, NodeInfo, Roles, Segment, Task, View, Work,
};
use locator::Locator;
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};
use segment::{Decoder, Sealed, Sealer, Transfers};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use store::{MemoryStore, Priority, Store, StoreError};

pub const HISTORY: Height = 64 * 150;

pub const FURTHER_STORES: [&str; 8] = ["d", "e", "f", "g", "h", "i", "j", "k"];

const STORE: Roles = Roles { ledger: false, worker: false, store: true, query: false };

/// Counts reads, so that a test can tell an answer from the index from one that scans.
pub struct CountingStore {
    store: Arc<MemoryStore>,
    pub reads: AtomicUsize,
    pub bytes_read: AtomicUsize,
    pub files_read: parking_lot::Mutex<std::collections::BTreeSet<ledger::FileId>>,
    /// Reads wait while a test holds this for writing.
    pub gate: tokio::sync::RwLock<()>,
    pub waiting: AtomicUsize,
    /// With it, each file is listed on three of its nodes at random.
    scatters_over: Option<Arc<LocalLedger>>,
}

#[async_trait]
impl Store for CountingStore {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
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
        self.bytes_read.fetch_add((range.end - range.start) as usize, Ordering::Relaxed);
        self.files_read.lock().insert(file.id);
        self.store.read(file, range).await
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    /// The first three nodes hold every file, and all nodes have the same view.
    Even,
    /// The same, and no work is begun twice however slow the machine, or forgotten, so that reads can be counted.
    /// No node is listed with the query role, since such a node reads the emitters ahead, whenever it gets to them.
    Patient,
    /// Files are scattered over all nodes. Most see the ledger late: they do their share, but take no questions. One
    /// begins every call's work twice.
    Uneven,
}

impl Layout {
    fn locator(self, builds: bool) -> locator::Config {
        let usual = locator::Config { builds, patience: Duration::ZERO, ..Default::default() };
        let patient = locator::Config { silence: Duration::from_secs(3600), quiet: Duration::from_secs(3600), ..usual };
        if self == Layout::Patient { patient } else { usual }
    }

    fn config(self, node: &str, builds: bool) -> Config {
        // These chains are tiny, and should still have large funds. Nodes need not agree on which those are.
        let limits = match node {
            _ if node == "b" || self == Layout::Patient => Limits::default(),
            "a" => Limits { shared_stakes: 8, shard_bytes: 512, page_row_bytes: 0, ..Limits::default() },
            _ => {
                let room = Room {
                    window_bytes: 64 << 10,
                    wallet_legs: 2000,
                    wallets_per_read: 5,
                    bytes_per_thread: 8 << 10,
                    drafts: 300,
                };
                Limits { shared_stakes: 20, shard_bytes: 4096, room, ..Limits::default() }
            }
        };
        // Stores stay down for a number of steps, and what the index owes must not depend on how long those take.
        let stranded = if self == Layout::Uneven { Duration::MAX } else { ledger::STRANDED };
        let sums = SumsConfig {
            builds,
            stranded,
            small_fund_rows: 8,
            file_bytes: 256 << 10,
            leaf_legs: 64,
            scanned_events: 1000,
            least_copied_legs: 200,
            ..Default::default()
        };
        let usual = Config { sums, limits, ..Config::default() };
        // One node has next to no memory, so it forgets everything.
        let usual = match node == "c" && self != Layout::Patient {
            true => Config { cache_bytes: 4096, sums: SumsConfig { cache_bytes: 4096, ..usual.sums }, ..usual },
            false => usual,
        };
        let silence = match (self, node) {
            (Layout::Patient, _) => Duration::from_secs(3600),
            (Layout::Uneven, "e") => Duration::from_micros(1),
            _ => return usual,
        };
        Config { look_up_silence: silence, scan_silence: silence, ..usual }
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
    /// The first worker's, if the nodes build their indexes.
    upkeep: Option<Arc<Upkeep>>,
    tip: Option<Grant>,
    silent: Vec<tokio::net::TcpListener>,
    _servers: Vec<net::Server>,
    _dir: tempfile::TempDir,
}

impl World {
    /// `extra_events` is the text of the profile's file of that name. Odd seeds have thousands of tokens, and
    /// eight further stores. Unless the nodes `build` them, the indexes have only what a test puts there.
    pub async fn new(seed: u64, extra_events: &str, builds: bool) -> Self {
        Self::of_layout(seed, extra_events, builds, Layout::Even).await
    }

    pub async fn of_layout(seed: u64, extra_events: &str, builds: bool, layout: Layout) -> Self {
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
        let roles = Roles { query: layout != Layout::Patient, ..Roles::ALL };
        for (name, roles) in ["a", "b", "c"].map(|name| (name, roles)).into_iter().chain(further) {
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
            bytes_read: AtomicUsize::new(0),
            files_read: Default::default(),
            gate: Default::default(),
            waiting: Default::default(),
            scatters_over: (layout == Layout::Uneven).then(|| ledger.clone()),
        });
        let credentials = net::testing::credentials();
        let (mut nodes, mut _servers, mut upkeep) = (Vec::new(), Vec::new(), None);
        for ((nth, ledger), listener) in (0..).zip(ledgers).zip(listeners) {
            let (mut routes, peers) = (net::Routes::default(), net::Peers::new(&credentials).unwrap());
            let name = ledger.vitals().node().as_str().to_owned();
            let builds = builds && ["a", "b", "c"].contains(&name.as_str());
            let mut config = layout.config(&name, builds);
            config.unsharded_bytes = if layout == Layout::Uneven { 8 << 10 } else { config.unsharded_bytes };
            let lags = layout == Layout::Uneven && !["a", "d", "e"].contains(&name.as_str());
            let ledger: Arc<dyn Ledger> = if lags { Lagging::start(ledger, seed << 8 | nth) } else { ledger };
            let locator =
                Locator::start(layout.locator(builds), ledger.clone(), store.clone(), peers.clone(), &mut routes);
            upkeep = upkeep.or(builds.then(|| Upkeep::start(prompt(), ledger.clone(), store.clone())));
            let silence = [config.look_up_silence, config.scan_silence];
            // The writer of a table of emitters would read runs while tests count the reads.
            let reading = ReadConfig {
                cache_bytes: config.cache_bytes,
                silence,
                least_table_cost: u64::MAX,
                reply_bytes: if layout == Layout::Uneven { 16 << 10 } else { ReadConfig::default().reply_bytes },
                ..ReadConfig::default()
            };
            let accounts = accounts::Reader::start(
                reading,
                ledger.clone(),
                store.clone(),
                locator.clone(),
                peers.clone(),
                &mut routes,
            );
            let node = Holdings::start(config, ledger, store.clone(), locator, accounts, peers, &mut routes);
            nodes.extend((!lags).then_some(node));
            _servers.push(routes.serve(listener, &credentials).unwrap());
        }
        let (blocks, pinned) = Default::default();
        Self {
            sim,
            ledger,
            store,
            nodes,
            blocks,
            pinned,
            layout,
            upkeep,
            tip: None,
            silent: Vec::new(),
            _servers,
            _dir: dir,
        }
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

    fn seal(&self, view: &View, span: Span) -> Sealed {
        let decoders = [Decoder::of(&view.decoders, view.decoders.active).unwrap()];
        let mut sealer = Sealer::new(&decoders, 0);
        for block in &self.blocks[span.start as usize..span.end as usize] {
            sealer.push(block.clone().verify().unwrap()).unwrap();
        }
        sealer.finish(&[]).unwrap()
    }

    async fn store_segment(&self, grant: &Grant, span: Span) -> (Vec<File>, Segment) {
        let view = self.view();
        let (version, sealed, [records, events]) =
            (view.decoders.active, self.seal(&view, span), [(); 2].map(|()| grant.next_name()));
        let decodings = [(version, sealed.outcomes[0].decoding(events))].into();
        let mut segment = Segment { summary: sealed.summary, records, events, decodings, legs: None, index: None };
        // Every other segment comes with its legs, as a worker's does. The rest are as an earlier release left them.
        for batch in
            (span.start / 64).is_multiple_of(2).then(|| legs(&view, span, &sealed.transfers)).into_iter().flatten()
        {
            segment.set_fingerprint(batch.family, Some(batch.fingerprint));
            self.upkeep.as_ref().map(|upkeep| upkeep.offer(batch, self.blocks[span.last() as usize].header.hash()));
        }
        let files = vec![(records, sealed.records), (events, sealed.events)];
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

    /// Makes a run of each family over some whole segments, from changed transfers. The spans rise.
    pub async fn index(&self, spans: &[Span], change: impl Fn(&mut Transfers)) {
        let view = self.view();
        let mut batches = Vec::new();
        for segment in spans.iter().flat_map(|&span| view.log.segments_in(span)) {
            let mut transfers = self.seal(&view, segment.span()).transfers;
            change(&mut transfers);
            batches.extend(legs(&view, segment.span(), &transfers));
        }
        let cover = spans
            .iter()
            .copied()
            .coalesce(|a, b| if a.end == b.start { Ok(Span::new(a.start, b.end)) } else { Err((a, b)) })
            .collect_vec();
        for (family, batches) in batches.into_iter().map(|batch| (batch.family, batch)).into_group_map() {
            let measured = |it: &format::Batch| {
                let (outside, generation) = (Default::default(), view.index_generation);
                Measured { segment: it.span, part: it.span, inside: it.fingerprint, outside, generation }
            };
            let measured = batches.iter().map(measured).collect();
            let (shape, built) = format::build(batches, 1, &view.contracts).unwrap();
            let grant = self.grant(Some(Task::Accounts(family, RunTask::Build))).await;
            let files = built.files.into_iter().map(|bytes| (grant.next_name(), bytes)).collect();
            let files = self.store.put(files, Priority::Bulk).await.unwrap();
            let (shards, checksum) = (files.iter().map(|file| file.id).collect(), built.read_back);
            let runs = RunWork::Run(Run { cover: cover.clone(), shape, shards, checksum });
            let work = AccountsWork { runs, contracts: view.contracts.version(), measured };
            grant.commit(files, Work::Accounts(Box::new(work))).await.unwrap();
            grant.release().await;
        }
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
            let ((outcomes, file, _), name) =
                (segment::redecode(&segment.summary, &events, &*decoder, &view.contracts).unwrap(), grant.next_name());
            decodings.push((start, outcomes.decoding(name)));
            files.push((name, file));
        }
        grant.commit(self.store.put(files, Priority::Bulk).await.unwrap(), Work::Decode(decodings)).await.unwrap();
        let taken_over = async {
            while self.view().decoders.active != version {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), taken_over)
            .await
            .expect("it takes over once it has funds' sums");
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

    /// As when their files are lost. What the nodes have worked out from them stays valid.
    pub fn drop_runs(&self) {
        for family in self.view().families().into_keys() {
            self.ledger.apply(Command::Accounts(family, RunChange::Discard(Span::new(0, self.end())))).unwrap();
        }
    }

    pub fn files_of_runs(&self) -> Vec<FileId> {
        let view = self.view();
        view.accounts.iter().flat_map(|(_, runs)| runs.by_id.values()).flat_map(|run| run.shards.clone()).collect()
    }

    pub fn files_of_sums(&self) -> Vec<FileId> {
        self.view().sums.files.keys().copied().collect()
    }

    pub fn has_sums(&self, fund: &str) -> bool {
        let sums = &self.view().sums;
        let mut members = sums.members.iter().filter(|(_, member)| member.name == fund);
        members.any(|(&number, _)| sums.files.values().any(|file| file.region.spans_of(number).next().is_some()))
    }

    /// How many segments' files have been read since this was last asked.
    pub fn segments_read(&self) -> usize {
        let read = std::mem::take(&mut *self.store.files_read.lock());
        self.view().log.segments.values().filter(|segment| segment.files().any(|file| read.contains(&file))).count()
    }

    /// Waits for the runs, the locator and the stored sums. No range may be missing.
    pub async fn until_indexed(&self) {
        let is_owed = |view: View| {
            let has_hole =
                |(family, end): (Family, _)| view.accounts.of(family).uncovered(Span::new(0, end)).next().is_some();
            // A patient locator merges nothing for an hour.
            let is_located = match self.layout {
                Layout::Patient => view.locator.uncovered(Span::new(0, view.log.frontier)).next().is_none(),
                _ => locator::backlog(&view) == 0,
            };
            !is_located
                || accounts::backlog(&view) > 0
                // A small merge is never owed, but its reads would be counted.
                || (self.layout == Layout::Patient && !accounts::is_merged(&view))
                || view.families().into_iter().any(has_hole)
                || !self.nodes[0].sums().is_idle()
        };
        let indexed = async {
            while is_owed(self.view()) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), indexed).await.expect("the indexes catch up");
    }
}

fn prompt() -> UpkeepConfig {
    let now = Duration::ZERO;
    UpkeepConfig { patience: now, longest_wait: now, quiet: now, ..accounts::upkeep_config(1) }
}

fn legs(view: &View, span: Span, transfers: &Transfers) -> [format::Batch; 2] {
    let mut collector = Collector::new(&view.contracts, view.decoders.active);
    collector.add(transfers);
    collector.finish(span, None)
}

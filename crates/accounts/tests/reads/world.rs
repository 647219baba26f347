//! Three nodes in one process, with a simulated chain whose segments and runs a test writes by hand.

use accounts::emitters::{SeenEmitters, Sign};
use accounts::format::{self, Collector, Files};
use accounts::{Detail, Family, Found, Leg, ReadConfig, ReadError, Reader, TokenRange, Total, Visitor, Want, each_leg};
use async_trait::async_trait;
use bytes::Bytes;
use corvid::{Address, Block, Height, Span};
use corvid_sim::{Profile, Simulator};
use itertools::Itertools;
use ledger::accounts::{AccountsWork, Measured, Run};
use ledger::runs::{RunChange, RunId, RunTask, RunWork};
use ledger::{
    Abi, Command, CopyName, DecoderVersion, File, FileId, Genesis, Grant, Health, Ledger, LocalLedger, NodeInfo, Roles,
    Segment, State, Task, View, Work,
};
use locator::Locator;
use parking_lot::Mutex;
use segment::{Decoder, Sealer, Transfers};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc, time::Duration};
use store::{MemoryStore, Priority, Store, StoreError};

pub struct TestStore {
    pub files: Arc<MemoryStore>,
    pub read: Mutex<BTreeSet<FileId>>,
    /// These read as other bytes of the same length.
    pub damaged: Mutex<BTreeSet<FileId>>,
    /// Reads of these never end.
    pub stuck: Mutex<BTreeSet<FileId>>,
    /// Reads wait while a test holds this for writing.
    pub gate: tokio::sync::RwLock<()>,
}

#[async_trait]
impl Store for TestStore {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        self.files.put(files, priority).await
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.read.lock().insert(file.id);
        if self.stuck.lock().contains(&file.id) {
            std::future::pending::<()>().await;
        }
        drop(self.gate.read().await);
        let bytes = self.files.read(file, range).await?;
        Ok(if self.damaged.lock().contains(&file.id) { vec![0xff; bytes.len()].into() } else { bytes })
    }
}

pub struct World {
    pub sim: Simulator,
    pub ledger: Arc<LocalLedger>,
    pub store: Arc<TestStore>,
    /// The first holds every file and has the tip in memory. The others hold none: one has no memory, and one follows.
    pub holder: Arc<Reader>,
    pub forgetful: Arc<Reader>,
    pub follower: Arc<Reader>,
    blocks: Vec<Block>,
    tip: Option<Grant>,
    _servers: Vec<net::Server>,
    _dir: tempfile::TempDir,
}

pub fn windows(start: u64, end: u64) -> Span {
    Span::new(64 * start, 64 * end)
}

pub fn all_legs(span: Span) -> Want {
    Want { span, detail: Detail::Legs { at_least: u64::MAX }, tokens: TokenRange::ALL, only: None, only_names: false }
}

/// Each with the place of its account, in order.
pub type Legs = Vec<(u32, Leg)>;

pub fn legs_of(found: &Found) -> Legs {
    struct Collect<'a>(u32, &'a mut Legs);
    impl Visitor for Collect<'_> {
        fn leg(&mut self, leg: &Leg) {
            self.1.push((self.0, *leg));
        }

        fn total(&mut self, _: &Total) {
            unreachable!("legs were asked for");
        }
    }
    let mut legs = Vec::new();
    for (nth, slice) in &found.slices {
        slice.visit(&found.want, &found.contracts, &mut Collect(*nth, &mut legs)).unwrap();
    }
    legs.sort_unstable();
    legs
}

impl World {
    /// It has so many windows of 64 blocks, a segment each, and no runs. Only the follower has the query role.
    pub async fn new(history: u64, config: ReadConfig) -> Self {
        Self::with_events(12_000, history, config).await
    }

    /// The chain has about so many events in 16 windows.
    pub async fn with_events(events: u64, history: u64, config: ReadConfig) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let profile = format!(
            "seed = 7\nhistory_blocks = 4096\nhistory_events = {}\ntip_events = [5, 30]\nfunds = 1\n\
                       largest_fund = 5\naccounts = 3000\ncontracts = 400\ndensity = [[0, 1], [1, 1]]",
            4 * events
        );
        std::fs::write(dir.path().join("profile.toml"), profile).unwrap();
        let sim = Simulator::open(Profile::load(dir.path().join("profile.toml")).unwrap(), dir.path()).unwrap();
        let (mut ledgers, mut listeners) = (Vec::<Arc<LocalLedger>>::new(), Vec::new());
        for name in ["a", "b", "c", "forgetful", "follower"] {
            let (listener, address) = net::testing::listener().await;
            let (stores, is_first) = (name.len() == 1, name == "a");
            let roles = Roles { ledger: is_first, worker: is_first, store: stores, query: name == "follower" };
            let node = NodeInfo { name: name.into(), address, zone: None, roles };
            ledgers.push(ledgers.first().map_or_else(|| LocalLedger::new(node.clone()), |it| it.join(node.clone())));
            listeners.push(listener);
        }
        let ledger = ledgers[0].clone();
        ledger.apply(Command::Found(Box::new(Genesis { chain: sim.chain(), ..Genesis::default() }))).unwrap();
        let (files, (read, damaged, stuck, gate)) = (MemoryStore::new(ledger.clone()), Default::default());
        let (store, credentials) =
            (Arc::new(TestStore { files, read, damaged, stuck, gate }), net::testing::credentials());
        let (mut readers, mut _servers) = (Vec::new(), Vec::new());
        for (ledger, listener) in ledgers.into_iter().zip(listeners) {
            let (mut routes, peers) = (net::Routes::default(), net::Peers::new(&credentials).unwrap());
            let cache_bytes = if ledger.vitals().node().as_str() == "forgetful" { 100 } else { config.cache_bytes };
            let config = ReadConfig { cache_bytes, silence: [Duration::from_secs(3600); 2], ..config };
            let locator = Locator::start(Default::default(), ledger.clone(), store.clone(), peers.clone(), &mut routes);
            readers.push(Reader::start(config, ledger, store.clone(), locator, peers, &mut routes));
            _servers.push(routes.serve(listener, &credentials).unwrap());
        }
        let [holder, forgetful, follower] = [0, 3, 4].map(|nth| readers[nth].clone());
        let mut world = Self {
            sim,
            ledger,
            store,
            holder,
            forgetful,
            follower,
            blocks: Vec::new(),
            tip: None,
            _servers,
            _dir: dir,
        };
        world.backfill(history).await;
        world
    }

    pub fn view(&self) -> View {
        self.ledger.view()
    }

    pub fn readers(&self) -> [&Reader; 3] {
        [&self.holder, &self.forgetful, &self.follower]
    }

    pub async fn until_tables_cover(&self, cover: &[Span]) {
        let reaches = |family| self.view().accounts.emitters(family).is_some_and(|table| table.cover == cover);
        let deadline = std::time::Instant::now() + crate::HUNG;
        while !self.view().families().into_keys().all(reaches) {
            assert!(std::time::Instant::now() < deadline, "no table came to cover {cover:?}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub fn stop_the_worker(&self) {
        let node = self.view().nodes.get(&"a".into()).unwrap().clone();
        let health = Health { up: false, ..node.health };
        self.ledger.apply(Command::SetHealth { node: "a".into(), incarnation: node.incarnation, health }).unwrap();
    }

    async fn grant(&self, task: Task) -> Grant {
        Grant::acquire(&(self.ledger.clone() as Arc<dyn Ledger>), Some(task)).await.unwrap()
    }

    async fn put(&self, grant: &Grant, files: Vec<Bytes>) -> Vec<File> {
        self.store.put(files.into_iter().map(|it| (grant.next_name(), it)).collect(), Priority::Bulk).await.unwrap()
    }

    async fn seal(&self, grant: &Grant, span: Span) -> (Vec<File>, Segment) {
        let decoders = self.view().decoders.clone();
        let mut sealer = Sealer::new(&[Decoder::of(&decoders, decoders.active).unwrap()], 0);
        span.heights().for_each(|at| sealer.push(self.blocks[at as usize].clone().verify().unwrap()).unwrap());
        let sealed = sealer.finish(&[]).unwrap();
        let files = self.put(grant, vec![sealed.records, sealed.events]).await;
        let (records, events) = (files[0].id, files[1].id);
        let decodings = [(decoders.active, sealed.outcomes[0].decoding(events))].into();
        (files, Segment { summary: sealed.summary, records, events, decodings, index: None, legs: None })
    }

    pub async fn backfill(&mut self, count: u64) {
        let first = self.blocks.len() as u64 / 64;
        self.blocks.extend(self.sim.blocks(windows(first, first + count)));
        let cuts = (first + 1..=first + count).map(|nth| 64 * nth).collect_vec();
        self.ledger.apply(Command::Settle { checkpoints: vec![self.last_checkpoint()], cuts }).unwrap();
        for span in (first..first + count).map(|nth| windows(nth, nth + 1)) {
            let grant = self.grant(Task::Range(span)).await;
            let ((files, segment), checkpoints) =
                (self.seal(&grant, span).await, vec![self.sim.checkpoint(span.last())]);
            let work = Work::Range { through: span.end, segments: vec![segment], checkpoints, gaps: Vec::new() };
            grant.commit(files, work).await.unwrap();
        }
    }

    fn last_checkpoint(&self) -> corvid::Checkpoint {
        self.sim.checkpoint(self.blocks.len() as u64 - 1)
    }

    /// Makes `span` the tip, a segment a block, with the events of blocks that are `later` by so many.
    pub async fn follow(&mut self, span: Span, later: u64) {
        if self.tip.is_none() {
            self.tip = Some(self.grant(Task::Tip).await);
        }
        let moved = self.sim.blocks(Span::new(span.start + later, span.end + later)).collect_vec();
        for (mut block, own) in moved.into_iter().zip(self.sim.blocks(span).collect_vec()) {
            let height = own.header.height;
            self.blocks.truncate(height as usize);
            let header = &mut block.header;
            (header.height, header.time, header.parent) =
                (height, own.header.time, self.blocks.last().unwrap().header.hash());
            self.blocks.push(block);
            let tip = self.tip.as_ref().unwrap();
            let (files, segment) = self.seal(tip, Span::single(height)).await;
            let work = Work::Tip { rollback_from: Some(height), segments: vec![segment], gaps: Vec::new() };
            tip.commit(files, work).await.unwrap();
        }
    }

    pub fn settle(&self) {
        self.ledger.apply(Command::Settle { checkpoints: vec![self.last_checkpoint()], cuts: Vec::new() }).unwrap();
    }

    pub async fn compact(&self, span: Span) {
        let grant = self.grant(Task::Rewrite(span)).await;
        let (files, segment) = self.seal(&grant, span).await;
        grant.commit(files, Work::Rewrite(vec![segment])).await.unwrap();
    }

    /// Registers the chain's last ABI, and decodes every segment with it, so that it takes over.
    pub async fn add_abi(&self) {
        let (name, json) = self.sim.abis().into_iter().next_back().unwrap();
        self.ledger.apply(Command::AddAbi(Abi { name, json: json.into() })).unwrap();
        let view = self.view();
        let decoder = Decoder::of(&view.decoders, view.decoders.newest()).unwrap();
        let grant = self.grant(Task::Decode(decoder.version(), Span::new(0, view.log.frontier))).await;
        let (mut files, mut decodings) = (Vec::new(), Vec::new());
        for (&start, segment) in &view.log.segments {
            let events = self.store.files.read_all(view.files.get(segment.events).unwrap()).await.unwrap();
            let (outcomes, bytes, _) =
                segment::redecode(&segment.summary, &events, &*decoder, &view.contracts).unwrap();
            let file = files.push_mut(self.put(&grant, vec![bytes]).await.remove(0));
            decodings.push((start, outcomes.decoding(file.id)));
        }
        grant.commit(files, Work::Decode(decodings)).await.unwrap();
        assert_eq!(self.view().decoders.active, decoder.version());
    }

    /// It does not count as a read.
    async fn transfers(&self, view: &State, version: DecoderVersion, span: Span) -> Vec<Transfers> {
        let (decoder, mut all) = (Decoder::of(&view.decoders, version).unwrap(), Vec::new());
        for segment in view.log.segments_in(span) {
            all.push(
                segment::Reader::new(&*self.store.files, view, segment).transfers(&decoder, span, None).await.unwrap(),
            );
        }
        all
    }

    /// Lists a run of each family in use over `cover`, which may cut segments. Gives that of balances.
    pub async fn index(&self, cover: &[Span], shard_bits: u8, seen: Option<&SeenEmitters>) -> RunId {
        // So each run needs more of the dictionary than earlier views have.
        let blocks = &self.blocks[cover[0].start as usize..cover[0].end as usize];
        let contracts = blocks.iter().flat_map(contracts_of).filter(|contract| contract[0] % 4 > 0);
        self.ledger.apply(Command::AddContracts(contracts.collect())).unwrap();
        let (view, mut batches, mut measured) = (self.view(), [vec![], vec![]], [vec![], vec![]]);
        let collect = async |span, seen| {
            let mut collector = Collector::new(&view.contracts, view.decoders.active);
            self.transfers(&view, view.decoders.active, span).await.iter().for_each(|it| collector.add(it));
            collector.finish(span, seen)
        };
        for (&span, segment) in
            cover.iter().flat_map(|span| view.log.segments_in(*span).map(move |it| (span, it.span())))
        {
            let part = locator::overlap(span, segment);
            let below = collect(Span::new(segment.start, part.start), None).await;
            let above = collect(Span::new(part.end, segment.end), None).await;
            for (nth, batch) in collect(part, seen).await.into_iter().enumerate() {
                let (inside, outside) =
                    (batch.fingerprint, [&below, &above].map(|it| it[nth].fingerprint).into_iter().sum());
                measured[nth].push(Measured { segment, part, inside, outside, generation: view.index_generation });
                batches[nth].push(batch);
            }
        }
        let mut ids = Vec::new();
        for (batches, measured) in batches.into_iter().zip(measured) {
            let grant = self.grant(Task::Accounts(batches[0].family, RunTask::Build)).await;
            let (shape, built) = format::build(batches, shard_bits, &view.contracts).unwrap();
            let files = self.put(&grant, built.files).await;
            let shards = files.iter().map(|file| file.id).collect_vec();
            ids.push(shards[0]);
            let runs = RunWork::Run(Run { cover: cover.to_vec(), shape, shards, checksum: built.read_back });
            let work = AccountsWork { runs, contracts: view.contracts.version(), measured };
            grant.commit(files, Work::Accounts(Box::new(work))).await.unwrap();
            grant.release().await;
        }
        ids[0]
    }

    /// Merges all runs of balances, and deletes their files at once.
    pub async fn merge(&self) {
        let (family, before, reader) = (Family::Balances, self.view(), Files::new(self.store.files.clone(), 1 << 20));
        let (inputs, shape) = (&before.accounts.of(family).by_id, format::shape_for(0, 3));
        let change = RunChange::Merge { inputs: inputs.keys().copied().collect(), shape };
        self.ledger.apply(Command::Accounts(family, change)).unwrap();
        let merge = *self.view().accounts.of(family).merges.keys().next().unwrap();
        for nth in 0..shape.shards() {
            let (grant, mut parts) = (self.grant(Task::Accounts(family, RunTask::Shard(merge, nth))).await, Vec::new());
            for input in inputs.values() {
                let file = input.shards[nth as usize >> (shape.shard_bits - input.shape.shard_bits)];
                parts.push(reader.part(before.files.get(file).unwrap(), shape, nth).await.unwrap());
            }
            let built = format::merge(parts, shape, nth, &before.contracts).unwrap();
            let files = self.put(&grant, vec![built.files]).await;
            let runs = RunWork::Shard(files[0].id, built.read_back);
            let work = AccountsWork { runs, contracts: before.contracts.version(), measured: Vec::new() };
            grant.commit(files, Work::Accounts(Box::new(work))).await.unwrap();
        }
        inputs.values().flat_map(|run| &run.shards).for_each(|&file| self.store.files.lose(file));
    }

    /// The segments whose events were read since the last call, by their first blocks.
    pub fn take_scanned(&self, view: &State) -> Vec<Height> {
        let read = std::mem::take(&mut *self.store.read.lock());
        view.log.segments.iter().filter(|(_, it)| read.contains(&it.events)).map(|(&start, _)| start).collect()
    }

    /// The accounts that have legs of the family, the busiest first.
    pub async fn accounts(&self, view: &State, family: Family) -> Vec<Address> {
        let legs = self.every_leg(view, family, Span::new(0, view.log.linked_end())).await;
        let counts = legs.into_iter().counts_by(|(account, _)| account);
        counts.into_iter().map(|(account, count)| (count, account)).sorted().rev().map(|it| it.1).collect()
    }

    async fn every_leg(&self, view: &State, family: Family, span: Span) -> Vec<(Address, Leg)> {
        let version = if let Family::Undecoded(version) = family { version } else { view.decoders.active };
        let mut legs = Vec::new();
        for transfers in self.transfers(view, version, span).await {
            each_leg(&transfers, family, |account, leg| legs.push((*account, *leg)));
        }
        legs
    }

    pub async fn expected(&self, view: &State, family: Family, accounts: &[Address], span: Span) -> Legs {
        let places: BTreeMap<Address, u32> = accounts.iter().copied().zip(0..).collect();
        let legs = self.every_leg(view, family, span).await.into_iter();
        let legs = legs.filter_map(|(account, leg)| Some((*places.get(&account)?, leg))).sorted().collect_vec();
        assert!(!legs.is_empty());
        legs
    }

    /// Asks every node about a few accounts and about all, in both families, and for the emitters.
    pub async fn check(&self, view: &View, decoder: DecoderVersion, span: Span) {
        for family in [Family::Balances, Family::Undecoded(decoder)] {
            let all = self.accounts(view, family).await;
            for accounts in [&all[..3], &all] {
                let expected = self.expected(view, family, accounts, span).await;
                for reader in self.readers() {
                    let found = reader.read(view, family, accounts, all_legs(span)).await.unwrap();
                    assert!(found.want.span == span && legs_of(&found) == expected, "{family:?} in {span}");
                }
            }
        }
        for reader in self.readers() {
            // Runs' facts may take longer to read than the reader's patience.
            while let Err(error) = self.check_emitted(reader, view, decoder, span.last()).await {
                assert!(matches!(error, ReadError::NotReady(_)), "{error}");
            }
        }
    }

    pub async fn check_emitted(
        &self,
        reader: &Reader,
        view: &View,
        decoder: DecoderVersion,
        block: Height,
    ) -> Result<(), ReadError> {
        let emitted = reader.emitted(view, decoder, block).await?;
        let mut shown = Vec::new();
        for it in self.transfers(view, decoder, Span::new(0, block + 1)).await {
            shown.extend(it.rows.iter().map(|row| (it.contracts[row.token as usize], Sign::Token, row.position.block)));
            shown.extend(it.undecoded.iter().map(|event| (event.contract, Sign::Undecoded, 0)));
            for event in &it.irregular {
                let signs = [Sign::Irregular(event.form)].into_iter().chain(event.is_of_token.then_some(Sign::Token));
                shown.extend(signs.map(|sign| (event.contract, sign, event.position.block)));
            }
        }
        // Those of other branches and later blocks too.
        let events = self.sim.blocks(Span::new(0, 1200)).flat_map(|block| contracts_of(&block)).collect_vec();
        let (contracts, mut found) = (events.into_iter().sorted().dedup().collect_vec(), Vec::new());
        emitted.each(&contracts, |nth, sign, block| found.push((contracts[nth], sign, block)));
        emitted.each_undecoded(&contracts, |nth| found.push((contracts[nth], Sign::Undecoded, 0)));
        let firsts =
            |all: Vec<(Address, Sign, Height)>| all.into_iter().sorted().dedup_by(|a, b| (a.0, a.1) == (b.0, b.1));
        assert!(firsts(found).eq(firsts(shown)), "the emitters through {block}");
        Ok(())
    }
}

fn contracts_of(block: &Block) -> Vec<Address> {
    block.events().map(|event| event.unwrap().contract.into()).collect()
}

//! Three nodes in one process, fed with a simulated chain by hand.

use async_trait::async_trait;
use bytes::Bytes;
use corvid::{Address, Height, Span};
use corvid_sim::{Profile, Simulator};
use holdings_index::definition::{Definition, Name};
use holdings_index::sums::{Config, Sums};
use ledger::{
    Command, CopyName, File, FileId, Genesis, Grant, Lease, Ledger, LocalLedger, NodeInfo, Ownership, Roles, Segment,
    Task, View, Work,
};
use locator::Locator;
use parking_lot::Mutex;
use segment::{Decoder, Sealer};
use std::collections::BTreeMap;
use std::{ops::Range, sync::Arc, time::Duration};
use store::{MemoryStore, Priority, Remote, Store, StoreError};

/// Notes what is read and written.
pub struct Watched {
    pub memory: Arc<MemoryStore>,
    /// The bytes that have been read of each file.
    pub read: Mutex<BTreeMap<FileId, u64>>,
    /// Of funds' sums.
    pub written: Mutex<Vec<u64>>,
    /// These are read in place of the files.
    pub altered: Mutex<BTreeMap<FileId, Bytes>>,
    /// Files of sums wait to be written while a test holds this for writing.
    pub gate: tokio::sync::RwLock<()>,
    /// All files wait to be read while a test holds this for writing.
    pub reading: tokio::sync::RwLock<()>,
    /// What becomes of the write of a file of sums under a lease.
    pub fault: Mutex<Option<Box<FaultOf>>>,
    ledger: Arc<LocalLedger>,
}

type FaultOf = dyn FnMut(&Lease) -> Option<Fault> + Send;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Hang,
    Fail,
    Panic,
}

#[async_trait]
impl Store for Watched {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        for (name, bytes) in files.iter().filter(|(_, bytes)| bytes.starts_with(b"LPS")) {
            let fault = self.fault.lock().as_mut().and_then(|of| of(self.ledger.view().leases.get(name.epoch)?));
            match fault {
                Some(Fault::Hang) => std::future::pending().await,
                Some(Fault::Fail) => return Err(StoreError::TooFewStores("injected".into())),
                Some(Fault::Panic) => panic!("injected"),
                None => {}
            }
            drop(self.gate.read().await);
            self.written.lock().push(bytes.len() as u64);
        }
        self.memory.put(files, priority).await
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        drop(self.reading.read().await);
        *self.read.lock().entry(file.id).or_default() += range.end - range.start;
        let altered = self.altered.lock().get(&file.id).cloned();
        match altered {
            Some(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize)),
            None => self.memory.read(file, range).await,
        }
    }
}

pub struct Node {
    pub ledger: Arc<LocalLedger>,
    pub sums: Arc<Sums>,
    pub accounts: Arc<accounts::Reader>,
    _server: net::Server,
}

pub struct World {
    pub sim: Simulator,
    pub ledger: Arc<LocalLedger>,
    pub store: Arc<Watched>,
    /// The last holds no file, so it has to ask the others.
    pub nodes: Vec<Node>,
    _dir: tempfile::TempDir,
}

impl World {
    pub async fn new(profile: &str, config: Config, reply_bytes: u64) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let sim = Simulator::open(Profile::parse(profile).unwrap(), dir.path()).unwrap();
        let (mut ledgers, mut listeners) = (Vec::<Arc<LocalLedger>>::new(), Vec::new());
        let asker = Roles { ledger: false, worker: false, store: false, query: true };
        for (name, roles) in [("a", Roles::ALL), ("b", Roles::ALL), ("c", Roles::ALL), ("d", asker)] {
            let (listener, address) = net::testing::listener().await;
            let node = NodeInfo { name: name.into(), address, zone: None, roles };
            ledgers
                .push(ledgers.first().map_or_else(|| LocalLedger::new(node.clone()), |first| first.join(node.clone())));
            listeners.push((listener, roles));
        }
        let ledger = ledgers[0].clone();
        ledger.apply(Command::Found(Box::new(Genesis { chain: sim.chain(), ..Genesis::default() }))).unwrap();
        let (read, written, altered, gate, reading, fault) = Default::default();
        let store = Arc::new(Watched {
            memory: MemoryStore::new(ledger.clone()),
            read,
            written,
            altered,
            gate,
            reading,
            fault,
            ledger: ledger.clone(),
        });
        let (credentials, silence, mut nodes) =
            (net::testing::credentials(), [Duration::from_secs(3600); 2], Vec::new());
        for (ledger, (listener, roles)) in ledgers.into_iter().zip(listeners) {
            let (mut routes, peers) = (net::Routes::default(), net::Peers::new(&credentials).unwrap());
            let locating = locator::Config { builds: false, ..Default::default() };
            let locator = Locator::start(locating, ledger.clone(), store.clone(), peers.clone(), &mut routes);
            let accounts = accounts::Reader::start(
                accounts::ReadConfig { cache_bytes: 64 << 20, reply_bytes, silence, ..Default::default() },
                ledger.clone(),
                store.clone(),
                locator,
                peers.clone(),
                &mut routes,
            );
            if roles.worker {
                let usual = accounts::upkeep_config(runtime::cores());
                accounts::Upkeep::start(
                    runs::Config { patience: Duration::ZERO, ..usual },
                    ledger.clone(),
                    store.clone(),
                );
            }
            let (config, remote) = (
                Config { builds: config.builds && roles.worker, ..config.clone() },
                Remote::new(ledger.clone(), peers, silence),
            );
            let sums = Sums::start(config, remote, store.clone(), accounts.clone(), &mut routes);
            nodes.push(Node { ledger, sums, accounts, _server: routes.serve(listener, &credentials).unwrap() });
        }
        Self { sim, ledger, store, nodes, _dir: dir }
    }

    pub fn view(&self) -> View {
        self.ledger.view()
    }

    pub fn end(&self) -> Height {
        self.view().log.frontier
    }

    /// Settles and stores the next blocks, with a segment from each cut to the next.
    pub async fn extend(&self, cuts: Vec<Height>) {
        let (mut start, checkpoints) = (self.end(), vec![self.sim.checkpoint(cuts[cuts.len() - 1] - 1)]);
        self.ledger.apply(Command::Settle { checkpoints, cuts: cuts.clone() }).unwrap();
        for end in cuts {
            self.store_range(Span::new(std::mem::replace(&mut start, end), end)).await;
        }
    }

    pub async fn store_range(&self, span: Span) {
        let grant = Grant::acquire(&(self.ledger.clone() as Arc<dyn Ledger>), Some(Task::Range(span))).await.unwrap();
        let view = self.view();
        let decoders = [Decoder::of(&view.decoders, view.decoders.active).unwrap()];
        let sealed = {
            let mut sealer = Sealer::new(&decoders, 0);
            sealer.use_contracts(&view.contracts);
            self.sim.blocks(span).for_each(|block| sealer.push(&block).unwrap());
            sealer.finish(&[]).unwrap()
        };
        let [records, events] = [(); 2].map(|()| grant.next_name());
        let decodings = [(view.decoders.active, sealed.outcomes[0].decoding(events))].into();
        let segments = vec![Segment { summary: sealed.summary, records, events, decodings, index: None, legs: None }];
        let files =
            self.store.put(vec![(records, sealed.records), (events, sealed.events)], Priority::Bulk).await.unwrap();
        let checkpoints = vec![self.sim.checkpoint(span.last())];
        grant.commit(files, Work::Range { through: span.end, segments, checkpoints, gaps: Vec::new() }).await.unwrap();
        // Later files name some of the tokens by ID.
        let share = sealed.unlisted.into_iter().filter(|token: &Address| !token[19].is_multiple_of(8));
        self.ledger.apply(Command::AddContracts(share.take(view.room_for_contracts() as usize).collect())).unwrap();
    }

    pub fn import(&self, funds: impl IntoIterator<Item = (String, Vec<Ownership>)>) {
        self.ledger.apply(Command::ImportFunds(funds.into_iter().collect())).unwrap();
    }

    /// A fund as it is now.
    pub fn fund(&self, name: &str) -> Arc<Definition> {
        let funds = &self.view().funds;
        let since = funds.since(name, funds.version).unwrap();
        Arc::new(Definition::new(Name::Fund { name: name.into(), since }, funds).unwrap())
    }

    pub async fn until(&self, what: &str, is_done: impl Fn(&View) -> bool) {
        let deadline = tokio::time::Instant::now() + Duration::from_secs(240);
        while !is_done(&self.view()) {
            assert!(tokio::time::Instant::now() < deadline, "not {what}: {:?}", self.view().sums);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub async fn until_indexed(&self) {
        let has_all =
            |view: &View, (family, end)| view.accounts.of(family).uncovered(Span::new(0, end)).next().is_none();
        self.until("indexed", |view| view.families().into_iter().all(|it| has_all(view, it))).await;
    }

    pub async fn until_idle(&self) {
        self.until_indexed().await;
        self.until("summed", |_| self.nodes[0].sums.is_idle()).await;
    }
}

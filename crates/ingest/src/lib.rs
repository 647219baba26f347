//! Workers that backfill history and follow the tip.
//!
//! Everything outside the process comes in through [`Parts`], time is tokio's, and nothing here spawns a task or draws
//! a random number. So the same code runs on a node and in a deterministic simulation.

mod backfill;
mod backup;
mod contracts;
mod cpu;
mod disputes;
mod fetch;
mod pack;
mod reports;
mod source;
mod tip;
mod upkeep;
mod watcher;

pub use backup::genesis;
pub use cpu::{Class, Cpu, Threads};
pub use reqwest::Url;
pub use source::{Endpoint, HttpEndpoint, Resolver, SourceError, is_loopback};
pub use upkeep::audit::{AuditFinding, AuditReport, Audited, audit};

use futures::FutureExt;
use futures::future::BoxFuture;
use ledger::{
    DecoderVersion, Decoders, Epoch, Grant, Incarnation, Ledger, LedgerError, NodeName, Refusal, State, Task, View,
};
use locator::Locator;
use segment::{AbiError, Decode, Decoder};
use source::{EthereumEndpoint, Source};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use store::Store;
use tokio::task::JoinSet;

/// How often a starting node looks whether it has learnt its incarnation, which no view announces.
const START_POLL: Duration = Duration::from_millis(5);

/// How long a node that failed to get or commit a lease leaves the work to others.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The chain's endpoints. None of them is trusted.
    pub sources: Vec<Url>,
    /// The finality signers. If there are any, the sources are Ethereum's, and else Corvid's.
    pub signers: Vec<Url>,
    /// The cores that this node gives to ingest. 0 for a node without the worker role.
    pub workers: usize,
    /// The memory that its machine has for it beyond its allowance.
    pub spare_bytes: u64,
    /// What its merges share with the node's other jobs. `None` if there are no others.
    pub job_memory: Option<admission::JobMemory>,
    /// Whether this node reports new checkpoints to the ledger. Set it on every node with the ledger role.
    pub watch_checkpoints: bool,
    /// Whether to ask for packed blocks, as it does by default.
    pub compress: Option<bool>,
    /// Replaces [`Sizes::range_blocks`].
    pub range_blocks: Option<u64>,
}

/// How large the units of work are.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The events that a range, and so a segment, should hold.
    pub range_events: u64,
    /// The events of the last and smallest ranges.
    pub least_range_events: u64,
    /// The most blocks in a range or a compacted segment, which bounds the memory for its records.
    pub range_blocks: u64,
    /// Bytes of raw blocks after which a segment is closed, whatever its range was thought to hold.
    pub segment_bytes: usize,
    /// Bytes of raw blocks up to which a window that is sealed as it arrives makes one segment. They are not held.
    pub window_bytes: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            range_events: segment::SEGMENT_EVENTS,
            least_range_events: 64_000,
            range_blocks: 65_536,
            segment_bytes: 144 << 20,
            window_bytes: 448 << 20,
        }
    }
}

/// Gives the decoder of a registered version.
pub type DecoderFactory = Arc<dyn Fn(&Decoders, DecoderVersion) -> Result<Arc<dyn Decode>, AbiError> + Send + Sync>;

/// All that ingest uses.
pub struct Parts {
    pub ledger: Arc<dyn Ledger>,
    pub store: Arc<dyn Store>,
    pub endpoints: Vec<Arc<dyn Endpoint>>,
    pub cpu: Arc<dyn Cpu>,
    pub decoders: DecoderFactory,
    pub sizes: Sizes,
    /// It is given the keys of what is sealed, and audited with it.
    pub locator: Option<Arc<Locator>>,
    /// It is given the legs of what is sealed.
    pub accounts: Option<Arc<accounts::Upkeep>>,
    pub audited: Option<Audited>,
    /// As in [`Config`].
    pub workers: usize,
    /// As in [`Config`].
    pub watch_checkpoints: bool,
}

impl Parts {
    /// The parts of a real node.
    pub fn new(config: Config, ledger: Arc<dyn Ledger>, store: Arc<dyn Store>) -> io::Result<Self> {
        let endpoints = match &config.signers[..] {
            [] => config.sources.iter().map(|url| Arc::new(HttpEndpoint::new(url, config.compress)) as _).collect(),
            signers => EthereumEndpoint::all(&config.sources, signers, &ledger).map(|it| Arc::new(it) as _).collect(),
        };
        Ok(Self {
            ledger,
            store,
            endpoints,
            cpu: Arc::new(Threads::new(config.workers)?),
            decoders: Arc::new(|decoders, version| Ok(Decoder::of(decoders, version)?)),
            sizes: config
                .range_blocks
                .map_or_else(Sizes::default, |range_blocks| Sizes { range_blocks, ..Sizes::default() }),
            locator: None,
            accounts: None,
            audited: None,
            workers: config.workers,
            watch_checkpoints: config.watch_checkpoints,
        })
    }
}

/// One node's share of ingest.
pub struct Ingest {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    source: Source,
    cpu: Arc<dyn Cpu>,
    decoders: DecoderFactory,
    sizes: Sizes,
    locator: Option<Arc<Locator>>,
    accounts: Option<Arc<accounts::Upkeep>>,
    audited: Option<Audited>,
    workers: usize,
    watch_checkpoints: bool,
    /// What this node's backfill has seen contracts emit.
    emitters: accounts::emitters::SeenEmitters,
    candidates: contracts::Candidates,
    /// A node with no tasks leaves the endpoints alone until it first examines a gap.
    tending: std::sync::Once,
}

/// Starts this node's share of ingest on the current runtime. Dropping the result stops nothing.
pub fn start(
    config: Config,
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    locator: Arc<Locator>,
    audited: Audited,
) -> io::Result<Arc<Ingest>> {
    let upkeep = accounts::roomy_upkeep_config(config.workers, config.spare_bytes);
    let memory = config.job_memory.clone().unwrap_or_else(|| admission::JobMemory::of_workers(config.workers));
    let accounts =
        (config.workers > 0).then(|| accounts::Upkeep::start_within(memory, upkeep, ledger.clone(), store.clone()));
    let ingest = Ingest::new(Parts {
        locator: Some(locator),
        accounts,
        audited: Some(audited),
        ..Parts::new(config, ledger, store)?
    });
    let running = ingest.clone();
    // Its tasks hand work to each other, so all start again if one stops.
    tokio::spawn(net::supervisor::restarting("ingest", move || {
        let mut tasks = JoinSet::from_iter(running.tasks());
        async move {
            let Some(ended) = tasks.join_next().await else { return std::future::pending().await };
            ended.err().and_then(|error| error.try_into_panic().ok()).map(std::panic::resume_unwind)
        }
    }));
    Ok(ingest)
}

impl Ingest {
    pub fn new(parts: Parts) -> Arc<Self> {
        let Parts {
            ledger,
            store,
            endpoints,
            cpu,
            decoders,
            sizes,
            locator,
            accounts,
            audited,
            workers,
            watch_checkpoints,
        } = parts;
        let source = Source::new(endpoints, ledger.clone());
        Arc::new(Self {
            ledger,
            store,
            source,
            cpu,
            decoders,
            sizes,
            locator,
            accounts,
            audited,
            workers,
            watch_checkpoints,
            emitters: Default::default(),
            candidates: Default::default(),
            tending: std::sync::Once::new(),
        })
    }

    /// Everything that there is to run. Each waits until the ledger is founded and this node registered, and none ends.
    pub fn tasks(self: &Arc<Self>) -> Vec<BoxFuture<'static, ()>> {
        let mut tasks = Vec::new();
        if self.watch_checkpoints {
            tasks.extend([watcher::run(self.clone()).boxed(), backfill::taper::run(self.clone()).boxed()]);
        }
        if self.workers > 0 {
            tasks.extend([tip::run(self.clone()).boxed(), contracts::run(self.clone()).boxed()]);
            tasks.extend(backfill::tasks(self));
            tasks.extend([upkeep::run(self.clone()).boxed(), upkeep::audit::run(self.clone()).boxed()]);
        }
        if self.has_tasks() {
            let ingest = self.clone();
            tasks.push(async move { ingest.source.tend().await }.boxed());
        }
        let started = self.clone().until_started().shared();
        tasks.into_iter().map(|task| started.clone().then(|()| task).boxed()).collect()
    }

    fn has_tasks(&self) -> bool {
        self.watch_checkpoints || self.workers > 0
    }

    async fn until_started(self: Arc<Self>) {
        self.view_where(|view| view.chain.is_some() && view.nodes.get(self.name()).is_some()).await;
        while self.ledger.vitals().incarnation() == Incarnation::default() {
            tokio::time::sleep(START_POLL).await;
        }
    }

    fn name(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    /// Asks for a lease. Unless someone else was merely quicker, a refusal is followed by a pause.
    async fn acquire(&self, task: Option<Task>) -> Option<Grant> {
        let result = Grant::acquire(&self.ledger, task).await;
        if result.as_ref().is_err_and(|error| *error != LedgerError::Refused(Refusal::Taken)) {
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
        result.ok()
    }

    fn has_lost(&self, lease: Epoch) -> bool {
        self.ledger.view().leases.get(lease).is_none()
    }

    /// Waits for a view of which `holds` is true.
    async fn view_where(&self, holds: impl Fn(&State) -> bool) -> View {
        let mut view = self.ledger.view();
        while !holds(&view) {
            let seen = view.revision;
            drop(view);
            view = self.ledger.view_after(seen).await;
        }
        view
    }
}

//! A node's store: what its parts share, and how they start.

use crate::archived::Archived;
use crate::blocking;
use crate::disk::{Disk, Stored, blames_the_disk};
use crate::load::Meter;
use crate::pace::Paces;
use crate::put::Placement;
use crate::survey::Choice;
use crate::{Priority, Rounds, Store, StoreError, Strays, calls, collect, repair, scrub};
use async_trait::async_trait;
use bytes::Bytes;
use imbl::OrdMap;
use ledger::{CopyName, File, FileId, Ledger, NodeName, Vitals};
use net::supervisor::{restarting, vital};
use net::{Peers, Routes, Threads};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{ops::Range, path::PathBuf, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use tokio::{sync::SetOnce, task::JoinSet};

/// How long a request waits for a node that is starting to open its disk.
const OPENING_PATIENCE: Duration = Duration::from_secs(1);

/// How often a starting node looks whether it is registered, and tries again a folder that it could not open.
const REGISTRATION_POLL: Duration = Duration::from_millis(10);
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

/// How long a node that let us down is tried last. By then the ledger lists it as down, if it is.
const SUSPICION: Duration = Duration::from_secs(3);

/// A thread moves about four times the bytes that one core seals. Bulk copies rank between questions and backfill.
const CORES_PER_BULK_THREAD: usize = 3;
pub(crate) const BULK_NICENESS: i32 = 5;

const DISK_PROBLEM: &str = "disk";

const PACK_RETENTION: Duration = Duration::from_secs(600);

pub struct Config {
    /// The store's own folder.
    pub dir: PathBuf,
    /// Whether this node has the store role. Without it, it takes no new copies, and hands on any that it has.
    pub keeps_files: bool,
    /// Added to each time after which a write passes a slow store over. Only tests of where copies go have any.
    pub slack: Duration,
    /// Only tests and benchmarks go without.
    pub archive: Option<archive::Archive>,
    /// With a bucket, the room that copies are fitted into if the disk has more.
    pub cache_bytes: Option<u64>,
    /// How long the archive keeps a pack that nothing lists, for a copy of it that began earlier, or a rehearsal that has yet to reserve it.
    pub pack_retention: Duration,
    /// Only tests read it.
    pub rounds: Arc<Rounds>,
}

impl Config {
    pub fn new(dir: PathBuf, keeps_files: bool) -> Self {
        Self {
            dir,
            keeps_files,
            slack: Duration::ZERO,
            archive: None,
            cache_bytes: None,
            pack_retention: PACK_RETENTION,
            rounds: Arc::default(),
        }
    }
}

/// Adds the store's routes and starts its background work, which lasts as long as the routes or the result.
pub fn start(config: Config, ledger: Arc<dyn Ledger>, peers: Peers, routes: &mut Routes) -> io::Result<Arc<dyn Store>> {
    Disk::prepare(&config.dir)?;
    let (meter, choice, listed, is_refilled, probing, suspects) = Default::default();
    let disk = SetOnce::new();
    let archived =
        config.archive.clone().map(|archive| Archived::new(archive, ledger.clone(), config.slack).map(Arc::new));
    let archived = archived.transpose().map_err(io::Error::other)?;
    let node = Arc::new(Local {
        config,
        ledger,
        peers,
        archived,
        meter,
        paces: Paces::default(),
        choice,
        listed,
        unlisted_bytes: 0.into(),
        is_refilled,
        probing,
        disk,
        suspects,
    });
    let bulk_threads = runtime::cores().div_ceil(CORES_PER_BULK_THREAD);
    let bulk_threads = Threads::new("bulk-copies", bulk_threads, || runtime::lower_priority(BULK_NICENESS))?;
    let tip_thread = Threads::new("tip-copies", 1, || {})?;
    let mut background = JoinSet::new();
    let repairing = node.clone();
    background.spawn(bulk_threads.run(async move {
        let disk = repairing.disk.wait().await;
        restarting("repair", || repair::run(&repairing, disk)).await;
    }));
    if let Some(archived) = node.archived.clone() {
        background.spawn(bulk_threads.run(archived.tend(node.clone())));
    }
    background.spawn(vital("store", node.clone().run()));
    let complaining = node.clone();
    background.spawn(tip_thread.run(async move { restarting("complaints", || complaining.review_complaints()).await }));
    let store = Arc::new(ClusterStore { node, tip_thread, bulk_threads, _background: background });
    calls::add_routes(&store, routes);
    Ok(store)
}

pub(crate) struct ClusterStore {
    pub node: Arc<Local>,
    tip_thread: Threads,
    bulk_threads: Threads,
    _background: JoinSet<()>,
}

impl ClusterStore {
    /// Where copies are sent and received. Neither kind waits for the other, or for questions.
    pub fn threads(&self, priority: Priority) -> &Threads {
        if priority == Priority::Tip { &self.tip_thread } else { &self.bulk_threads }
    }
}

#[async_trait]
impl Store for ClusterStore {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        let node = self.node.clone();
        self.threads(priority).run(async move { node.put(files, priority, Placement::Near).await }).await
    }

    async fn put_keyed(&self, key: u64, files: Vec<(CopyName, Bytes)>) -> Result<Vec<File>, StoreError> {
        let node = self.node.clone();
        self.threads(Priority::Bulk)
            .run(async move { node.put(files, Priority::Bulk, Placement::Keyed(key)).await })
            .await
    }

    async fn put_interim(&self, files: Vec<(CopyName, Bytes)>) -> Result<Vec<File>, StoreError> {
        let node = self.node.clone();
        self.threads(Priority::Bulk).run(async move { node.put(files, Priority::Bulk, Placement::Interim).await }).await
    }

    async fn check_archive(&self) -> Result<(), StoreError> {
        let Some(archived) = self.node.archived.clone() else { return Ok(()) };
        self.bulk_threads.run(async move { archived.check_writer().await }).await.map_err(StoreError::NotArchived)
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        match self.node.read_local(file, range.clone()).await {
            Some(bytes) => Ok(bytes),
            None => Box::pin(self.node.read(file, range)).await.inspect(|_| self.node.note_read(file)),
        }
    }

    async fn read_local(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        self.node.read_local(file, range).await
    }

    async fn last_copies_on(&self, holder: &NodeName) -> Vec<FileId> {
        let (node, holder) = (self.node.clone(), holder.clone());
        self.threads(Priority::Bulk).run(async move { node.last_copies_on(&holder).await }).await
    }

    fn is_refilled(&self) -> bool {
        !self.node.config.keeps_files || self.node.is_refilled.load(Ordering::Relaxed)
    }

    fn strays(&self) -> Option<&Strays> {
        self.node.disk.get().map(|disk| &disk.strays)
    }

    fn read_cached(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        crate::interface::check_range(file, &range).ok()?;
        let copy = Stored::on(self.node.name(), file)?;
        self.node.disk.get()?.read_cached(&copy, range).inspect(|_| self.node.note_read(file))
    }

    fn archive_traffic(&self) -> crate::Traffic {
        self.node.archived.as_ref().map(|archived| archived.traffic()).unwrap_or_default()
    }
}

/// The node that this process is.
pub(crate) struct Local {
    pub config: Config,
    pub ledger: Arc<dyn Ledger>,
    pub peers: Peers,
    pub archived: Option<Arc<Archived>>,
    pub meter: Meter,
    /// Those of large writes to other stores.
    pub paces: Paces,
    /// Where large writes go for now.
    pub choice: Mutex<Option<Choice>>,
    /// The copies that the ledger lists on this node, as collection last saw them.
    pub listed: Mutex<OrdMap<CopyName, Stored>>,
    /// The size of the copies that await a commit or collection, apart from evicted ones.
    pub unlisted_bytes: AtomicU64,
    pub is_refilled: AtomicBool,
    /// Held during a test write for a caller.
    pub probing: Arc<tokio::sync::Mutex<()>>,
    pub disk: SetOnce<Arc<Disk>>,
    suspects: Mutex<HashMap<NodeName, Instant>>,
}

impl Local {
    pub fn name(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    pub async fn disk(&self) -> Result<&Arc<Disk>, String> {
        timeout(OPENING_PATIENCE + self.config.slack, self.disk.wait())
            .await
            .map_err(|_| "its data folder is not open".into())
    }

    /// Waits for a node that is starting, however slow its disk, but not for one whose folder is refused.
    pub async fn disk_once_open(&self, patience: Duration) -> Result<&Arc<Disk>, String> {
        let deadline = Instant::now() + patience;
        loop {
            match (self.disk().await, self.ledger.vitals().problem(DISK_PROBLEM)) {
                (Err(_), None) if Instant::now() < deadline => {}
                (disk, problem) => return disk.map_err(|error| problem.unwrap_or(error)),
            }
        }
    }

    pub fn note_read(&self, file: &File) {
        self.archived.iter().for_each(|archived| archived.heat.note_read(file.id));
    }

    pub fn suspect(&self, node: &NodeName) {
        self.suspects.lock().insert(node.clone(), Instant::now());
        self.ledger.vitals().slow_peers.doubt(node);
    }

    pub fn is_suspect(&self, node: &NodeName) -> bool {
        let is_slow = node == self.name() && self.disk.get().is_some_and(|disk| disk.health.is_slow());
        is_slow
            || self.ledger.vitals().slow_peers.includes(node)
            || self.suspects.lock().get(node).is_some_and(|since| since.elapsed() < SUSPICION)
    }

    async fn run(self: Arc<Self>) {
        let mut view = self.ledger.view();
        while view.chain.is_none() || view.nodes.get(self.name()).is_none() {
            view = self.ledger.view_after(view.revision).await;
        }
        drop(view);
        while self.ledger.vitals().incarnation().0 == 0 {
            sleep(REGISTRATION_POLL).await;
        }
        let disk = self.open_disk().await;
        self.disk.set(disk.clone()).ok();
        let watch = async {
            if self.config.keeps_files {
                let health = disk.clone().watch(self.ledger.vitals(), self.config.slack, self.is_cache());
                tokio::join!(health, self.report_capacity(&disk));
            }
        };
        tokio::join!(watch, collect::run(&self, &disk), scrub::run(&self, &disk));
    }

    /// A refused folder has the grace of a node that is down. Then its copies are reported lost, and so made elsewhere.
    async fn open_disk(&self) -> Arc<Disk> {
        let (started, mut has_failed, mut failed_sync) = (Instant::now(), false, None);
        loop {
            let (dir, name, view) = (self.config.dir.clone(), self.name().clone(), self.ledger.view());
            // A second sync could succeed with the new folders lost.
            let open = move || failed_sync.map_or_else(|| Disk::open(&dir, &name, &view), Err);
            match blocking(open).await {
                Ok(disk) => {
                    if has_failed {
                        report_disk(self.ledger.vitals(), None);
                    }
                    return Arc::new(disk);
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::error!(%error, "the store's folder is refused");
                    }
                    report_disk(self.ledger.vitals(), Some(format!("the store's folder is refused: {error}")));
                    if blames_the_disk(&error) && started.elapsed() > repair::GRACE {
                        let files = self.ledger.view().files.all().clone();
                        let own = files.values().filter_map(|file| Some((file.id, file.copy_on(self.name())?.name)));
                        collect::report_lost(self, &Vec::from_iter(own)).await;
                    }
                    failed_sync = Some(error).filter(net::durable::is_failed_sync);
                }
            }
            sleep(REOPEN_INTERVAL).await;
        }
    }
}

/// A disk with a problem takes no writes.
pub(crate) fn report_disk(vitals: &Vitals, problem: Option<String>) {
    vitals.set_writable(problem.is_none());
    vitals.set_problem(DISK_PROBLEM, problem);
}

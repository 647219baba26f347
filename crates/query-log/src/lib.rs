//! The record of who asked what, at which bound.
//!
//! An entry is synced in the spools of two nodes before its answer is sent (`replicate`). Every few seconds one node
//! collects all spools into a sorted piece in the store (`collect`), and it merges small pieces (`compact`). The ledger
//! lists the pieces and how far each spool has been collected, so a reader can tell what may be missing (`coverage`).

mod bad_sectors;
mod clock;
mod collect;
mod collector;
mod compact;
mod copies;
mod coverage;
mod disk_thread;
mod entry;
pub mod json;
mod line;
mod piece;
mod read;
mod readiness;
mod relay;
mod replicate;
mod request;
mod room;
mod scan;
mod spool;
mod strays;
mod sync;
mod writer;

pub use entry::Entry;
pub use ledger::query_log::Loss;
pub use read::Reading;
pub use request::{Outcome, Request};
pub use room::Claim;
pub use scan::Filter;

use anyhow::Result;
use jiff::Timestamp;
use ledger::{Incarnation, Ledger, Node, NodeName};
use net::{Peers, Routes};
use spool::Spool;
use std::path::PathBuf;
use std::sync::{Arc, atomic::AtomicBool, atomic::Ordering};
use std::time::{Duration, Instant};
use store::Store;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore};

/// A collection that finds entries costs two ledger entries, however many nodes were asked.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(10);

/// How soon a new node's spool is collected, which it must be before it takes entries.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The pause after a collection that failed, or that missed a node which is up.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What a test replaces.
pub struct Instruments {
    pub clock: fn() -> Timestamp,
    pub gauge: room::Gauge,
    /// Compressed pieces that one round may hold.
    pub held_bytes: usize,
}

pub struct QueryLog {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    peers: Peers,
    /// The node's runtime. Connections to other nodes are shared, so they must belong to it.
    home: Handle,
    spool: Arc<Spool>,
    clock: clock::Clock,
    held_bytes: usize,
    hedges: store::Hedges,
    stragglers: Semaphore,
    listed_at: replicate::ListedAt,
    was_collected: AtomicBool,
    /// Whether its spool had no room for a short line, when it last looked.
    is_full: Arc<AtomicBool>,
    uncollected_since: parking_lot::Mutex<Option<Instant>>,
    /// Whether this node has collected since it last looked for pieces to merge.
    has_collected: AtomicBool,
    collecting: Mutex<()>,
    compacting: Mutex<()>,
}

impl QueryLog {
    pub fn open(
        dir: PathBuf,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: Peers,
        routes: &mut Routes,
    ) -> Result<Arc<Self>> {
        let instruments = Instruments { clock: Timestamp::now, gauge: store::Space::of, held_bytes: 256 << 20 };
        Self::with_instruments(instruments, dir, ledger, store, peers, routes)
    }

    pub fn with_instruments(
        Instruments { clock, gauge, held_bytes }: Instruments,
        dir: PathBuf,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: Peers,
        routes: &mut Routes,
    ) -> Result<Arc<Self>> {
        let (was_collected, is_full, uncollected_since, has_collected, collecting, compacting) = Default::default();
        let spool = Spool::open(dir, gauge)?;
        let log = Arc::new(Self {
            ledger,
            store,
            peers,
            home: Handle::current(),
            spool,
            clock: clock::Clock::new(clock, routes),
            held_bytes,
            hedges: store::Hedges::after(replicate::HEDGE_DELAY),
            listed_at: Default::default(),
            stragglers: Semaphore::new(replicate::STRAGGLERS),
            was_collected,
            is_full,
            uncollected_since,
            has_collected,
            collecting,
            compacting,
        });
        log.serve_appends(routes);
        log.serve_collectors(routes);
        log.serve_room(routes);
        log.serve_pings(routes);
        Ok(log)
    }

    /// Collects and merges, whenever this node is the collector. It never returns.
    pub async fn maintain(self: Arc<Self>) {
        let collect = async {
            let (mut last, mut collected_from) = (Instant::now(), Vec::new());
            loop {
                tokio::time::sleep(POLL_INTERVAL).await;
                if !self.is_collector() {
                    continue;
                }
                // After a node has stopped or started, some entries may have only one copy.
                let running = self.running_spools();
                let is_awaited = self.is_collection_awaited(last.elapsed() >= RETRY_INTERVAL);
                let is_urgent = running != collected_from || is_awaited;
                if is_urgent || last.elapsed() >= COLLECTION_INTERVAL {
                    let collected =
                        if is_urgent { self.collect_or_hold().await.map(drop) } else { self.collect().await.map(drop) };
                    last = Instant::now();
                    match collected {
                        Ok(()) => {
                            collected_from = running;
                            self.has_collected.store(true, Ordering::Relaxed);
                        }
                        Err(error) => {
                            tracing::warn!(error = format!("{error:#}"), "could not collect the query log yet");
                            tokio::time::sleep(RETRY_INTERVAL).await;
                        }
                    }
                }
            }
        };
        // In a task, since a merge computes for long.
        let (log, mut merging) = (self.clone(), tokio::task::JoinSet::new());
        merging.spawn(async move {
            loop {
                tokio::time::sleep(COLLECTION_INTERVAL).await;
                if (log.has_collected.swap(false, Ordering::Relaxed) || log.is_collector())
                    && let Err(error) = log.compact().await
                {
                    tracing::warn!(error = format!("{error:#}"), "could not merge the query log yet");
                }
            }
        });
        let compare_clocks = async {
            loop {
                self.recheck_clock().await;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::join!(
            collect,
            compare_clocks,
            self.watch_own_spool(),
            self.watch_disk(),
            self.watch_strays(),
            merging.join_all()
        );
    }

    fn running_spools(&self) -> Vec<(NodeName, Incarnation)> {
        let view = self.ledger.view();
        view.nodes
            .iter()
            .filter(|node| takes_entries(node))
            .map(|node| (node.info.name.clone(), node.incarnation))
            .collect()
    }

    /// Whether a node is up whose spool takes no entries until it is collected. Unless `again`, it must be a new one.
    fn is_collection_awaited(&self, again: bool) -> bool {
        let view = self.ledger.view();
        let may_ask = |name| again || !view.query_log.spools.by_node.contains_key(name);
        let mut running = view.nodes.iter().filter(|node| takes_entries(node)).map(|node| &node.info.name);
        running.any(|name| !replicate::is_collected(&view, name) && may_ask(name))
    }

    fn name(&self) -> &NodeName {
        self.ledger.vitals().node()
    }
}

/// Whoever answers can reach most of the ledger's members, so their spools are there when needed.
fn has_spool(node: &Node) -> bool {
    node.info.roles.query || node.info.roles.ledger
}

fn takes_entries(node: &Node) -> bool {
    has_spool(node) && node.health.up
}

//! The record of who asked what, at which bound.
//!
//! An entry is synced in the spools of two nodes before its answer is sent (`replicate`). Every few seconds one node
//! collects all spools into a sorted piece in the store (`collect`), and it merges small pieces (`compact`). The ledger
//! lists the pieces and how far each spool has been collected, so a reader can tell what may be missing (`coverage`).

mod collect;
mod compact;
mod coverage;
mod entry;
pub mod json;
mod line;
mod piece;
mod read;
mod readiness;
mod replicate;
mod request;
mod scan;
mod spool;
mod sync;
mod writer;

pub use entry::Entry;
pub use ledger::query_log::Loss;
pub use read::Reading;
pub use request::{Outcome, Request};
pub use scan::Filter;

use anyhow::Result;
use ledger::{Incarnation, Ledger, Node, NodeName};
use net::{Peers, Routes};
use spool::Spool;
use std::path::PathBuf;
use std::sync::{Arc, atomic::AtomicBool};
use std::time::{Duration, Instant};
use store::Store;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore};

/// A collection that finds entries costs two ledger entries, however many nodes were asked.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(10);

/// How soon a new node's spool is collected, which it must be before it takes entries.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The pause after a collection that failed.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct QueryLog {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    peers: Peers,
    /// The node's runtime. Connections to other nodes are shared, so they must belong to it.
    home: Handle,
    spool: Arc<Spool>,
    hedges: store::Hedges,
    stragglers: Semaphore,
    was_collected: AtomicBool,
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
        let (was_collected, collecting, compacting) = Default::default();
        let spool = Spool::open(dir)?;
        let log = Arc::new(Self {
            ledger,
            store,
            peers,
            home: Handle::current(),
            spool,
            hedges: store::Hedges::after(replicate::HEDGE_DELAY),
            stragglers: Semaphore::new(replicate::STRAGGLERS),
            was_collected,
            collecting,
            compacting,
        });
        log.serve_appends(routes);
        log.serve_collectors(routes);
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
                if last.elapsed() >= COLLECTION_INTERVAL || running != collected_from || self.has_new_spool() {
                    last = Instant::now();
                    match self.collect().await {
                        Ok(_) => collected_from = running,
                        Err(error) => {
                            tracing::warn!(error = format!("{error:#}"), "could not collect the query log yet");
                            tokio::time::sleep(RETRY_INTERVAL).await;
                        }
                    }
                }
            }
        };
        let log = self.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(COLLECTION_INTERVAL).await;
                if log.is_collector()
                    && let Err(error) = log.compact().await
                {
                    tracing::warn!(error = format!("{error:#}"), "could not merge the query log yet");
                }
            }
        });
        collect.await
    }

    /// Two nodes that both think so only waste work.
    fn is_collector(&self) -> bool {
        let view = self.ledger.view();
        view.chain.is_some()
            && view.nodes.iter().find(|node| takes_entries(node)).is_some_and(|node| node.info.name == *self.name())
    }

    fn running_spools(&self) -> Vec<(NodeName, Incarnation)> {
        let view = self.ledger.view();
        view.nodes
            .iter()
            .filter(|node| takes_entries(node))
            .map(|node| (node.info.name.clone(), node.incarnation))
            .collect()
    }

    fn has_new_spool(&self) -> bool {
        let view = self.ledger.view();
        view.nodes
            .iter()
            .any(|node| takes_entries(node) && !view.query_log.spools.by_node.contains_key(&node.info.name))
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

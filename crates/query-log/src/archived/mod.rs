//! The log's lasting objects: rounds and pieces. Each has a name of its own, and a copy in the archive and on two stores.
//!
//! A store keeps its `copies` within a `share` of its disk. `placement` picks the stores, for a new object and for one
//! that a comparison (`compare`) finds short. A store compares as it starts (`refill`), and one node afterwards (`mend`).
//! A node that has given up the store role takes no copies, and still gives those that it has.

mod calls;
mod compare;
mod copies;
mod mend;
mod placement;
mod refill;
mod share;
mod witness;

pub(crate) use compare::newest_on_stores;
pub use mend::Audit;
pub(crate) use witness::note_last_round;
pub use witness::{archived_until, is_whole_in};

use crate::links::Links;
use crate::room::Gauge;
use anyhow::Result;
use archive::{Archive, Error};
use bytes::Bytes;
use calls::Fetch;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Node, NodeInfo, NodeName};
use net::Routes;
use placement::Placer;
use refill::Refill;
use share::{Need, Share};
use std::collections::BTreeSet;
use std::future::ready;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Both have folders, which have the objects.
pub(crate) const HISTORY: &str = "query-log/history";
pub(crate) const PIECES: &str = "query-log/pieces";
const KINDS: [&str; 2] = [HISTORY, PIECES];

/// The stores that keep an object.
const COPIES: usize = 2;

/// Transfers that are under way at once: of pieces, which may be large, and of rounds.
const CONCURRENT_CALLS: usize = 8;
const CONCURRENT_ROUNDS: usize = 32;

/// A time follows it.
const PAST_SHARE: &str =
    "the query log has filled its share of the disk, so the archive may have the only copy of entries until";

/// The ways in which the log lacks copies that it should have.
#[derive(Clone, Copy)]
pub(crate) enum Problem {
    NewDisk,
    Short,
    Spooled,
}

impl Problem {
    fn text(self) -> &'static str {
        match self {
            Self::NewDisk => "its disk does not have its copies of the query log yet",
            Self::Short => "part of the query log lacks its copies on the stores",
            Self::Spooled => "the query log's newest entries stay in the spools, since too few stores take a copy",
        }
    }

    fn holds(self, links: &Links) -> bool {
        links.ledger.vitals().problem(self.text()).is_some()
    }

    pub fn set(self, links: &Links, holds: bool) {
        links.ledger.vitals().set_problem(self.text(), holds.then(|| self.text().into()));
    }
}

/// Whether a node's `problem` is that the log lacks copies which the stores' shares have room for.
pub fn is_lack_of_copies(problem: &str) -> bool {
    [Problem::NewDisk, Problem::Short, Problem::Spooled].iter().any(|it| it.text() == problem)
}

/// One node's part in keeping the copies.
pub(crate) struct Upkeep {
    share: Arc<Share>,
    refill: parking_lot::Mutex<Refill>,
    /// Whether this node has met an object that lacked a copy, since it last compared them all.
    is_in_doubt: AtomicBool,
    /// The stores that have been down for so long that others copy their part.
    gone: parking_lot::Mutex<BTreeSet<NodeName>>,
    /// How many objects this node has put back in the archive.
    mended: AtomicU64,
}

impl Upkeep {
    /// The copies are kept `beside` the spool's folder.
    pub fn serve(beside: PathBuf, gauge: Gauge, archive: Archive, routes: &mut Routes) -> Self {
        let share = Arc::new(Share::open(copies::Copies::new(beside), gauge, archive));
        calls::serve(&share, routes);
        let refill = Refill::at_start(&share.copies).into();
        Self { share, refill, is_in_doubt: false.into(), gone: Default::default(), mended: 0.into() }
    }
}

/// What became of new objects. The worst is the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Replication {
    Done,
    /// One of them has no whole copy any more.
    Lost,
    /// Too few stores took one.
    Refused,
}

#[derive(Clone)]
pub(crate) struct Objects {
    pub archive: Archive,
    /// `None` for a command that runs without a cluster.
    links: Option<Arc<Links>>,
    must_mend: bool,
}

impl Objects {
    pub fn of(links: &Arc<Links>) -> Self {
        Self { links: Some(links.clone()), ..Self::only_in(&links.archive) }
    }

    /// For a caller who relies on the archive to have whatever it has read.
    pub fn mending(links: &Arc<Links>) -> Self {
        Self { must_mend: true, ..Self::of(links) }
    }

    pub fn only_in(archive: &Archive) -> Self {
        Self { archive: archive.clone(), links: None, must_mend: false }
    }

    /// `None` if no copy is whole. One that only a store has is put back in the archive, if that takes it.
    pub async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let (links, otherwise) = match (self.archive.get(name).await, &self.links) {
            (Ok(None) | Err(Error::Damaged { .. }), Some(links)) => (links, Ok(None)),
            (Err(error @ Error::Unreadable { .. }), Some(links)) => (links, Err(error.into())),
            (Err(Error::Damaged { .. }), None) => return Ok(None),
            (found, _) => return Ok(found?),
        };
        let fetches = stream::iter(sources(links, name)).map(|node| async move { fetch(links, &node, name).await });
        let Some(bytes) = fetches.buffer_unordered(CONCURRENT_CALLS).filter_map(ready).next().await else {
            return otherwise;
        };
        // An archive seldom loses just one.
        links.upkeep.is_in_doubt.store(true, Relaxed);
        witness::report_damage(links).await;
        match self.archive.put(name, bytes.clone()).await {
            Ok(()) => {
                tracing::warn!(name, "put an object of the query log back in the archive");
                links.upkeep.mended.fetch_add(1, Relaxed);
            }
            Err(error) if self.must_mend => return Err(error.into()),
            Err(_) => {}
        }
        Ok(Some(bytes))
    }

    /// Asks the stores that are known as its `holders` first, since they are nearer than the archive.
    async fn get_from(&self, holders: &BTreeSet<NodeName>, name: &str) -> Result<Option<Bytes>> {
        if let Some((links, holder)) = self.links.as_ref().zip(holders.first())
            && let Some(bytes) = fetch(links, holder, name).await
        {
            return Ok(Some(bytes));
        }
        self.get(name).await
    }

    /// Reads new objects back, and gives them to two stores. One is enough while no second takes writes.
    pub async fn replicate(&self, names: Vec<String>) -> Result<Replication> {
        let Some(links) = &self.links else { return Ok(Replication::Done) };
        let needed = links.ledger.view().nodes.iter().filter(|node| node.takes_writes()).count().clamp(1, COPIES);
        let placer = &Placer::new(links, self, true, None);
        let replicate = |name: String| async move {
            let Some(placed) = placer.place(&name, &BTreeSet::new(), Need::New).await? else {
                return Ok(Replication::Lost);
            };
            let is_done = placed.copies + placed.declined >= needed;
            links.upkeep.is_in_doubt.fetch_or(is_done && placed.is_short, Relaxed);
            anyhow::Ok(if is_done { Replication::Done } else { Replication::Refused })
        };
        let outcomes = stream::iter(names).map(replicate).buffer_unordered(CONCURRENT_CALLS);
        outcomes.try_fold(Replication::Done, |worst, outcome| ready(Ok(worst.max(outcome)))).await
    }
}

async fn fetch(links: &Links, store: &NodeName, name: &str) -> Option<Bytes> {
    links.transfer(store, &Fetch(name.into()), links.timeouts.read).await.flatten().ok()?
}

/// Whether it is or has been a store. The ledger keeps the capacity of one that has given up the role.
fn may_have_copies(node: &Node) -> bool {
    node.info.roles.store || node.capacity_bytes.is_some()
}

/// The nodes that are up and may have an object: the stores, and then the former ones.
fn sources(links: &Links, name: &str) -> Vec<NodeName> {
    let view = links.ledger.view();
    let former = view.nodes.iter().filter(|node| may_have_copies(node) && !node.info.roles.store && node.health.up);
    stores(links, name).into_iter().map(|store| store.name).chain(former.map(|node| node.info.name.clone())).collect()
}

/// The stores that are up, in the order in which they are given an object.
fn stores(links: &Links, name: &str) -> Vec<NodeInfo> {
    let view = links.ledger.view();
    store::stores_by_draw(&view.nodes, jobs::scatter(name)).into_iter().map(|store| store.info.clone()).collect()
}

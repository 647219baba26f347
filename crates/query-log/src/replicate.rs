//! Puts an entry in three spools, and lets its answer go once two have synced it.

use crate::coverage::is_silent;
use crate::relay::Relayable;
use crate::spool::Spool;
use crate::{Claim, Entry, QueryLog, line, takes_entries};
use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use futures::future::{BoxFuture, FusedFuture};
use futures::{FutureExt, TryFutureExt};
use ledger::{NodeName, Revision, State};
use net::{Call, Routes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

/// The spools that have synced an entry before its answer is sent. One never does: `coverage` relies on that.
pub(crate) const COPIES: usize = 2;

/// The spools that are given it at once, so that two lost disks leave one.
pub(crate) const SPOOLS: usize = 3;

/// Answered entries that may await their third spool at once. Calls to a stalled node must not pile up.
pub(crate) const STRAGGLERS: usize = 64;

/// Other nodes that may be asked. Of five ledger members, one of any four others is up if the ledger is.
const NEIGHBOURS: usize = 4;

/// Silence after which the next node is asked as well.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(20);

pub(crate) use ledger::query_log::WRITE_TIMEOUT;

/// Asks a node to add a line to its spool.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Append(pub Bytes, pub Claim);

impl Call for Append {
    const NAME: &'static str = "query-log/append";
    /// The spool's [`ListedAt`], once the line is synced.
    type Reply = Result<Option<Revision>, String>;
}

impl Relayable for Append {
    const RELAYED_NAME: &'static str = "query-log/relay-append";
}

/// The newest view by which a collector has listed this process's spool.
pub(crate) type ListedAt = Arc<Mutex<Option<Revision>>>;

type Appending = BoxFuture<'static, <Append as Call>::Reply>;

/// A spool that may be given entries, by the view of `revision`.
pub(crate) struct Holder {
    node: NodeName,
    process: u64,
    revision: Revision,
}

/// A holder that has synced a line, and its [`ListedAt`].
type Receipt = (Holder, Option<Revision>);

fn append(spool: &Arc<Spool>, listed_at: &ListedAt, Append(line, claim): Append) -> Appending {
    let listed_at = listed_at.clone();
    spool.append(line, claim).map_ok(move |()| *listed_at.lock()).boxed()
}

impl QueryLog {
    pub(crate) fn serve_appends(self: &Arc<Self>, routes: &mut Routes) {
        let (spool, listed_at) = (self.spool.clone(), self.listed_at.clone());
        routes.handle(move |line| append(&spool, &listed_at, line));
        self.relay::<Append>(routes);
    }

    /// Any later collection finds the entry in this node's spool, if that takes it. It goes on even if nobody waits for it.
    pub(crate) fn write(self: &Arc<Self>, entry: &Entry, claim: Claim) -> oneshot::Receiver<Result<()>> {
        let (log, line, (answer, written)) =
            (self.clone(), Append(line::encode(entry).into(), claim), oneshot::channel());
        let mut here = self.append_here(&line);
        self.home.spawn(async move {
            let deadline = Instant::now() + WRITE_TIMEOUT;
            loop {
                let (synced, mut receipts) = mpsc::unbounded_channel();
                let mut replicating = std::pin::pin!(log.replicate(line.clone(), here.take(), &synced).fuse());
                let enough = async {
                    tokio::select! {
                        counts = log.count(&mut receipts) => counts,
                        Err(error) = &mut replicating => Err(error),
                    }
                };
                let late = |_| Err(anyhow!("fewer than two nodes wrote the query log in time"));
                let written = match timeout_at(deadline, enough).await.unwrap_or_else(late) {
                    Ok(false) => continue,
                    counted => counted.map(drop),
                };
                let goes_on = written.is_ok() && !replicating.is_terminated();
                answer.send(written).ok();
                if goes_on && let Ok(_place) = log.stragglers.try_acquire() {
                    timeout(WRITE_TIMEOUT, replicating).await.ok();
                }
                return;
            }
        });
        written
    }

    /// Waits for enough receipts, and tells whether they count.
    ///
    /// A spool that was listed by a newer view than the writer's may know that the other one has been missed or removed.
    /// `coverage` soon stops pairing the two, so the ledger is asked.
    async fn count(&self, receipts: &mut mpsc::UnboundedReceiver<Receipt>) -> Result<bool> {
        let mut copies = Vec::new();
        while copies.len() < COPIES {
            copies.push(receipts.recv().await.expect("the caller has the sender"));
        }
        let oldest = copies.iter().map(|(holder, _)| holder.revision).min();
        if copies.iter().all(|(_, listed_at)| listed_at.is_some() && *listed_at <= oldest) {
            return Ok(true);
        }
        let view = self.ledger.confirmed_view().await?;
        Ok(copies.iter().all(|(then, _)| holder(&view, &then.node).is_some_and(|now| now.process == then.process)))
    }

    fn append_here(&self, line: &Append) -> Option<(Holder, Appending)> {
        Some((holder(&self.ledger.view(), self.name())?, append(&self.spool, &self.listed_at, line.clone())))
    }

    /// Sends a receipt for each spool that has synced the line. It fails if too few do.
    async fn replicate(
        &self,
        line: Append,
        mut here: Option<(Holder, Appending)>,
        synced: &mpsc::UnboundedSender<Receipt>,
    ) -> Result<()> {
        // After nodes have started, their collection may still be under way.
        let neighbours = loop {
            let view = self.ledger.view();
            let (neighbours, seen) = (neighbours(&view, self.name()), view.revision);
            here = here.or_else(|| self.append_here(&line));
            if neighbours.len() + usize::from(here.is_some()) >= COPIES {
                break neighbours;
            }
            drop(view);
            self.ledger.view_after(seen).await;
        };
        let append = &line;
        let there = neighbours.into_iter().map(|(holder, address)| {
            let call = async move { self.peers.call(&address, append, WRITE_TIMEOUT).await };
            (holder, call.map(|reply| reply.map_err(|error| error.to_string()).flatten()).right_future())
        });
        let appends = here.map(|(holder, append)| (holder, append.left_future())).into_iter().chain(there);
        let appends =
            Vec::from_iter(appends.map(|(holder, append)| append.map_ok(|at| drop(synced.send((holder, at))))));
        let asked = appends.len();
        match self.hedges.race(appends, SPOOLS, |time| time).await {
            Err(failures) if asked - failures.len() < COPIES => {
                bail!("fewer than two nodes can write the query log: {}", failures.join("; "))
            }
            _ => Ok(()),
        }
    }
}

/// Whether the last round read this node's spool. No other is given entries: `coverage` relies on that.
pub(crate) fn is_collected(view: &State, node: &NodeName) -> bool {
    let spools = &view.query_log.spools;
    spools.by_node.get(node).is_some_and(|spool| spool.position.is_some()) && !is_silent(spools, node)
}

/// `None` if nobody would collect this node's spool or miss it: the node is new, was silent, or has been removed.
fn holder(view: &State, node: &NodeName) -> Option<Holder> {
    let process = view.query_log.spools.by_node.get(node)?.process;
    let holder = || Holder { node: node.clone(), process, revision: view.revision };
    (is_collected(view, node) && !view.nodes.is_removed(node)).then(holder)
}

/// The nodes that take entries and follow `own` by name, round the ring, with their addresses.
pub(crate) fn neighbours(view: &State, own: &NodeName) -> Vec<(Holder, String)> {
    let spools = &view.query_log.spools.by_node;
    let ring = spools.range((Excluded(own), Unbounded)).chain(spools.range(..own));
    let address = |(name, _)| {
        let node = view.nodes.get(name).filter(|node| takes_entries(node))?;
        Some((holder(view, name)?, node.info.callee()))
    };
    ring.filter_map(address).take(NEIGHBOURS).collect()
}

//! Puts an entry in three spools, and lets its answer go once two have synced it.

use crate::coverage::is_silent;
use crate::spool::Appended;
use crate::{Entry, QueryLog, line, takes_entries};
use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use futures::future::FusedFuture;
use futures::{FutureExt, TryFutureExt};
use ledger::query_log::Spool;
use ledger::{NodeName, State};
use net::{Call, Routes};
use serde::{Deserialize, Serialize};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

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

/// How long an answer waits for the spools.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks a node to add a line to its spool.
#[derive(Serialize, Deserialize)]
pub(crate) struct Append(pub Bytes);

impl Call for Append {
    const NAME: &'static str = "query-log/append";
    type Reply = Result<(), String>;
}

impl QueryLog {
    pub(crate) fn serve_appends(self: &Arc<Self>, routes: &mut Routes) {
        let spool = self.spool.clone();
        routes.handle(move |Append(line)| spool.append(line));
    }

    /// Any later collection finds the entry in this node's spool, if that takes it. It goes on even if nobody waits for it.
    pub(crate) fn write(self: &Arc<Self>, entry: &Entry) -> oneshot::Receiver<Result<()>> {
        let (log, line, (answer, written)) = (self.clone(), Bytes::from(line::encode(entry)), oneshot::channel());
        let here = self.append_here(&line);
        self.home.spawn(async move {
            let copies = Semaphore::new(0);
            let mut replicating = std::pin::pin!(log.replicate(line, here, &copies).fuse());
            let enough = async {
                tokio::select! {
                    _ = copies.acquire_many(COPIES as u32) => Ok(()),
                    Err(error) = &mut replicating => Err(error),
                }
            };
            let late = |_| Err(anyhow!("fewer than two nodes wrote the query log in time"));
            let written = timeout(WRITE_TIMEOUT, enough).await.unwrap_or_else(late);
            let goes_on = written.is_ok() && !replicating.is_terminated();
            answer.send(written).ok();
            if goes_on && let Ok(_place) = log.stragglers.try_acquire() {
                timeout(WRITE_TIMEOUT, replicating).await.ok();
            }
        });
        written
    }

    /// `None` if nobody would collect this node's spool or miss it: the node is new, was silent, or has been removed.
    fn append_here(&self, line: &Bytes) -> Option<Appended> {
        let view = self.ledger.view();
        (is_collected(&view, self.name()) && !view.nodes.is_removed(self.name()))
            .then(|| self.spool.append(line.clone()))
    }

    /// Adds a permit to `copies` for each spool that has synced the line. It fails if too few do.
    async fn replicate(&self, line: Bytes, mut here: Option<Appended>, copies: &Semaphore) -> Result<()> {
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
        let append = &Append(line);
        let there = neighbours.iter().map(|address| {
            let call = async move { self.peers.call(address, append, WRITE_TIMEOUT).await };
            call.map(|reply| reply.map_err(|error| error.to_string()).flatten())
        });
        let appends = here.into_iter().map(FutureExt::left_future).chain(there.map(FutureExt::right_future));
        let appends = Vec::from_iter(appends.map(|append| append.inspect_ok(|()| copies.add_permits(1))));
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

/// The addresses of the nodes that take entries and follow `own` by name, round the ring.
pub(crate) fn neighbours(view: &State, own: &NodeName) -> Vec<String> {
    let spools = &view.query_log.spools.by_node;
    let ring = spools.range((Excluded(own), Unbounded)).chain(spools.range(..own));
    let address = |(name, _): (&NodeName, &Spool)| {
        let node = view.nodes.get(name).filter(|node| is_collected(view, name) && takes_entries(node))?;
        Some(node.info.callee())
    };
    ring.filter_map(address).take(NEIGHBOURS).collect()
}

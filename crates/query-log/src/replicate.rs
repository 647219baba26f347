//! Puts an entry in two spools.

use crate::entry::{Entry, line};
use crate::{QueryLog, takes_entries};
use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::FutureExt;
use ledger::query_log::Spool;
use ledger::{NodeName, State};
use net::{Call, Routes};
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::timeout;

/// The spools that an entry is in before its answer is sent. One never does: `coverage` relies on that.
pub(crate) const COPIES: usize = 2;

/// Other nodes that may be asked. Of five ledger members, one of any four others is up if the ledger is.
const NEIGHBOURS: usize = 4;

/// Silence after which the next node is asked as well.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(20);

/// How long an answer waits for the spools.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks a node to add a line to its spool.
#[derive(Serialize, Deserialize)]
struct Append(Bytes);

impl Call for Append {
    const NAME: &'static str = "query-log/append";
    type Reply = Result<(), String>;
}

impl QueryLog {
    pub(crate) fn serve_appends(self: &Arc<Self>, routes: &mut Routes) {
        let log = self.clone();
        routes.handle(move |Append(line)| {
            let (log, appended) = (log.clone(), log.spool.append(&line));
            async move { log.confirm(appended).await }
        });
    }

    /// This node's spool has the entry on return, if it takes any. The rest goes on even if nobody waits for it.
    pub(crate) fn write(self: &Arc<Self>, entry: &Entry) -> JoinHandle<Result<()>> {
        let (log, line) = (self.clone(), Bytes::from(line(entry)));
        let here = self.append_here(&line);
        self.home.spawn(async move {
            let written = timeout(WRITE_TIMEOUT, log.replicate(line, here)).await;
            written.unwrap_or_else(|_| Err(anyhow!("fewer than two nodes wrote the query log in time")))
        })
    }

    /// `None` if nobody would collect this node's spool or miss it: the node is new, or has been removed.
    fn append_here(&self, line: &[u8]) -> Option<io::Result<bool>> {
        let view = self.ledger.view();
        let is_collected = view.query_log.spools.by_node.get(self.name()).is_some_and(|own| own.position.is_some());
        (is_collected && !view.nodes.is_removed(self.name())).then(|| self.spool.append(line))
    }

    async fn confirm(&self, appended: io::Result<bool>) -> Result<(), String> {
        let confirmed = async { if appended? { Ok(()) } else { self.spool.clone().mark().await } };
        confirmed.await.map_err(|error| error.to_string())
    }

    async fn replicate(&self, line: Bytes, mut here: Option<io::Result<bool>>) -> Result<()> {
        // In a cluster that has just started, the first collection may still be under way.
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
        let there = neighbours.iter().map(|address| async move {
            self.peers.call(address, append, WRITE_TIMEOUT).await.map_err(|error| error.to_string()).flatten()
        });
        let here = here.map(|appended| self.confirm(appended).left_future());
        let appends = here.into_iter().chain(there.map(FutureExt::right_future)).collect();
        let copies = self.hedges.race(appends, COPIES, |time| time).await;
        copies
            .map(drop)
            .map_err(|failures| anyhow!("fewer than two nodes can write the query log: {}", failures.join("; ")))
    }
}

/// The addresses of the nodes that take entries and follow `own` by name, round the ring.
fn neighbours(view: &State, own: &NodeName) -> Vec<String> {
    let spools = &view.query_log.spools.by_node;
    let ring = spools.range((Excluded(own), Unbounded)).chain(spools.range(..own));
    let address = |(name, spool): (&NodeName, &Spool)| {
        let node = view.nodes.get(name).filter(|node| spool.position.is_some() && takes_entries(node))?;
        Some(node.info.callee())
    };
    ring.filter_map(address).take(NEIGHBOURS).collect()
}

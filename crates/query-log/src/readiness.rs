//! Whether this node can log a question, and its disk is accounted for.

use crate::replicate::{COPIES, is_collected, neighbours};
use crate::room::{Claim, SHORT_LINE_BYTES};
use crate::{QueryLog, RETRY_INTERVAL, has_spool};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledger::State;
use net::{Call, Routes};
use serde::{Deserialize, Serialize};
use std::future::ready;
use std::sync::atomic::Ordering;
use std::time::Duration;
use store::blocking;

/// A probe of readiness waits no longer for a neighbour.
const ROOM_TIMEOUT: Duration = Duration::from_millis(500);

/// Asks whether a node's spool has no room for a short line.
#[derive(Serialize, Deserialize)]
struct IsFull;

impl Call for IsFull {
    const NAME: &'static str = "query-log/is-full";
    type Reply = bool;
}

impl QueryLog {
    pub(crate) fn serve_room(&self, routes: &mut Routes) {
        let is_full = self.is_full.clone();
        routes.handle(move |IsFull| ready(is_full.load(Ordering::Relaxed)));
    }

    /// Keeps the node's problems true to whether its spool can take a short line, and be read.
    pub(crate) async fn watch_disk(&self) {
        loop {
            let (spool, view) = (self.spool.clone(), self.ledger.view());
            let is_used = view.nodes.get(self.name()).is_some_and(has_spool);
            drop(view);
            let check = move || {
                (spool.keep_folder(), spool.check_room(SHORT_LINE_BYTES, Claim::Ordinary), spool.bad_sectors.check())
            };
            let (folder, room, reading) = blocking(check).await;
            if room.as_ref().is_err_and(net::durable::is_failed_sync) {
                self.ledger.vitals().note_failed_sync();
            }
            self.is_full.store(room.is_err(), Ordering::Relaxed);
            let error = folder.and(room).err().filter(|_| is_used);
            let problem = error.map(|error| format!("its query log takes no entries: {error}"));
            let problem = problem.or(reading.err().map(|error| format!("its query log is held up: {error}")));
            self.ledger.vitals().set_problem("query log", problem);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Whether full disks leave fewer than two of the spools that this node writes to. One that is slow to say is not full.
    pub async fn lacks_room(&self, view: &State) -> bool {
        let (neighbours, has_own) = (neighbours(view, self.name()), is_collected(view, self.name()));
        if neighbours.len() + usize::from(has_own) < COPIES {
            return false;
        }
        let mut with_room = usize::from(has_own && !self.is_full.load(Ordering::Relaxed));
        let mut replies = FuturesUnordered::new();
        for (_, address) in &neighbours {
            replies.push(self.peers.call(address, &IsFull, ROOM_TIMEOUT));
        }
        while with_room < COPIES {
            let Some(is_full) = replies.next().await else { return true };
            with_room += usize::from(!is_full.unwrap_or(false));
        }
        false
    }

    /// How long the write or sync of its spool that is in progress has taken so far.
    pub fn disk_stall(&self) -> Duration {
        self.spool.stall()
    }

    /// A spool that is new, was silent, or has lost something, waits for its first collection. That takes long after a restore, and
    /// after a change of disk it saves the entries that are left with a copy less.
    pub async fn is_ready(&self, view: &State) -> bool {
        if !view.nodes.get(self.name()).is_some_and(has_spool) {
            return true;
        }
        // It is noted, because a spool also lacks the position of a view that is two collections old.
        if !self.was_collected.load(Ordering::Relaxed) {
            let own = view.query_log.spools.by_node.get(self.name()).and_then(|own| own.position.clone());
            let own = own.filter(|_| is_collected(view, self.name()));
            let (Some(position), spool) = (own, self.spool.clone()) else { return false };
            let last_byte = position.offset.saturating_sub(1)..position.offset;
            if blocking(move || spool.read(&position.file, last_byte)).await.is_err() {
                return false;
            }
            self.was_collected.store(true, Ordering::Relaxed);
        }
        is_collected(view, self.name()) && 1 + neighbours(view, self.name()).len() >= COPIES
    }
}

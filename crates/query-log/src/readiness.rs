//! Whether this node can log a question, and what is wrong with its spool.

use crate::QueryLog;
use crate::calls::IsFull;
use crate::links::{has_spool, running};
use crate::room::SHORT_LINE_BYTES;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A probe of readiness waits no longer for another node.
const ROOM_TIMEOUT: Duration = Duration::from_millis(500);

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A node is ready after this long, even if no round has ended.
const ROUND_PATIENCE: Duration = Duration::from_secs(20);

impl QueryLog {
    /// Keeps the node's problems true to whether its spool can take a short line. It never returns.
    pub(crate) async fn watch_disk(&self) {
        loop {
            let (spool, vitals) = (self.links.spool.clone(), self.links.ledger.vitals());
            let is_used = self.links.ledger.view().nodes.get(self.links.name()).is_some_and(has_spool);
            // So the disks' capacity is known before others fill them, even if nobody asks until then.
            self.allowances.limits(&self.links.ledger.view());
            let check = move || {
                spool.seal_idle_copies();
                (spool.keep_folder().and_then(|()| spool.streams()), spool.check_room(SHORT_LINE_BYTES, false))
            };
            let (folder, room) = store::blocking(check).await;
            if room.as_ref().is_err_and(net::durable::is_failed_sync) {
                vitals.note_failed_sync();
            }
            self.is_full.store(room.is_err(), Relaxed);
            let error = folder.and(room).err().filter(|_| is_used);
            vitals.set_problem("query log", error.map(|error| format!("its query log takes no entries: {error}")));
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Fails with the reason if a question could not be logged. A node that is slow to say whether it has room has.
    pub async fn check_ready(&self) -> Result<(), &'static str> {
        let view = self.links.ledger.view();
        if !view.nodes.get(self.links.name()).is_some_and(has_spool) {
            return Ok(());
        } else if running(&view).count() < 2 {
            return Err("the query log needs a second node that is up");
        }
        drop(view);
        self.links.check_clock().await;
        let (others, mut with_room) = (self.links.others(), usize::from(!self.is_full.load(Relaxed)));
        // A few at a time, since the first usually has room.
        for some in others.chunks(2) {
            let mut replies =
                FuturesUnordered::from_iter(some.iter().map(|node| self.links.call(node, &IsFull, ROOM_TIMEOUT)));
            while let Some(is_full) = replies.next().await {
                with_room += usize::from(!is_full.unwrap_or(false));
                if with_room >= 2 {
                    return Ok(());
                }
            }
        }
        Err("fewer than two nodes have room for the query log: free disk space")
    }

    /// Whether a round is about to note this process. If another voter stopped before that, the log would name a loss.
    pub fn awaits_first_round(&self) -> bool {
        self.unnoted_start.lock().is_some_and(|started| started.elapsed() < ROUND_PATIENCE)
            && self.links.ledger.view().nodes.get(self.links.name()).is_some_and(has_spool)
            && !self.has_archive_trouble()
    }

    /// How long the oldest write or sync of its spool that is in progress has taken so far.
    pub fn disk_stall(&self) -> Duration {
        self.links.spool.stall()
    }
}

//! Whether this node can log a question, and its disk is accounted for.

use crate::replicate::{COPIES, is_collected, neighbours};
use crate::{QueryLog, has_spool};
use ledger::State;
use std::sync::atomic::Ordering;
use std::time::Duration;
use store::blocking;

impl QueryLog {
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
        1 + neighbours(view, self.name()).len() >= COPIES
    }
}

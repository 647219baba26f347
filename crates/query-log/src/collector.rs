//! Which node collects and merges: the first that takes entries, and in their turns those whose entries it leaves.

use crate::{COLLECTION_INTERVAL, QueryLog, RETRY_INTERVAL, replicate, takes_entries};
use std::time::{Duration, Instant};
use store::blocking;

/// How long a spool may have entries and not be collected before the next node has a turn.
const PATIENCE: Duration = COLLECTION_INTERVAL.saturating_add(Duration::from_secs(5));

impl QueryLog {
    /// Two nodes that both think so only waste work. One that is cut from the leader would take sound nodes for silent.
    pub(crate) fn is_collector(&self) -> bool {
        if self.ledger.vitals().is_cut_from_leader() {
            return false;
        }
        let view = self.ledger.view();
        let line = Vec::from_iter(view.nodes.iter().filter(|node| takes_entries(node)).map(|node| &node.info.name));
        let standstill = self.uncollected_since.lock().map_or(Duration::ZERO, |since| since.elapsed());
        view.chain.is_some() && ledger::falls_to(self.name(), &line, standstill, PATIENCE)
    }

    /// Keeps the time since which this node's spool has needed a collection and has had none.
    pub(crate) async fn watch_own_spool(&self) {
        let mut before = None;
        loop {
            let (position, is_collected) = {
                let view = self.ledger.view();
                let own = view.query_log.spools.by_node.get(self.name());
                (own.and_then(|spool| spool.position.clone()), replicate::is_collected(&view, self.name()))
            };
            let (spool, collected) = (self.spool.clone(), position.clone().filter(|_| is_collected));
            let is_owed = blocking(move || collected.is_none_or(|it| spool.goes_past(&it).unwrap_or(false))).await;
            let has_moved = std::mem::replace(&mut before, position) != before;
            {
                let mut since = self.uncollected_since.lock();
                *since = is_owed.then(|| since.filter(|_| !has_moved).unwrap_or_else(Instant::now));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

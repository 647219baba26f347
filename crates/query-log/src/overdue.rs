//! Whether entries have waited for the archive for longer than they may. The disks tell, so a restart hides none.

use crate::links::running;
use crate::round::Round;
use crate::stream::StreamId;
use crate::{QueryLog, WRITE_TIMEOUT};
use futures::future::join_all;
use jiff::{SignedDuration, Timestamp};
use ledger::{Incarnation, Node, NodeName};
use net::Call;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long an entry may be in the spools alone.
const MOST_WAIT: SignedDuration = SignedDuration::from_secs(60);

/// A node that takes longer is passed over. Other holders and witnesses know of its streams too.
const PATIENCE: Duration = Duration::from_secs(2);

/// Asks when the oldest stream was opened that a node knows of, and that no round has taken over.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskOldest;

impl Call for AskOldest {
    const NAME: &'static str = "query-log/oldest";
    type Reply = Result<Option<Timestamp>, String>;
}

/// For each node, a process of it, and the time before which that has said that no stream waits.
///
/// A stream never grows older than it is, so a process is asked again only once that time is due itself.
#[derive(Default)]
pub(crate) struct Cleared(BTreeMap<NodeName, (Incarnation, Timestamp)>);

/// The streams that the last round took over. A spool keeps them for as long as the stores lack that round.
#[derive(Clone, Default)]
pub(crate) struct TakenOver(pub BTreeSet<StreamId>);

impl QueryLog {
    /// `last` is the last round that this node remembers.
    pub(crate) async fn has_overdue_entries(&self, last: Option<&Round>) -> bool {
        let due = self.links.clock.now() - MOST_WAIT;
        if last.is_some_and(|round| round.books.accounts.await_lines_from_before(due)) {
            return true;
        }
        let is_cleared = |node: &Node| {
            let known = self.cleared.lock().0.get(&node.info.name).copied();
            known.is_some_and(|(incarnation, until)| incarnation == node.incarnation && until >= due)
        };
        let view = self.links.ledger.view();
        let asked = running(&view).filter(|node| !is_cleared(node));
        let calls = Vec::from_iter(asked.map(|node| self.ask_oldest(node.info.name.clone(), node.incarnation)));
        drop(view);
        join_all(calls).await.into_iter().flatten().any(|oldest| oldest < due)
    }

    async fn ask_oldest(&self, node: NodeName, incarnation: Incarnation) -> Option<Timestamp> {
        // A stream that has just been opened may be on no disk yet.
        let settled = self.links.clock.now() - WRITE_TIMEOUT;
        let oldest = self.links.call(&node, &AskOldest, PATIENCE).await.flatten().ok()?;
        self.cleared.lock().0.insert(node, (incarnation, oldest.map_or(settled, |oldest| oldest.min(settled))));
        oldest
    }

    pub(crate) fn oldest_waiting(&self) -> impl Future<Output = Result<Option<Timestamp>, String>> + use<> {
        let TakenOver(taken) = self.taken_over.lock().clone();
        self.on_disk(move |spool| spool.first_opening(|stream| !taken.contains(stream)))
    }
}

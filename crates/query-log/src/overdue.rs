//! Whether entries have waited for the archive for longer than they may. The disks tell, so a restart hides none.

use crate::links::{has_spool, running};
use crate::roster::{is_quorum, voters};
use crate::round::Round;
use crate::stream::{MARKS, Mark, StreamId};
use crate::{QueryLog, WRITE_TIMEOUT};
use anyhow::{Result, ensure};
use futures::future::join_all;
use jiff::{SignedDuration, Timestamp};
use ledger::{Incarnation, Node, NodeName};
use net::Call;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long an entry may be in the spools alone.
const MOST_WAIT: SignedDuration = SignedDuration::from_secs(60);

/// A node that takes longer counts as silent.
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
    /// `last` is the last round that this node remembers. It fails if too few nodes answer to tell.
    pub(crate) async fn has_overdue_entries(&self, last: Option<&Round>) -> Result<bool> {
        let due = self.links.clock.now() - MOST_WAIT;
        if last.is_some_and(|round| round.books.accounts.await_lines_from_before(due)) {
            return Ok(true);
        }
        let is_cleared = |node: &Node| {
            let known = self.cleared.lock().0.get(&node.info.name).copied();
            known.is_some_and(|(incarnation, until)| incarnation == node.incarnation && until >= due)
        };
        let view = self.links.ledger.view();
        let asked = running(&view).filter(|node| !is_cleared(node));
        let calls = Vec::from_iter(asked.map(|node| self.ask_oldest(node.info.name.clone(), node.incarnation)));
        if join_all(calls).await.into_iter().flatten().any(|oldest| oldest < due) {
            return Ok(true);
        }
        // Silence is no good news. A stream has two holders, and is known to a quorum of the voters or to the archive.
        let silent = view.nodes.iter().filter(|node| has_spool(node) && !is_cleared(node));
        let silent = Vec::from_iter(silent.map(|node| node.info.name.as_str()));
        let are_most = is_quorum(&voters(&view), |node| silent.contains(&node.as_str()));
        ensure!(!are_most, "{} did not say whether entries of the query log wait there", silent.join(", "));
        let has_read_marks = last.is_some_and(|round| round.books.surveyed >= Some(due));
        Ok(silent.len() >= 2 && !has_read_marks && self.has_mark_from_before(due, last).await?)
    }

    async fn ask_oldest(&self, node: NodeName, incarnation: Incarnation) -> Option<Timestamp> {
        // A stream that has just been opened may be on no disk yet.
        let settled = self.links.clock.now() - WRITE_TIMEOUT;
        let oldest = self.links.call(&node, &AskOldest, PATIENCE).await.flatten().ok()?;
        self.cleared.lock().0.insert(node, (incarnation, oldest.map_or(settled, |oldest| oldest.min(settled))));
        oldest
    }

    /// Whether the archive knows of a stream that was opened before `time`, and that no round up to `last` has taken over.
    async fn has_mark_from_before(&self, time: Timestamp, last: Option<&Round>) -> Result<bool> {
        let archive = &self.links.archive;
        let is_waiting = |stream: &StreamId| last.is_none_or(|round| !round.books.accounts.has_had(stream));
        for stream in archive.list(MARKS).await?.iter().filter_map(|name| StreamId::parse(name)).filter(is_waiting) {
            if let Some(text) = archive.get(&stream.mark_name()).await?
                && serde_json::from_slice::<Mark>(&text)?.header.opened < time
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn oldest_waiting(&self) -> impl Future<Output = Result<Option<Timestamp>, String>> + use<> {
        let TakenOver(taken) = self.taken_over.lock().clone();
        self.on_disk(move |spool| spool.first_opening(|stream| !taken.contains(stream)))
    }
}

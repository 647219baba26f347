//! Whether entries have waited for the archive for longer than they may. The disks tell, so a restart hides none.

use crate::QueryLog;
use crate::links::running;
use crate::round::Round;
use crate::stream::StreamId;
use futures::future::join_all;
use jiff::{SignedDuration, Timestamp};
use net::Call;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long an entry may be in the spools alone.
const MOST_WAIT: SignedDuration = SignedDuration::from_secs(60);

/// A node that takes longer is passed over. Other holders and witnesses know of its streams too.
const PATIENCE: Duration = Duration::from_secs(2);

/// Asks whether a node knows of a stream that was opened before this time, and that no round has taken over.
#[derive(Serialize, Deserialize)]
pub(crate) struct HasOverdue(pub Timestamp);

impl Call for HasOverdue {
    const NAME: &'static str = "query-log/has-overdue";
    type Reply = Result<bool, String>;
}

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
        let nodes = Vec::from_iter(running(&self.links.ledger.view()).map(|node| node.info.name.clone()));
        let call = &HasOverdue(due);
        let replies = join_all(Vec::from_iter(nodes.iter().map(|node| self.links.call(node, call, PATIENCE)))).await;
        replies.contains(&Ok(Ok(true)))
    }

    pub(crate) fn answer_has_overdue(&self, due: Timestamp) -> impl Future<Output = Result<bool, String>> + use<> {
        let TakenOver(taken) = self.taken_over.lock().clone();
        self.on_disk(move |spool| spool.knows_stream_from_before(due, |stream| !taken.contains(stream)))
    }
}

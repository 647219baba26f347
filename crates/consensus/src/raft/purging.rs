//! Which entries a member drops from its log, which is all in memory.

use crate::node::{LocalMember, Raft};
use crate::types::{LogId, Metrics};
use openraft::{Instant as _, async_runtime::WatchReceiver};
use std::{convert::Infallible, time::Duration};
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_secs(1);

/// Entries kept behind a snapshot, so that a member that was away briefly needs none.
const ENTRIES_KEPT: u64 = 10_000;

/// A leader keeps up to so many for a member that answers and lacks them. One that is slowly being sent a snapshot would
/// otherwise need another when it has come.
const MOST_ENTRIES_KEPT: u64 = 30 * ENTRIES_KEPT;

/// A member that has been silent for this long holds no entry back.
const SILENT_AFTER: Duration = Duration::from_secs(5);

/// A log with more is cut to half of this, whoever lacks those entries.
const MOST_LOG_BYTES: usize = 256 << 20;

pub async fn keep_log_short(member: &LocalMember, raft: &Raft) -> Infallible {
    loop {
        sleep(INTERVAL).await;
        let metrics = raft.metrics().borrow_watched().clone();
        let has_reached = |id: Option<LogId>, last| id.is_some_and(|id| id.index >= last);
        let for_bytes = member.log.last_beyond(MOST_LOG_BYTES).and_then(|_| member.log.last_beyond(MOST_LOG_BYTES / 2));
        let for_count = metrics.snapshot.and_then(|it| last_spare(it.index, first_lacking(&metrics)));
        let Some(last) = for_bytes.max(for_count).filter(|&last| !has_reached(metrics.purged, last)) else { continue };
        if has_reached(metrics.snapshot, last) {
            raft.trigger().purge_log(last).await.ok();
        } else if has_reached(metrics.last_applied, last) {
            raft.trigger().snapshot().await.ok();
        }
    }
}

/// On a leader, the first entry that a member which answers it does not have.
fn first_lacking(metrics: &Metrics) -> Option<u64> {
    let (progress, answers) = metrics.replication.as_ref().zip(metrics.heartbeat.as_ref())?;
    let is_answering =
        |id| answers.get(id).copied().flatten().is_some_and(|at| at.into_inner().elapsed() < SILENT_AFTER);
    progress.iter().filter(|(id, _)| is_answering(*id)).map(|(_, matched)| matched.map_or(0, |it| it.index + 1)).min()
}

/// The last entry that need not be kept behind the one at which the `snapshot` was taken.
fn last_spare(snapshot: u64, first_lacking: Option<u64>) -> Option<u64> {
    let lacking = first_lacking.map_or(0, |first| (snapshot + 1).saturating_sub(first));
    snapshot.checked_sub(lacking.clamp(ENTRIES_KEPT, MOST_ENTRIES_KEPT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_answering_member_lacks_is_kept_within_a_bound() {
        let spare = [None, Some(999_999), Some(900_000), Some(0)].map(|lacking| last_spare(1_000_000, lacking));
        assert_eq!(spare, [990_000, 990_000, 899_999, 700_000].map(Some));
        assert_eq!([last_spare(9_999, None), last_spare(200_000, Some(0))], [None; 2]);
    }
}

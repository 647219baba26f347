//! Why W stands. Some causes show in the ledger at once. Whatever the cause, a W that has stood for long is reported.
//!
//! The status, the metrics, the list of gaps and `wait` all give this one answer.

use crate::archive_watch::complaint;
use crate::node::Node;
use corvid::{Height, Span};
use ledger::{Awaited, Ledger, NodeName, State};
use std::time::{Duration, Instant};

/// The most that W should lag behind a checkpoint.
const LAG_LIMIT: Duration = Duration::from_secs(10);

/// The first known reason why W cannot advance or does not hold, and after a long standstill the block that it waits for.
///
/// It may walk the catalogue.
pub fn stalled(node: &Node, view: &State) -> Option<String> {
    let standstill = node.ledger.vitals().standstills.note(view, Instant::now());
    tokio::task::block_in_place(|| stall(view, archive_wait(node, view).as_deref(), standstill))
}

/// Why changes and W wait for the archive, if they do.
pub fn archive_wait(node: &Node, view: &State) -> Option<String> {
    complaint(&view.nodes.get(&node.ledger.leader()?)?.health.problems).cloned()
}

fn stall(view: &State, archive_wait: Option<&str>, standstill: Duration) -> Option<String> {
    let awaited = (standstill >= LAG_LIMIT).then(|| view.awaited()).flatten();
    let awaited = awaited.map(|Awaited { block, cause }| format!("W waits for block {block}: {cause}"));
    let slow = Vec::from_iter(crate::disks::slow(view).map(NodeName::as_str));
    let slow = (awaited.is_some() && !slow.is_empty()).then(|| format!("the disks of {} are slow", slow.join(", ")));
    let reasons = known_reason(view).into_iter().chain(slow).chain(archive_wait.map(String::from));
    reasons.chain(awaited).reduce(|reason, block| format!("{reason}; {block}"))
}

/// The nodes that report new checkpoints.
pub fn watchers(view: &State) -> impl Iterator<Item = &ledger::Node> {
    view.nodes.iter().filter(|node| node.health.up && node.info.roles.ledger)
}

fn known_reason(view: &State) -> Option<String> {
    let lost_below = |end| view.losses_in(Span::new(0, end)).next().map(|(blocks, loss)| loss.describe(blocks));
    view.describe_dispute()
        .or_else(|| lost_below(view.log.watermark_end()).map(|lost| format!("certified {lost}")))
        // No gap clears meanwhile.
        .or_else(|| lack_of_stores(view))
        .or_else(|| view.obstacle(Some(Height::MAX)))
        .or_else(|| lost_below(view.log.settled_tip()?.end()))
        .or_else(|| lack_of_workers_or_source(view))
}

fn lack_of_stores(view: &State) -> Option<String> {
    let reason = match view.nodes.iter().filter(|node| node.takes_writes()).count() {
        ..2 => "fewer than two stores take writes",
        _ => "the stores that take writes are all in one zone",
    };
    (!view.nodes.can_commit()).then(|| reason.into())
}

fn lack_of_workers_or_source(view: &State) -> Option<String> {
    let workers = || view.nodes.iter().filter(|node| node.works());
    if workers().next().is_none() {
        return Some("no worker is up".into());
    }
    let no_source = |node: &ledger::Node| node.health.source.complaint();
    let shared = |complaints: Option<Vec<String>>| complaints?.pop();
    shared(workers().map(no_source).collect()).or_else(|| shared(watchers(view).map(no_source).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use corvid::{B256, Checkpoint};
    use ledger::{LocalLedger, NodeInfo, Roles, Standstills};

    #[test]
    fn a_w_that_stands_for_no_known_reason_is_stalled_after_ten_seconds_behind_a_checkpoint() {
        let node = |name: &str| NodeInfo { name: name.into(), address: String::new(), zone: None, roles: Roles::ALL };
        let mut view = (*LocalLedger::new(node("a")).join(node("b")).view()).clone();
        let (standstills, began) = (Standstills::default(), Instant::now());
        let stalled =
            |view: &State, seconds| stall(view, None, standstills.note(view, began + Duration::from_secs(seconds)));
        assert_eq!(stalled(&view, 0), None);
        view.log.checkpoints.insert(63, Checkpoint { height: 63, hash: B256::ZERO, signature: Default::default() });
        assert_eq!([stalled(&view, 100), stalled(&view, 109)], [None, None]);
        assert_eq!(
            stalled(&view, 110).unwrap(),
            "W waits for block 0: it is not stored, and no worker has taken the tip"
        );
    }
}

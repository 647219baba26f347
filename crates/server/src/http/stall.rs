//! Why W stands. Some causes show in the ledger at once. Whatever the cause, a W that has stood for long is reported.

use corvid::Span;
use ledger::{Awaited, Loss, State};
use std::time::Duration;

/// The most that W should lag behind a checkpoint.
const LAG_LIMIT: Duration = Duration::from_secs(10);

/// The first known reason why W cannot advance or does not hold, and after a long `standstill` the block that it waits for.
pub fn stall(
    view: &State,
    certified_losses: &[(Span, Loss)],
    archive_wait: Option<&str>,
    standstill: Duration,
) -> Option<String> {
    let awaited = (standstill >= LAG_LIMIT).then(|| view.awaited()).flatten();
    let awaited = awaited.map(|Awaited { block, cause }| format!("W waits for block {block}: {cause}"));
    let reasons = known_reason(view, certified_losses).into_iter().chain(archive_wait.map(String::from));
    reasons.chain(awaited).reduce(|reason, block| format!("{reason}; {block}"))
}

/// The nodes that report new checkpoints.
pub fn watchers(view: &State) -> impl Iterator<Item = &ledger::Node> {
    view.nodes.iter().filter(|node| node.health.up && node.info.roles.ledger)
}

fn known_reason(view: &State, certified_losses: &[(Span, Loss)]) -> Option<String> {
    if let Some(conflict) = view.log.conflict {
        return Some(format!(
            "the chain has signed conflicting checkpoints, which differ on block {}",
            conflict.lower.height
        ));
    }
    if let Some((blocks, loss)) = certified_losses.first() {
        return Some(format!("certified blocks {} to {} cannot be read: {loss}", blocks.start, blocks.last()));
    }
    // No gap clears meanwhile.
    if view.nodes.iter().filter(|node| node.takes_writes()).count() < 2 {
        return Some("fewer than two stores take writes".into());
    }
    let unsettled = view.log.settled_tip().map_or(0, |tip| tip.end());
    if let Some(gap) = view.log.gaps.values().flatten().next().filter(|gap| gap.blocks.start < unsettled) {
        return Some(gap.to_string());
    }
    if let Some((blocks, loss)) = view.losses_in(Span::new(0, unsettled)).next() {
        return Some(format!("blocks {} to {} cannot be read: {loss}", blocks.start, blocks.last()));
    }
    if !view.nodes.can_commit() {
        return Some("the stores that take writes are all in one zone".into());
    }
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
    use ledger::{Ledger, LocalLedger, NodeInfo, Roles, Standstills};
    use std::time::Instant;

    #[test]
    fn a_w_that_stands_for_no_known_reason_is_stalled_after_ten_seconds_behind_a_checkpoint() {
        let node = |name: &str| NodeInfo { name: name.into(), address: String::new(), zone: None, roles: Roles::ALL };
        let mut view = (*LocalLedger::new(node("a")).join(node("b")).view()).clone();
        let (standstills, began) = (Standstills::default(), Instant::now());
        let stalled = |view: &State, seconds| {
            stall(view, &[], None, standstills.note(view, began + Duration::from_secs(seconds)))
        };
        assert_eq!(stalled(&view, 0), None);
        view.log.checkpoints.insert(63, Checkpoint { height: 63, hash: B256::ZERO, signature: Default::default() });
        assert_eq!([stalled(&view, 100), stalled(&view, 109)], [None, None]);
        assert_eq!(
            stalled(&view, 110).unwrap(),
            "W waits for block 0: it is not stored, and no worker has taken the tip"
        );
    }
}

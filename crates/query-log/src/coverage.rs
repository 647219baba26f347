//! Which entries the pieces may lack.
//!
//! Every entry is in two spools. So none is missing unless two spools lapse in the same round, where a spool lapses from
//! its last collection until it is collected intact: for good if it lost something meanwhile, or its node was removed.

use crate::Loss;
use crate::replicate::WRITE_TIMEOUT;
use jiff::Timestamp;
use ledger::NodeName;
use ledger::query_log::{Lapse, Position, Spool, Spools};
use std::collections::BTreeMap;

/// The end of a lapse whose spool may yet be collected.
const OPEN: u64 = u64::MAX;

/// What a collection made of one spool.
pub(crate) enum Finding {
    Collected { end: Position, is_intact: bool },
    Silent,
    Removed,
}

/// The state after a collection that ran from `started` until `now`.
pub(crate) fn advance(
    before: &Spools,
    findings: Vec<(NodeName, Finding)>,
    started: Timestamp,
    now: Timestamp,
) -> Spools {
    let (round, began) = (before.round + 1, before.began.or(Some(now)));
    let mut after = Spools { round, began, by_node: BTreeMap::new(), lapses: before.lapses.clone() };
    for (node, finding) in findings {
        let new = Spool { position: None, round: before.round, time: None };
        let earlier = before.by_node.get(&node).cloned().unwrap_or(new);
        if matches!(finding, Finding::Removed | Finding::Collected { is_intact: false, .. }) {
            after.lapses.push(lapse(&node, &earlier, round, now));
        }
        let spool = match finding {
            // An entry's time is taken before it is written.
            Finding::Collected { end, .. } => Spool { position: Some(end), round, time: Some(started - WRITE_TIMEOUT) },
            Finding::Silent => earlier,
            Finding::Removed => continue,
        };
        after.by_node.insert(node, spool);
    }
    let all = lapses(&after, now);
    after.lapses.retain(|lapse| all.iter().any(|other| coincide(lapse, other)));
    after
}

/// Whether more than the rounds and times differ. An idle cluster commits nothing.
pub(crate) fn differs(before: &Spools, after: &Spools) -> bool {
    let positions = |spools: &Spools| {
        Vec::from_iter(spools.by_node.iter().map(|(node, spool)| (node.clone(), spool.position.clone())))
    };
    before.lapses != after.lapses || positions(before) != positions(after)
}

pub(crate) fn losses(spools: &Spools, now: Timestamp) -> Vec<Loss> {
    let all = lapses(spools, now);
    let loss = |lapse: &Lapse| {
        let others = || all.iter().filter(|other| coincide(lapse, other));
        let since = lapse.since.max(others().map(|other| other.since).min()?);
        let until = lapse.until.min(others().map(|other| other.until).max()?);
        let error = match lapse.rounds.end {
            OPEN => "the node does not answer, and another node's copy is missing too",
            _ => "the node lost its disk or power or was removed, and another node's copy is missing too",
        };
        // Two collectors' clocks may disagree.
        let (since, until) = (since.min(Some(until)), until.max(since.unwrap_or(until)));
        Some(Loss { since, until, node: Some(lapse.node.clone()), error: error.into() })
    };
    all.iter().filter_map(loss).collect()
}

fn lapses(spools: &Spools, now: Timestamp) -> Vec<Lapse> {
    let silent = spools.by_node.iter().filter(|(_, spool)| spool.round < spools.round);
    silent.map(|(node, spool)| lapse(node, spool, OPEN, now)).chain(spools.lapses.iter().cloned()).collect()
}

fn lapse(node: &NodeName, spool: &Spool, end: u64, until: Timestamp) -> Lapse {
    Lapse { node: node.clone(), rounds: spool.round..end, since: spool.time, until }
}

fn coincide(a: &Lapse, b: &Lapse) -> bool {
    a.node != b.node && a.rounds.start < b.rounds.end && b.rounds.start < a.rounds.end
}

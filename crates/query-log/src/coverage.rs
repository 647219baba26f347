//! Which entries the pieces may lack.
//!
//! Every entry is in two spools at least. So none is missing unless two spools lapse in the same round, where a spool lapses from
//! its last collection until it is collected intact: for good if it lost something meanwhile, or its node was removed.
//! A node that restarts on an image taken since its last collection looks intact. So a restart counts as the second lapse
//! of a spool whose own begins in the same round. A later restart does not, since a spool that a round has found silent is
//! given no entries until it is collected again.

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
    Collected { end: Position, is_intact: bool, process: u64 },
    Silent,
    Removed,
}

/// The state after a collection that ran from `started` until `now`, with every lapse and restart that it found.
pub(crate) fn advance(
    before: &Spools,
    findings: Vec<(NodeName, Finding)>,
    started: Timestamp,
    now: Timestamp,
) -> Spools {
    let (round, began) = (before.round + 1, before.began.or(Some(now)));
    let mut after = Spools { round, began, by_node: BTreeMap::new(), ..before.clone() };
    for (node, finding) in findings {
        let new = Spool { position: None, round: before.round, time: None, process: 0 };
        let earlier = before.by_node.get(&node).cloned().unwrap_or(new);
        if matches!(finding, Finding::Removed | Finding::Collected { is_intact: false, .. }) {
            after.lapses.push(lapse(&node, &earlier, round, now));
        } else if matches!(finding, Finding::Collected { process, .. } if process != earlier.process)
            && earlier.position.is_some()
        {
            after.restarts.push(lapse(&node, &earlier, round, now));
        }
        let spool = match finding {
            // An entry's time is taken before it is written.
            Finding::Collected { end, process, .. } => {
                Spool { position: Some(end), round, time: Some(started - WRITE_TIMEOUT), process }
            }
            Finding::Silent => earlier,
            Finding::Removed => continue,
        };
        after.by_node.insert(node, spool);
    }
    after
}

/// Forgets the lapses and restarts that cannot have lost an entry.
pub(crate) fn prune(mut after: Spools, now: Timestamp) -> Spools {
    let all = lapses(&after, now);
    after.restarts.retain(|restart| all.iter().any(|lapse| begins_during(lapse, restart)));
    after.lapses.retain(|lapse| partners(lapse, &all, &after.restarts).next().is_some());
    after
}

/// Counts the lapses and restarts of the round that `found` ends in the next one too, since entries that they left with
/// one copy still have no second.
pub(crate) fn carry_over(found: &Spools, after: &mut Spools) {
    let (ended, next) = (found.round - 1, found.round..found.round + 1);
    let again = |lapse: &Lapse| Lapse { rounds: next.clone(), ..lapse.clone() };
    after.lapses.extend(found.lapses.iter().filter(|lapse| lapse.rounds.start == ended).map(again));
    after.restarts.extend(found.restarts.iter().filter(|restart| restart.rounds.contains(&ended)).map(again));
}

/// Whether a node waits for `after` to be committed, to take entries or to be ready.
pub(crate) fn admits(before: &Spools, after: &Spools) -> bool {
    after.by_node.iter().filter(|(node, _)| !is_silent(after, node)).any(|(node, spool)| {
        is_silent(before, node) || before.by_node.get(node).is_none_or(|earlier| earlier.position != spool.position)
    })
}

/// Whether `after` must be committed. An idle cluster commits nothing, but for the rounds in which a lapse begins or ends:
/// they decide which restarts count against it.
///
/// A silent node that is not among those `down` is left to take entries if nothing else has changed.
pub(crate) fn differs(before: &Spools, after: &Spools, down: &[NodeName]) -> bool {
    let has_turned = |node: &NodeName| match (is_silent(before, node), is_silent(after, node)) {
        (false, true) => down.contains(node),
        (true, false) => true,
        _ => false,
    };
    let positions = |spools: &Spools| {
        Vec::from_iter(spools.by_node.iter().map(|(node, spool)| (node.clone(), spool.position.clone(), spool.process)))
    };
    after.by_node.keys().any(has_turned)
        || before.lapses != after.lapses
        || before.restarts != after.restarts
        || positions(before) != positions(after)
}

pub(crate) fn losses(spools: &Spools, now: Timestamp) -> Vec<Loss> {
    let all = lapses(spools, now);
    let loss = |lapse: &Lapse| {
        let others = || partners(lapse, &all, &spools.restarts);
        let since = lapse.since.max(others().map(|other| other.since).min()?);
        let until = lapse.until.min(others().map(|other| other.until).max()?);
        let error = match lapse.rounds.end {
            OPEN => "the node does not answer, and another node's copy is missing too",
            _ => "the node lost its disk or part of it, or was removed, and another node's copy is missing too",
        };
        // Two collectors' clocks may disagree.
        let (since, until) = (since.min(Some(until)), until.max(since.unwrap_or(until)));
        Some(Loss { since, until, node: Some(lapse.node.clone()), error: error.into() })
    };
    all.iter().filter_map(loss).collect()
}

pub(crate) fn is_silent(spools: &Spools, node: &NodeName) -> bool {
    spools.by_node.get(node).is_some_and(|spool| spool.round < spools.round)
}

fn lapses(spools: &Spools, now: Timestamp) -> Vec<Lapse> {
    let silent = spools.by_node.iter().filter(|(node, _)| is_silent(spools, node));
    silent.map(|(node, spool)| lapse(node, spool, OPEN, now)).chain(spools.lapses.iter().cloned()).collect()
}

fn lapse(node: &NodeName, spool: &Spool, end: u64, until: Timestamp) -> Lapse {
    Lapse { node: node.clone(), rounds: spool.round..end, since: spool.time, until }
}

/// The lapses and restarts of other spools, with which `lapse` may have lost both copies of an entry.
fn partners<'a>(lapse: &'a Lapse, all: &'a [Lapse], restarts: &'a [Lapse]) -> impl Iterator<Item = &'a Lapse> {
    let restarts = restarts.iter().filter(move |restart| begins_during(lapse, restart));
    all.iter().filter(move |other| coincide(lapse, other)).chain(restarts)
}

fn begins_during(lapse: &Lapse, restart: &Lapse) -> bool {
    lapse.node != restart.node && restart.rounds.contains(&lapse.rounds.start)
}

fn coincide(a: &Lapse, b: &Lapse) -> bool {
    a.node != b.node && a.rounds.start < b.rounds.end && b.rounds.start < a.rounds.end
}

//! Which entries the pieces may lack.
//!
//! Every entry is in two spools at least. So none is missing unless two spools lapse in the same round, where a spool lapses from
//! its last collection until it is collected intact: for good if it lost something meanwhile, or its node was removed.
//! A node that restarts on an image taken since its last collection looks intact, so a restart counts as a second lapse.
//!
//! A spool that a round has found silent is given no entries until it is collected again, and the round after that one
//! saves the other copies of all that it has. So faults that begin later [share] no entry with it.

use crate::Loss;
use crate::replicate::WRITE_TIMEOUT;
use jiff::Timestamp;
use ledger::NodeName;
use ledger::query_log::{Lapse, Position, Spool, Spools};
use std::collections::BTreeMap;
use std::ops::Range;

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
///
/// A lapse that is on record counts with all that coincide with it: 0.3.0 gave entries to silent spools too.
pub(crate) fn prune(before: &Spools, mut after: Spools, now: Timestamp) -> Spools {
    let (all, restarts) = (lapses(&after, now), after.restarts.clone());
    let may_share = |new: &Lapse, other: &Lapse| {
        let is_near = overlap(&share(new, &before.restarts), &share(other, &before.restarts));
        coincide(new, other) && (is_near || before.lapses.contains(other))
    };
    after
        .lapses
        .retain(|it| before.lapses.contains(it) || all.iter().chain(&restarts).any(|other| may_share(it, other)));
    after.restarts.retain(|it| before.restarts.contains(it) || all.iter().any(|other| may_share(it, other)));

    let (all, restarts) = (lapses(&after, now), after.restarts.clone());
    after.lapses.retain(|lapse| partners(lapse, &all, &restarts).next().is_some());
    let all = lapses(&after, now);
    after.restarts.retain(|it| all.iter().any(|lapse| counts_against(it, lapse, &restarts) || prolongs(it, lapse)));
    after
}

/// Counts the lapses and restarts of the round that `found` ends in the next one too, since entries that they left with
/// one copy still have no second. A silent spool may yet give its copy back, so it is put down as a restart.
pub(crate) fn carry_over(found: &Spools, after: &mut Spools, now: Timestamp) {
    let (ended, next) = (found.round - 1, found.round..found.round + 1);
    let again = |lapse: &Lapse| Lapse { rounds: next.clone(), ..lapse.clone() };
    let is_recent = |lapse: &Lapse| share(lapse, &found.restarts).contains(&ended);
    after.lapses.extend(found.lapses.iter().filter(|lapse| is_recent(lapse)).map(again));
    let silences = Vec::from_iter(silences(found, now).filter(is_recent));
    let is_renewed = |restart: &Lapse| silences.iter().any(|silence| prolongs(restart, silence));
    after.restarts.retain(|restart| !is_renewed(restart));
    after.restarts.extend(found.restarts.iter().filter(|it| it.rounds.contains(&ended) && !is_renewed(it)).map(again));
    after.restarts.extend(silences.into_iter().map(|it| Lapse { rounds: it.rounds.start..next.end, ..it }));
}

/// The silent spools, if the last round was the first to miss any of them.
pub(crate) fn silent_if_any_is_new(spools: &Spools) -> Vec<NodeName> {
    let has_new = spools.by_node.values().any(|spool| spool.round + 1 == spools.round);
    spools.by_node.keys().filter(|node| has_new && is_silent(spools, node)).cloned().collect()
}

/// Whether a node waits for `after` to be committed, to take entries or to be ready.
pub(crate) fn admits(before: &Spools, after: &Spools) -> bool {
    after.by_node.iter().filter(|(node, _)| !is_silent(after, node)).any(|(node, spool)| {
        is_silent(before, node) || before.by_node.get(node).is_none_or(|earlier| earlier.position != spool.position)
    })
}

/// Whether `after` must be committed. An idle cluster commits nothing, but for the rounds in which a lapse begins or ends,
/// and those that it may [share]: they decide which faults count with it.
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
        || silences(before, Timestamp::MAX).any(|silence| share(&silence, &before.restarts).contains(&before.round))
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
    silences(spools, now).chain(spools.lapses.iter().cloned()).collect()
}

fn silences(spools: &Spools, now: Timestamp) -> impl Iterator<Item = Lapse> {
    let silent = spools.by_node.iter().filter(|(node, _)| is_silent(spools, node));
    silent.map(move |(node, spool)| lapse(node, spool, OPEN, now))
}

fn lapse(node: &NodeName, spool: &Spool, end: u64, until: Timestamp) -> Lapse {
    Lapse { node: node.clone(), rounds: spool.round..end, since: spool.time, until }
}

/// The lapses and restarts of other spools, with which `lapse` may have lost both copies of an entry.
fn partners<'a>(lapse: &'a Lapse, all: &'a [Lapse], restarts: &'a [Lapse]) -> impl Iterator<Item = &'a Lapse> {
    let restarts = restarts.iter().filter(move |restart| counts_against(restart, lapse, restarts));
    all.iter().filter(move |other| coincide(lapse, other)).chain(restarts)
}

/// The rounds in which another spool may have the only other copy of an entry that `lapse` lost.
fn share(lapse: &Lapse, restarts: &[Lapse]) -> Range<u64> {
    let Range { start, end } = lapse.rounds;
    let carried = restarts.iter().filter(|restart| prolongs(restart, lapse)).map(|restart| restart.rounds.end);
    start..end.min(carried.fold(start + 2, u64::max))
}

/// Whether [`carry_over`] has put `lapse` down as this restart.
fn prolongs(restart: &Lapse, lapse: &Lapse) -> bool {
    restart.node == lapse.node && restart.rounds.start == lapse.rounds.start
}

fn counts_against(restart: &Lapse, lapse: &Lapse, restarts: &[Lapse]) -> bool {
    lapse.node != restart.node && overlap(&restart.rounds, &share(lapse, restarts))
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

fn coincide(a: &Lapse, b: &Lapse) -> bool {
    a.node != b.node && overlap(&a.rounds, &b.rounds)
}

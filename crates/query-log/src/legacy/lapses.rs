//! The losses that a ledger of 0.3.0 or 0.4.0 stands for.
//!
//! Every entry was in two spools, so none is missing unless two lapsed in one round. The ledger kept only such lapses.

use crate::Loss;
use jiff::Timestamp;
use ledger::query_log::Lapse;
use ledger::{NodeName, State};

const LAPSED: &str = "the node lost its disk or part of it, or was removed, and another node's copy is missing too";
const UNMOVED: &str = "its spool of the earlier version has not come whole, and another node's copy is missing too";

/// The upgrade `began` then. A spool that is not `intact` lapses from its last collection.
pub(super) fn losses(view: &State, began: Timestamp, is_intact: impl Fn(&NodeName) -> bool) -> Vec<Loss> {
    let spools = &view.query_log.spools;
    if spools.by_node.is_empty() {
        return Vec::new();
    }
    let unmoved = spools.by_node.iter().filter(|(node, spool)| spool.position.is_some() && !is_intact(node));
    let unmoved = unmoved.map(|(node, spool)| Lapse {
        node: node.clone(),
        // A spool that a round had missed was given no entries, and the next round saved the other copies of its own.
        rounds: spool.round..spool.round + 2,
        since: spool.time,
        until: began,
    });
    let lapses =
        Vec::from_iter(spools.lapses.iter().map(|it| (it.clone(), LAPSED)).chain(unmoved.map(|it| (it, UNMOVED))));
    let loss = |(lapse, error): &(Lapse, &str)| {
        let coincides = |other: &&Lapse| {
            other.node != lapse.node && other.rounds.start < lapse.rounds.end && lapse.rounds.start < other.rounds.end
        };
        let others = || lapses.iter().map(|(other, _)| other).chain(&spools.restarts).filter(coincides);
        let since = lapse.since.max(others().map(|other| other.since).min()?);
        let until = lapse.until.min(others().map(|other| other.until).max()?);
        // Two collectors' clocks may disagree.
        let (since, until) = (since.min(Some(until)), until.max(since.unwrap_or(until)));
        Some(Loss { since, until, node: Some(lapse.node.clone()), error: (*error).into() })
    };
    // The cluster that was restored may have gone on answering after `restore` had run.
    let until_began = |loss: Loss| match (view.restored, spools.began) {
        (Some(restored), Some(began)) if loss.until == restored => Loss { until: restored.max(began), ..loss },
        _ => loss,
    };
    lapses.iter().filter_map(loss).chain(view.query_log.inherited.iter().cloned().map(until_began)).collect()
}

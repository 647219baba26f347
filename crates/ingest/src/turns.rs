//! How nodes share out work from their own views alone, so that hundreds of them do not ask the ledger for one task.
//!
//! Turns only save requests. Two nodes that disagree about them are kept apart by leases.

use ledger::{NodeName, State};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

/// Time for one wave of nodes to take a task, and for the next to see that in its view.
const WAVE: Duration = Duration::from_millis(40);

/// The same well-mixed number on every node.
pub(crate) fn scatter(key: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}

/// All of [`State::workers`], in their order for the task named by `key`.
pub(crate) fn line(view: &State, key: u64) -> Vec<&NodeName> {
    let mut line: Vec<&NodeName> = view.workers().collect();
    let first = scatter(key).checked_rem(line.len() as u64).unwrap_or(0);
    line.rotate_left(first as usize);
    line
}

/// How many nodes are ahead of `node` in [`line()`].
pub(crate) fn place(view: &State, node: &NodeName, key: u64) -> usize {
    line(view, key).into_iter().take_while(|&other| other != node).count()
}

/// How long to let those ahead go first. Each wave is twice the size of the one before.
pub(crate) fn wait(place: usize) -> Duration {
    WAVE * (place + 1).ilog2()
}

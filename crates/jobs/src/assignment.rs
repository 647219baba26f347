//! How nodes share out work from their own views alone, so that hundreds of them do not ask the ledger for one task.
//!
//! This only saves requests. Two nodes that disagree about it are kept apart by leases.

use ledger::{NodeName, State};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;
use tokio::time::Instant;

/// Time for one wave of nodes to take a task, and for the next to see that in its view.
const WAVE: Duration = Duration::from_millis(40);

/// The same well-mixed number on every node.
pub fn scatter(key: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}

/// A node's rank for the key `seed`. When a node comes or goes, the others keep their order.
pub fn rendezvous_hash(seed: u64, node: &NodeName) -> u64 {
    let hash = blake3::Hasher::new().update(&seed.to_le_bytes()).update(node.as_str().as_bytes()).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// All of [`State::workers`], in their order for the task named by `key`.
pub fn worker_order(view: &State, key: u64) -> Vec<&NodeName> {
    in_order(view.workers(), key)
}

/// The same for any `nodes`.
pub fn in_order<'a>(nodes: impl Iterator<Item = &'a NodeName>, key: u64) -> Vec<&'a NodeName> {
    let mut order: Vec<&NodeName> = nodes.collect();
    let first = scatter(key).checked_rem(order.len() as u64).unwrap_or(0);
    order.rotate_left(first as usize);
    order
}

/// How many nodes are ahead of `node` in [`worker_order`].
pub fn place(view: &State, node: &NodeName, key: u64) -> usize {
    worker_order(view, key).into_iter().take_while(|&other| other != node).count()
}

/// How long a node at `place` lets those ahead go first. Each wave is twice the size of the one before.
pub fn head_start(place: usize) -> Duration {
    WAVE * (place + 1).ilog2()
}

/// Whether `node` should do a job that has made no progress for `stall`, going by its own clock.
///
/// The first in `order` owns the job and always should. After each `patience` of stall the next one joins it in place of
/// the last, round and round. So whoever can do the job gets to it, and one that nobody can do occupies only two nodes.
pub fn falls_to(node: &NodeName, order: &[&NodeName], stall: Duration, patience: Duration) -> bool {
    let nth = (stall.as_millis() / patience.as_millis()) as usize;
    order.first().is_some_and(|owner| *owner == node || order[nth % order.len()] == node)
}

/// For how long each of some queues `Q` has had the same job `J` at its head.
///
/// The age of a job would not do, since a healthy node may have hours of work before it.
pub struct Stalls<Q, J>(BTreeMap<Q, (J, Instant)>);

impl<Q, J> Default for Stalls<Q, J> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Q: Ord, J: PartialEq> Stalls<Q, J> {
    /// Notes the first of `jobs` in each queue, and forgets the queues that have none.
    pub fn observe(&mut self, jobs: impl IntoIterator<Item = (Q, J)>, now: Instant) {
        let mut before = std::mem::take(&mut self.0);
        for (queue, job) in jobs {
            let unchanged = before.remove(&queue).filter(|(head, _)| *head == job);
            self.0.entry(queue).or_insert(unchanged.unwrap_or((job, now)));
        }
    }

    pub fn of(&self, queue: &Q, now: Instant) -> Duration {
        self.0.get(queue).map_or(Duration::ZERO, |(_, since)| now - *since)
    }
}

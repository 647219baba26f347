//! How nodes share out work from their own views alone, so that hundreds of them do not ask the ledger for one task.
//!
//! This only saves requests. Two nodes that disagree about it are kept apart by leases.

use ledger::{NodeName, State, Task};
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

/// The [`State::workers`] of one view. Those that rest come last in every line, unless all do.
pub struct Workers<'a> {
    fit: Vec<&'a NodeName>,
    resting: Vec<&'a NodeName>,
}

impl<'a> Workers<'a> {
    pub fn of(view: &'a State) -> Self {
        let rests = Vec::from_iter(view.leases.iter().filter(|it| it.task == Task::Rest).map(|it| &it.holder));
        let (resting, fit): (Vec<_>, Vec<_>) = view.workers().partition(|worker| rests.contains(worker));
        if fit.is_empty() { Self { fit: resting, resting: fit } } else { Self { fit, resting } }
    }

    pub fn rests(&self, node: &NodeName) -> bool {
        self.resting.contains(&node)
    }

    /// Those that do not rest, in the same order on every node.
    pub fn fit(&self) -> &[&'a NodeName] {
        &self.fit
    }

    /// One of those for each number, in turn.
    pub fn nth(&self, number: u64) -> Option<&'a NodeName> {
        number.checked_rem(self.fit.len() as u64).map(|nth| self.fit[nth as usize])
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &'a NodeName> {
        self.fit.iter().chain(&self.resting).copied()
    }

    /// All of them, in their order for the task named by `key`.
    pub fn line(&self, key: impl Hash + Copy) -> Vec<&'a NodeName> {
        [&self.fit, &self.resting].map(|some| in_order(some.iter().copied(), key)).concat()
    }

    /// The worker whose turn it is at a job of `owner`'s, by the rule of [`falls_to`]. None until the first `patience` is over.
    pub fn stand_in(
        &self,
        owner: &NodeName,
        key: impl Hash + Copy,
        stall: Duration,
        patience: Duration,
    ) -> Option<&'a NodeName> {
        let turn = turn(stall, patience).checked_sub(1)?;
        let others = Vec::from_iter(self.line(key).into_iter().filter(|other| *other != owner));
        others.get(turn % (others.len() + 1)).copied()
    }

    /// Whether `node` is the `owner` or its [stand-in](Self::stand_in).
    pub fn falls_to(
        &self,
        node: &NodeName,
        owner: &NodeName,
        key: impl Hash + Copy,
        stall: Duration,
        patience: Duration,
    ) -> bool {
        node == owner || self.stand_in(owner, key, stall, patience) == Some(node)
    }
}

/// See [`Workers::line`].
pub fn worker_order(view: &State, key: impl Hash + Copy) -> Vec<&NodeName> {
    Workers::of(view).line(key)
}

/// Any `nodes`, in their order for the task named by `key`.
pub fn in_order<'a>(nodes: impl Iterator<Item = &'a NodeName>, key: impl Hash + Copy) -> Vec<&'a NodeName> {
    let mut order: Vec<&NodeName> = nodes.collect();
    let first = scatter(key).checked_rem(order.len() as u64).unwrap_or(0);
    order.rotate_left(first as usize);
    order
}

/// How many nodes are ahead of `node` in [`worker_order`].
pub fn place(view: &State, node: &NodeName, key: impl Hash + Copy) -> usize {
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
    order.first().is_some_and(|owner| *owner == node || order[turn(stall, patience) % order.len()] == node)
}

fn turn(stall: Duration, patience: Duration) -> usize {
    (stall.as_millis() / patience.as_millis()) as usize
}

/// The stall as it counts if each turn is longer than the last by `patience`. That is for jobs which are prepared with no lease.
///
/// A worker goes on with one after its turn, so behind a rate limit each one that joins slows all the others.
pub fn in_growing_turns(stall: Duration, patience: Duration) -> Duration {
    patience * (((8 * turn(stall, patience) + 1).isqrt() - 1) / 2) as u32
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

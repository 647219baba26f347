//! Idle connections. Each serves only the runtime that opened it, since that runtime's threads watch its socket.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::runtime::{self, Handle};
use tokio::time::{Instant, sleep};

/// Idle connections kept for each peer and runtime: enough for the reads of a few queries at once.
const IDLE_PER_PEER: usize = 32;

/// More are kept while a runtime has fewer than this in all. A busy node of a small cluster has hundreds of calls under
/// way to each peer, and would otherwise pay for a handshake with most.
const IDLE_IN_ALL: usize = 2048;

/// A connection is closed once it has been idle for this long, or for up to half as long again.
const IDLE_TIME: Duration = Duration::from_secs(60);

/// The most recently used last, so that those which a burst left behind grow old.
type Stack<C> = Vec<(Instant, C)>;

pub(crate) struct Pool<C>(Mutex<HashMap<runtime::Id, HashMap<String, Stack<C>>>>);

impl<C: Send + 'static> Pool<C> {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::default()))
    }

    pub fn take(&self, address: &str) -> Option<C> {
        Some(self.0.lock().get_mut(&Handle::current().id())?.get_mut(address)?.pop()?.1)
    }

    pub fn keep(self: &Arc<Self>, address: &str, connection: C) {
        let (mut runtimes, runtime) = (self.0.lock(), Handle::current().id());
        let peers = runtimes.entry(runtime).or_insert_with(|| {
            tokio::spawn(Self::expire(Arc::downgrade(self), runtime));
            HashMap::new()
        });
        let has_few = peers.get(address).is_none_or(|idle| idle.len() < IDLE_PER_PEER);
        if has_few || peers.values().map(Vec::len).sum::<usize>() < IDLE_IN_ALL {
            peers.entry(address.to_owned()).or_default().push((Instant::now(), connection));
        }
    }

    /// Closes the longest idle, of any runtime, until `most` are left or each runtime has one.
    pub fn trim(&self, address: &str, most: usize) {
        let (mut closed, mut runtimes) = (Vec::new(), self.0.lock());
        let mut stacks = Vec::from_iter(runtimes.values_mut().filter_map(|peers| peers.get_mut(address)));
        for _ in most..stacks.iter().map(|idle| idle.len()).sum() {
            let Some(idle) = stacks.iter_mut().filter(|idle| idle.len() > 1).min_by_key(|idle| idle[0].0) else {
                break;
            };
            closed.push(idle.remove(0));
        }
    }

    pub fn forget(&self, address: &str) {
        let closed: Vec<_> = self.0.lock().values_mut().filter_map(|peers| peers.remove(address)).collect();
        drop(closed);
    }

    async fn expire(pool: Weak<Self>, runtime: runtime::Id) {
        loop {
            sleep(IDLE_TIME / 2).await;
            let Some(pool) = pool.upgrade() else { return };
            let mut closed = Vec::new();
            pool.0.lock().entry(runtime).or_default().retain(|_, idle| {
                closed.extend(idle.extract_if(.., |(since, _)| since.elapsed() >= IDLE_TIME));
                !idle.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_peer_may_use_the_whole_pool_and_another_still_keeps_its_own() {
        let (pool, open) = (Pool::new(), Arc::new(()));
        for peer in ["busy", "other"] {
            (0..2 * IDLE_IN_ALL).for_each(|_| pool.keep(peer, open.clone()));
        }
        assert_eq!(Arc::strong_count(&open), 1 + IDLE_IN_ALL + IDLE_PER_PEER);
    }

    #[tokio::test(start_paused = true)]
    async fn what_a_burst_leaves_behind_is_closed_while_one_stays_in_use() {
        let (pool, open) = (Pool::new(), Arc::new(()));
        (0..5).for_each(|_| pool.keep("peer", open.clone()));
        for _ in 0..100 {
            let connection = pool.take("peer").unwrap();
            pool.keep("peer", connection);
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(Arc::strong_count(&open), 2);
        sleep(2 * IDLE_TIME).await;
        assert_eq!(Arc::strong_count(&open), 1);
    }
}

//! A bound on the calls under way, since each takes an open file at both of its ends.
//!
//! Peers have equal shares, so one that hangs delays no call to another, and a node is called about as much as it may
//! call. Each kind of call also has one place of its own at each peer, so none waits for the end of another kind.

use crate::{PULSE_INTERVAL, Pulse};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

pub(crate) struct Shares {
    connections: u32,
    peers: Mutex<HashMap<String, Arc<Share>>>,
}

struct Share {
    /// It has `connections` permits, and a call takes one for each peer.
    common: Arc<Semaphore>,
    by_kind: Mutex<HashMap<&'static str, Arc<Semaphore>>>,
    last_reply: Mutex<Option<Instant>>,
}

/// Held while a call is under way.
pub(crate) struct Place {
    _permit: OwnedSemaphorePermit,
    /// Whose common place it is, if it is one.
    share: Option<Arc<Share>>,
}

impl Place {
    pub fn answered(self) {
        if let Some(share) = &self.share {
            *share.last_reply.lock() = Some(Instant::now());
        }
    }
}

impl Shares {
    pub fn new(connections: u32) -> Self {
        Self { connections: connections.max(1), peers: Mutex::default() }
    }

    /// While it waits, `pulse` beats with the replies to those ahead of it.
    pub async fn take(&self, address: &str, kind: &'static str, pulse: &Pulse) -> Place {
        let (share, permits) = self.of(address);
        let own = share.by_kind.lock().entry(kind).or_insert_with(|| Arc::new(Semaphore::new(1))).clone();
        let beat = async {
            loop {
                sleep(PULSE_INTERVAL).await;
                share.last_reply.lock().iter().for_each(|&time| pulse.beat(time));
            }
        };
        let (permit, is_common) = tokio::select! {
            biased;
            permit = share.common.clone().acquire_many_owned(permits) => (permit, true),
            permit = own.acquire_owned() => (permit, false),
            never = beat => never,
        };
        Place { _permit: permit.expect("it is never closed"), share: is_common.then_some(share) }
    }

    /// How many more calls to `address` would not wait.
    pub fn free(&self, address: &str) -> usize {
        let (share, permits) = self.of(address);
        share.common.available_permits() / permits as usize
    }

    /// With the permits that a call takes.
    fn of(&self, address: &str) -> (Arc<Share>, u32) {
        let mut peers = self.peers.lock();
        let share = peers.get(address).cloned().unwrap_or_else(|| {
            let common = Arc::new(Semaphore::new(self.connections as usize));
            let share = Arc::new(Share { common, by_kind: Mutex::default(), last_reply: Mutex::default() });
            peers.insert(address.to_owned(), share.clone());
            share
        });
        (share, self.connections.min(peers.len() as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::time::Duration;

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_hangs_keeps_only_its_share_and_no_kind_waits_for_another() {
        let (shares, pulse) = (Shares::new(8), Pulse::default());
        let all = |peer, kind| Vec::from_iter(std::iter::from_fn(|| shares.take(peer, kind, &pulse).now_or_never()));
        assert_eq!([shares.free("hung"), shares.free("well")], [8, 4]);
        let held = [all("hung", "read"), all("hung", "probe"), all("well", "read")];
        assert_eq!(held.each_ref().map(Vec::len), [5, 1, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_waits_is_silent_only_if_those_ahead_get_no_reply() {
        let (shares, pulse, second) = (Shares::new(1), Pulse::default(), Duration::from_secs(1));
        let take = || Box::pin(shares.take("peer", "read", &pulse));
        let (common, _own, mut next, mut last) = (take().await, take().await, take(), take());
        tokio::time::timeout(second, futures::future::select(&mut next, &mut last)).await.err().unwrap();
        assert!(pulse.silence() >= second);
        common.answered();
        tokio::time::timeout(2 * PULSE_INTERVAL, &mut last).await.err().unwrap();
        assert!(pulse.silence() < second / 2);
    }
}

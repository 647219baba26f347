//! The other nodes that this one finds slow. Callers raise a doubt, and consensus examines it.

use crate::NodeName;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use tokio::sync::Notify;

#[derive(Debug, Default)]
pub struct SlowPeers {
    doubts: Mutex<BTreeMap<NodeName, Doubt>>,
    raised: Notify,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Doubt {
    New,
    Examined,
    Confirmed,
    OneOfMany,
}

impl SlowPeers {
    /// Whether work that another node can do should go there instead.
    pub fn includes(&self, peer: &NodeName) -> bool {
        self.doubts.lock().get(peer) == Some(&Doubt::Confirmed)
    }

    /// Notes that `peer` was late with a call.
    pub fn doubt(&self, peer: &NodeName) {
        if *self.doubts.lock().entry(peer.clone()).or_insert(Doubt::New) == Doubt::New {
            self.raised.notify_one();
        }
    }

    /// Waits for doubts. None is given again until it has been [cleared](Self::clear).
    pub async fn newly_doubted(&self) -> Vec<NodeName> {
        self.raised.notified().await;
        let mut peers = Vec::new();
        for (peer, doubt) in self.doubts.lock().iter_mut().filter(|(_, doubt)| **doubt == Doubt::New) {
            *doubt = Doubt::Examined;
            peers.push(peer.clone());
        }
        peers
    }

    /// A zone and a few more may count as slow, but never most `nodes`. If those seem so, this node or every machine is the cause.
    pub fn confirm(&self, peer: &NodeName, nodes: usize) {
        let mut doubts = self.doubts.lock();
        doubts.insert(peer.clone(), Doubt::Confirmed);
        let late =
            Vec::from_iter(doubts.values_mut().filter(|doubt| matches!(doubt, Doubt::Confirmed | Doubt::OneOfMany)));
        let verdict = if late.len() <= nodes.div_ceil(3).max(nodes.saturating_sub(1) / 2) {
            Doubt::Confirmed
        } else {
            Doubt::OneOfMany
        };
        late.into_iter().for_each(|doubt| *doubt = verdict);
    }

    pub fn clear(&self, peer: &NodeName) {
        self.doubts.lock().remove(peer);
    }
}

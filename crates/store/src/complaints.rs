//! Telling the leader of the stores that hold this node's writes up, for as long as they fail a test write.

use crate::calls::Probe;
use crate::node::Local;
use crate::{Chore, blocking};
use futures::future::join_all;
use ledger::NodeName;
use net::Pulse;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A test write carries this much, since a link may pass short messages and lose full packets.
const PROBE_BYTES: usize = 128 << 10;

impl Local {
    pub fn complain_of(&self, store: &NodeName) {
        if self.ledger.vitals().set_complaint(store, true) {
            tracing::warn!(%store, "a write is held up by this store");
        }
    }

    /// Withdraws each complaint once its store is well, or is listed as down.
    pub async fn review_complaints(&self) {
        let vitals = self.ledger.vitals();
        loop {
            self.config.rounds.begin(Chore::Complaints);
            // Each stands for a whole interval, so that the leader hears of it.
            let stores = vitals.complaints();
            sleep(PROBE_INTERVAL).await;
            let review = async |store: NodeName| {
                if timeout(PROBE_TIMEOUT, self.is_cleared(&store)).await == Ok(true) {
                    vitals.set_complaint(&store, false);
                }
            };
            join_all(stores.into_iter().map(review)).await;
        }
    }

    async fn is_cleared(&self, store: &NodeName) -> bool {
        let address = self.ledger.view().nodes.get(store).filter(|node| node.health.up).map(|node| node.info.callee());
        match address {
            None => true,
            Some(_) if store == self.name() => self.probe_here().await,
            Some(address) => {
                let body = [vec![0; PROBE_BYTES].into()];
                self.peers.upload(&address, &Probe, &body, &Pulse::default(), PROBE_TIMEOUT).await == Ok(true)
            }
        }
    }

    /// Whether this node's disk takes a test write in good time. A disk that hangs holds only one thread.
    pub async fn probe_here(&self) -> bool {
        let Ok(disk) = self.disk().await.cloned() else { return false };
        let Ok(turn) = timeout(PROBE_TIMEOUT, self.probing.clone().lock_owned()).await else { return false };
        blocking(move || {
            let _turn = turn;
            disk.health.admit(0).is_ok() && disk.health.passes_probe()
        })
        .await
    }
}

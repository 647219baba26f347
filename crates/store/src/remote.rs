//! Has another node do a piece of work, and finds another way if that node fails or is slow.

use crate::Hedges;
use futures::FutureExt;
use ledger::{Ledger, Node, NodeName, State, View};
use net::Pulse;
use std::{sync::Arc, time::Duration};

/// How long a node may take over one call, even if it shows that it is working.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// An error in a call's reply.
pub trait RemoteError: std::fmt::Display {
    /// Whether doing the work another way would give the same.
    fn is_final(&self) -> bool;
}

#[derive(Debug, thiserror::Error)]
#[error("this node's view of the ledger is behind")]
pub struct Behind;

/// How long a node may be silent: a scan costs far more than a look-up when it is made away from its files.
#[derive(Clone, Copy)]
pub enum Patience {
    LookUp,
    Scan,
}

#[derive(Clone)]
pub struct Remote {
    pub ledger: Arc<dyn Ledger>,
    peers: net::Peers,
    /// For each [`Patience`].
    hedges: Arc<[Hedges; 2]>,
}

impl Remote {
    /// `silences` has one for each [`Patience`].
    pub fn new(ledger: Arc<dyn Ledger>, peers: net::Peers, silences: [Duration; 2]) -> Self {
        Self { ledger, peers, hedges: Arc::new(silences.map(Hedges::after)) }
    }

    pub fn here(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    /// Gives `node`'s reply, or the result of `otherwise` if that fails or is no other node. Both do the same work.
    ///
    /// If the node is silent for too long, `otherwise` starts, and the first to finish counts.
    pub async fn call_or<C, T, E: RemoteError>(
        &self,
        node: Option<&Node>,
        call: impl FnOnce() -> C,
        patience: Patience,
        otherwise: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E>
    where
        C: net::Call<Reply = Result<T, E>>,
    {
        let Some(node) = node.filter(|node| node.info.name != *self.here()) else { return otherwise.await };
        let pulse = Pulse::default();
        let there = self.call(node, call(), &pulse).map(|reply| reply.ok_or(())).left_future();
        let attempts = vec![there, otherwise.map(Ok).right_future()];
        let first = self.hedges[patience as usize].race(attempts, 1, |_| pulse.silence()).await;
        first.expect("the other way always ends the race").remove(0)
    }

    /// `None` if the work is still to be done.
    async fn call<C, T, E: RemoteError>(&self, node: &Node, call: C, pulse: &Pulse) -> Option<Result<T, E>>
    where
        C: net::Call<Reply = Result<T, E>>,
    {
        let cause = match self.peers.upload(&node.info.address, &call, &[], pulse, CALL_TIMEOUT).await {
            Ok(Err(error)) if !error.is_final() => error.to_string(),
            Ok(answer) => return Some(answer),
            Err(error) => error.to_string(),
        };
        tracing::debug!(node = %node.info.name, call = C::NAME, cause, "a call failed, and its work is done another way");
        None
    }

    /// Waits up to `limit` for this node to learn what a caller's view already had.
    pub async fn view_with(&self, limit: Duration, has: impl Fn(&State) -> bool) -> Result<View, Behind> {
        let caught_up = async {
            let mut view = self.ledger.view();
            while !has(&view) {
                view = self.ledger.view_after(view.revision).await;
            }
            view
        };
        tokio::time::timeout(limit, caught_up).await.map_err(|_| Behind)
    }
}

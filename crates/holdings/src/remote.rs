//! Has another node do a piece of work, and finds another way if that node fails or is slow.

use crate::HoldingsError;
use futures::future::{Either, select};
use ledger::{Ledger, Node, NodeName, State, View};
use net::Pulse;
use std::{pin::pin, sync::Arc, time::Duration};

/// How long a node may take over one call, even if it shows that it is working.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// A node that works on a call says so every 40 ms. After this long without a word, a look-up goes another way as well.
/// Going by elapsed time instead would double the traffic just when a link is full.
pub const BRIEF_SILENCE: Duration = Duration::from_millis(120);

/// The same for a scan, which costs far more when it is made away from the segments.
pub const LONG_SILENCE: Duration = Duration::from_millis(1500);

#[derive(Clone)]
pub struct Remote {
    pub ledger: Arc<dyn Ledger>,
    pub peers: net::Peers,
}

impl Remote {
    pub fn here(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    /// Gives `node`'s reply, or the result of `otherwise` if that fails or is no other node. Both do the same work.
    ///
    /// If the node is silent for longer than `patience`, `otherwise` starts, and the first to finish counts.
    pub async fn call_or<C, T>(
        &self,
        node: Option<&Node>,
        call: impl FnOnce() -> C,
        patience: Duration,
        otherwise: impl Future<Output = Result<T, HoldingsError>>,
    ) -> Result<T, HoldingsError>
    where
        C: net::Call<Reply = Result<T, HoldingsError>>,
    {
        let Some(node) = node.filter(|node| node.info.name != *self.here()) else { return otherwise.await };
        let pulse = Pulse::default();
        let falls_silent = pin!(async {
            while let Some(left) = patience.checked_sub(pulse.silence()) {
                tokio::time::sleep(left).await;
            }
        });
        match select(pin!(self.call(node, call(), &pulse)), falls_silent).await {
            Either::Left((Some(answer), _)) => answer,
            Either::Left((None, _)) => otherwise.await,
            Either::Right(((), reply)) => match select(reply, pin!(otherwise)).await {
                Either::Left((Some(answer), _)) | Either::Right((answer, _)) => answer,
                Either::Left((None, otherwise)) => otherwise.await,
            },
        }
    }

    /// `None` if the work is still to be done.
    async fn call<C, T>(&self, node: &Node, call: C, pulse: &Pulse) -> Option<Result<T, HoldingsError>>
    where
        C: net::Call<Reply = Result<T, HoldingsError>>,
    {
        let cause = match self.peers.upload(&node.info.address, &call, &[], pulse, CALL_TIMEOUT).await {
            Ok(answer @ (Ok(_) | Err(HoldingsError::NotReady(_)))) => return Some(answer),
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        tracing::debug!(node = %node.info.name, call = C::NAME, cause, "a call failed, and its work is done another way");
        None
    }

    /// Waits up to `limit` for this node to learn what a caller's view already had.
    pub async fn view_with(&self, limit: Duration, has: impl Fn(&State) -> bool) -> Result<View, HoldingsError> {
        let caught_up = async {
            let mut view = self.ledger.view();
            while !has(&view) {
                view = self.ledger.view_after(view.revision).await;
            }
            view
        };
        let behind = |_| HoldingsError::Unavailable("this node's view of the ledger is behind".into());
        tokio::time::timeout(limit, caught_up).await.map_err(behind)
    }
}

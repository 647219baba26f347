//! Has another node do a piece of work, and finds another way if that node fails or is slow.

use crate::HoldingsError;
use futures::future::{Either, select};
use ledger::{Ledger, Node, NodeName, State, View};
use net::Pulse;
use std::{pin::pin, sync::Arc, time::Duration};

/// How long a node may take over one call, even if it shows that it is working.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// How long a node may be silent before its work is begun another way as well. One that works on a call says so every
/// 40 ms. Going by elapsed time instead would double the traffic just when a link is full.
#[derive(Clone, Copy)]
pub enum Patience {
    LookUp,
    /// It costs far more when it is made away from the segments.
    Scan,
}

impl Patience {
    fn least(self) -> Duration {
        Duration::from_millis(match self {
            Patience::LookUp => 120,
            Patience::Scan => 1500,
        })
    }
}

/// Work that is being done twice.
#[derive(Clone, Default)]
struct Hedges(Arc<()>);

impl Hedges {
    /// Waits out the silence, and counts a hedge until the result is dropped.
    ///
    /// Each one under way lengthens the wait. Around one stalled node they end at once, so it stays short. In an
    /// overloaded cluster all nodes seem silent, and hedging every call would multiply the load.
    async fn begin(&self, least: Duration, silence: impl Fn() -> Duration) -> Self {
        while let Some(left) = (least * Arc::strong_count(&self.0) as u32).checked_sub(silence()) {
            tokio::time::sleep(left.min(least).max(Duration::from_millis(1))).await;
        }
        self.clone()
    }
}

#[derive(Clone)]
pub struct Remote {
    pub ledger: Arc<dyn Ledger>,
    pub peers: net::Peers,
    /// For each [`Patience`].
    hedges: Arc<[Hedges; 2]>,
}

impl Remote {
    pub fn new(ledger: Arc<dyn Ledger>, peers: net::Peers) -> Self {
        Self { ledger, peers, hedges: Arc::default() }
    }

    pub fn here(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    /// Gives `node`'s reply, or the result of `otherwise` if that fails or is no other node. Both do the same work.
    ///
    /// If the node is silent for too long, `otherwise` starts, and the first to finish counts.
    pub async fn call_or<C, T>(
        &self,
        node: Option<&Node>,
        call: impl FnOnce() -> C,
        patience: Patience,
        otherwise: impl Future<Output = Result<T, HoldingsError>>,
    ) -> Result<T, HoldingsError>
    where
        C: net::Call<Reply = Result<T, HoldingsError>>,
    {
        let Some(node) = node.filter(|node| node.info.name != *self.here()) else { return otherwise.await };
        let pulse = Pulse::default();
        let falls_silent = pin!(self.hedges[patience as usize].begin(patience.least(), || pulse.silence()));
        match select(pin!(self.call(node, call(), &pulse)), falls_silent).await {
            Either::Left((Some(answer), _)) => answer,
            Either::Left((None, _)) => otherwise.await,
            Either::Right((_hedge, reply)) => match select(reply, pin!(otherwise)).await {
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

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;

    #[tokio::test(start_paused = true)]
    async fn each_hedge_under_way_makes_the_next_wait_longer() {
        let hedges = Hedges::default();
        let begin = async || {
            let asked = Instant::now();
            (hedges.begin(Duration::from_secs(1), || asked.elapsed()).await, asked.elapsed().as_secs())
        };
        let (first, second) = (begin().await, begin().await);
        assert_eq!([first.1, second.1, begin().await.1], [1, 2, 3]);
        drop((first, second));
        assert_eq!(begin().await.1, 1);
    }
}

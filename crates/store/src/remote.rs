//! Has another node do a piece of work, and finds another way if that node fails or is slow.

use futures::future::{Either, select};
use ledger::{Ledger, Node, NodeName, State, View};
use net::Pulse;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{pin::pin, sync::Arc, time::Duration};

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

/// Work of one kind that is being done twice.
struct Hedges {
    least_silence: Duration,
    under_way: AtomicU32,
}

/// Counts as under way until it is dropped.
struct Hedge<'a>(&'a Hedges);

impl Hedges {
    fn after(least_silence: Duration) -> Self {
        Self { least_silence, under_way: AtomicU32::new(0) }
    }

    /// Waits out the silence.
    ///
    /// Each hedge under way lengthens the wait. Around one stalled node they end at once, so it stays short. In an
    /// overloaded cluster all nodes seem silent, and hedging every call would multiply the load.
    async fn begin(&self, silence: impl Fn() -> Duration) -> Hedge<'_> {
        let least = self.least_silence;
        while let Some(left) = (least * (1 + self.under_way.load(Relaxed))).checked_sub(silence()) {
            tokio::time::sleep(left.min(least).max(Duration::from_millis(1))).await;
        }
        self.under_way.fetch_add(1, Relaxed);
        Hedge(self)
    }
}

impl Drop for Hedge<'_> {
    fn drop(&mut self) {
        self.0.under_way.fetch_sub(1, Relaxed);
    }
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
        let falls_silent = pin!(self.hedges[patience as usize].begin(|| pulse.silence()));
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

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;

    #[tokio::test(start_paused = true)]
    async fn each_hedge_under_way_makes_the_next_wait_longer() {
        let hedges = Hedges::after(Duration::from_secs(1));
        let begin = async || {
            let asked = Instant::now();
            (hedges.begin(|| asked.elapsed()).await, asked.elapsed().as_secs())
        };
        let (first, second) = (begin().await, begin().await);
        assert_eq!([first.1, second.1, begin().await.1], [1, 2, 3]);
        drop((first, second));
        assert_eq!(begin().await.1, 1);
    }
}

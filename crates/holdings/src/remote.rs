//! Has another node do a piece of work, and does it here if that node fails or is slow.

use crate::HoldingsError;
use futures::future::{Either, select};
use ledger::{Ledger, Node, NodeName};
use std::{pin::pin, sync::Arc, time::Duration};

/// How long a node that is listed as up may take over one call.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// How often a call looks whether its node is still listed as up.
const DOWN_POLL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Remote {
    pub ledger: Arc<dyn Ledger>,
    pub peers: net::Peers,
}

impl Remote {
    pub fn here(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    /// Gives `node`'s reply, or the result of `local`, which is the same work. Without another node, it is done here.
    ///
    /// With a `hedge`, `local` starts after that long even if the node may yet reply, and the first to finish counts.
    pub async fn call_or<C, T>(
        &self,
        node: Option<&Node>,
        call: impl FnOnce() -> C,
        hedge: Option<Duration>,
        local: impl Future<Output = Result<T, HoldingsError>>,
    ) -> Result<T, HoldingsError>
    where
        C: net::Call<Reply = Result<T, HoldingsError>>,
    {
        let Some(node) = node.filter(|node| node.info.name != *self.here()) else { return local.await };
        let mut reply = pin!(self.call(node, call()));
        match tokio::time::timeout(hedge.unwrap_or(Duration::MAX), &mut reply).await {
            Ok(Some(answer)) => answer,
            Ok(None) => local.await,
            Err(_) => match select(reply, pin!(local)).await {
                Either::Left((Some(answer), _)) | Either::Right((answer, _)) => answer,
                Either::Left((None, local)) => local.await,
            },
        }
    }

    /// `None` if the work is still to be done.
    async fn call<C, T>(&self, node: &Node, call: C) -> Option<Result<T, HoldingsError>>
    where
        C: net::Call<Reply = Result<T, HoldingsError>>,
    {
        let name = &node.info.name;
        let goes_down = async {
            loop {
                tokio::time::sleep(DOWN_POLL).await;
                if !self.ledger.view().nodes.is_up(name) {
                    return;
                }
            }
        };
        let cause = tokio::select! {
            reply = self.peers.call(&node.info.address, &call, CALL_TIMEOUT) => match reply {
                Ok(answer @ (Ok(_) | Err(HoldingsError::NotReady(_)))) => return Some(answer),
                Ok(Err(error)) => error.to_string(),
                Err(error) => error.to_string(),
            },
            () = goes_down => "it is down".to_owned(),
        };
        tracing::debug!(node = %name, call = C::NAME, cause, "another node's work is done here");
        None
    }
}

//! What the log's parts share: this node's spool and clock, and its ways to other nodes and to the archive.

use crate::Timeouts;
use crate::archived::Upkeep;
use crate::clock::Clock;
use crate::spool::Spool;
use archive::Archive;
use ledger::{Ledger, Node, NodeName, State};
use net::{Call, Peers, Threads, Transfer};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

pub(crate) struct Links {
    pub ledger: Arc<dyn Ledger>,
    pub archive: Archive,
    pub peers: Peers,
    /// The node's runtime.
    pub home: Handle,
    /// It sends lines. On the node's runtime each step would wake a second thread.
    pub thread: Threads,
    pub spool: Arc<Spool>,
    pub upkeep: Upkeep,
    pub clock: Clock,
    pub timeouts: Timeouts,
    /// Each request that is being answered holds a clone.
    pub open_requests: Arc<()>,
}

impl Links {
    pub fn name(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    pub async fn call<C: Call>(&self, node: &NodeName, call: &C, timeout: Duration) -> Result<C::Reply, String> {
        self.peers.call(&self.address_of(node)?, call, timeout).await.map_err(|error| error.to_string())
    }

    /// For a call or a reply that may be long. It is given up once nothing has moved for `patience`.
    pub async fn transfer<C: Call>(&self, node: &NodeName, call: &C, patience: Duration) -> Result<C::Reply, String> {
        let (address, transfer) = (self.address_of(node)?, Transfer::default());
        self.peers.transfer(&address, call, &[], &transfer, patience).await.map_err(|error| error.to_string())
    }

    fn address_of(&self, node: &NodeName) -> Result<String, String> {
        let address = self.ledger.view().nodes.get(node).map(|node| node.info.callee());
        address.ok_or_else(|| format!("there is no node named {node}"))
    }

    /// The names of the other [`running`] nodes.
    pub fn others(&self) -> Vec<NodeName> {
        let view = self.ledger.view();
        running(&view).map(|node| node.info.name.clone()).filter(|name| name != self.name()).collect()
    }
}

/// Whoever answers can reach most of the ledger's members, so their spools are there when needed.
pub(crate) fn has_spool(node: &Node) -> bool {
    node.info.roles.query || node.info.roles.ledger
}

/// The nodes that have a spool and are up, by name.
pub(crate) fn running(view: &State) -> impl Iterator<Item = &Node> {
    view.nodes.iter().filter(|node| has_spool(node) && node.health.up)
}

//! How a collector reaches a spool: directly, or through a ledger member if its own link is cut.
//!
//! A spool that it missed would take no entries, so one badly placed collector could stop every node's answers.

use crate::QueryLog;
use crate::collect::CALL_TIMEOUT;
use anyhow::Result;
use ledger::{NodeName, State};
use net::{Call, Routes};
use serde::{Deserialize, Serialize};
use std::future::ready;
use std::time::Duration;
use store::Hedges;

/// Silence after which the next way is tried as well.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

/// A call that a third node may pass on.
pub(crate) trait Relayable: Call {
    const RELAYED_NAME: &'static str;
}

#[derive(Serialize, Deserialize)]
struct Relayed<C> {
    to: NodeName,
    call: C,
}

impl<C: Relayable> Call for Relayed<C> {
    const NAME: &'static str = C::RELAYED_NAME;
    type Reply = Result<C::Reply, String>;
}

#[derive(Serialize, Deserialize)]
struct Ping;

impl Call for Ping {
    const NAME: &'static str = "query-log/ping";
    type Reply = ();
}

impl Relayable for Ping {
    const RELAYED_NAME: &'static str = "query-log/relay-ping";
}

/// One way to a node.
#[derive(Clone)]
pub(crate) struct Way {
    pub to: NodeName,
    /// Of the node, or of the relay.
    address: String,
    is_relayed: bool,
}

/// The direct way comes first. A node that is down has no other.
pub(crate) fn ways(view: &State, own: &NodeName, to: &ledger::Node) -> Vec<Way> {
    let way = |via: &ledger::Node| Way {
        to: to.info.name.clone(),
        address: via.info.callee(),
        is_relayed: via.info.name != to.info.name,
    };
    let members = view.nodes.iter().filter(|node| to.health.up && node.health.up && node.info.roles.ledger);
    let relays = members.filter(|node| node.info.name != *own && node.info.name != to.info.name);
    [to].into_iter().chain(relays).map(way).collect()
}

impl QueryLog {
    pub(crate) fn serve_pings(&self, routes: &mut Routes) {
        routes.handle(|Ping| ready(()));
        self.relay::<Ping>(routes);
    }

    pub(crate) fn relay<C: Relayable>(&self, routes: &mut Routes) {
        let (ledger, peers) = (self.ledger.clone(), self.peers.clone());
        routes.handle(move |Relayed::<C> { to, call }| {
            let (address, peers) = (ledger.view().nodes.get(&to).map(|node| node.info.callee()), peers.clone());
            async move {
                let address = address.ok_or_else(|| format!("there is no node named {to}"))?;
                peers.call(&address, &call, CALL_TIMEOUT).await.map_err(|error| error.to_string())
            }
        });
    }

    /// The first that answers. It is found by a ping, so that a slow disk is not asked the same thing several times.
    pub(crate) async fn find_way(&self, mut ways: Vec<Way>) -> Option<Way> {
        if ways.len() < 2 {
            return ways.pop();
        }
        let pings = ways.into_iter().map(|way| async move { self.call(&way, Ping).await.map(|()| way) });
        // Not shared, or each node that is out of reach would lengthen the wait for the next.
        Hedges::after(HEDGE_DELAY).race(pings.collect(), 1, |time| time).await.ok()?.pop()
    }

    pub(crate) async fn call<C: Relayable>(&self, way: &Way, call: C) -> Result<C::Reply> {
        if !way.is_relayed {
            return Ok(self.peers.call(&way.address, &call, CALL_TIMEOUT).await?);
        }
        let relayed = Relayed { to: way.to.clone(), call };
        self.peers.call(&way.address, &relayed, CALL_TIMEOUT).await?.map_err(anyhow::Error::msg)
    }
}

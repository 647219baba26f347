//! The leader tells the nodes that it does not hear where it is.
//!
//! A node looks for the ledger at the addresses in its configuration, and all of those members may have moved or been
//! removed since. With a new disk it knows of no others, but the ledger still knows of it.

use crate::messages::Lead;
use crate::node::LocalNode;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct Hail(Lead);

impl net::Call for Hail {
    const NAME: &'static str = "ledger.hail";
    type Reply = ();
}

pub fn start(local: Arc<LocalNode>, routes: &mut net::Routes) {
    tokio::spawn(net::supervisor::vital("hailing", keep_hailing(local.clone())));
    routes.handle(move |Hail(lead)| {
        local.leader.note(lead);
        async {}
    });
}

async fn keep_hailing(local: Arc<LocalNode>) {
    loop {
        sleep(INTERVAL).await;
        let Some(hail) = local.leader.current().filter(|lead| lead.info.name == local.node.name).map(Hail) else {
            continue;
        };
        let view = local.replica.view();
        let down = Vec::from_iter(view.nodes.iter().filter(|node| !node.health.up).map(|node| node.info.callee()));
        drop(view);
        join_all(down.iter().map(|node| local.peers.call(node, &hail, TIMEOUT))).await;
    }
}

//! Keeps a busy node's connections to a large cluster's stores open.

use crate::HoldingsError;
use futures::{FutureExt, StreamExt, future, stream};
use ledger::Node;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use store::{Patience, Remote};

/// With fewer stores than this beside the ledger's members, questions alone keep the connections open.
const LEAST_STORES: usize = 8;

/// How often every store is greeted. It is well within the time for which an idle connection is kept.
const GREETING_INTERVAL: Duration = Duration::from_secs(15);
const STORES_GREETED_AT_ONCE: usize = 4;

/// A call that does nothing.
#[derive(Serialize, Deserialize)]
pub struct Greeting;

impl net::Call for Greeting {
    const NAME: &'static str = "holdings.greeting";
    type Reply = Result<(), HoldingsError>;
}

/// Keeps two connections open to every store, while this node makes at least a call for each. An idle node makes fewer,
/// and lets its connections close.
///
/// One look-up may call a hundred stores, and their handshakes would take longer than all the rest of it.
pub async fn stay_connected(remote: Remote) {
    loop {
        let calls = remote.calls();
        tokio::time::sleep(GREETING_INTERVAL).await;
        let is_greeted = |node: &&Node| node.info.roles.store && !node.info.roles.ledger && node.health.up;
        let stores = Vec::from_iter(remote.ledger.view().nodes.iter().filter(is_greeted).cloned());
        if stores.len() < LEAST_STORES || remote.calls() - calls < stores.len() as u64 {
            continue;
        }
        let greet = |store| remote.call_or(Some(store), || Greeting, Patience::LookUp, future::ok(())).boxed();
        let greetings: Vec<_> = stores.iter().map(|store| future::join(greet(store), greet(store))).collect();
        stream::iter(greetings).buffer_unordered(STORES_GREETED_AT_ONCE).count().boxed().await;
    }
}

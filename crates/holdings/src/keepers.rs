//! Sends each question to the node that *keeps* its subject, so that memory and work grow with the cluster.
//!
//! A keeper holds nothing but caches, and is asked only about certified blocks. Any node would give the same reply.

use crate::HoldingsError;
use corvid::Height;
use futures::{FutureExt, StreamExt, future, stream};
use holdings_index::definition::Key;
use ledger::{DecoderVersion, IndexGeneration, Node, State, View};
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, Hash};
use std::time::Duration;
use store::{Patience, Remote};

/// With fewer stores than this beside the ledger's members, the node that is asked has much of the index on its own
/// disk, and passing the question on would only add a call.
const LEAST_KEEPERS: usize = 8;

/// How long a keeper waits to learn of blocks that the caller has seen certified.
const CATCH_UP: Duration = Duration::from_millis(250);

/// How often every keeper is greeted. It is well within the time for which an idle connection is kept.
const GREETING_INTERVAL: Duration = Duration::from_secs(15);
const STORES_GREETED_AT_ONCE: usize = 4;

/// The nodes that share the questions about registered funds. There are none in a small cluster.
pub fn of_index(view: &State) -> Vec<&Node> {
    let is_keeper = |node: &&Node| node.info.roles.store && !node.info.roles.ledger && node.health.up;
    Some(view.nodes.iter().filter(is_keeper).collect::<Vec<_>>())
        .filter(|it| it.len() >= LEAST_KEEPERS)
        .unwrap_or_default()
}

/// Every node makes the same choice, and a keeper that comes or goes moves only its own share.
pub fn choose(keepers: Vec<&Node>, key: Key, share: impl Hash + Copy) -> Option<&Node> {
    let hasher = foldhash::quality::FixedState::default();
    keepers.into_iter().max_by_key(|node| hasher.hash_one((key, share, &node.info.name)))
}

/// A view in which the blocks below `end` are certified, `decoder` has taken over, and the index is of `generation` or later.
pub async fn view_for(
    remote: &Remote,
    end: Height,
    decoder: DecoderVersion,
    generation: IndexGeneration,
) -> Result<View, HoldingsError> {
    let has_all = |view: &State| {
        end <= view.log.watermark_end() && decoder <= view.decoders.active && generation <= view.index_generation
    };
    Ok(remote.view_with(CATCH_UP, has_all).await?)
}

/// A call that does nothing.
#[derive(Serialize, Deserialize)]
pub struct Greeting;

impl net::Call for Greeting {
    const NAME: &'static str = "holdings.greeting";
    type Reply = Result<(), HoldingsError>;
}

/// Keeps two connections open to every keeper, while this node makes at least a call for each. An idle node makes fewer,
/// and lets its connections close.
///
/// One look-up may call a hundred stores, and their handshakes would take longer than all the rest of it.
pub async fn stay_connected(remote: Remote) {
    loop {
        let calls = remote.calls();
        tokio::time::sleep(GREETING_INTERVAL).await;
        let stores = Vec::from_iter(of_index(&remote.ledger.view()).into_iter().cloned());
        if remote.calls() - calls < stores.len() as u64 {
            continue;
        }
        let greet = |store| remote.call_or(Some(store), || Greeting, Patience::LookUp, future::ok(())).boxed();
        let greetings: Vec<_> = stores.iter().map(|store| future::join(greet(store), greet(store))).collect();
        stream::iter(greetings).buffer_unordered(STORES_GREETED_AT_ONCE).count().boxed().await;
    }
}

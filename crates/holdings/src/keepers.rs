//! Sends each question to the node that *keeps* its subject, so that memory and work grow with the cluster.
//!
//! A keeper holds nothing but caches, and is asked only about certified blocks. Any node would give the same reply.

use crate::HoldingsError;
use corvid::Height;
use holdings_index::definition::Key;
use ledger::{DecoderVersion, IndexEdition, Node, State, View};
use std::hash::BuildHasher;
use std::time::Duration;
use store::Remote;

/// With fewer stores than this beside the ledger's members, the node that is asked has much of the index on its own
/// disk, and passing the question on would only add a call.
const LEAST_KEEPERS: usize = 8;

/// How long a keeper waits to learn of blocks that the caller has seen certified.
const CATCH_UP: Duration = Duration::from_millis(250);

/// The nodes that share the questions which the index can answer. There are none in a small cluster.
pub fn of_index(view: &State) -> Vec<&Node> {
    let stores: Vec<&Node> = stores(view).filter(|node| !node.info.roles.ledger).collect();
    if stores.len() < LEAST_KEEPERS { Vec::new() } else { stores }
}

/// The nodes that share the questions which need a scan. That is worth doing only once in a cluster of any size.
pub fn of_scans(view: &State) -> Vec<&Node> {
    Some(of_index(view)).filter(|keepers| !keepers.is_empty()).unwrap_or_else(|| stores(view).collect())
}

fn stores(view: &State) -> impl Iterator<Item = &Node> {
    view.nodes.iter().filter(|node| node.info.roles.store && node.health.up)
}

/// Every node makes the same choice, and a keeper that comes or goes moves only its own share.
pub fn choose(keepers: Vec<&Node>, key: Key, era: u64) -> Option<&Node> {
    let hasher = foldhash::quality::FixedState::default();
    keepers.into_iter().max_by_key(|node| hasher.hash_one((key, era, &node.info.name)))
}

/// A view in which the blocks below `end` are certified, `decoder` has taken over, and the index is of `edition` or later.
pub async fn view_for(
    remote: &Remote,
    end: Height,
    decoder: DecoderVersion,
    edition: IndexEdition,
) -> Result<View, HoldingsError> {
    let has_all = |view: &State| {
        end <= view.log.watermark_end() && decoder <= view.decoders.active && edition <= view.index_edition
    };
    Ok(remote.view_with(CATCH_UP, has_all).await?)
}

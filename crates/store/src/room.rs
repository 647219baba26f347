//! The room that copies of files which are stored already must leave to new files. Without it W would stop.

use crate::{disk::Stored, load::Load, node::Local};
use ledger::{File, Node, NodeInfo, NodeName, Nodes, are_spread};
use std::time::Duration;
use tokio::time::timeout;

/// How long a repair waits for a store that has just started to learn how full it is.
const COUNTING_PATIENCE: Duration = Duration::from_secs(1);

/// The share of a store's capacity that is kept from a further copy, and from a move.
const KEPT_FREE: f64 = 0.15;

/// The same for a copy without which one failure could take the file, and for a store that is catching up with fuller ones.
const KEPT_FREE_IN_NEED: f64 = 0.05;

/// A store goes by its disk, which also has copies that await collection. This much more keeps plans from being refused.
pub(crate) const MARGIN: f64 = 0.03;

/// The share of its capacity that `store` must still have free once it has taken a copy of `file`.
///
/// A commit needs two stores, so room that only one has is of no use to new files.
pub(crate) fn kept_free(store: &NodeInfo, file: &File, nodes: &Nodes, listed: impl Fn(&NodeName) -> u64) -> f64 {
    let is_roomy = |it: &Node| {
        it.capacity_bytes.is_none_or(|all| (listed(&it.info.name) as f64) < (1.0 - KEPT_FREE - MARGIN) * all as f64)
    };
    let is_fuller = |it: &Node| !is_roomy(it) && listed(&it.info.name) >= listed(&store.name) + file.bytes;
    let mut others = nodes.iter().filter(|node| node.takes_writes() && node.info.name != store.name);
    if file.is_under_replicated(nodes) && others.all(is_fuller) {
        return KEPT_FREE_IN_NEED;
    }
    let holders = file.copies.iter().filter_map(|copy| nodes.get(&copy.node));
    let up = || holders.clone().filter(|node| node.health.up).map(|node| &node.info);
    let is_needed = up().count() == 1 || (!are_spread(up()) && are_spread(up().chain([store])));
    if is_needed && file.archive_copy().is_none() { KEPT_FREE_IN_NEED } else { KEPT_FREE }
}

impl Local {
    /// Refuses repairs and moves that do not fit. Each sender plans as if it were the only one.
    pub async fn check_room(&self, copies: &[Stored]) -> Result<(), String> {
        let view = self.ledger.view();
        let Some(own) = view.nodes.get(self.name()) else { return Ok(()) };
        let listed = |store: &NodeName| view.inventory().usage.get(store).map_or(0, |usage| usage.bytes);
        let share = |copy: &Stored| {
            view.files.get(copy.file).map_or(KEPT_FREE, |file| kept_free(&own.info, file, &view.nodes, listed))
        };
        // A new file's copies have its own name.
        let Some(share) = copies.iter().filter(|copy| copy.name != copy.file).map(share).reduce(f64::max) else {
            return Ok(());
        };
        timeout(COUNTING_PATIENCE, self.disk().await?.counted.wait())
            .await
            .map_err(|_| "it is still counting its files")?;
        // The backlog includes this upload.
        let Load { held_bytes, capacity_bytes, backlog_bytes, .. } = self.load().await?;
        let fits = (held_bytes + backlog_bytes) as f64 <= (1.0 - share) * capacity_bytes as f64;
        if fits { Ok(()) } else { Err("it keeps the rest of its room for new blocks".into()) }
    }
}

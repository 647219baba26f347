//! The room that copies of files which are stored already must leave to new files. Without it W would stop.

use crate::{disk::Stored, load::Load, node::Local};
use ledger::{File, NodeInfo, Nodes, are_spread};

/// The share of a store's capacity that is kept from a further copy, and from a move.
const KEPT_FREE: f64 = 0.15;

/// The same for a copy without which one failure could take the file.
const KEPT_FREE_IN_NEED: f64 = 0.05;

/// The share of its capacity that `store` must still have free once it has taken a copy of `file`.
pub(crate) fn kept_free(store: &NodeInfo, file: &File, nodes: &Nodes) -> f64 {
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
        let share =
            |copy: &Stored| view.files.get(copy.file).map_or(KEPT_FREE, |file| kept_free(&own.info, file, &view.nodes));
        // A new file's copies have its own name.
        let Some(share) = copies.iter().filter(|copy| copy.name != copy.file).map(share).reduce(f64::max) else {
            return Ok(());
        };
        // The backlog includes this upload.
        let Load { held_bytes, capacity_bytes, backlog_bytes, .. } = self.load().await?;
        let fits = (held_bytes + backlog_bytes) as f64 <= (1.0 - share) * capacity_bytes as f64;
        if fits { Ok(()) } else { Err("it keeps the rest of its room for new blocks".into()) }
    }
}

//! Which nodes background work can fall to. Ingest, the holdings index and the locator all choose among these.

use crate::{FileId, Node, NodeName, State};
use std::time::Duration;

/// Whether `node` should do a chore that has made no progress for `standstill`, going by its own clock.
///
/// The first in `line` owns the chore and always should. Each `patience` of standstill gives the next one a turn beside
/// it, round and round. So whoever can do the chore gets to it, and one that nobody can do occupies two nodes and not all.
pub fn falls_to(node: &NodeName, line: &[&NodeName], standstill: Duration, patience: Duration) -> bool {
    let turn = (standstill.as_millis() / patience.as_millis()) as usize;
    line.first().is_some_and(|owner| *owner == node || line[turn % line.len()] == node)
}

impl Node {
    /// Whether it is up and has the worker role.
    pub fn works(&self) -> bool {
        self.health.up && self.info.roles.worker
    }
}

impl State {
    /// Those that are up, in the same order on every node.
    pub fn workers(&self) -> impl Iterator<Item = &NodeName> {
        self.nodes.iter().filter(|node| node.works()).map(|node| &node.info.name)
    }

    /// Those that have a copy of a file. The first is usually the one that wrote it.
    pub fn workers_with(&self, file: FileId) -> impl Iterator<Item = &NodeName> {
        let holders = self.files.get(file).into_iter().flat_map(|file| &file.copies).map(|copy| &copy.node);
        holders.filter(|name| self.nodes.get(name).is_some_and(Node::works))
    }
}

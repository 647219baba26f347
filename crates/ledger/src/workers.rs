//! Which nodes background work can fall to. Ingest and the indexes all choose among these.

use crate::{FileId, Node, NodeName, State, Task};

impl Node {
    /// Whether it is up and has the worker role.
    pub fn works(&self) -> bool {
        self.health.up && self.info.roles.worker
    }
}

impl State {
    /// Whether any range of history is being stored, or has yet to be begun.
    pub fn is_backfilling(&self) -> bool {
        self.log.fresh_ranges().next().is_some() || self.leases.iter().any(|it| matches!(it.task, Task::Range(_)))
    }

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

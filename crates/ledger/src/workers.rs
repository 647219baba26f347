//! Which nodes background work can fall to. Ingest and the indexes all choose among these.

use crate::{FileId, Node, NodeName, SourceState, State, Task};

impl Node {
    /// Whether it is up and has the worker role.
    pub fn works(&self) -> bool {
        self.health.up && self.info.roles.worker
    }
}

impl State {
    /// Whether more ranges of history are coming: some are being stored or have yet to be begun, and the source is not down.
    pub fn is_backfilling(&self) -> bool {
        let is_leased = || self.leases.iter().any(|it| matches!(it.task, Task::Range(_)));
        (self.log.fresh_ranges().next().is_some() || is_leased()) && !self.is_source_down()
    }

    /// Whether every worker finds that all endpoints fail.
    pub fn is_source_down(&self) -> bool {
        let mut workers = self.nodes.iter().filter(|node| node.works()).peekable();
        workers.peek().is_some() && workers.all(|node| matches!(node.health.source, SourceState::Failing { .. }))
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

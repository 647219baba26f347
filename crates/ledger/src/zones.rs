//! Which nodes fail together, and whether a file's holders are far enough apart.

use crate::{File, FileCopy, Node, NodeInfo, NodeName, Nodes, State};
use std::collections::BTreeSet;

/// Nodes that may be lost at one stroke: a zone, or a node that has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FailureDomain<'a> {
    Zone(&'a str),
    Node(&'a NodeName),
}

impl NodeInfo {
    pub fn failure_domain(&self) -> FailureDomain<'_> {
        self.zone.as_deref().map_or(FailureDomain::Node(&self.name), FailureDomain::Zone)
    }

    pub fn shares_zone_with(&self, other: &Self) -> bool {
        self.name != other.name && self.failure_domain() == other.failure_domain()
    }
}

/// Whether one of `nodes` is left after the loss of any zone.
pub fn are_spread<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> bool {
    let mut domains = nodes.into_iter().map(NodeInfo::failure_domain);
    domains.next().is_some_and(|first| domains.any(|other| other != first))
}

impl Nodes {
    /// Whether a file may be left with copies on `holders` alone, as far as zones go.
    pub fn are_apart_enough<'a>(&self, holders: impl IntoIterator<Item = &'a NodeName>) -> bool {
        are_spread(holders.into_iter().filter_map(|name| Some(&self.get(name)?.info))) || one_zone_suffices(self.iter())
    }

    /// Whether the stores that take writes are enough for a commit.
    pub fn can_commit(&self) -> bool {
        can_commit(&Vec::from_iter(self.iter()))
    }
}

impl State {
    pub(crate) fn are_apart_enough<'a>(&self, file: &File, copies: impl IntoIterator<Item = &'a FileCopy>) -> bool {
        !self.rules.spreads_over_zones()
            || !file.needs_two_zones()
            || self.nodes.are_apart_enough(copies.into_iter().map(|copy| &copy.node))
    }
}

pub(crate) fn can_commit(nodes: &[&Node]) -> bool {
    let writable = || nodes.iter().filter(|node| node.takes_writes()).map(|node| &node.info);
    writable().count() >= 2 && (are_spread(writable()) || one_zone_suffices(nodes.iter().copied()))
}

/// A cluster whose stores are in two zones would otherwise stop with the loss of either. One with three has no excuse.
fn one_zone_suffices<'a>(nodes: impl Iterator<Item = &'a Node>) -> bool {
    let stores: Vec<&Node> = nodes.filter(|node| node.info.roles.store && !node.draining).collect();
    let domains: BTreeSet<_> = stores.iter().map(|store| store.info.failure_domain()).collect();
    domains.len() < 3 && !are_spread(stores.iter().filter(|store| store.takes_writes()).map(|store| &store.info))
}

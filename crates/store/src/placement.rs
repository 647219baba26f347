//! Which nodes may get a new file, and which of its holders to ask first.
//!
//! The stores form fixed sets of three, and a file's copies go to one set. Nodes that fail together take a file with them
//! only if they include a whole set, so the sets are as few as can be: most stores are in one.

use jobs::rendezvous_hash;
use ledger::{COPIES, Epoch, File, Node, NodeName, Nodes};
use std::collections::{BTreeMap, BTreeSet};

/// The ways in which a group that lacks a store is completed. Each has other lenders, who share the load.
const COMPLETIONS: usize = 4;

/// In the order of their names. It has fewer than three only if the cluster has.
pub(crate) type CopySet<'a> = Vec<&'a Node>;

/// The nodes that are up and hold a copy of `file`, best first, for sending computation to the data.
///
/// Every node finds the same order, so one cache serves a file. Its writer leads, unless its disk is in trouble.
/// A file that only the archive can give has its home stores instead.
pub fn holders<'a>(nodes: &'a Nodes, file: &File) -> Vec<&'a Node> {
    let stores = stores_with(nodes, file);
    if stores.is_empty() && file.archive_copy().is_some() { homes(nodes, file.id.epoch) } else { stores }
}

/// The stores that are up and look after the archive's files of one lease, best first.
pub(crate) fn homes(nodes: &Nodes, lease: Epoch) -> Vec<&Node> {
    let mut stores = stores_by_draw(nodes, lease.0);
    stores.truncate(COPIES);
    stores
}

/// The stores that are up, in an order that every node draws alike from `seed`. Those that drain come last.
pub fn stores_by_draw(nodes: &Nodes, seed: u64) -> Vec<&Node> {
    let mut stores = Vec::from_iter(nodes.iter().filter(|node| node.info.roles.store && node.health.up));
    stores.sort_by_cached_key(|store| (store.draining, rendezvous_hash(seed, &store.info.name)));
    stores
}

pub(crate) fn stores_with<'a>(nodes: &'a Nodes, file: &File) -> Vec<&'a Node> {
    let mut holders: Vec<_> =
        file.copies.iter().filter_map(|copy| nodes.get(&copy.node)).filter(|node| node.health.up).collect();
    holders.sort_by_key(|node| !node.takes_writes());
    holders
}

/// The sets of the stores that are neither draining nor `gone`, whether or not they are up.
///
/// The zones' slots are interleaved and cut into threes, so a store that comes or goes changes only its own group.
pub(crate) fn copy_sets<'a>(nodes: &'a Nodes, gone: &BTreeSet<NodeName>) -> Vec<CopySet<'a>> {
    let slots = || nodes.iter().filter_map(|node| Some((node.slot? as usize, node)));
    let zones = Vec::from_iter(BTreeSet::from_iter(slots().map(|(_, node)| &node.info.zone)));
    let mut groups = BTreeMap::<usize, Vec<&Node>>::new();
    for (slot, node) in slots().filter(|(_, node)| !node.draining && !gone.contains(&node.info.name)) {
        let place = slot * zones.len() + zones.partition_point(|zone| **zone < node.info.zone);
        groups.entry(place / COPIES).or_default().push(node);
    }
    let mut sets = Vec::new();
    for (&number, group) in &groups {
        if group.len() == COPIES {
            sets.push(group.clone());
        } else {
            let mut lenders: Vec<&Node> = groups.values().flatten().copied().collect();
            lenders.sort_by_cached_key(|node| rendezvous_hash(number as u64, &node.info.name));
            sets.extend((0..COMPLETIONS).map(|_| complete(group.clone(), &mut lenders)));
        }
    }
    sets.sort_by(|a, b| names(a).cmp(names(b)));
    sets.dedup_by(|a, b| names(a).eq(names(b)));
    sets
}

/// Fills each vacancy with the first lender in the best zones, who then goes last.
fn complete<'a>(mut set: CopySet<'a>, lenders: &mut [&'a Node]) -> CopySet<'a> {
    while set.len() < COPIES {
        let free = (0..lenders.len()).filter(|&nth| !includes(&set, &lenders[nth].info.name));
        let Some(nth) = free.min_by_key(|&nth| zone_mates(lenders[nth], set.iter().copied())) else { break };
        set.push(lenders[nth]);
        lenders[nth..].rotate_left(1);
    }
    set.sort_by_key(|node| &node.info.name);
    set
}

pub(crate) fn names<'a>(set: &[&'a Node]) -> impl Iterator<Item = &'a NodeName> {
    set.iter().map(|node| &node.info.name)
}

pub(crate) fn includes(set: &[&Node], node: &NodeName) -> bool {
    names(set).any(|name| name == node)
}

/// The stores that take writes, in the order in which a write to `set` tries them.
///
/// All writers find the same stand-ins for a set, so a store that stalls adds few sets of holders.
pub(crate) fn write_order<'a>(set: &[NodeName], writer: &NodeName, nodes: &'a Nodes) -> Vec<&'a Node> {
    let seed = set.iter().fold(0, |seed, name| seed ^ rendezvous_hash(0, name));
    let mut stores: Vec<&Node> = nodes.iter().filter(|node| node.takes_writes()).collect();
    stores.sort_by_cached_key(|store| match set.iter().position(|name| *name == store.info.name) {
        Some(_) if store.info.name == *writer => (false, 0),
        Some(nth) => (false, 1 + nth as u64),
        None => (true, rendezvous_hash(seed, &store.info.name)),
    });
    stores
}

/// How many of `others` would fail with `node`'s zone.
pub(crate) fn zone_mates<'a>(node: &Node, others: impl IntoIterator<Item = &'a Node>) -> usize {
    others.into_iter().filter(|other| node.info.shares_zone_with(&other.info)).count()
}

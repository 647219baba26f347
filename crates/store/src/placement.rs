//! Which nodes get a new file, and which of its holders to ask first.

use ledger::{Epoch, File, Node, NodeName, Nodes};
use std::collections::BTreeMap;

/// The nodes that are up and hold a copy of `file`, best first, for sending computation to the data.
///
/// Every node finds the same order, so one cache serves a file. Its writer leads, unless its disk is in trouble.
pub fn holders<'a>(nodes: &'a Nodes, file: &File) -> Vec<&'a Node> {
    let mut holders: Vec<_> =
        file.copies.iter().filter_map(|copy| nodes.get(&copy.node)).filter(|node| node.health.up).collect();
    holders.sort_by_key(|node| !node.takes_writes());
    holders
}

/// The stores that take writes, in the order in which `writer` prefers them: itself, then those after it on a ring.
///
/// The ring interleaves the zones evenly, and keeps a place for a store that is down, so partners stay the same.
/// A writer that is no store starts at another place for each lease.
pub(crate) fn preference<'a>(nodes: &'a Nodes, writer: &NodeName, lease: Epoch) -> Vec<&'a Node> {
    let mut zones = BTreeMap::<_, Vec<&Node>>::new();
    for node in nodes.iter().filter(|node| node.info.roles.store) {
        zones.entry(&node.info.zone).or_default().push(node);
    }
    let mut ring = Vec::new();
    for zone in zones.values() {
        ring.extend(zone.iter().enumerate().map(|(nth, node)| ((nth as f64 + 0.5) / zone.len() as f64, *node)));
    }
    ring.sort_by(|a, b| a.0.total_cmp(&b.0));
    let own_place = ring.iter().position(|(_, node)| node.info.name == *writer);
    let start = own_place.unwrap_or(lot(lease, writer) as usize % ring.len().max(1));
    ring.rotate_left(start);
    ring.into_iter().map(|(_, node)| node).filter(|node| node.takes_writes()).collect()
}

/// How many of `others` would fail with `node`'s zone. A node without a zone shares none.
pub(crate) fn zone_mates<'a>(node: &Node, others: impl IntoIterator<Item = &'a Node>) -> usize {
    let is_mate = |other: &&Node| other.info.name != node.info.name && other.info.zone == node.info.zone;
    if node.info.zone.is_some() { others.into_iter().filter(is_mate).count() } else { 0 }
}

/// An evenly spread number that every node agrees on. The files of one lease draw the same, and so stay together.
pub(crate) fn lot(lease: Epoch, node: &NodeName) -> u64 {
    let hash = blake3::Hasher::new().update(&lease.0.to_le_bytes()).update(node.as_str().as_bytes()).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

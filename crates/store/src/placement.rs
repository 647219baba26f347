//! Which nodes may get a new file, and which of its holders to ask first.
//!
//! The stores stand on several rings, in another order on each, and a file goes to the stores that follow its writer on
//! one of them. More rings spread a node's files over more partners, so it is rebuilt sooner. Fewer make it less likely
//! that three nodes lost at once share a file.

use ledger::{File, Node, NodeName, Nodes};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// With a ring for every four stores, a node shares files with about two thirds of the others.
const STORES_PER_RING: usize = 4;

/// The fewest still give a writer a choice. The most bound its connections.
const RINGS: RangeInclusive<usize> = 4..=64;

/// The nodes that are up and hold a copy of `file`, best first, for sending computation to the data.
///
/// Every node finds the same order, so one cache serves a file. Its writer leads, unless its disk is in trouble.
pub fn holders<'a>(nodes: &'a Nodes, file: &File) -> Vec<&'a Node> {
    let mut holders: Vec<_> =
        file.copies.iter().filter_map(|copy| nodes.get(&copy.node)).filter(|node| node.health.up).collect();
    holders.sort_by_key(|node| !node.takes_writes());
    holders
}

/// One order of the stores. It interleaves the zones evenly, and keeps a place for a store that is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ring(u64);

impl Ring {
    /// For small writes. Their partners never change, so the connections stay open.
    pub const FIRST: Ring = Ring(0);

    /// Where few of the stores are workers, there are more rings, so that every store follows a worker on some.
    pub fn all(nodes: &Nodes) -> Vec<Ring> {
        let stores = nodes.iter().filter(|node| node.info.roles.store).count();
        let workers = nodes.iter().filter(|node| node.info.roles.worker).count();
        let rings = (stores / STORES_PER_RING).clamp(*RINGS.start(), *RINGS.end()) * (stores / workers.max(1)).max(1);
        (0..rings as u64).map(Ring).collect()
    }

    /// The stores that take writes: `writer` itself, and then those that follow it. One that is no store draws a place.
    pub fn after<'a>(self, writer: &NodeName, nodes: &'a Nodes) -> Vec<&'a Node> {
        let mut zones = BTreeMap::<_, Vec<&Node>>::new();
        for node in nodes.iter().filter(|node| node.info.roles.store) {
            zones.entry(&node.info.zone).or_default().push(node);
        }
        let mut ring = Vec::new();
        for zone in zones.values_mut() {
            zone.sort_by_cached_key(|node| lot(self.0, &node.info.name));
            ring.extend(zone.iter().enumerate().map(|(nth, node)| ((nth as f64 + 0.5) / zone.len() as f64, *node)));
        }
        ring.sort_by(|a, b| a.0.total_cmp(&b.0));
        let own_place = ring.iter().position(|(_, node)| node.info.name == *writer);
        let start = own_place.unwrap_or(lot(self.0, writer) as usize % ring.len().max(1));
        ring.rotate_left(start);
        ring.into_iter().map(|(_, node)| node).filter(|node| node.takes_writes()).collect()
    }

    /// The stores that get a file of `writer` if none fails: the nearest that are in the most zones.
    pub fn first_choice<'a>(self, writer: &NodeName, nodes: &'a Nodes) -> Vec<&'a Node> {
        let (mut rest, mut chosen) = (self.after(writer, nodes), Vec::new());
        while chosen.len() < ledger::COPIES
            && let Some(nth) = (0..rest.len()).min_by_key(|&nth| zone_mates(rest[nth], chosen.iter().copied()))
        {
            chosen.push(rest.remove(nth));
        }
        chosen
    }
}

/// How many of `others` would fail with `node`'s zone. A node without a zone shares none.
pub(crate) fn zone_mates<'a>(node: &Node, others: impl IntoIterator<Item = &'a Node>) -> usize {
    let is_mate = |other: &&Node| other.info.name != node.info.name && other.info.zone == node.info.zone;
    if node.info.zone.is_some() { others.into_iter().filter(is_mate).count() } else { 0 }
}

/// An evenly spread number that every node agrees on.
pub(crate) fn lot(seed: u64, node: &NodeName) -> u64 {
    let hash = blake3::Hasher::new().update(&seed.to_le_bytes()).update(node.as_str().as_bytes()).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

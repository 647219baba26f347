//! Which stores have the shards of an index, so that one key's shards of every run lie together.

use crate::placement::{CopySet, copy_sets, names};
use itertools::Itertools;
use ledger::runs::Shape;
use ledger::{COPIES, Node, Nodes, State};
use std::collections::BTreeSet;

/// The keys are shared among the stores in at most two to this power of ranges.
const MOST_OWNER_BITS: u8 = 5;

/// A run with two to this power of shards in each range places each by itself. Whole ranges fill stores unevenly.
const FINE_BITS: u8 = 3;

/// Only the merges after a backfill or a rebuild take more runs than this at once.
const MANY_INPUTS: usize = 16;

/// Whether history's files are still being written, or most of an index's are about to be replaced.
///
/// Copies that are moved or added meanwhile take the disks and links from that work, and many are soon deleted.
pub(crate) fn are_files_unsettled(view: &State) -> bool {
    let inputs = view.accounts.iter().map(|(_, runs)| runs.merging().len()).chain([view.locator.merging().len()]);
    view.log.fresh_ranges().next().is_some() || inputs.max() > Some(MANY_INPUTS)
}

/// The leading bits of a key that name its range. There are about as many ranges as stores, unless each has every file.
pub fn owner_bits(view: &State) -> u8 {
    match view.nodes.iter().filter(|node| node.info.roles.store).count() {
        ..=COPIES => 0,
        stores => MOST_OWNER_BITS.min(stores.next_power_of_two().ilog2() as u8),
    }
}

/// What a run's shard is [put](crate::Store::put_keyed) by.
pub fn shard_key(owner_bits: u8, shape: Shape, shard: u32) -> u64 {
    let bits = if shape.shard_bits >= owner_bits + FINE_BITS { shape.shard_bits } else { owner_bits };
    u64::from(shard) << 32 << (32 - shape.shard_bits) & !(u64::MAX >> bits)
}

/// The keys are cut into one stretch for each store, which leads its set there. An index has too few ranges to draw lots.
pub struct Owners<'a>(Vec<CopySet<'a>>);

impl<'a> Owners<'a> {
    pub fn among(nodes: &'a Nodes) -> Self {
        let mut sets = copy_sets(nodes, &BTreeSet::new());
        let memberships = sets.iter().flat_map(|set| names(set)).counts();
        // So a store that is lent to other sets leads its own.
        sets.sort_by_cached_key(|set| names(set).map(|name| memberships[name]).sum::<usize>());
        let turned = sets.iter().flat_map(|set| (0..set.len()).map(|nth| [&set[nth..], &set[..nth]].concat()));
        Self(turned.unique_by(|set| &set[0].info.name).collect())
    }

    /// The fewest bits of a run whose shards are spread evenly over all stores.
    pub fn fine_bits(view: &State) -> u8 {
        owner_bits(view) + FINE_BITS
    }

    /// In the order in which they take its files.
    pub fn of(&self, key: u64) -> &[&'a Node] {
        self.0.get(((u128::from(key) * self.0.len() as u128) >> u64::BITS) as usize).map_or(&[], |set| set)
    }
}

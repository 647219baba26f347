//! What one store's copy of a file is worth beside a bucket, which decides what is fetched and what is evicted.

use crate::owners::{Owners, owner_bits, shard_key};
use corvid::Height;
use ledger::{File, FileId, Node, NodeName, State, are_spread};
use std::cell::OnceCell;
use std::collections::HashMap;

/// This share of the blocks counts as recent.
const RECENT: u64 = 32;

/// The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Worth {
    pub class: Class,
    pub reads: u64,
    /// Later events are asked for more. So is each byte of a smaller index.
    pub tie_break: u64,
}

/// An *index* is any file but a segment's events and outcomes. Holdings need only those, so they are kept in two zones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// Another store that is up has them too.
    #[default]
    SpareEvents,
    /// It adds no second zone to the others that are listed. So one that stands in for a store that is down evicts no only copy.
    SpareIndex,
    Events,
    SpareRecentEvents,
    RecentEvents,
    IndexInSecondZone,
    Index,
    /// Nothing can make it again, and no other store that is up has it.
    Original,
}

impl Class {
    /// The lowest class that need not give way to a new copy of `file`.
    ///
    /// Events whose holders are only down evict no only copies: that would move the misses, and double the bucket's work.
    pub fn displacing(self, file: &File) -> Self {
        if self == Self::RecentEvents && !file.copies.is_empty() { Self::Events } else { self }
    }
}

/// Tells a view's files of events from its indexes. The first question about that costs a pass over the segments.
pub(super) struct Kinds<'a> {
    view: &'a State,
    first_blocks: OnceCell<HashMap<FileId, Height>>,
    keys: OnceCell<(HashMap<FileId, u64>, Owners<'a>)>,
}

impl<'a> Kinds<'a> {
    pub fn of(view: &'a State) -> Self {
        Self { view, first_blocks: OnceCell::new(), keys: OnceCell::new() }
    }

    /// Records count as an index. They are a sixtieth of history, and every answer names its block's hash.
    fn first_block(&self, file: FileId) -> Option<Height> {
        let survey = || {
            let segments = self.view.log.segments.iter();
            let files = segments.flat_map(|(&block, it)| it.files().map(move |id| (id, block, it.records)));
            files.filter(|(id, _, records)| id != records).map(|(id, block, _)| (id, block)).collect()
        };
        self.first_blocks.get_or_init(survey).get(&file).copied()
    }

    pub fn is_index(&self, file: FileId) -> bool {
        self.first_block(file).is_none()
    }

    /// The stores that a run's shard would be written to. Other files have none.
    pub fn owners(&self, file: FileId) -> &[&'a Node] {
        let (keys, owners) = self.keys.get_or_init(|| {
            let (view, bits) = (self.view, owner_bits(self.view));
            let of_accounts = view.accounts.iter().flat_map(|(_, runs)| runs.by_id.values());
            let of_locator = view.locator.by_id.values().map(|run| (run.shape, &run.shards));
            let runs = of_accounts.map(|run| (run.shape, &run.shards)).chain(of_locator);
            let keys =
                runs.flat_map(|(shape, ids)| (0..).zip(ids).map(move |(nth, &id)| (id, shard_key(bits, shape, nth))));
            (keys.collect(), Owners::among(&view.nodes))
        });
        keys.get(&file).map_or(&[], |&key| owners.of(key))
    }

    /// Of a copy on `store`, whether it has one or would fetch it.
    pub fn worth(&self, store: &NodeName, file: &File, reads: u64) -> Worth {
        let (nodes, frontier, block) = (&self.view.nodes, self.view.log.frontier, self.first_block(file.id));
        let others = file.copies.iter().filter(|copy| copy.node != *store).filter_map(|copy| nodes.get(&copy.node));
        let is_only = !others.clone().any(|other| other.health.up);
        let adds_zone = || {
            let others = others.clone().map(|other| &other.info);
            !are_spread(others.clone()) && are_spread(others.chain(nodes.get(store).map(|it| &it.info)))
        };
        let class = match (block.map(|block| block >= frontier - frontier / RECENT), is_only) {
            (_, true) if file.is_original => Class::Original,
            (None, true) => Class::Index,
            (None, false) if adds_zone() => Class::IndexInSecondZone,
            (None, false) => Class::SpareIndex,
            (Some(true), true) => Class::RecentEvents,
            (Some(true), false) => Class::SpareRecentEvents,
            (Some(false), true) => Class::Events,
            (Some(false), false) => Class::SpareEvents,
        };
        Worth { class, reads, tie_break: block.unwrap_or(u64::MAX - file.bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{Command, FileCopy, Health, Ledger, LocalLedger, NodeInfo, Roles};

    #[test]
    fn only_an_index_copy_in_a_second_zone_outranks_events_and_not_one_that_stands_in_for_a_lost_zone() {
        let info = |name: &str| NodeInfo {
            name: name.into(),
            address: String::new(),
            zone: Some(name[..1].into()),
            roles: Roles::ALL,
        };
        let ledger = LocalLedger::new(info("a1"));
        let incarnation = ["a2", "b1", "c1"].map(|name| ledger.join(info(name)))[2].vitals().incarnation();
        ledger.apply(Command::SetHealth { node: "c1".into(), incarnation, health: Health::DOWN }).unwrap();
        let (view, id) = (ledger.view(), FileId { epoch: Default::default(), seq: 0 });
        let class = |holders: &[&str]| {
            let copies = holders.iter().map(|&node| FileCopy { node: node.into(), incarnation, name: id }).collect();
            let file = File {
                id,
                hash: Default::default(),
                bytes: 1,
                copies,
                archived: None,
                is_original: false,
                is_lone: false,
            };
            Kinds::of(&view).worth(&"a1".into(), &file, 0).class
        };
        assert_eq!([class(&["a1"]), class(&["c1"])], [Class::Index; 2]);
        assert_eq!([class(&["b1"]), class(&["a1", "b1"])], [Class::IndexInSecondZone; 2]);
        assert_eq!([class(&["a1", "a2"]), class(&["a1", "a2", "b1"]), class(&["b1", "c1"])], [Class::SpareIndex; 3]);
        let original = File {
            id,
            hash: Default::default(),
            bytes: 9,
            copies: vec![],
            archived: None,
            is_original: true,
            is_lone: false,
        };
        assert!(Kinds::of(&view).worth(&"a1".into(), &original, 0).class > Class::Index);
        assert!(Class::SpareIndex < Class::Events && Class::RecentEvents < Class::IndexInSecondZone);
    }
}

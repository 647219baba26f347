//! An entry, and the one rule by which its records are joined.

use corvid::{B256, Height};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, btree_map};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// The most of a request or an error that is kept. Only a statement that is refused for its size is longer.
const MAX_TEXT_BYTES: usize = 8 << 20;

/// About what an entry takes beside its texts.
const FIXED_BYTES: usize = 320;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[schema(as = LogEntry)]
pub struct Entry {
    /// When it arrived, by the node's clock, or by most nodes' if that is wrong.
    #[schema(value_type = String)]
    pub time: Timestamp,
    /// Tells equal questions apart.
    pub nonce: u32,
    pub node: String,
    pub user: String,
    pub request: String,
    pub block: Option<Height>,
    #[schema(value_type = Option<String>)]
    pub block_hash: Option<B256>,
    /// Null unless the whole answer was given.
    pub certified: Option<bool>,
    pub funds_version: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tokens_version: Option<u64>,
    pub decoder_version: Option<u64>,
    pub error: Option<String>,
    /// No end is recorded: it is still being answered, or its node stopped. Left out if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unfinished: bool,
    /// Counts the records of one request. Readers are not shown it.
    #[serde(default, skip_serializing_if = "is_zero")]
    #[schema(ignore)]
    pub step: u8,
}

fn is_zero(step: &u8) -> bool {
    *step == 0
}

impl Entry {
    pub(crate) fn set_bound(&mut self, stamp: Option<ledger::Stamp>) {
        self.block = stamp.and_then(|stamp| stamp.block);
        self.block_hash = stamp.and_then(|stamp| stamp.block_hash);
        self.certified = stamp.map(|stamp| stamp.certified);
        self.funds_version = stamp.map(|stamp| stamp.funds_version.0);
        self.tokens_version = stamp.map(|stamp| stamp.tokens_version.0);
        self.decoder_version = stamp.map(|stamp| stamp.decoder_version.0);
    }

    pub(crate) fn set_end(&mut self, result: Result<(), String>) {
        self.certified = self.certified.filter(|_| result.is_ok());
        self.error = result.err().map(abridged);
    }

    /// The same for every record of one request. It is never stored.
    fn key(&self) -> Key {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((&self.node, &self.user));
        Key { time: self.time.as_nanosecond(), tie: i128::from(self.nonce) << 64 | i128::from(hash) }
    }

    /// Of two records of one request, an end outranks a start, a failure a success, and otherwise the later one wins.
    fn rank(&self) -> (bool, bool, u8) {
        (!self.unfinished, self.error.is_some(), self.step)
    }

    pub(crate) fn bytes(&self) -> usize {
        FIXED_BYTES + self.request.len() + self.error.as_ref().map_or(0, String::len)
    }
}

pub(crate) fn abridged(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
    text
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Order {
    #[default]
    OldestFirst,
    NewestFirst,
}

/// An entry's place in an [`Order`]. Newest first, both parts are negated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub time: i128,
    pub tie: i128,
}

impl Order {
    pub fn key(self, entry: &Entry) -> Key {
        let key = entry.key();
        if self == Order::OldestFirst { key } else { Key { time: -key.time, tie: -key.tie } }
    }

    /// The lowest and the highest [`Key::time`] of a period.
    pub fn span(self, first: Timestamp, last: Timestamp) -> (i128, i128) {
        let (first, last) = (first.as_nanosecond(), last.as_nanosecond());
        if self == Order::OldestFirst { (first, last) } else { (-last, -first) }
    }
}

/// Entries in order, each request once.
#[derive(Default)]
pub(crate) struct Sorted {
    entries: BTreeMap<Key, Entry>,
    pub bytes: usize,
}

impl Sorted {
    pub fn insert(&mut self, key: Key, entry: Entry) {
        match self.entries.entry(key) {
            btree_map::Entry::Vacant(slot) => self.bytes += slot.insert(entry).bytes(),
            btree_map::Entry::Occupied(mut slot) if entry.rank() > slot.get().rank() => {
                self.bytes += entry.bytes();
                self.bytes -= slot.insert(entry).bytes();
            }
            btree_map::Entry::Occupied(_) => {}
        }
    }

    /// The first entry, if its [`Key::time`] is below `end`.
    pub fn pop_before(&mut self, end: i128) -> Option<(Key, Entry)> {
        let (key, entry) = self.entries.first_entry().filter(|first| first.key().time < end)?.remove_entry();
        self.bytes -= entry.bytes();
        Some((key, entry))
    }

    pub fn into_entries(self) -> impl Iterator<Item = Entry> {
        self.entries.into_values()
    }
}

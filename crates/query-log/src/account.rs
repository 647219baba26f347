//! What the archive has of each stream, and so which entries it may lack. This does no I/O.
//!
//! A stream is whole if the archive has every byte that is known to have counted, and no later byte can have. The
//! second holds if its writer has ended it, or if no two holders that suffice for a line to count are both unread.

use crate::stream::{Header, Mark, StreamId, suffice};
use crate::{Loss, WRITE_TIMEOUT};
use jiff::Timestamp;
use ledger::NodeName;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// The writers whose whole streams are remembered, so that an old disk image which has one raises no doubt.
const WRITERS: usize = 256;

const SILENT: &str = "the nodes that hold them do not answer, or cannot read them";
const LOST: &str = "the nodes that held them lost their disks, got older ones, or were removed";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Accounts {
    /// The streams that are not whole, and those that the last round made so.
    pub open: BTreeMap<StreamId, Account>,
    /// The last stream of each recent writer that has had an account.
    newest: VecDeque<StreamId>,
    /// Streams before those that have had none. A round that many nodes miss may find a later stream first.
    skipped: Vec<Range<StreamId>>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The most that any of its marks has said.
    pub mark: Mark,
    /// The archive has its bytes up to here without a gap.
    pub archived: u64,
    /// The end of a copy that went on after a damaged line.
    pub damaged_until: u64,
    /// For each holder.
    pub copies: Vec<CopyState>,
    /// The time of the newest entry among the `archived` bytes, or that of the stream's opening.
    pub newest: Timestamp,
    /// When a round last found that it had grown.
    pub grown: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum CopyState {
    Unread,
    /// The archive has all that the holder ever took.
    Read,
    /// It becomes [`Self::Read`] if the copy turns up.
    Lost,
}

/// What a round learnt of one holder's copy.
pub(crate) enum Finding {
    /// The holder did not answer, or its copy could not be read to the end.
    Nothing,
    Read {
        length: u64,
    },
    Absent {
        is_new_disk: bool,
    },
    /// The holder is not one of the cluster's nodes.
    Removed,
}

impl Accounts {
    /// Opens or updates a stream's account.
    pub fn note(&mut self, stream: StreamId, mark: Mark, now: Timestamp) {
        if let Some(account) = self.open.get_mut(&stream).filter(|known| known.mark.header == mark.header) {
            let counted = account.mark.counted();
            // No mark says more than the last. One would put back in doubt an account that was opened again, below.
            if !account.mark.is_final {
                account.mark.merge(&mark);
            }
            account.grown = if account.mark.counted() > counted { now } else { account.grown };
            return;
        }
        // Otherwise it was whole once, and its holders have let it go. Whatever has turned up is archived again.
        let mark = if self.remember(stream) { mark } else { Mark { is_final: true, ..Mark::new(mark.header) } };
        self.open.insert(stream, Account::new(mark, now));
    }

    /// The number after the last one of this stream's writer that has had an account.
    fn next_number(&self, stream: &StreamId) -> u64 {
        self.newest.iter().find(|last| last.writer == stream.writer).map_or(0, |last| last.number) + 1
    }

    pub fn has_had(&self, stream: &StreamId) -> bool {
        stream.number < self.next_number(stream) && !self.skipped.iter().any(|streams| streams.contains(stream))
    }

    /// Notes that `stream` has had an account, and says whether this is its first.
    fn remember(&mut self, stream: StreamId) -> bool {
        if self.has_had(&stream) {
            return false;
        }
        let numbered = |number| StreamId { number, ..stream };
        if let Some(nth) = self.skipped.iter().position(|streams| streams.contains(&stream)) {
            let Range { start, end } = self.skipped.remove(nth);
            self.skipped.extend([start..stream, numbered(stream.number + 1)..end]);
        } else {
            self.skipped.push(numbered(self.next_number(&stream))..stream);
            self.newest.retain(|last| last.writer != stream.writer);
            self.newest.push_front(stream);
            self.newest.truncate(WRITERS);
        }
        self.skipped.retain(|it| !it.is_empty() && self.newest.iter().any(|last| last.writer == it.start.writer));
        true
    }

    pub fn are_whole(&self) -> bool {
        self.open.values().all(Account::is_whole)
    }

    /// Drops its doubts of the streams that `other` rounds have archived whole.
    pub fn settle_by(&mut self, other: &Self) {
        self.open.retain(|stream, account| {
            account.is_whole() || !other.open.get(stream).map_or_else(|| other.has_had(stream), Account::is_whole)
        });
    }

    /// Whether the archive need not be told the difference.
    pub fn says_as_much_as(&self, other: &Self) -> bool {
        let doubted = |accounts: &Self| Vec::from_iter(accounts.open.clone().into_iter().filter(|it| !it.1.is_whole()));
        self.newest == other.newest && self.skipped == other.skipped && doubted(self) == doubted(other)
    }

    pub fn losses(&self, now: Timestamp) -> impl Iterator<Item = Loss> {
        self.open.values().filter_map(move |account| account.loss(now))
    }

    /// Whether lines that counted, of a stream that was opened before `time`, are only on holders that were not read.
    pub fn await_lines_from_before(&self, time: Timestamp) -> bool {
        let awaits = |it: &Account| it.archived < it.mark.counted() && it.copies.contains(&CopyState::Unread);
        self.open.values().any(|account| account.mark.header.opened < time && awaits(account))
    }

    /// Whether some entries that may yet be had would be lost with this node's disk.
    pub fn depend_on(&self, node: &NodeName) -> bool {
        self.open.values().any(|account| {
            let is_own = |nth: usize| account.mark.header.holders[nth].node == *node;
            let is_gone = |nth, state| state == CopyState::Lost || (state == CopyState::Unread && is_own(nth));
            account.is_whole_if(|_, state| state == CopyState::Lost) && !account.is_whole_if(is_gone)
        })
    }
}

impl Account {
    fn new(mark: Mark, now: Timestamp) -> Self {
        let (copies, newest) = (vec![CopyState::Unread; mark.synced.len()], mark.header.opened);
        Self { mark, archived: 0, damaged_until: 0, copies, newest, grown: now }
    }

    /// For a stream of which only copies without a readable header are left, one of them on `node`.
    pub fn headless(node: NodeName, now: Timestamp) -> Self {
        Self::new(Mark::new(Header { node, opened: now, holders: Vec::new() }), now)
    }

    pub fn note_copy(&mut self, nth: usize, finding: Finding) {
        let (state, synced) = (&mut self.copies[nth], self.mark.synced[nth]);
        *state = match (*state, finding) {
            (CopyState::Read, _) | (_, Finding::Nothing) => *state,
            (_, Finding::Read { length }) if length >= synced => CopyState::Read,
            // It was never reached.
            (CopyState::Unread, Finding::Absent { is_new_disk: false }) if synced == 0 => CopyState::Read,
            _ => CopyState::Lost,
        };
    }

    pub fn awaits(&self, node: &NodeName) -> bool {
        let mut copies = self.mark.header.holders.iter().zip(&self.copies);
        copies.any(|(holder, state)| holder.node == *node && *state == CopyState::Unread)
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole_if(|_, state| state != CopyState::Read)
    }

    /// What it may lack although it is whole, if the holders that have restarted are on images from after its last mark.
    pub fn doubt(&self, has_restarted: impl Fn(&NodeName) -> bool, now: Timestamp) -> Option<Loss> {
        let is_unsure =
            |nth: usize, state| state != CopyState::Read || has_restarted(&self.mark.header.holders[nth].node);
        (self.is_whole() && !self.is_whole_if(is_unsure)).then(|| Loss::restart_gap(self.whole_until(), now))
    }

    /// A line may wait so long before it goes in a stream.
    fn whole_until(&self) -> Option<Timestamp> {
        self.newest.checked_sub(WRITE_TIMEOUT).ok()
    }

    /// Whether it would be whole if the unread copies were read, but for those that `is_gone` picks.
    fn is_whole_if(&self, is_gone: impl Fn(usize, CopyState) -> bool) -> bool {
        let is_gone = |nth: usize| is_gone(nth, self.copies[nth]);
        let counted =
            if self.mark.is_final { self.mark.counted() } else { self.mark.counted().max(self.damaged_until) };
        let will_come = |nth: usize| self.copies[nth] == CopyState::Unread && !is_gone(nth);
        let has_counted = self.archived >= counted || (0..self.copies.len()).any(will_come);
        has_counted && (self.mark.is_final || !suffice(&self.mark.header.holders, is_gone))
    }

    fn loss(&self, now: Timestamp) -> Option<Loss> {
        let (until, error) = match self.is_whole_if(|_, state| state == CopyState::Lost) {
            _ if self.is_whole() => return None,
            true => (now, SILENT),
            false => (self.grown, LOST),
        };
        Some(Loss {
            since: self.whole_until(),
            until: until.max(self.newest),
            node: Some(self.mark.header.node.clone()),
            error: error.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::Holder;

    #[test]
    fn a_stream_that_turns_up_after_a_later_one_is_whole_only_if_it_has_had_an_account() {
        let (mut accounts, now) = (Accounts::default(), Timestamp::UNIX_EPOCH);
        let holders = Vec::from_iter((0..).zip(["a", "b"]).map(|(group, node)| Holder { node: node.into(), group }));
        let mark =
            Mark { header: Header { node: "a".into(), opened: now, holders }, synced: vec![9; 2], is_final: true };
        let are_whole = [4, 2, 2, 1, 3, 4].map(|number| {
            let stream = StreamId { writer: 7, number };
            accounts.note(stream, mark.clone(), now);
            accounts.open.remove(&stream).unwrap().is_whole()
        });
        assert_eq!(are_whole, [false, false, true, false, false, true]);
    }
}

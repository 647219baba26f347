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
            account.mark.merge(&mark);
            account.grown = if account.mark.counted() > counted { now } else { account.grown };
            return;
        }
        // It was whole once, and its holders have let it go. Whatever has turned up is archived again.
        let was_whole = self.newest.iter().any(|last| last.writer == stream.writer && last.number >= stream.number);
        let mark = if was_whole { Mark { is_final: true, ..Mark::new(mark.header) } } else { mark };
        if !was_whole {
            self.newest.retain(|last| last.writer != stream.writer);
            self.newest.push_front(stream);
            self.newest.truncate(WRITERS);
        }
        self.open.insert(stream, Account::new(mark, now));
    }

    /// Whether the archive need not be told the difference.
    pub fn says_as_much_as(&self, other: &Self) -> bool {
        let doubted = |accounts: &Self| Vec::from_iter(accounts.open.clone().into_iter().filter(|it| !it.1.is_whole()));
        self.newest == other.newest && doubted(self) == doubted(other)
    }

    pub fn losses(&self, now: Timestamp) -> impl Iterator<Item = Loss> {
        self.open.values().filter_map(move |account| account.loss(now))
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
        // A line may wait so long before it goes in a stream.
        let since = self.newest.checked_sub(WRITE_TIMEOUT).ok();
        Some(Loss {
            since,
            until: until.max(self.newest),
            node: Some(self.mark.header.node.clone()),
            error: error.into(),
        })
    }
}

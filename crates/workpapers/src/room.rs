//! How much the registers may take, and how much of that one user may. Nothing is ever deleted, so nobody may have it all.

use crate::entry::Entry;
use crate::{Act, Attachment, Registers, Result, require};
use corvid::B256;
use ledger::{COPIES, State};
use std::collections::{HashMap, HashSet};

/// Of each query node's memory. Together they are half of what the smallest is allowed.
const RUN_BYTES: u64 = 1536 << 20;
const SIGN_OFF_BYTES: u64 = 512 << 20;
const MAX_ATTACHED_BYTES: u64 = 256 << 30;

/// Attachments may take a tenth of the stores' room. None is ever evicted or deleted, so they must leave the rest to the chain.
const ATTACHED_SHARE_DIVISOR: u64 = 10;

/// What each user has of one room.
#[derive(Default)]
struct Shares(HashMap<String, u64>);

impl Shares {
    /// A user may have three quarters of what the others have left.
    ///
    /// What an earlier version let one take beyond that counts against nobody else.
    fn check(&self, user: &str, bytes: u64, room: u64, what: &str) -> Result<()> {
        let part = |bytes: u64| bytes - bytes / 4;
        let others = self.0.iter().filter(|(name, _)| *name != user).map(|(_, &bytes)| bytes.min(part(room)));
        let (own, most) = (self.0.get(user).copied().unwrap_or(0), part(room.saturating_sub(others.sum())));
        require!(
            bytes == 0 || own + bytes <= most,
            Limit,
            "nothing was saved: this needs {} KiB of the cluster's {} MiB for {what}. You have {} KiB left, since one user \
             may take three quarters of what the others have not",
            bytes.div_ceil(1 << 10),
            room >> 20,
            most.saturating_sub(own) >> 10
        );
        Ok(())
    }

    fn take(&mut self, user: &str, bytes: u64) {
        *self.0.entry(user.into()).or_default() += bytes;
    }
}

#[derive(Default)]
pub(crate) struct Room {
    runs: Shares,
    sign_offs: Shares,
    attachments: Shares,
    attached: HashSet<B256>,
}

/// What one entry takes.
pub(crate) struct Need {
    user: String,
    is_run: bool,
    /// Its memory, or its text if that is more, since every node reads that at its start.
    bytes: u64,
    files: HashMap<B256, u64>,
}

impl Need {
    /// `None` if it must always be taken.
    pub fn of(entry: &Entry, text: &[u8], registers: &Registers) -> Option<Self> {
        let (is_run, files) = match &entry.act {
            Act::Run { .. } => (true, &[][..]),
            Act::Explain(_, explanation) => (false, &explanation.files[..]),
            Act::Approve(_) => (false, &[][..]),
            Act::GiveUp(_) => return None,
        };
        let files = files.iter().map(|&Attachment { sha256, bytes, .. }| (sha256, bytes)).collect();
        let bytes = registers.bytes_for(entry).max(text.len()) as u64;
        Some(Self { user: entry.by.to_lowercase(), is_run, bytes, files })
    }
}

impl Room {
    pub fn check(&self, need: &Need, view: &State) -> Result<()> {
        match need.is_run {
            true => self.runs.check(&need.user, need.bytes, RUN_BYTES, "runs")?,
            false => self.sign_offs.check(&need.user, need.bytes, SIGN_OFF_BYTES, "explanations and approvals")?,
        }
        let (room, what) = match room_for_originals(view).map(|room| room / ATTACHED_SHARE_DIVISOR) {
            Some(share @ ..MAX_ATTACHED_BYTES) => {
                (share, "attachments, a tenth of its stores' room, which an admin can add to")
            }
            _ => (MAX_ATTACHED_BYTES, "attachments"),
        };
        self.attachments.check(&need.user, self.new_bytes(need), room, what)
    }

    pub fn take(&mut self, need: Need) {
        self.attachments.take(&need.user, self.new_bytes(&need));
        let shares = if need.is_run { &mut self.runs } else { &mut self.sign_offs };
        shares.take(&need.user, need.bytes);
        self.attached.extend(need.files.into_keys());
    }

    /// A file that is attached twice is stored once.
    fn new_bytes(&self, need: &Need) -> u64 {
        need.files.iter().filter(|(sha256, _)| !self.attached.contains(*sha256)).map(|(_, bytes)| bytes).sum()
    }
}

/// The bytes that the stores can hold with all their copies, in equal parts on those that are large enough.
fn room_for_originals(view: &State) -> Option<u64> {
    let stores = view.nodes.iter().filter(|node| node.takes_writes());
    let mut rooms = Vec::from_iter(stores.filter_map(|store| store.lasting_bytes()));
    rooms.sort_unstable_by(|a, b| b.cmp(a));
    let copies = COPIES.min(rooms.len()) as u64;
    (1..).zip(rooms).filter(|&(count, _)| count >= copies).map(|(count, room)| count * room / copies).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn need(user: &str, is_run: bool, bytes: u64) -> Need {
        Need { user: user.into(), is_run, bytes, files: HashMap::new() }
    }

    #[test]
    fn each_person_leaves_room_for_the_next_and_together_they_stay_within_it() {
        let (mut room, view, mut all) = (Room::default(), State::default(), 0);
        for user in ["ann", "bob", "eve", "ann"] {
            for bytes in (10..31).rev().map(|power| 1 << power) {
                while room.check(&need(user, true, bytes), &view).is_ok() {
                    room.take(need(user, true, bytes));
                    all += bytes;
                }
            }
            room.check(&need("ian", true, 1 << 20), &view).unwrap();
        }
        assert!((RUN_BYTES / 10 * 9..=RUN_BYTES).contains(&all));
    }

    #[test]
    fn runs_that_were_saved_past_the_room_stop_only_their_authors_runs() {
        let (mut room, view) = (Room::default(), State::default());
        room.take(need("ann", true, 3 * RUN_BYTES));
        let fits = |user, is_run| room.check(&need(user, is_run, 1 << 20), &view).is_ok();
        assert_eq!([fits("ann", true), fits("ann", false), fits("bob", true)], [false, true, true]);
    }
}

//! The head of the workpapers: what people have said of the chain's figures, which nothing can make again.
//!
//! The entries are in files, and the ledger knows only which files those are and where they end. A file is in the archive
//! before it is listed, and an entry is acknowledged and shown only once the record has its commit.

use crate::command::require;
use crate::{FileId, Refusal, Revision, State, Subject, User};
use corvid::B256;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

/// The end of some first entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub entries: u64,
    /// Of them all, in order.
    pub digest: B256,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub(crate) end: End,
    /// Only the last entry can be waiting for the record.
    before_last: End,
    added_at: Revision,
    /// The files of entries, each under the number of entries before it.
    pub parts: OrdMap<u64, FileId>,
    attachments: OrdSet<FileId>,
}

/// One more entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Append {
    /// What it was checked against.
    pub after: End,
    /// Its [`End::digest`].
    pub digest: B256,
    pub part: FileId,
    /// Whether `part` begins with the entries of the last part, and replaces it. So files stay few.
    pub extends_last: bool,
    pub attachments: Vec<FileId>,
    /// Who must still have this token and these rights.
    pub author: User,
}

impl Append {
    pub fn files(&self) -> Vec<FileId> {
        [&self.attachments[..], &[self.part]].concat()
    }
}

impl Head {
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.parts.values().chain(&self.attachments).copied()
    }
}

impl State {
    /// The entries that no disk can take back. No other may be shown, or built upon.
    pub fn recorded_workpapers(&self) -> End {
        if self.awaits_workpaper() { self.workpapers.before_last } else { self.workpapers.end }
    }

    /// Whether an entry is committed, and waits for the record.
    pub fn awaits_workpaper(&self) -> bool {
        self.record.has_begun() && self.workpapers.added_at > self.recorded_revision()
    }

    /// How many of their files a restore would lack, and a store can still upload. All count while the archive may have
    /// gone back, and has not been listed.
    pub fn unarchived_workpapers(&self) -> usize {
        let suspects = match self.record.mended_at {
            Some(_) => self.workpapers.files().collect(),
            None => self.inventory().unarchived.union(self.record.uploads.iter().map(|(_, id)| *id).collect()),
        };
        suspects
            .iter()
            .filter_map(|id| self.files.get(*id))
            .filter(|it| it.is_original && !it.copies.is_empty())
            .count()
    }

    /// Returns the file that it replaces.
    pub(crate) fn append_workpaper(&mut self, append: Append) -> Result<Vec<FileId>, Refusal> {
        let Append { after, digest, part, extends_last, attachments, author } = append;
        if after != self.workpapers.end || self.awaits_workpaper() {
            return Err(Refusal::Taken);
        }
        if !self.access.lists(&author) {
            return Err(Refusal::Overtaken(Subject::user(&author.name)));
        }
        let head = &mut self.workpapers;
        let last = head.parts.get_max().map(|(first, _)| *first).filter(|_| extends_last);
        require!(last.is_some() == extends_last, "there is no file of entries to extend");
        head.attachments.extend(attachments);
        (head.before_last, head.end, head.added_at) =
            (after, End { entries: after.entries + 1, digest }, self.revision);
        Ok(Vec::from_iter(head.parts.insert(last.unwrap_or(after.entries), part)))
    }
}

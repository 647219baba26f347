//! The copies of files that the archive holds.
//!
//! Two rules keep every recorded state readable through its W from the archive alone. W passes a segment only once its
//! files are there, and a settled segment whose files are there is replaced only by one whose files are there too.
//!
//! After an upgrade or damage the archive lacks files below W. W then stays until it has all that the stores can give it.

use crate::command::require;
use crate::stored::Rules;
use crate::{
    COUNTS_PER_GENERATION, CopyName, Epoch, File, FileId, Generation, Lease, NodeName, Refusal, Revision, Segment,
    State, Task,
};
use corvid::{Height, Span};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// Where a file is in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveCopy {
    /// The object that has it, beside other files of the same write.
    pub pack: CopyName,
    pub offset: u64,
    /// A bucket keeps several copies by itself. A folder is one disk more.
    pub in_bucket: bool,
    /// It was found absent or altered, and counts for nothing. It stays listed, and so is kept, in case it comes right.
    pub is_damaged: bool,
}

/// What a store has found out about the archive. Each file comes with the pack that was read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ArchiveReport {
    Damaged(Vec<(FileId, CopyName)>),
    Whole(Vec<(FileId, CopyName)>),
    /// It is short of room, and gives up its copies of these files, which it has just read back whole from a bucket.
    Evicted(NodeName, Vec<(FileId, CopyName)>),
    /// An operator has moved the archive between a folder and a bucket.
    Moved {
        in_bucket: bool,
    },
    /// It has listed the archive after this revision, and has reported each of its packs that is absent.
    Listed(Revision),
    /// It has given the archive every object of the query log that the stores had after this revision.
    QueryLogPutBack(Revision),
    /// It has found that the archive lacks an object of the query log, and so may lack more.
    QueryLogDamaged,
}

/// What is left to know of the last repairs of the archive, once they have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Repairs {
    /// The last [`crate::RecordStep::Mend`] after which the archive has been listed.
    listed_mend: Option<Revision>,
    /// When the query log was last put back. A restore is refused until the record has that.
    pub query_log_put_back: Revision,
}

impl Rules {
    /// A repair of the archive is remembered until the record has it.
    fn remembers_repairs(self) -> bool {
        self > Self::V0_7
    }
}

/// The packs of one generation. They have a folder of their own, so no other ledger ever uses their names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackFolder {
    pub(crate) generation: Generation,
    /// The leases that this ledger knows of. Any other pack there is of a tail that was lost, or of a rival history.
    pub epochs: RangeInclusive<Epoch>,
    /// It belongs to the cluster that this one rehearses, and is only read.
    pub is_lent: bool,
}

impl PackFolder {
    pub fn name(&self) -> String {
        format!("{}-{:016x}", self.generation.number, self.generation.id as u64)
    }
}

/// By first epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackFolders(OrdMap<Epoch, PackFolder>);

impl PackFolders {
    pub fn iter(&self) -> impl Iterator<Item = &PackFolder> {
        self.0.values()
    }

    /// Ends the last folder at `granted`, and begins the next at `first`.
    pub(crate) fn begin(&mut self, generation: Generation, granted: Epoch, first: Epoch) {
        if let Some(&(start, _)) = self.0.get_max() {
            self.0[&start].epochs = start..=granted;
        }
        self.0.insert(first, PackFolder { generation, epochs: first..=Epoch(u64::MAX), is_lent: false });
    }

    pub(crate) fn lend(&mut self) {
        self.0 = self.0.iter().map(|(first, it)| (*first, PackFolder { is_lent: true, ..it.clone() })).collect();
    }
}

impl File {
    /// The archive's copy, unless it is known to be damaged.
    pub fn archive_copy(&self) -> Option<ArchiveCopy> {
        self.archived.filter(|copy| !copy.is_damaged)
    }

    /// Whether it is safe with no copy on any store.
    pub fn is_in_bucket(&self) -> bool {
        !self.is_original && self.archive_copy().is_some_and(|copy| copy.in_bucket)
    }
}

impl State {
    /// The last [`crate::RecordStep::Mend`]. The record is sound only from a snapshot that has it.
    pub fn last_mend(&self) -> Option<Revision> {
        self.record.mended_at.or(self.record.repairs.listed_mend)
    }

    /// `None` for a lease from before the record began, or of a generation that this state has yet to reach.
    pub fn pack_folder(&self, pack: CopyName) -> Option<&PackFolder> {
        let is_reached = pack.epoch.0 <= (self.leases.last_epoch.0 + 1).next_multiple_of(COUNTS_PER_GENERATION);
        self.pack_folders.0.get_prev(&pack.epoch).map(|(_, folder)| folder).filter(|_| is_reached)
    }

    /// Whether the archive has all that is needed to read `segment`.
    pub fn is_archived(&self, segment: &Segment) -> bool {
        segment.files().all(|id| self.files.get(id).is_some_and(|file| file.archive_copy().is_some()))
    }

    /// The first block below W with a file that a store has yet to upload. One that no store has is a gap instead.
    pub fn first_owed_block(&self) -> Option<Height> {
        let is_owed = |id| self.files.get(id).is_some_and(|it| it.archive_copy().is_none() && !it.copies.is_empty());
        let end = if self.record.has_begun() { self.log.watermark_end() } else { 0 };
        let mut segments = self.log.segments_in(Span::new(self.record.uploaded_to, end));
        segments.find(|segment| segment.files().any(is_owed)).map(|segment| segment.span().start)
    }

    /// Whether W must stay, since the archive lacks earlier files or may have lost some.
    pub fn owes_archive(&self) -> bool {
        self.record.mended_at.is_some() || self.first_owed_block().is_some()
    }

    pub(crate) fn note_uploads(&mut self) {
        if self.record.has_begun() {
            self.record.uploaded_to = self.first_owed_block().unwrap_or(self.log.watermark_end());
        }
    }

    /// Notes that a store has a new copy of `file`, which may be of any block from `from` on.
    pub(crate) fn may_owe(&mut self, file: FileId, from: Height) {
        if self.files.get(file).is_some_and(|file| file.archive_copy().is_none()) {
            self.record.uploaded_to = self.record.uploaded_to.min(from);
        }
    }

    /// Notes that `files` are about to stand in for the segments in `span`. If a restore would lack any of those, it does
    /// so until the record has this commit.
    pub(crate) fn note_replacement(&mut self, span: Span, files: &[FileId]) {
        let certified = Span::new(span.start, span.end.min(self.log.watermark_end()).max(span.start));
        let is_new = |id| self.record.uploads.iter().any(|(_, upload)| *upload == id);
        let is_lacking = |segment: &Segment| !self.is_archived(segment) || segment.files().any(is_new);
        if self.rules.remembers_repairs()
            && self.record.has_begun()
            && !certified.is_empty()
            && self.log.segments_in(certified).any(|segment| is_lacking(segment))
        {
            self.record.uploads.extend(files.iter().map(|&id| (self.revision, id)));
        }
    }

    /// How many blocks through W a restore would lack. It looks at no segment while only the tip's files wait.
    ///
    /// All of them count while the archive may have gone back, and has not been listed.
    pub fn unarchived_blocks(&self) -> u64 {
        if self.record.mended_at.is_some() {
            return self.log.watermark_end();
        }
        let (mut waiting, end) = (self.inventory().unarchived, self.log.watermark_end());
        waiting.extend(self.record.uploads.iter().map(|(_, id)| *id));
        let above = self.log.segments.range(end..).flat_map(|(_, segment)| segment.files());
        let older = waiting.relative_complement(above.collect());
        let suspects = (!older.is_empty()).then(|| self.log.segments.range(..end)).into_iter().flatten();
        suspects.filter(|(_, it)| it.files().any(|id| older.contains(&id))).map(|(_, it)| it.span().len()).sum()
    }

    /// Whether the files that `task` commits must be in the archive already, since they stand in for some that are,
    /// or are acknowledged as soon as the record has their commit.
    pub fn must_archive(&self, task: &Task) -> bool {
        if *task == Task::Workpapers {
            return self.record.has_begun();
        }
        let (Task::Rewrite(span) | Task::Decode(_, span)) = task else { return false };
        self.log.segments_in(*span).any(|segment| self.is_archived(segment))
    }

    pub(crate) fn check_archived(&self, lease: &Lease, files: &[File]) -> Result<(), Refusal> {
        files.iter().flat_map(|file| &file.archived).try_for_each(|copy| lease.check_name(copy.pack))?;
        match files.iter().find(|file| file.archive_copy().is_none()) {
            Some(file) if self.must_archive(&lease.task) => Err(Refusal::NotArchived(file.id)),
            _ => Ok(()),
        }
    }

    /// A file that has gone meanwhile, or has a sound copy there already, is left as it is.
    pub(crate) fn commit_uploads(&mut self, lease: &Lease, uploads: Vec<(FileId, ArchiveCopy)>) -> Result<(), Refusal> {
        for (id, copy) in uploads {
            lease.check_name(copy.pack)?;
            require!(!self.query_log.pieces.contains_key(&id), "the query log goes to the archive by itself");
            let file = self.files.by_id.get_mut(&id).filter(|file| file.archive_copy().is_none());
            self.record.uploads.extend(file.is_some().then_some((self.revision, id)));
            if file.and_then(|file| file.archived.replace(copy)).is_some() {
                self.files.last_unlisted = self.revision;
            }
        }
        Ok(())
    }

    pub(crate) fn take_report(&mut self, report: ArchiveReport) {
        match report {
            ArchiveReport::Damaged(read) => {
                self.change_copies(self.still_there(read), |it| it.is_damaged = true);
                self.record.uploaded_to = 0;
            }
            ArchiveReport::Whole(read) => self.change_copies(self.still_there(read), |it| it.is_damaged = false),
            ArchiveReport::Evicted(node, read) => {
                for id in self.still_there(read) {
                    let is_safe = self.files.by_id[&id].is_in_bucket();
                    self.files.drop_copies(id, |copy| is_safe && copy.node == node, self.revision);
                }
            }
            ArchiveReport::Moved { in_bucket } => {
                self.change_copies(self.files.by_id.keys().copied().collect(), |it| it.in_bucket = in_bucket);
            }
            ArchiveReport::Listed(after) => {
                let listed = self.record.mended_at.take_if(|at| *at <= after);
                if listed.is_some() && self.rules.remembers_repairs() {
                    self.record.repairs.listed_mend = listed;
                }
            }
            ArchiveReport::QueryLogPutBack(after) => {
                if self.record.query_log_owed.take_if(|at| *at <= after).is_some() && self.rules.remembers_repairs() {
                    self.record.repairs.query_log_put_back = self.revision;
                }
            }
            ArchiveReport::QueryLogDamaged => _ = self.record.query_log_owed.get_or_insert(self.revision),
        }
    }

    /// The files that are still in the pack that was read.
    fn still_there(&self, read: Vec<(FileId, CopyName)>) -> Vec<FileId> {
        let pack_of = |id| Some(self.files.get(id)?.archived?.pack);
        read.into_iter().filter(|&(id, pack)| pack_of(id) == Some(pack)).map(|(id, _)| id).collect()
    }

    fn change_copies(&mut self, files: Vec<FileId>, change: impl Fn(&mut ArchiveCopy)) {
        files.iter().for_each(|id| self.files.by_id[id].archived.iter_mut().for_each(&change));
    }
}

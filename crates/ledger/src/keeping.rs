//! The one list of what a cluster must keep, and what the ledger knows of where each kind is.
//!
//! The status, readiness, the metrics, `check`, `backup` and `restore` all go through [`Kind`], and match it with no
//! catch-all. So a new kind does not compile until each of them has a place for it. Indexes and sums are made again, and
//! sessions end at a restore, so they are no kind.

use crate::{File, FileId, State};

/// The copies on stores with which a file that nothing can make again outlives the archive and a disk.
const SAFE_COPIES: usize = 2;

/// A kind of data that the cluster cannot make again by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// The ledger's own history: users, lists, periods, keys, the catalogue and W.
    Record,
    /// Those through W, which no endpoint may serve any more.
    Blocks,
    /// The entries and attachments of the registers of breaks.
    Registers,
    QueryLog,
}

/// How many pieces of one kind are not where they should be. The record and the query log each count as one piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lack {
    /// A restore from the archive alone would not be known to have them.
    pub unarchived: u64,
    /// Whether some of those have no copy anywhere, so that waiting does not help.
    pub is_lost: bool,
    /// They would be lost with the archive, or with that and one disk.
    pub unstored: u64,
}

impl Kind {
    pub fn all() -> impl Iterator<Item = Self> {
        std::iter::successors(Some(Self::Record), |kind| match kind {
            Self::Record => Some(Self::Blocks),
            Self::Blocks => Some(Self::Registers),
            Self::Registers => Some(Self::QueryLog),
            Self::QueryLog => None,
        })
    }

    /// So many of its pieces, in words.
    pub fn describe(self, count: u64) -> String {
        match self {
            Self::Record => "part of the ledger's record".into(),
            Self::Blocks => format!("{count} certified blocks"),
            Self::Registers => format!("{count} files of the registers of breaks"),
            Self::QueryLog => "parts of the query log".into(),
        }
    }
}

impl State {
    /// A repair counts only once the record has it, since a restore goes by that. This may walk the catalogue.
    ///
    /// The ledger believes what it was last told. Whoever calls the archive whole must also look at it.
    pub fn lack(&self, kind: Kind) -> Lack {
        let only_unarchived = |is_lacking: bool| Lack { unarchived: is_lacking.into(), ..Lack::default() };
        match kind {
            // Every member has the ledger.
            Kind::Record => only_unarchived(!self.record.has_begun() || self.record.mended_at.is_some()),
            // A bucket may have their only copy, and the chain has another.
            Kind::Blocks => {
                let unarchived = self.unarchived_blocks();
                let certified = corvid::Span::new(0, self.log.watermark_end());
                Lack { unarchived, is_lost: unarchived > 0 && self.losses_in(certified).next().is_some(), unstored: 0 }
            }
            Kind::Registers => {
                let lost = self.lost_papers().count();
                let unarchived = (self.unarchived_workpapers() + lost) as u64;
                Lack { unarchived, is_lost: lost > 0, unstored: self.unstored_workpapers() as u64 }
            }
            // Only the stores know which copies they have.
            Kind::QueryLog => {
                let is_recorded = self.record.repairs.query_log_put_back <= self.recorded_revision();
                // An upgrade may not have moved an earlier version's log yet. A piece that has no copy left is a named loss.
                let has_copy = |id: &FileId| self.files.get(*id).is_some_and(|file| !file.copies.is_empty());
                let is_unmoved =
                    self.query_log.pieces.keys().any(has_copy) || !self.query_log.spools.by_node.is_empty();
                only_unarchived(self.record.query_log_owed.is_some() || !is_recorded || is_unmoved)
            }
        }
    }

    /// The pieces of `kind` that the catalogue lists, oldest first. Each is a count and the files that it needs.
    pub fn listed(&self, kind: Kind) -> Box<dyn DoubleEndedIterator<Item = (u64, Vec<&File>)> + Send + '_> {
        let files = |ids: Vec<FileId>| Vec::from_iter(ids.into_iter().filter_map(|id| self.files.get(id)));
        match kind {
            Kind::Blocks => {
                let segments = self.log.segments.range(..self.log.watermark_end());
                Box::new(segments.map(move |(_, it)| (it.span().len(), files(it.files().collect()))))
            }
            Kind::Registers => {
                let mut ids = Vec::from_iter(self.workpapers.files());
                ids.sort_unstable();
                Box::new(ids.into_iter().map(move |id| (1, files(vec![id]))))
            }
            // They are objects of their own.
            Kind::Record | Kind::QueryLog => Box::new(std::iter::empty()),
        }
    }

    /// Those that a backup has left in the archive count too.
    fn unstored_workpapers(&self) -> usize {
        let wanted = self.nodes.iter().filter(|node| node.info.roles.store).take(SAFE_COPIES).count();
        let is_short = |file: &File| match file.copies.len() {
            0 => file.archive_copy().is_some(),
            copies => copies < wanted || file.copies_up(&self.nodes) == 0,
        };
        let papers = self.workpapers.papers.values();
        papers.filter(|id| id.is_none_or(|id| self.files.get(id).is_some_and(is_short))).count()
    }
}

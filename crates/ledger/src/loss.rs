//! What it means for a file or a segment to be lost. Status, the list of gaps and every repair go by this.

use crate::{File, FileId, Nodes, Segment, State};
use corvid::Span;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// How long a file may have copies only on nodes that are down before it is made again.
pub const STRANDED: Duration = Duration::from_secs(60);

/// Why a file cannot be read. The later is the worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    /// Every copy is on a node that is down, and may come back with it.
    Unreachable,
    /// No copy is listed.
    Destroyed,
}

/// Since when one node has seen each lost file so.
#[derive(Default)]
pub struct LostSince(BTreeMap<FileId, Instant>);

impl LostSince {
    /// The lost files that are not expected back: the destroyed, and those that have been unreachable for `patience`.
    pub fn given_up(&mut self, view: &State, now: Instant, patience: Duration) -> BTreeSet<FileId> {
        let lost = view.inventory().lost;
        self.0 = lost.keys().map(|id| (*id, self.0.get(id).copied().unwrap_or(now))).collect();
        let is_given_up = |id: &FileId| lost[id] == Loss::Destroyed || now - self.0[id] >= patience;
        lost.keys().copied().filter(is_given_up).collect()
    }
}

impl File {
    /// `None` while the archive or a node that is up has a copy.
    pub fn loss(&self, nodes: &Nodes) -> Option<Loss> {
        self.loss_with(self.copies_up(nodes))
    }

    pub(crate) fn loss_with(&self, copies_up: usize) -> Option<Loss> {
        (copies_up == 0 && self.archive_copy().is_none()).then_some(if self.copies.is_empty() {
            Loss::Destroyed
        } else {
            Loss::Unreachable
        })
    }
}

impl State {
    pub fn file_loss(&self, id: FileId) -> Option<Loss> {
        self.files.get(id).map_or(Some(Loss::Destroyed), |file| file.loss(&self.nodes))
    }

    /// A copy to plan from, in which `files` are destroyed.
    pub fn without_copies_of(&self, files: impl IntoIterator<Item = FileId>) -> State {
        let mut state = self.clone();
        files.into_iter().for_each(|id| state.files.drop_copies(id, |_| true, self.revision));
        state
    }

    /// The worst loss among the files that answers need: the records, the events and the active decoder's outcomes.
    pub fn segment_loss(&self, segment: &Segment) -> Option<Loss> {
        self.needed_files(segment).filter_map(|id| self.file_loss(id)).max()
    }

    /// Whether W may pass it, as far as its files go.
    pub(crate) fn is_certifiable(&self, segment: &Segment) -> bool {
        match self.record.has_begun() {
            true => self.is_archived(segment),
            false => !self.rules.stops_at_lost_files() || self.segment_loss(segment).is_none(),
        }
    }

    /// The blocks of each lost segment that overlaps `span`, in order. It looks at none while no file is lost.
    pub fn losses_in(&self, span: Span) -> impl Iterator<Item = (Span, Loss)> {
        let lost = self.inventory().lost;
        let suspects = (!lost.is_empty()).then(|| self.log.segments_in(span)).into_iter().flatten();
        suspects.filter_map(move |segment| {
            Some((segment.span(), *self.needed_files(segment).filter_map(|id| lost.get(&id)).max()?))
        })
    }

    fn needed_files(&self, segment: &Segment) -> impl Iterator<Item = FileId> + use<> {
        let outcomes = segment.decodings.get(&self.decoders.active).map(|decoding| decoding.outcomes);
        [segment.records, segment.events].into_iter().chain(outcomes)
    }
}

impl std::fmt::Display for Loss {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Loss::Unreachable => "every stored copy is on a node that is down",
            Loss::Destroyed => "every stored copy is lost, and the blocks are being fetched again",
        })
    }
}

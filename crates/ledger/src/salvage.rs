//! The tip's segments that left the log before they could be settled: for backfill, or for another unsigned branch.
//!
//! They may be orphans, so no answer uses them. But their events were saved, and no endpoint need serve them again. So
//! their files stay listed until those blocks are settled and stored, and backfill reads there what a checkpoint turns out to sign.
//!
//! The same goes for the segment in which a resolved dispute began, whose first blocks stand.

use crate::segment::files_of;
use crate::stored::Rules;
use crate::{Segment, State};
use corvid::{Height, Span};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// An endpoint can invent branches without end. Beyond this many segments, what is rolled back is not kept.
const MOST_ROLLED_BACK: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Salvage {
    /// By first block. They never overlap.
    handed_over: OrdMap<Height, Arc<Segment>>,
    /// They may be of several branches.
    #[serde(deserialize_with = "crate::stored::added_since_0_5")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    rolled_back: Vector<Arc<Segment>>,
    /// What a restore took off the log for a dispute, although their blocks through [`State::issued`] stand. They are in order.
    #[serde(deserialize_with = "crate::stored::added_since_0_5")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub partly_disputed: Vector<Arc<Segment>>,
}

impl Salvage {
    /// What a restore keeps.
    pub(crate) fn without_the_tip(self) -> Self {
        Self { partly_disputed: self.partly_disputed, ..Self::default() }
    }

    /// Those that overlap `span`. None crosses a checkpoint.
    pub fn segments_in(&self, span: Span) -> impl Iterator<Item = &Arc<Segment>> {
        let below = self.handed_over.range(..span.end).rev().map(|(_, segment)| segment);
        let rolled_back = self.rolled_back.iter().filter(move |it| it.span().overlaps(span));
        below.take_while(move |it| it.span().end > span.start).chain(rolled_back)
    }
}

impl Rules {
    /// What the tip rolls back outlives that until a checkpoint has decided.
    fn salvages_rollbacks(self) -> bool {
        self > Self::V0_5
    }
}

impl State {
    /// Takes what a handover has removed from the log. What lay above the new frontier is known to be orphaned.
    pub(crate) fn set_aside(&mut self, removed: Vec<Arc<Segment>>) {
        let may_be_signed = |it: &Arc<Segment>| self.rules.salvages_the_tip() && it.span().end <= self.log.frontier;
        let (kept, orphans): (Vec<_>, Vec<_>) = removed.into_iter().partition(may_be_signed);
        self.salvage.handed_over.extend(kept.into_iter().map(|segment| (segment.span().start, segment)));
        self.files.unlist(files_of(&orphans), self.revision);
    }

    /// Takes what a commit of the tip has removed from the log. Nothing need have signed the branch that replaces it.
    pub(crate) fn keep_rolled_back(&mut self, mut removed: Vec<Arc<Segment>>) {
        if self.rules.salvages_rollbacks() {
            let room = MOST_ROLLED_BACK - self.salvage.rolled_back.len();
            self.salvage.rolled_back.extend(removed.drain(..room.min(removed.len())));
        }
        self.files.unlist(files_of(&removed), self.revision);
    }

    /// Lets go of those whose blocks the log has again.
    pub(crate) fn release_salvage(&mut self) {
        let is_stored = |it: &&Arc<Segment>| self.log.segment_at(it.span().start).is_some();
        let spent = Vec::from_iter(self.salvage.handed_over.values().filter(is_stored).cloned());
        spent.iter().for_each(|segment| drop(self.salvage.handed_over.remove(&segment.span().start)));
        self.files.unlist(files_of(&spent), self.revision);
    }

    /// Lets go of all but those that have blocks of `needed`.
    pub(crate) fn release_partly_disputed(&mut self, needed: Span) {
        let all = std::mem::take(&mut self.salvage.partly_disputed).into_iter();
        let (kept, spent): (Vec<_>, Vec<_>) = all.partition(|it| !needed.is_empty() && it.span().overlaps(needed));
        self.salvage.partly_disputed = kept.into();
        self.files.unlist(files_of(&spent), self.revision);
    }

    /// One is not needed once the log has settled blocks in its place, or the same ones.
    pub(crate) fn release_rolled_back(&mut self) {
        let log = &self.log;
        let is_spent = |it: &Arc<Segment>| {
            let is_decided =
                it.span().end <= log.frontier || log.hash_before(it.span().end) == Some(it.summary.last_hash);
            is_decided && it.span().heights().all(|block| log.segment_at(block).is_some())
        };
        let (spent, kept): (Vec<_>, Vec<_>) = self.salvage.rolled_back.iter().cloned().partition(is_spent);
        self.salvage.rolled_back = kept.into();
        self.files.unlist(files_of(&spent), self.revision);
    }
}

//! The tip's segments in blocks that went to backfill before they could be settled.
//!
//! They may be orphans, so no answer uses them. But their events were saved, and no endpoint need serve them again. So
//! their files stay listed until backfill has stored those blocks, and it reads there what a checkpoint turns out to sign.

use crate::segment::files_of;
use crate::{Segment, State};
use corvid::{Height, Span};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// By first block. They never overlap, and none crosses a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Salvage(OrdMap<Height, Arc<Segment>>);

impl Salvage {
    /// Those that overlap `span`, highest first.
    pub fn segments_in(&self, span: Span) -> impl Iterator<Item = &Arc<Segment>> {
        self.0.range(..span.end).rev().map(|(_, segment)| segment).take_while(move |it| it.span().end > span.start)
    }
}

impl State {
    /// Takes what a handover has removed from the log. What lay above the new frontier is known to be orphaned.
    pub(crate) fn set_aside(&mut self, removed: Vec<Arc<Segment>>) {
        let may_be_signed = |it: &Arc<Segment>| self.rules.salvages_the_tip() && it.span().end <= self.log.frontier;
        let (kept, orphans): (Vec<_>, Vec<_>) = removed.into_iter().partition(may_be_signed);
        self.salvage.0.extend(kept.into_iter().map(|segment| (segment.span().start, segment)));
        self.files.unlist(files_of(&orphans), self.revision);
    }

    /// Lets go of those whose blocks the log has again.
    pub(crate) fn release_salvage(&mut self) {
        let is_stored = |it: &&Arc<Segment>| self.log.segment_at(it.span().start).is_some();
        let spent = Vec::from_iter(self.salvage.0.values().filter(is_stored).cloned());
        spent.iter().for_each(|segment| drop(self.salvage.0.remove(&segment.span().start)));
        self.files.unlist(files_of(&spent), self.revision);
    }
}

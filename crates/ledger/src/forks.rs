//! The latest forks, kept for people to look at. No answer depends on them.

use crate::{IngestLog, Segment};
use corvid::{B256, Height, Millis, Span};
use imbl::Vector;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Forks kept: a screenful, and so a few kilobytes of every snapshot.
const REMEMBERED_FORKS: usize = 32;

/// Blocks that the tip owner had stored, and rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    pub orphaned: Span,
    pub events: u64,
    /// The hash and the time of the last orphaned block.
    pub head_hash: B256,
    pub head_time: Millis,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forks(pub(crate) Vector<Fork>);

impl Forks {
    /// Newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Fork> {
        self.0.iter()
    }

    /// Notes a rollback, given the log after its commit. Blocks below `from` only shared a segment with orphans, and those
    /// that the commit stored again were none either.
    pub(crate) fn note(&mut self, from: Height, removed: &[Arc<Segment>], log: &IngestLog) {
        let is_back = |segment: &Segment| log.hash_before(segment.span().end) == Some(segment.summary.last_hash);
        let orphans = &removed[removed.iter().rposition(|segment| is_back(segment)).map_or(0, |nth| nth + 1)..];
        let (Some(first), Some(last)) = (orphans.first(), orphans.last()) else { return };
        let shared = Span::new(first.span().start, from.max(first.span().start));
        let events = |segment: &Arc<Segment>| segment.summary.stored_events;
        let shared_events = log.segments_in(shared).filter(|it| shared.covers(it.span())).map(events).sum();
        self.0.push_front(Fork {
            orphaned: Span::new(shared.end, last.span().end),
            events: orphans.iter().map(events).sum::<u64>().saturating_sub(shared_events),
            head_hash: last.summary.last_hash,
            head_time: last.summary.last_time,
        });
        if self.0.len() > REMEMBERED_FORKS {
            self.0.pop_back();
        }
    }
}

//! A chain whose clock was set back, as a development node in Ethereum's format allows.

use crate::{GapReason, IngestLog, Segment, State};
use corvid::Height;

impl State {
    /// The lowest block that is known to have an earlier time than its parent. W never reaches it.
    ///
    /// Any block from there on may have any time, so no time then stands for a block.
    pub fn time_falls_at(&self) -> Option<Height> {
        if self.chain_kind.is_corvid() {
            return None;
        }
        let log = &self.log;
        let listed = log.gaps.values().flatten().find(|gap| gap.reason == Some(GapReason::TimeFalls));
        let stored = log.segments.range(log.watermark_end()..).find(|(_, segment)| log.time_falls_before(segment));
        listed.map(|gap| gap.blocks.start).into_iter().chain(stored.map(|(&start, _)| start)).min()
    }
}

impl IngestLog {
    /// Whether its first block is earlier than the stored parent. Sealing refuses a fall within a segment.
    pub(crate) fn time_falls_before(&self, segment: &Segment) -> bool {
        let below = segment.span().start.checked_sub(1).and_then(|parent| self.segment_at(parent));
        let below = below.filter(|below| below.summary.last_hash == segment.summary.parent);
        below.is_some_and(|below| segment.summary.first_time < below.summary.last_time)
    }
}

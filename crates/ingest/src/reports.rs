//! The making and the size of gap reports.

use corvid::{B256, Height, Span};
use ledger::{EventRun, Gap, GapKind, GapReason, IngestLog};
use segment::{Discrepancy, SealError};

/// Reports that one block may have. The last then says that there are more.
const PER_BLOCK: usize = 256;

/// Reports that one commit may have before its blocks get one each, and its fetch stops at the next checkpoint.
pub(crate) const PER_COMMIT: usize = 1024;

/// Reports that the ledger may hold before faults above them are no longer examined. About 2 MB on every node.
const IN_LEDGER: usize = 20_000;

/// A block as its child, a checkpoint or an endpoint's head names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Named {
    pub height: Height,
    pub hash: B256,
}

impl Named {
    pub fn gap(self, kind: GapKind, events: Option<EventRun>, reason: Option<GapReason>) -> Gap {
        Gap { blocks: Span::single(self.height), block_hash: Some(self.hash), events, kind, reason }
    }
}

/// A report on blocks of which nothing is known.
pub(crate) fn unknown(blocks: Span, reason: GapReason) -> Gap {
    Gap { blocks, block_hash: None, events: None, kind: GapKind::Missing, reason: Some(reason) }
}

/// A report on a block that has an earlier time than its parent.
pub(crate) fn too_early(block: Named) -> Gap {
    block.gap(GapKind::Unexpected, None, Some(GapReason::TimeFalls))
}

/// A report on a block that the source served rightly, and that did not survive sealing.
pub(crate) fn unsealed(block: Named, error: &SealError) -> Gap {
    if let SealError::TimeFalls(_) = error {
        return too_early(block);
    }
    let reason = Some(GapReason::Unsealed(error.to_string()));
    let SealError::AntiJoin { position, found, .. } = error else {
        return block.gap(GapKind::Altered, None, reason);
    };
    let kind = match found {
        Discrepancy::Dropped | Discrepancy::WronglySkipped => GapKind::Missing,
        Discrepancy::Repeated => GapKind::Duplicate,
        Discrepancy::Invented => GapKind::Unexpected,
        _ => GapKind::Altered,
    };
    block.gap(kind, Some(EventRun { tx_index: position.tx_index, event_index: position.event_index, count: 1 }), reason)
}

/// Whether a block's reports say only that nobody served it.
pub(crate) fn is_unserved(gaps: &[Gap]) -> bool {
    gaps.iter().all(|gap| gap.reason == Some(GapReason::NotServed))
}

/// Cuts one block's reports down to what may join `earlier` ones in a commit.
pub(crate) fn abridge(mut gaps: Vec<Gap>, earlier: usize) -> Vec<Gap> {
    let room = if earlier < PER_COMMIT { PER_BLOCK } else { 1 };
    if gaps.len() > room {
        gaps.truncate(room);
        gaps[room - 1].reason = Some(GapReason::Abridged);
    }
    gaps
}

/// Whether `fresh`, a block's reports in full, says what `listed` does.
pub(crate) fn is_unchanged(listed: &[Gap], fresh: &[Gap]) -> bool {
    match listed.split_last() {
        Some((last, before)) if last.reason == Some(GapReason::Abridged) => {
            fresh.len() > listed.len() && fresh.starts_with(before) && fresh[before.len()].events == last.events
        }
        _ => listed == fresh,
    }
}

/// Whether faults from `block` up get exact reports. The lowest always do, as they are what W waits for.
pub(crate) fn has_room(log: &IngestLog, block: Height) -> bool {
    let is_lowest = log.gaps.get_min().is_none_or(|(lowest, _)| block <= *lowest);
    is_lowest || log.gaps.values().map(Vec::len).sum::<usize>() < IN_LEDGER
}

//! The wording and the size of gap reports.

use corvid::{B256, Height, Span};
use ledger::{EventRun, Gap, GapKind, IngestLog};
use segment::{Discrepancy, SealError};

/// Reports that one block may have. The last then says that there are more.
const PER_BLOCK: usize = 256;

/// Reports that one commit may have before its blocks get one each, and its fetch stops at the next checkpoint.
pub(crate) const PER_COMMIT: usize = 1024;

/// Reports that the ledger may hold before faults above them are no longer examined. About 2 MB on every node.
const IN_LEDGER: usize = 20_000;

pub(crate) const NO_HEADER: &str = "no endpoint gave headers that link to a signed checkpoint";
pub(crate) const NO_ANSWER: &str = "no header could be had: no endpoint answers";
pub(crate) const DISPUTED: &str = "no header can be trusted: two signed checkpoints conflict";
pub(crate) const UNEXAMINED: &str = "some of these blocks are faulty, and are examined once fewer gaps are open";
pub(crate) const NOT_SERVED: &str = "no endpoint serves the block with this hash";
pub(crate) const NO_COUNTS: &str = "no endpoint gave the per-transaction counts that the header commits to";
pub(crate) const NO_FINGERPRINTS: &str = "an event is altered, and no endpoint gave fingerprints that name it";
const UNSEALED: &str = "the block was served whole, but could not be stored";
const ABRIDGED: &str = "this block has more faults than are listed";

/// A block as its child, a checkpoint or an endpoint's head names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Named {
    pub height: Height,
    pub hash: B256,
}

impl Named {
    pub fn gap(self, kind: GapKind, events: Option<EventRun>, note: Option<&str>) -> Gap {
        let note = note.map(str::to_owned);
        Gap { blocks: Span::single(self.height), block_hash: Some(self.hash), events, kind, note }
    }
}

/// A report on blocks of which nothing is known.
pub(crate) fn unknown(blocks: Span, note: &str) -> Gap {
    Gap { blocks, block_hash: None, events: None, kind: GapKind::Missing, note: Some(note.to_owned()) }
}

/// A report on a block that the source served rightly, and that did not survive sealing.
pub(crate) fn unsealed(block: Named, error: &SealError) -> Gap {
    let note = format!("{UNSEALED}: {error}");
    let SealError::AntiJoin { position, found, .. } = error else {
        return block.gap(GapKind::Altered, None, Some(&note));
    };
    let kind = match found {
        Discrepancy::Dropped | Discrepancy::WronglySkipped => GapKind::Missing,
        Discrepancy::Repeated => GapKind::Duplicate,
        Discrepancy::Invented => GapKind::Unexpected,
        _ => GapKind::Altered,
    };
    block.gap(
        kind,
        Some(EventRun { tx_index: position.tx_index, event_index: position.event_index, count: 1 }),
        Some(&note),
    )
}

pub(crate) fn is_unsealed(note: &str) -> bool {
    note.starts_with(UNSEALED)
}

/// Whether a block's reports say only that nobody served it.
pub(crate) fn is_unserved(gaps: &[Gap]) -> bool {
    gaps.iter().all(|gap| gap.note.as_deref() == Some(NOT_SERVED))
}

/// Cuts one block's reports down to what may join `earlier` ones in a commit.
pub(crate) fn abridge(mut gaps: Vec<Gap>, earlier: usize) -> Vec<Gap> {
    let room = if earlier < PER_COMMIT { PER_BLOCK } else { 1 };
    if gaps.len() > room {
        gaps.truncate(room);
        gaps[room - 1].note = Some(ABRIDGED.to_owned());
    }
    gaps
}

/// Whether `fresh`, a block's reports in full, says what `listed` does.
pub(crate) fn is_unchanged(listed: &[Gap], fresh: &[Gap]) -> bool {
    match listed.split_last() {
        Some((last, before)) if last.note.as_deref() == Some(ABRIDGED) => {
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

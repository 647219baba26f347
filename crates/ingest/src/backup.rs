//! What a backup keeps of the chain's history.

use ledger::{Genesis, State};
use segment::Reader;
use store::Store;

/// [`State::genesis`], with the very last undisputed checkpoint as `issued` if only a page of records has that.
///
/// If the page cannot be read, the backup is still sound, and its restore certifies fewer blocks.
pub async fn genesis(view: &State, store: &dyn Store) -> Option<Genesis> {
    let (mut genesis, end) = (view.genesis()?, view.log.certified_end());
    let is_short = genesis.issued.map_or(0, |issued| issued.end()) < end;
    if let Some(segment) = end.checked_sub(1).and_then(|last| view.log.segment_at(last)).filter(|_| is_short) {
        let below = corvid::Span::new(segment.span().start, end);
        let records = Reader::new(store, view, segment).records(below).await.unwrap_or_default();
        genesis.issued = records.iter().rev().find_map(|record| record.checkpoint).or(genesis.issued);
    }
    Some(genesis)
}

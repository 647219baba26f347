//! Remembers large funds' balances at the borders of folds, so that a look-up adds only the legs since one.

use crate::cache::weight;
use crate::definition::{Definition, Key};
use crate::gather::Gatherer;
use crate::plan::Detail;
use crate::section::{self, Piece};
use crate::{HoldingsError, compute};
use bytes::Bytes;
use corvid::{Height, Span};
use ledger::View;
use moka::sync::Cache;
use std::sync::Arc;

/// Pieces that weigh less than this together are summed again for every question, in a fraction of a millisecond.
const WORTH_KEEPING_BYTES: u64 = 64 << 10;

/// Folds end at or below W, so what is kept here never changes.
pub struct Openings(Cache<(Key, Height), Bytes>);

impl Openings {
    pub fn new(cache_bytes: u64) -> Self {
        Self(Cache::builder().max_capacity(cache_bytes).weigher(|_, bytes| weight(bytes)).build())
    }

    /// Pieces for the blocks below `end`. They give right balances, but do not tell what came in from what went out.
    pub async fn pieces(
        &self,
        gatherer: &Arc<Gatherer>,
        view: &View,
        definition: &Arc<Definition>,
        end: Height,
    ) -> Result<Vec<Piece>, HoldingsError> {
        let fold = view.index.levels[0].get_prev(&end).map_or(Span::default(), |(_, fold)| fold.span);
        let early = Span::new(0, if fold.end <= end { fold.end } else { fold.start });
        if let Some(section) = self.0.get(&(definition.key, early.end)) {
            let mut pieces = gatherer.pieces(view, definition, Span::new(early.end, end), Detail::SUMS).await?;
            pieces.push(Piece { section, sources: early });
            return Ok(pieces);
        }
        let pieces = gatherer.pieces(view, definition, Span::new(0, end), Detail::SUMS).await?;
        let (before, mut pieces): (Vec<_>, Vec<_>) = pieces.into_iter().partition(|piece| early.covers(piece.sources));
        let is_whole = pieces.iter().all(|piece| !early.overlaps(piece.sources));
        if is_whole && before.iter().map(|piece| u64::from(weight(&piece.section))).sum::<u64>() >= WORTH_KEEPING_BYTES
        {
            let section = compute(move || section::net(&before, early)).await?;
            self.0.insert((definition.key, early.end), Bytes::copy_from_slice(&section));
            pieces.push(Piece { section, sources: early });
        } else {
            pieces.extend(before);
        }
        Ok(pieces)
    }
}

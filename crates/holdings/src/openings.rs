//! Remembers large funds' balances at the borders of folds, so that a look-up adds only the legs since one.

use crate::cache::weight;
use crate::definition::{Definition, Key};
use crate::gather::Gatherer;
use crate::plan::Detail;
use crate::section::{self, Piece};
use crate::{AsOf, HoldingsError};
use bytes::Bytes;
use corvid::{Height, Span};
use ledger::DecoderVersion;
use moka::sync::Cache;
use std::sync::Arc;
use store::blocking;

/// Pieces that weigh less than this together are summed again for every question, in a fraction of a millisecond.
const WORTH_KEEPING_BYTES: u64 = 64 << 10;

/// Folds end at or below W, so what is kept here never changes.
pub struct Openings(Cache<(Key, DecoderVersion, Height), Bytes>);

impl Openings {
    pub fn new(cache_bytes: u64) -> Self {
        Self(Cache::builder().max_capacity(cache_bytes).weigher(|_, bytes| weight(bytes)).build())
    }

    /// Pieces for the blocks below `end`. They give right balances, but do not tell what came in from what went out.
    pub async fn pieces(
        &self,
        gatherer: &Arc<Gatherer>,
        as_of: &AsOf,
        definition: &Arc<Definition>,
        end: Height,
    ) -> Result<Vec<Piece>, HoldingsError> {
        let fold = as_of.view.index.levels[0].get_prev(&end).map_or(Span::default(), |(_, fold)| fold.span);
        let early = Span::new(0, if fold.end <= end { fold.end } else { fold.start });
        let late = gatherer.pieces(&as_of.view, definition, as_of.decoder, Span::new(early.end, end), Detail::SUMS);
        let (mut pieces, late) = futures::try_join!(self.opening(gatherer, as_of, definition, early), late)?;
        pieces.extend(late);
        Ok(pieces)
    }

    async fn opening(
        &self,
        gatherer: &Arc<Gatherer>,
        as_of: &AsOf,
        definition: &Arc<Definition>,
        sources: Span,
    ) -> Result<Vec<Piece>, HoldingsError> {
        let key = (definition.key, as_of.decoder, sources.end);
        if let Some(section) = self.0.get(&key) {
            return Ok(vec![Piece { section, sources }]);
        }
        let pieces = gatherer.pieces(&as_of.view, definition, as_of.decoder, sources, Detail::SUMS).await?;
        if pieces.iter().map(|piece| u64::from(weight(&piece.section))).sum::<u64>() < WORTH_KEEPING_BYTES {
            return Ok(pieces);
        }
        let section = blocking(move || section::net(&pieces, sources).map(|net| Bytes::copy_from_slice(&net))).await?;
        self.0.insert(key, section.clone());
        Ok(vec![Piece { section, sources }])
    }
}

//! Walks a definition's single postings in chain order, a window of segments at a time.

use crate::tokens::Tokens;
use crate::{AsOf, Holdings, HoldingsError};
use corvid::{Address, Height, Span};
use holdings_index::definition::Definition;
use holdings_index::plan::Detail;
use holdings_index::posting::Posting;
use holdings_index::section::Piece;
use std::sync::Arc;
use store::blocking;

/// The most segments whose legs are fetched at once. The number starts at one and doubles, so a busy fund reads few.
/// It starts again after a quiet stretch longer than this, since the next is likely to be as long.
const MAX_WINDOW_SEGMENTS: usize = 32;

pub struct Legs<'a> {
    pub holdings: &'a Holdings,
    pub as_of: &'a AsOf,
    pub definition: &'a Arc<Definition>,
    pub tokens: &'a Tokens,
    /// The end of the blocks walked so far.
    pub end: Height,
    /// The segments in the next window.
    pub width: usize,
}

impl Legs<'_> {
    /// The pieces of the next window that has a wanted posting, or `None` once the bound is passed.
    pub async fn next(
        &mut self,
        is_wanted: impl Fn(Address, &Posting) -> bool + Send + 'static,
    ) -> Result<Option<Vec<Piece>>, HoldingsError> {
        let Self { holdings, as_of, definition, .. } = *self;
        let (log, end) = (&as_of.view.log, as_of.block + 1);
        if self.end >= end {
            return Ok(None);
        }
        // Sums keep their first block, so a quiet stretch of any length is crossed in one step.
        let (ahead, tokens) =
            (holdings.pieces(as_of, definition, Span::new(self.end, end)).await?, self.tokens.clone());
        let next = blocking(move || {
            let mut next = end;
            let merged = tokens.merge(&ahead, |token, _, postings| {
                next = postings.iter().filter(|it| is_wanted(token, it)).fold(next, |next, it| next.min(it.source));
            });
            merged.map(|()| next)
        });
        let mut window = Span::new(next.await?, end);
        if log.segments_in(Span::new(self.end, window.start)).nth(MAX_WINDOW_SEGMENTS).is_some() {
            self.width = 1;
        }
        window.end = log.segments_in(window).nth(self.width).map_or(end, |beyond| beyond.span().start);
        (self.end, self.width) = (window.end, MAX_WINDOW_SEGMENTS.min(self.width * 2));
        holdings.gatherer.pieces(&as_of.view, definition, as_of.decoder, window, Detail::Legs).await.map(Some)
    }
}

//! The pieces of a scan. A long list is made only if it is read, since a join's first plans are made just to be weighed.

use super::scan::Piece;
use corvid::Span;
use ledger::{Segment, State, View};
use locator::overlap;
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

/// More segments than this are not listed at once. They make a query wide by their number alone.
const MANY_SEGMENTS: u64 = 256;
/// The blocks from whose segments the size of such a list is guessed.
const SAMPLES: u64 = 64;

type Listing = Box<dyn FnOnce() -> Vec<Piece> + Send>;

/// In chain order.
#[derive(Clone)]
pub(crate) struct Pieces {
    listed: Arc<LazyLock<Vec<Piece>, Listing>>,
    pub size: Size,
}

/// Only `blocks` is exact.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub pieces: u64,
    pub blocks: u64,
    pub events: u64,
}

/// What is stored of `span`.
pub(super) fn stored(view: &State, span: Span) -> impl Iterator<Item = Piece> {
    let piece = move |segment: &Arc<Segment>| Piece { span: overlap(span, segment.span()), segment: segment.clone() };
    view.log.segments_in(span).map(piece)
}

impl Pieces {
    /// `None` unless `span` has many segments and is within W, where the ledger allows no hole.
    pub(super) fn unlisted(view: &View, span: Span) -> Option<Self> {
        view.log.segments_in(span).nth(MANY_SEGMENTS as usize).filter(|_| span.end <= view.log.watermark_end())?;
        let (mut pieces, mut events) = (0, 0);
        for nth in 0..SAMPLES {
            let segment = view.log.segment_at(span.start + span.len() * (2 * nth + 1) / (2 * SAMPLES))?;
            pieces += span.len() / segment.span().len();
            events += span.len() * segment.summary.stored_events / segment.span().len();
        }
        let size = Size { pieces: MANY_SEGMENTS.max(pieces / SAMPLES), blocks: span.len(), events: events / SAMPLES };
        let view = view.clone();
        let list = move || {
            let all = Vec::from_iter(stored(&view, span));
            assert_eq!(all.iter().map(|piece| piece.span.len()).sum::<u64>(), span.len(), "W covers no hole");
            all
        };
        Some(Self { listed: Arc::new(LazyLock::new(Box::new(list))), size })
    }
}

impl FromIterator<Piece> for Pieces {
    fn from_iter<I: IntoIterator<Item = Piece>>(pieces: I) -> Self {
        let all = Vec::from_iter(pieces);
        let total = |measure: fn(&Piece) -> u64| all.iter().map(measure).sum();
        let size = Size {
            pieces: all.len() as u64,
            blocks: total(|it| it.span.len()),
            events: total(Piece::estimated_events),
        };
        Self { listed: Arc::new(LazyLock::new(Box::new(move || all))), size }
    }
}

impl Deref for Pieces {
    type Target = [Piece];

    fn deref(&self) -> &[Piece] {
        &self.listed
    }
}

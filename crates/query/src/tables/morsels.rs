//! The morsels of a scan. A long list is made only if it is read, since a join's first plans are made just to be weighed.

use super::scan::Morsel;
use corvid::Span;
use ledger::{Segment, State, View};
use locator::overlap;
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

/// More segments than this are not listed at once. They make a query wide by their number alone.
const MANY_SEGMENTS: u64 = 256;
/// The blocks from whose segments the size of such a list is guessed.
const SAMPLES: u64 = 64;

type Listing = Box<dyn FnOnce() -> Vec<Morsel> + Send>;

/// In chain order.
#[derive(Clone)]
pub(crate) struct Morsels {
    listed: Arc<LazyLock<Vec<Morsel>, Listing>>,
    pub size: Size,
}

/// Only `blocks` is exact.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub morsels: u64,
    pub blocks: u64,
    pub events: u64,
}

/// What is stored of `span`.
pub(super) fn stored(view: &State, span: Span) -> impl Iterator<Item = Morsel> {
    let morsel = move |segment: &Arc<Segment>| Morsel { span: overlap(span, segment.span()), segment: segment.clone() };
    view.log.segments_in(span).map(morsel)
}

impl Morsels {
    /// `None` unless `span` has many segments and is within W, where the ledger allows no hole.
    pub(super) fn unlisted(view: &View, span: Span) -> Option<Self> {
        view.log.segments_in(span).nth(MANY_SEGMENTS as usize).filter(|_| span.end <= view.log.watermark_end())?;
        let (mut morsels, mut events) = (0, 0);
        for nth in 0..SAMPLES {
            let segment = view.log.segment_at(span.start + span.len() * (2 * nth + 1) / (2 * SAMPLES))?;
            morsels += span.len() / segment.span().len();
            events += span.len() * segment.summary.stored_events / segment.span().len();
        }
        let size = Size { morsels: MANY_SEGMENTS.max(morsels / SAMPLES), blocks: span.len(), events: events / SAMPLES };
        let view = view.clone();
        let list = move || {
            let all = Vec::from_iter(stored(&view, span));
            assert_eq!(all.iter().map(|morsel| morsel.span.len()).sum::<u64>(), span.len(), "W covers no hole");
            all
        };
        Some(Self { listed: Arc::new(LazyLock::new(Box::new(list))), size })
    }
}

impl FromIterator<Morsel> for Morsels {
    fn from_iter<I: IntoIterator<Item = Morsel>>(morsels: I) -> Self {
        let all = Vec::from_iter(morsels);
        let total = |measure: fn(&Morsel) -> u64| all.iter().map(measure).sum();
        let size = Size {
            morsels: all.len() as u64,
            blocks: total(|it| it.span.len()),
            events: total(Morsel::estimated_events),
        };
        Self { listed: Arc::new(LazyLock::new(Box::new(move || all))), size }
    }
}

impl Deref for Morsels {
    type Target = [Morsel];

    fn deref(&self) -> &[Morsel] {
        &self.listed
    }
}

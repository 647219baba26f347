//! Sets of blocks.

use corvid::{Height, Span};

/// Sorted spans that do not touch: of blocks, or of milliseconds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spans(pub Vec<Span>);

impl Spans {
    pub fn all() -> Self {
        Self(vec![Span::new(0, Height::MAX)])
    }

    pub fn union(mut spans: Vec<Span>) -> Self {
        spans.retain(|span| !span.is_empty());
        spans.sort_unstable();
        spans.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            kept.end = if touches { kept.end.max(next.end) } else { kept.end };
            touches
        });
        Self(spans)
    }

    pub fn intersect(&self, other: &Self) -> Self {
        Self::union(self.0.iter().flat_map(|&span| other.within(span)).collect())
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Vec::new();
        for &span in &self.0 {
            let mut start = span.start;
            rest.extend(other.within(span).map(|it| Span::new(std::mem::replace(&mut start, it.end), it.start)));
            rest.push(Span::new(start, span.end));
        }
        Self::union(rest)
    }

    /// Its spans, cut to `span`.
    pub fn within(&self, span: Span) -> impl Iterator<Item = Span> {
        let rest = &self.0[self.0.partition_point(|it| it.end <= span.start)..];
        rest.iter().map(move |&it| overlap(span, it)).take_while(|it| !it.is_empty())
    }
}

/// The blocks that are in both. It is empty if there are none.
pub fn overlap(a: Span, b: Span) -> Span {
    Span::new(a.start.max(b.start), a.end.min(b.end))
}

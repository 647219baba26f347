//! The source's estimate of where the events are. Nothing commits to it, so it decides only the sizes of ranges.

use crate::Ingest;
use chain::Frame;
use corvid::wire::{self, Request};
use corvid::{CHECKPOINT_INTERVAL, Height, Span};
use store::Priority;

/// Parts of a span whose events the source estimates.
const MOST_SAMPLES: u64 = 16_384;

/// What a block is taken to hold when no endpoint gives an estimate.
const GUESSED_EVENTS: u64 = 250;

pub(super) struct Density {
    /// Its borders are checkpoints.
    pub span: Span,
    /// The events of each of the span's equal parts.
    pub parts: Vec<u64>,
}

impl Density {
    pub async fn of(ingest: &Ingest, span: Span) -> Self {
        let samples = (span.len() / CHECKPOINT_INTERVAL).clamp(1, MOST_SAMPLES) as u32;
        let mut round = ingest.source.round(1);
        while let Some((_, mut frames)) = round.ask(Request::Density { span, samples }, Priority::Tip).await {
            if let Some(Frame::Density(parts)) = frames.pop()
                && parts.len() == samples as usize
            {
                return Self { span, parts };
            }
        }
        Self { span, parts: vec![span.len().saturating_mul(GUESSED_EVENTS)] }
    }

    /// The first block and the events of each window of `span`, which must be within this one's.
    pub fn windows(&self, span: Span) -> impl Iterator<Item = (Height, u64)> {
        let part_at = |index: usize| wire::density_part(self.span, self.parts.len() as u32, index as u32);
        let mut part = (u128::from(span.start - self.span.start) * self.parts.len() as u128
            / u128::from(self.span.len())) as usize;
        span.heights().step_by(CHECKPOINT_INTERVAL as usize).map(move |at| {
            while part_at(part).end <= at {
                part += 1;
            }
            (at, self.parts[part].saturating_mul(CHECKPOINT_INTERVAL) / part_at(part).len())
        })
    }

    pub fn events(&self, span: Span) -> u64 {
        self.windows(span).fold(0, |sum, (_, events)| sum.saturating_add(events))
    }
}

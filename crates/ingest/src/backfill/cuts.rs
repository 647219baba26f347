//! Where ranges end: by events, not blocks, and ever smaller towards the end, so that all workers finish together.

use crate::{Ingest, Sizes, turns};
use corvid::wire::{self, Frame, Request};
use corvid::{CHECKPOINT_INTERVAL, Height, Span};
use store::Priority;

/// Parts of a span whose events the source estimates.
const MOST_SAMPLES: u64 = 16_384;

/// Ranges in one span, whatever the source claims. It keeps the command that carries them under a megabyte.
const MOST_RANGES: u64 = 1 << 17;

/// What a block is taken to hold when no endpoint gives an estimate.
const GUESSED_EVENTS: u64 = 250;

/// Nodes that a cluster is taken to have at least, since history is cut before all have registered.
const LEAST_NODES: usize = 3;

/// Ranges that each lane gets of a short history. Memory that is used only once costs more than further segments do.
const LEAST_ROUNDS: u64 = 4;

impl Ingest {
    /// The ends of ranges for `span`, whose borders are checkpoints.
    pub(crate) async fn cuts(&self, span: Span) -> Vec<Height> {
        let samples = (span.len() / CHECKPOINT_INTERVAL).clamp(1, MOST_SAMPLES) as u32;
        let mut round = self.source.round(1);
        let density = loop {
            let Some((_, mut frames)) = round.ask(Request::Density { span, samples }, Priority::Tip).await else {
                break vec![span.len().saturating_mul(GUESSED_EVENTS)];
            };
            if let Some(Frame::Density(events)) = frames.pop()
                && events.len() == samples as usize
            {
                break events;
            }
        };
        let nodes = turns::workers(&self.ledger.view()).count().max(LEAST_NODES);
        cut(span, &density, (nodes * self.workers.max(1) * super::hauls_per_worker(self)) as u64, &self.sizes)
    }
}

/// `density` has the events of each of the span's equal parts, and the cluster works on `hauls` ranges at once.
fn cut(span: Span, density: &[u64], hauls: u64, sizes: &Sizes) -> Vec<Height> {
    let least_blocks = span.len() / MOST_RANGES;
    let mut left = density.iter().fold(0u64, |sum, &events| sum.saturating_add(events));
    let largest = left / (LEAST_ROUNDS * hauls);
    let (mut cuts, mut start, mut held) = (Vec::new(), span.start, 0u64);
    let mut part = 0;
    for at in span.heights().step_by(CHECKPOINT_INTERVAL as usize) {
        let part_at = |index| wire::density_part(span, density.len() as u32, index as u32);
        while part_at(part).end <= at {
            part += 1;
        }
        let events = density[part].saturating_mul(CHECKPOINT_INTERVAL) / part_at(part).len();
        let target = (left / hauls).min(largest).clamp(sizes.least_range_events, sizes.range_events);
        let is_full = held.saturating_add(events / 2) >= target || at - start >= sizes.range_blocks;
        if is_full && at - start > least_blocks {
            cuts.push(at);
            (start, left, held) = (at, left.saturating_sub(held), 0);
        }
        held = held.saturating_add(events);
    }
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lengths(span: Span, density: &[u64], hauls: u64) -> Vec<u64> {
        let borders = [vec![span.start], cut(span, density, hauls, &Sizes::default()), vec![span.end]].concat();
        borders.array_windows().map(|[start, end]| end - start).collect()
    }

    #[test]
    fn a_long_history_has_full_ranges_and_then_ever_smaller_ones() {
        let lengths = lengths(Span::new(0, 640_000), &[160_000_000], 32);
        assert!(lengths[..280].iter().all(|blocks| (blocks * 250).abs_diff(500_000) < 16_000), "{lengths:?}");
        assert!(lengths.is_sorted_by(|a, b| a >= b) && lengths[lengths.len() - 16] * 250 < 80_000, "{lengths:?}");
    }

    #[test]
    fn a_short_history_gives_each_lane_several_ranges() {
        let lengths = lengths(Span::new(0, 64_000), &[16_000_000], 32);
        assert!(lengths[..90].iter().all(|blocks| (blocks * 250).abs_diff(125_000) < 16_000), "{lengths:?}");
    }

    #[test]
    fn empty_stretches_are_capped_in_blocks_and_dense_ones_get_a_range_for_each_checkpoint() {
        let lengths = lengths(Span::new(64, 64 + 65_536), &[0, 300_000_000], 1);
        assert_eq!(lengths[..3], [16_384, 16_384, 64]);
    }

    #[test]
    fn a_lying_estimate_cannot_make_too_many_ranges() {
        assert!(lengths(Span::new(0, 45_000_000), &[u64::MAX; 100], 400).len() as u64 <= MOST_RANGES);
    }
}

//! Where ranges end: by events, not blocks.

use super::density::Density;
use crate::{Ingest, Sizes};
use corvid::{Height, Span};

/// Ranges in one span, whatever the source claims. It keeps the command that carries them under a megabyte.
const MOST_RANGES: u64 = 1 << 17;

/// Nodes that a cluster is taken to have at least, since history is cut before all have registered.
const LEAST_NODES: usize = 3;

/// Ranges that each task gets of a short history. Memory that is used only once costs more than further segments do.
const LEAST_ROUNDS: u64 = 4;

impl Ingest {
    /// The ends of ranges for `span`, whose borders are checkpoints.
    pub(crate) async fn cuts(&self, span: Span) -> Vec<Height> {
        let density = Density::of(self, span).await;
        let nodes = self.ledger.view().workers().count().max(LEAST_NODES);
        cut(&density, (nodes * self.workers.max(1) * super::batches_per_worker(self)) as u64, &self.sizes)
    }
}

/// The cluster works on about `batches` ranges at once.
fn cut(density: &Density, batches: u64, sizes: &Sizes) -> Vec<Height> {
    let span = density.span;
    let least_blocks = span.len() / MOST_RANGES;
    let target = (density.events(span) / (LEAST_ROUNDS * batches)).clamp(sizes.least_range_events, sizes.range_events);
    let (mut cuts, mut start, mut held) = (Vec::new(), span.start, 0u64);
    for (at, events) in density.windows(span) {
        let is_full = held.saturating_add(events / 2) >= target || at - start >= sizes.range_blocks;
        if is_full && at - start > least_blocks {
            cuts.push(at);
            (start, held) = (at, 0);
        }
        held = held.saturating_add(events);
    }
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lengths(span: Span, parts: &[u64], batches: u64) -> Vec<u64> {
        let cuts = cut(&Density { span, parts: parts.to_vec() }, batches, &Sizes::default());
        let borders = [vec![span.start], cuts, vec![span.end]].concat();
        borders.array_windows().map(|[start, end]| end - start).collect()
    }

    #[test]
    fn a_long_history_has_full_ranges() {
        let lengths = lengths(Span::new(0, 640_000), &[160_000_000], 32);
        assert!(lengths[..320].iter().all(|blocks| (blocks * 250).abs_diff(500_000) < 16_000), "{lengths:?}");
    }

    #[test]
    fn a_short_history_gives_each_task_several_ranges() {
        let lengths = lengths(Span::new(0, 64_000), &[16_000_000], 32);
        assert!(lengths[..120].iter().all(|blocks| (blocks * 250).abs_diff(125_000) < 16_000), "{lengths:?}");
    }

    #[test]
    fn empty_stretches_are_capped_in_blocks_and_dense_ones_get_a_range_for_each_checkpoint() {
        let lengths = lengths(Span::new(64, 64 + 262_144), &[0, 1_200_000_000], 1);
        assert_eq!(lengths[..3], [65_536, 65_536, 64]);
    }

    #[test]
    fn a_lying_estimate_cannot_make_too_many_ranges() {
        assert!(lengths(Span::new(0, 45_000_000), &[u64::MAX; 100], 400).len() as u64 <= MOST_RANGES);
    }
}

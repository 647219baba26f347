//! Splits the last ranges of a backfill ever smaller, so that all workers finish together.
//!
//! How many work at once shows only in the leases, and so not before history has been cut.

use super::density::Density;
use super::leased_ranges;
use crate::{Ingest, Sizes};
use corvid::{CHECKPOINT_INTERVAL, Height, Span};
use ledger::{Command, State};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// The pause between two looks, which is well under the time that a full range takes.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// The least events in a range, for each range in work. Every node applies every commit, and this keeps those to about
/// a thousand a second in a cluster of any size.
const LEAST_EVENTS_PER_LEASE: u64 = 128;

pub(crate) async fn run(ingest: Arc<Ingest>) {
    // The end of the ranges that were tapered last, and for how many leases.
    let mut tapered = (0, 0);
    loop {
        let view = ingest.view_where(|view| view.log.fresh_ranges().next().is_some()).await;
        let (last, leases) = (last_ranges(&view), leased_ranges(&view));
        drop(view);
        if let (Some(first), Some(&Span { end, .. })) = (last.first(), last.last())
            && (end > tapered.0 || leases > 2 * tapered.1)
        {
            let density = Density::of(&ingest, Span::new(first.start, end)).await;
            // Another node may have been quicker.
            let mut last = last_ranges(&ingest.ledger.view());
            last.retain(|&range| density.span.covers(range));
            let borders = taper(&last, &density, leases as u64, &ingest.sizes);
            if borders.is_empty() || ingest.ledger.submit(Command::Split(borders)).await.is_ok() {
                tapered = (end, leases);
            }
        }
        sleep(LOOK_INTERVAL).await;
    }
}

/// The fresh ranges, once there are at most two for each that is in work.
fn last_ranges(view: &State) -> Vec<Span> {
    let most = 2 * leased_ranges(view);
    Some(view.log.fresh_ranges().take(most + 1).collect::<Vec<_>>()).filter(|it| it.len() <= most).unwrap_or_default()
}

/// Borders inside `ranges`, such that no part is much more than one lease's share of the events from it to the end.
fn taper(ranges: &[Span], density: &Density, leases: u64, sizes: &Sizes) -> Vec<Height> {
    let least = sizes.least_range_events.max(leases * LEAST_EVENTS_PER_LEASE);
    let (mut borders, mut left) = (Vec::new(), 0u64);
    for &range in ranges.iter().rev() {
        let (events, windows) = (density.events(range), range.len() / CHECKPOINT_INTERVAL);
        left = left.saturating_add(events);
        // Whatever the source claims, the range was cut to be no larger than this.
        let parts = (events.min(sizes.range_events * 5 / 4) / (left / leases).max(least)).min(windows);
        borders.extend((1..parts).map(|part| range.start + windows * part / parts * CHECKPOINT_INTERVAL));
    }
    borders
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The events of each range after tapering full ones, at 250 events a block.
    fn tapered(ranges: &[Span], leases: u64) -> Vec<Span> {
        let span = Span::new(0, ranges[ranges.len() - 1].end);
        let mut borders = taper(ranges, &Density { span, parts: vec![span.len() * 250] }, leases, &Sizes::default());
        borders.extend(ranges.iter().map(|range| range.start).chain([span.end]));
        borders.sort_unstable();
        borders.array_windows().map(|&[start, end]| Span::new(start, end)).collect()
    }

    fn full_ranges(count: u64) -> Vec<Span> {
        (0..count).map(|nth| Span::new(nth * 2048, (nth + 1) * 2048)).collect()
    }

    #[test]
    fn the_last_ranges_shrink_and_the_others_stay() {
        let events: Vec<u64> = tapered(&full_ranges(200), 100).iter().map(|range| range.len() * 250).collect();
        assert!(events[..150].iter().all(|&events| events == 512_000), "{events:?}");
        assert!(events[events.len() - 90..].iter().all(|&events| events == 64_000), "{events:?}");
    }

    #[test]
    fn a_second_node_finds_nothing_left_to_split() {
        let once = tapered(&full_ranges(200), 100);
        assert_eq!(tapered(&once, 100), once);
    }

    #[test]
    fn a_larger_cluster_keeps_larger_ranges() {
        assert_eq!(tapered(&full_ranges(10), 2000).len(), 20);
    }
}

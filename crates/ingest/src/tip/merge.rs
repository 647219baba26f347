//! Merging unsettled segments. Where finality is thousands of blocks behind, one for each block would swell the ledger,
//! and every provisional answer would read them all.

use super::mend::is_usable;
use super::{Owner, STRIDE};
use crate::fetch::{BLOCKS_AT_ONCE, weight, window_of};
use crate::pack::{Run, Unpublished};
use corvid::ends_on_checkpoint;
use futures::{StreamExt, stream};
use ledger::{Segment, State};
use std::sync::Arc;

/// A merged segment has at most this part of a range's events, since new blocks wait while it is made.
const PARTS_OF_A_RANGE: u64 = 4;

impl Owner {
    /// Merges some of one window's segments, and tells whether there were any.
    pub(super) async fn merge(&self) -> Result<bool, Unpublished> {
        let (view, sizes) = (self.ingest.ledger.view(), &self.ingest.sizes);
        let reading = stream::iter(mergeable(&view, sizes.range_events / PARTS_OF_A_RANGE)).map(|segment| {
            let view = &view;
            async move { self.ingest.unpack(view, &segment).await }
        });
        let (mut reading, mut run) = (reading.buffered(BLOCKS_AT_ONCE), Run::default());
        let (mut segments, mut bytes) = (0, 0);
        while (segments < 2 || bytes < sizes.segment_bytes / 4)
            && let Some(Some(blocks)) = reading.next().await
        {
            (segments, bytes) = (segments + 1, bytes + blocks.iter().map(|block| weight(block)).sum::<usize>());
            run.blocks.extend(blocks);
        }
        drop(reading);
        drop(view);
        if segments < 2 {
            return Ok(false);
        }
        let span = run.span();
        let has_merged = self.rewrite(vec![run]).await?;
        if has_merged {
            tracing::info!("the unsettled blocks from {} to {} were merged", span.start, span.last());
        }
        Ok(has_merged)
    }
}

/// The lowest neighbours in one window that have at most so many events. The newest stride stays, since forks are there.
fn mergeable(view: &State, most_events: u64) -> Vec<Arc<Segment>> {
    let end = view.log.segments.get_max().map_or(0, |(_, last)| last.span().end.saturating_sub(STRIDE));
    let (mut run, mut events) = (Vec::<Arc<Segment>>::new(), 0);
    for (_, segment) in view.log.segments.range(view.log.frontier..) {
        let start = segment.span().start;
        let joins = run.last().is_some_and(|below| below.span().end == start && is_usable(view, below))
            && !ends_on_checkpoint(start)
            && is_usable(view, segment)
            && events + segment.summary.stored_events <= most_events;
        if !joins {
            if run.len() > 1 || window_of(start).end > end {
                break;
            }
            (run, events) = (Vec::new(), 0);
        }
        events += segment.summary.stored_events;
        run.push(segment.clone());
    }
    if run.len() > 1 { run } else { Vec::new() }
}

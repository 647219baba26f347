//! Unsettled segments that answers cannot use: their files are lost, or older than the active decoder.
//!
//! Their events are saved, and no endpoint need ever serve them again. So one goes only in the commit that replaces it.

use super::Owner;
use super::branch::Branch;
use crate::Class;
use crate::fetch::{BLOCKS_AT_ONCE, obtain, weight};
use crate::pack::{Run, Unpublished};
use chain::VerifiedBlock;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{LedgerError, Refusal, Segment, State, Work};
use std::sync::Arc;
use store::Priority;

impl Owner {
    /// Stores again as many of those on `branch` as fit in memory, and tells whether there were any.
    pub(super) async fn mend(&self, branch: &Branch) -> Result<bool, Unpublished> {
        let view = self.ingest.ledger.view();
        let end = branch.rollback_from(&view.log).unwrap_or(branch.span().end);
        let unsettled = view.log.segments.range(view.log.frontier..).map(|(_, segment)| segment);
        let unusable: Vec<Arc<Segment>> =
            unsettled.filter(|it| it.span().end <= end && !is_usable(&view, it)).cloned().collect();
        let reading = stream::iter(unusable).map(|segment| self.blocks_of(&view, segment, branch));
        let (mut reading, mut runs, mut bytes) = (reading.buffered(BLOCKS_AT_ONCE), Vec::new(), 0);
        while bytes < self.ingest.sizes.segment_bytes / 4
            && let Some(blocks) = reading.next().await
        {
            bytes += blocks.iter().flatten().map(|block| weight(block)).sum::<usize>();
            runs.extend(blocks.map(|blocks| Run { blocks, checkpoints: Vec::new() }));
        }
        drop(reading);
        drop(view);
        self.rewrite(runs).await
    }

    /// Replaces the segments of each run by one, and tells whether that was done for any.
    pub(super) async fn rewrite(&self, runs: Vec<Run>) -> Result<bool, Unpublished> {
        let (ingest, mut has_mended) = (self.ingest.clone(), false);
        if runs.is_empty() {
            return Ok(false);
        }
        let packing = move || runs.iter().filter_map(|run| ingest.pack(&run.blocks, &[], &[]).ok()).collect::<Vec<_>>();
        let packed = self.ingest.cpu.computed(Class::Tip, packing).await;
        for run in packed.chunk_by(|below, above| below.summary.span().end == above.summary.span().start) {
            let rewrite =
                |files: &mut store::NewFiles<'_>| Work::Rewrite(run.iter().map(|it| it.name(files)).collect());
            match self.ingest.publish(&self.grant, Priority::Tip, &[], rewrite).await {
                // They have settled meanwhile, and are upkeep's to mend.
                Err(Unpublished::Ledger(LedgerError::Refused(Refusal::Taken))) => {}
                published => has_mended = published.map(|()| true)?,
            }
        }
        Ok(has_mended)
    }

    /// From its own files if they can be read, and else from the endpoints.
    async fn blocks_of(&self, view: &State, segment: Arc<Segment>, branch: &Branch) -> Option<Vec<VerifiedBlock>> {
        if let Some(blocks) = self.ingest.unpack(view, &segment).await {
            return Some(blocks);
        }
        let named: Vec<_> = branch.blocks(segment.span()).collect();
        let obtaining = stream::iter(named).map(|block| obtain(&self.ingest.source, block, Priority::Tip));
        obtaining.buffered(BLOCKS_AT_ONCE).try_collect().await.ok()
    }
}

pub(super) fn is_usable(view: &State, segment: &Segment) -> bool {
    view.segment_loss(segment).is_none() && segment.decodings.contains_key(&view.decoders.active)
}

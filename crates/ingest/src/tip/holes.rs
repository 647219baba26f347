//! Blocks that no endpoint's branch reaches, because a header below them is absent or their time falls.

use super::branch::Branch;
use super::trace::Branches;
use super::{Owner, settled_end};
use crate::pack::Unpublished;
use crate::reports;
use corvid::{Height, Span};
use ledger::{Gap, GapReason, IngestLog, SourceState, Work};
use std::sync::atomic::Ordering;
use store::Priority;

impl Owner {
    /// Whether a branch ends below the newest checkpoint only because this node's endpoints have yet to come to it, as
    /// another node's have and another worker's may have. That they lack its blocks is then no sign of a hole.
    pub(super) fn is_behind(&self, branch: &Branch) -> bool {
        let view = self.ingest.ledger.view();
        let others = || view.nodes.iter().filter(|node| node.info.name != *self.ingest.name());
        // Only the ledger's nodes watch their endpoints, so nothing is known of other workers'.
        let may_be_current = |source: &SourceState| matches!(source, SourceState::Current | SourceState::Unknown);
        branch.span().end.max(self.announced_end.load(Ordering::Relaxed)) < settled_end(&view.log)
            && others().any(|node| node.health.source == SourceState::Current)
            && others().any(|node| node.works() && may_be_current(&node.health.source))
    }

    /// Reads headers down from the next checkpoint, stores the blocks that they sign, and lists those from `reached` up
    /// to them. Gives the signed branch, if there is one.
    pub(super) async fn step_over_hole(&self, reached: Height) -> Result<Option<Branch>, Unpublished> {
        let ingest = &self.ingest;
        let mut window = ingest.window_at(reached);
        if window.checkpoints.is_empty() || !window.find_headers(&ingest.source).await {
            return Ok(None);
        }
        let log = ingest.ledger.view().log.clone();
        let signed = Branch::signed_in(&window).filter(|_| window.span.start >= log.frontier);
        let stands = |it: &Branch| it.span().start > log.frontier || it.above_frontier(&log).is_some();
        // What is left is a conflict of checkpoints, which is the watchers' to report.
        let Some(signed) = signed.filter(stands) else { return Ok(None) };
        self.step(&log, &signed, true).await?;

        let log = ingest.ledger.view().log.clone();
        let listed = || log.gaps.range(log.frontier..).flat_map(|(_, gaps)| gaps);
        let is_news = |&at: &Height| log.segment_at(at).is_none() && !listed().any(|gap| gap.blocks.contains(at));
        let absent: Vec<Height> = (reached.max(log.frontier)..signed.span().start).filter(is_news).collect();
        let report =
            |run: &[Height]| reports::unknown(Span::new(run[0], run[run.len() - 1] + 1), window.why_unsigned());
        let gaps: Vec<Gap> = absent.chunk_by(|below, above| below + 1 == *above).map(report).collect();
        self.list(gaps).await?;
        Ok(Some(signed))
    }

    /// The report on a block that ends `branch` by its earlier time, if most endpoints serve it and it is not listed.
    ///
    /// It stops answers by time, so a few endpoints must not be able to make it up.
    pub(super) fn new_fall_in_time(&self, log: &IngestLog, branch: &Branch, branches: &Branches) -> Option<Gap> {
        let end = branch.span().end;
        let alike = || branches.values().flatten().filter(|other| other.hash_before(end) == branch.hash_before(end));
        let served = || alike().filter_map(|other| other.too_early).filter(|block| block.height == end);
        let half = self.ingest.source.endpoints().len() / 2;
        let block = served().find(|&block| served().filter(|&other| other == block).count() > half)?;
        let is_listed = log.gaps.get(&end).is_some_and(|gaps| gaps[0].reason == Some(GapReason::TimeFalls));
        (log.segment_at(end).is_none() && !is_listed).then(|| reports::too_early(block))
    }

    pub(super) async fn list(&self, gaps: Vec<Gap>) -> Result<(), Unpublished> {
        if gaps.is_empty() {
            return Ok(());
        }
        let work = || Work::Tip { rollback_from: None, segments: Vec::new(), gaps: gaps.clone() };
        self.ingest.publish(&self.grant, Priority::Tip, &[], |_| work()).await
    }
}

//! Signed blocks that no endpoint's branch reaches, because a header below them is absent.

use super::Owner;
use super::branch::Branch;
use crate::pack::Unpublished;
use crate::reports;
use corvid::{Height, Span};
use ledger::{Gap, GapReason, Work};
use store::Priority;

impl Owner {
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
            |run: &[Height]| reports::unknown(Span::new(run[0], run[run.len() - 1] + 1), GapReason::NoSignedHeader);
        let gaps: Vec<Gap> = absent.chunk_by(|below, above| below + 1 == *above).map(report).collect();
        if !gaps.is_empty() {
            let work = || Work::Tip { rollback_from: None, segments: Vec::new(), gaps: gaps.clone() };
            ingest.publish(&self.grant, Priority::Tip, &[], |_| work()).await?;
        }
        Ok(Some(signed))
    }
}

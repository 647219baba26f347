//! The faults of blocks that W cannot pass. The status, the list of gaps, `wait` and every refusal go by this.

use crate::{Gap, GapKind, GapReason, Loss, State};
use corvid::{CHECKPOINT_INTERVAL, Height, Span};

impl State {
    /// The dispute or the settled block's gap that keeps W from its next checkpoint, or from that of `block`.
    ///
    /// Blocks whose holders are only down are not counted, since a restart looks like that.
    pub fn obstacle(&self, block: Option<Height>) -> Option<String> {
        if self.is_frozen() {
            return self.describe_dispute();
        }
        let (log, settled) = (&self.log, self.log.settled_tip()?);
        let needed = log.watermark_end().max(block.unwrap_or(0)).min(settled.height);
        let end = (needed + 1).next_multiple_of(CHECKPOINT_INTERVAL);
        let reported = log.gaps.values().flatten().next().filter(|gap| gap.blocks.start < end);
        let below =
            Span::new(log.watermark_end(), reported.map_or(end, |gap| gap.blocks.start).max(log.watermark_end()));
        let destroyed = self.losses_in(below).find(|(_, loss)| *loss == Loss::Destroyed);
        let gap = self.falls_in(below).next().or_else(|| reported.cloned());
        gap.map(|gap| gap.to_string()).or(destroyed.map(|(blocks, loss)| loss.describe(blocks)))
    }

    pub fn describe_dispute(&self) -> Option<String> {
        let block = self.log.conflict?.lower.height;
        Some(format!("the chain has signed conflicting checkpoints, which differ on block {block}"))
    }

    /// The gaps that no worker reports, since their blocks may be stored: a dispute, and each fall in time. In order.
    pub fn unreported_gaps(&self) -> Vec<Gap> {
        let log = &self.log;
        let disputed = log.conflict.map(|conflict| Span::new(log.undisputed_end(), conflict.lower.end()));
        let is_reported = |blocks: &Span| {
            log.gaps.values().flatten().any(|gap| gap.reason == Some(GapReason::Disputed) && gap.blocks.covers(*blocks))
        };
        let disputed =
            disputed.filter(|it| !is_reported(it)).map(|it| unnamed(it, GapKind::Missing, GapReason::Disputed));
        let undisputed = Span::new(log.certified_end(), log.undisputed_end());
        self.falls_in(undisputed).chain(disputed).collect()
    }

    fn falls_in(&self, span: Span) -> impl Iterator<Item = Gap> {
        let fallen = self.log.segments_in(span).filter(|segment| self.log.time_falls_before(segment));
        fallen.map(|segment| unnamed(Span::single(segment.span().start), GapKind::Unexpected, GapReason::TimeFalls))
    }
}

impl Loss {
    pub fn describe(self, blocks: Span) -> String {
        format!("blocks {} to {} cannot be read: {self}", blocks.start, blocks.last())
    }
}

fn unnamed(blocks: Span, kind: GapKind, reason: GapReason) -> Gap {
    Gap { blocks, block_hash: None, events: None, kind, reason: Some(reason) }
}

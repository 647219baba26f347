//! What each endpoint takes the unsettled blocks to be, which of them to follow, and what that orphans.

use crate::fetch::Window;
use crate::reports::Named;
use chain::Header;
use corvid::{B256, Height, Millis, Span};
use ledger::IngestLog;

/// Blocks by which another branch must lead before the stored one is left. Replicas hear of a block at different
/// moments, and two that stand on different branches would otherwise take the lead in turn.
const LOYALTY: u64 = 3;

/// The last time that every SQL function can take: nanoseconds since 1970 fit 64 bits until 2262.
const LATEST_TIME: Millis = i64::MAX as u64 / 1_000_000;

/// Hashes of blocks that link to one another and whose times do not fall, from a settled block up.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Branch {
    start: Height,
    /// The first is the parent of block `start`.
    hashes: Vec<B256>,
    /// That of its last block. While the settled one is not stored, only its header can tell.
    last_time: Option<Millis>,
    /// An Ethereum block that would extend it, but has an earlier time.
    pub too_early: Option<Named>,
    /// Its endpoint may have more headers, which are being read.
    pub is_partial: bool,
}

impl Branch {
    /// No blocks yet, on the ledger's frontier.
    pub fn on_frontier(log: &IngestLog) -> Self {
        let last_time =
            log.frontier.checked_sub(1).and_then(|last| log.segment_at(last)).map(|it| it.summary.last_time);
        Self {
            start: log.frontier,
            hashes: log.hash_before(log.frontier).into_iter().collect(),
            last_time,
            too_early: None,
            is_partial: false,
        }
    }

    /// The blocks whose headers link down from the window's checkpoint, unless it has none or two. No header extends it.
    pub fn signed_in(window: &Window) -> Option<Self> {
        let [checkpoint] = window.checkpoints[..] else { return None };
        let blocks = window.signed();
        let parent = blocks.first().map_or(Some(checkpoint.hash), |&first| window.parent_of(first));
        let hashes = parent.into_iter().chain(blocks.iter().map(|block| block.hash)).collect();
        Some(Self {
            start: window.span.end - blocks.len() as u64,
            hashes,
            last_time: None,
            too_early: None,
            is_partial: false,
        })
    }

    /// Its part above the frontier, if it stands on that.
    pub fn above_frontier(&self, log: &IngestLog) -> Option<Self> {
        (self.hash_before(log.frontier)? == log.hash_before(log.frontier)?).then(|| Self {
            start: log.frontier,
            hashes: self.hashes[(log.frontier - self.start) as usize..].to_vec(),
            ..*self
        })
    }

    /// All but its last `depth` blocks, if that leaves any.
    pub fn without_last(&self, depth: u64) -> Option<Self> {
        let kept = self.span().len().checked_sub(depth).filter(|&kept| kept > 0)?;
        let hashes = self.hashes[..=kept as usize].to_vec();
        Some(Self { start: self.start, hashes, last_time: None, too_early: None, is_partial: false })
    }

    pub fn span(&self) -> Span {
        Span::new(self.start, self.start + self.hashes.len() as u64 - 1)
    }

    /// The end of its blocks that a checkpoint signs, given that none contradicts it.
    pub fn signed_end(&self, log: &IngestLog) -> Height {
        log.checkpoints.range(..self.span().end).next_back().map_or(0, |(_, checkpoint)| checkpoint.end())
    }

    /// The first header that it needs.
    pub fn wanted(&self) -> Height {
        self.span().end.saturating_sub(self.last_time.is_none().into())
    }

    /// Its blocks within `span`.
    pub fn blocks(&self, span: Span) -> impl Iterator<Item = Named> {
        let heights = span.start.max(self.start)..span.end;
        heights.map_while(|height| Some(Named { height, hash: self.hash_before(height + 1)? }))
    }

    pub fn hash_before(&self, end: Height) -> Option<B256> {
        self.hashes.get(end.checked_sub(self.start)? as usize).copied()
    }

    /// Takes a header that is on the branch or extends it. Nothing signs it, and scans are pruned by its time.
    pub fn accept(&mut self, header: &Header) -> bool {
        let is_timely =
            self.last_time.map_or(header.height == 0, |last| header.may_follow(last)) && header.time <= LATEST_TIME;
        if header.height == self.span().end && self.hashes.last() == Some(&header.parent) {
            let falls = header.ethereum().is_some() && Some(header.time) < self.last_time;
            self.too_early = falls.then(|| Named { height: header.height, hash: header.hash() });
            self.hashes.extend(is_timely.then(|| header.hash()));
        }
        if self.hashes.last() == Some(&header.hash()) {
            self.last_time = Some(header.time);
        }
        header.height.checked_add(1).and_then(|end| self.hash_before(end)) == Some(header.hash())
    }

    pub fn contradicts(&self, end: Height, hash: B256) -> bool {
        self.hash_before(end).is_some_and(|ours| ours != hash)
    }

    /// Whether no checkpoint contradicts it.
    pub fn is_possible(&self, log: &IngestLog) -> bool {
        log.checkpoints.range(log.frontier..).all(|(_, signed)| !self.contradicts(signed.end(), signed.hash))
    }

    /// The first block of the lowest segment or gap that is not on this branch.
    pub fn rollback_from(&self, log: &IngestLog) -> Option<Height> {
        let mut segments = log.segments.range(log.frontier..).map(|(_, segment)| (segment.span(), &segment.summary));
        let segment = segments
            .find(|(span, it)| self.contradicts(span.start, it.parent) || self.contradicts(span.end, it.last_hash));
        let mut gaps = log.gaps.range(log.frontier..).flat_map(|(_, gaps)| gaps);
        let gap = gaps.find(|gap| gap.block_hash.is_some_and(|hash| self.contradicts(gap.blocks.end, hash)));
        segment.map(|(span, _)| span.start).into_iter().chain(gap.map(|gap| gap.blocks.start)).min()
    }
}

/// The branch to follow: one that no checkpoint contradicts, as far signed and then as long as any.
///
/// One that contradicts `proven`, which is signed, is followed nowhere, since it is not known where they part.
pub(super) fn choose<'a>(
    log: &IngestLog,
    branches: impl Iterator<Item = &'a Branch>,
    proven: Option<&Branch>,
) -> Option<Branch> {
    let signed = || log.checkpoints.range(log.frontier..).map(|(_, checkpoint)| checkpoint);
    let is_refuted = |branch: &Branch| {
        proven.is_some_and(|it| (it.start..).zip(&it.hashes).any(|(end, &hash)| branch.contradicts(end, hash)))
    };
    let branches = branches.filter_map(|branch| branch.above_frontier(log)).filter(|branch| branch.is_possible(log));
    branches.map(|branch| if is_refuted(&branch) { Branch::on_frontier(log) } else { branch }).max_by_key(|branch| {
        let reached = signed().filter(|checkpoint| checkpoint.end() <= branch.span().end).count();
        let is_stored = branch.rollback_from(log).is_none();
        // One that is still being read may well be as long as the stored one.
        let stored_end = log.segments.get_max().filter(|_| is_stored && branch.is_partial).map(|(_, it)| it.span().end);
        let end = branch.span().end.max(stored_end.unwrap_or(0));
        (reached, end + if is_stored { LOYALTY } else { 0 }, is_stored, branch.span().end)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use corvid::Header;

    #[test]
    fn a_header_whose_time_does_not_rise_or_is_no_date_extends_no_branch() {
        let first = Header { time: 5000, ..Header::default() };
        for (time, is_taken) in [(0, false), (5000, false), (5001, true), (1 << 62, false), (u64::MAX, false)] {
            let mut branch = Branch::on_frontier(&IngestLog::default());
            assert!(branch.accept(&first.into()));
            assert_eq!(
                branch.accept(&Header { height: 1, parent: first.hash(), time, ..first }.into()),
                is_taken,
                "{time}"
            );
        }
    }

    #[test]
    fn on_a_settled_block_that_is_not_stored_yet_its_header_gives_the_time() {
        let settled = Header { height: 63, time: 5000, ..Header::default() };
        let next = |time| Header { height: 64, parent: settled.hash(), time, ..settled };
        let mut branch =
            Branch { start: 64, hashes: vec![settled.hash()], last_time: None, too_early: None, is_partial: false };
        assert!(!branch.accept(&Header { time: 0, ..settled }.into()) && !branch.accept(&next(1).into()));
        assert_eq!(branch.wanted(), 63);
        assert!(branch.accept(&settled.into()) && !branch.accept(&next(1).into()) && branch.accept(&next(5001).into()));
    }
}

//! Every open gap, as the rows that HTTP and SQL show.

use corvid::{B256, CHECKPOINT_INTERVAL, Height, Span};
use futures::{FutureExt, future::BoxFuture};
use ledger::{Gap, GapKind, GapReason, Loss, State};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

/// Asks the source for every fault in some blocks of one checkpoint's window, given the hash if it is a single block's.
pub type Examine = Arc<dyn Fn(Span, Option<B256>) -> BoxFuture<'static, Option<Vec<Gap>>> + Send + Sync>;

/// A page ends after so many examinations, however few rows they gave.
const EXAMINATIONS_PER_PAGE: usize = 16;

/// After this, a page makes do with the ledger's summary.
const EXAMINATION_TIME: Duration = Duration::from_secs(30);

/// The place in its block of a row that says that there are more faults. It follows whatever an earlier page has listed.
const LAST: u64 = u64::MAX;

/// One event that is not stored as it should be or, where no event can be named, a span of blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GapRow {
    pub block: Height,
    pub tx_index: Option<u32>,
    pub event_index: Option<u32>,
    pub kind: GapKind,
    /// The last block of a span, or else `block` again.
    pub last_block: Height,
    pub block_hash: Option<B256>,
    pub note: Option<String>,
}

/// A row's place in the order of all gaps. Its text is the `after` of the next page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GapCursor {
    block: Height,
    /// Of the row among those of its block.
    nth: u64,
}

impl std::fmt::Display for GapCursor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.block, self.nth)
    }
}

impl std::str::FromStr for GapCursor {
    type Err = crate::QueryError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(block, nth): (&str, &str)| Some(Self { block: block.parse().ok()?, nth: nth.parse().ok()? });
        text.split_once('.').and_then(parse).ok_or_else(|| Self::Err::Invalid(format!("'{text}' is no page of gaps")))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GapPage {
    pub gaps: Vec<GapRow>,
    /// The text of a [`GapCursor`], if there are more.
    pub next: Option<String>,
}

impl GapCursor {
    fn next(self) -> Self {
        match self.nth {
            LAST => Self { block: self.block.saturating_add(1), nth: 0 },
            nth => Self { nth: nth + 1, ..self },
        }
    }
}

/// Up to `limit` gaps in chain order, as the ledger has them. A lost segment counts as one.
pub fn reported_gaps(view: &State, after: Option<GapCursor>, limit: usize) -> GapPage {
    gaps(view, None, after, limit).now_or_never().expect("only an examination waits")
}

/// The same, but where the ledger only sums faults up, `examine` names them all. So a short page need not be the last.
pub(crate) async fn gaps(view: &State, examine: Option<&Examine>, after: Option<GapCursor>, limit: usize) -> GapPage {
    let first = after.map_or(GapCursor { block: 0, nth: 0 }, GapCursor::next);
    let mut pager = Pager { first, limit, examine, examinations: 0, rows: Vec::new(), ends_at: None };
    let from = first.block;
    let mut lost: BTreeMap<Height, _> =
        view.losses_in(Span::new(from, Height::MAX)).map(|it| (it.0.start, it)).collect();
    if let Some((_, [gap])) = view.log.gaps.range(..from).next_back().map(|(block, gaps)| (block, &gaps[..]))
        && gap.reason == Some(GapReason::Unexamined)
    {
        pager.add_unexamined(gap).await;
    }
    let reported = view.log.gaps.range(from..).map(|(block, _)| block);
    let blocks: BTreeSet<Height> = reported.chain(lost.keys()).copied().filter(|&block| block >= from).collect();
    for block in blocks {
        if pager.ends_at.is_some() {
            break;
        }
        let gaps = view.log.gaps.get(&block).map_or(&[][..], Vec::as_slice);
        match gaps.last() {
            Some(gap) if gap.reason == Some(GapReason::Unexamined) => pager.add_unexamined(gap).await,
            Some(gap) if gap.reason == Some(GapReason::Abridged) => pager.add_abridged(gaps, gap).await,
            _ => pager.add_block(block, lost.remove(&block), gaps),
        }
    }
    GapPage { next: pager.ends_at.map(|it| it.to_string()), gaps: pager.rows.into_iter().map(|it| it.1).collect() }
}

struct Pager<'a> {
    first: GapCursor,
    limit: usize,
    /// Taken once it has failed, so that a page waits for a silent source only once.
    examine: Option<&'a Examine>,
    examinations: usize,
    rows: Vec<(GapCursor, GapRow)>,
    /// The next page's `after`, once this one is known not to be the last.
    ends_at: Option<GapCursor>,
}

impl Pager<'_> {
    fn add(&mut self, place: GapCursor, row: GapRow) {
        if self.ends_at.is_none() && self.rows.len() == self.limit {
            self.ends_at = self.rows.last().map(|&(place, _)| place);
        } else if self.ends_at.is_none() {
            self.rows.push((place, row));
        }
    }

    /// The rows before the page are counted, and not made: one report can stand for millions.
    fn add_block(&mut self, block: Height, loss: Option<(Span, Loss)>, gaps: &[Gap]) {
        let mut gaps = Vec::from_iter(gaps);
        gaps.sort_by_key(|gap| (gap.events, gap.kind));
        let loss = loss.map(|loss| (row_of_loss(loss), 1));
        let (passed, mut end) = (if block == self.first.block { self.first.nth } else { 0 }, 0);
        for (row, count) in loss.into_iter().chain(gaps.into_iter().map(|gap| (first_row_of(gap), gap.rows()))) {
            let start = end;
            end += count;
            for nth in start.max(passed)..end {
                if self.ends_at.is_some() {
                    return;
                }
                let event_index = row.event_index.map(|index| index.saturating_add((nth - start) as u32));
                self.add(GapCursor { block, nth }, GapRow { event_index, ..row.clone() });
            }
        }
    }

    /// Adds one row for faults that cannot be named now.
    fn add_summary(&mut self, summary: &Gap) {
        let note = Some("there are more faults here, and no endpoint gives enough now to name them".into());
        self.add(GapCursor { block: summary.blocks.last(), nth: LAST }, GapRow { note, ..first_row_of(summary) });
    }

    async fn add_abridged(&mut self, listed: &[Gap], last: &Gap) {
        if !self.add_examined(last.blocks, last.block_hash).await {
            let listed = Vec::from_iter(listed.iter().map(|gap| Gap { reason: None, ..gap.clone() }));
            self.add_block(last.blocks.start, None, &listed);
            self.add_summary(&Gap { events: None, ..last.clone() });
        }
    }

    async fn add_unexamined(&mut self, summary: &Gap) {
        let (mut start, end) = (summary.blocks.start.max(self.first.block), summary.blocks.end);
        while start < end && self.ends_at.is_none() {
            let window = Span::new(start, (start + 1).next_multiple_of(CHECKPOINT_INTERVAL).min(end));
            if !self.add_examined(window, None).await {
                return self.add_summary(&Gap { blocks: Span::new(start, end), ..summary.clone() });
            }
            start = window.end;
        }
    }

    /// Adds the faults of `blocks`, or leaves them to the next page. Returns false if the source cannot name them.
    async fn add_examined(&mut self, blocks: Span, hash: Option<B256>) -> bool {
        if self.examinations == EXAMINATIONS_PER_PAGE {
            self.ends_at = Some(GapCursor { block: blocks.start - 1, nth: LAST });
            return true;
        }
        let Some(examine) = self.examine.take() else { return false };
        let Ok(Some(gaps)) = tokio::time::timeout(EXAMINATION_TIME, examine(blocks, hash)).await else { return false };
        (self.examine, self.examinations) = (Some(examine), self.examinations + 1);
        gaps.chunk_by(|a, b| a.blocks == b.blocks).for_each(|gaps| self.add_block(gaps[0].blocks.start, None, gaps));
        true
    }
}

fn row_of_loss((blocks, loss): (Span, Loss)) -> GapRow {
    GapRow {
        block: blocks.start,
        tx_index: None,
        event_index: None,
        kind: GapKind::Missing,
        last_block: blocks.last(),
        block_hash: None,
        note: Some(loss.to_string()),
    }
}

fn first_row_of(gap: &Gap) -> GapRow {
    GapRow {
        block: gap.blocks.start,
        tx_index: gap.events.map(|run| run.tx_index),
        event_index: gap.events.map(|run| run.event_index),
        kind: gap.kind,
        last_block: gap.blocks.last(),
        block_hash: gap.block_hash,
        note: gap.reason.as_ref().map(ToString::to_string),
    }
}

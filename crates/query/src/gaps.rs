//! Every open gap, as the rows that HTTP and SQL show.

use corvid::{B256, CHECKPOINT_INTERVAL, Height, Span};
use futures::{FutureExt, future::BoxFuture};
use ledger::{Gap, GapKind, GapReason, Loss, State};
use serde::Serialize;
use std::collections::VecDeque;
use std::{sync::Arc, time::Duration};

/// Finds every fault in some blocks of one checkpoint's window, given the hash if it is a single block's.
pub type Examine = Arc<dyn Fn(Span, Option<B256>) -> BoxFuture<'static, Option<Vec<Gap>>> + Send + Sync>;

/// A page ends after so many examinations, however few rows they gave.
const EXAMINATIONS_PER_PAGE: usize = 16;

/// After this, a page makes do with the ledger's summary.
const EXAMINATION_TIME: Duration = Duration::from_secs(30);

// The places of rows in their block. An event's is its position, so a cursor keeps its meaning when other faults come or go.
const LOST: u128 = 0;
const UNREPORTED: u128 = 1;
const FIRST_EVENT: u128 = 2;
/// A row that names no event stands for some that an earlier page may not have reached, so it follows them all.
const FIRST_UNNAMED: u128 = FIRST_EVENT + (1 << 64);
/// Of the row that says that there are more faults.
const LAST: u128 = FIRST_UNNAMED + (1 << 64);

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
    place: u128,
}

impl std::fmt::Display for GapCursor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.block, self.place)
    }
}

impl std::str::FromStr for GapCursor {
    type Err = crate::QueryError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse =
            |(block, place): (&str, &str)| Some(Self { block: block.parse().ok()?, place: place.parse().ok()? });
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
        match self.place {
            LAST.. => Self { block: self.block.saturating_add(1), place: LOST },
            place => Self { place: place + 1, ..self },
        }
    }
}

/// Up to `limit` gaps in chain order, as the ledger has them. A lost segment counts as one.
pub fn reported_gaps(view: &State, after: Option<GapCursor>, limit: usize) -> GapPage {
    gaps(view, None, after, limit).now_or_never().expect("only an examination waits")
}

/// The same, but where the ledger only sums faults up, `examine` names them all. So a short page need not be the last.
pub(crate) async fn gaps(view: &State, examine: Option<&Examine>, after: Option<GapCursor>, limit: usize) -> GapPage {
    let first = after.map_or(GapCursor { block: 0, place: LOST }, GapCursor::next);
    let from = first.block;
    let lost = view.losses_in(Span::new(from, Height::MAX)).take(limit.saturating_add(2)).collect();
    let unreported = view.unreported_gaps().into();
    let mut pager = Pager { first, limit, examine, examinations: 0, lost, unreported, rows: Vec::new(), ends_at: None };
    if let Some((_, [gap])) = view.log.gaps.range(..from).next_back().map(|(block, gaps)| (block, &gaps[..]))
        && gap.reason == Some(GapReason::Unexamined)
    {
        pager.add_unexamined(gap).await;
    }
    for (&block, gaps) in view.log.gaps.range(from..) {
        pager.add_stored_through(view, block).await;
        if pager.ends_at.is_some() {
            break;
        }
        match gaps.last() {
            Some(gap) if gap.reason == Some(GapReason::Unexamined) => pager.add_unexamined(gap).await,
            Some(gap) if gap.reason == Some(GapReason::Abridged) => pager.add_abridged(gaps, gap).await,
            _ => pager.add_block(block, gaps),
        }
    }
    pager.add_stored_through(view, Height::MAX).await;
    GapPage { next: pager.ends_at.map(|it| it.to_string()), gaps: pager.rows.into_iter().map(|it| it.1).collect() }
}

struct Pager<'a> {
    first: GapCursor,
    limit: usize,
    /// Taken once it has failed, so that a page waits for a silent source only once.
    examine: Option<&'a Examine>,
    examinations: usize,
    /// The lost segments that are still to be listed.
    lost: VecDeque<(Span, Loss)>,
    /// Likewise those of [`State::unreported_gaps`].
    unreported: VecDeque<Gap>,
    rows: Vec<(GapCursor, GapRow)>,
    /// The next page's `after`, once this one is known not to be the last.
    ends_at: Option<GapCursor>,
}

impl Pager<'_> {
    /// The faults of stored blocks, up to those that begin at `last`.
    async fn add_stored_through(&mut self, view: &State, last: Height) {
        while let Some(gap) = self.unreported.pop_front_if(|gap| gap.blocks.start <= last) {
            self.add_lost_through(view, gap.blocks.start).await;
            // A lost segment's rows may reach past this one's first block, and places must not go back.
            let lost = view.losses_in(Span::single(gap.blocks.start)).next();
            let place = lost.map_or(GapCursor { block: gap.blocks.start, place: UNREPORTED }, |(blocks, _)| {
                GapCursor { block: blocks.last(), place: LAST }
            });
            if place >= self.first {
                self.add(place, first_row_of(&gap));
            }
        }
        self.add_lost_through(view, last).await;
    }

    /// Each gets a row for its blocks. On Ethereum one for each event follows, if the blocks' records have outlived them.
    async fn add_lost_through(&mut self, view: &State, last: Height) {
        while let Some((blocks, loss)) = self.lost.pop_front_if(|(blocks, _)| blocks.start <= last) {
            let place = GapCursor { block: blocks.start, place: LOST };
            if place >= self.first {
                self.add(place, row_of_loss(blocks, loss));
            }
            let has_records = view.log.segment_at(blocks.start).is_some_and(|it| view.file_loss(it.records).is_none());
            if has_records && !view.chain_kind.is_corvid() {
                self.add_windows(blocks).await;
            }
        }
    }

    fn add(&mut self, place: GapCursor, row: GapRow) {
        if self.ends_at.is_none() && self.rows.len() == self.limit {
            self.ends_at = self.rows.last().map(|&(place, _)| place);
        } else if self.ends_at.is_none() {
            self.rows.push((place, row));
        }
    }

    /// The rows before the page are not made: one report can stand for millions.
    fn add_block(&mut self, block: Height, gaps: &[Gap]) {
        let first_place = |nth, gap: &Gap| match gap.events {
            Some(run) => FIRST_EVENT + (u128::from(run.tx_index) << 32 | u128::from(run.event_index)),
            None => FIRST_UNNAMED + nth,
        };
        let mut gaps = Vec::from_iter((0..).zip(gaps).map(|(nth, gap)| (first_place(nth, gap), gap)));
        gaps.sort_by_key(|&(start, _)| start);
        let passed = if block == self.first.block { self.first.place } else { 0 };
        for (start, gap) in gaps {
            let row = first_row_of(gap);
            for place in start.max(passed)..start + u128::from(gap.rows()) {
                if self.ends_at.is_some() {
                    return;
                }
                let event_index = row.event_index.map(|index| index.saturating_add((place - start) as u32));
                self.add(GapCursor { block, place }, GapRow { event_index, ..row.clone() });
            }
        }
    }

    /// Adds one row for faults that cannot be named now.
    fn add_summary(&mut self, summary: &Gap) {
        let note = Some("there are more faults here, and no endpoint gives enough now to name them".into());
        self.add(GapCursor { block: summary.blocks.last(), place: LAST }, GapRow { note, ..first_row_of(summary) });
    }

    async fn add_abridged(&mut self, listed: &[Gap], last: &Gap) {
        if !self.add_examined(last.blocks, last.block_hash).await {
            let listed = Vec::from_iter(listed.iter().map(|gap| Gap { reason: None, ..gap.clone() }));
            self.add_block(last.blocks.start, &listed);
            self.add_summary(&Gap { events: None, ..last.clone() });
        }
    }

    async fn add_unexamined(&mut self, summary: &Gap) {
        if let Some(blocks) = self.add_windows(summary.blocks).await {
            self.add_summary(&Gap { blocks, ..summary.clone() });
        }
    }

    /// Examines `blocks` a window at a time. If that fails, it gives those that are left.
    async fn add_windows(&mut self, blocks: Span) -> Option<Span> {
        let (mut start, end) = (blocks.start.max(self.first.block), blocks.end);
        while start < end && self.ends_at.is_none() {
            let window = Span::new(start, (start + 1).next_multiple_of(CHECKPOINT_INTERVAL).min(end));
            if !self.add_examined(window, None).await {
                return Some(Span::new(start, end));
            }
            start = window.end;
        }
        None
    }

    /// Adds the faults of `blocks`, or leaves them to the next page. Returns false if the source cannot name them.
    async fn add_examined(&mut self, blocks: Span, hash: Option<B256>) -> bool {
        if self.examinations == EXAMINATIONS_PER_PAGE {
            self.ends_at.get_or_insert(GapCursor { block: blocks.start - 1, place: LAST });
            return true;
        }
        let Some(examine) = self.examine.take() else { return false };
        let Ok(Some(gaps)) = tokio::time::timeout(EXAMINATION_TIME, examine(blocks, hash)).await else { return false };
        (self.examine, self.examinations) = (Some(examine), self.examinations + 1);
        gaps.chunk_by(|a, b| a.blocks == b.blocks).for_each(|gaps| self.add_block(gaps[0].blocks.start, gaps));
        true
    }
}

fn row_of_loss(blocks: Span, loss: Loss) -> GapRow {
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

//! Every open gap, as the rows that HTTP and SQL show.

use corvid::{B256, Height, Span};
use ledger::{EventRun, Gap, GapKind, Loss, State};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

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

/// Up to `limit` gaps in chain order. A lost segment counts as one.
pub fn gaps(view: &State, after: Option<GapCursor>, limit: usize) -> GapPage {
    let mut rows = rows_from(view, after.map_or(0, |after| after.block)).filter(|(place, _)| Some(*place) > after);
    let (places, gaps): (Vec<_>, _) = rows.by_ref().take(limit).unzip();
    GapPage { gaps, next: rows.next().and(places.last()).map(GapCursor::to_string) }
}

fn rows_from(view: &State, from: Height) -> impl Iterator<Item = (GapCursor, GapRow)> {
    let mut lost: BTreeMap<Height, _> =
        view.losses_in(Span::new(from, Height::MAX)).map(|it| (it.0.start, it)).collect();
    let reported = view.log.gaps.range(from..).map(|(block, _)| block);
    let blocks: BTreeSet<Height> = reported.chain(lost.keys()).copied().filter(|&block| block >= from).collect();
    blocks.into_iter().flat_map(move |block| {
        let mut gaps = view.log.gaps.get(&block).cloned().unwrap_or_default();
        gaps.sort_by_key(|gap| (gap.events, gap.kind));
        let rows = lost.remove(&block).map(row_of_loss).into_iter().chain(gaps.into_iter().flat_map(rows_of));
        rows.zip(0..).map(move |(row, nth)| (GapCursor { block, nth }, row))
    })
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

fn rows_of(gap: Gap) -> impl Iterator<Item = GapRow> {
    (0..gap.events.map_or(1, |run| run.count)).map(move |nth| GapRow {
        block: gap.blocks.start,
        tx_index: gap.events.map(|run| run.tx_index),
        event_index: gap.events.map(|EventRun { event_index, .. }| event_index.saturating_add(nth)),
        kind: gap.kind,
        last_block: gap.blocks.last(),
        block_hash: gap.block_hash,
        note: gap.reason.as_ref().map(ToString::to_string),
    })
}

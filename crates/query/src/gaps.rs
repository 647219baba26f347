//! Every open gap, as the rows that HTTP and SQL show.

use corvid::{B256, Height, Span};
use ledger::{Gap, GapKind, Loss, State};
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
    let first = after.map_or(GapCursor { block: 0, nth: 0 }, |it| GapCursor { nth: it.nth.saturating_add(1), ..it });
    let mut rows = rows_from(view, first);
    let (places, gaps): (Vec<_>, _) = rows.by_ref().take(limit).unzip();
    GapPage { gaps, next: rows.next().and(places.last()).map(GapCursor::to_string) }
}

/// The rows before `first` are counted, and not made: one report can stand for millions.
fn rows_from(view: &State, first: GapCursor) -> impl Iterator<Item = (GapCursor, GapRow)> {
    let from = first.block;
    let mut lost: BTreeMap<Height, _> =
        view.losses_in(Span::new(from, Height::MAX)).map(|it| (it.0.start, it)).collect();
    let reported = view.log.gaps.range(from..).map(|(block, _)| block);
    let blocks: BTreeSet<Height> = reported.chain(lost.keys()).copied().filter(|&block| block >= from).collect();
    blocks.into_iter().flat_map(move |block| {
        let mut gaps = view.log.gaps.get(&block).cloned().unwrap_or_default();
        gaps.sort_by_key(|gap| (gap.events, gap.kind));
        let loss = lost.remove(&block).map(|loss| (row_of_loss(loss), 1));
        let runs = loss.into_iter().chain(gaps.into_iter().map(|gap| (first_row_of(&gap), gap.rows())));
        let (passed, mut end) = (if block == from { first.nth } else { 0 }, 0);
        runs.flat_map(move |(row, count)| {
            let start = end;
            end += count;
            (start.max(passed)..end).map(move |nth| {
                let event_index = row.event_index.map(|index| index.saturating_add((nth - start) as u32));
                (GapCursor { block, nth }, GapRow { event_index, ..row.clone() })
            })
        })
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

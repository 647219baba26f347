//! Every open gap, as the rows that HTTP and SQL show.

use corvid::{B256, Height, Span};
use ledger::{EventRun, Gap, GapKind, State};
use serde::Serialize;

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

pub(crate) fn rows_from(view: &State, from: Height) -> impl Iterator<Item = (GapCursor, GapRow)> + use<> {
    let mut reports = view.log.gaps.clone();
    for (blocks, loss) in view.losses_in(Span::new(from, Height::MAX)) {
        let note = Some(loss.to_string());
        let gap = Gap { blocks, block_hash: None, events: None, kind: GapKind::Missing, note };
        reports.entry(gap.blocks.start).or_default().push(gap);
    }
    reports.into_iter().filter(move |(block, _)| *block >= from).flat_map(|(block, mut gaps)| {
        gaps.sort_by_key(|gap| (gap.events, gap.kind));
        gaps.into_iter().flat_map(rows_of).zip(0..).map(move |(row, nth)| (GapCursor { block, nth }, row))
    })
}

fn rows_of(gap: Gap) -> impl Iterator<Item = GapRow> {
    (0..gap.events.map_or(1, |run| run.count)).map(move |nth| GapRow {
        block: gap.blocks.start,
        tx_index: gap.events.map(|run| run.tx_index),
        event_index: gap.events.map(|EventRun { event_index, .. }| event_index.saturating_add(nth)),
        kind: gap.kind,
        last_block: gap.blocks.last(),
        block_hash: gap.block_hash,
        note: gap.note.clone(),
    })
}

//! Where a query's rows end, so that an export names no later block than it reaches.

use super::origins::{Axis, Origin, Position};
use super::{Horizon, Walk, reach::Reach};
use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, Operator, TableSource};
use std::{ops::Range, sync::Arc};

/// No row is past this block, and none is past this time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct End {
    pub block: i64,
    pub time: i64,
}

impl End {
    pub const NONE: Self = Self { block: i64::MAX, time: i64::MAX };

    fn lower_to(&mut self, other: Self) {
        *self = Self { block: self.block.min(other.block), time: self.time.min(other.time) };
    }

    /// An end for the rows of both. A block and a time have none in common, so limits are joined as [`Latest`].
    pub fn later(self, other: Self) -> Self {
        Self { block: self.block.max(other.block), time: self.time.max(other.time) }
    }
}

/// No row is past the latest of these. Only the chain can tell which of a block and a time that is.
#[derive(Clone, PartialEq)]
pub(super) struct Latest(Vec<End>);

impl Latest {
    /// Keeps those that no other includes.
    pub fn of(ends: impl IntoIterator<Item = End>) -> Self {
        let (mut ends, mut time) = (Vec::from_iter(ends), None);
        ends.sort_unstable_by(|a, b| b.cmp(a));
        ends.retain(|end| {
            let is_later = time < Some(end.time);
            time = time.max(Some(end.time));
            is_later
        });
        Self(ends)
    }

    /// For the rows that pass both.
    pub fn lower_to(&mut self, other: &Self) {
        let both = |a: End, b: End| End { block: a.block.min(b.block), time: a.time.min(b.time) };
        *self = Self::of(self.0.iter().flat_map(|&a| other.0.iter().map(move |&b| both(a, b))));
    }

    /// For the rows that pass either.
    pub fn later(&self, other: &Self) -> Self {
        Self::of(self.0.iter().chain(&other.0).copied())
    }
}

pub struct Ends {
    /// Of the tables of the chain, and of the calls that read the holdings index. One may have several.
    pub tables: Vec<End>,
    /// The earliest that the query names. `None` unless only plain limits and joins on the block decide where its rows stop.
    pub first: Option<End>,
    /// The calls for movements that name no end, with those that the query's limits give them. The latest counts.
    pub limited: Vec<(Arc<dyn TableSource>, End)>,
}

/// `plan` must have passed [`super::check`].
pub fn ends(plan: &LogicalPlan, horizon: Horizon, state: &SessionState) -> Result<Ends> {
    let walk = Walk::over(plan, Horizon { bound: None, ..horizon }, state, Some(End::NONE))?;
    let of_scan = |scan| walk.closed.get(&scan).cloned().unwrap_or_else(|| Latest::of([End::NONE]));
    let (mut tables, mut limited) = (Vec::from_iter((0..walk.scans.len()).map(of_scan)), Vec::new());
    for (scan, Latest(ends)) in walk.scans.iter().zip(&tables) {
        limited.extend(ends.iter().filter_map(|&end| Some((scan.endless.clone()?, end))));
    }
    while let Some((scan, end)) = walk.joined.iter().find_map(|&(scan, other)| {
        let mut end = tables[scan].clone();
        end.lower_to(&tables[other]);
        (end != tables[scan]).then_some((scan, end))
    }) {
        tables[scan] = end;
    }
    let mut tables = Vec::from_iter(tables.into_iter().flat_map(|Latest(ends)| ends));
    tables.extend(walk.calls.iter().map(|end| end.unwrap_or(End::NONE)));
    let mut first = walk.first_end.filter(|_| !walk.is_cut && walk.required.is_empty());
    first.iter_mut().for_each(|first| tables.iter().for_each(|&end| first.lower_to(end)));
    Ok(Ends { tables, first, limited })
}

impl Walk<'_> {
    /// The query may keep a row because these scans lack one, and a lower limit of theirs then ends its rows.
    pub(super) fn may_invert(&mut self, scans: Range<usize>) {
        self.is_cut |= self.started.range(scans).next().is_some();
    }

    /// The end of a limit that is within the watermark, if ends are sought: the earliest watermark that it is within.
    pub(super) fn end(&mut self, position: &Position, operator: Operator, limit: &Origin) -> Result<End> {
        let Some(mut first) = self.first_end else { return Ok(End::NONE) };
        let (mut low, mut high) = (-1, self.last(position.axis));
        while low < high {
            let middle = low + (high - low) / 2;
            match self.reach_at(middle, position, operator, limit)? {
                Reach::Ends => high = middle,
                _ => low = middle + 1,
            }
        }
        let end = match position.axis {
            Axis::Block => End { block: high, ..End::NONE },
            Axis::Time => End { time: high, ..End::NONE },
        };
        first.lower_to(end);
        self.first_end = Some(first);
        Ok(end)
    }
}

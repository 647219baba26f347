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

    pub(super) fn lower_to(&mut self, other: Self) {
        *self = Self { block: self.block.min(other.block), time: self.time.min(other.time) };
    }

    /// An end for the rows of both.
    pub fn later(self, other: Self) -> Self {
        Self { block: self.block.max(other.block), time: self.time.max(other.time) }
    }
}

pub struct Ends {
    /// Of each table of the chain, and of each call that reads the holdings index.
    pub tables: Vec<End>,
    /// The earliest that the query names. `None` unless only plain limits and joins on the block decide where its rows stop.
    pub first: Option<End>,
    /// The calls for movements that name no end, each with the one that the query's limits give it.
    pub limited: Vec<(Arc<dyn TableSource>, End)>,
}

/// `plan` must have passed [`super::check`].
pub fn ends(plan: &LogicalPlan, horizon: Horizon, state: &SessionState) -> Result<Ends> {
    let walk = Walk::over(plan, Horizon { bound: None, ..horizon }, state, Some(End::NONE))?;
    let mut tables: Vec<_> = (0..walk.scans.len()).map(|scan| *walk.closed.get(&scan).unwrap_or(&End::NONE)).collect();
    let limited =
        walk.scans.iter().zip(&tables).filter_map(|(scan, &end)| Some((scan.endless.clone()?, end))).collect();
    while let Some((scan, end)) = walk.joined.iter().find_map(|&(scan, other)| {
        let mut end = tables[scan];
        end.lower_to(tables[other]);
        (end != tables[scan]).then_some((scan, end))
    }) {
        tables[scan] = end;
    }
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

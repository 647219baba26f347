//! The ledger's view of the chain, reduced to a picture whose size does not grow with the chain.

use corvid::{B256, Height, Millis, Span};
use ledger::Task;
use serde::Serialize;
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// Cells in a strip. The tip's has one for each block, and so always reaches back to the settled tip.
const CELLS: u64 = 128;

/// Rows of `gaps` read to find segments that have lost every copy. The ledger's own reports are all read.
const GAP_ROWS: usize = 1000;

/// In rising order of concern: a cell shows the highest that any of its blocks has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum BlockState {
    Certified,
    Provisional,
    Stored,
    Waiting,
    Leased,
    Missing,
}

#[derive(Serialize, ToSchema)]
pub struct ChainMap {
    /// The blocks in each state.
    totals: BTreeMap<BlockState, u64>,
    whole: Vec<Cell>,
    /// The newest blocks.
    tip: Vec<Cell>,
    /// Newest first.
    forks: Vec<Fork>,
}

#[derive(Debug, PartialEq, Serialize, ToSchema)]
struct Cell {
    first: Height,
    last: Height,
    state: BlockState,
}

#[derive(Serialize, ToSchema)]
struct Fork {
    /// The first orphaned block.
    block: Height,
    depth: u64,
    events: u64,
    #[schema(value_type = String)]
    head_hash: B256,
    /// Unix milliseconds.
    head_time: Millis,
}

impl ChainMap {
    pub fn of(view: &ledger::State) -> Self {
        let runs = Runs::of(view);
        let fork = |fork: &ledger::Fork| Fork {
            block: fork.orphaned.start,
            depth: fork.orphaned.end - fork.orphaned.start,
            events: fork.events,
            head_hash: fork.head_hash,
            head_time: fork.head_time,
        };
        Self {
            totals: runs.totals(),
            whole: runs.cells(0),
            tip: runs.cells(runs.end().saturating_sub(CELLS)),
            forks: view.forks.iter().map(fork).collect(),
        }
    }
}

/// The state that begins at each block. The last entry marks the end of the known chain.
#[derive(Default)]
struct Runs(BTreeMap<Height, BlockState>);

impl Runs {
    fn of(view: &ledger::State) -> Self {
        let (mut runs, log) = (Self::default(), &view.log);
        let settled_end = log.settled_tip().map_or(0, |tip| tip.end());
        runs.paint(Span::new(0, settled_end), BlockState::Waiting);
        for lease in view.leases.iter() {
            if let Task::Range(span) = lease.task {
                runs.paint(span, BlockState::Leased);
            }
        }
        for span in log.segments_in(Span::new(log.certified_end(), Height::MAX)).map(|segment| segment.span()) {
            runs.paint(span, BlockState::Provisional);
            runs.paint(Span::new(span.start.min(settled_end), span.end.min(settled_end)), BlockState::Stored);
        }
        runs.paint(Span::new(0, log.certified_end()), BlockState::Certified);
        let listed = query::reported_gaps(view, None, GAP_ROWS).gaps;
        let listed = listed.iter().map(|gap| Span::new(gap.block, gap.last_block + 1));
        for span in log.gaps.values().flatten().map(|gap| gap.blocks).chain(listed) {
            runs.paint(span, BlockState::Missing);
        }
        runs
    }

    fn end(&self) -> Height {
        self.0.last_key_value().map_or(0, |(&end, _)| end)
    }

    fn state_at(&self, block: Height) -> BlockState {
        self.0.range(..=block).next_back().map_or(BlockState::Waiting, |(_, &state)| state)
    }

    fn paint(&mut self, span: Span, state: BlockState) {
        if !span.is_empty() {
            let after = self.state_at(span.end);
            self.0.extract_if(span.heights(), |_, _| true).for_each(drop);
            self.0.extend([(span.start, state), (span.end, after)]);
        }
    }

    fn totals(&self) -> BTreeMap<BlockState, u64> {
        let mut totals = BTreeMap::new();
        for ((start, &state), end) in self.0.iter().zip(self.0.keys().skip(1)) {
            *totals.entry(state).or_default() += end - start;
        }
        totals
    }

    /// Equal cells from block `start` to the end.
    fn cells(&self, start: Height) -> Vec<Cell> {
        let blocks = self.end() - start;
        let count = blocks.min(CELLS);
        let cell = |nth| {
            let (first, end) = (start + blocks * nth / count, start + blocks * (nth + 1) / count);
            let state = self.0.range(first..end).map(|(_, &state)| state).fold(self.state_at(first), Ord::max);
            Cell { first, last: end - 1, state }
        };
        (0..count).map(cell).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::BlockState::{Certified, Missing, Provisional, Stored, Waiting};
    use super::*;

    #[test]
    fn one_missing_block_shows_among_45_million() {
        let mut runs = Runs::default();
        (0..25_000).for_each(|nth| runs.paint(Span::new(nth * 1800, nth * 1800 + 1800), Stored));
        runs.paint(Span::new(45_000_010, 45_000_094), Provisional);
        runs.paint(Span::new(0, 1_000_000), Certified);
        runs.paint(Span::new(30_000_001, 30_000_002), Missing);
        let totals = [(Certified, 1_000_000), (Provisional, 84), (Stored, 43_999_999), (Waiting, 10), (Missing, 1)];
        assert_eq!(runs.totals(), totals.into());

        let cells = runs.cells(0);
        assert_eq!((cells.len(), cells[0].first, cells[127].last), (128, 0, 45_000_093));
        let missing: Vec<_> = cells.iter().filter(|cell| cell.state == Missing).collect();
        assert!(matches!(missing[..], [cell] if (cell.first..=cell.last).contains(&30_000_001)));
    }

    #[test]
    fn an_unknown_chain_has_no_cells() {
        let map = ChainMap::of(&ledger::State::default());
        assert!(map.whole.is_empty() && map.tip.is_empty() && map.totals.is_empty());
    }
}

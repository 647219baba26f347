//! Charges the memory pool for rows that DataFusion builds without asking it.
//!
//! A join, a window or `unnest` copies one value into many rows, and a failed allocation ends the process. So the most
//! that such a step could build is reserved as its input arrives, before it sees that input.

use crate::engine::BATCH_ROWS;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use datafusion::common::Result;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, scalar_subquery::ScalarSubqueryExec, unnest::UnnestExec};
use parking_lot::Mutex;
use sql::exact::sizes::{MAX_BATCH_BYTES, is_unbounded, longest};
use std::{collections::BTreeMap, sync::Arc};

/// About how many copies of a subquery's value the calls of one expression hold at once.
const SUBQUERY_COPIES: usize = 32;

/// How a step copies the rows of one of its inputs.
#[derive(Clone, Debug)]
pub(crate) enum Copying {
    /// Once for each row of the other side, a batch at a time.
    ///
    /// The copies of a plan that run a fragment's parts share `left`, as they may share a hash table. So it has the most
    /// that each partition of the left side has given in any one run, and never a total over runs.
    Join { side: usize, left: Arc<Mutex<BTreeMap<usize, Seen>>> },
    /// Into each call that names it, and into the rows of a batch as far as the limit on a column allows.
    Subquery,
    /// Into `results` new columns, of a batch or of all the rows, which the window then also holds and copies.
    Window { results: usize, holds_all: bool },
    /// Once for each item in these columns.
    Unnest(Vec<usize>),
}

/// The rows that an input has given.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Seen {
    rows: usize,
    bytes: usize,
    /// No row has more bytes of text and lists.
    widest: usize,
}

impl Seen {
    fn add<'a>(&mut self, rows: usize, columns: impl Iterator<Item = &'a ArrayRef>) -> Result<()> {
        let mut widest = 0;
        for column in columns {
            self.bytes += column.to_data().get_slice_memory_size()?;
            widest += longest(column)?;
        }
        (self.rows, self.widest) = (self.rows + rows, self.widest.max(widest));
        Ok(())
    }

    fn plus(self, other: &Self) -> Self {
        Self { rows: self.rows + other.rows, bytes: self.bytes + other.bytes, widest: self.widest.max(other.widest) }
    }

    fn at_least(self, other: &Self) -> Self {
        Self {
            rows: self.rows.max(other.rows),
            bytes: self.bytes.max(other.bytes),
            widest: self.widest.max(other.widest),
        }
    }
}

impl Copying {
    /// For each input of `step`. Empty if it copies nothing.
    pub fn of(step: &Arc<dyn ExecutionPlan>) -> Vec<Option<Self>> {
        let inputs = step.children();
        if step.is::<HashJoinExec>() || step.is::<NestedLoopJoinExec>() || step.is::<CrossJoinExec>() {
            let left = Arc::<Mutex<_>>::default();
            (0..2).map(|side| Some(Self::Join { side, left: left.clone() })).collect()
        } else if step.is::<ScalarSubqueryExec>() {
            (0..inputs.len()).map(|nth| (nth > 0).then_some(Self::Subquery)).collect()
        } else if step.is::<WindowAggExec>() || step.is::<BoundedWindowAggExec>() {
            let (schema, kept) = (step.schema(), inputs[0].schema().fields().len());
            let results = schema.fields().iter().skip(kept).filter(|field| is_unbounded(field.data_type())).count();
            vec![Some(Self::Window { results, holds_all: step.is::<WindowAggExec>() })]
        } else if let Some(unnest) = step.downcast_ref::<UnnestExec>() {
            let lists = unnest.list_column_indices().iter().map(|list| list.index_in_input_schema);
            vec![Some(Self::Unnest(lists.collect()))]
        } else {
            Vec::new()
        }
    }

    /// The bytes to hold in reserve once `batch` has followed what `partition` has `seen` in this run.
    pub fn reserve(&self, batch: &RecordBatch, partition: usize, seen: &mut Seen) -> Result<usize> {
        let (rows, columns) = (batch.num_rows(), batch.columns().iter());
        match self {
            Self::Join { side: 0, left } => {
                seen.add(rows, columns)?;
                left.lock().entry(partition).and_modify(|most| *most = most.at_least(seen)).or_insert(*seen);
                // The left side is read whole before the right is asked for a row.
                Ok(0)
            }
            Self::Join { left, .. } => {
                seen.add(rows, columns)?;
                let left = left.lock().values().fold(Seen::default(), Seen::plus);
                let copies =
                    |own: Seen, other: Seen| (BATCH_ROWS * own.widest).min(own.bytes.saturating_mul(other.rows));
                Ok(copies(left, *seen) + copies(*seen, left))
            }
            Self::Subquery => {
                seen.add(rows, columns)?;
                Ok(SUBQUERY_COPIES * seen.widest + MAX_BATCH_BYTES.min(BATCH_ROWS * seen.widest))
            }
            Self::Window { results, holds_all } => {
                seen.add(rows, columns)?;
                let (rows, held) = if *holds_all { (seen.rows, seen.bytes) } else { (seen.rows.min(BATCH_ROWS), 0) };
                Ok(2 * held + results * rows * seen.widest)
            }
            Self::Unnest(lists) => {
                let (mut items, mut others) = (0, Seen::default());
                others
                    .add(rows, columns.enumerate().filter(|(nth, _)| !lists.contains(nth)).map(|(_, column)| column))?;
                for list in lists.iter().filter_map(|&nth| batch.column(nth).as_list_opt::<i32>()) {
                    items += (list.offsets()[list.len()] - list.offsets()[0]) as usize;
                }
                Ok(items * (others.widest + others.bytes / rows.max(1)))
            }
        }
    }
}

//! Runs a recursive CTE.
//!
//! DataFusion's own step drops new rows of a `UNION` that follow two with one hash. Its rounds also share their table of
//! rows, from which a task that is left over from one round can take those of the next. Here each round has its own plan.

use super::barriers::{Plan, afresh};
use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, execute_stream};
use datafusion::physical_plan::{recursive_query::RecursiveQueryExec, work_table::WorkTableExec};
use futures::{TryStreamExt, stream};
use std::{fmt, sync::Arc};

/// `step` must be ready to run: no rule knows what this puts in its place.
pub(crate) fn with_own_rounds(step: Plan) -> Result<Transformed<Plan>> {
    let Some(query) = step.downcast_ref::<RecursiveQueryExec>() else { return Ok(Transformed::no(step)) };
    Ok(Transformed::yes(Arc::new(RecursionExec {
        name: query.name().into(),
        first: query.static_term().clone(),
        next: query.recursive_term().clone(),
        is_distinct: query.is_distinct(),
        properties: step.properties().clone(),
    })))
}

#[derive(Clone, Debug)]
struct RecursionExec {
    name: String,
    first: Plan,
    /// Makes a round's rows of the last round's.
    next: Plan,
    is_distinct: bool,
    properties: Arc<PlanProperties>,
}

impl RecursionExec {
    fn round_after(&self, last: Vec<RecordBatch>) -> Result<Plan> {
        let all_columns = self.schema();
        let reading = |step: Plan| {
            let Some(table) = step.downcast_ref::<WorkTableExec>().filter(|table| table.name() == self.name) else {
                return Ok(Transformed::no(step));
            };
            let columns = table.schema();
            let places = columns.fields().iter().map(|field| all_columns.index_of(field.name()));
            let places = places.collect::<Result<Vec<_>, _>>()?;
            let typed = |batch: &RecordBatch| batch.project(&places)?.with_schema(columns.clone());
            let rows = last.iter().map(typed).collect::<Result<_, _>>()?;
            Ok(Transformed::yes(MemorySourceConfig::try_new_exec(&[rows], columns, None)? as Plan))
        };
        afresh(self.next.clone().transform_up(reading)?.data)
    }
}

impl DisplayAs for RecursionExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "RecursionExec: {}", self.name)
    }
}

impl ExecutionPlan for RecursionExec {
    fn name(&self) -> &str {
        "RecursionExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.first, &self.next]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { first: children[0].clone(), next: children[1].clone(), ..Self::clone(&self) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let rounds = Rounds {
            batches: execute_stream(self.first.clone(), context.clone())?,
            seen: self.is_distinct.then(|| new_group_values(self.schema(), &GroupClustering::None)).transpose()?,
            made: Vec::new(),
            made_bytes: 0,
            read_bytes: 0,
            memory: MemoryConsumer::new(self.name()).register(context.memory_pool()),
            query: self.clone(),
            context,
        };
        let next = async |mut rounds: Rounds| Ok(rounds.next().await?.map(|batch| (batch, rounds)));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), stream::try_unfold(rounds, next))))
    }
}

struct Rounds {
    query: RecursionExec,
    context: Arc<TaskContext>,
    /// The rest of this round.
    batches: SendableRecordBatchStream,
    /// The rows of all rounds, if each is to be given once.
    seen: Option<Box<dyn GroupValues>>,
    /// This round's rows so far.
    made: Vec<RecordBatch>,
    made_bytes: usize,
    /// Of the last round's rows, which this one reads.
    read_bytes: usize,
    memory: MemoryReservation,
}

impl Rounds {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            match self.batches.try_next().await? {
                Some(batch) => return self.add(batch).map(Some),
                None if self.made.is_empty() => return Ok(None),
                None => {
                    let round = self.query.round_after(std::mem::take(&mut self.made))?;
                    self.batches = execute_stream(round, self.context.clone())?;
                    self.read_bytes = std::mem::take(&mut self.made_bytes);
                }
            }
        }
    }

    /// Gives the rows of `batch` that count.
    fn add(&mut self, mut batch: RecordBatch) -> Result<RecordBatch> {
        if let Some(seen) = &mut self.seen {
            batch = filter_record_batch(&batch, &are_new(&mut **seen, &batch)?)?;
        }
        if batch.num_rows() > 0 {
            self.made_bytes += batch.get_array_memory_size();
            self.made.push(batch.clone());
        }
        self.memory.try_resize(self.read_bytes + self.made_bytes + self.seen.as_ref().map_or(0, |seen| seen.size()))?;
        Ok(batch)
    }
}

/// Which rows of `batch` are seen for the first time. New rows get the next numbers, but in any order.
fn are_new(seen: &mut dyn GroupValues, batch: &RecordBatch) -> Result<BooleanArray> {
    let (known, mut numbers) = (seen.len(), Vec::new());
    seen.intern(batch.columns(), &mut numbers)?;
    let mut is_due = vec![true; seen.len() - known];
    let is_first = |number: usize| number.checked_sub(known).is_some_and(|nth| std::mem::take(&mut is_due[nth]));
    Ok(numbers.into_iter().map(is_first).collect())
}

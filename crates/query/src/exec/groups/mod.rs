//! Runs a `GROUP BY` of addresses, hashes, integers and times, for which DataFusion's own table of keys is slow.
//!
//! It gives the same rows and states. What does not fit in memory is left to DataFusion's step, which spills.

mod contracts;
mod numbering;
mod runs;

use contracts::ById;
use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::compute::take_record_batch;
use datafusion::arrow::datatypes::{FieldRef, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::{PhysicalExpr, utils::collect_columns};
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode, GroupClusteringMode, aggregate_expressions,
    evaluate_many,
};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use numbering::{Numbering, numbering};
use parking_lot::Mutex;
use std::{collections::BTreeSet, fmt, sync::Arc};

/// A partial step with so many groups gives up if its rows have hardly repeated, and passes the rest on one by one.
const TRIAL_GROUPS: usize = 100_000;
/// The rows for each hundred groups that make it worth going on.
const LEAST_ROWS_PERCENT: usize = 115;
/// With fewer than these, only a few busy keys repeat. A table that stays in the core's cache merges those as well.
const FEW_ROWS_PERCENT: usize = 150;
const CACHED_GROUPS: usize = 6_000;

type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;
type Rest = Option<(Groups, Batches)>;

/// `plan` must be ready to run: no rule, and nothing that sends plans, knows the steps that this puts in.
pub(crate) fn with_quick_groups(plan: Plan) -> Result<Plan> {
    let replace = |node: Plan| {
        Ok(match node.downcast_ref::<AggregateExec>().filter(|step| is_taken(step)) {
            Some(step) => Transformed::yes(Arc::new(GroupsExec(Arc::new(step.clone()))) as Plan),
            None => Transformed::no(node),
        })
    };
    Ok(plan.transform_up(replace)?.data)
}

fn is_taken(step: &AggregateExec) -> bool {
    step.group_expr().is_single()
        && *step.group_clustering_mode() == GroupClusteringMode::None
        && step.properties().output_ordering().is_none()
        && step.limit_options().is_none()
        && step.aggr_expr().iter().all(|total| total.groups_accumulator_supported() && total.order_bys().is_empty())
        && numbering(&key_fields(step)).is_some()
}

fn key_fields(step: &AggregateExec) -> Vec<FieldRef> {
    step.schema().fields()[..step.group_expr().expr().len()].to_vec()
}

fn columns_in(exprs: impl IntoIterator<Item = Arc<dyn PhysicalExpr>>) -> BTreeSet<usize> {
    exprs.into_iter().flat_map(|expr| collect_columns(&expr)).map(|column| column.index()).collect()
}

#[derive(Debug)]
struct GroupsExec(Arc<AggregateExec>);

impl DisplayAs for GroupsExec {
    fn fmt_as(&self, form: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt_as(form, f)
    }
}

impl ExecutionPlan for GroupsExec {
    fn name(&self) -> &str {
        "GroupsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.0.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        with_quick_groups(replace_children_if_necessary(self.0.clone(), children)?)
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.0.apply_expressions(visit)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let by_id = ById::of(&self.0);
        let input = by_id.as_ref().map_or(self.0.input(), |it| &it.input).execute(partition, context.clone())?.boxed();
        let next = async |rest: Rest| match rest {
            Some((groups, input)) => groups.round(input).await.map(Some),
            None => Ok(None),
        };
        let batches =
            stream::try_unfold(Some((Groups::new(self.0.clone(), by_id, context)?, input)), next).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

/// One partition's groups.
struct Groups {
    step: Arc<AggregateExec>,
    context: Arc<TaskContext>,
    keys: Box<dyn Numbering>,
    /// The one column of the input that all keys are made from, if there is just one.
    keyed_by: Option<usize>,
    /// A partial step passes its groups on once it has so many.
    most_groups: usize,
    totals: Vec<Box<dyn GroupsAccumulator>>,
    arguments: Vec<Vec<Arc<dyn PhysicalExpr>>>,
    /// The keys, and then each total's state.
    states: SchemaRef,
    memory: MemoryReservation,
}

/// A batch as the totals see it.
struct Rows {
    /// For each total.
    arguments: Vec<Vec<ArrayRef>>,
    filters: Vec<Option<ArrayRef>>,
}

impl Groups {
    fn new(step: Arc<AggregateExec>, by_id: Option<ById>, context: Arc<TaskContext>) -> Result<Self> {
        let mut fields = key_fields(&step);
        let keys = by_id.map_or_else(|| numbering(&fields), |it| it.numbering(&fields)).expect("the step was taken");
        let columns = columns_in(step.group_expr().input_exprs());
        let keyed_by = columns.first().copied().filter(|_| columns.len() == 1);
        let arguments = aggregate_expressions(step.aggr_expr(), step.mode(), fields.len())?;
        let totals = step.aggr_expr().iter().map(|total| total.create_groups_accumulator()).collect::<Result<_>>()?;
        for total in step.aggr_expr() {
            fields.extend(total.state_fields()?);
        }
        let states = if Self::is_last(&step) { Arc::new(Schema::new(fields)) } else { step.schema() };
        let memory = MemoryConsumer::new("GroupsExec").with_can_spill(true).register(context.memory_pool());
        Ok(Self { step, context, keys, keyed_by, most_groups: usize::MAX, totals, arguments, states, memory })
    }

    fn is_last(step: &AggregateExec) -> bool {
        step.mode().output_mode() == AggregateOutputMode::Final
    }

    fn takes_states(&self) -> bool {
        self.step.mode().input_mode() == AggregateInputMode::Partial
    }

    /// Reads until the input ends or memory is full, and gives what is then due.
    async fn round(mut self, mut input: Batches) -> Result<(Batches, Rest)> {
        let (is_last, mut rows, mut numbers) = (Self::is_last(&self.step), 0, Vec::new());
        while let Some(batch) = input.try_next().await? {
            self.add(&batch, &mut numbers)?;
            rows += batch.num_rows();
            let bytes = self.keys.bytes() + self.totals.iter().map(|total| total.size()).sum::<usize>();
            let (groups, is_full) = (self.keys.len(), self.memory.try_resize(bytes).is_err());
            let is_useless = groups >= TRIAL_GROUPS && 100 * rows < LEAST_ROWS_PERCENT * groups;
            if !is_last && groups >= TRIAL_GROUPS && 100 * rows < FEW_ROWS_PERCENT * groups {
                self.most_groups = CACHED_GROUPS;
            }
            if is_last && is_full {
                return Ok((self.hand_over(input)?, None));
            } else if !is_last && is_useless {
                return Ok((self.states_then(input)?, None));
            } else if is_full || groups >= self.most_groups {
                return Ok((self.take(false)?, Some((self, input))));
            }
        }
        Ok((self.take(is_last)?, None))
    }

    fn keys_of(&self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        self.step.group_expr().expr().iter().map(|(key, _)| key.evaluate(batch)?.into_array(batch.num_rows())).collect()
    }

    fn number(&mut self, batch: &RecordBatch, numbers: &mut Vec<usize>) -> Result<()> {
        let Some(starts) = self.keyed_by.and_then(|column| runs::starts(batch, column)) else {
            return self.keys.number(&self.keys_of(batch)?, numbers);
        };
        self.keys.number(&self.keys_of(&take_record_batch(batch, &starts)?)?, numbers)?;
        runs::spread(numbers, &starts, batch.num_rows());
        Ok(())
    }

    fn rows(&self, batch: &RecordBatch) -> Result<Rows> {
        let column = |expr: &Arc<dyn PhysicalExpr>| expr.evaluate(batch)?.into_array(batch.num_rows());
        let filter = |filter: &Option<_>| filter.as_ref().filter(|_| !self.takes_states()).map(column).transpose();
        Ok(Rows {
            arguments: evaluate_many(&self.arguments, batch)?,
            filters: self.step.filter_expr().iter().map(filter).collect::<Result<_>>()?,
        })
    }

    fn add(&mut self, batch: &RecordBatch, numbers: &mut Vec<usize>) -> Result<()> {
        let (Rows { arguments, filters }, takes_states) = (self.rows(batch)?, self.takes_states());
        self.number(batch, numbers)?;
        for (nth, total) in self.totals.iter_mut().enumerate() {
            let (filter, groups) = (filters[nth].as_ref().map(AsArray::as_boolean), self.keys.len());
            match takes_states {
                true => total.merge_batch(&arguments[nth], numbers, groups)?,
                false => total.update_batch(&arguments[nth], numbers, filter, groups)?,
            }
        }
        Ok(())
    }

    /// All groups, with their results or their states. Their memory stays reserved until the last has been read.
    fn take(&mut self, as_results: bool) -> Result<Batches> {
        if self.keys.len() == 0 {
            return Ok(stream::empty().boxed());
        }
        let mut columns = self.keys.take()?;
        for total in &mut self.totals {
            columns.extend(if as_results { vec![total.evaluate(EmitTo::All)?] } else { total.state(EmitTo::All)? });
        }
        let all = RecordBatch::try_new(if as_results { self.step.schema() } else { self.states.clone() }, columns)?;
        let (memory, most) = (self.memory.take(), self.context.session_config().batch_size());
        memory.resize(memory.size().min(all.get_array_memory_size()));
        let slice = move |(rest, memory): (RecordBatch, MemoryReservation)| {
            let (left, rows) = (rest.num_rows(), rest.num_rows().min(most));
            std::future::ready((rows > 0).then(|| (Ok(rest.slice(0, rows)), (rest.slice(rows, left - rows), memory))))
        };
        Ok(stream::unfold((all, memory), slice).boxed())
    }

    /// The states of the groups so far, and then one for each further row.
    fn states_then(mut self, input: Batches) -> Result<Batches> {
        let held = self.take(false)?;
        let as_states = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let (mut columns, Rows { arguments, filters }) =
                (self.keys.plain(self.keys_of(&batch)?)?, self.rows(&batch)?);
            for ((total, arguments), filter) in self.totals.iter().zip(arguments).zip(filters) {
                columns.extend(match self.takes_states() {
                    true => arguments,
                    false => total.convert_to_state(&arguments, filter.as_ref().map(AsArray::as_boolean))?,
                });
            }
            Ok(RecordBatch::try_new(self.states.clone(), columns)?)
        };
        Ok(held.chain(input.map(as_states)).boxed())
    }

    fn hand_over(self, input: Batches) -> Result<Batches> {
        let (step, schema, context) = (self.step.clone(), self.states.clone(), self.context.clone());
        let states = Arc::new(Started { schema: schema.clone(), batches: Mutex::new(Some(self.states_then(input)?)) });
        let states = Arc::new(StreamingTableExec::try_new(schema, vec![states], None, [], false, None)?);
        let (keys, totals) = (step.group_expr().as_final(), step.aggr_expr().to_vec());
        let filters = vec![None; totals.len()];
        let last = AggregateExec::try_new(AggregateMode::Final, keys, totals, filters, states, step.input_schema())?;
        Ok(last.execute(0, context)?.boxed())
    }
}

/// Rows that are already under way, as the input of another step.
struct Started {
    schema: SchemaRef,
    batches: Mutex<Option<Batches>>,
}

impl fmt::Debug for Started {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Started")
    }
}

impl PartitionStream for Started {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = self.batches.lock().take().expect("a step reads its input once");
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

#[cfg(test)]
mod tests;

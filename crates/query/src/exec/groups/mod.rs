//! Runs a `GROUP BY` of addresses, hashes, integers and times, for which DataFusion's own table of keys is slow.
//!
//! It gives the same rows and states. What does not fit in memory is left to DataFusion's step, which spills.

mod combiner;
mod contracts;
mod keys;
mod numbering;
mod pushdown;
mod runs;
mod table;
mod totals;

pub(crate) use combiner::Combiner;

use super::barriers::yielding;
use crate::tables::encoded::EncodedRows;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::{FieldRef, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{PhysicalExpr, utils::collect_columns};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, AggregateOutputMode, GroupClusteringMode};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{FutureExt, StreamExt, TryStreamExt, future::OptionFuture, stream, stream::BoxStream};
use keys::{Key, Keys, Numbered};
use numbering::numbering;
use parking_lot::Mutex;
use std::{collections::BTreeSet, fmt, sync::Arc};
use totals::Totals;

/// A partial step with so many groups gives up if its rows have hardly repeated, and passes the rest on one by one.
const TRIAL_GROUPS: usize = 100_000;
/// The rows for each hundred groups that make it worth going on.
const LEAST_ROWS_PERCENT: usize = 115;
/// With fewer than these, only a few busy keys repeat. A table that stays in the core's cache merges those as well.
const FEW_ROWS_PERCENT: usize = 150;
const CACHED_GROUPS: usize = 6_000;

type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;
type Expr = Arc<dyn PhysicalExpr>;
type Input = BoxStream<'static, Result<EncodedRows>>;
type Rest = Option<(Groups, Input)>;

/// `plan` must be ready to run: no rule, and nothing that sends plans, knows the steps that this puts in.
pub(crate) fn with_quick_groups(plan: Plan) -> Result<Plan> {
    let replace = |node: Plan| {
        Ok(match node.downcast_ref::<AggregateExec>().filter(|step| is_taken(step)) {
            Some(step) => {
                Transformed::yes(Arc::new(GroupsExec { step: Arc::new(step.clone()), combiner: None }) as Plan)
            }
            None => Transformed::no(node),
        })
    };
    Ok(plan.transform_up(replace)?.data)
}

fn is_taken(step: &AggregateExec) -> bool {
    let has_its_keys = match step.group_expr().is_true_no_grouping() {
        true => pushdown::scan_of(step).is_some(),
        false => step.group_expr().is_single() && numbering(&key_fields(step)).is_some(),
    };
    has_its_keys
        && *step.group_clustering_mode() == GroupClusteringMode::None
        && step.properties().output_ordering().is_none()
        && step.limit_options().is_none()
        && step.aggr_expr().iter().all(|total| total.groups_accumulator_supported() && total.order_bys().is_empty())
}

fn key_fields(step: &AggregateExec) -> Vec<FieldRef> {
    step.schema().fields()[..step.group_expr().expr().len()].to_vec()
}

fn columns_in<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> BTreeSet<usize> {
    exprs.into_iter().flat_map(collect_columns).map(|column| column.index()).collect()
}

fn values_of(expr: &Expr, batch: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(batch)?.into_array(batch.num_rows())
}

#[derive(Debug)]
struct GroupsExec {
    step: Arc<AggregateExec>,
    combiner: Option<Combiner>,
}

impl DisplayAs for GroupsExec {
    fn fmt_as(&self, form: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.step.fmt_as(form, f)
    }
}

impl ExecutionPlan for GroupsExec {
    fn name(&self) -> &str {
        "GroupsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.step.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.step.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        with_quick_groups(replace_children_if_necessary(self.step.clone(), children)?)
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.step.apply_expressions(visit)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (step, mut totals) = (self.step.clone(), Totals::new(&self.step)?);
        let mut keys = Vec::from_iter(step.group_expr().input_exprs().into_iter().map(Key::OfRow));
        let (may_give_up, input) = match pushdown::push_down(&step, &mut keys, &mut totals.each)? {
            Some(scan) => (false, yielding(scan.execute(partition)).boxed()),
            None if keys.is_empty() => return step.execute(partition, context),
            None => (true, step.input().execute(partition, context.clone())?.map_ok(EncodedRows::from).boxed()),
        };
        let combiner = self.combiner.clone();
        let next = move |rest: Rest| {
            let round = rest.map(|(groups, input)| groups.round(input, combiner.clone()));
            OptionFuture::from(round).map(Option::transpose)
        };
        let groups = Groups::new(step, keys, totals, may_give_up, context)?;
        let batches = stream::try_unfold(Some((groups, input)), next).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

/// One partition's groups.
struct Groups {
    step: Arc<AggregateExec>,
    context: Arc<TaskContext>,
    keys: Keys,
    totals: Totals,
    /// A partial step passes its groups on once it has so many.
    most_groups: usize,
    /// Whether a partial step can pass rows on one by one, which it cannot if they are encoded.
    may_give_up: bool,
    /// The keys, and then each total's state.
    states: SchemaRef,
    memory: MemoryReservation,
}

impl Groups {
    fn new(
        step: Arc<AggregateExec>,
        keys: Vec<Key>,
        totals: Totals,
        may_give_up: bool,
        context: Arc<TaskContext>,
    ) -> Result<Self> {
        let mut fields = key_fields(&step);
        let keys = Keys::new(keys, &fields);
        for total in step.aggr_expr() {
            fields.extend(total.state_fields()?);
        }
        let states = if Self::is_last(&step) { Arc::new(Schema::new(fields)) } else { step.schema() };
        let memory = MemoryConsumer::new("GroupsExec").with_can_spill(true).register(context.memory_pool());
        Ok(Self { step, context, keys, totals, most_groups: usize::MAX, may_give_up, states, memory })
    }

    fn is_last(step: &AggregateExec) -> bool {
        step.mode().output_mode() == AggregateOutputMode::Final
    }

    fn bytes(&self) -> usize {
        self.keys.bytes() + self.totals.bytes()
    }

    /// Reads until the input ends or memory is full, and gives what is then due.
    async fn round(mut self, mut input: Input, combiner: Option<Combiner>) -> Result<(Batches, Rest)> {
        let (is_last, mut rows, mut numbered) = (Self::is_last(&self.step), 0, Numbered::default());
        while let Some(batch) = input.try_next().await? {
            if batch.plain.num_rows() == 0 {
                continue;
            }
            self.keys.number(&batch, &mut numbered)?;
            self.totals.add(&batch, &mut numbered, self.keys.groups)?;
            rows += batch.plain.num_rows();
            let (groups, is_full) = (self.keys.groups, self.memory.try_resize(self.bytes()).is_err());
            let is_useless = groups >= TRIAL_GROUPS && 100 * rows < LEAST_ROWS_PERCENT * groups;
            if !is_last && groups >= TRIAL_GROUPS && 100 * rows < FEW_ROWS_PERCENT * groups {
                self.most_groups = CACHED_GROUPS;
            }
            if is_last && is_full {
                return Ok((self.hand_over(input)?, None));
            } else if !is_last && is_useless && self.may_give_up {
                return Ok((self.states_then(input)?, None));
            } else if is_full || groups >= self.most_groups {
                return Ok((self.take(false)?, Some((self, input))));
            }
        }
        match combiner {
            Some(combiner) if !is_last => Ok((combiner.offer(self)?, None)),
            _ => Ok((self.take(is_last)?, None)),
        }
    }

    /// All groups, with their results or their states. Their memory stays reserved until the last has been read.
    fn take(&mut self, as_results: bool) -> Result<Batches> {
        if self.keys.groups == 0 {
            return Ok(stream::empty().boxed());
        }
        let columns = [self.keys.take()?, self.totals.take(as_results)?].concat();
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
    fn states_then(mut self, input: Input) -> Result<Batches> {
        let held = self.take(false)?;
        let as_states = move |rows: Result<EncodedRows>| {
            let batch = rows?.plain;
            let columns = [self.keys.values(&batch)?, self.totals.states_of(&batch)?].concat();
            Ok(RecordBatch::try_new(self.states.clone(), columns)?)
        };
        Ok(held.chain(input.map(as_states)).boxed())
    }

    fn hand_over(self, input: Input) -> Result<Batches> {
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

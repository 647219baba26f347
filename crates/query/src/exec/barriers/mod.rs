//! A step that passes rows on, and stands where DataFusion has to be held back.

mod loops;
mod orders;
mod pacing;
mod repeats;
mod restraint;

pub(crate) use {orders::ForgetOrders, pacing::yielding, restraint::Restrain};

use super::{groups::with_quick_groups, recursion::with_own_rounds};
use crate::memory::{Copying, Seen};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::execution::{DiskManager, SendableRecordBatchStream, TaskContext, memory_pool::MemoryConsumer};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs, execute_stream,
};
use datafusion::physical_plan::{coop::CooperativeExec, sorts::sort::SortExec, stream::RecordBatchStreamAdapter};
use futures::{StreamExt, stream};
use std::sync::atomic::Ordering::SeqCst;
use std::{fmt, sync::Arc, task::Poll};

pub(crate) type Plan = Arc<dyn ExecutionPlan>;

pub(crate) fn execute(plan: Plan, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
    execute_stream(ready(plan, &context)?, context)
}

/// `plan` as it runs, with the steps that no rule knows, and that cannot be sent to another node.
pub(crate) fn ready(plan: Plan, context: &TaskContext) -> Result<Plan> {
    let plan = plan.transform_up(repeats::thinned)?.data;
    let (paced, disk) = (plan.transform_up(pacing::paced)?.data, &context.runtime_env().disk_manager);
    let held = paced.transform_up(|step| loops::never_spilled(step, disk))?.data;
    with_quick_groups(held.transform_up(with_own_rounds)?.data)
}

/// The input of `step`, if that only passes its rows on.
pub(super) fn passed_on(step: &Plan) -> Option<&Plan> {
    (step.is::<BarrierExec>() || step.is::<CooperativeExec>()).then(|| step.children()[0])
}

/// A copy of `plan` that has not run, and shares nothing with a run of `plan`.
pub(crate) fn afresh(plan: Plan) -> Result<Plan> {
    Ok(plan.transform_up(|step| with_own_state(step).map(Transformed::yes))?.data)
}

/// The same for one step. DataFusion's copy of a top-N shares the worst key that it still wants, so one run would drop
/// rows for what another has seen.
pub(crate) fn with_own_state(step: Plan) -> Result<Plan> {
    match step.downcast_ref::<SortExec>() {
        Some(sort) => Arc::new(sort.with_fetch(None).with_fetch(sort.fetch())).reset_state(),
        None => step.reset_state(),
    }
}

#[derive(Clone, Debug)]
enum Barrier {
    /// Memory is reserved for the copies that the next step makes.
    Copied(Copying),
    /// Nothing is promised about the rows.
    Unknown,
    /// The thread is given up between batches.
    Yielding,
    /// The input is made on a thread that nothing else waits for.
    Aside,
    /// The input is the side that a nested loop keeps, and its end is noted.
    Kept,
    /// The input is a nested loop, which may keep its other side instead.
    Swappable,
    /// Most rows that repeat an earlier one in these values are dropped.
    Thinned(repeats::Compared),
    /// The input spills to this disk, or with none not at all.
    Disk(Option<Arc<DiskManager>>),
}

/// Passes on the rows of its input that can matter.
#[derive(Debug)]
struct BarrierExec {
    input: Plan,
    barrier: Barrier,
    properties: Arc<PlanProperties>,
    run: Arc<loops::Run>,
}

impl BarrierExec {
    fn new(input: Plan, barrier: Barrier) -> Self {
        let mut properties = PlanProperties::clone(input.properties());
        if let Barrier::Unknown = barrier {
            let partitions = Partitioning::UnknownPartitioning(properties.partitioning.partition_count());
            properties = properties.with_partitioning(partitions);
            properties = properties.with_eq_properties(EquivalenceProperties::new(input.schema()));
        }
        Self { input, barrier, properties: Arc::new(properties), run: Arc::default() }
    }
}

impl DisplayAs for BarrierExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let held_back = match self.barrier {
            Barrier::Unknown => "order",
            Barrier::Copied(_) | Barrier::Kept | Barrier::Swappable | Barrier::Disk(_) => "memory",
            Barrier::Yielding | Barrier::Aside | Barrier::Thinned(_) => "time",
        };
        write!(f, "BarrierExec: {held_back}")
    }
}

impl ExecutionPlan for BarrierExec {
    fn name(&self) -> &str {
        "BarrierExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self::new(children.remove(0), self.barrier.clone())))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    /// The number of rows, by which joins are ordered, and nothing of their values.
    fn statistics_from_inputs(&self, inputs: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        let unknown = Statistics::new_unknown(&self.schema());
        Ok(Arc::new(unknown.with_num_rows(inputs[0].num_rows.to_inexact())))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if let Barrier::Disk(disk) = &self.barrier {
            return self.input.execute(partition, loops::with_disk(&context, disk.clone())?);
        }
        let batches = self.input.execute(partition, context.clone())?;
        let batches = match self.barrier.clone() {
            Barrier::Unknown | Barrier::Disk(_) => return Ok(batches),
            Barrier::Kept => {
                let run = self.run.clone();
                let end = stream::poll_fn(move |_| {
                    run.has_ended.store(true, SeqCst);
                    Poll::Ready(None)
                });
                batches.chain(end).boxed()
            }
            Barrier::Swappable => {
                loops::either_way(self.input.clone(), self.run.clone(), batches, partition, context).boxed()
            }
            Barrier::Yielding => pacing::yielding(pacing::cut(batches, &context)).boxed(),
            Barrier::Aside => pacing::aside(batches).boxed(),
            Barrier::Thinned(compared) => {
                let mut recent = repeats::Recent::default();
                batches.map(move |batch| recent.new_rows(&batch?, &compared)).boxed()
            }
            Barrier::Copied(copying) => {
                let memory = MemoryConsumer::new(self.name()).register(context.memory_pool());
                let mut seen = Seen::default();
                let reserve = move |batch: Result<_>| {
                    let batch = batch?;
                    memory.try_resize(copying.reserve(&batch, partition, &mut seen)?)?;
                    Ok(batch)
                };
                batches.map(reserve).boxed()
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use datafusion::arrow::array::{Int64Array, RecordBatch};
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::physical_expr::{PhysicalSortExpr, expressions::Column};
    use datafusion::physical_plan::{collect, execution_plan::replace_children_if_necessary};

    fn rows(keys: [i64; 2]) -> Plan {
        let batch = RecordBatch::try_from_iter([("k", Arc::new(Int64Array::from(keys.to_vec())) as _)]).unwrap();
        MemorySourceConfig::try_new_exec(&[vec![batch.clone()]], batch.schema(), None).unwrap()
    }

    #[tokio::test]
    async fn a_copy_of_a_top_n_keeps_rows_that_are_worse_than_another_copys() {
        let order = [PhysicalSortExpr::new_default(Arc::new(Column::new("k", 0)))].into();
        let least: Plan = Arc::new(SortExec::new(order, rows([0, 0])).with_fetch(Some(1)));
        let copy = |keys| afresh(replace_children_if_necessary(least.clone(), vec![rows(keys)]).unwrap()).unwrap();
        for copy in [copy([1, 2]), copy([8, 9])] {
            let batches = collect(copy, Arc::default()).await.unwrap();
            assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 1);
        }
    }
}

//! Holds back the steps of a plan that would pass the limits on time and memory, or trust an order that is not there.

use crate::memory::{Copying, Seen};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Statistics, config::ConfigOptions};
use datafusion::execution::{SendableRecordBatchStream, TaskContext, memory_pool::MemoryConsumer};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use datafusion::physical_plan::{coop::CooperativeExec, stream::RecordBatchStreamAdapter};
use datafusion::physical_plan::{scalar_subquery::ScalarSubqueryExec, unnest::UnnestExec};
use futures::StreamExt;
use std::{fmt, sync::Arc};

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub(crate) struct Restrain;

impl PhysicalOptimizerRule for Restrain {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let restrain = |node: Plan| {
            let mut copyings = Copying::of(&node).into_iter();
            let node = node.map_children(|input| match copyings.next().flatten() {
                Some(copying) => Ok(Transformed::yes(Arc::new(FenceExec::new(input, Fence::Copied(copying))) as _)),
                None => Ok(Transformed::no(input)),
            })?;
            // A join can give rows without end from inputs that it holds, and only scans yield the thread.
            let is_endless = node.data.children().len() > 1 || node.data.is::<UnnestExec>();
            Ok(if is_endless { Transformed::yes(Arc::new(CooperativeExec::new(node.data)) as _) } else { node })
        };
        Ok(plan.transform_up(restrain)?.data)
    }

    fn name(&self) -> &str {
        "Restrain"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// DataFusion carries what it knows of a column's order, value or partition through steps that do not keep it, such as
/// `ROLLUP` and outer joins. So it is left to reason only within runs of filters, projections and sorts. This rule must
/// come before those that use such knowledge.
#[derive(Debug)]
pub(crate) struct ForgetOrders;

impl PhysicalOptimizerRule for ForgetOrders {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let forget = |node: Plan| {
            let fenced = |node| Arc::new(FenceExec::new(node, Fence::Unknown)) as _;
            Ok(if is_opaque(&node) { Transformed::yes(fenced(node)) } else { Transformed::no(node) })
        };
        Ok(plan.transform_up(forget)?.data)
    }

    fn name(&self) -> &str {
        "ForgetOrders"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn is_opaque(node: &Plan) -> bool {
    let groups = |step: &AggregateExec| *step.mode() != AggregateMode::Partial || step.group_expr().has_grouping_set();
    let is_window = node.is::<WindowAggExec>() || node.is::<BoundedWindowAggExec>();
    let has_inputs = node.children().len() > 1 && !node.is::<ScalarSubqueryExec>();
    node.downcast_ref().is_some_and(groups) || is_window || has_inputs || node.is::<UnnestExec>()
}

#[derive(Clone, Debug)]
enum Fence {
    /// Memory is reserved for the copies that the next step makes.
    Copied(Copying),
    /// Nothing is promised about the rows.
    Unknown,
}

/// Passes its input on unchanged.
#[derive(Debug)]
struct FenceExec {
    input: Plan,
    fence: Fence,
    properties: Arc<PlanProperties>,
}

impl FenceExec {
    fn new(input: Plan, fence: Fence) -> Self {
        let mut properties = PlanProperties::clone(input.properties());
        if let Fence::Unknown = fence {
            let partitions = Partitioning::UnknownPartitioning(properties.partitioning.partition_count());
            properties = properties.with_partitioning(partitions);
            properties = properties.with_eq_properties(EquivalenceProperties::new(input.schema()));
        }
        Self { input, fence, properties: Arc::new(properties) }
    }
}

impl DisplayAs for FenceExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "FenceExec: {}", if let Fence::Unknown = self.fence { "order" } else { "memory" })
    }
}

impl ExecutionPlan for FenceExec {
    fn name(&self) -> &str {
        "FenceExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self::new(children.remove(0), self.fence.clone())))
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
        let Fence::Copied(copying) = self.fence.clone() else { return self.input.execute(partition, context) };
        let (memory, mut seen) = (MemoryConsumer::new(self.name()).register(context.memory_pool()), Seen::default());
        let batches = self.input.execute(partition, context)?.map(move |batch| {
            let batch = batch?;
            memory.try_resize(copying.reserve(&batch, &mut seen)?)?;
            Ok(batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

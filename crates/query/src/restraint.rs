//! Holds back the steps of a plan that would pass the limits on time and memory, or trust an order that is not there.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, config::ConfigOptions};
use datafusion::execution::{SendableRecordBatchStream, TaskContext, memory_pool::MemoryConsumer};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use datafusion::physical_plan::{aggregates::AggregateExec, unnest::UnnestExec, windows::WindowAggExec};
use datafusion::physical_plan::{coop::CooperativeExec, stream::RecordBatchStreamAdapter};
use futures::StreamExt;
use std::{fmt, sync::Arc};

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub(crate) struct Restrain;

impl PhysicalOptimizerRule for Restrain {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let restrain = |node: Plan| {
            if node.is::<WindowAggExec>() {
                node.map_children(|input| Ok(Transformed::yes(Arc::new(FenceExec::new(input, Fence::Held)) as _)))
            } else if node.children().len() > 1 || node.is::<UnnestExec>() {
                // A join can give rows without end from inputs that it holds, and only scans yield the thread.
                Ok(Transformed::yes(Arc::new(CooperativeExec::new(node)) as _))
            } else {
                Ok(Transformed::no(node))
            }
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

/// DataFusion takes what it knows of a column's order, value or partition to hold above `ROLLUP`, which adds NULLs to
/// it. This rule must come before those that use such knowledge.
#[derive(Debug)]
pub(crate) struct ForgetAboveGroupingSets;

impl PhysicalOptimizerRule for ForgetAboveGroupingSets {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let forget = |node: Plan| {
            let has_sets =
                node.downcast_ref::<AggregateExec>().is_some_and(|step| step.group_expr().has_grouping_set());
            let fenced = |node| Arc::new(FenceExec::new(node, Fence::Unknown)) as _;
            Ok(if has_sets { Transformed::yes(fenced(node)) } else { Transformed::no(node) })
        };
        Ok(plan.transform_up(forget)?.data)
    }

    fn name(&self) -> &str {
        "ForgetAboveGroupingSets"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fence {
    /// The rows are charged to the memory pool, for a window that keeps them all and then copies them.
    Held,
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
        if fence == Fence::Unknown {
            let partitions = Partitioning::UnknownPartitioning(properties.partitioning.partition_count());
            properties = properties.with_partitioning(partitions);
            properties = properties.with_eq_properties(EquivalenceProperties::new(input.schema()));
        }
        Self { input, fence, properties: Arc::new(properties) }
    }
}

impl DisplayAs for FenceExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "FenceExec: {:?}", self.fence)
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
        Ok(Arc::new(Self::new(children.remove(0), self.fence)))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if self.fence != Fence::Held {
            return self.input.execute(partition, context);
        }
        let memory = MemoryConsumer::new(self.name()).register(context.memory_pool());
        let batches = self.input.execute(partition, context)?.map(move |batch| {
            let batch = batch?;
            batch
                .columns()
                .iter()
                .try_for_each(|column| memory.try_grow(2 * column.to_data().get_slice_memory_size()?))?;
            Ok(batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

//! A step that passes rows on unchanged, and stands where DataFusion has to be held back.

mod orders;
mod restraint;

pub(crate) use {orders::ForgetOrders, orders::derive_no_orders, restraint::Restrain};

use crate::memory::{Copying, Seen};
use datafusion::common::{Result, Statistics, tree_node::TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext, memory_pool::MemoryConsumer};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use futures::StreamExt;
use std::{fmt, sync::Arc};

type Plan = Arc<dyn ExecutionPlan>;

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

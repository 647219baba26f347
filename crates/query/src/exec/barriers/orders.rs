//! Keeps a plan from trusting an order that is not there.

use super::{Barrier, BarrierExec, Plan};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, config::ConfigOptions};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{scalar_subquery::ScalarSubqueryExec, unnest::UnnestExec};
use std::sync::Arc;

/// DataFusion carries what it knows of a column's order, value or partition through steps that do not keep it, such as
/// `ROLLUP` and outer joins. So it is left to reason only within runs of filters, projections and sorts. This rule must
/// come before those that use such knowledge.
#[derive(Debug)]
pub(crate) struct ForgetOrders;

impl PhysicalOptimizerRule for ForgetOrders {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let forget = |node: Plan| {
            let with_barrier = |node| Arc::new(BarrierExec::new(node, Barrier::Unknown)) as _;
            Ok(if is_opaque(&node) { Transformed::yes(with_barrier(node)) } else { Transformed::no(node) })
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

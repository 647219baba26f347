//! Keeps a plan from trusting an order that is not there.

use super::{Fence, FenceExec, Plan};
use crate::exact::function::Exact;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, config::ConfigOptions};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, expr_rewriter::NamePreserver};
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

/// DataFusion works out the order of a value from those of its operands, and takes the time of day to rise with the
/// time. So each computed value whose order could be asked for is hidden from it.
pub(crate) fn derive_no_orders(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan::*;
    match step {
        Projection(_) | Sort(_) | Aggregate(_) | Window(_) => {
            let names = NamePreserver::new(&step);
            step.map_expressions(|value| {
                let name = names.save(&value);
                Ok(unordered(value)?.update_data(|value| name.restore(value)))
            })
        }
        Filter(_) => step.map_expressions(with_unordered_sides),
        _ => Ok(Transformed::no(step)),
    }
}

fn unordered(value: Expr) -> Result<Transformed<Expr>> {
    match &value {
        Expr::Alias(_) | Expr::GroupingSet(_) | Expr::WindowFunction(_) => value.map_children(unordered),
        Expr::AggregateFunction(call) if !call.params.order_by.is_empty() => value.map_children(unordered),
        Expr::AggregateFunction(_) | Expr::Column(_) => Ok(Transformed::no(value)),
        // Our own functions promise no order.
        _ if Exact::of(&value).is_some() || !value.any_column_refs() => Ok(Transformed::no(value)),
        _ => Ok(Transformed::yes(Exact::Unordered.call(vec![value]))),
    }
}

/// Each side of an equality that a filter requires would lend its order to the other.
fn with_unordered_sides(condition: Expr) -> Result<Transformed<Expr>> {
    match &condition {
        Expr::Alias(_) => condition.map_children(with_unordered_sides),
        Expr::BinaryExpr(binary) if binary.op == Operator::And => condition.map_children(with_unordered_sides),
        Expr::BinaryExpr(binary) if binary.op == Operator::Eq => condition.map_children(unordered),
        _ => Ok(Transformed::no(condition)),
    }
}

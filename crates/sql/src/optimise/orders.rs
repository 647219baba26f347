//! Keeps DataFusion from deriving the order of a computed value.

use crate::exact::function::Exact;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, expr_rewriter::NamePreserver};

/// DataFusion works out the order of a value from those of its operands, and takes the time of day to rise with the
/// time. So each computed value whose order could be asked for is hidden from it.
pub(super) fn derive_no_orders(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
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

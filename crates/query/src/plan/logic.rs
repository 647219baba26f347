//! Keeps a condition unknown, as it is simplified, where an operand makes it so.

use super::names::rewrite_step;
use crate::exact::function::Exact;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// DataFusion's simplifier, kept from merging two `IN` lists as sets. That is wrong where the value may be NULL, and
/// where an item is NULL or not a literal. It makes such lists of other conditions too, so all of those are hidden.
#[derive(Debug)]
pub(crate) struct SimplifyWithUnknowns;

impl OptimizerRule for SimplifyWithUnknowns {
    fn name(&self) -> &str {
        "simplify_expressions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let is_branching = |expr: &Expr| Ok(is_logic(expr) || matches!(expr, Expr::InList(_)));
        let mut has_logic = false;
        plan.apply_expressions(|expr| {
            has_logic |= expr.exists(is_branching)?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if !has_logic {
            return SimplifyExpressions::new().rewrite(plan, config);
        }
        let hidden = rewrite_step(plan, &mut |expr, schema| expr.transform_up(|part| hide(part, schema)))?.data;
        let show = |expr| match expr {
            Expr::ScalarFunction(mut call) if call.func.inner().downcast_ref() == Some(&Exact::Hidden) => {
                Ok(Transformed::yes(call.args.remove(0)))
            }
            other => Ok(Transformed::no(other)),
        };
        let simplified = SimplifyExpressions::new().rewrite(hidden, config)?;
        simplified.transform_data(|plan| plan.map_expressions(|expr| expr.transform_up(show)))
    }
}

pub(super) fn is_logic(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(binary) if binary.op.is_logic_operator())
}

fn hide(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let hidden = |expr| Transformed::yes(Exact::Hidden.call(vec![expr]));
    let is_known = |item: &Expr| item.as_literal().is_some_and(|value| !value.is_null());
    match &expr {
        Expr::InList(list) if !list.list.iter().all(is_known) => Ok(hidden(expr)),
        _ if is_logic(&expr) => expr.map_children(|operand| {
            let is_safe = is_logic(&operand) || !operand.nullable(schema).unwrap_or(true);
            Ok(if is_safe { Transformed::no(operand) } else { hidden(operand) })
        }),
        _ => Ok(Transformed::no(expr)),
    }
}

/// DataFusion tries each item of an `IN` list on no rows, and takes one that then gives a single value for a constant.
/// A `CASE` does.
pub(super) fn keep_varying(item: &mut Expr) {
    if item.any_column_refs() && item.try_as_col().is_none() {
        *item = Exact::Varying.call(vec![std::mem::take(item)]);
    }
}

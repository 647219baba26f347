//! Shares out the memory for computed columns, which no pool counts, among all that a plan has.

use crate::exact::function::Exact;
use crate::exact::text::{Size, is_unbounded};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, utils::merge_schema};

/// For one batch of rows, through all the steps of a plan.
const PLAN_BYTES: usize = 512 << 20;
/// So few cannot pass that within their own limits, and are not slowed by a check.
const FEW_COLUMNS: usize = 8;

/// This hides the columns from the optimiser, so it comes last.
pub(crate) fn shared(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut columns = 0;
    let plan = each_computed(plan, &mut |column| {
        columns += 1;
        Transformed::no(column)
    })?;
    if columns <= FEW_COLUMNS {
        return Ok(plan);
    }
    let share = Exact::Limited(Size::Share(PLAN_BYTES / columns));
    each_computed(plan, &mut |column| Transformed::yes(share.clone().call(vec![column])))
}

/// Visits each text or list that is computed, or that a list of results repeats in every row.
fn each_computed(plan: LogicalPlan, visit: &mut impl FnMut(Expr) -> Transformed<Expr>) -> Result<LogicalPlan> {
    let in_step = |step: LogicalPlan| {
        if matches!(step, LogicalPlan::Values(_) | LogicalPlan::TableScan(_)) {
            return Ok(Transformed::no(step));
        }
        let (schema, names) = (merge_schema(&step.inputs()), NamePreserver::new(&step));
        let is_large = |expr: &Expr| expr.get_type(&schema).is_ok_and(|data_type| is_unbounded(&data_type));
        step.map_expressions(|whole| {
            let name = names.save(&whole);
            let is_repeated = whole.clone().unalias().as_literal().is_some();
            let rewritten = whole.transform_up(|part| {
                let is_computed =
                    matches!(part, Expr::ScalarFunction(_) | Expr::Cast(_) | Expr::TryCast(_) | Expr::Case(_));
                let is_counted = (is_computed || is_repeated && part.as_literal().is_some()) && is_large(&part);
                Ok(if is_counted { visit(part) } else { Transformed::no(part) })
            })?;
            Ok(if rewritten.transformed { rewritten.update_data(|expr| name.restore(expr)) } else { rewritten })
        })
    };
    Ok(plan.transform_up_with_subqueries(in_step)?.data)
}

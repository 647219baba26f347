//! Shares out the memory for computed columns, which no pool counts, among all that a plan has.

use super::finish::rewritten;
use crate::exact::function::Exact;
use crate::exact::sizes::{Size, is_unbounded};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

/// For one batch of rows, through all the steps of a plan.
const PLAN_BYTES: usize = 512 << 20;
/// So few cannot pass that within their own limits, and are not slowed by a check.
const FEW_COLUMNS: usize = 8;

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
    rewritten(plan, &mut |whole, schema| {
        let is_repeated = match &whole {
            Expr::Alias(alias) => alias.expr.as_literal().is_some(),
            other => other.as_literal().is_some(),
        };
        whole.transform_up(|part| {
            let is_computed = matches!(part, Expr::ScalarFunction(_) | Expr::Cast(_) | Expr::Case(_));
            let is_counted = (is_computed || is_repeated && part.as_literal().is_some())
                && part.get_type(schema).is_ok_and(|data_type| is_unbounded(&data_type));
            Ok(if is_counted { visit(part) } else { Transformed::no(part) })
        })
    })
}

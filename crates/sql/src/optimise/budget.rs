//! Shares out the memory for computed columns, which no pool counts, among all that a plan has.

use super::finish::rewritten;
use crate::exact::function::Exact;
use crate::exact::sizes::{MAX_BATCH_BYTES, Size, is_unbounded, of_constant};
use crate::lower::exactness::is_comparison;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

/// For one batch of rows, through all the steps of a plan.
const PLAN_BYTES: usize = 512 << 20;
/// So few cannot pass that within their own limits, and are not slowed by a check.
const FEW_COLUMNS: usize = 8;
/// A batch has room for a copy of such a literal in each row.
const REPEATABLE_BYTES: usize = MAX_BATCH_BYTES / 8192;

/// Limits the copies of each long constant in `whole`. DataFusion makes one for every row, but where it is known not to.
pub(super) fn with_bounded_copies(whole: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_long = |part: &Expr| match part {
        Expr::Literal(value, _) => Ok(of_constant(value) > REPEATABLE_BYTES),
        _ => Ok(matches!(part, Expr::ScalarSubquery(_))),
    };
    if !whole.exists(is_long)? {
        return Ok(Transformed::no(whole));
    }
    let bounded = |part: Expr| {
        let is_copied = !matches!(part, Expr::Alias(_) | Expr::AggregateFunction(_) | Expr::WindowFunction(_))
            && !part.any_column_refs()
            && part.exists(is_long)?
            && part.get_type(schema).is_ok_and(|it| is_unbounded(&it));
        Ok(match is_copied {
            true => Transformed::yes(Exact::Limited(Size::Share(MAX_BATCH_BYTES)).call(vec![part])),
            false => Transformed::no(part),
        })
    };
    let in_operands = |mut part: Expr| match &mut part {
        // It is given a slice of the rows at a time.
        Expr::ScalarFunction(_) => Ok(Transformed::no(part)),
        Expr::Cast(_) | Expr::Like(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => Ok(Transformed::no(part)),
        Expr::BinaryExpr(test) if is_comparison(test.op) => Ok(Transformed::no(part)),
        Expr::InList(test) => {
            *test.expr = bounded(std::mem::take(&mut test.expr))?.data;
            Ok(Transformed::yes(part))
        }
        _ => part.map_children(bounded),
    };
    whole.transform_up(in_operands)?.transform_data(bounded)
}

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

//! Computes results that may fail after `ORDER BY ... LIMIT`, so that a row which is not returned cannot fail the query.

use super::guards::may_fail;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, Sort, SortExpr};
use std::sync::Arc;

pub(super) fn postponed(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(plan.transform_up_with_subqueries(swap)?.data)
}

fn swap(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Sort(Sort { expr: keys, input, fetch: fetch @ Some(_) }) = &step else {
        return Ok(Transformed::no(step));
    };
    let LogicalPlan::Projection(results) = &**input else { return Ok(Transformed::no(step)) };
    if !results.expr.iter().any(may_fail) {
        return Ok(Transformed::no(step));
    }
    let computed = |part: Expr| match &part {
        Expr::Column(column) => {
            Ok(Transformed::yes(results.expr[results.schema.index_of_column(column)?].clone().unalias()))
        }
        _ => Ok(Transformed::no(part)),
    };
    let below = |key: &SortExpr| Ok(key.with_expr(key.expr.clone().transform_up(computed)?.data));
    let sort =
        Sort { expr: keys.iter().map(below).collect::<Result<_>>()?, input: results.input.clone(), fetch: *fetch };
    let mut results = results.clone();
    results.input = Arc::new(LogicalPlan::Sort(sort));
    Ok(Transformed::yes(LogicalPlan::Projection(results)))
}

//! Carries the columns that a join shares from the binder to the plan, where their types can be checked.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{self as planned, LogicalPlan, Operator};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Value};

const SHARED: &str = "is shared with";

/// What `ON` says for a join that shares these columns of its left and right sides.
pub(crate) fn condition(keys: &[(Expr, Expr)]) -> Expr {
    let binary = |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
    match keys {
        [] => Expr::value(Value::Boolean(true)),
        [(left, right)] => binary(left.clone(), BinaryOperator::Custom(SHARED.into()), right.clone()),
        _ => {
            let (first, second) = keys.split_at(keys.len() / 2);
            binary(condition(first), BinaryOperator::And, condition(second))
        }
    }
}

#[derive(Debug)]
pub struct SharedColumns;

impl ExprPlanner for SharedColumns {
    fn plan_binary_op(&self, expr: RawBinaryExpr, _: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        Ok(match &expr.op {
            BinaryOperator::Custom(name) if name == SHARED => {
                PlannerResult::Planned(planned::binary_expr(expr.left, Operator::Eq, expr.right).alias(SHARED))
            }
            _ => PlannerResult::Original(expr),
        })
    }
}

/// Makes keys of the columns that each join shares. Until the optimiser runs, only set operations have other keys.
pub fn with_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_shared = |part: &planned::Expr| Ok(matches!(part, planned::Expr::Alias(alias) if alias.name == SHARED));
    let keyed = |step| match step {
        LogicalPlan::Join(mut join) if join.filter.as_ref().map_or(Ok(false), |it| it.exists(is_shared))? => {
            for equality in join.filter.take().into_iter().flat_map(split_conjunction_owned) {
                let planned::Expr::BinaryExpr(sides) = equality.unalias() else { unreachable!("`condition` wrote it") };
                join.on.push((*sides.left, *sides.right));
            }
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(plan.transform_up_with_subqueries(keyed)?.data)
}

//! Keeps a name that two tables of a subquery have from being taken for a column of the outer row.
//!
//! DataFusion looks outward when a name is ambiguous, and its plan does not show whether the outer table was named. So
//! each bare name in a subquery's conditions is put before an operator of ours, which [`BareNames`] checks and drops.

use super::walk::{Node, Step, Step::*, Tree};
use crate::error::invalid;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr::OuterReferenceColumn;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Select, Value};

const BARE: &str = "is bare";

pub(super) fn mark(subquery: &mut Select) {
    // The open queries, which are marked in their own turn, and the open expressions that DataFusion reads by their form.
    let mut depth = 0;
    let mut mark = |step: Step| match step {
        Enter(Node::Query(_) | Node::Expr(Expr::Tuple(_) | Expr::Interval(_) | Expr::CompoundFieldAccess { .. })) => {
            depth += 1
        }
        Leave(Node::Query(_) | Node::Expr(Expr::Tuple(_) | Expr::Interval(_) | Expr::CompoundFieldAccess { .. })) => {
            depth -= 1
        }
        Leave(Node::Expr(name @ Expr::Identifier(_))) if depth == 0 => {
            let [left, right] = [name.clone(), Expr::value(Value::Null)].map(Box::new);
            *name = Expr::BinaryOp { left, op: BinaryOperator::Custom(BARE.into()), right };
        }
        _ => {}
    };
    subquery.from.walk(&mut mark);
    [&mut subquery.selection, &mut subquery.having]
        .into_iter()
        .flatten()
        .for_each(|condition| condition.walk(&mut mark));
}

#[derive(Debug)]
pub(crate) struct BareNames;

impl ExprPlanner for BareNames {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        match &expr.left {
            _ if !matches!(&expr.op, BinaryOperator::Custom(name) if name == BARE) => Ok(PlannerResult::Original(expr)),
            OuterReferenceColumn(_, column)
                if schema.fields().iter().any(|it| super::names::shown(it.name()) == column.name) =>
            {
                invalid!("{} is ambiguous in this subquery: name its table", column.name)
            }
            _ => Ok(PlannerResult::Planned(expr.left)),
        }
    }
}

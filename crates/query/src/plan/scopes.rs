//! Keeps a name that two tables of a subquery have from being taken for a column of the outer row.
//!
//! DataFusion looks outward when a name is ambiguous, and its plan does not show whether the outer table was named. So
//! each bare name in a subquery's conditions is put before an operator of ours, which [`BareNames`] checks and drops.

use crate::error::invalid;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr::OuterReferenceColumn;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Query, Select, Value, VisitMut, VisitorMut};
use std::{convert::Infallible, ops::ControlFlow};

const BARE: &str = "is bare";

pub(super) fn mark(subquery: &mut Select) {
    let mut marker = Marker { depth: 0 };
    let ControlFlow::Continue(()) = subquery.from.visit(&mut marker);
    let ControlFlow::Continue(()) = subquery.selection.visit(&mut marker);
    let ControlFlow::Continue(()) = subquery.having.visit(&mut marker);
}

struct Marker {
    /// The open queries, which are marked in their own turn, and the open expressions that DataFusion reads by their form.
    depth: usize,
}

fn is_read_by_form(expr: &Expr) -> bool {
    matches!(expr, Expr::Tuple(_) | Expr::Interval(_) | Expr::CompoundFieldAccess { .. })
}

impl VisitorMut for Marker {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.depth += usize::from(is_read_by_form(expr));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.depth -= usize::from(is_read_by_form(expr));
        if let (Expr::Identifier(_), 0) = (&*expr, self.depth) {
            let [left, right] = [expr.clone(), Expr::value(Value::Null)].map(Box::new);
            *expr = Expr::BinaryOp { left, op: BinaryOperator::Custom(BARE.into()), right };
        }
        ControlFlow::Continue(())
    }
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

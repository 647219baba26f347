//! Keeps `IN`, `ANY` and `ALL` over a subquery unknown, and not false, where a NULL makes it so.
//!
//! DataFusion gets that right only for an uncorrelated `NOT IN` that a filter requires outright, and only while its
//! operand is not a constant. Elsewhere it tests for a match alone, and would return rows that it must not.

use crate::error::invalid;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::{count, max, min};
use datafusion::logical_expr::expr::{InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlanBuilder, Operator, Subquery, binary_expr, lit, when};
use std::sync::Arc;

/// What a filter does with one part of its condition.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    /// It is joined to the rest by `AND` and `OR` alone, so unknown is as good as false.
    Tested,
    Other,
}

pub(super) fn with_unknowns(condition: Expr, place: Place, schema: &DFSchema) -> Result<Expr> {
    let is_logic = matches!(&condition, Expr::BinaryExpr(binary) if binary.op.is_logic_operator());
    let inner = if is_logic { place } else { Place::Other };
    let condition = condition.map_children(|part| with_unknowns(part, inner, schema).map(Transformed::yes))?.data;
    match condition {
        Expr::InSubquery(test) => membership(test, place, schema),
        Expr::SetComparison(test) => comparison(test, place, schema),
        other => Ok(other),
    }
}

fn membership(test: InSubquery, place: Place, schema: &DFSchema) -> Result<Expr> {
    let is_right = !test.negated && place != Place::Other;
    let columns = test.subquery.subquery.schema();
    if is_right || columns.fields().len() != 1 {
        return Ok(Expr::InSubquery(test));
    }
    let is_found = Expr::InSubquery(InSubquery { negated: false, ..test.clone() });
    if !(test.expr.nullable(schema)? || columns.field(0).is_nullable()) {
        // A plain NOT IN would count a NULL in the correlated columns as one in the operand.
        let is_plain = !test.negated || test.subquery.outer_ref_columns.is_empty();
        return Ok(if is_plain { Expr::InSubquery(test) } else { is_found.is_not_true() });
    }
    three_valued(is_found, test.negated, *test.expr, &test.subquery)
}

/// `ALL` holds unless some row fails it. Some row passes a comparison if the least or the greatest does.
fn comparison(test: SetComparison, place: Place, schema: &DFSchema) -> Result<Expr> {
    let negated = test.quantifier == SetQuantifier::All;
    let operator = if negated { test.op.negate() } else { Some(test.op) };
    let SetComparison { expr, subquery, .. } = test;
    match operator.filter(|_| subquery.subquery.schema().fields().len() == 1) {
        Some(Operator::Eq) => membership(InSubquery { expr, subquery, negated }, place, schema),
        Some(operator) => {
            let passes =
                |end: fn(Expr) -> Expr| aggregate(&subquery, end).map(|end| binary_expr(*expr.clone(), operator, end));
            three_valued(passes(min)?.or(passes(max)?), negated, *expr, &subquery)
        }
        None => invalid!("ANY and ALL take a comparison and a subquery of one column"),
    }
}

fn aggregate(subquery: &Subquery, function: fn(Expr) -> Expr) -> Result<Expr> {
    let column = subquery.subquery.schema().qualified_field(0).into();
    let plan = LogicalPlanBuilder::from(subquery.subquery.clone()).aggregate(Vec::<Expr>::new(), [function(column)])?;
    Ok(Expr::ScalarSubquery(Subquery { subquery: Arc::new(plan.build()?), ..subquery.clone() }))
}

fn three_valued(is_found: Expr, negated: bool, operand: Expr, subquery: &Subquery) -> Result<Expr> {
    let (rows, known) = (aggregate(subquery, |_| count(lit(1i64)))?, aggregate(subquery, count)?);
    when(is_found, lit(!negated))
        .when(rows.clone().eq(lit(0i64)), lit(negated))
        .when(operand.is_null().or(known.lt(rows)), lit(ScalarValue::Boolean(None)))
        .otherwise(lit(negated))
}

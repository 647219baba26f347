//! Keeps `IN (subquery)` unknown, and not false, where a NULL makes it so.
//!
//! DataFusion gets that right only for an uncorrelated `NOT IN` that a filter requires outright. Elsewhere it tests
//! for a match alone, so `a OR x NOT IN (...)` would return rows that it must not.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlanBuilder, Operator, Subquery, lit, when};
use std::sync::Arc;

/// What a filter does with one part of its condition.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    /// It must be true.
    Required,
    /// It is one of several alternatives, so unknown is as good as false.
    Alternative,
    Other,
}

pub(super) fn with_unknowns(condition: Expr, place: Place, schema: &DFSchema) -> Result<Expr> {
    let inner = match &condition {
        Expr::BinaryExpr(binary) if binary.op == Operator::And => place,
        Expr::BinaryExpr(binary) if binary.op == Operator::Or && place != Place::Other => Place::Alternative,
        _ => Place::Other,
    };
    let condition = condition.map_children(|part| with_unknowns(part, inner, schema).map(Transformed::yes))?.data;
    let Expr::InSubquery(test) = &condition else { return Ok(condition) };
    let is_right = match test.negated {
        true => place == Place::Required && test.subquery.outer_ref_columns.is_empty(),
        false => place != Place::Other,
    };
    let columns = test.subquery.subquery.schema();
    if is_right || columns.fields().len() != 1 || !(test.expr.nullable(schema)? || columns.field(0).is_nullable()) {
        return Ok(condition);
    }
    let counted = |what: Expr| -> Result<Expr> {
        let rows = LogicalPlanBuilder::from(test.subquery.subquery.clone());
        let subquery = Arc::new(rows.aggregate(Vec::<Expr>::new(), [count(what)])?.build()?);
        Ok(Expr::ScalarSubquery(Subquery { subquery, ..test.subquery.clone() }))
    };
    let (rows, known) = (counted(lit(1i64))?, counted(columns.qualified_field(0).into())?);
    when(Expr::InSubquery(InSubquery { negated: false, ..test.clone() }), lit(!test.negated))
        .when(rows.clone().eq(lit(0i64)), lit(test.negated))
        .when(test.expr.clone().is_null().or(known.lt(rows)), lit(ScalarValue::Boolean(None)))
        .otherwise(lit(test.negated))
}

//! Keeps `IN`, `ANY` and `ALL` over a subquery unknown, and not false, where a NULL makes it so.
//!
//! DataFusion gets that right only for an uncorrelated `NOT IN` that a filter requires outright, and only while its
//! operand is not a constant. Elsewhere it tests for a match alone, and would return rows that it must not.

use crate::bind::names::hidden;
use crate::error::invalid;
use crate::optimise::correlated::outer_references;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::{count, max, min};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, binary_expr, cast, ident, lit, when,
};
use std::sync::Arc;

/// What a filter does with one part of its condition.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Place {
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

/// DataFusion has `EXISTS` and `IN` only in filters, so among the results they count the rows that match.
pub(super) fn as_result(part: Expr, schema: &DFSchema) -> Result<Expr> {
    let has_rows = |subquery: &Subquery, rows: LogicalPlanBuilder| {
        let total = rows.aggregate(Vec::<Expr>::new(), [count(lit(1i64))])?.build()?;
        let (outer_ref_columns, spans) = (outer_references(&total), subquery.spans.clone());
        let rows = Expr::ScalarSubquery(Subquery { subquery: Arc::new(total), outer_ref_columns, spans });
        Result::<_>::Ok(rows.gt(lit(0i64)))
    };
    match part {
        Expr::Exists(Exists { subquery, negated }) => {
            let rows = LogicalPlanBuilder::from(subquery.subquery.clone());
            let is_correlated = !subquery.outer_ref_columns.is_empty();
            let is_found =
                has_rows(&subquery, if is_correlated { rows } else { rows.project([lit(true)])?.limit(0, Some(1))? })?;
            Ok(if negated { !is_found } else { is_found })
        }
        Expr::InSubquery(InSubquery { expr, subquery, negated }) if can_be_copied(&expr, &subquery)? => {
            let from_outside = |part| match part {
                Expr::Column(column) => {
                    Ok(Transformed::yes(Expr::OuterReferenceColumn(schema.field_from_column(&column)?.clone(), column)))
                }
                other => Ok(Transformed::no(other)),
            };
            // A cast that was left to the comparison would hide the item from the join.
            let listed = subquery.subquery.schema().qualified_field(0);
            let item = match listed.1.data_type() {
                integer if integer.is_integer() => cast(listed.into(), DataType::Int64),
                text if text.is_string() => cast(listed.into(), DataType::Utf8View),
                _ => listed.into(),
            };
            let item = item.alias("listed item");
            let is_match = ident("listed item").eq(expr.clone().transform_up(from_outside)?.data);
            let matches = LogicalPlanBuilder::from(subquery.subquery.clone()).project([item])?.filter(is_match)?;
            three_valued(has_rows(&subquery, matches)?, negated, *expr, &subquery)
        }
        other => Ok(other),
    }
}

/// Copies within copies would grow past what the limits on a statement have counted.
fn can_be_copied(operand: &Expr, subquery: &Subquery) -> Result<bool> {
    let has_value = |expr: &Expr| expr.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_))));
    let walk = subquery.subquery.apply_with_subqueries(|step| match step {
        LogicalPlan::Projection(_) => step.apply_subqueries(|_| Ok(TreeNodeRecursion::Stop)),
        _ => Ok(TreeNodeRecursion::Continue),
    })?;
    Ok(walk != TreeNodeRecursion::Stop && !has_value(operand)?)
}

fn membership(mut test: InSubquery, place: Place, schema: &DFSchema) -> Result<Expr> {
    // DataFusion would find a column that has no table twice, as it looks for those that the test needs.
    let is_computed_last = matches!(&*test.subquery.subquery, LogicalPlan::Projection(last) if !matches!(last.expr[..], [Expr::Column(_)]));
    if let Ok([item @ Column { relation: None, .. }]) = <[_; 1]>::try_from(test.subquery.subquery.schema().columns())
        && !is_computed_last
    {
        let rows = LogicalPlanBuilder::from(test.subquery.subquery);
        test.subquery.subquery = rows.project([Expr::Column(item).alias(hidden("item", 0).value)])?.build()?.into();
    }
    let is_right = !test.negated && place != Place::Other;
    let columns = test.subquery.subquery.schema();
    if is_right || columns.fields().len() != 1 {
        return Ok(Expr::InSubquery(test));
    }
    let is_found = Expr::InSubquery(InSubquery { negated: false, ..test.clone() });
    // A plain NOT IN would count a NULL in the correlated columns as one among the items. The simplifier makes one of
    // an IN under NOT or in a CASE, once it finds that neither side can be NULL.
    let is_correlated = !test.subquery.outer_ref_columns.is_empty();
    if !(test.expr.nullable(schema)? || columns.field(0).is_nullable()) {
        return Ok(match (is_correlated, test.negated) {
            (false, _) => Expr::InSubquery(test),
            (true, true) => is_found.is_not_true(),
            (true, false) => is_found.is_true(),
        });
    }
    let is_found = if is_correlated { is_found.is_true() } else { is_found };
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

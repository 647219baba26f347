//! Gives addresses, hashes and bytes the meaning of `text`, the type that PostgreSQL's clients are told they have.
//!
//! A server that reads our tables through `postgres_fdw` computes some conditions itself and sends others here, so
//! both must mean the same. A value stays in its own type only where that is known to make no difference.

use super::{functions::BYTE_READERS, times::text_of};
use crate::bind::names::rewrite_step;
use crate::error::invalid;
use crate::exact::{function::Exact, is_hex};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};

/// Must come before the planner that converts the operands of an operator.
#[derive(Debug)]
pub struct HexAsText;

impl ExprPlanner for HexAsText {
    fn plan_binary_op(&self, mut raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let is_comparison = matches!(raw.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship);
        if !(is_comparison && compare_as_text(&[&raw.left, &raw.right], schema)?) {
            (raw.left, raw.right) = (as_text(raw.left, schema)?.data, as_text(raw.right, schema)?.data);
        }
        Ok(PlannerResult::Original(raw))
    }
}

/// `plan` must come straight from the SQL planner.
pub fn with_hex_as_text(plan: LogicalPlan) -> Result<LogicalPlan> {
    let gives_array = plan.schema().fields().iter().any(|result| matches!(result.data_type(), DataType::List(_)));
    let in_step = |step: LogicalPlan| {
        if gives_array && matches!(&step, LogicalPlan::Aggregate(totals) if totals.aggr_expr.iter().any(is_array_agg)) {
            return invalid!(
                Unsupported: "array_agg gives json here, which a PostgreSQL server cannot read as an array: \
                put OFFSET 0 in a subquery below it, so that the server collects the rows itself"
            );
        }
        step.expressions().into_iter().try_for_each(|result| refuse_bytea(&result.unalias()))?;
        rewrite_step(step, &mut |expr, schema| expr.transform_up(|part| with_text_operands(part, schema)))?
            .map_data(LogicalPlan::recompute_schema)
    };
    Ok(plan.transform_up_with_subqueries(in_step)?.data)
}

fn is_array_agg(total: &Expr) -> bool {
    matches!(total, Expr::AggregateFunction(call) if call.func.name() == "array_agg")
}

fn with_text_operands(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_the_same = match &expr {
        Expr::Alias(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::GroupingSet(_) => true,
        Expr::ScalarFunction(call) if call.name() == "octet_length" || BYTE_READERS.contains(&call.name()) => {
            call.args.first().is_some_and(is_bytea)
        }
        Expr::AggregateFunction(call) => matches!(call.func.name(), "count" | "min" | "max"),
        Expr::BinaryExpr(test) if super::exactness::is_comparison(test.op) => {
            compare_as_text(&[&test.left, &test.right], schema)?
        }
        Expr::InList(test) => compare_as_text(&Vec::from_iter([&*test.expr].into_iter().chain(&test.list)), schema)?,
        _ => false,
    };
    if is_the_same { Ok(Transformed::no(expr)) } else { expr.map_children(|operand| as_text(operand, schema)) }
}

/// The function around the cast keeps a literal beside it from being read in lower case.
fn as_text(value: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    refuse_bytea(&value)?;
    Ok(match value.get_type(schema) {
        Ok(data_type) if is_hex(&data_type) => {
            Transformed::yes(Exact::Nullable.call(vec![cast(value, DataType::Utf8)]))
        }
        _ => Transformed::no(value),
    })
}

/// Whether the statement makes these bytes itself, so that PostgreSQL takes them for `bytea` and not for text.
fn is_bytea(value: &Expr) -> bool {
    match value {
        Expr::ScalarFunction(call) => call.name() == "decode" || call.name().starts_with("sha"),
        Expr::Cast(cast) => *cast.field.data_type() == DataType::Binary,
        _ => false,
    }
}

/// For a place where it would be read, or sent, as its hex.
fn refuse_bytea(value: &Expr) -> Result<()> {
    match is_bytea(value) {
        true => invalid!(
            Unsupported: "for a PostgreSQL server, a bytea can only be compared, hashed or given to octet_length here: \
            put encode(..., 'hex') around it"
        ),
        false => Ok(()),
    }
}

/// Whether these compare as their texts do. Refuses two that stand for one value here, and whose texts are never equal.
fn compare_as_text(operands: &[&Expr], schema: &DFSchema) -> Result<bool> {
    let types: Vec<_> = operands.iter().map(|operand| operand.get_type(schema).unwrap_or(DataType::Utf8)).collect();
    let Some(hex) = types.iter().find(|data_type| is_hex(data_type)) else { return Ok(true) };
    let mut are_alike = true;
    for (operand, data_type) in operands.iter().zip(&types).filter(|(_, it)| *it != hex && !it.is_null()) {
        match (written(operand).filter(|text| is_value_of(hex, text)), hex, data_type) {
            (Some(text), ..) if text.contains(char::is_uppercase) => {
                return invalid!(
                    Unsupported: "to PostgreSQL this column is lower-case text, which never equals '{text:.70}': \
                    write it in lower case, or put lower() around it"
                );
            }
            (Some(_), ..) => {}
            (_, DataType::FixedSizeBinary(_), DataType::FixedSizeBinary(_)) => {
                return invalid!(
                    Unsupported: "to PostgreSQL an address and a topic are texts that are never equal: \
                    compare the address with '0x' || right(topic, 40)"
                );
            }
            _ => are_alike = false,
        }
    }
    Ok(are_alike)
}

/// The text of a literal, which `postgres_fdw` may cast to `text`.
fn written(value: &Expr) -> Option<&str> {
    match value {
        Expr::Cast(cast) if cast.field.data_type().is_string() => written(&cast.expr),
        other => text_of(other),
    }
}

fn is_value_of(hex: &DataType, text: &str) -> bool {
    let digits = text.strip_prefix("0x").or(text.strip_prefix("0X"));
    digits.is_some_and(|digits| {
        let fits = match hex {
            DataType::FixedSizeBinary(bytes) => digits.len() == 2 * *bytes as usize,
            _ => digits.len().is_multiple_of(2),
        };
        fits && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
    })
}

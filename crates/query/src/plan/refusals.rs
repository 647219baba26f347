//! What DataFusion accepts, and then ignores or misreads.

use super::names::normalized;
use crate::error::{QueryError, invalid};
use crate::memory::values::MAX_CONSTANT_BYTES;
use datafusion::common::Column;
use datafusion::logical_expr::{
    self as planned, Distinct, LogicalPlan, Sort, expr::Alias, utils::find_aggregate_exprs,
};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DateTimeField, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Interval, Select,
    SelectItem, TableFactor, UnaryOperator, Value,
};
use std::collections::HashSet;

pub(super) fn check_expr(expr: &Expr) -> Result<(), QueryError> {
    match expr {
        Expr::SimilarTo { .. } => invalid!("SIMILAR TO is not supported: use LIKE or ~"),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr }
            if matches!(**expr, Expr::BinaryOp { op: BinaryOperator::PGExp, .. }) =>
        {
            invalid!("-a ^ b is ambiguous: write (-a) ^ b or -(a ^ b)")
        }
        Expr::BinaryOp { op, right, .. }
            if matches!(**right, Expr::BinaryOp { op: BinaryOperator::StringConcat, .. })
                && op.to_string().contains('~') =>
        {
            invalid!("PostgreSQL would apply {op} before ||: put the pattern in parentheses")
        }
        Expr::Subquery(query) if query.body.as_select().is_some_and(|select| select.projection.is_empty()) => {
            invalid!("a subquery that stands for a value needs a result")
        }
        Expr::Function(Function { args: FunctionArguments::List(list), .. }) if list.args.iter().any(is_whole_row) => {
            invalid!("a function cannot take a table's whole row: name a column")
        }
        Expr::Interval(Interval { value, leading_field: Some(unit), .. })
            if value.to_string().contains('.') && *unit != DateTimeField::Second =>
        {
            invalid!("PostgreSQL would drop the fraction of this interval: write its unit inside the quotes")
        }
        Expr::IsNull(row) | Expr::IsNotNull(row) if matches!(**row, Expr::Tuple(_)) => {
            invalid!("a row cannot be tested for NULL: test its values")
        }
        Expr::Value(value)
            if let Value::SingleQuotedString(text) = &value.value
                && text.len() > MAX_CONSTANT_BYTES =>
        {
            Err(QueryError::Limit(format!("a literal may have {MAX_CONSTANT_BYTES} bytes")))
        }
        _ => Ok(()),
    }
}

/// DataFusion takes `count(t.*)` for `count(*)`, which also counts the rows that an outer join fills with NULL.
fn is_whole_row(arg: &FunctionArg) -> bool {
    matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)))
}

pub(super) fn check_select(select: &Select) -> Result<(), QueryError> {
    if !select.connect_by.is_empty() {
        return invalid!("CONNECT BY is not supported: use WITH RECURSIVE");
    }
    // The parser takes `ISNULL` after a result for its name.
    let is_misread = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => alias.quote_style.is_none() && normalized(alias) == "isnull",
        _ => false,
    };
    if select.projection.iter().any(is_misread) { invalid!("ISNULL is not supported: write IS NULL") } else { Ok(()) }
}

pub(super) fn check_relation(relation: &TableFactor) -> Result<(), QueryError> {
    match relation {
        TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
            invalid!("TABLESAMPLE is not supported: filter with random(), or on a hash")
        }
        TableFactor::Table { with_ordinality: true, .. } | TableFactor::Function { with_ordinality: true, .. } => {
            invalid!("WITH ORDINALITY is not supported: use row_number()")
        }
        _ => Ok(()),
    }
}

/// In `select -x as x ... order by abs(x) + x`, the standard means the input's `x` and DataFusion the output's.
pub(super) fn check_order(sort: &Sort) -> Result<(), QueryError> {
    let mut below = &*sort.input;
    while let LogicalPlan::Distinct(Distinct::All(input)) = below {
        below = input;
    }
    let LogicalPlan::Projection(results) = below else { return Ok(()) };
    let computed = sort.expr.iter().filter(|key| key.expr.try_as_col().is_none());
    // An aggregate that is still here was given the result in place of its column.
    let has_aggregate = !find_aggregate_exprs(computed.clone().map(|key| &key.expr)).is_empty();
    let named: HashSet<_> = computed.flat_map(|key| key.expr.column_refs()).collect();
    for result in &results.expr {
        if let planned::Expr::Alias(Alias { expr, name, .. }) = result
            && named.contains(&Column::from_name(name))
            && (has_aggregate || results.input.schema().has_column_with_unqualified_name(name))
            && expr.try_as_col().is_none_or(|column| column.name != *name)
        {
            return invalid!("{name} in ORDER BY could be the column or the result: name the result differently");
        }
    }
    Ok(())
}

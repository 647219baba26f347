//! What DataFusion accepts, and then ignores or misreads.

use super::names::{name_of, normalized};
use crate::error::{QueryError, invalid};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, OrderByKind, Query, SelectItem, SetExpr, TableFactor, UnaryOperator, Value,
    visit_expressions, visit_relations,
};
use std::ops::ControlFlow;

pub(super) fn check_expr(expr: &Expr) -> Result<(), QueryError> {
    match expr {
        Expr::SimilarTo { .. } => invalid!("SIMILAR TO is not supported: use LIKE or ~"),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr }
            if matches!(**expr, Expr::BinaryOp { op: BinaryOperator::PGExp, .. }) =>
        {
            invalid!("-a ^ b is ambiguous: write (-a) ^ b or -(a ^ b)")
        }
        Expr::IsNull(row) | Expr::IsNotNull(row) if matches!(**row, Expr::Tuple(_)) => {
            invalid!("a row cannot be tested for NULL: test its values")
        }
        Expr::Value(value)
            if let Value::SingleQuotedString(text) = &value.value
                && text.len() > crate::exact::text::MAX_CONSTANT_BYTES =>
        {
            Err(QueryError::Limit(format!("a literal may have {} bytes", crate::exact::text::MAX_CONSTANT_BYTES)))
        }
        _ => Ok(()),
    }
}

/// The parser takes `ISNULL` after a result for its name.
pub(super) fn check_results(results: &[SelectItem]) -> Result<(), QueryError> {
    let is_misread = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => alias.quote_style.is_none() && normalized(alias) == "isnull",
        _ => false,
    };
    if results.iter().any(is_misread) { invalid!("ISNULL is not supported: write IS NULL") } else { Ok(()) }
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
pub(super) fn check_order(query: &Query) -> Result<(), QueryError> {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &query.order_by) else { return Ok(()) };
    let OrderByKind::Expressions(keys) = &order.kind else { return Ok(()) };
    let groups = if let GroupByExpr::Expressions(groups, _) = &select.group_by { &groups[..] } else { &[] };
    for item in &select.projection {
        let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
        let computes_with_it = |expr: &Expr| {
            let is_it = |part: &Expr| match part {
                Expr::Identifier(name) if normalized(name) == normalized(alias) => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            };
            !matches!(expr, Expr::Identifier(_)) && visit_expressions(expr, is_it).is_break()
        };
        // In a grouped query, a column that is not a key can stand only in an aggregate, which sees no result.
        let is_visible = groups.is_empty() || groups.iter().any(|group| name_of(group) == Some(normalized(alias)));
        if is_visible && computes_with_it(expr) && keys.iter().any(|key| computes_with_it(&key.expr)) {
            return invalid!("{alias} in ORDER BY could be the column or the result: name the result differently");
        }
    }
    Ok(())
}

/// A CTE is run again wherever it is named, so each use would draw other random values.
pub(super) fn check_ctes(query: &Query) -> Result<(), QueryError> {
    for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
        let draws = |expr: &Expr| match (expr, name_of(expr).as_deref()) {
            (Expr::Function(_), Some("random" | "rand" | "uuid")) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        if visit_expressions(&cte.query, draws).is_continue() {
            continue;
        }
        let (name, mut uses) = (Some(normalized(&cte.alias.name)), 0);
        let ControlFlow::Continue(()) = visit_relations(query, |table| {
            uses += usize::from(table.0.last().and_then(|part| part.as_ident()).map(normalized) == name);
            ControlFlow::<std::convert::Infallible>::Continue(())
        });
        if uses > 1 {
            return invalid!("{} has random values, so it can be used only once: sample by a hash", cte.alias.name);
        }
    }
    Ok(())
}

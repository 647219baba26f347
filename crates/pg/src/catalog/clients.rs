//! What ADBC and DuckDB ask of the catalogue that its tables cannot answer as they stand.

use super::functions::expand;
use crate::params::{cast, quoted};
use datafusion::sql::sqlparser::ast::BinaryOperator::{Gt, GtEq, Lt, LtEq};
use datafusion::sql::sqlparser::ast::{DataType, Expr, Select, SelectItem};
use query::walk::Tree;

/// Columns of the type `regproc`, which reads as a function's name and compares as its OID.
const FUNCTION_COLUMNS: [&str; 4] = ["typinput", "typoutput", "typreceive", "typsend"];

/// Where there is no function, the OID is 0 and the name is `-`.
pub fn compare_by_name(expr: &mut Expr) {
    let is_function = |column: &Expr| match column {
        Expr::Identifier(name) => FUNCTION_COLUMNS.contains(&&*name.value),
        Expr::CompoundIdentifier(path) => path.last().is_some_and(|name| FUNCTION_COLUMNS.contains(&&*name.value)),
        _ => false,
    };
    if let Expr::BinaryOp { left, right, .. } = expr
        && is_function(left)
        && right.to_string() == "0"
    {
        **right = quoted("-");
    }
}

/// DuckDB reads a `numeric` of over 38 digits as a float, and a type that it does not know as text. So where it asks for
/// the tables' columns, `numeric` gets a name that it does not know, and every digit arrives.
pub fn hide_numeric_from_duckdb(select: &mut Select) {
    let is_asked =
        |item: &SelectItem, name| matches!(item, SelectItem::ExprWithAlias { alias, .. } if alias.value == name);
    if ["namespace_id", "type_modifier", "ndim"]
        .into_iter()
        .all(|name| select.projection.iter().any(|it| is_asked(it, name)))
        && let Some(SelectItem::ExprWithAlias { expr, .. }) =
            select.projection.iter_mut().find(|it| is_asked(it, "type_name"))
    {
        *expr = expand("replace(CAST($1 AS text), 'numeric', 'exact_numeric')", Some(expr.clone()));
    }
}

/// DuckDB then selects `"amount"::VARCHAR`, and leaves the cast out of the conditions that it sends along, as in
/// `"amount" > '5' COLLATE "C"`. They must mean what they would in DuckDB. So must the range of text that it
/// makes of `sender LIKE '0xa%'`.
pub fn compare_as_selected(Select { projection, selection, .. }: &mut Select) {
    let is_text = |column: &Expr| {
        projection.iter().any(|item| match item {
            SelectItem::UnnamedExpr(Expr::Cast { expr, data_type: DataType::Varchar(None), .. }) => **expr == *column,
            _ => false,
        })
    };
    let Some(condition) = selection else { return };
    condition.each_own_expr(|expr| {
        if let Expr::BinaryOp { left, op, right } = expr
            && matches!((&**left, &**right), (Expr::Identifier(name), Expr::Collate { .. }) if name.quote_style.is_some())
            && (is_text(left) || (matches!(op, Lt | LtEq | Gt | GtEq) && right.to_string().starts_with("'0x")))
        {
            cast(left, DataType::Text);
        }
    });
}

//! Subqueries that look up one row of the catalogue. DataFusion plans a correlated one only if it is an aggregate.

use super::{empty, functions};
use datafusion::sql::sqlparser::ast::{Query, SelectItem, SetExpr};

/// The only value, or NULL if there is none. A second row fails the cast, as it fails in PostgreSQL.
const ONLY_VALUE: &str = "CASE WHEN CAST(CASE WHEN count(*) > 1 THEN 'a subquery gave more than one row' END AS bigint) \
    IS NULL THEN mode() WITHIN GROUP (ORDER BY $1) END";

pub fn aggregate(query: &mut Query) {
    if let Query { limit_clause: None, fetch: None, order_by: None, body, .. } = query
        && let SetExpr::Select(select) = &mut **body
        && select.distinct.is_none()
        && empty::is_ungrouped(select)
        && let [SelectItem::UnnamedExpr(only) | SelectItem::ExprWithAlias { expr: only, .. }] =
            &mut select.projection[..]
    {
        *only = functions::expand(ONLY_VALUE, Some(only.clone()));
    }
}

/// The subquery of `ANY` or `ALL` parses as one that gives a value. Parentheses keep [`aggregate`] away from it.
pub fn mark_as_set(query: &mut Query) {
    let inner = std::mem::replace(query, empty::table(std::iter::empty()));
    *query.body = SetExpr::Query(inner.into());
}

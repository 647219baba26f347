//! Answers the question that asyncpg asks before it first sends an array of any type but `text` or `oid`.
//!
//! That is a recursive query with correlated recursion inside it, which the engine cannot plan. asyncpg takes more types
//! than it asked about, so the answer is always every array that a parameter can be.

use crate::params::ARRAYS;
use datafusion::sql::sqlparser::ast::Statement;
use postgres_types::Kind;
use std::sync::LazyLock;

const TREE: &str =
    "typeinfo_tree (oid, ns, name, kind, basetype, elemtype, elemdelim, range_subtype, attrtypoids, attrnames, depth)";

static ANSWER: LazyLock<Statement> = LazyLock::new(|| {
    let rows = ARRAYS.iter().filter_map(|array| match array.kind() {
        Kind::Array(item) => Some(format!("({}, '{array}', {}, '{item}')", array.oid(), item.oid())),
        _ => None,
    });
    let sql = format!(
        "SELECT arrays.*, nspname AS ns, 'b' AS kind, ',' AS elemdelim, NULL AS basetype, NULL AS range_subtype,
            NULL AS attrtypoids, NULL AS attrnames
        FROM (VALUES {}) AS arrays (oid, name, elemtype, elemtype_name) JOIN pg_catalog.pg_namespace ON nspname = 'pg_catalog'",
        rows.collect::<Vec<_>>().join(", ")
    );
    query::parse(&sql).expect("the answer parses").remove(0)
});

pub fn answer(statement: &mut Statement) {
    if let Statement::Query(query) = statement
        && let Some([table]) = query.with.as_ref().map(|with| &with.cte_tables[..])
        && table.alias.to_string() == TREE
    {
        statement.clone_from(&ANSWER);
    }
}

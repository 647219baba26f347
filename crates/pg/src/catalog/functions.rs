//! PostgreSQL's system functions and casts, each defined as an expression in which `$1` is the first argument,
//! or the last if that names a privilege.

use crate::cells::TYPES;
use crate::settings::SERVER_VERSION;
use datafusion::sql::sqlparser::ast::{Expr, Value};
use datafusion::sql::sqlparser::keywords::{RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};
use datafusion::sql::sqlparser::{dialect::PostgreSqlDialect, parser::Parser};
use query::walk::Tree;

/// These give the name of the user. Plain `user` is left out, since it would silently hide a column of that name.
pub const USER: [&str; 3] = ["current_user", "session_user", "current_role"];

/// Those that `pg_get_keywords()` of PostgreSQL 15 does not list as unreserved.
const POSTGRES_KEYWORDS: &str = "all analyse analyze and any array as asc asymmetric authorization between bigint \
    binary bit boolean both case cast char character check coalesce collate collation column concurrently constraint \
    create cross current_catalog current_date current_role current_schema current_time current_timestamp \
    current_user dec decimal default deferrable desc distinct do else end except exists extract false fetch float \
    for foreign freeze from full grant greatest group grouping having ilike in initially inner inout int integer \
    intersect interval into is isnull join lateral leading least left like limit localtime localtimestamp national \
    natural nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay \
    placing position precision primary real references returning right row select session_user setof similar \
    smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union unique \
    user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists \
    xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

pub fn is_keyword(name: &str) -> bool {
    USER.contains(&name) || matches!(name, "current_schema" | "current_catalog")
}

/// No definition uses its argument twice, or nested calls would double in size at each level.
pub fn definition(name: &str) -> Option<String> {
    let fixed = match name {
        "version" => return Some(format!("'PostgreSQL {SERVER_VERSION} (LedgerProof {})'", env!("CARGO_PKG_VERSION"))),
        "format_type" => {
            let cases: Vec<_> =
                TYPES.iter().map(|(kind, name, _)| format!("WHEN {} THEN '{name}'", kind.oid())).collect();
            return Some(format!("CASE CAST($1 AS bigint) {} END", cases.join(" ")));
        }
        "quote_ident" => {
            let reserved = RESERVED_FOR_COLUMN_ALIAS.iter().chain(RESERVED_FOR_TABLE_ALIAS);
            let reserved = reserved.map(|word| format!("{word:?}|").to_lowercase()).collect::<String>();
            let reserved = reserved + &POSTGRES_KEYWORDS.replace(' ', "|") + "|";
            let is_odd = format!("(?s)^(?:{reserved}[^a-z_].*|.*[^a-z0-9_].*|)$");
            return Some(format!(r#"regexp_replace(replace($1, '"', '""'), '{is_odd}', '"\&"')"#));
        }
        // The caller supplies these.
        "current_schemas" | "pg_backend_pid" | "set_config" => "$1",
        _ if USER.contains(&name) => "$1",
        // Columns are renamed so that they cannot capture a name in the argument.
        "current_setting" => {
            "(SELECT max(_setting) FROM (SELECT name AS _name, setting AS _setting FROM pg_catalog.base_settings) _all
              WHERE lower(_name) = lower($1))"
        }
        "current_database" | "current_catalog" | "pg_get_userbyid" => "'ledgerproof'",
        "current_schema" => "'public'",
        "pg_encoding_to_char" | "pg_client_encoding" | "getdatabaseencoding" => "'UTF8'",
        "pg_table_is_visible" | "pg_type_is_visible" | "pg_function_is_visible" => "true",
        "has_table_privilege" | "has_column_privilege" | "has_any_column_privilege" => "$1 ~* 'select *(,|$)'",
        "has_schema_privilege" | "has_database_privilege" => "$1 ~* '(usage|connect) *(,|$)'",
        "pg_has_role" => "true",
        "pg_size_pretty" => "CAST($1 AS text) || ' bytes'",
        "pg_is_in_recovery" | "pg_is_other_temp_schema" => "false",
        "pg_my_temp_schema" => "0",
        "pg_table_size"
        | "pg_relation_size"
        | "pg_total_relation_size"
        | "pg_database_size"
        | "pg_indexes_size"
        | "pg_tablespace_size" => "CAST(NULL AS bigint)",
        "obj_description"
        | "col_description"
        | "shobj_description"
        | "pg_get_expr"
        | "pg_get_partkeydef"
        | "pg_get_viewdef"
        | "pg_get_serial_sequence"
        | "pg_get_constraintdef"
        | "pg_get_indexdef"
        | "pg_advisory_unlock_all"
        | "pg_tablespace_location" => "CAST(NULL AS text)",
        "to_regtype" => "(SELECT max(type_oid) FROM pg_catalog.base_types WHERE lower($1) IN (type_name, sql_name))",
        // No name here has a capital, so a quoted one that does is not found.
        "to_regclass" => {
            r#"(SELECT max(_oid) FROM (SELECT table_name AS _name, table_oid AS _oid FROM pg_catalog.base_columns) _all
                WHERE replace(lower(regexp_replace($1, '"[^".]*[A-Z][^".]*"', '?')), '"', '')
                    IN (_name, 'public.' || _name, CAST(_oid AS text)))"#
        }
        _ => return None,
    };
    Some(fixed.into())
}

/// A cast to one of the catalogue's types. A `reg` type turns a written name into an OID, and a column of OIDs into names.
pub fn cast(to: &str, is_written: bool) -> Option<String> {
    let fixed = match (to, is_written) {
        ("regclass", true) => return definition("to_regclass"),
        ("regtype", true) => return definition("to_regtype"),
        ("regtype", false) => return definition("format_type"),
        ("regclass", false) => "(SELECT max(table_name) FROM pg_catalog.base_columns WHERE table_oid = $1)",
        ("regnamespace", true) => "CASE $1 WHEN 'public' THEN 2200 WHEN 'pg_catalog' THEN 11 END",
        ("regnamespace", false) => "CASE $1 WHEN 2200 THEN 'public' WHEN 11 THEN 'pg_catalog' END",
        ("oid" | "pg_catalog.int2" | "pg_catalog.int4" | "pg_catalog.int8", _) => "CAST($1 AS bigint)",
        ("\"char\"", _) => "left(CAST($1 AS text), 1)",
        ("name" | "regproc" | "pg_catalog.text" | "pg_catalog.varchar", _) => "CAST($1 AS text)",
        ("pg_catalog.numeric", _) => "CAST($1 AS numeric)",
        ("pg_catalog.bool", _) => "CAST($1 AS boolean)",
        _ => return cast(to.strip_prefix("pg_catalog.")?, is_written),
    };
    Some(fixed.into())
}

/// A literal of the type `"char"`, which is read and written as `\ooo` in octal unless it is ASCII.
pub fn one_byte(text: &str) -> String {
    let digits = text.strip_prefix('\\').filter(|digits| digits.len() == 3 && !digits.starts_with('+'));
    match digits.and_then(|digits| u8::from_str_radix(digits, 8).ok()).or(text.bytes().next()) {
        None | Some(0) => String::new(),
        Some(byte) if byte.is_ascii() => char::from(byte).into(),
        Some(byte) => format!("\\{byte:o}"),
    }
}

pub fn expand(definition: &str, mut argument: Option<Expr>) -> Expr {
    let parsed = Parser::new(&PostgreSqlDialect {}).try_with_sql(definition).and_then(|mut parser| parser.parse_expr());
    let mut expanded = parsed.expect("definitions are constants that parse");
    expanded.each_expr(|expr| {
        if query::lists::position(expr).is_some() {
            *expr = argument.take().unwrap_or(Expr::value(Value::Null));
        }
    });
    expanded
}

//! Folds away whatever reads a system table that has no rows here.
//!
//! Clients ask about indexes, defaults, policies and the like in SQL that DataFusion cannot plan. We have none of those,
//! so the answer is known without planning, whichever client or version asks.

use super::functions;
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArguments, GroupByExpr, Ident, JoinOperator, Query, Select, SelectItem, SetExpr, SetOperator,
    Statement, TableFactor, TableWithJoins, Value,
};
use query::supported::{Form, TABLE};
use query::{normalized, walk::Tree};
use std::collections::HashSet;
use std::sync::LazyLock;

const PG_CATALOG: &str = "pg_aggregate pg_am pg_attrdef pg_auth_members pg_cast pg_collation pg_constraint \
    pg_conversion pg_default_acl pg_depend pg_enum pg_event_trigger pg_extension pg_foreign_data_wrapper \
    pg_foreign_server pg_foreign_table pg_index pg_indexes pg_inherits pg_language pg_matviews pg_opclass pg_operator \
    pg_partitioned_table pg_policies pg_policy pg_proc pg_publication pg_publication_namespace pg_publication_rel \
    pg_range pg_rewrite pg_rules pg_sequence pg_sequences pg_shdescription pg_stat_all_tables pg_stat_user_tables \
    pg_statistic_ext pg_stats pg_subscription pg_trigger pg_views";
const INFORMATION_SCHEMA: &str = "check_constraints constraint_column_usage domains key_column_usage parameters \
    referential_constraints routines sequences table_constraints triggers views";

/// Columns that `postgres_fdw` names without their table.
const BARE_COLUMNS: [(&str, &str); 2] =
    [("pg_attrdef", "adrelid adnum adbin"), ("pg_collation", "collname collnamespace")];

/// The columns of privileges and options, which are always NULL here.
const EMPTY_LISTS: &str = "attacl attfdwoptions attoptions datacl nspacl relacl reloptions spcacl spcoptions typacl";

/// Those that clients call on tables with no rows, though they are not supported on others.
const CATALOG_AGGREGATES: &str = "json_agg json_object_agg jsonb_agg jsonb_object_agg bit_and bit_or range_agg";

fn is_aggregate(name: &str) -> bool {
    let is_listed = TABLE.iter().any(|row| row.form == Form::Aggregate && row.names.contains(&name));
    is_listed || CATALOG_AGGREGATES.split(' ').any(|other| other == name)
}

static NO_ROWS: LazyLock<Query> = LazyLock::new(|| match query::parse("SELECT NULL WHERE false").as_deref() {
    Ok([Statement::Query(query)]) => (**query).clone(),
    _ => unreachable!("the constant is one query"),
});

pub fn is_listed(schema: &str, table: &str) -> bool {
    let tables = if schema == super::SCHEMA { PG_CATALOG } else { INFORMATION_SCHEMA };
    tables.split(' ').any(|listed| listed == table)
}

/// The columns that a listed table has even if nothing asks for them by its name.
pub fn bare_columns(table: &str) -> impl Iterator<Item = String> {
    BARE_COLUMNS.into_iter().filter(move |(of, _)| *of == table).flat_map(|(_, all)| all.split(' ')).map(Into::into)
}

/// A query with these columns and no rows.
pub fn table(columns: impl Iterator<Item = String>) -> Query {
    let (mut query, mut taken) = (NO_ROWS.clone(), HashSet::new());
    let item = |(nth, name): (usize, String)| {
        let name = if taken.insert(name.clone()) { name } else { format!("{name}_{nth}") };
        SelectItem::ExprWithAlias { expr: Expr::value(Value::Null), alias: Ident::with_quote('"', name) }
    };
    let items: Vec<_> = columns.enumerate().map(item).collect();
    if let SetExpr::Select(select) = &mut *query.body
        && !items.is_empty()
    {
        select.projection = items;
    }
    query
}

fn has_no_rows(body: &SetExpr) -> bool {
    match body {
        SetExpr::Select(select) => {
            let is_false =
                matches!(&select.selection, Some(Expr::Value(value)) if value.value == Value::Boolean(false));
            let is_constant = |item: &SelectItem| {
                matches!(
                    item,
                    SelectItem::ExprWithAlias { expr: Expr::Value(_), .. } | SelectItem::UnnamedExpr(Expr::Value(_))
                )
            };
            is_false && select.from.is_empty() && !has_grand_total(select) && select.projection.iter().all(is_constant)
        }
        SetExpr::Query(query) => has_no_rows(&query.body),
        SetExpr::SetOperation { op: SetOperator::Union, left, right, .. } => has_no_rows(left) && has_no_rows(right),
        _ => false,
    }
}

fn no_groups() -> GroupByExpr {
    GroupByExpr::Expressions(Vec::new(), Vec::new())
}

/// Whether it may give a row for no rows, whatever it selects.
fn has_grand_total(select: &Select) -> bool {
    let is_total = |key: &Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Tuple(_));
    let is_plain = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if !keys.iter().any(is_total));
    select.having.is_some() || !is_plain
}

fn factor_has_no_rows(factor: &TableFactor) -> bool {
    match factor {
        TableFactor::Derived { subquery, .. } => has_no_rows(&subquery.body),
        TableFactor::NestedJoin { table_with_joins, .. } => joins_to_nothing(table_with_joins),
        _ => false,
    }
}

fn joins_to_nothing(from: &TableWithJoins) -> bool {
    from.joins.iter().fold(factor_has_no_rows(&from.relation), |left, join| {
        let right = factor_has_no_rows(&join.relation);
        match join.join_operator {
            JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => left || right,
            JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => left,
            JoinOperator::Right(_) | JoinOperator::RightOuter(_) => right,
            _ => left && right,
        }
    })
}

fn column_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } | SelectItem::UnnamedExpr(Expr::Identifier(alias)) => {
            Some(normalized(alias))
        }
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(path)) => path.last().map(normalized),
        SelectItem::UnnamedExpr(Expr::Function(call)) => call.name.0.last()?.as_ident().map(normalized),
        SelectItem::UnnamedExpr(_) => Some("?column?".into()),
        _ => None,
    }
}

/// Replaces a SELECT from nothing. One with `*` is left to the engine.
pub fn fold_select(select: &mut Select) {
    let names = select.projection.iter().map(column_name).collect::<Option<Vec<_>>>();
    let Some(names) = names.filter(|_| select.from.iter().any(joins_to_nothing) && !has_grand_total(select)) else {
        return;
    };
    let SetExpr::Select(mut folded) = *table(names.into_iter()).body else { return };
    let mut totals = select.projection.clone();
    if select.group_by == no_groups() && total_nothing(&mut totals) {
        folded.selection = None;
        for (item, total) in folded.projection.iter_mut().zip(totals) {
            if let SelectItem::ExprWithAlias { expr, .. } = item
                && let SelectItem::ExprWithAlias { expr: total, .. } | SelectItem::UnnamedExpr(total) = total
            {
                *expr = total;
            }
        }
    }
    *select = *folded;
}

/// Replaces each aggregate with its value over no rows, and returns whether there was one.
fn total_nothing(items: &mut impl Tree) -> bool {
    let mut is_found = false;
    // An aggregate in a subquery belongs to that.
    items.each_own_expr(|expr| {
        if let Expr::Function(call) = expr
            && let name = call.name.to_string().to_lowercase()
            && is_aggregate(&name)
            && call.over.is_none()
        {
            *expr = Expr::value(if name == "count" { Value::Number("0".into(), false) } else { Value::Null });
            is_found = true;
        }
    });
    is_found
}

/// Whether `select` gives a row for each that it reads.
pub fn is_ungrouped(select: &Select) -> bool {
    select.group_by == no_groups() && select.having.is_none() && !total_nothing(&mut select.projection.clone())
}

/// An aggregate in `ORDER BY` makes a total of its `SELECT`, which then has one row whatever it reads.
pub fn keep_total(query: &mut Query) {
    if let SetExpr::Select(select) = &mut *query.body
        && is_ungrouped(select)
        && query.order_by.clone().is_some_and(|mut order| total_nothing(&mut order))
    {
        select.having = Some(Expr::value(Value::Boolean(true)));
    }
}

pub fn fold_query(query: &mut Query) {
    if has_no_rows(&query.body) {
        query.order_by = None;
    }
}

pub fn fold_expr(expr: &mut Expr) {
    let value = match expr {
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if matches!(&**right, Expr::Subquery(query) if has_no_rows(&query.body)) => {
            Value::Boolean(matches!(expr, Expr::AllOp { .. }))
        }
        Expr::Exists { subquery, negated } | Expr::InSubquery { subquery, negated, .. }
            if has_no_rows(&subquery.body) =>
        {
            Value::Boolean(*negated)
        }
        // psql lists privileges and options with these, and we have neither.
        Expr::Function(call)
            if call.name.to_string().eq_ignore_ascii_case("array_to_string") && lists_nothing(&call.args) =>
        {
            Value::Null
        }
        Expr::Function(call) if matches!(&call.args, FunctionArguments::Subquery(query) if has_no_rows(&query.body)) => {
            return *expr = functions::expand("CAST(ARRAY[] AS text[])", None);
        }
        _ => return,
    };
    *expr = Expr::value(value);
}

fn lists_nothing(arguments: &FunctionArguments) -> bool {
    let text = arguments.to_string();
    let first = text.trim_start_matches('(').split([',', ' ']).next().unwrap_or_default();
    EMPTY_LISTS.split(' ').any(|column| first.rsplit('.').next() == Some(column))
}

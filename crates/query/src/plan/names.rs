//! Column names as PostgreSQL gives them. DataFusion's are its own notation, and it refuses two that are alike.

use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{self as planned, LogicalPlan, LogicalPlanBuilder};
use datafusion::logical_expr::{expr_rewriter::NamePreserver, utils::merge_schema};
use datafusion::sql::sqlparser::ast::{
    AccessExpr, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments, Ident,
    ObjectName, Query, SelectItem, SetExpr, TableAlias, TableAliasColumnDef, TableFactor,
};
use datafusion::sql::sqlparser::{dialect::PostgreSqlDialect, parser::Parser};
use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

/// Stands between the name that a client sees and the number that makes it unique within the plan.
const SEPARATOR: char = '\u{1f}';

/// The unnamed columns that the rest of a query may refer to. Other names could hide a column of the input.
const BARE_NAMES: [&str; 5] = ["count", "sum", "avg", "min", "max"];

/// The name that a client sees.
pub(crate) fn shown(name: &str) -> &str {
    name.split(SEPARATOR).next().unwrap_or(name)
}

/// An alias that a client sees as `name`, and that hides no column.
pub(super) fn hidden(name: &str, nth: usize) -> Ident {
    Ident::with_quote('"', format!("{name}{SEPARATOR}{nth}"))
}

/// It is given the columns that the expression may name.
pub(super) type Rewrite<'a> = dyn FnMut(planned::Expr, &DFSchema) -> Result<Transformed<planned::Expr>> + 'a;

/// Rewrites each expression of a step. Results keep their names, by which the steps above find them.
pub(super) fn rewrite_step(step: LogicalPlan, rewrite: &mut Rewrite) -> Result<Transformed<LogicalPlan>> {
    let schema = match &step {
        LogicalPlan::TableScan(scan) => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
        }
        other => merge_schema(&other.inputs()),
    };
    let names = NamePreserver::new(&step);
    let mut whole = |expr| {
        let name = names.save(&expr);
        let expr = rewrite(expr, &schema)?;
        Ok(if expr.transformed { expr.update_data(|expr| name.restore(expr)) } else { expr })
    };
    // The parts of a grouping set are found by their names, and it cannot have one itself.
    step.map_expressions(|expr| match expr {
        planned::Expr::GroupingSet(_) => expr.map_children(&mut whole),
        _ => whole(expr),
    })
}

/// A subquery or CTE, with each result under the name that a client would see. A name that several have means none.
pub(super) fn revealed(relation: LogicalPlan) -> Result<LogicalPlan> {
    let schema = relation.schema().clone();
    // DataFusion calls the second `k` of a subquery `k:1`.
    let seen = |field: &FieldRef| match field.name().rsplit_once(':') {
        Some((first, nth)) if nth.parse::<u16>().is_ok() && schema.has_column_with_unqualified_name(first) => {
            shown(first).to_owned()
        }
        _ => shown(field.name()).to_owned(),
    };
    let mut counts = HashMap::<_, usize>::new();
    schema.fields().iter().for_each(|field| *counts.entry(seen(field)).or_default() += 1);
    let name = |(nth, name): (usize, String)| if counts[&name] == 1 { name } else { hidden(&name, nth).value };
    let names: Vec<_> = schema.fields().iter().map(seen).enumerate().map(name).collect();
    if schema.fields().iter().map(|field| field.name()).eq(&names) {
        return Ok(relation);
    }
    let renamed = |rows: LogicalPlan| {
        let rename = |(column, name): (Column, &String)| match planned::Expr::from(column.clone()) {
            result if column.name != *name => result.alias_qualified(column.relation, name),
            result => result,
        };
        let results: Vec<_> = rows.schema().columns().into_iter().zip(&names).map(rename).collect();
        LogicalPlanBuilder::from(rows).project(results)
    };
    match &relation {
        LogicalPlan::SubqueryAlias(named) => renamed(LogicalPlan::clone(&named.input))?.alias(named.alias.clone())?,
        _ => renamed(relation)?,
    }
    .build()
}

/// Reads a table function's name in any letter case. One that gives single values names its column as itself.
pub(super) fn name_function(relation: &mut TableFactor) {
    let (function, alias) = match relation {
        TableFactor::Table { name, alias, args: Some(_), .. } | TableFactor::Function { name, alias, .. } => {
            let path: Vec<_> = name.0.iter().filter_map(|part| part.as_ident().map(normalized)).collect();
            let [function] = path.strip_prefix(&["pg_catalog".into()]).unwrap_or(&path) else { return };
            *name = vec![Ident::new(function)].into();
            (function.clone(), alias)
        }
        TableFactor::UNNEST { alias, .. } => ("unnest".into(), alias),
        _ => return,
    };
    if !["generate_series", "unnest"].contains(&&*function) {
        return;
    }
    let alias =
        alias.get_or_insert(TableAlias { explicit: true, name: Ident::new(function), columns: vec![], at: None });
    if alias.columns.is_empty() {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
}

/// Puts a table function in a subquery, under a name with this number. DataFusion's plans leave out its arguments, so it
/// would run only one of two subqueries that differ in nothing else.
pub(super) fn number_function(relation: &mut TableFactor, nth: usize) {
    let (TableFactor::Table { name, alias, .. } | TableFactor::Function { name, alias, .. }) = relation else { return };
    let named = |name| TableAlias { explicit: true, name, columns: Vec::new(), at: None };
    let alias = alias.replace(named(hidden("rows", nth))).or_else(|| Some(named(Ident::new(name.to_string()))));
    *relation = TableFactor::Derived { lateral: false, subquery: all_of(Some(relation.clone())), alias, sample: None };
}

/// `SELECT * FROM relation`.
pub(super) fn all_of(relation: Option<TableFactor>) -> Box<Query> {
    static OUTLINE: LazyLock<Box<Query>> = LazyLock::new(|| {
        let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql("select * from t");
        parser.and_then(|mut parser| parser.parse_query()).expect("the constant parses")
    });
    let mut query = OUTLINE.clone();
    if let (SetExpr::Select(select), Some(relation)) = (&mut *query.body, relation) {
        select.from[0].relation = relation;
    }
    query
}

/// The name that an identifier stands for: in lower case, unless it is quoted.
pub fn normalized(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_lowercase() }
}

pub(super) fn name_of(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(ident) => Some(normalized(ident)),
        Expr::CompoundIdentifier(path) => path.last().map(normalized),
        Expr::Function(call) => call.name.0.last()?.as_ident().map(normalized),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => name_of(expr),
        Expr::Case { else_result, .. } => name_of(else_result.as_ref()?),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let last = access_chain.iter().rfind(|access| matches!(access, AccessExpr::Dot(_)));
            name_of(if let Some(AccessExpr::Dot(field)) = last { field } else { root })
        }
        Expr::Subquery(query) if let SetExpr::Select(select) = &*query.body => match select.projection.first()? {
            SelectItem::UnnamedExpr(result) => name_of(result),
            SelectItem::ExprWithAlias { alias, .. } => Some(normalized(alias)),
            _ => None,
        },
        _ => None,
    }
}

/// Gives an alias to each computed or repeated column that has none.
pub(crate) fn name_columns(items: &mut [SelectItem]) {
    let is_star = |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    let stars: Vec<String> =
        items.iter().filter(|item| is_star(item)).map(|star| star.to_string().to_lowercase()).collect();
    let is_in_star = |column: &str| stars.iter().any(|star| column.starts_with(star.trim_end_matches('*')));
    let given_name = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(normalized(alias)),
        SelectItem::UnnamedExpr(column @ (Expr::Identifier(_) | Expr::CompoundIdentifier(_))) => name_of(column),
        _ => None,
    };
    let (mut names, mut columns): (HashSet<_>, _) = (items.iter().filter_map(given_name).collect(), HashSet::new());
    for (nth, item) in items.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        let is_column = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let written = expr.to_string().to_lowercase();
        if is_column && !is_in_star(&written) && columns.insert(written) {
            continue;
        }
        let name = name_of(expr).unwrap_or_else(|| "?column?".into());
        let is_bare = matches!(expr, Expr::Function(_)) && BARE_NAMES.contains(&&*name) && names.insert(name.clone());
        let alias = if is_bare { Ident::with_quote('"', name) } else { hidden(&name, nth) };
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
    }
}

pub(crate) fn call(name: &str, args: Vec<Expr>) -> Expr {
    let args = args.into_iter().map(|arg| FunctionArg::Unnamed(arg.into())).collect();
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

/// Each argument of a call, or `None` for one that is a `*` or has a name.
pub(super) fn arguments(call: &Function) -> impl Iterator<Item = Option<&Expr>> {
    let args = if let FunctionArguments::List(list) = &call.args { &list.args[..] } else { &[] };
    args.iter().map(|arg| if let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = arg { Some(value) } else { None })
}

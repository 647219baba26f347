//! The names that a client sees, and those in a plan, which a number makes unique.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{self as planned, LogicalPlan};
use datafusion::logical_expr::{expr_rewriter::NamePreserver, utils::merge_schema};
use datafusion::sql::sqlparser::ast::{
    AccessExpr, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments, Ident,
    ObjectName, Query, SelectItem, SetExpr, TableAlias, TableAliasColumnDef, TableFactor,
};
use datafusion::sql::sqlparser::{dialect::PostgreSqlDialect, parser::Parser};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::{fmt::Display, sync::LazyLock};

/// Stands between the name that a client sees and the number that makes it unique within the plan.
const SEPARATOR: char = '\u{1f}';

/// The name that a client sees.
pub fn shown(name: &str) -> &str {
    name.split(SEPARATOR).next().unwrap_or(name)
}

/// A message or a plan, with each name as a client sees it.
pub fn without_numbers(text: &str) -> String {
    let mut parts = text.split(SEPARATOR);
    let after_number = |part| str::trim_start_matches(part, |letter: char| letter.is_ascii_digit() || letter == '_');
    parts.next().into_iter().chain(parts.map(after_number)).collect()
}

/// A name that a client sees as `name`. The number has digits, and from the binder an underscore.
pub(crate) fn numbered(name: &str, number: impl Display) -> Ident {
    Ident::with_quote('"', format!("{name}{SEPARATOR}{number}"))
}

/// The name of something that is added to a bound statement, and that hides no column.
pub(crate) fn hidden(name: &str, nth: usize) -> Ident {
    numbered(name, nth)
}

pub(crate) fn table_alias(name: Ident, columns: impl IntoIterator<Item = Ident>) -> TableAlias {
    let columns = columns.into_iter().map(|name| TableAliasColumnDef { name, data_type: None }).collect();
    TableAlias { explicit: true, name, columns, at: None }
}

/// It is given the columns that the expression may name.
pub(crate) type Rewrite<'a> = dyn FnMut(planned::Expr, &DFSchema) -> Result<Transformed<planned::Expr>> + 'a;

/// Rewrites each expression of a step. Results keep their names, by which the steps above find them.
pub(crate) fn rewrite_step(step: LogicalPlan, rewrite: &mut Rewrite) -> Result<Transformed<LogicalPlan>> {
    let schema = match &step {
        LogicalPlan::TableScan(scan) => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
        }
        other => merge_schema(&other.inputs()),
    };
    let names = NamePreserver::new(&step);
    let mut whole = |mut expr| {
        crate::stop::check()?;
        let name = names.save(&expr);
        let key_names: Vec<_> = grouping_keys(&mut expr).iter().map(|key| names.save(key)).collect();
        let restore = |mut expr| {
            for (key, name) in grouping_keys(&mut expr).iter_mut().zip(key_names) {
                *key = name.restore(std::mem::take(key));
            }
            name.restore(expr)
        };
        let expr = rewrite(expr, &schema)?;
        Ok(if expr.transformed { expr.update_data(restore) } else { expr })
    };
    // The parts of a grouping set are found by their names, and it cannot have one itself.
    step.map_expressions(|expr| match expr {
        planned::Expr::GroupingSet(_) => expr.map_children(&mut whole),
        _ => whole(expr),
    })
}

/// The arguments of `grouping`, which must stay equal to the keys that they stand for, names included.
fn grouping_keys(expr: &mut planned::Expr) -> &mut [planned::Expr] {
    match expr {
        planned::Expr::Alias(alias) => grouping_keys(&mut alias.expr),
        planned::Expr::AggregateFunction(call) if call.func.name() == "grouping" => &mut call.params.args,
        _ => &mut [],
    }
}

/// A name for a computed column that no other expression has. DataFusion's own leaves out much of it.
pub(crate) fn own_name_of(expr: &planned::Expr) -> String {
    numbered(&without_numbers(&expr.to_string()), BuildHasherDefault::<DefaultHasher>::new().hash_one(expr)).value
}

/// Puts a table function in a subquery, under a name with this number. DataFusion's plans leave out its arguments, so it
/// would run only one of two subqueries that differ in nothing else.
pub(crate) fn number_function(relation: &mut TableFactor, nth: usize) {
    let (TableFactor::Table { alias, .. } | TableFactor::Function { alias, .. }) = relation else { return };
    let alias = alias.replace(table_alias(hidden("rows", nth), []));
    *relation = TableFactor::Derived { lateral: false, subquery: all_of(Some(relation.clone())), alias, sample: None };
}

/// `SELECT * FROM relation`.
pub(crate) fn all_of(relation: Option<TableFactor>) -> Box<Query> {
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

/// The name that an identifier stands for: with A to Z in lower case, unless it is quoted.
pub fn normalized(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

pub(crate) fn name_of(expr: &Expr) -> Option<String> {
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

pub(crate) fn without_brackets(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { without_brackets(inner) } else { expr }
}

pub fn call(name: &str, args: Vec<Expr>) -> Expr {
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
pub(crate) fn arguments(call: &Function) -> impl Iterator<Item = Option<&Expr>> {
    let args = if let FunctionArguments::List(list) = &call.args { &list.args[..] } else { &[] };
    args.iter().map(|arg| if let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = arg { Some(value) } else { None })
}

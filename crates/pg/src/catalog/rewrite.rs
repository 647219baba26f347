//! The walk over a statement that replaces what only PostgreSQL knows.

use super::{SCHEMA, asyncpg, clients, empty, functions, lookup};
use crate::error::{Error, Result};
use crate::params::{cast, quoted};
use crate::server::Backend;
use crate::settings::Settings;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    Ident, ObjectName, OrderByExpr, Query, Select, SelectItem, SetExpr, Statement, TableAlias, TableFactor, Value,
};
use query::walk::{Node, Step, Step::*, Tree};
use query::{lists::array, normalized};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::LazyLock;

const INFORMATION_SCHEMA: &str = "information_schema";
/// Each becomes a subquery of many columns, so a short statement could grow past the engine's limits on size.
const MAX_SYSTEM_TABLES: usize = 100;

static VIEWS: LazyLock<HashMap<String, Box<Query>>> = LazyLock::new(|| {
    let view = |statement| match statement {
        Statement::CreateView(view) => (view.name.to_string(), view.query),
        _ => unreachable!("views.sql holds only views"),
    };
    query::parse(include_str!("views.sql")).expect("views.sql parses").into_iter().map(view).collect()
});

pub struct Rewritten {
    /// The statement needs [`super::install`].
    pub reads_catalog: bool,
    /// Only a statement that asks about nothing but the catalogue or the connection has none.
    pub has_bound: bool,
}

pub fn rewrite(statement: &mut Statement, backend: &Backend, settings: &Settings) -> Result<Rewritten> {
    asyncpg::answer(statement);
    show_names(statement);
    let mut survey = Survey::default();
    statement.walk(|step| survey.visit(step));
    if survey.system_tables > MAX_SYSTEM_TABLES {
        return Err(Error::limit(format_args!("a statement may read {MAX_SYSTEM_TABLES} system tables")));
    }
    let mut rewriter = Rewriter { survey: &survey, backend, settings, reads_catalog: survey.system_tables > 0 };
    statement.try_walk(|step| rewriter.visit(step))?;
    Ok(Rewritten { reads_catalog: rewriter.reads_catalog, has_bound: survey.reads_data || !rewriter.reads_catalog })
}

/// The schema and the name of a system table.
fn system_table(name: &ObjectName) -> Option<(&'static str, String)> {
    let mut parts = name.0.iter().rev().filter_map(|part| part.as_ident()).map(normalized);
    match (parts.next()?, parts.next().as_deref()) {
        (table, Some(INFORMATION_SCHEMA)) => Some((INFORMATION_SCHEMA, table)),
        (table, Some(SCHEMA)) if table.starts_with("pg_") => Some((SCHEMA, table)),
        (table, None) if VIEWS.contains_key(&format!("{SCHEMA}.{table}")) || empty::is_listed(SCHEMA, &table) => {
            Some((SCHEMA, table))
        }
        _ => None,
    }
}

/// What must be known of the whole statement before any of it is rewritten.
#[derive(Default)]
struct Survey {
    system_tables: usize,
    reads_data: bool,
    /// Each name that `WITH` defines hides a system table.
    defined: HashSet<String>,
    /// Each `table.column`. An empty table has the columns that it is asked for.
    columns: BTreeSet<(String, String)>,
}

impl Survey {
    fn system_table(&self, name: &ObjectName) -> Option<(&'static str, String)> {
        system_table(name).filter(|(_, table)| name.0.len() > 1 || !self.defined.contains(table))
    }

    fn visit(&mut self, step: Step) {
        match step {
            Enter(Node::Query(Query { with: Some(with), .. })) => {
                self.defined.extend(with.cte_tables.iter().map(|table| normalized(&table.alias.name)))
            }
            Enter(Node::Relation(factor)) => match factor {
                TableFactor::Table { name, .. } if self.system_table(name).is_some() => self.system_tables += 1,
                TableFactor::Table { name, args: Some(_), .. }
                    if unqualified(name).is_some_and(|name| !query::is_index_function(&name)) => {}
                TableFactor::Table { .. } | TableFactor::Function { .. } => self.reads_data = true,
                _ => {}
            },
            Enter(Node::Expr(Expr::CompoundIdentifier(path))) if let [.., table, column] = &path[..] => {
                self.columns.insert((normalized(table), normalized(column)));
            }
            _ => {}
        }
    }
}

struct Rewriter<'a> {
    survey: &'a Survey,
    backend: &'a Backend,
    settings: &'a Settings,
    reads_catalog: bool,
}

/// A column keeps the name of the function that it was written with.
fn keep_names(select: &mut Select) {
    let mut taken = HashSet::new();
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr) = item
            && let Some(name) = called(expr).filter(|name| functions::definition(name).is_some())
            && taken.insert(name.clone())
        {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
        }
    }
}

impl Rewriter<'_> {
    fn visit(&mut self, step: Step) -> Result<()> {
        let has_system_table = self.survey.system_tables > 0;
        match step {
            Enter(Node::Query(query)) if has_system_table => empty::keep_total(query),
            Enter(Node::Select(select)) => {
                clients::compare_as_selected(select);
                keep_names(select)
            }
            Leave(Node::Select(select)) if has_system_table => {
                clients::hide_numeric_from_duckdb(select);
                empty::fold_select(select)
            }
            Leave(Node::Query(query)) if has_system_table => empty::fold_query(query),
            Leave(Node::Relation(factor)) => self.replace_table(factor)?,
            Enter(Node::Expr(Expr::AnyOp { right, .. } | Expr::AllOp { right, .. })) if has_system_table => {
                if let Expr::Subquery(query) = &mut **right {
                    lookup::mark_as_set(query);
                }
            }
            Enter(Node::Expr(expr)) => name_again(expr),
            Leave(Node::Expr(expr)) => {
                simplify_syntax(expr);
                if has_system_table {
                    clients::compare_by_name(expr);
                    empty::fold_expr(expr);
                    match expr {
                        _ if self.survey.reads_data => {}
                        Expr::Subquery(query) => lookup::aggregate(query),
                        _ => order_by_value(expr),
                    }
                }
                self.replace_call(expr)?
            }
            _ => {}
        }
        Ok(())
    }

    fn replace_table(&self, factor: &mut TableFactor) -> Result<()> {
        let TableFactor::Table { name, alias, .. } = factor else { return Ok(()) };
        let Some((schema, table)) = self.survey.system_table(name) else {
            drop_schema(name);
            return Ok(());
        };
        let unaliased = || TableAlias { explicit: true, name: Ident::new(&table), columns: Vec::new(), at: None };
        let alias = alias.take().unwrap_or_else(unaliased);
        let subquery = match VIEWS.get(&format!("{schema}.{table}")) {
            Some(view) => view.clone(),
            None if empty::is_listed(schema, &table) => {
                let asked = self.survey.columns.iter().filter(|(of, _)| *of == normalized(&alias.name));
                let columns = asked.map(|(_, column)| column.clone()).chain(empty::bare_columns(&table));
                Box::new(empty::table(BTreeSet::from_iter(columns).into_iter()))
            }
            None => return Err(Error::invalid("42P01", format_args!("there is no table {schema}.{table} here"))),
        };
        *factor = TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None };
        Ok(())
    }

    fn replace_call(&mut self, expr: &mut Expr) -> Result<()> {
        if let Expr::Cast { expr: operand, data_type, .. } = expr
            && data_type.to_string().ends_with("\"char\"")
            && let Expr::Value(written) = &mut **operand
            && let Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) = &mut written.value
        {
            (*text, *data_type) = (functions::one_byte(text), DataType::Text);
        }
        let (definition, argument) = if let Expr::Cast { expr: operand, data_type, .. } = expr {
            let Some(definition) = functions::cast(&data_type.to_string().to_lowercase(), is_written(operand)) else {
                return Ok(());
            };
            (definition, Some((**operand).clone()))
        } else if let Some((definition, name)) =
            called(expr).and_then(|name| Some((functions::definition(&name)?, name)))
        {
            (definition, self.argument(&name, &arguments(expr))?)
        } else {
            return Ok(());
        };
        self.reads_catalog = true;
        *expr = functions::expand(&definition, argument);
        Ok(())
    }

    /// What stands for `$1` in a function's definition.
    fn argument(&self, function: &str, arguments: &[&Expr]) -> Result<Option<Expr>> {
        let given = if function.ends_with("_privilege") { arguments.last() } else { arguments.first() }.copied();
        let constant = given.and_then(|given| if let Expr::Value(value) = given { Some(&value.value) } else { None });
        Ok(Some(match (function, constant) {
            ("current_setting", Some(Value::SingleQuotedString(name))) => quoted(self.settings.get(name)?.0),
            // asyncpg turns this off before it asks about types.
            ("set_config", Some(Value::SingleQuotedString(name))) if name == "jit" => {
                quoted(self.settings.get(name)?.1)
            }
            ("set_config", _) => return Err(Error::unsupported("set_config")),
            ("current_schemas", Some(Value::Boolean(false))) => array(vec![quoted(query::SCHEMA)]),
            ("current_schemas", _) => array(vec![quoted(SCHEMA), quoted(query::SCHEMA)]),
            ("pg_backend_pid", _) => Expr::value(Value::Number(self.backend.key.0.to_string(), false)),
            _ if functions::USER.contains(&function) => quoted(&self.backend.name),
            _ => return Ok(given.cloned()),
        }))
    }
}

fn is_written(expr: &Expr) -> bool {
    match expr {
        Expr::Cast { expr, .. } | Expr::Nested(expr) => is_written(expr),
        Expr::Value(value) => !matches!(value.value, Value::Number(..)),
        _ => false,
    }
}

/// A name that stands alone or in `pg_catalog`.
fn unqualified(name: &ObjectName) -> Option<String> {
    match &name.0[..] {
        [name] => name.as_ident().map(normalized),
        [schema, name] if normalized(schema.as_ident()?) == SCHEMA => name.as_ident().map(normalized),
        _ => None,
    }
}

fn drop_schema(name: &mut ObjectName) {
    if name.0.len() == 2 && unqualified(name).is_some() {
        name.0.remove(0);
    }
}

/// The function that `expr` calls.
fn called(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Function(call) => unqualified(&call.name),
        Expr::Identifier(word) if word.quote_style.is_none() => {
            Some(normalized(word)).filter(|name| functions::is_keyword(name))
        }
        _ => None,
    }
}

fn arguments(call: &Expr) -> Vec<&Expr> {
    let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = call else { return Vec::new() };
    let plain = list.args.iter().map_while(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Some(argument),
        _ => None,
    });
    plain.collect()
}

/// The `reg` type of the OID that `expr` makes of a written name, and what PostgreSQL calls such a result.
fn reg_type(expr: &Expr) -> Option<(DataType, Ident)> {
    let written = match expr {
        Expr::Cast { expr, data_type, .. } if is_written(expr) => data_type.to_string().to_lowercase(),
        call => called(call)?,
    };
    let name = written.trim_start_matches("pg_catalog.");
    let reg_type = Some(name.trim_start_matches("to_"))
        .filter(|it| it.starts_with("reg") && functions::cast(it, false).is_some())?;
    Some((DataType::Custom(Ident::new(reg_type).into(), Vec::new()), Ident::new(name)))
}

/// A written name becomes an OID, so as text, as in `'blocks'::regclass::text`, it has to be named again.
fn name_again(expr: &mut Expr) {
    if let Expr::Cast { expr: operand, data_type: DataType::Text | DataType::Varchar(_), .. } = expr
        && let Some((reg_type, _)) = reg_type(operand)
    {
        cast(operand, reg_type);
    }
}

/// Likewise where the client is shown it.
fn show_names(statement: &mut Statement) {
    let Statement::Query(query) = statement else { return };
    let SetExpr::Select(select) = &mut *query.body else { return };
    for item in &mut select.projection {
        let (expr, alias) = match &*item {
            SelectItem::UnnamedExpr(expr) => (expr, None),
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.clone())),
            _ => continue,
        };
        if let Some((_, name)) = reg_type(expr) {
            let mut expr = expr.clone();
            cast(&mut expr, DataType::Text);
            *item = SelectItem::ExprWithAlias { expr, alias: alias.unwrap_or(name) };
        }
    }
}

/// Clients list names from the catalogue in no order, which the engine refuses. It sorts ties by the value.
fn order_by_value(expr: &mut Expr) {
    if matches!(called(expr).as_deref(), Some("string_agg" | "array_agg"))
        && let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = expr
        && list.clauses.is_empty()
        && list.duplicate_treatment.is_none()
    {
        let tie = OrderByExpr { expr: Expr::value(Value::Boolean(true)), options: Default::default(), with_fill: None };
        list.clauses.push(FunctionArgumentClause::OrderBy(vec![tie]));
    }
}

/// Spells PostgreSQL's notation in the way that the engine reads.
fn simplify_syntax(expr: &mut Expr) {
    match expr {
        Expr::Function(call) => {
            drop_schema(&mut call.name);
            // JDBC counts the search path in a place where DataFusion takes only a literal.
            if called(expr).as_deref() == Some("array_upper")
                && let [Expr::Array(array), dimension] = arguments(expr)[..]
                && !array.elem.is_empty()
                && dimension.to_string() == "1"
            {
                *expr = Expr::value(Value::Number(array.elem.len().to_string(), false));
            }
        }
        Expr::CompoundIdentifier(path)
            if path.len() > 2 && [SCHEMA, INFORMATION_SCHEMA].contains(&&*normalized(&path[0])) =>
        {
            path.remove(0);
        }
        Expr::Collate { expr: inner, collation }
            if matches!(unqualified(collation).as_deref(), Some("default" | "C")) =>
        {
            *expr = (**inner).clone();
        }
        Expr::BinaryOp { op, .. } => {
            if let BinaryOperator::PGCustomBinaryOperator(path) = op {
                match path.last().map(String::as_str) {
                    Some("~") => *op = BinaryOperator::PGRegexMatch,
                    Some("!~") => *op = BinaryOperator::PGRegexNotMatch,
                    Some("=") => *op = BinaryOperator::Eq,
                    _ => {}
                }
            }
        }
        _ => {}
    }
}

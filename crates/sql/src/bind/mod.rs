//! Resolves every name in a statement by PostgreSQL's rules, so that DataFusion has none left to interpret.
//!
//! In a bound statement:
//! - each relation has an alias of its own, and each column is written with it;
//! - `*`, `USING`, `NATURAL` and named windows are written out;
//! - each result is a column under its own name, or has an alias of its own, by which keys refer to it;
//! - no two columns in the `FROM` clauses of one subquery have the same name. DataFusion makes a join of a correlated
//!   subquery by putting them all under one alias.

mod from;
mod implied;
mod keys;
pub mod names;
pub mod parameters;
mod query;
mod scope;
mod select;
pub mod using;

use crate::QueryError;
use crate::parse::walk::{Node, Step::*, Tree};
use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, Expr, Function, Ident, ObjectName, Query, Statement, TableFactor, WindowType,
};
use names::{normalized, numbered};
use query::Cte;
use scope::{Column, Scope};
use select::Item;
use std::collections::{HashMap, HashSet};

type Result<T> = std::result::Result<T, QueryError>;

/// A name counts as one more term for each of these that it has.
const TERM_BYTES: usize = 64;

/// `statement` must be supported.
pub async fn bind(statement: &mut Statement, state: &SessionState) -> Result<()> {
    let tables = tables_of(statement, state).await?;
    let mut binder = Binder {
        state,
        tables,
        ctes: Vec::new(),
        scopes: Vec::new(),
        level: Level::default(),
        unnamed: HashSet::new(),
        terms: 0,
    };
    match statement {
        Statement::Explain { statement, .. } => binder.statement(statement),
        other => binder.statement(other),
    }
}

/// The columns of each table that the statement may mean.
async fn tables_of(statement: &mut Statement, state: &SessionState) -> Result<HashMap<Vec<String>, Vec<String>>> {
    let (mut paths, mut tables) = (HashSet::new(), HashMap::new());
    statement.walk(|step| {
        if let Enter(Node::Relation(TableFactor::Table { name, args: None, .. })) = step {
            paths.insert(path_of(name));
        }
    });
    for path in paths {
        let table = match &path[..] {
            [table] => TableReference::bare(&**table),
            [schema, table] => TableReference::partial(&**schema, &**table),
            [catalog, schema, table] => TableReference::full(&**catalog, &**schema, &**table),
            _ => continue,
        };
        if let Ok(schema) = state.schema_for_ref(table.clone())
            && let Some(table) = schema.table(table.table()).await?
        {
            tables.insert(path, table.schema().fields().iter().map(|field| field.name().clone()).collect());
        }
    }
    Ok(tables)
}

fn path_of(name: &ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(normalized).collect()
}

/// A column that a table or a query gives.
#[derive(Clone)]
struct Output {
    /// What the statement calls it.
    name: String,
    /// What DataFusion calls it.
    own: Ident,
}

#[derive(Clone)]
struct Outputs {
    columns: Vec<Output>,
    /// No other relation of this level has columns with their own names.
    are_unique: bool,
}

impl Outputs {
    /// Columns that DataFusion calls as the statement does.
    fn given(names: impl IntoIterator<Item = String>) -> Self {
        let columns = names.into_iter().map(|name| Output { own: Ident::with_quote('"', &name), name }).collect();
        Self { columns, are_unique: false }
    }
}

/// The statement itself, or a subquery that can name an outer row. Each numbers its names afresh, so that a subquery
/// which is written twice, as in the results and in `GROUP BY`, is still the same one when it is bound.
#[derive(Default)]
struct Level {
    depth: usize,
    names: usize,
    /// The own names of its relations' columns so far.
    columns: HashSet<String>,
}

struct Binder<'a> {
    state: &'a SessionState,
    tables: HashMap<Vec<String>, Vec<String>>,
    /// Those in sight, the innermost last. Likewise the scopes.
    ctes: Vec<Cte>,
    scopes: Vec<Scope>,
    level: Level,
    /// The own name and the implied name of each result that a client sees as `?column?`.
    unnamed: HashSet<(Ident, String)>,
    terms: usize,
}

impl Binder<'_> {
    fn statement(&mut self, statement: &mut Statement) -> Result<()> {
        match statement {
            Statement::Query(query) => self.query(query, None).map(drop),
            _ => crate::error::invalid!("EXPLAIN takes a query"),
        }
    }

    /// A name that nothing else in this level or around it has.
    fn own_name(&mut self, name: &str) -> Ident {
        self.level.names += 1;
        numbered(name, format_args!("{}_{}", self.level.depth, self.level.names))
    }

    fn subquery(&mut self, query: &mut Query) -> Result<Outputs> {
        let inner = Level { depth: self.level.depth + 1, ..Level::default() };
        let outer = std::mem::replace(&mut self.level, inner);
        let outputs = self.query(query, None)?;
        self.level = outer;
        Ok(Outputs { are_unique: false, ..outputs })
    }

    /// Binds something that sees `scope`.
    fn within<T>(&mut self, scope: &mut Scope, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(std::mem::take(scope));
        let bound = bind(self);
        *scope = self.scopes.pop().unwrap_or_default();
        bound
    }

    /// Binds the expressions in `tree`. A name that is no column may be one of `results`.
    fn exprs(&mut self, tree: &mut impl Tree, results: &[Item]) -> Result<()> {
        let mut open_queries = 0;
        tree.try_walk(|step| {
            match step {
                Enter(Node::Query(query)) => {
                    if open_queries == 0 {
                        self.subquery(query)?;
                    }
                    open_queries += 1;
                }
                Leave(Node::Query(_)) => open_queries -= 1,
                _ if open_queries > 0 => {}
                Enter(Node::Expr(Expr::Function(Function { over: Some(window), .. }))) => self.write_out(window)?,
                Enter(Node::Expr(expr)) => join_path(expr),
                Leave(Node::Expr(expr)) if let Some(path) = column_path(expr) => {
                    *expr = match (scope::find(&self.scopes, &path)?, &path[..]) {
                        (Some((column, _)), _) => self.value_of(&column)?,
                        (None, [name]) if let Some(nth) = keys::named(results, name)? => results[nth].reference(),
                        (None, _) => return Err(scope::unknown(&self.scopes, &path)),
                    }
                }
                _ => {}
            }
            Ok(())
        })
    }

    /// DataFusion finds a named window only among the results, and lets those of subqueries find it too.
    fn write_out(&mut self, window: &mut WindowType) -> Result<()> {
        if let WindowType::NamedWindow(name) = window {
            let written = self.scopes.last().unwrap_or(&Scope::default()).window(name)?;
            self.terms += written.to_string().len() / TERM_BYTES;
            *window = WindowType::WindowSpec(written);
        }
        crate::parse::expansion::check_terms(self.terms)
    }

    fn value_of(&mut self, column: &Column) -> Result<Expr> {
        self.count(column).map(|()| column.value())
    }

    /// A `*` or a CTE's name stands for many columns, and a shared column for many tables.
    fn count(&mut self, column: &Column) -> Result<()> {
        let bytes = column.name.len() + column.sources.iter().flatten().map(|name| name.value.len()).sum::<usize>();
        self.terms += column.sources.len() + bytes / TERM_BYTES;
        crate::parse::expansion::check_terms(self.terms)
    }
}

fn column_path(expr: &Expr) -> Option<Vec<String>> {
    match expr {
        Expr::Identifier(name) => Some(vec![normalized(name)]),
        Expr::CompoundIdentifier(path) => Some(path.iter().map(normalized).collect()),
        _ => None,
    }
}

/// The parser reads `t.list[1]` as two steps from `t`.
fn join_path(expr: &mut Expr) {
    if let Expr::CompoundFieldAccess { root, access_chain } = expr
        && let Expr::Identifier(first) = &**root
    {
        let name = |step: &AccessExpr| {
            if let AccessExpr::Dot(Expr::Identifier(name)) = step { Some(name.clone()) } else { None }
        };
        let path: Vec<_> = [first.clone()].into_iter().chain(access_chain.iter().map_while(name)).collect();
        access_chain.drain(..path.len() - 1);
        **root = Expr::CompoundIdentifier(path);
    }
}

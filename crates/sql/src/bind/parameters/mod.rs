//! Gives each parameter one type, as PostgreSQL does: that of the first use which asks for one.
//!
//! It reads a bound statement in the order of PostgreSQL's analysis, which is not that of the text or of the plan.

mod calls;
mod exprs;
mod types;

pub use types::Type;

use crate::parse::walk::{Node, Step::Enter, Tree};
use crate::{Mistake, QueryError};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::TableFunctionArgs;
use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::logical_expr::placeholder;
use datafusion::sql::sqlparser::ast::{
    self, Distinct, Expr, GroupByExpr, JoinConstraint, JoinOperator, LimitClause, NamedWindowDefinition,
    NamedWindowExpr, OrderByExpr, OrderByKind, Query, Select, SelectItem, SetExpr, Statement, TableFactor,
    TableWithJoins,
};
use std::collections::{HashMap, HashSet};

/// `types` has those that are declared. One stays `None` if no use asks for a type.
pub async fn infer(
    statement: &mut Statement,
    state: &SessionState,
    types: Vec<Option<Type>>,
) -> Result<Vec<Option<Type>>, QueryError> {
    let mut typer = Typer { types, relations: relations_of(statement, state).await?, ..Typer::default() };
    let statement = if let Statement::Explain { statement, .. } = statement { &**statement } else { statement };
    if let Statement::Query(query) = statement {
        typer.subquery(query);
    }
    match typer.conflict {
        Some(nth) => Err(Mistake::UnknownType.of(format_args!("${} is text at its first use: cast it there", nth + 1))),
        None => Ok(typer.types),
    }
}

/// The columns of each table and of each function of the holdings index that the statement reads.
async fn relations_of(statement: &mut Statement, state: &SessionState) -> Result<HashMap<String, Columns>, QueryError> {
    let (mut names, mut relations) = (HashSet::new(), HashMap::new());
    statement.walk(|step| match step {
        Enter(Node::Relation(TableFactor::Table { name, args, .. })) => {
            _ = names.insert((name.to_string(), args.is_some()))
        }
        Enter(Node::Relation(TableFactor::Function { name, .. })) => _ = names.insert((name.to_string(), true)),
        _ => {}
    });
    for (name, is_call) in names {
        let reference = TableReference::parse_str(&name);
        let table = match (state.table_functions().get(&name), state.schema_for_ref(reference.clone())) {
            (Some(call), _) if is_call && crate::is_index_function(&name) => {
                Some(call.function().call_with_args(TableFunctionArgs::new(&[placeholder("$1")], state))?)
            }
            (_, Ok(schema)) if !is_call => schema.table(reference.table()).await?,
            _ => None,
        };
        relations.extend(table.map(|table| (key(&name, is_call), columns_of(table.schema()))));
    }
    Ok(relations)
}

fn key(name: &impl std::fmt::Display, is_call: bool) -> String {
    format!("{name}{}", if is_call { "()" } else { "" })
}

fn columns_of(schema: SchemaRef) -> Columns {
    schema.fields().iter().map(|field| (field.name().clone(), Type::of(field.data_type()).into())).collect()
}

/// What is known of an expression's type.
#[derive(Clone, Debug, PartialEq)]
enum Value {
    Typed(Type),
    /// By its number, from 0. It may get its type at any time.
    Parameter(usize),
    /// NULL or a quoted literal, which takes the type of what it meets.
    Literal,
    Row(Vec<Value>),
    /// It has a type, but none that a parameter could take.
    Other,
}

impl From<Option<Type>> for Value {
    fn from(known: Option<Type>) -> Self {
        known.map_or(Self::Other, Self::Typed)
    }
}

/// With their own names.
type Columns = Vec<(String, Value)>;

#[derive(Default)]
struct Typer {
    types: Vec<Option<Type>>,
    /// Tables, functions and CTEs, by their [`key`].
    relations: HashMap<String, Columns>,
    /// By the own names of a relation and its column. A subquery's names are used again only once it has ended.
    columns: HashMap<(String, String), Value>,
    /// The parameters that are text only because they met nothing but other parameters.
    unplaced: HashSet<usize>,
    /// One of those that later meets another type. In `$1 < $2 and block > $1` numbers would be compared as text.
    conflict: Option<usize>,
}

impl Typer {
    /// A result that is still without a type is text.
    fn subquery(&mut self, query: &Query) -> Columns {
        let results = self.query(query, None);
        self.settled(results)
    }

    fn settled(&mut self, results: Columns) -> Columns {
        let settle = |(name, value): (String, Value)| {
            self.want(&value, &Type::Text);
            (name, if value == Value::Literal { Value::Typed(Type::Text) } else { self.type_of(&value).into() })
        };
        results.into_iter().map(settle).collect()
    }

    /// `cte` is the key of the CTE that it defines, which its later branches may read.
    fn query(&mut self, query: &Query, cte: Option<&str>) -> Columns {
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            let name = key(&cte.alias.name, false);
            let is_recursive = query.with.as_ref().is_some_and(|with| with.recursive);
            let results = self.query(&cte.query, is_recursive.then_some(&name));
            let results = self.settled(results);
            self.relations.insert(name, results);
        }
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => &keys[..],
            _ => &[],
        };
        let results = match &*query.body {
            SetExpr::Select(select) => self.select(select, order),
            body => self.set(body, cte),
        };
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
            let counts = offset.iter().map(|offset| &offset.value).chain(limit);
            counts.for_each(|count| self.expect(count, &Type::Bigint));
        }
        results
    }

    fn set(&mut self, body: &SetExpr, cte: Option<&str>) -> Columns {
        match body {
            SetExpr::Select(select) => self.select(select, &[]),
            SetExpr::Query(query) => self.query(query, None),
            SetExpr::SetOperation { left, right, .. } => {
                let mut left = self.set(left, None);
                if let Some(cte) = cte {
                    let first = left.iter().map(|(name, value)| (name.clone(), self.type_of(value).into()));
                    self.relations.insert(cte.into(), first.collect());
                }
                for ((_, one), (_, other)) in left.iter_mut().zip(self.set(right, None)) {
                    *one = self.unify(&[one.clone(), other]);
                }
                left
            }
            SetExpr::Values(values) => {
                let rows: Vec<_> = values.rows.iter().map(|row| self.each(row.iter())).collect();
                let cells = |nth: usize| Vec::from_iter(rows.iter().filter_map(|row| row.get(nth).cloned()));
                let width = rows.first().map_or(0, Vec::len);
                (0..width).map(|nth| (format!("column{}", nth + 1), self.unify(&cells(nth)))).collect()
            }
            _ => Vec::new(),
        }
    }

    fn select(&mut self, select: &Select, order: &[OrderByExpr]) -> Columns {
        select.from.iter().for_each(|from| self.joins(from));
        let result = |item: &SelectItem| match item {
            SelectItem::ExprWithAlias { expr, alias } => (alias.value.clone(), self.expr(expr)),
            SelectItem::UnnamedExpr(column @ Expr::CompoundIdentifier(path)) if let Some(name) = path.last() => {
                (name.value.clone(), self.expr(column))
            }
            _ => (String::new(), Value::Other),
        };
        let results: Columns = select.projection.iter().map(result).collect();
        select.selection.iter().for_each(|condition| self.expect(condition, &Type::Boolean));
        self.declare("", results.clone());
        select.having.iter().for_each(|condition| self.expect(condition, &Type::Boolean));
        self.each(order.iter().map(|key| &key.expr));
        if let GroupByExpr::Expressions(keys, _) = &select.group_by {
            self.each(keys);
        }
        if let Some(Distinct::On(keys)) = &select.distinct {
            self.each(keys);
        }
        for NamedWindowDefinition(_, window) in &select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = window {
                self.window(window);
            }
        }
        results
    }

    fn joins(&mut self, from: &TableWithJoins) {
        use JoinOperator::*;
        self.relation(&from.relation);
        for join in &from.joins {
            self.relation(&join.relation);
            if let Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) =
                &join.join_operator
                && let JoinConstraint::On(condition) = on
            {
                self.expect(condition, &Type::Boolean);
            }
        }
    }

    fn relation(&mut self, relation: &TableFactor) {
        let (mut columns, alias) = match relation {
            TableFactor::Table { name, alias, args: None, .. } => {
                (self.relations.get(&key(name, false)).cloned().unwrap_or_default(), alias)
            }
            TableFactor::Table { name, alias, args: Some(ast::TableFunctionArgs { args, .. }), .. }
            | TableFactor::Function { name, alias, args, .. } => {
                let args = self.each(calls::plain(args));
                let columns = self.relations.get(&key(name, true)).cloned();
                (columns.unwrap_or_else(|| vec![(String::new(), self.call(&name.to_string(), &args))]), alias)
            }
            TableFactor::UNNEST { alias, array_exprs, .. } => {
                let lists = self.each(array_exprs);
                (vec![(String::new(), self.call("unnest", &lists))], alias)
            }
            TableFactor::Derived { subquery, alias, .. } => (self.subquery(subquery), alias),
            TableFactor::NestedJoin { table_with_joins, .. } => return self.joins(table_with_joins),
            _ => return,
        };
        let Some(alias) = alias else { return };
        columns.iter_mut().zip(&alias.columns).for_each(|((name, _), given)| name.clone_from(&given.name.value));
        self.declare(&alias.name.value, columns);
    }

    fn declare(&mut self, relation: &str, columns: Columns) {
        self.columns.extend(columns.into_iter().map(|(name, value)| ((relation.into(), name), value)));
    }
}

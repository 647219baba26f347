//! Queries: their `WITH`, their set operations, and the clauses that follow those.

use super::names::{normalized, table_alias};
use super::{Binder, Outputs, Result, from::rename, path_of, scope::Scope, select::Item};
use crate::error::invalid;
use crate::parse::walk::{Node, Step::*, Tree};
use datafusion::sql::sqlparser::ast::{
    self, Expr, Ident, LimitClause, OrderByKind, Query, SetExpr, SetOperator, TableAlias, TableFactor, Value, With,
};

pub(super) struct Cte {
    written: TableAlias,
    own: Ident,
    depth: usize,
    /// Not known until its query is bound, or the first rows of a recursive one.
    outputs: Option<Outputs>,
    /// If it names an outer row: its query as written, and how many scopes that sees.
    correlated: Option<(Box<Query>, usize)>,
    is_named: bool,
}

impl Cte {
    fn learn(&mut self, mut outputs: Outputs) -> Result<()> {
        rename(outputs.columns.iter_mut().map(|column| &mut column.name), &self.written)?;
        self.outputs = Some(outputs);
        Ok(())
    }
}

impl Binder<'_> {
    /// If `query` defines a CTE under `RECURSIVE`, `recursive` is the place of that among those in sight.
    pub(super) fn query(&mut self, query: &mut Query, recursive: Option<usize>) -> Result<Outputs> {
        merge_clauses(query);
        let in_sight = self.ctes.len();
        query.with.iter_mut().try_for_each(|with| self.with(with))?;
        let order = match query.order_by.as_mut().map(|order| &mut order.kind) {
            Some(OrderByKind::Expressions(keys)) => &mut keys[..],
            _ => &mut [],
        };
        let outputs = match &mut *query.body {
            SetExpr::Select(select) => self.select(select, order)?,
            body => {
                let outputs = self.set(body, recursive)?;
                let results: Vec<_> = outputs.columns.iter().cloned().map(Item::of_set).collect();
                order.iter_mut().try_for_each(|key| self.set_key(&mut key.expr, &results))?;
                outputs
            }
        };
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause {
            let mut counts = limit.iter_mut().chain(offset.iter_mut().map(|offset| &mut offset.value));
            self.within(&mut Scope::default(), |binder| counts.try_for_each(|count| binder.exprs(count, &[])))?;
        }
        self.ctes.truncate(in_sight);
        Ok(outputs)
    }

    /// The results hide any outer column.
    fn set_key(&mut self, key: &mut Expr, results: &[Item]) -> Result<()> {
        let outer = std::mem::take(&mut self.scopes);
        self.sort_key(key, results)?;
        self.scopes = outer;
        Ok(())
    }

    fn set(&mut self, body: &mut SetExpr, recursive: Option<usize>) -> Result<Outputs> {
        match body {
            SetExpr::Select(select) => self.select(select, &mut []),
            SetExpr::Query(query) => self.query(query, None),
            SetExpr::SetOperation { left, op, right, .. } => {
                let outputs = self.set(left, None)?;
                if let (Some(nth), SetOperator::Union) = (recursive, op) {
                    self.ctes[nth].learn(Outputs { are_unique: false, ..outputs.clone() })?;
                }
                self.set(right, None).map(|_| outputs)
            }
            SetExpr::Values(values) => {
                let mut has_subquery = false;
                for cell in values.rows.iter_mut().flat_map(|row| row.iter_mut()) {
                    cell.walk(|step| has_subquery |= matches!(step, Enter(Node::Query(_))));
                }
                if has_subquery {
                    return invalid!(Unsupported: "a subquery in VALUES is not supported: use SELECT and UNION ALL");
                }
                let mut cells = values.rows.iter_mut().flat_map(|row| row.iter_mut());
                self.within(&mut Scope::default(), |binder| cells.try_for_each(|cell| binder.exprs(cell, &[])))?;
                let width = values.rows.first().map_or(0, |row| row.len());
                Ok(Outputs::given((1..=width).map(|nth| format!("column{nth}"))))
            }
            other => invalid!(Unsupported: "{other:.100} is not supported"),
        }
    }

    /// Under `RECURSIVE` each CTE sees all the others, and otherwise only the earlier ones.
    fn with(&mut self, with: &mut With) -> Result<()> {
        let names = names_of(&with.cte_tables);
        if let Some((_, name)) = names.iter().enumerate().find(|(nth, name)| names[..*nth].contains(name)) {
            return invalid!(Statement: "WITH defines {name} twice");
        }
        let first = self.ctes.len();
        if with.recursive {
            with.cte_tables = in_order_of_use(std::mem::take(&mut with.cte_tables));
            with.cte_tables.iter_mut().for_each(|cte| self.declare(cte));
        }
        for (cte, nth) in with.cte_tables.iter_mut().zip(first..) {
            let written = (!with.recursive && !self.scopes.is_empty()).then(|| cte.query.clone());
            let outputs = self.query(&mut cte.query, with.recursive.then_some(nth))?;
            if !with.recursive {
                self.declare(cte);
            }
            let written = written.filter(|_| self.names_outer_row(&mut cte.query));
            self.ctes[nth].correlated = written.map(|query| (query, self.scopes.len()));
            self.ctes[nth].learn(outputs)?;
        }
        Ok(())
    }

    fn declare(&mut self, cte: &mut ast::Cte) {
        let own = self.own_name(&normalized(&cte.alias.name));
        let written = std::mem::replace(&mut cte.alias, table_alias(own.clone(), []));
        self.ctes.push(Cte { written, own, depth: self.level.depth, outputs: None, correlated: None, is_named: false });
    }

    /// Whether a bound query has a column of a relation that is in sight here.
    fn names_outer_row(&self, query: &mut Query) -> bool {
        let mut is_correlated = false;
        query.each_expr(|expr| {
            if let Expr::CompoundIdentifier(path) = expr {
                is_correlated |= self.scopes.iter().any(|scope| scope.has_source(&path[0]));
            }
        });
        is_correlated
    }

    /// Binds a CTE's query anew for each mention but the first, if it names an outer row. Each mention has its own
    /// conditions on that row, so their columns need names of their own.
    pub(super) fn copy_of_cte(&mut self, path: &[String]) -> Result<Option<(Box<Query>, Outputs)>> {
        let Some(nth) = self.place_of_cte(path) else { return Ok(None) };
        let is_first = !std::mem::replace(&mut self.ctes[nth].is_named, true);
        let Some((mut query, scopes)) = self.ctes[nth].correlated.clone().filter(|_| !is_first) else {
            return Ok(None);
        };
        let (later, inner) = (self.ctes.split_off(nth), self.scopes.split_off(scopes));
        let mut outputs = self.query(&mut query, None)?;
        rename(outputs.columns.iter_mut().map(|column| &mut column.name), &later[0].written)?;
        self.ctes.extend(later);
        self.scopes.extend(inner);
        Ok(Some((query, outputs)))
    }

    fn place_of_cte(&self, path: &[String]) -> Option<usize> {
        self.ctes.iter().rposition(|cte| path == [normalized(&cte.written.name)])
    }

    /// The own name and the columns of the CTE that `path` means, if it means one.
    pub(super) fn cte(&mut self, path: &[String]) -> Result<Option<(Ident, Outputs)>> {
        let Some(cte) = self.place_of_cte(path).map(|nth| &mut self.ctes[nth]) else { return Ok(None) };
        let Some(outputs) = &mut cte.outputs else {
            return invalid!("{} is recursive, so only the last part of its own UNION can name it", path[0]);
        };
        let are_unique = cte.depth == self.level.depth && std::mem::take(&mut outputs.are_unique);
        Ok(Some((cte.own.clone(), Outputs { are_unique, columns: outputs.columns.clone() })))
    }
}

fn names_of(ctes: &[ast::Cte]) -> Vec<String> {
    ctes.iter().map(|cte| normalized(&cte.alias.name)).collect()
}

/// Puts each CTE after the others that it names, as far as they do not name each other.
fn in_order_of_use(mut ctes: Vec<ast::Cte>) -> Vec<ast::Cte> {
    fn place(nth: usize, needs: &mut [Option<Vec<usize>>], order: &mut Vec<usize>) {
        if let Some(needed) = needs[nth].take() {
            needed.into_iter().for_each(|other| place(other, needs, order));
            order.push(nth);
        }
    }
    let names = names_of(&ctes);
    let needed_by = |cte: &mut ast::Cte| {
        let tables = outer_tables(&mut cte.query);
        Some(tables.iter().filter_map(|table| names.iter().position(|name| name == table)).collect())
    };
    let (mut needs, mut order) = (ctes.iter_mut().map(needed_by).collect::<Vec<_>>(), Vec::new());
    (0..ctes.len()).for_each(|nth| place(nth, &mut needs, &mut order));
    let mut ctes: Vec<_> = ctes.into_iter().map(Some).collect();
    order.into_iter().filter_map(|nth| ctes[nth].take()).collect()
}

/// The bare names of tables in `query` that none of its own CTEs hides.
fn outer_tables(query: &mut Query) -> Vec<String> {
    let (mut tables, mut hidden) = (Vec::new(), Vec::new());
    // For each open query, how many names were hidden before it, and those of its CTEs that are not yet in sight.
    let mut open: Vec<(usize, Vec<String>)> = Vec::new();
    query.walk(|step| match step {
        Enter(Node::Query(query)) => {
            let (before, mut later) = (hidden.len(), Vec::new());
            if let Some(with) = &query.with {
                let names = names_of(&with.cte_tables).into_iter().rev();
                if with.recursive { hidden.extend(names) } else { later.extend(names) }
            }
            open.push((before, later));
        }
        Leave(Node::Query(_)) => {
            hidden.truncate(open.pop().map_or(0, |(before, _)| before));
            // A query's CTEs are the first queries within it.
            hidden.extend(open.last_mut().and_then(|(_, later)| later.pop()));
        }
        Enter(Node::Relation(TableFactor::Table { name, args: None, .. })) => {
            if let [table] = &path_of(name)[..]
                && !hidden.contains(table)
            {
                tables.push(table.clone());
            }
        }
        _ => {}
    });
    tables
}

/// Clauses after a query in brackets are that query's own. One that it has already makes a subquery of it.
fn merge_clauses(query: &mut Query) {
    fn merge<T>(outer: &mut Option<T>, inner: &mut Option<T>) {
        *outer = outer.take().or(inner.take());
    }
    fetch_as_limit(query);
    let SetExpr::Query(inner) = &mut *query.body else { return };
    merge_clauses(inner);
    let has = |query: &Query| {
        let (limit, offset) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => (limit.is_some(), offset.is_some()),
            _ => (false, false),
        };
        [query.with.is_some(), query.order_by.is_some(), limit, offset, query.fetch.is_some()]
    };
    let inner_has = has(inner);
    if has(query).into_iter().zip(inner_has).any(|(outer, inner)| outer && inner) {
        return;
    }
    let SetExpr::Query(mut inner) = std::mem::replace(&mut *query.body, SetExpr::Values(no_values())) else { return };
    if let (
        Some(LimitClause::LimitOffset { limit, offset, .. }),
        Some(LimitClause::LimitOffset { limit: inner_limit, offset: inner_offset, .. }),
    ) = (&mut query.limit_clause, &mut inner.limit_clause)
    {
        merge(limit, inner_limit);
        merge(offset, inner_offset);
    }
    merge(&mut query.limit_clause, &mut inner.limit_clause);
    merge(&mut query.with, &mut inner.with);
    merge(&mut query.order_by, &mut inner.order_by);
    merge(&mut query.fetch, &mut inner.fetch);
    query.body = inner.body;
}

fn no_values() -> ast::Values {
    ast::Values { explicit_row: false, value_keyword: false, rows: Vec::new() }
}

/// DataFusion has no `FETCH FIRST`.
fn fetch_as_limit(query: &mut Query) {
    if let Some(fetch) = &query.fetch {
        let none = LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
        if let LimitClause::LimitOffset { limit: limit @ None, .. } = query.limit_clause.get_or_insert(none) {
            *limit = Some(fetch.quantity.clone().unwrap_or_else(|| Expr::value(Value::Number("1".into(), false))));
            query.fetch = None;
        }
    }
}

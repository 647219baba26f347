//! What names mean in one `SELECT`, or in one join's condition.

use super::Result;
use super::names::{call, normalized};
use crate::parse::size::check_columns;
use crate::{CATALOG, Mistake, QueryError, SCHEMA, error::invalid};
use datafusion::sql::sqlparser::ast::{Expr, Ident, NamedWindowDefinition, NamedWindowExpr, WindowSpec};

#[derive(Clone)]
pub(super) struct Column {
    pub name: String,
    /// The own names of a relation and of its column. A full join's shared column is the first of several that is not
    /// NULL.
    pub sources: Vec<[Ident; 2]>,
}

impl Column {
    pub fn value(&self) -> Expr {
        let mut values: Vec<_> = self.sources.iter().map(|path| Expr::CompoundIdentifier(path.to_vec())).collect();
        if values.len() == 1 { values.remove(0) } else { call("coalesce", values) }
    }
}

pub(super) struct Relation {
    /// An alias, or a table's name after those of its catalogue and schema.
    path: Vec<String>,
    columns: Vec<Column>,
}

#[derive(Default)]
pub(super) struct Scope {
    relations: Vec<Relation>,
    /// What `*` stands for, and what a bare name may mean.
    pub columns: Vec<Column>,
    /// As they are written.
    pub windows: Vec<NamedWindowDefinition>,
}

impl Scope {
    /// With no `path`, only bare names reach the columns.
    pub fn of(path: Vec<String>, columns: Vec<Column>) -> Self {
        let relations = if path.is_empty() { Vec::new() } else { vec![Relation { path, columns: columns.clone() }] };
        Self { relations, columns, windows: Vec::new() }
    }

    pub fn add(&mut self, other: Self) -> Result<()> {
        let is_same = |one: &[String], other: &[String]| one.ends_with(other) || other.ends_with(one);
        if let Some(twin) =
            other.relations.iter().find(|new| self.relations.iter().any(|it| is_same(&it.path, &new.path)))
        {
            return invalid!(Statement: "{} is in FROM twice: give one an alias", twin.path[twin.path.len() - 1]);
        }
        self.relations.extend(other.relations);
        self.columns.extend(other.columns);
        check_columns(self.columns.len())
    }

    /// Has `other` added for the time of `work`.
    pub fn with<T>(&mut self, other: &mut Self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let (relations, columns) = (self.relations.len(), self.columns.len());
        self.relations.append(&mut other.relations);
        self.columns.append(&mut other.columns);
        let done = work(self);
        (other.relations, other.columns) = (self.relations.split_off(relations), self.columns.split_off(columns));
        done
    }

    pub fn window(&self, name: &Ident) -> Result<WindowSpec> {
        match self.windows.iter().find(|window| normalized(&window.0) == normalized(name)) {
            Some(NamedWindowDefinition(_, NamedWindowExpr::WindowSpec(window))) => Ok(window.clone()),
            _ => invalid!(Statement: "there is no window {}", normalized(name)),
        }
    }

    /// Whether one of its relations has this own name.
    pub fn has_source(&self, own: &Ident) -> bool {
        let columns = self.relations.iter().flat_map(|relation| &relation.columns).chain(&self.columns);
        columns.flat_map(|column| &column.sources).any(|[relation, _]| relation == own)
    }

    fn relation(&self, path: &[String]) -> Option<&[Column]> {
        self.relations.iter().find(|relation| relation.path.ends_with(path)).map(|relation| &relation.columns[..])
    }
}

/// A table's path, with the parts that may be left out.
pub(super) fn full_path(path: Vec<String>) -> Vec<String> {
    [CATALOG, SCHEMA].into_iter().take(3usize.saturating_sub(path.len())).map(String::from).chain(path).collect()
}

/// The place of the one column of this name.
pub(super) fn position(columns: &[Column], name: &str) -> Result<Option<usize>> {
    let mut places = (0..columns.len()).filter(|&nth| columns[nth].name == name);
    match (places.next(), places.next()) {
        (_, Some(_)) => {
            invalid!(AmbiguousColumn: "{name} is ambiguous: name its table, or give each such result an alias")
        }
        (place, None) => Ok(place),
    }
}

/// The columns of the nearest relation of this name, and whether that is in the innermost scope.
pub(super) fn relation<'a>(scopes: &'a [Scope], path: &[String]) -> Result<(&'a [Column], bool)> {
    match scopes.iter().rev().enumerate().find_map(|(nth, scope)| Some((scope.relation(path)?, nth == 0))) {
        Some(found) => Ok(found),
        None => invalid!(UnknownTable: "no table in FROM can be named {} here", path.join(".")),
    }
}

/// The column that `path` means, and whether it is in the innermost scope.
pub(super) fn find(scopes: &[Scope], path: &[String]) -> Result<Option<(Column, bool)>> {
    let Some((name, table)) = path.split_last() else { return Ok(None) };
    let lists = match table {
        [] => scopes.iter().rev().enumerate().map(|(nth, scope)| (&scope.columns[..], nth == 0)).collect(),
        _ => vec![relation(scopes, table)?],
    };
    for (columns, is_innermost) in lists {
        if let Some(nth) = position(columns, name)? {
            return Ok(Some((columns[nth].clone(), is_innermost)));
        }
    }
    Ok(None)
}

pub(super) fn unknown(scopes: &[Scope], path: &[String]) -> QueryError {
    let columns = match &path[..path.len() - 1] {
        [] => scopes.last().map(|scope| &scope.columns[..]),
        table => relation(scopes, table).ok().map(|(columns, _)| columns),
    };
    let known: Vec<_> = columns.into_iter().flatten().map(|column| &*column.name).collect();
    let hint = if known.is_empty() { String::new() } else { format!(": there are {}", known.join(", ")) };
    Mistake::UnknownColumn.of(format_args!("there is no column {}{hint:.1000}", path.join(".")))
}

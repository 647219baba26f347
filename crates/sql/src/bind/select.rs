//! One `SELECT`, and its results.

use super::implied::{self, UNNAMED};
use super::names::{name_of, normalized, shown};
use super::scope::{self, Column, Scope};
use super::{Binder, Output, Outputs, Result, column_path, path_of};
use crate::error::invalid;
use crate::parse::size::check_columns;
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, NamedWindowDefinition, NamedWindowExpr, OrderByExpr, Select, SelectItem,
    SelectItemQualifiedWildcardKind::ObjectName,
};

/// A bound result.
pub(super) struct Item {
    pub output: Output,
    pub value: Expr,
    /// Otherwise it is a column that keeps its own name.
    has_alias: bool,
}

impl Item {
    /// A result of a set operation or of `VALUES`, as its `ORDER BY` sees it.
    pub fn of_set(output: Output) -> Self {
        Self { value: Expr::Identifier(output.own.clone()), output, has_alias: false }
    }

    /// How a key names it.
    pub fn reference(&self) -> Expr {
        if self.has_alias { Expr::Identifier(self.output.own.clone()) } else { self.value.clone() }
    }
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &mut Select, order: &mut [OrderByExpr]) -> Result<Outputs> {
        let mut scope = Scope::default();
        for from in &mut select.from {
            let joined = self.joins(from, &mut scope)?;
            scope.add(joined)?;
        }
        scope.windows = select.named_window.clone();
        let results = self.within(&mut scope, |binder| binder.clauses(select, order))?;
        let columns = results.iter().map(|item| item.output.clone()).collect();
        let written = |item: Item| match item.has_alias {
            true => SelectItem::ExprWithAlias { expr: item.value, alias: item.output.own },
            false => SelectItem::UnnamedExpr(item.value),
        };
        select.projection = results.into_iter().map(written).collect();
        Ok(Outputs { columns, are_unique: true })
    }

    fn clauses(&mut self, select: &mut Select, order: &mut [OrderByExpr]) -> Result<Vec<Item>> {
        let mut results = Vec::new();
        for item in std::mem::take(&mut select.projection) {
            if select.from.is_empty() && matches!(item, SelectItem::Wildcard(_)) {
                return invalid!(Statement: "SELECT * needs a FROM");
            }
            self.add_results(item, &mut results)?;
            check_columns(results.len())?;
        }
        select.selection.iter_mut().try_for_each(|condition| self.exprs(condition, &[]))?;
        for NamedWindowDefinition(_, window) in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = window {
                self.exprs(window, &[])?;
            }
        }
        if let GroupByExpr::Expressions(groupings, _) = &mut select.group_by {
            self.groupings(groupings, &results)?;
        }
        select.having.iter_mut().try_for_each(|condition| self.exprs(condition, &results))?;
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().try_for_each(|key| self.sort_key(key, &results))?;
        }
        order.iter_mut().try_for_each(|key| self.sort_key(&mut key.expr, &results))?;
        Ok(results)
    }

    fn add_results(&mut self, item: SelectItem, results: &mut Vec<Item>) -> Result<()> {
        let (name, heading, mut value) = match item {
            SelectItem::UnnamedExpr(value) => {
                (implied::name(&value), name_of(&value).unwrap_or_else(|| UNNAMED.into()), value)
            }
            SelectItem::ExprWithAlias { expr, alias } => (normalized(&alias), normalized(&alias), expr),
            star => {
                let (columns, is_innermost) = match &star {
                    SelectItem::QualifiedWildcard(ObjectName(table), _) => {
                        scope::relation(&self.scopes, &path_of(table))?
                    }
                    _ => (self.scopes.last().map_or(&[][..], |scope| &scope.columns), true),
                };
                return Vec::from(columns).into_iter().try_for_each(|column| {
                    let is_unnamed = self.unnamed.contains(&(column.sources[0][1].clone(), column.name.clone()));
                    let heading = if is_unnamed { UNNAMED.into() } else { column.name.clone() };
                    self.add_column(column, &heading, is_innermost, results)
                });
            }
        };
        if let Some(path) = column_path(&value)
            && let Some((column, is_innermost)) = scope::find(&self.scopes, &path)?
        {
            return self.add_column(Column { name, ..column }, &heading, is_innermost, results);
        }
        self.exprs(&mut value, &[])?;
        results.push(Item { output: self.output(name, &heading), value, has_alias: true });
        Ok(())
    }

    fn add_column(&mut self, column: Column, heading: &str, is_innermost: bool, results: &mut Vec<Item>) -> Result<()> {
        let kept = match &column.sources[..] {
            [[_, own]] if is_innermost && shown(&own.value) == heading => {
                Some(own.clone()).filter(|own| results.iter().all(|item| item.output.own != *own))
            }
            _ => None,
        };
        let (value, has_alias) = (self.value_of(&column)?, kept.is_none());
        let output = match kept {
            Some(own) => Output { name: column.name, own },
            None => self.output(column.name, heading),
        };
        results.push(Item { output, value, has_alias });
        Ok(())
    }

    /// A client sees `heading`.
    fn output(&mut self, name: String, heading: &str) -> Output {
        let own = self.own_name(heading);
        if name != heading {
            self.unnamed.insert((own.clone(), name.clone()));
        }
        Output { name, own }
    }
}

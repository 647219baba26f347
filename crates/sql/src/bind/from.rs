//! Relations, and their joins.

use super::names::{normalized, table_alias};
use super::scope::{Column, Scope, full_path, position};
use super::{Binder, Outputs, Result, path_of, using};
use crate::error::invalid;
use datafusion::catalog::TableFunctionArgs;
use datafusion::logical_expr::{JoinType, placeholder};
use datafusion::sql::sqlparser::ast::{
    self, FunctionArg, FunctionArgExpr, Ident, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor,
    TableWithJoins,
};

/// These give single values, in a column that is named as the relation is.
const LISTS: [&str; 2] = ["generate_series", "unnest"];

impl Binder<'_> {
    /// `before` is what a lateral subquery sees of its own `FROM`.
    pub(super) fn joins(&mut self, from: &mut TableWithJoins, before: &mut Scope) -> Result<Scope> {
        let mut joined = self.relation(&mut from.relation, before)?;
        for join in &mut from.joins {
            let right = before.with(&mut joined, |before| self.relation(&mut join.relation, before))?;
            self.join(&mut joined, right, &mut join.join_operator)?;
        }
        Ok(joined)
    }

    fn join(&mut self, left: &mut Scope, mut right: Scope, operator: &mut JoinOperator) -> Result<()> {
        use JoinOperator::*;
        let (kind, constraint) = match operator {
            Join(constraint) | Inner(constraint) => (JoinType::Inner, constraint),
            Left(constraint) | LeftOuter(constraint) => (JoinType::Left, constraint),
            Right(constraint) | RightOuter(constraint) => (JoinType::Right, constraint),
            FullOuter(constraint) => (JoinType::Full, constraint),
            _ => return left.add(right),
        };
        let names: Vec<String> = match constraint {
            JoinConstraint::None => return invalid!("a join needs ON or USING, unless it is a CROSS JOIN"),
            JoinConstraint::On(condition) => {
                left.add(right)?;
                return self.within(left, |binder| binder.exprs(condition, &[]));
            }
            JoinConstraint::Using(names) => names.iter().map(|name| path_of(name).join(".")).collect(),
            JoinConstraint::Natural => {
                let names = left.columns.iter().map(|column| column.name.clone());
                names.filter(|name| right.columns.iter().any(|column| column.name == *name)).collect()
            }
        };
        let (mut shared, mut keys) = (Vec::new(), Vec::new());
        for name in names {
            let take = |side: &mut Scope, which| match position(&side.columns, &name)? {
                Some(nth) => Result::Ok(side.columns.remove(nth)),
                None => invalid!(UnknownColumn: "the {which} side of this join has no column {name} to share"),
            };
            let (one, other) = (take(left, "left")?, take(&mut right, "right")?);
            keys.push((self.value_of(&one)?, self.value_of(&other)?));
            shared.push(match kind {
                JoinType::Full => Column { name, sources: [one.sources, other.sources].concat() },
                JoinType::Right => other,
                _ => one,
            });
        }
        *constraint = JoinConstraint::On(using::condition(&keys));
        left.columns.splice(..0, shared);
        left.add(right)
    }

    fn relation(&mut self, relation: &mut TableFactor, before: &mut Scope) -> Result<Scope> {
        if let TableFactor::Table { name, alias, args: None, .. } = relation
            && let Some((subquery, outputs)) = self.copy_of_cte(&path_of(name))?
        {
            let scope = self.aliased(path_of(name), outputs, alias)?;
            *relation = TableFactor::Derived { lateral: false, subquery, alias: alias.take(), sample: None };
            return Ok(scope);
        }
        let (path, outputs, alias) = match relation {
            TableFactor::Table { name, alias, args: None, .. } => {
                let path = path_of(name);
                match (self.cte(&path)?, self.tables.get(&path)) {
                    (Some((own, outputs)), _) => {
                        *name = own.into();
                        (path, outputs, alias)
                    }
                    (None, Some(columns)) => (full_path(path), Outputs::given(columns.clone()), alias),
                    (None, None) => return invalid!(UnknownTable: "table '{}' not found", full_path(path).join(".")),
                }
            }
            TableFactor::Table { name, alias, args: Some(ast::TableFunctionArgs { args, .. }), .. }
            | TableFactor::Function { name, alias, args, .. } => {
                for arg in &mut *args {
                    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(arg)) = arg {
                        self.within(before, |binder| binder.exprs(arg, &[]))?;
                    }
                }
                let function = path_of(name).pop().unwrap_or_default();
                *name = ObjectName::from(Ident::new(&function));
                if LISTS.contains(&&*function) {
                    return self.list(&function, alias);
                }
                (vec![function.clone()], self.function(&function, args.len())?, alias)
            }
            TableFactor::UNNEST { alias, array_exprs, .. } => {
                self.within(before, |binder| array_exprs.iter_mut().try_for_each(|list| binder.exprs(list, &[])))?;
                return self.list("unnest", alias);
            }
            TableFactor::Derived { lateral: false, subquery, alias, .. } => {
                (Vec::new(), self.query(subquery, None)?, alias)
            }
            TableFactor::Derived { lateral: true, subquery, alias, .. } => {
                (Vec::new(), self.within(before, |binder| binder.subquery(subquery))?, alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let mut joined = self.joins(table_with_joins, before)?;
                let Some(alias) = alias.take() else { return Ok(joined) };
                rename(joined.columns.iter_mut().map(|column| &mut column.name), &alias)?;
                return Ok(Scope::of(vec![normalized(&alias.name)], joined.columns));
            }
            other => return invalid!(Unsupported: "{other:.100} is not supported"),
        };
        self.aliased(path, outputs, alias)
    }

    /// The columns of a function of the holdings index, which it tells for so many parameters.
    fn function(&self, name: &str, count: usize) -> Result<Outputs> {
        let Some(function) = self.state.table_functions().get(name) else {
            return invalid!(Statement: "table function '{name}' not found");
        };
        let args = vec![placeholder("$1"); count.max(1)];
        let rows = function.function().call_with_args(TableFunctionArgs::new(&args, self.state))?;
        Ok(Outputs::given(rows.schema().fields().iter().map(|field| field.name().clone())))
    }

    fn list(&mut self, function: &str, alias: &mut Option<TableAlias>) -> Result<Scope> {
        let written = alias.take().unwrap_or_else(|| table_alias(Ident::new(function), []));
        let mut name = normalized(&written.name);
        let own = [self.own_name(&name), self.own_name(&name)];
        rename([&mut name].into_iter(), &written)?;
        *alias = Some(table_alias(own[0].clone(), [own[1].clone()]));
        Ok(Scope::of(vec![normalized(&written.name)], vec![Column { name, sources: vec![own] }]))
    }

    /// Puts an alias of the relation's own in place of the written one.
    fn aliased(&mut self, mut path: Vec<String>, outputs: Outputs, alias: &mut Option<TableAlias>) -> Result<Scope> {
        let Outputs { mut columns, are_unique } = outputs;
        if let Some(written) = alias {
            rename(columns.iter_mut().map(|column| &mut column.name), written)?;
            path = vec![normalized(&written.name)];
        }
        let (own, mut has_new_names) = (self.own_name(path.last().map_or("subquery", |name| name)), false);
        if self.level.depth > 0 {
            for column in &mut columns {
                if !self.level.columns.insert(column.own.value.clone()) && !are_unique {
                    (column.own, has_new_names) = (self.own_name(&column.name), true);
                }
            }
        }
        *alias = Some(table_alias(own.clone(), columns.iter().filter(|_| has_new_names).map(|it| it.own.clone())));
        let counted = |output: super::Output| {
            let column = Column { name: output.name, sources: vec![[own.clone(), output.own]] };
            self.count(&column).map(|()| column)
        };
        Ok(Scope::of(path, columns.into_iter().map(counted).collect::<Result<_>>()?))
    }
}

/// Gives the first columns the names that follow an alias.
pub(super) fn rename<'a>(names: impl ExactSizeIterator<Item = &'a mut String>, alias: &TableAlias) -> Result<()> {
    if alias.columns.len() > names.len() {
        let (table, named) = (normalized(&alias.name), alias.columns.len());
        return invalid!(Statement: "{table} has {} columns, and names for {named}", names.len());
    }
    names.zip(&alias.columns).for_each(|(name, written)| *name = normalized(&written.name));
    Ok(())
}

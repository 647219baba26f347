//! Gives the shared column of `JOIN ... USING` its standard meaning.
//!
//! DataFusion keeps both sides' columns and picks one for the bare name, without regard to which side an outer join
//! fills with NULL, and in `WHERE` it calls the name ambiguous. So the name is replaced with what it stands for.

use super::names::{arguments, call, name_columns, name_of, normalized, shown};
use super::walk::Tree;
use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, Ident, Join, JoinConstraint, JoinOperator, OrderBy, OrderByKind,
    ReplaceSelectElement, ReplaceSelectItem, Select, SelectItem, SetExpr, Spanned, TableAlias, TableFactor,
    TableWithJoins,
};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Inner,
    Left,
    Right,
    Full,
}

/// What each shared column of one `SELECT` stands for.
#[derive(Default)]
struct Shared {
    meanings: BTreeMap<String, Expr>,
    has_outer_join: bool,
    /// A right or full join has made the leftmost column of a name unfit to stand for it.
    has_null_left: bool,
    /// `*` would list a shared column twice, or take it from a side that is not known.
    star_is_unsafe: bool,
}

pub(super) fn resolve(body: &mut SetExpr, order: Option<&mut OrderBy>) -> Result<(), QueryError> {
    match body {
        SetExpr::Select(select) => resolve_select(select, order),
        SetExpr::SetOperation { left, right, .. } => resolve(left, None).and_then(|()| resolve(right, None)),
        _ => Ok(()),
    }
}

fn resolve_select(select: &mut Select, order: Option<&mut OrderBy>) -> Result<(), QueryError> {
    let mut shared = Shared::default();
    select.from.iter_mut().try_for_each(|from| shared.learn(from))?;
    if shared.meanings.is_empty() {
        return Ok(());
    }
    // Results are named after what was written.
    name_columns(&mut select.projection);
    let is_alias = |name: &Ident| {
        let is_named = |alias| shown(&normalized(alias)) == normalized(name);
        select.projection.iter().any(|item| matches!(item, SelectItem::ExprWithAlias { alias, .. } if is_named(alias)))
    };
    let is_column = |name: &Ident| {
        select.projection.iter().any(|item| match item {
            SelectItem::UnnamedExpr(column) => name_of(column) == Some(normalized(name)),
            other => matches!(other, SelectItem::Wildcard(_)),
        })
    };
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order {
        keys.iter_mut()
            .filter(|key| !matches!(&key.expr, Expr::Identifier(name) if is_alias(name) || is_column(name)))
            .for_each(|key| shared.replace_in(&mut key.expr));
    }
    let mut distinct = select.distinct.take();
    if let Some(Distinct::On(keys)) = &mut distinct {
        keys.iter_mut()
            .filter(|key| !matches!(key, Expr::Identifier(name) if is_alias(name)))
            .for_each(|key| shared.replace_in(key));
    }
    select.projection.iter_mut().try_for_each(|item| shared.keep_name(item))?;
    // A join's own condition may only use what the joins before it share, and `learn` has seen to that.
    let from = std::mem::take(&mut select.from);
    shared.replace_in(select);
    (select.from, select.distinct) = (from, distinct);
    Ok(())
}

impl Shared {
    fn learn(&mut self, from: &mut TableWithJoins) -> Result<(), QueryError> {
        for nth in 0..from.joins.len() {
            let Join { relation, join_operator, .. } = &mut from.joins[nth];
            let Some((side, constraint)) = side_of(join_operator) else { continue };
            let names: Vec<Ident> = match constraint {
                JoinConstraint::Using(names) => {
                    names.iter().filter_map(|name| name.0.last()?.as_ident().cloned()).collect()
                }
                JoinConstraint::Natural if side != Side::Inner => return invalid!("an outer join needs ON or USING"),
                JoinConstraint::Natural if self.has_null_left => {
                    return invalid!("NATURAL is not supported after a right or full join with USING: write USING");
                }
                JoinConstraint::None => return invalid!("a join needs ON or USING, unless it is a CROSS JOIN"),
                JoinConstraint::Natural => continue,
                JoinConstraint::On(condition) => {
                    self.replace_in(condition);
                    continue;
                }
            };
            let left = if nth == 0 { qualifier(&mut from.relation) } else { None };
            let equalities = self.join(side, &names, left, qualifier(relation))?;
            let both =
                |left, right| Expr::BinaryOp { left: Box::new(left), op: BinaryOperator::And, right: Box::new(right) };
            if let Some(condition) = equalities.into_iter().reduce(both) {
                (*constraint, self.star_is_unsafe) = (JoinConstraint::On(condition), true);
            }
            self.has_outer_join |= side != Side::Inner;
            self.has_null_left |= matches!(side, Side::Right | Side::Full);
        }
        Ok(())
    }

    /// Notes the new meanings. Gives the join's conditions if DataFusion would compare with the wrong column.
    fn join(
        &mut self,
        side: Side,
        names: &[Ident],
        left: Option<Ident>,
        right: Option<Ident>,
    ) -> Result<Vec<Expr>, QueryError> {
        let needs_on = self.has_null_left && names.iter().any(|name| self.meanings.contains_key(&normalized(name)));
        let mut equalities = Vec::new();
        for name in names {
            let column = |table: &Option<Ident>| Some(Expr::CompoundIdentifier(vec![table.clone()?, name.clone()]));
            let (left, right) =
                (self.meanings.get(&normalized(name)).cloned().or_else(|| column(&left)), column(&right));
            let meaning = match (side, left.clone(), right.clone()) {
                (Side::Inner | Side::Right, _, Some(right)) => right,
                (Side::Left, Some(left), _) => left,
                (Side::Full, Some(left), Some(right)) => first_known(left, right),
                // DataFusion takes the first column of that name, which is the left one.
                (Side::Inner | Side::Left, ..) if !needs_on => {
                    self.star_is_unsafe |= side == Side::Left;
                    continue;
                }
                _ => return invalid!("USING ({name}) is not supported in this join: write ON"),
            };
            if needs_on {
                let (left, right) = (
                    left.unwrap_or_else(|| Expr::Identifier(name.clone())),
                    right.unwrap_or_else(|| Expr::Identifier(name.clone())),
                );
                equalities.push(Expr::BinaryOp {
                    left: Box::new(left),
                    op: BinaryOperator::Eq,
                    right: Box::new(right),
                });
            }
            self.meanings.insert(normalized(name), meaning);
        }
        Ok(equalities)
    }

    fn keep_name(&self, item: &mut SelectItem) -> Result<(), QueryError> {
        match item {
            SelectItem::UnnamedExpr(Expr::Identifier(name))
                if let Some(expr @ Expr::Function(_)) = self.meanings.get(&normalized(name)) =>
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: name.clone() };
            }
            SelectItem::Wildcard(options) if self.has_outer_join => {
                if self.star_is_unsafe {
                    return invalid!("* is not supported over these outer joins with USING: name the columns");
                }
                let replaced = |(name, expr): (&String, &Expr)| {
                    Box::new(ReplaceSelectElement {
                        expr: expr.clone(),
                        column_name: Ident::with_quote('"', name),
                        as_keyword: true,
                    })
                };
                options.opt_replace = Some(ReplaceSelectItem { items: self.meanings.iter().map(replaced).collect() });
            }
            _ => {}
        }
        Ok(())
    }

    fn replace_in(&self, node: &mut impl Tree) {
        node.each_own_expr(|expr| {
            if let Expr::Identifier(name) = expr
                && let Some(meaning) = self.meanings.get(&normalized(name))
            {
                *expr = meaning.clone();
            }
        })
    }
}

/// One flat `coalesce` for a chain of full joins: each that is nested in another would be planned twice.
fn first_known(left: Expr, right: Expr) -> Expr {
    let earlier =
        if let Expr::Function(chain) = &left { arguments(chain).flatten().cloned().collect() } else { vec![left] };
    call("coalesce", [earlier, vec![right]].concat())
}

fn side_of(operator: &mut JoinOperator) -> Option<(Side, &mut JoinConstraint)> {
    match operator {
        JoinOperator::Join(constraint) | JoinOperator::Inner(constraint) => Some((Side::Inner, constraint)),
        JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) => Some((Side::Left, constraint)),
        JoinOperator::Right(constraint) | JoinOperator::RightOuter(constraint) => Some((Side::Right, constraint)),
        JoinOperator::FullOuter(constraint) => Some((Side::Full, constraint)),
        _ => None,
    }
}

pub(super) fn is_by_name(join: &mut Join) -> bool {
    matches!(side_of(&mut join.join_operator), Some((_, JoinConstraint::Using(_) | JoinConstraint::Natural)))
}

/// The name that qualifies a relation's columns. A subquery or table function that has none is given one.
fn qualifier(relation: &mut TableFactor) -> Option<Ident> {
    let start = relation.span().start;
    match relation {
        TableFactor::Table { name, alias: None, args: None, .. } => name.0.last()?.as_ident().cloned(),
        TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } => {
            let name = Ident::new(format!("unnamed_{}_{}", start.line, start.column));
            Some(alias.get_or_insert(TableAlias { explicit: true, name, columns: Vec::new(), at: None }).name.clone())
        }
        _ => None,
    }
}

/// Refuses the joins in parentheses whose shared columns [`resolve`] does not reach.
pub(super) fn check_nested(relation: &mut TableFactor) -> Result<(), QueryError> {
    let TableFactor::NestedJoin { table_with_joins, alias } = relation else { return Ok(()) };
    if alias.is_some() && super::stars::shares_columns(table_with_joins) {
        return invalid!("a join with USING cannot have an alias: make a subquery of it");
    }
    let mut joins = table_with_joins.joins.iter_mut().filter_map(|join| side_of(&mut join.join_operator));
    if joins.any(|(side, on)| side != Side::Inner && matches!(on, JoinConstraint::Using(_) | JoinConstraint::Natural)) {
        return invalid!("an outer join in parentheses needs ON");
    }
    Ok(())
}

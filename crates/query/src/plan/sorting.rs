//! What the keys of `ORDER BY` and `DISTINCT ON` stand for. A bare name or a number means a result, and a name within
//! an expression means a column of the input. DataFusion looks among the results first in both cases.

use super::names::{hidden, name_of, normalized, shown};
use super::walk::Tree;
use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Ident, OrderByKind, Query, Select, SelectItem, SetExpr, UnaryOperator, Value,
};

/// `ORDER BY (1)` means the first result, as it does without the parentheses.
pub(super) fn unwrap_keys(query: &mut Query) -> Result<(), QueryError> {
    let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|order| &mut order.kind) else {
        return Ok(());
    };
    keys.iter_mut().try_for_each(|key| unwrap(&mut key.expr))
}

fn unwrap(key: &mut Expr) -> Result<(), QueryError> {
    while let Expr::Nested(inner) = key {
        *key = Expr::clone(inner);
    }
    match key {
        Expr::UnaryOp { op: UnaryOperator::Plus, .. } => invalid!("a sort key cannot have a plus sign: leave it out"),
        _ => Ok(()),
    }
}

/// Renames each result that stands in the way of a column that a key needs, as in `-x as x ... order by abs(x)`.
pub(super) fn uncover_columns(query: &mut Query) {
    let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &query.order_by) else { return };
    let OrderByKind::Expressions(keys) = &order.kind else { return };
    let is_result =
        |key: &Expr| matches!(key, Expr::Identifier(_)) || aliased(&select.projection).any(|it| it.0 == key);
    let needed: Vec<_> = keys.iter().filter(|key| !is_result(&key.expr)).flat_map(|key| columns(&key.expr)).collect();
    for (nth, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
        let name = normalized(alias);
        let is_column = || columns(expr).iter().any(|(own, _)| *own == name);
        if needed.iter().any(|(column, is_qualified)| *column == name && (*is_qualified || is_column())) {
            *alias = hidden(&name, nth);
        }
    }
}

/// The name of each column in `expr`, and whether its table is named too.
fn columns(expr: &Expr) -> Vec<(String, bool)> {
    let mut found = Vec::new();
    expr.clone().each_expr(|part| {
        if let Expr::Identifier(_) | Expr::CompoundIdentifier(_) = part {
            found.extend(name_of(part).map(|name| (name, matches!(part, Expr::CompoundIdentifier(_)))));
        }
    });
    found
}

fn aliased(results: &[SelectItem]) -> impl Iterator<Item = (&Expr, &Ident)> {
    results.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, alias)),
        _ => None,
    })
}

/// The alias of the result that a bare name means, if that alias was made up.
fn made_up<'a>(results: &'a [SelectItem], name: &Ident) -> Result<Option<&'a Ident>, QueryError> {
    let name = normalized(name);
    let has_name = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => normalized(alias) == name,
        SelectItem::UnnamedExpr(column) => name_of(column).is_some_and(|own| own == name),
        _ => false,
    };
    let is_star = |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    match aliased(results).find(|(_, alias)| shown(&alias.value) == name) {
        _ if results.iter().any(has_name) => Ok(None),
        Some((Expr::Identifier(_) | Expr::CompoundIdentifier(_), alias)) => Ok(Some(alias)),
        Some(_) if results.iter().any(is_star) => {
            invalid!("{name} could be a result or a column of *: name the result differently")
        }
        found => Ok(found.map(|(_, alias)| alias)),
    }
}

/// Points sort keys at the results that they mean. A key that repeats a result means it too: under `DISTINCT`,
/// DataFusion finds a key only by its name.
pub(super) fn name_keys(query: &mut Query) -> Result<(), QueryError> {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else { return Ok(()) };
    let OrderByKind::Expressions(keys) = &mut order.kind else { return Ok(()) };
    for key in keys {
        let result = match &key.expr {
            Expr::Identifier(name) => made_up(&select.projection, name)?,
            Expr::Value(_) => None,
            written => aliased(&select.projection).find(|(expr, _)| *expr == written).map(|(_, alias)| alias),
        };
        if let Some(alias) = result {
            key.expr = Expr::Identifier(alias.clone());
        }
    }
    Ok(())
}

/// The same for `DISTINCT ON`, where DataFusion would take a number for a constant.
pub(super) fn name_distinct_keys(select: &mut Select) -> Result<(), QueryError> {
    let Some(Distinct::On(keys)) = &mut select.distinct else { return Ok(()) };
    let reference = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(column) => Some(column.clone()),
        SelectItem::ExprWithAlias { alias, .. } => Some(Expr::Identifier(alias.clone())),
        _ => None,
    };
    for key in keys {
        unwrap(key)?;
        match key {
            Expr::Identifier(name) => *name = made_up(&select.projection, name)?.unwrap_or(name).clone(),
            Expr::Value(value) if let Value::Number(digits, _) = &value.value => {
                let nth = digits.parse::<usize>().ok().and_then(|place| place.checked_sub(1));
                match nth.and_then(|nth| select.projection.iter().map_while(reference).nth(nth)) {
                    Some(result) => *key = result,
                    None => {
                        return invalid!("DISTINCT ON ({digits}) needs a result in that place, with no * before it");
                    }
                }
            }
            _ => {}
        }
    }
    Ok(())
}

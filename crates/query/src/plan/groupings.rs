//! What DataFusion lacks in `ROLLUP`, `CUBE` and `GROUPING SETS`. It would take the 1 of `rollup(1)` for a constant.

use super::names::{name_of, normalized};
use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, SelectItem, Value};
use std::collections::{HashMap, HashSet};

/// The text of all keys that are written out for one `GROUP BY`.
const MAX_COPIED_BYTES: usize = 16 << 10;

/// Puts results in place of their positions, and lists the sets of a `ROLLUP` that has keys in brackets.
pub(super) fn spell_out(select: &mut Select) -> Result<(), QueryError> {
    let GroupByExpr::Expressions(groupings, _) = &mut select.group_by else { return Ok(()) };
    check_twins(groupings, &select.projection)?;
    let mut copied = 0;
    let mut copy = |key: &Expr| {
        copied += key.to_string().len();
        let too_long = || QueryError::Limit(format!("grouping sets may repeat {MAX_COPIED_BYTES} bytes of keys"));
        (copied <= MAX_COPIED_BYTES).then(|| key.clone()).ok_or_else(too_long)
    };
    for grouping in groupings {
        let (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets)) = grouping else { continue };
        for key in sets.iter_mut().flatten() {
            if let Some(position) = position(key) {
                *key = copy(result_at(position, &select.projection)?)?;
            }
        }
        if let Expr::Rollup(steps) = grouping
            && steps.iter().any(|keys| keys.len() > 1)
        {
            let sets = (0..=steps.len()).rev().map(|end| steps[..end].iter().flatten().map(&mut copy).collect());
            *grouping = Expr::GroupingSets(sets.collect::<Result<_, _>>()?);
        }
    }
    Ok(())
}

/// In `select x as a, x as b ... group by a, rollup (b)` PostgreSQL has two keys, and DataFusion one.
fn check_twins(groupings: &[Expr], results: &[SelectItem]) -> Result<(), QueryError> {
    fn sets_of(grouping: &Expr) -> Option<&Vec<Vec<Expr>>> {
        if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = grouping { Some(sets) } else { None }
    }
    let in_sets: Vec<_> = groupings.iter().filter_map(sets_of).flatten().flatten().collect();
    if in_sets.is_empty() {
        return Ok(());
    }
    let keys = || in_sets.iter().copied().chain(groupings);
    let (positions, names): (HashSet<_>, HashSet<_>) =
        (keys().filter_map(position).collect(), keys().filter_map(name_of).collect());
    let mut seen = HashMap::new();
    for (result, nth) in results.iter().zip(1..) {
        let (mut expr, is_named) = match result {
            SelectItem::ExprWithAlias { expr, alias } => (expr, names.contains(&normalized(alias))),
            SelectItem::UnnamedExpr(expr) => (expr, false),
            _ => continue,
        };
        while let Expr::Nested(inner) = expr {
            expr = inner;
        }
        let column = name_of(expr).filter(|_| matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)));
        let is_key = is_named || positions.contains(&nth);
        if seen
            .insert(column.unwrap_or_else(|| expr.to_string().to_lowercase()), is_key)
            .is_some_and(|was| was || is_key)
        {
            return invalid!("{expr} is a result twice, and a key of grouping sets: group by the expression");
        }
    }
    Ok(())
}

fn position(key: &Expr) -> Option<usize> {
    match key {
        Expr::Nested(inner) => position(inner),
        Expr::Value(value) if let Value::Number(digits, _) = &value.value => digits.parse().ok(),
        _ => None,
    }
}

fn result_at(position: usize, results: &[SelectItem]) -> Result<&Expr, QueryError> {
    let mut before_stars = results.iter().map_while(|result| match result {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    let result = position.checked_sub(1).and_then(|nth| before_stars.nth(nth));
    result.map_or_else(|| invalid!("GROUP BY position {position} is not a result, or follows a *"), Ok)
}

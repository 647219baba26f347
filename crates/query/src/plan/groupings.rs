//! What DataFusion lacks in `ROLLUP`, `CUBE` and `GROUPING SETS`. It would take the 1 of `rollup(1)` for a constant.

use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, SelectItem, Value};

/// The text of all keys that are written out for one `GROUP BY`.
const MAX_COPIED_BYTES: usize = 16 << 10;

/// Puts results in place of their positions, and lists the sets of a `ROLLUP` that has keys in brackets.
pub(super) fn spell_out(select: &mut Select) -> Result<(), QueryError> {
    let GroupByExpr::Expressions(groupings, _) = &mut select.group_by else { return Ok(()) };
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

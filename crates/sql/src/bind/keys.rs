//! What the keys of `ORDER BY`, `DISTINCT ON` and `GROUP BY` stand for. A number means a result, and so may a bare name.

use super::names::{normalized, without_brackets};
use super::{Binder, Result, scope, select::Item};
use crate::desugar::spellings::as_planned;
use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::{Expr, UnaryOperator, Value};
use std::collections::HashSet;

/// Of bound keys, whose names are longer than the written ones.
const MAX_COPIED_BYTES: usize = 64 << 10;

impl Binder<'_> {
    /// A bare name means a result before it means a column.
    pub(super) fn sort_key(&mut self, key: &mut Expr, results: &[Item]) -> Result<()> {
        let nth = match self.result_meant(key, results, false)? {
            Some(nth) => Some(nth),
            None => self.expression_key(key, results)?,
        };
        *key = nth.map_or_else(|| key.clone(), |nth| results[nth].reference());
        Ok(())
    }

    /// A bare name means a column before it means a result.
    pub(super) fn groupings(&mut self, groupings: &mut Vec<Expr>, results: &[Item]) -> Result<()> {
        *groupings = std::mem::take(groupings).into_iter().flat_map(keys_in_brackets).collect();
        let (mut meant, mut has_sets, mut copies) = (Vec::new(), false, Copies::default());
        for grouping in groupings {
            let (keys, is_set): (Vec<_>, _) = match &mut *grouping {
                Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                    (sets.iter_mut().flatten().collect(), true)
                }
                key => (vec![key], false),
            };
            has_sets |= is_set;
            for key in keys {
                let named = self.result_meant(key, results, true)?;
                meant.extend(named);
                let nth = if named.is_some() { named } else { self.expression_key(key, results)? };
                // DataFusion knows no positions in a set. Elsewhere it takes a result that is a number for a position.
                match nth {
                    Some(nth) if is_set && named.is_some() => *key = copies.of(&results[nth].value)?,
                    Some(nth) if !is_set => *key = Expr::value(Value::Number((nth + 1).to_string(), false)),
                    _ => {}
                }
            }
            copies.list_sets(grouping)?;
        }
        if has_sets { check_twins(&meant, results) } else { Ok(()) }
    }

    /// The place of the result that `key` names or counts to.
    fn result_meant(&self, key: &Expr, results: &[Item], prefers_column: bool) -> Result<Option<usize>> {
        match without_brackets(key) {
            Expr::Identifier(name) => {
                let (name, columns) = (normalized(name), self.scopes.last().map_or(&[][..], |scope| &scope.columns));
                if prefers_column && scope::position(columns, &name)?.is_some() {
                    Ok(None)
                } else {
                    named(results, &name)
                }
            }
            Expr::Value(value) if let Value::Number(digits, _) = &value.value => match digits.parse::<usize>() {
                Ok(place) if (1..=results.len()).contains(&place) => Ok(Some(place - 1)),
                _ => invalid!(Statement: "there is no result at position {digits}"),
            },
            _ => Ok(None),
        }
    }

    /// Binds a key that is an expression, and gives the place of a result that is the same.
    fn expression_key(&mut self, key: &mut Expr, results: &[Item]) -> Result<Option<usize>> {
        self.exprs(key, results)?;
        let same = results.iter().position(|item| is_same(&item.value, key));
        if same.is_none() && may_become_number(key) {
            *key = Expr::IsNull(Box::new(key.clone()));
        }
        Ok(same)
    }
}

/// In `GROUP BY`, `(a, b)` is two keys, and `()` is the one set that has none.
fn keys_in_brackets(grouping: Expr) -> Vec<Expr> {
    match grouping {
        Expr::Tuple(keys) if keys.is_empty() => vec![Expr::GroupingSets(vec![keys])],
        Expr::Tuple(keys) => keys.into_iter().flat_map(keys_in_brackets).collect(),
        key => vec![key],
    }
}

/// The bytes of keys that have been written out for one `GROUP BY`.
#[derive(Default)]
struct Copies(usize);

impl Copies {
    fn of(&mut self, key: &Expr) -> Result<Expr> {
        self.0 += key.to_string().len();
        let too_long = || QueryError::Limit(format!("grouping sets may repeat {MAX_COPIED_BYTES} bytes of keys"));
        (self.0 <= MAX_COPIED_BYTES).then(|| key.clone()).ok_or_else(too_long)
    }

    /// DataFusion has no `ROLLUP` or `CUBE` with keys in brackets, or with a key twice.
    fn list_sets(&mut self, grouping: &mut Expr) -> Result<()> {
        let (Expr::Rollup(steps) | Expr::Cube(steps)) = &*grouping else { return Ok(()) };
        let mut seen = HashSet::new();
        if steps.iter().all(|keys| matches!(&keys[..], [key] if seen.insert(as_planned(key, None)))) {
            return Ok(());
        }
        let sets: Vec<Vec<usize>> = match &*grouping {
            Expr::Rollup(_) => (0..=steps.len()).rev().map(|end| (0..end).collect()).collect(),
            _ => {
                (0..1 << steps.len()).map(|set| (0..steps.len()).filter(|nth| set >> nth & 1 == 0).collect()).collect()
            }
        };
        let keys = |set: Vec<usize>| set.into_iter().flat_map(|nth| &steps[nth]).map(|key| self.of(key)).collect();
        *grouping = Expr::GroupingSets(sets.into_iter().map(keys).collect::<Result<_>>()?);
        Ok(())
    }
}

/// The place of the result of this name. Several may have it, if they are the same.
pub(super) fn named(results: &[Item], name: &str) -> Result<Option<usize>> {
    let mut places = (0..results.len()).filter(|&nth| results[nth].output.name == name);
    let Some(first) = places.next() else { return Ok(None) };
    if places.any(|nth| !is_same(&results[nth].value, &results[first].value)) {
        return invalid!(AmbiguousColumn: "{name} is ambiguous: several results have that name");
    }
    Ok(Some(first))
}

/// In `select x as a, x as b ... group by a, rollup (b)` PostgreSQL has two keys, and DataFusion one.
fn check_twins(keys: &[usize], results: &[Item]) -> Result<()> {
    let values: Vec<_> = results.iter().map(|item| as_planned(&item.value, None)).collect();
    if let Some(&key) = keys.iter().find(|&&key| values.iter().filter(|value| **value == values[key]).count() > 1) {
        let name = &results[key].output.name;
        return invalid!(Unsupported: "{name} is a result twice, and a key of grouping sets: group by the expression");
    }
    Ok(())
}

/// A constant that would be taken for a position, once it is filled in or has lost its sign.
fn may_become_number(key: &Expr) -> bool {
    match without_brackets(key) {
        Expr::UnaryOp { op: UnaryOperator::Plus, expr } => may_become_number(expr),
        Expr::Value(value) => matches!(value.value, Value::Number(..) | Value::Placeholder(_)),
        _ => false,
    }
}

fn is_same(one: &Expr, other: &Expr) -> bool {
    without_brackets(one) == without_brackets(other)
}

//! What each comparison in a condition says of the tables of the chain.

use super::forms::is_match;
use super::origins::{Origin, Value, blended, picked};
use super::positions::{Behind, End};
use super::reach::Reach;
use super::{Scope, Walk};
use crate::QueryError;
use crate::plan::{exactness::is_comparison, times::text_of};
use datafusion::common::Result;
use datafusion::functions::unicode::expr_fn::left;
use datafusion::logical_expr::{Expr, Like, Operator, lit};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// Scans, by their numbers.
#[derive(Default)]
pub(super) struct Limits {
    pub open: BTreeSet<usize>,
    /// The condition holds for none of their rows past the horizon, by these limits.
    pub closed: BTreeMap<usize, Vec<End>>,
    pub behind: Vec<Behind>,
}

impl Limits {
    fn and(mut self, other: Self) -> Self {
        other.closed.into_iter().for_each(|(scan, ends)| self.closed.entry(scan).or_default().extend(ends));
        self.open.extend(other.open);
        self.behind.extend(other.behind);
        self.open.retain(|scan| !self.closed.contains_key(scan));
        self
    }

    fn or(mut self, mut other: Self) -> Self {
        self.closed.retain(|scan, ends| {
            let Some(more) = other.closed.remove(scan) else { return false };
            // An end by block says nothing of the rows that one by time lets pass.
            let shares_axis = |end: &End, ends: &[End]| ends.iter().any(|it| it.column.axis() == end.column.axis());
            let shared: Vec<_> = more.iter().filter(|end| shares_axis(end, ends)).cloned().collect();
            ends.retain(|end| shares_axis(end, &more));
            ends.extend(shared);
            true
        });
        self.open.extend(other.open);
        self.behind.extend(other.behind);
        self
    }

    fn opening(value: &Value) -> Self {
        Self { open: value.iter().filter_map(Origin::scan).collect(), ..Self::default() }
    }
}

/// Where a condition stands.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// Rows that fail it are dropped, so `<>` only leaves some out. In a `CASE` it singles them out, as `=` does.
    is_filter: bool,
    is_negated: bool,
}

impl Place {
    pub const FILTER: Self = Self { is_filter: true, is_negated: false };
    pub const VALUE: Self = Self { is_filter: false, is_negated: false };

    fn negated_if(self, negates: bool) -> Self {
        Self { is_negated: self.is_negated != negates, ..self }
    }

    fn both(self, first: Limits, second: Limits) -> Limits {
        if self.is_negated { first.or(second) } else { first.and(second) }
    }
}

impl Walk<'_> {
    pub(super) fn condition(&mut self, expr: &Expr, place: Place, scope: &Scope) -> Result<Limits> {
        match self.test(expr, place, scope)? {
            Some(limits) => Ok(limits),
            None => Ok(Limits::opening(&self.value(expr, scope)?)),
        }
    }

    /// `None` unless `expr` is a comparison, or is made of conditions.
    pub(super) fn test(&mut self, expr: &Expr, place: Place, scope: &Scope) -> Result<Option<Limits>> {
        Ok(Some(match expr {
            Expr::Not(inner) => self.condition(inner, place.negated_if(true), scope)?,
            Expr::IsTrue(inner) | Expr::IsNotFalse(inner) | Expr::IsFalse(inner) | Expr::IsNotTrue(inner) => {
                let place = place.negated_if(matches!(expr, Expr::IsFalse(_) | Expr::IsNotTrue(_)));
                // These can let a row pass whose comparison is unknown.
                Limits { closed: BTreeMap::new(), ..self.condition(inner, place, scope)? }
            }
            Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => {
                let (left, right) =
                    (self.condition(&binary.left, place, scope)?, self.condition(&binary.right, place, scope)?);
                place.negated_if(binary.op == Operator::Or).both(left, right)
            }
            Expr::BinaryExpr(binary) if is_comparison(binary.op) => {
                let (left, right) = (self.value(&binary.left, scope)?, self.value(&binary.right, scope)?);
                self.compare(&left, binary.op, &right, place)?
            }
            Expr::Between(between) => {
                let (place, operand) = (place.negated_if(between.negated), self.value(&between.expr, scope)?);
                let (low, high) = (self.value(&between.low, scope)?, self.value(&between.high, scope)?);
                let from = self.compare(&operand, Operator::GtEq, &low, place)?;
                place.both(from, self.compare(&operand, Operator::LtEq, &high, place)?)
            }
            Expr::InList(test) => {
                let (operand, items) = (self.value(&test.expr, scope)?, self.list(test.list.iter(), scope)?);
                self.compare(&operand, Operator::Eq, &items, place.negated_if(test.negated))?
            }
            Expr::InSubquery(test) => {
                let operand = self.value(&test.expr, scope)?;
                let items = picked(self.columns(&test.subquery.subquery, &scope.inputs)?.concat());
                // `NOT IN` leaves out none of the subquery's rows: it looks the operand up among them, as `IN` does.
                let sought = operand.iter().filter(|origin| origin.scan().is_none()).cloned().collect();
                self.compare(&sought, Operator::Eq, &items, Place::VALUE).map(|limits| self.note(limits, 0..0))?;
                self.compare(&operand, Operator::Eq, &items, place.negated_if(test.negated))?
            }
            Expr::Like(like) => self.like(like, place.negated_if(like.negated), scope)?,
            Expr::ScalarFunction(call) if is_match(expr) => Limits::opening(&self.values(&call.args, scope)?.concat()),
            _ => return Ok(None),
        }))
    }

    /// `LIKE '2025-03%'` compares the start of the text.
    fn like(&mut self, like: &Like, place: Place, scope: &Scope) -> Result<Limits> {
        let pattern = text_of(&like.pattern).filter(|_| !like.case_insensitive);
        let Some(prefix) = pattern.and_then(|pattern| pattern.split(['%', '_', '\\']).next()) else {
            return Ok(Limits::opening(&blended(&self.values([&*like.expr, &*like.pattern], scope)?)));
        };
        let start = |text: &Expr| left(text.clone(), lit(prefix.chars().count() as i64));
        let (text, prefix) = (self.value(&start(&like.expr), scope)?, self.value(&start(&like.pattern), scope)?);
        self.compare(&text, Operator::Eq, &prefix, place)
    }

    pub(super) fn compare(&self, left: &Value, operator: Operator, right: &Value, place: Place) -> Result<Limits> {
        let operator = if place.is_negated { operator.negate().unwrap_or(operator) } else { operator };
        let excludes = matches!(operator, Operator::NotEq | Operator::IsDistinctFrom);
        let mut limits = Limits::default();
        if excludes && place.is_filter {
            return Ok(limits);
        }
        for (column, operator, limit) in [(left, operator, right), (right, operator.swap().unwrap_or(operator), left)] {
            let limit = &self.judge_defaults(column, operator, limit)?;
            if limit.iter().any(Origin::is_listed) {
                limits.open.extend(column.iter().filter_map(Origin::numbered_scan));
            }
            self.compare_positions(column, operator, limit, &mut limits);
            if column.iter().all(|origin| origin.scan().is_none()) || limit.iter().all(Origin::is_read) {
                continue;
            }
            let constants = Rc::new(self.constants(limit)?);
            for (origin, scan) in column.iter().filter_map(|origin| Some((origin, origin.scan()?))) {
                let is_of_row = matches!(origin, Origin::Plain { is_of_row: true, .. });
                match self.reach(origin, operator, &constants, self.horizon) {
                    Reach::Past => return Err(self.past().into()),
                    Reach::Unknown => limits.open.extend([scan]),
                    Reach::Ends if is_of_row && !excludes && !limit.iter().any(Origin::is_read) => {
                        let end = End { column: origin.clone(), operator, constants: constants.clone() };
                        limits.closed.entry(scan).or_default().push(end)
                    }
                    Reach::Ends | Reach::Starts => {}
                }
            }
        }
        Ok(limits)
    }

    /// The origins of a union's column. A calendar in it gives rows to periods as an outer join would.
    pub(super) fn union(&mut self, sides: &[&Value]) -> Result<Value> {
        for (nth, side) in sides.iter().enumerate().filter(|(_, side)| side.iter().any(|it| it.scan().is_some())) {
            let others = sides[..nth].iter().chain(&sides[nth + 1..]).copied().flatten();
            let listed = others.filter(|it| (it.is_listed() || it.is_generated()) && !self.is_label(it));
            let limits = self.compare(side, Operator::Eq, &listed.cloned().collect(), Place::VALUE)?;
            self.note(limits, 0..0);
        }
        Ok(sides.iter().copied().flatten().cloned().collect())
    }

    fn past(&self) -> QueryError {
        QueryError::PastWatermark(format!(
            "the query sets a limit past {}: lower it, ask later, or ask for provisional data",
            self.watermark()
        ))
    }
}

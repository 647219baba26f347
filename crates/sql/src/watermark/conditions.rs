//! What a position may be compared with, and which conditions close its table.

use super::origins::{Derived, Origin, Position, Value, picked};
use super::{Scope, Walk, reach::Reach};
use crate::QueryError;
use crate::lower::{exactness::is_comparison, times::text_of};
use datafusion::common::Result;
use datafusion::functions::unicode::expr_fn::left;
use datafusion::logical_expr::{Expr, Operator, lit};
use std::collections::BTreeSet;

/// What a condition says of scans.
#[derive(Default)]
pub(super) struct Limits {
    pub required: BTreeSet<usize>,
    /// The condition holds for none of their rows past the watermark.
    pub closed: BTreeSet<usize>,
    /// It leaves out a period of theirs that may not be over.
    ongoing: BTreeSet<usize>,
    /// It tests a part of their position that comes round again.
    cyclic: BTreeSet<usize>,
}

impl Limits {
    fn and(self, other: Self) -> Self {
        let (closed, both) = (&self.closed | &other.closed, self.or(other));
        Self { required: &both.required - &closed, closed, ..both }
    }

    fn or(self, other: Self) -> Self {
        Self {
            required: &self.required | &other.required,
            closed: &self.closed & &other.closed,
            ongoing: &self.ongoing | &other.ongoing,
            cyclic: &self.cyclic | &other.cyclic,
        }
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
            None => {
                let required = self.value(expr, scope)?.iter().filter_map(Origin::scan).collect();
                Ok(Limits { required, ..Limits::default() })
            }
        }
    }

    /// `None` unless `expr` is a comparison, or is made of conditions.
    pub(super) fn test(&mut self, expr: &Expr, place: Place, scope: &Scope) -> Result<Option<Limits>> {
        Ok(Some(match expr {
            Expr::Not(inner) => self.condition(inner, place.negated_if(true), scope)?,
            Expr::IsTrue(inner) | Expr::IsNotFalse(inner) | Expr::IsFalse(inner) | Expr::IsNotTrue(inner) => {
                let place = place.negated_if(matches!(expr, Expr::IsFalse(_) | Expr::IsNotTrue(_)));
                // These can let a row pass whose comparison is unknown.
                Limits { closed: BTreeSet::new(), ..self.condition(inner, place, scope)? }
            }
            Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => {
                let (mut left, right) =
                    (self.condition(&binary.left, place, scope)?, self.condition(&binary.right, place, scope)?);
                let joint = place.negated_if(binary.op == Operator::Or);
                // `year <> 2025 or month <> 12` drops only a part of the year, which may lie ahead.
                let narrowed = &(&left.ongoing & &right.cyclic) | &(&right.ongoing & &left.cyclic);
                if joint.is_negated && !narrowed.is_empty() && !self.has_been(expr, place.is_negated, scope) {
                    left.required.extend(narrowed);
                }
                joint.both(left, right)
            }
            Expr::BinaryExpr(binary) if is_comparison(binary.op) => {
                let (left, right) = (self.value(&binary.left, scope)?, self.value(&binary.right, scope)?);
                self.compare(&left, binary.op, &right, place, scope)?
            }
            Expr::Between(between) => {
                let (place, operand) = (place.negated_if(between.negated), self.value(&between.expr, scope)?);
                let (low, high) = (self.value(&between.low, scope)?, self.value(&between.high, scope)?);
                let from = self.compare(&operand, Operator::GtEq, &low, place, scope)?;
                place.both(from, self.compare(&operand, Operator::LtEq, &high, place, scope)?)
            }
            Expr::InList(test) => {
                let (operand, items) = (self.value(&test.expr, scope)?, self.list(test.list.iter(), scope)?);
                self.compare(&operand, Operator::Eq, &items, place.negated_if(test.negated), scope)?
            }
            Expr::InSubquery(test) => {
                let operand = self.value(&test.expr, scope)?;
                let items = picked(self.columns(&test.subquery.subquery, &scope.inputs)?.concat());
                // `NOT IN` leaves out none of the subquery's rows: it looks the operand up among them, as `IN` does.
                self.meet(&operand.iter().filter(|it| it.scan().is_none()).cloned().collect(), &items, scope)?;
                self.compare(&operand, Operator::Eq, &items, place.negated_if(test.negated), scope)?
            }
            // `LIKE '2025-03%'` compares the start of the text.
            Expr::Like(like) if let Some(pattern) = text_of(&like.pattern).filter(|_| !like.case_insensitive) => {
                let length = pattern.chars().take_while(|it| !matches!(it, '%' | '_' | '\\')).count();
                let [text, prefix] = [&like.expr, &like.pattern].map(|it| left((**it).clone(), lit(length as i64)));
                let (text, prefix) = (self.value(&text, scope)?, self.value(&prefix, scope)?);
                let place = place.negated_if(like.negated);
                let mut limits = self.compare(&text, Operator::Eq, &prefix, place, scope)?;
                // The rest of a pattern can single out a later period, as in `NOT LIKE '%2027'`.
                let drops_less =
                    place.is_filter && place.is_negated && pattern.chars().skip(length).any(|it| it != '%');
                if drops_less && text.iter().any(Origin::is_marked) && !self.has_been(expr, !like.negated, scope) {
                    limits.required.extend(text.iter().filter_map(Origin::scan));
                }
                limits
            }
            _ => return Ok(None),
        }))
    }

    /// Judges a test of equality that removes no rows.
    pub(super) fn meet(&mut self, left: &Value, right: &Value, scope: &Scope) -> Result<()> {
        self.compare(left, Operator::Eq, right, Place::VALUE, scope).map(|limits| self.note(limits, 0..0))
    }

    /// Judges a column of a union. A calendar in it gives rows to periods, as an outer join would.
    pub(super) fn union(&mut self, column: Value, scope: &Scope) -> Result<Value> {
        let (marked, mut others): (Value, Value) = column.iter().cloned().partition(Origin::is_marked);
        if !marked.is_empty() {
            others.retain(|other| !self.is_caption(other));
            self.meet(&marked, &others, scope)?;
        }
        Ok(column)
    }

    pub(super) fn compare(
        &mut self,
        left: &Value,
        operator: Operator,
        right: &Value,
        place: Place,
        scope: &Scope,
    ) -> Result<Limits> {
        use Operator::*;
        let operator = if place.is_negated { operator.negate().unwrap_or(operator) } else { operator };
        let excludes = matches!(operator, NotEq | IsDistinctFrom);
        let cyclic = left.iter().chain(right).filter(|it| it.is_cyclic()).filter_map(Origin::source).collect();
        let mut limits = Limits { cyclic, ..Limits::default() };
        if excludes && place.is_filter {
            for (column, left_out) in [(left, right), (right, left)] {
                for (origin, scan) in column.iter().filter_map(|origin| Some((origin, origin.scan()?))) {
                    self.count(left_out.len())?;
                    if left_out.iter().any(|periods| self.has_later_period(origin, periods)) {
                        limits.required.insert(scan);
                    } else if left_out.iter().any(|it| it.is_written() && !self.may_stand_in(it, origin)) {
                        limits.ongoing.extend(self.names_periods(origin).then_some(scan));
                    }
                }
            }
            return Ok(limits);
        }
        let is_label = |origin: &Origin| matches!(origin, Origin::Derived(_, Derived::Label, _));
        let is_equality = excludes || matches!(operator, Eq | IsNotDistinctFrom);
        for (column, operator, limit) in [(left, operator, right), (right, operator.swap().unwrap_or(operator), left)] {
            for (origin, scan) in column.iter().filter_map(|origin| Some((origin, origin.scan()?))) {
                self.count(limit.len())?;
                let mut closes = !excludes && !limit.is_empty();
                for other in limit {
                    let reach = match (origin, other) {
                        (Origin::Position(position), Origin::Written { .. }) => {
                            self.reach(position, operator, other)?
                        }
                        (Origin::Position(position), Origin::Position(other))
                            if !self.lags(position, other) || self.looks_back(position, other, scope) =>
                        {
                            Reach::Open
                        }
                        _ if is_equality && is_label(origin) && is_label(other) => Reach::Open,
                        _ => Reach::Unknown,
                    };
                    match reach {
                        Reach::Past => return Err(self.past().into()),
                        Reach::Unknown => limits.required.extend([scan]),
                        Reach::Ends | Reach::Open => {}
                    }
                    closes &= reach == Reach::Ends;
                }
                limits.closed.extend(matches!(origin, Origin::Position(it) if closes && it.is_of_row).then_some(scan));
            }
        }
        Ok(limits)
    }

    /// Whether `from` is moved back to find earlier rows, as in `block > max(block) - 100`. If the condition selected
    /// the rows of `from` too, it could as well be a look ahead from the `other`. From a fund's start, it always is one.
    fn looks_back(&mut self, from: &Position, other: &Position, scope: &Scope) -> bool {
        let kept = from.scan.filter(|scan| *scan < scope.beneath.end && !scope.selected.contains(scan));
        let (is_plain, scans) = (from.axis == other.axis && !other.is_moved, kept.zip(other.scan));
        if is_plain && !from.is_latest {
            self.look_backs.extend(scans);
        }
        is_plain && (from.is_latest || scans.is_some())
    }

    fn past(&self) -> QueryError {
        QueryError::PastWatermark(format!("the query sets a limit past {}: lower it", self.watermark()))
    }
}

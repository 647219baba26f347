//! The conditions that a block or a time may stand in, and those that close its table.

use super::origins::{Axis, Form, Origin, Position, Value, picked};
use super::{Scope, Walk, ends::Latest, reach::Reach};
use crate::QueryError;
use crate::lower::{exactness::is_comparison, times::text_of};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::unicode::expr_fn::left;
use datafusion::logical_expr::{Expr, Operator, lit};
use std::collections::{BTreeMap, BTreeSet};

/// What a condition says of scans.
#[derive(Default)]
pub(super) struct Limits {
    pub required: BTreeSet<usize>,
    /// The condition holds for none of their rows past the watermark, nor past this end.
    pub closed: BTreeMap<usize, Latest>,
    /// It holds only where the first scan's block is the second's.
    pub joined: BTreeSet<(usize, usize)>,
    /// Some part of it sets a lower limit on these.
    pub started: BTreeSet<usize>,
}

impl Limits {
    fn and(mut self, other: Self) -> Self {
        for (scan, end) in other.closed {
            self.closed.entry(scan).and_modify(|known| known.lower_to(&end)).or_insert(end);
        }
        self.joined.extend(other.joined);
        self.started.extend(other.started);
        self.required.extend(other.required);
        self.required.retain(|scan| !self.closed.contains_key(scan));
        self
    }

    fn or(self, other: Self) -> Self {
        let in_both = |(scan, end): (usize, Latest)| Some((scan, end.later(other.closed.get(&scan)?)));
        Self {
            required: &self.required | &other.required,
            closed: self.closed.into_iter().filter_map(in_both).collect(),
            joined: &self.joined & &other.joined,
            started: &self.started | &other.started,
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
                let required = BTreeSet::from_iter(self.value(expr, scope)?.iter().filter_map(Origin::scan));
                self.is_cut |= !required.is_empty();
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
                let Limits { required, started, .. } = self.condition(inner, place, scope)?;
                Limits { required, started, ..Limits::default() }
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
                let (place, first) = (place.negated_if(test.negated), self.scans.len());
                let items = picked(self.columns(&test.subquery.subquery, &scope.inputs)?.concat());
                if place.is_negated || !place.is_filter {
                    self.may_invert(first..self.scans.len());
                }
                // `NOT IN` leaves out none of the subquery's rows: it looks the operand up among them, as `IN` does.
                self.meet(&operand.iter().filter(|it| it.scan().is_none()).cloned().collect(), &items)?;
                self.compare(&operand, Operator::Eq, &items, place)?
            }
            // `LIKE '2025-03%'` compares the start of the text.
            Expr::Like(like) if let Some(pattern) = text_of(&like.pattern).filter(|_| !like.case_insensitive) => {
                let length = pattern.chars().take_while(|it| !matches!(it, '%' | '_' | '\\')).count();
                let [text, prefix] = [&like.expr, &like.pattern].map(|it| left((**it).clone(), lit(length as i64)));
                let (text, prefix) = (self.value(&text, scope)?, self.value(&prefix, scope)?);
                let has_more = pattern.chars().skip(length).any(|it| it != '%');
                self.is_cut |= has_more && text.iter().any(Origin::is_position);
                self.compare(&text, Operator::Eq, &prefix, place.negated_if(like.negated))?
            }
            _ => return Ok(None),
        }))
    }

    /// Judges a test of equality that removes no rows.
    pub(super) fn meet(&mut self, left: &Value, right: &Value) -> Result<()> {
        self.compare(left, Operator::Eq, right, Place::VALUE).map(|limits| self.note(limits, 0..0))
    }

    /// Judges a column of a union. A calendar in it gives rows to periods, and a caption such as `Total` names none.
    pub(super) fn union(&mut self, column: Value) -> Result<Value> {
        let has_digit = |text: &str| text.contains(char::is_numeric);
        let is_caption = |it: &ScalarValue| it.is_null() || it.try_as_str().flatten().is_some_and(|it| !has_digit(it));
        let (positions, mut others): (Value, Value) = column.iter().cloned().partition(Origin::is_position);
        if !positions.is_empty() {
            others.retain(|other| !self.are_all(other, is_caption));
            self.meet(&positions, &others)?;
        }
        Ok(column)
    }

    pub(super) fn compare(&mut self, left: &Value, operator: Operator, right: &Value, place: Place) -> Result<Limits> {
        use Operator::*;
        let operator = if place.is_negated { operator.negate().unwrap_or(operator) } else { operator };
        let excludes = matches!(operator, NotEq | IsDistinctFrom);
        let mut limits = Limits::default();
        for (column, operator, limit) in [(left, operator, right), (right, operator.swap().unwrap_or(operator), left)] {
            for (position, scan) in column.iter().filter_map(|it| it.position().zip(it.scan())) {
                self.count(limit.len())?;
                let keeps_null = operator == IsNotDistinctFrom && position.is_padded;
                let operator = if operator == IsNotDistinctFrom && !keeps_null { Eq } else { operator };
                let mut ends = Vec::new();
                for other in limit {
                    let mut is_plain = false;
                    let reach = match (other, position.form) {
                        (Origin::Written { .. }, Form::Hour) => Reach::Open,
                        (Origin::Written { .. }, _) if excludes && place.is_filter => {
                            Reach::open_if(position.is_bare() || self.is_over(position, other))
                        }
                        (Origin::Written { items, .. }, Form::Ordered) => {
                            let reach = self.reach(position, operator, other)?;
                            let starts = reach == Reach::Open || !matches!(operator, Lt | LtEq | Gt | GtEq);
                            limits.started.extend(starts.then_some(scan));
                            // Of several values, a filter may leave only the lowest.
                            is_plain = items.len() == 1 && !excludes && reach != Reach::Unknown;
                            reach
                        }
                        (Origin::Position(other), _) => {
                            let joins =
                                operator == Eq && limit.len() == 1 && is_row_block(position) && is_row_block(other);
                            limits.joined.extend(other.scan.filter(|_| joins).map(|other| (scan, other)));
                            is_plain = joins && other.scan.is_some();
                            Reach::open_if(self.may_meet(position, other))
                        }
                        _ => Reach::Unknown,
                    };
                    self.is_cut |= !is_plain;
                    match reach {
                        Reach::Past => return Err(self.past().into()),
                        Reach::Unknown => limits.required.extend([scan]),
                        Reach::Ends if !excludes => ends.push(self.end(position, operator, other)?),
                        Reach::Ends | Reach::Open => {}
                    }
                }
                if position.is_of_row && !keeps_null && ends.len() == limit.len() {
                    limits.closed.extend((!ends.is_empty()).then(|| (scan, Latest::of(ends))));
                }
            }
        }
        Ok(limits)
    }

    /// Two positions may be compared as they stand. So may one with the latest, moved back, as in `block > max(block) - 100`.
    fn may_meet(&self, one: &Position, other: &Position) -> bool {
        let is_recent =
            |latest: &Position, row: &Position| latest.is_latest && latest.scan != row.scan && self.trails(latest, row);
        one.axis == other.axis && (one.is_bare() && other.is_bare() || is_recent(one, other) || is_recent(other, one))
    }

    fn past(&self) -> QueryError {
        QueryError::PastWatermark(format!("the query sets a limit past {}: lower it", self.last_in_words()))
    }
}

fn is_row_block(position: &Position) -> bool {
    position.axis == Axis::Block && position.is_bare() && position.is_of_row
}

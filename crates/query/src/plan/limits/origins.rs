//! Where the value of an expression may come from.

use super::ahead::own_rows;
use super::conditions::Place;
use super::factors::Multiple;
use super::forms::{self, Form};
use super::nulls::fewest_rows;
use super::rows::{Choice, unlisted};
use super::samples::{self, Sample};
use super::{Scope, Walk};
use crate::plan::coercion::is_constant;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, Operator, col, expr::WindowFunction};
use std::{collections::BTreeSet, rc::Rc};

/// The most origins that are followed through one call. More are blended.
const MAX_FOLLOWED: usize = 256;
/// The column that stands for the operand of a step.
pub(super) const OPERAND: &str = "operand";

/// Calls, innermost first, whose other operands are constants.
pub(super) type Steps = Vec<Rc<Expr>>;

/// A union or a `CASE` gives a value several origins.
pub(super) type Value = Vec<Origin>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Axis {
    Block,
    Time,
}

#[derive(Clone, PartialEq)]
pub(super) enum Origin {
    /// The block or time of a scan, after steps that keep its order or reverse it. It is `of_row` while each row has
    /// its own, so that to limit it is to limit the scan. It is `first` if a window gives each row that of the earliest.
    Plain { scan: usize, axis: Axis, steps: Steps, is_of_row: bool, is_first: bool },
    /// Anything else that is computed from the block or time of this scan.
    Untraced(usize),
    /// Constants, after some steps. Of a series they are the two ends. Each may have a choice, which says what it goes with.
    Written { items: Rc<[Expr]>, steps: Steps, is_series: bool, choices: Rc<Vec<Choice>> },
    /// Values that the query counts out, by recursion for instance, and whose end is not known.
    Generated,
    /// The same, as the numbers of this scan's rows from its start. To limit them is to limit the scan.
    Numbered(usize),
    /// One thing that the value may be, where its other origins no longer say.
    Sample(Rc<Sample>),
    /// It is computed from the distance between two positions, and is this written value if they are the same.
    Length(Box<Origin>),
    /// What it is a multiple of.
    Multiple(Rc<Multiple>),
    /// A clamp or a `CASE` may keep it from following its position past the horizon.
    Capped,
    /// Something that is read, and that constants may have raised.
    Raised,
    /// A written value that stands in where another is missing. Only a comparison shows whether it ends a period.
    /// If it is mixed with data before that, it counts as raised where it `may_end_later` on some scale.
    Default { written: Box<Origin>, may_end_later: bool },
    /// No position on the chain, and not known either: a cyclic part, a distance in one scan, a truth value.
    Derived,
    /// Any other column of a table, or a count of rows.
    Data,
}

impl Origin {
    pub fn written(items: impl IntoIterator<Item = Expr>) -> Self {
        Self::Written {
            items: items.into_iter().collect(),
            steps: Vec::new(),
            is_series: false,
            choices: Rc::default(),
        }
    }

    pub fn scan(&self) -> Option<usize> {
        if let Self::Plain { scan, .. } | Self::Untraced(scan) = self { Some(*scan) } else { None }
    }

    pub fn axis(&self) -> Option<Axis> {
        if let Self::Plain { axis, .. } = self { Some(*axis) } else { None }
    }

    pub fn numbered_scan(&self) -> Option<usize> {
        if let Self::Numbered(scan) = self { Some(*scan) } else { None }
    }

    pub fn is_sample(&self) -> bool {
        matches!(self, Self::Sample(_))
    }

    /// Whether it only says more of a value that has other origins.
    pub fn is_aside(&self) -> bool {
        matches!(self, Self::Default { .. } | Self::Sample(_) | Self::Length(_) | Self::Multiple(_) | Self::Capped)
    }

    pub fn is_listed(&self) -> bool {
        matches!(self, Self::Written { .. })
    }

    pub fn is_default(&self) -> bool {
        matches!(self, Self::Default { .. })
    }

    pub fn is_generated(&self) -> bool {
        matches!(self, Self::Generated | Self::Numbered(_) | Self::Written { is_series: true, .. })
    }

    /// Whether it comes from a table.
    pub fn is_read(&self) -> bool {
        *self == Self::Data || self.scan().is_some()
    }

    /// The origin of a call whose one varying operand has this origin.
    fn through(&self, form: Form, step: &Rc<Expr>) -> Self {
        let mut next = self.clone();
        match (&mut next, form) {
            (Self::Generated | Self::Numbered(_) | Self::Sample(_) | Self::Raised | Self::Derived | Self::Data, _) => {}
            (Self::Multiple(_) | Self::Capped, _) => {}
            (Self::Default { written, .. } | Self::Length(written), _) => **written = written.through(form, step),
            (Self::Written { steps, is_series: false, .. }, _)
            | (Self::Written { steps, .. } | Self::Plain { steps, .. }, Form::Ordered) => steps.push(step.clone()),
            (Self::Written { .. }, _) => return Self::Generated,
            (Self::Plain { steps, .. }, Form::Remainder) if steps.iter().all(|it| forms::is_arithmetic(it)) => {
                return Self::Derived;
            }
            (_, Form::Cyclic) => return Self::Derived,
            (Self::Plain { scan, .. } | Self::Untraced(scan), _) => return Self::Untraced(*scan),
        }
        next
    }
}

/// The origins of something that is computed from all of these in a way that is not followed.
pub(super) fn blended<'a>(operands: impl IntoIterator<Item = &'a Value>) -> Value {
    let origins: Vec<_> = operands.into_iter().flatten().collect();
    let scans: BTreeSet<_> = origins.iter().filter_map(|origin| origin.scan()).collect();
    let mut value: Value = scans.into_iter().map(Origin::Untraced).collect();
    let numbered: BTreeSet<_> = origins.iter().filter_map(|origin| origin.numbered_scan()).collect();
    let is_raised = |origin: &&Origin| match origin {
        Origin::Plain { steps, .. } => {
            steps.iter().any(|step| (forms::is_additive(step) || forms::joins_parts(step)) && forms::may_advance(step))
        }
        Origin::Default { may_end_later, .. } => *may_end_later,
        other => **other == Origin::Raised,
    };
    if origins.iter().any(|origin| origin.is_generated()) {
        value.push(Origin::Generated);
    } else if value.is_empty() && origins.contains(&&Origin::Data) {
        value.push(Origin::Data);
    } else if value.is_empty() {
        value.push(if origins.iter().any(|origin| origin.is_listed()) { Origin::Raised } else { Origin::Derived });
    }
    value.extend(numbered.into_iter().map(Origin::Numbered));
    value.extend(origins.contains(&&Origin::Capped).then_some(Origin::Capped));
    value.extend((origins.iter().any(is_raised) && !value.contains(&Origin::Raised)).then_some(Origin::Raised));
    value
}

/// The origins of a value that is picked from among several rows or operands.
pub(super) fn picked(mut value: Value) -> Value {
    for origin in &mut value {
        if let Origin::Plain { is_of_row, .. } = origin {
            *is_of_row = false;
        }
    }
    value.dedup();
    value
}

/// Whether the difference of these is a distance within one scan. That from a first row is the length of a period.
fn are_neighbours(operands: &[Value]) -> bool {
    let origins = || operands.iter().flatten().filter(|it| !it.is_aside());
    let scans: BTreeSet<_> = origins().map(|it| it.scan().map(own_rows)).collect();
    let is_period = origins().any(|it| matches!(it, Origin::Plain { is_first: true, .. }))
        && origins().any(|it| matches!(it, Origin::Plain { is_of_row: true, .. }));
    scans.len() == 1 && !scans.contains(&None) && !is_period
}

pub(super) fn constant(value: &Value) -> Option<&Expr> {
    let mut origins = value.iter().filter(|it| !it.is_default());
    match (origins.next()?, origins.next()) {
        (Origin::Written { items, steps, .. }, None) if steps.is_empty() && items.len() == 1 => items.first(),
        _ => None,
    }
}

impl Walk<'_> {
    /// Also judges the comparisons within `expr`.
    pub(super) fn value(&mut self, expr: &Expr, scope: &Scope) -> Result<Value> {
        let value = match expr {
            Expr::Alias(alias) => return self.value(&alias.expr, scope),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                let mut inputs = scope.inputs.iter();
                let found = inputs.find_map(|(schema, columns)| columns.get(schema.maybe_index_of_column(column)?));
                let any =
                    || (0..self.scans.len()).step_by(2).map(Origin::Untraced).chain([Origin::Generated]).collect();
                found.cloned().unwrap_or_else(any)
            }
            _ if is_constant(expr) => vec![Origin::written([expr.clone()])],
            _ if let Some(limits) = self.test(expr, Place::VALUE, scope)? => {
                self.note(limits, 0..0);
                vec![Origin::Derived]
            }
            Expr::ScalarSubquery(rows) => {
                let value = self.columns(&rows.subquery, &scope.inputs)?.concat();
                self.of_subquery(expr, value)
            }
            Expr::Exists(test) => self.columns(&test.subquery.subquery, &scope.inputs).map(|_| vec![Origin::Data])?,
            // It is planned in another way wherever it is supported.
            Expr::SetComparison(_) => return crate::error::unsupported_subquery(),
            // A call can hide a comparison in whether it gives NULL, as `regexp_match` does.
            Expr::IsNull(inner) | Expr::IsNotNull(inner) => {
                let mut value = self.value(inner, scope)?;
                value.retain(|it| matches!((it, &**inner), (Origin::Untraced(_), Expr::ScalarFunction(_))));
                blended([&value])
            }
            Expr::Case(case) => self.case(expr, case, scope)?,
            Expr::AggregateFunction(call) => {
                self.values(call.params.order_by.iter().map(|key| &key.expr), scope)?;
                let result = expr.get_type(&scope.schema).ok();
                self.total(call.func.name(), &call.params.args, call.params.filter.as_deref(), result, scope)?
            }
            Expr::WindowFunction(call) => self.window(call, expr.get_type(&scope.schema).ok(), scope)?,
            _ => self.call(expr, scope)?,
        };
        self.count(value.len()).map(|()| value)
    }

    /// The origins of any one of `items`.
    pub(super) fn list<'e>(&mut self, items: impl Iterator<Item = &'e Expr>, scope: &Scope) -> Result<Value> {
        let (constants, others): (Vec<_>, Vec<_>) = items.partition(|item| is_constant(item));
        let mut value = picked(self.values(others, scope)?.concat());
        self.count(constants.len())?;
        value.extend((!constants.is_empty()).then(|| Origin::written(constants.into_iter().cloned())));
        Ok(value)
    }

    fn case(&mut self, expr: &Expr, case: &Case, scope: &Scope) -> Result<Value> {
        let whens = case.when_then_expr.iter().map(|(when, _)| &**when);
        if let Some(subject) = &case.expr {
            let (subject, whens) = (self.value(subject, scope)?, self.list(whens.clone(), scope)?);
            self.compare(&subject, Operator::Eq, &whens, Place::VALUE).map(|limits| self.note(limits, 0..0))?;
        } else {
            for when in whens.clone() {
                self.condition(when, Place::VALUE, scope).map(|limits| self.note(limits, 0..0))?;
            }
        }
        let results = case.when_then_expr.iter().map(|(_, then)| &**then).chain(case.else_expr.as_deref());
        if whens.into_iter().all(|when| matches!(when, Expr::IsNull(_) | Expr::IsNotNull(_))) {
            let args: Vec<_> = results.collect();
            let results = self.values(args.iter().copied(), scope)?;
            return self.factored(expr, &args, results, scope, |walk, results| Ok(walk.by_nulls(case, results)));
        }
        let mut value = self.conditionally(true, |walk| walk.list(results, scope))?;
        value.extend(value.iter().any(|origin| origin.scan().is_some()).then_some(Origin::Capped));
        Ok(value)
    }

    fn window(&mut self, call: &WindowFunction, result: Option<DataType>, scope: &Scope) -> Result<Value> {
        let (name, params, frame) = (call.fun.name(), &call.params, &call.params.window_frame);
        let keys = self.values(params.order_by.iter().map(|key| &key.expr), scope)?;
        let parts = self.values(&params.partition_by, scope)?;
        let mut value = self.total(name, &params.args, params.filter.as_deref(), result.clone(), scope)?;
        if params.args.is_empty() {
            value = vec![Origin::Generated, samples::data()];
        }
        if name == "row_number" && parts.is_empty() {
            let rows = scope.steps.iter().copied().map(fewest_rows).sum();
            value.extend(result.and_then(|to| samples::counted(rows, &to)));
        }
        let is_running = frame.start_bound.is_unbounded() && !frame.end_bound.is_unbounded();
        let counts = name == "count" || name == "sum" && params.args.iter().all(is_constant);
        let numbers_rows = matches!(name, "row_number" | "rank" | "dense_rank") || counts && is_running;
        let first = keys.iter().zip(&params.order_by).find(|(key, _)| constant(key).is_none());
        let starts_late = first.is_some_and(|(key, order)| self.starts_late(key, order.asc));
        if frame.start_bound.is_unbounded() && (name == "min" || name == "first_value" && !starts_late) {
            for origin in &mut value {
                if let Origin::Plain { is_first, .. } = origin {
                    *is_first = true;
                }
            }
        }
        if self.looks_ahead(call, first.map(|(key, order)| (key, order.asc))) {
            self.read_ahead(&mut value);
        }
        match first {
            _ if !numbers_rows || parts.iter().any(|it| constant(it).is_none()) => {}
            Some((key, order)) => {
                let oldest_first = key.iter().filter(|origin| !self.is_newest_first(origin, order.asc));
                value.extend(oldest_first.filter_map(Origin::scan).map(Origin::Numbered));
            }
            // With no order, rows are numbered by their position.
            None => value.extend((0..self.scans.len()).step_by(2).map(Origin::Numbered)),
        }
        Ok(value)
    }

    /// An aggregate or a window function.
    fn total(
        &mut self,
        name: &str,
        args: &[Expr],
        filter: Option<&Expr>,
        result: Option<DataType>,
        scope: &Scope,
    ) -> Result<Value> {
        if let Some(filter) = filter {
            self.condition(filter, Place::FILTER, scope).map(|limits| self.note(limits, 0..0))?;
        }
        let mut operands = self.conditionally(filter.is_some(), |walk| walk.values(args, scope))?;
        Ok(match name {
            "count" if scope.has_list => vec![Origin::Data, Origin::Raised],
            "count" => vec![Origin::Data],
            "lag" | "lead" => {
                let mut choices = operands.into_iter().step_by(2);
                self.first_known(choices.next().map(unlisted).into_iter().chain(choices).collect())
            }
            _ if forms::PICKERS.contains(&name) && !operands.is_empty() => picked(unlisted(operands.swap_remove(0))),
            _ => {
                let totals = operands.first().map_or(Vec::new(), |first| self.totalled(name, first, result));
                [blended(&operands), totals].concat()
            }
        })
    }

    /// A written pattern singles rows out, whatever then counts or tests its matches.
    fn search(&mut self, text: &Value, pattern: &Value) {
        let has_digits = |pattern: &Expr| {
            self.fold(pattern).map_or(true, |value| value.try_as_str().flatten().is_some_and(forms::names_digits))
        };
        if constant(pattern).map_or(!pattern.iter().all(|it| it.is_read() || it.is_aside()), has_digits) {
            text.iter().filter_map(Origin::scan).for_each(|scan| self.scans[scan].is_open = true);
        }
    }

    /// A function, an operator or a cast.
    fn call(&mut self, expr: &Expr, scope: &Scope) -> Result<Value> {
        let args = forms::operands(expr);
        let operands = self.values(args.iter().copied(), scope)?;
        self.factored(expr, &args, operands, scope, |walk, operands| walk.combined(expr, &args, &operands, scope))
    }

    /// The origins of the call `expr`, from those of its `args`.
    fn combined(&mut self, expr: &Expr, args: &[&Expr], operands: &[Value], scope: &Scope) -> Result<Value> {
        let name = if let Expr::ScalarFunction(call) = expr { call.name() } else { "" };
        if let ("nullif", [left, right]) = (name, operands) {
            self.compare(left, Operator::Eq, right, Place::VALUE).map(|limits| self.note(limits, 0..0))?;
        }
        let with_constants = || {
            let mut operands = operands.iter().map(|operand| constant(operand).cloned());
            let replace = |_| Ok(Transformed::yes(operands.next().flatten().unwrap_or_else(|| col(OPERAND))));
            expr.clone().map_children(replace).map(|call| call.data)
        };
        let has_position = operands.iter().flatten().any(|origin| origin.scan().is_some());
        let is_late = |origin: &Origin| has_position && matches!(origin, Origin::Default { may_end_later: true, .. });
        let varies = |operand: &Value| constant(operand).is_none() || operand.iter().any(is_late);
        let varying: Vec<_> = (0..operands.len()).filter(|&nth| varies(&operands[nth])).collect();
        let all = |is: fn(&Origin) -> bool| operands.iter().flatten().all(is);
        let is_choice = varying.len() > 1 || !all(|origin| origin.is_listed() || origin.is_default());
        // A plain position is followed instead, if it can be. One that is not may be scaled, as a period's key is.
        let can_rise = |origin: &Origin| match origin {
            Origin::Data => true,
            Origin::Plain { .. } if varying.len() == 1 => false,
            other => other.scan().is_some() && forms::is_additive(expr),
        };
        let has_constant = operands.iter().flatten().any(Origin::is_listed);
        let is_raised = has_constant && operands.iter().flatten().any(can_rise) && forms::may_raise(&with_constants()?);
        let has_list = varying.iter().any(|&nth| operands[nth].iter().any(Origin::is_listed));
        let names_end = forms::joins_parts(expr)
            && operands.iter().flatten().any(Origin::is_read)
            && (has_list || forms::has_later_part(&with_constants()?));
        // A constant that comes from other rows is NULL where those are missing.
        let later = args.iter().zip(operands).skip_while(|(arg, _)| is_constant(arg)).skip(1);
        let defaults = later.filter(|_| name == "coalesce").filter_map(|(_, default)| constant(default));
        let defaults: Value = defaults.flat_map(|default| self.default(default)).collect();
        if forms::is_search(expr) {
            self.search(&operands[0], &operands[1]);
        }
        self.judge_turns(name, operands);
        let length = if forms::is_additive(expr) { self.length(expr, args, operands, scope)? } else { None };
        let picks = forms::is_wrapper(expr) || is_choice && matches!(name, "coalesce" | "least" | "greatest");
        let mut parts = Vec::new();
        let mut value = match (name, &varying[..]) {
            _ if forms::is_wrapper(expr) => operands.concat(),
            ("coalesce", _) if is_choice => self.first_known(operands.to_vec()),
            ("least" | "greatest", _) if is_choice => picked(self.clamped(name, args, operands.to_vec(), scope)),
            (_, []) => {
                let mut value = vec![Origin::written([with_constants()?])];
                for (nth, operand) in operands.iter().enumerate().filter(|(_, it)| it.iter().any(Origin::is_default)) {
                    let mut places = 0..;
                    let open = |arg| Ok(Transformed::yes(if places.next() == Some(nth) { col(OPERAND) } else { arg }));
                    let step = Rc::new(with_constants()?.map_children(open)?.data);
                    let defaults = operand.iter().filter(|it| it.is_default()).take(MAX_FOLLOWED);
                    value.extend(defaults.map(|default| default.through(Form::Other, &step)));
                }
                value
            }
            (_, &[nth]) if operands[nth].len() <= MAX_FOLLOWED => {
                let form = args[nth].get_type(&scope.schema).map_or(Form::Other, |from| forms::of(expr, nth, &from));
                let step = Rc::new(with_constants()?);
                if matches!((name, form), ("date_part", Form::Cyclic)) {
                    parts = self.cyclic_parts(&operands[nth], &step);
                }
                operands[nth].iter().map(|origin| origin.through(form, &step)).collect()
            }
            // The distance between two positions of one scan, both of which are within the bound.
            _ if forms::is_difference(expr) && are_neighbours(operands) => vec![Origin::Derived],
            _ => blended(operands),
        };
        for origin in defaults {
            value.extend((!value.contains(&origin)).then_some(origin));
        }
        let is_raised = is_raised || names_end && value.iter().any(|origin| origin.axis().is_none());
        value.extend((is_raised && !value.contains(&Origin::Raised)).then_some(Origin::Raised));
        if !picks {
            value.retain(|origin| !origin.is_sample());
            // A plain form has the constant that a default stands in for, and not the default.
            let has_aside = operands.iter().flatten().any(|it| it.is_default() || it.is_sample());
            let says_less = |origin: &Origin| match origin {
                Origin::Plain { .. } => has_aside,
                Origin::Derived => has_aside && !has_position,
                _ => matches!(origin, Origin::Untraced(_) | Origin::Raised | Origin::Generated),
            };
            if value.iter().any(says_less) {
                value.extend(self.sampled(expr, args, operands, scope)?);
            }
        }
        value.extend(parts.into_iter().chain(length));
        Ok(value)
    }
}

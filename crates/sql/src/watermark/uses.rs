//! What may be computed from a position. All that is not listed here requires its table to be closed.

use super::forms::{self, Form};
use super::origins::{Derived, OPERAND, Origin, Position, Value, constant, latest, picked, positions};
use super::{Scope, Walk, conditions::Place, left_out::traced};
use crate::lower::coercion::is_constant;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, Operator, WindowFrameBound, WindowFrameUnits, col};
use std::{collections::BTreeSet, rc::Rc, slice};

impl Walk<'_> {
    /// Judges `expr`, and gives its origins.
    pub(super) fn value(&mut self, expr: &Expr, scope: &Scope) -> Result<Value> {
        let value = match expr {
            Expr::Alias(alias) => return self.value(&alias.expr, scope),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                let found = scope.origins(column);
                if found.is_none() {
                    self.required.extend(0..self.scans.len());
                }
                found.cloned().unwrap_or_else(|| vec![Origin::Other])
            }
            _ if is_constant(expr) => vec![Origin::written([expr.clone()])],
            _ if let Some(limits) = self.test(expr, Place::VALUE, scope)? => {
                self.note(limits, 0..0);
                vec![Origin::Other]
            }
            Expr::IsNull(inner) | Expr::IsNotNull(inner) => self.value(inner, scope).map(|_| vec![Origin::Other])?,
            Expr::Exists(test) => self.columns(&test.subquery.subquery, &scope.inputs).map(|_| vec![Origin::Other])?,
            Expr::ScalarSubquery(rows) => {
                let value = self.columns(&rows.subquery, &scope.inputs)?.concat();
                if rows.outer_ref_columns.is_empty() { latest(value) } else { picked(value) }
            }
            // It is planned in another way wherever it is supported.
            Expr::SetComparison(_) => return crate::error::unsupported_subquery(),
            Expr::Case(case) => traced(self.case(case, scope)?, expr, scope),
            Expr::AggregateFunction(call) => {
                self.values(call.params.order_by.iter().map(|key| &key.expr), scope)?;
                self.total(call.func.name(), &call.params.args, call.params.filter.as_deref(), scope)?
            }
            Expr::WindowFunction(call) => self.window(call, scope)?,
            _ => traced(self.call(expr, scope)?, expr, scope),
        };
        self.count(value.len()).map(|()| value)
    }

    pub(super) fn values<'e>(&mut self, all: impl IntoIterator<Item = &'e Expr>, scope: &Scope) -> Result<Vec<Value>> {
        all.into_iter().map(|expr| self.value(expr, scope)).collect()
    }

    /// The origins of any one of `items`.
    pub(super) fn list<'e>(&mut self, items: impl Iterator<Item = &'e Expr>, scope: &Scope) -> Result<Value> {
        let (constants, others): (Vec<_>, Vec<_>) = items.partition(|item| is_constant(item));
        let mut value = picked(self.values(others, scope)?.concat());
        self.count(constants.len())?;
        value.extend((!constants.is_empty()).then(|| Origin::written(constants.into_iter().cloned())));
        Ok(value)
    }

    /// The result of any use that is not listed.
    pub(super) fn unlisted(&mut self, operands: &[Origin]) -> Value {
        self.required.extend(operands.iter().filter_map(Origin::source));
        vec![Origin::Other]
    }

    /// Judges a result or a key. Only a limit may use the distance from a constant past the watermark.
    pub(super) fn show(&mut self, value: &[Origin]) {
        let counts_down = |origin: &&Origin| matches!(origin, Origin::Position(Position { counts_down: true, .. }));
        self.required.extend(value.iter().filter(counts_down).filter_map(Origin::scan));
    }

    fn derived(&mut self, operands: &[Origin], kind: Derived) -> Value {
        self.show(operands);
        let is_moved = kind == Derived::Label && operands.iter().any(Origin::is_moved);
        let kind = if is_moved { Derived::MovedLabel } else { kind };
        let scans: BTreeSet<_> = operands.iter().filter_map(Origin::source).collect();
        let value: Value = scans.into_iter().map(|scan| Origin::Derived(scan, kind, None)).collect();
        if value.is_empty() { vec![Origin::Other] } else { value }
    }

    /// One of `options`, as `CASE` or `coalesce` gives. A constant may stand in for a position if it ends no period.
    fn either(&mut self, options: Value) -> Result<Value> {
        let (mut marked, mut others): (Value, Value) = options.into_iter().partition(Origin::is_marked);
        if marked.is_empty() {
            let is_known =
                !others.contains(&Origin::Other) && others.iter().all(|it| it.is_cyclic() || self.is_small(it));
            others.retain(|other| other.source().is_some());
            others.push(if is_known { Origin::Cyclic(None) } else { Origin::Other });
            return Ok(others);
        }
        self.count(marked.len() * others.len())?;
        let is_harmless = self.agree(&marked)?
            && marked.iter().all(|origin| others.iter().all(|other| self.may_stand_in(other, origin)));
        let unknown = if is_harmless { Vec::new() } else { self.unlisted(&[&marked[..], &others].concat()) };
        let has_default = !others.iter().all(|other| self.is_caption(other));
        positions(&mut marked).for_each(|position| position.is_moved |= has_default);
        Ok([picked(marked), unknown].concat())
    }

    /// Whether the positions of different tables are on one scale. A default that one has is then as harmless to the others.
    fn agree(&mut self, origins: &[Origin]) -> Result<bool> {
        self.count(origins.len().pow(2))?;
        let agree = |first: &Origin, second: &Origin| match (first, second) {
            _ if first.scan() == second.scan() => true,
            (Origin::Position(first), Origin::Position(second)) => !self.lags(first, second),
            _ => !matches!((first, second), (Origin::Position(_), Origin::Derived(..))),
        };
        Ok(origins.iter().all(|first| origins.iter().all(|second| agree(first, second))))
    }

    fn case(&mut self, case: &Case, scope: &Scope) -> Result<Value> {
        let whens = case.when_then_expr.iter().map(|(when, _)| &**when);
        if let Some(subject) = &case.expr {
            let (subject, whens) = (self.value(subject, scope)?, self.list(whens, scope)?);
            self.meet(&subject, &whens, scope)?;
        } else {
            self.values(whens, scope)?;
        }
        let results = case.when_then_expr.iter().map(|(_, then)| &**then).chain(case.else_expr.as_deref());
        let results = self.values(results, scope)?;
        self.either(results.concat())
    }

    fn window(&mut self, call: &WindowFunction, scope: &Scope) -> Result<Value> {
        let (name, params, frame) = (call.fun.name(), &call.params, &call.params.window_frame);
        let parts = self.values(&params.partition_by, scope)?;
        self.show(&parts.concat());
        let keys = self.values(params.order_by.iter().map(|key| &key.expr), scope)?;
        let mut keys = keys.into_iter().zip(&params.order_by).filter(|(key, _)| constant(key).is_none());
        // With no order, rows go by their position.
        let unordered =
            || (scope.beneath.clone().map(|scan| Origin::Derived(scan, Derived::Label, None)).collect(), true);
        let (key, ascends) = keys.next().map_or_else(unordered, |(key, order)| (key, order.asc));
        let is_newest_first = key.iter().all(|origin| self.is_newest_first(origin, ascends));

        // A frame that reaches a written distance towards later rows ends a period.
        let is_derived = key.iter().any(|origin| matches!(origin, Origin::Derived(..)));
        let reaches_ahead = [&frame.start_bound, &frame.end_bound].into_iter().any(|bound| match bound {
            WindowFrameBound::Preceding(offset) => (is_newest_first || !ascends && is_derived) && !offset.is_null(),
            WindowFrameBound::Following(offset) => !is_newest_first && !offset.is_null(),
            WindowFrameBound::CurrentRow => false,
        });
        if frame.units == WindowFrameUnits::Range && reaches_ahead {
            self.unlisted(&key);
        }

        // The number of a row among all, oldest first, stands for its position.
        let is_running = frame.start_bound.is_unbounded() && !frame.end_bound.is_unbounded();
        let counts = name == "count" || name == "sum" && params.args.iter().all(is_constant);
        let numbers_rows = matches!(name, "row_number" | "rank" | "dense_rank") || counts && is_running;
        let value = self.total(name, &params.args, params.filter.as_deref(), scope)?;
        let is_position = numbers_rows && !is_newest_first && parts.iter().all(|part| constant(part).is_some());
        Ok(if is_position { self.derived(&key, Derived::Label) } else { value })
    }

    /// An aggregate or a window function.
    fn total(&mut self, name: &str, args: &[Expr], filter: Option<&Expr>, scope: &Scope) -> Result<Value> {
        if let Some(filter) = filter {
            self.condition(filter, Place::FILTER, scope).map(|limits| self.note(limits, 0..0))?;
        }
        let operands = self.values(args, scope)?;
        let all = operands.concat();
        let is_measured = |it: &Origin| matches!(it, Origin::Position(_) | Origin::Derived(_, Derived::Measure, _));
        let has_label = all.iter().any(|it| it.source().is_some() && !is_measured(it));
        Ok(match (name, &operands[..]) {
            ("max", _) => latest(all),
            ("lag" | "lead", [value, _, default]) => self.either([&value[..], default].concat())?,
            (_, [value, ..]) if forms::PICKERS.contains(&name) => picked(value.clone()),
            ("count" | "count_distinct" | "grouping", _) => {
                self.show(&all);
                vec![Origin::Other]
            }
            ("string_agg" | "sorted_string_agg", _) => self.derived(&all, Derived::Label),
            _ if forms::TOTALS.contains(&name) && !has_label => self.derived(&all, Derived::Measure),
            _ => self.unlisted(&all),
        })
    }

    /// A function, an operator or a cast.
    fn call(&mut self, expr: &Expr, scope: &Scope) -> Result<Value> {
        let args = forms::operands(expr);
        let operands = self.values(args.iter().copied(), scope)?;
        match (forms::name(expr), &operands[..]) {
            _ if forms::is_wrapper(expr) => return Ok(operands.concat()),
            ("nullif", [value, unwanted]) => return self.meet(value, unwanted, scope).map(|()| picked(value.clone())),
            ("coalesce", _) => {
                // An optional limit is plain when it is given.
                let given = args.iter().take_while(|arg| is_constant(arg));
                return match given.copied().find(|arg| self.fold(arg).is_ok_and(|value| !value.is_null())) {
                    Some(limit) => Ok(vec![Origin::written([limit.clone()])]),
                    None => self.either(operands.concat()),
                };
            }
            ("least" | "greatest", _) if operands.iter().flatten().any(Origin::is_marked) => {
                let marked: Value = operands.iter().flatten().filter(|it| it.is_marked()).cloned().collect();
                let limits = self.compare(&marked, Operator::Lt, &marked, Place::VALUE, scope)?;
                self.note(limits, 0..0);
                return self.either(operands.concat());
            }
            // A constant from a subquery or an outer join may be NULL, and the result is then not the one that it gives.
            _ if forms::skips_null(expr)
                && operands.iter().flatten().all(Origin::is_written)
                && args.iter().any(|arg| may_lack_a_row(arg, scope)) =>
            {
                return Ok(vec![Origin::Other]);
            }
            _ => {}
        }
        let varying: Vec<_> = (0..operands.len()).filter(|&nth| constant(&operands[nth]).is_none()).collect();
        let step = || {
            let mut constants = operands.iter().map(|operand| constant(operand).cloned());
            let replace = |_| Ok(Transformed::yes(constants.next().flatten().unwrap_or_else(|| col(OPERAND))));
            expr.clone().map_children(replace).map(|call| call.data)
        };
        Ok(match varying[..] {
            [] => vec![Origin::written([step()?])],
            [nth] if operands[nth] == [Origin::Other] => vec![Origin::Other],
            [nth] => {
                let form = args[nth].get_type(&scope.schema).map_or(Form::Unlisted, |from| forms::of(expr, nth, &from));
                let step = Rc::new(step()?);
                operands[nth].iter().flat_map(|origin| self.after(origin, form, &step)).collect()
            }
            _ => self.combined(expr, &operands)?,
        })
    }

    /// The origins of a call whose one varying operand has this origin.
    fn after(&mut self, origin: &Origin, form: Form, step: &Rc<Expr>) -> Value {
        let (operand, adds) = (slice::from_ref(origin), forms::is_additive(step));
        let mut next = origin.clone();
        match (&mut next, form) {
            (Origin::Cyclic(_) | Origin::Other, _) => {}
            (Origin::Written { steps, is_series: false, .. }, _) | (Origin::Written { steps, .. }, Form::Ordered) => {
                steps.push(step.clone())
            }
            (Origin::Written { .. }, _) | (_, Form::Unlisted) => return self.unlisted(operand),
            (Origin::Position(position), Form::Ordered) => {
                position.steps.push(step.clone());
                position.is_moved |= adds || forms::name(step) == "make_date";
                position.counts_down |= adds && self.counts_down(position);
            }
            (Origin::Derived(_, kind, _), _) if adds => {
                let mut constants = forms::operands(step).into_iter().filter(|it| is_constant(it));
                if !constants.all(|constant| self.is_small(&Origin::written([constant.clone()]))) {
                    return self.unlisted(operand);
                } else if *kind == Derived::Label {
                    *kind = Derived::MovedLabel;
                }
            }
            (Origin::Derived(_, Derived::Measure, _), Form::Ordered | Form::Cyclic | Form::Remainder) => {}
            (_, Form::Cyclic | Form::Remainder) if form == Form::Cyclic || self.has_come_round(origin, step) => {
                self.show(operand);
                next = Origin::Cyclic(origin.scan());
            }
            _ => return self.derived(operand, Derived::Label),
        }
        vec![next]
    }

    /// The origins of a call with several operands that vary.
    fn combined(&mut self, call: &Expr, operands: &[Value]) -> Result<Value> {
        let origins: Value = operands.iter().filter(|it| constant(it).is_none()).flatten().cloned().collect();
        let all = |is: fn(&Origin) -> bool| origins.iter().all(is);
        let is_distance = forms::is_difference(call) && all(|it| matches!(it, Origin::Position(_)) && !it.is_moved());
        let adds = forms::is_additive(call) && all(|it| it.is_marked() || it.is_cyclic()) && self.agree(&origins)?;
        Ok(if all(Origin::is_cyclic) {
            picked(origins)
        } else if adds && (is_distance || all(|it| matches!(it, Origin::Derived(_, Derived::Measure, _)))) {
            self.derived(&origins, Derived::Measure)
        } else if adds || forms::joins_parts(call) {
            self.derived(&origins, Derived::Label)
        } else {
            self.unlisted(&origins)
        })
    }
}

/// Whether `expr` reads a subquery, or a column that may be NULL.
fn may_lack_a_row(expr: &Expr, scope: &Scope) -> bool {
    let may_be_null = |part: &Expr| match part {
        Expr::Column(_) | Expr::OuterReferenceColumn(..) => part.nullable(&scope.schema),
        _ => Ok(matches!(part, Expr::ScalarSubquery(_))),
    };
    expr.exists(may_be_null).unwrap_or(true)
}

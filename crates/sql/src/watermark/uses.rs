//! How a block or a time may be shown, sorted and grouped by. Any other use requires its table to be closed.

use super::origins::{Form, OPERAND, Origin, Value, changed, constant, picked};
use super::{Scope, Walk, conditions::Place, forms};
use crate::{exact::function::Exact, lower::coercion::is_constant};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, Subquery, WindowFrameBound, WindowFrameUnits, col};
use std::{rc::Rc, slice};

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
                self.read_marks(found.cloned().unwrap_or_else(|| vec![Origin::Other]))
            }
            _ if is_constant(expr) => vec![Origin::written([expr.clone()])],
            _ if let Some(limits) = self.test(expr, Place::VALUE, scope)? => {
                self.note(limits, 0..0);
                vec![Origin::Other]
            }
            Expr::IsNull(inner) | Expr::IsNotNull(inner) => self.value(inner, scope).map(|_| vec![Origin::Other])?,
            Expr::Exists(test) => self.subquery(&test.subquery, scope).map(|_| vec![Origin::Other])?,
            Expr::ScalarSubquery(rows) => self.subquery(rows, scope)?,
            // It is planned in another way wherever it is supported.
            Expr::SetComparison(_) => return crate::error::unsupported_subquery(),
            Expr::Case(case) => self.case(case, scope)?,
            Expr::AggregateFunction(call) => {
                self.keys(call.params.order_by.iter().map(|key| &key.expr), scope)?;
                self.total(call.func.name(), &call.params.args, call.params.filter.as_deref(), scope)?
            }
            Expr::WindowFunction(call) => self.window(call, scope)?,
            _ => self.call(expr, scope)?,
        };
        self.count(value.len()).map(|()| value)
    }

    fn subquery(&mut self, rows: &Subquery, scope: &Scope) -> Result<Value> {
        let (first, columns) = (self.scans.len(), self.columns(&rows.subquery, &scope.inputs)?);
        self.may_invert(first..self.scans.len());
        Ok(picked(columns.concat()))
    }

    pub(super) fn values<'e>(&mut self, all: impl IntoIterator<Item = &'e Expr>, scope: &Scope) -> Result<Vec<Value>> {
        all.into_iter().map(|expr| self.value(expr, scope)).collect()
    }

    /// The same for what rows are sorted or grouped by.
    pub(super) fn keys<'e>(&mut self, all: impl IntoIterator<Item = &'e Expr>, scope: &Scope) -> Result<Vec<Value>> {
        self.values(all, scope).inspect(|keys| self.show(&keys.concat()))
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
        self.required.extend(operands.iter().filter_map(Origin::scan));
        vec![Origin::Other]
    }

    /// Judges a result or a key.
    pub(super) fn show(&mut self, value: &[Origin]) {
        let shifted = value.iter().filter_map(Origin::position).filter(|position| position.is_shifted);
        self.required.extend(shifted.filter_map(|position| position.scan));
    }

    /// The origins of a label that is put together from `parts`, or of the distance between two of them.
    fn label(&self, mut parts: Value) -> Value {
        parts.retain(Origin::is_position);
        let label = changed(parts, |it| (it.form, it.steps, it.is_of_row) = (Form::Label, Vec::new(), false));
        if label.is_empty() { vec![Origin::Other] } else { label }
    }

    /// One of `options`, as `CASE` or `coalesce` gives. Anything that stands in for a position may be a period's end.
    fn either(&mut self, mut options: Value) -> Value {
        options.retain(|option| !self.are_all(option, |value| value.is_null()));
        if !options.is_empty() && options.iter().all(Origin::is_position) {
            picked(options)
        } else {
            self.unlisted(&options)
        }
    }

    fn case(&mut self, case: &Case, scope: &Scope) -> Result<Value> {
        let whens = case.when_then_expr.iter().map(|(when, _)| &**when);
        if let Some(subject) = &case.expr {
            let (subject, whens) = (self.value(subject, scope)?, self.list(whens, scope)?);
            self.meet(&subject, &whens)?;
        } else {
            self.values(whens, scope)?;
        }
        let results = case.when_then_expr.iter().map(|(_, then)| &**then).chain(case.else_expr.as_deref());
        self.values(results, scope).map(|results| self.either(results.concat()))
    }

    fn window(&mut self, call: &WindowFunction, scope: &Scope) -> Result<Value> {
        let (params, frame) = (&call.params, &call.params.window_frame);
        self.keys(&params.partition_by, scope)?;
        let order = self.keys(params.order_by.iter().map(|key| &key.expr), scope)?;
        let is_offset = |bound: &WindowFrameBound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow;
        if frame.units == WindowFrameUnits::Range && (is_offset(&frame.start_bound) || is_offset(&frame.end_bound)) {
            self.unlisted(&order.concat());
        }
        // To rank by a day or a bucket is to number periods from the data. To rank by a block only counts rows.
        if ["row_number", "rank", "dense_rank"].contains(&call.fun.name()) {
            let is_period = |key: &Origin| key.position().is_some_and(|position| !position.is_bare());
            return Ok(self.label(order.into_iter().flatten().filter(is_period).collect()));
        }
        self.total(call.fun.name(), &params.args, params.filter.as_deref(), scope)
    }

    /// An aggregate or a window function.
    fn total(&mut self, name: &str, args: &[Expr], filter: Option<&Expr>, scope: &Scope) -> Result<Value> {
        if let Some(filter) = filter {
            self.condition(filter, Place::FILTER, scope).map(|limits| self.note(limits, 0..0))?;
        }
        let operands = self.values(args, scope)?;
        Ok(match (name, &operands[..]) {
            ("lag" | "lead", [value, _, default]) => self.either([&value[..], default].concat()),
            (_, [value, ..]) if forms::PICKERS.contains(&name) => picked(value.clone()),
            ("count" | "count_distinct" | "grouping", _) => {
                self.show(&operands.concat());
                vec![Origin::Other]
            }
            // These have their sort keys among their arguments, and the value last.
            ("sorted_array_agg" | "sorted_string_agg", [keys @ .., value]) => {
                self.show(&keys.concat());
                if name == "sorted_array_agg" { picked(value.clone()) } else { self.label(value.clone()) }
            }
            _ => self.unlisted(&operands.concat()),
        })
    }

    /// A function, an operator or a cast.
    fn call(&mut self, expr: &Expr, scope: &Scope) -> Result<Value> {
        let args = forms::operands(expr);
        let operands = self.values(args.iter().copied(), scope)?;
        match forms::name(expr) {
            _ if forms::is_wrapper(expr) => return Ok(operands.concat()),
            "nullif" => return self.meet(&operands[0], &operands[1]).map(|()| picked(operands[0].clone())),
            "coalesce" => {
                // An optional limit is plain when it is given.
                let given = args.iter().take_while(|arg| is_constant(arg));
                return Ok(match given.copied().find(|arg| self.fold(arg).is_ok_and(|value| !value.is_null())) {
                    Some(limit) => vec![Origin::written([limit.clone()])],
                    None => self.either(operands.concat()),
                });
            }
            "least" | "greatest" if operands.iter().flatten().any(Origin::is_position) => {
                return Ok(self.unlisted(&operands.concat()));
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
        let adds = forms::is_additive(expr);
        Ok(match varying[..] {
            [] => vec![Origin::written([step()?])],
            [nth] if operands[nth] == [Origin::Other] => vec![Origin::Other],
            [nth] => {
                let form = args[nth].get_type(&scope.schema).ok().and_then(|from| forms::of(expr, nth, &from));
                let step = Rc::new(step()?);
                let shifts = adds && operands.iter().filter_map(constant).any(|term| self.may_be_an_end(term));
                operands[nth].iter().flat_map(|origin| self.after(origin, &step, form, shifts)).collect()
            }
            _ if forms::joins_parts(expr) || adds && operands.iter().flatten().all(Origin::is_position) => {
                self.label(operands.concat())
            }
            _ => self.unlisted(&operands.concat()),
        })
    }

    /// Whether a constant that is added or subtracted is a number or a date. A negation is planned as `0 - x`.
    fn may_be_an_end(&self, term: &Expr) -> bool {
        let is_interval =
            matches!(term.get_type(&DFSchema::empty()), Ok(DataType::Interval(_) | DataType::Duration(_)));
        let float = || self.fold(&Exact::Cast(DataType::Float64).call(vec![term.clone()]));
        !is_interval && !float().is_ok_and(|value| value == 0f64.into())
    }

    /// The origins of a `step` whose one varying operand has this origin.
    fn after(&mut self, origin: &Origin, step: &Rc<Expr>, form: Option<Form>, shifts: bool) -> Value {
        let mut next = origin.clone();
        match (&mut next, form) {
            (Origin::Written { steps, is_series: false, .. }, _)
            | (Origin::Written { steps, .. }, Some(Form::Ordered)) => steps.push(step.clone()),
            (Origin::Position(position), Some(form)) => {
                position.form = match (position.form, form) {
                    (Form::Ordered, form) => form,
                    (Form::Hour, Form::Ordered) => Form::Hour,
                    (Form::Period, Form::Ordered) if forms::cast_to(step).is_some() => Form::Period,
                    _ => Form::Label,
                };
                position.steps.push(step.clone());
                position.is_shifted |= shifts;
            }
            _ => return self.unlisted(slice::from_ref(origin)),
        }
        vec![next]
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

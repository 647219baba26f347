//! Windows, and aggregates that depend on the order of their rows.

use super::names::normalized;
use crate::error::{QueryError, invalid};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{AggregateFunctionParams, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast,
};
use datafusion::sql::sqlparser::ast::{self, NamedWindowExpr, Select, WindowSpec, WindowType, visit_expressions_mut};
use std::ops::ControlFlow;

/// These give the same for rows in any order.
const RANKS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];
/// These do not.
const COLLECTORS: [&str; 5] = ["array_agg", "string_agg", "first_value", "last_value", "nth_value"];

/// Fills in what `OVER (w ORDER BY ...)` takes from `w`, which DataFusion would ignore.
///
/// The subqueries of `select` must have had their turn, so that no window is left in them to be filled from outside.
pub(super) fn inherit(select: &mut Select) -> Result<(), QueryError> {
    let mut known = Vec::new();
    for window in &mut select.named_window {
        if let NamedWindowExpr::WindowSpec(spec) = &mut window.1 {
            fill(spec, &known)?;
            known.push((normalized(&window.0), spec.clone()));
        }
    }
    let in_call = |expr: &mut ast::Expr| match expr {
        ast::Expr::Function(ast::Function { over: Some(WindowType::WindowSpec(spec)), .. }) => {
            fill(spec, &known).map_or_else(ControlFlow::Break, ControlFlow::Continue)
        }
        _ => ControlFlow::Continue(()),
    };
    visit_expressions_mut(&mut select.projection, in_call).break_value().map_or(Ok(()), Err)
}

fn fill(spec: &mut WindowSpec, known: &[(String, WindowSpec)]) -> Result<(), QueryError> {
    let Some(name) = spec.window_name.take() else { return Ok(()) };
    let Some((_, base)) = known.iter().find(|(known, _)| *known == normalized(&name)) else {
        return invalid!("there is no window {name}");
    };
    let is_ordered_twice = !base.order_by.is_empty() && !spec.order_by.is_empty();
    if base.window_frame.is_some() || !spec.partition_by.is_empty() || is_ordered_twice {
        return invalid!("a window can only add an order or a frame to {name}, which must have no frame");
    }
    spec.partition_by.clone_from(&base.partition_by);
    spec.order_by.extend(base.order_by.iter().cloned());
    Ok(())
}

/// Refuses a window that [`inherit`] did not reach, such as one in `ORDER BY`.
pub(super) fn check_inherited(statement: &ast::Statement) -> Result<(), QueryError> {
    let found = ast::visit_expressions(statement, |expr| match expr {
        ast::Expr::Function(ast::Function { over: Some(WindowType::WindowSpec(spec)), .. }) => {
            spec.window_name.clone().map_or(ControlFlow::Continue(()), ControlFlow::Break)
        }
        _ => ControlFlow::Continue(()),
    });
    found.break_value().map_or(Ok(()), |name| invalid!("the window {name} can be extended only in the list of results"))
}

pub(super) fn check_call(call: &WindowFunction, schema: &DFSchema) -> Result<()> {
    let (name, args) = (call.fun.name(), &call.params.args);
    let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
    let is_sliding = is_aggregate && !call.params.window_frame.start_bound.is_unbounded();
    let has_floats = || args.iter().any(|arg| arg.get_type(schema).is_ok_and(|it| it.is_floating()));
    let (frame, key) = (&call.params.window_frame, call.params.order_by.first());
    let is_by_date = key.is_some_and(|key| matches!(key.expr.get_type(schema), Ok(DataType::Date32)));
    match name {
        _ if is_by_date && [&frame.start_bound, &frame.end_bound].into_iter().any(has_hours) => {
            invalid!("a RANGE over dates takes whole days: cast them to timestamp")
        }
        "array_agg" | "string_agg" => invalid!("{name} over a window would copy its rows into every row: use GROUP BY"),
        "lag" | "lead" if args.get(1).and_then(Expr::as_literal).is_some_and(|offset| offset.is_null()) => {
            invalid!("the offset of {name} cannot be NULL")
        }
        // A large value that has left the frame would have rounded away the small ones beside it.
        _ if is_sliding && !["count", "min", "max"].contains(&name) && has_floats() => {
            invalid!("{name} of floats over a sliding frame loses digits: use NUMERIC")
        }
        _ => Ok(()),
    }
}

/// Gives a `RANGE` with offsets a key to which they can be added. DataFusion takes a sum that overflows for the end of
/// the partition, and an offset from text for none.
pub(super) fn widen_range(call: &mut WindowFunction, schema: &DFSchema) -> Result<()> {
    let frame = &call.params.window_frame;
    let is_offset = |bound: &WindowFrameBound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow;
    if frame.units != WindowFrameUnits::Range || !(is_offset(&frame.start_bound) || is_offset(&frame.end_bound)) {
        return Ok(());
    }
    for key in &mut call.params.order_by {
        match key.expr.get_type(schema)? {
            from if from.is_integer() => key.expr = cast(std::mem::take(&mut key.expr), DataType::Decimal128(38, 0)),
            from if from.is_numeric() || from.is_temporal() => {}
            _ => return invalid!("a RANGE with an offset needs an integer, a float or a time to order by"),
        }
    }
    Ok(())
}

/// DataFusion would drop them when it adds them to a date.
fn has_hours(bound: &WindowFrameBound) -> bool {
    use WindowFrameBound::{Following, Preceding};
    let (Preceding(offset) | Following(offset)) = bound else { return false };
    matches!(offset, ScalarValue::IntervalMonthDayNano(Some(offset)) if offset.nanoseconds != 0)
}

/// PostgreSQL hands a sorted subquery's rows on in order. Here only the function's own `ORDER BY` decides it.
pub(super) fn check_order_is_stated(step: &LogicalPlan) -> Result<()> {
    let (calls, mut rows) = match step {
        LogicalPlan::Aggregate(step) => (&step.aggr_expr, &*step.input),
        LogicalPlan::Window(step) => (&step.window_expr, &*step.input),
        _ => return Ok(()),
    };
    let takes_input_order = |call: &Expr| match call.clone().unalias() {
        Expr::AggregateFunction(call) => call.params.order_by.is_empty() && COLLECTORS.contains(&call.func.name()),
        Expr::WindowFunction(call) => {
            let frame = &call.params.window_frame;
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            let counts_rows = match &call.fun {
                WindowFunctionDefinition::AggregateUDF(_) => frame.units == WindowFrameUnits::Rows && !is_whole,
                other => !RANKS.contains(&other.name()),
            };
            counts_rows && call.params.order_by.iter().all(|key| key.expr.as_literal().is_some())
        }
        _ => false,
    };
    use LogicalPlan::{Filter, Limit, Projection, Sort, SubqueryAlias, Window};
    while let (Filter(_) | Limit(_) | Projection(_) | SubqueryAlias(_) | Window(_), [input]) =
        (rows, &rows.inputs()[..])
    {
        rows = input;
    }
    let is_sorted = matches!(rows, Sort(_));
    if is_sorted && calls.iter().any(takes_input_order) {
        return invalid!("a subquery's order does not reach an aggregate or window: give it its own ORDER BY");
    }
    // To share a sort, DataFusion may turn an aggregate round, which one with DISTINCT then forgets.
    let ordered: Vec<_> = calls.iter().filter_map(aggregate_of).filter(|call| !call.order_by.is_empty()).collect();
    let has_other_order = is_sorted || ordered.iter().any(|call| call.order_by != ordered[0].order_by);
    if has_other_order && ordered.iter().any(|call| call.distinct) {
        return invalid!("an aggregate with DISTINCT and ORDER BY cannot stand beside another order: use a subquery");
    }
    Ok(())
}

fn aggregate_of(call: &Expr) -> Option<&AggregateFunctionParams> {
    match call {
        Expr::Alias(alias) => aggregate_of(&alias.expr),
        Expr::AggregateFunction(call) => Some(&call.params),
        _ => None,
    }
}

//! Windows that DataFusion would misread.

use crate::error::invalid;
use crate::exact::function::Exact;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Window, WindowFrame, WindowFrameBound, WindowFrameUnits, cast,
};
use std::sync::Arc;

/// DataFusion takes a time that is out of range for the end of the partition, with the rows that have no time.
const MAX_YEARS: i32 = 10_000;
const DAY_NANOS: i128 = 86_400_000_000_000;

pub(crate) fn check_call(call: &WindowFunction, schema: &DFSchema) -> Result<()> {
    let (name, args) = (call.fun.name(), &call.params.args);
    let (frame, key) = (&call.params.window_frame, call.params.order_by.first());
    check_frame(frame)?;
    let is_by_date = key.is_some_and(|key| matches!(key.expr.get_type(schema), Ok(DataType::Date32)));
    match name {
        _ if is_by_date && [&frame.start_bound, &frame.end_bound].into_iter().any(has_hours) => {
            invalid!(Unsupported: "a RANGE over dates takes whole days: cast them to timestamp")
        }
        "lag" | "lead" | "nth_value" if args.get(1).is_some_and(|count| !is_count(count, name == "nth_value")) => {
            invalid!(Unsupported: "{name} takes a literal number of rows, which nth_value counts from 1")
        }
        _ => Ok(()),
    }
}

/// Refuses a frame that may start after it ends, for any row. DataFusion would take rows out of a total that were never
/// in it. Its own check takes a month for longer than any number of days, and lets a negative interval pass.
fn check_frame(frame: &WindowFrame) -> Result<()> {
    use WindowFrameBound::{Following, Preceding};
    for offset in [&frame.start_bound, &frame.end_bound].into_iter().filter_map(offset_of) {
        let ScalarValue::IntervalMonthDayNano(Some(offset)) = offset else { continue };
        if offset.months < 0 || offset.days < 0 || offset.nanoseconds < 0 {
            return invalid!("no part of a frame's offset may be negative: change PRECEDING or FOLLOWING instead");
        } else if offset.months / 12 + offset.days / 365 > MAX_YEARS {
            return invalid!("a frame's offset may be {MAX_YEARS} years at most: write UNBOUNDED instead");
        }
    }
    let (near, far) = match (&frame.start_bound, &frame.end_bound) {
        (Following(near), Following(far)) | (Preceding(far), Preceding(near)) if !far.is_null() => (near, far),
        _ => return Ok(()),
    };
    let is_in_order = match (near, far) {
        (ScalarValue::IntervalMonthDayNano(Some(near)), ScalarValue::IntervalMonthDayNano(Some(far))) => {
            let days = 28 * i128::from(far.months - near.months) + i128::from(far.days - near.days);
            // `<=` compares months first, so the further offset has no fewer, and the shortest month is the worst case.
            near <= far && days * DAY_NANOS + i128::from(far.nanoseconds) >= i128::from(near.nanoseconds)
        }
        _ => near <= far,
    };
    if !is_in_order {
        return invalid!(
            Unsupported: "a frame that may start after it ends is not supported: put its offsets in order, and write \
            intervals in the same units, since a month has 28 to 31 days"
        );
    }
    Ok(())
}

/// DataFusion takes NULL for 1, and has `nth_value` count back from the end.
fn is_count(count: &Expr, is_positive: bool) -> bool {
    match (count, Exact::of(count)) {
        (Expr::Cast(cast), _) => is_count(&cast.expr, is_positive),
        (_, Some((Exact::Cast(_), [inner]))) => is_count(inner, is_positive),
        (Expr::Literal(value, _), _) => {
            matches!(value.cast_to(&DataType::Int64), Ok(ScalarValue::Int64(Some(rows))) if rows > 0 || !is_positive)
        }
        (other, _) => matches!(other, Expr::Placeholder(_)),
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
    // The planner gives each offset as text. DataFusion would round a fraction for a key that is an integer.
    let offsets = || [&frame.start_bound, &frame.end_bound].into_iter().filter_map(|it| offset_of(it)?.try_as_str()?);
    let has_fraction = offsets().any(|text| text.parse::<f64>().is_ok() && text.parse::<i128>().is_err());
    let has_interval = offsets().any(|text| text.parse::<f64>().is_err());
    let has_number = offsets().any(|text| text.parse::<f64>().is_ok());
    for key in &mut call.params.order_by {
        match key.expr.get_type(schema)? {
            from if has_fraction && !from.is_floating() => {
                return invalid!(Unsupported: "a RANGE whose offset is not an integer needs a float to order by");
            }
            from if has_interval && from.is_numeric() => {
                return invalid!(Unsupported: "the offset of a RANGE over numbers must be a number with no quotes");
            }
            // DataFusion would take the number for months.
            DataType::Date32 | DataType::Timestamp(..) if has_number => {
                return invalid!(Unsupported: "the offset of a RANGE over dates or times must be an interval, such as '7 days'");
            }
            from if from.is_integer() => key.expr = cast(std::mem::take(&mut key.expr), DataType::Decimal128(38, 0)),
            from if from.is_numeric() || matches!(from, DataType::Date32 | DataType::Timestamp(..)) => {}
            _ => {
                return invalid!(
                    Unsupported: "a RANGE with an offset needs an integer, a float, a date or a timestamp to order by"
                );
            }
        }
    }
    Ok(())
}

/// A step's windows must have one order, and [`widen_range`] may have changed that of some.
pub(super) fn by_order(step: Window) -> Result<LogicalPlan> {
    let order = |call: &Expr| match call.clone().unalias() {
        Expr::WindowFunction(call) => call.params.order_by,
        _ => Vec::new(),
    };
    let mut alike = step.window_expr.chunk_by(|one, next| order(one) == order(next));
    let add = |rows, calls: &[Expr]| Window::try_new(calls.to_vec(), Arc::new(rows)).map(LogicalPlan::Window);
    alike.try_fold(Arc::unwrap_or_clone(step.input), add)
}

/// DataFusion would drop them when it adds them to a date.
fn has_hours(bound: &WindowFrameBound) -> bool {
    matches!(offset_of(bound), Some(ScalarValue::IntervalMonthDayNano(Some(offset))) if offset.nanoseconds != 0)
}

fn offset_of(bound: &WindowFrameBound) -> Option<&ScalarValue> {
    use WindowFrameBound::{Following, Preceding};
    if let Preceding(offset) | Following(offset) = bound { Some(offset) } else { None }
}

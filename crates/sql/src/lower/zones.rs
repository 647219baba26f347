//! Writes a session's time zone into its plan.
//!
//! Every instant has the type of one in UTC, and DataFusion works in UTC. So each operation that depends on the zone becomes
//! a call that names it, as `AT TIME ZONE` does. The check of limits and the nodes that run fragments then need no setting.

use super::intervals::is_span;
use super::times::{clock, now, unit_of};
use crate::bind::names::rewrite_step;
use crate::error::invalid;
use crate::exact::{function::Exact, time::Clock, written::Written, zone::Zone};
use datafusion::arrow::datatypes::DataType::{self, Date32, Int64, List, Timestamp};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, Operator, WindowFrameBound, cast};

/// These give the same in any zone, as do those that start with `array_`, but for `array_to_string`.
const ZONELESS: [&str; 8] = ["now", "date_bin", "coalesce", "nullif", "greatest", "least", "make_array", "cardinality"];

/// `plan` must be in its exact form.
pub fn localize(plan: LogicalPlan, zone: &Zone) -> Result<Transformed<LogicalPlan>> {
    if zone.is_utc() {
        return Ok(Transformed::no(plan));
    }
    plan.transform_up_with_subqueries(|step| {
        rewrite_step(step, &mut |expr, schema| localize_expr(expr, zone, schema))?
            .map_data(LogicalPlan::recompute_schema)
    })
}

/// Refuses a plan in which DataFusion's type coercion has put a conversion in UTC.
pub fn check(plan: &LogicalPlan, zone: &Zone) -> Result<()> {
    if !zone.is_utc() && localize(plan.clone(), zone)?.transformed {
        return invalid!(Unsupported: "a time with a zone meets one without, which needs a cast to timestamptz here");
    }
    Ok(())
}

pub(crate) fn localize_expr(expr: Expr, zone: &Zone, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if zone.is_utc() {
        return Ok(Transformed::no(expr));
    }
    expr.transform_up(|part| {
        Ok(localized(&part, zone.name(), schema)?.map_or_else(|| Transformed::no(part), Transformed::yes))
    })
}

fn has_zone(data_type: &DataType) -> bool {
    match data_type {
        List(item) => has_zone(item.data_type()),
        other => matches!(other, Timestamp(_, Some(_))),
    }
}

fn refused<T>(what: impl std::fmt::Display) -> Result<T> {
    invalid!(Unsupported: "{what} is supported only in UTC: use AT TIME ZONE, or SET TIME ZONE 'UTC'")
}

/// `None` where the zone makes no difference.
fn localized(expr: &Expr, zone: &str, schema: &DFSchema) -> Result<Option<Expr>> {
    let is_instant = |expr: &Expr| expr.get_type(schema).is_ok_and(|it| has_zone(&it));
    Ok(Some(match (expr, Exact::of(expr)) {
        (_, Some((Exact::Time(Clock::Read(Written::Instant)), [text]))) => {
            clock(Clock::ReadIn(zone.into()), text.clone())
        }
        (_, Some((Exact::Time(Clock::Text), [time]))) if is_instant(time) => {
            clock(Clock::TextIn(zone.into()), time.clone())
        }
        (_, Some((Exact::Time(Clock::CommonEra), [time]))) if is_instant(time) => {
            clock(Clock::CommonEra, wall(time, zone))
        }
        (_, Some(_)) => return Ok(None),
        (Expr::Cast(Cast { expr, field }), _) => match (&expr.get_type(schema)?, field.data_type()) {
            (from, to) if has_zone(from) == has_zone(to) => return Ok(None),
            (DataType::Null | Int64, _) | (_, Int64) => return Ok(None),
            (List(item), _) if item.data_type().is_null() => return Ok(None),
            (Date32 | Timestamp(_, None), Timestamp(..)) => clock(Clock::FromWall(zone.into()), (**expr).clone()),
            (Timestamp(..), to) if to.is_temporal() => cast(wall(expr, zone), to.clone()),
            (from, to) => return refused(format_args!("a cast from {from} to {to}")),
        },
        (Expr::BinaryExpr(binary), _) if matches!(binary.op, Operator::Plus | Operator::Minus) => {
            let mut operands = [&*binary.left, &*binary.right];
            operands.sort_by_key(|operand| !is_instant(operand));
            if !is_instant(operands[0]) || !is_span(&operands[1].get_type(schema)?) || !is_instant(expr) {
                return Ok(None);
            }
            let add = Clock::Add { zone: zone.into(), subtracts: binary.op == Operator::Minus };
            Exact::Time(add).call(operands.map(Expr::clone).into())
        }
        (Expr::ScalarFunction(call), _) if call.name() == "current_date" => cast(wall(&now(), zone), Date32),
        (Expr::ScalarFunction(call), _) if is_instant(expr) || call.args.iter().any(is_instant) => {
            return localized_call(call, zone);
        }
        (Expr::WindowFunction(call), _)
            if call.params.order_by.iter().any(|key| is_instant(&key.expr))
                && [&call.params.window_frame.start_bound, &call.params.window_frame.end_bound]
                    .into_iter()
                    .any(has_days) =>
        {
            return refused("a RANGE of days or months over times with a zone");
        }
        _ => return Ok(None),
    }))
}

fn wall(time: &Expr, zone: &str) -> Expr {
    clock(Clock::ToWall(zone.into()), time.clone())
}

fn localized_call(call: &ScalarFunction, zone: &str) -> Result<Option<Expr>> {
    Ok(Some(match (call.name(), &call.args[..]) {
        ("date_part", [unit, time]) => call.func.call(vec![unit.clone(), wall(time, zone)]),
        ("date_trunc", [unit, time]) => {
            let within_day = |micros| clock(Clock::Truncate { zone: zone.into(), micros }, time.clone());
            match unit_of(unit).as_deref() {
                Some("second") => return Ok(None),
                Some("minute") => within_day(60_000_000),
                Some("hour") => within_day(3_600_000_000),
                _ => clock(Clock::FromWall(zone.into()), call.func.call(vec![unit.clone(), wall(time, zone)])),
            }
        }
        (name, _) if ZONELESS.contains(&name) || name.starts_with("array_") && name != "array_to_string" => {
            return Ok(None);
        }
        (name, _) => return refused(format_args!("{name} of a time")),
    }))
}

fn has_days(bound: &WindowFrameBound) -> bool {
    let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else { return false };
    matches!(offset, ScalarValue::IntervalMonthDayNano(Some(offset)) if offset.months != 0 || offset.days != 0)
}

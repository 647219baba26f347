//! Operations on dates and times that DataFusion would answer differently from PostgreSQL.

use super::formats;
use super::intervals::{self, is_span};
use crate::error::invalid;
use crate::exact::time::{Clock, INTERVAL, WALL_TIME, instant_type};
use crate::exact::{NUMERIC, WHOLE, arithmetic::Operation, function::Exact, written::Written, zone::Zone};
use datafusion::arrow::datatypes::DataType::{self, Date32, Duration, Int64, Interval, Time64, Timestamp};
use datafusion::arrow::datatypes::TimeUnit;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, ScalarUDF, binary_expr, cast, lit, when};

pub(crate) fn text_of(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

pub(crate) fn clock(clock: Clock, expr: Expr) -> Expr {
    Exact::Time(clock).call(vec![expr])
}

/// `timezone(zone, time)`, which `AT TIME ZONE` is parsed into.
pub(super) fn in_zone(args: &[Expr], types: &[DataType]) -> Result<Expr> {
    let (Some(zone), [_, time]) = (args.first().and_then(text_of), args) else {
        return invalid!(Unsupported: "a time zone must be written as a literal");
    };
    Zone::written(zone)?;
    Ok(match &types[1] {
        Timestamp(_, None) => clock(Clock::FromWall(zone.into()), time.clone()),
        from => clock(Clock::ToWall(zone.into()), converted(time.clone(), from, &instant_type())?),
    })
}

/// DataFusion's has no zone, and is the time in UTC.
pub(crate) fn now() -> Expr {
    clock(Clock::FromWall("UTC".into()), datafusion::functions::datetime::expr_fn::now())
}

/// `to_timestamp` of a number, which PostgreSQL takes as a float. DataFusion's has no zone, and stops at the year 2262.
pub(crate) fn from_seconds(seconds: Expr) -> Expr {
    clock(Clock::FromSeconds, Exact::Cast(DataType::Float64).call(vec![seconds]))
}

/// A cast that the user wrote, from or to a time.
pub(crate) fn converted(expr: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
    Ok(match (from, to) {
        _ if from.is_numeric() || to.is_numeric() => {
            return invalid!("times and numbers do not mix: use extract(epoch from ...) or to_timestamp");
        }
        _ if from.is_string()
            && let Some(written) = Written::of(to) =>
        {
            // A malformed literal is an error even where no row would reach it. An instant waits for the session's zone.
            let read = |text: &ScalarValue| Ok(written.read(&text.to_array()?, &Zone::default())?);
            let value: Result<_> = expr.as_literal().map(read).transpose();
            match value? {
                Some(value) if written != Written::Instant => lit(ScalarValue::try_from_array(&value, 0)?),
                _ => clock(Clock::Read(written), expr),
            }
        }
        _ if to.is_string() && has_own_text(from) => clock(Clock::Text, expr),
        (Duration(_), &INTERVAL) => clock(Clock::Split, expr),
        _ => cast(expr, to.clone()),
    })
}

/// Whether DataFusion would spell this type differently from PostgreSQL.
fn has_own_text(data_type: &DataType) -> bool {
    matches!(data_type, Date32 | Timestamp(..) | Time64(_)) || is_span(data_type)
}

/// Writes a time that is joined to text as its cast to text does.
pub(super) fn as_text(expr: &mut Expr, data_type: &DataType) {
    if has_own_text(data_type) {
        *expr = clock(Clock::Text, std::mem::take(expr));
    }
}

/// The type in which values meet, if one of them is a date, a time or an interval.
pub(crate) fn common_type(types: &[DataType]) -> Option<DataType> {
    Some(match types.iter().find(|other| other.is_temporal())? {
        span if is_span(span) => INTERVAL,
        _ if types.iter().any(|other| matches!(other, Timestamp(_, Some(_)))) => instant_type(),
        _ if types.iter().any(|other| matches!(other, Timestamp(..))) => WALL_TIME,
        other => other.clone(),
    })
}

/// Whether an instant meets a date or a time with no zone, which the session's zone then places.
pub(super) fn needs_zone(types: &[DataType]) -> bool {
    types.iter().any(|it| matches!(it, Timestamp(_, Some(_))))
        && types.iter().any(|it| matches!(it, Date32 | Timestamp(_, None)))
}

/// Readies values that are compared. DataFusion would turn a date into nanoseconds, which end in 2262.
pub(crate) fn compare(exprs: &mut [&mut Expr], types: &[DataType]) -> Result<()> {
    let Some(common) = common_type(types) else { return Ok(()) };
    for (expr, from) in exprs.iter_mut().zip(types) {
        let is_text = text_of(expr).is_some() || from.is_string() && matches!(common, Time64(_));
        if from.is_numeric() || is_text || *from == Date32 && matches!(common, Timestamp(..)) {
            **expr = converted(std::mem::take(*expr), from, &common)?;
        }
        if common == INTERVAL && !matches!(expr, Expr::Placeholder(_)) {
            **expr = intervals::length(std::mem::take(*expr));
        }
    }
    Ok(())
}

/// Arithmetic on anything but exact numbers.
pub(crate) fn arithmetic(operator: Operator, mut args: Vec<Expr>, types: &[DataType]) -> Result<Expr> {
    if let Some(scaled) = intervals::scaled(operator, &args, types)? {
        return Ok(scaled);
    }
    for (nth, arg) in args.iter_mut().enumerate() {
        let to = match (&types[nth], &types[1 - nth]) {
            // DataFusion would drop the hours.
            (Date32, Duration(_) | Interval(_) | Timestamp(_, None)) => WALL_TIME,
            (Date32 | Timestamp(_, None), Timestamp(_, Some(_))) => instant_type(),
            (Duration(_), other) if is_span(other) || other.is_string() => INTERVAL,
            (_, Duration(_) | Interval(_)) if text_of(arg).is_some() => INTERVAL,
            (_, Timestamp(..)) if text_of(arg).is_some() && operator == Operator::Plus => INTERVAL,
            (_, other @ (Timestamp(..) | Date32)) if text_of(arg).is_some() && operator == Operator::Minus => {
                other.clone()
            }
            _ => continue,
        };
        *arg = converted(std::mem::take(arg), &types[nth], &to)?;
    }
    Ok(binary_expr(args.remove(0), operator, args.remove(0)))
}

/// A call of one of DataFusion's functions on times. `None` where its own is right.
pub(crate) fn call(function: &ScalarUDF, args: &[Expr], types: &[DataType]) -> Result<Option<Expr>> {
    let as_type = |nth: usize, to: &DataType| converted(args[nth].clone(), &types[nth], to);
    // A date that stands for a time has a zone, unless it meets a time with none.
    let time_type = |types| common_type(types).filter(|it| *it == WALL_TIME).unwrap_or_else(instant_type);
    Ok(Some(match (function.name(), types) {
        ("now", []) => now(),
        ("date_part", [_, from]) if let Some(unit) = unit_of(&args[0]) => part(function, &unit, args, from)?,
        ("date_trunc", [_, from @ (Timestamp(..) | Date32), rest @ ..]) => {
            let unit = unit_of(&args[0]).unwrap_or_default();
            let singular = unit.strip_suffix('s');
            let truncated = |time| function.call(vec![singular.map_or_else(|| args[0].clone(), lit), time]);
            match rest {
                [] if *from == Date32 => truncated(as_type(1, &instant_type())?),
                [] => truncated(args[1].clone()),
                [zone, ..] => {
                    let moved = |time, from| in_zone(&[args[2].clone(), time], &[zone.clone(), from]);
                    moved(truncated(moved(as_type(1, &instant_type())?, instant_type())?), WALL_TIME)?
                }
            }
        }
        ("date_bin", [_, Timestamp(..) | Date32, ..]) => {
            let to = time_type(&types[1..]);
            let step = as_type(0, &INTERVAL).map(|step| clock(Clock::Step, step));
            let times = (1..args.len()).map(|nth| as_type(nth, &to));
            function.call([step].into_iter().chain(times).collect::<Result<_>>()?)
        }
        ("to_char", _) => match (args.get(1).and_then(text_of), types) {
            (Some(format), [from @ (Timestamp(..) | Date32), _]) => {
                let format = formats::to_write(format)?;
                // A zone's day may start after midnight, or be skipped. DataFusion would take the instant itself in
                // nanoseconds, which end in 2262.
                let start_of_day = || as_type(0, &instant_type()).map(|instant| cast(instant, WALL_TIME));
                let time = if *from == Date32 { start_of_day()? } else { args[0].clone() };
                function.call(vec![clock(Clock::CommonEra, time), lit(format)])
            }
            _ => return invalid!(Unsupported: "to_char takes a time or a date, and a literal format"),
        },
        (name @ ("to_date" | "to_timestamp"), [from, _])
            if let Some(format) = text_of(&args[1]).filter(|_| from.is_string()) =>
        {
            let time = clock(Clock::Parse(formats::to_read(format)?), args[0].clone());
            cast(time, if name == "to_date" { Date32 } else { instant_type() })
        }
        ("to_date" | "to_timestamp", [_, _]) => return invalid!(Unsupported: "a format must be written as a literal"),
        ("make_date", [_, _, _]) => function.call([&[clock(Clock::Year, args[0].clone())], &args[1..]].concat()),
        // The result has the type of the first.
        ("nullif", [first, _]) if is_span(first) => {
            Exact::Time(Clock::Unless).call(vec![args[0].clone(), as_type(1, &INTERVAL)?])
        }
        ("nullif", [first, second]) if first.is_string() && is_span(second) => {
            Exact::Time(Clock::Unless).call(vec![as_type(0, &INTERVAL)?, as_type(1, &INTERVAL)?])
        }
        ("date_bin", [_, time, _]) if time.is_string() => return invalid!("date_bin needs the type of its time"),
        ("nullif", [first @ (Date32 | Timestamp(..)), second @ (Date32 | Timestamp(..))]) if first != second => {
            let to = time_type(types);
            let (left, right) = (as_type(0, &to)?, as_type(1, &to)?);
            match first {
                // The way back from an instant would change a time that the zone's clocks skip.
                Date32 | Timestamp(_, None) if to != WALL_TIME => unless(left.eq(right), args[0].clone(), first)?,
                _ => cast(function.call(vec![left, right]), first.clone()),
            }
        }
        _ => return Ok(None),
    }))
}

/// `value`, or NULL where `condition` holds. That has a copy of it, so each such step within another doubles the whole.
fn unless(condition: Expr, value: Expr, data_type: &DataType) -> Result<Expr> {
    const MAX_INNER_CASES: usize = 15;
    let mut cases = 0;
    value.apply(|part| {
        cases += usize::from(matches!(part, Expr::Case(_)));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if cases > MAX_INNER_CASES {
        return invalid!(
            Unsupported: "nullif is nested too deeply to compare times with and without a zone: cast them to one type"
        );
    }
    when(condition, lit(ScalarValue::try_from(data_type)?)).otherwise(value)
}

/// The `month` of `extract` or `date_trunc`.
pub(crate) fn unit_of(expr: &Expr) -> Option<String> {
    text_of(expr).map(|unit| unit.trim_matches('\'').to_lowercase())
}

/// `extract`, which gives a `numeric`.
fn part(function: &ScalarUDF, unit: &str, args: &[Expr], from: &DataType) -> Result<Expr> {
    let over = |micros: Expr, unit: i64| {
        Exact::Apply(Operation::Divide).call(vec![Exact::Cast(NUMERIC).call(vec![micros]), lit(unit)])
    };
    let time = if is_span(from) { converted(args[1].clone(), from, &INTERVAL)? } else { args[1].clone() };
    let within_minute = |time| match is_span(from) {
        true => clock(Clock::WithinMinute, time),
        false => function.call(vec![lit("microsecond"), time]),
    };
    Ok(match (unit.trim_end_matches('s'), from) {
        ("epoch", _) if is_span(from) => over(clock(Clock::Length { is_compared: false }, time), 1_000_000),
        ("epoch", Timestamp(_, Some(_))) => over(cast(cast(time, instant_type()), Int64), 1_000_000),
        ("epoch", Timestamp(..) | Date32) => over(cast(cast(time, WALL_TIME), Int64), 1_000_000),
        ("epoch", Time64(_)) => over(cast(cast(time, Time64(TimeUnit::Microsecond)), Int64), 1_000_000),
        ("second", _) => over(within_minute(time), 1_000_000),
        ("millisecond", _) => over(within_minute(time), 1000),
        ("year" | "isoyear", Timestamp(..) | Date32) => {
            cast(function.call(vec![args[0].clone(), clock(Clock::CommonEra, time)]), WHOLE)
        }
        _ => cast(function.call(vec![args[0].clone(), time]), WHOLE),
    })
}

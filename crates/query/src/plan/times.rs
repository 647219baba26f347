//! Operations on times and intervals that DataFusion would answer differently from PostgreSQL.

use super::exactness::is_constant;
use crate::error::invalid;
use crate::exact::time::{self, Clock, INTERVAL, WALL_TIME, instant_type};
use crate::exact::{NUMERIC, arithmetic::Operation, function::Exact, written::Written};
use datafusion::arrow::datatypes::DataType::{self, Date32, Duration, Int64, Interval, Timestamp};
use datafusion::common::{ExprSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, ScalarUDF, cast, lit};

/// PostgreSQL's `to_char` patterns and their `strftime` forms, the longer ones first.
const PATTERNS: [(&str, &str); 18] = [
    ("YYYY", "%Y"),
    ("IYYY", "%G"),
    ("HH24", "%H"),
    ("HH12", "%I"),
    ("DDD", "%j"),
    ("Mon", "%b"),
    ("YY", "%y"),
    ("MM", "%m"),
    ("DD", "%d"),
    ("Dy", "%a"),
    ("IW", "%V"),
    ("HH", "%I"),
    ("MI", "%M"),
    ("SS", "%S"),
    ("MS", "%3f"),
    ("US", "%6f"),
    ("AM", "%p"),
    ("\"T\"", "T"),
];

pub(super) fn text_of(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

fn is_span(data_type: &DataType) -> bool {
    matches!(data_type, Duration(_) | Interval(_))
}

fn clock(clock: Clock, expr: Expr) -> Expr {
    Exact::Time(clock).call(vec![expr])
}

/// `timezone(zone, time)`, which `AT TIME ZONE` is parsed into.
pub(super) fn in_zone(args: &[Expr], types: &[DataType]) -> Result<Expr> {
    let (Some(zone), [_, time]) = (args.first().and_then(text_of), args) else {
        return invalid!("a time zone must be written as a literal");
    };
    time::zone(zone)?;
    Ok(match &types[1] {
        Timestamp(_, None) => clock(Clock::FromWall(zone.into()), time.clone()),
        from => clock(Clock::ToWall(zone.into()), converted(time.clone(), from, &instant_type())?),
    })
}

/// `to_timestamp` of a number. DataFusion's has no zone, and stops at the year 2262.
pub(super) fn from_seconds(seconds: Expr) -> Expr {
    let micros =
        Exact::Apply(Operation::Multiply).call(vec![Exact::Cast(NUMERIC).call(vec![seconds]), lit(1_000_000i64)]);
    cast(Exact::Cast(Int64).call(vec![micros]), instant_type())
}

/// Only comparisons can order intervals by their length. Differences of times have a type that always does.
pub(super) fn check_ordered<'a>(keys: impl IntoIterator<Item = &'a Expr>, schema: &dyn ExprSchema) -> Result<()> {
    if keys.into_iter().any(|key| matches!(key.get_type(schema), Ok(Interval(_)))) {
        return invalid!("these intervals cannot be ordered: use extract(epoch from ...)");
    }
    Ok(())
}

/// A cast that the user wrote, from or to a time.
pub(super) fn converted(expr: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
    Ok(match (from, to) {
        _ if from.is_numeric() || to.is_numeric() => {
            return invalid!("times and numbers do not mix: use extract(epoch from ...) or to_timestamp");
        }
        _ if from.is_string()
            && let Some(written) = Written::of(to) =>
        {
            match expr {
                Expr::Literal(text, _) => lit(ScalarValue::try_from_array(&written.read(&text.to_array()?)?, 0)?),
                other => clock(Clock::Read(written), other),
            }
        }
        (Timestamp(..), _) if to.is_string() => clock(Clock::Text, expr),
        _ => cast(expr, to.clone()),
    })
}

/// Writes a time that is joined to text as its cast to text does.
pub(super) fn as_text(expr: &mut Expr, data_type: &DataType) {
    if let Timestamp(..) = data_type {
        *expr = clock(Clock::Text, std::mem::take(expr));
    }
}

/// The type in which values meet, if one of them is a date, a time or an interval.
pub(super) fn common_type(types: &[DataType]) -> Option<DataType> {
    Some(match types.iter().find(|other| other.is_temporal())? {
        span if is_span(span) => INTERVAL,
        _ if types.iter().any(|other| matches!(other, Timestamp(_, Some(_)))) => instant_type(),
        _ if types.iter().any(|other| matches!(other, Timestamp(..))) => WALL_TIME,
        other => other.clone(),
    })
}

/// Readies values that are compared. DataFusion would order intervals by months, then days, then the rest.
pub(super) fn compare(exprs: &mut [&mut Expr], types: &[DataType]) -> Result<()> {
    let Some(common) = common_type(types) else { return Ok(()) };
    for (expr, from) in exprs.iter_mut().zip(types) {
        if from.is_numeric() || text_of(expr).is_some() {
            **expr = converted(std::mem::take(*expr), from, &common)?;
        }
        if common == INTERVAL && !matches!(expr, Expr::Placeholder(_)) {
            **expr = clock(Clock::Length { is_compared: true }, std::mem::take(*expr));
        }
    }
    Ok(())
}

/// A date and an interval add up to a time. DataFusion would drop the hours.
pub(super) fn widen_dates(args: &mut [Expr], types: &[DataType]) {
    if types.iter().any(is_span) {
        for (date, _) in args.iter_mut().zip(types).filter(|(_, data_type)| **data_type == Date32) {
            *date = cast(std::mem::take(date), WALL_TIME);
        }
    }
}

/// `extract`, with its fractions. `None` where DataFusion's own is right.
pub(super) fn part(function: &ScalarUDF, args: &[Expr], schema: &dyn ExprSchema) -> Result<Option<Expr>> {
    let (Some(name), [_, time]) = (args.first().and_then(text_of), args) else { return Ok(None) };
    let (name, from) = (name.trim_matches('\'').to_lowercase(), time.get_type(schema)?);
    let over = |micros: Expr, unit: i64| {
        Some(Exact::Apply(Operation::Divide).call(vec![Exact::Cast(NUMERIC).call(vec![micros]), lit(unit)]))
    };
    let within_minute = || function.call(vec![lit("microsecond"), time.clone()]);
    Ok(match (&*name, &from) {
        ("epoch", _) if is_span(&from) => over(clock(Clock::Length { is_compared: false }, time.clone()), 1_000_000),
        // A difference of times that meets an interval has all its days turned into hours.
        ("day" | "days", Interval(_)) if !is_constant(time) => {
            return invalid!("the days of this interval cannot be extracted: divide its epoch by 86400");
        }
        ("day" | "days", _) => None,
        _ if is_span(&from) => return invalid!("only day and epoch can be extracted from an interval"),
        ("epoch", Timestamp(..) | Date32) => over(cast(cast(time.clone(), instant_type()), Int64), 1_000_000),
        ("s" | "sec" | "secs" | "second" | "seconds", _) => over(within_minute(), 1_000_000),
        ("ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecond" | "milliseconds", _) => {
            over(within_minute(), 1000)
        }
        _ => None,
    })
}

/// Lets `to_char` take PostgreSQL's patterns, which it would print as they are.
pub(super) fn translate_format(args: &mut [Expr], types: &[DataType]) -> Result<()> {
    let (Some(mut rest), [Timestamp(..) | Date32, _]) = (args.get(1).and_then(text_of), types) else {
        return invalid!("to_char takes a time or a date, and a literal format");
    };
    let mut format = String::new();
    while let Some(next) = rest.chars().next().filter(|_| !rest.contains('%')) {
        let literal = rest.get(..1).filter(|_| " -/:.,".contains(next)).map(|mark| (mark, mark));
        let known = PATTERNS.into_iter().find(|(pattern, _)| rest.starts_with(pattern) && !rest.starts_with("SSSS"));
        let Some((pattern, translation)) = known.or(literal) else {
            return invalid!("to_char has no pattern for '{rest:.20}'");
        };
        format.push_str(translation);
        rest = &rest[pattern.len()..];
    }
    args[1] = lit(format + rest);
    Ok(())
}

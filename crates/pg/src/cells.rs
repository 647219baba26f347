//! The PostgreSQL type of each column, and its values in text or binary.

use crate::error::{Error, Result};
use crate::{numeric, wire};
use arrayvec::ArrayVec;
use bytes::BufMut;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, StringArray};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Float64Type, Int64Type, IntervalMonthDayNano, Time64MicrosecondType,
    TimeUnit, TimestampMicrosecondType,
};
use pgwire::api::Type;
use query::Zone;
use std::borrow::Cow;
use std::io::Write;
use std::sync::Arc;

/// PostgreSQL counts from the year 2000.
pub const EPOCH_DAYS: i32 = 10_957;
pub const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;

/// Every type that a column can have, with its name in SQL and its size. The last stands in for all others.
pub const TYPES: [(Type, &str, i16); 11] = [
    (Type::BOOL, "boolean", 1),
    (Type::INT8, "bigint", 8),
    (Type::NUMERIC, "numeric", -1),
    (Type::FLOAT8, "double precision", 8),
    (Type::JSON, "json", -1),
    (Type::TIMESTAMPTZ, "timestamp with time zone", 8),
    (Type::TIMESTAMP, "timestamp without time zone", 8),
    (Type::DATE, "date", 4),
    (Type::TIME, "time without time zone", 8),
    (Type::INTERVAL, "interval", 16),
    (Type::TEXT, "text", -1),
];

/// The row of [`TYPES`] for a column. Addresses, hashes and bytes are text, so that they read as on every interface.
pub fn type_of(data_type: &DataType) -> (Type, &'static str, i16) {
    let (name, [others @ .., text]) = (query::type_name(data_type), TYPES);
    others.into_iter().find(|(kind, sql_name, _)| kind.name() == name || *sql_name == name).unwrap_or(text)
}

/// The column as values of `kind`, which the client was promised. Parameters can make its own type differ from that.
fn as_promised(column: &ArrayRef, kind: &Type, zone: &Zone) -> Result<ArrayRef> {
    let (own, name, _) = type_of(column.data_type());
    let changed = || {
        let message = format_args!("a column that was described as {kind} is now {name}: cast the parameters");
        Error::invalid("0A000", message)
    };
    match (&own, kind) {
        _ if own == *kind || column.logical_null_count() == column.len() => Ok(column.clone()),
        (&Type::NUMERIC | &Type::TEXT, &Type::INT8) => cast(column, &DataType::Int64).map_err(|_| changed()),
        (&Type::TEXT, &Type::NUMERIC | &Type::JSON) => Err(changed()),
        (&Type::TIMESTAMPTZ, _) | (_, &Type::TIMESTAMPTZ) if !zone.is_utc() => Err(changed()),
        (&Type::TEXT, _)
        | (_, &Type::TEXT)
        | (&Type::INT8 | &Type::NUMERIC, &Type::NUMERIC | &Type::FLOAT8)
        | (&Type::DATE | &Type::TIMESTAMP | &Type::TIMESTAMPTZ, &Type::TIMESTAMP | &Type::TIMESTAMPTZ) => {
            Ok(column.clone())
        }
        _ => Err(changed()),
    }
}

pub fn cells(column: &ArrayRef, kind: &Type, is_binary: bool, zone: &Zone) -> Result<BinaryArray> {
    let column = &as_promised(column, kind, zone)?;
    match (kind, is_binary) {
        (&Type::BOOL, _) => {
            let cell = |value| if is_binary { [u8::from(value)] } else { *if value { b"t" } else { b"f" } };
            Ok(cast(column, &DataType::Boolean)?.as_boolean().iter().map(|value| value.map(cell)).collect())
        }
        (&Type::INT8, true) => each::<Int64Type>(column, |value, out| out.put_i64(value)),
        (&Type::NUMERIC, true) => Ok(written(text(column)?.iter(), |text, out| numeric::encode(text.as_bytes(), out))),
        (&Type::FLOAT8, true) => each::<Float64Type>(column, |value, out| out.put_f64(value)),
        (&Type::FLOAT8, false) => {
            each::<Float64Type>(column, |value, out| out.extend(query::postgres_float(value).bytes()))
        }
        (&Type::DATE, true) => each::<Date32Type>(column, |days, out| out.put_i32(days.saturating_sub(EPOCH_DAYS))),
        (&Type::DATE, false) => {
            Ok(written(text(&cast(column, &DataType::Date32)?)?.iter(), |date, out| out.extend(with_era(date).bytes())))
        }
        (&Type::TIME, true) => each::<Time64MicrosecondType>(column, |micros, out| out.put_i64(micros)),
        (&Type::INTERVAL, _) => {
            Ok(written(query::intervals(column)?.iter(), |span, out| write_interval(span, is_binary, out)))
        }
        (&Type::TIMESTAMPTZ | &Type::TIMESTAMP, _) => {
            timestamps(column, (*kind == Type::TIMESTAMPTZ).then_some(zone), is_binary)
        }
        _ => Ok(text(column)?.into()),
    }
}

fn text(column: &ArrayRef) -> Result<StringArray> {
    let text = query::text(column)?;
    if !text.value_data().contains(&0) {
        return Ok(text);
    }
    Ok(text.iter().map(|cell| cell.map(wire::without_nul)).collect())
}

/// Fails rather than lose a value.
fn cast(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let column = if *column.data_type() == query::NUMERIC { Arc::new(query::text(column)?) } else { column.clone() };
    Ok(cast_with_options(&column, to, &CastOptions { safe: false, ..CastOptions::default() })?)
}

fn written<T>(values: impl Iterator<Item = Option<T>>, mut write: impl FnMut(T, &mut Vec<u8>)) -> BinaryArray {
    let (mut cells, mut cell) = (BinaryBuilder::with_capacity(values.size_hint().0, 0), Vec::new());
    for value in values {
        cell.clear();
        cells.append_option(value.map(|value| write(value, &mut cell)).and(Some(&cell)));
    }
    cells.finish()
}

fn each<T: ArrowPrimitiveType>(column: &ArrayRef, write: impl FnMut(T::Native, &mut Vec<u8>)) -> Result<BinaryArray> {
    Ok(written(cast(column, &T::DATA_TYPE)?.as_primitive::<T>().iter(), write))
}

fn write_interval(span: IntervalMonthDayNano, is_binary: bool, out: &mut Vec<u8>) {
    if is_binary {
        out.put_i64(span.nanoseconds / 1000);
        out.put_i32(span.days);
        out.put_i32(span.months);
    } else {
        out.extend(query::postgres_interval(span).bytes());
    }
}

/// ISO 8601 has a year 0, and a sign before years outside 0 to 9999. Drivers misread both.
fn with_era(date: &str) -> Cow<'_, str> {
    let (year, rest) = date.split_at(date.get(1..).and_then(|rest| rest.find('-')).map_or(0, |end| end + 1));
    match year.parse::<i32>() {
        Ok(year @ ..=0) => format!("{:04}{rest} BC", 1 - year).into(),
        _ => date.trim_start_matches('+').into(),
    }
}

fn timestamps(column: &ArrayRef, zone: Option<&Zone>, is_binary: bool) -> Result<BinaryArray> {
    let column = cast(column, &DataType::Timestamp(TimeUnit::Microsecond, zone.map(|_| "+00:00".into())))?;
    let column = column.as_primitive::<TimestampMicrosecondType>();
    if is_binary {
        return Ok(written(column.iter(), |micros, out| out.put_i64(micros.saturating_sub(EPOCH_MICROS))));
    }
    // The events of one block share its time, so most rows repeat the one before.
    let (mut cells, mut last, mut text) = (BinaryBuilder::new(), None, ArrayVec::<u8, 48>::new());
    for micros in column {
        if let Some(micros) = micros.filter(|&micros| last.replace(micros) != Some(micros)) {
            let time = query::postgres_time(micros, zone).map_err(|error| Error::invalid("22008", error))?;
            text.clear();
            text.write_all(with_era(&time).as_bytes())?;
        }
        cells.append_option(micros.and(Some(&text)));
    }
    Ok(cells.finish())
}

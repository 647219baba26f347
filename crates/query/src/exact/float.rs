//! Floats as PostgreSQL treats them.

use super::convert::strict_cast;
use crate::{QueryError, error::invalid};
use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, StringArray};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use std::sync::Arc;

/// Fails where IEEE 754 gives an infinity or NaN. Minus zero becomes zero, since Arrow would order it below zero.
pub(crate) fn finite(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    each(values, |value| match value.is_finite() {
        true => Ok(value + 0.0),
        false => invalid!("division by zero, or another result that no float can hold"),
    })
}

/// A half goes to the even neighbour.
pub(crate) fn round(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    each(values, |value| Ok(value.round_ties_even()))
}

/// Numbers, or their digits, as floats. One that is out of a `real`'s range fails.
pub(crate) fn fitted(numbers: &ArrayRef, to: &DataType) -> Result<ArrayRef, QueryError> {
    let floats = strict_cast(numbers, to)?;
    let is_lost = |(before, after): (Option<f64>, Option<f64>)| {
        before.is_some_and(f64::is_normal) && after.is_some_and(|after| after == 0.0 || after.is_infinite())
    };
    if *to == DataType::Float32 && doubles(numbers)?.iter().zip(&doubles(&floats)?).any(is_lost) {
        return invalid!("a number is out of range for REAL: use DOUBLE PRECISION");
    }
    Ok(floats)
}

/// Text as floats. Digits that are out of range fail, and zero and NaN lose their signs, by which Arrow would order them.
pub(crate) fn read(texts: &ArrayRef, to: &DataType) -> Result<ArrayRef, QueryError> {
    let (floats, texts) = (strict_cast(texts, to)?, strict_cast(texts, &DataType::Utf8View)?);
    let is_lost = |(text, value): (&str, f64)| {
        let mut mantissa = text.chars().take_while(|it| !matches!(it, 'e' | 'E'));
        (value == 0.0 || value.is_infinite()) && mantissa.any(|it| matches!(it, '1'..='9'))
    };
    if texts.as_string_view().iter().flatten().zip(doubles(&floats)?.iter().flatten()).any(is_lost) {
        return invalid!("a number is out of range for a float: use NUMERIC");
    }
    each(&floats, |value| Ok(if value.is_nan() { f64::NAN } else { value + 0.0 }))
}

/// A power of the base has a whole logarithm, which the quotient of two others can miss.
pub(crate) fn log(bases: &ArrayRef, values: &ArrayRef, rows: usize) -> Result<ArrayRef, QueryError> {
    let (bases, values) = (doubles(bases)?, doubles(values)?);
    let log = |(base, value): (Option<f64>, Option<f64>)| {
        let (base, value) = base.zip(value)?;
        let log = if base > 0.0 { value.log(base) } else { f64::NAN };
        Some(if log.is_finite() && base.powf(log.round()) == value { log.round() } else { log })
    };
    Ok(Arc::new(Float64Array::from_iter(bases.iter().cycle().zip(values.iter().cycle()).take(rows).map(log))))
}

/// The digits that a cast to NUMERIC keeps: those of which a float is sure, so that 1.15 * 100 is 115.
pub(crate) fn sure_digits(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    let places = digits_of(values.data_type()) - 1;
    texts(values, |value| format!("{value:.places$e}"))
}

/// The fewest digits that read back as the same float, with an exponent if it is very large or small.
pub(crate) fn to_text(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    let (is_real, plain) = (*values.data_type() == DataType::Float32, -4..digits_of(values.data_type()) as i32);
    texts(values, |value| {
        let scientific = if is_real { format!("{:e}", value as f32) } else { format!("{value:e}") };
        match scientific.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse().ok()?))) {
            None => scientific.replace("inf", "Infinity"),
            Some((digits, exponent)) if !plain.contains(&exponent) => format!("{digits}e{exponent:+03}"),
            _ if is_real => (value as f32).to_string(),
            _ => value.to_string(),
        }
    })
}

fn digits_of(float: &DataType) -> usize {
    (if *float == DataType::Float32 { f32::DIGITS } else { f64::DIGITS }) as usize
}

fn doubles(values: &ArrayRef) -> Result<Float64Array, QueryError> {
    Ok(strict_cast(values, &DataType::Float64)?.as_primitive().clone())
}

fn texts(values: &ArrayRef, text: impl Fn(f64) -> String) -> Result<ArrayRef, QueryError> {
    Ok(Arc::new(StringArray::from_iter(doubles(values)?.iter().map(|value| value.map(&text)))))
}

fn each(values: &ArrayRef, result: impl Fn(f64) -> Result<f64, QueryError>) -> Result<ArrayRef, QueryError> {
    strict_cast(&doubles(values)?.try_unary::<_, Float64Type, _>(result)?, values.data_type())
}

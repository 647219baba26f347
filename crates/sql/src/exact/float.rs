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
        false => invalid!(DivisionByZero: "division by zero, or another result that no float can hold"),
    })
}

/// A half goes to the even neighbour.
pub fn round(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    each(values, |value| Ok(value.round_ties_even()))
}

/// Text as floats. Digits that are out of range fail, and zero and NaN lose their signs, by which Arrow would order them.
pub fn read(texts: &ArrayRef, to: &DataType) -> Result<ArrayRef, QueryError> {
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

/// The digits that a cast to NUMERIC keeps: those of which a float is sure, so that 1.15 * 100 is 115.
pub(crate) fn sure_digits(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    let places = f64::DIGITS as usize - 1;
    texts(values, |value| format!("{value:.places$e}"))
}

/// The fewest digits that read back as the same float, with an exponent if it is very large or small.
pub fn postgres_float(value: f64) -> String {
    let (plain, scientific) = (-4..f64::DIGITS as i32, format!("{value:e}"));
    match scientific.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse().ok()?))) {
        None => scientific.replace("inf", "Infinity"),
        Some((digits, exponent)) if !plain.contains(&exponent) => format!("{digits}e{exponent:+03}"),
        _ => value.to_string(),
    }
}

pub(crate) fn to_text(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    texts(values, postgres_float)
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

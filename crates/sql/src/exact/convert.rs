//! Conversions to and from exact numbers, addresses, hashes and bytes.

use super::number::{self, Number};
use super::{NUMERIC, WHOLE, float, is_hex, is_whole, numbers};
use crate::{QueryError, error::invalid};
use alloy_primitives::hex;
use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive, num_bigint::BigInt, num_bigint::Sign};
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, PrimitiveArray, StringArray, StringBuilder, new_null_array,
};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Int64Type};
use std::sync::Arc;

/// Arrow's cast, but failing where its default gives NULL.
pub fn strict_cast(array: &dyn Array, to: &DataType) -> Result<ArrayRef, QueryError> {
    Ok(cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() })?)
}

pub(crate) fn is_possible(from: &DataType, to: &DataType) -> bool {
    let is_number = |data_type: &DataType| *data_type == NUMERIC || data_type.is_numeric();
    let is_text_or_hex = |data_type: &DataType| data_type.is_string() || is_hex(data_type);
    from.is_null()
        || (is_number(from) && (is_number(to) || to.is_string()))
        || (is_text_or_hex(from) && (is_number(to) || is_text_or_hex(to)))
}

pub fn convert(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, QueryError> {
    let from = array.data_type();
    if from == to {
        Ok(array.clone())
    } else if from.is_null() {
        Ok(new_null_array(to, array.len()))
    } else if *to == NUMERIC {
        to_numbers(array)
    } else if is_hex(to) {
        to_bytes(array, to)
    } else if to.is_floating() && from.is_string() {
        float::read(array, to)
    } else if to.is_numeric() && from.is_string() {
        strict_cast(array, to)
    } else if to.is_integer() && from.is_floating() {
        strict_cast(&float::round(array)?, to)
    } else if to.is_integer() {
        strict_cast(&to_integers::<Int64Type>(array)?, to)
    } else if *to == WHOLE {
        Ok(Arc::new(to_integers::<Decimal128Type>(array)?.with_data_type(WHOLE)))
    } else if to.is_string() && is_whole(from) {
        strict_cast(array, to)
    } else if to.is_string() && from.is_floating() {
        strict_cast(&float::to_text(array)?, to)
    } else if to.is_floating() && from.is_numeric() {
        strict_cast(array, to)
    } else if to.is_string() {
        strict_cast(&to_text(array)?, to)
    } else {
        strict_cast(&to_text(&convert(array, &NUMERIC)?)?, to)
    }
}

fn to_numbers(array: &ArrayRef) -> Result<ArrayRef, QueryError> {
    if is_whole(array.data_type()) {
        let integers = strict_cast(array, &WHOLE)?;
        let integers = integers.as_primitive::<Decimal128Type>();
        return numbers(array.len(), |row, out| {
            if integers.is_valid(row) {
                number::write_i128(integers.value(row), out);
            }
            Ok(())
        });
    }
    if array.data_type().is_floating() {
        return to_numbers(&float::sure_digits(array)?);
    }
    let is_big_endian = is_hex(array.data_type());
    let source = strict_cast(array, if is_big_endian { &DataType::Binary } else { &DataType::Utf8 })?;
    numbers(array.len(), |row, out| match (source.is_valid(row), is_big_endian) {
        (false, _) => Ok(()),
        (true, false) => number::write_decimal(&number::parse(source.as_string::<i32>().value(row))?, out),
        (true, true) => {
            let value = BigInt::from_bytes_be(Sign::Plus, source.as_binary::<i32>().value(row));
            number::write_decimal(&BigDecimal::from(value), out)
        }
    })
}

/// Rounds half away from zero, as PostgreSQL's cast does.
fn to_integers<T: ArrowPrimitiveType<Native: TryFrom<i128>>>(
    array: &ArrayRef,
) -> Result<PrimitiveArray<T>, QueryError> {
    let integer = |bytes| {
        let number = Number::read(bytes)?;
        fitted(number.to_i128().or_else(|| number.to_decimal().with_scale_round(0, RoundingMode::HalfUp).to_i128()))
    };
    convert(array, &NUMERIC)?.as_binary::<i64>().iter().map(|bytes| bytes.map(integer).transpose()).collect()
}

/// A value of a `bigint` or a [`WHOLE`]. `None` is too large for either.
pub(crate) fn fitted<T: TryFrom<i128>>(value: Option<i128>) -> Result<T, QueryError> {
    let value = value.filter(|value| value.unsigned_abs() < number::POWERS_OF_TEN[38] as u128);
    let room = if size_of::<T>() == size_of::<i64>() { "64 bits" } else { "38 digits" };
    let too_large = || invalid!(OutOfRange: "a number does not fit in {room}: cast it, or an operand, to NUMERIC");
    value.and_then(|value| value.try_into().ok()).map_or_else(too_large, Ok)
}

fn to_text(array: &ArrayRef) -> Result<ArrayRef, QueryError> {
    let is_number = *array.data_type() == NUMERIC;
    let source = strict_cast(array, &DataType::LargeBinary)?;
    let (mut texts, mut text) = (StringBuilder::with_capacity(array.len(), 0), Vec::new());
    for bytes in source.as_binary::<i64>() {
        text.clear();
        match bytes {
            Some(bytes) if is_number => Number::read(bytes)?.write_text(&mut text),
            Some(bytes) => write_hex(bytes, &mut text),
            None => {}
        }
        texts.append_option(bytes.and(str::from_utf8(&text).ok()));
    }
    Ok(Arc::new(texts.finish()))
}

/// The text of numbers, with zeros up to `places`.
pub(crate) fn with_places(numbers: &ArrayRef, places: usize) -> Result<ArrayRef, QueryError> {
    let padded = |text: &str| {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        format!("{whole}.{fraction:0<places$}")
    };
    let texts = convert(numbers, &DataType::Utf8)?;
    Ok(Arc::new(texts.as_string::<i32>().iter().map(|text| text.map(padded)).collect::<StringArray>()))
}

fn write_hex(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend(b"0x");
    let start = out.len();
    out.resize(start + 2 * bytes.len(), 0);
    hex::encode_to_slice(bytes, &mut out[start..]).expect("there are two digits for each byte");
}

fn to_bytes(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, QueryError> {
    let from = array.data_type();
    let source = strict_cast(array, &DataType::Binary)?;
    let value = |written: &[u8]| {
        let bytes = if from.is_string() { parse_hex(written)? } else { written.to_vec() };
        match (from, to) {
            (&super::ADDRESS, &super::HASH) => Ok([&[0; 12], &bytes[..]].concat()),
            (&super::HASH, &super::ADDRESS) if bytes.starts_with(&[0; 12]) => Ok(bytes[12..].to_vec()),
            (_, &DataType::FixedSizeBinary(wanted)) if bytes.len() != wanted as usize => {
                let kind = if *to == super::ADDRESS { "an address" } else { "a hash" };
                invalid!("'{:.100}' is not {kind}: that has {} hex digits", hex::encode_prefixed(bytes), 2 * wanted)
            }
            (_, &super::ADDRESS) if from.is_string() => {
                let text = String::from_utf8_lossy(written);
                scalars::address::parse(&text[2..]).map_or_else(|cause| invalid!("'{text}' {cause}"), |_| Ok(bytes))
            }
            _ => Ok::<_, QueryError>(bytes),
        }
    };
    let values = source.as_binary::<i32>().iter().map(|bytes| bytes.map(value).transpose());
    strict_cast(&values.collect::<Result<BinaryArray, _>>()?, to)
}

/// Takes `0x`, or the `\x` that PostgreSQL's clients write, and digits in either case.
fn parse_hex(text: &[u8]) -> Result<Vec<u8>, QueryError> {
    let digits = match text {
        [b'0' | b'\\', b'x' | b'X', digits @ ..] if digits.iter().all(u8::is_ascii_hexdigit) => {
            hex::decode(digits).ok()
        }
        _ => None,
    };
    digits.map_or_else(|| invalid!("'{:.100}' is not 0x and pairs of hex digits", String::from_utf8_lossy(text)), Ok)
}

//! The types that DataFusion lacks, and the kernels that work on them: exact numbers, addresses and hashes.

pub(crate) mod arithmetic;
pub mod collecting;
pub mod convert;
pub mod distinct;
pub mod float;
pub mod function;
pub mod interval;
pub(crate) mod letters;
pub mod library;
pub(crate) mod like;
pub mod narrow;
pub mod number;
mod pattern;
pub mod picking;
pub(crate) mod regex;
mod regex_work;
pub(crate) mod runs;
pub mod sizes;
mod slices;
pub mod spread;
pub mod sum;
pub mod time;
pub(crate) mod written;
pub mod zone;

use crate::QueryError;
use datafusion::arrow::array::{ArrayRef, BooleanArray, LargeBinaryArray};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use datafusion::arrow::datatypes::DataType;
use std::sync::Arc;

/// The Arrow type of an exact number. No other value has it.
pub const NUMERIC: DataType = DataType::LargeBinary;
/// A `numeric` that is made of integers alone, such as their sum. JSON has it as a number.
pub const WHOLE: DataType = DataType::Decimal128(38, 0);
pub const ADDRESS: DataType = DataType::FixedSizeBinary(20);
pub const HASH: DataType = DataType::FixedSizeBinary(32);

pub(crate) fn is_whole(data_type: &DataType) -> bool {
    data_type.is_integer() || *data_type == WHOLE
}

/// Whether values of this type are written and shown as `0x` hex.
pub fn is_hex(data_type: &DataType) -> bool {
    matches!(data_type, DataType::FixedSizeBinary(_) | DataType::Binary | DataType::BinaryView)
}

/// Whether DataFusion would misread this type's bytes.
pub fn is_ours(data_type: &DataType) -> bool {
    *data_type == NUMERIC || is_hex(data_type)
}

/// The values, with NULL for those that a `FILTER` clause leaves out.
fn passing(values: &ArrayRef, filter: Option<&BooleanArray>) -> Result<ArrayRef, QueryError> {
    let Some(filter) = filter else { return Ok(values.clone()) };
    let left_out = BooleanArray::from_iter(filter.iter().map(|passes| Some(passes != Some(true))));
    Ok(datafusion::arrow::compute::nullif(values, &left_out)?)
}

/// Builds a column of numbers. `write` appends one row's bytes, or nothing for NULL.
pub fn numbers(
    rows: usize,
    mut write: impl FnMut(usize, &mut Vec<u8>) -> Result<(), QueryError>,
) -> Result<ArrayRef, QueryError> {
    let (mut bytes, mut offsets) = (Vec::with_capacity(rows * 12 + 32), Vec::with_capacity(rows + 1));
    let mut has_nulls = false;
    offsets.push(0);
    for row in 0..rows {
        let start = bytes.len();
        write(row, &mut bytes)?;
        has_nulls |= bytes.len() == start;
        offsets.push(bytes.len() as i64);
    }
    let nulls =
        has_nulls.then(|| NullBuffer::new(BooleanBuffer::collect_bool(rows, |row| offsets[row] < offsets[row + 1])));
    Ok(Arc::new(LargeBinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls)))
}

/// The name of a column's type, as PostgreSQL would give it, or else `address` or `hash`.
pub fn type_name(data_type: &DataType) -> &'static str {
    match data_type {
        &ADDRESS => "address",
        &HASH => "hash",
        number if *number == NUMERIC || number.is_decimal() => "numeric",
        bytes if is_ours(bytes) => "bytea",
        integer if integer.is_integer() => "bigint",
        float if float.is_floating() => "double precision",
        nested if nested.is_nested() => "json",
        DataType::Boolean => "boolean",
        DataType::Timestamp(_, Some(_)) => "timestamptz",
        DataType::Timestamp(_, None) => "timestamp",
        DataType::Date32 | DataType::Date64 => "date",
        DataType::Time32(_) | DataType::Time64(_) => "time",
        DataType::Duration(_) | DataType::Interval(_) => "interval",
        _ => "text",
    }
}

//! The limits on the text and lists that functions may build.

use super::{convert::strict_cast, function::Exact};
use crate::QueryError;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::arrow::{compute::max, error::ArrowError};
use datafusion::{common::ScalarValue, logical_expr::Expr};
use serde::{Deserialize, Serialize};

/// No memory pool counts what a function builds, and it builds that for a whole batch of rows at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Size {
    /// The length that `lpad` and `rpad` fill to.
    Padding,
    /// Text that is put in at each match.
    Insertion,
    /// Text or a list that is built from others, and could double at each step.
    Result,
    /// A column of any text or lists, which may have this many bytes in a batch.
    Share(usize),
}

const MAX_PADDING: i64 = 4096;
const MAX_INSERTION_BYTES: usize = 64;
/// Room for the hex of any likely event's data.
const MAX_VALUE_BYTES: usize = 1 << 20;
/// A constant may be repeated for each row of a batch.
pub const MAX_CONSTANT_BYTES: usize = 64 << 10;
pub const MAX_BATCH_BYTES: usize = 64 << 20;
/// Room for a hash, and a few marks around it.
const SHORT_BYTES: usize = 80;

pub(super) fn too_long() -> QueryError {
    QueryError::Limit(TOO_LONG.into())
}

const TOO_LONG: &str = "the query builds text or lists that are too long";

impl Size {
    /// A constant comes as one value, though it stands for `rows`.
    pub fn check(self, values: &ArrayRef, is_constant: bool, rows: usize) -> Result<(), QueryError> {
        let greatest = || {
            Ok::<_, QueryError>(max(strict_cast(values, &DataType::Int64)?.as_primitive::<Int64Type>()).unwrap_or(0))
        };
        let bytes = || values.to_data().get_slice_memory_size();
        let problem = match self {
            Self::Padding if greatest()? > MAX_PADDING => format!("text may be padded to {MAX_PADDING} characters"),
            Self::Insertion if longest(values)? > MAX_INSERTION_BYTES => {
                format!("a replacement or separator may have {MAX_INSERTION_BYTES} bytes")
            }
            Self::Result if bytes()? > if is_constant { MAX_CONSTANT_BYTES } else { MAX_BATCH_BYTES } => {
                TOO_LONG.into()
            }
            Self::Result if values.data_type().is_string() && longest(values)? > MAX_VALUE_BYTES => TOO_LONG.into(),
            Self::Share(room) if room < if is_constant { total(values)? * rows } else { bytes()? } => TOO_LONG.into(),
            _ => return Ok(()),
        };
        Err(QueryError::Limit(problem))
    }
}

/// Whether values of this type can have any size. A number has at most about a kilobyte.
pub fn is_unbounded(data_type: &DataType) -> bool {
    data_type.is_string() || data_type.is_nested() || matches!(data_type, DataType::Binary | DataType::BinaryView)
}

/// Whether `expr` is a literal that costs little for each row, or for each byte of another value.
pub(crate) fn is_short(expr: &Expr) -> bool {
    match Exact::of(expr) {
        Some((Exact::Limited(_), [value])) => is_short(value),
        _ => expr.as_literal().is_some_and(|value| of_constant(value) <= SHORT_BYTES),
    }
}

/// About the bytes of one copy of `value`.
pub(crate) fn of_constant(value: &ScalarValue) -> usize {
    match (value, value.try_as_str()) {
        (_, Some(text)) => text.map_or(0, str::len),
        (ScalarValue::List(list), _) => total(&**list).unwrap_or_else(|_| value.size()),
        _ => value.data_type().primitive_width().unwrap_or_else(|| value.size() - size_of_val(value)),
    }
}

/// The items of these lists alone, if they are a slice of more.
pub(super) fn items(lists: &ListArray) -> ArrayRef {
    let [first, end] = [0, lists.len()].map(|row| lists.offsets()[row] as usize);
    lists.values().slice(first, end - first)
}

/// About the bytes of a copy of `values` that shares nothing.
pub(super) fn total(values: &dyn Array) -> Result<usize, ArrowError> {
    let with_views = |bytes: usize| bytes + values.len() * size_of::<u128>();
    Ok(match values.data_type() {
        DataType::List(_) => total(&items(values.as_list()))?,
        DataType::Struct(_) => values.as_struct().columns().iter().map(|it| total(it)).sum::<Result<_, _>>()?,
        DataType::Utf8View => with_views(values.as_string_view().total_buffer_bytes_used()),
        DataType::BinaryView => with_views(values.as_binary_view().total_buffer_bytes_used()),
        _ => values.to_data().get_slice_memory_size()?,
    })
}

/// About the bytes of the longest value, in a column whose values differ in size.
pub fn longest(values: &ArrayRef) -> Result<usize, ArrowError> {
    Ok(match values.data_type() {
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            let item = longest(lists.values())? + size_of::<u128>();
            (lists.offsets().lengths().max().unwrap_or(0) * item).min(lists.values().to_data().get_slice_memory_size()?)
        }
        DataType::Struct(_) => values.as_struct().columns().iter().map(longest).sum::<Result<_, _>>()?,
        DataType::Utf8 => values.as_string::<i32>().offsets().lengths().max().unwrap_or(0),
        DataType::Binary => values.as_binary::<i32>().offsets().lengths().max().unwrap_or(0),
        DataType::LargeUtf8 => values.as_string::<i64>().offsets().lengths().max().unwrap_or(0),
        DataType::LargeBinary => values.as_binary::<i64>().offsets().lengths().max().unwrap_or(0),
        DataType::Utf8View => values.as_string_view().lengths().max().unwrap_or(0) as usize,
        DataType::BinaryView => values.as_binary_view().lengths().max().unwrap_or(0) as usize,
        other if other.is_nested() => values.to_data().get_slice_memory_size()?,
        _ => 0,
    })
}

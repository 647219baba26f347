//! Calls a function on a few rows at a time, if their values are long.
//!
//! A function may copy a constant into every row, or build a result from many copies of one column. No pool counts that
//! memory, and a call cannot be stopped. So none is given more than it can take in a moment.

use super::sizes::{self, MAX_BATCH_BYTES, longest};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, StructArray, UInt32Array};
use datafusion::arrow::compute::{concat, take};
use datafusion::arrow::{buffer::OffsetBuffer, datatypes::DataType};
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs};
use std::{ops::Range, sync::Arc};

/// The arguments of one call, with each constant counted for every row.
const SLICE_BYTES: usize = 2 << 20;
/// About a quarter of a second's work, or as many bytes of a result.
const MAX_PAIRS: usize = 1 << 28;

/// How a function's time and result can grow.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Cost {
    /// With the sum of its arguments' lengths.
    Sum,
    /// With the product of two of them.
    Product,
}

pub(super) fn invoke(
    call: ScalarFunctionArgs,
    cost: Cost,
    function: impl Fn(ScalarFunctionArgs) -> Result<ColumnarValue>,
) -> Result<ColumnarValue> {
    if call.args.len() < 2 {
        return function(call);
    }
    let is_constant = call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
    let all = 0..if is_constant { 1 } else { call.number_rows };
    if fits(&call.args, &all, cost)? {
        return function(call);
    }
    // A column that is long already may be passed on, also as hex.
    let mut room = MAX_BATCH_BYTES;
    for arg in &call.args {
        if let ColumnarValue::Array(column) = arg {
            room = room.max(2 * sizes::total(column)?);
        }
    }
    let (mut open, mut results) = (vec![all], Vec::new());
    // The runtime's other tasks move to another thread meanwhile.
    tokio::task::block_in_place(|| {
        while let Some(rows) = open.pop() {
            crate::stop::check()?;
            if fits(&call.args, &rows, cost)? {
                let result = compacted(&function(sliced(&call, &rows))?.into_array(rows.len())?)?;
                room = room.checked_sub(sizes::total(&result)?).ok_or_else(sizes::too_long)?;
                results.push(result);
            } else {
                let middle = rows.start.midpoint(rows.end);
                open.extend([middle..rows.end, rows.start..middle]);
            }
        }
        Ok(concat(&Vec::from_iter(results.iter().map(|it| &**it)))?.into())
    })
}

/// Whether one call may have these rows. It fails for a single row that is too much.
fn fits(args: &[ColumnarValue], rows: &Range<usize>, cost: Cost) -> Result<bool> {
    let (mut bytes, mut first, mut second) = (0, 0, 0);
    for arg in args {
        let (total, most) = match arg {
            ColumnarValue::Scalar(value) => (sizes::of_constant(value) * rows.len(), sizes::of_constant(value)),
            ColumnarValue::Array(column) => {
                let values = column.slice(rows.start, rows.len());
                (sizes::total(&values)?, if cost == Cost::Product { longest(&values)? } else { 0 })
            }
        };
        (bytes, first, second) = (bytes + total, first.max(most), second.max(most.min(first)));
    }
    let is_quick = cost == Cost::Sum || bytes.saturating_mul(second) <= MAX_PAIRS;
    match rows.len() {
        2.. => Ok(is_quick && bytes <= SLICE_BYTES),
        _ if is_quick && bytes <= MAX_BATCH_BYTES => Ok(true),
        _ => Err(crate::QueryError::Limit("the texts or lists that one call is given are too long".into()).into()),
    }
}

fn sliced(call: &ScalarFunctionArgs, rows: &Range<usize>) -> ScalarFunctionArgs {
    let part = |arg: &ColumnarValue| match arg {
        ColumnarValue::Array(column) => column.slice(rows.start, rows.len()).into(),
        constant => constant.clone(),
    };
    ScalarFunctionArgs {
        args: call.args.iter().map(part).collect(),
        arg_fields: call.arg_fields.clone(),
        number_rows: rows.len(),
        return_field: call.return_field.clone(),
        config_options: call.config_options.clone(),
    }
}

/// A copy of `result` that holds only its own values. A function may leave room for as much as it was given, or keep the
/// copies that it cut a short result from, and [`sizes::total`] sees neither.
fn compacted(result: &ArrayRef) -> Result<ArrayRef> {
    Ok(match result.data_type() {
        DataType::Utf8View => Arc::new(result.as_string_view().gc()),
        DataType::BinaryView => Arc::new(result.as_binary_view().gc()),
        DataType::List(item) => {
            let (lists, nulls) = (result.as_list::<i32>(), result.nulls().cloned());
            let offsets = OffsetBuffer::from_lengths(lists.offsets().lengths());
            Arc::new(ListArray::try_new(item.clone(), offsets, compacted(&sizes::items(lists))?, nulls)?)
        }
        DataType::Struct(fields) => {
            let columns = result.as_struct().columns().iter().map(compacted).collect::<Result<_>>()?;
            Arc::new(StructArray::try_new(fields.clone(), columns, result.nulls().cloned())?)
        }
        _ => take(result, &UInt32Array::from_iter_values(0..result.len() as u32), None)?,
    })
}

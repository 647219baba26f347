//! Finds the runs of rows in a plain column of blocks or times, so that a key is worked out once for each.

use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::datatypes::DataType;

/// Runs that are shorter than this on average are not worth finding.
const LEAST_ROWS: usize = 4;
/// So many values are compared in one step.
const STEP: usize = 8;

/// The first row of each run of equal values in `column`, if it has integers or times, no NULL, and few runs.
pub(super) fn starts(batch: &RecordBatch, column: usize) -> Option<UInt32Array> {
    let data = batch.column(column).to_data();
    if !matches!(data.data_type(), DataType::Int64 | DataType::Timestamp(..)) || data.null_count() > 0 {
        return None;
    }
    let (values, mut starts, mut row) = (&data.buffer::<i64>(0)[..data.len()], Vec::new(), 0);
    while let Some(&value) = values.get(row) {
        starts.push(row as u32);
        if starts.len() > STEP + row / LEAST_ROWS {
            return None;
        }
        let is_equal = |step: &&[i64; STEP]| step.iter().fold(0, |all, other| all | (other ^ value)) == 0;
        row += STEP * values[row..].as_chunks().0.iter().take_while(is_equal).count();
        row += values[row..].iter().take_while(|&&other| other == value).count();
    }
    Some(starts.into())
}

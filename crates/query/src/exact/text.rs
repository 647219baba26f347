//! Kernels for text: `LIKE` patterns, and the limits on what functions may build.

use super::convert::strict_cast;
use crate::QueryError;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringArray};
use datafusion::arrow::compute::{kernels::length::length, max};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// No memory pool counts what a function builds, and it builds that for a whole batch of rows at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Size {
    /// The length that `lpad` and `rpad` fill to.
    Padding,
    /// Text that is put in at each match.
    Insertion,
    /// Text or a list that is built from others, and could double at each step.
    Result,
}

const MAX_PADDING: i64 = 4096;
const MAX_INSERTION_BYTES: i64 = 64;
/// Room for the hex of any likely event's data.
const MAX_VALUE_BYTES: i64 = 1 << 20;
/// A constant may be repeated for each row of a batch.
pub(crate) const MAX_CONSTANT_BYTES: usize = 64 << 10;
const MAX_BATCH_BYTES: usize = 64 << 20;

impl Size {
    pub fn check(self, values: &ArrayRef, is_constant: bool) -> Result<(), QueryError> {
        let greatest = |values: &ArrayRef| {
            Ok::<_, QueryError>(max(strict_cast(values, &DataType::Int64)?.as_primitive::<Int64Type>()).unwrap_or(0))
        };
        let longest = || if values.data_type().is_string() { greatest(&length(values)?) } else { Ok(0) };
        let problem = match self {
            Self::Padding if greatest(values)? > MAX_PADDING => {
                format!("text may be padded to {MAX_PADDING} characters")
            }
            Self::Insertion if longest()? > MAX_INSERTION_BYTES => {
                format!("a replacement or separator may have {MAX_INSERTION_BYTES} bytes")
            }
            Self::Result => {
                let room = if is_constant { MAX_CONSTANT_BYTES } else { MAX_BATCH_BYTES };
                if longest()? <= MAX_VALUE_BYTES && values.to_data().get_slice_memory_size()? <= room {
                    return Ok(());
                }
                "the query builds text or lists that are too long".into()
            }
            _ => return Ok(()),
        };
        Err(QueryError::Limit(problem))
    }
}

/// `LIKE` patterns that use `escape`, as ones that use a backslash.
pub(crate) fn with_backslashes(patterns: &ArrayRef, escape: char) -> Result<ArrayRef, QueryError> {
    let rewrite = |pattern: &str| {
        let (mut out, mut is_escaped) = (String::new(), false);
        for c in pattern.chars() {
            match c {
                _ if is_escaped => out.push(c),
                _ if c == escape => out.push('\\'),
                '\\' => out.push_str(r"\\"),
                _ => out.push(c),
            }
            is_escaped = !is_escaped && c == escape;
        }
        if is_escaped { crate::error::invalid!("a LIKE pattern ends with its escape character") } else { Ok(out) }
    };
    let patterns = strict_cast(patterns, &DataType::Utf8)?;
    let rewritten = patterns.as_string::<i32>().iter().map(|pattern| pattern.map(rewrite).transpose());
    Ok(Arc::new(rewritten.collect::<Result<StringArray, QueryError>>()?))
}

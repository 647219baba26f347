//! `LIKE` with another escape character than the backslash, which is the only one that Arrow knows.

use super::convert::strict_cast;
use crate::{QueryError, error::invalid};
use datafusion::arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::arrow::datatypes::DataType;
use std::sync::Arc;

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
        if is_escaped { invalid!("a LIKE pattern ends with its escape character") } else { Ok(out) }
    };
    let patterns = strict_cast(patterns, &DataType::Utf8)?;
    let rewritten = patterns.as_string::<i32>().iter().map(|pattern| pattern.map(rewrite).transpose());
    Ok(Arc::new(rewritten.collect::<Result<StringArray, QueryError>>()?))
}

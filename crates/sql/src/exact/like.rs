//! `LIKE` that can be stopped. Arrow's makes a regular expression of most patterns, and searches a whole batch with it.

use super::{convert::strict_cast, function::Exact, sizes::is_short};
use crate::QueryError;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::{Expr, Like};
use std::sync::Arc;

/// A few milliseconds' work.
const STEPS_AT_ONCE: usize = 1 << 20;

/// Whether Arrow reads each text only once for this pattern.
pub(crate) fn is_plain(pattern: &Expr) -> bool {
    let Some(Some(text)) = pattern.as_literal().and_then(|it| it.try_as_str()) else { return false };
    let text = text.strip_prefix('%').unwrap_or(text);
    is_short(pattern) && !text.strip_suffix('%').unwrap_or(text).contains(['%', '_', '\\'])
}

/// Ours in place of `like`, which heeds case and escapes with a backslash.
pub(crate) fn stoppable(like: &mut Like) -> Expr {
    let matches = Exact::Like.call(vec![std::mem::take(&mut like.expr), std::mem::take(&mut like.pattern)]);
    if like.negated { !matches } else { matches }
}

/// An argument with one value has it for all `rows`.
pub(super) fn apply(args: &[ArrayRef], rows: usize) -> Result<ArrayRef, QueryError> {
    let args = [strict_cast(&args[0], &DataType::Utf8View)?, strict_cast(&args[1], &DataType::Utf8View)?];
    let args = args.each_ref().map(|arg| arg.as_string_view());
    let mut steps = 0;
    let one = |row: usize| {
        if args.iter().any(|arg| arg.is_null(row % arg.len())) {
            return Ok(None);
        }
        let [text, pattern] = args.map(|arg| arg.value(row % arg.len()));
        matches(text, pattern.as_bytes(), &mut steps).map(Some)
    };
    Ok(Arc::new(tokio::task::block_in_place(|| (0..rows).map(one).collect::<Result<BooleanArray, _>>())?))
}

fn matches(text: &str, mut pattern: &[u8], steps: &mut usize) -> Result<bool, QueryError> {
    // What follows the latest `%`, and where in the text that was last tried. An earlier `%` never has to take more.
    let (mut at, mut retry) = (0, None);
    loop {
        *steps += 1;
        if steps.is_multiple_of(STEPS_AT_ONCE) {
            crate::stop::check()?;
        }
        let next = match (pattern, text.as_bytes().get(at)) {
            ([], None) | ([b'%'], _) => return Ok(true),
            ([b'%', rest @ ..], _) => Some(*retry.insert((rest, at))),
            (_, None) => return Ok(false),
            ([], _) => None,
            ([b'_', rest @ ..], _) => Some((rest, text.ceil_char_boundary(at + 1))),
            ([b'\\', wanted, rest @ ..] | [wanted, rest @ ..], Some(byte)) => {
                (wanted == byte).then_some((rest, at + 1))
            }
        };
        (pattern, at) = match (next, retry) {
            (Some(next), _) => next,
            (None, Some((rest, from))) => *retry.insert((rest, text.ceil_char_boundary(from + 1))),
            (None, None) => return Ok(false),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use datafusion::arrow::{array::StringArray, compute::like};

    fn words(letters: &str, longest: usize) -> Vec<String> {
        let longer = |words: &Vec<String>| {
            Some(words.iter().flat_map(|word| letters.chars().map(move |last| format!("{word}{last}"))).collect())
        };
        std::iter::successors(Some(vec![String::new()]), longer).take(longest + 1).flatten().collect()
    }

    #[test]
    fn every_short_pattern_matches_the_texts_that_it_does_in_arrow() {
        let texts: ArrayRef = Arc::new(StringArray::from(words("aé%\\\n", 4)));
        for pattern in words(r"aé%_\", 5) {
            let constant = StringArray::new_scalar(&pattern);
            let expected = like(&texts, &constant).unwrap();
            let found = apply(&[texts.clone(), Arc::new(constant.into_inner())], texts.len()).unwrap();
            assert_eq!(found.as_boolean(), &expected, "{pattern}");
        }
    }
}

//! `LIKE` with another escape character than the backslash, which is the only one that Arrow knows, `split_part`, and
//! the groups of regular expressions.

use super::convert::strict_cast;
use crate::{QueryError, error::invalid};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use regex_automata::{dfa::onepass, util::syntax};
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

/// Refuses a regular expression, in Rust's syntax, whose groups could be filled otherwise than PostgreSQL fills them. That
/// prefers the longer alternative to the earlier, and empties a group at each round of a repeat around it.
pub(super) fn check_groups(source: &str, groups: usize, ignores_case: bool) -> Result<(), QueryError> {
    let has_choice = ["|", ")?", ")*", ")+", "){"].iter().any(|mark| source.contains(mark));
    let syntax = syntax::Config::new().dot_matches_new_line(true).case_insensitive(ignores_case);
    let config = onepass::Config::new().size_limit(Some(super::sizes::MAX_BATCH_BYTES));
    let is_ambiguous = || onepass::Builder::new().configure(config).syntax(syntax).build(source).is_err();
    if groups > 0 && has_choice && (repeats_inner_group(source) || is_ambiguous()) {
        return invalid!(
            Unsupported:
            "the groups of this pattern could be filled in several ways: let the next character decide each choice, \
             and put no group inside a repeated one, or write (?:...) for every group"
        );
    }
    Ok(())
}

fn repeats_inner_group(source: &str) -> bool {
    let (mut open, mut last_group, mut chars) = (Vec::new(), None, source.char_indices());
    while let Some((at, next)) = chars.next() {
        match next {
            '\\' => _ = chars.next(),
            '(' => {
                open.push(at);
                last_group = if source[at + 1..].starts_with('?') { last_group } else { Some(at) };
            }
            ')' if last_group > open.pop() && source[at + 1..].starts_with(['*', '+', '{']) => return true,
            _ => {}
        }
    }
    false
}

/// `split_part`, of which an argument with one value has it for all `rows`. For a negative count DataFusion's looks for
/// separators from the end, and finds others where they overlap.
pub fn parts(args: &[ArrayRef], rows: usize) -> Result<ArrayRef, QueryError> {
    let texts = [strict_cast(&args[0], &DataType::Utf8)?, strict_cast(&args[1], &DataType::Utf8)?];
    let counts = strict_cast(&args[2], &DataType::Int64)?;
    let part = |row: usize| {
        if args.iter().any(|arg| arg.is_null(row % arg.len())) {
            return Ok(None);
        }
        let [text, separator] = texts.each_ref().map(|arg| arg.as_string::<i32>().value(row % arg.len()));
        let part = match counts.as_primitive::<Int64Type>().value(row % counts.len()) {
            0 => return invalid!("parts are counted from 1, or back from -1"),
            count if separator.is_empty() => Some(text).filter(|_| count.unsigned_abs() == 1),
            count @ 1.. => text.split(separator).nth(count as usize - 1),
            count => {
                let nth = text.split(separator).count().checked_add_signed(count as isize);
                nth.and_then(|nth| text.split(separator).nth(nth))
            }
        };
        Ok(Some(part.unwrap_or("")))
    };
    Ok(Arc::new((0..rows).map(part).collect::<Result<StringArray, QueryError>>()?))
}

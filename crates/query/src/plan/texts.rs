//! Operations on text: patterns and encodings as PostgreSQL reads them, and limits on the text and lists that may be built.

use super::{lists, times::text_of};
use crate::exact::{function::Exact, regex::Search};
use crate::{error::invalid, memory::values::Size};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{ExprSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, Like, Operator, ScalarUDF, binary_expr, lit};

/// These give more than any one of their arguments, so nesting them could fill the memory.
const GROWERS: [&str; 21] = [
    "array_append",
    "array_concat",
    "array_prepend",
    "array_replace",
    "array_replace_all",
    "array_replace_n",
    "array_to_string",
    "arrays_zip",
    "concat",
    "concat_ws",
    "encode",
    "make_array",
    "map",
    "named_struct",
    "overlay",
    "regexp_match",
    "regexp_replace",
    "replace",
    "string_to_array",
    "struct",
    "translate",
];

fn is_cast_literal(expr: &Expr) -> bool {
    match (expr, Exact::of(expr)) {
        (Expr::Cast(cast), _) => is_cast_literal(&cast.expr),
        (_, Some((Exact::Cast(_), [inner]))) => is_cast_literal(inner),
        _ => expr.as_literal().is_some(),
    }
}

pub(super) fn limited(expr: Expr, size: Size) -> Expr {
    Exact::Limited(size).call(vec![expr])
}

/// Calls one of DataFusion's functions, or ours in its place.
pub(super) fn call(function: &ScalarUDF, mut args: Vec<Expr>, schema: &dyn ExprSchema) -> Result<Expr> {
    let limit = |arg: &mut Expr, size| *arg = limited(std::mem::take(arg), size);
    let types = args.iter().map(|arg| arg.get_type(schema)).collect::<Result<Vec<_>>>()?;
    match (function.name(), &mut args[..]) {
        ("lpad" | "rpad", [_, length, ..]) => {
            *length = limited(Exact::NotNegative.call(vec![std::mem::take(length)]), Size::Padding)
        }
        ("replace" | "regexp_replace", [_, _, insertion, ..]) | ("array_to_string", [_, insertion, ..]) => {
            limit(insertion, Size::Insertion)
        }
        // PostgreSQL's take bytes, and so read a literal as bytes.
        ("sha224" | "sha256" | "sha384" | "sha512" | "encode", [bytes, ..])
            if text_of(bytes).is_some_and(|text| text.contains('\\')) =>
        {
            *bytes = Exact::Cast(DataType::Binary).call(vec![std::mem::take(bytes)])
        }
        _ => {}
    }
    // A list that is written out is as long as the statement lets it be.
    let is_written = function.name() == "make_array" && args.iter().all(is_cast_literal);
    let call = match (function.name(), &args[..]) {
        (name, _) if name.starts_with("regexp_") => search(name, &args, &types)?,
        ("substr", [_, from]) if text_of(from).is_some_and(|text| text.trim().parse::<i64>().is_ok()) => {
            return invalid!(
                "a quoted number is a position in substr and a pattern in substring: leave out the quotes"
            );
        }
        ("array_to_string", [_, ..]) if matches!(&types[0], DataType::List(item) if *item.data_type() == DataType::Boolean) =>
        {
            return invalid!("array_to_string cannot spell truth values: cast its items to text first");
        }
        ("split_part", [_, _, _]) if types[..2].iter().all(DataType::is_string) && types[2].is_integer() => {
            Exact::Part.call(args)
        }
        ("substr", [_, _]) if types[1].is_string() => search("substring", &args, &types)?,
        // PostgreSQL pads it, and ends a line after 76 characters.
        ("encode", [bytes, format]) if text_of(format) == Some("base64") => {
            let padded = function.call(vec![bytes.clone(), lit("base64pad")]);
            Exact::Search(Search::Replace).call(vec![padded, lit("[^=]{76}"), lit("g"), lit("\\&\n")])
        }
        ("decode", [digits, format]) if text_of(format) == Some("hex") && types[0].is_string() => {
            Exact::Cast(DataType::Binary).call(vec![binary_expr(lit("0x"), Operator::StringConcat, digits.clone())])
        }
        _ => lists::call(function, &args)?.unwrap_or_else(|| function.call(args)),
    };
    Ok(if GROWERS.contains(&function.name()) && !is_written { limited(call, Size::Result) } else { call })
}

/// A function that takes a regular expression, with its arguments in the order of [`Search`].
fn search(name: &str, args: &[Expr], types: &[DataType]) -> Result<Expr> {
    let (search, flags_at, others): (_, _, &[usize]) = match (name, args.len()) {
        ("regexp_like", 2..=3) => (Search::Like, 2, &[]),
        ("regexp_match", 2..=3) => (Search::Groups, 2, &[]),
        ("substring", _) => (Search::Substring, 2, &[]),
        ("regexp_replace", 3..=4) => (Search::Replace, 3, &[2]),
        ("regexp_count", 2..=4) => (Search::Count, 3, &[2]),
        ("regexp_instr", 2..=4) => (Search::Position, 4, &[2, 3]),
        (_, count) => return invalid!("{name} does not take {count} arguments here"),
    };
    if [0, 1, flags_at].iter().filter_map(|&nth| types.get(nth)).any(|it| !it.is_string() && !it.is_null()) {
        return invalid!("{name} takes text, and its pattern and flags as text");
    }
    let or = |nth: usize, default: Expr| args.get(nth).cloned().unwrap_or(default);
    let ordered = [args[0].clone(), args[1].clone(), or(flags_at, lit(""))];
    Ok(Exact::Search(search).call(ordered.into_iter().chain(others.iter().map(|&nth| or(nth, lit(1i64)))).collect()))
}

/// Readies the pattern of `~`.
pub(super) fn keep_regex(pattern: &mut Expr) {
    *pattern = Exact::Regex.call(vec![std::mem::take(pattern)]);
}

/// DataFusion knows no escape character but the backslash.
pub(super) fn use_backslashes(like: &mut Like) {
    if let Some(escape) = like.escape_char.take() {
        *like.pattern = Exact::Pattern(escape).call(vec![std::mem::take(&mut like.pattern)]);
    }
}

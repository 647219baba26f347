//! Operations on text: patterns and encodings as PostgreSQL reads them, and limits on the text and lists that may be built.

use super::times::text_of;
use crate::error::invalid;
use crate::exact::{function::Exact, letters::Case, library, regex::Search, sizes::Size};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{ExprSchema, Result};
use datafusion::functions::core::expr_fn::nullif;
use datafusion::logical_expr::{Expr, ExprSchemable, Like, Operator, ScalarUDF, binary_expr, cast, lit};

/// These give more than any one of their arguments, so nesting them could fill the memory.
const GROWERS: [&str; 9] = [
    "array_to_string",
    "concat",
    "concat_ws",
    "encode",
    "make_array",
    "regexp_match",
    "regexp_replace",
    "replace",
    "translate",
];

fn is_cast_literal(expr: &Expr) -> bool {
    match (expr, Exact::of(expr)) {
        (Expr::Cast(cast), _) => is_cast_literal(&cast.expr),
        (_, Some((Exact::Cast(_) | Exact::Written(_), [inner]))) => is_cast_literal(inner),
        _ => expr.as_literal().is_some(),
    }
}

pub(crate) fn limited(expr: Expr, size: Size) -> Expr {
    Exact::Limited(size).call(vec![expr])
}

/// Calls one of DataFusion's functions, or ours in its place.
pub(crate) fn call(function: &ScalarUDF, mut args: Vec<Expr>, schema: &dyn ExprSchema) -> Result<Expr> {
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
        (name, _) if name.starts_with("regexp_") => search(name, args),
        ("substr", [_, from]) if text_of(from).is_some_and(|text| text.trim().parse::<i64>().is_ok()) => {
            return invalid!(
                Unsupported: "a quoted number is a position in substr and a pattern in substring: leave out the quotes"
            );
        }
        ("nullif", _) if let Some(choice) = super::hex_text::nullif(&args, schema) => choice,
        ("lower", [_]) => Exact::Case(Case::Lower).call(args),
        ("upper", [_]) => Exact::Case(Case::Upper).call(args),
        ("initcap", [_]) => Exact::Case(Case::Initials).call(args),
        // An empty list has no dimension.
        ("array_length", _) => {
            Exact::Within(32).call(vec![nullif(cast(function.call(args), DataType::Int64), lit(0i64))])
        }
        ("split_part", [_, _, _]) if types[..2].iter().all(DataType::is_string) && types[2].is_integer() => {
            Exact::Part.call(args)
        }
        ("substr", [_, _]) if types[1].is_string() => search("substring", args),
        // PostgreSQL pads it, and ends a line after 76 characters.
        ("encode", [bytes, format]) if text_of(format) == Some("base64") => {
            let padded = function.call(vec![bytes.clone(), lit("base64pad")]);
            Exact::Search(Search::Replace).call(vec![padded, lit("[^=]{76}"), lit("\\&\n"), lit("g")])
        }
        ("decode", [digits, format]) if text_of(format) == Some("hex") && types[0].is_string() => {
            Exact::Cast(DataType::Binary).call(vec![binary_expr(lit("0x"), Operator::StringConcat, digits.clone())])
        }
        _ => library::call(function, args, schema),
    };
    Ok(if GROWERS.contains(&function.name()) && !is_written { limited(call, Size::Result) } else { call })
}

/// A function that takes a regular expression.
fn search(name: &str, mut args: Vec<Expr>) -> Expr {
    let search = match name {
        "regexp_like" => Search::Like,
        "regexp_match" => Search::Groups,
        "regexp_replace" => Search::Replace,
        _ => Search::Substring,
    };
    // The flags come last, and may be left out.
    args.resize(if search == Search::Replace { 4 } else { 3 }, lit(""));
    Exact::Search(search).call(args)
}

/// `text ~ pattern` and its kin. DataFusion's own get NULL and backslashes wrong, and cannot be stopped within a batch.
pub(super) fn regex_match(text: Expr, operator: Operator, pattern: Expr) -> Expr {
    let flags = if matches!(operator, Operator::RegexIMatch | Operator::RegexNotIMatch) { "i" } else { "" };
    let matches = Exact::Search(Search::Like).call(vec![text, pattern, lit(flags)]);
    if matches!(operator, Operator::RegexNotMatch | Operator::RegexNotIMatch) { !matches } else { matches }
}

/// `ILIKE` is `LIKE` in lower case.
pub(super) fn lower_both(operands: [&mut Expr; 2]) {
    operands.into_iter().for_each(|it| *it = Exact::Case(Case::Lower).call(vec![std::mem::take(it)]));
}

/// DataFusion knows no escape character but the backslash.
pub(super) fn use_backslashes(like: &mut Like) {
    if let Some(escape) = like.escape_char.take() {
        *like.pattern = Exact::Pattern(escape).call(vec![std::mem::take(&mut like.pattern)]);
    }
}

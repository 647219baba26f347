//! Operations on text and lists: patterns as PostgreSQL reads them, and limits on what may be built.

use super::times::text_of;
use crate::{error::invalid, exact::function::Exact, memory::values::Size};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Like, Operator, ScalarUDF, binary_expr, expr::ScalarFunction, lit,
};

/// These give more than any one of their arguments, so nesting them could fill the memory.
const GROWERS: [&str; 20] = [
    "array_append",
    "array_concat",
    "array_prepend",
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

pub(super) fn limited(expr: Expr, size: Size) -> Expr {
    Exact::Limited(size).call(vec![expr])
}

/// Calls one of DataFusion's functions.
pub(super) fn call(function: &ScalarUDF, mut args: Vec<Expr>) -> Expr {
    let limit = |arg: &mut Expr, size| *arg = limited(std::mem::take(arg), size);
    match (function.name(), &mut args[..]) {
        ("lpad" | "rpad", [_, length, ..]) => {
            *length = limited(Exact::NotNegative.call(vec![std::mem::take(length)]), Size::Padding)
        }
        ("regexp_like", [_, pattern, ..]) => keep_regex(pattern),
        ("regexp_replace", [_, _, insertion, ..]) => {
            if let Some(text) = text_of(insertion) {
                *insertion = lit(text.replace('$', "$$").replace(r"\&", "${0}"));
            }
            limit(insertion, Size::Insertion)
        }
        ("replace", [_, _, insertion]) | ("array_to_string", [_, insertion, ..]) => limit(insertion, Size::Insertion),
        _ => {}
    }
    // A list that is written out is as long as the statement lets it be.
    let is_written = function.name() == "make_array" && args.iter().all(|arg| arg.as_literal().is_some());
    let call = function.call(args);
    if GROWERS.contains(&function.name()) && !is_written { limited(call, Size::Result) } else { call }
}

/// In `list[n]` and `list[m:n]`, DataFusion counts a negative number from the end. PostgreSQL finds nothing there.
pub(super) fn keep_subscripts_positive(call: &mut ScalarFunction) {
    if matches!(call.name(), "array_element" | "array_slice") {
        for nth in call.args.iter_mut().skip(1).take(2) {
            *nth = Exact::NotNegative.call(vec![std::mem::take(nth)]);
        }
    }
}

/// `x > ANY (list)` is planned as a comparison with the least item, which for text is not the least number or time.
pub(super) fn check_list_end(left: &Expr, right: &Expr, schema: &DFSchema) -> Result<()> {
    let is_end =
        |side: &Expr| matches!(side, Expr::ScalarFunction(call) if ["array_min", "array_max"].contains(&call.name()));
    for (end, other) in [(left, right), (right, left)].into_iter().filter(|(end, _)| is_end(end)) {
        let other = other.get_type(schema)?;
        if end.get_type(schema)?.is_string() && !other.is_string() && !other.is_null() {
            return invalid!("a list of text cannot be compared with {other}: cast its items");
        }
    }
    Ok(())
}

/// DataFusion turns simple regular expressions into `LIKE`, and gets NULL and backslashes wrong. An empty group stops it.
pub(super) fn keep_regex(pattern: &mut Expr) {
    *pattern = binary_expr(lit("(?s)()"), Operator::StringConcat, std::mem::take(pattern));
}

/// DataFusion knows no escape character but the backslash.
pub(super) fn use_backslashes(like: &mut Like) {
    if let Some(escape) = like.escape_char.take() {
        *like.pattern = Exact::Pattern(escape).call(vec![std::mem::take(&mut like.pattern)]);
    }
}

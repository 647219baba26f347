//! Arguments that the planner needs as literals, and literals that it would take for something else.
//!
//! A statement that is only described has no values for its parameters, so they get one that leads to the same types as any.

use super::{Param, lists::position, literal};
use crate::bind::names::name_of;
use crate::parse::walk::Tree;
use datafusion::sql::sqlparser::ast::{
    DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
};

/// A function, the place of an argument, and what stands for a parameter there.
const TEXTS: [(&str, usize, &str); 6] = [
    ("timezone", 0, "UTC"),
    ("date_trunc", 2, "UTC"),
    ("date_part", 0, "epoch"),
    ("to_char", 1, "YYYY"),
    ("to_date", 1, "YYYY"),
    ("to_timestamp", 1, "YYYY"),
];

pub(super) fn has_parameter(expr: &mut Expr) -> bool {
    let mut is_found = false;
    expr.each_expr(|part| is_found |= position(part).is_some());
    is_found
}

/// A number in an aggregate's `ORDER BY` is a constant. Without brackets, DataFusion takes it for the place of a column.
pub(super) fn bracket_sort_keys(call: &mut Expr) {
    let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = call else { return };
    for clause in &mut list.clauses {
        let FunctionArgumentClause::OrderBy(keys) = clause else { continue };
        for key in keys.iter_mut().filter(|key| matches!(key.expr, Expr::Value(_))) {
            key.expr = Expr::Nested(Box::new(key.expr.clone()));
        }
    }
}

/// The arguments of `call` have been rewritten already, so a parameter that is left has no value.
pub(super) fn make_literal(call: &mut Expr) {
    let put = |arg: &mut Expr, text: &str| {
        if has_parameter(arg) {
            *arg = literal(&Param::Text(text.into()))
        } else if let Expr::Cast { expr, data_type: DataType::Text | DataType::Varchar(None), .. } = arg
            && super::is_quoted(expr)
        {
            *arg = *expr.clone()
        }
    };
    match (name_of(call), call) {
        (_, Expr::AtTimeZone { time_zone, .. }) => put(time_zone, "UTC"),
        (Some(name), Expr::Function(Function { args: FunctionArguments::List(list), .. })) => {
            if let Some((_, nth, text)) = TEXTS.into_iter().find(|it| it.0 == name)
                && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(arg))) = list.args.get_mut(nth)
            {
                put(arg, text)
            }
        }
        _ => {}
    }
}

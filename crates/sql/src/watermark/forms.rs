//! The functions that cut a block or a time to a period, scale it or write it out, and the form that each gives it.

use super::origins::Form::{self, *};
use crate::exact::{NUMERIC, arithmetic::Operation, function::Exact, time::Clock};
use crate::lower::times::{text_of, unit_of};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Cast, Expr, Operator, lit};

/// Aggregates and windows that give values of their first argument. A correlated lookup is planned as one of them.
pub(super) const PICKERS: [&str; 10] =
    ["min", "max", "lag", "lead", "mode", "percentile_disc", "nth_value", "last_value", "first_value", "array_agg"];
/// Text with the first few of these `strftime` fields, in this order, sorts as its times do.
const RISING_FIELDS: [&str; 5] = ["YmdHMS3", "YmdHMS6", "Yj", "Yq", "GV"];

/// What `call` makes of its `nth` operand, whose type is `from`, while the others are constants. `None` if it is not listed.
pub(super) fn of(call: &Expr, nth: usize, from: &DataType) -> Option<Form> {
    use Operation as Op;
    let ordered_if = |is_ordered| if is_ordered { Ordered } else { Label };
    Some(match (call, Exact::of(call), nth) {
        _ if let Some(to) = cast_to(call) => return of_cast(from, &to),
        (_, Some((Exact::Apply(Op::Add | Op::Subtract | Op::Multiply) | Exact::RoundFloat, _)), _) => Ordered,
        (
            _,
            Some((Exact::Apply(Op::Divide | Op::Div | Op::Round | Op::Trunc | Op::Floor | Op::Ceil | Op::Fit), _)),
            0,
        ) => Ordered,
        (_, Some((Exact::Apply(Op::Remainder) | Exact::Places(_) | Exact::Packed, _)), 0) => Label,
        (Expr::Negative(_), ..) => ordered_if(from.is_floating()),
        (_, Some((Exact::Time(clock), _)), _) => match clock {
            Clock::ToWall(_) | Clock::FromWall(_) | Clock::Split | Clock::Length { .. } => Ordered,
            Clock::Truncate { .. } | Clock::Add { .. } | Clock::Year => ordered_if(nth == 0),
            Clock::Text | Clock::TextIn(_) => return of_cast(from, &DataType::Utf8),
            Clock::ReadIn(_) | Clock::FromSeconds => Ordered,
            Clock::Read(to) => return of_cast(from, &to.data_type()),
            Clock::Scale { .. } | Clock::Parse(_) | Clock::WithinMinute => Label,
            _ => return None,
        },
        (Expr::BinaryExpr(binary), ..) => match (binary.op, nth) {
            (Operator::Plus | Operator::Minus | Operator::Multiply, _) => Ordered,
            (Operator::Divide | Operator::BitwiseShiftRight, 0) => Ordered,
            (Operator::Modulo, 0) | (Operator::StringConcat, _) => Label,
            _ => return None,
        },
        (Expr::ScalarFunction(function), None | Some((Exact::Library(_), _)), _) => {
            match (function.name(), &function.args[..], nth) {
                ("date_trunc" | "date_bin", _, 1) | ("least" | "greatest", ..) => Ordered,
                ("floor" | "ceil" | "round" | "trunc" | "left" | "make_date", _, 0) => Ordered,
                ("substr", [_, start, ..], 0) => ordered_if(*start == lit(1i64)),
                ("date_part", [part, _], 1) => match unit_of(part).unwrap_or_default().trim_end_matches('s') {
                    "hour" if is_moment(from) => Hour,
                    // A difference of times has no larger part than its days.
                    "day" => ordered_if(!is_moment(from)),
                    part => ordered_if(matches!(part, "year" | "isoyear" | "epoch")),
                },
                ("to_char", [_, format], 0) => of_format(text_of(format)?),
                _ if joins_parts(call) => Label,
                _ => return None,
            }
        }
        _ => return None,
    })
}

fn is_moment(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

pub(super) fn cast_to(call: &Expr) -> Option<DataType> {
    match (call, Exact::of(call)) {
        (Expr::Cast(Cast { field, .. }), _) => Some(field.data_type().clone()),
        (_, Some((Exact::Cast(to), _))) => Some(to.clone()),
        _ => None,
    }
}

/// Digits do not sort as their number does. The text of a date does, and only such text is ever plain.
fn of_cast(from: &DataType, to: &DataType) -> Option<Form> {
    Some(match to {
        // It is a comparison with zero.
        DataType::Boolean => return None,
        DataType::Time32(_) | DataType::Time64(_) => Label,
        _ if to.is_numeric() || *to == NUMERIC || to.is_temporal() => Ordered,
        _ if to.is_string() && (is_moment(from) || from.is_string()) => Ordered,
        _ => Label,
    })
}

fn of_format(format: &str) -> Form {
    let fields: String = format.split('%').skip(1).filter_map(|field| field.chars().next()).collect();
    match fields.contains(['Y', 'y', 'G']) {
        true if RISING_FIELDS.iter().any(|rising| rising.starts_with(&fields)) => Ordered,
        true => Period,
        false => Label,
    }
}

pub(super) fn operands(call: &Expr) -> Vec<&Expr> {
    let mut args = Vec::new();
    _ = call.apply_children(|arg| {
        args.push(arg);
        Ok(TreeNodeRecursion::Continue)
    });
    args
}

/// Whether the planner put this call around a value, which it leaves as it is.
pub(super) fn is_wrapper(call: &Expr) -> bool {
    use Exact::*;
    matches!(Exact::of(call), Some((function, [_])) if function.keeps_value() || matches!(function, Only | Unordered | Time(Clock::CommonEra)))
}

/// The name of a function, or else nothing.
pub(super) fn name(call: &Expr) -> &str {
    if let Expr::ScalarFunction(call) = call { call.name() } else { "" }
}

pub(super) fn is_additive(call: &Expr) -> bool {
    use Exact::{Apply, Time};
    matches!(Exact::of(call), Some((Apply(Operation::Add | Operation::Subtract) | Time(Clock::Add { .. }), _)))
        || matches!(call, Expr::BinaryExpr(binary) if matches!(binary.op, Operator::Plus | Operator::Minus))
}

/// Whether it puts a date, a text or a row together.
pub(super) fn joins_parts(call: &Expr) -> bool {
    matches!(name(call), "make_date" | "concat" | "concat_ws" | "struct" | "named_struct")
        || matches!(call, Expr::BinaryExpr(binary) if binary.op == Operator::StringConcat)
}

/// Whether it has a value where an operand is NULL.
pub(super) fn skips_null(call: &Expr) -> bool {
    matches!(name(call), "least" | "greatest" | "concat" | "concat_ws")
}

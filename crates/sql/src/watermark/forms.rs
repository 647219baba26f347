//! The functions that may be applied to a position, and what each makes of it.

use super::origins::Position;
use crate::exact::{NUMERIC, arithmetic::Operation, function::Exact, regex::Search, time::Clock};
use crate::lower::times::{text_of, unit_of};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Cast, Expr, Operator, lit};

/// Aggregates and windows that give values of their first argument. A correlated lookup is planned as one of them.
#[rustfmt::skip]
pub(super) const PICKERS: [&str; 10] = [
    "min", "lag", "lead", "mode", "percentile_disc", "nth_value", "last_value", "first_value", "array_agg",
    "sorted_array_agg",
];
pub(super) const TOTALS: [&str; 7] = ["sum", "avg", "percentile_cont", "stddev", "stddev_pop", "var", "var_pop"];
/// Functions that only cut, pad or respell a text. One that searches it could single a period out.
#[rustfmt::skip]
const LABELLERS: [&str; 13] = [
    "left", "right", "substr", "split_part", "replace", "lpad", "rpad", "btrim", "ltrim", "rtrim", "md5", "to_char",
    "character_length",
];

const RISING_PARTS: [&str; 3] = ["year", "isoyear", "epoch"];
#[rustfmt::skip]
const CYCLIC_PARTS: [&str; 12] = [
    "quarter", "month", "week", "day", "dow", "isodow", "doy", "hour", "minute", "second", "millisecond", "microsecond",
];
/// Text with the first few of these `strftime` fields, in this order, sorts as its times do.
const RISING_FIELDS: [&str; 5] = ["YmdHMS3", "YmdHMS6", "Yj", "Yq", "GV"];
/// The fields that say nothing of the year.
const CYCLIC_FIELDS: &str = "qmbBVjdaAHIpMS36-";

/// What a call does to one operand, while the others are constants.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Form {
    /// It keeps the order of the values, or reverses it. It may give one result for a run of them.
    Ordered,
    /// It comes round again, as the hour does, and so sets no limit.
    Cyclic,
    /// Cyclic for a block or a count of seconds that has come round, but not for a year.
    Remainder,
    /// It gives a name to a position or a period, and names need not sort as those do.
    Label,
    Unlisted,
}

/// `from` is the type of the `nth` operand.
pub(super) fn of(call: &Expr, nth: usize, from: &DataType) -> Form {
    use {Form::*, Operation as Op};
    let ordered_if = |is_ordered| if is_ordered { Ordered } else { Label };
    match (call, Exact::of(call)) {
        (_, Some((Exact::Apply(Op::Add | Op::Subtract | Op::Multiply), _))) => Ordered,
        (_, Some((Exact::Apply(Op::Divide | Op::Div | Op::Round | Op::Trunc | Op::Floor | Op::Ceil | Op::Fit), _))) => {
            ordered_if(nth == 0)
        }
        (_, Some((Exact::Apply(Op::Remainder), _))) if nth == 0 => Remainder,
        (_, Some((Exact::RoundFloat, _))) => Ordered,
        (Expr::Negative(_), _) if from.is_floating() => Ordered,
        (_, Some((Exact::Cast(to), _))) => of_cast(from, to),
        (_, Some((Exact::Time(clock), _))) => match clock {
            Clock::ToWall(_) | Clock::FromWall(_) | Clock::Split | Clock::Length { .. } => Ordered,
            Clock::Truncate { .. } | Clock::Add { .. } | Clock::Year => ordered_if(nth == 0),
            Clock::Text | Clock::TextIn(_) => of_cast(from, &DataType::Utf8),
            Clock::ReadIn(_) | Clock::FromSeconds => Ordered,
            Clock::Read(to) => of_cast(from, &to.data_type()),
            Clock::Scale { .. } | Clock::Parse(_) => Label,
            Clock::WithinMinute => Cyclic,
            _ => Unlisted,
        },
        (_, Some((Exact::Case(_) | Exact::Places(_) | Exact::Part | Exact::Packed, _))) | (Expr::Negative(_), _) => {
            Label
        }
        (_, Some((Exact::Search(Search::Replace), _))) if nth == 0 => Label,
        (Expr::Cast(Cast { field, .. }), _) => of_cast(from, field.data_type()),
        (Expr::BinaryExpr(binary), _) => match binary.op {
            Operator::Plus | Operator::Minus | Operator::Multiply => Ordered,
            Operator::Divide | Operator::BitwiseShiftRight => ordered_if(nth == 0),
            Operator::Modulo | Operator::StringConcat => Label,
            _ => Unlisted,
        },
        (Expr::ScalarFunction(function), None | Some((Exact::Library(_), _))) => {
            match (function.name(), &function.args[..], nth) {
                ("date_trunc" | "date_bin", _, 1) | ("least" | "greatest", ..) | ("left" | "make_date", _, 0) => {
                    Ordered
                }
                ("floor" | "ceil" | "round" | "trunc", _, 0) => Ordered,
                ("substr", [_, start, ..], 0) => ordered_if(*start == lit(1i64)),
                ("date_part", [part, _], 1) => match unit_of(part).unwrap_or_default().trim_end_matches('s') {
                    // A difference of times has no larger part than its days.
                    "day" if !is_moment(from) => Ordered,
                    part if CYCLIC_PARTS.contains(&part) && is_moment(from) => Cyclic,
                    // An interval that was multiplied may have any number of hours.
                    part if CYCLIC_PARTS.contains(&part) => Remainder,
                    part => ordered_if(RISING_PARTS.contains(&part)),
                },
                ("to_char", [_, format], 0) if let Some(format) = text_of(format) => of_format(format),
                ("cardinality" | "array_length", _, 0) => Cyclic,
                (name, _, 0) if LABELLERS.contains(&name) => Label,
                _ if joins_parts(call) => Label,
                _ => Unlisted,
            }
        }
        _ => Unlisted,
    }
}

fn is_moment(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

/// Digits do not sort as their number does. The text of a date does, and only such text is ever plain.
fn of_cast(from: &DataType, to: &DataType) -> Form {
    match to {
        DataType::Time32(_) | DataType::Time64(_) => Form::Cyclic,
        // It is a comparison with zero.
        DataType::Boolean => Form::Unlisted,
        _ if to.is_numeric() || *to == NUMERIC || to.is_temporal() => Form::Ordered,
        _ if to.is_string() && (is_moment(from) || from.is_string()) => Form::Ordered,
        _ => Form::Label,
    }
}

fn of_format(format: &str) -> Form {
    let fields: String = format.split('%').skip(1).filter_map(|field| field.chars().next()).collect();
    match fields.chars().all(|field| CYCLIC_FIELDS.contains(field)) {
        true => Form::Cyclic,
        false if RISING_FIELDS.iter().any(|rising| rising.starts_with(&fields)) => Form::Ordered,
        false => Form::Label,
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

pub(super) fn is_difference(call: &Expr) -> bool {
    use Exact::{Apply, Time};
    matches!(Exact::of(call), Some((Apply(Operation::Subtract) | Time(Clock::Add { subtracts: true, .. }), _)))
        || matches!(call, Expr::BinaryExpr(binary) if binary.op == Operator::Minus)
}

pub(super) fn is_additive(call: &Expr) -> bool {
    is_difference(call)
        || matches!(Exact::of(call), Some((Exact::Apply(Operation::Add) | Exact::Time(Clock::Add { .. }), _)))
        || matches!(call, Expr::BinaryExpr(binary) if binary.op == Operator::Plus)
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

/// Whether it counts blocks or seconds, and is no part of a date such as the year.
pub(super) fn is_count(position: &Position) -> bool {
    position.steps.iter().all(|step| !matches!((&**step, Exact::of(step)), (Expr::ScalarFunction(_), None)))
}

//! The plain forms of a block or a time, and its cyclic parts. What is not listed here is untraced.

use crate::exact::{NUMERIC, arithmetic::Operation, function::Exact, regex::Search, time::Clock};
use crate::plan::times::{text_of, unit_of};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{
    ScalarValue,
    tree_node::{TreeNode, TreeNodeRecursion},
};
use datafusion::logical_expr::{Cast, Expr, Operator, lit};
use std::rc::Rc;

/// Aggregates that give values of their first argument. A correlated lookup is planned as one of the last two.
pub(super) const PICKERS: [&str; 8] =
    ["min", "max", "mode", "percentile_disc", "nth_value", "last_value", "first_value", "array_agg"];

const RISING_PARTS: [&str; 3] = ["year", "isoyear", "epoch"];
const CYCLIC_PARTS: [&str; 12] = [
    "quarter",
    "month",
    "week",
    "day",
    "dow",
    "isodow",
    "doy",
    "hour",
    "minute",
    "second",
    "millisecond",
    "microsecond",
];
/// Text with the first few of these `strftime` fields, in this order, sorts as its times do.
const RISING_FIELDS: [&str; 5] = ["YmdHMS3", "YmdHMS6", "Yj", "Yq", "GV"];
/// The fields that say nothing of the year.
const CYCLIC_FIELDS: &str = "qmbBVjdaAHIpMS36-";

/// What a call does to one operand, while the others are constants.
#[derive(Clone, Copy)]
pub(super) enum Form {
    /// It keeps the order of the values, or reverses it. It may give one result for a run of them.
    Ordered,
    /// It comes round again, as the hour does, and so sets no limit.
    Cyclic,
    /// Cyclic for a block or a count of seconds, but not for a year.
    Remainder,
    Other,
}

/// `from` is the type of the `nth` operand.
pub(super) fn of(call: &Expr, nth: usize, from: &DataType) -> Form {
    use {Form::*, Operation as Op};
    let ordered_if = |is_ordered| if is_ordered { Ordered } else { Other };
    match (call, Exact::of(call)) {
        (_, Some((Exact::Apply(Op::Add | Op::Subtract | Op::Multiply), _))) => Ordered,
        (_, Some((Exact::Apply(Op::Divide | Op::Div | Op::Round | Op::Trunc | Op::Floor | Op::Ceil | Op::Fit), _))) => {
            ordered_if(nth == 0)
        }
        (_, Some((Exact::Apply(Op::Remainder), _))) if nth == 0 => Remainder,
        (_, Some((Exact::RoundFloat, _))) => Ordered,
        (_, Some((Exact::Cast(to), _))) => of_cast(from, to),
        (_, Some((Exact::Time(clock), _))) => match clock {
            Clock::ToWall(_) | Clock::FromWall(_) | Clock::Split | Clock::Length { .. } => Ordered,
            Clock::Truncate { .. } | Clock::Add { .. } | Clock::Year => ordered_if(nth == 0),
            Clock::Text | Clock::TextIn(_) => of_cast(from, &DataType::Utf8),
            Clock::ReadIn(_) | Clock::FromSeconds => Ordered,
            Clock::Read(to) => of_cast(from, &to.data_type()),
            _ => Other,
        },
        (Expr::Cast(Cast { field, .. }), _) => of_cast(from, field.data_type()),
        (Expr::BinaryExpr(binary), _) => match binary.op {
            Operator::Plus | Operator::Minus | Operator::Multiply => Ordered,
            Operator::Divide => ordered_if(nth == 0),
            _ => Other,
        },
        (Expr::ScalarFunction(call), None) => match (call.name(), &call.args[..], nth) {
            ("date_trunc" | "date_bin", _, 1) | ("coalesce" | "least" | "greatest", ..) => Ordered,
            ("left" | "make_date" | "nullif", _, 0) => Ordered,
            ("substr", [_, start, ..], 0) => ordered_if(*start == lit(1i64)),
            ("date_part", [part, _], 1) => match unit_of(part).unwrap_or_default().trim_end_matches('s') {
                // A difference of times has no larger part than its days.
                "day" if !is_moment(from) => Ordered,
                part if CYCLIC_PARTS.contains(&part) => Cyclic,
                part => ordered_if(RISING_PARTS.contains(&part)),
            },
            ("to_char", [_, format], 0) if let Some(format) = text_of(format) => of_format(format),
            ("cardinality" | "array_length", _, 0) => Cyclic,
            _ => Other,
        },
        _ => Other,
    }
}

fn is_moment(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

/// Digits do not sort as their number does. The text of a date does, and only such text is ever plain.
fn of_cast(from: &DataType, to: &DataType) -> Form {
    match to {
        DataType::Time32(_) | DataType::Time64(_) => Form::Cyclic,
        _ if to.is_numeric() || *to == NUMERIC || to.is_temporal() => Form::Ordered,
        _ if to.is_string() && (is_moment(from) || from.is_string()) => Form::Ordered,
        _ => Form::Other,
    }
}

fn of_format(format: &str) -> Form {
    let fields: String = format.split('%').skip(1).filter_map(|field| field.chars().next()).collect();
    match fields.chars().all(|field| CYCLIC_FIELDS.contains(field)) {
        true => Form::Cyclic,
        false if RISING_FIELDS.iter().any(|rising| rising.starts_with(&fields)) => Form::Ordered,
        false => Form::Other,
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
    matches!(Exact::of(call), Some((function, [_])) if function.keeps_value() || matches!(function, Only | Time(Clock::CommonEra)))
}

/// The operation of a call that moves or scales a value, and its second operand.
fn arithmetic(call: &Expr) -> Option<(Operation, &Expr)> {
    use Operation::*;
    match (call, Exact::of(call)) {
        (_, Some((Exact::Apply(it @ (Add | Subtract | Multiply | Divide | Div | Power)), [_, by]))) => Some((*it, by)),
        (_, Some((Exact::Time(Clock::Add { subtracts, .. }), [_, by]))) => {
            Some((if *subtracts { Subtract } else { Add }, by))
        }
        (Expr::BinaryExpr(binary), _) => match binary.op {
            Operator::Plus | Operator::BitwiseOr => Some((Add, &binary.right)),
            Operator::Minus => Some((Subtract, &binary.right)),
            Operator::Multiply => Some((Multiply, &binary.right)),
            Operator::Divide => Some((Divide, &binary.right)),
            _ => None,
        },
        _ => None,
    }
}

pub(super) fn is_difference(call: &Expr) -> bool {
    matches!(arithmetic(call), Some((Operation::Subtract, _)))
}

pub(super) fn is_additive(call: &Expr) -> bool {
    matches!(arithmetic(call), Some((Operation::Add | Operation::Subtract, _)))
}

/// Whether a factor of all its operands is one of its result.
pub(super) fn shares_factors(call: &Expr) -> bool {
    let picks = |name| matches!(name, "coalesce" | "least" | "greatest" | "abs" | "sign" | "signum");
    is_additive(call)
        || is_wrapper(call)
        || matches!(call, Expr::Case(_) | Expr::Negative(_))
        || matches!(call, Expr::ScalarFunction(call) if picks(call.name()))
}

/// Whether a plain step of a number keeps equal distances equal, unlike a rounding.
pub(super) fn is_linear(step: &Expr) -> bool {
    let is_wide = |to: &DataType| to.is_floating() || *to == NUMERIC;
    matches!(arithmetic(step), Some((Operation::Add | Operation::Subtract | Operation::Multiply, _)))
        || matches!(Exact::of(step), Some((Exact::Cast(to), _)) if is_wide(to))
}

/// Whether it is arithmetic that is not plainly a step down, nor the change of unit in `to_timestamp`.
pub(super) fn may_raise(call: &Expr) -> bool {
    let is_positive = |value: &ScalarValue| ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| *value > zero);
    match arithmetic(call) {
        Some((Operation::Subtract, by)) => !by.as_literal().is_some_and(is_positive),
        Some((Operation::Divide | Operation::Div, by)) => {
            !matches!(by.as_literal(), Some(ScalarValue::Int64(Some(1..))))
        }
        Some(_) => true,
        None => false,
    }
}

/// Whether a plain step may give a position that lies after its operand.
pub(super) fn may_advance(step: &Expr) -> bool {
    let rounds_up =
        matches!(Exact::of(step), Some((Exact::Apply(Operation::Round | Operation::Ceil) | Exact::RoundFloat, _)));
    rounds_up || may_raise(step) || joins_parts(step) && has_later_part(step)
}

/// The steps that move a time by a zone's offset. A wall time that is put in a zone and read there again is not moved.
pub(super) fn zone_shifts(steps: &[Rc<Expr>]) -> Vec<&Rc<Expr>> {
    let (mut shifts, mut steps) = (Vec::new(), steps.iter().peekable());
    while let Some(step) = steps.next() {
        let Some((Exact::Time(clock @ (Clock::ToWall(zone) | Clock::FromWall(zone))), _)) = Exact::of(step) else {
            continue;
        };
        let is_undone_by = |next: &&Rc<Expr>| matches!((clock, Exact::of(next)), (Clock::FromWall(_), Some((Exact::Time(Clock::ToWall(to)), _))) if to == zone);
        shifts.extend(steps.next_if(is_undone_by).is_none().then_some(step));
    }
    shifts
}

/// Whether it can put a date, or the text of one, together.
pub(super) fn joins_parts(call: &Expr) -> bool {
    match call {
        Expr::BinaryExpr(binary) => binary.op == Operator::StringConcat,
        Expr::ScalarFunction(call) => matches!(call.name(), "make_date" | "to_char" | "concat" | "concat_ws"),
        _ => false,
    }
}

/// Whether its constants have a number above 1, and so more than the start of a year, a month or a day.
pub(super) fn has_later_part(call: &Expr) -> bool {
    let is_later = |value: &ScalarValue| {
        let text = value.to_string().replace("%3f", "").replace("%6f", "");
        text.split(|it: char| !it.is_ascii_digit()).any(|digits| !matches!(digits.trim_start_matches('0'), "" | "1"))
    };
    call.exists(|part| Ok(part.as_literal().is_some_and(is_later))).unwrap_or(true)
}

/// Whether it tells if a text matches its second operand.
pub(super) fn is_match(call: &Expr) -> bool {
    matches!(Exact::of(call), Some((Exact::Search(Search::Like), _)))
        || matches!(call, Expr::ScalarFunction(call) if call.name() == "starts_with")
}

/// Whether it gives NULL or zero for a text that lacks its second operand.
pub(super) fn is_search(call: &Expr) -> bool {
    matches!(Exact::of(call), Some((Exact::Search(Search::Groups | Search::Substring), _)))
        || matches!(call, Expr::ScalarFunction(call) if call.name() == "strpos")
}

/// Whether a pattern asks for some digits and not others, unlike `\d{4}` and `[0-9]`.
pub(super) fn names_digits(pattern: &str) -> bool {
    let outside_braces = |part: &str| part.rsplit('}').next().unwrap_or(part).contains(|it: char| it.is_ascii_digit());
    pattern.replace("0-9", "").split('{').any(outside_braces)
}

/// Whether a plain step takes no part out of a time.
pub(super) fn is_arithmetic(step: &Expr) -> bool {
    !matches!((step, Exact::of(step)), (Expr::ScalarFunction(_), None))
}

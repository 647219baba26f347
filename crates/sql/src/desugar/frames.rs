//! The offsets of windows' frames, which DataFusion takes only as bare literals.

use super::constants::has_parameter;
use crate::{QueryError, bind::names::without_brackets, error::invalid};
use datafusion::sql::sqlparser::ast::WindowFrameBound::{Following, Preceding};
use datafusion::sql::sqlparser::ast::{DataType, ExactNumberInfo, Expr, Value, WindowFrameUnits, WindowSpec};

/// The offsets have been rewritten already, as any expression is.
pub(super) fn with_bare_offsets(window: &mut WindowSpec) -> Result<(), QueryError> {
    let Some(mut frame) = window.window_frame.take() else { return Ok(()) };
    let is_range = frame.units == WindowFrameUnits::Range;
    for bound in [&mut frame.start_bound].into_iter().chain(&mut frame.end_bound) {
        let (Preceding(Some(offset)) | Following(Some(offset))) = bound else { continue };
        if has_parameter(offset) {
            // The statement is only being described, and no type depends on a frame.
            return Ok(());
        }
        **offset = without_brackets(offset).clone();
        match (digits_of(offset), &**offset) {
            (Some(digits), _) if is_range || digits.parse::<u64>().is_ok() => {
                **offset = Expr::value(Value::Number(digits.into(), false))
            }
            (None, Expr::Interval(_)) if is_range => {}
            (None, quoted) if is_range && super::is_quoted(quoted) => {
                **offset = super::rewritten(super::cast(quoted.clone(), super::INTERVAL), None)?
            }
            _ => {
                let wanted = if is_range { "number or interval" } else { "whole number" };
                return invalid!(Unsupported: "the offset of {} must be a literal {wanted}, not below zero", frame.units);
            }
        }
    }
    window.window_frame = Some(frame);
    Ok(())
}

/// A literal with no sign, under casts that keep its value.
fn digits_of(number: &Expr) -> Option<&str> {
    use DataType::{BigInt, DoublePrecision, Float8, Int, Int4, Int8, Integer, Numeric};
    match number {
        Expr::Nested(expr) | Expr::Cast { expr, data_type: Numeric(ExactNumberInfo::None), .. } => digits_of(expr),
        Expr::Cast { expr, data_type: DoublePrecision | Float8, .. } => digits_of(expr),
        Expr::Cast { expr, data_type: Int(_) | Int4(_) | Integer(_) | Int8(_) | BigInt(_), .. } => {
            digits_of(expr).filter(|digits| digits.parse::<i32>().is_ok())
        }
        Expr::Value(value) if let Value::Number(digits, _) | Value::SingleQuotedString(digits) = &value.value => {
            (!digits.starts_with(['-', '+']) && digits.parse().is_ok_and(f64::is_finite)).then_some(digits)
        }
        _ => None,
    }
}

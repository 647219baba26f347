//! The types that PostgreSQL gives to floats where they meet other values.

use super::times::text_of;
use crate::exact::{NUMERIC, function::Exact};
use datafusion::arrow::datatypes::DataType::{self, Boolean, Float32, Float64, Utf8};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, case, cast, expr::AggregateFunction, lit};

/// Whether a `real` meets another kind of number. An operator then takes both as `double precision`, where DataFusion
/// would cut an integer to the seven digits of a `real`.
pub(super) fn is_real_mixed(types: &[DataType]) -> bool {
    types.contains(&Float32) && types.iter().any(|other| *other == NUMERIC || other.is_numeric() && *other != Float32)
}

/// Gives the operands of arithmetic one type of float, if one is a float. Only some operations keep a `real`.
pub(super) fn align(operands: &mut [Expr], types: &mut [DataType], keeps_real: bool) {
    if !types.iter().any(DataType::is_floating) {
        return;
    }
    let to = if keeps_real && types.contains(&Float32) && !is_real_mixed(types) { Float32 } else { Float64 };
    for (operand, from) in operands.iter_mut().zip(types) {
        if *from != to && (*from == Float32 || text_of(operand).is_some()) {
            (*operand, *from) = (cast(std::mem::take(operand), to.clone()), to.clone());
        }
    }
}

/// The grouped `min` and `max` of DataFusion start from the largest finite float, and misplace NaN.
pub(super) fn keep_extremes_finite(call: &mut AggregateFunction, schema: &DFSchema) -> Result<()> {
    if let ("min" | "max", [arg]) = (call.func.name(), &mut call.params.args[..])
        && arg.get_type(schema)?.is_floating()
    {
        *arg = Exact::Finite.call(vec![std::mem::take(arg)]);
    }
    Ok(())
}

/// Spells an operand of `||`.
pub(super) fn as_text(operand: &mut Expr, data_type: &DataType) {
    if data_type.is_floating() {
        *operand = Exact::Cast(Utf8).call(vec![std::mem::take(operand)]);
    }
}

/// Spells an argument of `concat`, which has one letter for a truth value.
pub(super) fn as_output(arg: &mut Expr, data_type: &DataType) -> Result<()> {
    as_text(arg, data_type);
    if *data_type == Boolean {
        *arg = case(std::mem::take(arg)).when(lit(true), lit("t")).when(lit(false), lit("f")).end()?;
    }
    Ok(())
}

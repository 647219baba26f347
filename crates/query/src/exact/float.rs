//! Floats as PostgreSQL treats them.

use super::convert::strict_cast;
use crate::{QueryError, error::invalid};
use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Float64Type};

/// Fails where IEEE 754 gives an infinity or NaN. Minus zero becomes zero, since Arrow would order it below zero.
pub(crate) fn finite(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    each(values, |value| match value.is_finite() {
        true => Ok(value + 0.0),
        false => invalid!("division by zero, or another result that no float can hold"),
    })
}

/// A half goes to the even neighbour.
pub(crate) fn round(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    each(values, |value| Ok(value.round_ties_even()))
}

fn each(values: &ArrayRef, result: impl Fn(f64) -> Result<f64, QueryError>) -> Result<ArrayRef, QueryError> {
    let doubles = strict_cast(values, &DataType::Float64)?;
    strict_cast(&doubles.as_primitive::<Float64Type>().try_unary::<_, Float64Type, _>(result)?, values.data_type())
}

//! Arithmetic that is exact or fails.

use super::convert::{convert, fitted, strict_cast};
use super::number::{self, MAX_PLACES, Number, POWERS_OF_TEN, Small};
use super::{NUMERIC, WHOLE, is_whole, numbers};
use crate::{QueryError, error::invalid};
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive, Zero};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, LargeBinaryArray, PrimitiveArray};
use datafusion::arrow::compute::try_binary;
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Int64Type};
use datafusion::arrow::error::ArrowError;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A quotient that never ends is rounded to this many places, or this many significant digits if that is later.
const QUOTIENT_DIGITS: i64 = 30;
/// A power with more bits than this could not be stored, so it is refused before it is worked out.
const MAX_POWER_BITS: u64 = 8192;

/// An operation on two numbers. Those that need one ignore the second, and the roundings take it as the places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    /// The quotient without its fraction.
    Div,
    Power,
    Abs,
    Sign,
    Round,
    Trunc,
    Floor,
    Ceil,
    /// The first, if it has no more digits before the point than the second says.
    Fit,
}

impl Operation {
    pub fn name(self) -> &'static str {
        match self {
            Self::Add => "add",
            Self::Subtract => "subtract",
            Self::Multiply => "multiply",
            Self::Divide => "divide",
            Self::Remainder => "mod",
            Self::Div => "div",
            Self::Power => "power",
            Self::Abs => "abs",
            Self::Sign => "sign",
            Self::Round => "round",
            Self::Trunc => "trunc",
            Self::Floor => "floor",
            Self::Ceil => "ceil",
            Self::Fit => "fit",
        }
    }

    /// The operators keep integers as in PostgreSQL, so their quotient has no fraction. The roundings do not.
    pub fn result_type(self, operands: &[DataType]) -> DataType {
        // The type in which DataFusion lets a rank, which is unsigned, meet other integers.
        let mixed = DataType::Decimal128(20, 0);
        let are_whole = operands.iter().all(|operand| is_whole(operand) || operand.is_null() || *operand == mixed);
        match (self, operands.contains(&WHOLE)) {
            _ if !are_whole => NUMERIC,
            (Self::Power | Self::Div | Self::Fit, _) | (Self::Divide, true) => NUMERIC,
            (Self::Sign | Self::Round | Self::Trunc | Self::Floor | Self::Ceil, _) | (_, true) => WHOLE,
            _ => DataType::Int64,
        }
    }

    /// `left` and `right` have `rows` values, or one that stands for all.
    pub fn apply(self, left: &ArrayRef, right: &ArrayRef, rows: usize) -> Result<ArrayRef, QueryError> {
        match self.result_type(&[left.data_type().clone(), right.data_type().clone()]) {
            DataType::Int64 => return self.on_integers::<Int64Type>([left, right], rows, DataType::Int64),
            WHOLE => return self.on_integers::<Decimal128Type>([left, right], rows, WHOLE),
            _ => {}
        }
        let (left, right) = (convert(left, &NUMERIC)?, convert(right, &NUMERIC)?);
        let (left, right) = (left.as_binary::<i64>(), right.as_binary::<i64>());
        let mut shorts = short_operands(left).zip(short_operands(right));
        numbers(rows, |row, out| {
            let (a, b, shorts) = (row.min(left.len() - 1), row.min(right.len() - 1), shorts.next());
            if left.is_null(a) || right.is_null(b) {
                return Ok(());
            } else if let Some(((a, true), (b, true))) = shorts
                && let Some(whole) = self.on_whole(a, b)
            {
                number::write_i128(whole, out);
                return Ok(());
            }
            let (a, b) = (Number::read(left.value(a))?, Number::read(right.value(b))?);
            match a.to_small().zip(b.to_small()).and_then(|(a, b)| self.on_small(a, b)) {
                Some(small) => small.write(out),
                None => {
                    // A batch of powers can take seconds.
                    crate::stop::check()?;
                    number::write_decimal(&self.on_any(a.to_decimal(), b.to_decimal())?, out)?
                }
            }
            Ok(())
        })
    }

    fn on_integers<T>(self, [left, right]: [&ArrayRef; 2], rows: usize, to: DataType) -> Result<ArrayRef, QueryError>
    where
        T: ArrowPrimitiveType<Native: Into<i128> + TryFrom<i128>>,
    {
        let spread = |array: &ArrayRef| -> Result<PrimitiveArray<T>, QueryError> {
            let array = strict_cast(array, &to)?.as_primitive::<T>().clone();
            Ok(match array.len() == rows {
                true => array,
                false => std::iter::repeat_n(array.iter().next().flatten(), rows).collect(),
            })
        };
        let operation = if self == Self::Divide { Self::Div } else { self };
        let one = |a: i128, b: i128| match operation.on_whole(a, b) {
            Some(whole) => fitted(Some(whole)),
            None => fitted(operation.on_any(a.into(), b.into())?.to_i128()),
        };
        let checked = |a: T::Native, b: T::Native| {
            one(a.into(), b.into()).map_err(|error| ArrowError::ExternalError(error.into()))
        };
        Ok(Arc::new(try_binary::<_, _, _, T>(&spread(left)?, &spread(right)?, checked)?.with_data_type(to)))
    }

    /// The fast path. `None` leaves the case to [`Self::on_any`].
    fn on_small(self, a: Small, b: Small) -> Option<Small> {
        let (digits, places) = match self {
            Self::Multiply => (a.digits.checked_mul(b.digits)?, a.places + b.places),
            Self::Divide => {
                (a.digits, (a.places + POWERS_OF_TEN.binary_search(&b.digits).ok()?).checked_sub(b.places)?)
            }
            _ if a.places == 0 && b.places == 0 => (self.on_whole(a.digits, b.digits)?, 0),
            Self::Add | Self::Subtract => {
                let places = a.places.max(b.places);
                let aligned = |small: Small| small.digits.checked_mul(POWERS_OF_TEN[places - small.places]);
                (self.on_whole(aligned(a)?, aligned(b)?)?, places)
            }
            _ => return None,
        };
        (places < POWERS_OF_TEN.len()).then_some(Small { digits, places })
    }

    #[inline]
    fn on_whole(self, a: i128, b: i128) -> Option<i128> {
        match self {
            Self::Add => a.checked_add(b),
            Self::Subtract => a.checked_sub(b),
            Self::Multiply => a.checked_mul(b),
            Self::Remainder => a.checked_rem(b),
            Self::Div => a.checked_div(b),
            Self::Abs => a.checked_abs(),
            Self::Sign => Some(a.signum()),
            Self::Round | Self::Trunc | Self::Floor | Self::Ceil => (b >= 0).then_some(a),
            Self::Divide | Self::Power | Self::Fit => None,
        }
    }

    fn on_any(self, a: BigDecimal, b: BigDecimal) -> Result<BigDecimal, QueryError> {
        let rounded = |mode| Ok(a.with_scale_round(small_whole(&b, "the number of places")?, mode));
        match self {
            Self::Divide | Self::Remainder | Self::Div if b.is_zero() => invalid!(DivisionByZero: "division by zero"),
            Self::Add => Ok(a + b),
            Self::Subtract => Ok(a - b),
            Self::Multiply => Ok(a * b),
            Self::Divide => Ok(divide(&a, &b)),
            Self::Remainder => Ok(a % b),
            Self::Div => Ok(divide_to(&a, &b, 0).0),
            Self::Power => power(a, small_whole(&b, "unless it is DOUBLE PRECISION, an exponent")?),
            Self::Abs => Ok(a.abs()),
            Self::Sign => Ok((a.cmp(&BigDecimal::zero()) as i8).into()),
            Self::Round => rounded(RoundingMode::HalfUp),
            Self::Trunc => rounded(RoundingMode::Down),
            Self::Floor => rounded(RoundingMode::Floor),
            Self::Ceil => rounded(RoundingMode::Ceiling),
            Self::Fit if a.is_zero() || b > a.order_of_magnitude() => Ok(a),
            Self::Fit => invalid!(OutOfRange: "numeric field overflow: this numeric(p, s) holds less than 10^{b}"),
        }
    }
}

/// As [`number::shorts`], and then over and over the one value that stands for all rows.
fn short_operands(values: &LargeBinaryArray) -> impl Iterator<Item = (i128, bool)> {
    let constant = (values.len() == 1).then(|| Number::read(values.value(0)).ok()?.to_i128()).flatten();
    number::shorts(values).chain(std::iter::repeat((constant.unwrap_or(0), constant.is_some())))
}

pub(super) fn check_bits(integers: &ArrayRef, bits: u8) -> Result<(), QueryError> {
    let (integers, end) = (strict_cast(integers, &DataType::Int64)?, 1i64 << (bits - 1));
    if integers.as_primitive::<Int64Type>().iter().flatten().any(|integer| !(-end..end).contains(&integer)) {
        return invalid!(OutOfRange: "a number does not fit in the {bits} bits that PostgreSQL gives it: cast an operand to bigint"
        );
    }
    Ok(())
}

pub(super) fn check_untied(numbers: &ArrayRef) -> Result<(), QueryError> {
    for bytes in numbers.as_binary::<i64>().iter().flatten() {
        let number = Number::read(bytes)?;
        let rounded = |mode| number.to_decimal().with_scale_round(0, mode);
        if number.fraction == b"5" && rounded(RoundingMode::HalfUp) != rounded(RoundingMode::HalfEven) {
            return invalid!(
                Unsupported:
                "PostgreSQL makes a float of a power or a rounding of integers, and would round this half the other \
                 way: cast it to numeric first"
            );
        }
    }
    Ok(())
}

fn small_whole(value: &BigDecimal, what: &str) -> Result<i64, QueryError> {
    match value.to_i64() {
        Some(whole) if value.is_integer() && whole.unsigned_abs() <= MAX_PLACES as u64 => Ok(whole),
        _ => invalid!("{what} must be a whole number from -{MAX_PLACES} to {MAX_PLACES}"),
    }
}

fn power(base: BigDecimal, exponent: i64) -> Result<BigDecimal, QueryError> {
    let (digits, places) = base.into_bigint_and_exponent();
    if digits.bits() * exponent.unsigned_abs() > MAX_POWER_BITS || places * exponent.abs() > MAX_PLACES {
        return invalid!("the power is too long for an exact number: cast it to DOUBLE PRECISION");
    }
    let raised = BigDecimal::new(digits.pow(exponent.unsigned_abs() as u32), places * exponent.abs());
    if exponent < 0 { Operation::Divide.on_any(1.into(), raised) } else { Ok(raised) }
}

/// The whole quotient if it ends. If not, it is rounded, and has at least as many places as PostgreSQL's.
pub(crate) fn divide(a: &BigDecimal, b: &BigDecimal) -> BigDecimal {
    let shift = a.fractional_digit_count() - b.fractional_digit_count();
    // A quotient that ends has at most as many more places as the divisor has factors of two or of five.
    let divisor = b.as_bigint_and_scale().0;
    let fives =
        std::iter::successors(Some(divisor.as_ref().clone()), |rest| (rest % 5u32).is_zero().then(|| rest / 5u32));
    let ends_within = divisor.trailing_zeros().unwrap_or(0).max(fives.count() as u64 - 1) as i64 + shift;
    match divide_to(a, b, ends_within) {
        (quotient, true) => quotient,
        _ => {
            let places = QUOTIENT_DIGITS + (b.order_of_magnitude() - a.order_of_magnitude()).max(0);
            let places = [a, b].map(|it| it.normalized().fractional_digit_count()).into_iter().fold(places, i64::max);
            divide_to(a, b, places + 1).0.with_scale_round(places, RoundingMode::HalfUp)
        }
    }
}

/// The square root of a quotient that is not negative, rounded as a quotient that never ends is.
pub(crate) fn root_of_quotient(a: &BigDecimal, b: &BigDecimal) -> BigDecimal {
    let places = QUOTIENT_DIGITS + (b.order_of_magnitude() - a.order_of_magnitude() + 1).max(0) / 2;
    let digits = divide_to(a, b, 2 * (places + 1)).0.into_bigint_and_exponent().0.sqrt();
    BigDecimal::new(digits, places + 1).with_scale_round(places, RoundingMode::HalfUp)
}

/// The quotient cut after `places`, and whether nothing was cut.
fn divide_to(a: &BigDecimal, b: &BigDecimal, places: i64) -> (BigDecimal, bool) {
    let ((a, a_places), (b, b_places)) = (a.as_bigint_and_exponent(), b.as_bigint_and_exponent());
    let shift = places - a_places + b_places;
    let scale = BigInt::from(10).pow(shift.unsigned_abs() as u32);
    let (a, b) = if shift < 0 { (a, b * scale) } else { (a * scale, b) };
    let quotient = &a / &b;
    let is_whole = &quotient * b == a;
    (BigDecimal::new(quotient, places), is_whole)
}

#[cfg(test)]
mod tests {
    use super::{Operation::*, *};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn the_fast_path_agrees_with_the_general_one() {
        let mut rng = StdRng::seed_from_u64(2);
        let mut operand = || {
            let digits = if rng.random_bool(0.2) {
                POWERS_OF_TEN[rng.random_range(0..39)]
            } else {
                rng.random::<i128>() >> rng.random_range(0..128)
            };
            let value = BigDecimal::new(digits.into(), if rng.random() { 0 } else { rng.random_range(0..45) });
            let mut bytes = Vec::new();
            number::write_decimal(&value, &mut bytes).unwrap();
            (Number::read(&bytes).unwrap().to_small(), value)
        };
        let mut compared = 0;
        for operation in [Add, Subtract, Multiply, Divide, Remainder, Div, Abs, Sign].repeat(3000) {
            let ((a, any_a), (b, any_b)) = (operand(), operand());
            if let Some(small) = a.zip(b).and_then(|(a, b)| operation.on_small(a, b)) {
                let (mut fast, mut general) = (Vec::new(), Vec::new());
                small.write(&mut fast);
                number::write_decimal(&operation.on_any(any_a.clone(), any_b.clone()).unwrap(), &mut general).unwrap();
                assert_eq!(fast, general, "{any_a} {operation:?} {any_b}");
                compared += 1;
            }
        }
        assert!(compared > 5000);
    }
}

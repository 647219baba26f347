//! The bytes of an exact number. Equal numbers have equal bytes, and bytes order as the numbers do, so DataFusion's
//! own kernels compare, group, sort and join them.
//!
//! A number is its floor and then its fraction. The floor is one byte for its sign and length, followed by its
//! big-endian two's complement without the leading bytes that only repeat the sign. The fraction is ASCII digits with
//! no trailing zero.

use crate::{QueryError, error::invalid};
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode, Signed, Zero};
use std::io::Write;

/// The first byte of a number whose floor is zero. Larger floors count up from it, and negative ones down.
const ZERO: u8 = 0x80;
/// What the first byte can count: about 305 digits, or the product of three `uint256` with room to spare.
const MAX_FLOOR_BYTES: usize = 127;
/// Digits after the point, and the largest exponent in a literal.
pub(crate) const MAX_PLACES: i64 = 1000;

/// One encoded number, taken apart.
#[derive(Clone, Copy)]
pub(crate) struct Number<'a> {
    pub negative: bool,
    pub floor: &'a [u8],
    pub fraction: &'a [u8],
}

impl<'a> Number<'a> {
    pub fn read(bytes: &'a [u8]) -> Result<Self, QueryError> {
        let split = |(&head, rest): (&u8, &'a [u8])| {
            let negative = head < ZERO;
            let (floor, fraction) = rest.split_at_checked(usize::from(if negative { !head } else { head } - ZERO))?;
            fraction.iter().all(u8::is_ascii_digit).then_some(Self { negative, floor, fraction })
        };
        bytes.split_first().and_then(split).map_or_else(|| invalid!("these bytes are not a number"), Ok)
    }

    /// The number as `N` bytes of big-endian two's complement, if it is whole and leaves the first byte to its sign.
    pub fn to_be_bytes<const N: usize>(self) -> Option<[u8; N]> {
        (self.fraction.is_empty() && self.floor.len() < N).then(|| {
            let mut bytes = [sign_byte(self.negative); N];
            bytes[N - self.floor.len()..].copy_from_slice(self.floor);
            bytes
        })
    }

    pub fn to_i128(self) -> Option<i128> {
        self.to_be_bytes().map(i128::from_be_bytes)
    }

    /// The fraction in units of `places` places, if it has no more than that. `places` is at most 38.
    pub fn fraction_in(self, places: usize) -> Option<i128> {
        let padding = POWERS_OF_TEN[places.checked_sub(self.fraction.len())?];
        Some(self.fraction.iter().fold(0, |digits, digit| digits * 10 + i128::from(digit - b'0')) * padding)
    }

    pub fn to_small(self) -> Option<Small> {
        let (floor, places) = (Self { fraction: &[], ..self }.to_i128()?, self.fraction.len());
        if places == 0 {
            return Some(Small { digits: floor, places });
        }
        Some(Small {
            digits: floor.checked_mul(*POWERS_OF_TEN.get(places)?)?.checked_add(self.fraction_in(places)?)?,
            places,
        })
    }

    pub fn to_decimal(self) -> BigDecimal {
        let floor = BigDecimal::from(BigInt::from_signed_bytes_be(&[&[sign_byte(self.negative)], self.floor].concat()));
        match BigInt::parse_bytes(self.fraction, 10) {
            Some(digits) => floor + BigDecimal::new(digits, self.fraction.len() as i64),
            None => floor,
        }
    }

    /// Appends plain decimal digits, never an exponent.
    pub fn write_text(self, out: &mut Vec<u8>) {
        match self.to_i128() {
            Some(small) => write!(out, "{small}").expect("a vector takes any write"),
            None => out.extend(self.to_decimal().to_plain_string().bytes()),
        }
    }
}

/// A number that needs no allocation: `digits`, of which the last `places` are after the point.
#[derive(Clone, Copy)]
pub(crate) struct Small {
    pub digits: i128,
    /// An index into [`POWERS_OF_TEN`].
    pub places: usize,
}

/// All that fit.
pub(crate) const POWERS_OF_TEN: [i128; 39] = {
    let (mut powers, mut nth) = ([1; 39], 1);
    while nth < powers.len() {
        powers[nth] = powers[nth - 1] * 10;
        nth += 1;
    }
    powers
};

impl Small {
    pub fn write(self, out: &mut Vec<u8>) {
        if self.places == 0 {
            return write_i128(self.digits, out);
        }
        let unit = POWERS_OF_TEN[self.places];
        write_i128(self.digits.div_euclid(unit), out);
        let start = out.len();
        write!(out, "{:01$}", self.digits.rem_euclid(unit), self.places).expect("a vector takes any write");
        out.truncate(start + out[start..].iter().rposition(|&digit| digit != b'0').map_or(0, |last| last + 1));
    }
}

const fn sign_byte(negative: bool) -> u8 {
    if negative { 0xff } else { 0 }
}

/// Appends a whole number that is given in big-endian two's complement, of at most [`MAX_FLOOR_BYTES`].
pub(crate) fn write_whole(negative: bool, bytes: &[u8], out: &mut Vec<u8>) {
    let sign = sign_byte(negative);
    let padding = bytes.as_chunks::<8>().0.iter().take_while(|chunk| **chunk == [sign; 8]).count() * 8;
    let floor = &bytes[padding + bytes[padding..].iter().take_while(|&&byte| byte == sign).count()..];
    out.push((ZERO + floor.len() as u8) ^ sign);
    out.extend_from_slice(floor);
}

pub(crate) fn write_i128(value: i128, out: &mut Vec<u8>) {
    write_whole(value < 0, &value.to_be_bytes(), out);
}

pub(crate) fn write_decimal(value: &BigDecimal, out: &mut Vec<u8>) -> Result<(), QueryError> {
    let floor = value.with_scale_round(0, RoundingMode::Floor);
    let (digits, places) = (value - &floor).normalized().into_bigint_and_exponent();
    let floor = floor.into_bigint_and_exponent().0;
    let bytes = floor.to_signed_bytes_be();
    if bytes.len() > MAX_FLOOR_BYTES || places > MAX_PLACES {
        return invalid!("a number has more than 305 digits before the point, or {MAX_PLACES} after it");
    }
    write_whole(floor.is_negative(), &bytes, out);
    if !digits.is_zero() {
        write!(out, "{digits:0>width$}", width = places as usize).expect("a vector takes any write");
    }
    Ok(())
}

/// Reads digits with an optional sign, point and exponent.
pub(crate) fn parse(text: &str) -> Result<BigDecimal, QueryError> {
    let is_plain = text.len() <= 2 * MAX_PLACES as usize && text.bytes().all(|c| b"0123456789+-.eE ".contains(&c));
    match is_plain.then(|| text.trim().parse::<BigDecimal>()) {
        Some(Ok(value)) if value.fractional_digit_count().unsigned_abs() <= MAX_PLACES as u64 => Ok(value),
        _ => invalid!("'{text:.100}' is not a number, or is too long for one"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn bytes_round_trip_and_order_as_numbers_do() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut values: Vec<BigDecimal> = (0..5000)
            .map(|_| {
                let near =
                    (BigInt::from(rng.random_range(-1..=1)) << rng.random_range(0..300)) + rng.random_range(-2..=2);
                BigDecimal::new(near, if rng.random() { 0 } else { rng.random_range(-3..40) })
            })
            .collect();
        values.sort();
        let encode = |value| {
            let mut bytes = Vec::new();
            write_decimal(value, &mut bytes).unwrap();
            let number = Number::read(&bytes).unwrap();
            let mut text = Vec::new();
            number.write_text(&mut text);
            assert_eq!(&parse(str::from_utf8(&text).unwrap()).unwrap(), value);
            bytes
        };
        for [a, b] in values.array_windows() {
            assert_eq!(encode(a).cmp(&encode(b)), a.cmp(b), "{a} and {b}");
        }
    }

    #[test]
    fn refuses_what_it_cannot_hold() {
        assert!(write_decimal(&parse("1e306").unwrap(), &mut Vec::new()).is_err());
        for text in ["", "NaN", "1e999999999", "1,000", "1_0", "0x10", "1 2"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}

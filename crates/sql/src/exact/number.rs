//! The bytes of an exact number. Equal numbers have equal bytes, and bytes order as the numbers do, so DataFusion's
//! own kernels compare, group, sort and join them.
//!
//! A number is its floor, as [`scalars::whole`] writes it, and then its fraction: ASCII digits with no trailing zero.

use crate::{QueryError, error::invalid};
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode, Signed, Zero};
use datafusion::arrow::array::LargeBinaryArray;
use scalars::whole::{ZERO, sign_byte};
use std::io::Write;

pub use scalars::whole::{write_i128, write_whole};

/// What the first byte can count: about 305 digits, or the product of three `uint256` with room to spare.
const MAX_FLOOR_BYTES: usize = 127;
/// Digits after the point, and the largest exponent in a literal.
pub(crate) const MAX_PLACES: i64 = 1000;

/// The decimal digits that always fit 64 bits.
const U64_DIGITS: usize = 19;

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
        let value = |digits: &[u8]| digits.iter().fold(0, |value: u64, digit| value * 10 + u64::from(digit - b'0'));
        let append = |before: i128, digits: &[u8]| before * POWERS_OF_TEN[digits.len()] + i128::from(value(digits));
        Some(self.fraction.chunks(U64_DIGITS).fold(0, append) * padding)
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
            Some(small) => out.extend_from_slice(itoa::Buffer::new().format(small).as_bytes()),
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
        let floor = self.digits.div_euclid(unit);
        write_i128(floor, out);
        let fraction = self.digits.wrapping_sub(floor.wrapping_mul(unit));
        if fraction != 0 {
            let mut buffer = itoa::Buffer::new();
            let digits = buffer.format(fraction as u128);
            out.resize(out.len() + self.places - digits.len(), b'0');
            out.extend_from_slice(digits.trim_end_matches('0').as_bytes());
        }
    }
}

/// What follows from the first byte of a number that is whole and has at most 120 bits.
#[derive(Clone, Copy)]
struct Short {
    /// The bits that are stored, and the others.
    stored: i128,
    padding: i128,
    /// With that first byte.
    bytes: i64,
}

/// By that byte. For any other number, no length is right.
static SHORTS: [Short; 256] = {
    let (mut shorts, mut len) = ([Short { stored: 0, padding: 0, bytes: -1 }; 256], 0);
    while len < 16 {
        let (stored, bytes) = (!(-1 << (8 * len)), len as i64 + 1);
        shorts[ZERO as usize + len] = Short { stored, padding: 0, bytes };
        shorts[ZERO as usize - 1 - len] = Short { stored, padding: !stored, bytes };
        len += 1;
    }
    shorts
};

/// Each row's value, and whether it is that: whole, with at most 120 bits as nearly every amount has, and not in the first
/// few rows. A NULL may give anything. An `Option` of 128 bits would pass through memory, and take twice as long.
#[inline(always)]
pub(crate) fn shorts(numbers: &LargeBinaryArray) -> impl Iterator<Item = (i128, bool)> {
    shorts_at(numbers.value_data(), numbers.value_offsets())
}

/// Adds `rows` to `sum` up to the first that is not [short](shorts) or would overflow it, and gives how many it added.
/// With no call in it, the loop keeps all that it needs in registers.
#[inline(never)]
pub(crate) fn add_shorts(numbers: &LargeBinaryArray, rows: std::ops::Range<usize>, sum: &mut i128) -> usize {
    let mut total = *sum;
    let stops = |(short, is_short)| match total.overflowing_add(short) {
        (more, false) if is_short => {
            total = more;
            false
        }
        _ => true,
    };
    let added = shorts_at(numbers.value_data(), &numbers.value_offsets()[rows.start..=rows.end]).position(stops);
    *sum = total;
    added.unwrap_or(rows.len())
}

#[inline(always)]
fn shorts_at(bytes: &[u8], offsets: &[i64]) -> impl Iterator<Item = (i128, bool)> {
    offsets.iter().zip(&offsets[1..]).map(move |(&start, &end)| {
        // One load of a fixed size, which takes in the rows before.
        let window = bytes.get(..end as usize).and_then(<[u8]>::last_chunk);
        let (Some(head), Some(&window)) = (bytes.get(start as usize), window) else { return (0, false) };
        let short = &SHORTS[usize::from(*head)];
        (i128::from_be_bytes(window) & short.stored | short.padding, end.wrapping_sub(start) == short.bytes)
    })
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
pub fn parse(text: &str) -> Result<BigDecimal, QueryError> {
    let is_plain = text.len() <= 2 * MAX_PLACES as usize && text.bytes().all(|c| b"0123456789+-.eE ".contains(&c));
    match is_plain.then(|| text.trim().parse::<BigDecimal>()) {
        Some(Ok(value)) if value.fractional_digit_count().unsigned_abs() <= MAX_PLACES as u64 => Ok(value),
        _ => invalid!("'{text:.100}' is not a number, or is too long for one"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::I256;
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
    fn short_numbers_and_words_have_the_bytes_of_the_general_form() {
        let mut rng = StdRng::seed_from_u64(3);
        let words: Vec<I256> =
            (0..5000).map(|_| I256::from_be_bytes::<32>(rng.random()).asr(rng.random_range(0..256))).collect();
        let encode = |(word, is_signed): (&I256, bool)| {
            let (mut quick, mut general) = (Vec::new(), Vec::new());
            scalars::whole::write_word(&word.to_be_bytes(), is_signed, &mut quick);
            let text = if is_signed { word.to_string() } else { word.into_raw().to_string() };
            write_decimal(&parse(&text).unwrap(), &mut general).unwrap();
            assert_eq!(quick, general, "{text}");
            quick
        };
        let numbers = LargeBinaryArray::from_iter_values(words.iter().zip([true, false].repeat(2500)).map(encode));
        let shorts: Vec<_> =
            shorts(&numbers).enumerate().filter_map(|(row, (short, is_it))| is_it.then_some((row, short))).collect();
        assert!(shorts.len() > 1000 && shorts.iter().any(|&(_, short)| short < 0));
        assert!(shorts.iter().all(|&(row, short)| I256::try_from(short) == Ok(words[row])));
    }

    #[test]
    fn refuses_what_it_cannot_hold() {
        assert!(write_decimal(&parse("1e306").unwrap(), &mut Vec::new()).is_err());
        for text in ["", "NaN", "1e999999999", "1,000", "1_0", "0x10", "1 2"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}

//! Exact signed sums of 256-bit amounts.

use alloy_primitives::{Signed, U256, Uint};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::hash::BuildHasher;
use std::ops::{Add, AddAssign, Neg, Sub};
use std::{fmt, str::FromStr};

/// 64 bits more than a transfer's amount, so that 2^63 transfers of the largest amount still fit.
type Wide = Signed<320, 5>;
type Magnitude = Uint<320, 5>;

/// A balance or a sum, in a token's smallest unit. In JSON it is a decimal string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Amount(Wide);

impl Amount {
    pub const ZERO: Self = Self(Wide::ZERO);
    pub const ONE: Self = Self(Wide::ONE);

    /// The most digits that text may have. Two such amounts can be subtracted without overflow.
    pub const MAX_DIGITS: usize = 95;

    pub fn is_zero(&self) -> bool {
        self.0.is_zero()
    }

    pub fn is_negative(&self) -> bool {
        self.0.is_negative()
    }

    /// In whole tokens, exactly: 1500 with 3 decimals is `1.5`.
    pub fn in_units(&self, decimals: u8) -> String {
        let decimals = usize::from(decimals);
        let digits = format!("{:0>width$}", self.0.unsigned_abs().to_string(), width = decimals + 1);
        let (whole, fraction) = digits.split_at(digits.len() - decimals);
        let sign = if self.is_negative() { "-" } else { "" };
        match fraction.trim_end_matches('0') {
            "" => format!("{sign}{whole}"),
            fraction => format!("{sign}{whole}.{fraction}"),
        }
    }

    /// `None` if the sum does not fit, which no sum of transfers can cause.
    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    /// A hash for checksums. That of `-x` is the negative of that of `x`, and that of zero is zero.
    pub(crate) fn digest(&self) -> u64 {
        if self.is_zero() {
            return 0;
        }
        let odd = foldhash::quality::FixedState::default().hash_one(self.0.unsigned_abs().into_limbs()) | 1;
        if self.is_negative() { odd.wrapping_neg() } else { odd }
    }

    /// A count that is kept as an amount.
    pub(crate) fn as_count(&self) -> u64 {
        self.0.low_u64()
    }

    /// The absolute value, least significant byte first.
    pub(crate) fn magnitude(&self) -> ([u8; 40], usize) {
        let magnitude = self.0.unsigned_abs();
        (magnitude.to_le_bytes(), magnitude.byte_len())
    }

    /// The inverse of [`Amount::magnitude`]. `None` if it does not fit.
    pub(crate) fn from_magnitude(bytes: &[u8], is_negative: bool) -> Option<Self> {
        let mut padded = [0; 40];
        padded.get_mut(..bytes.len())?.copy_from_slice(bytes);
        let value = Wide::from_raw(Magnitude::from_le_bytes(padded));
        (!value.is_negative()).then(|| Self(if is_negative { value.wrapping_neg() } else { value }))
    }
}

impl From<U256> for Amount {
    fn from(amount: U256) -> Self {
        let [a, b, c, d] = amount.into_limbs();
        Self(Wide::from_limbs([a, b, c, d, 0]))
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.checked_add(other).expect("a sum of fewer than 2^63 transfers fits in 320 bits")
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Neg for Amount {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0)
    }
}

impl Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match i128::try_from(self.0) {
            Ok(small) => small.fmt(f),
            Err(_) => self.0.fmt(f),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an amount is a whole number of up to {} digits", Amount::MAX_DIGITS)]
pub struct NotAnAmount;

impl FromStr for Amount {
    type Err = NotAnAmount;

    fn from_str(text: &str) -> Result<Self, NotAnAmount> {
        let digits = text.strip_prefix(['-', '+']).unwrap_or(text);
        if digits.is_empty() || digits.len() > Self::MAX_DIGITS || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(NotAnAmount);
        }
        match text.parse::<i128>() {
            Ok(small) => Ok(Self(Wide::try_from(small).expect("128 bits fit in 320"))),
            Err(_) => Wide::from_dec_str(text).map(Self).map_err(|_| NotAnAmount),
        }
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_pass_256_bits_in_both_directions() {
        let twice = Amount::from(U256::MAX) + Amount::from(U256::MAX);
        let text = "231584178474632390847141970017375815706539969331281128078915168015826259279870";
        assert_eq!(twice.to_string(), text);
        assert_eq!(format!("-{text}").parse(), Ok(Amount::ZERO - twice));
        let (bytes, len) = (-twice).magnitude();
        assert_eq!(Amount::from_magnitude(&bytes[..len], true), Some(-twice));
    }

    #[test]
    fn units_are_exact() {
        let units = |text: &str, decimals| text.parse::<Amount>().unwrap().in_units(decimals);
        assert_eq!(
            [units("1500", 3), units("-1", 6), units("0", 2), units("100", 0)],
            ["1.5", "-0.000001", "0", "100"]
        );
    }
}

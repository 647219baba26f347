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

    #[inline]
    pub fn is_zero(&self) -> bool {
        self.0.as_limbs().iter().fold(0, |all, limb| all | limb) == 0
    }

    #[inline]
    pub fn is_negative(&self) -> bool {
        self.0.into_raw().bit(Wide::BITS - 1)
    }

    /// A hash for checksums. That of `-x` is the negative of that of `x`, and that of zero is zero.
    #[inline]
    pub fn digest(&self) -> u64 {
        if self.is_zero() {
            return 0;
        }
        // As a tuple, it is hashed in registers.
        let limbs: (_, _, _, _, _) = self.absolute().into_limbs().into();
        let odd = foldhash::fast::FixedState::default().hash_one(limbs) | 1;
        if self.is_negative() { odd.wrapping_neg() } else { odd }
    }

    /// For the audit, which must not overflow on whatever a wrong file holds.
    pub fn wrapping_add(self, other: Amount) -> Self {
        Self(self.0.wrapping_add(other.0))
    }

    #[inline]
    pub fn times(self, count: u32) -> Self {
        if count == 1 {
            self
        } else {
            Self(
                self.0
                    .checked_mul(Self::from_small(count.into()).0)
                    .expect("320 bits hold any sum of a chain's amounts"),
            )
        }
    }

    /// The amount of one transfer. That of a sum may not fit.
    pub fn as_word(&self) -> U256 {
        let [a, b, c, d, _] = self.0.into_limbs();
        U256::from_limbs([a, b, c, d])
    }

    /// In two's complement, least significant first.
    #[inline]
    pub fn limbs(&self) -> &[u64; 5] {
        self.0.as_limbs()
    }

    /// In two's complement.
    #[inline]
    pub fn to_be_bytes(&self) -> [u8; 40] {
        self.0.to_be_bytes()
    }

    #[inline]
    fn absolute(&self) -> Magnitude {
        if self.is_negative() { -*self } else { *self }.0.into_raw()
    }

    /// The absolute value, least significant byte first.
    #[inline]
    pub fn magnitude(&self) -> ([u8; 40], usize) {
        let magnitude = self.absolute();
        (magnitude.to_le_bytes(), magnitude.byte_len())
    }

    /// The inverse of [`Amount::magnitude`], from the first `length` of `bytes`. `None` if it does not fit.
    #[inline(always)]
    pub fn from_magnitude(bytes: &[u8], length: usize, is_negative: bool) -> Option<Self> {
        // Most amounts take one masked load. Copying `length` bytes would cost a call and a stalled read.
        let (low, high, [a, b, c]) = match bytes.first_chunk() {
            Some(&word) if length < 16 => {
                let size = (u128::from_le_bytes(word) & !(u128::MAX << (8 * length))) as i128;
                let value = if is_negative { size.wrapping_neg() } else { size };
                (value as u64, (value >> 64) as u64, [(value >> 127) as u64; 3])
            }
            _ => {
                // Taken apart, so that the usual case stays in registers.
                let [low, high, a, b, c] = Self::from_any_magnitude(bytes.get(..length)?, is_negative)?.0.into_limbs();
                (low, high, [a, b, c])
            }
        };
        Some(Self(Wide::from_limbs([low, high, a, b, c])))
    }

    #[cold]
    fn from_any_magnitude(bytes: &[u8], is_negative: bool) -> Option<Self> {
        let value = Wide::from_raw(Magnitude::try_from_le_slice(bytes)?);
        (!value.is_negative()).then(|| Self(if is_negative { value.wrapping_neg() } else { value }))
    }

    #[inline]
    pub fn from_small(value: i128) -> Self {
        let sign = (value >> 127) as u64;
        Self(Wide::from_limbs([value as u64, (value >> 64) as u64, sign, sign, sign]))
    }

    #[inline]
    pub fn as_small(&self) -> Option<i128> {
        let [low, high, a, b, c] = self.0.into_limbs();
        let sign = (high as i64 >> 63) as u64;
        ((a ^ sign) | (b ^ sign) | (c ^ sign) == 0).then_some(i128::from(high) << 64 | i128::from(low))
    }
}

impl From<U256> for Amount {
    #[inline]
    fn from(amount: U256) -> Self {
        let [a, b, c, d] = amount.into_limbs();
        Self(Wide::from_limbs([a, b, c, d, 0]))
    }
}

impl Add for Amount {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        let sum = self.0.into_raw().wrapping_add(other.0.into_raw());
        let [a, b, c] = [self.0.into_raw(), other.0.into_raw(), sum].map(|value| value.as_limbs()[4] as i64);
        assert!((a ^ c) & (b ^ c) >= 0, "a sum of fewer than 2^63 transfers fits in 320 bits");
        Self(Wide::from_raw(sum))
    }
}

impl AddAssign for Amount {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Neg for Amount {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self(Wide::from_raw(self.0.into_raw().wrapping_neg()))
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
        match self.as_small() {
            Some(small) => small.fmt(f),
            None => self.0.fmt(f),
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
            Ok(small) => Ok(Self::from_small(small)),
            Err(_) => Wide::from_dec_str(text).map(Self).map_err(|_| NotAnAmount),
        }
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.as_small() {
            Some(small) => serializer.serialize_str(itoa::Buffer::new().format(small)),
            None => serializer.collect_str(self),
        }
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
        assert_eq!(Amount::from_magnitude(&bytes, len, true), Some(-twice));
    }

    #[test]
    fn text_and_bytes_are_exact_around_every_power_of_two() {
        let powers = (0..256).map(|bits| Amount::from(U256::ONE << bits));
        for amount in powers.flat_map(|power| [power - Amount::ONE, power, -power, -power - Amount::ONE]) {
            assert_eq!(serde_json::json!(amount), amount.0.to_string());
            assert_eq!(amount.to_string().parse(), Ok(amount));
            let (mut bytes, length) = amount.magnitude();
            bytes[length..].fill(0xff);
            assert_eq!(Amount::from_magnitude(&bytes, length, amount.is_negative()), Some(amount));
        }
    }
}

//! Exact amounts, in arithmetic that is not the index's.

use crate::stop::checkpoint;
use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{fmt, str::FromStr};

/// More than any sum of transfers has. Parsing takes quadratic time, so the length is checked first.
const MAX_DIGITS: usize = 100;

/// A whole number of a token's smallest unit. In JSON it is a decimal string.
///
/// Every long list has amounts, so reading or writing one is a [`checkpoint`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Amount(pub BigInt);

impl Amount {
    /// `bytes` start with the least significant.
    pub fn from_magnitude(bytes: &[u8], is_negative: bool) -> Self {
        Self(BigInt::from_bytes_le(if is_negative { Sign::Minus } else { Sign::Plus }, bytes))
    }

    pub fn is_zero(&self) -> bool {
        self.0 == BigInt::ZERO
    }
}

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        checkpoint();
        let digits = text.strip_prefix('-').unwrap_or(text);
        let is_plain = digits.len() <= MAX_DIGITS && digits.bytes().all(|byte| byte.is_ascii_digit());
        let amount = is_plain.then(|| text.parse().ok()).flatten();
        amount.map(Self).ok_or_else(|| format!("an amount is a whole number of up to {MAX_DIGITS} digits"))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        checkpoint();
        self.0.fmt(f)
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

//! Prices and values, in whatever currency the user's prices are.

use crate::Amount;
use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// More than any amount times any price has, with the most decimals that a token can have.
const MAX_CHARS: usize = 600;

/// An exact decimal number. In JSON it is a string with no exponent and no trailing zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Money(pub(crate) BigDecimal);

impl Money {
    /// `digits` over ten to the power of `places`.
    pub fn new(digits: Amount, places: i64) -> Self {
        Self(BigDecimal::new(digits.0, places))
    }

    pub fn is_negative(&self) -> bool {
        self.0.sign() == num_bigint::Sign::Minus
    }

    /// To two places, for a reader.
    pub fn in_cents(&self) -> String {
        self.0.with_scale_round(2, bigdecimal::RoundingMode::HalfUp).to_plain_string()
    }
}

impl<'a> std::iter::Sum<&'a Self> for Money {
    fn sum<I: Iterator<Item = &'a Self>>(all: I) -> Self {
        Self(all.map(|it| &it.0).sum())
    }
}

impl FromStr for Money {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut parts = text.strip_prefix('-').unwrap_or(text).splitn(2, '.');
        let is_plain = text.len() <= MAX_CHARS && parts.all(|part| part.bytes().all(|byte| byte.is_ascii_digit()));
        let number = is_plain.then(|| text.parse().ok()).flatten();
        number.map(Self).ok_or_else(|| "a sum of money is written in digits and a point, as in 1000 or 0.5".into())
    }
}

impl fmt::Display for Money {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.normalized().write_plain_string(f)
    }
}

impl TryFrom<String> for Money {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Money> for String {
    fn from(money: Money) -> Self {
        money.to_string()
    }
}

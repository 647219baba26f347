//! A short stand-in for holdings, which can be added up from transfers without keeping any balance.
//!
//! It is the sum of each amount times a hash of its asset, modulo a prime. So the fingerprint of balances is the sum of
//! those of their transfers, and different holdings share one about once in 2^61 times.

use dashu_int::UBig;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::{Add, Neg, Sub};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A prime, so that an amount which has wrapped around a power of two still differs.
const MODULUS: u64 = (1 << 61) - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// Of an amount of a token, or of its item `id`.
    pub fn of(token: &[u8], id: Option<&UBig>, amount: &UBig) -> Self {
        let token = xxh3_64(token);
        let asset = id.map_or(token, |id| xxh3_64_with_seed(&id.to_le_bytes(), token));
        Self((u128::from(asset) * u128::from(amount % MODULUS) % u128::from(MODULUS)) as u64)
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    pub fn of_balance(token: &[u8], id: Option<&UBig>, balance: dashu_int::IBig) -> Self {
        match balance.into_parts() {
            (dashu_int::Sign::Positive, amount) => Self::of(token, id, &amount),
            (dashu_int::Sign::Negative, amount) => -Self::of(token, id, &amount),
        }
    }
}

impl Add for Fingerprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self((self.0 + other.0) % MODULUS)
    }
}

impl Sub for Fingerprint {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

impl Neg for Fingerprint {
    type Output = Self;

    fn neg(self) -> Self {
        Self((MODULUS - self.0) % MODULUS)
    }
}

impl std::iter::Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Add::add)
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "holdings {:016x}", self.0)
    }
}

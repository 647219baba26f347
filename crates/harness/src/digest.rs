//! Short stand-ins for sets of rows, so that a record of a million answers stays small.
//!
//! A digest is a count and a sum of row hashes. The order of rows does not matter, a repeated row does, and the
//! digest of a span of blocks is the difference of two running digests.

use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub rows: u64,
    sum: u64,
}

/// One row's cells. Numbers and amounts are big-endian without leading zeros, and NULL differs from empty.
#[derive(Debug, Default)]
pub struct Row(Vec<u8>);

impl Row {
    pub fn bytes(&mut self, cell: &[u8]) -> &mut Self {
        self.0.extend((cell.len() as u32).to_le_bytes());
        self.0.extend(cell);
        self
    }

    pub fn null(&mut self) -> &mut Self {
        self.0.extend(u32::MAX.to_le_bytes());
        self
    }

    pub fn number(&mut self, big_endian: &[u8]) -> &mut Self {
        self.bytes(&big_endian[big_endian.iter().take_while(|&&byte| byte == 0).count()..])
    }
}

impl Digest {
    /// Adds the row, and empties it for the next. Gives the digest of that row alone.
    pub fn push(&mut self, row: &mut Row) -> Self {
        let hash = blake3::hash(&row.0);
        let one = Self { rows: 1, sum: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) };
        self.add(one);
        row.0.clear();
        one
    }

    pub fn add(&mut self, other: Self) {
        self.rows += other.rows;
        self.sum = self.sum.wrapping_add(other.sum);
    }

    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.rows) << 64 | u128::from(self.sum)).to_le_bytes()
    }

    pub fn minus(self, earlier: Self) -> Self {
        Self { rows: self.rows - earlier.rows, sum: self.sum.wrapping_sub(earlier.sum) }
    }
}

impl std::iter::Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        let mut sum = Self::default();
        all.for_each(|one| sum.add(one));
        sum
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows, digest {:016x}", self.rows, self.sum)
    }
}

//! What a balance is of: a fungible token, or one item of an ERC-721 or ERC-1155 contract.

use crate::{Address, U256};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{fmt, str::FromStr};

/// Assets order by token. A token's fungible balance comes before its items, which order by number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Asset {
    pub token: Address,
    pub token_id: Option<TokenId>,
}

impl Asset {
    pub fn item(token: Address, id: U256) -> Self {
        Self { token, token_id: Some(TokenId(id)) }
    }

    /// Whether a question about this asset is also about `other`. One about a token is about all its items.
    #[inline]
    pub fn includes(&self, other: &Asset) -> bool {
        self.token == other.token && (self.token_id.is_none() || self.token_id == other.token_id)
    }
}

impl From<Address> for Asset {
    fn from(token: Address) -> Self {
        Self { token, token_id: None }
    }
}

impl fmt::Display for Asset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.token_id {
            Some(id) => write!(f, "item {id} of token {:#x}", self.token),
            None => write!(f, "token {:#x}", self.token),
        }
    }
}

/// An item's number. In JSON it is a decimal string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TokenId(pub U256);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a token_id is a whole number below 2^256, in decimal digits or in hexadecimal after 0x")]
pub struct NotATokenId;

impl FromStr for TokenId {
    type Err = NotATokenId;

    fn from_str(text: &str) -> Result<Self, NotATokenId> {
        let (digits, radix) = text.strip_prefix("0x").map_or((text, 10), |digits| (digits, 16));
        let is_plain = !digits.is_empty() && digits.chars().all(|digit| digit.is_digit(radix));
        U256::from_str_radix(digits, radix.into()).ok().filter(|_| is_plain).map(Self).ok_or(NotATokenId)
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match u64::try_from(self.0) {
            Ok(small) => small.fmt(f),
            Err(_) => self.0.fmt(f),
        }
    }
}

impl Serialize for TokenId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for TokenId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_read_exactly_or_refused() {
        for id in [U256::ZERO, U256::from(u64::MAX), U256::MAX] {
            assert_eq!([TokenId(id).to_string(), format!("{id:#x}")].map(|text| text.parse()), [Ok(TokenId(id)); 2]);
        }
        for text in ["", "0x", "-1", "+1", "1.0", "1E+20", "1_000", " 1", "ff", &"9".repeat(78)] {
            assert_eq!(text.parse::<TokenId>(), Err(NotATokenId), "{text}");
        }
    }
}

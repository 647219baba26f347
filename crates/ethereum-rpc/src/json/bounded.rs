//! Keeps a list in a reply from taking far more memory than its text.

use super::Hex;
use alloy_primitives::Address;
use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};
use std::fmt;

/// A list that is refused at the first item too many.
pub struct AtMost<T, const N: usize>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const N: usize> Deserialize<'de> for AtMost<T, N> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de, T: Deserialize<'de>, const N: usize> Visitor<'de> for AtMost<T, N> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a list of at most {N}")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element()? {
            if self.0.len() == N {
                return Err(A::Error::invalid_length(N + 1, &self));
            }
            self.0.push(item);
        }
        Ok(self)
    }
}

/// A string that is present, and no shorter than an address. Each item of a list that may be long has one.
#[derive(Clone, Copy, serde::Deserialize)]
#[serde(try_from = "&'a str", bound = "'de: 'a")]
pub(super) struct Long<'a>(pub Hex<'a>);

impl<'a> TryFrom<&'a str> for Long<'a> {
    type Error = &'static str;

    fn try_from(text: &'a str) -> Result<Self, Self::Error> {
        (text.len() > 2 * size_of::<Address>()).then_some(Self(Hex(Some(text)))).ok_or("it is too short")
    }
}

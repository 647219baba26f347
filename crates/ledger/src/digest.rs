//! Names for the content of a registry's version, which stay true if its number is ever reused.

use corvid::B256;
use serde::{Deserialize, Deserializer, Serialize};
use sha2::{Digest, Sha256};
use std::{fmt, str::FromStr};

/// Answers and certificates carry these, so what is passed here never changes its encoding.
pub fn digest(content: &impl Serialize) -> B256 {
    postcard::serialize_with_flavor(content, Hashing(Sha256::new())).expect("the ledger's types always encode")
}

/// Hashes an encoding as it is made, since that of a list may be long.
struct Hashing(Sha256);

impl postcard::ser_flavors::Flavor for Hashing {
    type Output = B256;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.update(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<B256> {
        Ok(B256::new(self.0.finalize().into()))
    }
}

/// The first eight bytes of a digest or more. Text for people shows no more than those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DigestPrefix {
    digest: B256,
    bytes: usize,
}

impl DigestPrefix {
    const FEWEST_BYTES: usize = 8;

    pub fn short(digest: B256) -> Self {
        Self { digest: B256::right_padding_from(&digest[..Self::FEWEST_BYTES]), bytes: Self::FEWEST_BYTES }
    }

    pub fn is_of(&self, digest: B256) -> bool {
        self.digest[..self.bytes] == digest[..self.bytes]
    }
}

impl fmt::Display for DigestPrefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.digest.to_string()[..2 + 2 * self.bytes])
    }
}

/// A version as a request names it: `3`, or `3:0x…` to be refused unless version 3 has that digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pin {
    pub version: u64,
    pub digest: Option<DigestPrefix>,
}

#[derive(Debug, thiserror::Error)]
#[error("a version is a number, perhaps with a colon and 16 to 64 digits of its digest, as in 3:0x1f2e3d4c5b6a7988")]
pub struct MalformedPin;

impl FromStr for Pin {
    type Err = MalformedPin;

    fn from_str(text: &str) -> Result<Self, MalformedPin> {
        let prefix = |text: &str| {
            let digits = text.strip_prefix("0x")?;
            let (digest, bytes) = (format!("0x{digits:0<64}").parse().ok()?, digits.len() / 2);
            (digits.len() == 2 * bytes && bytes >= DigestPrefix::FEWEST_BYTES).then_some(DigestPrefix { digest, bytes })
        };
        let (version, digest) = match text.split_once(':') {
            Some((version, digest)) => (version, Some(prefix(digest).ok_or(MalformedPin)?)),
            None => (text, None),
        };
        Ok(Self { version: version.parse().or(Err(MalformedPin))?, digest })
    }
}

impl<'de> Deserialize<'de> for Pin {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "a version is a whole number, or text such as 3:0x1f2e3d4c5b6a7988")]
        enum Written {
            Number(u64),
            Text(String),
        }
        match Written::deserialize(input)? {
            Written::Number(version) => Ok(Self { version, digest: None }),
            Written::Text(text) => text.parse().map_err(serde::de::Error::custom),
        }
    }
}

//! Reads an address that someone has typed. Unlike `str::parse`, it checks the checksum: a mistyped address holds nothing,
//! and an answer about it would look like any other.

use alloy_primitives::Address;
use serde::{Deserialize, Deserializer, de::Error};

pub const MALFORMED: &str = "is not an address, which is 0x and 40 hexadecimal digits";

pub const MISTYPED: &str =
    "fails its EIP-55 checksum, so a character is mistyped: copy the address again from its source";

/// In one letter case, or in the mixed case that is its EIP-55 checksum. An error completes a sentence about the text.
pub fn parse(text: &str) -> Result<Address, &'static str> {
    let address: Address = text.parse().map_err(|_| MALFORMED)?;
    let digits = &text[text.len() - 2 * size_of::<Address>()..];
    let has = |is_case: fn(&u8) -> bool| digits.as_bytes().iter().fold(false, |has, byte| has | is_case(byte));
    let is_mixed = has(u8::is_ascii_uppercase) && has(u8::is_ascii_lowercase);
    if is_mixed && address.to_checksum_buffer(None).as_str()[2..] != *digits { Err(MISTYPED) } else { Ok(address) }
}

/// For `deserialize_with`.
pub fn optional<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Address>, D::Error> {
    let read = |text: String| parse(&text).map_err(|cause| D::Error::custom(format!("'{text:.100}' {cause}")));
    Option::deserialize(deserializer)?.map(read).transpose()
}

//! From JSON-RPC's objects to the bytes that Ethereum hashes, in one pass over the text.
//!
//! Only what a hash covers is read. Indexes, transactions' hashes and blooms are derived, whatever a reply says of them.
//! What is read takes at most a few times the memory of its text: each list is short, or has items with long texts.

mod block;
mod bounded;
mod receipts;
mod transactions;
mod types;

pub use block::Served;
pub use bounded::AtMost;
pub use receipts::Receipts;

use alloy_primitives::hex;
use alloy_rlp::{EMPTY_STRING_CODE, Header};
use serde::Deserialize;
use types::Types;

/// A string of hexadecimal digits after `0x`. Each method gives `None` if it is absent or anything else.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(transparent)]
struct Hex<'a>(#[serde(borrow)] Option<&'a str>);

impl<'a> Hex<'a> {
    fn digits(self) -> Option<&'a str> {
        self.0?.strip_prefix("0x")
    }

    fn number(self) -> Option<u64> {
        u64::from_str_radix(self.digits()?, 16).ok()
    }

    fn array<const N: usize>(self) -> Option<[u8; N]> {
        hex::decode_to_array(self.digits()?).ok()
    }

    /// Appends the RLP of a string of bytes.
    fn put_bytes(self, out: &mut Vec<u8>) -> Option<()> {
        put_string(self.digits()?, out)
    }

    /// Appends the RLP of a number.
    fn put_number(self, out: &mut Vec<u8>) -> Option<()> {
        put_string(self.digits()?.trim_start_matches('0'), out)
    }
}

/// Appends the bytes that `digits` stand for. The first may be half of one.
fn decode(digits: &str, out: &mut Vec<u8>) -> Option<()> {
    let (half, whole) = digits.as_bytes().split_at(digits.len() % 2);
    if let [digit] = *half {
        out.push(char::from(digit).to_digit(16)? as u8);
    }
    let start = out.len();
    out.resize(start + whole.len() / 2, 0);
    hex::decode_to_slice(whole, &mut out[start..]).ok()
}

fn put_string(digits: &str, out: &mut Vec<u8>) -> Option<()> {
    let is_own_encoding = digits.len() <= 2 && u8::from_str_radix(digits, 16).is_ok_and(|it| it < EMPTY_STRING_CODE);
    if !is_own_encoding {
        Header { list: false, payload_length: digits.len().div_ceil(2) }.encode(out);
    }
    decode(digits, out)
}

/// Appends the RLP list of what `fill` appends.
fn put_list(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>) -> Option<()>) -> Option<()> {
    let start = out.len();
    fill(out)?;
    let payload_length = out.len() - start;
    Header { list: true, payload_length }.encode(out);
    out[start..].rotate_left(payload_length);
    Some(())
}

//! Decoded values as text. Each function takes an encoding that has passed [`Type::check`], and gives `None` if not.

use super::types::{Scalar, Type, WORD, size_at};
use alloy_primitives::{I256, U256, hex};
use std::fmt::Write;

/// The content of a `bytes` or `string`.
pub fn content(data: &[u8]) -> Option<&[u8]> {
    data.get(WORD..)?.get(..size_at(data, 0).ok()?)
}

/// Appends a string's bytes, with `\xNN` for each NUL, each byte that is not UTF-8, and a backslash before an `x`.
pub fn escape(bytes: &[u8], out: &mut String) {
    for chunk in bytes.utf8_chunks() {
        let valid = chunk.valid();
        if valid.contains(['\0', '\\']) {
            out.push_str(&valid.replace("\\x", "\\x5cx").replace('\0', "\\x00"));
        } else {
            out.push_str(valid);
        }
        for byte in chunk.invalid() {
            out.push_str("\\x");
            out.push_str(&hex::encode([*byte]));
        }
    }
}

/// Appends a value as JSON, with integers as decimal strings and tuples as arrays.
pub fn json(kind: &Type, data: &[u8], out: &mut String) -> Option<()> {
    match kind {
        Type::Scalar(scalar) => {
            let word = data.first_chunk::<WORD>()?;
            match scalar {
                Scalar::Bool => write!(out, "{}", word[WORD - 1] == 1),
                Scalar::Uint(_) => write!(out, "\"{}\"", U256::from_be_bytes(*word)),
                Scalar::Int(_) => write!(out, "\"{}\"", I256::from_be_bytes(*word)),
                _ => write!(out, "\"0x{}\"", hex::encode(&word[scalar.bytes()])),
            }
            .ok()
        }
        Type::Bytes => write!(out, "\"0x{}\"", hex::encode(content(data)?)).ok(),
        Type::String => {
            let mut text = String::new();
            escape(content(data)?, &mut text);
            write!(out, "{}", serde_json::Value::String(text)).ok()
        }
        Type::Array(element, Some(len)) => sequence(std::iter::repeat_n(&**element, *len), data, out),
        Type::Array(element, None) => {
            sequence(std::iter::repeat_n(&**element, size_at(data, 0).ok()?), &data[WORD..], out)
        }
        Type::Tuple(fields) => sequence(fields.iter().map(|(_, field)| field), data, out),
    }
}

fn sequence<'a>(types: impl Iterator<Item = &'a Type>, data: &[u8], out: &mut String) -> Option<()> {
    out.push('[');
    let mut head = 0;
    for member in types {
        if head > 0 {
            out.push(',');
        }
        let at = if member.is_dynamic() { size_at(data, head).ok()? } else { head };
        json(member, data.get(at..)?, out)?;
        head += member.head_bytes();
    }
    out.push(']');
    Some(())
}

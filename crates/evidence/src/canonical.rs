//! Strict reading of JSON, and the canonical form that hashes cover.

use crate::rejection::{Rejection, require};
use corvid::B256;
use serde::de::{DeserializeOwned, Error, MapAccess, SeqAccess, Visitor, value::MapAccessDeserializer};
use serde::{Deserialize, Deserializer, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::fmt;

/// The largest file: room for about a million rows. Checking takes several times as much memory.
pub const MAX_FILE_BYTES: usize = 256 << 20;

/// The largest JSON number that a file may have. Tools that reformat JSON round larger ones.
pub const MAX_NUMBER: u64 = (1 << 53) - 1;

/// A parser's complaint may quote the file, so only this many characters are shown.
const MAX_COMPLAINT_CHARS: usize = 400;

/// Bytes quoted on each side of a wrong spelling.
const CONTEXT_BYTES: usize = 30;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A value in its RFC 8785 form. With ASCII keys and whole numbers, that is compact JSON with sorted keys.
///
/// It is built as the text is read: a tree of values would take many times the memory.
pub struct Canonical(String);

/// An object whose members are canonical.
#[derive(Deserialize)]
pub struct Members(BTreeMap<String, Canonical>);

impl Canonical {
    pub fn hash(&self) -> B256 {
        B256::new(Sha256::digest(&self.0).into())
    }
}

impl Members {
    pub fn without(mut self, name: &str) -> Canonical {
        self.0.remove(name);
        self.join()
    }

    fn join(self) -> Canonical {
        let mut text = String::from("{");
        for (nth, (name, Canonical(member))) in self.0.into_iter().enumerate() {
            text.extend([if nth == 0 { "" } else { "," }, &quoted(&name), ":", &member]);
        }
        Canonical(text + "}")
    }
}

fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("any string is JSON")
}

/// `value` as [`Canonical`], or as [`Members`] if it is an object.
pub fn of<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, Rejection> {
    serde_json::to_vec(value).and_then(|json| serde_json::from_slice(&json)).map_err(malformed)
}

/// Reads a `T`, which must be the very object that the file holds.
///
/// The derived parsers refuse repeated and unknown keys, but forgive spellings such as upper-case hex, leading zeros
/// or an array for an object. Writing the result back and comparing refuses all of those at once.
pub fn parse<T: Serialize + DeserializeOwned>(file: &[u8]) -> Result<(T, Members), Rejection> {
    require!(file.len() <= MAX_FILE_BYTES, "the file is larger than {} MiB", MAX_FILE_BYTES >> 20);
    let file = file.strip_prefix(BYTE_ORDER_MARK).unwrap_or(file);
    let parsed: T = serde_json::from_slice(file).map_err(malformed)?;
    let Members(proper) = of(&parsed)?;
    let Members(written) = serde_json::from_slice(file).map_err(malformed)?;
    for (name, Canonical(text)) in &written {
        let proper = proper.get(name).map_or("", |member| &member.0);
        if text != proper {
            let at = text.bytes().zip(proper.bytes()).take_while(|(a, b)| a == b).count();
            let (start, end) = (at.saturating_sub(CONTEXT_BYTES), at + CONTEXT_BYTES);
            let near = &text[text.floor_char_boundary(start)..text.floor_char_boundary(end)];
            return Err(malformed(format!("`{name}` is not written in its one valid form, near {near}")));
        }
    }
    Ok((parsed, Members(written)))
}

fn malformed(complaint: impl fmt::Display) -> Rejection {
    let complaint: String = complaint.to_string().chars().take(MAX_COMPLAINT_CHARS).collect();
    Rejection(format!("the file is malformed: {}", complaint.replace(char::is_control, " ")))
}

impl<'de> Deserialize<'de> for Canonical {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Rewriter)
    }
}

struct Rewriter;

impl<'de> Visitor<'de> for Rewriter {
    type Value = Canonical;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON whose numbers are whole and have no sign")
    }

    fn visit_unit<E>(self) -> Result<Canonical, E> {
        Ok(Canonical("null".into()))
    }

    fn visit_bool<E>(self, value: bool) -> Result<Canonical, E> {
        Ok(Canonical(value.to_string()))
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<Canonical, E> {
        (value <= MAX_NUMBER)
            .then(|| Canonical(value.to_string()))
            .ok_or_else(|| E::custom("a number is over 2^53 - 1"))
    }

    fn visit_str<E>(self, value: &str) -> Result<Canonical, E> {
        Ok(Canonical(quoted(value)))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Canonical, A::Error> {
        let mut text = String::from("[");
        while let Some(Canonical(item)) = items.next_element()? {
            text.extend([if text.len() == 1 { "" } else { "," }, &item]);
        }
        Ok(Canonical(text + "]"))
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Canonical, A::Error> {
        BTreeMap::deserialize(MapAccessDeserializer::new(members)).map(|members| Members(members).join())
    }
}

//! Strict reading of JSON, and the canonical form that hashes cover.

use crate::rejection::{Rejection, require};
use corvid::B256;
use serde::de::{DeserializeOwned, Error, MapAccess, SeqAccess, Visitor};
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
pub struct Members(BTreeMap<String, Canonical>);

impl Canonical {
    pub fn hash(&self) -> B256 {
        B256::new(Sha256::digest(&self.0).into())
    }
}

impl Members {
    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Result<T, Rejection> {
        let member = self.0.get(name).filter(|member| member.0.len() <= MAX_COMPLAINT_CHARS);
        read(member.ok_or_else(|| malformed(format!("`{name}` is missing or too long")))?.0.as_bytes())
    }

    /// That of the object which has all but one of them.
    pub fn hash_without(&self, name: &str) -> B256 {
        let mut hasher = Sha256::new();
        write_object(self.0.iter().filter(|it| it.0 != name), |part| hasher.update(part));
        B256::new(hasher.finalize().into())
    }

    fn join(self) -> Canonical {
        let mut text = String::new();
        write_object(self.0.iter(), |part| text.push_str(part));
        Canonical(text)
    }
}

fn write_object<'a>(members: impl Iterator<Item = (&'a String, &'a Canonical)>, mut write: impl FnMut(&str)) {
    write("{");
    for (nth, (name, Canonical(member))) in members.enumerate() {
        [if nth == 0 { "" } else { "," }, &quoted(name), ":", member].into_iter().for_each(&mut write);
    }
    write("}");
}

fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("any string is JSON")
}

/// `value` as [`Canonical`], or as [`Members`] if it is an object.
pub fn of<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, Rejection> {
    serde_json::to_vec(value).and_then(|json| serde_json::from_slice(&json)).map_err(malformed)
}

/// A file's members, in no more memory than its text takes.
pub fn members(file: &[u8]) -> Result<Members, Rejection> {
    require!(file.len() <= MAX_FILE_BYTES, "the file is larger than {} MiB", MAX_FILE_BYTES >> 20);
    crate::shape::check(file)?;
    read(file)
}

fn read<T: DeserializeOwned>(file: &[u8]) -> Result<T, Rejection> {
    serde_json::from_slice(file.strip_prefix(BYTE_ORDER_MARK).unwrap_or(file)).map_err(malformed)
}

/// Reads a `T`, which must be the very object whose [`members`] were `written` in the file.
///
/// The derived parsers refuse repeated and unknown keys, but forgive spellings such as upper-case hex, leading zeros
/// or an array for an object. Writing the result back and comparing refuses all of those at once.
pub fn parse<T: Serialize + DeserializeOwned>(file: &[u8], Members(written): &Members) -> Result<T, Rejection> {
    let parsed: T = read(file)?;
    let Members(proper) = of(&parsed)?;
    for (name, Canonical(text)) in written {
        let proper = proper.get(name).map_or("", |member| &member.0);
        if text != proper {
            let at = text.bytes().zip(proper.bytes()).take_while(|(a, b)| a == b).count();
            let (start, end) = (at.saturating_sub(CONTEXT_BYTES), at + CONTEXT_BYTES);
            let near = &text[text.floor_char_boundary(start)..text.floor_char_boundary(end)];
            return Err(malformed(format!("`{name}` is not written in its one valid form, near {near}")));
        }
    }
    Ok(parsed)
}

fn malformed(complaint: impl fmt::Display) -> Rejection {
    let complaint: String = complaint.to_string().chars().take(MAX_COMPLAINT_CHARS).collect();
    Rejection(format!("the file is malformed: {}", complaint.replace(char::is_control, " ")))
}

impl<'de> Deserialize<'de> for Members {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Collector)
    }
}

/// A repeated member would be in no digest.
struct Collector;

impl<'de> Visitor<'de> for Collector {
    type Value = Members;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Members, A::Error> {
        let mut members = BTreeMap::new();
        while let Some((name, member)) = entries.next_entry::<String, _>()? {
            if members.contains_key(&name) {
                return Err(A::Error::custom(format_args!("duplicate field `{name:.100}`")));
            }
            members.insert(name, member);
        }
        Ok(Members(members))
    }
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
            reconciliation::stop::checkpoint();
            text.extend([if text.len() == 1 { "" } else { "," }, &item]);
        }
        Ok(Canonical(text + "]"))
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Canonical, A::Error> {
        Collector.visit_map(members).map(Members::join)
    }
}

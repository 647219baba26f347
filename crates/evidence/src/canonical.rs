//! Strict reading of JSON, and the canonical form that hashes cover.

use crate::rejection::{Rejection, require};
use corvid::B256;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use sha2::{Digest, Sha256};

/// The largest file: room for about a million rows. Checking takes several times as much memory.
pub const MAX_FILE_BYTES: usize = 256 << 20;

/// The largest JSON number that a file may have. Tools that reformat JSON round larger ones.
pub const MAX_NUMBER: u64 = (1 << 53) - 1;

/// A parser's complaint may quote the file, so only this many characters are shown.
const MAX_COMPLAINT_CHARS: usize = 400;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub fn to_value(value: &impl Serialize) -> Value {
    serde_json::to_value(value).expect("every key is a string")
}

/// The SHA-256 of the RFC 8785 form. With ASCII keys and whole numbers, that is compact JSON with sorted keys.
pub fn hash(mut value: Value) -> B256 {
    value.sort_all_objects();
    B256::new(Sha256::digest(value.to_string()).into())
}

/// Reads a `T`, which must be the very value that the file holds.
///
/// The derived parsers refuse repeated and unknown keys, but forgive spellings such as upper-case hex, leading zeros
/// or an array for an object. Writing the result back and comparing refuses all of those at once.
pub fn parse<T: Serialize + DeserializeOwned>(file: &[u8]) -> Result<(T, Value), Rejection> {
    require!(file.len() <= MAX_FILE_BYTES, "the file is larger than {} MiB", MAX_FILE_BYTES >> 20);
    let file = file.strip_prefix(BYTE_ORDER_MARK).unwrap_or(file);
    let parsed: T = serde_json::from_slice(file).map_err(malformed)?;
    let written: Value = serde_json::from_slice(file).map_err(malformed)?;
    match difference(&to_value(&parsed), &written) {
        Some(path) => Err(Rejection(format!("the file is malformed: {path} is not written in its one valid form"))),
        None => Ok((parsed, written)),
    }
}

fn malformed(error: serde_json::Error) -> Rejection {
    let complaint: String = error.to_string().chars().take(MAX_COMPLAINT_CHARS).collect();
    Rejection(format!("the file is malformed: {}", complaint.replace(char::is_control, " ")))
}

/// The path of the first value in `written` that is not as in `proper`, or is too large a number.
fn difference(proper: &Value, written: &Value) -> Option<String> {
    match (proper, written) {
        (Value::Object(proper), Value::Object(written)) => {
            proper.keys().chain(written.keys().filter(|key| !proper.contains_key(*key))).find_map(|key| {
                let below =
                    proper.get(key).zip(written.get(key)).map_or(Some(String::new()), |(a, b)| difference(a, b));
                below.map(|below| format!(".{key}{below}"))
            })
        }
        (Value::Array(proper), Value::Array(written)) if proper.len() == written.len() => {
            let mut pairs = proper.iter().zip(written).enumerate();
            pairs.find_map(|(nth, (a, b))| difference(a, b).map(|below| format!("[{nth}]{below}")))
        }
        _ => (proper != written || proper.as_u64() > Some(MAX_NUMBER)).then(String::new),
    }
}

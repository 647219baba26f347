//! Changes to every part of a file, made without knowing the format.

use crate::world::SECRET;
use corvid::{B256, B512};
use ed25519_dalek::{Signer, SigningKey};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

/// A changed file, and what was done to it.
pub type Forgery = (String, Vec<u8>);

/// The JSON pointers of all values, but only of the first two and the last in each array.
fn pointers(value: &Value, here: String) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(members) => members.iter().map(|(name, member)| (name.clone(), member)).collect(),
        Value::Array(items) => {
            let chosen = items.iter().enumerate().filter(|&(nth, _)| nth < 2 || nth + 1 == items.len());
            chosen.map(|(nth, item)| (nth.to_string(), item)).collect()
        }
        _ => Vec::new(),
    };
    let below: Vec<_> = children.iter().flat_map(|(name, child)| pointers(child, format!("{here}/{name}"))).collect();
    [here].into_iter().chain(below).collect()
}

/// Texts to put in a value's place: other values, and other spellings of the same one.
fn replacements(value: &Value) -> Vec<String> {
    let text = value.to_string();
    let mut texts = vec!["null".into(), "[]".into(), "{}".into(), "false".into(), "0".into(), format!("[{text}]")];
    match value {
        Value::Number(number) => {
            let number = number.as_u64().unwrap();
            texts.extend(
                [number + 1, number.saturating_sub(1), number + 64, 1 << 53, u64::MAX].map(|it| it.to_string()),
            );
            texts.extend([format!("{number}.0"), format!("{number}e0"), format!("-{number}"), format!("\"{number}\"")]);
        }
        Value::String(old) => {
            let (start, last) = old.split_at(old.floor_char_boundary(old.len() - 1));
            let changed =
                [format!("{start}{}", if last == "1" { 2 } else { 1 }), format!("{old}00"), format!("{old}\n")];
            let hex = old.trim_start_matches("0x");
            let respelt = [format!("0{old}"), format!("+{old}"), hex.into(), format!("0x{}", hex.to_uppercase())];
            texts.extend(changed.into_iter().chain(respelt).chain(["-0".into()]).map(|new| json!(new).to_string()));
            texts.extend([old.clone(), format!("\"\\ud800{}", &text[1..]), format!("{{{text}:null}}")]);
        }
        Value::Array(items) if !items.is_empty() => {
            let (last, reversed) = (items.len() - 1, items.iter().rev().cloned().collect());
            let lists = [items[1..].to_vec(), items[..last].to_vec(), [items, &items[last..]].concat(), reversed];
            texts.extend(lists.map(|list| json!(list).to_string()));
        }
        Value::Object(members) => {
            texts.push(json!(members.values().collect::<Vec<_>>()).to_string());
            let added =
                [("note", json!(1)), ("since", json!(null)), ("symbol", json!(null)), ("undecoded", json!(false))];
            let added = added.iter().map(|(name, value)| (*name, value));
            for (name, member) in members.iter().map(|(name, member)| (name.as_str(), member)).chain(added) {
                let mut fewer = members.clone();
                fewer.remove(name);
                texts.extend([json!(fewer).to_string(), format!("{{\"{name}\":{member},{}", &text[1..])]);
            }
        }
        _ => {}
    }
    texts.retain(|new| *new != text);
    texts
}

/// Every change, under the file's old signature.
pub fn changed(file: &[u8]) -> Vec<Forgery> {
    const HOLE: &str = "a value goes here";
    let whole: Value = serde_json::from_slice(file).unwrap();
    let change = |pointer: String| {
        let mut holed = whole.clone();
        let old = std::mem::replace(holed.pointer_mut(&pointer).unwrap(), HOLE.into());
        let (holed, hole) = (holed.to_string(), json!(HOLE).to_string());
        let fill = move |new: String| (format!("{pointer} = {new:.80}"), holed.replace(&hole, &new).into_bytes());
        replacements(&old).into_iter().map(fill)
    };
    pointers(&whole, String::new()).into_iter().flat_map(change).collect()
}

/// A change signed anew, as by a dishonest cluster, which also mends the summary of the rows.
pub fn signed_again((what, file): &Forgery) -> Option<Forgery> {
    let digest = |mut value: Value| {
        value.sort_all_objects();
        B256::new(Sha256::digest(value.to_string()).into())
    };
    let mut whole: Value = serde_json::from_slice(file).ok()?;
    whole.as_object_mut()?.remove("signature");
    let answer = whole["report"]["answer"].as_object().and_then(|answer| answer.values().next());
    if let Some(rows) =
        answer.and_then(|answer| answer["rows"].as_array()).filter(|_| what.contains("/answer")).cloned()
    {
        whole["report"]["row_count"] = rows.len().into();
        whole["report"]["rows_hash"] = json!(digest(rows.into()));
    }
    let message = [b"ledgerproof-evidence-v1", digest(whole.clone()).as_slice()].concat();
    whole["signature"] = json!(B512::new(SigningKey::from_bytes(&SECRET.0).sign(&message).to_bytes()));
    Some((format!("{what}, signed again"), whole.to_string().into_bytes()))
}

/// The same JSON, written in other ways.
pub fn reformatted(file: &[u8]) -> Vec<Forgery> {
    let text = std::str::from_utf8(file).unwrap();
    let mut sorted: Value = serde_json::from_str(text).unwrap();
    sorted.sort_all_objects();
    let escape = |unit: u16| if unit < 127 { char::from(unit as u8).into() } else { format!("\\u{unit:04X}") };
    let escaped: String = text.encode_utf16().map(escape).collect();
    let ways = [
        ("sorted and compact", sorted.to_string()),
        ("saved on Windows", format!("\u{feff}{}\r\n", text.replace('\n', "\r\n").replace("  ", "\t"))),
        ("escaped", escaped.replace('/', "\\/").replace("\"log\"", "\"\\u006cog\"")),
    ];
    ways.map(|(what, text)| (what.into(), text.into_bytes())).into()
}

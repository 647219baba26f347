//! The log as JSON: an object with a list of entries and `losses`.
//!
//! It is written and read an entry at a time. Text that is cut short does not parse.

use crate::{Entry, Loss, Reading};
use anyhow::{Result, ensure};
use futures::{Stream, StreamExt, stream};
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use std::io::{BufReader, Read};
use tokio::task::block_in_place;

pub fn write(reading: Reading) -> impl Stream<Item = Vec<u8>> + use<> {
    let rest = stream::unfold(Some((reading, "")), |state| async {
        let (mut reading, mut separator) = state?;
        let Some(page) = reading.next_page().await else {
            return Some((format!("],\"losses\":{}}}", serde_json::json!(reading.losses())).into_bytes(), None));
        };
        let mut text = Vec::new();
        block_in_place(|| {
            for entry in page {
                text.extend(std::mem::replace(&mut separator, ",").as_bytes());
                serde_json::to_writer(&mut text, &entry).expect("an entry is plain data");
            }
        });
        Some((text, Some((reading, separator))))
    });
    stream::iter([br#"{"entries":["#.to_vec()]).chain(rest)
}

/// Gives each entry to `each`, and returns the losses.
pub fn read(text: impl Read, each: impl FnMut(Entry) -> Result<()>) -> Result<Vec<Loss>> {
    let rest = parse(text, "entries", each)?;
    ensure!(rest.has_list, "it has no `entries`");
    Ok(rest.losses)
}

/// The log's fields beside its entries.
#[derive(Default)]
pub(crate) struct Rest {
    pub has_list: bool,
    pub losses: Vec<Loss>,
    /// In a backup of 0.4.0, the time from which it may lack entries.
    pub whole_until: Option<jiff::Timestamp>,
}

/// Gives `each` the entries of the field named `list`.
pub(crate) fn parse(text: impl Read, list: &str, each: impl FnMut(Entry) -> Result<()>) -> Result<Rest> {
    let mut json = serde_json::Deserializer::from_reader(BufReader::new(text));
    let mut entries = Entries { each, error: None };
    let rest = json.deserialize_map(Object { list, entries: &mut entries });
    entries.error.map_or(Ok(()), Err)?;
    Ok(rest.and_then(|rest| json.end().map(|()| rest))?)
}

struct Object<'a, F> {
    list: &'a str,
    entries: &'a mut Entries<F>,
}

impl<'de, F: FnMut(Entry) -> Result<()>> Visitor<'de> for Object<'_, F> {
    type Value = Rest;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Rest, A::Error> {
        let mut rest = Rest::default();
        while let Some(name) = fields.next_key::<String>()? {
            match name.as_str() {
                name if name == self.list => {
                    rest.has_list = fields.next_value_seed(&mut *self.entries).map(|()| true)?
                }
                "losses" => rest.losses = fields.next_value()?,
                "query_log_until" => rest.whole_until = fields.next_value()?,
                _ => fields.next_value::<IgnoredAny>().map(drop)?,
            }
        }
        Ok(rest)
    }
}

struct Entries<F> {
    each: F,
    /// What `each` failed with. The parser would keep only its text.
    error: Option<anyhow::Error>,
}

impl<'de, F: FnMut(Entry) -> Result<()>> DeserializeSeed<'de> for &mut Entries<F> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_seq(self)
    }
}

impl<'de, F: FnMut(Entry) -> Result<()>> Visitor<'de> for &mut Entries<F> {
    type Value = ();

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("a list of entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        while let Some(entry) = list.next_element()? {
            if let Err(error) = (self.each)(entry) {
                return Err(de::Error::custom(self.error.insert(error)));
            }
        }
        Ok(())
    }
}

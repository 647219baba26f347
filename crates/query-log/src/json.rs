//! The log in a reply or a backup: a JSON object whose last fields are a list of entries and `losses`.
//!
//! It is written and read an entry at a time. Text that is cut short does not parse.

use crate::line;
use crate::replicate::{SPOOLS, WRITE_TIMEOUT};
use crate::spool::FILE_SUFFIX;
use crate::{Entry, Loss, Reading};
use anyhow::Result;
use futures::{Stream, StreamExt, stream};
use jiff::Timestamp;
use net::durable;
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};
use tokio::task::block_in_place;

/// The list's name in a reply.
pub const ENTRIES: &str = "entries";

/// Its name in a backup.
pub const QUERY_LOG: &str = "query_log";

/// A backup's field for the time from which it may lack entries.
const WHOLE_UNTIL: &str = "query_log_until";

/// Adds the log, under the name `list`, to `object`, which is the text of a JSON object.
pub fn write(mut object: Vec<u8>, list: &str, reading: Reading) -> impl Stream<Item = Vec<u8>> + use<> {
    assert_eq!(object.pop(), Some(b'}'));
    let comma = if object == b"{" { "" } else { "," };
    let until =
        if list == QUERY_LOG { format!("\"{WHOLE_UNTIL}\":\"{}\",", reading.whole_until) } else { String::new() };
    object.extend(format!("{comma}{until}\"{list}\":[").as_bytes());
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
    stream::iter([object]).chain(rest)
}

/// Gives each entry of `list` to `each`, and returns the losses.
pub fn read(text: impl Read, list: &str, each: impl FnMut(Entry) -> Result<()>) -> Result<Vec<Loss>> {
    Ok(parse(text, list, each)?.losses)
}

/// The log's fields beside its entries.
#[derive(Default)]
struct Rest {
    losses: Vec<Loss>,
    whole_until: Option<Timestamp>,
}

fn parse(text: impl Read, list: &str, each: impl FnMut(Entry) -> Result<()>) -> Result<Rest> {
    let mut json = serde_json::Deserializer::from_reader(BufReader::new(text));
    let mut entries = Entries { each, error: None };
    let rest = json.deserialize_map(Object { list, entries: &mut entries });
    entries.error.map_or(Ok(()), Err)?;
    Ok(rest.and_then(|rest| json.end().map(|()| rest))?)
}

/// Leaves a backup's log in the first three of `spools`, whose nodes are not running. `now` must be in their genesis.
pub fn restore(backup: &Path, now: Timestamp, spools: &[PathBuf]) -> Result<()> {
    let create = |dir: &PathBuf| {
        durable::create_dir(dir)?;
        durable::Partial::create(&dir.join(format!("restored{FILE_SUFFIX}")))
    };
    let mut files = spools.iter().take(SPOOLS).map(create).collect::<std::io::Result<Vec<_>>>()?;
    let mut append = |line: Vec<u8>| files.iter_mut().try_for_each(|file| file.write_all(&line));
    let mut newest = None;
    let Rest { losses, whole_until } = parse(std::fs::File::open(backup)?, QUERY_LOG, |entry| {
        newest = newest.max(Some(entry.time).filter(|time| *time < now));
        Ok(append(line::encode(&entry))?)
    })?;
    // The backups of 0.3.0 and earlier have no time but their entries'.
    let since = whole_until.or(newest.and_then(|time| time.checked_sub(WRITE_TIMEOUT).ok()));
    losses.iter().chain([&Loss::restore_gap(since, now)]).map(line::encode).try_for_each(append)?;
    Ok(files.into_iter().try_for_each(durable::Partial::persist)?)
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
        let (mut list, mut rest) = (None, Rest::default());
        while let Some(name) = fields.next_key::<String>()? {
            match name.as_str() {
                name if name == self.list => list = Some(fields.next_value_seed(&mut *self.entries)?),
                "losses" => rest.losses = fields.next_value()?,
                WHOLE_UNTIL => rest.whole_until = fields.next_value()?,
                _ => fields.next_value::<IgnoredAny>().map(drop)?,
            }
        }
        list.map(|()| rest).ok_or_else(|| de::Error::custom(format!("it has no `{}`", self.list)))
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

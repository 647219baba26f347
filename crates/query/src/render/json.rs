//! Answers as JSON. Exact numbers are strings, since most parsers would round them. Integers are numbers, and
//! so is what is made of integers alone and fits in 64 bits.

use super::{Answer, Ending, text, type_name};
use crate::QueryError;
use crate::threads::{run_on, run_within};
use datafusion::arrow::array::{Array, ArrayRef, ListArray, StringArray};
use futures::{FutureExt, TryStreamExt, future::pending};
use serde::Serialize;
use sql::exact::WHOLE;
use std::time::Duration;

/// How often an answer that has no memory to grow in looks again, and how many times. Answers that are being sent free some.
const MEMORY_PAUSE: Duration = Duration::from_millis(50);
const MEMORY_ATTEMPTS: usize = 40;

impl Answer {
    /// The whole body of a reply to `POST /v1/sql`.
    pub async fn json(self) -> Result<Vec<u8>, QueryError> {
        self.json_with(None).await
    }

    /// The same with what a file of it would say of where its rows end.
    pub async fn json_with_ending(mut self) -> Result<Vec<u8>, QueryError> {
        let ending = run_on(&self.threads, std::mem::replace(&mut self.ending, pending().boxed())).await?;
        self.json_with(Some(ending)).await
    }

    async fn json_with(mut self, ending: Option<Ending>) -> Result<Vec<u8>, QueryError> {
        #[derive(Serialize)]
        struct Head<'a> {
            #[serde(flatten)]
            bound: crate::Stamp,
            #[serde(skip_serializing_if = "Option::is_none")]
            ending: Option<Ending>,
            columns: Vec<&'a str>,
            types: Vec<&'a str>,
        }
        let threads = if self.is_small { tokio::runtime::Handle::current() } else { self.threads.clone() };
        run_within(&threads, async move {
            let (columns, types) =
                self.columns.fields().iter().map(|field| (&**field.name(), type_name(field.data_type()))).unzip();
            let (mut out, mut memory) = (Vec::new(), self.memory.hold(0));
            write_value(&Head { bound: self.bound, ending, columns, types }, &mut out);
            out.pop();
            out.extend(br#","rows":["#);
            while let Some(batch) = self.batches.try_next().await? {
                let mut columns = batch.columns().iter().map(Cells::new).collect::<Result<Vec<_>, _>>()?;
                for (cells, field) in columns.iter_mut().zip(self.columns.fields()) {
                    cells.is_number = field.metadata().contains_key(sql::lower::numerics::JSON_NUMBER);
                }
                for row in 0..batch.num_rows() {
                    out.push(b'[');
                    columns.iter().for_each(|cells| cells.write(row, &mut out));
                    close(b']', &mut out);
                    out.push(b',');
                    if out.len() > self.json_bytes {
                        let limit = format!("a JSON answer may have {} bytes: ask for CSV or Parquet", self.json_bytes);
                        return Err(QueryError::Limit(limit));
                    }
                }
                grow(&mut memory, out.len()).await?;
            }
            close(b']', &mut out);
            out.extend(br#","warnings":"#);
            write_value(&self.warnings.lines(&self.bound).await?, &mut out);
            out.push(b'}');
            Ok(out)
        })
        .await
    }
}

async fn grow(memory: &mut admission::Held, bytes: usize) -> Result<(), admission::Busy> {
    for _ in 1..MEMORY_ATTEMPTS {
        if memory.try_grow_to(bytes).is_ok() {
            break;
        }
        tokio::time::sleep(MEMORY_PAUSE).await;
    }
    memory.try_grow_to(bytes)
}

fn write_value(value: &impl Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(out, value).expect("a vector takes any write");
}

/// Ends a list whose items are each followed by a comma.
fn close(bracket: u8, out: &mut Vec<u8>) {
    out.pop_if(|last| *last == b',');
    out.push(bracket);
}

struct Cells {
    texts: StringArray,
    type_name: &'static str,
    is_whole: bool,
    is_number: bool,
}

impl Cells {
    fn new(column: &ArrayRef) -> Result<Self, QueryError> {
        let is_whole = *column.data_type() == WHOLE;
        Ok(Self { texts: text(column)?, type_name: type_name(column.data_type()), is_whole, is_number: false })
    }

    /// Appends a value and a comma.
    fn write(&self, row: usize, out: &mut Vec<u8>) {
        let text = self.texts.value(row);
        match self.type_name {
            _ if self.texts.is_null(row) => out.extend(b"null"),
            "bigint" | "boolean" | "json" => out.extend(text.as_bytes()),
            "numeric" if self.is_number || self.is_whole && text.parse::<i64>().is_ok() => out.extend(text.as_bytes()),
            "double precision" if text.ends_with(|last: char| last.is_ascii_digit()) => out.extend(text.as_bytes()),
            "numeric" | "address" | "hash" | "bytea" => {
                ["\"", text, "\""].iter().for_each(|part| out.extend(part.as_bytes()))
            }
            _ => write_value(&text, out),
        }
        out.push(b',');
    }
}

/// Each list as JSON text.
pub(super) fn lists(lists: &ListArray) -> Result<StringArray, QueryError> {
    let (items, offsets) = (Cells::new(lists.values())?, lists.value_offsets());
    let one = |row: usize| {
        let mut out = vec![b'['];
        (offsets[row]..offsets[row + 1]).for_each(|item| items.write(item as usize, &mut out));
        close(b']', &mut out);
        String::from_utf8_lossy(&out).into_owned()
    };
    Ok((0..lists.len()).map(|row| lists.is_valid(row).then(|| one(row))).collect())
}

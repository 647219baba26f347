//! Streams an answer to the client, no faster than it reads.

use crate::cells::{cells, type_of};
use crate::error::{Error, Result};
use crate::wire::{Formats, Writer, without_nul};
use bytes::{BufMut, BytesMut};
use datafusion::arrow::array::{Array, ArrayRef, BinaryArray, RecordBatch, StringArray};
use datafusion::arrow::datatypes::Schema;
use futures::stream::{self, BoxStream, Peekable, StreamExt, TryStreamExt};
use pgwire::api::Type;
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use pgwire::messages::data::{FieldDescription, RowDescription};
use query::{Answer, QueryError, Warnings, Zone};
use std::{pin::Pin, sync::Arc};

/// PostgreSQL's own limit.
const MAX_COLUMNS: usize = 1664;
/// Batches that are being encoded while an earlier one is sent.
const BATCHES_AHEAD: usize = 4;
/// A smaller batch is encoded sooner than it is handed to another thread.
const INLINE_ROWS: usize = 256;
/// A binary `COPY` begins with its signature, no flags and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub kind: Type,
    size: i16,
}

pub type Columns = Arc<[Column]>;

pub fn columns(schema: &Schema) -> Result<Columns> {
    if schema.fields().len() > MAX_COLUMNS {
        return Err(Error::limit(format_args!("an answer may have at most {MAX_COLUMNS} columns")));
    }
    let types = schema.fields().iter().map(|field| (without_nul(field.name()), type_of(field.data_type())));
    Ok(types.map(|(name, (kind, _, size))| Column { name, kind, size }).collect())
}

pub fn description(columns: &[Column], formats: &Formats) -> RowDescription {
    let field = |(nth, Column { name, kind, size }): (usize, &Column)| {
        FieldDescription::new(name.clone(), 0, 0, kind.oid(), *size, -1, formats.is_binary(nth).into())
    };
    RowDescription::new(columns.iter().enumerate().map(field).collect())
}

/// How `COPY` writes its lines.
#[derive(Clone)]
pub struct Delimited {
    pub is_csv: bool,
    pub has_header: bool,
    pub delimiter: u8,
    pub null: String,
}

#[derive(Clone)]
enum Layout {
    Rows(Formats),
    Lines(Delimited),
    /// Of a binary `COPY`.
    Tuples,
}

/// What is left of an answer. Dropping it cancels the query.
pub struct Rows {
    pub columns: Columns,
    batches: Peekable<BoxStream<'static, Result<RecordBatch, QueryError>>>,
    /// The part of a batch that a row limit cut off.
    rest: Option<RecordBatch>,
    /// Times are written in it.
    zone: Zone,
    warnings: Warnings,
}

impl Rows {
    pub fn new(answer: Answer, zone: Zone) -> Result<Self> {
        let (batches, warnings) = (answer.batches.peekable(), answer.warnings);
        Ok(Self { columns: columns(&answer.columns)?, batches, rest: None, zone, warnings })
    }

    /// Rows of text, given by column.
    pub fn of_text<const N: usize>(named: [(&str, Vec<&str>); N]) -> Result<Self> {
        let batch = RecordBatch::try_from_iter(
            named.map(|(name, cells)| (name, Arc::new(StringArray::from(cells)) as ArrayRef)),
        )?;
        Ok(Self {
            columns: columns(&batch.schema())?,
            batches: stream::empty().boxed().peekable(),
            rest: Some(batch),
            zone: Zone::default(),
            warnings: Warnings::default(),
        })
    }

    /// Returns how many rows it sent. After an error, some rows may be lost, so the rest must be dropped.
    pub async fn send(&mut self, formats: &Formats, limit: Option<usize>, writer: &mut Writer) -> Result<usize> {
        formats.check(self.columns.len())?;
        let count = self.stream(Layout::Rows(formats.clone()), limit.unwrap_or(usize::MAX), writer).await?;
        if Some(count) != limit || !self.warnings.come_last || self.has_ended().await {
            self.warn(writer).await?;
        }
        Ok(count)
    }

    pub async fn copy(mut self, delimited: Delimited, writer: &mut Writer) -> Result<usize> {
        writer.send(CopyOutResponse::new(0, self.columns.len() as i16, vec![0; self.columns.len()]))?;
        if delimited.has_header {
            let names = self.columns.iter().map(|column| (BinaryArray::from_vec(vec![column.name.as_bytes()]), true));
            let mut header = BytesMut::new();
            message(b'd', &mut header, |out| delimited.write_line(&names.collect::<Vec<_>>(), 0, out));
            writer.send_encoded(header);
        }
        let count = self.stream(Layout::Lines(delimited), usize::MAX, writer).await?;
        writer.send(CopyDone::new())?;
        self.warn(writer).await.map(|()| count)
    }

    pub async fn copy_binary(mut self, writer: &mut Writer) -> Result<usize> {
        writer.send(CopyOutResponse::new(1, self.columns.len() as i16, vec![1; self.columns.len()]))?;
        let (count, mut last) = (self.stream(Layout::Tuples, usize::MAX, writer).await?, BytesMut::new());
        message(b'd', &mut last, |out| {
            out.extend_from_slice(if count == 0 { BINARY_HEADER } else { &[] });
            out.put_i16(-1);
        });
        writer.send_encoded(last);
        writer.send(CopyDone::new())?;
        self.warn(writer).await.map(|()| count)
    }

    async fn warn(&mut self, writer: &mut Writer) -> Result<()> {
        let warnings = self.warnings.take().await?;
        warnings.iter().try_for_each(|warning| writer.notice("WARNING", "01000", &warning.to_string()))
    }

    /// A client that has taken just the last row may ask for no more. An error is left for the fetch that reaches it.
    async fn has_ended(&mut self) -> bool {
        while self.rest.is_none() {
            match Pin::new(&mut self.batches).peek().await {
                None => return true,
                Some(Ok(batch)) if batch.num_rows() == 0 => drop(self.batches.next().await),
                Some(_) => break,
            }
        }
        false
    }

    async fn stream(&mut self, layout: Layout, limit: usize, writer: &mut Writer) -> Result<usize> {
        let (columns, zone, mut count) = (self.columns.clone(), self.zone.clone(), 0);
        let batches = stream::try_unfold((self, limit), |(rows, left)| async move {
            Ok::<_, Error>(
                rows.take(left)
                    .await?
                    .map(|batch| (left - batch.num_rows(), batch))
                    .map(|(left, batch)| (batch, (rows, left))),
            )
        });
        let mut is_first = true;
        let encoded = batches.map_ok(|batch| {
            let (rows, columns, layout, zone) = (batch.num_rows(), columns.clone(), layout.clone(), zone.clone());
            let work = async move { Ok::<_, Error>((rows, encode(&batch, &columns, &layout, &zone, is_first)?)) };
            is_first &= rows == 0;
            async move { if rows <= INLINE_ROWS { work.await } else { admission::spawn(work).caught().await? } }
        });
        let mut encoded = encoded.try_buffered(BATCHES_AHEAD).boxed();
        while let Some((rows, messages)) = encoded.try_next().await? {
            count += rows;
            writer.send_rows(messages).await?;
        }
        Ok(count)
    }

    pub async fn skip(&mut self, mut count: usize) -> Result<()> {
        while let Some(batch) = self.take(count).await? {
            count -= batch.num_rows();
        }
        Ok(())
    }

    async fn take(&mut self, most: usize) -> Result<Option<RecordBatch>> {
        if most > 0 && self.rest.is_none() {
            self.rest = self.batches.try_next().await?;
        }
        let Some(batch) = self.rest.take_if(|_| most > 0) else { return Ok(None) };
        let rows = batch.num_rows().min(most);
        self.rest = Some(batch.slice(rows, batch.num_rows() - rows)).filter(|rest| rest.num_rows() > 0);
        Ok(Some(batch.slice(0, rows)))
    }
}

fn encode(batch: &RecordBatch, columns: &[Column], layout: &Layout, zone: &Zone, is_first: bool) -> Result<BytesMut> {
    let column = |(nth, (array, column)): (usize, (&ArrayRef, &Column))| {
        let is_binary = match layout {
            Layout::Rows(formats) => formats.is_binary(nth),
            Layout::Lines(_) => false,
            Layout::Tuples => true,
        };
        let is_free_text = matches!(query::type_name(array.data_type()), "text" | "json");
        Ok((cells(array, &column.kind, is_binary, zone)?, is_free_text))
    };
    let cells = batch.columns().iter().zip(columns).enumerate().map(column).collect::<Result<Vec<_>>>()?;
    let size = |(cells, _): &(BinaryArray, bool)| cells.value_data().len() + 4 * cells.len();
    let mut out = BytesMut::with_capacity(cells.iter().map(size).sum::<usize>() + 7 * batch.num_rows());
    for row in 0..batch.num_rows() {
        match layout {
            Layout::Rows(_) => message(b'D', &mut out, |out| write_row(&cells, row, out)),
            Layout::Lines(delimited) => message(b'd', &mut out, |out| delimited.write_line(&cells, row, out)),
            // Clients count on the header being in the same message as the first row.
            Layout::Tuples => message(b'd', &mut out, |out| {
                out.extend_from_slice(if is_first && row == 0 { BINARY_HEADER } else { &[] });
                write_row(&cells, row, out)
            }),
        }
    }
    Ok(out)
}

/// Writes a message in place. pgwire would allocate and copy each row.
fn message(tag: u8, out: &mut BytesMut, body: impl FnOnce(&mut BytesMut)) {
    out.extend_from_slice(&[tag, 0, 0, 0, 0]);
    let start = out.len() - 4;
    body(out);
    let length = (out.len() - start) as u32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

fn write_row(columns: &[(BinaryArray, bool)], row: usize, out: &mut BytesMut) {
    out.put_u16(columns.len() as u16);
    for (cells, _) in columns {
        let cell = cells.value(row);
        out.extend_from_slice(&if cells.is_valid(row) { cell.len() as i32 } else { -1 }.to_be_bytes());
        out.extend_from_slice(if cells.is_valid(row) { cell } else { &[] });
    }
}

impl Delimited {
    /// Each column comes with whether it may hold any text. The others never hold a delimiter.
    fn write_line(&self, columns: &[(BinaryArray, bool)], row: usize, out: &mut BytesMut) {
        for (nth, (cells, is_free_text)) in columns.iter().enumerate() {
            if nth > 0 {
                out.put_u8(self.delimiter);
            }
            match (cells.is_valid(row), is_free_text, self.is_csv) {
                (false, ..) => out.extend_from_slice(self.null.as_bytes()),
                (true, false, true) if cells.value(row) == self.null.as_bytes() => {
                    out.extend_from_slice(format!("\"{}\"", self.null).as_bytes());
                }
                (true, false, _) => out.extend_from_slice(cells.value(row)),
                (true, true, true) => {
                    let (text, is_reserved) =
                        (String::from_utf8_lossy(cells.value(row)), |it: &str| it == self.null || it == "\\.");
                    out.extend_from_slice(
                        query::csv_cell(&query::inert(&text), self.delimiter.into(), is_reserved).as_bytes(),
                    );
                }
                (true, true, false) => self.write_escaped(&String::from_utf8_lossy(cells.value(row)), out),
            }
        }
        out.put_u8(b'\n');
    }

    /// A loader reads each escape back as the character that it stands for.
    fn write_escaped(&self, cell: &str, out: &mut BytesMut) {
        for c in cell.chars() {
            let mut buffer = [0; 4];
            let bytes = c.encode_utf8(&mut buffer).as_bytes();
            match ['\n', '\r', '\t', '\u{8}', '\u{b}', '\u{c}'].iter().position(|&named| named == c) {
                Some(nth) => out.extend_from_slice(&[b'\\', b"nrtbvf"[nth]]),
                None if query::is_active(c) => {
                    bytes.iter().for_each(|byte| out.extend(format!("\\{byte:03o}").bytes()))
                }
                None if c == '\\' || c == char::from(self.delimiter) => out.extend_from_slice(&[b'\\', bytes[0]]),
                None => out.extend_from_slice(bytes),
            }
        }
    }
}

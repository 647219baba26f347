//! Answers as files, streamed. Each names its bound, and one that fails midway ends with the error.

use super::{Answer, Csv, text, type_name};
use crate::QueryError;
use crate::threads::produce_on;
use bytes::Bytes;
use datafusion::arrow::array::{Array, ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::error::DataFusionError;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use ledger::warning::Warning;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::{metadata::KeyValue, properties::WriterProperties};
use parquet::{arrow::ArrowWriter, errors::ParquetError};
use std::{collections::HashSet, sync::Arc};

/// The key of the bound, as JSON, in a Parquet file's metadata.
const BOUND_KEY: &str = "ledgerproof.bound";
/// The same for the list of warnings, if there are any.
const WARNINGS_KEY: &str = "ledgerproof.warnings";
/// A row group is held in memory until it is full.
const ROW_GROUP_ROWS: usize = 128 << 10;
const ROW_GROUP_BYTES: usize = 64 << 20;
/// The parts of a file that may wait for its reader: one with the connection, two in the channel and one in hand.
const WAITING_PARTS: usize = 4;
/// Where the warnings come last, a CSV file's heading waits for so many rows, in case those are all.
const ROWS_BEFORE_HEADING: usize = 10_000;

impl Answer {
    pub fn csv(mut self) -> BoxStream<'static, Result<Bytes, QueryError>> {
        produce_on(&self.threads.clone(), async move |sender| {
            let ending = (&mut self.ending).await?;
            let (come_last, mut memory) = (self.warnings.come_last, self.memory.hold(0));
            let (mut batches, mut first, mut rows, mut bytes) = (self.batches.fuse(), Vec::new(), 0, 0);
            while rows <= if come_last { ROWS_BEFORE_HEADING } else { 0 }
                && let Some(batch) = batches.try_next().await?
            {
                (rows, bytes) = (rows + batch.num_rows(), bytes + batch.get_array_memory_size());
                memory.grow_to(bytes);
                first.push(Ok(batch));
            }
            let warnings = match come_last && rows > ROWS_BEFORE_HEADING {
                true => "; any warnings are beside the last row".into(),
                false => listed(self.warnings.take().await?, "; "),
            };
            let names = self.columns.fields().iter().map(|field| field.name());
            let mut out = Csv::narrowed(names, Some(ending.stamp), &(ending.in_heading() + &warnings));
            let (mut batches, mut last) = (stream::iter(first).chain(batches), None::<Vec<String>>);
            while let Some(batch) = batches.try_next().await? {
                let Some(last_row) = batch.num_rows().checked_sub(1) else { continue };
                let columns = batch.columns().iter().map(text).collect::<Result<Vec<_>, _>>()?;
                let cells = |row| columns.iter().map(move |it| if it.is_valid(row) { it.value(row) } else { "" });
                last.replace(cells(last_row).map(String::from).collect()).into_iter().for_each(|row| out.row(row));
                (0..last_row).for_each(|row| out.row(cells(row)));
                let part = out.take();
                memory.grow_to(WAITING_PARTS * part.len());
                sender.send(part).await.ok();
            }
            if let Some(row) = last {
                out.row_with(row, listed(self.warnings.take().await?, "; WARNING: ").trim_start_matches("; "));
            }
            sender.send(out.take()).await.ok();
            Ok(())
        })
    }

    /// Exact numbers, addresses and hashes are text: Parquet's readers have no decimal that holds 256 bits.
    pub fn parquet(mut self) -> BoxStream<'static, Result<Bytes, QueryError>> {
        let failed = |error: ParquetError| QueryError::from(DataFusionError::External(error.into()));
        produce_on(&self.threads.clone(), async move |sender| {
            if self.columns.fields().is_empty() {
                return Err(QueryError::Invalid("a Parquet file needs a column: select one".into()));
            }
            let schema = Arc::new(parquet_schema(&self.columns));
            let bound = KeyValue::new(BOUND_KEY.into(), serde_json::to_string(&(&mut self.ending).await?).ok());
            let properties = WriterProperties::builder()
                .set_compression(Compression::ZSTD(ZstdLevel::default()))
                .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
                .set_key_value_metadata(Some(vec![bound]));
            let mut out = ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties.build())).map_err(failed)?;
            let (mut memory, mut part_bytes) = (self.memory.hold(0), 0);
            while let Some(batch) = self.batches.try_next().await? {
                let column = |column: &ArrayRef| {
                    Ok(if is_kept(column.data_type()) { column.clone() } else { Arc::new(text(column)?) })
                };
                let columns = batch.columns().iter().map(column).collect::<Result<_, QueryError>>()?;
                out.write(&RecordBatch::try_new(schema.clone(), columns)?).map_err(failed)?;
                if out.memory_size() > ROW_GROUP_BYTES {
                    out.flush().map_err(failed)?;
                }
                part_bytes = part_bytes.max(out.inner().len());
                memory.grow_to(out.memory_size() + WAITING_PARTS * part_bytes);
                if !out.inner().is_empty() {
                    sender.send(std::mem::take(out.inner_mut()).into()).await.ok();
                }
            }
            if let warnings @ [_, ..] = &self.warnings.lines(&self.bound).await?[..] {
                out.append_key_value_metadata(KeyValue::new(WARNINGS_KEY.into(), serde_json::to_string(warnings).ok()));
            }
            sender.send(out.into_inner().map_err(failed)?.into()).await.ok();
            Ok(())
        })
    }
}

/// Briefly, with something `before` each.
fn listed(warnings: Vec<Warning>, before: &str) -> String {
    warnings.iter().map(|warning| format!("{before}{}", warning.briefly())).collect()
}

/// Whether Parquet has the type as it is.
fn is_kept(data_type: &DataType) -> bool {
    *data_type == sql::exact::WHOLE
        || matches!(
            type_name(data_type),
            "bigint" | "double precision" | "boolean" | "timestamptz" | "timestamp" | "date"
        )
}

/// Repeated names are numbered, since readers need them to differ.
fn parquet_schema(columns: &Schema) -> Schema {
    let mut taken = HashSet::new();
    let field = |field: &Arc<Field>| {
        let numbered = (2..).map(|nth| format!("{}_{nth}", field.name()));
        let name = [field.name().clone()].into_iter().chain(numbered).find(|name| taken.insert(name.clone()));
        let data_type = if is_kept(field.data_type()) { field.data_type().clone() } else { DataType::Utf8 };
        Field::new(name.unwrap_or_default(), data_type, true)
    };
    Schema::new(columns.fields().iter().map(field).collect::<Vec<_>>())
}

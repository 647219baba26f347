//! Rows as bytes: Arrow's stream format, packed, with the schema sent once and apart from the frames.

use super::{Batches, packing, rows};
use crate::{QueryError, engine::BATCH_ROWS};
use bytes::Bytes;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, RecordBatchOptions, StructArray};
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use datafusion::arrow::ipc::{MetadataVersion, reader::StreamReader};
use datafusion::arrow::{buffer::OffsetBuffer, compute::concat_batches};
use datafusion::common::Result;
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use serde::{Deserialize, Serialize};
use std::{io::Read, sync::Arc};

/// The schema of some frames.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Header(Bytes);

impl Header {
    pub fn of(schema: &Schema) -> Result<Self> {
        Ok(Self(std::mem::take(writer(schema)?.get_mut()).into()))
    }

    pub fn schema(&self) -> Result<SchemaRef> {
        Ok(StreamReader::try_new(&self.0[..], None)?.schema())
    }

    /// Each item must be some whole frames.
    pub fn batches(self, frames: BoxStream<'static, Result<Bytes, QueryError>>) -> Batches {
        let decoded = frames.map(move |frames| Ok::<_, QueryError>(stream::iter(self.decode(&frames?)?).map(Ok)));
        decoded.try_flatten().boxed()
    }

    /// The same for the frames of an exchange, which are [`rows`] if they can be.
    pub fn exchanged(self, frames: BoxStream<'static, Result<Bytes, QueryError>>) -> Batches {
        let Some(layout) = self.schema().ok().as_ref().and_then(rows::Layout::of) else { return self.batches(frames) };
        let decoded = frames.map(move |frames| Ok::<_, QueryError>(stream::iter(layout.decode(&frames?)?).map(Ok)));
        decoded.try_flatten().boxed()
    }

    /// As few batches as the rows fit in.
    fn decode(&self, frames: &[u8]) -> Result<Vec<RecordBatch>> {
        let frames = packing::unpack(frames)?;
        let reader = StreamReader::try_new(Read::chain(&self.0[..], &frames[..]), None)?;
        let (schema, mut groups, mut rows) = (reader.schema(), Vec::<Vec<RecordBatch>>::new(), 0);
        for batch in reader {
            let batch = batch?;
            rows += batch.num_rows();
            match groups.last_mut() {
                Some(group) if rows <= BATCH_ROWS => group.push(batch),
                _ => {
                    rows = batch.num_rows();
                    groups.push(vec![batch]);
                }
            }
        }
        groups.iter().map(|group| Ok(concat_batches(&schema, group)?)).collect()
    }
}

fn writer(schema: &Schema) -> Result<StreamWriter<Vec<u8>>> {
    let unpadded = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
    Ok(StreamWriter::try_new_with_options(Vec::new(), schema, unpadded)?)
}

pub(super) fn encode(batch: &RecordBatch) -> Result<Bytes> {
    let batch = map_columns(batch, batch.schema(), batch.num_rows(), compacted)?;
    let mut writer = writer(batch.schema_ref())?;
    *writer.get_mut() = Vec::with_capacity(bytes_of(&batch)? + batch.num_columns() * (64 + batch.num_rows() / 8) + 256);
    writer.write(&batch)?;
    Ok(packing::pack(writer.get_ref()).into())
}

pub(super) fn map_columns(
    batch: &RecordBatch,
    schema: SchemaRef,
    rows: usize,
    change: impl Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(change).collect::<Result<_>>()?;
    Ok(RecordBatch::try_new_with_options(schema, columns, &RecordBatchOptions::new().with_row_count(Some(rows)))?)
}

/// Without the values of other rows, which a slice of views or lists would still carry.
pub(super) fn compacted(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        DataType::Utf8View => Arc::new(values.as_string_view().gc()),
        DataType::BinaryView => Arc::new(values.as_binary_view().gc()),
        DataType::List(item) => {
            let lists = values.as_list::<i32>();
            let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            let items = compacted(&lists.values().slice(start, end - start))?;
            let offsets = OffsetBuffer::from_lengths(lists.offsets().lengths());
            Arc::new(ListArray::try_new(item.clone(), offsets, items, lists.nulls().cloned())?)
        }
        DataType::Struct(fields) => {
            let (columns, nulls) = (values.as_struct().columns().iter().map(compacted), values.nulls().cloned());
            let columns = columns.collect::<Result<_>>()?;
            Arc::new(StructArray::try_new_with_length(fields.clone(), columns, nulls, values.len())?)
        }
        _ => values.clone(),
    })
}

/// The size of a batch whose columns are [`compacted`].
pub(super) fn bytes_of(batch: &RecordBatch) -> Result<usize> {
    let bytes = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View | DataType::BinaryView => Ok(column.get_buffer_memory_size()),
        _ => Ok(column.to_data().get_slice_memory_size()?),
    };
    batch.columns().iter().map(bytes).sum()
}

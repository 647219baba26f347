//! The format of 0.1.0 and 0.2.0, which is only ever turned into today's. `docs/internals/segments.md` has it.
//!
//! Its files have one row for each block, and the Parquet library reads them. Nothing is checked here that reading the
//! new file checks.

use crate::error::bad;
use crate::events::EventsWriter;
use crate::pages::{Content, Scope};
use crate::{Damage, Record, records};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{ArrowPrimitiveType, Int32Type, Int64Type, TimestampMillisecondType};
use bytes::Bytes;
use corvid::word::{self, WORD};
use corvid::{B256, Checkpoint, Header, body};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

/// Blocks read at once.
const BATCH_ROWS: usize = 64;

/// A records or events file in today's format. Outcomes are made again from the events.
pub fn convert(file: &Bytes, content: Content, scope: Scope) -> Result<Bytes, Damage> {
    match content {
        Content::Records => {
            let mut records = Vec::new();
            each_row(file, |row| row.record().map(|record| records.push(record)))?;
            records::write(&records, scope)
        }
        Content::Events => {
            let (mut writer, mut counts, mut body) =
                (EventsWriter::new(scope.events as usize, None), Vec::new(), Vec::new());
            each_row(file, |row| {
                row.block(&mut counts, &mut body)?;
                writer.push(row.number::<Int64Type>("block")? as u64, &counts, &body)?;
                writer.close_page(false);
                Some(())
            })?;
            writer.close_page(true);
            writer.finish(scope)
        }
        Content::Outcomes | Content::EthereumRecords => Err(bad("outcomes")),
    }
}

fn each_row(file: &Bytes, mut visit: impl FnMut(Row<'_>) -> Option<()>) -> Result<(), Damage> {
    let mut read = || {
        for batch in
            ParquetRecordBatchReaderBuilder::try_new(file.clone()).ok()?.with_batch_size(BATCH_ROWS).build().ok()?
        {
            let batch = batch.ok()?;
            (0..batch.num_rows()).try_for_each(|row| visit(Row(&batch, row)))?;
        }
        Some(())
    };
    read().ok_or_else(|| bad("file in format 1"))
}

struct Row<'a>(&'a RecordBatch, usize);

impl<'a> Row<'a> {
    fn number<T: ArrowPrimitiveType>(&self, name: &str) -> Option<T::Native> {
        Some(self.0.column_by_name(name)?.as_primitive_opt::<T>()?.value(self.1))
    }

    fn hash(&self, name: &str) -> Option<B256> {
        self.0.column_by_name(name)?.as_fixed_size_binary_opt()?.value(self.1).try_into().ok()
    }

    /// The values of all rows, and the places of this one's.
    fn list(&self, name: &str) -> Option<(&'a ArrayRef, std::ops::Range<usize>)> {
        let list = self.0.column_by_name(name)?.as_list_opt::<i32>()?;
        Some((list.values(), list.offsets()[self.1] as usize..list.offsets()[self.1 + 1] as usize))
    }

    fn numbers(&self, name: &str) -> Option<impl Iterator<Item = u32> + use<'a>> {
        let (values, own) = self.list(name)?;
        Some(values.as_primitive_opt::<Int32Type>()?.values().get(own)?.iter().map(|&it| it as u32))
    }

    fn strings<const N: usize>(&self, name: &str) -> Option<std::slice::Iter<'a, [u8; N]>> {
        let (values, own) = self.list(name)?;
        let values = values.as_fixed_size_binary_opt().filter(|it| it.value_data().len() == it.len() * N)?;
        Some(values.value_data().as_chunks().0.get(own)?.iter())
    }

    fn record(&self) -> Option<Record> {
        let (height, hash) = (self.number::<Int64Type>("block")? as u64, self.hash("hash")?);
        let header = Header {
            chain_id: self.number::<Int64Type>("chain_id")? as u64,
            height,
            parent: self.hash("parent_hash")?,
            time: self.number::<TimestampMillisecondType>("time")? as u64,
            tx_count: self.number::<Int32Type>("tx_count")? as u32,
            event_count: self.number::<Int32Type>("committed_events")? as u32,
            counts_hash: self.hash("counts_hash")?,
            content_hash: self.hash("content_hash")?,
            fingerprints_hash: self.hash("fingerprints_hash")?,
        };
        let signature = self.strings::<64>("checkpoint_signature")?.next();
        let checkpoint = signature.map(|signature| Checkpoint { height, hash, signature: signature.into() });
        let (counts, stored_events) =
            (self.numbers("tx_counts")?.collect(), self.number::<Int32Type>("stored_events")? as u32);
        Some(Record { stored_events, checkpoint, ..Record::of_corvid(header, counts) }).filter(|it| it.hash == hash)
    }

    /// Replaces `counts` with the block's, up to its last emitting transaction, and `out` with its body.
    fn block(&self, counts: &mut Vec<u32>, out: &mut Vec<u8>) -> Option<()> {
        let (mut contracts, mut addresses) = (self.strings::<20>("contract")?, self.strings::<20>("address")?);
        let (mut shapes, mut forms) = (self.strings::<41>("shape")?, self.numbers("word_form")?);
        let mut bytes = self.0.column_by_name("word_bytes")?.as_binary_opt::<i32>()?.value(self.1);
        counts.clear();
        out.clear();
        for ((index, count), hash) in
            self.numbers("tx_index")?.zip(self.numbers("tx_events")?).zip(self.strings("tx_hash")?)
        {
            counts.resize(index as usize, 0);
            counts.push(count);
            body::put_transaction(out, index, count, hash);
            for event_index in 0..count {
                let shape = shapes.next()?;
                let [data_len, mask] =
                    [33, 37].map(|at| u32::from_le_bytes(std::array::from_fn(|nth| shape[at + nth])));
                body::put_event_head(out, event_index, contracts.next()?, shape[WORD], data_len);
                let end = out.len() + usize::from(shape[WORD]) * WORD + data_len as usize;
                out.extend_from_slice(&shape[..usize::from(shape[WORD]).min(1) * WORD]);
                for slot in 0..(end - out.len()).div_ceil(WORD) {
                    if slot < 32 && mask >> slot & 1 == 1 {
                        out.extend_from_slice(&corvid::Address::from(addresses.next()?).into_word().0);
                    } else {
                        let form = forms.next()? as u8;
                        out.extend_from_slice(&word::restore(form, bytes));
                        bytes = bytes.get(word::length(form)..)?;
                    }
                }
                out.truncate(end);
            }
        }
        Some(())
    }
}

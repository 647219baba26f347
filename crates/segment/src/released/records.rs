//! The records files of earlier releases.

use super::{Row, each_row};
use crate::pages::{Content, Cut, Scope, Writer, nibbles};
use crate::{Damage, Record, records};
use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int32Type, Int64Type, TimestampMillisecondType};
use bytes::Bytes;
use corvid::{Checkpoint, Header, Height, Span};

pub fn convert(file: &Bytes, scope: Scope) -> Result<Bytes, Damage> {
    let (mut pages, mut records) = (Writer::new(Content::Records, file.len(), None), Vec::new());
    each_row(file, |row| match row.first_block() {
        Some(first) => row.copy_page(first, &mut pages),
        None => row.record().map(|record| records.push(record)),
    })?;
    if records.is_empty() { pages.finish(scope) } else { records::write(&records, scope) }
}

impl Row<'_> {
    /// Format 2 has today's columns.
    fn copy_page(&self, first: Height, file: &mut Writer) -> Option<()> {
        let (times, blocks) = self.list("time")?;
        let time = *times.as_primitive_opt::<TimestampMillisecondType>()?.values().get(blocks.start)? as u64;
        let events = self.numbers("stored_events")?.try_fold(0, u32::checked_add)?;
        file.start_page(Cut {
            span: Span::new(first, first.checked_add(blocks.len() as u64)?),
            events,
            transfers: 0,
            time,
        });
        for (column, name) in records::FIELDS.into_iter().enumerate() {
            let own = self.list(name).map(|(values, own)| values.slice(own.start, own.len()));
            let values = own.unwrap_or(self.0.column_by_name(name)?.slice(self.1, 1));
            let mut bytes = Vec::new();
            match values.data_type() {
                DataType::Int32 => nibbles::put_numbers(&Vec::from_iter(self.numbers(name)?), &mut bytes),
                DataType::FixedSizeBinary(_) => bytes.extend(values.as_fixed_size_binary().iter().flatten().flatten()),
                _ => {
                    let numbers = arrow::compute::cast(&values, &DataType::Int64).ok()?;
                    bytes.extend(numbers.as_primitive::<Int64Type>().values().iter().flat_map(|it| it.to_le_bytes()));
                }
            }
            file.chunk(column, |out| out.extend(bytes));
        }
        Some(())
    }

    /// Format 1 has every field of the header.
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
}

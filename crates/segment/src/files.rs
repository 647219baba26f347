//! The three Parquet files of a segment, with one row for each block, event and outcome.

use crate::error::bad;
use crate::{Damage, Outcome, Record, Row};
use arrow::array::*;
use arrow::datatypes::{UInt32Type, UInt64Type};
use bytes::Bytes;
use corvid::body::{self, Event};
use corvid::{B256, B512, Checkpoint, Header, Height, Position, Span, VerifiedBlock};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use std::sync::Arc;

const FORMAT: (&str, &str) = ("ledgerproof.format", "0");

fn write(columns: Vec<(&str, ArrayRef)>) -> Bytes {
    let batch = RecordBatch::try_from_iter(columns).expect("the columns are equally long");
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_key_value_metadata(Some(vec![KeyValue::new(FORMAT.0.into(), FORMAT.1.to_string())]));
    let writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()));
    writer.and_then(|mut writer| writer.write(&batch).and(writer.into_inner())).expect("memory takes any write").into()
}

fn read(file: &Bytes) -> Result<Vec<RecordBatch>, Damage> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file.clone()).map_err(|_| bad("footer"))?;
    if builder.schema().metadata().get(FORMAT.0).is_none_or(|version| version != FORMAT.1) {
        return Err(bad("format version"));
    }
    builder
        .with_batch_size(8192)
        .build()
        .map_err(|_| bad("footer"))?
        .collect::<Result<_, _>>()
        .map_err(|_| bad("pages"))
}

fn u32s(values: impl Iterator<Item = u32>) -> ArrayRef {
    Arc::new(UInt32Array::from_iter_values(values))
}

fn binary(values: impl Iterator<Item = Option<impl AsRef<[u8]>>>) -> ArrayRef {
    Arc::new(values.collect::<BinaryArray>())
}

fn positions(positions: impl Iterator<Item = Position> + Clone) -> Vec<(&'static str, ArrayRef)> {
    vec![
        ("block", Arc::new(UInt64Array::from_iter_values(positions.clone().map(|at| at.block)))),
        ("tx_index", u32s(positions.clone().map(|at| at.tx_index))),
        ("event_index", u32s(positions.map(|at| at.event_index))),
    ]
}

fn read_positions(batch: &RecordBatch) -> impl Iterator<Item = Position> {
    let blocks = batch.column(0).as_primitive::<UInt64Type>();
    let [txs, events] = [1, 2].map(|nth| batch.column(nth).as_primitive::<UInt32Type>());
    (0..batch.num_rows()).map(|n| Position {
        block: blocks.value(n),
        tx_index: txs.value(n),
        event_index: events.value(n),
    })
}

pub fn write_records(records: &[Record]) -> Bytes {
    let counts = |record: &Record| record.counts.iter().flat_map(|count| count.to_le_bytes()).collect::<Vec<_>>();
    write(vec![
        ("header", binary(records.iter().map(|record| Some(record.header.to_bytes())))),
        ("counts", binary(records.iter().map(|record| Some(counts(record))))),
        ("signature", binary(records.iter().map(|record| Some(record.checkpoint?.signature)))),
        ("stored_events", u32s(records.iter().map(|record| record.stored_events))),
    ])
}

pub fn read_records(file: &Bytes) -> Result<Vec<Record>, Damage> {
    let mut records = Vec::new();
    for batch in read(file)? {
        let [headers, counts, signatures] = [0, 1, 2].map(|nth| batch.column(nth).as_binary::<i32>());
        for (nth, signature) in signatures.iter().enumerate() {
            let header = Header::from_bytes(headers.value(nth).try_into().map_err(|_| bad("header"))?);
            let hash = header.hash();
            let signature = signature.map(B512::try_from).transpose().map_err(|_| bad("signature"))?;
            records.push(Record {
                header,
                hash,
                counts: counts.value(nth).as_chunks().0.iter().map(|count| u32::from_le_bytes(*count)).collect(),
                stored_events: batch.column(3).as_primitive::<UInt32Type>().value(nth),
                checkpoint: signature.map(|signature| Checkpoint { height: header.height, hash, signature }),
            });
        }
    }
    Ok(records)
}

pub fn write_events(blocks: &[VerifiedBlock]) -> Result<Bytes, Height> {
    let mut events = Vec::new();
    for block in blocks {
        for event in block.events() {
            events.push((block.header.height, event.map_err(|_| block.header.height)?));
        }
    }
    let mut columns = positions(events.iter().map(|&(block, e)| Position {
        block,
        tx_index: e.tx_index,
        event_index: e.event_index,
    }));
    columns.push(("tx_hash", binary(events.iter().map(|(_, event)| Some(event.tx_hash)))));
    columns.push(("contract", binary(events.iter().map(|(_, event)| Some(event.contract)))));
    columns.push(("data", binary(events.iter().map(|(_, event)| Some(event.data)))));
    for (nth, name) in ["topic0", "topic1", "topic2", "topic3"].into_iter().enumerate() {
        columns.push((name, binary(events.iter().map(|(_, event)| event.topics.get(nth)))));
    }
    Ok(write(columns))
}

/// The body of each block of `span`, which must be the file's.
pub fn read_bodies(file: &Bytes, span: Span) -> Result<Vec<Vec<u8>>, Damage> {
    let mut bodies = vec![Vec::new(); span.len() as usize];
    let mut tx_at = 0;
    for batch in read(file)? {
        let [hashes, contracts, data, topics @ ..] =
            [3, 4, 5, 6, 7, 8, 9].map(|nth| batch.column(nth).as_binary::<i32>());
        for (nth, at) in read_positions(&batch).enumerate() {
            let body = bodies.get_mut(at.block.wrapping_sub(span.start) as usize).ok_or_else(|| bad("block"))?;
            if at.event_index == 0 {
                tx_at = body.len();
                body::put_transaction(body, at.tx_index, 0, B256::from_slice(hashes.value(nth)).as_ref());
            }
            let count = body.get_mut(tx_at + 4..tx_at + 8).ok_or_else(|| bad("position"))?;
            count.copy_from_slice(&(at.event_index + 1).to_le_bytes());
            let mut words = [[0; 32]; 4];
            let count = topics.iter().take_while(|topic| topic.is_valid(nth)).count();
            (0..count).for_each(|slot| words[slot].copy_from_slice(topics[slot].value(nth)));
            let contract = contracts.value(nth).try_into().map_err(|_| bad("contract"))?;
            body::put_event(body, at.event_index, contract, &words[..count], data.value(nth));
        }
    }
    Ok(bodies)
}

pub fn events(body: &[u8]) -> Result<Vec<Event<'_>>, Damage> {
    body::events(body).collect::<Result<_, _>>().map_err(|_| bad("events"))
}

pub fn write_outcomes(rows: &[Row]) -> Bytes {
    let mut columns = positions(rows.iter().map(|row| row.position));
    columns.push(("outcome", u32s(rows.iter().map(|row| row.outcome.code()))));
    write(columns)
}

pub fn read_outcomes(file: &Bytes) -> Result<Vec<Row>, Damage> {
    let mut rows = Vec::new();
    for batch in read(file)? {
        for (position, &code) in read_positions(&batch).zip(batch.column(3).as_primitive::<UInt32Type>().values()) {
            rows.push(Row { position, outcome: Outcome::from_code(code).ok_or_else(|| bad("outcome"))? });
        }
    }
    Ok(rows)
}

//! Builds Arrow batches from events and records.

use crate::decode::text;
use crate::decode::types::{Scalar, Type, WORD, size_at};
use crate::error::bad;
use crate::read::Wanted;
use crate::table::{Fact, Rows, Source};
use crate::{Column, Damage, Kind, Outcome, Record, Scan};
use arrow::array::*;
use arrow::buffer::NullBuffer;
use corvid::{B256, Height, body::Event};
use std::sync::Arc;

/// An event with what the tables need to know beside it.
#[derive(Clone, Copy)]
pub struct EventRow<'a> {
    pub block: Height,
    pub event: &'a Event<'a>,
    pub outcome: Outcome,
}

/// A block, or one of its transactions.
type RecordRow<'a> = (&'a Record, usize);

/// The scan's columns of those of `rows` that pass `filters`. All of them must belong to its table.
pub fn of_events(scan: &Scan, filters: &[Wanted], mut rows: Vec<EventRow<'_>>) -> Result<RecordBatch, Damage> {
    for filter in filters {
        rows.retain(|row| passes(filter, |source| value(source, row)));
    }
    batch(scan, rows.len(), |column| event_column(column, &rows))
}

pub fn of_records(scan: &Scan, filters: &[Wanted], records: &[Record]) -> Result<RecordBatch, Damage> {
    let count = |record: &Record| if scan.table.rows == Rows::Blocks { 1 } else { record.counts.len() };
    let mut rows: Vec<RecordRow<'_>> =
        records.iter().flat_map(|record| (0..count(record)).map(move |tx| (record, tx))).collect();
    for filter in filters {
        rows.retain(|(record, _)| passes(filter, |source| record_hash(source, record)));
    }
    batch(scan, rows.len(), |column| record_column(column, &rows))
}

/// A batch with no columns.
pub fn of_count(scan: &Scan, rows: usize) -> Result<RecordBatch, Damage> {
    batch(scan, rows, |_| None)
}

fn batch(scan: &Scan, rows: usize, build: impl Fn(&Column) -> Option<ArrayRef>) -> Result<RecordBatch, Damage> {
    let built = scan.projection.iter().map(|&nth| build(&scan.table.columns[nth])).collect::<Option<_>>();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    let batch = built.zip(scan.table.schema.project(&scan.projection).ok());
    batch
        .and_then(|(columns, schema)| RecordBatch::try_new_with_options(schema.into(), columns, &options).ok())
        .ok_or_else(|| bad(&format!("rows of {}", scan.table.name)))
}

fn passes<'a>(filter: &Wanted, value: impl Fn(&Source) -> Option<&'a [u8]>) -> bool {
    filter.sources.iter().filter_map(value).any(|value| filter.values.contains(&B256::left_padding_from(value).0))
}

/// A column's bytes in one event: a scalar's whole word, or a dynamic value's encoding and all that follows it.
#[inline]
fn value<'a>(source: &Source, row: &EventRow<'a>) -> Option<&'a [u8]> {
    let event = row.event;
    match source {
        Source::TxHash => Some(event.tx_hash),
        Source::Contract => Some(event.contract),
        Source::Topic(nth, _) => event.topics.get(*nth).map(|topic| &topic[..]),
        Source::Data => Some(event.data),
        Source::Field { hops, at, kind } => {
            let base = hops.iter().try_fold(event.data, |data, &hop| data.get(size_at(data, hop).ok()?..))?;
            if matches!(kind, Type::Scalar(_)) { base.get(*at..at + WORD) } else { base.get(*at..) }
        }
        Source::Reason => row.outcome.reason().map(str::as_bytes),
        Source::Block | Source::TxIndex | Source::EventIndex | Source::Record(_) => None,
    }
}

fn event_column(column: &Column, rows: &[EventRow<'_>]) -> Option<ArrayRef> {
    let values = rows.iter().map(|row| value(&column.source, row));
    let low_bytes = |word: Option<&[u8]>| Some(i64::from_be_bytes(*word?.last_chunk()?));
    let scalar_bytes = |scalar: Scalar| binary(values.clone().map(move |word| word?.get(scalar.bytes())));
    match (&column.source, column.kind) {
        (Source::Block, _) => integers(rows.iter().map(|row| i64::try_from(row.block).ok())),
        (Source::TxIndex, _) => integers(rows.iter().map(|row| Some(row.event.tx_index.into()))),
        (Source::EventIndex, _) => integers(rows.iter().map(|row| Some(row.event.event_index.into()))),
        (_, Kind::Int64 | Kind::Time) => integers(values.map(low_bytes)),
        (_, Kind::Bool) => {
            let flags: Option<Vec<bool>> = values.map(|word| Some(low_bytes(word)? == 1)).collect();
            Some(Arc::new(BooleanArray::from(flags?)))
        }
        (_, Kind::Address) => fixed_column::<20>(&column.source, rows),
        (_, Kind::Hash | Kind::Uint(_) | Kind::Int(_)) => fixed_column::<WORD>(&column.source, rows),
        (Source::Topic(_, scalar) | Source::Field { kind: Type::Scalar(scalar), .. }, _) => scalar_bytes(*scalar),
        (Source::Field { .. }, Kind::Bytes) => binary(values.map(|data| text::content(data?))),
        (_, Kind::Bytes) => binary(values),
        (Source::Field { kind: Type::String, .. }, _) => {
            texts(values, |data, out| text::content(data).map(|bytes| text::escape(bytes, out)))
        }
        (Source::Field { kind, .. }, _) => texts(values, |data, out| text::json(kind, data, out)),
        (_, Kind::Text) => texts(values, |reason, out| str::from_utf8(reason).ok().map(|reason| out.push_str(reason))),
    }
}

/// The commonest sources get loops of their own, without the dispatch in [`value`].
fn fixed_column<const N: usize>(source: &Source, rows: &[EventRow<'_>]) -> Option<ArrayRef> {
    let events = rows.iter().map(|row| row.event);
    match source {
        Source::TxHash => fixed::<N>(events.map(|event| Some(&event.tx_hash[..]))),
        Source::Contract => fixed::<N>(events.map(|event| Some(&event.contract[..]))),
        &Source::Topic(nth, _) => fixed::<N>(events.map(move |event| Some(&event.topics.get(nth)?[..]))),
        Source::Field { hops, at, .. } if hops.is_empty() => {
            fixed::<N>(events.map(|event| event.data.get(*at..at + WORD)))
        }
        _ => fixed::<N>(rows.iter().map(|row| value(source, row))),
    }
}

fn record_hash<'a>(source: &Source, record: &'a Record) -> Option<&'a [u8]> {
    let hash = match source {
        Source::Record(Fact::Hash) => &record.hash,
        Source::Record(Fact::ParentHash) => &record.header.parent,
        Source::Record(Fact::CountsHash) => &record.header.counts_hash,
        Source::Record(Fact::ContentHash) => &record.header.content_hash,
        Source::Record(Fact::FingerprintsHash) => &record.header.fingerprints_hash,
        _ => return None,
    };
    Some(hash.as_slice())
}

fn record_column(column: &Column, rows: &[RecordRow<'_>]) -> Option<ArrayRef> {
    let numbers = |number: fn(&Record, usize) -> u64| {
        integers(rows.iter().map(|&(record, tx)| i64::try_from(number(record, tx)).ok()))
    };
    match &column.source {
        Source::Block => numbers(|record, _| record.header.height),
        Source::TxIndex => numbers(|_, tx| tx as u64),
        Source::Record(Fact::TxEvents) => numbers(|record, tx| record.counts[tx].into()),
        Source::Record(Fact::TxCount) => numbers(|record, _| record.header.tx_count.into()),
        Source::Record(Fact::CommittedEvents) => numbers(|record, _| record.header.event_count.into()),
        Source::Record(Fact::StoredEvents) => numbers(|record, _| record.stored_events.into()),
        Source::Record(Fact::Time) => {
            arrow::compute::cast(&numbers(|record, _| record.header.time)?, &Kind::Time.data_type()).ok()
        }
        Source::Record(Fact::Signature) => {
            binary(rows.iter().map(|(record, _)| Some(record.checkpoint.as_ref()?.signature.as_slice())))
        }
        source => fixed::<WORD>(rows.iter().map(|(record, _)| record_hash(source, record))),
    }
}

fn integers(values: impl ExactSizeIterator<Item = Option<i64>>) -> Option<ArrayRef> {
    let mut numbers = Vec::with_capacity(values.len());
    for value in values {
        numbers.push(value?);
    }
    Some(Arc::new(Int64Array::from(numbers)))
}

/// The last `N` bytes of each value. A NULL in a column that allows none is refused when the batch is made.
fn fixed<'a, const N: usize>(values: impl ExactSizeIterator<Item = Option<&'a [u8]>> + Clone) -> Option<ArrayRef> {
    let mut has_nulls = false;
    let cell = |value: Option<&'a [u8]>| {
        has_nulls |= value.is_none();
        *value.and_then(<[u8]>::last_chunk).unwrap_or(&[0; N])
    };
    let cells: Vec<[u8; N]> = values.clone().map(cell).collect();
    let nulls = has_nulls.then(|| values.map(|value| value.is_some()).collect::<NullBuffer>());
    Some(Arc::new(FixedSizeBinaryArray::try_new(N as i32, cells.into_flattened().into(), nulls).ok()?))
}

/// A NULL in a column that allows none is refused when the batch is made.
fn binary<'a>(values: impl ExactSizeIterator<Item = Option<&'a [u8]>> + Clone) -> Option<ArrayRef> {
    let bytes: usize = values.clone().flatten().map(<[u8]>::len).sum();
    let mut builder = BinaryBuilder::with_capacity(values.len(), i32::try_from(bytes).ok()? as usize);
    builder.extend(values);
    Some(Arc::new(builder.finish()))
}

fn texts<'a>(
    values: impl Iterator<Item = Option<&'a [u8]>>,
    write: impl Fn(&[u8], &mut String) -> Option<()>,
) -> Option<ArrayRef> {
    let (mut builder, mut text) = (StringBuilder::new(), String::new());
    for value in values {
        text.clear();
        write(value?, &mut text)?;
        i32::try_from(builder.values_slice().len() + text.len()).ok()?;
        builder.append_value(&text);
    }
    Some(Arc::new(builder.finish()))
}

//! Builds Arrow batches from events and records.

use crate::decode::text;
use crate::decode::types::{Type, WORD, Word, size_at};
use crate::error::bad;
use crate::events::{Cells, Part, Unpacked};
use crate::read::{Picked, Wanted};
use crate::table::{Fact, Rows, Source};
use crate::{Column, Damage, Kind, Record, Scan, whole};
use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::SchemaRef;
use corvid::{Position, body::Event};
use std::{borrow::Cow, sync::Arc};

/// A block, or one of its transactions.
type RecordRow<'a> = (&'a Record, usize);

/// The scan's columns of `rows`, which must belong to its table.
pub fn of_events(scan: &Scan, schema: &SchemaRef, rows: Picked<'_>) -> Result<RecordBatch, Damage> {
    batch(scan, schema, rows.numbers.len(), |column| event_column(column, rows))
}

/// The numbers of those of `rows` that pass `filters`.
pub fn passing<'a>(filters: &[Wanted], rows: Picked<'a>) -> Result<Cow<'a, [u32]>, Damage> {
    let mut numbers = Cow::from(rows.numbers);
    for filter in filters {
        let mut passes = vec![false; numbers.len()];
        for source in &filter.sources {
            let Cells { values, absent } =
                cells::<WORD>(source, Picked { numbers: &numbers, ..rows }).ok_or_else(|| bad("events"))?;
            for ((row, passes), value) in (0..).zip(&mut passes).zip(&values) {
                *passes |= filter.values.contains(value) && absent.binary_search(&row).is_err();
            }
        }
        numbers = numbers.iter().zip(passes).filter_map(|(&number, it)| it.then_some(number)).collect();
    }
    Ok(numbers)
}

pub fn of_records(scan: &Scan, filters: &[Wanted], records: &[Record]) -> Result<RecordBatch, Damage> {
    let count = |record: &Record| if scan.table.rows == Rows::Blocks { 1 } else { record.counts.len() };
    let mut rows: Vec<RecordRow<'_>> =
        records.iter().flat_map(|record| (0..count(record)).map(move |tx| (record, tx))).collect();
    for filter in filters {
        let hashes = |record| filter.sources.iter().filter_map(move |source| record_hash(source, record));
        rows.retain(|(record, _)| hashes(record).any(|hash| filter.values.contains(hash)));
    }
    batch(scan, &schema(scan), rows.len(), |column| record_column(column, &rows))
}

/// The scan must be valid.
pub fn schema(scan: &Scan) -> SchemaRef {
    Arc::new(scan.table.schema.project(&scan.projection).expect("the scan is valid"))
}

fn batch(
    scan: &Scan,
    schema: &SchemaRef,
    rows: usize,
    build: impl Fn(&Column) -> Option<ArrayRef>,
) -> Result<RecordBatch, Damage> {
    let built: Option<_> = scan.projection.iter().map(|&nth| build(&scan.table.columns[nth])).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    built
        .and_then(|columns| RecordBatch::try_new_with_options(schema.clone(), columns, &options).ok())
        .ok_or_else(|| bad(&format!("rows of {}", scan.table.name)))
}

/// A column of a type that has one size.
fn cells<const N: usize>(source: &Source, rows: Picked<'_>) -> Option<Cells<N>> {
    if let Some(part) = part(source) {
        return rows.page.cells(part, rows.numbers);
    }
    let cell = |event| encoding(source, event)?.get(..WORD)?.last_chunk().copied();
    let mut room = Unpacked::default();
    let events = rows.page.events(rows.numbers, &mut room).ok()?;
    Some(Cells { values: events.iter().map(cell).collect::<Option<_>>()?, absent: Vec::new() })
}

/// All but the members of dynamic tuples are at one place in every event.
fn part(source: &Source) -> Option<Part> {
    match source {
        Source::TxHash => Some(Part::TxHash),
        Source::Contract => Some(Part::Contract),
        Source::Topic(nth, _) => Some(Part::Topic(*nth)),
        Source::Field { hops, at, .. } if hops.is_empty() => Some(Part::Data(at / WORD)),
        _ => None,
    }
}

fn wholes(source: &Source, is_signed: bool, rows: Picked<'_>) -> Option<ArrayRef> {
    let (mut bytes, mut ends) = (Vec::with_capacity(12 * rows.numbers.len() + WORD), vec![0; rows.numbers.len() + 1]);
    match part(source) {
        Some(part) => rows.page.wholes(part, is_signed, rows.numbers, &mut bytes, &mut ends[1..])?,
        None => {
            for (word, end) in cells(source, rows)?.values.iter().zip(&mut ends[1..]) {
                whole::write_word(word, is_signed, &mut bytes);
                *end = bytes.len() as i64;
            }
        }
    }
    Some(Arc::new(LargeBinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), None)))
}

/// An event's data, from where a value's encoding starts.
fn encoding<'a>(source: &Source, event: &Event<'a>) -> Option<&'a [u8]> {
    let Source::Field { hops, at, .. } = source else { return Some(event.data) };
    hops.iter().try_fold(event.data, |data, &hop| data.get(size_at(data, hop).ok()?..))?.get(*at..)
}

fn event_column(column: &Column, rows: Picked<'_>) -> Option<ArrayRef> {
    let positions = rows.numbers.iter().map(|&number| rows.page.position(number));
    let of_position = |part: fn(Position) -> u64| integers(positions.map(|it| i64::try_from(part(it)).ok()));
    let words =
        || cells::<WORD>(&column.source, rows).filter(|cells| cells.absent.is_empty()).map(|cells| cells.values);
    let low_bytes = |word: &Word| word.last_chunk().copied().map(i64::from_be_bytes);
    match (&column.source, column.kind) {
        (Source::Block, _) => {
            i64::try_from(rows.page.cut.span.end).ok()?;
            let mut blocks = Vec::with_capacity(rows.numbers.len());
            rows.page.block_runs(rows.numbers).for_each(|(block, end)| blocks.resize(end, block as i64));
            Some(Arc::new(Int64Array::from(blocks)))
        }
        (Source::TxIndex, _) => of_position(|position| position.tx_index.into()),
        (Source::EventIndex, _) => of_position(|position| position.event_index.into()),
        (Source::Reason, _) => Some(Arc::new(
            rows.numbers
                .iter()
                .map(|&number| rows.outcomes[number as usize].outcome()?.reason())
                .collect::<StringArray>(),
        )),
        (_, Kind::Int64 | Kind::Time) => integers(words()?.iter().map(low_bytes)),
        (_, Kind::Bool) => {
            Some(Arc::new(words()?.iter().map(|word| low_bytes(word) == Some(1)).collect::<BooleanArray>()))
        }
        (source, Kind::Address) => fixed::<20>(cells(source, rows)?),
        (source, Kind::Hash) => fixed::<WORD>(cells(source, rows)?),
        (source, Kind::Uint(_)) => wholes(source, false, rows),
        (source, Kind::Int(_)) => wholes(source, true, rows),
        (Source::Topic(_, scalar) | Source::Field { kind: Type::Scalar(scalar), .. }, _) => {
            binary(words()?.iter().map(|word| word.get(scalar.bytes())))
        }
        (source, _) => dynamic_column(source, rows),
    }
}

/// A column whose values differ in size, for which the events are put together.
fn dynamic_column(source: &Source, rows: Picked<'_>) -> Option<ArrayRef> {
    let mut room = Unpacked::default();
    let events = rows.page.events(rows.numbers, &mut room).ok()?;
    let values = events.iter().map(|event| encoding(source, event));
    match source {
        Source::Field { kind: Type::Bytes, .. } => binary(values.map(|data| text::content(data?))),
        Source::Field { kind: Type::String, .. } => {
            texts(values, |data, out| text::content(data).map(|bytes| text::escape(bytes, out)))
        }
        Source::Field { kind, .. } => texts(values, |data, out| text::json(kind, data, out)),
        _ => binary(values),
    }
}

fn record_hash<'a>(source: &Source, record: &'a Record) -> Option<&'a Word> {
    let hash = match source {
        Source::Record(Fact::Hash) => &record.hash,
        Source::Record(Fact::ParentHash) => &record.header.parent,
        Source::Record(Fact::CountsHash) => &record.header.corvid()?.counts_hash,
        Source::Record(Fact::ContentHash) => record.header.commitment(),
        Source::Record(Fact::FingerprintsHash) => &record.header.corvid()?.fingerprints_hash,
        _ => return None,
    };
    Some(&hash.0)
}

fn record_column(column: &Column, rows: &[RecordRow<'_>]) -> Option<ArrayRef> {
    let numbers = |number: fn(&Record, usize) -> u64| {
        integers(rows.iter().map(|&(record, tx)| i64::try_from(number(record, tx)).ok()))
    };
    match &column.source {
        Source::Block => numbers(|record, _| record.header.height),
        Source::TxIndex => numbers(|_, tx| tx as u64),
        Source::Record(Fact::TxEvents) => numbers(|record, tx| record.counts[tx].into()),
        Source::Record(Fact::TxCount) => numbers(|record, _| record.counts.len() as u64),
        Source::Record(Fact::CommittedEvents) => numbers(|record, _| record.event_count().into()),
        Source::Record(Fact::StoredEvents) => numbers(|record, _| record.stored_events.into()),
        Source::Record(Fact::Time) => {
            arrow::compute::cast(&numbers(|record, _| record.header.time)?, &Kind::Time.data_type()).ok()
        }
        Source::Record(Fact::Signature) => {
            binary(rows.iter().map(|(record, _)| Some(record.checkpoint.as_ref()?.signature.as_slice())))
        }
        source => {
            let hashes = rows.iter().map(|(record, _)| record_hash(source, record).copied());
            let absent = (0..).zip(hashes.clone()).filter_map(|(row, hash)| hash.is_none().then_some(row)).collect();
            fixed(Cells { values: hashes.map(Option::unwrap_or_default).collect(), absent })
        }
    }
}

fn integers(values: impl ExactSizeIterator<Item = Option<i64>>) -> Option<ArrayRef> {
    let mut numbers = Vec::with_capacity(values.len());
    for value in values {
        numbers.push(value?);
    }
    Some(Arc::new(Int64Array::from(numbers)))
}

/// A NULL in a column that allows none is refused when the batch is made.
fn fixed<const N: usize>(Cells { values, absent }: Cells<N>) -> Option<ArrayRef> {
    let nulls = (!absent.is_empty()).then(|| {
        let mut present = BooleanBufferBuilder::new(values.len());
        present.append_n(values.len(), true);
        absent.iter().for_each(|&row| present.set_bit(row as usize, false));
        NullBuffer::new(present.finish())
    });
    Some(Arc::new(FixedSizeBinaryArray::try_new(N as i32, values.into_flattened().into(), nulls).ok()?))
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

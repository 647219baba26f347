//! Rows of plain values as bytes, one row after another. A frame of them needs no header, so even a few can have one to
//! themselves, and frames are joined by a copy.
//!
//! A value is its length in one byte, and then its bytes. A number of fixed width is little-endian, without its last zeros.

use crate::engine::BATCH_ROWS;
use datafusion::arrow::array::{ArrayData, ArrayRef, RecordBatch, make_array};
use datafusion::arrow::buffer::{Buffer, NullBuffer};
use datafusion::arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};

/// In place of a length: there is no value; the length follows in four bytes.
const NULL: u8 = 255;
const LONG: u8 = 254;
/// Values of up to this size are copied in one step of just this size. So each buffer has as much to spare.
const STEP: usize = 32;

/// Starts `to` with the first `len` of `from`, and perhaps more. Lengths vary at random, so for most no branch asks which it is.
#[inline(always)]
fn copy(from: &[u8], len: usize, to: &mut [u8]) {
    match (from.first_chunk::<STEP>(), to.first_chunk_mut()) {
        (Some(from), Some(to)) if len <= STEP => *to = *from,
        _ => copy_exactly(&from[..len], to),
    }
}

#[cold]
fn copy_exactly(from: &[u8], to: &mut [u8]) {
    to[..from.len()].copy_from_slice(from);
}

#[derive(Clone, Copy)]
enum Width {
    /// Of eight bytes.
    Word,
    Fixed(usize),
    /// An exact number's.
    Varying,
}

pub(super) struct Layout {
    schema: SchemaRef,
    widths: Vec<Width>,
}

impl Layout {
    /// `None` if there is no column, or one of text, lists or truth values.
    pub fn of(schema: &SchemaRef) -> Option<Self> {
        let width = |data_type: &DataType| match *data_type {
            DataType::LargeBinary => Some(Width::Varying),
            DataType::FixedSizeBinary(bytes @ 1..=32) => Some(Width::Fixed(bytes as usize)),
            _ => data_type.primitive_width().map(|bytes| if bytes == 8 { Width::Word } else { Width::Fixed(bytes) }),
        };
        let widths: Vec<_> = schema.fields().iter().map(|field| width(field.data_type())).collect::<Option<_>>()?;
        (!widths.is_empty()).then(|| Self { schema: schema.clone(), widths })
    }

    /// The most by which a row is larger in a batch.
    pub fn growth(&self) -> usize {
        self.widths.iter().map(|width| if let Width::Fixed(_) = width { 0 } else { 7 }).sum()
    }

    /// The rows in this `order`, which has each once, and where each of them ends.
    pub fn encode(&self, batch: &RecordBatch, order: &[u32]) -> (Vec<u8>, Vec<usize>) {
        let columns = Vec::from_iter(batch.columns().iter().map(|column| column.to_data()));
        let sources = Vec::from_iter(columns.iter().zip(&self.widths).map(|(data, &width)| Source::new(data, width)));
        let most: usize = sources.iter().map(|source| source.most_bytes(order.len())).sum();
        let (mut bytes, mut ends, mut end) = (vec![0; most + STEP], vec![0; order.len()], 0usize);
        for (&row, own_end) in order.iter().zip(&mut ends) {
            end = sources.iter().fold(end, |at, source| at.wrapping_add(source.write(row as usize, &mut bytes[at..])));
            *own_end = end;
        }
        bytes.truncate(end);
        (bytes, ends)
    }

    /// Finds where the values of some rows are, and then copies each column's in a loop of its own.
    pub fn decode(&self, mut bytes: &[u8]) -> Result<Vec<RecordBatch>> {
        let (columns, mut batches) = (self.widths.len(), Vec::new());
        let mut room = vec![Value::default(); columns * BATCH_ROWS.min(bytes.len().div_ceil(columns))];
        while !bytes.is_empty() {
            let (values, end) = locate(bytes, &mut room)
                .filter(|(values, _)| values.len().is_multiple_of(columns))
                .ok_or_else(|| internal_datafusion_err!("a row is cut short"))?;
            let column = |(nth, field): (usize, &FieldRef)| {
                read(bytes, values.chunks_exact(columns).map(move |row| row[nth]), self.widths[nth], field.data_type())
            };
            let arrays = self.schema.fields().iter().enumerate().map(column).collect::<Result<_>>()?;
            batches.push(RecordBatch::try_new(self.schema.clone(), arrays)?);
            bytes = &bytes[end..];
        }
        Ok(batches)
    }
}

/// A column that is being written.
struct Source<'a> {
    width: Width,
    values: &'a [u8],
    offsets: &'a [i64],
    nulls: Option<&'a NullBuffer>,
}

impl<'a> Source<'a> {
    fn new(data: &'a ArrayData, width: Width) -> Self {
        let (values, offsets) = match width {
            Width::Word => (&data.buffers()[0][8 * data.offset()..], &[][..]),
            Width::Fixed(bytes) => (&data.buffers()[0][bytes * data.offset()..], &[][..]),
            Width::Varying => (&data.buffers()[1][..], data.buffer(0)),
        };
        Self { width, values, offsets, nulls: data.nulls() }
    }

    fn most_bytes(&self, rows: usize) -> usize {
        match self.width {
            Width::Word => 9 * rows,
            Width::Fixed(bytes) => (1 + bytes) * rows,
            Width::Varying => {
                let bytes = (self.offsets[rows] - self.offsets[0]) as usize;
                rows + bytes + 4 * (bytes / usize::from(LONG))
            }
        }
    }

    /// Starts `out` with a row's value, and gives the bytes that it takes.
    #[inline(always)]
    fn write(&self, row: usize, out: &mut [u8]) -> usize {
        let (start, len) = match self.width {
            _ if self.nulls.is_some_and(|nulls| nulls.is_null(row)) => {
                out[0] = NULL;
                return 1;
            }
            Width::Word => {
                let zeros = u64::from_le_bytes(self.values.as_chunks().0[row]).leading_zeros() / 8;
                (row.wrapping_mul(8), 8 - zeros as usize)
            }
            Width::Fixed(bytes) => (row.wrapping_mul(bytes), bytes),
            Width::Varying => {
                (self.offsets[row] as usize, self.offsets[row + 1].wrapping_sub(self.offsets[row]) as usize)
            }
        };
        if len >= LONG.into() {
            copy_exactly(&[&[LONG], &(len as u32).to_le_bytes()[..], &self.values[start..][..len]].concat(), out);
            return 5 + len;
        }
        out[0] = len as u8;
        copy(&self.values[start..], len, &mut out[1..]);
        1 + len
    }
}

/// Where a value's bytes are. Only a NULL's start at zero.
#[derive(Clone, Copy, Default)]
struct Value {
    start: u32,
    len: u32,
}

/// The first values of `bytes`, as many as there is room for, and where the last ends.
fn locate<'a>(bytes: &[u8], room: &'a mut [Value]) -> Option<(&'a [Value], usize)> {
    let (mut at, mut found) = (0usize, 0);
    while let (Some(&first), Some(value)) = (bytes.get(at), room.get_mut(found)) {
        (*value, at) = match first {
            ..LONG => (Value { start: (at + 1) as u32, len: first.into() }, at + 1 + usize::from(first)),
            LONG => {
                let len = u32::from_le_bytes(*bytes[at + 1..].first_chunk()?);
                (Value { start: (at + 5) as u32, len }, at + 5 + len as usize)
            }
            NULL => (Value::default(), at + 1),
        };
        found += 1;
    }
    (at <= bytes.len().min(u32::MAX as usize)).then(|| (&room[..found], at))
}

fn read(
    bytes: &[u8],
    values: impl ExactSizeIterator<Item = Value> + Clone,
    width: Width,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let (rows, from) = (values.len(), |value: Value| &bytes[value.start as usize..]);
    let buffers = match width {
        Width::Word => {
            let word = |value: Value| match from(value).first_chunk() {
                Some(&word) => u64::from_le_bytes(word) & !u64::MAX.unbounded_shl(value.len.wrapping_mul(8)),
                None => {
                    from(value)[..value.len as usize].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
                }
            };
            vec![Buffer::from_vec(Vec::from_iter(values.clone().map(word)))]
        }
        Width::Fixed(width) => {
            let mut all = vec![0; width * rows + STEP];
            for (row, value) in values.clone().enumerate() {
                copy(from(value), value.len as usize, &mut all[row.wrapping_mul(width)..]);
            }
            all.truncate(width * rows);
            vec![Buffer::from_vec(all)]
        }
        Width::Varying => {
            let (mut offsets, mut end) = (vec![0; rows + 1], 0i64);
            for (offset, value) in offsets[1..].iter_mut().zip(values.clone()) {
                end = end.wrapping_add(value.len.into());
                *offset = end;
            }
            let mut all = vec![0; end as usize + STEP];
            for (&offset, value) in offsets.iter().zip(values.clone()) {
                copy(from(value), value.len as usize, &mut all[offset as usize..]);
            }
            all.truncate(end as usize);
            vec![Buffer::from_vec(offsets), Buffer::from_vec(all)]
        }
    };
    let present = values.map(|value| value.start > 0);
    let nulls = present.clone().any(|it| !it).then(|| NullBuffer::from_iter(present));
    let data = ArrayData::builder(data_type.clone()).len(rows).buffers(buffers).nulls(nulls);
    Ok(make_array(data.align_buffers(true).build()?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use datafusion::arrow::array::{Date32Array, Decimal128Array, FixedSizeBinaryArray, Int64Array, LargeBinaryArray};
    use datafusion::arrow::{array::UInt32Array, compute::concat_batches, compute::take_record_batch};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::sync::Arc;

    #[test]
    fn values_of_every_width_come_back_from_any_slice_and_a_cut_row_is_refused() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut column = || {
            let value = |_| Some(rng.random::<i64>() >> rng.random_range(0..64)).filter(|_| rng.random_bool(0.9));
            Vec::from_iter((0..BATCH_ROWS + 500).map(value)).into_iter()
        };
        let bytes = |seed: i64, len: usize| Vec::from_iter(seed.to_le_bytes().into_iter().cycle().take(len));
        let addresses = column().map(|it| Some(bytes(it?, 20)));
        let all = RecordBatch::try_from_iter([
            (
                "address",
                Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(addresses, 20).unwrap()) as ArrayRef,
            ),
            ("day", Arc::new(Date32Array::from_iter(column().map(|it| Some(it? as i32))))),
            ("whole", Arc::new(Decimal128Array::from_iter(column().map(|it| Some(i128::from(it?) << 40))))),
            ("number", Arc::new(LargeBinaryArray::from_iter(column().map(|it| Some(bytes(it?, it? as usize % 300)))))),
            ("word", Arc::new(Int64Array::from_iter(column()))),
        ])
        .unwrap();
        let layout = Layout::of(&all.schema()).unwrap();
        for batch in (0..50).map(|start| all.slice(start, 1 + start % 4)).chain([all.clone()]) {
            let order = UInt32Array::from_iter_values((0..batch.num_rows() as u32).rev());
            let (rows, batch) = (&layout.encode(&batch, order.values()).0, take_record_batch(&batch, &order).unwrap());
            assert_eq!(concat_batches(&all.schema(), &layout.decode(rows).unwrap()).unwrap(), batch);
            assert!(layout.decode(&rows[..rows.len() - 1]).is_err());
        }
    }
}

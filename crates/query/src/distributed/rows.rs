//! Rows of plain values as bytes, one row after another. To sort such a row into its bucket is one short copy, and a frame
//! of them needs no header, so even a few can have one to themselves.
//!
//! A value is its length in one byte, and then its bytes. A number of fixed width is little-endian, without its last zeros.

use crate::engine::BATCH_ROWS;
use datafusion::arrow::array::{ArrayData, ArrayRef, BooleanBufferBuilder, RecordBatch, make_array};
use datafusion::arrow::buffer::{Buffer, NullBuffer};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};

/// In place of a length: there is no value; the length follows in four bytes.
const NULL: u8 = 255;
const LONG: u8 = 254;
/// Values and rows of up to this size are copied in one step of just this size. So each buffer has as much to spare.
pub(super) const STEP: usize = 64;

/// Appends the first `len` of `bytes`. Lengths vary at random, so for most no branch asks which it is.
#[inline(always)]
pub(super) fn append<const N: usize>(bytes: &[u8], len: usize, out: &mut Vec<u8>) {
    match bytes.first_chunk::<N>() {
        Some(step) if len <= N => {
            let end = out.len().wrapping_add(len);
            out.extend_from_slice(step);
            out.truncate(end);
        }
        _ => out.extend_from_slice(&bytes[..len]),
    }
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

    /// The rows with [`STEP`] bytes after them, and the length of each.
    pub fn encode(&self, batch: &RecordBatch) -> (Vec<u8>, Vec<u32>) {
        let columns = Vec::from_iter(batch.columns().iter().map(|column| column.to_data()));
        let sources = Vec::from_iter(columns.iter().zip(&self.widths).map(|(data, &width)| Source::new(data, width)));
        let most: usize = columns.iter().map(|data| data.get_slice_memory_size().unwrap_or(0) + data.len()).sum();
        let (mut bytes, mut lengths) = (Vec::with_capacity(most + STEP), vec![0; batch.num_rows()]);
        for (row, length) in lengths.iter_mut().enumerate() {
            let start = bytes.len();
            sources.iter().for_each(|source| source.write(row, &mut bytes));
            *length = bytes.len().wrapping_sub(start) as u32;
        }
        bytes.extend([0; STEP]);
        (bytes, lengths)
    }

    pub fn decode(&self, mut bytes: &[u8]) -> Result<Vec<RecordBatch>> {
        let mut batches = Vec::new();
        while !bytes.is_empty() {
            let least: usize =
                self.widths.iter().map(|it| if let Width::Fixed(bytes) = it { 1 + bytes } else { 2 }).sum();
            let expected = BATCH_ROWS.min(bytes.len() / least);
            let (mut sinks, mut rows) =
                (Vec::from_iter(self.widths.iter().map(|&width| Sink::new(width, expected))), 0);
            while !bytes.is_empty() && rows < BATCH_ROWS {
                let read = sinks.iter_mut().try_for_each(|sink| sink.read(rows, &mut bytes));
                read.ok_or_else(|| internal_datafusion_err!("a row is cut short"))?;
                rows += 1;
            }
            let columns =
                sinks.into_iter().zip(self.schema.fields()).map(|(sink, field)| sink.finish(field.data_type(), rows));
            batches.push(RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_>>()?)?);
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

    #[inline(always)]
    fn write(&self, row: usize, out: &mut Vec<u8>) {
        let (start, len) = match self.width {
            _ if self.nulls.is_some_and(|nulls| nulls.is_null(row)) => return out.push(NULL),
            Width::Word => {
                let zeros = u64::from_le_bytes(self.values.as_chunks().0[row]).leading_zeros() / 8;
                (row.wrapping_mul(8), 8 - zeros as usize)
            }
            Width::Fixed(bytes) => (row.wrapping_mul(bytes), bytes),
            Width::Varying => {
                (self.offsets[row] as usize, self.offsets[row + 1].wrapping_sub(self.offsets[row]) as usize)
            }
        };
        if len < LONG.into() {
            out.push(len as u8);
        } else {
            out.push(LONG);
            out.extend((len as u32).to_le_bytes());
        }
        append::<32>(&self.values[start..], len, out);
    }
}

/// A column that is being read.
struct Sink {
    width: Width,
    values: Vec<u8>,
    /// The words, or else the offsets of values that vary.
    words: Vec<u64>,
    nulls: Vec<usize>,
}

impl Sink {
    fn new(width: Width, rows: usize) -> Self {
        let (bytes, words) = match width {
            Width::Word => (0, rows),
            Width::Fixed(bytes) => (bytes * rows + STEP, 0),
            Width::Varying => (12 * rows + STEP, rows + 1),
        };
        let mut words = Vec::with_capacity(words);
        words.extend(matches!(width, Width::Varying).then_some(0));
        Self { width, values: Vec::with_capacity(bytes), words, nulls: Vec::new() }
    }

    #[inline(always)]
    fn read(&mut self, row: usize, bytes: &mut &[u8]) -> Option<()> {
        let len = match *bytes.split_off_first()? {
            len @ ..LONG => len.into(),
            LONG => u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?) as usize,
            NULL => {
                self.nulls.push(row);
                if let Width::Fixed(width) = self.width {
                    self.values.resize(self.values.len() + width, 0);
                }
                0
            }
        };
        let from = std::mem::replace(bytes, bytes.get(len..)?);
        match self.width {
            Width::Word => self.words.push(match from.first_chunk() {
                Some(&word) => u64::from_le_bytes(word) & !u64::MAX.unbounded_shl((len as u32).wrapping_mul(8)),
                None => from[..len].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
            }),
            Width::Fixed(_) => append::<32>(from, len, &mut self.values),
            Width::Varying => {
                append::<32>(from, len, &mut self.values);
                self.words.push(self.values.len() as u64);
            }
        }
        Some(())
    }

    fn finish(self, data_type: &DataType, rows: usize) -> Result<ArrayRef> {
        let (values, words) = (Buffer::from_vec(self.values), Buffer::from_vec(self.words));
        let buffers = match self.width {
            Width::Word => vec![words],
            Width::Fixed(_) => vec![values],
            Width::Varying => vec![words, values],
        };
        let mut present = BooleanBufferBuilder::new(rows);
        present.append_n(rows, true);
        self.nulls.iter().for_each(|&row| present.set_bit(row, false));
        let data =
            ArrayData::builder(data_type.clone()).len(rows).buffers(buffers).nulls(Some(present.finish().into()));
        Ok(make_array(data.align_buffers(true).build()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use datafusion::arrow::array::{Date32Array, Decimal128Array, FixedSizeBinaryArray, Int64Array, LargeBinaryArray};
    use datafusion::arrow::compute::concat_batches;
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
            let (bytes, lengths) = layout.encode(&batch);
            let rows = &bytes[..lengths.iter().sum::<u32>() as usize];
            assert_eq!(concat_batches(&all.schema(), &layout.decode(rows).unwrap()).unwrap(), batch);
            assert!(layout.decode(&rows[..rows.len() - 1]).is_err());
        }
    }
}

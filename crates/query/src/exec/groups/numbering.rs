//! Gives each distinct key a number. A key's columns are packed into a few words, which are hashed and compared whole.

use super::table::{Table, Words};
use datafusion::arrow::array::{Array, ArrayData, ArrayRef, make_array};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, internal_err};

const WORD: usize = size_of::<u32>();

pub(super) trait Numbering: Send {
    /// Sets `groups` to the number of each row's key. New keys get the next numbers.
    fn number(&mut self, keys: &[ArrayRef], groups: &mut Vec<usize>) -> Result<()>;
    fn len(&self) -> usize;
    fn bytes(&self) -> usize;
    /// The keys in the order of their numbers, which it then forgets.
    fn take(&mut self) -> Result<Vec<ArrayRef>>;
}

/// `None` unless the keys are short, and equal just when their bytes are.
pub(super) fn numbering(keys: &[FieldRef]) -> Option<Box<dyn Numbering>> {
    let mut words = usize::from(keys.iter().any(|key| key.is_nullable()));
    let column = |key: &FieldRef| {
        use DataType::*;
        let bytes = match key.data_type() {
            FixedSizeBinary(bytes) => *bytes as usize,
            plain @ (Int32 | Int64 | UInt64 | Date32 | Timestamp(..) | Decimal128(..)) => plain.primitive_width()?,
            _ => return None,
        };
        let first_word = words;
        words += bytes / WORD;
        [4, 8, 16, 20, 32].contains(&bytes).then(|| Column { field: key.clone(), first_word, words: bytes / WORD })
    };
    let columns = keys.iter().map(column).collect::<Option<_>>()?;
    Some(match words {
        1..=3 => Box::new(Packed::<3>::new(columns)),
        4..=5 => Box::new(Packed::<5>::new(columns)),
        6..=8 => Box::new(Packed::<8>::new(columns)),
        9..=12 => Box::new(Packed::<12>::new(columns)),
        13..=16 => Box::new(Packed::<16>::new(columns)),
        _ => return None,
    })
}

/// If any may be NULL, a key's first word has a bit for each column that is, and that column's words are zeros.
struct Column {
    field: FieldRef,
    first_word: usize,
    words: usize,
}

struct Packed<const N: usize> {
    columns: Vec<Column>,
    table: Table<N>,
}

impl<const N: usize> Packed<N> {
    fn new(columns: Vec<Column>) -> Self {
        Self { columns, table: Table::default() }
    }

    /// Whether the keys are just the values of one column.
    fn is_bare(&self) -> bool {
        self.columns[0].words == N
    }

    fn packed(&self, arrays: &[ArrayRef]) -> Result<Vec<Words<N>>> {
        fn copy<const N: usize, const BYTES: usize>(values: &[u8], first_word: usize, keys: &mut [Words<N>]) {
            for (key, value) in keys.iter_mut().zip(values.as_chunks::<BYTES>().0) {
                let words = key[first_word..][..BYTES / WORD].iter_mut().zip(value.as_chunks().0);
                words.for_each(|(word, &bytes)| *word = u32::from_ne_bytes(bytes));
            }
        }
        let mut keys = vec![[0; N]; arrays[0].len()];
        for (nth, (column, array)) in self.columns.iter().zip(arrays).enumerate() {
            let (data, field) = (array.to_data(), &column.field);
            if data.data_type() != field.data_type() || (data.null_count() > 0 && !field.is_nullable()) {
                return internal_err!("the values of a key do not fit {field}");
            }
            let copy = match column.words {
                1 => copy::<N, 4>,
                2 => copy::<N, 8>,
                4 => copy::<N, 16>,
                5 => copy::<N, 20>,
                _ => copy::<N, 32>,
            };
            copy(&data.buffers()[0][data.offset() * column.words * WORD..], column.first_word, &mut keys);
            for row in data.nulls().map(|nulls| !nulls.inner()).iter().flat_map(BooleanBuffer::set_indices) {
                keys[row][0] |= 1 << nth;
                keys[row][column.first_word..][..column.words].fill(0);
            }
        }
        Ok(keys)
    }
}

impl<const N: usize> Numbering for Packed<N> {
    fn number(&mut self, keys: &[ArrayRef], groups: &mut Vec<usize>) -> Result<()> {
        groups.resize(keys[0].len(), 0);
        self.table.number(&self.packed(keys)?, groups)
    }

    fn len(&self) -> usize {
        self.table.len()
    }

    fn bytes(&self) -> usize {
        self.table.bytes()
    }

    fn take(&mut self) -> Result<Vec<ArrayRef>> {
        let mut keys = self.table.take();
        let len = keys.len();
        let array = |(nth, Column { field, first_word, words }): (usize, &Column)| {
            let mut values = Vec::new();
            if self.is_bare() {
                values = std::mem::take(&mut keys).into_flattened();
            }
            values.reserve_exact(keys.len() * words);
            keys.iter().for_each(|key| values.extend(key[*first_word..][..*words].iter().copied()));
            let present = || BooleanBuffer::collect_bool(len, |row| keys[row][0] >> nth & 1 == 0);
            let data = ArrayData::builder(field.data_type().clone())
                .len(len)
                .add_buffer(Buffer::from_vec(values))
                .nulls(field.is_nullable().then(present).map(NullBuffer::new));
            Ok(make_array(data.align_buffers(true).build()?))
        };
        self.columns.iter().enumerate().map(array).collect()
    }
}

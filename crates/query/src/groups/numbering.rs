//! Gives each distinct key a number. A key's columns are packed into a few words, which are hashed and compared whole.

use datafusion::arrow::array::{Array, ArrayData, ArrayRef, make_array};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, internal_err};
use foldhash::fast::RandomState;
use std::hash::{BuildHasher, Hasher};

const WORD: usize = size_of::<u32>();
const FIRST_SLOTS: usize = 256;
/// The slots of so many rows are fetched from memory side by side, before any is searched.
const ROWS_AT_ONCE: usize = 256;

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
        1..=3 => Box::new(Table::<3>::new(columns)),
        4..=5 => Box::new(Table::<5>::new(columns)),
        6..=7 => Box::new(Table::<7>::new(columns)),
        8..=11 => Box::new(Table::<11>::new(columns)),
        12..=16 => Box::new(Table::<16>::new(columns)),
        _ => return None,
    })
}

/// If any may be NULL, a key's first word has a bit for each column that is, and that column's words are zeros.
struct Column {
    field: FieldRef,
    first_word: usize,
    words: usize,
}

#[derive(Clone, Copy)]
struct Slot<const N: usize> {
    key: [u32; N],
    /// The key's number plus one, or zero if the slot is free.
    tag: u32,
}

/// Open addressing with linear probing, at most half full. A library's table would wait for each row's slot in turn.
struct Table<const N: usize> {
    columns: Vec<Column>,
    slots: Vec<Slot<N>>,
    len: usize,
    seed: RandomState,
}

impl<const N: usize> Table<N> {
    const FREE: Slot<N> = Slot { key: [0; N], tag: 0 };

    fn new(columns: Vec<Column>) -> Self {
        Self { columns, slots: Vec::new(), len: 0, seed: RandomState::default() }
    }

    /// By the hash's high bits, so that slots keep their order when the table grows.
    #[inline(always)]
    fn home(&self, key: &[u32; N]) -> usize {
        let mut hasher = self.seed.build_hasher();
        for words in key.chunks(4) {
            hasher.write_u128(words.iter().rev().fold(0, |all, &word| all << u32::BITS | u128::from(word)));
        }
        let mixed = hasher.finish().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> (u64::BITS - self.slots.len().trailing_zeros())) as usize
    }

    /// The slot that has `key`, or else the free one where it belongs.
    #[inline(always)]
    fn search(&self, key: &[u32; N], mut at: usize) -> usize {
        loop {
            let slot = &self.slots[at];
            if (slot.tag == 0) | (slot.key.iter().zip(key).fold(0, |all, (a, b)| all | (a ^ b)) == 0) {
                return at;
            }
            at = at.wrapping_add(1) & self.slots.len().wrapping_sub(1);
        }
    }

    fn grow(&mut self, slots: usize) {
        for slot in std::mem::replace(&mut self.slots, vec![Self::FREE; slots]) {
            if slot.tag != 0 {
                let at = self.search(&slot.key, self.home(&slot.key));
                self.slots[at] = slot;
            }
        }
    }

    fn packed(&self, arrays: &[ArrayRef]) -> Result<Vec<[u32; N]>> {
        fn copy<const N: usize, const BYTES: usize>(values: &[u8], first_word: usize, keys: &mut [[u32; N]]) {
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

impl<const N: usize> Numbering for Table<N> {
    fn number(&mut self, keys: &[ArrayRef], groups: &mut Vec<usize>) -> Result<()> {
        groups.clear();
        for keys in self.packed(keys)?.chunks(ROWS_AT_ONCE) {
            let Ok(most) = u32::try_from(self.len + keys.len()) else { return internal_err!("too many groups") };
            if self.slots.len() < 2 * most as usize {
                self.grow((2 * most as usize).next_power_of_two().max(FIRST_SLOTS));
            }
            let first = groups.len();
            groups.extend(keys.iter().map(|key| self.home(key)));
            let homes = &mut groups[first..];
            std::hint::black_box(homes.iter().fold(0, |all, &at| all ^ self.slots[at].key[0] ^ self.slots[at].tag));
            for (key, place) in keys.iter().zip(homes) {
                let at = self.search(key, *place);
                let (slot, is_new) = (self.slots[at], self.slots[at].tag == 0);
                self.len = self.len.wrapping_add(is_new.into());
                let tag = std::hint::select_unpredictable(is_new, self.len as u32, slot.tag);
                (self.slots[at], *place) = (Slot { key: *key, tag }, tag.wrapping_sub(1) as usize);
            }
        }
        Ok(())
    }

    fn len(&self) -> usize {
        self.len
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    fn take(&mut self) -> Result<Vec<ArrayRef>> {
        // Free slots all land in the first place.
        let mut keys = vec![[0; N]; std::mem::take(&mut self.len) + 1];
        std::mem::take(&mut self.slots).into_iter().for_each(|slot| keys[slot.tag as usize] = slot.key);
        let keys = &keys[1..];
        let array = |(nth, Column { field, first_word, words }): (usize, &Column)| {
            let mut values = Vec::with_capacity(keys.len() * words);
            keys.iter().for_each(|key| values.extend(key[*first_word..][..*words].iter().copied()));
            let present = || BooleanBuffer::collect_bool(keys.len(), |row| keys[row][0] >> nth & 1 == 0);
            let data = ArrayData::builder(field.data_type().clone())
                .len(keys.len())
                .add_buffer(Buffer::from_vec(values))
                .nulls(field.is_nullable().then(present).map(NullBuffer::new));
            Ok(make_array(data.align_buffers(true).build()?))
        };
        self.columns.iter().enumerate().map(array).collect()
    }
}

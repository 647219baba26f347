//! Gives each distinct key a number. A key's columns are packed into a few words, which are hashed and compared whole.

use datafusion::arrow::array::{Array, ArrayData, ArrayRef, make_array};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, internal_err};
use foldhash::fast::RandomState;
use std::hash::{BuildHasher, Hasher};
use std::hint::select_unpredictable;

const WORD: usize = size_of::<u32>();
/// The slots of so many rows are fetched from memory side by side, before any is searched.
const ROWS_AT_ONCE: usize = 256;

pub(super) trait Numbering: Send {
    /// Sets `groups` to the number of each row's key. New keys get the next numbers.
    fn number(&mut self, keys: &[ArrayRef], groups: &mut Vec<usize>) -> Result<()>;
    /// A batch's keys as plain columns, if they come in another form.
    fn plain(&self, keys: Vec<ArrayRef>) -> Result<Vec<ArrayRef>> {
        Ok(keys)
    }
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
        6..=8 => Box::new(Table::<8>::new(columns)),
        9..=12 => Box::new(Table::<12>::new(columns)),
        13..=16 => Box::new(Table::<16>::new(columns)),
        _ => return None,
    })
}

/// If any may be NULL, a key's first word has a bit for each column that is, and that column's words are zeros.
struct Column {
    field: FieldRef,
    first_word: usize,
    words: usize,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    /// A place in [`Table::keys`], or zero if the slot is free.
    place: u32,
}

/// Open addressing with linear probing, at most half full. A library's table would wait for each row's slot in turn.
struct Table<const N: usize> {
    columns: Vec<Column>,
    slots: Vec<Slot>,
    /// One that stands for none, and then each in the order of their numbers.
    keys: Vec<[u32; N]>,
    seed: RandomState,
}

#[inline(always)]
fn are_equal<const N: usize>(a: &[u32; N], b: &[u32; N]) -> bool {
    a.iter().zip(b).fold(0, |all, (a, b)| all | (a ^ b)) == 0
}

/// Moves the items that pass to the front, with no branch, and gives them.
#[inline(always)]
pub(super) fn keep<T: Copy>(items: &mut [T], mut passes: impl FnMut(T) -> bool) -> &[T] {
    let mut kept = 0usize;
    for nth in 0..items.len() {
        let item = items[nth];
        items[kept] = item;
        kept = kept.wrapping_add(passes(item).into());
    }
    &items[..kept]
}

/// By the hash's high bits, so that slots keep their order when the table grows.
#[inline(always)]
fn home(hash: u32, slots: usize) -> usize {
    (u64::from(hash).wrapping_mul(slots as u64) >> u32::BITS) as usize
}

/// The first slot from the hash's home that is free or `is_it`.
#[inline(always)]
fn search(slots: &[Slot], hash: u32, is_it: impl Fn(Slot) -> bool) -> usize {
    let mut at = home(hash, slots.len());
    while slots[at].place != 0 && !is_it(slots[at]) {
        at = at.wrapping_add(1) & slots.len().wrapping_sub(1);
    }
    at
}

impl<const N: usize> Table<N> {
    fn new(columns: Vec<Column>) -> Self {
        Self { columns, slots: Vec::new(), keys: vec![[0; N]], seed: RandomState::default() }
    }

    #[inline(always)]
    fn hash(&self, key: &[u32; N]) -> u32 {
        let mut hasher = self.seed.build_hasher();
        for words in key.chunks(4) {
            hasher.write_u128(words.iter().rev().fold(0, |all, &word| all << u32::BITS | u128::from(word)));
        }
        (hasher.finish().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> u32::BITS) as u32
    }

    fn grow(&mut self, slots: usize) {
        let mut old = std::mem::replace(&mut self.slots, vec![Slot::default(); slots]);
        let taken = keep(&mut old, |slot| slot.place != 0);
        for &slot in taken {
            let at = search(&self.slots, slot.hash, |_| false);
            self.slots[at] = slot;
        }
    }

    /// Finds most keys in their home slots, in passes with no branch, whose loads from memory overlap.
    fn number_some(&mut self, keys: &[[u32; N]], groups: &mut [usize]) {
        let (mut found, mut rows) =
            ([Slot::default(); ROWS_AT_ONCE], std::array::from_fn::<_, ROWS_AT_ONCE, _>(|row| row));
        found.iter_mut().zip(keys).for_each(|(found, key)| found.hash = self.hash(key));
        for found in &mut found[..keys.len()] {
            let slot = self.slots[home(found.hash, self.slots.len())];
            found.place = select_unpredictable(slot.hash == found.hash, slot.place, 0);
        }
        let missed = keep(&mut rows[..keys.len()], |row| {
            let place = found[row].place as usize;
            groups[row] = place.wrapping_sub(1);
            (place == 0) | !are_equal(&self.keys[place], &keys[row])
        });
        for &row in missed {
            let (key, hash) = (&keys[row], found[row].hash);
            let at =
                search(&self.slots, hash, |slot| slot.hash == hash && are_equal(&self.keys[slot.place as usize], key));
            if self.slots[at].place == 0 {
                self.slots[at] = Slot { hash, place: self.keys.len() as u32 };
                self.keys.push(*key);
            }
            groups[row] = self.slots[at].place as usize - 1;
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
        groups.resize(keys[0].len(), 0);
        for (keys, groups) in self.packed(keys)?.chunks(ROWS_AT_ONCE).zip(groups.chunks_mut(ROWS_AT_ONCE)) {
            let Ok(slots) = u32::try_from(2 * (self.len() + keys.len())) else {
                return internal_err!("too many groups");
            };
            if self.slots.len() < slots as usize {
                self.grow((slots as usize).next_power_of_two());
            }
            self.number_some(keys, groups);
        }
        Ok(())
    }

    fn len(&self) -> usize {
        self.keys.len() - 1
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + self.keys.capacity() * N * WORD
    }

    fn take(&mut self) -> Result<Vec<ArrayRef>> {
        self.slots = Vec::new();
        let keys = &std::mem::replace(&mut self.keys, vec![[0; N]])[1..];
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

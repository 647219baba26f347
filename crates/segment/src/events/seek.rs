//! Finds a few of a page's [references](super::references) without unpacking the others.
//!
//! All that one needs is how many codes of some kinds come before it, and maps of bits tell that at once.

use super::references::{BACK, FIRST, LENGTHS, LISTED, NEW, RECENT, Source, VALUE_BITS};
use crate::Damage;
use crate::pages::{Chunks, nibbles};
use corvid::word::padded;
use fearless_simd::{Level, dispatch, prelude::*, u8x16, u8x64};

/// The places of some kinds of code. Each word of bits comes with the number that are set before it.
#[derive(Default)]
struct Places(Vec<(u64, u32)>);

impl Places {
    #[inline(always)]
    fn new(simd: impl Simd, codes: &[u8], has: impl Fn(u32) -> bool) -> Self {
        let table = u8x64::block_splat(u8x16::load_array(simd, std::array::from_fn(|code| has(code as u32).into())));
        let ((groups, rest), mut before) = (codes.as_chunks(), 0u32);
        let mut words = Vec::with_capacity(groups.len() + 1);
        for group in groups.iter().chain([&padded(rest)]) {
            let bits = table.swizzle_dyn_within_blocks(u8x64::load_array_ref(simd, group)).simd_eq(1).to_bitmask();
            words.push((bits, before));
            before = before.wrapping_add(bits.count_ones());
        }
        words[groups.len()].0 &= !(u64::MAX << rest.len());
        Self(words)
    }

    #[inline(always)]
    fn before(&self, place: usize) -> u32 {
        let (bits, before) = self.0[place / 64];
        before + (bits & !(u64::MAX << (place % 64))).count_ones()
    }

    fn nth(&self, nth: u32) -> Option<usize> {
        let word = self.0.partition_point(|&(_, before)| before <= nth) - 1;
        self.in_word(word).nth((nth - self.0[word].1) as usize)
    }

    #[inline(always)]
    fn in_word(&self, word: usize) -> impl Iterator<Item = usize> {
        let mut bits = self.0[word].0;
        std::iter::from_fn(move || {
            let place = (bits != 0).then(|| 64 * word + bits.trailing_zeros() as usize);
            bits &= bits.wrapping_sub(1);
            place
        })
    }
}

/// The references into one of a page's dictionaries, with its columns end to end. What gives `None` is damaged.
#[derive(Default)]
pub struct References {
    codes: Vec<u8>,
    values: Vec<u8>,
    first_uses: Places,
    /// The codes that have each bit set in their value's length.
    lengths: [Places; 2],
}

impl References {
    /// Reads so many `uses` from the first or both of `columns`.
    pub(super) fn read(chunks: &Chunks<'_>, columns: [usize; 2], uses: &[usize]) -> Result<Self, Damage> {
        // A reference takes at least half a byte, whatever a damaged page claims.
        let bytes = columns[..uses.len()].iter().map(|&column| chunks.range(column).count()).sum::<usize>();
        let (codes, values) =
            (Vec::with_capacity(uses.iter().sum::<usize>().min(2 * bytes)), Vec::with_capacity(bytes));
        let mut all = Self { codes, values, ..Self::default() };
        for (column, &count) in columns.into_iter().zip(uses) {
            chunks.read(column, |bytes| all.take(Level::new(), bytes, count))?;
        }
        Ok(all.indexed(Level::new()))
    }

    pub(super) fn take(&mut self, level: Level, bytes: &mut &[u8], count: usize) -> Option<()> {
        self.codes.extend(dispatch!(level, _ => nibbles::take(bytes)).filter(|codes| codes.len() == count)?);
        self.values.extend_from_slice(std::mem::take(bytes));
        Some(())
    }

    pub(super) fn indexed(self, level: Level) -> Self {
        dispatch!(level, simd => Self {
            first_uses: Places::new(simd, &self.codes, |code| code < FIRST),
            lengths: [
                Places::new(simd, &self.codes, |code| LENGTHS[code as usize] & 1 != 0),
                Places::new(simd, &self.codes, |code| LENGTHS[code as usize] & 2 != 0),
            ],
            ..self
        })
    }

    #[inline(always)]
    fn value(&self, place: usize) -> Option<u32> {
        let start = self.lengths[0].before(place) as usize + 2 * self.lengths[1].before(place) as usize;
        let bytes = self.values.get(start..start + usize::from(LENGTHS[usize::from(self.codes[place])]))?;
        Some(bytes.iter().rfold(0, |value, &byte| value << 8 | u32::from(byte)))
    }

    /// The entry that the reference at `place` means.
    #[inline(always)]
    pub(super) fn entry(&self, mut place: usize) -> Option<u32> {
        loop {
            match u32::from(*self.codes.get(place)?) {
                ..FIRST => return Some(self.first_uses.before(place)),
                FIRST => return self.value(place),
                BACK..RECENT => return self.first_uses.before(place).checked_sub(self.value(place)?),
                code => place = place.checked_sub((code + 1 - RECENT) as usize)?,
            }
        }
    }

    /// Where an entry is stored, and how many of those before it have a cell of this page, and how many a tag.
    pub(super) fn source(&self, entry: u32) -> Option<(Source, [u32; 2])> {
        let place = self.first_uses.nth(entry)?;
        let before = [NEW + 1, LISTED].map(|end| {
            let add = |count: u32, &code: &u8| count.wrapping_add((code < end as u8).into());
            dispatch!(Level::new(), _ => self.codes[..place].iter().fold(0, add))
        });
        Some((Source(u32::from(self.codes[place]) << VALUE_BITS | self.value(place)?), before))
    }

    /// The places of the references to `entries`, which must rise, in no order.
    pub fn uses_of(&self, entries: &[u32]) -> Option<Vec<u32>> {
        let mut uses = Vec::from_iter(entries.iter().map_while(|&entry| self.first_uses.nth(entry)));
        let Some(&first) = uses.first() else { return Some(Vec::new()) };
        let lowest_code = if entries[0] <= u8::MAX.into() { FIRST } else { BACK };
        dispatch!(Level::new(), simd => {
            let later_uses = Places::new(simd, &self.codes, |code| (lowest_code..RECENT).contains(&code));
            for word in first / 64..later_uses.0.len() {
                for place in later_uses.in_word(word) {
                    uses.extend(entries.contains(&self.entry(place)?).then_some(place));
                }
            }
            Some(())
        })?;
        let mut followed = 0;
        while let Some(&place) = uses.get(followed) {
            let next = (RECENT as u8..LENGTHS.len() as u8).zip(place + 1..);
            uses.extend(next.filter(|(code, place)| self.codes.get(*place) == Some(code)).map(|(_, place)| place));
            followed += 1;
        }
        Some(uses.into_iter().map(|place| place as u32).collect())
    }
}

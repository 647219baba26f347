//! The words that are no addresses: a narrow column of their [forms](corvid::word), and a wide one of their bytes.

use super::{AMOUNT_BYTES, AMOUNT_FORMS, NUMBER_BYTES, NUMBER_FORMS};
use crate::decode::types::{WORD, Word};
use crate::pages::Chunks;
use crate::pages::nibbles::{self, ESCAPE};
use crate::{Damage, lanes, whole};
use corvid::word;
use fearless_simd::{Level, dispatch};
use std::ops::Range;

/// Forms up to 12 are their own codes. These are the codes and forms of a word of ones, and of one with no padding.
const ALL_ONES: (u8, u8) = (13, 33);
const FULL: (u8, u8) = (14, 32);

/// Of the transfers' amounts, and of the other events' numbers.
const FORMS: [usize; 2] = [AMOUNT_FORMS, NUMBER_FORMS];
const BYTES: [usize; 2] = [AMOUNT_BYTES, NUMBER_BYTES];

/// Appends a column of forms.
pub fn put_forms(forms: &[u8], out: &mut Vec<u8>) {
    dispatch!(Level::new(), simd => {
        let mut codes = forms.to_vec();
        for code in &mut codes {
            let long = if *code == ALL_ONES.1 { ALL_ONES.0 } else if *code == FULL.1 { FULL.0 } else { ESCAPE };
            *code = if *code < ALL_ONES.0 { *code } else { long };
        }
        nibbles::put(&codes, out);
        nibbles::each_escape(simd, &codes, |nth| forms.get(nth).map(|&form| out.push(form)));
    })
}

fn take_forms(bytes: &mut &[u8], count: usize, forms: &mut Vec<u8>) -> Option<()> {
    dispatch!(Level::new(), simd => {
        let (codes, start) = (nibbles::take(bytes).filter(|codes| codes.len() == count)?, forms.len());
        forms.extend_from_slice(&codes);
        let forms = &mut forms[start..];
        for form in &mut *forms {
            *form = if *form == ALL_ONES.0 { ALL_ONES.1 } else if *form == FULL.0 { FULL.1 } else { *form };
        }
        nibbles::each_escape(simd, &codes, |nth| {
            bytes.split_off_first().filter(|&&form| form < word::FORMS).map(|&form| forms[nth] = form)
        })
    })
}

#[derive(Default)]
pub struct Numbers {
    pub forms: Vec<u8>,
    /// Where each one's bytes start, and then where the last one's end.
    pub offsets: Vec<u32>,
    /// With a word of zeros after them.
    pub bytes: Vec<u8>,
    /// Where the file has those.
    pub(super) ranges: Vec<Range<u64>>,
    /// In an outline, how many are the amounts of transfers.
    amounts: usize,
}

impl Numbers {
    /// Reads so many forms from the first column or from both. They must account for just the bytes that are stored.
    pub(super) fn outline(chunks: &Chunks<'_>, counts: &[usize]) -> Result<Self, Damage> {
        let mut forms = Vec::new();
        for (&count, column) in counts.iter().zip(FORMS) {
            chunks.read(column, |bytes| take_forms(bytes, count, &mut forms))?;
        }
        let ranges = BYTES[..counts.len()].iter().map(|&column| chunks.range(column)).collect();
        let numbers = Self { amounts: counts[0], ..Self::new(forms, ranges) };
        let (count, stored) =
            (numbers.forms.len(), |columns: usize| numbers.ranges[..columns].iter().map(|it| it.end - it.start).sum());
        let may_wrap = count > u32::MAX as usize / WORD;
        if may_wrap
            || [counts[0], count].map(|nth| u64::from(numbers.offsets[nth])) != [1, counts.len()].map::<_, u64>(stored)
        {
            return Err(chunks.damage(NUMBER_BYTES));
        }
        Ok(numbers)
    }

    /// Just some runs of an outline's numbers, each within one column.
    pub(super) fn select(&self, runs: &[Range<usize>]) -> Self {
        let range = |run: &Range<usize>| {
            let (column, first) = if run.end <= self.amounts { (0, 0) } else { (1, self.amounts) };
            let place = |nth: usize| self.ranges[column].start + u64::from(self.offsets[nth] - self.offsets[first]);
            place(run.start)..place(run.end)
        };
        Self::new(
            runs.iter().flat_map(|run| &self.forms[run.clone()]).copied().collect(),
            runs.iter().map(range).collect(),
        )
    }

    /// What [`Numbers::select`] would give of an outline with these `counts`. The runs must rise.
    pub(super) fn seek(chunks: &Chunks<'_>, counts: [usize; 2], runs: &[Range<usize>]) -> Result<Self, Damage> {
        let length = |forms: &[u8]| {
            let add = |sum: u32, &form| sum.wrapping_add(word::length_of_valid(form).into());
            u64::from(dispatch!(Level::new(), _ => forms.iter().fold(0, add)))
        };
        let (mut forms, mut ranges) = (Vec::new(), Vec::new());
        for runs in runs.chunk_by(|a, b| (a.start < counts[0]) == (b.start < counts[0])) {
            let (column, mut all) = (usize::from(runs[0].start >= counts[0]), Vec::new());
            chunks.read(FORMS[column], |bytes| take_forms(bytes, counts[column], &mut all))?;
            let (first, mut passed, mut rest) = (column * counts[0], 0, chunks.range(BYTES[column]));
            for run in runs.iter().map(|run| run.start - first..run.end - first) {
                let start = rest.start + length(&all[passed..run.start]);
                (passed, rest.start) = (run.end, start + length(&all[run.clone()]));
                ranges.push(start..rest.start);
                forms.extend_from_slice(&all[run]);
            }
            if rest.start > rest.end {
                return Err(chunks.damage(BYTES[column]));
            }
        }
        Ok(Self::new(forms, ranges))
    }

    fn new(forms: Vec<u8>, ranges: Vec<Range<u64>>) -> Self {
        let offsets = lanes::sums_before(forms.iter().map(|&form| word::length_of_valid(form).into()));
        Self { forms, offsets, ranges, ..Self::default() }
    }

    pub(super) fn fill(&mut self, chunks: &Chunks<'_>) -> Option<()> {
        self.bytes.reserve(self.offsets.last().map_or(0, |&len| len as usize) + WORD);
        for range in &self.ranges {
            self.bytes.extend_from_slice(chunks.get(range)?);
        }
        self.bytes.extend([0; WORD]);
        Some(())
    }

    #[inline(always)]
    pub fn view(&self) -> View<'_> {
        View { forms: &self.forms, offsets: &self.offsets[..self.forms.len()], bytes: &self.bytes }
    }
}

/// A loop that holds this need not load the page's fields again after each store.
pub struct View<'a> {
    forms: &'a [u8],
    offsets: &'a [u32],
    bytes: &'a [u8],
}

impl View<'_> {
    #[inline(always)]
    pub fn get(&self, nth: usize) -> Word {
        word::restore(self.forms[nth], &self.bytes[self.offsets[nth] as usize..])
    }

    /// `None` unless it is stored with just its leading zeros left out.
    #[inline(always)]
    pub fn last_byte(&self, nth: usize) -> Option<u8> {
        let (form, stored) = (self.forms[nth], self.bytes[self.offsets[nth] as usize]);
        (form <= FULL.1).then_some(std::hint::select_unpredictable(form == 0, 0, stored))
    }

    /// Appends it as [`whole::write_word`] would. Nearly all are copied from their stored bytes.
    #[inline(always)]
    pub fn write(&self, nth: usize, is_signed: bool, out: &mut Vec<u8>) {
        let form = self.forms[nth];
        let through = self.bytes.get(..(self.offsets[nth] as usize).wrapping_add(form.into()));
        match through.and_then(|bytes| word::short(form, bytes)) {
            Some(bytes) => whole::write_trimmed(form, &bytes, out),
            None => whole::write_word(&self.get(nth), is_signed, out),
        }
    }
}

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
    /// With a word of zeros after them. Those that no wanted event has may be zeros too.
    pub bytes: Vec<u8>,
    /// How many are the amounts of transfers.
    amounts: usize,
}

impl Numbers {
    /// Reads so many forms from the first column or from both. They must account for just the bytes that are stored.
    pub(super) fn outline(chunks: &Chunks<'_>, counts: &[usize]) -> Result<Self, Damage> {
        let mut numbers = Self { amounts: counts[0], ..Self::default() };
        for (&count, column) in counts.iter().zip(FORMS) {
            chunks.read(column, |bytes| take_forms(bytes, count, &mut numbers.forms))?;
        }
        numbers.offsets = lanes::sums_before(numbers.forms.iter().map(|&form| word::length_of_valid(form).into()));
        let at = numbers.offsets[numbers.forms.len()] as usize;
        let [first, second] = BYTES.map(|column| chunks.range(column)).map(|it| (it.end - it.start) as usize);
        let may_wrap = numbers.forms.len() > u32::MAX as usize / WORD;
        if may_wrap || (numbers.offsets[counts[0]] as usize, at) != (first, first + second * (counts.len() - 1)) {
            return Err(chunks.damage(NUMBER_BYTES));
        }
        Ok(numbers)
    }

    /// The numbers of each column.
    pub(super) fn all(&self) -> [Range<usize>; 2] {
        [0..self.amounts, self.amounts..self.forms.len()]
    }

    /// Where some numbers of one column are in the file.
    pub(super) fn range(&self, chunks: &Chunks<'_>, numbers: &Range<usize>) -> Range<u64> {
        let (column, first) = if numbers.start < self.amounts { (BYTES[0], 0) } else { (BYTES[1], self.amounts) };
        let place = |nth: usize| chunks.range(column).start + u64::from(self.offsets[nth] - self.offsets[first]);
        place(numbers.start)..place(numbers.end)
    }

    /// Takes the bytes of some runs of numbers, each within one column.
    pub(super) fn fill(&mut self, chunks: &Chunks<'_>, runs: &[Range<usize>]) -> Option<()> {
        self.bytes = vec![0; self.offsets[self.forms.len()] as usize + WORD];
        for run in runs {
            let bytes = chunks.get(&self.range(chunks, run))?;
            self.bytes[self.offsets[run.start] as usize..][..bytes.len()].copy_from_slice(bytes);
        }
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

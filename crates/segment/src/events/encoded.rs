//! Some parts of many events, in nearly the form that a page has them in. Grouping and adding need no more.

use super::{INLINE, Page, Part, numbers::Numbers};
use crate::decode::types::WORD;
use crate::lanes;
use ledger::Contracts;
use scalars::narrow::Narrow;

/// By a number's form, the bits of sixteen stored bytes that are its own. A wide one has none.
static OWN_BITS: [[u8; 16]; 256] = {
    let (mut bits, mut form) = ([[0; 16]; 256], 0);
    while form <= Narrow::BYTES {
        bits[form] = (!(u128::MAX << (8 * form))).to_le_bytes();
        form += 1;
    }
    bits
};

/// A column of contracts. One contract may have several codes.
#[derive(Default)]
pub struct ContractCodes {
    /// For each row its contract's ID among the ledger's [`Contracts`], or [`Self::FIRST_UNLISTED`] plus its place in `unlisted`.
    pub codes: Vec<u32>,
    /// No row need have each of these.
    pub unlisted: Vec<[u8; 20]>,
}

impl ContractCodes {
    pub const FIRST_UNLISTED: u32 = Contracts::MAX_LEN;
}

/// `events` must rise.
impl Page {
    fn is_all(&self, events: &[u32]) -> bool {
        events.len() == self.cut.events as usize
    }

    /// Each block that has any of `events`, with the number of those up to its end.
    pub fn block_runs(&self, events: &[u32]) -> impl Iterator<Item = (u64, usize)> {
        let (is_all, mut last) = (self.is_all(events), 0);
        let before = move |&end: &u32| if is_all { end as usize } else { events.partition_point(|&it| it < end) };
        let ends = self.cut.span.heights().zip(self.borders[1..].iter().map(before));
        ends.filter(move |&(_, end)| std::mem::replace(&mut last, end) < end)
    }

    pub fn add_contracts(&self, events: &[u32], out: &mut ContractCodes) {
        let (mut codes, ids) = (self.contracts.shared.clone(), &self.contracts.ids[..]);
        for entry in lanes::places(self.contracts.shared.iter().map(|&id| id == INLINE)) {
            codes[entry as usize] = ContractCodes::FIRST_UNLISTED + out.unlisted.len() as u32;
            out.unlisted.push(self.contracts.entries[entry as usize]);
        }
        let codes = &codes[..];
        match self.is_all(events) {
            true => out.codes.extend(ids.iter().map(move |&entry| codes[entry as usize])),
            false => out.codes.extend(events.iter().map(move |&event| codes[ids[event as usize] as usize])),
        }
    }

    /// They must be ERC-20 transfers. It gives `None` if their amounts were not read.
    pub fn add_amounts(&self, events: &[u32], out: &mut Narrow) -> Option<()> {
        let first = out.values.len();
        if !(self.needs.only_transfers && self.needs.numbers && self.is_all(events)) {
            out.values.resize(first + events.len(), 0);
            let words = self.cells::<WORD>(Part::Data(0), events).filter(|cells| cells.absent.is_empty())?.values;
            (first..).zip(&words).for_each(|(row, word)| out.set(row, word));
            return Some(());
        }
        let Numbers { forms, offsets, bytes, .. } = &self.numbers;
        let bytes = &bytes[..];
        out.values.extend(forms.iter().zip(offsets).map(move |(&form, &at)| {
            let stored: [u8; 16] = bytes[at as usize..at as usize + 16].try_into().expect("they are sixteen");
            i128::from_le_bytes(stored) & i128::from_le_bytes(OWN_BITS[usize::from(form)])
        }));
        if forms.iter().fold(0, |most, &form| form.max(most)) > Narrow::BYTES as u8 {
            for nth in lanes::places(forms.iter().map(|&form| form > Narrow::BYTES as u8)) {
                out.set(first + nth as usize, &self.number(nth as usize));
            }
        }
        Some(())
    }
}

//! Some parts of many events, in nearly the form that a page has them in. Grouping and adding need no more.

use super::{Addresses, INLINE, Page, Part, numbers::Numbers};
use crate::decode::types::WORD;
use crate::lanes;
use scalars::narrow::Narrow;

/// By a number's form, the bits of sixteen stored bytes that are its own. A wide one has none.
static OWN_BITS: [i128; 256] = {
    let (mut bits, mut form) = ([0; 256], 0);
    while form <= Narrow::BYTES {
        bits[form] = !(-1 << (8 * form));
        form += 1;
    }
    bits
};

/// A column of contracts as a dictionary, each of whose entries has some row. One contract may have several entries.
#[derive(Default)]
pub struct ContractCodes {
    /// For each row, its entry.
    pub entries: Vec<u32>,
    /// For each entry, its ID among the ledger's [`ledger::Contracts`], or [`INLINE`].
    pub ids: Vec<u32>,
    /// The address of each entry that has no ID.
    pub unlisted: Vec<[u8; 20]>,
}

/// `events` must rise.
impl Page {
    fn is_all(&self, events: &[u32]) -> bool {
        events.len() == self.cut.events as usize
    }

    /// Each block that has any of `events`, with the number of those up to its end. If blocks were not read, the first
    /// stands for all.
    pub fn block_runs(&self, events: &[u32]) -> impl Iterator<Item = (u64, usize)> {
        let (is_all, mut last) = (self.is_all(events), 0);
        let before = move |&end: &u32| if is_all { end as usize } else { events.partition_point(|&it| it < end) };
        let borders = self.borders.get(1..).unwrap_or(std::slice::from_ref(&self.cut.events));
        let ends = self.cut.span.heights().zip(borders.iter().map(before));
        ends.filter(move |&(_, end)| std::mem::replace(&mut last, end) < end)
    }

    pub fn add_contracts(&self, events: &[u32], out: &mut ContractCodes) {
        let (Addresses { ids: uses, shared, entries, .. }, first) = (&self.contracts, out.ids.len() as u32);
        if self.is_all(events) {
            out.entries.extend(uses.iter().map(|&entry| entry.wrapping_add(first)));
            out.ids.extend_from_slice(shared);
            let unlisted = lanes::places(shared.iter().map(|&id| id == INLINE));
            return out.unlisted.extend(unlisted.into_iter().map(|entry| entries[entry as usize]));
        }
        out.entries.extend(first..first + events.len() as u32);
        for entry in events.iter().map(|&event| uses[event as usize] as usize) {
            out.ids.push(shared[entry]);
            out.unlisted.extend((shared[entry] == INLINE).then(|| entries[entry]));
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
            i128::from_le_bytes(stored) & OWN_BITS[usize::from(form)]
        }));
        if forms.iter().fold(0, |most, &form| form.max(most)) > Narrow::BYTES as u8 {
            for nth in lanes::places(forms.iter().map(|&form| form > Narrow::BYTES as u8)) {
                out.set(first + nth as usize, &self.number(nth as usize));
            }
        }
        Some(())
    }
}

//! Numbers a scan's encoded contracts through an array by their IDs, and looks at an address only if it has none.

use super::table::{Table, Words};
use datafusion::arrow::array::{ArrayRef, FixedSizeBinaryArray};
use datafusion::common::{Result, internal_datafusion_err};
use ledger::Contracts;
use segment::ContractCodes;
use std::sync::Arc;

/// The array has only the first IDs, which are those of the busiest contracts.
const MOST_IDS: u32 = 1 << 20;

/// A contract gets two numbers if one page has its ID and another its address.
pub(super) struct ContractNumbers {
    listed: Contracts,
    /// A contract's *index* is its ID if that is under this. For any other it is this plus its number in `others`.
    ids: u32,
    others: Table<5>,
    /// By index, one more than the contract's number, or zero if no row has had it.
    places: Vec<u32>,
    /// By number.
    indexes: Vec<u32>,
}

fn words(address: &[u8; 20]) -> Words<5> {
    std::array::from_fn(|nth| u32::from_ne_bytes(address.as_chunks().0[nth]))
}

impl ContractNumbers {
    pub fn new(listed: Contracts) -> Self {
        let ids = listed.len().min(MOST_IDS);
        Self { listed, ids, others: Table::default(), places: vec![0; ids as usize], indexes: Vec::new() }
    }

    /// Sets `numbers` to that of each row's contract.
    pub fn number(&mut self, column: &ContractCodes, numbers: &mut Vec<usize>) -> Result<()> {
        let (codes, mut rows) = (&column.codes[..], vec![0; column.codes.len()]);
        numbers.resize(codes.len(), 0);
        let others = rows_with(&mut rows, codes.iter().map(|&code| code >= self.ids));
        let address = |&row: &u32| match codes[row as usize].checked_sub(ContractCodes::FIRST_UNLISTED) {
            Some(nth) => Ok(words(&column.unlisted[nth as usize])),
            None => self.listed_words(codes[row as usize]),
        };
        let mut addresses = Vec::with_capacity(others.len());
        others.iter().try_for_each(|row| address(row).map(|it| addresses.push(it)))?;
        self.others.number(&addresses, &mut numbers[..others.len()])?;
        let mut indexes = codes.to_vec();
        others.iter().zip(&*numbers).for_each(|(&row, &other)| indexes[row as usize] = self.ids + other as u32);
        self.places.resize(self.ids as usize + self.others.len(), 0);
        // With no branch in this loop, many places are on their way from memory at once.
        let places = &mut self.places[..];
        let is_new = indexes.iter().zip(&mut *numbers).map(|(&index, number)| {
            *number = (places[index as usize] as usize).wrapping_sub(1);
            *number == usize::MAX
        });
        for &row in rows_with(&mut rows, is_new) {
            let place = &mut places[indexes[row as usize] as usize];
            if *place == 0 {
                self.indexes.push(indexes[row as usize]);
                *place = self.indexes.len() as u32;
            }
            numbers[row as usize] = *place as usize - 1;
        }
        Ok(())
    }

    #[inline(always)]
    fn listed_words(&self, id: u32) -> Result<Words<5>> {
        Ok(words(self.listed.get(id).ok_or_else(|| internal_datafusion_err!("contract {id} is not listed"))?))
    }

    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    pub fn bytes(&self) -> usize {
        (self.places.capacity() + self.indexes.capacity()) * size_of::<u32>() + self.others.bytes()
    }

    /// The addresses in the order of their numbers, which it then forgets.
    pub fn take(&mut self) -> Result<ArrayRef> {
        let (others, mut all) = (self.others.take(), Vec::with_capacity(self.len()));
        for index in std::mem::take(&mut self.indexes) {
            self.places[index as usize] = 0;
            all.push(match index.checked_sub(self.ids) {
                Some(other) => others[other as usize],
                None => self.listed_words(index)?,
            });
        }
        Ok(Arc::new(FixedSizeBinaryArray::try_new(20, all.into_flattened().into(), None)?))
    }
}

/// The rows whose flags are set, found with no branch. `room` has one for each flag.
#[inline(always)]
fn rows_with(room: &mut [u32], flags: impl Iterator<Item = bool>) -> &[u32] {
    let mut found = 0usize;
    for (row, flag) in flags.enumerate() {
        room[found] = row as u32;
        found = found.wrapping_add(flag.into());
    }
    &room[..found]
}

#[cfg(test)]
mod tests {
    use super::*;
    use corvid::Address;
    use datafusion::arrow::array::AsArray;

    #[test]
    fn each_row_gets_its_contract_by_a_low_id_a_high_id_or_its_address() {
        let mut listed = Contracts::default();
        listed.extend((0..4).map(Address::repeat_byte));
        let mut contracts = ContractNumbers { ids: 2, ..ContractNumbers::new(listed) };
        let unlisted = ContractCodes::FIRST_UNLISTED;
        for codes in [[3, unlisted + 2, 0, 3, unlisted, 1, 0], [1, 2, unlisted, 2, 1, 3, unlisted + 3]] {
            let (column, mut numbers) =
                (ContractCodes { codes: codes.into(), unlisted: vec![[7; 20], [8; 20], [9; 20], [1; 20]] }, Vec::new());
            contracts.number(&column, &mut numbers).unwrap();
            let addresses = contracts.take().unwrap();
            assert_eq!(addresses.len(), 5);
            for (code, number) in codes.into_iter().zip(numbers) {
                let wanted = code.checked_sub(unlisted).map_or([code as u8; 20], |nth| column.unlisted[nth as usize]);
                assert_eq!(addresses.as_fixed_size_binary().value(number), wanted);
            }
        }
    }
}

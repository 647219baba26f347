//! Numbers a scan's encoded contracts through an array by their IDs, and looks at an address only if it has none.

use super::table::{Table, Words};
use datafusion::arrow::array::{ArrayRef, FixedSizeBinaryArray};
use datafusion::common::{Result, internal_datafusion_err};
use ledger::Contracts;
use segment::ContractCodes;
use std::sync::Arc;

/// The array has only the first IDs, which are those of the busiest contracts.
const MOST_IDS: u32 = 1 << 20;
/// It has room for so many more, so that it is seldom moved.
const SOME_OTHERS: usize = 1 << 15;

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
        Self {
            listed,
            ids,
            others: Table::default(),
            places: Vec::with_capacity(ids as usize + SOME_OTHERS),
            indexes: Vec::new(),
        }
    }

    /// Appends the number of each row's contract.
    pub fn number(&mut self, column: &ContractCodes, numbers: &mut Vec<usize>) -> Result<()> {
        let of_entries = &self.number_each(column.ids.clone(), column.unlisted.iter().map(words))?[..];
        numbers.extend(column.entries.iter().map(move |&entry| of_entries[entry as usize]));
        Ok(())
    }

    /// Takes in the contracts of `other`, and gives their numbers here.
    pub fn merge(&mut self, other: &mut Self) -> Result<Vec<usize>> {
        let (addresses, indexes) = (other.others.take(), &other.indexes);
        let ids = indexes.iter().map(|&index| if index < other.ids { index } else { Contracts::UNLISTED });
        let unlisted = indexes.iter().filter_map(|index| Some(addresses[index.checked_sub(other.ids)? as usize]));
        self.number_each(ids.collect(), unlisted)
    }

    /// `unlisted` has the address for each of `ids` that is [`Contracts::UNLISTED`].
    fn number_each(&mut self, ids: Vec<u32>, unlisted: impl Iterator<Item = Words<5>>) -> Result<Vec<usize>> {
        let indexes = self.indexes_of(ids, unlisted)?;
        // With no branch in this loop, many places are on their way from memory at once.
        let places = &mut self.places[..];
        let mut numbers =
            Vec::from_iter(indexes.iter().map(|&index| (places[index as usize] as usize).wrapping_sub(1)));
        for nth in places_of(numbers.iter().map(|&number| number == usize::MAX)) {
            let place = &mut places[indexes[nth as usize] as usize];
            if *place == 0 {
                self.indexes.push(indexes[nth as usize]);
                *place = self.indexes.len() as u32;
            }
            numbers[nth as usize] = *place as usize - 1;
        }
        Ok(numbers)
    }

    fn indexes_of(&mut self, mut ids: Vec<u32>, mut unlisted: impl Iterator<Item = Words<5>>) -> Result<Vec<u32>> {
        let others = places_of(ids.iter().map(|&id| id >= self.ids));
        let (mut addresses, mut numbers) = (Vec::with_capacity(others.len()), vec![0; others.len()]);
        for &nth in &others {
            addresses.push(match ids[nth as usize] {
                Contracts::UNLISTED => unlisted.next().expect("a contract has an ID or an address"),
                id => self.listed_words(id)?,
            });
        }
        self.others.number(&addresses, &mut numbers)?;
        others.into_iter().zip(numbers).for_each(|(nth, number)| ids[nth as usize] = self.ids + number as u32);
        self.places.resize(self.ids as usize + self.others.len(), 0);
        Ok(ids)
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

/// The places of the flags that are set, found with no branch.
#[inline(always)]
fn places_of(flags: impl ExactSizeIterator<Item = bool>) -> Vec<u32> {
    let (mut places, mut found) = (vec![0; flags.len()], 0usize);
    for (nth, flag) in flags.enumerate() {
        places[found] = nth as u32;
        found = found.wrapping_add(flag.into());
    }
    places.truncate(found);
    places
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
        let new = || ContractNumbers { ids: 2, ..ContractNumbers::new(listed.clone()) };
        let column = |ids: [u32; 5], unlisted: [u8; 2]| ContractCodes {
            entries: vec![0, 1, 0, 2, 3, 4, 1],
            ids: ids.into(),
            unlisted: unlisted.map(|byte| [byte; 20]).into(),
        };
        let (mut all, none) = (new(), Contracts::UNLISTED);
        for _round in 0..2 {
            let (mut other, mut numbers, mut others) = (new(), Vec::new(), Vec::new());
            all.number(&column([3, none, 0, none, 3], [9, 7]), &mut numbers).unwrap();
            other.number(&column([none, 1, 2, 0, none], [8, 9]), &mut others).unwrap();
            let merged = all.merge(&mut other).unwrap();
            numbers.extend(others.into_iter().map(|number| merged[number]));
            let addresses = all.take().unwrap();
            let got = Vec::from_iter(numbers.into_iter().map(|number| addresses.as_fixed_size_binary().value(number)));
            assert_eq!(got, [3, 9, 3, 0, 7, 3, 9, 8, 1, 8, 2, 0, 9, 1].map(|byte| [byte; 20]));
            assert_eq!(addresses.len(), 7);
        }
    }
}

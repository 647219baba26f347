//! Grouped sums of amounts that come straight from a scan, and so were never turned into sortable bytes.

use super::{number, numbers, sum::Wide};
use datafusion::arrow::array::{ArrayRef, Int64Array};
use datafusion::common::Result;
use scalars::narrow::Narrow;
use std::{collections::BTreeMap, sync::Arc};

/// The sum of as many narrow amounts as these bits can count fits in the rest of 128.
const COUNT_BITS: usize = (128 - 8 * Narrow::BYTES) / 2;
const MOST_COUNTED: usize = (1 << COUNT_BITS) - 1;
/// So many tallies fit in a core's own cache, beside what a scan needs.
const CACHED_TALLIES: usize = 16_384;

/// A sum above its count. It is small, since each row fetches one from memory.
#[derive(Clone, Copy, Default)]
struct Tally(u128);

impl Tally {
    #[inline(always)]
    fn add(&mut self, sum: i128, count: usize) {
        self.0 = self.0.wrapping_add((sum as u128) << COUNT_BITS | count as u128);
    }

    #[inline(always)]
    fn sum(self) -> u128 {
        self.0 >> COUNT_BITS
    }

    #[inline(always)]
    fn count(self) -> usize {
        self.0 as usize & MOST_COUNTED
    }
}

/// By group, the sum and the count that its tally does not have.
#[derive(Default)]
struct Carried(BTreeMap<usize, (Wide, usize)>);

impl Carried {
    #[cold]
    fn take_over(&mut self, group: usize, tally: &mut Tally) {
        self.add(group, Wide::from(tally.sum()), tally.count());
        *tally = Tally::default();
    }

    fn add(&mut self, group: usize, sum: Wide, count: usize) {
        let own = self.0.entry(group).or_default();
        *own = (own.0 + sum, own.1 + count);
    }
}

/// The first phase of [`Summing`](super::sum::Summing) for such amounts.
#[derive(Default)]
pub struct NarrowSums {
    /// None is left with a count of [`MOST_COUNTED`].
    tallies: Vec<Tally>,
    carried: Carried,
}

impl NarrowSums {
    /// Makes room for so many groups. Each must then get a row.
    pub fn resize(&mut self, groups: usize) {
        self.tallies.resize(groups, Tally::default());
    }

    /// `groups` has the group of each row.
    pub fn add_rows(&mut self, amounts: &Narrow, groups: &[usize]) {
        assert_eq!(amounts.values.len(), groups.len());
        let tallies = &mut self.tallies[..];
        if tallies.len() > CACHED_TALLIES {
            // In a loop so short, many are on their way from memory at once.
            std::hint::black_box(groups.iter().fold(0, |all, &group| all ^ tallies[group].0 as u64));
        }
        for (&value, &group) in amounts.values.iter().zip(groups) {
            let tally = &mut tallies[group];
            tally.add(value, 1);
            if tally.count() == MOST_COUNTED {
                self.carried.take_over(group, tally);
            }
        }
        self.add_wide(amounts, |row| groups[row]);
    }

    /// `runs` has the group and the end of each run of rows.
    pub fn add_runs(&mut self, amounts: &Narrow, runs: &[(usize, usize)]) {
        let mut start = 0;
        for &(group, end) in runs {
            for values in amounts.values[start..end].chunks(MOST_COUNTED - 1) {
                let mut more = Tally::default();
                more.add(values.iter().fold(0, |sum, &value| value.wrapping_add(sum)), values.len());
                self.add_tally(group, more);
            }
            start = end;
        }
        assert_eq!(amounts.values.len(), start);
        self.add_wide(amounts, |row| runs[runs.partition_point(|&(_, end)| end <= row)].0);
    }

    /// `groups` has the number here of each group of `other`.
    pub fn merge(&mut self, other: Self, groups: &[usize]) {
        assert_eq!(other.tallies.len(), groups.len());
        groups.iter().zip(other.tallies).for_each(|(&group, more)| self.add_tally(group, more));
        other.carried.0.into_iter().for_each(|(group, (sum, count))| self.carried.add(groups[group], sum, count));
    }

    #[inline(always)]
    fn add_tally(&mut self, group: usize, more: Tally) {
        let tally = &mut self.tallies[group];
        if tally.count() + more.count() >= MOST_COUNTED {
            self.carried.take_over(group, tally);
        }
        tally.0 += more.0;
    }

    fn add_wide(&mut self, amounts: &Narrow, group_of: impl Fn(usize) -> usize) {
        amounts.wide.iter().for_each(|(row, word)| self.carried.add(group_of(*row), Wide::from_be_slice(word), 0));
    }

    pub fn bytes(&self) -> usize {
        self.tallies.capacity() * size_of::<Tally>() + self.carried.0.len() * 2 * size_of::<(usize, Wide, usize)>()
    }

    /// Each group's state, which is its sum and its count. It then starts anew.
    pub fn take(&mut self) -> Result<[ArrayRef; 2]> {
        let Self { tallies, carried } = std::mem::take(self);
        let mut counts = Vec::from_iter(tallies.iter().map(|tally| tally.count() as i64));
        carried.0.iter().for_each(|(&group, &(_, count))| counts[group] += count as i64);
        let mut carried = carried.0.iter();
        let mut next = carried.next();
        let sums = numbers(tallies.len(), |group, out| {
            match next.filter(|&(&own, _)| own == group) {
                None => number::write_i128(tallies[group].sum() as i128, out),
                Some((_, (sum, _))) => {
                    number::write_whole(false, &(sum + Wide::from(tallies[group].sum())).to_be_bytes::<40>(), out);
                    next = carried.next();
                }
            }
            Ok(())
        })?;
        Ok([sums, Arc::new(Int64Array::from(counts))])
    }
}

#[cfg(test)]
mod tests {
    use super::super::sum::{Total, partial_state};
    use super::*;
    use alloy_primitives::U256;
    use datafusion::arrow::array::AsArray;

    #[test]
    fn more_of_the_largest_amounts_than_a_tally_holds_give_the_states_of_a_plain_sum() {
        let ends = [MOST_COUNTED, MOST_COUNTED + 1, 3 * MOST_COUNTED + 2];
        let words = Vec::from_iter((0..ends[2]).map(|row| match row.checked_sub(ends[0]).map(|row| row % 40_000) {
            Some(0) => U256::MAX.to_be_bytes(),
            Some(1) => (U256::ONE << (8 * Narrow::BYTES)).to_be_bytes(),
            _ => (U256::MAX >> (256 - 8 * Narrow::BYTES)).to_be_bytes(),
        }));
        let (mut amounts, mut sums) = (Narrow { values: vec![0; ends[2]], wide: Vec::new() }, NarrowSums::default());
        words.iter().enumerate().for_each(|(row, word)| amounts.set(row, word));
        let (runs, mut groups) = ([(2, ends[0]), (0, ends[1]), (1, ends[2])], Vec::new());
        let mut totals = vec![Total::default(); 3];
        for (group, end) in runs {
            let own = words[groups.len()..end].repeat(3);
            let plain = numbers(own.len(), |row, out| {
                scalars::whole::write_word(&own[row], false, out);
                Ok(())
            });
            totals[group].add_all(plain.unwrap().as_binary(), 1).unwrap();
            groups.resize(end, group);
        }
        sums.resize(3);
        sums.add_runs(&amounts, &runs);
        sums.add_rows(&amounts, &groups);
        let mut other = NarrowSums::default();
        other.resize(3);
        other.add_runs(&amounts, &[(0, ends[0]), (1, ends[1]), (2, ends[2])]);
        sums.merge(other, &runs.map(|(group, _)| group));
        assert_eq!(sums.take().unwrap()[..], partial_state(&totals).unwrap());
    }
}

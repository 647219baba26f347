//! Grouped sums of amounts that come straight from a scan, and so were never turned into sortable bytes.

use super::sum::{Total, partial_state};
use datafusion::{arrow::array::ArrayRef, common::Result};
use scalars::narrow::Narrow;

/// The first phase of [`Summing`](super::sum::Summing) for such amounts.
#[derive(Default)]
pub struct NarrowSums {
    totals: Vec<Total>,
    /// What those have allocated.
    long_bytes: usize,
}

impl NarrowSums {
    /// Makes room for so many groups.
    pub fn resize(&mut self, groups: usize) {
        self.totals.resize_with(groups, Total::default);
    }

    /// `groups` has the group of each row.
    pub fn add_rows(&mut self, amounts: &Narrow, groups: &[usize]) {
        assert_eq!(amounts.values.len(), groups.len());
        let totals = &mut self.totals[..];
        for (&value, &group) in amounts.values.iter().zip(groups) {
            totals[group].add_short(value, 1, &mut self.long_bytes);
        }
        self.add_wide(amounts, |row| groups[row]);
    }

    /// `runs` has the group and the end of each run of rows.
    pub fn add_runs(&mut self, amounts: &Narrow, runs: &[(usize, usize)]) {
        let mut start = 0;
        for &(group, end) in runs {
            let count = i32::try_from(end - start).expect("a run is short enough for its sum to fit");
            let sum = amounts.values[start..end].iter().fold(0, |sum, &value| value.wrapping_add(sum));
            self.totals[group].add_short(sum, count.into(), &mut self.long_bytes);
            start = end;
        }
        assert_eq!(amounts.values.len(), start);
        self.add_wide(amounts, |row| runs[runs.partition_point(|&(_, end)| end <= row)].0);
    }

    fn add_wide(&mut self, amounts: &Narrow, group_of: impl Fn(usize) -> usize) {
        for (row, word) in &amounts.wide {
            self.totals[group_of(*row)].add_long(false, word, &mut self.long_bytes);
        }
    }

    pub fn bytes(&self) -> usize {
        self.totals.capacity() * size_of::<Total>() + self.long_bytes
    }

    /// Each group's state, which is its sum and its count. It then starts anew.
    pub fn take(&mut self) -> Result<Vec<ArrayRef>> {
        partial_state(&std::mem::take(self).totals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bigdecimal::BigDecimal;

    #[test]
    fn a_total_that_outgrows_128_bits_stays_exact() {
        let (most, mut sums) = ((1 << (8 * Narrow::BYTES)) - 1, NarrowSums::default());
        let amounts = Narrow { values: vec![most; 3], wide: Vec::new() };
        sums.resize(2);
        sums.totals.iter_mut().for_each(|total| total.add_short(i128::MAX - most, 1, &mut 0));
        sums.add_rows(&amounts, &[0; 3]);
        sums.add_runs(&amounts, &[(1, 3)]);
        for total in &sums.totals {
            assert_eq!((total.value(), total.count), (BigDecimal::from(i128::MAX) + BigDecimal::from(2 * most), 4));
        }
    }
}

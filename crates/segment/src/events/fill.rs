//! The second half of reading a page: the values in its wide columns, of all its events or of just some.

use super::addresses::{OF_ADDRESSES, OF_CONTRACTS, TAG_BYTES, join};
use super::{NUMBER_BYTES, Page, TX_CELLS};
use crate::Damage;
use crate::decode::types::WORD;
use crate::pages::Chunks;
use ledger::Contracts;
use std::ops::Range;

/// A transaction's hash without its tag.
pub(super) const TX_CELL_BYTES: usize = WORD - TAG_BYTES;

/// The events whose values are wanted. Those of any other may read as zeros.
#[derive(Clone, Copy)]
pub enum Rows<'a> {
    All,
    Only(&'a [u32]),
}

/// What some rows need of each column. `None` is all entries.
struct Wanted {
    transactions: Vec<Range<usize>>,
    contracts: Option<Vec<u32>>,
    addresses: Option<Vec<u32>>,
    numbers: Vec<Range<usize>>,
}

impl Page {
    fn wanted(&self, rows: Rows<'_>) -> Wanted {
        let needs = self.needs;
        let Rows::Only(rows) = rows else {
            let transactions = Vec::from_iter(needs.tx_hash.then_some(0..self.tx_tags.len()));
            let numbers = if needs.numbers { self.numbers.all().into() } else { Vec::new() };
            return Wanted { transactions, contracts: None, addresses: None, numbers };
        };
        let rows = |is_needed: bool| rows[..if is_needed { rows.len() } else { 0 }].iter().copied();
        let addresses = |row| self.addresses.ids[self.addresses_of(row)].iter().copied();
        Wanted {
            transactions: rows(needs.tx_hash)
                .map(|row| self.tx_of[row as usize] as usize)
                .map(|tx| tx..tx + 1)
                .collect(),
            contracts: Some(rows(needs.contract).map(|row| self.contracts.ids[row as usize]).collect()),
            addresses: Some(rows(needs.addresses).flat_map(addresses).collect()),
            numbers: rows(needs.numbers).map(|row| self.numbers_of(row)).collect(),
        }
    }

    /// Adds the bytes of the file that [`Page::fill`] reads, in no order.
    pub fn add_ranges(&self, chunks: &Chunks<'_>, rows: Rows<'_>, ranges: &mut Vec<Range<u64>>) {
        let wanted = self.wanted(rows);
        ranges.extend(wanted.transactions.iter().map(|run| tx_cells(chunks, run)));
        ranges.extend(wanted.numbers.iter().map(|run| self.numbers.range(chunks, run)));
        self.contracts.add_ranges(wanted.contracts.as_deref(), ranges);
        self.addresses.add_ranges(wanted.addresses.as_deref(), ranges);
    }

    /// `contracts` must have passed [`crate::pages::Directory::check_contracts`].
    pub fn fill(&mut self, chunks: &Chunks<'_>, contracts: &Contracts, rows: Rows<'_>) -> Result<(), Damage> {
        let (wanted, contracts) = (self.wanted(rows), Some(contracts).filter(|_| !self.needs.skips_shared));
        let check = |column, filled: Option<()>| filled.ok_or_else(|| chunks.damage(column));
        check(TX_CELLS, self.fill_hashes(chunks, wanted.transactions))?;
        check(OF_CONTRACTS.cells, self.contracts.fill(chunks, contracts, wanted.contracts.as_deref()))?;
        check(OF_ADDRESSES.cells, self.addresses.fill(chunks, None, wanted.addresses.as_deref()))?;
        if self.needs.numbers {
            check(NUMBER_BYTES, self.numbers.fill(chunks, &wanted.numbers))?;
        }
        Ok(())
    }

    fn fill_hashes(&mut self, chunks: &Chunks<'_>, runs: Vec<Range<usize>>) -> Option<()> {
        let hashes = |run: &Range<usize>| {
            let range = Some(tx_cells(chunks, run)).filter(|range| range.end <= chunks.range(TX_CELLS).end)?;
            let cells = chunks.get(&range)?.as_chunks::<TX_CELL_BYTES>().0;
            Some(cells.iter().zip(&self.tx_tags[run.clone()]).map(|(cell, &tag)| join(cell, tag)))
        };
        match &runs[..] {
            [all] if all.len() == self.tx_tags.len() => self.tx_hashes = hashes(all)?.collect(),
            _ => {
                self.tx_hashes = vec![[0; WORD]; self.tx_tags.len()];
                for run in runs {
                    hashes(&run)?.zip(&mut self.tx_hashes[run]).for_each(|(hash, own)| *own = hash);
                }
            }
        }
        Some(())
    }
}

fn tx_cells(chunks: &Chunks<'_>, transactions: &Range<usize>) -> Range<u64> {
    let place = |nth: usize| chunks.range(TX_CELLS).start + (nth * TX_CELL_BYTES) as u64;
    place(transactions.start)..place(transactions.end)
}

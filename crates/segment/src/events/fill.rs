//! From an outline to a page: of all its events or of just some, and then with their values from the wide columns.

use super::addresses::{OF_ADDRESSES, OF_CONTRACTS, TAG_BYTES, join};
use super::numbers::Numbers;
use super::{Addresses, NUMBER_BYTES, Outline, Page, TX_CELLS};
use crate::Damage;
use crate::decode::types::WORD;
use crate::pages::{Chunks, Cut};
use ledger::Contracts;
use std::ops::Range;

/// A transaction's hash without its tag.
pub(super) const TX_CELL_BYTES: usize = WORD - TAG_BYTES;

/// As in [`Page::start`].
#[inline(always)]
fn start(address: u32, number: u32) -> u64 {
    u64::from(number) << 32 | u64::from(address)
}

/// The pages that these give have no hash, address or number until [`Page::fill`].
impl Outline {
    pub fn into_page(mut self) -> Page {
        let (cut @ Cut { transfers, .. }, needs) = (self.cut, self.needs);
        let mut page = Page { cut, needs, ..Page::default() };
        if needs.has_positions() {
            page.transactions = self.positions.transactions(0..self.positions.emitting.len());
            page.tx_cells.push(0..self.tx_tags.len());
            [page.tx_of, page.event_indexes] = self.positions.of_each_event().map(|all| match needs.only_transfers {
                true => self.order[..transfers as usize].iter().map(|&stored| all[stored as usize]).collect(),
                false => all,
            });
        }
        if needs.contract && !needs.only_transfers {
            self.contracts.ids = self.by_number(0, self.contracts.ids.iter().copied());
        }
        if needs.has_shapes() {
            page.shapes = self.shapes();
        }
        if needs.has_words() && !needs.only_transfers {
            let (of_transfer, [addresses, numbers]) = (|nth: u32| start(nth << 1, nth), &self.other_starts);
            let of_other = |(&address, &number)| start(address, number).wrapping_add(of_transfer(transfers));
            page.starts = self.by_number(
                0,
                (0..transfers)
                    .map(of_transfer)
                    .chain(addresses.iter().zip(numbers).take(self.other_shapes.len()).map(of_other)),
            );
        }
        let Self { order, borders, tx_tags, contracts, layouts, addresses, numbers, .. } = self;
        let order = if needs.only_transfers { Vec::new() } else { order };
        Page { order, borders, tx_tags, contracts, layouts, addresses, numbers, ..page }
    }

    /// A page whose only events are those with these `numbers`, which must rise. It costs little for each that is left out.
    pub fn into_page_of(self, chunks: &Chunks<'_>, numbers: &[u32]) -> Result<Page, Damage> {
        let (needs, ranks) = (self.needs, Vec::from_iter(numbers.iter().map(|&number| self.rank_of(number))));
        let mut order = Vec::from_iter(0..numbers.len() as u32);
        order.sort_by_key(|&nth| ranks[nth as usize] >= self.cut.transfers);
        let transfers = order.partition_point(|&nth| ranks[nth as usize] < self.cut.transfers) as u32;
        let borders =
            self.borders.iter().map(|border| numbers.partition_point(|number| number < border) as u32).collect();
        let mut page = Page {
            cut: Cut { events: numbers.len() as u32, transfers, ..self.cut },
            needs,
            borders,
            ..Page::default()
        };
        if needs.has_positions() {
            self.place(numbers, &mut page);
        }
        if needs.contract {
            page.contracts = match self.sparse {
                Some(_) => Addresses::seek_contracts(chunks, &ranks)?,
                None => self.contracts.select(ranks.iter().map(|&rank| rank as usize)),
            };
        }
        if needs.has_shapes() {
            let shape =
                |rank: &u32| rank.checked_sub(self.cut.transfers).map_or(0, |nth| self.other_shapes[nth as usize]);
            page.shapes = ranks.iter().map(shape).collect();
        }
        if needs.has_words() {
            let (mut addresses, mut runs, mut count) = (Vec::new(), Vec::new(), 0u32);
            page.starts = vec![0; numbers.len()];
            for &nth in &order {
                let [own, run] = self.words_of(ranks[nth as usize]);
                page.starts[nth as usize] = start(addresses.len() as u32, count);
                count = count.wrapping_add(run.len() as u32);
                addresses.extend(own.filter(|_| needs.addresses));
                runs.push(run);
            }
            page.addresses = match self.sparse.as_ref().filter(|_| needs.addresses) {
                Some(all) => Addresses::seek(chunks, OF_ADDRESSES, all, addresses.into_iter(), 0)?,
                None => self.addresses.select(addresses.into_iter()),
            };
            if needs.numbers {
                page.numbers = self.numbers_in(chunks, &runs)?;
            }
        }
        Ok(Page { order, layouts: self.layouts, ..page })
    }

    /// Just these runs of its numbers, which must rise.
    pub fn numbers_in(&self, chunks: &Chunks<'_>, runs: &[Range<usize>]) -> Result<Numbers, Damage> {
        let counts = [self.cut.transfers, self.other_starts[1][self.other_shapes.len()]].map(|count| count as usize);
        if self.sparse.is_some() { Numbers::seek(chunks, counts, runs) } else { Ok(self.numbers.select(runs)) }
    }

    /// Gives `page` the transactions of these events.
    fn place(&self, numbers: &[u32], page: &mut Page) {
        let mut places = Vec::new();
        for &number in numbers {
            let stored = if self.needs.only_transfers { self.order[number as usize] } else { number };
            let place = self.positions.transaction_of(stored);
            if places.last() != Some(&place) {
                places.push(place);
            }
            page.tx_of.push(places.len() as u32 - 1);
            page.event_indexes.push(stored - self.positions.events_of(place).start);
        }
        page.transactions = self.positions.transactions(places.iter().copied());
        if self.needs.tx_hash {
            (page.tx_tags, page.tx_cells) = places.iter().map(|&place| (self.tx_tags[place], place..place + 1)).unzip();
        }
    }
}

impl Page {
    /// Adds the bytes of the file that [`Page::fill`] reads, in no order.
    pub fn add_ranges(&self, chunks: &Chunks<'_>, ranges: &mut Vec<Range<u64>>) {
        ranges.extend(self.tx_cells.iter().map(|run| tx_cells(chunks, run)));
        ranges.extend_from_slice(&self.numbers.ranges);
        self.contracts.add_ranges(ranges);
        self.addresses.add_ranges(ranges);
    }

    /// `contracts` must have passed [`crate::pages::Directory::check_contracts`].
    pub fn fill(&mut self, chunks: &Chunks<'_>, contracts: &Contracts) -> Result<(), Damage> {
        let check = |column, filled: Option<()>| filled.ok_or_else(|| chunks.damage(column));
        check(TX_CELLS, self.fill_hashes(chunks))?;
        check(OF_CONTRACTS.cells, self.contracts.fill(chunks, Some(contracts).filter(|_| !self.needs.skips_shared)))?;
        check(OF_ADDRESSES.cells, self.addresses.fill(chunks, None))?;
        check(NUMBER_BYTES, self.numbers.fill(chunks))
    }

    fn fill_hashes(&mut self, chunks: &Chunks<'_>) -> Option<()> {
        for run in &self.tx_cells {
            let range = Some(tx_cells(chunks, run)).filter(|range| range.end <= chunks.range(TX_CELLS).end)?;
            let (cells, tags) =
                (chunks.get(&range)?.as_chunks::<TX_CELL_BYTES>().0, &self.tx_tags[self.tx_hashes.len()..]);
            self.tx_hashes.extend(cells.iter().zip(tags).map(|(cell, &tag)| join::<_, WORD>(cell, tag)));
        }
        Some(())
    }
}

fn tx_cells(chunks: &Chunks<'_>, transactions: &Range<usize>) -> Range<u64> {
    let place = |nth: usize| chunks.range(TX_CELLS).start + (nth * TX_CELL_BYTES) as u64;
    place(transactions.start)..place(transactions.end)
}

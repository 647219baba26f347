//! All of a page's events or some of them, numbered from 0, with lists that find any part of each.

use super::numbers::Numbers;
use super::positions::Transaction;
use super::{Addresses, Layout, Needs, Outline, outline};
use crate::decode::types::Word;
use crate::pages::{Chunks, Cut};
use crate::scratch;
use crate::{Damage, lanes};
use corvid::{Position, Span, word};
use ledger::Contracts;
use std::ops::Range;

/// What was not needed is empty.
///
/// `addresses` and `numbers` have the words of all transfers first, and then those of the other events.
#[derive(Default)]
pub struct Page {
    /// It counts only the events that are here.
    pub cut: Cut,
    pub(super) needs: Needs,
    /// The numbers of the transfers, and then of the other events. A whole page of only transfers has none.
    pub(super) order: Vec<u32>,
    /// Each event's index in its transaction.
    pub(super) event_indexes: Vec<u32>,
    /// Where each block's events start, and then where the last one's end.
    pub(super) borders: Vec<u32>,
    pub(super) transactions: Vec<Transaction>,
    /// For each event, its place in `transactions`, `tx_tags` and `tx_hashes`.
    pub tx_of: Vec<u32>,
    pub(super) tx_tags: Vec<u16>,
    /// The runs of the stored transactions that those are.
    pub(super) tx_cells: Vec<Range<usize>>,
    pub tx_hashes: Vec<Word>,
    /// With an ID for each event.
    pub contracts: Addresses,
    /// The first is that of transfers, even if there are none.
    pub layouts: Vec<Layout>,
    /// For each event, its place in `layouts`.
    pub shapes: Vec<u32>,
    pub addresses: Addresses,
    /// For each event, the number of addresses before its own in the low half, and of numbers in the high.
    /// A whole page of only transfers needs none.
    pub(super) starts: Vec<u64>,
    /// The words that are no addresses.
    pub numbers: Numbers,
}

impl Page {
    /// Reads what is needed of all events.
    pub fn read(chunks: &Chunks<'_>, needs: Needs, contracts: &Contracts) -> Result<Self, Damage> {
        chunks.directory.check_contracts(contracts)?;
        let mut page = Outline::read(chunks, needs)?.into_page();
        page.fill(chunks, contracts)?;
        Ok(page)
    }

    /// The numbers of the ERC-20 transfers. The nth has the addresses 2n and 2n + 1, and the number n.
    pub fn transfers(&self) -> &[u32] {
        &self.order[..self.cut.transfers as usize]
    }

    /// The numbers of the other events.
    pub fn others(&self) -> &[u32] {
        &self.order[self.cut.transfers as usize..]
    }

    /// The numbers of the page's events in `span`. It needs blocks, unless `span` has the whole page.
    pub fn events_in(&self, span: Span) -> Range<u32> {
        outline::events_in(self.cut, &self.borders, span)
    }

    /// Those of `numbers` that pass a test. Events of all kinds are mixed at random, so the loop has no branch.
    #[inline(always)]
    pub fn pick(&self, numbers: impl ExactSizeIterator<Item = u32>, passes: impl Fn(u32) -> bool) -> Vec<u32> {
        let (mut picked, mut len) = (scratch::zeros(numbers.len()), 0usize);
        for number in numbers {
            picked[len] = number;
            len = len.wrapping_add(passes(number).into());
        }
        picked.truncate(len);
        picked
    }

    #[inline(always)]
    pub fn position(&self, event: u32) -> Position {
        let tx = &self.transactions[self.tx_of[event as usize] as usize];
        Position { block: tx.block, tx_index: tx.index, event_index: self.event_indexes[event as usize] }
    }

    #[inline(always)]
    pub fn layout(&self, event: u32) -> &Layout {
        &self.layouts[self.shapes[event as usize] as usize]
    }

    /// The places of an event's first address and first form among the page's.
    #[inline(always)]
    pub fn start(&self, event: u32) -> (usize, usize) {
        let Some(&start) = self.starts.get(event as usize) else {
            assert!(self.needs.only_transfers, "the page has no words of this event");
            return (2 * event as usize, event as usize);
        };
        (start as u32 as usize, (start >> 32) as usize)
    }

    /// The places of an event's addresses among the page's.
    #[inline(always)]
    pub fn addresses_of(&self, event: u32) -> Range<usize> {
        let start = self.start(event).0;
        start..start + self.layout(event).counts[0] as usize
    }

    /// The same for its other words.
    #[inline(always)]
    pub fn numbers_of(&self, event: u32) -> Range<usize> {
        let start = self.start(event).1;
        start..start + self.layout(event).counts[1] as usize
    }

    /// At least the events with a word from 2^96 to 2^160 that is not stored as an address, some perhaps twice.
    pub fn may_name_by_number(&self) -> impl Iterator<Item = u32> {
        let long = lanes::places(self.numbers.forms.iter().map(|&form| word::can_hold_name(form)));
        let names = self.pick(long.into_iter(), |nth| self.number(nth as usize)[..12] == [0; 12]);
        names.into_iter().map(|nth| self.event_of_number(nth))
    }

    /// The page's nth word that is no address.
    #[inline(always)]
    pub fn number(&self, nth: usize) -> Word {
        self.numbers.view().get(nth)
    }

    /// The event that has the page's nth word that is no address.
    pub fn event_of_number(&self, nth: u32) -> u32 {
        let others = self.others();
        let other = || others[others.partition_point(|&event| self.start(event).1 <= nth as usize) - 1];
        self.transfers().get(nth as usize).copied().unwrap_or_else(other)
    }
}

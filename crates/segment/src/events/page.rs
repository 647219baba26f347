//! A page whose narrow columns are unpacked, so that any of its events can be found by its number in the page.

use super::addresses::OF_ADDRESSES;
use super::numbers::Numbers;
use super::positions::{self, Transaction};
use super::{Addresses, IS_TRANSFER, Layout, Needs, Rows, SHAPES, Shape, TX_COUNT, TX_EVENTS, TX_TAGS};
use crate::decode::types::Word;
use crate::error::bad;
use crate::pages::{Chunks, Cut};
use crate::{Damage, lanes};
use corvid::{Height, Position, Span, word};
use fearless_simd::{Level, Simd, dispatch};
use ledger::Contracts;
use std::ops::Range;

/// What was not needed is empty.
///
/// `addresses` and `numbers` have the words of all transfers first, and then those of the other events.
pub struct Page {
    /// If the page has only its transfers, they are all the events that this counts.
    pub cut: Cut,
    pub(super) needs: Needs,
    /// The numbers of the transfers, and then of the other events.
    order: Vec<u32>,
    /// Each event's index in its transaction.
    pub(super) event_indexes: Vec<u32>,
    /// Where each block's events start, and then where the last one's end.
    borders: Vec<u32>,
    pub(super) transactions: Vec<Transaction>,
    /// For each event, its place in `transactions`, `tx_tags` and `tx_hashes`.
    pub tx_of: Vec<u32>,
    pub tx_tags: Vec<u16>,
    pub tx_hashes: Vec<Word>,
    /// With an ID for each event.
    pub contracts: Addresses,
    /// The first is that of transfers, even if there are none.
    pub layouts: Vec<Layout>,
    /// For each event, its place in `layouts`.
    pub shapes: Vec<u32>,
    pub addresses: Addresses,
    /// For each event, the number of addresses before its own in the low half, and of numbers in the high.
    starts: Vec<u64>,
    /// The words that are no addresses.
    pub numbers: Numbers,
}

impl Page {
    /// Reads what is needed of all events.
    pub fn read(chunks: &Chunks<'_>, needs: Needs, contracts: &Contracts) -> Result<Self, Damage> {
        chunks.directory.check_contracts(contracts)?;
        let mut page = Self::outline(chunks, needs)?;
        page.fill(chunks, contracts, Rows::All)?;
        Ok(page)
    }

    /// Reads the narrow columns. The page has no hash, address or number until [`Page::fill`].
    pub fn outline(chunks: &Chunks<'_>, needs: Needs) -> Result<Self, Damage> {
        let (order, event_indexes, borders, transactions, tx_of, tx_tags, tx_hashes) = Default::default();
        let (contracts, layouts, shapes, addresses, starts, numbers) = Default::default();
        #[rustfmt::skip]
        let mut page = Self {
            cut: chunks.cut, needs, order, event_indexes, borders, transactions, tx_of, tx_tags, tx_hashes,
            contracts, layouts, shapes, addresses, starts, numbers,
        };
        if needs.has_order() {
            let bits = chunks.blob(IS_TRANSFER)?;
            page.order = dispatch!(Level::new(), simd => self::order(simd, chunks.cut, bits))
                .ok_or_else(|| chunks.damage(IS_TRANSFER))?;
        }
        if needs.has_blocks() {
            page.read_positions(chunks)?;
        }
        if needs.only_transfers {
            page.drop_others();
        }
        if needs.contract {
            page.contracts = Addresses::of_contracts(chunks, needs.only_transfers)?;
            if !needs.only_transfers {
                page.contracts.ids = page.by_event(&page.order, page.contracts.ids.iter().copied());
            }
        }
        if needs.has_shapes() {
            page.read_shapes(chunks)?;
        }
        if needs.has_words() {
            page.read_words(chunks)?;
        }
        Ok(page)
    }

    fn read_positions(&mut self, chunks: &Chunks<'_>) -> Result<(), Damage> {
        let (counts, events, damage) = (chunks.numbers(TX_COUNT)?, chunks.numbers(TX_EVENTS)?, || bad("positions"));
        if self.needs.has_positions() {
            (self.borders, self.transactions, self.tx_of) =
                positions::transactions(self.cut, &counts, &events).ok_or_else(damage)?;
            let transactions = &self.transactions[..];
            let index =
                |(event, &tx): (usize, &u32)| (event as u32).wrapping_sub(transactions[tx as usize].first_event);
            self.event_indexes = self.tx_of.iter().enumerate().map(index).collect();
        } else {
            self.borders = positions::borders(self.cut, &counts, &events).ok_or_else(damage)?;
        }
        if self.needs.tx_hash {
            self.tx_tags = chunks.fixed(TX_TAGS)?.iter().map(|&tag| u16::from_le_bytes(tag)).collect();
            (self.tx_tags.len() == self.transactions.len()).then_some(()).ok_or_else(damage)?;
        }
        Ok(())
    }

    /// Numbers the transfers from 0.
    fn drop_others(&mut self) {
        let mut stored = std::mem::replace(&mut self.order, Vec::from_iter(0..self.cut.transfers));
        stored.truncate(self.cut.transfers as usize);
        self.borders.iter_mut().for_each(|border| *border = stored.partition_point(|number| number < border) as u32);
        if self.needs.has_positions() {
            for list in [&mut self.tx_of, &mut self.event_indexes] {
                *list = stored.iter().map(|&number| list[number as usize]).collect();
            }
        }
        self.cut.events = self.cut.transfers;
    }

    fn read_shapes(&mut self, chunks: &Chunks<'_>) -> Result<(), Damage> {
        let ids = if self.needs.only_transfers { Vec::new() } else { chunks.numbers(SHAPES)? };
        self.layouts =
            if self.needs.only_transfers { vec![Layout::new(Shape::TRANSFER)] } else { Layout::all(chunks)? };
        let listed = self.layouts.len() as u32 - 1;
        if !ids.iter().fold(ids.len() == self.others().len(), |all, &id| all & (id < listed)) {
            return Err(chunks.damage(SHAPES));
        }
        self.shapes = self.by_event(self.others(), ids.iter().map(|id| id.wrapping_add(1)));
        Ok(())
    }

    fn read_words(&mut self, chunks: &Chunks<'_>) -> Result<(), Damage> {
        let (starts, at) = self.word_starts().ok_or_else(|| chunks.damage(SHAPES))?;
        self.starts = starts;
        let (transfers, streams) = (self.cut.transfers as usize, 2 - usize::from(self.needs.only_transfers));
        if self.needs.addresses {
            let uses = [2 * transfers, at as u32 as usize - 2 * transfers];
            self.addresses = Addresses::outline(chunks, OF_ADDRESSES, &uses[..streams], 0)?;
        }
        if self.needs.numbers {
            self.numbers = Numbers::outline(chunks, &[transfers, (at >> 32) as usize - transfers][..streams])?;
        }
        Ok(())
    }

    /// Gives `starts`, and where the last event ends, unless a half would overflow.
    fn word_starts(&self) -> Option<(Vec<u64>, u64)> {
        let counts: Vec<u64> = self.layouts.iter().map(|layout| layout.counts).collect();
        let of_transfer = |nth: u32| u64::from(nth) << 32 | u64::from(nth) << 1;
        // With more events, the count of addresses could overflow.
        let mut at = (self.cut.events < 1 << 27).then_some(of_transfer(self.cut.transfers))?;
        let of_transfers = (0..self.cut.transfers).map(of_transfer);
        if self.others().is_empty() {
            return Some((of_transfers.collect(), at));
        }
        let (mut starts, shapes) = (self.by_event(self.transfers(), of_transfers), &self.shapes[..]);
        for &number in self.others() {
            starts[number as usize] = at;
            at = at.checked_add(counts[shapes[number as usize] as usize])?;
        }
        Some((starts, at))
    }

    /// A list by event number, in which these events have `values` and the others 0.
    #[inline(always)]
    fn by_event<T: Copy + Default>(&self, numbers: &[u32], values: impl Iterator<Item = T>) -> Vec<T> {
        let mut all = vec![T::default(); self.cut.events as usize];
        numbers.iter().zip(values).for_each(|(&number, value)| all[number as usize] = value);
        all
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
        let own = self.cut.span;
        let border = |block: Height| match block {
            _ if block <= own.start => 0,
            _ if block >= own.end => self.cut.events,
            _ => self.borders[(block - own.start) as usize],
        };
        border(span.start)..border(span.end.max(span.start))
    }

    /// The block of each of these events, which must rise.
    pub fn blocks(&self, numbers: &[u32]) -> Vec<i64> {
        let mut blocks = Vec::with_capacity(numbers.len());
        for (block, &end) in self.cut.span.heights().zip(&self.borders[1..]) {
            blocks.resize(numbers.partition_point(|&number| number < end), block as i64);
        }
        blocks
    }

    /// See [`super::pick`].
    #[inline(always)]
    pub fn pick(&self, numbers: impl ExactSizeIterator<Item = u32>, passes: impl Fn(u32) -> bool) -> Vec<u32> {
        super::pick(numbers, passes)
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
        let start = self.starts[event as usize];
        (start as u32 as usize, (start >> 32) as usize)
    }

    /// The places of an event's addresses among the page's.
    #[inline(always)]
    pub fn addresses_of(&self, event: u32) -> Range<usize> {
        let start = self.start(event).0;
        start..start + self.layout(event).counts as u32 as usize
    }

    /// The same for its other words.
    #[inline(always)]
    pub fn numbers_of(&self, event: u32) -> Range<usize> {
        let start = self.start(event).1;
        start..start + (self.layout(event).counts >> 32) as usize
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

    /// The event that has the page's nth address.
    pub fn event_of_address(&self, nth: u32) -> u32 {
        self.event_of(nth / 2, |event| self.start(event).0 <= nth as usize)
    }

    /// The event that has the page's nth word that is no address.
    pub(super) fn event_of_number(&self, nth: u32) -> u32 {
        self.event_of(nth, |event| self.start(event).1 <= nth as usize)
    }

    /// The nth transfer, or if there is none, the last other event that `starts_by` the word.
    fn event_of(&self, transfer: u32, starts_by: impl Fn(u32) -> bool) -> u32 {
        let other = || self.others()[self.others().partition_point(|&event| starts_by(event)) - 1];
        self.transfers().get(transfer as usize).copied().unwrap_or_else(other)
    }
}

/// The places of the bits that are set, and then of the others, if they are as many as `cut` says.
#[inline(always)]
fn order(simd: impl Simd, cut: Cut, bits: &[u8]) -> Option<Vec<u32>> {
    let (events, transfers) = (cut.events as usize, cut.transfers as usize);
    let ones: usize = bits.iter().map(|byte| byte.count_ones() as usize).sum();
    if (bits.len(), ones) != (events.div_ceil(8), transfers)
        || bits.get(events / 8).is_some_and(|it| it >> (events % 8) != 0)
    {
        return None;
    }
    let (mut order, mut len) = (vec![0; 8 * bits.len() + 8], 0);
    for flip in [0, 0xff] {
        for (nth, byte) in bits.iter().enumerate() {
            super::places::list(simd, byte ^ flip, nth << 3, &mut order[len..]);
            len += (byte ^ flip).count_ones() as usize;
        }
    }
    order.truncate(events);
    Some(order)
}

//! A page's narrow columns, unpacked but left in their stored order. They tell which events may be wanted.
//!
//! An event's *number* is its place in the page. Its *rank* is its place in the columns, where all transfers come first.

use super::addresses::OF_ADDRESSES;
use super::numbers::Numbers;
use super::positions::Positions;
use super::{Addresses, IS_TRANSFER, Layout, Needs, References, SHAPES, Shape, TX_TAGS, places};
use crate::pages::{Chunks, Cut};
use crate::{Damage, lanes};
use corvid::{Position, Span};
use fearless_simd::{Level, Simd, dispatch};
use std::ops::Range;

/// What was not needed is empty.
#[derive(Default)]
pub struct Outline {
    /// If only transfers are needed, they are all the events that this counts, and their numbers are their ranks.
    pub cut: Cut,
    pub(super) needs: Needs,
    /// For each rank, the event's number among all that are stored.
    pub(super) order: Vec<u32>,
    pub(super) positions: Positions,
    /// Where each block's events start, and then where the last one's end.
    pub(super) borders: Vec<u32>,
    /// Of the emitting transactions.
    pub tx_tags: Vec<u16>,
    /// With an ID for each rank.
    pub contracts: Addresses,
    /// The first is that of transfers, even if there are none.
    pub layouts: Vec<Layout>,
    /// For each event that is no transfer, its place in `layouts`.
    pub other_shapes: Vec<u32>,
    /// For each of those and then the end, how many addresses and how many numbers they have before it.
    pub(super) other_starts: [Vec<u32>; 2],
    pub addresses: Addresses,
    pub numbers: Numbers,
    /// Set in a sparse outline, which has these references to addresses in place of its contracts, addresses and numbers.
    pub sparse: Option<References>,
}

impl Outline {
    pub fn read(chunks: &Chunks<'_>, needs: Needs) -> Result<Self, Damage> {
        let mut outline = Self::with_words(chunks, needs, None)?;
        if needs.contract {
            outline.contracts = Addresses::of_contracts(chunks, needs.only_transfers)?;
        }
        outline.placed(chunks)
    }

    /// Costs much less, but makes a page only of [some events](Outline::into_page_of).
    pub fn read_sparse(chunks: &Chunks<'_>, needs: Needs) -> Result<Self, Damage> {
        Self::read_unplaced(chunks, needs)?.placed(chunks)
    }

    /// A sparse outline that knows its events only by their ranks, until it is [placed](Self::placed).
    pub fn read_unplaced(chunks: &Chunks<'_>, needs: Needs) -> Result<Self, Damage> {
        Self::with_words(chunks, needs, Some(References::default()))
    }

    fn with_words(chunks: &Chunks<'_>, needs: Needs, sparse: Option<References>) -> Result<Self, Damage> {
        let mut outline = Self { cut: chunks.cut, needs, sparse, ..Self::default() };
        if needs.only_transfers {
            outline.cut.events = chunks.cut.transfers;
        }
        if needs.has_shapes() {
            outline.read_shapes(chunks)?;
        }
        if needs.has_words() {
            outline.read_words(chunks)?;
        }
        Ok(outline)
    }

    /// Adds the events' numbers, blocks and transactions.
    pub fn placed(self, chunks: &Chunks<'_>) -> Result<Self, Damage> {
        let (needs, mut outline) = (self.needs, self);
        if needs.has_order() {
            let bits = chunks.blob(IS_TRANSFER)?;
            let order = dispatch!(Level::new(), simd => order(simd, chunks.cut, bits));
            outline.order = order.ok_or_else(|| chunks.damage(IS_TRANSFER))?;
        }
        if needs.has_blocks() {
            outline.positions = Positions::read(chunks)?;
            outline.borders = outline.positions.borders().map(|border| outline.events_before(border)).collect();
        }
        if needs.tx_hash {
            outline.tx_tags = chunks.fixed(TX_TAGS)?.iter().map(|&tag| u16::from_le_bytes(tag)).collect();
            if outline.tx_tags.len() != outline.positions.emitting.len() {
                return Err(chunks.damage(TX_TAGS));
            }
        }
        Ok(outline)
    }

    fn read_shapes(&mut self, chunks: &Chunks<'_>) -> Result<(), Damage> {
        if self.needs.only_transfers {
            self.layouts = vec![Layout::new(Shape::TRANSFER)];
            return Ok(());
        }
        (self.layouts, self.other_shapes) = (Layout::all(chunks)?, chunks.numbers(SHAPES)?);
        let (listed, others) = (self.layouts.len() as u32 - 1, (self.cut.events - self.cut.transfers) as usize);
        if !self.other_shapes.iter().fold(self.other_shapes.len() == others, |all, &id| all & (id < listed)) {
            return Err(chunks.damage(SHAPES));
        }
        self.other_shapes.iter_mut().for_each(|id| *id = id.wrapping_add(1));
        Ok(())
    }

    fn read_words(&mut self, chunks: &Chunks<'_>) -> Result<(), Damage> {
        let (transfers, mut totals) = (self.cut.transfers as usize, [0; 2]);
        for (kind, (starts, total)) in self.other_starts.iter_mut().zip(&mut totals).enumerate() {
            let by_shape = Vec::from_iter(self.layouts.iter().map(|layout| layout.counts[kind]));
            let counts = lanes::look_up(&by_shape, &self.other_shapes);
            // If the starts have wrapped, no column is as long as the total.
            (*starts, *total) = (lanes::sums_before(counts.iter().copied()), lanes::sum(&counts) as usize);
        }
        let columns = 2 - usize::from(self.needs.only_transfers);
        if let Some(references) = &mut self.sparse {
            if totals.iter().any(|&total| total > u32::MAX as usize) {
                return Err(chunks.damage(SHAPES));
            } else if self.needs.addresses {
                *references =
                    References::read(chunks, OF_ADDRESSES.references, &[2 * transfers, totals[0]][..columns])?;
            }
            return Ok(());
        }
        if self.needs.addresses {
            self.addresses = Addresses::outline(chunks, OF_ADDRESSES, &[2 * transfers, totals[0]][..columns], 0)?;
        }
        if self.needs.numbers {
            self.numbers = Numbers::outline(chunks, &[transfers, totals[1]][..columns])?;
        }
        Ok(())
    }

    /// How many of the first `stored` events count.
    fn events_before(&self, stored: u32) -> u32 {
        if self.needs.only_transfers { self.transfers_before(stored) } else { stored }
    }

    pub(super) fn transfers_before(&self, stored: u32) -> u32 {
        self.order[..self.cut.transfers as usize].partition_point(|&number| number < stored) as u32
    }

    /// The numbers of the events in `span`. It needs blocks, unless `span` has the whole page.
    pub fn events_in(&self, span: Span) -> Range<u32> {
        events_in(self.cut, &self.borders, span)
    }

    /// The number of the event at a position, if it has one there. It needs blocks.
    pub fn number_at(&self, position: Position) -> Option<u32> {
        let stored = self.positions.event_at(position)?;
        let number = self.events_before(stored);
        let is_counted = || number < self.cut.transfers && self.order[number as usize] == stored;
        (!self.needs.only_transfers || is_counted()).then_some(number)
    }

    /// The numbers of the nth emitting transaction's events.
    pub fn events_of_transaction(&self, nth: u32) -> Range<u32> {
        let stored = self.positions.events_of(nth as usize);
        self.events_before(stored.start)..self.events_before(stored.end)
    }

    pub fn number_of(&self, rank: u32) -> u32 {
        if self.needs.only_transfers { rank } else { self.order[rank as usize] }
    }

    /// The inverse of [`Outline::number_of`]. Where no column by rank was needed, it is the number.
    pub(super) fn rank_of(&self, number: u32) -> u32 {
        if self.needs.only_transfers || !self.needs.has_order() {
            return number;
        }
        let before = self.transfers_before(number);
        let is_transfer = before < self.cut.transfers && self.order[before as usize] == number;
        if is_transfer { before } else { self.cut.transfers + number - before }
    }

    /// The places of an event's addresses and of its numbers among the page's.
    pub fn words_of(&self, rank: u32) -> [Range<usize>; 2] {
        let (rank, transfers) = (rank as usize, self.cut.transfers as usize);
        [(2, &self.other_starts[0]), (1, &self.other_starts[1])].map(|(each, starts)| {
            match rank.checked_sub(transfers) {
                None => each * rank..each * (rank + 1),
                Some(nth) => each * transfers + starts[nth] as usize..each * transfers + starts[nth + 1] as usize,
            }
        })
    }

    /// The rank of the event that has the page's nth address.
    pub fn rank_of_address(&self, nth: u32) -> u32 {
        let other = |nth| self.cut.transfers + self.other_starts[0].partition_point(|&start| start <= nth) as u32 - 1;
        nth.checked_sub(2 * self.cut.transfers).map_or(nth / 2, other)
    }

    /// For each event, its place in `layouts`.
    pub fn shapes(&self) -> Vec<u32> {
        self.by_number(self.cut.transfers, self.other_shapes.iter().copied())
    }

    /// A list by number, in which the events from the rank `first` on have `values`, and the others 0.
    #[inline(always)]
    pub(super) fn by_number<T: Copy + Default>(&self, first: u32, values: impl Iterator<Item = T>) -> Vec<T> {
        if self.needs.only_transfers {
            return std::iter::repeat_n(T::default(), first as usize).chain(values).collect();
        }
        let (mut all, numbers) = (vec![T::default(); self.cut.events as usize], &self.order[first as usize..]);
        values.enumerate().for_each(|(nth, value)| all[numbers[nth] as usize] = value);
        all
    }
}

pub(super) fn events_in(cut: Cut, borders: &[u32], span: Span) -> Range<u32> {
    let border = |block| match block {
        _ if block <= cut.span.start => 0,
        _ if block >= cut.span.end => cut.events,
        _ => borders[(block - cut.span.start) as usize],
    };
    border(span.start)..border(span.end.max(span.start))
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
            places::list(simd, byte ^ flip, nth << 3, &mut order[len..]);
            len += (byte ^ flip).count_ones() as usize;
        }
    }
    order.truncate(events);
    Some(order)
}

//! A page whose narrow columns are unpacked, so that any of its events can be found by its number in the page.

use super::places::{self, GROUP};
use super::shape::PARTY_SLOTS;
use super::{ADDRESS, BYTES, CONTRACT, FORM, SHAPE, Shape, TX_COUNT, TX_EVENTS, TX_HASH};
use crate::Damage;
use crate::decode::types::{WORD, Word};
use crate::error::bad;
use crate::pages::{Chunks, Cut, Ids};
use crate::whole;
use corvid::{Height, Position, Span, body::EVENT_HEAD_BYTES, word};
use std::ops::Range;

/// The parts of events that are wanted. The others are not read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Needs {
    /// Each event's block. Positions have that too.
    pub blocks: bool,
    pub positions: bool,
    pub tx_hash: bool,
    pub contract: bool,
    /// `topic0`, and the number of topics and of data bytes.
    pub shape: bool,
    /// The words that are stored as addresses.
    pub addresses: bool,
    /// The other words.
    pub numbers: bool,
}

impl Needs {
    pub const ALL: Self = Self {
        blocks: true,
        positions: true,
        tx_hash: true,
        contract: true,
        shape: true,
        addresses: true,
        numbers: true,
    };

    fn has_positions(self) -> bool {
        self.positions || self.tx_hash
    }

    fn has_words(self) -> bool {
        self.numbers || self.addresses
    }

    fn has_shapes(self) -> bool {
        self.shape || self.has_words()
    }

    pub fn columns(self) -> Vec<usize> {
        let wanted = [
            (TX_HASH, self.tx_hash),
            (TX_COUNT, self.blocks || self.has_positions()),
            (TX_EVENTS, self.blocks || self.has_positions()),
            (CONTRACT, self.contract),
            (SHAPE, self.has_shapes()),
            (FORM, self.numbers),
            (BYTES, self.numbers),
            (ADDRESS, self.addresses),
        ];
        wanted.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }
}

/// A shape, with what follows from it.
#[derive(Clone, Copy)]
pub struct Layout {
    pub shape: Shape,
    pub is_transfer: bool,
    pub(super) words: u32,
    /// In the chain's form, with its head.
    pub(super) bytes: u64,
    /// Where its words start, from its head, and the set of its first group that are no addresses.
    pub(super) words_at: u8,
    pub(super) numbers: u8,
    /// Whether `topic1` or `topic2` is no address.
    pub(super) has_number_for_party: bool,
    /// Whether that is so, it has more than a group of words, or it ends in part of one.
    pub(super) is_unusual: bool,
    /// How many of its words are addresses, and how many forms, as in [`Page::starts`].
    counts: u64,
}

/// An emitting transaction.
#[derive(Clone, Copy)]
pub(super) struct Transaction {
    pub block: Height,
    pub index: u32,
    pub first_event: u32,
    pub events: u32,
}

/// What was not needed is empty.
pub struct Page<'a> {
    pub cut: Cut,
    /// Where each block's events start, and then where the last one's end.
    borders: Vec<u32>,
    pub(super) transactions: Vec<Transaction>,
    /// For each event, its place in `transactions` and `tx_hashes`.
    pub tx_of: Vec<u32>,
    pub tx_hashes: &'a [Word],
    pub contracts: Ids<'a, 20>,
    pub layouts: Vec<Layout>,
    /// For each event, its place in `layouts`.
    pub shapes: Vec<u32>,
    pub addresses: Ids<'a, 20>,
    /// For each event and then the end, the number of addresses before it in the low half, and of forms in the high.
    starts: Vec<u64>,
    /// For each word that is no address, its form and where its bytes start.
    forms: Vec<u32>,
    offsets: Vec<u32>,
    bytes: &'a [u8],
}

impl<'a> Page<'a> {
    pub fn read(chunks: &Chunks<'a>, needs: Needs) -> Result<Self, Damage> {
        let (cut, events) = (chunks.cut, chunks.cut.events as usize);
        let ids = |column, is_needed| if is_needed { chunks.ids(column) } else { Ok(Ids::default()) };
        let (contracts, addresses) = (ids(CONTRACT, needs.contract)?, ids(ADDRESS, needs.addresses)?);
        let shapes = if needs.has_shapes() { chunks.ids(SHAPE)? } else { Ids::default() };
        let layouts: Vec<_> = shapes.entries.iter().map(layout).collect::<Option<_>>().ok_or_else(|| bad("shapes"))?;
        let starts = if needs.has_words() { starts(&layouts, &shapes.ids) } else { Some(vec![0]) };
        let starts = starts.ok_or_else(|| bad("shapes"))?;
        let (forms, bytes) =
            if needs.numbers { (chunks.numbers(FORM)?, chunks.blob(BYTES)?) } else { Default::default() };
        let offsets = offsets(&forms, bytes.len()).ok_or_else(|| bad("words"))?;
        let tx_hashes = if needs.tx_hash { chunks.fixed(TX_HASH)? } else { &[] };
        let (borders, transactions, tx_of) = match needs.has_positions() {
            true => positions(cut, &chunks.numbers(TX_COUNT)?, &chunks.numbers(TX_EVENTS)?)
                .ok_or_else(|| bad("positions"))?,
            false if needs.blocks => {
                let borders = borders(cut, &chunks.numbers(TX_COUNT)?, &chunks.numbers(TX_EVENTS)?);
                (borders.ok_or_else(|| bad("positions"))?, Vec::new(), Vec::new())
            }
            false => Default::default(),
        };
        let end = starts[starts.len() - 1];
        let lengths = [
            (needs.tx_hash, tx_hashes.len(), transactions.len()),
            (needs.contract, contracts.ids.len(), events),
            (needs.has_shapes(), shapes.ids.len(), events),
            (needs.addresses, addresses.ids.len(), end as u32 as usize),
            (needs.numbers, forms.len(), (end >> 32) as usize),
        ];
        if lengths.iter().any(|&(is_needed, found, expected)| is_needed && found != expected) {
            return Err(bad("events"));
        }
        let shapes = shapes.ids;
        Ok(Self {
            cut,
            borders,
            transactions,
            tx_of,
            tx_hashes,
            contracts,
            layouts,
            shapes,
            addresses,
            starts,
            forms,
            offsets,
            bytes,
        })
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

    /// Those of `numbers` that pass a test. Events of all kinds are mixed at random, so the loop has no branch.
    #[inline(always)]
    pub fn pick(&self, numbers: impl ExactSizeIterator<Item = u32>, passes: impl Fn(u32) -> bool) -> Vec<u32> {
        let (mut picked, mut len) = (vec![0; numbers.len()], 0usize);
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
        Position { block: tx.block, tx_index: tx.index, event_index: event.wrapping_sub(tx.first_event) }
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

    /// At least the events with a word from 2^96 to 2^160 that is not stored as an address, some perhaps twice.
    pub fn may_name_by_number(&self) -> impl Iterator<Item = u32> {
        let forms = &self.forms[..];
        let long = self.pick(0..forms.len() as u32, |nth| word::can_hold_name(forms[nth as usize] as u8));
        let names = self.pick(long.into_iter(), |nth| self.number(nth as usize)[..12] == [0; 12]);
        names.into_iter().map(|nth| self.event_of_number(nth))
    }

    pub(super) fn has_numbers(&self) -> bool {
        !self.forms.is_empty()
    }

    /// The page's nth word that is no address.
    #[inline(always)]
    pub fn number(&self, nth: usize) -> Word {
        self.numbers().get(nth)
    }

    #[inline(always)]
    pub(super) fn numbers(&self) -> Numbers<'_> {
        Numbers { forms: &self.forms, offsets: &self.offsets[..self.forms.len()], bytes: self.bytes }
    }

    /// The event that has the page's nth word that is no address.
    pub(super) fn event_of_number(&self, nth: u32) -> u32 {
        self.starts[1..].partition_point(|end| end >> 32 <= nth.into()) as u32
    }
}

/// A page's words that are no addresses. A loop that holds this need not load the page's fields again after each store.
pub(super) struct Numbers<'a> {
    forms: &'a [u32],
    offsets: &'a [u32],
    bytes: &'a [u8],
}

impl Numbers<'_> {
    #[inline(always)]
    pub fn get(&self, nth: usize) -> Word {
        word::restore(self.forms[nth] as u8, &self.bytes[self.offsets[nth] as usize..])
    }

    /// Appends it as [`whole::write_word`] would. Nearly all are copied from their stored bytes.
    #[inline(always)]
    pub fn write(&self, nth: usize, is_signed: bool, out: &mut Vec<u8>) {
        let form = self.forms[nth] as u8;
        let through = self.bytes.get(..(self.offsets[nth] as usize).wrapping_add(form.into()));
        match through.and_then(|bytes| word::short(form, bytes)) {
            Some(bytes) => whole::write_trimmed(form, &bytes, out),
            None => whole::write_word(&self.get(nth), is_signed, out),
        }
    }
}

impl<'a, const N: usize> Ids<'a, N> {
    #[inline(always)]
    pub fn get(&self, nth: usize) -> &'a [u8; N] {
        &self.entries[self.ids[nth] as usize]
    }
}

fn layout(entry: &[u8; Shape::BYTES]) -> Option<Layout> {
    let shape = Shape::from_bytes(entry)?;
    let (words, addresses) = (shape.words() as u32, shape.addresses.count_ones());
    let bytes = (EVENT_HEAD_BYTES + usize::from(shape.topics) * WORD) as u64 + u64::from(shape.data_len);
    let counts = u64::from(words - addresses) << 32 | u64::from(addresses);
    let words_at = (EVENT_HEAD_BYTES + usize::from(shape.topics.min(1)) * WORD) as u8;
    let numbers = places::first(words as usize) & !shape.addresses as u8;
    let has_number_for_party = numbers & places::first(shape.topic_words().min(PARTY_SLOTS)) != 0;
    let is_unusual = has_number_for_party || words as usize > GROUP || !(shape.data_len as usize).is_multiple_of(WORD);
    let is_transfer = shape == Shape::TRANSFER;
    Some(Layout { shape, is_transfer, words, bytes, words_at, numbers, has_number_for_party, is_unusual, counts })
}

/// Gives `None` if either half could overflow.
fn starts(layouts: &[Layout], shapes: &[u32]) -> Option<Vec<u64>> {
    let (mut starts, mut at, mut has_overflowed) = (Vec::with_capacity(shapes.len() + 1), 0u64, false);
    starts.push(0);
    starts.extend(shapes.iter().map(|&id| {
        let (end, carry) = at.overflowing_add(layouts[id as usize].counts);
        (at, has_overflowed) = (end, has_overflowed | carry);
        end
    }));
    (!has_overflowed && shapes.len() < 1 << 27).then_some(starts)
}

/// Where each form's bytes start, if the forms account for exactly `len`.
fn offsets(forms: &[u32], len: usize) -> Option<Vec<u32>> {
    let mut at = 0usize;
    let offset = |&form: &u32| {
        let start = at;
        at = start.wrapping_add(word::length(form as u8));
        start as u32
    };
    let offsets = forms.iter().map(offset).collect();
    (at == len).then_some(offsets)
}

fn borders(cut: Cut, tx_count: &[u32], mut tx_events: &[u32]) -> Option<Vec<u32>> {
    let (mut borders, mut end) = (vec![0], 0u64);
    for &count in tx_count {
        end = tx_events.split_off(..count as usize)?.iter().fold(end, |end, &events| end.wrapping_add(events.into()));
        borders.push(u32::try_from(end).ok()?);
    }
    (tx_events.is_empty() && (tx_count.len() as u64, end) == (cut.span.len(), cut.events.into())).then_some(borders)
}

/// The page's `borders`, `transactions` and `tx_of`. Half of all transactions are silent, so no branch asks which.
fn positions(cut: Cut, tx_count: &[u32], mut tx_events: &[u32]) -> Option<(Vec<u32>, Vec<Transaction>, Vec<u32>)> {
    let borders = borders(cut, tx_count, tx_events)?;
    let most = tx_events.len().min(cut.events as usize) + 1;
    let mut transactions = vec![Transaction { block: 0, index: 0, first_event: 0, events: 0 }; most];
    let mut tx_of = vec![0; cut.events as usize + 1];
    let (mut len, mut first_event) = (0u32, 0u32);
    for (block, &count) in cut.span.heights().zip(tx_count) {
        for (index, &events) in tx_events.split_off(..count as usize)?.iter().enumerate() {
            transactions[len as usize] = Transaction { block, index: index as u32, first_event, events };
            tx_of[first_event as usize] = (first_event > 0).into();
            (len, first_event) = (len.wrapping_add((events > 0).into()), first_event.wrapping_add(events));
        }
    }
    transactions.truncate(len as usize);
    tx_of.pop();
    tx_of.iter_mut().fold(0, |before, tx| {
        *tx = u32::wrapping_add(before, *tx);
        *tx
    });
    Some((borders, transactions, tx_of))
}

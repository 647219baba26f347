//! Puts whole events together, laid out as the chain has them, so that a block's are its body with no further copy.

use super::places::{self, GROUP, Places};
use super::shape::{ADDRESS_SLOTS, TRANSFER_WORDS};
use super::{Page, Shape, is_address};
use crate::decode::types::WORD;
use crate::error::bad;
use crate::{Damage, lanes};
use corvid::body::{self, EVENT_HEAD_BYTES, Event, TX_HEAD_BYTES};
use fearless_simd::{Level, Simd, dispatch};
use std::hint::select_unpredictable;

/// The events that go through each loop in turn. They stay in the nearest cache.
const BATCH_EVENTS: usize = 128;

/// A batch's events by the loops that write them.
struct Batch {
    transfers: Placed,
    others: Placed,
    /// Those that start a transaction.
    firsts: Placed,
}

impl Batch {
    fn new() -> Self {
        let none = || Placed { events: [0; _], len: 0 };
        Self { transfers: none(), others: none(), firsts: none() }
    }
}

struct Placed {
    events: [u64; BATCH_EVENTS],
    len: usize,
}

impl Placed {
    /// Each event's number, and where its head goes.
    #[inline(always)]
    fn get(&self) -> impl Iterator<Item = (usize, usize)> {
        self.events[..self.len].iter().map(|&it| (it as u32 as usize, (it >> 32) as usize))
    }
}

/// Room for unpacked events, to be used again and again.
#[derive(Default)]
pub struct Unpacked {
    /// The first `len` count.
    bytes: Vec<u8>,
    len: usize,
    /// Where each event's head is in `bytes`.
    heads: Vec<u32>,
}

impl Unpacked {
    /// The bytes that the events lie in. If they were all of a block's, with every part, this is its body.
    pub fn body(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    /// Where the nth event starts in [`Unpacked::body`], if it is the first of a transaction, or else where the last one ends.
    pub fn border(&self, nth: usize) -> usize {
        self.heads.get(nth).map_or(self.len, |&head| head as usize - TX_HEAD_BYTES)
    }
}

/// These need positions, addresses and numbers. A hash or contract that was not read comes out as zeros.
impl Page {
    /// The events with these numbers.
    pub fn events<'b>(&'b self, numbers: &[u32], room: &'b mut Unpacked) -> Result<Vec<Event<'b>>, Damage> {
        let most: u64 = numbers.iter().map(|&number| self.layout(number).bytes + TX_HEAD_BYTES as u64).sum();
        room.bytes.reserve(((most + most / 4).min(u32::MAX.into()) as usize + WORD).saturating_sub(room.bytes.len()));
        self.unpack(numbers.iter().copied(), room)?;
        Ok(numbers.iter().enumerate().map(|(nth, &number)| self.event(room, nth, number)).collect())
    }

    /// Replaces what `room` holds with these events.
    pub fn unpack(&self, mut numbers: impl ExactSizeIterator<Item = u32>, room: &mut Unpacked) -> Result<(), Damage> {
        let (mut batch, mut lists) = (Batch::new(), [Places::new(), Places::new()]);
        room.heads.resize(numbers.len(), 0);
        room.len = 0;
        for heads in room.heads.chunks_mut(BATCH_EVENTS) {
            heads.iter_mut().zip(&mut numbers).for_each(|(head, number)| *head = number);
            room.len = self.lay_out(heads, room.len, &mut batch).ok_or_else(|| bad("shapes"))?;
            // Whole words are written, and an event's last may reach into what is written after it.
            if room.bytes.len() < room.len + WORD {
                room.bytes.resize(room.len + room.len / 4 + WORD, 0);
            }
            let bytes = &mut room.bytes[..];
            dispatch!(Level::new(), simd => self.write_others(simd, batch.others.get(), &mut lists, bytes));
            dispatch!(Level::new(), _ => self.write_transfers(batch.transfers.get(), bytes));
            dispatch!(Level::new(), _ => self.write_transactions(batch.firsts.get(), bytes));
        }
        Ok(())
    }

    /// Replaces the numbers of events that start `at` some byte by where their heads go, and gives where they end.
    #[inline(never)]
    fn lay_out(&self, events: &mut [u32], at: usize, batch: &mut Batch) -> Option<usize> {
        let (layouts, shapes) = (&self.layouts[..], &self.shapes[..]);
        let (indexes, mut at, mut transfers, mut firsts) =
            (&self.event_indexes[..shapes.len()], at as u64, 0usize, 0usize);
        for (nth, head) in events.iter_mut().enumerate() {
            let (number, shape, is_first) = (*head, shapes[*head as usize], indexes[*head as usize] == 0);
            at = at.wrapping_add(select_unpredictable(is_first, TX_HEAD_BYTES as u64, 0));
            *head = at as u32;
            at = at.wrapping_add(layouts[shape as usize].bytes);
            let placed = u64::from(*head) << 32 | u64::from(number);
            batch.transfers.events[transfers % BATCH_EVENTS] = placed;
            batch.others.events[nth.wrapping_sub(transfers) % BATCH_EVENTS] = placed;
            batch.firsts.events[firsts % BATCH_EVENTS] = placed;
            (transfers, firsts) = (transfers.wrapping_add((shape == 0).into()), firsts.wrapping_add(is_first.into()));
        }
        (batch.transfers.len, batch.others.len, batch.firsts.len) = (transfers, events.len() - transfers, firsts);
        Some(u32::try_from(at).ok()? as usize)
    }

    /// Writes the heads of the transactions that start with these events.
    #[inline(always)]
    fn write_transactions(&self, firsts: impl Iterator<Item = (usize, usize)>, bytes: &mut [u8]) {
        for (number, at) in firsts {
            let nth = self.tx_of[number] as usize;
            let (tx, hash) = (&self.transactions[nth], self.tx_hashes.get(nth).unwrap_or(&[0; WORD]));
            body::write_transaction_head(part(bytes, at - TX_HEAD_BYTES), tx.index, tx.events, hash);
        }
    }

    /// Writes an event up to the end of its `topic0`, even if it has none.
    #[inline(always)]
    fn write_start(&self, number: usize, shape: &Shape, out: &mut [u8; EVENT_HEAD_BYTES + WORD]) {
        let contract = self.contracts.ids.get(number).map_or(&[0; 20], |&id| &self.contracts.entries[id as usize]);
        body::write_event_head(part(out, 0), self.event_indexes[number], contract, shape.topics, shape.data_len);
        *part(out, EVENT_HEAD_BYTES) = shape.topic0;
    }

    #[inline(always)]
    fn write_transfers(&self, transfers: impl Iterator<Item = (usize, usize)>, bytes: &mut [u8]) {
        let (parties, entries, amounts) =
            (self.addresses.ids.as_chunks().0, &self.addresses.entries[..], self.numbers.view());
        for (number, at) in transfers {
            let (event, nth) = (part::<{ TRANSFER_WORDS[2] + WORD }>(bytes, at), self.start(number as u32).1);
            let [sender, recipient] = parties[nth];
            self.write_start(number, &Shape::TRANSFER, part(event, 0));
            write_address(&entries[sender as usize], part(event, TRANSFER_WORDS[0]));
            write_address(&entries[recipient as usize], part(event, TRANSFER_WORDS[1]));
            *part(event, TRANSFER_WORDS[2]) = amounts.get(nth);
        }
    }

    #[inline(always)]
    fn write_others(
        &self,
        simd: impl Simd,
        others: impl Iterator<Item = (usize, usize)>,
        lists: &mut [Places; 2],
        bytes: &mut [u8],
    ) {
        for (number, at) in others {
            let (layout, (address, form)) = (self.layout(number as u32), self.start(number as u32));
            self.write_start(number, &layout.shape, part(bytes, at));
            let start = at + usize::from(layout.words_at);
            lists[0].push(simd, layout.shape.addresses as u8, start, address);
            lists[1].push(simd, layout.numbers, start, form);
            if layout.is_unusual | lists[0].is_full() | lists[1].is_full() {
                self.finish_event(simd, number as u32, start, lists, bytes);
            }
        }
        self.write_words(lists, bytes);
    }

    /// Lists an event's words past its first group, and leaves the lists fit for the next event.
    #[inline(always)]
    fn finish_event(&self, simd: impl Simd, number: u32, start: usize, lists: &mut [Places; 2], bytes: &mut [u8]) {
        let (layout, (address, form)) = (self.layout(number), self.start(number));
        let (words, mask) = (layout.words as usize, u64::from(layout.shape.addresses));
        for slot in (GROUP..words).step_by(GROUP) {
            if lists[0].is_full() | lists[1].is_full() {
                self.write_words(lists, bytes);
            }
            let later = mask >> slot.min(32);
            let (before, at) = ((mask.count_ones() - later.count_ones()) as usize, start + slot * WORD);
            lists[0].push(simd, later as u8, at, address + before);
            lists[1].push(simd, places::first(words - slot) & !later as u8, at, form + slot - before);
        }
        // A last word that reaches past the end must be written before the next event's head.
        if lists[0].is_full() | lists[1].is_full() | !(layout.shape.data_len as usize).is_multiple_of(WORD) {
            self.write_words(lists, bytes);
        }
    }

    /// Writes the listed addresses and other words.
    #[inline(never)]
    fn write_words(&self, [addresses, numbers]: &mut [Places; 2], bytes: &mut [u8]) {
        let ((places, nths), ids, entries) = (addresses.take(), &self.addresses.ids[..], &self.addresses.entries[..]);
        for (&at, &nth) in places.iter().zip(nths) {
            write_address(&entries[ids[nth as usize] as usize], part(bytes, at as usize));
        }
        dispatch!(Level::new(), _ => {
            let ((places, nths), view, bytes) = (numbers.take(), self.numbers.view(), &mut *bytes);
            for (&at, &nth) in places.iter().zip(nths) {
                *part(bytes, at as usize) = view.get(nth as usize);
            }
        })
    }

    /// Checks that each word that counts as an address is stored as one, and that any other shows by its form whether it
    /// could be one. A search relies on both.
    pub fn check_addresses(&self) -> Result<(), Damage> {
        let by_shape = Vec::from_iter(self.layouts.iter().map(|layout| layout.has_number_for_party.into()));
        let mut suspects = lanes::places(lanes::look_up(&by_shape, &self.shapes).iter().map(|&it| it == 1));
        suspects.extend(self.may_name_by_number());
        suspects.sort_unstable();
        suspects.dedup();
        suspects.into_iter().try_for_each(|number| self.check_addresses_of(number))
    }

    fn check_addresses_of(&self, number: u32) -> Result<(), Damage> {
        let (layout, (_, form)) = (self.layout(number), self.start(number));
        let slots =
            (0..ADDRESS_SLOTS.min(layout.words as usize)).filter(|slot| layout.shape.addresses >> slot & 1 == 0);
        let is_misplaced = |(slot, nth)| is_address(layout.shape.topics.into(), slot, &self.number(nth));
        if !layout.is_transfer && slots.zip(form..).any(is_misplaced) {
            return Err(Damage("an address is not stored as one".into()));
        }
        if self.numbers_of(number).any(|nth| self.numbers.forms[nth] > 20 && self.number(nth)[..12] == [0; 12]) {
            return Err(Damage("a number has a longer form than it needs".into()));
        }
        Ok(())
    }

    /// The nth event that [`Page::unpack`] put in `room`, which had this number.
    #[inline(always)]
    pub fn event<'b>(&'b self, room: &'b Unpacked, nth: usize, number: u32) -> Event<'b> {
        let (shape, position) = (&self.layout(number).shape, self.position(number));
        let (head, rest) = room.bytes[room.heads[nth] as usize..].split_first_chunk().expect(ROOM);
        let (topics, rest) = rest.split_at(usize::from(shape.topics) * WORD);
        Event {
            tx_index: position.tx_index,
            event_index: position.event_index,
            tx_hash: self.tx_hashes.get(self.tx_of[number as usize] as usize).unwrap_or(&[0; WORD]),
            contract: body::contract_in(head),
            topics: topics.as_chunks().0,
            data: &rest[..shape.data_len as usize],
        }
    }
}

const ROOM: &str = "room was made for the event";

#[inline(always)]
fn write_address(address: &[u8; 20], word: &mut [u8; WORD]) {
    word[..16].fill(0);
    word[12..].copy_from_slice(address);
}

#[inline(always)]
fn part<const N: usize>(bytes: &mut [u8], at: usize) -> &mut [u8; N] {
    (&mut bytes[at..at.wrapping_add(N)]).try_into().expect(ROOM)
}

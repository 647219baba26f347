//! Puts whole events together, laid out as the chain has them, so that a block's are its body with no further copy.

use super::places::{self, GROUP, Places};
use super::shape::{ADDRESS_SLOTS, PARTY_SLOTS};
use super::{Page, is_address};
use crate::Damage;
use crate::decode::types::WORD;
use crate::error::bad;
use corvid::body::{self, EVENT_HEAD_BYTES, Event, TX_HEAD_BYTES};
use corvid::word;
use fearless_simd::{Level, Simd, dispatch};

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
        self.unpack(numbers.iter().copied(), room)?;
        Ok(numbers.iter().enumerate().map(|(nth, &number)| self.event(room, nth, number)).collect())
    }

    /// Replaces what `room` holds with these events. It refuses one with an address that is not stored as one, which a
    /// search would miss.
    pub fn unpack(&self, numbers: impl ExactSizeIterator<Item = u32>, room: &mut Unpacked) -> Result<(), Damage> {
        dispatch!(Level::new(), simd => self.unpack_with(simd, numbers, room))
    }

    #[inline(always)]
    fn unpack_with(
        &self,
        simd: impl Simd,
        numbers: impl ExactSizeIterator<Item = u32>,
        room: &mut Unpacked,
    ) -> Result<(), Damage> {
        let (mut at, mut lists) = (0usize, [Places::new(), Places::new()]);
        room.heads.resize(numbers.len(), 0);
        let mut bytes = &mut room.bytes[..];
        for (number, head_at) in numbers.zip(&mut room.heads) {
            let (layout, tx_number) = (self.layout(number), self.tx_of[number as usize] as usize);
            let (shape, tx) = (&layout.shape, &self.transactions[tx_number]);
            // Whole words are written, and the last may reach past the end.
            let end = (at as u64).wrapping_add(layout.bytes).wrapping_add((TX_HEAD_BYTES + WORD) as u64);
            if end > bytes.len() as u64 {
                bytes = grow(&mut room.bytes, end)?;
            }
            // The event overwrites its transaction's head unless it is the first, which saves a branch.
            let (event_index, hash) = (self.position(number).event_index, self.tx_hashes.get(tx_number));
            let heads = part::<{ TX_HEAD_BYTES + EVENT_HEAD_BYTES + WORD }>(bytes, at);
            body::write_transaction_head(part(heads, 0), tx.index, tx.events, hash.unwrap_or(&[0; WORD]));
            let skipped = if event_index == 0 { TX_HEAD_BYTES } else { 0 };
            let contract =
                self.contracts.ids.get(number as usize).map_or(&[0; 20], |&id| &self.contracts.entries[id as usize]);
            body::write_event_head(part(heads, skipped), event_index, contract, shape.topics, shape.data_len);
            *part(heads, skipped + EVENT_HEAD_BYTES) = shape.topic0;
            *head_at = at.wrapping_add(skipped) as u32;
            at = (*head_at as usize).wrapping_add(layout.bytes as usize);

            let start = *head_at as usize + usize::from(layout.words_at);
            let (address, form) = self.start(number);
            lists[0].push(simd, shape.addresses as u8, start, address);
            lists[1].push(simd, layout.numbers, start, form);
            if layout.is_unusual | lists[0].is_full() | lists[1].is_full() {
                self.finish_event(simd, number, start, &mut lists, bytes)?;
            }
        }
        room.len = at;
        self.write_words(&mut lists, bytes)
    }

    /// Lists an event's words past its first group, and leaves the lists fit for the next event.
    #[inline(always)]
    fn finish_event(
        &self,
        simd: impl Simd,
        number: u32,
        start: usize,
        lists: &mut [Places; 2],
        bytes: &mut [u8],
    ) -> Result<(), Damage> {
        let (layout, (address, form)) = (self.layout(number), self.start(number));
        let (words, mask) = (layout.words as usize, u64::from(layout.shape.addresses));
        if layout.has_number_for_party {
            self.check_addresses(number, PARTY_SLOTS)?;
        }
        for slot in (GROUP..words).step_by(GROUP) {
            if lists[0].is_full() | lists[1].is_full() {
                self.write_words(lists, bytes)?;
            }
            let later = mask >> slot.min(32);
            let (before, at) = ((mask.count_ones() - later.count_ones()) as usize, start + slot * WORD);
            lists[0].push(simd, later as u8, at, address + before);
            lists[1].push(simd, places::first(words - slot) & !later as u8, at, form + slot - before);
        }
        // A last word that reaches past the end must be written before the next event's head.
        if lists[0].is_full() | lists[1].is_full() | !(layout.shape.data_len as usize).is_multiple_of(WORD) {
            self.write_words(lists, bytes)?;
        }
        Ok(())
    }

    /// Writes the listed addresses and other words.
    #[inline(never)]
    fn write_words(&self, lists: &mut [Places; 2], bytes: &mut [u8]) -> Result<(), Damage> {
        dispatch!(Level::new(), simd => self.write_words_with(simd, lists, bytes))
    }

    #[inline(always)]
    fn write_words_with(
        &self,
        simd: impl Simd,
        [addresses, numbers]: &mut [Places; 2],
        bytes: &mut [u8],
    ) -> Result<(), Damage> {
        let ((places, nths), ids, entries) = (addresses.take(), &self.addresses.ids[..], &self.addresses.entries[..]);
        for (&at, &nth) in places.iter().zip(nths) {
            let word = part::<WORD>(bytes, at as usize);
            word[..16].fill(0);
            word[12..].copy_from_slice(&entries[ids[nth as usize] as usize]);
        }
        let ((places, nths), restore) = (numbers.take(), self.numbers.view());
        for (&at, &nth) in places.iter().zip(nths) {
            let value = restore.get(nth as usize);
            *part(bytes, at as usize) = value;
            // Whether a number from 2^128 to 2^160 should be an address depends on its event.
            if (12..16).contains(&word::differs(simd, &value, 0).trailing_zeros()) {
                self.check_addresses(self.event_of_number(nth), ADDRESS_SLOTS)?;
            }
        }
        Ok(())
    }

    /// Checks that each address among an event's first `slots` words is stored as one.
    #[inline(never)]
    fn check_addresses(&self, number: u32, slots: usize) -> Result<(), Damage> {
        let (layout, (_, form)) = (self.layout(number), self.start(number));
        let slots = (0..slots.min(layout.words as usize)).filter(|slot| layout.shape.addresses >> slot & 1 == 0);
        let is_misplaced = |(slot, nth)| is_address(layout.shape.topics.into(), slot, &self.number(nth));
        if !layout.is_transfer && slots.zip(form..).any(is_misplaced) {
            return Err(Damage("an address is not stored as one".into()));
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

#[cold]
fn grow(bytes: &mut Vec<u8>, end: u64) -> Result<&mut [u8], Damage> {
    let end = u32::try_from(end).map_err(|_| bad("shapes"))? as usize;
    bytes.resize(end + end / 4, 0);
    Ok(bytes)
}

#[inline(always)]
fn part<const N: usize>(bytes: &mut [u8], at: usize) -> &mut [u8; N] {
    (&mut bytes[at..at.wrapping_add(N)]).try_into().expect(ROOM)
}

//! Puts whole events together, laid out as the chain has them, so that a block's are its body with no further copy.

use super::{Page, is_address};
use crate::Damage;
use crate::decode::types::{WORD, Word};
use crate::error::bad;
use corvid::body::{self, EVENT_HEAD_BYTES, Event, TX_HEAD_BYTES};
use fearless_simd::{Level, dispatch};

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

    #[cold]
    fn grow(&mut self, end: u64) -> Result<(), Damage> {
        let end = u32::try_from(end).map_err(|_| bad("shapes"))? as usize;
        self.bytes.resize(end + end / 4, 0);
        Ok(())
    }
}

/// These need positions, addresses and numbers. A hash or contract that was not read comes out as zeros.
impl Page<'_> {
    /// The events with these numbers.
    pub fn events<'b>(&'b self, numbers: &[u32], room: &'b mut Unpacked) -> Result<Vec<Event<'b>>, Damage> {
        self.unpack(numbers.iter().copied(), room)?;
        Ok(numbers.iter().enumerate().map(|(nth, &number)| self.event(room, nth, number)).collect())
    }

    /// Replaces what `room` holds with these events. It refuses one with an address that is not stored as one, which a
    /// search would miss.
    pub fn unpack(&self, numbers: impl Iterator<Item = u32>, room: &mut Unpacked) -> Result<(), Damage> {
        dispatch!(Level::new(), _ => self.unpack_inlined(numbers, room))
    }

    #[inline(always)]
    fn unpack_inlined(&self, numbers: impl Iterator<Item = u32>, room: &mut Unpacked) -> Result<(), Damage> {
        let (mut at, mut is_misplaced) = (0usize, false);
        room.heads.clear();
        for number in numbers {
            let (layout, tx_number) = (self.layout(number), self.tx_of[number as usize] as usize);
            let (shape, tx) = (&layout.shape, &self.transactions[tx_number]);
            // Whole words are written, and the last may reach past the end.
            let end = (at as u64).wrapping_add(layout.bytes).wrapping_add((TX_HEAD_BYTES + WORD) as u64);
            if end > room.bytes.len() as u64 {
                room.grow(end)?;
            }
            // The event overwrites its transaction's head unless it is the first, which saves a branch.
            let (event_index, hash) = (number.wrapping_sub(tx.first_event), self.tx_hashes.get(tx_number));
            let head = room.bytes[at..].first_chunk_mut().expect(ROOM);
            body::write_transaction_head(head, tx.index, tx.events, hash.unwrap_or(&[0; WORD]));
            at = at.wrapping_add(if event_index == 0 { TX_HEAD_BYTES } else { 0 });
            room.heads.push(at as u32);

            let contract =
                self.contracts.ids.get(number as usize).map_or(&[0; 20], |&id| &self.contracts.entries[id as usize]);
            let (head, rest) = room.bytes[at..].split_first_chunk_mut::<EVENT_HEAD_BYTES>().expect(ROOM);
            body::write_event_head(head, event_index, contract, shape.topics, shape.data_len);
            let (words, (mut address, mut form)) = (rest.as_chunks_mut::<WORD>().0, self.start(number));
            at = at.wrapping_add(layout.bytes as usize);
            words[0] = shape.topic0;
            if let ([_, sender, recipient, amount, ..], true) = (&mut *words, layout.is_transfer) {
                pad(self.addresses.get(address), sender);
                pad(self.addresses.get(address.wrapping_add(1)), recipient);
                *amount = self.number(form);
                continue;
            }
            let mut mask = shape.addresses;
            for (slot, word) in words[usize::from(shape.topics > 0)..][..layout.words as usize].iter_mut().enumerate() {
                if mask & 1 == 1 {
                    pad(self.addresses.get(address), word);
                    address = address.wrapping_add(1);
                } else {
                    let value = self.number(form);
                    is_misplaced |= is_address(shape.topics.into(), slot, &value);
                    (*word, form) = (value, form.wrapping_add(1));
                }
                mask >>= 1;
            }
        }
        room.len = at;
        if is_misplaced { Err(Damage("an address is not stored as one".into())) } else { Ok(()) }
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
fn pad(address: &[u8; 20], word: &mut Word) {
    word[..12].fill(0);
    word[12..].copy_from_slice(address);
}

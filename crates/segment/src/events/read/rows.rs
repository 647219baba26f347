//! Puts whole events together, laid out as the chain has them, so that a block's are its body with no further copy.

use super::{ADDRESS_SLOTS, LANES, Layout, Unpacker};
use crate::Damage;
use crate::decode::types::WORD;
use crate::error::bad;
use crate::pages::Entries;
use corvid::body::{self, EVENT_HEAD_BYTES, Event, TX_HEAD_BYTES};
use corvid::word;

/// Room for unpacked events, to be used again and again.
#[derive(Default)]
pub struct Unpacked {
    bytes: Vec<u8>,
    /// Where each event's head is in `bytes`.
    heads: Vec<u32>,
    /// The places in `bytes` to fill, each with its word's place among the page's addresses or forms.
    addresses: Vec<(u32, u32)>,
    forms: Vec<(u32, u32)>,
}

impl Unpacked {
    /// The bytes that the events lie in. If they were all of a block's, with every part, this is its body.
    pub fn body(&self) -> &[u8] {
        &self.bytes
    }
}

impl Unpacker<'_> {
    /// The events with these numbers.
    pub fn events<'b>(
        &'b self,
        numbers: impl ExactSizeIterator<Item = u32> + Clone,
        room: &'b mut Unpacked,
    ) -> Result<Vec<Event<'b>>, Damage> {
        self.unpack(numbers.clone(), room)?;
        Ok(self.unpacked(numbers, room))
    }

    /// Replaces what `room` holds with these events.
    pub fn unpack(&self, numbers: impl Iterator<Item = u32> + Clone, room: &mut Unpacked) -> Result<(), Damage> {
        let len = self.lay_out(numbers.clone(), room).ok_or_else(|| bad("shapes"))?;
        room.bytes.clear();
        // Whole words are written, and the last may reach past the end.
        room.bytes.resize(len + WORD, 0);
        self.fill_words(room).ok_or_else(|| bad("addresses"))?;
        self.fill_heads(numbers, room).ok_or_else(|| bad("contracts"))?;
        room.bytes.truncate(len);
        Ok(())
    }

    /// The events that [`Unpacker::unpack`] put in `room`, given the same numbers.
    pub fn unpacked<'b>(&'b self, numbers: impl Iterator<Item = u32>, room: &'b Unpacked) -> Vec<Event<'b>> {
        let event = |(&head, number): (&u32, u32)| {
            let (shape, position) = (&self.layout(number).shape, self.index.position(number));
            let (head, rest) = room.bytes[head as usize..].split_first_chunk().expect("the event was laid out");
            let (topics, rest) = rest.split_at(usize::from(shape.topics) * WORD);
            Event {
                tx_index: position.tx_index,
                event_index: position.event_index,
                tx_hash: self.tx_hashes.get(self.index.tx_of[number as usize] as usize).unwrap_or(&[0; WORD]),
                contract: body::contract_in(head),
                topics: topics.as_chunks().0,
                data: &rest[..shape.data_len as usize],
            }
        };
        room.heads.iter().zip(numbers).map(event).collect()
    }

    #[inline(always)]
    fn layout(&self, number: u32) -> &Layout {
        self.index.shapes.get(number as usize).map_or(&Layout::BARE, |&id| &self.shapes.0[id as usize])
    }

    /// Lists where each event and each word goes, and gives the bytes that they take, if that is under 4 GiB.
    ///
    /// Events of all shapes are mixed at random, so a loop over one event's words would mispredict once or twice for
    /// each. The lists turn that into one long loop for each kind of word, in which cache misses overlap as well.
    fn lay_out(&self, numbers: impl Iterator<Item = u32>, room: &mut Unpacked) -> Option<usize> {
        let (index, needs, mut end) = (self.index, self.index.needs, 0u64);
        room.addresses.clear();
        room.forms.clear();
        room.heads.clear();
        for number in numbers {
            let Layout { shape, addresses, topic_addresses, forms, slots } = self.layout(number);
            let head = end + u64::from(index.position(number).event_index == 0) * TX_HEAD_BYTES as u64;
            let topics = head + EVENT_HEAD_BYTES as u64;
            end = topics + u64::from(shape.topics) * WORD as u64 + u64::from(shape.data_len);
            u32::try_from(end).ok()?;
            room.heads.push(head as u32);
            let Some(&(address, form)) = index.starts.get(number as usize) else { continue };
            let at = (topics + u64::from(shape.topics > 0) * WORD as u64) as u32;
            let first = if needs.topic_addresses { 0 } else { *topic_addresses };
            let last = if needs.data_addresses { *addresses } else { *topic_addresses };
            place(&mut room.addresses, at, &slots[first as usize..], address + first, last - first);
            if needs.numbers {
                let listed = *forms.min(&(ADDRESS_SLOTS as u32 - addresses));
                place(&mut room.forms, at, &slots[*addresses as usize..], form, listed);
                if listed < *forms {
                    let places = (ADDRESS_SLOTS..shape.words()).map(|slot| at + (slot * WORD) as u32);
                    room.forms.extend(places.zip(form + listed..));
                }
            }
        }
        Some(end as usize)
    }

    fn fill_words(&self, room: &mut Unpacked) -> Option<()> {
        let (bytes, ids) = (&mut room.bytes[..], &self.index.addresses[..]);
        prefetch(&self.addresses, room.addresses.iter().map(|&(_, nth)| ids[nth as usize]));
        for &(at, nth) in &room.addresses {
            *bytes[at as usize..].first_chunk_mut::<WORD>()?.last_chunk_mut()? =
                *self.addresses.get(ids[nth as usize])?;
        }
        for &(at, nth) in &room.forms {
            let (form, start) = self.forms[nth as usize];
            *bytes[at as usize..].first_chunk_mut()? = word::restore(form as u8, &self.bytes[start as usize..]);
        }
        Some(())
    }

    /// It comes after [`Unpacker::fill_words`], since a word that ends an event's data may have run into the next head.
    fn fill_heads(&self, numbers: impl Iterator<Item = u32> + Clone, room: &mut Unpacked) -> Option<()> {
        let (index, bytes) = (self.index, &mut room.bytes[..]);
        prefetch(&self.contracts, numbers.clone().filter_map(|number| index.contracts.get(number as usize).copied()));
        for (&head, number) in room.heads.iter().zip(numbers) {
            let (shape, position) = (&self.layout(number).shape, index.position(number));
            let (before, rest) = bytes.split_at_mut(head as usize);
            if position.event_index == 0 {
                let tx = index.tx_of[number as usize] as usize;
                let end = index.transactions.get(tx + 1).map_or(index.tx_of.len() as u32, |next| next.first_event);
                let hash = self.tx_hashes.get(tx).unwrap_or(&[0; WORD]);
                body::write_transaction_head(before.last_chunk_mut()?, position.tx_index, end - number, hash);
            }
            let contract = index.contracts.get(number as usize).map_or(Some(&[0; 20]), |&id| self.contracts.get(id))?;
            let (head, rest) = rest.split_first_chunk_mut()?;
            body::write_event_head(head, position.event_index, contract, shape.topics, shape.data_len);
            if shape.topics > 0 {
                *rest.first_chunk_mut()? = shape.topic0;
            }
        }
        Some(())
    }
}

/// Brings entries into the cache. A loop that does nothing else has the most misses under way at once.
#[inline(always)]
fn prefetch(entries: &Entries<'_, 20>, ids: impl Iterator<Item = u32>) {
    std::hint::black_box(ids.fold(0, |all, id| all ^ entries.get(id).map_or(0, |entry| entry[0] ^ entry[19])));
}

/// Lists `count` words from `first` on, each with its slot's place after `at`.
#[inline(always)]
fn place(list: &mut Vec<(u32, u32)>, at: u32, slots: &[u8], first: u32, count: u32) {
    let (end, mut done) = (list.len() + count as usize, 0);
    loop {
        let slots: &[u8; LANES] = slots[done..].first_chunk().expect("the slots are padded");
        let entry = |lane: usize| {
            (at.wrapping_add(u32::from(slots[lane]) * WORD as u32), first.wrapping_add((done + lane) as u32))
        };
        list.extend_from_slice(&std::array::from_fn::<_, LANES, _>(entry));
        done += LANES;
        if done >= count as usize {
            return list.truncate(end);
        }
    }
}

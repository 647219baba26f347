//! Takes a packed block's events into a page's columns. Numbers keep their bytes, and lengths tell which words are addresses.
//!
//! Nothing is checked here. If a source gives an address a longer form than it needs, reading the page back refuses it.

use super::shape::{ADDRESS_SLOTS, PARTY_SLOTS};
use super::split::{Column, Columns, Stream};
use crate::decode::types::WORD;
use crate::lanes::LANES;
use corvid::wire::{Literal, PackedEvents, PackedShape};
use corvid::word;
use fearless_simd::{Level, dispatch, mask32x16, prelude::*, u8x16, u32x16};
use std::hint::select_unpredictable;

/// A word's *role* says when it is an address: if it has 17 to 20 bytes, if it has up to 20, or never.
const WIDE: u8 = 0;
const PARTY: u8 = 1;
const LATE: u8 = 2;
/// Contracts and the words of transfers are found by their events.
const APART: u8 = 3;

/// Lists for one block, whose memory is kept for the next.
#[derive(Default)]
pub struct Lists {
    kinds: Vec<Kind>,
    roles: Vec<u8>,
    /// The place of each transfer's first word among the block's.
    transfers: Column<u32>,
    /// The same for each other event, with the place of its shape.
    others: Column<[u32; 2]>,
    /// Their words, and a bit for each word of the block that is among those addresses.
    addresses: Column<u32>,
    numbers: Column<u32>,
    is_address: Column<[u8; 2]>,
}

/// What follows from one of a block's shapes.
struct Kind {
    words: u32,
    /// Of an event's first four words.
    roles: u32,
    /// An event is a transfer if its parties' literals together are under this.
    transfer_below: u32,
    /// The slots that it has, as in a mask of addresses.
    slots: u32,
    /// The last event's mask of addresses, and the ID of the shape that goes with it.
    last: Option<(u32, u32)>,
}

impl Kind {
    #[inline(always)]
    fn new(shape: &PackedShape) -> Self {
        let party = |slot: usize| if slot < PARTY_SLOTS && slot + 1 < shape.topics.into() { PARTY } else { WIDE };
        Self {
            words: shape.words(),
            roles: u32::from_le_bytes([APART, party(0), party(1), party(2)]),
            transfer_below: if shape.is_transfer { Literal::OVER_20_BYTES } else { 0 },
            slots: !(u64::MAX << (shape.words() - 1).min(ADDRESS_SLOTS as u32)) as u32,
            last: None,
        }
    }
}

impl Columns {
    pub fn push_packed(&mut self, events: &PackedEvents) {
        self.flush();
        let (chunk, words, lists) = (&events.chunk[..], events.words(), &mut self.lists);
        let hashes = events.tx_hashes();
        self.tx_hashes.add(hashes.len()).iter_mut().zip(hashes).for_each(|(own, hash)| *own = *hash);
        lists.sort_events(events, self.is_transfer.add(events.events().len()));
        dispatch!(Level::new(), simd => lists.sort_words(simd, words));
        let (others, is_address) = (&*lists.others.take(), lists.is_address.take().as_flattened());
        let ids = self.shape_ids.add(others.len());
        dispatch!(Level::new(), _ => for (nth, id) in ids.iter_mut().enumerate() {
            let [at, place] = others[nth];
            let (kind, byte) = (&mut lists.kinds[place as usize], at as usize / 8);
            let bits = u64::from_le_bytes(is_address[byte..byte + 8].try_into().expect("it has that length"));
            let mask = (bits >> (at % 8) >> 1) as u32 & kind.slots;
            *id = match kind.last {
                Some((last, id)) if last == mask => id,
                _ => {
                    let PackedShape { topic0, topics, data_len, .. } = events.shapes[place as usize];
                    kind.last.insert((mask, self.shapes.id(&topic0.word(chunk), topics, data_len, mask))).1
                }
            };
        });
        dispatch!(Level::new(), _ => self.transfers.add_transfers(chunk, words, lists.transfers.take()));
        dispatch!(Level::new(), _ => {
            add_addresses(&mut self.others.contracts, chunk, others.iter().map(move |&[at, _]| words[at as usize]));
            add_addresses(&mut self.others.addresses, chunk, lists.addresses.take().iter().copied());
            self.others.add_numbers(chunk, lists.numbers.take());
        });
    }
}

impl Lists {
    /// Parts the transfers from the other events, and gives each word its role.
    #[inline(never)]
    fn sort_events(&mut self, events: &PackedEvents, flags: &mut [u8]) {
        let words = events.words();
        self.kinds.clear();
        self.kinds.extend(events.shapes.iter().map(Kind::new));
        self.roles.clear();
        self.roles.resize(words.len(), WIDE);
        let (kinds, roles) = (&self.kinds[..], &mut self.roles[..words.len()]);
        let (transfers, others) = (self.transfers.spare(flags.len()), self.others.spare(flags.len()));
        let (mut at, mut count) = (0u32, 0usize);
        let places = &events.events()[..flags.len()];
        for (nth, flag) in flags.iter_mut().enumerate() {
            let place = places[nth];
            let (kind, first) = (&kinds[place as usize], at as usize..at as usize + 4);
            let is_transfer = words[first.clone()][1] | words[first.clone()][2] < kind.transfer_below;
            let own = select_unpredictable(is_transfer, u32::from_le_bytes([APART; 4]), kind.roles);
            roles[first].copy_from_slice(&own.to_le_bytes());
            (*flag, transfers[count], others[nth.wrapping_sub(count)]) = (is_transfer.into(), at, [at, place]);
            (at, count) = (at.wrapping_add(kind.words), count.wrapping_add(is_transfer.into()));
        }
        roles[at as usize..].fill(APART);
        self.transfers.add(count);
        let others = self.others.add(flags.len() - count);
        if kinds.iter().any(|kind| kind.words as usize > 1 + ADDRESS_SLOTS) {
            for &mut [at, place] in others {
                let late = at as usize + 1 + ADDRESS_SLOTS..at as usize + kinds[place as usize].words as usize;
                roles.get_mut(late).into_iter().for_each(|roles| roles.fill(LATE));
            }
        }
    }

    /// Parts the other events' addresses from their numbers.
    #[inline(always)]
    fn sort_words<S: Simd>(&mut self, simd: S, words: &[u32]) {
        let (groups, roles) = (words.as_chunks::<LANES>().0, self.roles.as_chunks().0);
        let (addresses, numbers) = (self.addresses.spare(words.len()), self.numbers.spare(words.len()));
        let (mut address_count, mut number_count) = (0, 0);
        for ((group, roles), bits) in groups.iter().zip(roles).zip(self.is_address.add(groups.len() + 4)) {
            let (group, roles) = (u32x16::load_array_ref(simd, group), u8x16::load_array_ref(simd, roles));
            let is_wide = roles.simd_eq(WIDE).to_bitmask() & !group.simd_lt(Literal::OVER_16_BYTES).to_bitmask();
            let set =
                (is_wide | roles.simd_eq(PARTY).to_bitmask()) & group.simd_lt(Literal::OVER_20_BYTES).to_bitmask();
            append(simd, group, set, addresses, &mut address_count);
            append(simd, group, !(set | roles.simd_eq(APART).to_bitmask()) & 0xffff, numbers, &mut number_count);
            *bits = (set as u16).to_le_bytes();
        }
        self.addresses.add(address_count as usize);
        self.numbers.add(number_count as usize);
    }
}

#[inline(always)]
fn append<S: Simd>(simd: S, group: u32x16<S>, set: u64, list: &mut [u32], len: &mut u32) {
    group.compress(mask32x16::from_bitmask(simd, set)).store_slice(&mut list[*len as usize..*len as usize + LANES]);
    *len = len.wrapping_add(set.count_ones());
}

impl Stream {
    /// It uses up `starts`, which has the place of each one's token in `words`.
    #[inline(always)]
    fn add_transfers(&mut self, chunk: &[u8], words: &[u32], starts: &mut [u32]) {
        let parties = self.addresses.add(2 * starts.len()).as_chunks_mut().0;
        for ((token, [sender, recipient]), at) in
            self.contracts.add(starts.len()).iter_mut().zip(parties).zip(&mut *starts)
        {
            let words = &words[*at as usize..*at as usize + 4];
            Literal(words[0]).write_address(chunk, token);
            Literal(words[1]).write_address(chunk, sender);
            Literal(words[2]).write_address(chunk, recipient);
            *at = words[3];
        }
        self.add_numbers(chunk, starts);
    }

    #[inline(always)]
    fn add_numbers(&mut self, chunk: &[u8], words: &[u32]) {
        let (room, mut len) = (self.trimmed.spare(words.len() * WORD), 0u32);
        for (form, &word) in self.forms.add(words.len()).iter_mut().zip(words) {
            let (own, bytes) = Literal(word).parts(chunk);
            room[len as usize..len as usize + WORD].copy_from_slice(bytes);
            (*form, len) = (own, len.wrapping_add(word::length(own) as u32));
        }
        self.trimmed.add(len as usize);
    }
}

#[inline(always)]
fn add_addresses(column: &mut Column<[u8; 20]>, chunk: &[u8], words: impl ExactSizeIterator<Item = u32>) {
    for (own, word) in column.add(words.len()).iter_mut().zip(words) {
        Literal(word).write_address(chunk, own);
    }
}

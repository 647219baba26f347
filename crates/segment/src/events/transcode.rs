//! Takes a packed block's events into a page's columns. Numbers keep their bytes, and lengths tell which words are addresses.
//!
//! Nothing is checked here. If a source gives an address a longer form than it needs, reading the page back refuses it.

use super::places::{self, GROUP};
use super::shape::{ADDRESS_SLOTS, addresses_by_length};
use super::split::{Column, Columns, Stream};
use crate::decode::types::WORD;
use corvid::wire::{Literal, PackedEvents};
use corvid::word;
use fearless_simd::{Level, dispatch, mask32x8, prelude::*, u32x8};

impl Columns {
    pub fn push_packed(&mut self, events: &PackedEvents) {
        self.flush();
        self.tx_hashes.add(events.tx_hashes.len()).copy_from_slice(&events.tx_hashes);
        self.is_transfer.add(events.is_transfer.len()).copy_from_slice(&events.is_transfer);
        dispatch!(Level::new(), _ => self.transfers.add_transfers(events));
        dispatch!(Level::new(), simd => self.add_others(simd, events));
    }

    #[inline(always)]
    fn add_others(&mut self, simd: impl Simd, events: &PackedEvents) {
        let (chunk, others, room) = (&events.chunk[..], &events.others[..], events.words.len());
        let (addresses, numbers) = self.heads.spare(2 * room).split_at_mut(room);
        let (mut address_count, mut number_count) = (0u32, 0u32);
        let ids = self.shape_ids.add(others.len());
        for (mask, event) in ids.iter_mut().zip(others) {
            let (words, mut slot) = (event.words(), 0);
            *mask = 0;
            loop {
                let group = u32x8::load_array(simd, events.group(event.contract, slot + 1).map(|it| it.0));
                let all = places::first(words.wrapping_sub(slot));
                let set = addresses_by_length(event.topics, slot, group) & all;
                append(simd, group, set, addresses, &mut address_count);
                append(simd, group, all & !set, numbers, &mut number_count);
                *mask |= u32::from(set) << (slot % ADDRESS_SLOTS);
                slot += GROUP;
                if slot >= words {
                    break;
                }
            }
        }
        for (id, event) in ids.iter_mut().zip(others) {
            *id = self.shapes.id(&event.topic0.word(chunk), event.topics, event.data_len, *id);
        }
        add_addresses(&mut self.others.contracts, chunk, others.iter().map(|it| events.words[it.contract as usize]));
        add_addresses(
            &mut self.others.addresses,
            chunk,
            addresses[..address_count as usize].iter().map(|&it| Literal(it)),
        );
        self.others.add_numbers(chunk, numbers[..number_count as usize].iter().map(|&it| Literal(it)));
    }
}

#[inline(always)]
fn append<S: Simd>(simd: S, group: u32x8<S>, set: u8, list: &mut [u32], len: &mut u32) {
    group
        .compress(mask32x8::from_bitmask(simd, set.into()))
        .store_slice(&mut list[*len as usize..*len as usize + GROUP]);
    *len = len.wrapping_add(set.count_ones());
}

impl Stream {
    #[inline(always)]
    fn add_transfers(&mut self, events: &PackedEvents) {
        let (chunk, words, count) = (&events.chunk[..], &events.words[..], events.transfers.len());
        let own = self.contracts.add(count).iter_mut().zip(self.addresses.add(2 * count).as_chunks_mut().0);
        for ((token, [sender, recipient]), &at) in own.zip(&events.transfers) {
            let words = events.group(at, 0);
            words[0].write_address(chunk, token);
            words[1].write_address(chunk, sender);
            words[2].write_address(chunk, recipient);
        }
        self.add_numbers(chunk, events.transfers.iter().map(|&at| words[at as usize + 3]));
    }

    #[inline(always)]
    fn add_numbers(&mut self, chunk: &[u8], words: impl ExactSizeIterator<Item = Literal>) {
        let (room, mut len) = (self.trimmed.spare(words.len() * WORD), 0u32);
        for (form, word) in self.forms.add(words.len()).iter_mut().zip(words) {
            let (own, bytes) = word.parts(chunk);
            room[len as usize..len as usize + WORD].copy_from_slice(bytes);
            (*form, len) = (own, len.wrapping_add(word::length(own) as u32));
        }
        self.trimmed.add(len as usize);
    }
}

#[inline(always)]
fn add_addresses(column: &mut Column<[u8; 20]>, chunk: &[u8], words: impl ExactSizeIterator<Item = Literal>) {
    for (own, word) in column.add(words.len()).iter_mut().zip(words) {
        word.write_address(chunk, own);
    }
}

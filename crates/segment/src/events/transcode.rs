//! Takes a packed block's events into a page's columns. Numbers keep their bytes, and forms tell which words are addresses.
//!
//! Nothing is checked here. If a source gives an address a longer form than it needs, reading the page back refuses it.

use super::places::{self, GROUP};
use super::shape::{ADDRESS_SLOTS, addresses_by_form};
use super::split::{Column, Columns, Stream};
use crate::decode::types::WORD;
use corvid::wire::{Literal, PackedEvents};
use corvid::word;
use fearless_simd::{Level, Simd, dispatch};

impl Columns {
    pub fn push_packed(&mut self, events: &PackedEvents) {
        self.flush();
        self.tx_hashes.add(events.tx_hashes.len()).copy_from_slice(&events.tx_hashes);
        self.is_transfer.add(events.is_transfer.len()).copy_from_slice(&events.is_transfer);
        dispatch!(Level::new(), _ => self.transfers.add_transfers(&events.chunk, &events.transfers));
        dispatch!(Level::new(), simd => self.add_others(simd, events));
    }

    #[inline(always)]
    fn add_others(&mut self, simd: impl Simd, PackedEvents { chunk, others, words, .. }: &PackedEvents) {
        let (chunk, words, forms) = (&chunk[..], &words[..], self.batch.spare(words.len() + ADDRESS_SLOTS));
        forms.iter_mut().zip(words).for_each(|(form, word)| *form = word.form(chunk));
        // The places in `words` of the addresses, and of the numbers.
        let (addresses, numbers) = self.heads.spare(2 * (words.len() + GROUP)).split_at_mut(words.len() + GROUP);
        let (mut first, mut found) = (0usize, 0usize);
        for (id, event) in self.shape_ids.add(others.len()).iter_mut().zip(others) {
            let (end, own) = (first.wrapping_add(event.words()), forms[first..].first_chunk().expect("there is room"));
            let mask = addresses_by_form(simd, event.topics, event.words(), own);
            let mut left = mask;
            loop {
                places::list(simd, left as u8, first, &mut addresses[found..]);
                places::list(simd, !left as u8, first, &mut numbers[first.wrapping_sub(found)..]);
                found = found.wrapping_add((left as u8).count_ones() as usize);
                (first, left) = (first.wrapping_add(GROUP), left >> GROUP);
                if first >= end {
                    break;
                }
            }
            first = end;
            *id = self.shapes.id(&event.topic0.word(chunk), event.topics, event.data_len, mask);
        }
        let word = |&nth: &u32| words[nth as usize];
        add_addresses(&mut self.others.contracts, chunk, others.iter().map(|event| event.contract));
        add_addresses(&mut self.others.addresses, chunk, addresses[..found].iter().map(word));
        self.others.add_numbers(chunk, numbers[..words.len() - found].iter().map(word));
    }
}

impl Stream {
    #[inline(always)]
    fn add_transfers(&mut self, chunk: &[u8], transfers: &[[Literal; 4]]) {
        add_addresses(&mut self.contracts, chunk, transfers.iter().map(|&[token, ..]| token));
        for (parties, words) in self.addresses.add(2 * transfers.len()).as_chunks_mut::<2>().0.iter_mut().zip(transfers)
        {
            parties[0] = address(words[1], chunk);
            parties[1] = address(words[2], chunk);
        }
        self.add_numbers(chunk, transfers.iter().map(|&[.., amount]| amount));
    }

    #[inline(always)]
    fn add_numbers(&mut self, chunk: &[u8], words: impl ExactSizeIterator<Item = Literal>) {
        let (room, mut len) = (self.trimmed.spare(words.len() * WORD), 0u32);
        for (form, word) in self.forms.add(words.len()).iter_mut().zip(words) {
            let (own, bytes) = word.parts(chunk);
            room[len as usize..len as usize + WORD].copy_from_slice(&bytes);
            (*form, len) = (own, len.wrapping_add(word::length(own) as u32));
        }
        self.trimmed.add(len as usize);
    }
}

#[inline(always)]
fn add_addresses(column: &mut Column<[u8; 20]>, chunk: &[u8], words: impl ExactSizeIterator<Item = Literal>) {
    for (own, word) in column.add(words.len()).iter_mut().zip(words) {
        *own = address(word, chunk);
    }
}

#[inline(always)]
fn address(word: Literal, chunk: &[u8]) -> [u8; 20] {
    *word.word(chunk).last_chunk().expect("a word is longer")
}

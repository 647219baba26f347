//! Takes bodies apart into a page's columns, in several short loops that each keep their state in registers.

use super::dictionary::Shapes;
use super::places::{self, GROUP, Places};
use super::shape::{ADDRESS_SLOTS, addresses_among};
use crate::decode::types::{WORD, Word};
use corvid::body::{self, EVENT_HEAD_BYTES, Walk};
use corvid::{token::TRANSFER, word};
use fearless_simd::{Level, Simd, dispatch};

/// The events that go through each loop in turn, whatever their blocks. They stay in the nearest cache.
const BATCH_EVENTS: usize = 128;

/// How far ahead of the walk a body is brought into the cache. It is about what a batch takes.
const AHEAD_BYTES: usize = 32 << 10;

/// The events of the open page. They are all in the columns only after [`Columns::flush`].
#[derive(Default)]
pub struct Columns {
    pub tx_hashes: Column<Word>,
    pub contracts: Column<[u8; 20]>,
    pub shapes: Shapes,
    pub shape_ids: Column<u32>,
    pub words: Words,
    /// Room for the IDs of contracts and addresses.
    pub ids: Column<u32>,
    /// The batch's events, each with zeros to the end of its last word, and where their heads are.
    batch: Column<u8>,
    heads: Column<u32>,
}

#[derive(Default)]
pub struct Words {
    pub addresses: Column<[u8; 20]>,
    pub forms: Column<u32>,
    pub trimmed: Column<u8>,
}

/// Values whose memory is kept from page to page, so that adding some does not clear it first.
#[derive(Default)]
pub struct Column<T> {
    room: Vec<T>,
    len: usize,
}

impl<T: Copy + Default> Column<T> {
    /// Room for `more` further values.
    #[inline]
    pub fn spare(&mut self, more: usize) -> &mut [T] {
        if self.room.len() < self.len + more {
            self.room.resize(self.len + more, T::default());
        }
        &mut self.room[self.len..][..more]
    }

    /// Adds values, which the caller must fill in.
    #[inline]
    fn add(&mut self, more: usize) -> &mut [T] {
        self.spare(more);
        self.len += more;
        &mut self.room[self.len - more..][..more]
    }

    pub fn take(&mut self) -> &mut [T] {
        &mut self.room[..std::mem::take(&mut self.len)]
    }
}

impl Columns {
    /// Adds a block's events, if its body has just those of its counts, each in its place. A page must be under 4 GiB.
    ///
    /// Transactions that rise strictly, have their counts' events and have as many in all, are those of the counts.
    pub fn push(&mut self, counts: &[u32], events: usize, body: &[u8]) -> Option<()> {
        let (mut left, mut walk, mut next_tx, mut loaded) = (events, Walk::default(), 0, 0);
        while left > 0 {
            let (start, mut transactions) = (walk.at(), [0; BATCH_EVENTS]);
            // Each event's place depends on the one before, so a walk through memory would wait for every line in turn.
            let ahead = std::mem::replace(&mut loaded, body.len().min(start + AHEAD_BYTES)).max(start)..loaded;
            std::hint::black_box(body[ahead].as_chunks::<64>().0.iter().fold(0, |all, line| all ^ line[0]));
            let heads = self.heads.spare(left.min(BATCH_EVENTS - self.heads.len));
            let shift = (self.batch.len as u32).wrapping_sub(start as u32);
            let (found, begun, padding) = find(&mut walk, body, heads, shift, &mut transactions)?;
            for (hash, &at) in self.tx_hashes.add(begun).iter_mut().zip(&transactions) {
                let (index, events, own) = body::read_transaction_head(part(body, at as usize));
                (next_tx <= index as usize && counts.get(index as usize) == Some(&events)).then_some(())?;
                (*hash, next_tx) = (*own, index as usize + 1);
            }
            self.batch.add(walk.at() - start).copy_from_slice(&body[start..walk.at()]);
            self.batch.add(padding).fill(0);
            (self.heads.len, left) = (self.heads.len + found, left - found);
            if self.heads.len == BATCH_EVENTS {
                self.flush();
            }
        }
        walk.is_at_end_of(body).then_some(())
    }

    pub fn flush(&mut self) {
        // A whole group is looked at, however few words are left.
        self.batch.add(WORD + GROUP * WORD);
        dispatch!(Level::new(), simd => self.split(simd));
    }

    #[inline(always)]
    fn split(&mut self, simd: impl Simd) {
        let Self { batch, heads, contracts, shapes, shape_ids, words: columns, .. } = self;
        let (batch, heads, mut lists) = (&*batch.take(), &*heads.take(), [Places::new(), Places::new()]);
        for (contract, &at) in contracts.add(heads.len()).iter_mut().zip(heads) {
            *contract = *body::contract_in(part(batch, at as usize));
        }
        for (id, &at) in shape_ids.add(heads.len()).iter_mut().zip(heads) {
            let (head, after) =
                part::<{ EVENT_HEAD_BYTES + WORD }>(batch, at as usize).split_first_chunk().expect(INSIDE);
            let (topics, data_len) = body::sizes_in(head);
            let start = (at as usize).wrapping_add(EVENT_HEAD_BYTES);
            let (topic0, start, topic_words) = match topics.checked_sub(1) {
                Some(others) => (after.first_chunk().expect(INSIDE), start + WORD, others),
                None => (&[0; WORD], start, 0),
            };
            let words = usize::from(topic_words) + (data_len as usize).div_ceil(WORD);
            let mut set = addresses_among(simd, topics, 0, part(batch, start)) & places::first(words);
            if set == 0b111 && *topic0 == TRANSFER && (topics, data_len) == (3, WORD as u32) {
                set = 0b11;
            }
            let (mut mask, mut slot) = (u32::from(set), 0);
            loop {
                let at = start.wrapping_add(slot * WORD);
                lists[0].push(simd, set, at, 0);
                lists[1].push(simd, places::first(words.wrapping_sub(slot)) & !set, at, 0);
                if lists[0].is_full() | lists[1].is_full() {
                    columns.store(batch, &mut lists);
                }
                slot += GROUP;
                if slot >= words {
                    break;
                }
                set = addresses_among(simd, topics, slot, part(batch, at + GROUP * WORD)) & places::first(words - slot);
                mask |= u32::from(set) << (slot % ADDRESS_SLOTS);
            }
            *id = shapes.id(topic0, topics, data_len, mask);
        }
        columns.store(batch, &mut lists);
    }
}

/// Fills `heads` with where the next events stand, plus `shift`, and `transactions` with where those start that begin among
/// them. It stops early after one that ends in part of a word, and gives the two numbers and the bytes that this lacks.
#[inline(never)]
fn find(
    walk: &mut Walk,
    body: &[u8],
    heads: &mut [u32],
    shift: u32,
    transactions: &mut [u32; BATCH_EVENTS],
) -> Option<(usize, usize, usize)> {
    let (mut at, mut found, mut begun, mut padding) = (*walk, 0, 0usize, 0);
    while found < heads.len() && padding == 0 {
        let step = at.step(body)?;
        (step.event_index == step.tx_events.wrapping_sub(at.left_in_transaction()).wrapping_sub(1)).then_some(())?;
        (heads[found], transactions[begun % BATCH_EVENTS]) = ((step.at as u32).wrapping_add(shift), step.tx_at as u32);
        (found, begun) = (found + 1, begun.wrapping_add((step.event_index == 0).into()));
        padding = step.data_len.wrapping_neg() as usize % WORD;
    }
    *walk = at;
    Some((found, begun, padding))
}

impl Words {
    /// Takes the listed addresses and other words.
    #[inline(never)]
    fn store(&mut self, batch: &[u8], [addresses, numbers]: &mut [Places; 2]) {
        let (places, _) = addresses.take();
        for (address, &at) in self.addresses.add(places.len()).iter_mut().zip(places) {
            *address = *part::<WORD>(batch, at as usize).last_chunk().expect(INSIDE);
        }
        let (places, _) = numbers.take();
        let (forms, room) = (self.forms.add(places.len()), self.trimmed.spare(places.len() * WORD));
        self.trimmed.len += dispatch!(Level::new(), simd => trim(simd, batch, places, forms, room));
    }
}

/// Gives the bytes of `room` that the words at `places` have taken.
#[inline(always)]
fn trim(simd: impl Simd, batch: &[u8], places: &[u32], forms: &mut [u32], room: &mut [u8]) -> usize {
    let mut len = 0u32;
    for (form, &at) in forms.iter_mut().zip(places) {
        let window = (&mut room[len as usize..len as usize + WORD]).try_into().expect(INSIDE);
        let (own, more) = word::trim(simd, part(batch, at as usize), window);
        (*form, len) = (own.into(), len.wrapping_add(more as u32));
    }
    len as usize
}

const INSIDE: &str = "it is inside";

#[inline(always)]
fn part<const N: usize>(bytes: &[u8], at: usize) -> &[u8; N] {
    bytes[at..at.wrapping_add(N)].try_into().expect(INSIDE)
}

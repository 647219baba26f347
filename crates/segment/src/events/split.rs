//! Takes bodies apart into a page's columns, in several short loops that each keep their state in registers.

use super::places::{self, GROUP, Places};
use super::shape::{ADDRESS_SLOTS, TRANSFER_WORDS, addresses_among};
use super::shapes::Shapes;
use crate::decode::types::{WORD, Word};
use corvid::body::{self, EVENT_HEAD_BYTES, Walk};
use corvid::{token::TRANSFER, word};
use fearless_simd::{Level, dispatch, prelude::*, u8x64};

/// The events that go through each loop in turn, whatever their blocks. They stay in the nearest cache.
const BATCH_EVENTS: usize = 128;

/// How far ahead of the walk a body is brought into the cache. It is about what a batch takes.
const AHEAD_BYTES: usize = 32 << 10;

/// The events of the open page. They are all in the columns only after [`Columns::flush`].
#[derive(Default)]
pub struct Columns {
    pub tx_hashes: Column<Word>,
    pub is_transfer: Column<u8>,
    pub transfers: Stream,
    pub others: Stream,
    pub shapes: Shapes,
    /// Of the other events.
    pub shape_ids: Column<u32>,
    /// The batch's events, each with zeros to the end of its last word, and where their heads are.
    batch: Column<u8>,
    heads: Column<u32>,
    /// For packed blocks.
    pub lists: super::transcode::Lists,
}

/// The ERC-20 transfers, or the other events.
#[derive(Default)]
pub struct Stream {
    pub contracts: Column<[u8; 20]>,
    pub addresses: Column<[u8; 20]>,
    pub forms: Column<u8>,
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
            self.grow(more);
        }
        &mut self.room[self.len..][..more]
    }

    #[cold]
    fn grow(&mut self, more: usize) {
        self.room.resize(self.len + more, T::default());
    }

    /// Adds values, which the caller must fill in.
    #[inline]
    pub fn add(&mut self, more: usize) -> &mut [T] {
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
        if self.heads.len == 0 {
            return;
        }
        // A whole group is looked at, however few words are left.
        self.batch.add(WORD + GROUP * WORD);
        dispatch!(Level::new(), simd => self.split(simd));
    }

    #[inline(always)]
    fn split(&mut self, simd: impl Simd) {
        let Self { batch, heads, is_transfer, transfers, others: columns, shapes, shape_ids, .. } = self;
        let (batch, heads, mut lists) = (&*batch.take(), &*heads.take(), [Places::new(), Places::new()]);
        let (mut of_transfers, mut of_others, mut found) = ([0; BATCH_EVENTS], [0; BATCH_EVENTS], 0usize);
        for (nth, (flag, &at)) in is_transfer.add(heads.len()).iter_mut().zip(heads).enumerate() {
            *flag = starts_transfer(simd, part(batch, at as usize)).into();
            (of_transfers[found % BATCH_EVENTS], of_others[nth.wrapping_sub(found) % BATCH_EVENTS]) = (at, at);
            found = found.wrapping_add((*flag).into());
        }
        transfers.store_transfers(simd, batch, &mut of_transfers[..found]);
        let heads = &of_others[..heads.len() - found];
        columns.store_contracts(batch, heads);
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

/// Whether an event has the sizes and signature of an ERC-20 transfer, and two well-padded parties.
#[inline(always)]
fn starts_transfer(simd: impl Simd, event: &[u8; TRANSFER_WORDS[2]]) -> bool {
    const SIZES: [u8; 5] = [3, WORD as u8, 0, 0, 0];
    const PATTERN: [u8; 64] = {
        let mut pattern = [0; _];
        let (sizes, rest) = pattern.split_at_mut(SIZES.len());
        sizes.copy_from_slice(&SIZES);
        rest.split_at_mut(WORD).0.copy_from_slice(&TRANSFER);
        pattern
    };
    let start = u8x64::load_array_ref(simd, part(event, EVENT_HEAD_BYTES - SIZES.len()));
    let same = start.simd_eq(u8x64::load_array(simd, PATTERN)).to_bitmask().trailing_ones() as usize;
    (same >= SIZES.len() + WORD + 12) & (u128::from_le_bytes(*part(event, TRANSFER_WORDS[1])) << 32 == 0)
}

impl Stream {
    #[inline(always)]
    fn store_contracts(&mut self, batch: &[u8], heads: &[u32]) {
        for (contract, &at) in self.contracts.add(heads.len()).iter_mut().zip(heads) {
            *contract = *body::contract_in(part(batch, at as usize));
        }
    }

    #[inline(always)]
    fn store_transfers(&mut self, simd: impl Simd, batch: &[u8], heads: &mut [u32]) {
        self.store_contracts(batch, heads);
        for ([sender, recipient], at) in
            self.addresses.add(2 * heads.len()).as_chunks_mut().0.iter_mut().zip(&mut *heads)
        {
            let event = part::<{ TRANSFER_WORDS[2] }>(batch, *at as usize);
            (*sender, *recipient) = (*part(event, TRANSFER_WORDS[0] + 12), *part(event, TRANSFER_WORDS[1] + 12));
            *at = at.wrapping_add(TRANSFER_WORDS[2] as u32);
        }
        self.trimmed.len +=
            trim(simd, batch, heads, self.forms.add(heads.len()), self.trimmed.spare(heads.len() * WORD));
    }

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
fn trim(simd: impl Simd, batch: &[u8], places: &[u32], forms: &mut [u8], room: &mut [u8]) -> usize {
    let mut len = 0u32;
    for (form, &at) in forms.iter_mut().zip(places) {
        let window = (&mut room[len as usize..len as usize + WORD]).try_into().expect(INSIDE);
        let (own, more) = word::trim(simd, part(batch, at as usize), window);
        (*form, len) = (own, len.wrapping_add(more as u32));
    }
    len as usize
}

const INSIDE: &str = "it is inside";

#[inline(always)]
fn part<const N: usize>(bytes: &[u8], at: usize) -> &[u8; N] {
    bytes[at..at.wrapping_add(N)].try_into().expect(INSIDE)
}

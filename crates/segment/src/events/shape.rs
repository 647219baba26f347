//! What events of one kind have in common.

use super::places::GROUP;
use crate::decode::types::{WORD, Word};
use corvid::{body::EVENT_HEAD_BYTES, token::TRANSFER};
use fearless_simd::{prelude::*, u8x64, u64x8};

/// The words of an event that can be addresses. Later ones never are.
pub const ADDRESS_SLOTS: usize = u32::BITS as usize;
/// Those of `topic1` and `topic2`.
pub const PARTY_SLOTS: usize = 2;

/// Where a transfer's sender, recipient and amount start, from its head.
pub const TRANSFER_WORDS: [usize; 3] =
    [EVENT_HEAD_BYTES + WORD, EVENT_HEAD_BYTES + 2 * WORD, EVENT_HEAD_BYTES + 3 * WORD];

/// Whether the word in `slot` of an event with this many topics is stored as an address. An ERC-20 transfer's amount is
/// the one exception: it never is, so that a sum of amounts need not read any address.
///
/// In `topic1` and `topic2` any well-padded word is, so a transfer's parties always are. Elsewhere, one that fits 128
/// bits is more likely an amount.
#[inline(always)]
pub fn is_address(topics: usize, slot: usize, word: &Word) -> bool {
    let (head, next) = (u64::from_le_bytes(word.as_chunks().0[0]), u64::from_le_bytes(word.as_chunks().0[1]));
    let is_party = (slot < PARTY_SLOTS) & (slot.wrapping_add(1) < topics);
    (head | next << 32 == 0) & (is_party | (next != 0)) & (slot < ADDRESS_SLOTS)
}

/// The set of the words from `slot` on, a multiple of [`GROUP`], for which [`is_address`] holds.
#[inline(always)]
pub fn addresses_among<S: Simd>(simd: S, topics: u8, slot: usize, words: &[u8; GROUP * WORD]) -> u8 {
    let mut pairs = [u64x8::splat(simd, 0); GROUP / 2];
    for (pair, bytes) in pairs.iter_mut().zip(words.as_chunks().0) {
        *pair = u8x64::load_array_ref(simd, bytes).bitcast();
    }
    // The first eight bytes of each word, and the next eight.
    let head = pairs[0].unzip_low(pairs[1]).unzip_low(pairs[2].unzip_low(pairs[3]));
    let next = pairs[0].unzip_high(pairs[1]).unzip_low(pairs[2].unzip_high(pairs[3]));
    let (padded, small) = ((head | next << 32).simd_eq(0).to_bitmask(), next.simd_eq(0).to_bitmask());
    let parties = if slot == 0 { 0b11 >> 3u8.saturating_sub(topics) } else { 0 };
    if slot < ADDRESS_SLOTS { padded as u8 & (!small as u8 | parties) } else { 0 }
}

/// All of an event's layout. A page has about a hundred, so an event's is a short ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    /// Zeros if there are no topics.
    pub(crate) topic0: Word,
    pub(crate) topics: u8,
    pub(crate) data_len: u32,
    /// Bit n is set if the nth word is an address.
    pub(crate) addresses: u32,
}

impl Shape {
    /// That of every ERC-20 transfer, and of no other event.
    pub(crate) const TRANSFER: Self = Self { topic0: TRANSFER, topics: 3, data_len: WORD as u32, addresses: 0b11 };

    /// Whether an event that is no ERC-20 transfer can have it.
    pub(super) fn can_be_listed(&self) -> bool {
        let has_slots = (u32::BITS - self.addresses.leading_zeros()) as usize <= self.words();
        let is_transfer = Self { addresses: self.addresses & 0b11, ..*self } == Self::TRANSFER;
        let has_idle_signature = self.topics == 0 && self.topic0 != [0; WORD];
        usize::from(self.topics) <= corvid::body::MAX_TOPICS && has_slots && !is_transfer && !has_idle_signature
    }

    /// Whether such an event can name an address above 2^128 that is not stored as one, other than as an amount.
    pub(crate) fn may_hide_a_name(&self) -> bool {
        let starts_with_one = self.topics > 0 && self.topic0[..12] == [0; 12];
        starts_with_one || self.words() > ADDRESS_SLOTS || (self.topic0 == TRANSFER && self.addresses & 0b11 != 0b11)
    }

    /// The same for the words of one such event, whose numbers have these `forms`.
    pub(crate) fn may_hide_a_name_in(&self, forms: &[u8]) -> bool {
        let parties = if self.topic0 == TRANSFER { (!self.addresses & 0b11).count_ones() as usize } else { 0 };
        forms.iter().enumerate().any(|(nth, &form)| form > 16 && (form <= 20 || nth < parties))
    }

    #[inline]
    pub(crate) fn topic_words(&self) -> usize {
        usize::from(self.topics.saturating_sub(1))
    }

    #[inline]
    pub(crate) fn words(&self) -> usize {
        self.topic_words() + (self.data_len as usize).div_ceil(WORD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fearless_simd::dispatch;

    #[test]
    fn a_group_is_classed_as_its_words_are() {
        for (topics, slot, shift) in (0..5 * 6 * 33).map(|nth| (nth % 5, nth / 5 % 6 * GROUP, nth / 30)) {
            let word = |nth: usize| std::array::from_fn(|byte| u8::from(byte == (shift + 5 * nth) % 33));
            let words: [Word; GROUP] = std::array::from_fn(word);
            let each = (0..GROUP).map(|nth| u8::from(is_address(topics, slot + nth, &words[nth])) << nth).sum::<u8>();
            let group = words.as_flattened().try_into().unwrap();
            for level in corvid::testing::simd_levels() {
                assert_eq!(dispatch!(level, simd => addresses_among(simd, topics as u8, slot, group)), each);
            }
        }
    }
}

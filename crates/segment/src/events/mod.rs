//! The events file.
//!
//! An event is a contract, a [`Shape`] and some 32-byte words: its topics after the first, and then its data. A word
//! that looks like an address is an ID in the segment's dictionary, and any other is stored without its padding.

mod interner;
mod read;
mod write;

pub use read::{Cells, Index, Needs, Part, Shapes, Unpacked, Unpacker, UsedPieces};
pub use write::EventsWriter;

use crate::decode::types::{WORD, Word};

const TX_INDEX: usize = 1;
const TX_EVENTS: usize = 2;
pub const TX_HASH: usize = 3;
pub const CONTRACT: usize = 4;
pub const SHAPE: usize = 5;
pub const ADDRESS: usize = 6;
const FORM: usize = 7;
const BYTES: usize = 8;

/// The words of an event that can be addresses. Later ones never are.
const ADDRESS_SLOTS: usize = u32::BITS as usize;

/// Whether the word in `slot` of an event with this many topics is stored as an address.
///
/// In `topic1` and `topic2` any well-padded word is, so a transfer's parties always are. Elsewhere, one that fits 128
/// bits is more likely an amount.
#[inline]
pub fn is_address(topics: usize, slot: usize, word: &Word) -> bool {
    let high = u128::from_be_bytes(word.as_chunks().0[0]);
    let is_party = (slot < 2) & (slot + 1 < topics);
    (high >> 32 == 0) & (is_party | (high != 0)) & (slot < ADDRESS_SLOTS)
}

/// All of an event's layout. A segment has a few hundred, so an event's is a short ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shape {
    /// Zeros if there are no topics.
    pub topic0: Word,
    pub topics: u8,
    data_len: u32,
    /// Bit n is set if the nth word is an address.
    addresses: u32,
}

impl Shape {
    pub const BYTES: usize = WORD + 9;

    fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..WORD].copy_from_slice(&self.topic0);
        bytes[WORD] = self.topics;
        bytes[WORD + 1..WORD + 5].copy_from_slice(&self.data_len.to_le_bytes());
        bytes[WORD + 5..].copy_from_slice(&self.addresses.to_le_bytes());
        bytes
    }

    fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let (&topic0, rest) = bytes.split_first_chunk()?;
        let (data_len, addresses) =
            (u32::from_le_bytes(*rest[1..].first_chunk()?), u32::from_le_bytes(*rest.last_chunk()?));
        let shape = Self { topic0, topics: rest[0], data_len, addresses };
        let has_slots = (u32::BITS - addresses.leading_zeros()) as usize <= shape.words();
        (usize::from(shape.topics) <= corvid::body::MAX_TOPICS && has_slots).then_some(shape)
    }

    /// Whether such an event can name an address above 2^128 that is not stored as one.
    pub fn may_hide_a_name(&self) -> bool {
        self.words() > ADDRESS_SLOTS || (self.topic0 == corvid::token::TRANSFER && self.addresses & 0b11 != 0b11)
    }

    #[inline]
    fn topic_words(&self) -> usize {
        usize::from(self.topics.saturating_sub(1))
    }

    #[inline]
    fn words(&self) -> usize {
        self.topic_words() + (self.data_len as usize).div_ceil(WORD)
    }
}

//! A page's shapes as they are read.

use super::places::{self, GROUP};
use super::shape::PARTY_SLOTS;
use super::{SHAPE_LIST, Shape, shapes};
use crate::Damage;
use crate::decode::types::WORD;
use crate::pages::Chunks;
use corvid::body::EVENT_HEAD_BYTES;

/// A shape, with what follows from it.
#[derive(Clone, Copy)]
pub struct Layout {
    pub shape: Shape,
    pub is_transfer: bool,
    pub(super) words: u32,
    /// In the chain's form, with its head.
    pub(super) bytes: u64,
    /// Where its words start, from its head, and the set of its first group that are no addresses.
    pub(super) words_at: u8,
    pub(super) numbers: u8,
    /// Whether `topic1` or `topic2` is no address.
    pub(super) has_number_for_party: bool,
    /// Whether that is so, it has more than a group of words, or it ends in part of one.
    pub(super) is_unusual: bool,
    /// How many of its words are addresses, and how many are not.
    pub(super) counts: [u32; 2],
}

impl Layout {
    /// That of an ERC-20 transfer, and then those of a page's list.
    pub fn all(chunks: &Chunks<'_>) -> Result<Vec<Self>, Damage> {
        chunks.read(SHAPE_LIST, |bytes| {
            let mut layouts = Vec::with_capacity(1 + bytes.len() / 3);
            layouts.push(Self::new(Shape::TRANSFER));
            while !bytes.is_empty() {
                layouts.push(Self::new(shapes::take(bytes, &chunks.directory.signatures)?));
            }
            Some(layouts)
        })
    }

    pub(super) fn new(shape: Shape) -> Self {
        let (words, addresses) = (shape.words() as u32, shape.addresses.count_ones());
        let bytes = (EVENT_HEAD_BYTES + usize::from(shape.topics) * WORD) as u64 + u64::from(shape.data_len);
        let counts = [addresses, words - addresses];
        let words_at = (EVENT_HEAD_BYTES + usize::from(shape.topics.min(1)) * WORD) as u8;
        let numbers = places::first(words as usize) & !shape.addresses as u8;
        let has_number_for_party = numbers & places::first(shape.topic_words().min(PARTY_SLOTS)) != 0;
        let is_unusual =
            has_number_for_party || words as usize > GROUP || !(shape.data_len as usize).is_multiple_of(WORD);
        let is_transfer = shape == Shape::TRANSFER;
        Self { shape, is_transfer, words, bytes, words_at, numbers, has_number_for_party, is_unusual, counts }
    }
}

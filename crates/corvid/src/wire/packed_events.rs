//! A block's events whose words are still where a packed chunk has them. They are stored in much the same form, so
//! sealing need not make a body of them first.

use crate::body::{self, EVENT_HEAD_BYTES};
use crate::word::{self, WORD, Word};
use bytes::Bytes;
use fearless_simd::{Level, dispatch};

/// Where a word's form stands in a chunk, with its bytes after it. The two highest bits say how long the word is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Literal(pub u32);

impl Literal {
    /// The least values of those whose forms are over 16, and over 20.
    pub const OVER_16_BYTES: u32 = 1 << 30;
    pub const OVER_20_BYTES: u32 = 1 << 31;

    /// Its form, and its bytes followed by any others.
    #[inline(always)]
    pub fn parts(self, chunk: &[u8]) -> (u8, &Word) {
        let at = (self.0 % Self::OVER_16_BYTES) as usize;
        let (form, bytes) = chunk[at..at + 1 + WORD].split_last_chunk().expect("it is longer than a word");
        (form[0], bytes)
    }

    #[inline(always)]
    pub fn word(self, chunk: &[u8]) -> Word {
        let (form, bytes) = self.parts(chunk);
        word::restore(form, bytes)
    }

    /// Writes the end of a word that is not over 20 bytes. A longer one gives some other address.
    #[inline(always)]
    pub fn write_address(self, chunk: &[u8], address: &mut [u8; 20]) {
        let (form, bytes) = self.parts(chunk);
        word::restore_address(form, bytes, address);
    }
}

/// What some of a block's events have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PackedShape {
    /// Zero if there are no topics.
    pub topic0: Literal,
    pub topics: u8,
    pub data_len: u32,
    /// Whether it is that of an ERC-20 transfer, given two well-padded parties.
    pub is_transfer: bool,
}

impl PackedShape {
    /// An event's contract, its topics after the first, and the pieces of its data.
    #[inline(always)]
    pub fn words(&self) -> u32 {
        u32::from(self.topics.max(1)) + self.data_len.div_ceil(WORD as u32)
    }

    /// What an event takes in a body.
    #[inline(always)]
    pub(super) fn bytes(&self) -> usize {
        EVENT_HEAD_BYTES + usize::from(self.topics) * WORD + self.data_len as usize
    }
}

/// The lists agree in length with one another, and with the block's counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackedEvents {
    /// With zeros after it, so that each form has a whole word's bytes.
    pub chunk: Bytes,
    pub shapes: Vec<PackedShape>,
    /// The length of the body that they make.
    pub body_bytes: usize,
    /// The three lists that the methods give, in one allocation, and where the last two start.
    pub(super) lists: Vec<u32>,
    pub(super) hashes_at: usize,
    pub(super) words_at: usize,
}

impl PackedEvents {
    /// So many zeros follow the last word, so that a whole vector can be loaded from any.
    pub const SPARE_WORDS: usize = 16;

    /// For each event, its place in `shapes`.
    pub fn events(&self) -> &[u32] {
        &self.lists[..self.hashes_at]
    }

    /// Of the emitting transactions.
    #[inline]
    pub fn tx_hashes(&self) -> impl ExactSizeIterator<Item = &Word> {
        let (chunk, places) = (&self.chunk[..], &self.lists[self.hashes_at..self.words_at - 1]);
        places.iter().map(|&at| chunk[at as usize..].first_chunk().expect("an event follows it"))
    }

    /// The [`Literal`]s of each event's [words](PackedShape::words), and then the spare ones.
    pub fn words(&self) -> &[u32] {
        &self.lists[self.words_at..]
    }

    /// The body of the block that has these `counts`.
    pub fn unpack(&self, counts: &[u32]) -> Bytes {
        dispatch!(Level::new(), _ => self.body(counts)).expect("the lists agree").into()
    }

    #[inline(always)]
    fn body(&self, counts: &[u32]) -> Option<Vec<u8>> {
        let (mut body, chunk) = (Vec::with_capacity(self.body_bytes + WORD), &self.chunk[..]);
        let (mut events, mut rest) = (self.events().iter(), self.words());
        for ((tx_index, &count), hash) in (0..).zip(counts).filter(|&(_, &count)| count > 0).zip(self.tx_hashes()) {
            body::put_transaction(&mut body, tx_index, count, hash);
            for event_index in 0..count {
                let shape @ PackedShape { topic0, topics, data_len, .. } = self.shapes[*events.next()? as usize];
                let (&contract, words) = rest.split_off(..shape.words() as usize)?.split_first()?;
                let contract = Literal(contract).word(chunk);
                body::put_event_head(&mut body, event_index, contract.last_chunk()?, topics, data_len);
                let end = body.len() + usize::from(topics) * WORD + data_len as usize;
                if topics > 0 {
                    body.extend_from_slice(&topic0.word(chunk));
                }
                for &word in words {
                    body.extend_from_slice(&Literal(word).word(chunk));
                }
                body.truncate(end);
            }
        }
        Some(body)
    }
}

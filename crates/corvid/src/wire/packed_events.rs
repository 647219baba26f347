//! A block's events whose words are still where a packed chunk has them. They are stored in much the same form, so
//! sealing need not make a body of them first.

use crate::body::{self, EVENT_HEAD_BYTES};
use crate::token::TRANSFER;
use crate::word::{self, WORD, Word};
use bytes::Bytes;
use fearless_simd::{Level, dispatch};

/// The words that can be loaded at once.
pub(super) const GROUP: usize = 8;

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

/// An event that is no ERC-20 transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OtherEvent {
    /// The place of its contract in [`PackedEvents::words`].
    pub contract: u32,
    /// Zero if there are no topics.
    pub topic0: Literal,
    pub topics: u8,
    pub data_len: u32,
}

impl OtherEvent {
    /// Its topics after the first, and the pieces of its data.
    #[inline(always)]
    pub fn words(&self) -> usize {
        usize::from(self.topics.saturating_sub(1)) + (self.data_len as usize).div_ceil(WORD)
    }

    /// What it takes in a body.
    #[inline(always)]
    pub(super) fn bytes(&self) -> usize {
        EVENT_HEAD_BYTES + usize::from(self.topics) * WORD + self.data_len as usize
    }
}

/// The lists agree in length with one another, and with the block's counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackedEvents {
    /// With zeros after it, so that each form has a whole word's bytes.
    pub chunk: Bytes,
    /// Of the emitting transactions.
    pub tx_hashes: Vec<Word>,
    /// For each event, 1 if it is the next of `transfers`, and 0 if it is the next of `others`.
    pub is_transfer: Vec<u8>,
    /// The place in `words` of each one's token, which its sender, recipient and amount follow.
    pub transfers: Vec<u32>,
    pub others: Vec<OtherEvent>,
    /// Each event's contract and then its words. A group more follows the last.
    pub words: Vec<Literal>,
    /// The length of the body that they make.
    pub body_bytes: usize,
}

impl PackedEvents {
    /// The words from the `nth` after a contract's place on, of whichever events.
    #[inline(always)]
    pub fn group(&self, contract: u32, nth: usize) -> &[Literal; GROUP] {
        let at = contract.wrapping_add(nth as u32) as usize;
        self.words[at..at + GROUP].try_into().expect("it has that length")
    }

    /// The body of the block that has these `counts`.
    pub fn unpack(&self, counts: &[u32]) -> Bytes {
        dispatch!(Level::new(), _ => self.body(counts)).expect("the lists agree").into()
    }

    #[inline(always)]
    fn body(&self, counts: &[u32]) -> Option<Vec<u8>> {
        let (mut body, chunk) = (Vec::with_capacity(self.body_bytes + WORD), &self.chunk[..]);
        let (mut is_transfer, mut transfers) = (self.is_transfer.iter(), self.transfers.iter());
        let mut others = self.others.iter();
        for ((tx_index, &count), hash) in (0..).zip(counts).filter(|&(_, &count)| count > 0).zip(&self.tx_hashes) {
            body::put_transaction(&mut body, tx_index, count, hash);
            for event_index in 0..count {
                let (contract, topic0, topics, data_len, words) = if *is_transfer.next()? == 1 {
                    (*transfers.next()?, TRANSFER, 3, WORD as u32, 3)
                } else {
                    let it = others.next()?;
                    (it.contract, it.topic0.word(chunk), it.topics, it.data_len, it.words())
                };
                let (contract, words) = self.words[contract as usize..][..1 + words].split_first()?;
                body::put_event_head(&mut body, event_index, contract.word(chunk).last_chunk()?, topics, data_len);
                let end = body.len() + usize::from(topics) * WORD + data_len as usize;
                if topics > 0 {
                    body.extend_from_slice(&topic0);
                }
                for word in words {
                    body.extend_from_slice(&word.word(chunk));
                }
                body.truncate(end);
            }
        }
        Some(body)
    }
}

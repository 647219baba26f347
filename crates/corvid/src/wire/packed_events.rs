//! A block's events whose words are still where a packed chunk has them. They are stored in much the same form, so
//! sealing need not make a body of them first.

use crate::body::{self, EVENT_HEAD_BYTES};
use crate::token::TRANSFER;
use crate::word::{self, WORD, Word};
use bytes::Bytes;
use fearless_simd::{Level, dispatch};

/// Where a word's form stands in a chunk, with its bytes after it. Past the chunk's end, the word is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Literal(pub(super) u32);

impl Literal {
    pub(super) const ZERO: Self = Self(u32::MAX);

    #[inline(always)]
    pub fn form(self, chunk: &[u8]) -> u8 {
        chunk.get(self.0 as usize).copied().unwrap_or(0)
    }

    /// Its form, and its bytes followed by any others.
    #[inline(always)]
    pub fn parts(self, chunk: &[u8]) -> (u8, Word) {
        let at = self.0 as usize;
        match chunk.get(at..at + 1 + WORD).and_then(<[u8]>::split_last_chunk) {
            Some((form, bytes)) => (form[0], *bytes),
            None => (self.form(chunk), word::padded(chunk.get(at + 1..).unwrap_or_default())),
        }
    }

    #[inline(always)]
    pub fn word(self, chunk: &[u8]) -> Word {
        let (form, bytes) = self.parts(chunk);
        word::restore(form, &bytes)
    }
}

/// An event that is no ERC-20 transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OtherEvent {
    pub contract: Literal,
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
    pub chunk: Bytes,
    /// Of the emitting transactions.
    pub tx_hashes: Vec<Word>,
    /// For each event, 1 if it is the next of `transfers`, and 0 if it is the next of `others`.
    pub is_transfer: Vec<u8>,
    /// The token, sender, recipient and amount of each.
    pub transfers: Vec<[Literal; 4]>,
    pub others: Vec<OtherEvent>,
    /// The words of those, end to end.
    pub words: Vec<Literal>,
    /// The length of the body that they make.
    pub body_bytes: usize,
}

impl PackedEvents {
    /// The body of the block that has these `counts`.
    pub fn unpack(&self, counts: &[u32]) -> Bytes {
        dispatch!(Level::new(), _ => self.body(counts)).expect("the lists agree").into()
    }

    #[inline(always)]
    fn body(&self, counts: &[u32]) -> Option<Vec<u8>> {
        let (mut body, chunk) = (Vec::with_capacity(self.body_bytes + WORD), &self.chunk[..]);
        let (mut is_transfer, mut transfers) = (self.is_transfer.iter(), self.transfers.iter());
        let (mut others, mut words) = (self.others.iter(), &self.words[..]);
        for ((tx_index, &count), hash) in (0..).zip(counts).filter(|&(_, &count)| count > 0).zip(&self.tx_hashes) {
            body::put_transaction(&mut body, tx_index, count, hash);
            for event_index in 0..count {
                let (contract, topic0, topics, data_len, words) = if *is_transfer.next()? == 1 {
                    let (token, words) = transfers.next()?.split_first()?;
                    (*token, TRANSFER, 3, WORD as u32, words)
                } else {
                    let it = others.next()?;
                    (it.contract, it.topic0.word(chunk), it.topics, it.data_len, words.split_off(..it.words())?)
                };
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

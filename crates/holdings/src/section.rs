//! One definition's postings over some blocks, by token. Segments' files, folds and scans all use this form.
//!
//! A posting has two blocks: that of the event it comes from, and that from which it counts. They differ when a wallet
//! joins or leaves later. So a segment is indexed knowing nothing of earlier balances, and any spans can be summed in
//! any order.

use crate::{Amount, HoldingsError};
use bytes::Bytes;
use corvid::{Address, Height, Span, varint};
use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    In,
    Out,
    /// Between two wallets that are both owned.
    Internal,
    /// Part of the balance that a wallet brings.
    Joined,
    /// Part of the balance that a wallet takes away.
    Left,
    /// A count of undecoded events. Its token matters only in the list of emitters, where it is the contract.
    Undecoded,
}

const KINDS: [Kind; 6] = [Kind::In, Kind::Out, Kind::Internal, Kind::Joined, Kind::Left, Kind::Undecoded];
const KIND_BITS: u32 = 3;
const NEGATIVE: u8 = 0x80;

/// Pieces smaller than this together are summed on the async thread. It takes less time than changing threads.
const INLINE_BYTES: usize = 32 << 10;

impl Kind {
    /// Whether it stands for a transfer, and so counts from its own block.
    pub fn is_transfer(self) -> bool {
        self <= Kind::Internal
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub kind: Kind,
    /// The event's block. In a sum, the first of them.
    pub source: Height,
    /// The first block at which it counts.
    pub effective: Height,
    pub amount: Amount,
}

impl Posting {
    pub fn undecoded_events(&self) -> u64 {
        if self.kind == Kind::Undecoded { self.amount.as_count() } else { 0 }
    }

    /// What it adds to a balance.
    #[inline]
    pub fn change(&self) -> Amount {
        match self.kind {
            Kind::In | Kind::Joined => self.amount,
            Kind::Out | Kind::Left => -self.amount,
            Kind::Internal | Kind::Undecoded => Amount::ZERO,
        }
    }
}

/// Bytes that passed the store's hash check and still cannot be read: they are of a later format, or written wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a file of the holdings index is malformed, or was written by a later version")]
pub struct Malformed;

impl From<Malformed> for HoldingsError {
    fn from(error: Malformed) -> Self {
        HoldingsError::Unavailable(error.to_string())
    }
}

/// Writes a section. One without postings has no bytes.
pub struct SectionWriter {
    bytes: Vec<u8>,
    origin: Height,
}

impl SectionWriter {
    /// No posting may come from a block below `origin`.
    pub fn new(origin: Height) -> Self {
        Self { bytes: Vec::new(), origin }
    }

    /// Tokens must come in rising order.
    pub fn push(&mut self, token: Address, postings: impl ExactSizeIterator<Item = Posting>) {
        let bytes = &mut self.bytes;
        if bytes.is_empty() {
            varint::put(self.origin, bytes);
        }
        bytes.extend_from_slice(token.as_slice());
        varint::put(postings.len() as u64, bytes);
        for posting in postings {
            varint::put((posting.source - self.origin) << KIND_BITS | posting.kind as u64, bytes);
            if !posting.kind.is_transfer() {
                varint::put(posting.effective - posting.source, bytes);
            }
            let (magnitude, length) = posting.amount.magnitude();
            bytes.push(length as u8 | if posting.amount.is_negative() { NEGATIVE } else { 0 });
            // A copy of fixed size is several times faster than one of `length` bytes.
            bytes.extend_from_slice(&magnitude);
            bytes.truncate(bytes.len() - magnitude.len() + length);
        }
    }

    pub fn finish(self) -> Bytes {
        self.bytes.into()
    }
}

/// A section, of which only the postings from the blocks in `sources` are wanted.
#[derive(Clone, Debug)]
pub struct Piece {
    pub section: Bytes,
    pub sources: Span,
}

/// A token as integers, which compare in the same order and much faster.
type Rank = (u64, u64, u32);

#[inline]
pub fn rank(token: &Address) -> Rank {
    let word = |at: usize| u64::from_be_bytes(*token[at..].first_chunk().expect("8 of 20 bytes"));
    (word(0), word(8), word(12) as u32)
}

fn address((high, middle, low): Rank) -> Address {
    let mut address = Address::ZERO;
    address[..8].copy_from_slice(&high.to_be_bytes());
    address[8..16].copy_from_slice(&middle.to_be_bytes());
    address[16..].copy_from_slice(&low.to_be_bytes());
    address
}

struct SectionReader<'a> {
    rest: &'a [u8],
    origin: Height,
    sources: Span,
}

impl SectionReader<'_> {
    #[inline(always)]
    fn byte(&mut self) -> Result<u8, Malformed> {
        self.rest.split_off_first().copied().ok_or(Malformed)
    }

    #[inline(always)]
    fn varint(&mut self) -> Result<u64, Malformed> {
        varint::take(&mut self.rest).ok_or(Malformed)
    }

    #[inline(always)]
    fn token(&mut self) -> Result<Rank, Malformed> {
        let (token, rest) = self.rest.split_first_chunk().ok_or(Malformed)?;
        self.rest = rest;
        Ok(rank(&Address::new(*token)))
    }

    #[inline(always)]
    fn postings(&mut self, into: &mut Vec<Posting>) -> Result<(), Malformed> {
        for _ in 0..self.varint()? {
            let head = self.varint()?;
            let kind = *KINDS.get(head as usize % (1 << KIND_BITS)).ok_or(Malformed)?;
            let source = self.origin.checked_add(head >> KIND_BITS).ok_or(Malformed)?;
            let delay = if kind.is_transfer() { 0 } else { self.varint()? };
            let effective = source.checked_add(delay).ok_or(Malformed)?;
            let size = self.byte()?;
            let length = usize::from(size & !NEGATIVE);
            let amount = Amount::from_magnitude(self.rest, length, size & NEGATIVE != 0).ok_or(Malformed)?;
            self.rest = &self.rest[length..];
            if self.sources.contains(source) {
                into.push(Posting { kind, source, effective, amount });
            }
        }
        Ok(())
    }
}

/// Calls `each` for every token in rising order, with its postings from all the pieces.
pub fn merge(pieces: &[Piece], mut each: impl FnMut(Address, &mut Vec<Posting>)) -> Result<(), Malformed> {
    let (mut readers, mut heads) = (Vec::new(), BinaryHeap::new());
    for piece in pieces.iter().filter(|piece| !piece.section.is_empty()) {
        let mut reader = SectionReader { rest: &piece.section, origin: 0, sources: piece.sources };
        reader.origin = reader.varint()?;
        heads.push(Reverse((reader.token()?, readers.len() as u32)));
        readers.push(reader);
    }
    let mut postings = Vec::new();
    while let Some(&Reverse((token, _))) = heads.peek() {
        while let Some(mut head) = heads.peek_mut().filter(|head| head.0.0 == token) {
            let reader = &mut readers[head.0.1 as usize];
            reader.postings(&mut postings)?;
            if reader.rest.is_empty() {
                PeekMut::pop(head);
            } else {
                head.0.0 = Some(reader.token()?).filter(|&next| next > token).ok_or(Malformed)?;
            }
        }
        if !postings.is_empty() {
            each(address(token), &mut postings);
            postings.clear();
        }
    }
    Ok(())
}

/// Joins pieces of `span` into one section that keeps every posting.
pub fn join(pieces: &[Piece], span: Span) -> Result<Bytes, Malformed> {
    let mut writer = SectionWriter::new(span.start);
    merge(pieces, |token, postings| writer.push(token, postings.iter().copied()))?;
    Ok(writer.finish())
}

/// Sums pieces of `span` into one section, which is right for any block from the span's last on.
///
/// Each token keeps one posting of each kind, and one more for each later block at which some take effect.
pub fn sum(pieces: &[Piece], span: Span) -> Result<Bytes, Malformed> {
    sum_as(pieces, span, Height::MAX, |posting| *posting, |_| true)
}

/// Like [`sum`], but all that has changed a balance within the span becomes one signed [`Kind::In`], or nothing if that
/// is zero. What takes effect only after `until` is left out.
pub fn net(pieces: &[Piece], span: Span, until: Height) -> Result<Bytes, Malformed> {
    let counted_as = |posting: &Posting| match posting.kind {
        Kind::Undecoded => *posting,
        _ => Posting { kind: Kind::In, amount: posting.change(), ..*posting },
    };
    sum_as(pieces, span, until, counted_as, |sum| !sum.amount.is_zero())
}

/// Applies `combine` to each definition's pieces, off the async thread unless there is next to nothing to do.
pub async fn combine_each<T: Send + 'static>(
    pieces: Vec<Vec<Piece>>,
    combine: impl Fn(&[Piece]) -> Result<T, Malformed> + Send + 'static,
) -> Result<Vec<T>, Malformed> {
    let is_small = pieces.iter().flatten().map(|piece| piece.section.len()).sum::<usize>() < INLINE_BYTES;
    let work = move || pieces.iter().map(|pieces| combine(pieces)).collect();
    if is_small { work() } else { store::blocking(work).await }
}

fn sum_as(
    pieces: &[Piece],
    span: Span,
    until: Height,
    counted_as: impl Fn(&Posting) -> Posting,
    is_kept: impl Fn(&Posting) -> bool,
) -> Result<Bytes, Malformed> {
    let mut writer = SectionWriter::new(span.start);
    let (mut sums, mut later) = (Vec::<Posting>::new(), Vec::new());
    let add = |sum: &mut Posting, posting: &Posting| {
        sum.amount += posting.amount;
        sum.source = sum.source.min(posting.source);
    };
    merge(pieces, |token, postings| {
        for posting in postings.iter() {
            if posting.effective >= span.end {
                later.extend((posting.effective <= until).then_some(*posting));
                continue;
            }
            let posting = counted_as(posting);
            match sums.iter_mut().find(|sum| sum.kind == posting.kind) {
                Some(sum) => add(sum, &posting),
                None => sums.push(posting),
            }
        }
        sums.iter_mut().for_each(|sum| sum.effective = sum.source);
        later.sort_unstable_by_key(|posting: &Posting| (posting.effective, posting.kind));
        for same in later.chunk_by(|a, b| (a.effective, a.kind) == (b.effective, b.kind)) {
            let mut sum = same[0];
            same[1..].iter().for_each(|posting| add(&mut sum, posting));
            sums.push(sum);
        }
        later.clear();
        sums.retain(&is_kept);
        if !sums.is_empty() {
            writer.push(token, sums.drain(..));
        }
    })?;
    Ok(writer.finish())
}

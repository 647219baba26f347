//! One definition's postings over some blocks, by token. Segments' files, folds and scans all use this form.

use crate::posting::{Kind, Posting};
use crate::{Amount, HoldingsError};
use bytes::Bytes;
use corvid::{Address, Height, Span, token::Form, varint};
use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};

const KIND_BITS: u32 = 3;
const FORM_BITS: u32 = 2;
/// Flags in a posting's `size`.
const NEGATIVE: u8 = 0x80;
const HAS_COUNT: u8 = 0x40;

/// Pieces smaller than this together are summed on the async thread. It takes less time than changing threads.
const INLINE_BYTES: usize = 32 << 10;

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
            let head = (posting.source - self.origin) << FORM_BITS | posting.form as u64;
            varint::put(head << KIND_BITS | posting.kind as u64, bytes);
            if !posting.kind.is_transfer() {
                varint::put(posting.effective - posting.source, bytes);
            }
            let (magnitude, length) = posting.amount.magnitude();
            let has_count = posting.count != 1;
            bytes.push(
                length as u8 | (NEGATIVE * u8::from(posting.amount.is_negative())) | (HAS_COUNT * u8::from(has_count)),
            );
            if has_count {
                varint::put((posting.count << 1 ^ posting.count >> 63) as u64, bytes);
            }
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
            let kind = Kind::ALL[head as usize % (1 << KIND_BITS)];
            let form = Form::ALL[(head >> KIND_BITS) as usize % (1 << FORM_BITS)];
            let source = self.origin.checked_add(head >> (KIND_BITS + FORM_BITS)).ok_or(Malformed)?;
            let delay = if kind.is_transfer() { 0 } else { self.varint()? };
            let effective = source.checked_add(delay).ok_or(Malformed)?;
            let size = self.byte()?;
            let zigzag = if size & HAS_COUNT == 0 { 2 } else { self.varint()? };
            let count = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
            let length = usize::from(size & !(NEGATIVE | HAS_COUNT));
            let amount = Amount::from_magnitude(self.rest, length, size & NEGATIVE != 0).ok_or(Malformed)?;
            self.rest = &self.rest[length..];
            if self.sources.contains(source) {
                into.push(Posting { kind, form, source, effective, amount, count });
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
/// Each token keeps one posting of each kind and form, and one more for each later block at which some take effect.
pub fn sum(pieces: &[Piece], span: Span) -> Result<Bytes, Malformed> {
    sum_as(pieces, span, Height::MAX, |posting| *posting, |_| true)
}

/// Like [`sum`], but all that has changed a balance within the span becomes one signed [`Kind::In`] of each form, or nothing if that
/// is zero. What takes effect only after `until` is left out.
pub fn net(pieces: &[Piece], span: Span, until: Height) -> Result<Bytes, Malformed> {
    let counted_as = |posting: &Posting| {
        let (amount, count) = posting.change();
        if posting.kind.is_count() { *posting } else { Posting { kind: Kind::In, amount, count, ..*posting } }
    };
    sum_as(pieces, span, until, counted_as, |sum| !sum.amount.is_zero() || sum.count != 0)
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
    merge(pieces, |token, postings| {
        for posting in postings.iter() {
            if posting.effective >= span.end {
                later.extend((posting.effective <= until).then_some(*posting));
                continue;
            }
            let posting = counted_as(posting);
            match sums.iter_mut().find(|sum| (sum.kind, sum.form) == (posting.kind, posting.form)) {
                Some(sum) => sum.add(&posting),
                None => sums.push(posting),
            }
        }
        sums.iter_mut().for_each(|sum| sum.effective = sum.source);
        let group = |posting: &Posting| (posting.effective, posting.kind, posting.form);
        later.sort_unstable_by_key(group);
        for same in later.chunk_by(|a, b| group(a) == group(b)) {
            let mut sum = same[0];
            same[1..].iter().for_each(|posting| sum.add(posting));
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

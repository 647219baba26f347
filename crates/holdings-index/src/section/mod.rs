//! One definition's postings over some blocks, by token. Segments' files, rollups and scans all use this form.

mod sums;

pub use sums::{combine_each, join, net, sum, sum_each};

use crate::posting::{Kind, Posting, Share};
use crate::shard::{FINEST, Shard, finest_of};
use crate::{Amount, HoldingsError};
use bytes::Bytes;
use corvid::{Address, Height, Span, token::Form, varint};
use std::hint::select_unpredictable;
use std::ops::Range;

const KIND_BITS: u32 = 3;
const FORM_BITS: u32 = 2;
/// Flags in a posting's `size`.
const NEGATIVE: u8 = 0x80;
const HAS_COUNT: u8 = 0x40;

/// The second half of a token is left out if it is zero, as in the lists of emitters.
pub(crate) const HALF_BYTES: usize = 10;

/// A section with this much in its tokens starts with a table of where each of the finest shards ends.
pub(crate) const TABLED_BYTES: usize = 64 << 10;
const TABLE_BYTES: usize = 4 * FINEST;

/// The most that comes before a section's first token.
pub(crate) const HEAD_BYTES: usize = 10 + TABLE_BYTES;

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
    /// Where each of the finest shards ends, or 0 if it has no token.
    ends: [u32; FINEST],
}

impl SectionWriter {
    /// No posting may come from a block below `origin`.
    pub fn new(origin: Height) -> Self {
        Self { bytes: Vec::new(), origin, ends: [0; FINEST] }
    }

    /// The same, for about `bytes` of tokens.
    pub(crate) fn with_room(origin: Height, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(if bytes == 0 { 0 } else { HEAD_BYTES + bytes }), ..Self::new(origin) }
    }

    /// Tokens must come in rising order.
    pub fn push(&mut self, token: Address, postings: impl ExactSizeIterator<Item = Posting>) {
        let origin = self.origin;
        self.push_with(token, postings, |posting, bytes| encode(&posting, origin, bytes));
    }

    /// The same for postings that [`encode`] gave, with this writer's origin.
    pub(crate) fn push_encoded<'a>(&mut self, token: Address, postings: impl ExactSizeIterator<Item = &'a [u8]>) {
        self.push_with(token, postings, |posting, bytes| bytes.extend_from_slice(posting));
    }

    #[inline(always)]
    fn push_with<T>(
        &mut self,
        token: Address,
        postings: impl ExactSizeIterator<Item = T>,
        put: impl Fn(T, &mut Vec<u8>),
    ) {
        let bytes = &mut self.bytes;
        if bytes.is_empty() {
            varint::put(self.origin << 1, bytes);
        }
        let (first, second) = token.split_at(HALF_BYTES);
        let is_whole = second != [0; HALF_BYTES];
        bytes.extend_from_slice(first);
        varint::put((postings.len() as u64) << 1 | u64::from(is_whole), bytes);
        if is_whole {
            bytes.extend_from_slice(second);
        }
        postings.for_each(|posting| put(posting, bytes));
        self.ends[usize::from(finest_of(&token))] = u32::try_from(bytes.len()).expect("no section has 4 GiB");
    }

    pub fn finish(mut self) -> Bytes {
        if self.bytes.len() >= TABLED_BYTES {
            let start = untabled(self.origin, &[]).len();
            let ends = self.ends.iter().scan(0, |last, &end| {
                *last = end.saturating_sub(start as u32).max(*last);
                Some(*last)
            });
            let table: Vec<u8> = ends.flat_map(u32::to_le_bytes).collect();
            self.bytes.splice(start..start, table);
            self.bytes[0] |= 1;
        }
        self.bytes.into()
    }
}

#[inline(always)]
pub(crate) fn encode(posting: &Posting, origin: Height, bytes: &mut Vec<u8>) {
    let head = (posting.source - origin) << FORM_BITS | posting.form as u64;
    varint::put(head << KIND_BITS | posting.kind as u64, bytes);
    if !posting.kind.is_transfer() {
        varint::put(posting.effective - posting.source, bytes);
    }
    let has_count = posting.count != 1;
    let mut put = |magnitude: &[u8], length: usize| {
        let flags = (NEGATIVE * u8::from(posting.amount.is_negative())) | (HAS_COUNT * u8::from(has_count));
        bytes.push(length as u8 | flags);
        if has_count {
            varint::put((posting.count << 1 ^ posting.count >> 63) as u64, bytes);
        }
        // A copy of fixed size is several times faster than one of `length` bytes.
        let end = bytes.len() + length;
        magnitude.as_chunks::<8>().0.iter().for_each(|limb| bytes.extend_from_slice(limb));
        bytes.truncate(end);
    };
    match posting.amount.as_small().map(i128::unsigned_abs) {
        Some(small) => put(&small.to_le_bytes(), 16 - small.leading_zeros() as usize / 8),
        None => {
            let (magnitude, length) = posting.amount.magnitude();
            put(&magnitude, length);
        }
    }
}

/// What comes before a section's tokens.
pub(crate) struct SectionHead<'a> {
    pub origin: Height,
    table: Option<&'a [u8; TABLE_BYTES]>,
    len: usize,
}

impl<'a> SectionHead<'a> {
    pub fn read(start: &'a [u8]) -> Result<Self, Malformed> {
        let mut rest = start;
        let first: u64 = varint::take(&mut rest).ok_or(Malformed)?;
        let table = if first & 1 == 1 { Some(rest.first_chunk().ok_or(Malformed)?) } else { None };
        Ok(Self { origin: first >> 1, table, len: start.len() - rest.len() + table.map_or(0, |table| table.len()) })
    }

    /// Where a shard's tokens are in a section of `len` bytes, if it has a table.
    pub fn find(&self, shard: Shard, len: usize) -> Result<Option<Range<usize>>, Malformed> {
        let Some(table) = self.table else { return Ok(None) };
        let end_of = |nth: u8| table.as_chunks().0.get(usize::from(nth)).map(|&end| u32::from_le_bytes(end) as usize);
        let (start, end) =
            shard.first.checked_sub(1).map_or(Some(0), end_of).zip(end_of(shard.last)).ok_or(Malformed)?;
        let is_sound = start <= end && self.len + end <= len && end_of(Shard::ALL.last) == Some(len - self.len);
        if is_sound { Ok(Some(self.len + start..self.len + end)) } else { Err(Malformed) }
    }
}

fn untabled(origin: Height, tokens: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(10 + tokens.len());
    varint::put(origin << 1, &mut bytes);
    bytes.extend_from_slice(tokens);
    bytes
}

/// The section of some whole tokens that were taken from another.
pub(crate) fn of_tokens(origin: Height, tokens: &[u8]) -> Bytes {
    if tokens.is_empty() { Bytes::new() } else { untabled(origin, tokens).into() }
}

/// A section's tokens of one shard.
pub fn cut(section: Bytes, shard: Shard) -> Result<Bytes, Malformed> {
    if shard == Shard::ALL || section.is_empty() {
        return Ok(section);
    }
    let head = SectionHead::read(&section)?;
    if let Some(range) = head.find(shard, section.len())? {
        return Ok(of_tokens(head.origin, &section[range]));
    }
    let mut writer = SectionWriter::new(head.origin);
    merge(&[Excerpt { section, sources: Span::new(0, Height::MAX) }], |token, postings| {
        if shard.has(&token) {
            writer.push(token, postings.iter().copied());
        }
    })?;
    Ok(writer.finish())
}

/// A section's postings of one share.
pub fn select(section: Bytes, share: Share) -> Result<Bytes, Malformed> {
    if share == Share::All || section.is_empty() {
        return Ok(section);
    }
    let SectionHead { origin, len, .. } = SectionHead::read(&section)?;
    let mut reader = SectionReader { rest: &section[len..], count: 0, origin, sources: Span::new(0, Height::MAX) };
    // A holder's counts stand under the zero address, which comes first. So the balances after it are copied as they are.
    if share == Share::Balances && reader.clone().token()? != rank(&Address::ZERO) {
        return Ok(section);
    }
    let (mut writer, mut postings) = (SectionWriter::new(origin), Vec::new());
    while !reader.rest.is_empty() {
        let token = address(reader.token()?);
        reader.postings(&mut postings)?;
        postings.retain(|posting| (posting.kind == Kind::Undecoded) == (share == Share::Counts));
        if !postings.is_empty() {
            writer.push(token, postings.drain(..));
        }
        if share == Share::Balances {
            let first = if writer.bytes.is_empty() { &[] } else { &writer.bytes[untabled(origin, &[]).len()..] };
            return Ok(of_tokens(origin, &[first, reader.rest].concat()));
        }
    }
    Ok(writer.finish())
}

/// A section, of which only the postings from the blocks in `sources` are wanted.
#[derive(Clone, Debug)]
pub struct Excerpt {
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

#[derive(Clone)]
struct SectionReader<'a> {
    rest: &'a [u8],
    /// The postings of the last token.
    count: u64,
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
        let (first, head) = (self.half()?, self.varint()?);
        let second = if head & 1 == 1 { self.half()? } else { 0 };
        self.count = head >> 1;
        Ok(((first >> 16) as u64, (first << 48 | second >> 32) as u64, second as u32))
    }

    #[inline(always)]
    fn half(&mut self) -> Result<u128, Malformed> {
        let (&[high @ .., a, b], rest) = self.rest.split_first_chunk::<HALF_BYTES>().ok_or(Malformed)?;
        self.rest = rest;
        Ok(u128::from(u64::from_be_bytes(high)) << 16 | u128::from(u16::from_be_bytes([a, b])))
    }

    #[inline(always)]
    fn postings(&mut self, into: &mut Vec<Posting>) -> Result<(), Malformed> {
        for _ in 0..self.count {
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

/// A token, and then the number of the reader that has come to it.
type Head = (u128, u64);

/// That of a reader that is at its end.
const LAST: Head = (u128::MAX, u64::MAX);

#[inline(always)]
fn head((high, middle, low): Rank, reader: usize) -> Head {
    (u128::from(high) << 64 | u128::from(middle), u64::from(low) << 32 | reader as u64)
}

/// A tournament tree: the readers' heads are its second half, and each node before those is the lower of its children.
///
/// Unlike a heap, it takes no branch that depends on the tokens.
struct Heads(Vec<Head>);

impl Heads {
    #[inline(always)]
    fn set(&mut self, reader: usize, mut head: Head) {
        let mut at = self.0.len() / 2 + reader;
        self.0[at] = head;
        while at > 1 {
            let other = self.0[at ^ 1];
            let is_lower = (other.0 < head.0) | ((other.0 == head.0) & (other.1 < head.1));
            head = (select_unpredictable(is_lower, other.0, head.0), select_unpredictable(is_lower, other.1, head.1));
            at /= 2;
            self.0[at] = head;
        }
    }
}

/// Calls `each` for every token in rising order, with its postings from all the excerpts.
pub fn merge(excerpts: &[Excerpt], mut each: impl FnMut(Address, &mut Vec<Posting>)) -> Result<(), Malformed> {
    let (mut readers, mut heads) = (Vec::new(), Heads(vec![LAST; 2 * excerpts.len().max(1)]));
    for excerpt in excerpts.iter().filter(|excerpt| !excerpt.section.is_empty()) {
        let SectionHead { origin, len, .. } = SectionHead::read(&excerpt.section)?;
        let mut reader = SectionReader { rest: &excerpt.section[len..], count: 0, origin, sources: excerpt.sources };
        heads.set(readers.len(), head(reader.token()?, readers.len()));
        readers.push(reader);
    }
    let mut postings = Vec::new();
    while heads.0[1] != LAST {
        let lowest = heads.0[1];
        let nth = lowest.1 as u32 as usize;
        let reader = &mut readers[nth];
        reader.postings(&mut postings)?;
        let next = if reader.rest.is_empty() { LAST } else { head(reader.token()?, nth) };
        if next <= lowest {
            return Err(Malformed);
        }
        heads.set(nth, next);
        let is_same = heads.0[1] != LAST && (heads.0[1].0, heads.0[1].1 >> 32) == (lowest.0, lowest.1 >> 32);
        if !is_same && !postings.is_empty() {
            each(address(((lowest.0 >> 64) as u64, lowest.0 as u64, (lowest.1 >> 32) as u32)), &mut postings);
            postings.clear();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn postings(section: Bytes) -> Vec<(Address, Posting)> {
        let (excerpt, mut all) = (Excerpt { section, sources: Span::new(0, Height::MAX) }, Vec::new());
        merge(&[excerpt], |token, postings| all.extend(postings.iter().map(|&posting| (token, posting)))).unwrap();
        all
    }

    #[test]
    fn the_shards_of_a_section_are_the_whole_of_it_with_a_table_or_without() {
        for (count, first_bytes) in [(50, 0..=255), (5000, 0..=255), (5000, 90..=97), (5000, 255..=255)] {
            let first_bytes = first_bytes.cycle().filter(|byte| byte % 16 > 4);
            let token =
                |(nth, byte): (u32, u8)| Address::right_padding_from(&[&[byte][..], &nth.to_be_bytes()].concat());
            let mut writer = SectionWriter::new(1000);
            for token in (0..count).zip(first_bytes).map(token).collect::<std::collections::BTreeSet<_>>() {
                writer.push(token, [Posting::one_event(Kind::In, Form::Transfer, 1200, 1200)].into_iter());
            }
            let section = writer.finish();
            assert_eq!(SectionHead::read(&section).unwrap().table.is_some(), count == 5000);
            for shards in [1, 2, 8, 64].map(Shard::split) {
                let parts = shards.iter().map(|&shard| (shard, postings(cut(section.clone(), shard).unwrap())));
                assert!(parts.clone().all(|(shard, part)| part.iter().all(|(token, _)| shard.has(token))));
                assert!(parts.flat_map(|(_, part)| part).eq(postings(section.clone())));
            }
        }
    }
}

//! A shard's file: its accounts in *pages*, the facts, a directory of the pages in two levels, and a footer.

use super::entry::{Buffer, Entry, List, WINDOW};
use super::key::{Key, array, prefix};
use super::lanes::{self, Busy};
use super::{Malformed, require, take, take_array};
use crate::emitters::Fact;
use bytes::Bytes;
use corvid::{Height, Span};
use ledger::Contracts;
use std::hint::select_unpredictable;
use std::ops::Range;

/// A page has this many bytes at most, unless it has just one account.
pub const PAGE_BYTES: usize = 4 << 10;

/// An account with more bytes than this before its last entry is *busy*. It has lanes, and a page of its own.
pub const BUSY_BYTES: usize = 24 << 10;

/// The pages in one *piece* of the directory, which is read and kept as a whole. The *root* has each piece's first key.
pub const PIECE_PAGES: usize = 128;

/// A page's first key, and six bytes for its start above a flag for a busy account.
pub const POINTER_BYTES: usize = Key::BYTES + 6;
pub const FACT_BYTES: usize = 16;
pub const FOOTER_BYTES: usize = 53;

const MAGIC: [u8; 8] = *b"LPLEGS\0\x01";

/// The low five bits of an account's tag are the length of its list, or the number of bytes that have that, or else [`BUSY`].
const BUSY: u8 = 0;
const TWO_BYTES: u8 = 2;

/// Which shard it is, of `2^bits`.
#[derive(Clone, Copy)]
pub struct Place {
    pub bits: u8,
    pub nth: u32,
}

impl Place {
    /// Which of its like has a fact.
    pub fn shard_of(self, fact: Fact) -> u32 {
        prefix((fact.0 >> 64) as u64, self.bits)
    }

    /// Its part of facts that are in order.
    pub fn own_facts(self, facts: &[Fact]) -> &[Fact] {
        let shard = |fact: &Fact| self.shard_of(*fact);
        &facts[facts.partition_point(|it| shard(it) < self.nth)..facts.partition_point(|it| shard(it) <= self.nth)]
    }
}

pub fn put_facts(facts: &[Fact], out: &mut Vec<u8>) {
    facts.iter().for_each(|fact| out.extend(fact.0.to_le_bytes()));
}

pub fn read_facts(bytes: &[u8]) -> Vec<Fact> {
    bytes.as_chunks().0.iter().map(|&bytes| Fact(u128::from_le_bytes(bytes))).collect()
}

/// A page's place in the directory.
#[derive(Clone, Copy, PartialEq)]
pub struct Pointer {
    pub key: Key,
    pub start: u64,
    pub is_busy: bool,
}

impl Pointer {
    fn put(self, out: &mut Vec<u8>) {
        out.extend(self.key.to_bytes());
        out.extend(&(self.start << 1 | u64::from(self.is_busy)).to_le_bytes()[..6]);
    }

    #[inline]
    pub fn read(bytes: &[u8; POINTER_BYTES]) -> Self {
        let number = u64::from_le_bytes(array(&bytes[POINTER_BYTES - 8..])) >> 16;
        Self { key: Key::read(0, &array(bytes)), start: number >> 1, is_busy: number & 1 == 1 }
    }
}

pub struct Footer {
    pub place: Place,
    /// It has the blocks of all entries. Lists count from its start.
    pub span: Span,
    pub page_bytes: u64,
    pub pages: u64,
    facts: u64,
}

impl Footer {
    fn put(&self, out: &mut Vec<u8>) {
        let numbers = [self.span.start, self.span.end, self.page_bytes, self.pages, self.facts];
        numbers.iter().for_each(|number| out.extend(number.to_le_bytes()));
        out.extend(self.place.nth.to_le_bytes());
        out.push(self.place.bits);
        out.extend(MAGIC);
    }

    /// From the last bytes of a file that is `len` long.
    pub fn read(tail: &[u8], len: u64) -> Result<Self, Malformed> {
        let bytes = &mut &tail.last_chunk::<FOOTER_BYTES>().ok_or(Malformed)?[..];
        let numbers: [u64; 5] = std::array::from_fn(|nth| u64::from_le_bytes(array(&bytes[8 * nth..])));
        take(bytes, size_of_val(&numbers))?;
        let (nth, [bits]) = (u32::from_le_bytes(take_array(bytes)?), take_array(bytes)?);
        require(*bytes == MAGIC && bits < 32 && nth >> bits == 0 && numbers.iter().all(|number| number >> 48 == 0))?;
        let [start, end, page_bytes, pages, facts] = numbers;
        let footer = Self { place: Place { bits, nth }, span: Span { start, end }, page_bytes, pages, facts };
        require(start <= end && footer.root().end + FOOTER_BYTES as u64 == len).map(|()| footer)
    }

    pub fn facts(&self) -> Range<u64> {
        let start = self.page_bytes + WINDOW as u64;
        start..start + self.facts * FACT_BYTES as u64
    }

    /// The pointers to some pages, and the one after them. One more than the pages have stands at the end.
    pub fn pointers(&self, pages: Range<u64>) -> Range<u64> {
        let at = |page: u64| self.facts().end + page * POINTER_BYTES as u64;
        at(pages.start)..at(pages.end.min(self.pages) + 1)
    }

    pub fn piece(&self, nth: usize) -> Range<u64> {
        self.pointers((nth * PIECE_PAGES) as u64..((nth + 1) * PIECE_PAGES) as u64)
    }

    pub fn root(&self) -> Range<u64> {
        let start = self.pointers(0..self.pages).end;
        start..start + self.pages.div_ceil(PIECE_PAGES as u64) * Key::BYTES as u64
    }
}

/// Writes a shard's accounts in order of their keys.
pub struct Pages {
    out: Buffer,
    /// Where the shard starts in `out`.
    origin: usize,
    pointers: Vec<Pointer>,
    /// The length at which the last page is full.
    page_end: usize,
    last: Key,
    span: Span,
}

impl Pages {
    /// No entry is of a block before `first_block`.
    pub fn new(first_block: Height, capacity: usize) -> Self {
        let (out, span) = (Buffer::aligned(capacity), Span::new(first_block, first_block));
        Self { origin: out.len(), out, pointers: Vec::new(), page_end: 0, last: Key::default(), span }
    }

    /// The block that lists count from.
    pub fn first_block(&self) -> Height {
        self.span.start
    }

    /// Writes an account that is not busy, and whose list ends in `last_block`.
    #[inline(always)]
    pub fn put_list(&mut self, key: Key, list: List<'_>, last_block: Height) {
        let len = list.bytes().len();
        let shared = match self.out.len().wrapping_add(len + Key::BYTES) < self.page_end {
            true => ((key.hash ^ self.last.hash | 1).leading_zeros() / 8) as u8,
            false => self.start_page(key, false),
        };
        (self.last, self.span.end) = (key, self.span.end.max(last_block.wrapping_add(1)));
        self.out.put(|out| {
            let extra = u8::from(len >= 32) + u8::from(len >= 256);
            out[0] = shared << 5 | select_unpredictable(extra == 0, len as u8, extra);
            key.put(shared, out[1..].first_chunk_mut().expect("a window has room"));
            let at = 1 + Key::BYTES - usize::from(shared & 7);
            out[at..at + 2].copy_from_slice(&(len as u16).to_le_bytes());
            at + usize::from(extra)
        });
        self.out.put_list(list);
    }

    /// Gives the number of bytes that its first key shares with the one before, which is none.
    fn start_page(&mut self, key: Key, is_busy: bool) -> u8 {
        self.pointers.push(Pointer { key, start: (self.out.len() - self.origin) as u64, is_busy });
        self.page_end = if is_busy { 0 } else { self.out.len() + PAGE_BYTES };
        0
    }

    /// Writes an account that has the `loose` entries, which are in order, and those of some `stored` lanes.
    pub fn put_busy<'a>(
        &mut self,
        key: Key,
        loose: &[Entry<'a>],
        stored: &[&Busy<'a>],
        contracts: &'a Contracts,
    ) -> Result<(), Malformed> {
        self.start_page(key, true);
        self.out.extend(&[BUSY]);
        self.out.extend(&key.to_bytes());
        self.span.end = self.span.end.max(lanes::write(&mut self.out, loose, stored, contracts)?);
        Ok(())
    }

    /// Of `facts`, which are in order, it keeps each contract's earliest of each sign.
    pub fn finish(self, place: Place, facts: &[Fact]) -> Bytes {
        let mut facts = facts.to_vec();
        facts.dedup_by_key(|fact| (fact.emitter(), fact.sign()));
        let (page_bytes, pages) = ((self.out.len() - self.origin) as u64, self.pointers.len() as u64);
        let footer = Footer { place, span: self.span, page_bytes, pages, facts: facts.len() as u64 };
        let mut out = self.out.into_vec();
        out.reserve_exact(self.origin + footer.root().end as usize + FOOTER_BYTES - out.len());
        out.extend([0; WINDOW]);
        put_facts(&facts, &mut out);
        self.pointers.iter().for_each(|pointer| pointer.put(&mut out));
        Pointer { key: Key::default(), start: page_bytes, is_busy: false }.put(&mut out);
        self.pointers.iter().step_by(PIECE_PAGES).for_each(|pointer| out.extend(pointer.key.to_bytes()));
        footer.put(&mut out);
        Bytes::from(out).slice(self.origin..)
    }
}

/// What an account has in one shard.
pub enum Account<'a> {
    List(List<'a>),
    Busy(Busy<'a>),
}

/// The bytes of a busy account before its lanes' own.
pub const BUSY_HEAD: usize = 1 + Key::BYTES;

/// Reads the accounts of whole pages.
#[derive(Clone, Copy)]
pub struct Accounts<'a> {
    /// It ends a [`WINDOW`] after the pages.
    bytes: &'a [u8],
    first_block: Height,
    last: Key,
}

impl<'a> Accounts<'a> {
    /// The pages are the first `len` of `bytes`.
    pub fn new(bytes: &'a [u8], len: u64, first_block: Height) -> Result<Self, Malformed> {
        Ok(Self { bytes: bytes.get(..len as usize + WINDOW).ok_or(Malformed)?, first_block, last: Key::default() })
    }

    /// Asks for the next few accounts. The processor cannot foresee the reads of hundreds of inputs.
    #[inline(always)]
    pub fn prefetch(&self) {
        self.bytes.iter().step_by(64).take(16).for_each(corvid::prefetch);
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<Option<(Key, Account<'a>)>, Malformed> {
        if self.bytes.len() == WINDOW {
            return Ok(None);
        }
        let head: &[u8; 32] = self.bytes.first_chunk().ok_or(Malformed)?;
        let (shared, code) = (head[0] >> 5, head[0] & 31);
        self.last = Key::read(shared, head[1..].first_chunk().ok_or(Malformed)?).after(self.last, shared);
        let at = 1 + Key::BYTES - usize::from(shared);
        if code == BUSY {
            std::hint::cold_path();
            require(at == BUSY_HEAD)?;
            let busy = Busy::new(&self.bytes[at..])?;
            self.bytes = &self.bytes[at + busy.table.len as usize..];
            return Ok(Some((self.last, Account::Busy(busy))));
        }
        let (is_after, after) = (code <= TWO_BYTES, u32::from(u16::from_le_bytes(array(&head[at..]))));
        let (extra, len) =
            select_unpredictable(is_after, (code, after & !(u32::MAX << (8 * (code & 3)))), (0, code.into()));
        let (at, len) = (at + usize::from(extra), u64::from(len));
        let list = List::new(&self.bytes[at..], len, self.first_block)?;
        self.bytes = &self.bytes[at + len as usize..];
        Ok(Some((self.last, Account::List(list))))
    }
}

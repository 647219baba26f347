//! Walks a section's entries. Each has its length, so only the wanted ones are decoded.

use super::codec::{take_item_id, take_posting, take_varint};
use super::ids::Ahead;
use super::{Excerpt, FLAG_BITS, HALF_BYTES, HAS_IDS, HAS_TABLE, Malformed, TABLE_BYTES, put_origin, rank, table_of};
use crate::posting::{ItemPosting, Posting};
use accounts::token_range::{FINEST, TokenRange, finest_of};
use bytes::Bytes;
use corvid::{Address, Height, Span, U256};
use ledger::Contracts;
use std::ops::Range;

/// How a run of postings names its token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Spelling {
    Whole,
    /// The first half of an address whose second is zero, as the zero address is.
    Half,
    /// Its place in the contract dictionary. Only files have these.
    Id,
    /// The run has the items of the token before it.
    Items,
}

impl Spelling {
    pub const BITS: u32 = 2;

    #[inline(always)]
    fn of(head: u64) -> Self {
        match head % 4 {
            0 => Self::Whole,
            1 => Self::Half,
            2 => Self::Id,
            _ => Self::Items,
        }
    }

    #[inline(always)]
    pub fn bytes(self) -> usize {
        [size_of::<Address>(), HALF_BYTES, 3, 0][self as usize]
    }
}

/// What comes before a section's entries.
pub(crate) struct SectionHead<'a> {
    pub origin: Height,
    pub has_ids: bool,
    table: Option<&'a [u8; TABLE_BYTES]>,
    len: usize,
    rest: &'a [u8],
}

impl<'a> SectionHead<'a> {
    pub fn read(start: &'a [u8]) -> Result<Self, Malformed> {
        let mut rest = start;
        let first = take_varint(&mut rest)?;
        let table = match first as u8 & HAS_TABLE {
            0 => None,
            _ => rest.split_off(..TABLE_BYTES).ok_or(Malformed)?.first_chunk(),
        };
        let (origin, has_ids) = (first >> FLAG_BITS, first as u8 & HAS_IDS != 0);
        Ok(Self { origin, has_ids, table, len: start.len() - rest.len(), rest })
    }

    /// Where a shard's entries are in a section of `len` bytes, if it has a table.
    pub fn find(&self, shard: TokenRange, len: usize) -> Result<Option<Range<usize>>, Malformed> {
        let Some(table) = self.table else { return Ok(None) };
        let end_of = |nth: u8| table.as_chunks().0.get(usize::from(nth)).map(|&end| u32::from_le_bytes(end) as usize);
        let (start, end) =
            shard.first.checked_sub(1).map_or(Some(0), end_of).zip(end_of(shard.last)).ok_or(Malformed)?;
        let is_sound = start <= end && self.len + end <= len && end_of(TokenRange::ALL.last) == Some(len - self.len);
        if is_sound { Ok(Some(self.len + start..self.len + end)) } else { Err(Malformed) }
    }

    /// A section of some whole entries of this one.
    pub fn with_entries(&self, entries: &[u8]) -> Bytes {
        if entries.is_empty() {
            return Bytes::new();
        }
        let mut bytes = Vec::with_capacity(self.len + entries.len());
        put_origin(self.origin, HAS_IDS * u8::from(self.has_ids), &mut bytes);
        bytes.extend_from_slice(entries);
        bytes.into()
    }

    /// All of them, if it was read from the whole section.
    pub(super) fn entries(&self) -> Entries<'a> {
        Entries { rest: self.rest }
    }
}

pub struct Entries<'a> {
    pub rest: &'a [u8],
}

/// A token with its postings.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    name: &'a [u8],
    pub postings: Run<'a>,
    pub items: Run<'a>,
}

/// The first `len` bytes of `onward`. The rest lets their last number be loaded as a whole word.
#[derive(Clone, Copy, Default)]
pub struct Run<'a> {
    pub onward: &'a [u8],
    pub len: usize,
}

impl<'a> Entries<'a> {
    #[inline(always)]
    pub fn take(&mut self) -> Result<Option<Entry<'a>>, Malformed> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let (name, postings) = self.run()?;
        let has_items = self.rest.first().is_some_and(|&head| Spelling::of(head.into()) == Spelling::Items);
        let items = if has_items { self.run()?.1 } else { Run::default() };
        Ok(Some(Entry { name, postings, items }))
    }

    #[inline(always)]
    fn run(&mut self) -> Result<(&'a [u8], Run<'a>), Malformed> {
        let head = take_varint(&mut self.rest)?;
        let (spelling, len) = (Spelling::of(head), (head >> Spelling::BITS) as usize);
        let (name, onward) = self.rest.split_at_checked(spelling.bytes()).ok_or(Malformed)?;
        self.rest = onward.get(len..).ok_or(Malformed)?;
        Ok((name, Run { onward, len }))
    }
}

/// Whole entries, less their items and the tokens that have nothing else.
pub(crate) fn without_items(rest: &[u8]) -> Result<Vec<u8>, Malformed> {
    let (mut entries, mut kept, mut start) = (Entries { rest }, Vec::new(), rest);
    while let Some(Entry { postings, .. }) = entries.take()? {
        if postings.len > 0 {
            kept.extend_from_slice(&start[..start.len() - postings.onward.len() + postings.len]);
        }
        start = entries.rest;
    }
    Ok(kept)
}

impl Entry<'_> {
    /// Fails if it has only an ID.
    #[inline(always)]
    pub fn token(&self) -> Result<Address, Malformed> {
        // Bytes that are put together in memory would stall the loads that follow.
        let (start, end) = match self.name.split_first_chunk::<8>().ok_or(Malformed)? {
            (&first, &[ninth, tenth]) => {
                (u128::from(u16::from_le_bytes([ninth, tenth])) << 64 | u128::from(u64::from_le_bytes(first)), 0)
            }
            _ => {
                let (&start, &end) = self.name.first_chunk().zip(self.name.last_chunk()).ok_or(Malformed)?;
                (u128::from_le_bytes(start), u32::from_le_bytes(end))
            }
        };
        let mut token = Address::ZERO;
        token[..16].copy_from_slice(&start.to_le_bytes());
        token[16..].copy_from_slice(&end.to_le_bytes());
        Ok(token)
    }

    #[inline(always)]
    pub fn token_in(&self, contracts: &Contracts) -> Result<Address, Malformed> {
        self.id().map_or_else(|| self.token(), |id| contracts.get(id).copied().ok_or(Malformed))
    }

    #[inline(always)]
    pub fn id(&self) -> Option<u32> {
        if let &[low, middle, high] = self.name { Some(u32::from_le_bytes([low, middle, high, 0])) } else { None }
    }

    /// Appends the token's own postings from the blocks of `sources`.
    #[inline(always)]
    pub fn read_postings(&self, origin: Height, sources: Span, into: &mut Vec<Posting>) -> Result<(), Malformed> {
        self.postings.each(origin, |posting, _| {
            if sources.contains(posting.source) {
                into.push(posting);
            }
            Ok(())
        })
    }

    /// The same for those of its items.
    #[inline(always)]
    pub fn read_items(&self, origin: Height, sources: Span, into: &mut Vec<ItemPosting>) -> Result<(), Malformed> {
        self.items.each(origin, |posting, rest| {
            let id = take_item_id(rest)?;
            if sources.contains(posting.source) {
                into.push((id, posting));
            }
            Ok(())
        })
    }
}

impl Excerpt {
    /// Gives each posting with its token and its item.
    pub fn each_posting(&self, mut each: impl FnMut(&Address, Option<&U256>, &Posting)) -> Result<(), Malformed> {
        each_stored_posting(&self.section, &Contracts::default(), |token, item, posting| {
            if self.sources.contains(posting.source) {
                each(token, item, posting);
            }
        })
    }
}

/// The same for a whole section, which may have IDs. It also checks that every token is where a look-up would search for it.
#[inline(always)]
pub(crate) fn each_stored_posting(
    section: &[u8],
    contracts: &Contracts,
    mut each: impl FnMut(&Address, Option<&U256>, &Posting),
) -> Result<(), Malformed> {
    if section.is_empty() {
        return Ok(());
    }
    let head = SectionHead::read(section)?;
    let (mut entries, mut last, mut ends) = (head.entries(), None, [0; FINEST]);
    let mut ahead = Ahead::new(&head, contracts)?;
    while let Some(entry) = entries.take()? {
        ahead.step()?;
        let token = entry.token_in(contracts)?;
        if last.replace(rank(&token)) >= Some(rank(&token)) {
            return Err(Malformed);
        }
        ends[usize::from(finest_of(&token))] = (head.rest.len() - entries.rest.len()) as u32;
        for (run, are_items) in [(entry.postings, false), (entry.items, true)] {
            run.each(
                head.origin,
                #[inline(always)]
                |posting, rest| {
                    let item = if are_items { Some(take_item_id(rest)?) } else { None };
                    each(&token, item.as_ref(), &posting);
                    Ok(())
                },
            )?;
        }
    }
    if head.table.is_none_or(|table| *table == table_of(&ends)) { Ok(()) } else { Err(Malformed) }
}

impl Run<'_> {
    #[inline(always)]
    fn each(
        self,
        mut last: Height,
        mut each: impl FnMut(Posting, &mut &[u8]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let (mut rest, after) = (self.onward, self.onward.len() - self.len);
        while rest.len() > after {
            each(take_posting(&mut rest, &mut last)?, &mut rest)?;
        }
        if rest.len() == after { Ok(()) } else { Err(Malformed) }
    }
}

//! Writes a section, one token at a time.

use super::codec::{put_block, put_body, put_first, put_item_id};
use super::read::{Entry, Spelling};
use super::{HALF_BYTES, HAS_IDS, HAS_TABLE, HEAD_BYTES, TABLED_BYTES, put_origin, table_of};
use crate::posting::{ItemPosting, Posting};
use accounts::token_range::{FINEST, finest_of};
use bytes::Bytes;
use corvid::{Address, Height, varint};
use std::ops::Range;

/// A section without postings has no bytes.
pub struct SectionWriter {
    bytes: Vec<u8>,
    origin: Height,
    /// Where the first token starts.
    start: usize,
    /// Where each of the finest shards ends, or 0 if it has no token.
    ends: [u32; FINEST],
    /// That of the last token.
    shard: usize,
}

impl SectionWriter {
    /// Postings take least room if their blocks are near `origin`.
    pub fn new(origin: Height) -> Self {
        Self { bytes: Vec::new(), origin, start: 0, ends: [0; FINEST], shard: 0 }
    }

    /// The same, for about `bytes` of tokens.
    pub(crate) fn with_room(origin: Height, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(if bytes == 0 { 0 } else { HEAD_BYTES + bytes }), ..Self::new(origin) }
    }

    /// Tokens must come in rising order. One without any posting is left out.
    #[inline]
    pub fn push(&mut self, token: &Address, postings: &[Posting], items: &[ItemPosting]) {
        if postings.is_empty() && items.is_empty() {
            return;
        }
        self.push_own(token, None, postings);
        if !items.is_empty() {
            self.add_items(items);
        }
    }

    /// Adds a token with its own postings. It is named by `id` if it has one.
    #[inline(always)]
    pub(crate) fn push_own(&mut self, token: &Address, id: Option<u32>, postings: &[Posting]) {
        self.push_token(token, id, |mut last, bytes| {
            for posting in postings {
                put_block(posting.source, &mut last, bytes);
                put_body(posting, bytes);
            }
        });
    }

    /// The same with its items' postings instead.
    #[inline(always)]
    pub(crate) fn push_only_items(&mut self, token: &Address, id: Option<u32>, items: &[ItemPosting]) {
        self.push_own(token, id, &[]);
        self.add_items(items);
    }

    #[inline(always)]
    fn add_items(&mut self, items: &[ItemPosting]) {
        self.push_items(|mut last, bytes| {
            for (id, posting) in items {
                put_block(posting.source, &mut last, bytes);
                put_body(posting, bytes);
                put_item_id(id, bytes);
            }
        });
    }

    /// Copies an entry of a section with the same origin.
    #[inline(always)]
    pub(super) fn push_entry(&mut self, token: &Address, id: Option<u32>, Entry { postings, items, .. }: &Entry<'_>) {
        self.push_token(token, id, |_, bytes| put_first(postings.onward, postings.len, bytes));
        if items.len > 0 {
            self.push_items(|_, bytes| put_first(items.onward, items.len, bytes));
        }
    }

    /// Names a token, by `id` if it has one. `put` is given the origin, and writes the token's own postings.
    #[inline(always)]
    pub(super) fn push_token(&mut self, token: &Address, id: Option<u32>, put: impl FnOnce(Height, &mut Vec<u8>)) {
        if self.bytes.is_empty() {
            put_origin(self.origin, 0, &mut self.bytes);
            self.start = self.bytes.len();
        }
        self.shard = finest_of(token).into();
        let run = match id {
            Some(id) => {
                self.bytes[0] |= HAS_IDS;
                self.start_run(Spelling::Id, &id.to_le_bytes())
            }
            None if token[HALF_BYTES..] == [0; HALF_BYTES] => self.start_run(Spelling::Half, &token.0.0),
            None => self.start_run(Spelling::Whole, &token.0.0),
        };
        self.fill_run(run, put);
    }

    /// `put` writes the postings of the last token's items.
    #[inline(always)]
    pub(super) fn push_items(&mut self, put: impl FnOnce(Height, &mut Vec<u8>)) {
        let run = self.start_run(Spelling::Items, &[]);
        self.fill_run(run, put);
    }

    #[inline(always)]
    fn start_run<const N: usize>(&mut self, spelling: Spelling, name: &[u8; N]) -> (Spelling, Range<usize>) {
        let head = self.bytes.len()..self.bytes.len() + 1 + spelling.bytes();
        self.bytes.push(0);
        self.bytes.extend_from_slice(name);
        self.bytes.truncate(head.end);
        (spelling, head)
    }

    /// Takes the spelling of the run that was last started, and where its length and name stand.
    #[inline(always)]
    fn fill_run(&mut self, (spelling, head): (Spelling, Range<usize>), put: impl FnOnce(Height, &mut Vec<u8>)) {
        let (bytes, at, start) = (&mut self.bytes, head.start, head.end);
        put(self.origin, bytes);
        let (head, end) = ((bytes.len() - start) << Spelling::BITS | spelling as usize, bytes.len());
        if head < 0x80 {
            bytes[at] = head as u8;
        } else {
            varint::put(head as u64, bytes);
            let (mut long, len) = ([0; 10], bytes.len() - end);
            long[..len].copy_from_slice(&bytes[end..]);
            bytes.copy_within(at + 1..end, at + len);
            bytes[at..at + len].copy_from_slice(&long[..len]);
            bytes.pop();
        }
        self.ends[self.shard] = u32::try_from(bytes.len() - self.start).expect("no section has 4 GiB");
    }

    pub fn finish(mut self) -> Bytes {
        if self.bytes.len() >= TABLED_BYTES {
            self.bytes.splice(self.start..self.start, table_of(&self.ends));
            self.bytes[0] |= HAS_TABLE;
        }
        self.bytes.into()
    }
}

//! Writes a section, one token at a time.

use super::codec::{put_block, put_body, put_first, put_item_id};
use super::read::{Entry, Spelling};
use super::{HALF_BYTES, HAS_IDS, HAS_TABLE, HEAD_BYTES, TABLED_BYTES, put_origin};
use crate::posting::{ItemPosting, Posting};
use crate::shard::{FINEST, finest_of};
use bytes::Bytes;
use corvid::{Address, Height, varint};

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
        self.push_token(token, None, |mut last, bytes| {
            for posting in postings {
                put_block(posting.source, &mut last, bytes);
                put_body(posting, bytes);
            }
        });
        if !items.is_empty() {
            self.push_items(|mut last, bytes| {
                for (id, posting) in items {
                    put_block(posting.source, &mut last, bytes);
                    put_body(posting, bytes);
                    put_item_id(id, bytes);
                }
            });
        }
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
        let mut name = token.0.0;
        let spelling = match id {
            Some(id) => {
                name[..4].copy_from_slice(&id.to_le_bytes());
                self.bytes[0] |= HAS_IDS;
                Spelling::Id
            }
            None if token[HALF_BYTES..] == [0; HALF_BYTES] => Spelling::Half,
            None => Spelling::Whole,
        };
        self.push_run(spelling, &name, put);
    }

    /// `put` writes the postings of the last token's items.
    #[inline(always)]
    pub(super) fn push_items(&mut self, put: impl FnOnce(Height, &mut Vec<u8>)) {
        self.push_run(Spelling::Items, &[0; _], put);
    }

    #[inline(always)]
    fn push_run(&mut self, spelling: Spelling, name: &[u8; 20], put: impl FnOnce(Height, &mut Vec<u8>)) {
        let bytes = &mut self.bytes;
        let (at, start) = (bytes.len(), bytes.len() + 1 + spelling.bytes());
        bytes.push(0);
        bytes.extend_from_slice(name);
        bytes.truncate(start);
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
            let ends = self.ends.iter().scan(0, |last, &end| {
                *last = end.max(*last);
                Some(*last)
            });
            let table: Vec<u8> = ends.flat_map(u32::to_le_bytes).collect();
            self.bytes.splice(self.start..self.start, table);
            self.bytes[0] |= HAS_TABLE;
        }
        self.bytes.into()
    }

    /// The entries alone.
    pub(super) fn entries(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

//! Takes the postings of many definitions in any order, and makes a section of each one's.
//!
//! A posting is encoded as it comes, while its event is at hand. So little is left to move that sorting stays in the cache.

use super::codec::{put_block, put_body, put_first, put_item_id};
use super::{SectionWriter, rank};
use crate::posting::Posting;
use bytes::Bytes;
use corvid::{Address, Height, U256};
use std::hint::black_box;

/// About what a posting takes, and a token.
const POSTING_BYTES: usize = 12;
const TOKEN_BYTES: usize = 24;

struct Draft {
    token: Address,
    definition: u32,
    source: Height,
    /// Where the rest of it is among the bytes.
    start: u32,
    len: u8,
    is_item: bool,
}

pub struct Drafts {
    origin: Height,
    all: Vec<Draft>,
    bytes: Vec<u8>,
    /// How many each definition has.
    counts: Vec<usize>,
}

impl Drafts {
    /// `postings` is a guess.
    pub fn new(origin: Height, definitions: usize, postings: usize) -> Self {
        let (all, bytes) = (Vec::with_capacity(postings), Vec::with_capacity(postings * POSTING_BYTES));
        Self { origin, all, bytes, counts: vec![0; definitions] }
    }

    /// Adds a posting of the token itself, or of one of its items.
    #[inline]
    pub fn push(&mut self, definition: u32, token: &Address, item: Option<&U256>, posting: &Posting) {
        let start = self.bytes.len();
        put_body(posting, &mut self.bytes);
        item.inspect(|id| put_item_id(id, &mut self.bytes));
        self.all.push(Draft {
            token: *token,
            definition,
            source: posting.source,
            start: u32::try_from(start).expect("no segment has 4 GiB of postings"),
            len: (self.bytes.len() - start) as u8,
            is_item: item.is_some(),
        });
        self.counts[definition as usize] += 1;
    }

    /// A token's postings stay in the order in which they came.
    pub fn sections(self) -> Vec<Bytes> {
        let Self { origin, all, bytes, counts } = self;
        let mut next: Vec<usize> =
            counts.iter().scan(0, |at, count| Some(std::mem::replace(at, *at + count))).collect();
        // Tokens seldom share their first 32 bits, and whole words sort several times faster than addresses.
        let mut order = vec![0u64; all.len()];
        for (nth, draft) in (0..).zip(&all) {
            let at = &mut next[draft.definition as usize];
            order[*at] = rank(&draft.token).0 >> 32 << 32 | nth;
            *at += 1;
        }
        let (draft, mut rest) = (|place: &u64| &all[*place as u32 as usize], &mut order[..]);
        let put = |same: &[u64], are_items: bool, mut last: Height, into: &mut Vec<u8>| {
            for draft in same.iter().map(draft).filter(|draft| draft.is_item == are_items) {
                put_block(draft.source, &mut last, into);
                put_first(&bytes[draft.start as usize..], draft.len.into(), into);
            }
        };
        let section = |count: usize| {
            if count == 0 {
                return Bytes::new();
            }
            let own = rest.split_off_mut(..count).expect("each was counted");
            own.sort_unstable();
            // These passes have no branch on what they load, so the processor waits for many cache misses at once.
            let size: usize = own.iter().map(|place| usize::from(draft(place).len) + TOKEN_BYTES).sum();
            black_box(own.iter().fold(0, |all, place| {
                all ^ bytes[draft(place).start as usize] ^ draft(place).token[0] ^ draft(place).source as u8
            }));
            let mut writer = SectionWriter::with_room(origin, size);
            for close in own.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
                if close[1..].iter().any(|place| draft(place).token != draft(&close[0]).token) {
                    close.sort_by_key(|place| rank(&draft(place).token));
                }
                for same in close.chunk_by(|a, b| draft(a).token == draft(b).token) {
                    writer.push_token(&draft(&same[0]).token, None, |last, into| put(same, false, last, into));
                    if same.iter().any(|place| draft(place).is_item) {
                        writer.push_items(|last, into| put(same, true, last, into));
                    }
                }
            }
            writer.finish()
        };
        counts.into_iter().map(section).collect()
    }
}

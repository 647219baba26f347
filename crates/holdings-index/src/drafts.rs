//! Takes the postings of many definitions in any order, and makes a section of each one's.
//!
//! A posting is encoded as it comes, while its event is at hand. So little is left to move that sorting stays in the cache.

use crate::posting::Posting;
use crate::section::{SectionWriter, encode, rank};
use bytes::Bytes;
use corvid::{Address, Height};
use std::ops::Range;

/// About what a posting takes, and a token.
const POSTING_BYTES: usize = 16;
const TOKEN_BYTES: usize = 21;

struct Draft {
    definition: u32,
    token: Address,
    bytes: Range<u32>,
}

pub struct Drafts {
    origin: Height,
    all: Vec<Draft>,
    bytes: Vec<u8>,
    /// How many each definition has.
    counts: Vec<usize>,
}

impl Drafts {
    /// No posting may come from a block below `origin`. `postings` is a guess.
    pub fn new(origin: Height, definitions: usize, postings: usize) -> Self {
        let (all, bytes) = (Vec::with_capacity(postings), Vec::with_capacity(postings * POSTING_BYTES));
        Self { origin, all, bytes, counts: vec![0; definitions] }
    }

    #[inline]
    pub fn push(&mut self, definition: u32, token: Address, posting: &Posting) {
        let small = |len: usize| u32::try_from(len).expect("no segment has 4 GiB of postings");
        let start = small(self.bytes.len());
        encode(posting, self.origin, &mut self.bytes);
        self.all.push(Draft { definition, token, bytes: start..small(self.bytes.len()) });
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
        let section = |count: usize| {
            let own = rest.split_off_mut(..count).expect("each was counted");
            own.sort_unstable();
            // This pass has no branch on what it loads, so the processor waits for many cache misses at once.
            let size: usize = own.iter().map(|place| draft(place).bytes.len() + TOKEN_BYTES).sum();
            let mut writer = SectionWriter::with_room(origin, size);
            for close in own.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
                if close[1..].iter().any(|place| draft(place).token != draft(&close[0]).token) {
                    close.sort_by_key(|place| rank(&draft(place).token));
                }
                for same in close.chunk_by(|a, b| draft(a).token == draft(b).token) {
                    let ranges = same.iter().map(|place| &draft(place).bytes);
                    writer.push_encoded(
                        draft(&same[0]).token,
                        ranges.map(|it| &bytes[it.start as usize..it.end as usize]),
                    );
                }
            }
            writer.finish()
        };
        counts.into_iter().map(section).collect()
    }
}

//! Takes the postings of many definitions in any order, and makes a section of each one's.
//!
//! A posting is encoded as it comes, while its event is at hand. Drafts are dealt into groups, each of which fits the cache.

use super::codec::{put_block, put_body, put_first, put_item_id};
use super::{SectionWriter, rank};
use crate::posting::Posting;
use bytes::Bytes;
use corvid::{Address, Height, U256, prefetch};
use ledger::Contracts;

/// A definition's group is its number, modulo this.
const GROUPS: usize = 32;

/// About what a posting takes, with its token.
const POSTING_BYTES: usize = 24;

struct Draft {
    token: Address,
    /// The place of its definition among the group's.
    member: u32,
    source: Height,
    /// Where the rest of it is among the group's bytes.
    start: u32,
    len: u8,
    is_item: bool,
}

#[derive(Default)]
pub struct Drafts([Group; GROUPS]);

#[derive(Default)]
struct Group {
    drafts: Vec<Draft>,
    bytes: Vec<u8>,
}

impl Drafts {
    /// Adds a posting of the token itself, or of one of its items.
    #[inline(always)]
    pub fn push(&mut self, definition: u32, token: &Address, item: Option<&U256>, posting: &Posting) {
        let Group { drafts, bytes } = &mut self.0[definition as usize % GROUPS];
        let start = bytes.len();
        put_body(posting, bytes);
        item.inspect(|id| put_item_id(id, bytes));
        drafts.push(Draft {
            token: *token,
            member: definition / GROUPS as u32,
            source: posting.source,
            start: u32::try_from(start).expect("no segment has 4 GiB of postings"),
            len: (bytes.len() - start) as u8,
            is_item: item.is_some(),
        });
    }

    /// One for each of so many `definitions`, with the IDs of `contracts`. A token's postings stay in the order in which they came.
    pub fn sections(self, origin: Height, definitions: usize, contracts: &Contracts) -> Vec<Bytes> {
        let (mut sections, mut order, mut tokens) = (vec![Bytes::new(); definitions], Vec::new(), Tokens::default());
        for (first, group) in self.0.into_iter().enumerate().filter(|(_, group)| !group.drafts.is_empty()) {
            let mut next = vec![0; definitions.div_ceil(GROUPS)];
            group.bytes.iter().step_by(64).for_each(prefetch);
            group.drafts.iter().for_each(|draft| next[draft.member as usize] += 1);
            next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
            // Tokens seldom share their first 32 bits, and whole words sort several times faster than addresses.
            order.resize(group.drafts.len(), 0u64);
            for (nth, draft) in (0..).zip(&group.drafts) {
                let at = &mut next[draft.member as usize];
                order[*at] = rank(&draft.token).0 >> 32 << 32 | nth;
                *at += 1;
            }
            let mut start = 0;
            for (section, end) in sections[first..].iter_mut().step_by(GROUPS).zip(next) {
                let own = &mut order[std::mem::replace(&mut start, end)..end];
                if !own.is_empty() {
                    group.sort(own, &mut tokens);
                    contracts.ids_of(&tokens.addresses, &mut tokens.ids);
                    *section = group.write(origin, own, &tokens);
                }
            }
        }
        sections
    }
}

/// The tokens of one section, in order.
#[derive(Default)]
struct Tokens {
    addresses: Vec<Address>,
    ids: Vec<u32>,
    /// How many drafts each has, and whether any is of an item.
    drafts: Vec<(usize, bool)>,
}

/// These name a draft by the first bits of its token, above its place.
impl Group {
    #[inline(always)]
    fn get(&self, place: &u64) -> &Draft {
        &self.drafts[*place as u32 as usize]
    }

    /// Puts one definition's drafts in the order of their tokens, and lists those without their IDs.
    fn sort(&self, own: &mut [u64], Tokens { addresses, ids, drafts }: &mut Tokens) {
        addresses.clear();
        ids.clear();
        drafts.clear();
        own.sort_unstable();
        let mut add = |same: &[u64]| {
            addresses.push(self.get(&same[0]).token);
            drafts.push((same.len(), same.iter().fold(false, |any, place| any | self.get(place).is_item)));
        };
        for close in own.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
            if close[1..].iter().all(|place| self.get(place).token == self.get(&close[0]).token) {
                add(close);
            } else {
                close.sort_by_key(|place| rank(&self.get(place).token));
                close.chunk_by(|a, b| self.get(a).token == self.get(b).token).for_each(&mut add);
            }
        }
    }

    fn write(&self, origin: Height, mut sorted: &[u64], tokens: &Tokens) -> Bytes {
        let mut writer = SectionWriter::with_room(origin, sorted.len() * POSTING_BYTES);
        for (token, &id, &(count, has_items)) in itertools::izip!(&tokens.addresses, &tokens.ids, &tokens.drafts) {
            let same = sorted.split_off(..count).expect("each was counted");
            let id = Some(id).filter(|&id| id != Contracts::UNLISTED);
            writer.push_token(token, id, |last, into| self.put(same, false, last, into));
            if has_items {
                writer.push_items(|last, into| self.put(same, true, last, into));
            }
        }
        writer.finish()
    }

    #[inline(always)]
    fn put(&self, same: &[u64], are_items: bool, mut last: Height, into: &mut Vec<u8>) {
        for draft in same.iter().map(|place| self.get(place)).filter(|draft| draft.is_item == are_items) {
            put_block(draft.source, &mut last, into);
            put_first(&self.bytes[draft.start as usize..], draft.len.into(), into);
        }
    }
}

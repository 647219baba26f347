//! One definition's postings over some blocks, by token. Stored sums and those made directly both have this form.

mod codec;
mod ids;
mod merge;
mod read;
mod sums;
mod write;

pub(crate) use ids::{some_with_addresses, with_addresses};
pub use merge::{merge, merge_with_items};
pub(crate) use read::{SectionHead, each_stored_posting};
pub(crate) use sums::Adder;
pub use sums::{combine_each, join, net, sum};
pub use write::SectionWriter;

use crate::HoldingsError;
use accounts::token_range::{FINEST, TokenRange};
use bytes::Bytes;
use corvid::{Address, Height, Span, varint};

const HALF_BYTES: usize = 10;

/// Flags in a section's first varint.
const HAS_TABLE: u8 = 1;
const HAS_IDS: u8 = 2;
const FLAG_BITS: u32 = 2;

/// A section with this much in its entries starts with a table of where each of the finest shards ends.
pub(crate) const TABLED_BYTES: usize = 16 << 10;
const TABLE_BYTES: usize = 4 * FINEST;

/// The most that comes before a section's first entry.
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

/// A section, of which only the postings from the blocks in `sources` are wanted.
#[derive(Clone, Debug)]
pub struct Excerpt {
    pub section: Bytes,
    pub sources: Span,
}

/// A token as integers, which compare in the same order and much faster.
#[inline]
pub fn rank(token: &Address) -> (u64, u64, u32) {
    let word = |at: usize| u64::from_be_bytes(*token[at..].first_chunk().expect("8 of 20 bytes"));
    (word(0), word(8), word(12) as u32)
}

fn put_origin(origin: Height, flags: u8, bytes: &mut Vec<u8>) {
    varint::put(origin << FLAG_BITS | u64::from(flags), bytes);
}

/// Takes where each of the finest ranges ends, or 0 if it has no token.
fn table_of(ends: &[u32; FINEST]) -> [u8; TABLE_BYTES] {
    let (mut table, mut last) = ([0; TABLE_BYTES], 0);
    for (bytes, &end) in table.as_chunks_mut().0.iter_mut().zip(ends) {
        last = end.max(last);
        *bytes = last.to_le_bytes();
    }
    table
}

/// A section's tokens of one shard.
pub fn cut(section: Bytes, shard: TokenRange) -> Result<Bytes, Malformed> {
    let section = cut_tokens(section, shard)?;
    if shard.has_items || section.is_empty() {
        return Ok(section);
    }
    let head = SectionHead::read(&section)?;
    Ok(head.with_entries(&read::without_items(head.entries().rest)?))
}

fn cut_tokens(section: Bytes, shard: TokenRange) -> Result<Bytes, Malformed> {
    if shard.finest().count() == FINEST || section.is_empty() {
        return Ok(section);
    }
    let head = SectionHead::read(&section)?;
    if let Some(range) = head.find(shard, section.len())? {
        return Ok(head.with_entries(&section[range]));
    }
    let (mut entries, mut writer) = (head.entries(), SectionWriter::new(head.origin));
    while let Some(entry) = entries.take()? {
        let token = entry.token()?;
        if shard.is_below(&token) {
            break;
        }
        if shard.has(&token) {
            writer.push_entry(&token, None, &entry);
        }
    }
    Ok(writer.finish())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::posting::{ItemPosting, Kind, Posting};
    use corvid::{U256, token::Form};
    use ledger::Contracts;
    use std::collections::BTreeSet;

    fn entries(section: Bytes) -> Vec<(Address, Vec<Posting>, Vec<ItemPosting>)> {
        let (excerpt, mut all) = (Excerpt { section, sources: Span::new(0, Height::MAX) }, Vec::new());
        merge_with_items(&[excerpt], |token, postings, items| all.push((token, postings.clone(), items.clone())))
            .unwrap();
        all
    }

    #[test]
    fn the_shards_of_a_section_are_the_whole_of_it_with_a_table_and_ids_or_without() {
        for (count, first_bytes) in [(50, 0..=255), (5000, 0..=255), (5000, 90..=97), (5000, 255..=255)] {
            let first_bytes = first_bytes.cycle().filter(|byte| byte % 16 > 4);
            let token = |(nth, byte): (u32, u8)| {
                Address::right_padding_from(&[&[byte][..], &nth.to_be_bytes().repeat(1 + nth as usize % 4)].concat())
            };
            let tokens: BTreeSet<_> = (0..count).zip(first_bytes).map(token).collect();
            let (posting, mut writer) =
                (Posting::one_event(Kind::In, Form::Transfer, 1200, 1200), SectionWriter::new(1000));
            let entry = |(nth, &token): (usize, _)| {
                let items = if nth % 20 == 0 { 1 } else { nth % 3 };
                (token, vec![posting; nth % 20], vec![(U256::from(nth), posting); items])
            };
            let written: Vec<_> = tokens.iter().enumerate().map(entry).collect();
            written.iter().for_each(|(token, postings, items)| writer.push(token, postings, items));
            let (section, mut contracts) = (writer.finish(), Contracts::default());
            contracts.extend(tokens.into_iter().rev().step_by(3));
            let mut with_ids = SectionWriter::new(1000);
            let mut all = SectionHead::read(&section).unwrap().entries();
            while let Some(entry) = all.take().unwrap() {
                with_ids.push_entry(&entry.token().unwrap(), contracts.id_of(&entry.token().unwrap()), &entry);
            }
            let stored = with_ids.finish();
            assert!(stored.len() < section.len() && with_addresses(&stored, &contracts) == Ok(section.clone()));
            assert_eq!(with_addresses(&stored, &Contracts::default()), Err(Malformed));

            let has_table = SectionHead::read(&stored).unwrap().find(TokenRange::ALL, stored.len()).unwrap().is_some();
            assert_eq!(has_table, count == 5000);
            let whole = if has_table { stored } else { section };
            let part = |shard| entries(with_addresses(&cut(whole.clone(), shard).unwrap(), &contracts).unwrap());
            for shards in [1, 2, 8, 64].map(TokenRange::split) {
                assert!(shards.iter().all(|&shard| part(shard).iter().all(|(token, ..)| shard.has(token))));
                assert!(shards.into_iter().flat_map(part).eq(written.iter().cloned()));
            }
            let own = written.iter().filter(|it| !it.1.is_empty()).map(|it| (it.0, it.1.clone(), Vec::new()));
            assert!(own.eq(part(TokenRange::WITHOUT_ITEMS)));
        }
    }
}

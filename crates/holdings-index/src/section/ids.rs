//! Files name a token by its ID in the contract dictionary, if it has one. In memory and between nodes it has its address.
//!
//! Entries stay in the order of the addresses. So nothing else depends on which contracts had an ID when a file was written.

use super::read::{Entries, Entry, SectionHead};
use super::{Malformed, SectionWriter};
use bytes::Bytes;
use corvid::{PREFETCH_DISTANCE, prefetch};
use ledger::Contracts;

/// Entries whose tokens are looked up together, so that the processor waits for many cache misses at once.
const BATCH: usize = 128;

/// Refills `batch`, and tells whether it has any entry.
#[inline(always)]
fn refill<'a>(batch: &mut Vec<Entry<'a>>, entries: &mut Entries<'a>) -> Result<bool, Malformed> {
    batch.clear();
    while batch.len() < BATCH
        && let Some(entry) = entries.take()?
    {
        batch.push(entry);
    }
    Ok(!batch.is_empty())
}

/// A section as a file has it. One that has IDs already must have them from `contracts`.
pub(crate) fn with_ids(section: &Bytes, contracts: &Contracts) -> Result<Bytes, Malformed> {
    if section.is_empty() || contracts.is_empty() || SectionHead::read(section)?.has_ids {
        return Ok(section.clone());
    }
    let head = SectionHead::read(section)?;
    let (mut entries, mut writer) = (head.entries(), SectionWriter::with_room(head.origin, section.len()));
    let room = BATCH.min(section.len() / 16);
    let (mut batch, mut tokens, mut ids) = (Vec::with_capacity(room), Vec::with_capacity(room), Vec::new());
    while refill(&mut batch, &mut entries)? {
        batch.iter().try_for_each(|entry| entry.token().map(|token| tokens.push(token)))?;
        contracts.ids_of(&tokens, &mut ids);
        for ((entry, token), id) in batch.iter().zip(tokens.drain(..)).zip(ids.drain(..)) {
            writer.push_entry(&token, Some(id).filter(|&id| id != Contracts::UNLISTED), entry);
        }
    }
    Ok(writer.finish())
}

/// The inverse of [`with_ids`]. `contracts` must include the dictionary that the section was written with.
pub(crate) fn with_addresses(section: Bytes, contracts: &Contracts) -> Result<Bytes, Malformed> {
    if section.is_empty() || !SectionHead::read(&section)?.has_ids {
        return Ok(section);
    }
    let head = SectionHead::read(&section)?;
    let (mut entries, mut writer) = (head.entries(), SectionWriter::with_room(head.origin, 2 * section.len()));
    let mut ahead = head.entries();
    for _ in 0..PREFETCH_DISTANCE {
        prefetch_next(&mut ahead, contracts)?;
    }
    while let Some(entry) = entries.take()? {
        prefetch_next(&mut ahead, contracts)?;
        match entry.id() {
            Some(id) => writer.push_entry(contracts.get(id).ok_or(Malformed)?, None, &entry),
            None => writer.push_entry(&entry.token()?, None, &entry),
        }
    }
    Ok(writer.finish())
}

#[inline(always)]
fn prefetch_next(entries: &mut Entries<'_>, contracts: &Contracts) -> Result<(), Malformed> {
    if let Some(token) = entries.take()?.and_then(|entry| contracts.get(entry.id()?)) {
        prefetch(token);
    }
    Ok(())
}

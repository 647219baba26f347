//! Files name a token by its ID in the contract dictionary, if it has one. In memory and between nodes it has its address.
//!
//! Entries stay in the order of the addresses. So nothing else depends on which contracts had an ID when a file was written.

use super::read::{Entries, SectionHead};
use super::{Malformed, SectionWriter};
use bytes::Bytes;
use corvid::{Address, PREFETCH_DISTANCE, prefetch};
use ledger::Contracts;

/// A stored section's wanted tokens, as they are in memory. `contracts` must include the dictionary that the section was written with.
pub(crate) fn with_addresses(
    section: &[u8],
    contracts: &Contracts,
    is_wanted: impl Fn(&Address) -> bool,
) -> Result<Bytes, Malformed> {
    if section.is_empty() {
        return Ok(Bytes::new());
    }
    let head = SectionHead::read(section)?;
    let (mut entries, mut writer) = (head.entries(), SectionWriter::with_room(head.origin, 2 * section.len()));
    let mut ahead = head.entries();
    for _ in 0..PREFETCH_DISTANCE {
        prefetch_next(&mut ahead, contracts)?;
    }
    while let Some(entry) = entries.take()? {
        prefetch_next(&mut ahead, contracts)?;
        let token = entry.token_in(contracts)?;
        if is_wanted(&token) {
            writer.push_entry(&token, None, &entry);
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

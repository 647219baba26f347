//! Files name a token by its ID in the contract dictionary, if it has one. In memory and between nodes it has its address.
//!
//! Entries stay in the order of the addresses. So nothing else depends on which contracts had an ID when a file was written.

use super::read::{Entries, SectionHead};
use super::{Malformed, SectionWriter, rank};
use bytes::Bytes;
use corvid::{Address, PREFETCH_DISTANCE, prefetch};
use ledger::Contracts;

/// A stored section, as it is in memory. `contracts` must include the dictionary that the section was written with.
pub(crate) fn with_addresses(section: &[u8], contracts: &Contracts) -> Result<Bytes, Malformed> {
    some_with_addresses(section, contracts, &Address::repeat_byte(0xff), |_| true)
}

/// The same for the wanted tokens, of which none is above `last`.
pub(crate) fn some_with_addresses(
    section: &[u8],
    contracts: &Contracts,
    last: &Address,
    is_wanted: impl Fn(&Address) -> bool,
) -> Result<Bytes, Malformed> {
    if section.is_empty() {
        return Ok(Bytes::new());
    }
    let head = SectionHead::read(section)?;
    let (mut entries, mut writer) = (head.entries(), SectionWriter::with_room(head.origin, 2 * section.len()));
    let mut ahead = Ahead::new(&head, contracts)?;
    while let Some(entry) = entries.take()? {
        ahead.step()?;
        let token = entry.token_in(contracts)?;
        if rank(&token) > rank(last) {
            break;
        } else if is_wanted(&token) {
            writer.push_entry(&token, None, &entry);
        }
    }
    Ok(writer.finish())
}

/// Asks for the addresses of a section's tokens some entries before they are read.
pub(super) struct Ahead<'a>(Entries<'a>, &'a Contracts);

impl<'a> Ahead<'a> {
    pub fn new(head: &SectionHead<'a>, contracts: &'a Contracts) -> Result<Self, Malformed> {
        let mut ahead = Self(if head.has_ids { head.entries() } else { Entries { rest: &[] } }, contracts);
        (0..PREFETCH_DISTANCE).try_for_each(|_| ahead.step()).map(|()| ahead)
    }

    #[inline(always)]
    pub fn step(&mut self) -> Result<(), Malformed> {
        if let Some(token) = self.0.take()?.and_then(|entry| self.1.get(entry.id()?)) {
            prefetch(token);
        }
        Ok(())
    }
}

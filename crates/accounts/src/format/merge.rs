//! Makes one shard from the same keys of several runs. Entries are copied, and only their gaps are written anew.

use super::entry::WINDOW;
use super::key::Key;
use super::shard::{self, Account, Accounts, FACT_BYTES, Pages, Place};
use super::{Built, Malformed, check, require, take, take_number};
use crate::emitters::Fact;
use bytes::Bytes;
use corvid::{Height, varint};
use ledger::Contracts;
use ledger::runs::Shape;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, binary_heap::PeekMut};

/// Shards have up to this many bytes on average. Writing one takes about three times its bytes in memory.
const SHARD_BYTES: u64 = 64 << 20;

/// The shape of a run into which about so many bytes are merged.
pub fn shape_for(bytes: u64, least_shard_bits: u8) -> Shape {
    let bits = bytes.div_ceil(SHARD_BYTES).next_power_of_two().ilog2().min(ledger::runs::NUMBER_BITS) as u8;
    Shape { pages: 0, shard_bits: least_shard_bits.max(bits), row_bits: 0 }
}

/// What one input gives to a shard. The first and last of its pages may also have other shards' accounts.
pub struct Part<'a> {
    pub first_block: Height,
    pub facts: Vec<Fact>,
    /// With the [`WINDOW`] that follows them.
    pub pages: &'a [u8],
}

impl<'a> Part<'a> {
    pub fn to_bytes(&self) -> Bytes {
        let mut out = Vec::with_capacity(20 + self.facts.len() * FACT_BYTES + self.pages.len());
        [self.first_block, self.facts.len() as u64].into_iter().for_each(|number| varint::put(number, &mut out));
        shard::put_facts(&self.facts, &mut out);
        out.extend(self.pages);
        out.into()
    }

    fn read(mut bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (first_block, facts) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
        let facts = shard::read_facts(take(&mut bytes, facts as usize * FACT_BYTES)?);
        require(bytes.len() >= WINDOW).map(|()| Self { first_block, facts, pages: bytes })
    }
}

/// Makes shard `nth` of a merge from each input's [`Files::part`](super::Files::part). Pure CPU.
pub fn merge(parts: &[Bytes], shape: Shape, nth: u32, contracts: &Contracts) -> Result<Built<Bytes>, Malformed> {
    let (place, len) = (Place { bits: shape.shard_bits, nth }, parts.iter().map(Bytes::len).sum::<usize>());
    let mut parts = parts.iter().map(|part| Part::read(part)).collect::<Result<Vec<_>, _>>()?;
    // Inputs whose blocks do not interleave then need no sorting.
    parts.sort_by_key(|part| part.first_block);
    let mut pages = Pages::new(parts.first().map_or(0, |part| part.first_block), len + len / 16);

    let (mut inputs, mut heads) = (Vec::new(), BinaryHeap::new());
    for part in &parts {
        let accounts = Accounts::new(part.pages, (part.pages.len() - WINDOW) as u64, part.first_block)?;
        let mut input = Input { accounts, place, head: None };
        heads.extend(input.advance()?.map(|key| Reverse((key, inputs.len()))));
        inputs.push(input);
    }
    let (mut loose, mut stored) = (Vec::new(), Vec::new());
    while let Some(&Reverse((key, _))) = heads.peek() {
        while let Some(mut top) = heads.peek_mut().filter(|top| top.0.0 == key) {
            let input = &mut inputs[top.0.1];
            match input.head.take().ok_or(Malformed)? {
                Account::Busy(busy) => stored.push(busy),
                Account::List(mut list) => {
                    while let Some((entry, _)) = list.next()? {
                        loose.push(entry);
                    }
                }
            }
            match input.advance()? {
                Some(next) => top.0.0 = next,
                None => drop(PeekMut::pop(top)),
            }
        }
        require(!loose.is_empty() || !stored.is_empty())?;
        pages.put_account(key, &mut loose, &stored, contracts)?;
        loose.clear();
        stored.clear();
    }
    let mut facts = Vec::from_iter(parts.iter().flat_map(|part| part.facts.iter().copied()));
    facts.sort();
    let files = pages.finish(place, &facts);
    Ok(Built { read_back: check::read_back(&files, &facts, contracts)?, files })
}

struct Input<'a> {
    accounts: Accounts<'a>,
    place: Place,
    head: Option<Account<'a>>,
}

impl Input<'_> {
    /// Takes the shard's next account as the head, and gives its key.
    #[inline(always)]
    fn advance(&mut self) -> Result<Option<Key>, Malformed> {
        while let Some((key, account)) = self.accounts.next()? {
            if key.prefix(self.place.bits) == self.place.nth {
                self.head = Some(account);
                return Ok(Some(key));
            }
        }
        Ok(None)
    }
}

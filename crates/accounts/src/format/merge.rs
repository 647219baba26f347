//! Makes one shard from the same keys of several runs. Entries are copied, and only their gaps are written anew.

use super::entry::{Entry, WINDOW};
use super::key::Key;
use super::lanes::Busy;
use super::shard::{Account, Accounts, Pages, Place};
use super::sort::{self, Item, RANK_BITS, Tile};
use super::{Built, Malformed, check, require};
use crate::emitters::Fact;
use bytes::Bytes;
use corvid::{Height, prefetch};
use fearless_simd::{Level, dispatch};
use ledger::Contracts;
use ledger::runs::Shape;

/// About the inputs' bytes in one tile.
const TILE_BYTES: usize = 128 << 10;

/// Shards have up to this many bytes on average. Writing one takes about three times its bytes in memory.
const SHARD_BYTES: u64 = 64 << 20;

/// The shape of a run into which about so many bytes are merged.
pub fn shape_for(bytes: u64, least_shard_bits: u8) -> Shape {
    let bits = bytes.div_ceil(SHARD_BYTES).next_power_of_two().ilog2().min(ledger::runs::NUMBER_BITS) as u8;
    Shape { pages: 0, shard_bits: least_shard_bits.max(bits), row_bits: 0 }
}

/// What one input gives to a shard. The first and last of its pages may also have other shards' accounts.
pub struct Part {
    pub(super) first_block: Height,
    pub(super) facts: Vec<Fact>,
    /// With the [`WINDOW`] that follows them.
    pub(super) pages: Bytes,
}

/// Makes shard `nth` of a merge from each input's [`Files::part`](super::Files::part), in any order. Pure CPU.
pub fn merge(mut parts: Vec<Part>, shape: Shape, nth: u32, contracts: &Contracts) -> Result<Built<Bytes>, Malformed> {
    let (place, len) = (Place { bits: shape.shard_bits, nth }, parts.iter().map(|it| it.pages.len()).sum::<usize>());
    // Inputs whose blocks do not interleave then need no sorting.
    parts.sort_by_key(|part| part.first_block);
    let mut pages = Pages::new(parts.first().map_or(0, |part| part.first_block), len + len / 16);

    let mut inputs = parts.iter().map(|part| Input::new(part, place)).collect::<Result<Vec<_>, _>>()?;
    let finer = ((len / TILE_BYTES).max(1).ilog2() as u8).min(u32::BITS as u8 - place.bits);
    let (bits, mut tile, mut ranks, mut spare) = (place.bits + finer, Gathered::default(), Vec::new(), Vec::new());
    for prefix in (0..1 << finer).map(|part| nth << finer | part) {
        let (mut end, mut is_in_order) = (0, true);
        tile.entries.clear();
        tile.busy.clear();
        for input in &mut inputs {
            is_in_order &= end <= input.first_block;
            end = end.max(dispatch!(Level::new(), _ => input.take(prefix, bits, &mut tile))?);
        }
        ranks.clear();
        ranks.extend(0..tile.entries.len() as u64);
        let block_bits = if is_in_order { 0 } else { (end - pages.first_block()).max(1).ilog2() + 1 };
        for shift in (0..block_bits).step_by(RANK_BITS as usize) {
            let blocks =
                |entry: Entry<'_>| entry.block().wrapping_sub(pages.first_block()) >> shift << (u64::BITS - RANK_BITS);
            ranks
                .iter_mut()
                .for_each(|it| *it = sort::rank(blocks(tile.entries[sort::place_of(*it)].1), sort::place_of(*it)));
            sort::sort(&mut ranks, &mut spare);
        }
        ranks
            .iter_mut()
            .for_each(|it| *it = sort::rank(tile.entries[sort::place_of(*it)].0.hash << bits, sort::place_of(*it)));
        ranks.extend(
            (tile.entries.len()..).zip(&tile.busy).map(|(place, (key, _))| sort::rank(key.hash << bits, place)),
        );
        sort::sort(&mut ranks, &mut spare);
        sort::write(&&tile, &ranks, &mut pages, contracts)?;
    }
    require(inputs.iter().all(|input| input.head.as_ref().is_none_or(|(key, _)| key.prefix(place.bits) > nth)))?;
    let mut facts = Vec::from_iter(parts.iter().flat_map(|part| part.facts.iter().copied()));
    facts.sort();
    drop(parts);
    let files = pages.finish(place, &facts);
    Ok(Built { read_back: check::read_back(&files, &facts, contracts)?, files })
}

/// What all inputs have of one tile. The busy accounts' places follow the entries'.
#[derive(Default)]
struct Gathered<'a> {
    entries: Vec<(Key, Entry<'a>)>,
    busy: Vec<(Key, Busy<'a>)>,
}

impl<'a> Tile<'a> for &'a Gathered<'a> {
    #[inline(always)]
    fn get(&self, place: usize) -> Result<(Key, Item<'a>), Malformed> {
        let busy = || self.busy.get(place - self.entries.len()).map(|(key, busy)| (*key, Item::Lanes(busy)));
        self.entries.get(place).map(|&(key, entry)| (key, Item::Entry(entry))).or_else(busy).ok_or(Malformed)
    }

    #[inline(always)]
    fn prefetch(&self, place: usize) {
        self.entries.get(place).inspect(|&entry| prefetch(entry));
    }
}

struct Input<'a> {
    first_block: Height,
    accounts: Accounts<'a>,
    /// The next account.
    head: Option<(Key, Account<'a>)>,
}

impl<'a> Input<'a> {
    fn new(part: &'a Part, place: Place) -> Result<Self, Malformed> {
        let mut accounts = Accounts::new(&part.pages, (part.pages.len() - WINDOW) as u64, part.first_block)?;
        let mut head = accounts.next()?;
        while head.as_ref().is_some_and(|(key, _)| key.prefix(place.bits) < place.nth) {
            head = accounts.next()?;
        }
        Ok(Self { first_block: part.first_block, accounts, head })
    }

    /// Takes the accounts whose first `bits` are `prefix`, and gives the last block of their lists.
    #[inline(always)]
    fn take(&mut self, prefix: u32, bits: u8, tile: &mut Gathered<'a>) -> Result<Height, Malformed> {
        let (mut accounts, mut head, mut last_block) = (self.accounts, self.head.take(), self.first_block);
        while let Some((key, account)) = head.take_if(|(key, _)| key.prefix(bits) == prefix) {
            match account {
                Account::Busy(busy) => tile.busy.push((key, busy)),
                Account::List(mut list) => {
                    while let Some((entry, _)) = list.next()? {
                        tile.entries.push((key, entry));
                    }
                    last_block = last_block.max(list.block);
                }
            }
            head = accounts.next()?;
        }
        accounts.prefetch();
        (self.accounts, self.head) = (accounts, head);
        Ok(last_block)
    }
}

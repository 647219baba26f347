//! Sorts a *tile* of neighbouring keys, which fits the processor's cache, and writes its accounts.

use super::entry::{Buffer, Entry};
use super::key::Key;
use super::lanes::Busy;
use super::shard::{BUSY_BYTES, Pages};
use super::{Malformed, require};
use corvid::{Height, PREFETCH_DISTANCE};
use fearless_simd::{Level, dispatch};
use ledger::Contracts;

const DIGIT_BITS: u32 = 11;

/// A *rank* has two digits to sort by, above the place of an item in its tile.
pub const RANK_BITS: u32 = 2 * DIGIT_BITS;
const PLACE_BITS: u32 = u64::BITS - RANK_BITS;

/// A part of an account.
#[derive(Clone, Copy)]
pub enum Item<'a> {
    Entry(Entry<'a>),
    Lanes(&'a Busy<'a>),
}

pub trait Tile<'a> {
    fn get(&self, place: usize) -> Result<(Key, Item<'a>), Malformed>;

    fn prefetch(&self, place: usize);
}

/// Its digits are the first bits of `value`.
#[inline(always)]
pub fn rank(value: u64, place: usize) -> u64 {
    value >> PLACE_BITS << PLACE_BITS | place as u64
}

#[inline(always)]
pub fn place_of(rank: u64) -> usize {
    (rank % (1 << PLACE_BITS)) as usize
}

#[inline(always)]
fn have_same_digits(a: u64, b: u64) -> bool {
    (a ^ b) >> PLACE_BITS == 0
}

/// A stable radix sort by both digits.
pub fn sort(ranks: &mut [u64], spare: &mut Vec<u64>) {
    if ranks.len() < 1 << (DIGIT_BITS - 3) {
        return ranks.sort_by_key(|rank| rank >> PLACE_BITS);
    }
    let digit = |rank: u64, nth: u32| (rank >> (PLACE_BITS + nth * DIGIT_BITS)) as usize % (1 << DIGIT_BITS);
    let (mut low, mut high) = ([0usize; 1 << DIGIT_BITS], [0usize; 1 << DIGIT_BITS]);
    for &rank in &*ranks {
        low[digit(rank, 0)] = low[digit(rank, 0)].wrapping_add(1);
        high[digit(rank, 1)] = high[digit(rank, 1)].wrapping_add(1);
    }
    let deal = |from: &[u64], to: &mut [u64], starts: &mut [usize; 1 << DIGIT_BITS], nth| {
        starts.iter_mut().fold(0usize, |start, count| start.wrapping_add(std::mem::replace(count, start)));
        for &rank in from {
            let start = &mut starts[digit(rank, nth)];
            to[*start] = rank;
            *start = start.wrapping_add(1);
        }
    };
    spare.resize(spare.len().max(ranks.len()), 0);
    deal(ranks, spare, &mut low, 0);
    deal(&spare[..ranks.len()], ranks, &mut high, 1);
}

/// Writes the accounts of some `ranks`, whose digits are those of their keys and in order. Entries are best in order of blocks.
pub fn write<'a>(
    tile: &impl Tile<'a>,
    mut ranks: &[u64],
    pages: &mut Pages,
    contracts: &'a Contracts,
) -> Result<(), Malformed> {
    let mut list = Buffer::default();
    while !ranks.is_empty() {
        ranks = dispatch!(Level::new(), _ => write_usual(tile, ranks, &mut list, pages))?;
        let len = ranks.partition_point(|&rank| have_same_digits(rank, ranks[0]));
        write_any(tile, ranks.split_off(..len).ok_or(Malformed)?, &mut list, pages, contracts)?;
    }
    Ok(())
}

/// Goes on for as long as each account is alone with its digits, in order and not busy. Gives the ranks that are left.
#[inline(always)]
fn write_usual<'a, 'r>(
    tile: &impl Tile<'a>,
    mut ranks: &'r [u64],
    list: &mut Buffer,
    pages: &mut Pages,
) -> Result<&'r [u64], Malformed> {
    while let Some(&first) = ranks.first() {
        let (key, mut block, mut rest) = (tile.get(place_of(first))?.0, pages.first_block(), ranks);
        list.clear();
        while let Some((&rank, later)) = rest.split_first().filter(|it| have_same_digits(*it.0, first)) {
            later.get(PREFETCH_DISTANCE).inspect(|&&it| tile.prefetch(place_of(it)));
            match tile.get(place_of(rank))? {
                (own, Item::Entry(entry)) if own == key && block <= entry.block() && list.len() < BUSY_BYTES => {
                    list.put(|out| entry.put(block, out));
                    (block, rest) = (entry.block(), later);
                }
                _ => return Ok(ranks),
            }
        }
        pages.put_list(key, list.as_list(pages.first_block())?, block);
        ranks = rest;
    }
    Ok(ranks)
}

/// Writes the accounts of any ranks.
fn write_any<'a>(
    tile: &impl Tile<'a>,
    ranks: &[u64],
    list: &mut Buffer,
    pages: &mut Pages,
    contracts: &'a Contracts,
) -> Result<(), Malformed> {
    let mut accounts = Vec::<(Key, Vec<Entry<'a>>, Vec<&Busy<'a>>)>::new();
    let (mut places, mut nth) = (std::collections::BTreeMap::new(), 0);
    for (turn, &rank) in ranks.iter().enumerate() {
        ranks.get(turn + PREFETCH_DISTANCE).inspect(|&&it| tile.prefetch(place_of(it)));
        let (key, item) = tile.get(place_of(rank))?;
        if accounts.get(nth).is_none_or(|it| it.0 != key) {
            nth = *places.entry(key).or_insert(accounts.len());
            if nth == accounts.len() {
                accounts.push((key, Vec::with_capacity(if nth == 0 { ranks.len() } else { 0 }), Vec::new()));
            }
        }
        match item {
            Item::Entry(entry) => accounts[nth].1.push(entry),
            Item::Lanes(busy) => accounts[nth].2.push(busy),
        }
    }
    for nth in places.into_values() {
        let (key, entries, stored) = &mut accounts[nth];
        entries.sort_by_key(|entry| entry.block());
        require(entries.first().is_none_or(|first| first.block() >= pages.first_block()))?;
        match put_few(entries, pages.first_block(), list).filter(|_| stored.is_empty()) {
            Some(block) => pages.put_list(*key, list.as_list(pages.first_block())?, block),
            None => pages.put_busy(*key, entries, stored, contracts)?,
        }
    }
    Ok(())
}

/// Makes a list that counts from `block`, and gives its last block, unless the account is busy.
fn put_few(entries: &[Entry<'_>], mut block: Height, list: &mut Buffer) -> Option<Height> {
    list.clear();
    for entry in entries {
        (list.len() < BUSY_BYTES).then(|| list.put(|out| entry.put(block, out)))?;
        block = entry.block();
    }
    Some(block)
}

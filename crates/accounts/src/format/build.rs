//! Sorts batches into a run's shards, one *tile* of neighbouring keys at a time.

use super::collect::{PARTITION_BITS, read_record};
use super::entry::{Entry, WINDOW};
use super::key::Key;
use super::shard::{Pages, Place};
use super::{Batch, Built, Malformed, check, require, shape_for};
use crate::Fingerprint;
use bytes::Bytes;
use corvid::{PREFETCH_DISTANCE, prefetch};
use ledger::Contracts;
use ledger::runs::Shape;
use rayon::prelude::*;

/// About the records of a tile, unless one partition has more.
const TILE_BYTES: u64 = 256 << 10;

/// A record is sorted by two digits of its key, which stand above its place in the tile.
const DIGIT_BITS: u32 = 11;
const PLACE_BITS: u32 = 64 - 2 * DIGIT_BITS;

/// Sorts batches of one family, whose spans do not overlap, into at least `2^shard_bits` shards. Pure CPU, on rayon's threads.
pub fn build(
    mut batches: Vec<Batch>,
    shard_bits: u8,
    contracts: &Contracts,
) -> Result<(Shape, Built<Vec<Bytes>>), Malformed> {
    require(batches.iter().all(|batch| contracts.includes(batch.contracts)))?;
    batches.sort_unstable_by_key(|batch| batch.span);
    let bytes: u64 = batches.iter().map(Batch::bytes).sum();
    let shape = shape_for(bytes / 2, shard_bits);
    let first_block = batches.first().map_or(0, |batch| batch.span.start);
    let mut facts = Vec::from_iter(batches.iter_mut().flat_map(|batch| std::mem::take(&mut batch.facts)));
    facts.par_sort_unstable();

    // Each tile frees its records, so the run takes hardly more memory than its batches did.
    let group_bits = ((bytes / TILE_BYTES).max(1).ilog2() as u8).max(shape.shard_bits).min(PARTITION_BITS);
    let mut groups = vec![Vec::new(); 1 << group_bits];
    for chunk in batches.into_iter().flat_map(|batch| batch.chunks) {
        groups[chunk.partition as usize >> (PARTITION_BITS - group_bits)].push(chunk.bytes);
    }
    let tile_bits = group_bits.max(shape.shard_bits);
    let tiles = groups.into_par_iter().enumerate().map_init(Sorter::default, |sorter, (group, chunks)| {
        sorter.sort(chunks, group_bits)?;
        let (each, mut order) = (1 << (tile_bits - group_bits), &sorter.order[..]);
        let write = |tile: usize| {
            let is_own =
                |&place: &u64| record(&sorter.records, place).is_ok_and(|it| it.0.prefix(tile_bits) <= tile as u32);
            let own = order.split_off(..order.partition_point(is_own)).ok_or(Malformed)?;
            write_tile(&sorter.records, own, Pages::new(first_block, sorter.records.len() / each * 5 / 8), contracts)
        };
        (group * each..(group + 1) * each).map(write).collect::<Result<Vec<_>, _>>()
    });
    let tiles = Vec::from_iter(tiles.collect::<Result<Vec<_>, _>>()?.into_iter().flatten());

    let shards = tiles.into_par_iter().chunks(1 << (tile_bits - shape.shard_bits)).enumerate().map(|(nth, tiles)| {
        let place = Place { bits: shape.shard_bits, nth: nth as u32 };
        let facts = place.own_facts(&facts);
        let shard = Pages::join(tiles).finish(place, facts);
        Ok((check::read_back(&shard, facts, contracts)?, facts.len(), shard))
    });
    let mut built = Built { files: Vec::new(), read_back: Fingerprint::default() };
    let mut facts_left = facts.len();
    for (read_back, facts, shard) in shards.collect::<Result<Vec<_>, _>>()? {
        built.read_back += read_back;
        built.files.push(shard);
        facts_left -= facts;
    }
    require(facts_left == 0).map(|()| (shape, built))
}

#[derive(Default)]
struct Sorter {
    records: Vec<u8>,
    /// Each record's digits and place, in order of keys and then of places.
    order: Vec<u64>,
    spare: Vec<u64>,
}

impl Sorter {
    /// The keys of all `chunks` have the same first `bits`.
    fn sort(&mut self, chunks: Vec<Vec<u8>>, bits: u8) -> Result<(), Malformed> {
        let Self { records, order, spare } = self;
        records.clear();
        records.reserve(chunks.iter().map(Vec::len).sum::<usize>() + WINDOW);
        chunks.into_iter().for_each(|chunk| records.extend_from_slice(&chunk));
        let (len, mut at) = (records.len(), 0);
        records.extend([0; WINDOW]);
        order.clear();
        while at < len {
            let (key, _, len) = read_record(&records[at..])?;
            order.push(key.hash << bits >> PLACE_BITS << PLACE_BITS | at as u64);
            at += len;
        }
        if order.len() < 1 << DIGIT_BITS {
            order.sort_unstable();
        } else {
            spare.resize(order.len(), 0);
            deal(order, spare, PLACE_BITS);
            deal(spare, order, PLACE_BITS + DIGIT_BITS);
        }
        Ok(())
    }
}

/// One pass of a stable radix sort.
fn deal(from: &[u64], to: &mut [u64], shift: u32) {
    let digit = |value: u64| (value >> shift) as usize % (1 << DIGIT_BITS);
    let (mut starts, mut sum) = ([0usize; 1 << DIGIT_BITS], 0usize);
    from.iter().for_each(|&value| starts[digit(value)] = starts[digit(value)].wrapping_add(1));
    starts.iter_mut().for_each(|start| (*start, sum) = (sum, sum.wrapping_add(*start)));
    for &value in from {
        let start = &mut starts[digit(value)];
        to[*start] = value;
        *start = start.wrapping_add(1);
    }
}

#[inline(always)]
fn record(records: &[u8], place: u64) -> Result<(Key, Entry<'_>, usize), Malformed> {
    read_record(records.get(start_of(place)..).ok_or(Malformed)?)
}

#[inline(always)]
fn start_of(place: u64) -> usize {
    (place % (1 << PLACE_BITS)) as usize
}

fn write_tile(records: &[u8], order: &[u64], mut pages: Pages, contracts: &Contracts) -> Result<Pages, Malformed> {
    let (mut entries, mut later) = (Vec::new(), order.iter().skip(2 * PREFETCH_DISTANCE));
    for places in order.chunk_by(|a, b| (a ^ b) >> PLACE_BITS == 0) {
        let (key, mut is_one_account) = (record(records, places[0])?.0, true);
        entries.clear();
        for &place in places {
            later.next().and_then(|&it| records.get(start_of(it)..)?.first_chunk::<48>()).inspect(|it| prefetch(*it));
            let (own, entry, _) = record(records, place)?;
            is_one_account &= own == key;
            entries.push(entry);
        }
        if is_one_account {
            pages.put_account(key, &mut entries, &[], contracts)?;
            continue;
        }
        let mut mixed = places.iter().map(|&place| record(records, place)).collect::<Result<Vec<_>, _>>()?;
        mixed.sort_by_key(|&(key, ..)| key);
        for own in mixed.chunk_by(|a, b| a.0 == b.0) {
            entries.clear();
            entries.extend(own.iter().map(|&(_, entry, _)| entry));
            pages.put_account(own[0].0, &mut entries, &[], contracts)?;
        }
    }
    Ok(pages)
}

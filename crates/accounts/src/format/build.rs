//! Sorts batches into a run's shards, one tile at a time.

use super::collect::{PARTITION_BITS, read_record};
use super::entry::WINDOW;
use super::key::Key;
use super::shard::{Pages, Place};
use super::sort::{self, Item, Tile};
use super::{Batch, Built, Malformed, check, require, shape_for};
use crate::Fingerprint;
use bytes::Bytes;
use corvid::prefetch;
use ledger::Contracts;
use ledger::runs::Shape;
use rayon::prelude::*;

/// About the records of a tile, unless one partition has more.
const TILE_BYTES: u64 = 256 << 10;

/// A record's place in its tile is the number of its chunk, above its start there in so many bits.
const START_BITS: u32 = 16;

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
    let tile_bits = ((bytes / TILE_BYTES).max(1).ilog2() as u8).max(shape.shard_bits).min(PARTITION_BITS);
    let mut tiles = vec![Vec::new(); 1 << tile_bits];
    for chunk in batches.into_iter().flat_map(|batch| batch.chunks) {
        tiles[chunk.partition as usize >> (PARTITION_BITS - tile_bits)].push(chunk.bytes);
    }
    // A job has the tiles of one shard, or the shards of one tile.
    let job_bits = tile_bits.min(shape.shard_bits);
    let jobs = tiles.into_par_iter().chunks(1 << (tile_bits - job_bits)).with_max_len(1).enumerate();
    let shards = jobs.map(|(job, tiles)| {
        let each = 1 << (shape.shard_bits - job_bits);
        let places = (job as u32 * each..(job as u32 + 1) * each).map(|nth| Place { bits: shape.shard_bits, nth });
        let room = tiles.iter().flatten().map(Vec::len).sum::<usize>() / each as usize;
        let mut shards = Vec::from_iter(places.map(|place| (place, Pages::new(first_block, room))));
        let (mut ranks, mut spare) = (Vec::new(), Vec::new());
        for chunks in tiles {
            let tile = Records(&chunks);
            tile.rank(tile_bits, &mut ranks)?;
            sort::sort(&mut ranks, &mut spare);
            let mut rest = &ranks[..];
            for (place, pages) in &mut shards {
                let is_own =
                    |&rank: &u64| tile.get(sort::place_of(rank)).is_ok_and(|it| it.0.prefix(place.bits) <= place.nth);
                sort::write(&tile, rest.split_off(..rest.partition_point(is_own)).ok_or(Malformed)?, pages, contracts)?;
            }
        }
        let finish = |(place, pages): (Place, Pages)| {
            let facts = place.own_facts(&facts);
            let shard = pages.finish(place, facts);
            Ok((check::read_back(&shard, facts, contracts)?, facts.len(), shard))
        };
        shards.into_iter().map(finish).collect::<Result<Vec<_>, _>>()
    });
    let mut built = Built { files: Vec::new(), read_back: Fingerprint::default() };
    let mut facts_left = facts.len();
    for (read_back, facts, shard) in shards.collect::<Result<Vec<_>, _>>()?.into_iter().flatten() {
        built.read_back += read_back;
        built.files.push(shard);
        facts_left -= facts;
    }
    require(facts_left == 0).map(|()| (shape, built))
}

/// A tile's chunks.
struct Records<'a>(&'a [Vec<u8>]);

impl<'a> Records<'a> {
    /// All keys have the same first `bits`.
    fn rank(&self, bits: u8, ranks: &mut Vec<u64>) -> Result<(), Malformed> {
        ranks.clear();
        for (nth, chunk) in self.0.iter().enumerate() {
            require(chunk.len() >> START_BITS == 0)?;
            let (next, mut at) = (&self.0.get(nth + 1).unwrap_or(chunk)[..], 0);
            while at < chunk.len() - WINDOW {
                next.get(at).inspect(|&byte| prefetch(byte));
                let (key, _, len) = read_record(&chunk[at..])?;
                ranks.push(sort::rank(key.hash << bits, nth << START_BITS | at));
                at = at.wrapping_add(len);
            }
            next.get(at..).into_iter().flatten().step_by(64).for_each(prefetch);
        }
        Ok(())
    }

    #[inline(always)]
    fn from(&self, place: usize) -> Option<&'a [u8]> {
        self.0.get(place >> START_BITS)?.get(place % (1 << START_BITS)..)
    }
}

impl<'a> Tile<'a> for Records<'a> {
    #[inline(always)]
    fn get(&self, place: usize) -> Result<(Key, Item<'a>), Malformed> {
        read_record(self.from(place).ok_or(Malformed)?).map(|(key, entry, _)| (key, Item::Entry(entry)))
    }

    #[inline(always)]
    fn prefetch(&self, place: usize) {
        self.from(place).and_then(<[u8]>::first_chunk::<64>).inspect(|&bytes| prefetch(bytes));
    }
}

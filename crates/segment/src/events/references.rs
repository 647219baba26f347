//! Columns of references into a page's dictionary, whose entries are numbered in order of first use.
//!
//! Each is a 4-bit code and up to three bytes. A first use says where the entry is stored, and any other points back.
//! Codes follow one another at random, so both directions take sixteen at a time, with no branch.

use crate::lanes::{self, LANES, PLACES};
use crate::pages::nibbles;
use crate::scratch;
use fearless_simd::{Level, dispatch, mask8x64, prelude::*, u8x16, u8x64, u32x16};

/// First uses: of the page's next cell; of an earlier page's, by two or three bytes; of a listed contract, by one to three.
pub(super) const NEW: u32 = 0;
const EARLIER: u32 = 1;
pub(super) const LISTED: u32 = 3;
/// Later uses: of one of the first 256 entries; of the entry that is one or two bytes' worth before the next.
pub(super) const FIRST: u32 = 6;
pub(super) const BACK: u32 = 7;
/// From this code on, the same as one of the last seven references.
pub(super) const RECENT: u32 = 9;

/// The bytes that go with each code.
pub(super) const LENGTHS: [u8; 16] = [0, 2, 3, 1, 2, 3, 1, 1, 2, 0, 0, 0, 0, 0, 0, 0];
pub(super) const VALUE_BITS: u32 = 24;

/// Where an entry is stored: the code of its first use, above that code's value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Source(pub u32);

impl Source {
    pub const NEW: Self = Self(NEW << VALUE_BITS);

    /// In a cell before the page's start. The last whole one is 1.
    #[inline(always)]
    pub fn earlier(cells: u32) -> Self {
        Self((EARLIER + u32::from(cells > 0xffff)) << VALUE_BITS | cells)
    }

    #[inline(always)]
    pub fn listed(id: u32) -> Self {
        Self((LISTED + u32::from(id > 0xff) + u32::from(id > 0xffff)) << VALUE_BITS | id)
    }

    #[inline(always)]
    pub fn is_listed(self) -> bool {
        self.0 >= LISTED << VALUE_BITS
    }

    #[inline(always)]
    pub fn value(self) -> u32 {
        self.0 % (1 << VALUE_BITS)
    }
}

/// Each of sixteen bytes four times over.
#[inline(always)]
fn spread<S: Simd>(simd: S, bytes: u8x16<S>) -> u8x64<S> {
    u8x64::block_splat(bytes).swizzle_dyn_within_blocks((u32x16::load_array(simd, PLACES) * 0x0101_0101).to_bytes())
}

/// Each byte's place in its lane.
#[inline(always)]
fn places_in_lanes<S: Simd>(simd: S) -> u8x64<S> {
    u32x16::splat(simd, 0x0302_0100).to_bytes()
}

/// Which bytes of sixteen values are stored with these codes.
#[inline(always)]
fn stored_bytes<S: Simd>(simd: S, codes: u8x16<S>) -> mask8x64<S> {
    places_in_lanes(simd).simd_lt(spread(simd, u8x16::load_array(simd, LENGTHS).swizzle_dyn_within_blocks(codes)))
}

/// Appends a column of `ids`, none of which is more than 65,535 behind the next new one.
///
/// `used` counts the entries of the page's columns so far. `sources` has one for each entry, and [`LANES`] more.
pub fn put(level: Level, ids: &[u32], sources: &[u32], used: &mut u32, out: &mut Vec<u8>) {
    dispatch!(level, simd => {
        let (groups, rest) = ids.as_chunks();
        // Repeats of the last take no bytes.
        let mut last = [ids.last().copied().unwrap_or(0); LANES];
        last[..rest.len()].copy_from_slice(rest);
        let (mut codes, mut bytes) = (scratch::zeros(ids.len().div_ceil(LANES)), scratch::zeros(3 * ids.len() + 4 * LANES));
        let (mut before, mut next, mut len) = (u32x16::splat(simd, u32::MAX), *used, 0u32);
        for (nth, own_codes) in codes.iter_mut().enumerate() {
            let ids = u32x16::load_array_ref(simd, groups.get(nth).unwrap_or(&last));
            let references = encode(simd, before, ids, sources, &mut next);
            *own_codes = references.to_array().map(|reference| (reference >> VALUE_BITS) as u8);
            let stored = stored_bytes(simd, u8x16::load_array(simd, *own_codes));
            references.to_bytes().compress(stored).store_slice(&mut bytes[len as usize..len as usize + 4 * LANES]);
            (before, len) = (ids, len.wrapping_add(stored.to_bitmask().count_ones()));
        }
        *used = next;
        nibbles::put(&codes.as_flattened()[..ids.len()], out);
        out.extend_from_slice(&bytes[..len as usize]);
    })
}

/// The code of each of `ids` above its value. It moves `next` past the new ones.
#[inline(always)]
fn encode<S: Simd>(simd: S, before: u32x16<S>, ids: u32x16<S>, sources: &[u32], next: &mut u32) -> u32x16<S> {
    let mut nexts = (ids + 1).shift_elements_right::<1>(0);
    nexts = nexts.max(nexts.shift_elements_right::<1>(0));
    nexts = nexts.max(nexts.shift_elements_right::<2>(0));
    nexts = nexts.max(nexts.shift_elements_right::<4>(0));
    let back = nexts.max(nexts.shift_elements_right::<8>(0)).max(*next) - ids;
    let mut known = back.simd_gt(0xff).select(back | (BACK + 1) << VALUE_BITS, back | BACK << VALUE_BITS);
    known = ids.simd_gt(0xff).select(known, ids | FIRST << VALUE_BITS);
    macro_rules! try_distances {
        ($($distance:literal)*) => {$(
            let is_same = before.slide::<{ LANES - $distance }>(ids).simd_eq(ids);
            known = is_same.select(u32x16::splat(simd, (RECENT - 1 + $distance) << VALUE_BITS), known);
        )*};
    }
    try_distances!(1 2 3 4 5 6 7);
    let (is_new, first) = (back.simd_eq(0), *next as usize);
    *next = next.wrapping_add(is_new.to_bitmask().count_ones());
    u32x16::from_slice(simd, &sources[first..first + LANES]).expand_merge(is_new, known)
}

/// Takes a column of `count` references. It appends their IDs, each of which has a source, and the sources of new entries.
pub fn take(level: Level, bytes: &mut &[u8], count: usize, ids: &mut Vec<u32>, sources: &mut Vec<u32>) -> Option<()> {
    dispatch!(level, simd => {
        let mut codes = nibbles::take(bytes).filter(|codes| codes.len() == count)?;
        codes.resize(count.next_multiple_of(LANES), RECENT as u8);
        let (stored, end, mut at) = ([*bytes, &[0; 4 * LANES]].concat(), ids.len() + count, 0u32);
        let (zero, mut own) = (u32x16::splat(simd, 0), u32x16::splat(simd, u32::MAX));
        let mut highest = zero;
        for codes in codes.as_chunks().0 {
            let narrow = u8x16::load_array_ref(simd, codes);
            let codes = spread(simd, narrow).bitcast::<u32x16<_>>() >> VALUE_BITS;
            let lengths = stored_bytes(simd, narrow);
            let window = u8x64::from_slice(simd, stored.get(at as usize..at as usize + 4 * LANES)?);
            let (values, is_new): (u32x16<_>, _) = (window.expand(lengths).bitcast(), codes.simd_lt(FIRST));
            at = at.wrapping_add(lengths.to_bitmask().count_ones());
            let nexts = lanes::sums_through(is_new.select(zero + 1, zero)) + sources.len() as u32;
            let direct = codes.simd_eq(FIRST).select(values, nexts - is_new.select(zero + 1, values));
            own = own.concat_swizzle_dyn(direct, spread(simd, origins(simd, narrow) << 2) + places_in_lanes(simd));
            highest = highest.max(own);
            ids.extend_from_slice(own.as_slice());
            let entries = sources.len() + is_new.to_bitmask().count_ones() as usize;
            sources.extend_from_slice((codes << VALUE_BITS | values).compress(is_new).as_slice());
            sources.truncate(entries);
        }
        ids.truncate(end);
        bytes.split_off(..at as usize)?;
        (count == 0 || (highest.reduce_max() as usize) < sources.len()).then_some(())
    })
}

/// For each of sixteen codes, the reference that it repeats in the end, or itself. The sixteen before them count from 0.
#[inline(always)]
fn origins<S: Simd>(simd: S, codes: u8x16<S>) -> u8x16<S> {
    let own = u8x16::load_array(simd, [16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31]);
    let mut origins = own - codes.saturating_sub(RECENT as u8 - 1);
    // Each round doubles how far a chain has been followed.
    for _ in 0..LANES.ilog2() {
        origins = origins.simd_lt(16).select(origins, origins.swizzle_dyn_within_blocks(origins & 15));
    }
    origins
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_of_every_kind_come_back() {
        let noise = |nth: u32| nth.wrapping_mul(0x9e37_79b9).rotate_left(13).wrapping_mul(0x85eb_ca6b) >> 8;
        let (mut ids, mut entries) = (vec![0], 1);
        for nth in 1..5000 {
            let (kind, value) = (noise(nth) % 5, noise(!nth));
            let recent = ids[ids.len().saturating_sub(1 + value as usize % 9)];
            ids.push([entries, entries, value % entries, entries - 1 - value % 300 % entries, recent][kind as usize]);
            entries += u32::from(kind < 2);
        }
        let source =
            |nth| [|_| Source::NEW, Source::earlier, Source::listed][nth as usize % 3](noise(nth) >> (nth % 23));
        let sources = Vec::from_iter((0..entries + LANES as u32).map(|nth| source(nth).0));
        ids.extend([7; 40]);
        for level in corvid::testing::simd_levels() {
            let (mut used, mut read, mut codes) = (0, (Vec::new(), Vec::new()), std::collections::BTreeSet::new());
            let mut stored = super::super::References::default();
            for column in [&ids[..0], &ids[..3], &ids[3..995], &ids[995..]] {
                let mut bytes = Vec::new();
                put(level, column, &sources, &mut used, &mut bytes);
                codes.extend(nibbles::take(&mut &bytes[..]).unwrap());
                stored.take(level, &mut &bytes[..], column.len()).unwrap();
                let mut rest = &bytes[..];
                assert!(take(level, &mut rest, column.len(), &mut read.0, &mut read.1).is_some() && rest.is_empty());
            }
            assert!((codes.len(), &read.0, &read.1[..]) == (16, &ids, &sources[..entries as usize]), "{level:?}");
            let stored = stored.indexed(level);
            assert!((0..ids.len()).all(|place| stored.entry(place) == Some(ids[place])));
            for entry in 0..entries {
                assert_eq!(stored.source(entry).unwrap().0, Source(sources[entry as usize]));
                let mut uses = stored.uses_of(&[entry, entry + 9]).unwrap();
                uses.sort_unstable();
                let is_use = |&place: &u32| [entry, entry + 9].contains(&ids[place as usize]);
                assert_eq!(uses, Vec::from_iter((0..ids.len() as u32).filter(is_use)));
            }
        }
    }
}

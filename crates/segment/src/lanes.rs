//! Loops over lists of numbers, sixteen at a time.

use crate::scratch;
use fearless_simd::{Level, dispatch, prelude::*, u8x64, u32x8, u32x16};

pub const LANES: usize = 16;
const FLAGS_AT_ONCE: usize = 64;

/// Each lane's own number.
pub const PLACES: [u32; LANES] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];

/// The places of the flags that are set. It is quickest if they are mapped from slices, with no indexing.
#[inline(always)]
pub fn places(flags: impl ExactSizeIterator<Item = bool>) -> Vec<u32> {
    let mut bytes = scratch::zeros(flags.len().next_multiple_of(FLAGS_AT_ONCE));
    dispatch!(Level::new(), _ => for (byte, flag) in bytes.iter_mut().zip(flags) {
        *byte = flag.into();
    });
    places_of_ones(Level::new(), &bytes)
}

/// The places of a value that few of `all` have.
pub fn places_of_rare(all: &[[u8; 2]], value: [u8; 2]) -> Vec<u32> {
    const GROUP: usize = 8 * LANES;
    let (is_it, mut found) = (|it: &[u8; 2]| u16::from_ne_bytes(*it) == u16::from_ne_bytes(value), Vec::new());
    dispatch!(Level::new(), _ => for (nth, group) in all.chunks(GROUP).enumerate() {
        let mut has_it = false;
        for it in group {
            has_it |= is_it(it);
        }
        if has_it {
            found.extend(((nth * GROUP) as u32..).zip(group).filter(|(_, it)| is_it(it)).map(|(place, _)| place));
        }
    });
    found
}

/// For each byte, the places of its bits that are set.
static BITS: [[u8; 8]; 256] = {
    let (mut all, mut nth) = ([[0; 8]; 256], 0usize);
    while nth < 256 * 8 {
        let (byte, bit) = (nth / 8, nth % 8);
        all[byte][(byte & !(usize::MAX << bit)).count_ones() as usize] = bit as u8;
        nth += 1;
    }
    all
};

/// It goes by a table, since only AVX-512 has an instruction that compresses a vector.
fn places_of_ones(level: Level, bytes: &[u8]) -> Vec<u32> {
    dispatch!(level, simd => {
        let (mut masks, mut count) = (vec![0; bytes.len() / FLAGS_AT_ONCE], 0u32);
        for (mask, group) in masks.iter_mut().zip(bytes.as_chunks().0) {
            *mask = u8x64::load_array_ref(simd, group).simd_eq(1).to_bitmask();
            count = count.wrapping_add(mask.count_ones());
        }
        let (mut found, mut len) = (scratch::zeros(count as usize + FLAGS_AT_ONCE + 8), 0u32);
        for (nth, &mask) in masks.iter().enumerate() {
            if mask == 0 {
                continue;
            }
            let (room, mut at) = (&mut found[len as usize..][..FLAGS_AT_ONCE + 8], 0u32);
            for (part, byte) in mask.to_le_bytes().into_iter().enumerate() {
                let mut own = [0; 8];
                for (place, &bit) in own.iter_mut().zip(&BITS[usize::from(byte)]) {
                    *place = bit.into();
                }
                let first = (nth.wrapping_mul(FLAGS_AT_ONCE) | part << 3) as u32;
                (u32x8::load_array(simd, own) + first).store_slice(&mut room[at as usize % FLAGS_AT_ONCE..][..8]);
                at = at.wrapping_add(byte.count_ones());
            }
            len = len.wrapping_add(at);
        }
        found.truncate(count as usize);
        found
    })
}

/// The entry of `table` for each of `ids`. It is quickest if most are under sixteen, as those of shapes are.
pub fn look_up(table: &[u32], ids: &[u32]) -> Vec<u32> {
    let mut values = look_up_first(Level::new(), std::array::from_fn(|id| table.get(id).copied().unwrap_or(0)), ids);
    let rest = ids.len() / LANES * LANES..ids.len();
    for nth in places(ids.iter().map(|&id| id >= LANES as u32)).into_iter().map(|nth| nth as usize).chain(rest) {
        values[nth] = table[ids[nth] as usize];
    }
    values
}

fn look_up_first(level: Level, table: [u32; LANES], ids: &[u32]) -> Vec<u32> {
    let mut values = scratch::collect(ids.iter().copied());
    dispatch!(level, simd => for group in values.as_chunks_mut().0 {
        let bytes: u8x64<_> = (u32x16::load_array_ref(simd, group) * 0x0404_0404 + 0x0302_0100).bitcast();
        u32x16::load_array(simd, table).swizzle_dyn(bytes).store_array(group);
    });
    values
}

pub fn sum(numbers: &[u32]) -> u64 {
    dispatch!(Level::new(), _ => numbers.iter().fold(0, |sum, &number| u64::wrapping_add(sum, number.into())))
}

/// For each lane, the sum of those up to and including it.
#[inline(always)]
pub fn sums_through<S: Simd>(mut lanes: u32x16<S>) -> u32x16<S> {
    lanes += lanes.shift_elements_right::<1>(0);
    lanes += lanes.shift_elements_right::<2>(0);
    lanes += lanes.shift_elements_right::<4>(0);
    lanes + lanes.shift_elements_right::<8>(0)
}

/// For each of `numbers` and then the end, the wrapping sum of those before it. They are best mapped from a slice.
#[inline(always)]
pub fn sums_before(numbers: impl ExactSizeIterator<Item = u32>) -> Vec<u32> {
    let (len, mut sums) = (numbers.len(), scratch::zeros(1 + numbers.len().next_multiple_of(LANES)));
    dispatch!(Level::new(), _ => for (sum, number) in sums[1..].iter_mut().zip(numbers) {
        *sum = number;
    });
    accumulate(Level::new(), sums[1..].as_chunks_mut().0);
    sums.truncate(1 + len);
    sums
}

fn accumulate(level: Level, groups: &mut [[u32; LANES]]) {
    dispatch!(level, simd => {
        let mut before = 0u32;
        for group in groups {
            let own = sums_through(u32x16::load_array_ref(simd, group));
            (own + before).store_array(group);
            before = before.wrapping_add(own[LANES - 1]);
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_of_vector_does_what_a_plain_loop_does() {
        let ids = Vec::from_iter((0..192u32).map(|nth| nth.wrapping_mul(0x9e37_79b9) >> 28));
        let (table, flags) = (PLACES.map(|it| !it << it), Vec::from_iter(ids.iter().map(|&id| u8::from(id < 5))));
        for level in corvid::testing::simd_levels() {
            assert_eq!(places_of_ones(level, &flags), Vec::from_iter((0..192).filter(|&nth| ids[nth as usize] < 5)));
            assert_eq!(look_up_first(level, table, &ids), Vec::from_iter(ids.iter().map(|&id| table[id as usize])));
            let mut sums = ids.clone();
            accumulate(level, sums.as_chunks_mut().0);
            assert_eq!(sums, Vec::from_iter((0..192).map(|nth| ids[..=nth].iter().sum::<u32>())));
        }
    }
}

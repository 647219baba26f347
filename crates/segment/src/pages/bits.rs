//! Parquet's bit-packing, eight values at a time, in a loop of its own for each common width.

use corvid::{varint, word::padded};

/// A group of eight values of up to 32 bits, and room to load eight bytes from anywhere in it.
const WINDOW_BYTES: usize = 40;

/// Calls a function with a constant as its last argument, if that is a width up to 16.
macro_rules! by_width {
    ($function:ident($($argument:expr),*; $width:expr)) => { by_width!($function($($argument),*; $width), 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16) };
    ($function:ident($first:expr, $second:expr; $width:expr), $($constant:literal)*) => {
        match $width {
            $($constant => $function($first, $second, $constant),)*
            other => $function($first, $second, other),
        }
    };
}

fn run_head(count: usize) -> u64 {
    (count.div_ceil(8) << 1 | 1) as u64
}

/// The bytes that [`pack`] appends.
pub fn packed_len(count: usize, width: usize) -> usize {
    2 + run_head(count).ilog2() as usize / 7 + count.div_ceil(8) * width
}

/// Appends the values of a dictionary-encoded page, of which there is at least one: their width in bits, and then one
/// bit-packed run.
pub fn pack(values: &[u32], width: usize, out: &mut Vec<u8>) {
    out.push(width as u8);
    varint::put(run_head(values.len()), out);
    let (start, (groups, rest)) = (out.len(), values.as_chunks());
    let end = start + values.len().div_ceil(8) * width;
    out.resize(start + groups.len() * width + WINDOW_BYTES, 0);
    by_width!(pack_groups(groups, &mut out[start..]; width));
    let last = std::array::from_fn(|lane| rest.get(lane).copied().unwrap_or(0));
    pack_groups(&[last], &mut out[start + groups.len() * width..], width);
    out.truncate(end);
}

#[inline(always)]
fn pack_groups(groups: &[[u32; 8]], out: &mut [u8], width: usize) {
    for (nth, group) in groups.iter().enumerate() {
        let mut lanes = [0u64; WINDOW_BYTES / 8];
        for (lane, &value) in group.iter().enumerate() {
            let shifted = u128::from(value) << (lane * width % 64);
            lanes[lane * width / 64] |= shifted as u64;
            if lane * width % 64 + width > 64 {
                lanes[lane * width / 64 + 1] |= (shifted >> 64) as u64;
            }
        }
        let window = out[nth * width..].first_chunk_mut::<WINDOW_BYTES>().expect("there is room for a window");
        for (bytes, lane) in window.as_chunks_mut().0.iter_mut().zip(lanes).take(width.div_ceil(8)) {
            *bytes = lane.to_le_bytes();
        }
    }
}

/// Reads `count` values as [`pack`] wrote them.
pub fn unpack(mut bytes: &[u8], count: usize) -> Option<Vec<u32>> {
    let width = usize::from(*bytes.split_off_first().filter(|width| (1..=32).contains(*width))?);
    if varint::take::<u64>(&mut bytes)? != run_head(count) || bytes.len() != count.div_ceil(8) * width {
        return None;
    }
    let mut groups = vec![[0; 8]; count.div_ceil(8)];
    let whole = bytes.len().checked_sub(WINDOW_BYTES).map_or(0, |last| last / width + 1);
    let (early, late) = groups.split_at_mut(whole);
    by_width!(unpack_groups(bytes, early; width));
    unpack_groups(&padded::<{ 2 * WINDOW_BYTES }>(&bytes[whole * width..]), late, width);
    let mut values = groups.into_flattened();
    values.truncate(count);
    Some(values)
}

#[inline(always)]
fn unpack_groups(bytes: &[u8], groups: &mut [[u32; 8]], width: usize) {
    for (nth, group) in groups.iter_mut().enumerate() {
        let window: &[u8; WINDOW_BYTES] = bytes[nth * width..].first_chunk().expect("there is a whole window");
        for (lane, value) in group.iter_mut().enumerate() {
            let bytes = window[lane * width / 8..].first_chunk().expect("the window has room");
            *value = (u64::from_le_bytes(*bytes) >> (lane * width % 8) & ((1 << width) - 1)) as u32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_of_every_width_come_back() {
        for (width, count) in (1..=32).flat_map(|width| [1, 7, 8, 9, 333, 1024].map(|count| (width, count))) {
            let values: Vec<_> = (1..=count as u32).map(|nth| nth.wrapping_mul(0x9e37_79b9) >> (32 - width)).collect();
            let mut packed = Vec::new();
            pack(&values, width, &mut packed);
            assert_eq!((packed.len(), unpack(&packed, count)), (packed_len(count, width), Some(values)));
        }
    }
}

//! Parquet's bit-packing.

use corvid::{varint, word::padded};

/// A group of eight values of up to 32 bits, and room to load eight bytes from anywhere in it.
const WINDOW_BYTES: usize = 40;

/// Appends the values of a dictionary-encoded page: their width in bits, and then one bit-packed run.
pub fn pack<T: Copy + Into<u32>>(values: &[T], out: &mut Vec<u8>) {
    let width = values.iter().fold(1, |all, &value| all | value.into()).ilog2() as usize + 1;
    out.push(width as u8);
    if values.is_empty() {
        return;
    }
    let groups = values.len().div_ceil(8);
    varint::put((groups << 1 | 1) as u64, out);
    let (start, end) = (out.len(), out.len() + groups * width);
    out.resize(end + size_of::<u64>(), 0);
    let packed = &mut out[start..];
    let (mut pending, mut bits, mut at) = (0u64, 0, 0);
    for &value in values {
        pending |= u64::from(value.into()) << bits;
        packed[at..at + 8].copy_from_slice(&pending.to_le_bytes());
        bits += width;
        at += bits / 8;
        pending >>= bits & !7;
        bits &= 7;
    }
    out.truncate(end);
}

/// Reads `count` values as [`pack`] wrote them.
pub fn unpack(mut bytes: &[u8], count: usize) -> Option<Vec<u32>> {
    let width = usize::from(*bytes.split_off_first().filter(|width| (1..=32).contains(*width))?);
    let groups = count.div_ceil(8);
    if (count > 0 && varint::take::<usize>(&mut bytes)? != groups << 1 | 1) || bytes.len() != groups * width {
        return None;
    }
    let mask = (1u64 << width) - 1;
    let mut values = vec![[0; 8]; groups];
    for (nth, group) in values.iter_mut().enumerate() {
        // With one window for all eight, no value needs a bounds check.
        let (rest, last) = (&bytes[nth * width..], std::cell::OnceCell::new());
        let window: &[u8; WINDOW_BYTES] = rest.first_chunk().unwrap_or_else(|| last.get_or_init(|| padded(rest)));
        for (lane, value) in group.iter_mut().enumerate() {
            let bit = lane.wrapping_mul(width) % 256;
            let bytes = window[bit / 8..].first_chunk().expect("the window has room");
            *value = (u64::from_le_bytes(*bytes) >> (bit % 8) & mask) as u32;
        }
    }
    let mut values = values.into_flattened();
    values.truncate(count);
    Some(values)
}

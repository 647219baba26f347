//! Columns of 4-bit codes: their number as a varint, the codes two to a byte with the low half first, and then the
//! bytes that some codes call for.

use crate::scratch;
use corvid::{varint, word::padded};
use fearless_simd::{Level, dispatch, prelude::*, u8x64};

/// The code of a value that stands after the codes.
pub const ESCAPE: u8 = 15;

/// Appends codes, which must be under 16.
#[inline(always)]
pub fn put(codes: &[u8], out: &mut Vec<u8>) {
    varint::put(codes.len() as u64, out);
    let (pairs, last) = codes.as_chunks();
    out.extend(pairs.iter().map(|&pair| u16::from_le_bytes(pair)).map(|pair| (pair | pair >> 4) as u8));
    out.extend_from_slice(last);
}

/// Takes the codes from the start of a column.
#[inline(always)]
pub fn take(bytes: &mut &[u8]) -> Option<Vec<u8>> {
    let count = varint::take::<u32>(bytes)? as usize;
    let packed = bytes.split_off(..count.div_ceil(2))?;
    let mut codes = scratch::zeros(2 * packed.len());
    for (pair, &byte) in codes.as_chunks_mut().0.iter_mut().zip(packed) {
        *pair = ((u16::from(byte) | u16::from(byte) << 4) & 0x0f0f).to_le_bytes();
    }
    codes.truncate(count);
    Some(codes)
}

/// Visits the place of each [`ESCAPE`], until `visit` gives `None`.
#[inline(always)]
pub fn each_escape(simd: impl Simd, codes: &[u8], mut visit: impl FnMut(usize) -> Option<()>) -> Option<()> {
    let (groups, rest) = codes.as_chunks();
    for (nth, group) in groups.iter().chain([&padded(rest)]).enumerate() {
        let mut escapes = u8x64::load_array_ref(simd, group).simd_eq(ESCAPE).to_bitmask();
        while escapes != 0 {
            visit(nth * group.len() + escapes.trailing_zeros() as usize)?;
            escapes &= escapes - 1;
        }
    }
    Some(())
}

/// Appends mostly small numbers. One under [`ESCAPE`] is its own code, and any other follows as a varint.
pub fn put_numbers(numbers: &[u32], out: &mut Vec<u8>) {
    dispatch!(Level::new(), simd => {
        let mut codes = scratch::zeros(numbers.len());
        for (code, &number) in codes.iter_mut().zip(numbers) {
            *code = number.min(ESCAPE.into()) as u8;
        }
        put(&codes, out);
        each_escape(simd, &codes, |nth| {
            varint::put(numbers[nth].into(), out);
            Some(())
        });
    })
}

/// Takes numbers as [`put_numbers`] wrote them.
pub fn take_numbers(bytes: &mut &[u8]) -> Option<Vec<u32>> {
    dispatch!(Level::new(), simd => {
        let codes = take(bytes)?;
        let mut numbers = scratch::zeros(codes.len());
        for (number, &code) in numbers.iter_mut().zip(&codes) {
            *number = code.into();
        }
        each_escape(simd, &codes, |nth| varint::take(bytes).map(|number| numbers[nth] = number))?;
        Some(numbers)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_come_back_and_a_cut_column_is_refused() {
        for count in [0, 1, 2, 63, 64, 65, 333] {
            let numbers: Vec<u32> = (1..=count).map(|nth: u32| nth.wrapping_mul(0x9e37_79b9) >> (nth % 32)).collect();
            let mut bytes = Vec::new();
            put_numbers(&numbers, &mut bytes);
            assert_eq!(take_numbers(&mut &bytes[..]), Some(numbers));
            assert!((0..bytes.len()).all(|len| take_numbers(&mut &bytes[..len]).is_none()));
        }
    }
}

//! Unsigned LEB128: seven bits to a byte, lowest first, with the top bit set in all bytes but the last.

/// The bytes of the longest number.
const MOST_BYTES: usize = 10;

/// The top bits of eight bytes. Lengths vary at random, so a number of up to eight is handled without a branch for each.
const TOPS: u64 = 0x8080_8080_8080_8080;

#[inline]
pub fn put(mut value: u64, out: &mut Vec<u8>) {
    if value < 0x80 {
        return out.push(value as u8);
    }
    if value < 1 << 56 {
        value = (value & 0x0fff_ffff) | (value & 0x00ff_ffff_f000_0000) << 4;
        value = (value & 0x0000_3fff_0000_3fff) | (value & 0x0fff_c000_0fff_c000) << 2;
        value = (value & 0x007f_007f_007f_007f) | (value & 0x3f80_3f80_3f80_3f80) << 1;
        let (last, start) = ((value | 1).ilog2() / 8, out.len());
        out.extend_from_slice(&(value | TOPS & !(u64::MAX << (8 * last))).to_le_bytes());
        return out.truncate(start + last as usize + 1);
    }
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Takes a number from the start of `bytes`, unless it is cut short or does not fit a `T`.
#[inline]
pub fn take<T: TryFrom<u128>>(bytes: &mut &[u8]) -> Option<T> {
    if let [only @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return u128::from(*only).try_into().ok();
    }
    if let Some(word) = bytes.first_chunk().map(|&word| u64::from_le_bytes(word)).filter(|word| word & TOPS != TOPS) {
        let ends = !word & TOPS;
        let mut value = word & (ends ^ ends.wrapping_sub(1));
        value = (value & 0x007f_007f_007f_007f) | (value & 0x7f00_7f00_7f00_7f00) >> 1;
        value = (value & 0x0000_3fff_0000_3fff) | (value & 0x3fff_0000_3fff_0000) >> 2;
        value = (value & 0x0fff_ffff) | (value & 0x0fff_ffff_0000_0000) >> 4;
        *bytes = &bytes[ends.trailing_zeros() as usize / 8 + 1..];
        return u128::from(value).try_into().ok();
    }
    let len = bytes.iter().take(MOST_BYTES).position(|byte| byte & 0x80 == 0)? + 1;
    bytes.split_off(..len)?.iter().rev().fold(0, |value, byte| value << 7 | u128::from(byte & 0x7f)).try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_are_the_same_near_the_end_and_far_from_it() {
        for value in (0..64).flat_map(|bits| [(1 << bits) - 1, 1 << bits, 0x9e37_79b9_7f4a_7c15 >> bits]) {
            let mut bytes = Vec::new();
            put(value, &mut bytes);
            assert_eq!(bytes.len(), (u64::ilog2(value | 1) / 7 + 1) as usize);
            for after in [&[][..], &[0; 9], &[0xff; 9]] {
                let all = [&bytes, after].concat();
                let mut rest = &all[..];
                assert_eq!((take(&mut rest), rest), (Some(value), after));
            }
        }
    }
}

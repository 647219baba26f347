//! Unsigned LEB128: seven bits to a byte, lowest first, with the top bit set in all bytes but the last.

/// The bytes of the longest number.
const MOST_BYTES: usize = 10;

#[inline]
pub fn put(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Takes a number from the start of `bytes`, unless it is cut short or does not fit a `T`.
#[inline]
pub fn take<T: TryFrom<u128>>(bytes: &mut &[u8]) -> Option<T> {
    let len = bytes.iter().take(MOST_BYTES).position(|byte| byte & 0x80 == 0)? + 1;
    bytes.split_off(..len)?.iter().rev().fold(0, |value, byte| value << 7 | u128::from(byte & 0x7f)).try_into().ok()
}

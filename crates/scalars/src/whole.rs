//! The bytes of a whole number in a batch. Equal numbers have equal bytes, and bytes order as the numbers do.
//!
//! One byte for the sign and the length is followed by the big-endian two's complement, without the leading bytes that
//! only repeat the sign.

/// The first byte of zero. Larger numbers count up from it, and negative ones down.
pub const ZERO: u8 = 0x80;

pub const fn sign_byte(negative: bool) -> u8 {
    if negative { 0xff } else { 0 }
}

/// Appends a whole number that is given in big-endian two's complement, of at most 127 bytes.
pub fn write_whole(negative: bool, bytes: &[u8], out: &mut Vec<u8>) {
    let sign = sign_byte(negative);
    let padding = bytes.as_chunks::<8>().0.iter().take_while(|chunk| **chunk == [sign; 8]).count() * 8;
    let floor = &bytes[padding + bytes[padding..].iter().take_while(|&&byte| byte == sign).count()..];
    out.push((ZERO + floor.len() as u8) ^ sign);
    out.extend_from_slice(floor);
}

/// Lengths vary at random, so all sixteen bytes are written and then cut short, with no branch.
#[inline(always)]
pub fn write_i128(value: i128, out: &mut Vec<u8>) {
    let padding = (value ^ (value >> 127)).leading_zeros() / 8;
    // Bytes that were stored in pieces cannot be loaded as one without a wait, so no buffer joins these.
    out.push((ZERO + 16 - padding as u8) ^ sign_byte(value < 0));
    let (end, bytes) = (out.len() + 16 - padding as usize, value.wrapping_shl(8 * padding));
    out.extend_from_slice(&bytes.to_be_bytes());
    out.truncate(end);
}

/// Appends the number that is the first `len` of `bytes`. It is not negative, and starts with no zero.
#[inline(always)]
pub fn write_trimmed(len: u8, bytes: &[u8; 16], out: &mut Vec<u8>) {
    out.push(ZERO | len);
    let end = out.len().wrapping_add(len.into());
    out.extend_from_slice(bytes);
    out.truncate(end);
}

/// Appends a 256-bit ABI word.
#[inline]
pub fn write_word(word: &[u8; 32], is_signed: bool, out: &mut Vec<u8>) {
    let [high, low] = [0, 1].map(|half| i128::from_be_bytes(word.as_chunks().0[half]));
    if high == low >> 127 && (is_signed || high == 0) {
        write_i128(low, out)
    } else {
        write_whole(is_signed && high < 0, word, out)
    }
}

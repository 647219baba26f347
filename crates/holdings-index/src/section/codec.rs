//! The bytes of one posting: its block, a tag, and whatever the tag does not imply.

use super::Malformed;
use crate::Amount;
use crate::posting::{Kind, Posting};
use corvid::{Height, U256, token::Form, varint};

/// Flags in a posting's `size`. The other bits are the length of its magnitude.
const NEGATIVE: u8 = 0x80;
const HAS_COUNT: u8 = 0x40;

/// Lower tags are for what comes in or goes out by an ERC-20 or ERC-1155 transfer, and imply the size.
const FIRST_GENERAL: u8 = 128;
const SHORT_LENGTHS: u8 = 16;

/// From there on, each kind and form has a tag for one event of no amount, one with a size, and one with a delay too.
const CLASSES: u8 = (Kind::ALL.len() * Form::ALL.len()) as u8;

/// What a tag says.
#[derive(Clone, Copy)]
struct Tag {
    kind: Kind,
    form: Form,
    /// `None` if it follows.
    size: Option<u8>,
    has_delay: bool,
}

static TAGS: [Option<Tag>; 256] = {
    let (mut tags, mut tag) = ([None; 256], 0);
    while tag < FIRST_GENERAL + 3 * CLASSES {
        tags[tag as usize] = Some(match tag.checked_sub(FIRST_GENERAL) {
            None => Tag {
                kind: if tag & 0x10 == 0 { Kind::In } else { Kind::Out },
                form: if tag & 0x20 == 0 { Form::Transfer } else { Form::MultiToken },
                size: Some(tag & !0x30),
                has_delay: false,
            },
            Some(nth) => Tag {
                kind: Kind::ALL[(nth % CLASSES) as usize % Kind::ALL.len()],
                form: Form::ALL[(nth % CLASSES) as usize / Kind::ALL.len()],
                size: if nth < CLASSES { Some(0) } else { None },
                has_delay: nth >= 2 * CLASSES,
            },
        });
        tag += 1;
    }
    tags
};

#[inline(always)]
fn put_signed(value: i64, bytes: &mut Vec<u8>) {
    varint::put((value << 1 ^ value >> 63) as u64, bytes);
}

#[inline(always)]
fn take_signed(bytes: &mut &[u8]) -> Result<i64, Malformed> {
    let zigzag = take_varint(bytes)?;
    Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

#[inline(always)]
pub fn take_varint(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    // Nearly all have one or two bytes, at random.
    if let &[first, second, ..] = *bytes
        && first & second < 0x80
    {
        let more = first >> 7;
        *bytes = &bytes[1 + usize::from(more)..];
        return Ok(u64::from(first & 0x7f) | u64::from(second & more.wrapping_neg()) << 7);
    }
    varint::take(bytes).ok_or(Malformed)
}

#[inline(always)]
fn take_byte(bytes: &mut &[u8]) -> Result<u8, Malformed> {
    bytes.split_off_first().copied().ok_or(Malformed)
}

/// Appends the first `len` of `source`. A copy of fixed size is several times faster than one of `len` bytes.
#[inline(always)]
pub fn put_first(source: &[u8], len: usize, bytes: &mut Vec<u8>) {
    let end = bytes.len() + len;
    match source.first_chunk::<32>() {
        Some(chunk) if len <= chunk.len() => bytes.extend_from_slice(chunk),
        _ => bytes.extend_from_slice(&source[..len]),
    }
    bytes.truncate(end);
}

/// Writes a posting's block as its distance from `last`, and moves that.
#[inline(always)]
pub fn put_block(block: Height, last: &mut Height, bytes: &mut Vec<u8>) {
    put_signed(block.wrapping_sub(std::mem::replace(last, block)) as i64, bytes);
}

/// Writes all of a posting but its block.
#[inline(always)]
pub fn put_body(posting: &Posting, bytes: &mut Vec<u8>) {
    match posting.amount.as_small().map(i128::unsigned_abs) {
        Some(small) => put_with(posting, small.to_le_bytes(), 16 - small.leading_zeros() as usize / 8, bytes),
        None => put_large(posting, bytes),
    }
}

#[cold]
fn put_large(posting: &Posting, bytes: &mut Vec<u8>) {
    let (magnitude, length) = posting.amount.magnitude();
    put_with(posting, magnitude, length, bytes);
}

/// The magnitude of its amount is the first `length` bytes of `magnitude`.
#[inline(always)]
fn put_with<const N: usize>(posting: &Posting, magnitude: [u8; N], length: usize, bytes: &mut Vec<u8>) {
    let &Posting { kind, form, source, effective, amount, count } = posting;
    let size = length as u8 | (NEGATIVE * u8::from(amount.is_negative())) | (HAS_COUNT * u8::from(count != 1));
    let general = FIRST_GENERAL + form as u8 * Kind::ALL.len() as u8 + kind as u8;
    let is_usual = (kind <= Kind::Out) & matches!(form, Form::Transfer | Form::MultiToken);
    if effective != source {
        bytes.extend_from_slice(&[general + 2 * CLASSES, size]);
        varint::put(effective - source, bytes);
    } else if is_usual & (size & !HAS_COUNT < SHORT_LENGTHS) {
        bytes.push(size | (kind as u8) << 4 | u8::from(form == Form::MultiToken) << 5);
    } else if size == 0 {
        bytes.push(general);
    } else {
        bytes.extend_from_slice(&[general + CLASSES, size]);
    }
    if count != 1 {
        put_signed(count, bytes);
    }
    let end = bytes.len() + length;
    bytes.extend_from_slice(&magnitude);
    bytes.truncate(end);
}

/// The inverse of [`put_block`] and [`put_body`].
#[inline(always)]
pub fn take_posting(bytes: &mut &[u8], last: &mut Height) -> Result<Posting, Malformed> {
    let source = last.wrapping_add_signed(take_signed(bytes)?);
    *last = source;
    let Tag { kind, form, size, has_delay } = TAGS[usize::from(take_byte(bytes)?)].ok_or(Malformed)?;
    let size = size.map_or_else(|| take_byte(bytes), Ok)?;
    let effective = if has_delay { source.checked_add(take_varint(bytes)?).ok_or(Malformed)? } else { source };
    let count = if size & HAS_COUNT == 0 { 1 } else { take_signed(bytes)? };
    let length = usize::from(size & !(NEGATIVE | HAS_COUNT));
    let amount = Amount::from_magnitude(bytes, length, size & NEGATIVE != 0).ok_or(Malformed)?;
    *bytes = &bytes[length..];
    Ok(Posting { kind, form, source, effective, amount, count })
}

/// An item's ID is doubled in a varint. A larger one than that holds is a 1 and its 32 bytes.
#[inline]
pub fn put_item_id(id: &U256, bytes: &mut Vec<u8>) {
    match id.as_limbs() {
        &[small, 0, 0, 0] if small >> 63 == 0 => varint::put(small << 1, bytes),
        _ => {
            bytes.push(1);
            bytes.extend_from_slice(&id.to_le_bytes::<32>());
        }
    }
}

#[inline]
pub fn take_item_id(bytes: &mut &[u8]) -> Result<U256, Malformed> {
    match take_varint(bytes)? {
        1 => Ok(U256::from_le_slice(bytes.split_off(..32).ok_or(Malformed)?)),
        doubled if doubled & 1 == 0 => Ok(U256::from(doubled >> 1)),
        _ => Err(Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use itertools::iproduct;

    #[test]
    fn every_sort_of_posting_reads_back() {
        let amounts = (0..=256).step_by(4).map(|bits| Amount::from(U256::MAX >> bits)).flat_map(|it| [it, -it]);
        for (kind, form, amount, count, (source, effective)) in
            iproduct!(Kind::ALL, Form::ALL, amounts, [1, -1, 300], [(7, 7), (900, 900), (900, Height::MAX)])
        {
            let (posting, mut bytes) = (Posting { kind, form, source, effective, amount, count }, Vec::new());
            put_block(source, &mut 500, &mut bytes);
            put_body(&posting, &mut bytes);
            put_item_id(&amount.as_word(), &mut bytes);
            let mut rest = &bytes[..];
            assert_eq!(take_posting(&mut rest, &mut 500), Ok(posting));
            assert_eq!((take_item_id(&mut rest), rest.len()), (Ok(amount.as_word()), 0));
        }
    }
}

//! A word without its padding: a form, which gives the length, and the bytes that are left.
//!
//! | Form | The word | Its bytes |
//! |---|---|---|
//! | 0 to 32 | has leading `00` bytes | the rest, least significant first |
//! | 33 to 63 | has leading `ff` bytes | the rest, least significant first |
//! | 64 to 95 | has many `00` bytes elsewhere | a 32-bit map of the bytes that are not zero, and then those |

use crate::decode::types::{WORD, Word};
use crate::pages::padded;

const ONES: u8 = 33;
const SPARSE: u8 = 64;
const MAP_BYTES: usize = 4;
/// The stored length from which a word is worth checking for zeros inside it.
const LONG: usize = 21;

/// The stored length of each form. No damaged form gives more than a word.
const LENGTHS: [u8; 256] = {
    let (mut lengths, mut form) = ([0; 256], 0);
    while form < SPARSE + WORD as u8 {
        lengths[form as usize] = if form < ONES {
            form
        } else if form < SPARSE {
            form - ONES
        } else {
            form - SPARSE
        };
        form += 1;
    }
    lengths
};

/// For each length, the bits of each eight stored bytes that belong to the word.
const MASKS: [[u64; 4]; WORD + 1] = {
    let (mut masks, mut len) = ([[0; 4]; WORD + 1], 1);
    while len <= WORD {
        masks[len] = masks[len - 1];
        masks[len][(len - 1) / 8] |= 0xff << ((len - 1) % 8 * 8);
        len += 1;
    }
    masks
};

#[inline]
pub fn length(form: u32) -> usize {
    LENGTHS[usize::from(form as u8)].into()
}

/// Appends a word's bytes and gives its form.
#[inline(always)]
pub fn put(word: &Word, out: &mut Vec<u8>) -> u8 {
    let [high, low] = [0, 1].map(|half| u128::from_be_bytes(word.as_chunks().0[half]));
    let has_ones = high >> 112 == 0xffff;
    let fill = u128::from(has_ones).wrapping_neg();
    let padding_bits = (high ^ fill).leading_zeros() + u32::from(high == fill) * (low ^ fill).leading_zeros();
    let len = WORD - padding_bits as usize / 8;
    if len >= LONG && MAP_BYTES + usize::from(word.iter().map(|&byte| u8::from(byte != 0)).sum::<u8>()) < len {
        return put_sparse(word, out);
    }
    // Writing it all and then cutting it short is quicker than a copy of varying length.
    let end = out.len() + len;
    out.extend_from_slice([low.to_le_bytes(), high.to_le_bytes()].as_flattened());
    out.truncate(end);
    len as u8 + u8::from(has_ones) * ONES
}

#[inline(never)]
fn put_sparse(word: &Word, out: &mut Vec<u8>) -> u8 {
    let map = word.iter().rev().fold(0u32, |map, &byte| map << 1 | u32::from(byte != 0));
    out.extend_from_slice(&map.to_le_bytes());
    out.extend(word.iter().filter(|&&byte| byte != 0));
    SPARSE + MAP_BYTES as u8 + map.count_ones() as u8
}

/// Reads the word of a form from the start of `bytes`.
#[inline(always)]
pub fn get(form: u32, bytes: &[u8], word: &mut Word) {
    let last;
    let window: &Word = match bytes.first_chunk() {
        Some(window) => window,
        None => {
            last = padded(bytes);
            &last
        }
    };
    if form >= SPARSE.into() {
        *word = get_sparse(window);
        return;
    }
    let fill = u64::from(form >= ONES.into()).wrapping_neg();
    let stored = window.as_chunks().0.iter().zip(&MASKS[length(form)]);
    for (lane, (bytes, mask)) in word.as_chunks_mut().0.iter_mut().rev().zip(stored) {
        *lane = ((u64::from_le_bytes(*bytes) ^ fill) & mask ^ fill).to_be_bytes();
    }
}

#[inline(never)]
fn get_sparse(window: &Word) -> Word {
    let (mut word, mut map) = ([0; WORD], u32::from_le_bytes([window[0], window[1], window[2], window[3]]));
    for &byte in &window[MAP_BYTES..] {
        let Some(place) = word.get_mut(map.trailing_zeros() as usize) else { break };
        *place = byte;
        map &= map - 1;
    }
    word
}

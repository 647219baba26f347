//! An ABI word without its padding: a form, which gives the length, and the bytes that are left.
//!
//! | Form | The word | Its bytes |
//! |---|---|---|
//! | 0 to 32 | has leading `00` bytes | the rest, least significant first |
//! | 33 to 63 | has leading `ff` bytes | the rest, least significant first |
//! | 64 to 95 | has many `00` bytes elsewhere | a 32-bit map of the bytes that are not zero, and then those |
//!
//! Stored data uses these forms too, so they never change.

use fearless_simd::{Level, dispatch, mask8x32, prelude::*, u8x32};
use std::hint::select_unpredictable;

pub const WORD: usize = 32;
pub type Word = [u8; WORD];

/// The number of forms.
pub const FORMS: u8 = SPARSE + WORD as u8;

const ONES: u8 = 33;
const SPARSE: u8 = 64;
const MAP_BYTES: usize = 4;
/// The stored length from which a word is worth checking for zeros inside it.
const LONG: usize = 21;

/// The stored length of each form. No damaged form gives more than a word.
const LENGTHS: [u8; 256] = {
    let (mut lengths, mut form) = ([0; 256], 0);
    while form < FORMS {
        lengths[form as usize] = length_of_valid(form);
        form += 1;
    }
    lengths
};

/// For each form that is not sparse, the bits of the word that are stored, and those that are padding of ones.
#[repr(align(64))]
struct Masks([[Lanes; 2]; SPARSE as usize]);

static MASKS: Masks = {
    let (mut masks, mut place) = ([[[0; 4]; 2]; SPARSE as usize], 0);
    while place < SPARSE as usize * WORD {
        let (form, byte) = (place / WORD, place % WORD);
        let is_padding = byte + (LENGTHS[form] as usize) < WORD;
        if !is_padding || form >= ONES as usize {
            masks[form][is_padding as usize][byte / 8] |= 0xff << (byte % 8 * 8);
        }
        place += 1;
    }
    Masks(masks)
};

/// A word in four little-endian numbers, which stay in registers.
pub(crate) type Lanes = [u64; 4];

#[inline(always)]
pub(crate) fn lanes(word: &Word) -> Lanes {
    std::array::from_fn(|lane| u64::from_le_bytes(word.as_chunks().0[lane]))
}

#[inline(always)]
pub(crate) fn from_lanes(lanes: Lanes) -> Word {
    let mut word = [0; WORD];
    word.as_chunks_mut().0.iter_mut().zip(lanes).for_each(|(bytes, lane)| *bytes = lane.to_le_bytes());
    word
}

/// The same as [`length`] for a form under [`FORMS`]. It needs no table, so a loop can take many forms at once.
#[inline(always)]
pub const fn length_of_valid(form: u8) -> u8 {
    form.wrapping_sub(if form >= ONES { ONES } else { 0 }).wrapping_sub(if form >= SPARSE { SPARSE - ONES } else { 0 })
}

/// The number of bytes that go with a form.
#[inline]
pub const fn length(form: u8) -> usize {
    LENGTHS[form as usize] as usize
}

/// A map whose bit n says that the word's byte n is not `byte`.
#[inline(always)]
pub fn differs<S: Simd>(simd: S, word: &Word, byte: u8) -> u32 {
    !u8x32::load_array_ref(simd, word).simd_eq(byte).to_bitmask() as u32
}

/// Writes a word's bytes to the start of `window`, and gives its form and their length. The rest of the window is
/// overwritten too, which is quicker than a copy of varying length.
#[inline(always)]
pub fn trim<S: Simd>(simd: S, word: &Word, window: &mut Word) -> (u8, usize) {
    let (nonzero, not_ones) = (differs(simd, word, 0), differs(simd, word, 0xff));
    let has_ones = not_ones & 0b11 == 0;
    let len = WORD.wrapping_sub(select_unpredictable(has_ones, not_ones, nonzero).trailing_zeros() as usize);
    let sparse_len = MAP_BYTES.wrapping_add(nonzero.count_ones() as usize);
    if sparse_len.max(LONG - 1) < len {
        std::hint::cold_path();
        let packed = u8x32::load_array_ref(simd, word).compress(mask8x32::from_bitmask(simd, nonzero.into()));
        packed.shift_elements_right::<MAP_BYTES>(0).store_array(window);
        window[..MAP_BYTES].copy_from_slice(&nonzero.to_le_bytes());
        return (SPARSE.wrapping_add(sparse_len as u8), sparse_len);
    }
    u8x32::load_array_ref(simd, word).reverse().store_array(window);
    ((len as u8).wrapping_add(select_unpredictable(has_ones, ONES, 0)), len)
}

/// The word without its leading zeros, at the start of sixteen bytes, if it fits. The form is its length. Its stored bytes
/// stand at the end of `bytes`, after any others.
#[inline(always)]
pub fn short(form: u8, bytes: &[u8]) -> Option<[u8; 16]> {
    let reversed = u128::from_le_bytes(*bytes.last_chunk()?).to_be_bytes();
    (form <= 16 && (form == 0) | (reversed[0] != 0)).then_some(reversed)
}

/// The word of a form whose bytes stand at the start of `bytes`.
#[inline(always)]
pub fn restore(form: u8, bytes: &[u8]) -> Word {
    from_lanes(restore_lanes(form, bytes))
}

#[inline(always)]
pub(crate) fn restore_lanes(form: u8, bytes: &[u8]) -> Lanes {
    let last;
    let window: &Word = match bytes.first_chunk() {
        Some(window) => window,
        None => {
            last = padded(bytes);
            &last
        }
    };
    if (SPARSE..FORMS).contains(&form) {
        return lanes(&restore_sparse(window));
    }
    let (stored, [kept, ones]) = (lanes(window), &MASKS.0[usize::from(form % SPARSE)]);
    std::array::from_fn(|lane| stored[3 - lane].swap_bytes() & kept[lane] | ones[lane])
}

/// Writes the address of a form up to 20.
#[inline(always)]
pub(crate) fn restore_address(form: u8, bytes: &Word, address: &mut [u8; 20]) {
    let (stored, [kept, _]) = (lanes(bytes), &MASKS.0[usize::from(form % SPARSE)]);
    let lane = |lane: usize| (stored[3 - lane].swap_bytes() & kept[lane]).to_le_bytes();
    address[..4].copy_from_slice(&lane(1)[4..]);
    address[4..].copy_from_slice([lane(2), lane(3)].as_flattened());
}

#[cold]
fn restore_sparse(window: &Word) -> Word {
    let map = u32::from_le_bytes([window[0], window[1], window[2], window[3]]);
    dispatch!(Level::new(), simd => {
        let packed = u8x32::load_array_ref(simd, window).shift_elements_left::<MAP_BYTES>(0);
        packed.expand(mask8x32::from_bitmask(simd, map.into())).to_array()
    })
}

/// Whether a form can hold a word from 2^96 to 2^160.
#[inline(always)]
pub fn can_hold_name(form: u8) -> bool {
    (13..ONES).contains(&form) | (form >= SPARSE)
}

/// At most `N` bytes, with zeros after them.
#[cold]
pub fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut all = [0; N];
    all[..bytes.len()].copy_from_slice(bytes);
    all
}

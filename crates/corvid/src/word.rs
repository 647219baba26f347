//! An ABI word without its padding: a form, which gives the length, and the bytes that are left.
//!
//! | Form | The word | Its bytes |
//! |---|---|---|
//! | 0 to 32 | has leading `00` bytes | the rest, least significant first |
//! | 33 to 63 | has leading `ff` bytes | the rest, least significant first |
//! | 64 to 95 | has many `00` bytes elsewhere | a 32-bit map of the bytes that are not zero, and then those |
//!
//! Stored data uses these forms too, so they never change.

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

/// The number of bytes that go with a form.
#[inline]
pub fn length(form: u8) -> usize {
    LENGTHS[usize::from(form)].into()
}

/// Writes a word's bytes to the start of `window`, and gives its form. The rest of the window is overwritten too,
/// which is quicker than a copy of varying length.
#[inline(always)]
pub fn trim(word: &Word, window: &mut Word) -> u8 {
    let lanes = lanes(word);
    let has_ones = lanes[0] as u16 == u16::MAX;
    let fill = u64::from(has_ones).wrapping_neg();
    let padding_bits = lanes.iter().rev().fold(0u32, |later, lane| {
        std::hint::select_unpredictable(*lane == fill, later.wrapping_add(64), (lane ^ fill).trailing_zeros())
    });
    let len = WORD.wrapping_sub(padding_bits as usize / 8);
    if len >= LONG && MAP_BYTES + nonzero_bytes(lanes) < len {
        return trim_sparse(from_lanes(lanes), window);
    }
    for (bytes, lane) in window.as_chunks_mut().0.iter_mut().zip(lanes.iter().rev()) {
        *bytes = lane.to_be_bytes();
    }
    (len as u8).wrapping_add(fill as u8 & ONES)
}

#[inline(always)]
fn nonzero_bytes(lanes: Lanes) -> usize {
    const EACH: u64 = u64::MAX / 0xff;
    let marks = lanes.map(|lane| (((lane & (0x7f * EACH)).wrapping_add(0x7f * EACH) | lane) >> 7) & EACH);
    (marks.into_iter().fold(0, u64::wrapping_add).wrapping_mul(EACH) >> 56) as usize
}

#[cold]
fn trim_sparse(word: Word, window: &mut Word) -> u8 {
    let map = word.iter().rev().fold(0u32, |map, &byte| map << 1 | u32::from(byte != 0));
    window[..MAP_BYTES].copy_from_slice(&map.to_le_bytes());
    word.iter().fold(MAP_BYTES, |at, &byte| {
        window[at] = byte;
        at + usize::from(byte != 0)
    });
    SPARSE + MAP_BYTES as u8 + map.count_ones() as u8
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
    let (stored, masks, fill) = (lanes(window), &MASKS[length(form)], u64::from(form >= ONES).wrapping_neg());
    std::array::from_fn(|lane| ((stored[3 - lane] ^ fill) & masks[3 - lane] ^ fill).swap_bytes())
}

#[cold]
fn restore_sparse(window: &Word) -> Word {
    let (mut word, mut map) = ([0; WORD], u32::from_le_bytes([window[0], window[1], window[2], window[3]]));
    for &byte in &window[MAP_BYTES..] {
        let Some(place) = word.get_mut(map.trailing_zeros() as usize) else { break };
        *place = byte;
        map &= map - 1;
    }
    word
}

/// At most `N` bytes, with zeros after them.
#[cold]
pub fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut all = [0; N];
    all[..bytes.len()].copy_from_slice(bytes);
    all
}

//! Keccak-256 of many inputs at once, one in each lane of the widest vector unit. A block has thousands of short ones.

use corvid::B256;
use fearless_simd::{Level, dispatch, prelude::*};

/// The words of input that one permutation takes, and their bytes.
const RATE_WORDS: usize = 17;
const RATE: usize = 8 * RATE_WORDS;
const MOST_LANES: usize = 8;

/// By FIPS 202's shift register.
const ROUND_CONSTANTS: [u64; 24] = {
    let (mut constants, mut register, mut step) = ([0; 24], 1u64, 0);
    while step < 7 * 24 {
        constants[step / 7] |= (register & 1) << ((1 << (step % 7)) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x171);
        step += 1;
    }
    constants
};

/// For each word after the steps rho and pi, the word that it comes from and its rotation.
const MOVES: [(usize, u32); 25] = {
    let (mut moves, mut x, mut y, mut step) = ([(0, 0); 25], 1, 0, 1);
    while step < 25 {
        let from = x + 5 * y;
        (x, y) = (y, (2 * x + 3 * y) % 5);
        moves[x + 5 * y] = (from, step * (step + 1) / 2 % 64);
        step += 1;
    }
    moves
};

pub fn hash_all(inputs: &[&[u8]]) -> Vec<B256> {
    dispatch!(Level::new(), simd => hash_with(simd, inputs))
}

/// A lane takes the next input as soon as its own ends, so inputs of any lengths keep all lanes busy.
#[inline(always)]
fn hash_with<S: Simd>(simd: S, inputs: &[&[u8]]) -> Vec<B256> {
    let (width, mut hashes) = (S::u64s::LEN, vec![B256::ZERO; inputs.len()]);
    let (mut waiting, mut lanes) = (inputs.iter().copied().enumerate(), [None::<(usize, &[u8])>; MOST_LANES]);
    let (mut state, mut open) = ([S::u64s::splat(simd, 0); 25], inputs.len());
    let (mut words, mut kept) = ([[0; MOST_LANES]; RATE_WORDS], [0; MOST_LANES]);
    while open > 0 {
        for lane in 0..width {
            kept[lane] = if lanes[lane].is_some() { u64::MAX } else { 0 };
            lanes[lane] = lanes[lane].or_else(|| waiting.next());
            if let Some((_, rest)) = lanes[lane] {
                load(rest, lane, &mut words);
            }
        }
        let mask = S::u64s::from_slice(simd, &kept[..width]);
        for word in &mut state {
            *word &= mask;
        }
        for (word, input) in state.iter_mut().zip(&mut words) {
            *word ^= S::u64s::from_slice(simd, &std::mem::take(input)[..width]);
        }
        permute::<S>(&mut state);
        let mut output = [[0; MOST_LANES]; 4];
        for (word, output) in state.iter().zip(&mut output) {
            word.store_slice(&mut output[..width]);
        }
        for lane in 0..width {
            let Some((nth, rest)) = lanes[lane] else { continue };
            lanes[lane] = rest.get(RATE..).map(|rest| (nth, rest));
            if lanes[lane].is_none() {
                for (bytes, word) in hashes[nth].as_chunks_mut().0.iter_mut().zip(&output) {
                    *bytes = word[lane].to_le_bytes();
                }
                open -= 1;
            }
        }
    }
    hashes
}

/// Writes the first block of `rest`, padded if it is the last, into one lane of `words`, which are zero.
#[inline(always)]
fn load(rest: &[u8], lane: usize, words: &mut [[u64; MOST_LANES]; RATE_WORDS]) {
    let (whole, tail) = rest.as_chunks();
    for (word, &bytes) in words.iter_mut().zip(whole) {
        word[lane] = u64::from_le_bytes(bytes);
    }
    if whole.len() < RATE_WORDS {
        words[whole.len()][lane] = tail.iter().rfold(1, |word, &byte| word << 8 | u64::from(byte));
        words[RATE_WORDS - 1][lane] |= 1 << 63;
    }
}

/// Runs `body` for 0 to 4, written out, so that each word of the state is only the name of a register.
macro_rules! for_five {
    ($index:ident, $body:expr) => {
        for_five!($index, $body, 0 1 2 3 4)
    };
    ($index:ident, $body:expr, $($value:literal)*) => {{
        $({
            const $index: usize = $value;
            $body;
        })*
    }};
}

#[inline(always)]
fn rotate<S: Simd>(word: S::u64s, bits: u32) -> S::u64s {
    if bits == 0 { word } else { (word << bits) | (word >> (64 - bits)) }
}

#[inline(always)]
fn permute<S: Simd>(state: &mut [S::u64s; 25]) {
    let mut a = *state;
    for constant in ROUND_CONSTANTS {
        let (mut parity, mut b) = ([a[0]; 5], a);
        for_five!(X, parity[X] = a[X] ^ a[X + 5] ^ a[X + 10] ^ a[X + 15] ^ a[X + 20]);
        for_five!(X, {
            let effect = parity[(X + 4) % 5] ^ rotate::<S>(parity[(X + 1) % 5], 1);
            for_five!(Y, a[X + 5 * Y] ^= effect);
        });
        for_five!(Y, for_five!(X, b[X + 5 * Y] = rotate::<S>(a[MOVES[X + 5 * Y].0], MOVES[X + 5 * Y].1)));
        for_five!(Y, for_five!(X, a[X + 5 * Y] = b[X + 5 * Y] ^ (!b[(X + 1) % 5 + 5 * Y] & b[(X + 2) % 5 + 5 * Y])));
        a[0] ^= constant;
    }
    *state = a;
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_length_in_any_company_hashes_as_the_library_does() {
        let bytes = Vec::from_iter((0..700u32).map(|at| (at * at / 7) as u8));
        for count in [0, 1, 7, 9, 600] {
            let inputs = Vec::from_iter((0..count).map(|nth| &bytes[nth % 100..][..nth * 271 % 600]));
            assert!(super::hash_all(&inputs).into_iter().eq(inputs.iter().map(alloy_primitives::keccak256)));
        }
    }
}

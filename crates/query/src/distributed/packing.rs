//! Shrinks a frame for the network. Its counts, positions and offsets take eight bytes each, and need one or two.
//!
//! A packed frame is its number of 64-bit words, and then blocks of them. A block is a width in bytes, its least word, and
//! each word's excess over that. One of full width is its words as they are.

use datafusion::common::{Result, internal_datafusion_err};

const WORD: usize = size_of::<u64>();
const BLOCK_WORDS: usize = 32;

/// `plain` must be whole words, as Arrow's frames are.
pub(super) fn pack(plain: &[u8]) -> Vec<u8> {
    let (words, []) = plain.as_chunks::<WORD>() else { panic!("a frame is whole words") };
    let mut packed = Vec::with_capacity(plain.len() + words.len() / BLOCK_WORDS + 4 * WORD);
    packed.extend((words.len() as u64).to_le_bytes());
    for block in words.chunks(BLOCK_WORDS) {
        let values = || block.iter().copied().map(u64::from_le_bytes);
        let (least, most) = values().fold((u64::MAX, 0), |(least, most), value| (value.min(least), value.max(most)));
        let width = ((most - least) | 1).ilog2() as usize / 8 + 1;
        packed.push(width as u8);
        if width == WORD {
            packed.extend_from_slice(block.as_flattened());
            continue;
        }
        // Each word is written whole, over the spare bytes of the one before.
        let mut excesses = [0; BLOCK_WORDS * WORD];
        for (nth, value) in values().enumerate() {
            excesses[nth * width..][..WORD].copy_from_slice(&(value - least).to_le_bytes());
        }
        packed.extend(least.to_le_bytes());
        packed.extend_from_slice(&excesses[..block.len() * width]);
    }
    packed.shrink_to_fit();
    packed
}

/// The size that one packed frame had.
pub(super) fn plain_bytes(packed: &[u8]) -> usize {
    packed.first_chunk().map_or(0, |&words| u64::from_le_bytes(words) as usize * WORD)
}

/// Any number of packed frames, as they were.
pub(super) fn unpack(mut packed: &[u8]) -> Result<Vec<u8>> {
    let mut plain = Vec::with_capacity(2 * packed.len());
    while !packed.is_empty() {
        unpack_one(&mut packed, &mut plain).ok_or_else(|| internal_datafusion_err!("a frame is cut short"))?;
    }
    Ok(plain)
}

fn unpack_one(packed: &mut &[u8], plain: &mut Vec<u8>) -> Option<()> {
    let word = |bytes: &[u8]| bytes.first_chunk().copied().map(u64::from_le_bytes);
    let words = word(packed.split_off(..WORD)?)? as usize;
    for first in (0..words).step_by(BLOCK_WORDS) {
        let width = usize::from(*packed.split_off_first().filter(|width| (1..=WORD as u8).contains(width))?);
        let count = BLOCK_WORDS.min(words - first);
        if width == WORD {
            plain.extend_from_slice(packed.split_off(..count * WORD)?);
            continue;
        }
        let (least, mut excesses) = (word(packed.split_off(..WORD)?)?, [0; BLOCK_WORDS * WORD]);
        excesses[..count * width].copy_from_slice(packed.split_off(..count * width)?);
        let mut block = [[0; WORD]; BLOCK_WORDS];
        for (nth, value) in block.iter_mut().enumerate() {
            *value = least.wrapping_add(word(&excesses[nth * width..])? & !(u64::MAX << (8 * width))).to_le_bytes();
        }
        plain.extend_from_slice(block[..count].as_flattened());
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn words_of_every_spread_come_back_and_narrow_ones_shrink() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (mut all_plain, mut all_packed) = (Vec::new(), Vec::new());
        for (bits, count) in (0..=64).flat_map(|bits| [0, 1, 31, 32, 33, 320].map(|count| (bits, count))) {
            let least = [rng.random(), 0, u64::MAX][rng.random_range(0..3)];
            let word = |_| (least ^ rng.random::<u64>().unbounded_shr(64 - bits)).to_le_bytes();
            let plain = (0..count).map(word).collect::<Vec<_>>().into_flattened();
            let packed = pack(&plain);
            assert_eq!(plain_bytes(&packed), plain.len());
            assert!(bits > 8 || count < 320 || packed.len() < plain.len() / 5);
            assert!(unpack(&packed[..packed.len() - 1]).is_err());
            all_plain.extend(plain);
            all_packed.extend(packed);
        }
        assert_eq!(unpack(&all_packed).unwrap(), all_plain);
    }
}

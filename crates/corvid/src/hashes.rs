//! The BLAKE3 hashes of many messages at once.
//!
//! The library fills a processor's lanes with the chunks of one message, so a block of a few KiB leaves most of them idle,
//! as do the last chunks and the top of the tree of any block. Here each lane takes the next chunk of whichever message.

// Iterators with closures may be compiled apart from their callers, and so without the processor's vectors.
#![allow(clippy::needless_range_loop)]

use crate::{B256, Prefetches};
use blake3::{IncrementCounter, platform::Platform};
use fearless_simd::{Level, dispatch, prelude::*};
use std::ops::Range;

const BLOCK_BYTES: usize = 64;
const CHUNK_BYTES: usize = 1024;
/// The lanes of the widest vector. A narrower one takes them in turns.
const LANES: usize = 16;
/// The turns of prefetching that a run of chunks stands for.
const PREFETCH_TURNS: usize = 6;

const IV: [u32; 8] = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;

/// A node's chaining value. The root's is the hash.
type Value = [u8; 32];

/// Takes messages one after another, each in any number of pieces, and under 4 TiB.
#[derive(Default)]
pub struct Hashes {
    nodes: Nodes,
    /// The chunks of each message that has ended.
    lens: Vec<usize>,
    /// Room for one level of their trees.
    level: Vec<Value>,
    /// The open message's chunks, and then the bytes of one more.
    counter: u32,
    filled: usize,
}

impl Hashes {
    /// Hashing leaves the memory bus idle, so it prefetches these until the next [`Hashes::take`].
    pub fn prefetches(&mut self) -> &mut Prefetches {
        &mut self.nodes.prefetches
    }

    /// Adds to the open message.
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.filled == CHUNK_BYTES {
                self.nodes.push(CHUNK_BYTES, self.counter, CHUNK_END);
                (self.counter, self.filled) = (self.counter + 1, 0);
            }
            // A message's last chunk has other flags, so a byte must be left.
            let chunks = bytes[..bytes.len() - 1].as_chunks().0.get(..LANES - self.nodes.waiting);
            if let (0, Some(chunks)) = (self.filled, chunks) {
                self.nodes.flush_with(chunks, self.counter);
                (self.counter, bytes) = (self.counter + chunks.len() as u32, &bytes[size_of_val(chunks)..]);
                continue;
            }
            let (piece, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES - self.filled));
            self.nodes.next()[self.filled..][..piece.len()].copy_from_slice(piece);
            (self.filled, bytes) = (self.filled + piece.len(), rest);
        }
    }

    /// Adds a list of counts as a whole message, whose hash is its `counts_hash`.
    pub fn add_counts(&mut self, counts: &[u32]) {
        for some in counts.chunks(LANES) {
            let mut bytes = [[0; 4]; LANES];
            bytes.iter_mut().zip(some).for_each(|(bytes, count)| *bytes = count.to_le_bytes());
            self.update(bytes[..some.len()].as_flattened());
        }
        self.end();
    }

    /// Ends the open message.
    pub fn end(&mut self) {
        self.nodes.next()[self.filled..self.filled.max(1).next_multiple_of(BLOCK_BYTES)].fill(0);
        self.nodes.push(self.filled, self.counter, if self.counter == 0 { CHUNK_END | ROOT } else { CHUNK_END });
        self.lens.push(self.counter as usize + 1);
        (self.counter, self.filled) = (0, 0);
    }

    /// Takes the hashes of the messages so far, which must all have ended.
    pub fn take(&mut self) -> Vec<B256> {
        assert_eq!(self.filled, 0, "a message is open");
        let Self { nodes, lens, level, .. } = self;
        nodes.flush();
        nodes.prefetches.clear();
        std::mem::swap(level, &mut nodes.values);
        // Neighbours pair up, level by level, and an odd one rises as it is.
        while level.len() > lens.len() {
            let mut rest = &level[..];
            for &len in &*lens {
                for pair in rest.split_off(..len).expect("it has them all").as_chunks::<2>().0 {
                    nodes.next()[..BLOCK_BYTES].copy_from_slice(pair.as_flattened());
                    nodes.push(BLOCK_BYTES, 0, if len == 2 { PARENT | ROOT } else { PARENT });
                }
            }
            nodes.flush();
            let (mut paired, mut from, mut to) = (0, 0, 0);
            for len in &mut *lens {
                for nth in 0..len.div_ceil(2) {
                    level[to + nth] = if nth < *len / 2 { nodes.values[paired + nth] } else { level[from + 2 * nth] };
                }
                (paired, from, *len) = (paired + *len / 2, from + *len, len.div_ceil(2));
                to += *len;
            }
            level.truncate(to);
            nodes.values.clear();
        }
        lens.clear();
        level.drain(..).map(B256::new).collect()
    }
}

/// Chunks or parents, which wait until they fill the lanes.
#[derive(Default)]
struct Nodes {
    lanes: Box<Lanes>,
    waiting: usize,
    values: Vec<Value>,
    prefetches: Prefetches,
}

#[repr(C, align(64))]
struct Lanes {
    /// Each with zeros to the end of its last block.
    inputs: [[u8; CHUNK_BYTES]; LANES],
    lens: [u32; LANES],
    counters: [u32; LANES],
    /// Of their last blocks.
    flags: [u32; LANES],
}

impl Default for Lanes {
    fn default() -> Self {
        Self { inputs: [[0; _]; _], lens: [0; _], counters: [0; _], flags: [0; _] }
    }
}

impl Nodes {
    /// Where the next node's input goes.
    fn next(&mut self) -> &mut [u8; CHUNK_BYTES] {
        &mut self.lanes.inputs[self.waiting]
    }

    #[inline(always)]
    fn push(&mut self, len: usize, counter: u32, flags: u32) {
        let (lanes, lane) = (&mut *self.lanes, self.waiting);
        (lanes.lens[lane], lanes.counters[lane], lanes.flags[lane]) = (len as u32, counter, flags);
        self.waiting += 1;
        if self.waiting == LANES {
            self.flush();
        }
    }

    fn flush(&mut self) {
        self.flush_with(&[], 0);
    }

    /// The free lanes take some `more` whole chunks, from where they are. The first has this `counter`.
    #[inline(never)]
    fn flush_with(&mut self, more: &[[u8; CHUNK_BYTES]], counter: u32) {
        let (lanes, waiting) = (&mut *self.lanes, std::mem::take(&mut self.waiting));
        for (lane, counter) in (waiting..waiting + more.len()).zip(counter..) {
            (lanes.lens[lane], lanes.counters[lane], lanes.flags[lane]) = (CHUNK_BYTES as u32, counter, CHUNK_END);
        }
        let inputs = std::array::from_fn(|lane| more.get(lane.wrapping_sub(waiting)).unwrap_or(&lanes.inputs[lane]));
        dispatch!(Level::new(), simd => lanes.hash(simd, &inputs, waiting + more.len(), &mut self.values, &mut self.prefetches));
    }
}

/// Appends the values of a run of whole chunks. With narrow vectors the registers are too few, and the library's assembly
/// spills less than compiled code does.
fn hash_run(chunks: &[&[u8; CHUNK_BYTES]], counter: u32, values: &mut Vec<Value>, prefetches: &mut Prefetches) {
    (0..PREFETCH_TURNS).for_each(|_| prefetches.start_some());
    let (start, [first, last]) = (values.len(), [CHUNK_START, CHUNK_END].map(|flag| flag as u8));
    values.resize(start + chunks.len(), Value::default());
    let out = values[start..].as_flattened_mut();
    Platform::detect().hash_many(chunks, &IV, counter.into(), IncrementCounter::Yes, 0, first, last, out);
}

impl Lanes {
    /// Whether these lanes have whole chunks, none a root, with consecutive counters.
    #[inline(always)]
    fn is_run(&self, lanes: Range<usize>) -> bool {
        (u64::from(self.counters[lanes.start])..).zip(lanes).all(|(counter, lane)| {
            (self.lens[lane], self.counters[lane].into(), self.flags[lane]) == (CHUNK_BYTES as u32, counter, CHUNK_END)
        })
    }

    /// Appends the values of the first `count` of `inputs`, which stand for its own.
    #[inline(always)]
    fn hash<S: Simd>(
        &self,
        simd: S,
        inputs: &[&[u8; CHUNK_BYTES]; LANES],
        count: usize,
        values: &mut Vec<Value>,
        prefetches: &mut Prefetches,
    ) {
        let (width, zero) = (S::u32s::LEN, S::u32s::splat(simd, 0));
        for first in (0..count).step_by(width) {
            let (lanes, used) = (first..first + width, width.min(count - first));
            if width < LANES && used == width && self.is_run(lanes.clone()) {
                hash_run(&inputs[lanes], self.counters[first], values, prefetches);
                continue;
            }
            let counters = S::u32s::from_slice(simd, &self.counters[lanes.clone()]);
            let last_flags = S::u32s::from_slice(simd, &self.flags[lanes.clone()]);
            let mut left = S::u32s::from_slice(simd, &self.lens[lanes.clone()]);
            let mut flags = (last_flags & PARENT).simd_eq(0).select(zero + CHUNK_START, zero);
            let (inputs, longest) = (&inputs[lanes], self.lens[first..][..used].iter().fold(1, |a, &b| a.max(b)));
            let (mut value, mut is_open) = ([zero; 8], zero.simd_eq(0));
            for word in 0..8 {
                value[word] += IV[word];
            }
            for block in 0..(longest as usize).min(CHUNK_BYTES).div_ceil(BLOCK_BYTES) {
                prefetches.start_some();
                let (len, goes_on) = (left.min(BLOCK_BYTES as u32), left.simd_gt(BLOCK_BYTES as u32));
                let tail = [counters, zero, len, goes_on.select(flags, flags | last_flags)];
                let next = compress(simd, &value, message(simd, inputs, block), tail);
                for word in 0..8 {
                    value[word] = is_open.select(next[word], value[word]);
                }
                (left, flags, is_open) = (left - len, zero, goes_on);
            }
            let mut words = [[0; LANES]; 8];
            for word in 0..8 {
                value[word].store_slice(&mut words[word][..width]);
            }
            for lane in 0..used {
                let mut bytes = [[0; 4]; 8];
                for word in 0..8 {
                    bytes[word] = words[word][lane].to_le_bytes();
                }
                values.push(bytes.as_flattened().try_into().expect("it has eight words"));
            }
        }
    }
}

/// The nth block of each input, as a vector for each of its words.
#[inline(always)]
fn message<S: Simd>(simd: S, inputs: &[&[u8; CHUNK_BYTES]], block: usize) -> [S::u32s; 16] {
    let width = S::u32s::LEN;
    let mut words = [S::u32s::splat(simd, 0); 16];
    for word in 0..16 {
        let at = block * BLOCK_BYTES + word / width * S::u8s::LEN;
        words[word] = S::u8s::from_slice(simd, &inputs[word % width][at..][..S::u8s::LEN]).bitcast();
    }
    // Perfect shuffles transpose each square.
    for _ in 0..width.ilog2() {
        let rows = words;
        for pair in 0..8 {
            let row = 2 * pair / width * width + pair % (width / 2);
            (words[2 * pair], words[2 * pair + 1]) = rows[row].interleave(rows[row + width / 2]);
        }
    }
    words
}

/// `tail` is the counter's two halves, the block's length and its flags.
#[inline(always)]
fn compress<S: Simd>(simd: S, value: &[S::u32s; 8], mut m: [S::u32s; 16], tail: [S::u32s; 4]) -> [S::u32s; 8] {
    let mut state = [tail[0]; 16];
    for word in 0..4 {
        (state[word], state[4 + word]) = (value[word], value[4 + word]);
        (state[8 + word], state[12 + word]) = (S::u32s::splat(simd, IV[word]), tail[word]);
    }
    // Written out, so that the permutations are only a matter of naming registers.
    round::<S>(&mut state, &mut m);
    round::<S>(&mut state, &mut m);
    round::<S>(&mut state, &mut m);
    round::<S>(&mut state, &mut m);
    round::<S>(&mut state, &mut m);
    round::<S>(&mut state, &mut m);
    round::<S>(&mut state, &mut m);
    let mut next = *value;
    for word in 0..8 {
        next[word] = state[word] ^ state[word + 8];
    }
    next
}

#[inline(always)]
fn round<S: Simd>(state: &mut [S::u32s; 16], m: &mut [S::u32s; 16]) {
    mix::<S, 0, 16, 12>(state, [m[0], m[2], m[4], m[6]]);
    mix::<S, 0, 8, 7>(state, [m[1], m[3], m[5], m[7]]);
    mix::<S, 1, 16, 12>(state, [m[8], m[10], m[12], m[14]]);
    mix::<S, 1, 8, 7>(state, [m[9], m[11], m[13], m[15]]);
    *m = [m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14], m[15], m[8]];
}

/// Half of the function G, on the four columns, or with a `SLANT` of 1 on the diagonals.
#[inline(always)]
fn mix<S: Simd, const SLANT: usize, const FIRST: u32, const SECOND: u32>(v: &mut [S::u32s; 16], words: [S::u32s; 4]) {
    for a in 0..4 {
        let (b, c, d) = (4 + (a + SLANT) % 4, 8 + (a + 2 * SLANT) % 4, 12 + (a + 3 * SLANT) % 4);
        v[a] = v[a] + words[a] + v[b];
        v[d] ^= v[a];
        v[d] = v[d] >> FIRST | v[d] << (32 - FIRST);
        v[c] += v[d];
        v[b] ^= v[c];
        v[b] = v[b] >> SECOND | v[b] << (32 - SECOND);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_of_vector_gives_the_librarys_values() {
        use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
        let bytes: Vec<u8> =
            (0..2 * CHUNK_BYTES as u32).map(|nth| (nth.wrapping_mul(0x9e37_79b9) >> 24) as u8).collect();
        // A root chunk of every length, a later chunk of every length, and parents, side by side in the lanes.
        let mut nodes = Vec::new();
        for len in 0..=CHUNK_BYTES {
            let (input, counter) = (&bytes[len..][..len], u32::MAX >> (len % 32));
            nodes.push((input, 0, CHUNK_END | ROOT, *blake3::hash(input).as_bytes()));
            if len > 0 {
                let mut later = blake3::Hasher::new();
                later.set_input_offset(u64::from(counter) * CHUNK_BYTES as u64).update(input);
                nodes.push((input, counter, CHUNK_END, later.finalize_non_root()));
            }
            if len % 50 == 0 {
                let pair = &bytes[len..][..BLOCK_BYTES];
                let [left, right] = pair.as_chunks().0 else { unreachable!() };
                nodes.push((pair, 0, PARENT, merge_subtrees_non_root(left, right, Mode::Hash)));
                nodes.push((pair, 0, PARENT | ROOT, *merge_subtrees_root(left, right, Mode::Hash).as_bytes()));
            }
        }
        for level in crate::testing::simd_levels() {
            let (mut lanes, mut rest, mut values) = (Lanes::default(), &nodes[..], Vec::new());
            for count in (1..=LANES).cycle() {
                let Some(some) = rest.split_off(..count.min(rest.len())).filter(|some| !some.is_empty()) else { break };
                for (lane, &(input, counter, flags, _)) in some.iter().enumerate() {
                    lanes.inputs[lane] = crate::word::padded(input);
                    (lanes.lens[lane], lanes.counters[lane], lanes.flags[lane]) = (input.len() as u32, counter, flags);
                }
                dispatch!(level, simd => lanes.hash(simd, &lanes.inputs.each_ref(), some.len(), &mut values, &mut Prefetches::default()));
            }
            assert!(values.iter().eq(nodes.iter().map(|node| &node.3)), "{level:?}");
        }
    }
}

//! The inner values of a chunk's BLAKE3 tree, by which a small part of it is checked without the rest.
//!
//! The library's stable interface hashes one subtree at a time, which for 4 KiB fills a quarter of the widest vectors.
//! So this calls its kernel. The tests compare the result with `blake3::hash`.

use blake3::platform::Platform;
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN};

/// The part of a file that has a hash of its own in the file's hash.
pub const CHUNK_BYTES: usize = 64 << 10;

/// The least that is read and checked. See journal/small-reads.md.
pub const LEAF_BYTES: usize = 4 << 10;

/// The values of one chunk's leaves, end to end.
pub(crate) type Leaves = [u8; CHUNK_BYTES / LEAF_BYTES * OUT_LEN];

/// The most inputs in one call of the kernel: a chunk's worth.
const BATCH: usize = CHUNK_BYTES / CHUNK_LEN;

/// BLAKE3's key for plain hashing, and the flags of its nodes.
const KEY: [u32; 8] = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const FIRST_BLOCK: u8 = 1;
const LAST_BLOCK: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

/// Sets the values of the whole leaves in `bytes`, which begin at `offset` in their chunk.
pub(crate) fn hash_leaves(offset: usize, bytes: &[u8], leaves: &mut Leaves) {
    let mut levels = [[0; BATCH * OUT_LEN]; 2];
    let [mut below, mut above] = levels.each_mut();
    let (inputs, count) = split::<CHUNK_LEN>(bytes);
    let first = (offset / CHUNK_LEN) as u64;
    Platform::detect().hash_many(
        &inputs[..count],
        &KEY,
        first,
        IncrementCounter::Yes,
        0,
        FIRST_BLOCK,
        LAST_BLOCK,
        below,
    );
    let mut len = count * OUT_LEN;
    for _ in 0..(LEAF_BYTES / CHUNK_LEN).ilog2() {
        join_pairs(&below[..len], PARENT, above);
        (below, above, len) = (above, below, len / 2);
    }
    leaves[offset / LEAF_BYTES * OUT_LEN..][..len].copy_from_slice(&below[..len]);
}

/// The hashes of some chunks, end to end, from their [`Leaves`].
pub(crate) fn roots(leaves: &[u8]) -> Vec<u8> {
    let (mut below, mut above) = (leaves.to_vec(), vec![0; leaves.len() / 2]);
    for levels_left in (0..(CHUNK_BYTES / LEAF_BYTES).ilog2()).rev() {
        above.truncate(below.len() / 2);
        join_pairs(&below, if levels_left == 0 { PARENT | ROOT } else { PARENT }, &mut above);
        (below, above) = (above, below);
    }
    below
}

fn join_pairs(values: &[u8], flags: u8, parents: &mut [u8]) {
    for (values, parents) in values.chunks(BATCH * BLOCK_LEN).zip(parents.chunks_mut(BATCH * OUT_LEN)) {
        let (pairs, count) = split::<BLOCK_LEN>(values);
        Platform::detect().hash_many(&pairs[..count], &KEY, 0, IncrementCounter::No, flags, 0, 0, parents);
    }
}

/// The inputs in `bytes` as the kernel takes them, and their number.
fn split<const N: usize>(bytes: &[u8]) -> ([&[u8; N]; BATCH], usize) {
    let (inputs, _) = bytes.as_chunks();
    (std::array::from_fn(|nth| &inputs[nth.min(inputs.len() - 1)]), inputs.len())
}

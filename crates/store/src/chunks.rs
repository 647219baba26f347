//! A file's hash: BLAKE3 over the list of the BLAKE3 hashes of its chunks, so that any part can be checked alone.

use corvid::B256;

/// The unit of checking. A smaller one would make short reads cheaper, and the lists longer.
pub const CHUNK_BYTES: usize = 64 << 10;

/// The value of [`ledger::File::hash`] for these bytes.
pub fn file_hash(bytes: &[u8]) -> B256 {
    let list: Vec<u8> = bytes.chunks(CHUNK_BYTES).flat_map(|chunk| *blake3::hash(chunk).as_bytes()).collect();
    B256::new(blake3::hash(&list).into())
}

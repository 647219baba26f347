use crate::{B256, Height, Millis};
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Everything that a block's hash covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub chain_id: u64,
    pub height: Height,
    /// All zeros for block 0.
    pub parent: B256,
    /// Rises strictly with height.
    pub time: Millis,
    pub tx_count: u32,
    pub event_count: u32,
    /// Commits to each transaction's event count, which names a missing event.
    pub counts_hash: B256,
    /// Commits to the body, which catches one event dropped and another repeated.
    pub content_hash: B256,
    /// Commits to a short fingerprint of each event, which names an altered one.
    pub fingerprints_hash: B256,
}

impl Header {
    pub const BYTES: usize = 160;

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let mut out = &mut bytes[..];
        out.put_u64_le(self.chain_id);
        out.put_u64_le(self.height);
        out.put_slice(self.parent.as_slice());
        out.put_u64_le(self.time);
        out.put_u32_le(self.tx_count);
        out.put_u32_le(self.event_count);
        out.put_slice(self.counts_hash.as_slice());
        out.put_slice(self.content_hash.as_slice());
        out.put_slice(self.fingerprints_hash.as_slice());
        bytes
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        fn hash(input: &mut &[u8]) -> B256 {
            let mut hash = B256::ZERO;
            input.copy_to_slice(hash.as_mut_slice());
            hash
        }
        let input = &mut &bytes[..];
        Self {
            chain_id: input.get_u64_le(),
            height: input.get_u64_le(),
            parent: hash(input),
            time: input.get_u64_le(),
            tx_count: input.get_u32_le(),
            event_count: input.get_u32_le(),
            counts_hash: hash(input),
            content_hash: hash(input),
            fingerprints_hash: hash(input),
        }
    }

    pub fn hash(&self) -> B256 {
        B256::new(Sha256::digest(self.to_bytes()).into())
    }

    /// The `counts_hash` of a list of per-transaction event counts, zeros included.
    pub fn hash_counts(counts: &[u32]) -> B256 {
        Self::hash_content(&counts.iter().flat_map(|count| count.to_le_bytes()).collect::<Vec<_>>())
    }

    /// The `content_hash` of an encoded body.
    pub fn hash_content(body: &[u8]) -> B256 {
        B256::new(blake3::hash(body).into())
    }

    /// The `fingerprints_hash` of a block's event fingerprints, in chain order.
    pub fn hash_fingerprints(fingerprints: &[u64]) -> B256 {
        Self::hash_content(&fingerprints.iter().flat_map(|print| print.to_le_bytes()).collect::<Vec<_>>())
    }
}

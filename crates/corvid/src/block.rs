use crate::{B256, Header, body};
use bytes::Bytes;

/// A block as a source served it. Nothing about it is known to be true.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub header: Header,
    /// Each transaction's event count, zeros included.
    pub counts: Vec<u32>,
    /// See [`body`].
    pub body: Bytes,
}

/// How a block differs from its header's commitments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("the per-transaction counts do not match the header")]
    Counts,
    #[error("the events do not match the header's content hash")]
    Content,
}

impl Block {
    /// Whether `counts` is the list that the header commits to.
    pub fn counts_match(&self) -> bool {
        self.counts.len() == self.header.tx_count as usize
            && self.counts.iter().map(|&count| u64::from(count)).sum::<u64>() == u64::from(self.header.event_count)
            && Header::hash_counts(&self.counts) == self.header.counts_hash
    }

    /// Checks the counts and the body against the header, and hands the block back if they differ.
    ///
    /// Whether the header is the chain's is for its links and a checkpoint to show.
    pub fn verify(self) -> Result<VerifiedBlock, (BlockError, Box<Block>)> {
        if !self.counts_match() {
            Err((BlockError::Counts, Box::new(self)))
        } else if Header::hash_content(&self.body) != self.header.content_hash {
            Err((BlockError::Content, Box::new(self)))
        } else {
            Ok(VerifiedBlock { hash: self.header.hash(), block: self })
        }
    }

    pub fn events(&self) -> body::Events<'_> {
        body::events(&self.body)
    }
}

/// A block whose counts and body are those that its header commits to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBlock {
    block: Block,
    hash: B256,
}

impl VerifiedBlock {
    pub fn hash(&self) -> B256 {
        self.hash
    }

    pub fn into_block(self) -> Block {
        self.block
    }
}

impl std::ops::Deref for VerifiedBlock {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.block
    }
}

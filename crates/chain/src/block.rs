use crate::{Header, Native};
use bytes::Bytes;
use corvid::{B256, body};
use ethereum::{Receipt, encode_receipts};

/// A block as a source served it. Its events are not known to be true.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub header: Header,
    /// Each transaction's event count, zeros included.
    pub counts: Vec<u32>,
    /// See [`body`].
    pub body: Bytes,
    /// One for each of Ethereum's transactions. Corvid has none.
    pub receipts: Vec<Receipt>,
}

/// How a block differs from its header's commitments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error(transparent)]
    Corvid(#[from] corvid::BlockError),
    #[error("the receipts do not match the header's receipts root")]
    Receipts,
}

impl Block {
    pub fn event_count(&self) -> u64 {
        self.counts.iter().map(|&count| u64::from(count)).sum()
    }

    pub fn events(&self) -> body::Events<'_> {
        body::events(&self.body)
    }

    /// Checks its events against the header, and hands the block back if they differ.
    ///
    /// Whether the header is the chain's is for its links and a checkpoint to show.
    pub fn verify(self) -> Result<VerifiedBlock, (BlockError, Box<Block>)> {
        match &self.header.native {
            Native::Corvid(header) => {
                match (corvid::Block { header: **header, counts: self.counts, body: self.body }).verify() {
                    Ok(block) => Ok(block.into()),
                    Err((error, block)) => Err((error.into(), Box::new((*block).into()))),
                }
            }
            Native::Ethereum(header) => match encode_receipts(&self.receipts, &self.counts, &self.body) {
                Some(list) if list.root() == header.receipts_root => {
                    Ok(VerifiedBlock { hash: header.hash, block: self })
                }
                _ => Err((BlockError::Receipts, Box::new(self))),
            },
        }
    }
}

/// A block whose events are those that its header commits to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBlock {
    block: Block,
    hash: B256,
}

impl VerifiedBlock {
    pub fn hash(&self) -> B256 {
        self.hash
    }
}

impl std::ops::Deref for VerifiedBlock {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.block
    }
}

impl From<corvid::Block> for Block {
    fn from(corvid::Block { header, counts, body }: corvid::Block) -> Self {
        Self { header: header.into(), counts, body, receipts: Vec::new() }
    }
}

impl From<corvid::VerifiedBlock> for VerifiedBlock {
    fn from(block: corvid::VerifiedBlock) -> Self {
        Self { hash: block.hash(), block: block.into() }
    }
}

impl From<corvid::VerifiedBlock> for Block {
    fn from(block: corvid::VerifiedBlock) -> Self {
        block.into_block().into()
    }
}

impl From<VerifiedBlock> for Block {
    fn from(verified: VerifiedBlock) -> Self {
        verified.block
    }
}

impl<T: Clone + Into<Block>> From<&T> for Block {
    fn from(block: &T) -> Self {
        block.clone().into()
    }
}

impl PartialEq<corvid::VerifiedBlock> for VerifiedBlock {
    fn eq(&self, other: &corvid::VerifiedBlock) -> bool {
        self.block == other.into()
    }
}

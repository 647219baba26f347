//! What an endpoint of either chain replies to a [`wire::Request`].

use crate::{Block, Header};
use corvid::{B256, Checkpoint, Height, wire};

/// One item of a reply. [`wire::Frame`] describes those that Corvid has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    ChainId(u64),
    Block(Block),
    /// A block with an empty body, and its events. Only a request for packed blocks is answered so.
    Packed(Block, Box<wire::PackedEvents>),
    Header(Header),
    /// In place of a block or a header.
    Unreadable(Unreadable),
    Checkpoint(Checkpoint),
    Fingerprints(Vec<u64>),
    Density(Vec<u64>),
    Tip(Tip),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    pub chain_id: u64,
    /// Changes when the endpoint's newest block or the checkpoint does.
    pub mark: u64,
    /// The newest. A young chain has none.
    pub checkpoint: Option<Checkpoint>,
}

/// Something that an endpoint called a block, and of which none can be made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unreadable {
    pub height: Height,
    /// What the endpoint says that its hash is.
    pub hash: B256,
    /// Known if its header does have that hash.
    pub parent: Option<B256>,
    pub flaw: Flaw,
}

/// The first is the most telling, if endpoints differ.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Flaw {
    #[error("its transaction {tx_index} has the type {kind:#04x}, which this version does not know")]
    UnknownType { tx_index: u32, kind: u64 },
    /// Their names are the endpoint's own words, which may repeat its key.
    #[error("its header does not give its hash, and has fields that this version does not know")]
    UnknownFields,
    #[error("its header does not give its hash")]
    Hash,
    #[error("its transactions do not match the header's transactions root")]
    Transactions,
    #[error("it was not served with one well-formed receipt for each transaction")]
    Receipts,
    #[error("its receipts do not match its header, and lack the `root` that those from before Byzantium need")]
    NoStateRoots,
}

impl Flaw {
    /// Whether an honest endpoint of a later fork, or of another chain, would have it.
    pub fn is_unknown_format(&self) -> bool {
        matches!(self, Self::UnknownType { .. } | Self::UnknownFields)
    }
}

impl Frame {
    /// The chain that it names. Ethereum's headers name none.
    pub fn chain_id(&self) -> Option<u64> {
        match self {
            Self::ChainId(id) | Self::Tip(Tip { chain_id: id, .. }) => Some(*id),
            Self::Block(Block { header, .. }) | Self::Packed(Block { header, .. }, _) | Self::Header(header) => {
                header.corvid().map(|it| it.chain_id)
            }
            _ => None,
        }
    }
}

impl From<wire::Frame> for Frame {
    fn from(frame: wire::Frame) -> Self {
        match frame {
            wire::Frame::ChainId(id) => Self::ChainId(id),
            wire::Frame::Block(block) => Self::Block(block.into()),
            wire::Frame::Header(header) => Self::Header(header.into()),
            wire::Frame::Checkpoint(checkpoint) => Self::Checkpoint(checkpoint),
            wire::Frame::Fingerprints(prints) => Self::Fingerprints(prints),
            wire::Frame::Density(events) => Self::Density(events),
            wire::Frame::Tip(tip) => {
                Self::Tip(Tip { chain_id: tip.head.chain_id, mark: tip.mark(), checkpoint: Some(tip.checkpoint) })
            }
        }
    }
}

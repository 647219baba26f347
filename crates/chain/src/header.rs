use corvid::{B256, Height, Millis};
use std::sync::Arc;

/// A header as its chain made it. It stands apart, as a block is moved dozens of times on its way to being sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Native {
    Corvid(Arc<corvid::Header>),
    Ethereum(Arc<ethereum::Header>),
}

/// A header, with the fields that every chain has read from it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Header {
    pub height: Height,
    /// All zeros for block 0.
    pub parent: B256,
    pub time: Millis,
    pub native: Native,
}

impl Header {
    pub fn hash(&self) -> B256 {
        match &self.native {
            Native::Corvid(header) => header.hash(),
            Native::Ethereum(header) => header.hash,
        }
    }

    /// Lends the bytes that its hash covers.
    pub fn with_bytes<T>(&self, take: impl FnOnce(&[u8]) -> T) -> T {
        match &self.native {
            Native::Corvid(header) => take(&header.to_bytes()),
            Native::Ethereum(header) => take(&header.rlp),
        }
    }

    /// Its commitment to the block's events: Corvid's content hash, or Ethereum's receipts root.
    pub fn commitment(&self) -> &B256 {
        match &self.native {
            Native::Corvid(header) => &header.content_hash,
            Native::Ethereum(header) => &header.receipts_root,
        }
    }

    /// Whether its time may follow its parent's. Some chains in Ethereum's format make several blocks in a second.
    pub fn may_follow(&self, parent_time: Millis) -> bool {
        match self.native {
            Native::Corvid(_) => parent_time < self.time,
            Native::Ethereum(_) => parent_time <= self.time,
        }
    }

    pub fn corvid(&self) -> Option<&corvid::Header> {
        if let Native::Corvid(header) = &self.native { Some(header) } else { None }
    }

    pub fn ethereum(&self) -> Option<&ethereum::Header> {
        if let Native::Ethereum(header) = &self.native { Some(header) } else { None }
    }
}

impl From<corvid::Header> for Header {
    fn from(header: corvid::Header) -> Self {
        Self { height: header.height, parent: header.parent, time: header.time, native: Native::Corvid(header.into()) }
    }
}

impl From<ethereum::Header> for Header {
    fn from(header: ethereum::Header) -> Self {
        let (height, parent, time) = (header.number, header.parent, header.time);
        Self { height, parent, time, native: Native::Ethereum(header.into()) }
    }
}

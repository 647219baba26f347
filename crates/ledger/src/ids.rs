//! The names and counters that the ledger hands out.

use serde::{Deserialize, Deserializer, Serialize, de::Visitor};
use std::{cell::RefCell, collections::BTreeSet, fmt, sync::Arc};

/// The most names of nodes that one thread remembers.
const MAX_SHARED_NAMES: usize = 4096;

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

counter!(
    /// The fencing token of one grant of a lease. Never reused.
    Epoch
);
counter!(
    /// One run of a node's process.
    Incarnation
);
counter!(
    /// How many requests a state has applied. Equal revisions are equal states, on any node.
    Revision
);
counter!(
    /// A set of ABIs. Version 0 has only the built-in ones, and each added ABI makes the next.
    DecoderVersion
);
counter!(
    /// A state of the fund registry. Version 0 is empty, and each import makes the next.
    FundsVersion
);
counter!(
    /// A state of the token list. Version 0 is empty, and each import makes the next.
    TokensVersion
);
counter!(
    /// How often part of an index has been discarded. What was worked out from an earlier generation may be wrong.
    IndexGeneration
);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct NodeName(Arc<str>);

/// The catalogue names a node once for each copy, so equal names that are read share their text.
impl<'de> Deserialize<'de> for NodeName {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_str(SharedName)
    }
}

struct SharedName;

impl Visitor<'_> for SharedName {
    type Value = NodeName;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a node's name")
    }

    fn visit_str<E>(self, name: &str) -> Result<NodeName, E> {
        thread_local!(static NAMES: RefCell<BTreeSet<Arc<str>>> = const { RefCell::new(BTreeSet::new()) });
        Ok(NodeName(NAMES.with_borrow_mut(|names| {
            names.get(name).cloned().unwrap_or_else(|| {
                let name = Arc::<str>::from(name);
                if names.len() < MAX_SHARED_NAMES {
                    names.insert(name.clone());
                }
                name
            })
        })))
    }
}

impl NodeName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for NodeName {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a store calls one copy of a file. No two writes share a name, so deleting one never touches another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyName {
    pub epoch: Epoch,
    pub seq: u64,
}

/// A file is known for good by the name that it was first written under. Repairs add copies under other names.
pub type FileId = CopyName;

impl fmt::Display for CopyName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.epoch, self.seq)
    }
}

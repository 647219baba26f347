//! Names for the content of a registry's version, which stay true if its number is ever reused.

use corvid::B256;
use serde::Serialize;
use sha2::{Digest, Sha256};

/// Answers and certificates carry these, so what is passed here never changes its encoding.
pub(crate) fn digest(content: &impl Serialize) -> B256 {
    B256::new(Sha256::digest(postcard::to_stdvec(content).expect("the ledger's types always encode")).into())
}

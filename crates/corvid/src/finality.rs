//! Which chain a cluster indexes, and so whose word a checkpoint is.

use crate::{B512, Chain, Millis};
use ed25519_dalek::{Signer, SigningKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChainKind {
    /// The chain signs its own checkpoints.
    #[default]
    Corvid,
    /// Nothing signs an execution header, so the chain key is that of a finality signer with this rule.
    Ethereum(FinalityRule),
}

impl ChainKind {
    pub fn is_corvid(&self) -> bool {
        *self == Self::Corvid
    }

    /// The last moment that no block after one of this `time` can have. Blocks in Ethereum's format may share a time.
    pub fn closed_through(self, time: Millis) -> Millis {
        time.saturating_sub((!self.is_corvid()).into())
    }
}

/// A finality signer's signed word that its key signs a block only once `quorum` endpoints have called it finalized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinalityRule {
    pub quorum: u8,
    pub signature: B512,
}

impl FinalityRule {
    pub fn sign(key: &SigningKey, chain_id: u64, quorum: u8) -> Self {
        Self { quorum, signature: key.sign(&message(chain_id, quorum)).to_bytes().into() }
    }

    pub fn is_signed_by(&self, chain: &Chain) -> bool {
        chain.has_signed(&message(chain.id, self.quorum), self.signature)
    }
}

fn message(chain_id: u64, quorum: u8) -> Vec<u8> {
    [b"ledgerproof-finality-rule-v1", &chain_id.to_le_bytes()[..], &[quorum]].concat()
}

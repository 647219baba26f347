use crate::{B256, B512, Height};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

/// Blocks between checkpoints, which stand at heights 63, 127 and so on.
pub const CHECKPOINT_INTERVAL: u64 = 64;

/// Whether a span with this exclusive `end` has a checkpoint as its last block.
pub const fn ends_on_checkpoint(end: Height) -> bool {
    end.is_multiple_of(CHECKPOINT_INTERVAL)
}

/// The chain that a cluster indexes. It comes from configuration, never from the source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chain {
    pub id: u64,
    /// The Ed25519 public key that signs checkpoints.
    pub key: B256,
}

impl Chain {
    pub(crate) fn has_signed(&self, message: &[u8], signature: B512) -> bool {
        let key = VerifyingKey::from_bytes(&self.key.0);
        key.and_then(|key| key.verify_strict(message, &Signature::from_bytes(&signature.0))).is_ok()
    }
}

/// The chain's signed word that no fork will replace a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub height: Height,
    pub hash: B256,
    pub signature: B512,
}

impl Checkpoint {
    pub fn sign(key: &SigningKey, chain_id: u64, height: Height, hash: B256) -> Self {
        let signature = key.sign(&message(chain_id, height, hash));
        Self { height, hash, signature: signature.to_bytes().into() }
    }

    /// Whether this stands at a checkpoint height and bears `chain`'s signature.
    pub fn is_signed_by(&self, chain: &Chain) -> bool {
        let message = message(chain.id, self.height, self.hash);
        self.height.checked_add(1).is_some_and(ends_on_checkpoint) && chain.has_signed(&message, self.signature)
    }

    /// The exclusive end of the blocks that this settles.
    pub const fn end(&self) -> Height {
        self.height + 1
    }
}

fn message(chain_id: u64, height: Height, hash: B256) -> Vec<u8> {
    [b"corvid-checkpoint-v1", &chain_id.to_le_bytes()[..], &height.to_le_bytes(), hash.as_slice()].concat()
}

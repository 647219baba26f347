//! The finality signer, which makes Ethereum's checkpoints: it signs every 64th block once its endpoints call that final.
//!
//! It saves nothing but its key, and asks its endpoints again for each checkpoint. So if a signed block changes, it signs
//! the new one too, and the two signatures prove the dispute to the cluster and to anyone who holds a certificate.

mod lineage;
mod link;
mod remote;
mod server;
mod witness;

pub use remote::{SignerError, Signers};
pub use witness::{NoVote, Witness};

use crate::{Client, Url};
use corvid::{B256, Chain, Checkpoint, FinalityRule, Height};
use ed25519_dalek::SigningKey;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::timeout;

/// How long an endpoint may take over one vote. The links that it has given by then are remembered for the next.
const LONGEST_VOTE: Duration = Duration::from_secs(120);

/// What a signer's key file holds. Certificates state the quorum, so it is fixed for the life of the key.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Key {
    pub chain_id: u64,
    pub quorum: u8,
    pub secret: B256,
}

impl Key {
    fn signing(&self) -> SigningKey {
        SigningKey::from_bytes(&self.secret.0)
    }

    fn sign(&self, height: Height, hash: B256) -> Checkpoint {
        Checkpoint::sign(&self.signing(), self.chain_id, height, hash)
    }

    pub fn chain(&self) -> Chain {
        Chain { id: self.chain_id, key: self.signing().verifying_key().to_bytes().into() }
    }

    pub fn rule(&self) -> FinalityRule {
        FinalityRule::sign(&self.signing(), self.chain_id, self.quorum)
    }
}

/// Why nothing can be signed, for the operator to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct NoQuorum(String);

/// The highest checkpoint that a quorum has finalized.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newest {
    #[serde(flatten)]
    pub checkpoint: Checkpoint,
    /// Why a higher one that is due cannot be signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub no_quorum_above: Option<NoQuorum>,
}

/// Endpoints, and how many of them must agree: always more than half.
pub struct Quorum {
    endpoints: Vec<Witness>,
    needed: usize,
}

impl Quorum {
    pub fn new(urls: &[Url], least: u8) -> Result<Self, NoQuorum> {
        let (given, needed) = (urls.len(), usize::from(least).max(urls.len() / 2 + 1));
        if BTreeSet::from_iter(urls).len() < given {
            Err(NoQuorum("an endpoint is given twice, and would count twice".into()))
        } else if given < needed {
            Err(NoQuorum(format!("a quorum of {needed} needs as many endpoints, and has {given}")))
        } else {
            Ok(Self { endpoints: urls.iter().cloned().map(Client::new).map(Witness::new).collect(), needed })
        }
    }

    /// A new key for the chain that the endpoints serve.
    pub async fn new_key(&self, secret: B256) -> Result<Key, NoQuorum> {
        let chain_id = self.agree(|endpoint| async { Ok(endpoint.client.chain_id().await?) }).await?;
        Ok(Key { chain_id, quorum: self.needed.try_into().unwrap_or(u8::MAX), secret })
    }

    /// The first answer that enough endpoints give. It does not wait for the rest.
    async fn agree<'a, T, F>(&'a self, ask: impl Fn(&'a Witness) -> F) -> Result<T, NoQuorum>
    where
        T: Copy + PartialEq + std::fmt::Display,
        F: Future<Output = Result<T, NoVote>>,
    {
        let mut replies = FuturesUnordered::new();
        for endpoint in &self.endpoints {
            let asking = timeout(LONGEST_VOTE, ask(endpoint));
            replies.push(async move { (endpoint.client.name(), asking.await.unwrap_or(Err(NoVote::Slow))) });
        }
        let (mut answers, mut account) = (Vec::new(), Vec::new());
        while let Some((name, reply)) = replies.next().await {
            account.push(
                reply.as_ref().map_or_else(|problem| format!("{name} {problem}"), |it| format!("{name} gives {it}")),
            );
            let Ok(answer) = reply else { continue };
            answers.push(answer);
            if answers.iter().filter(|&&other| other == answer).count() >= self.needed {
                return Ok(answer);
            }
        }
        Err(self.missed(account))
    }

    fn missed(&self, mut account: Vec<String>) -> NoQuorum {
        account.sort();
        NoQuorum(format!("{} of the endpoints must agree, but {}", self.needed, account.join(", and ")))
    }
}

pub struct Signer {
    key: Key,
    quorum: Quorum,
}

impl Signer {
    pub fn new(key: Key, urls: &[Url]) -> Result<Self, NoQuorum> {
        Ok(Self { quorum: Quorum::new(urls, key.quorum)?, key })
    }

    /// Signs the block at `height`, which must be a checkpoint's, if enough endpoints have the same one finalized.
    async fn sign(&self, height: Height) -> Result<Checkpoint, NoQuorum> {
        let hash = self.quorum.agree(|endpoint| endpoint.vote(Some(self.key.chain_id), height)).await?;
        Ok(self.key.sign(height, hash))
    }
}

//! The one file format, which holds a certificate, an event's proof or a link between two sizes of the log.

use crate::canonical::Members;
use crate::rejection::Rejection;
use crate::{Keys, MAX_FILE_BYTES, Report, canonical};
use alloy_primitives::{Bytes, FixedBytes};
use corvid::{Address, B256, B512, Chain, Checkpoint, Header, Height, Millis, body};
use ed25519_dalek::{Signer, SigningKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Format {
    #[serde(rename = "ledgerproof-evidence-v1")]
    V1,
}

/// What a file says, whether or not it is true.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Document {
    format: Format,
    /// In decimal. It may be too large for a JSON number.
    pub chain_id: String,
    pub chain_key: B256,
    pub cluster_key: B256,
    pub log: Head,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since: Option<Since>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub report: Option<Report>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub event: Option<Event>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bound: Option<Bound>,
    /// The cluster's, over everything else.
    pub signature: B512,
}

/// The first `size` blocks of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Head {
    pub size: u64,
    pub root: B256,
}

/// An earlier head, and the proof that the file's log extends it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Since {
    pub size: u64,
    pub root: B256,
    pub proof: Vec<B256>,
}

impl Since {
    pub fn head(&self) -> Head {
        Head { size: self.size, root: self.root }
    }
}

/// A block, tied both to the chain's signature and to the log's root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bound {
    pub block: Height,
    pub block_hash: B256,
    pub time_ms: Millis,
    #[serde(with = "StrictCheckpoint")]
    pub checkpoint: Checkpoint,
    /// From the block through the checkpoint's.
    pub headers: Vec<FixedBytes<{ Header::BYTES }>>,
    pub inclusion: Vec<B256>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Checkpoint", deny_unknown_fields)]
struct StrictCheckpoint {
    height: Height,
    hash: B256,
    signature: B512,
}

impl Bound {
    /// The bound at the first of `headers`, of which there must be one.
    pub fn new(headers: &[Header], checkpoint: Checkpoint, inclusion: Vec<B256>) -> Self {
        let (first, headers) = (headers[0], headers.iter().map(|header| header.to_bytes().into()).collect());
        Self { block: first.height, block_hash: first.hash(), time_ms: first.time, checkpoint, headers, inclusion }
    }
}

/// One event of the bound's block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub tx_index: u32,
    pub event_index: u32,
    pub tx_hash: B256,
    pub contract: Address,
    pub topics: Vec<B256>,
    pub data: Bytes,
    /// All of it, because the chain commits to a body with one flat hash.
    pub block_body: Bytes,
}

impl Event {
    /// The event at a position in a block's body, if there is one.
    pub fn find(block_body: Bytes, tx_index: u32, event_index: u32) -> Option<Self> {
        let mut events = body::events(&block_body).map_while(Result::ok);
        let event = events.find(|event| (event.tx_index, event.event_index) == (tx_index, event_index))?;
        let (tx_hash, contract) = (event.tx_hash.into(), event.contract.into());
        let (topics, data) = (event.topics.iter().map(B256::from).collect(), Bytes::copy_from_slice(event.data));
        Some(Self { tx_index, event_index, tx_hash, contract, topics, data, block_body })
    }
}

/// What a file is for.
#[derive(Clone, Copy)]
pub enum Claim<'a> {
    Certificate(&'a Bound, &'a Report),
    Event(&'a Bound, &'a Event),
    Link(&'a Since),
}

impl Document {
    /// Reads a file and checks its form only.
    pub fn parse(file: &[u8]) -> Result<Self, Rejection> {
        canonical::parse(file).map(|(document, _)| document)
    }

    /// The keys that the file names. Passing [`verify`](crate::verify()) with these shows nothing about who made it.
    pub fn own_keys(&self) -> Keys {
        Keys { chain: self.chain_key, cluster: vec![self.cluster_key] }
    }

    fn signed(self, key: &SigningKey) -> Result<Self, Rejection> {
        let signature = key.sign(&message(digest(canonical::of(&self)?)));
        Ok(Self { signature: signature.to_bytes().into(), ..self })
    }

    fn write(&self) -> Result<Vec<u8>, IssueError> {
        let mut file = serde_json::to_vec_pretty(self).expect("every key is a string");
        file.push(b'\n');
        if file.len() <= MAX_FILE_BYTES { Ok(file) } else { Err(IssueError::TooLarge) }
    }

    pub fn claim(&self) -> Result<Claim<'_>, Rejection> {
        match (&self.bound, &self.report, &self.event, &self.since) {
            (Some(bound), Some(report), None, _) => Ok(Claim::Certificate(bound, report)),
            (Some(bound), None, Some(event), _) => Ok(Claim::Event(bound, event)),
            (None, None, None, Some(since)) => Ok(Claim::Link(since)),
            _ => Err(Rejection("the file is neither a certificate, an event's proof nor a link".into())),
        }
    }
}

/// The hash of a file's JSON without its signature.
pub(crate) fn digest(document: Members) -> B256 {
    document.without("signature").hash()
}

/// What the cluster signs.
pub(crate) fn message(digest: B256) -> Vec<u8> {
    [b"ledgerproof-evidence-v1", digest.as_slice()].concat()
}

/// A file to be.
#[derive(Clone, Debug)]
pub struct Draft {
    pub chain: Chain,
    pub log: Head,
    pub since: Option<Since>,
    pub bound: Option<Bound>,
    pub report: Option<Report>,
    pub event: Option<Event>,
}

#[derive(Debug, thiserror::Error)]
pub enum IssueError {
    #[error("the file would be larger than {} MiB: certify fewer funds at a time", MAX_FILE_BYTES >> 20)]
    TooLarge,
    /// This node's data is wrong. Another's may not be.
    #[error("the file would fail verification: {0}")]
    Unsound(#[from] Rejection),
}

impl Draft {
    fn unsigned(self, key: &SigningKey) -> Document {
        let Self { chain: Chain { id, key: chain_key }, log, since, bound, report, event } = self;
        let (format, chain_id, cluster_key) = (Format::V1, id.to_string(), key.verifying_key().to_bytes().into());
        Document { format, chain_id, chain_key, cluster_key, log, since, report, event, bound, signature: B512::ZERO }
    }

    /// Signs with an Ed25519 secret, whether or not the draft is true.
    pub fn sign(self, secret: &B256) -> Result<Document, Rejection> {
        let key = SigningKey::from_bytes(&secret.0);
        self.unsigned(&key).signed(&key)
    }

    /// Signs, and checks the file as its reader will, so that a cluster never hands out one that would be rejected.
    pub fn issue(self, secret: &B256) -> Result<(Vec<u8>, Signed), IssueError> {
        let key = SigningKey::from_bytes(&secret.0);
        let document = self.unsigned(&key);
        // Signing takes several times the file's size in memory, and does not change that size.
        document.write()?;
        let keys = document.own_keys();
        let file = document.signed(&key)?.write()?;
        let signed = crate::verify(&file, &keys)?;
        Ok((file, signed))
    }
}

/// A file that has passed [`verify`](crate::verify()).
#[derive(Clone, Debug)]
pub struct Signed {
    pub(crate) document: Document,
    pub(crate) digest: B256,
}

impl Signed {
    pub fn document(&self) -> &Document {
        &self.document
    }

    /// Names the file however it is formatted.
    pub fn digest(&self) -> B256 {
        self.digest
    }

    pub fn claim(&self) -> Claim<'_> {
        self.document.claim().expect("verification has checked the claim")
    }
}

//! The one file format, which holds a certificate, an event's proof, a link between two sizes of the log, a dispute or a
//! package's manifest.

use crate::canonical::Members;
use crate::package::Manifest;
use crate::rejection::Rejection;
use crate::{Answer, Report, canonical};
use alloy_primitives::Bytes;
use chain::{Block, Header};
use corvid::{Address, B256, B512, CHECKPOINT_INTERVAL, ChainKind, Checkpoint, Height, Millis, body};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Format {
    #[serde(rename = "ledgerproof-evidence-v1")]
    V1,
    /// Of a file with a member that the first format lacks.
    #[serde(rename = "ledgerproof-evidence-v2")]
    V2,
    /// Of one with a member that the second lacks.
    #[serde(rename = "ledgerproof-evidence-v3")]
    V3,
    /// Of one with a member that the third lacks.
    #[serde(rename = "ledgerproof-evidence-v4")]
    V4,
    /// Of one with a member that the fourth lacks.
    #[serde(rename = "ledgerproof-evidence-v5")]
    V5,
}

/// What a file says, whether or not it is true.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Document {
    pub(crate) format: Format,
    /// In decimal. It may be too large for a JSON number.
    pub chain_id: String,
    pub chain_key: B256,
    /// Absent for Corvid.
    #[serde(default, skip_serializing_if = "ChainKind::is_corvid")]
    pub finality: ChainKind,
    pub cluster_key: B256,
    pub log: Head,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since: Option<Since>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub extension: Option<Extension>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub report: Option<Report>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub event: Option<Event>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bound: Option<Bound>,
    /// The block before the period: always for transactions, and for a statement if its start was given as a date.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub opening: Option<Bound>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dispute: Option<Dispute>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub package: Option<Manifest>,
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

impl Head {
    /// A dispute's, which vouches for no block.
    pub fn empty() -> Self {
        Self { size: 0, root: ledger::merkle::CompactRange::default().root() }
    }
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

/// A log that begins with the file's own. It links what `since` cannot: a longer log, or a block that is past another file's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Extension {
    pub log: Head,
    /// The logs that it extends.
    pub beginnings: Vec<Since>,
    pub blocks: Vec<Bound>,
}

impl Extension {
    pub fn begins_with(&self, log: Head) -> bool {
        self.beginnings.iter().any(|it| it.head() == log)
    }
}

/// A block, tied both to the chain's signature and to the log's root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bound {
    pub block: Height,
    pub block_hash: B256,
    pub time_ms: Millis,
    /// The moment that was asked about, if one was. `block` is the last at or before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cut_off_ms: Option<Millis>,
    #[serde(with = "StrictCheckpoint")]
    pub checkpoint: Checkpoint,
    /// From the block through the checkpoint's, each as its chain encodes it.
    pub headers: Vec<Bytes>,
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
    pub fn new(headers: &[impl Clone + Into<Header>], checkpoint: Checkpoint, inclusion: Vec<B256>) -> Self {
        let first: Header = headers[0].clone().into();
        let headers = headers.iter().map(|header| header.clone().into().with_bytes(Bytes::copy_from_slice)).collect();
        Self {
            block: first.height,
            block_hash: first.hash(),
            time_ms: first.time,
            cut_off_ms: None,
            checkpoint,
            headers,
            inclusion,
        }
    }

    pub(crate) fn decode_headers(&self, kind: ChainKind) -> Result<Vec<Header>, Rejection> {
        let decode = |bytes: &Bytes| match kind {
            ChainKind::Corvid => Some(corvid::Header::from_bytes(bytes[..].try_into().ok()?).into()),
            ChainKind::Ethereum(_) => Some(ethereum::Header::decode(bytes).ok()?.into()),
        };
        let headers: Option<_> = self.headers.iter().map(decode).collect();
        headers.ok_or_else(|| Rejection("a header is not in its chain's format".into()))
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
    /// All that the header's commitment to events covers: Corvid's body, or Ethereum's receipts, end to end.
    pub block_body: Bytes,
}

impl Event {
    /// The event at a position in a block, if there is one.
    pub fn of(block: &Block, tx_index: u32, event_index: u32) -> Option<Self> {
        let event = Self::find(block.body.clone().into(), tx_index, event_index)?;
        if block.header.corvid().is_some() {
            return Some(event);
        }
        let receipts = ethereum::encode_receipts(&block.receipts, &block.counts, &block.body)?;
        Some(Self { block_body: receipts.into_bytes().into(), ..event })
    }

    /// The same in a Corvid block's body.
    pub fn find(block_body: Bytes, tx_index: u32, event_index: u32) -> Option<Self> {
        let mut events = body::events(&block_body).map_while(Result::ok);
        let event = events.find(|event| (event.tx_index, event.event_index) == (tx_index, event_index))?;
        let (tx_hash, contract) = (event.tx_hash.into(), event.contract.into());
        let (topics, data) = (event.topics.iter().map(B256::from).collect(), Bytes::copy_from_slice(event.data));
        Some(Self { tx_index, event_index, tx_hash, contract, topics, data, block_body })
    }
}

/// Two checkpoints that the chain's key has signed, and that cannot both be true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dispute {
    #[serde(with = "StrictCheckpoint")]
    pub lower: Checkpoint,
    /// At the same height, or above it and not its descendant.
    #[serde(with = "StrictCheckpoint")]
    pub other: Checkpoint,
}

impl Dispute {
    /// The one after the checkpoint before `lower`.
    pub fn first_block(&self) -> Height {
        self.lower.end() - CHECKPOINT_INTERVAL
    }
}

/// What a file is for.
#[derive(Clone, Copy)]
pub enum Claim<'a> {
    Certificate(&'a Bound, &'a Report),
    Event(&'a Bound, &'a Event),
    Link(&'a Since),
    Dispute(&'a Dispute),
    Package(&'a Bound, &'a Manifest),
}

impl Document {
    /// Reads a file and checks its form only.
    pub fn parse(file: &[u8]) -> Result<Self, Rejection> {
        canonical::parse(file, &canonical::members(file)?)
    }

    pub fn claim(&self) -> Result<Claim<'_>, Rejection> {
        match (&self.bound, &self.report, &self.event, &self.since, &self.dispute, &self.package) {
            (Some(bound), Some(report), None, _, None, None) => Ok(Claim::Certificate(bound, report)),
            (Some(bound), None, Some(event), _, None, None) => Ok(Claim::Event(bound, event)),
            (None, None, None, Some(since), None, None) => Ok(Claim::Link(since)),
            (None, None, None, None, Some(dispute), None) => Ok(Claim::Dispute(dispute)),
            (Some(bound), None, None, _, None, Some(manifest)) => Ok(Claim::Package(bound, manifest)),
            _ => Err(Rejection("the file is no certificate, event's proof, link, dispute or manifest".into())),
        }
    }

    /// The last block that bears on a certificate of transactions, and its hash. It may lie past the file's log.
    pub fn horizon(&self) -> Option<(Height, B256)> {
        let Answer::Transactions(it) = &self.report.as_ref()?.answer else { return None };
        Some((it.until_block, it.until_hash))
    }

    /// Whether it shows that its own log and `other` are of one history.
    pub fn links(&self, other: Head) -> bool {
        self.since.iter().any(|it| it.head() == other) || self.extension.iter().any(|it| it.begins_with(other))
    }

    /// The first format that has all of its members.
    pub(crate) fn needed_format(&self) -> Format {
        if self.report.as_ref().is_some_and(Report::needs_v5) {
            Format::V5
        } else if self.report.as_ref().is_some_and(Report::needs_v4) {
            Format::V4
        } else if self.report.as_ref().is_some_and(Report::needs_v3)
            || self.extension.is_some()
            || self.package.as_ref().is_some_and(|it| it.from_block.is_some() || it.after_ms.is_some())
        {
            Format::V3
        } else if self.package.is_some() || self.report.as_ref().is_some_and(Report::needs_v2) {
            Format::V2
        } else {
            Format::V1
        }
    }
}

/// The hash of a file's JSON without its signature.
pub(crate) fn digest(document: &Members) -> B256 {
    document.hash_without("signature")
}

/// What the cluster signs, in every format. The digest covers the format's name.
pub(crate) fn message(digest: B256) -> Vec<u8> {
    [b"ledgerproof-evidence-v1", digest.as_slice()].concat()
}

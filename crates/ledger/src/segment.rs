//! What the ledger knows of a stored span of blocks.

use crate::accounts::Fingerprint;
use crate::stored::holdings_index::SegmentIndex;
use crate::{DecoderVersion, FileId, merkle, merkle::CompactRange};
use corvid::{B256, Header, Height, Millis, Span};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Consecutive blocks, stored as immutable files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub summary: Summary,
    /// The page of ingest records, one for each block.
    pub records: FileId,
    pub events: FileId,
    /// One entry for each decoder version that has passed the anti-join on these events.
    pub decodings: BTreeMap<DecoderVersion, Decoding>,
    /// Only 0.6.0 and earlier wrote one, and the upgrade drops it.
    pub index: Option<SegmentIndex>,
    /// Of its legs that no decoder changes. If sealing did not measure them, the first run over the segment does.
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub legs: Option<Fingerprint>,
}

impl Segment {
    pub fn span(&self) -> Span {
        self.summary.span()
    }

    /// The file of a decoding's outcomes, unless they are in the events file.
    pub fn own_file_of(&self, decoding: &Decoding) -> Option<FileId> {
        Some(decoding.outcomes).filter(|&file| file != self.events)
    }

    pub fn files(&self) -> impl Iterator<Item = FileId> + '_ {
        let outcomes = self.decodings.values().filter_map(|decoding| self.own_file_of(decoding));
        [self.records, self.events].into_iter().chain(outcomes)
    }

    /// Those and the file that it has in an old log's index.
    pub(crate) fn listed_files(&self) -> impl Iterator<Item = FileId> + '_ {
        self.files().chain(self.index.as_ref().map(|index| index.file))
    }
}

/// One decoder version's account of a segment's events, counted from the stored outcomes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decoding {
    /// The segment's events file, if it was sealed with this version.
    pub outcomes: FileId,
    pub decoded: u64,
    pub no_abi: u64,
    pub failed: u64,
    /// Of the legs of the events that it leaves undecoded. See [`Segment::legs`].
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub legs: Option<Fingerprint>,
}

impl Decoding {
    pub fn events(&self) -> u64 {
        self.decoded + self.no_abi + self.failed
    }
}

/// A page of records reduced to what advancing W needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub leaves: CompactRange,
    /// The parent hash of the first block.
    pub parent: B256,
    pub last_hash: B256,
    pub first_time: Millis,
    pub last_time: Millis,
    pub committed_events: u64,
    pub stored_events: u64,
    /// A digest of each block's event count and content hash as the headers give them.
    pub committed_content: B256,
    /// The same digest, of the counts and hashes measured from the stored bytes.
    pub stored_content: B256,
}

/// What a [`Summary`] takes from one block of either chain.
#[derive(Clone, Copy)]
pub struct BlockSummary {
    pub height: Height,
    pub parent: B256,
    pub hash: B256,
    pub time: Millis,
    /// The hash of its leaf in the log, whose data is its encoded header.
    pub leaf: B256,
    /// Its event count and a hash of its events, as the chain gives them.
    pub committed: (u32, B256),
    /// The same, measured from the stored bytes.
    pub stored: (u32, B256),
}

/// From a Corvid header, with the event count and content hash that were measured.
impl From<(&Header, u32, B256)> for BlockSummary {
    fn from((header, events, content_hash): (&Header, u32, B256)) -> Self {
        let Header { height, parent, time, .. } = *header;
        let (committed, stored) = ((header.event_count, header.content_hash), (events, content_hash));
        Self { height, parent, hash: header.hash(), time, leaf: merkle::leaf(header), committed, stored }
    }
}

impl Summary {
    /// Gives `None` unless there is a block and each links to the one before.
    pub fn of(blocks: impl IntoIterator<Item: Into<BlockSummary>>) -> Option<Self> {
        let mut blocks = blocks.into_iter().map(Into::into).peekable();
        let first: BlockSummary = *blocks.peek()?;
        let mut leaves = CompactRange::empty_at(first.height);
        let (mut last_hash, mut last_time) = (first.parent, first.time);
        let (mut committed_events, mut stored_events) = (0, 0);
        let (mut committed, mut stored) = (Sha256::new(), Sha256::new());
        for block in blocks {
            if block.height != leaves.span().end || block.parent != last_hash {
                return None;
            }
            leaves.push_leaf(block.leaf);
            (last_hash, last_time) = (block.hash, block.time);
            committed_events += u64::from(block.committed.0);
            stored_events += u64::from(block.stored.0);
            committed = committed.chain_update(block.committed.0.to_le_bytes()).chain_update(block.committed.1);
            stored = stored.chain_update(block.stored.0.to_le_bytes()).chain_update(block.stored.1);
        }
        Some(Self {
            leaves,
            parent: first.parent,
            last_hash,
            first_time: first.time,
            last_time,
            committed_events,
            stored_events,
            committed_content: B256::new(committed.finalize().into()),
            stored_content: B256::new(stored.finalize().into()),
        })
    }

    pub fn span(&self) -> Span {
        self.leaves.span()
    }

    /// Whether what was stored equals, in count and content, what the chain committed to.
    pub fn is_complete(&self) -> bool {
        self.stored_events == self.committed_events && self.stored_content == self.committed_content
    }
}

pub(crate) fn files_of(segments: &[Arc<Segment>]) -> Vec<FileId> {
    segments.iter().flat_map(|segment| segment.listed_files()).collect()
}

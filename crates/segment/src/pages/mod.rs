//! The container of all of a segment's files: pages of blocks, one after another, each with a chunk for every column.
//! A [`Directory`] at the end says where each chunk is.

mod buffers;
pub mod nibbles;
mod read;
mod write;

pub use buffers::Buffers;
pub use read::{Chunks, File, Tail};
pub use write::{Values, Writer};

use corvid::{B256, Height, Span};
use ledger::{ContractsVersion, DecoderVersion, Summary};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The version of the stored formats. [`crate::released`] reads the earlier ones.
const VERSION: u8 = 3;
/// The last bytes of a file.
const MAGIC: [u8; 4] = *b"LPSG";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Records,
    Events,
    Outcomes,
    EthereumRecords,
}

impl Content {
    /// The names of its columns. After them a file has one more for each of [`Directory::decoders`].
    fn fields(self) -> &'static [&'static str] {
        match self {
            Content::Records => &crate::records::FIELDS,
            Content::EthereumRecords => &crate::records::ETHEREUM_FIELDS,
            Content::Events => &crate::events::FIELDS,
            Content::Outcomes => &[],
        }
    }
}

/// What each of a segment's files must hold to be read at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    pub span: Span,
    /// So that no other segment's file passes for this one's.
    pub last_hash: B256,
    pub events: u64,
}

impl Scope {
    /// Whether pages follow one another through just its blocks, and have its events.
    pub fn is_cut_into(self, cuts: &[Cut]) -> bool {
        let follow = |at, cut: &Cut| (at == cut.span.start && at < cut.span.end).then_some(cut.span.end);
        cuts.iter().try_fold(self.span.start, follow) == Some(self.span.end)
            && cuts.iter().map(|cut| u64::from(cut.events)).sum::<u64>() == self.events
    }
}

impl From<&Summary> for Scope {
    fn from(summary: &Summary) -> Self {
        Self { span: summary.span(), last_hash: summary.last_hash, events: summary.stored_events }
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub content: Content,
    last_hash: B256,
    /// The list that gives the contracts' IDs their meaning.
    pub contracts: ContractsVersion,
    /// The decoder versions whose outcomes the file has.
    pub decoders: Vec<DecoderVersion>,
    /// One for each page.
    pub cuts: Vec<Cut>,
    /// The values of `topic0` that the pages' shapes refer to.
    #[serde(skip)]
    pub signatures: Vec<[u8; 32]>,
    /// Where each chunk of each page starts, and then where the last one ends.
    #[serde(skip)]
    borders: Vec<u32>,
}

/// The blocks of a page, and what they amount to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub span: Span,
    pub events: u32,
    /// How many of those have the shape of an ERC-20 transfer. A records file has 0.
    pub transfers: u32,
    /// The first block's time, in a records file.
    pub time: u64,
}

impl Default for Cut {
    fn default() -> Self {
        Self { span: Span::new(0, 0), events: 0, transfers: 0, time: 0 }
    }
}

impl Directory {
    /// Which of a segment's files it belongs to, whatever the chain.
    pub fn role(&self) -> Content {
        if self.content == Content::EthereumRecords { Content::Records } else { self.content }
    }

    /// The pages that hold any of `span`.
    pub fn pages_in(&self, span: Span) -> Range<usize> {
        let first = self.cuts.partition_point(|cut| cut.span.end <= span.start);
        let end = self.cuts.partition_point(|cut| cut.span.start < span.end);
        first..if span.is_empty() { first } else { end }
    }

    pub fn page_of(&self, block: Height) -> Option<usize> {
        self.pages_in(Span::new(block, block.saturating_add(1))).next()
    }

    /// The column with a decoder version's outcomes.
    pub fn outcomes_of(&self, version: DecoderVersion) -> Option<usize> {
        Some(self.content.fields().len() + self.decoders.iter().position(|&own| own == version)?)
    }

    fn columns(&self) -> usize {
        self.content.fields().len() + self.decoders.len()
    }

    /// The bytes of one column of a page.
    pub fn range(&self, page: usize, column: usize) -> Range<u64> {
        let nth = page * self.columns() + column;
        self.borders[nth].into()..self.borders[nth + 1].into()
    }

    fn put(&self, out: &mut Vec<u8>) {
        let lengths: Vec<u32> = self.borders.array_windows().map(|[start, end]| end - start).collect();
        out.extend(postcard::to_stdvec(&(self, lengths)).expect("a directory can be written to memory"));
        out.extend_from_slice(self.signatures.as_flattened());
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let ((directory, mut borders), rest): ((Self, Vec<u32>), _) = postcard::take_from_bytes(bytes).ok()?;
        let (signatures, []) = rest.as_chunks() else { return None };
        let end = borders.iter_mut().try_fold(0u32, |at, border| at.checked_add(std::mem::replace(border, at)))?;
        borders.push(end);
        Some(Self { signatures: signatures.to_vec(), borders, ..directory })
    }
}

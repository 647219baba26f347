//! The container of all of a segment's files: Parquet with one row, in a row group of its own, for each page of blocks.
//! So a page is one stretch of the file, with its own dictionaries.
//!
//! We encode the column chunks ourselves, because our values are already dictionary IDs and flat bytes, which the Parquet
//! library would hash and copy again one by one. The library writes the footer. Our reader does not need it: a
//! [`Directory`] just before it says where each chunk is.

mod bits;
mod buffers;
mod chunk;
mod read;
mod write;

pub use buffers::Buffers;
pub use chunk::{Ids, Values};
pub use read::{Chunks, File, Tail};
pub use write::Writer;

use corvid::{B256, Height, Span};
use ledger::Summary;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The version of the stored formats.
const VERSION: u8 = 2;
/// The one that [`crate::released`] reads.
const RELEASED_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Records,
    Events,
    Outcomes,
    EthereumRecords,
}

/// A column's name and Parquet type. Every file starts with `first_block`, which is not among its fields.
#[derive(Clone, Copy)]
pub enum Field {
    One(&'static str, &'static str),
    List(&'static str, &'static str),
}

impl Content {
    fn fields(self) -> &'static [Field] {
        match self {
            Content::Records => &crate::records::FIELDS,
            Content::EthereumRecords => &crate::records::ETHEREUM_FIELDS,
            Content::Events => &crate::events::FIELDS,
            Content::Outcomes => &crate::outcomes::FIELDS,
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

impl From<&Summary> for Scope {
    fn from(summary: &Summary) -> Self {
        Self { span: summary.span(), last_hash: summary.last_hash, events: summary.stored_events }
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub content: Content,
    last_hash: B256,
    /// One for each page.
    pub cuts: Vec<Cut>,
    /// For each page, where each field's chunk starts in the file, and then where the last one ends.
    borders: Vec<u32>,
}

/// The blocks of a page, and what they amount to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub span: Span,
    pub events: u32,
    /// The first block's time, in the records file.
    pub time: u64,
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

    /// The bytes of one field of a page.
    pub fn range(&self, page: usize, field: usize) -> Range<u64> {
        let nth = page * (self.content.fields().len() + 1) + field;
        self.borders[nth].into()..self.borders[nth + 1].into()
    }
}

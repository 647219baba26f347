//! The container of all of a segment's files: Parquet with one row for each block, cut into pages at the same blocks
//! in every column.
//!
//! We encode the pages ourselves, because our values are already dictionary IDs and flat bytes, which the Parquet
//! library would hash and copy again one by one. The library writes the page headers and the footer. Our reader needs
//! neither: a [`Directory`] just before the footer says where each page is.

mod bits;
mod read;
mod write;

pub use read::{Entries, File, List, Tail};
pub use write::{Column, Values, Writer};

use corvid::{B256, Height, Span};
use ledger::Summary;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The version of the stored formats.
const VERSION: u8 = 1;

/// Entries in one piece of a dictionary, which is the least that is read of it: 40 KiB of addresses.
pub const PIECE_ENTRIES: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Records,
    Events,
    Outcomes,
}

/// What each of a segment's files must hold to be read at all.
#[derive(Clone, Copy)]
pub struct Scope {
    pub span: Span,
    pub last_hash: B256,
    pub events: u64,
}

impl From<&Summary> for Scope {
    fn from(summary: &Summary) -> Self {
        Self { span: summary.span(), last_hash: summary.last_hash, events: summary.stored_events }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Directory {
    pub content: Content,
    /// The hash of the segment's last block, so that no other segment's file passes for this one's.
    pub last_hash: B256,
    pub pages: Vec<Page>,
    /// One for each column. It is empty unless the column has [`Values::Ids`].
    pub dictionaries: Vec<Dictionary>,
}

/// The blocks that make one page in each column, and what they amount to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub span: Span,
    pub events: u32,
    /// The first block's time, in the records file.
    pub time: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub cut: Cut,
    /// One for each column.
    pub extents: Vec<Extent>,
}

/// Where the body of a Parquet page is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Extent {
    at: u64,
    len: u32,
    /// Whether it holds bit-packed dictionary IDs.
    is_packed: bool,
}

/// A sorted Parquet dictionary of entries of one width.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Dictionary {
    at: u64,
    pub len: u32,
    width: u8,
    /// The first entry of each piece but the first, end to end.
    fences: Vec<u8>,
}

impl Extent {
    pub fn range(self) -> Range<u64> {
        self.at..self.at.saturating_add(self.len.into())
    }
}

impl Dictionary {
    pub fn pieces(&self) -> usize {
        (self.len as usize).div_ceil(PIECE_ENTRIES)
    }

    pub fn piece_range(&self, piece: usize) -> Range<u64> {
        let at = |entry: usize| self.at.saturating_add((entry.min(self.len as usize) * usize::from(self.width)) as u64);
        at(piece * PIECE_ENTRIES)..at((piece + 1) * PIECE_ENTRIES)
    }

    /// The only piece that can hold `entry`.
    pub fn piece_of<const N: usize>(&self, entry: &[u8; N]) -> usize {
        self.fences.as_chunks().0.partition_point(|fence| fence <= entry)
    }
}

impl Directory {
    /// The pages that hold any of `span`.
    pub fn pages_in(&self, span: Span) -> Range<usize> {
        let first = self.pages.partition_point(|page| page.cut.span.end <= span.start);
        let end = self.pages.partition_point(|page| page.cut.span.start < span.end);
        first..if span.is_empty() { first } else { end }
    }

    pub fn page_of(&self, block: Height) -> Option<usize> {
        self.pages_in(Span::new(block, block.saturating_add(1))).next()
    }

    pub fn cuts(&self) -> impl Iterator<Item = Cut> + '_ {
        self.pages.iter().map(|page| page.cut)
    }

    /// The bytes of some columns of a page.
    pub fn ranges<'a>(&'a self, page: usize, columns: &'a [usize]) -> impl Iterator<Item = Range<u64>> + 'a {
        columns.iter().filter_map(move |&column| Some(self.pages[page].extents.get(column)?.range()))
    }
}

//! A file of sums: a directory, then the tree of each piece that has any postings, by member and block.

use super::measure::Measure;
use super::tree;
use crate::section::Malformed;
use bytes::Bytes;
use corvid::{B256, Height};
use ledger::sums::{Number, Piece};
use ledger::{Contracts, ContractsVersion};
use std::ops::Range;

/// The last byte is the format's version. It also rises with [`corvid::token::HARMLESS_VERSION`].
const MAGIC: [u8; 4] = *b"LPS\x02";

/// That, the number of trees, and the version of the contract dictionary.
const HEADER_BYTES: usize = 4 + 4 + 4 + 32;

/// A member, its piece's first block, and the offset at which the tree ends.
const ENTRY_BYTES: usize = 4 + 8 + 4;

/// Pieces must come in order, each with its tree, which may be empty.
pub fn write(trees: &[(Piece, Vec<u8>)], contracts: &Contracts) -> Bytes {
    let trees = Vec::from_iter(trees.iter().filter(|(_, tree)| !tree.is_empty()));
    let small = |number: usize| u32::try_from(number).expect("jobs are cut long before 4 GiB").to_le_bytes();
    let mut end = HEADER_BYTES + trees.len() * ENTRY_BYTES;
    let mut bytes = Vec::with_capacity(end + trees.iter().map(|(_, tree)| tree.len()).sum::<usize>());
    bytes.extend(MAGIC);
    bytes.extend(small(trees.len()));
    bytes.extend(contracts.len().to_le_bytes());
    bytes.extend(contracts.version().hash);
    for ((member, span), tree) in &trees {
        end += tree.len();
        bytes.extend(member.to_le_bytes());
        bytes.extend(span.start.to_le_bytes());
        bytes.extend(small(end));
    }
    trees.iter().for_each(|(_, tree)| bytes.extend_from_slice(tree));
    bytes.into()
}

/// Reads pieces back from a whole file, as a question would find them. Gives the measure of each, to which it adds up.
pub fn verify(file: &Bytes, pieces: &[Piece], contracts: &Contracts) -> Result<Vec<Measure>, Malformed> {
    let directory = Directory::new(file.clone())?;
    let measure = |&piece: &Piece| {
        let range = directory.find(piece)?;
        if range.is_empty() {
            return Ok(Measure::default());
        }
        let header = tree::verify(file.get(range).ok_or(Malformed)?, contracts)?;
        if header.shape.span() == piece.1 { Ok(header.measure) } else { Err(Malformed) }
    };
    if contracts.includes(directory.contracts()) { pieces.iter().map(measure).collect() } else { Err(Malformed) }
}

/// The start of a file, through its directory at least.
#[derive(Clone, Debug)]
pub struct Directory {
    pub bytes: Bytes,
    end: usize,
}

impl Directory {
    /// Where it ends, given at least the file's first 8 bytes.
    pub fn end(start: &[u8]) -> Result<usize, Malformed> {
        let count = start.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk).ok_or(Malformed)?;
        Ok(HEADER_BYTES + u32::from_le_bytes(*count) as usize * ENTRY_BYTES)
    }

    pub fn new(bytes: Bytes) -> Result<Self, Malformed> {
        let end = Self::end(&bytes)?;
        if end <= bytes.len() { Ok(Self { bytes, end }) } else { Err(Malformed) }
    }

    /// Where in the file a piece's tree is. The range is empty if it has no postings.
    pub fn find(&self, (member, span): Piece) -> Result<Range<usize>, Malformed> {
        let (entries, _) = self.bytes[HEADER_BYTES..self.end].as_chunks::<ENTRY_BYTES>();
        let key_of = |entry: &[u8; ENTRY_BYTES]| {
            let (&member, rest) = entry.split_first_chunk().expect("4 of 16 bytes");
            (Number::from_le_bytes(member), Height::from_le_bytes(*rest.first_chunk().expect("8 of 12 bytes")))
        };
        let end_of = |nth: usize| u32::from_le_bytes(*entries[nth].last_chunk().expect("4 of 16 bytes")) as usize;
        let Ok(nth) = entries.binary_search_by_key(&(member, span.start), key_of) else { return Ok(0..0) };
        let range = nth.checked_sub(1).map_or(self.end, end_of)..end_of(nth);
        if range.is_empty() { Err(Malformed) } else { Ok(range) }
    }

    /// The dictionary whose IDs the file uses.
    pub fn contracts(&self) -> ContractsVersion {
        let (&len, hash) = self.bytes[8..HEADER_BYTES].split_first_chunk().expect("4 of 36 bytes");
        ContractsVersion { len: u32::from_le_bytes(len), hash: B256::from_slice(hash) }
    }
}

//! A file of the index: a directory, then the sections that have any postings, in the order of their keys.

use crate::definition::Key;
use crate::section::Malformed;
use bytes::Bytes;
use std::ops::Range;

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"LPH\x01";
const HEADER_BYTES: usize = 8;

/// A key, and the offset at which its section ends.
const ENTRY_BYTES: usize = 20;

/// Sections must come in rising order of key.
pub fn write(sections: &[(Key, Bytes)]) -> Bytes {
    let filled = || sections.iter().filter(|(_, section)| !section.is_empty());
    let small = |number: usize| u32::try_from(number).expect("files are cut long before 4 GiB").to_le_bytes();
    let count = filled().count();
    let mut end = HEADER_BYTES + count * ENTRY_BYTES;
    let mut bytes = Vec::with_capacity(end + filled().map(|(_, section)| section.len()).sum::<usize>());
    bytes.extend(MAGIC);
    bytes.extend(small(count));
    for (key, section) in filled() {
        end += section.len();
        bytes.extend(key.to_le_bytes());
        bytes.extend(small(end));
    }
    filled().for_each(|(_, section)| bytes.extend_from_slice(section));
    bytes.into()
}

/// The start of a file, through its directory at least.
#[derive(Clone, Debug)]
pub struct Head {
    pub bytes: Bytes,
    directory_end: usize,
}

impl Head {
    /// Where the directory ends, given at least the file's first 8 bytes.
    pub fn directory_end(start: &[u8]) -> Result<usize, Malformed> {
        let count = start.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk).ok_or(Malformed)?;
        Ok(HEADER_BYTES + u32::from_le_bytes(*count) as usize * ENTRY_BYTES)
    }

    pub fn new(bytes: Bytes) -> Result<Self, Malformed> {
        let directory_end = Self::directory_end(&bytes)?;
        if directory_end <= bytes.len() { Ok(Self { bytes, directory_end }) } else { Err(Malformed) }
    }

    /// Where in the file a key's section is. The range is empty if it has no postings.
    pub fn find(&self, key: Key) -> Result<Range<usize>, Malformed> {
        let (entries, _) = self.bytes[HEADER_BYTES..self.directory_end].as_chunks::<ENTRY_BYTES>();
        let key_of = |entry: &[u8; ENTRY_BYTES]| Key::from_le_bytes(*entry.first_chunk().expect("16 of 20 bytes"));
        let end_of = |nth: usize| u32::from_le_bytes(*entries[nth].last_chunk().expect("4 of 20 bytes")) as usize;
        let Ok(nth) = entries.binary_search_by_key(&key, key_of) else { return Ok(0..0) };
        let range = nth.checked_sub(1).map_or(self.directory_end, end_of)..end_of(nth);
        if range.is_empty() { Err(Malformed) } else { Ok(range) }
    }

    /// A range of the file, if the head reaches that far.
    pub fn slice(&self, range: &Range<usize>) -> Option<Bytes> {
        (range.end <= self.bytes.len()).then(|| self.bytes.slice(range.clone()))
    }
}

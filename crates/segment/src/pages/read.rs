//! Reads pages from the parts of a file that are at hand. Nothing in a file is trusted.

use super::{Content, Cut, Directory, MAGIC, Scope, VERSION, nibbles};
use crate::error::bad;
use crate::{Damage, released};
use bytes::Bytes;
use ledger::Contracts;
use std::ops::Range;
use std::sync::Arc;

/// The most bytes of a part that are kept just to spare a copy of the rest.
const SPARE_BYTES: usize = 8 << 10;

/// What the end of a file tells.
pub enum Tail {
    Found(Directory),
    /// It takes this many bytes of the end to find out more.
    Needs(usize),
    /// It is in the format of an earlier release.
    Released,
}

impl Tail {
    /// Looks for the directory in a file's last bytes.
    pub fn read(tail: &[u8]) -> Result<Self, Damage> {
        if released::is_end_of_file(tail) {
            return Ok(Self::Released);
        }
        let trailer = tail.strip_suffix(&MAGIC).and_then(<[u8]>::split_last_chunk::<5>);
        let (before, &[len @ .., version]) = trailer.ok_or_else(|| bad("footer"))?;
        if version != VERSION {
            return Err(Damage(format!("it is in format {version}, which this build does not read")));
        }
        let len = u32::from_le_bytes(len) as usize;
        let Some(start) = before.len().checked_sub(len) else {
            return Ok(Self::Needs(tail.len() - before.len() + len));
        };
        Directory::parse(&before[start..]).map(Self::Found).ok_or_else(|| bad("directory"))
    }
}

impl Directory {
    /// Checks that the pages hold exactly what `scope` says, and that everything lies within a file of `bytes`.
    pub fn check(&self, content: Content, scope: Scope, bytes: u64) -> Result<(), Damage> {
        if (self.role(), self.last_hash) != (content, scope.last_hash) || !scope.is_cut_into(&self.cuts) {
            return Err(Damage(format!("a file is not the {content:?} of blocks {}", scope.span)));
        }
        let is_sound = self.borders.len() == self.cuts.len() * self.columns() + 1
            && self.cuts.iter().all(|cut| cut.transfers <= cut.events)
            && self.borders.last().is_some_and(|&end| u64::from(end) <= bytes);
        is_sound.then_some(()).ok_or_else(|| bad("directory"))
    }

    /// Checks that the file's IDs mean in `contracts` what they meant when it was written.
    pub fn check_contracts(&self, contracts: &Contracts) -> Result<(), Damage> {
        let damage = || Damage("it was written with another contract dictionary than the ledger's".into());
        contracts.includes(self.contracts).then_some(()).ok_or_else(damage)
    }

    /// About the bytes that it takes in memory.
    pub fn memory(&self) -> usize {
        size_of_val(self)
            + size_of_val(&self.cuts[..])
            + size_of_val(&self.borders[..])
            + size_of_val(&self.signatures[..])
    }
}

/// A file's directory, and as much of the file as has been fetched.
#[derive(Clone)]
pub struct File {
    pub directory: Arc<Directory>,
    /// Each under its offset, in order, none inside another.
    parts: Vec<(u64, Bytes)>,
    /// Whether it was made in memory from a file of an earlier release. No stored outcomes go with its pages.
    pub is_converted: bool,
}

impl File {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self { directory, parts: Vec::new(), is_converted: false }
    }

    /// Records or events in an earlier release's format are first converted, in memory.
    pub fn whole(bytes: &Bytes, content: Content, scope: Scope) -> Result<Self, Damage> {
        let directory = match Tail::read(bytes)? {
            Tail::Found(directory) => directory,
            Tail::Needs(_) => return Err(bad("footer")),
            Tail::Released => {
                let file = Self::whole(&released::convert(bytes, content, scope)?, content, scope)?;
                return Ok(Self { is_converted: true, ..file });
            }
        };
        directory.check(content, scope, bytes.len() as u64)?;
        Ok(Self { directory: directory.into(), parts: vec![(0, bytes.clone())], is_converted: false })
    }

    /// Takes bytes that are not all at hand yet.
    pub fn add(&mut self, at: u64, bytes: Bytes) {
        let end = at + bytes.len() as u64;
        self.parts.retain(|(start, part)| *start < at || start + part.len() as u64 > end);
        self.parts.insert(self.parts.partition_point(|(start, _)| *start < at), (at, bytes));
    }

    /// Drops the parts that end by `offset`, but for their bytes in `kept`, which must rise.
    ///
    /// Those are copied out of a part that is much larger, so that the next read gets its buffer, still in the cache.
    pub fn forget_before(&mut self, offset: u64, kept: &[Range<u64>]) {
        for (start, part) in std::mem::take(&mut self.parts) {
            let end = start + part.len() as u64;
            let overlapping = kept[kept.partition_point(|it| it.end <= start)..].iter().take_while(|it| it.start < end);
            let own = overlapping.map(|it| it.start.saturating_sub(start) as usize..(it.end.min(end) - start) as usize);
            let bytes: usize = own.clone().map(|range| range.len()).sum();
            if end > offset || (bytes > 0 && part.len() <= bytes + SPARE_BYTES) {
                self.parts.push((start, part));
            } else {
                let copy = |range: Range<usize>| (start + range.start as u64, Bytes::copy_from_slice(&part[range]));
                self.parts.extend(own.filter(|range| !range.is_empty()).map(copy));
            }
        }
        // Parts may overlap, so a copy may lie inside another.
        self.parts.sort_by_key(|(start, part)| (*start, std::cmp::Reverse(part.len())));
        self.parts.dedup_by(|next, before| next.0 + next.1.len() as u64 <= before.0 + before.1.len() as u64);
    }

    #[inline]
    pub fn get(&self, range: &Range<u64>) -> Option<&[u8]> {
        let (start, part) = self.parts[..self.parts.partition_point(|(start, _)| *start <= range.start)].last()?;
        part.get((range.start - start) as usize..(range.end - start) as usize)
    }

    /// About the bytes that it takes in memory.
    pub fn memory(&self) -> usize {
        self.directory.memory() + self.parts.iter().map(|(_, part)| part.len()).sum::<usize>()
    }

    pub fn page(&self, page: usize) -> Chunks<'_> {
        Chunks { cut: self.directory.cuts[page], directory: &self.directory, page, source: Source::Parts(self) }
    }

    pub fn pages(&self) -> impl Iterator<Item = Chunks<'_>> {
        (0..self.directory.cuts.len()).map(|page| self.page(page))
    }
}

/// One page's chunks, by the numbers of their columns. Reading one that is not at hand is an error.
#[derive(Clone, Copy)]
pub struct Chunks<'a> {
    pub cut: Cut,
    pub directory: &'a Directory,
    page: usize,
    source: Source<'a>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    /// The file from its start.
    Bytes(&'a [u8]),
    Parts(&'a File),
}

impl<'a> Chunks<'a> {
    pub(super) fn in_bytes(directory: &'a Directory, page: usize, bytes: &'a [u8]) -> Self {
        Self { cut: directory.cuts[page], directory, page, source: Source::Bytes(bytes) }
    }

    /// Any bytes of the file.
    #[inline]
    pub fn get(&self, range: &Range<u64>) -> Option<&'a [u8]> {
        match self.source {
            _ if range.is_empty() => Some(&[]),
            Source::Bytes(bytes) => bytes.get(range.start as usize..range.end as usize),
            Source::Parts(file) => file.get(range),
        }
    }

    /// Where a chunk is in the file.
    pub fn range(&self, column: usize) -> Range<u64> {
        self.directory.range(self.page, column)
    }

    /// What `take` makes of a chunk, of which it must leave nothing.
    pub fn read<T>(&self, column: usize, take: impl FnOnce(&mut &'a [u8]) -> Option<T>) -> Result<T, Damage> {
        let read = |mut bytes| take(&mut bytes).filter(|_| bytes.is_empty());
        self.get(&self.range(column)).and_then(read).ok_or_else(|| self.damage(column))
    }

    pub fn damage(&self, column: usize) -> Damage {
        bad(self.directory.content.fields().get(column).unwrap_or(&"outcomes"))
    }

    pub fn blob(&self, column: usize) -> Result<&'a [u8], Damage> {
        self.read(column, |bytes| Some(std::mem::take(bytes)))
    }

    pub fn fixed<const N: usize>(&self, column: usize) -> Result<&'a [[u8; N]], Damage> {
        let (values, []) = self.blob(column)?.as_chunks() else { return Err(self.damage(column)) };
        Ok(values)
    }

    pub fn numbers(&self, column: usize) -> Result<Vec<u32>, Damage> {
        self.read(column, nibbles::take_numbers)
    }
}

//! Reads pages from the parts of a file that are at hand. Nothing in a file is trusted.

use super::chunk::Chunk;
use super::{Content, Cut, Directory, Field, Ids, RELEASED_VERSION, Scope, VERSION};
use crate::error::bad;
use crate::{Damage, released};
use bytes::Bytes;
use corvid::word::padded;
use std::ops::Range;
use std::sync::Arc;

/// What the end of a file tells.
pub enum Tail {
    Found(Directory),
    /// It takes this many bytes of the end to find out more.
    Needs(usize),
    /// It is in the format of 0.1.0 and 0.2.0.
    Released,
}

impl Tail {
    /// Looks for the directory in a file's last bytes.
    pub fn read(tail: &[u8]) -> Result<Self, Damage> {
        let number = |bytes: &[u8]| u32::from_le_bytes(padded(&bytes[..4])) as usize;
        let last = |len: usize| tail.len().checked_sub(len).map(|at| &tail[at..]);
        let footer = last(8).filter(|end| end.ends_with(b"PAR1")).map(number).ok_or_else(|| bad("footer"))?;
        let trailer = footer + 8 + 5;
        let Some(bytes) = last(trailer) else { return Ok(Self::Needs(trailer)) };
        match bytes[4] {
            VERSION => {}
            RELEASED_VERSION => return Ok(Self::Released),
            other => return Err(Damage(format!("it is in format {other}, which this build does not read"))),
        }
        let len = number(bytes);
        let Some(bytes) = last(trailer + len) else { return Ok(Self::Needs(trailer + len)) };
        postcard::from_bytes(&bytes[..len]).map(Self::Found).map_err(|_| bad("directory"))
    }
}

impl Directory {
    /// Checks that the pages hold exactly what `scope` says, and that everything lies within a file of `bytes`.
    pub fn check(&self, content: Content, scope: Scope, bytes: u64) -> Result<(), Damage> {
        let follow = |at, cut: &Cut| (at == cut.span.start && at < cut.span.end).then_some(cut.span.end);
        let end = self.cuts.iter().try_fold(scope.span.start, follow);
        let events: u64 = self.cuts.iter().map(|cut| u64::from(cut.events)).sum();
        if (self.role(), self.last_hash, end, events) != (content, scope.last_hash, Some(scope.span.end), scope.events)
        {
            return Err(Damage(format!("a file is not the {content:?} of blocks {}", scope.span)));
        }
        let is_sound = self.borders.len() == self.cuts.len() * (content.fields().len() + 1)
            && self.borders.is_sorted()
            && self.borders.last().is_some_and(|&end| u64::from(end) <= bytes);
        is_sound.then_some(()).ok_or_else(|| bad("directory"))
    }

    /// About the bytes that it takes in memory.
    pub fn memory(&self) -> usize {
        size_of_val(self) + size_of_val(&self.cuts[..]) + size_of_val(&self.borders[..])
    }
}

/// A file's directory, and as much of the file as has been fetched.
#[derive(Clone)]
pub struct File {
    pub directory: Arc<Directory>,
    /// Each under its offset, in order, none inside another.
    parts: Vec<(u64, Bytes)>,
}

impl File {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self { directory, parts: Vec::new() }
    }

    /// Records or events in the released format are first converted, in memory.
    pub fn whole(bytes: &Bytes, content: Content, scope: Scope) -> Result<Self, Damage> {
        let directory = match Tail::read(bytes)? {
            Tail::Found(directory) => directory,
            Tail::Needs(_) => return Err(bad("footer")),
            Tail::Released => return Self::whole(&released::convert(bytes, content, scope)?, content, scope),
        };
        directory.check(content, scope, bytes.len() as u64)?;
        Ok(Self { directory: directory.into(), parts: vec![(0, bytes.clone())] })
    }

    /// Takes bytes that are not all at hand yet.
    pub fn add(&mut self, at: u64, bytes: Bytes) {
        let end = at + bytes.len() as u64;
        self.parts.retain(|(start, part)| *start < at || start + part.len() as u64 > end);
        self.parts.insert(self.parts.partition_point(|(start, _)| *start < at), (at, bytes));
    }

    pub fn get(&self, range: &Range<u64>) -> Option<&[u8]> {
        let (start, part) = self.parts[..self.parts.partition_point(|(start, _)| *start <= range.start)].last()?;
        part.get((range.start - start) as usize..(range.end - start) as usize)
    }

    /// About the bytes that it takes in memory.
    pub fn memory(&self) -> usize {
        self.directory.memory() + self.parts.iter().map(|(_, part)| part.len()).sum::<usize>()
    }

    pub fn page(&self, page: usize) -> Chunks<'_> {
        Chunks::new(&self.directory, page, |range| self.get(range))
    }

    pub fn pages(&self) -> impl Iterator<Item = Chunks<'_>> {
        (0..self.directory.cuts.len()).map(|page| self.page(page))
    }
}

/// One page's column chunks, by the numbers of their fields.
pub struct Chunks<'a> {
    pub cut: Cut,
    fields: &'static [Field],
    /// Empty where one is not at hand.
    chunks: Vec<&'a [u8]>,
}

impl<'a> Chunks<'a> {
    pub(super) fn new(directory: &Directory, page: usize, get: impl Fn(&Range<u64>) -> Option<&'a [u8]>) -> Self {
        let fields = directory.content.fields();
        let chunks = (0..fields.len()).map(|field| get(&directory.range(page, field)).unwrap_or_default()).collect();
        Self { cut: directory.cuts[page], fields, chunks }
    }

    fn read<T>(&self, field: usize, read: impl FnOnce(&Chunk<'a>) -> Option<T>) -> Result<T, Damage> {
        let (Field::One(name, _) | Field::List(name, _)) = self.fields[field];
        let chunk = Chunk::read(self.chunks[field], matches!(self.fields[field], Field::List(..)));
        chunk.as_ref().and_then(read).ok_or_else(|| bad(name))
    }

    pub fn fixed<const N: usize>(&self, field: usize) -> Result<&'a [[u8; N]], Damage> {
        self.read(field, Chunk::fixed)
    }

    pub fn numbers(&self, field: usize) -> Result<Vec<u32>, Damage> {
        self.read(field, Chunk::numbers)
    }

    /// A dictionary, without the work of unpacking its IDs.
    pub fn entries<const N: usize>(&self, field: usize) -> Result<&'a [[u8; N]], Damage> {
        self.read(field, |chunk| Some(chunk.entries()))
    }

    pub fn ids<const N: usize>(&self, field: usize) -> Result<Ids<'a, N>, Damage> {
        self.read(field, Chunk::ids)
    }

    pub fn blob(&self, field: usize) -> Result<&'a [u8], Damage> {
        self.read(field, Chunk::blob)
    }
}

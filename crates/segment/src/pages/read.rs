//! Reads pages from the parts of a file that are at hand. Nothing in a file is trusted.

use super::{Content, Dictionary, Directory, PIECE_ENTRIES, Scope, VERSION, bits};
use crate::Damage;
use crate::error::bad;
use bytes::Bytes;
use corvid::{Span, varint, word::padded};
use std::ops::Range;
use std::sync::Arc;

/// What the end of a file tells.
pub enum Tail {
    Found(Directory),
    /// It takes this many bytes of the end to find out more.
    Needs(usize),
}

impl Tail {
    /// Looks for the directory in a file's last bytes.
    pub fn read(tail: &[u8]) -> Result<Self, Damage> {
        let number = |bytes: &[u8]| u32::from_le_bytes(padded(&bytes[..4])) as usize;
        let last = |len: usize| tail.len().checked_sub(len).map(|at| &tail[at..]);
        let footer = last(8).filter(|end| end.ends_with(b"PAR1")).map(number).ok_or_else(|| bad("footer"))?;
        let trailer = footer + 8 + 5;
        let Some(bytes) = last(trailer) else { return Ok(Self::Needs(trailer)) };
        if bytes[4] != VERSION {
            return Err(Damage(format!("it is not in format {VERSION}, the only one that this build reads")));
        }
        let len = number(bytes);
        let Some(bytes) = last(trailer + len) else { return Ok(Self::Needs(trailer + len)) };
        postcard::from_bytes(&bytes[..len]).map(Self::Found).map_err(|_| bad("directory"))
    }
}

impl Directory {
    /// Checks that the pages hold exactly what `scope` says, and that everything lies within a file of `bytes`.
    pub fn check(&self, content: Content, scope: impl Into<Scope>, bytes: u64) -> Result<(), Damage> {
        let scope = scope.into();
        let follow = |at, span: Span| (at == span.start && at < span.end).then_some(span.end);
        let end = self.cuts().try_fold(scope.span.start, |at, cut| follow(at, cut.span));
        let events: u64 = self.cuts().map(|cut| u64::from(cut.events)).sum();
        if (self.content, self.last_hash, end, events) != (content, scope.last_hash, Some(scope.span.end), scope.events)
        {
            return Err(Damage(format!("a file is not the {content:?} of blocks {}", scope.span)));
        }
        let is_sound = |it: &Dictionary| {
            let width = usize::from(it.width);
            it.fences.len() == it.pieces().saturating_sub(1) * width
                && it.piece_range(it.pieces()).end <= bytes
                && (width > 0 || it.len == 0)
        };
        let mut extents = self.pages.iter().flat_map(|page| &page.extents);
        let is_sound = extents.all(|extent| extent.range().end <= bytes) && self.dictionaries.iter().all(is_sound);
        is_sound.then_some(()).ok_or_else(|| bad("directory"))
    }

    /// About the bytes that it takes in memory.
    pub fn memory(&self) -> usize {
        let pages = self.pages.iter().map(|page| size_of_val(page) + size_of_val(&page.extents[..]));
        pages.chain(self.dictionaries.iter().map(|it| size_of_val(it) + it.fences.len())).sum()
    }
}

/// A file's directory, and as much of the file as has been fetched.
#[derive(Clone)]
pub struct File {
    pub directory: Arc<Directory>,
    /// Each under its offset, in order, none inside another.
    parts: Vec<(u64, Bytes)>,
}

/// One column of one page.
pub struct List<T> {
    pub values: T,
    /// Where each block's values start, and then where the last one's end.
    pub borders: Vec<usize>,
}

impl<T> List<T> {
    /// The places of the nth block's values.
    pub fn row(&self, nth: usize) -> Range<usize> {
        self.borders[nth]..self.borders[nth + 1]
    }
}

/// The pieces of a dictionary that are at hand.
pub struct Entries<'a, const N: usize> {
    pieces: Vec<&'a [[u8; N]]>,
    pub len: usize,
}

impl<'a, const N: usize> Entries<'a, N> {
    #[inline]
    pub fn get(&self, id: u32) -> Option<&'a [u8; N]> {
        self.pieces.get(id as usize / PIECE_ENTRIES)?.get(id as usize % PIECE_ENTRIES)
    }

    /// The ID of `entry`, if it is in the piece given, which must be at hand.
    pub fn find(&self, piece: usize, entry: &[u8; N]) -> Option<u32> {
        Some((piece * PIECE_ENTRIES + self.pieces.get(piece)?.binary_search(entry).ok()?) as u32)
    }

    /// Each entry at hand, with its ID.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &'a [u8; N])> {
        (0..).step_by(PIECE_ENTRIES).zip(&self.pieces).flat_map(|(first, &piece)| (first..).zip(piece))
    }
}

impl File {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self { directory, parts: Vec::new() }
    }

    pub fn whole(bytes: &Bytes, content: Content, scope: impl Into<Scope>) -> Result<Self, Damage> {
        let Tail::Found(directory) = Tail::read(bytes)? else { return Err(bad("footer")) };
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
        if range.is_empty() {
            return Some(&[]);
        }
        let (start, part) = self.parts[..self.parts.partition_point(|(start, _)| *start <= range.start)].last()?;
        part.get((range.start - start) as usize..(range.end - start) as usize)
    }

    pub fn dictionary(&self, column: usize) -> Result<&Dictionary, Damage> {
        self.directory.dictionaries.get(column).ok_or_else(|| bad("dictionary"))
    }

    pub fn entries<const N: usize>(&self, column: usize) -> Result<Entries<'_, N>, Damage> {
        let dictionary = self.dictionary(column)?;
        let piece = |nth| self.get(&dictionary.piece_range(nth)).unwrap_or_default().as_chunks().0;
        let entries = Entries { pieces: (0..dictionary.pieces()).map(piece).collect(), len: dictionary.len as usize };
        (usize::from(dictionary.width) == N).then_some(entries).ok_or_else(|| bad("dictionary"))
    }

    /// Checks what a search of a dictionary relies on: its entries rise, and its fences start its pieces. It must all be
    /// at hand.
    pub fn check_order<const N: usize>(&self, column: usize) -> Result<(), Damage> {
        let (pieces, fences) = (self.entries::<N>(column)?.pieces, self.dictionary(column)?.fences.as_chunks().0);
        let is_fenced = pieces.iter().skip(1).map(|piece| piece.first()).eq(fences.iter().map(Some));
        // The first eight bytes nearly always decide, at a quarter of the cost.
        let head = |entry: &[u8; N]| entry.first_chunk().copied().map(u64::from_be_bytes);
        let rises = pieces.into_iter().flatten().is_sorted_by(|a, b| head(a) < head(b) || a < b);
        (is_fenced && rises).then_some(()).ok_or_else(|| Damage("a dictionary is out of order".into()))
    }

    /// A page's body, whether it is bit-packed, and its number of rows.
    fn body(&self, page: usize, column: usize) -> Option<(&[u8], bool, usize)> {
        let page = self.directory.pages.get(page)?;
        let extent = page.extents.get(column)?;
        Some((self.get(&extent.range())?, extent.is_packed, page.cut.span.len() as usize))
    }

    /// A column with one `N`-byte value for each block.
    pub fn fixed<const N: usize>(&self, page: usize, column: usize) -> Result<&[[u8; N]], Damage> {
        let body = self.body(page, column).filter(|(body, _, rows)| body.len() == rows * N);
        body.map(|(body, ..)| body.as_chunks().0).ok_or_else(|| bad("values"))
    }

    /// A column with one number for each block.
    pub fn numbers(&self, page: usize, column: usize) -> Result<Vec<u32>, Damage> {
        let body = self.body(page, column);
        body.and_then(|(body, is_packed, rows)| numbers(body, is_packed, rows)).ok_or_else(|| bad("numbers"))
    }

    pub fn fixed_list<const N: usize>(&self, page: usize, column: usize) -> Result<List<&[[u8; N]]>, Damage> {
        self.list(page, column, |body, _, count| (body.len() == count * N).then_some(body.as_chunks().0))
    }

    /// A list of numbers or dictionary IDs.
    pub fn number_list(&self, page: usize, column: usize) -> Result<List<Vec<u32>>, Damage> {
        self.list(page, column, numbers)
    }

    /// A column of blobs as it stands: each after its length in four bytes.
    pub fn blobs(&self, page: usize, column: usize) -> Result<&[u8], Damage> {
        self.body(page, column).map(|(body, ..)| body).ok_or_else(|| bad("blobs"))
    }

    fn list<'a, T>(
        &'a self,
        page: usize,
        column: usize,
        read: impl FnOnce(&'a [u8], bool, usize) -> Option<T>,
    ) -> Result<List<T>, Damage> {
        let list = self.body(page, column).and_then(|(mut body, is_packed, rows)| {
            let (_repetition, mut definition) = (take_sized(&mut body)?, take_sized(&mut body)?);
            let mut borders = vec![0];
            for row in 0..rows {
                let (run, level) =
                    (varint::take::<u32>(&mut definition)? as usize >> 1, *definition.split_off_first()?);
                borders.push(borders[row] + if level == 0 { 0 } else { run });
            }
            Some(List { values: read(body, is_packed, borders[rows])?, borders })
        });
        list.ok_or_else(|| bad("lists"))
    }
}

fn numbers(body: &[u8], is_packed: bool, count: usize) -> Option<Vec<u32>> {
    if is_packed {
        return bits::unpack(body, count);
    }
    (body.len() == count * size_of::<u32>())
        .then(|| body.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect())
}

fn take_sized<'a>(body: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = u32::from_le_bytes(*body.split_off(..4)?.first_chunk()?);
    body.split_off(..len as usize)
}

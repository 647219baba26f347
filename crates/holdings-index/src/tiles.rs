//! Cuts a patch's postings into files: as few as keep a look-up short, with levels of sums above them.

use crate::definition::{Definition, Name};
use crate::file;
use crate::schedule::FAN_IN;
use crate::section::{self, Excerpt, Malformed, SectionWriter};
use bytes::Bytes;
use corvid::{Height, Span};
use itertools::Itertools;
use ledger::Contracts;
use std::sync::Arc;

/// About the most that one fund has in a tile of legs. A look-up may have to add up all of it.
const SECTION_BYTES: usize = 1 << 20;

/// A file that is ready to store.
pub struct Written {
    pub span: Span,
    pub is_sum: bool,
    pub bytes: Bytes,
}

/// A span, with a section for each definition.
type Sections = (Span, Vec<Bytes>);

/// Takes a patch's legs in the order of their blocks. Pure CPU.
pub struct Tiler {
    /// In the order of their keys.
    definitions: Vec<Arc<Definition>>,
    contracts: Contracts,
    file_bytes: usize,
    /// The blocks that are in no tile yet, and each definition's excerpts of them.
    open: Span,
    excerpts: Vec<Vec<Excerpt>>,
    /// For each level, the tiles that are in no sum yet.
    unsummed: Vec<Vec<Sections>>,
    written: Vec<Written>,
}

impl Tiler {
    pub fn new(definitions: Vec<Arc<Definition>>, contracts: Contracts, start: Height, file_bytes: usize) -> Self {
        let (open, excerpts) = (Span::new(start, start), vec![Vec::new(); definitions.len()]);
        Self { definitions, contracts, file_bytes, open, excerpts, unsummed: Vec::new(), written: Vec::new() }
    }

    /// Takes the excerpts of the next blocks, up to `end`, and gives the files that they complete.
    pub fn push(&mut self, excerpts: Vec<Vec<Excerpt>>, end: Height, is_last: bool) -> Result<Vec<Written>, Malformed> {
        self.excerpts.iter_mut().zip(excerpts).for_each(|(open, more)| open.extend(more));
        self.open.end = end;
        let sizes = || self.excerpts.iter().map(|excerpts| excerpts.iter().map(|it| it.section.len()).sum::<usize>());
        let of_funds = sizes().zip(&self.definitions).filter(|(_, it)| matches!(it.name, Name::Fund { .. }));
        let largest = of_funds.map(|(size, _)| size).max().unwrap_or(0);
        let count = (largest / SECTION_BYTES).max(sizes().sum::<usize>() / self.file_bytes);
        if count > 0 || is_last {
            self.cut((count as u64).clamp(1, self.open.len()))?;
        }
        let mut level = 0;
        while is_last && self.unsummed[level..].iter().map(Vec::len).sum::<usize>() > 1 {
            self.sum(level)?;
            level += 1;
        }
        Ok(std::mem::take(&mut self.written))
    }

    fn cut(&mut self, count: u64) -> Result<(), Malformed> {
        let borders = (0..=count).map(|nth| self.open.start + self.open.len() * nth / count);
        let spans: Vec<Span> = borders.tuple_windows().map(|(start, end)| Span::new(start, end)).collect();
        let mut tiles: Vec<Sections> = spans.iter().map(|&span| (span, Vec::new())).collect();
        for (excerpts, definition) in self.excerpts.iter_mut().zip(&self.definitions) {
            for ((span, sections), section) in tiles.iter_mut().zip(split(&std::mem::take(excerpts), &spans)?) {
                sections.push(match definition.name {
                    Name::Fund { .. } => section,
                    // Of a list of emitters only the first blocks matter, which a sum keeps.
                    _ => section::sum(&[Excerpt { section, sources: *span }], *span)?,
                });
            }
        }
        self.open.start = self.open.end;
        for tile in tiles {
            self.write(&tile, false)?;
            self.hold(0, tile)?;
        }
        Ok(())
    }

    fn write(&mut self, (span, sections): &Sections, is_sum: bool) -> Result<(), Malformed> {
        let keyed: Vec<_> = self.definitions.iter().map(|it| it.key).zip(sections.iter().cloned()).collect();
        self.written.push(Written { span: *span, is_sum, bytes: file::write(&keyed, &self.contracts)? });
        Ok(())
    }

    fn hold(&mut self, level: usize, tile: Sections) -> Result<(), Malformed> {
        self.unsummed.resize(self.unsummed.len().max(level + 1), Vec::new());
        self.unsummed[level].push(tile);
        if self.unsummed[level].len() == FAN_IN { self.sum(level) } else { Ok(()) }
    }

    /// Passes a level's tiles up, as one.
    fn sum(&mut self, level: usize) -> Result<(), Malformed> {
        let mut tiles = std::mem::take(&mut self.unsummed[level]);
        let [(first, _), .., (last, _)] = tiles[..] else {
            return tiles.pop().map_or(Ok(()), |only| self.hold(level + 1, only));
        };
        let span = Span::new(first.start, last.end);
        let excerpts = |nth: usize| {
            tiles.iter().map(|(span, all)| Excerpt { section: all[nth].clone(), sources: *span }).collect_vec()
        };
        let sums = (span, (0..self.definitions.len()).map(|nth| section::sum(&excerpts(nth), span)).try_collect()?);
        self.write(&sums, true)?;
        self.hold(level + 1, sums)
    }
}

/// A section for each of `spans`, which follow one another and hold all of the excerpts' postings.
fn split(excerpts: &[Excerpt], spans: &[Span]) -> Result<Vec<Bytes>, Malformed> {
    let mut writers: Vec<SectionWriter> = spans.iter().map(|span| SectionWriter::new(span.start)).collect();
    section::merge_with_items(excerpts, |token, postings, items| {
        postings.sort_by_key(|posting| posting.source);
        items.sort_by_key(|(_, posting)| posting.source);
        let (mut postings, mut items) = (&postings[..], &items[..]);
        while let Some(first) =
            postings.first().into_iter().chain(items.first().map(|it| &it.1)).map(|it| it.source).min()
        {
            let nth = spans.partition_point(|span| span.end <= first);
            let end = spans[nth].end;
            let (own, of_items);
            (own, postings) = postings.split_at(postings.partition_point(|posting| posting.source < end));
            (of_items, items) = items.split_at(items.partition_point(|(_, posting)| posting.source < end));
            writers[nth].push(&token, own, of_items);
        }
    })?;
    Ok(writers.into_iter().map(SectionWriter::finish).collect())
}

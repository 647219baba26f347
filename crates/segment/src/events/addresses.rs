//! A page's contracts or addresses as they are read: a dictionary, and each use's place in it.
//!
//! An entry that is not a listed contract is stored in two parts. Its *tag*, the last two bytes, is in a narrow column of
//! the page, where a search can go through all of them cheaply. The rest is a *cell*: the 18 bytes at some multiple of 18
//! in the file, in this page or in one of those just before it.

use super::References;
use super::references::{self, Source};
use super::{ADDRESS_CELLS, ADDRESS_TAGS, ADDRESSES, CONTRACT_CELLS, CONTRACT_TAGS, CONTRACTS, PARTIES, TOKENS};
use crate::Damage;
use crate::lanes::{self, LANES};
use crate::pages::Chunks;
use fearless_simd::{Level, dispatch};
use ledger::Contracts;
use std::hint::select_unpredictable;
use std::ops::Range;

/// In place of the ID of a contract that is stored as an address.
pub const INLINE: u32 = Contracts::UNLISTED;

pub(super) const TAG_BYTES: usize = 2;
pub(super) const CELL_BYTES: usize = 20 - TAG_BYTES;
/// How far before a page the cells that it uses may lie. A scan keeps those cells, about a third of the bytes.
pub const WINDOW_BYTES: u64 = 8 << 20;

/// Of an address or a hash. Leading bytes are often zeros by choice.
#[inline(always)]
pub fn tag<const N: usize>(value: &[u8; N]) -> u16 {
    u16::from_le_bytes(*value.last_chunk().expect("a value has two bytes"))
}

/// The columns of one of a page's two dictionaries.
#[derive(Clone, Copy)]
pub(super) struct Columns {
    /// The references of transfers, and of the other events.
    pub references: [usize; 2],
    tags: usize,
    pub cells: usize,
}

pub(super) const OF_CONTRACTS: Columns =
    Columns { references: [TOKENS, CONTRACTS], tags: CONTRACT_TAGS, cells: CONTRACT_CELLS };
pub(super) const OF_ADDRESSES: Columns =
    Columns { references: [PARTIES, ADDRESSES], tags: ADDRESS_TAGS, cells: ADDRESS_CELLS };

#[derive(Default)]
pub struct Addresses {
    /// For each use, its entry.
    pub ids: Vec<u32>,
    /// A few may be repeated.
    pub entries: Vec<[u8; 20]>,
    /// For each entry, its ID among the ledger's [`Contracts`], or [`INLINE`].
    pub shared: Vec<u32>,
    /// For each entry, its tag, or the low bits of its ID.
    pub tags: Vec<u16>,
    /// For each entry, the number of its cell in the file. That of a listed one is not before `own`.
    cells: Vec<u32>,
    /// The run of cells that is read in one piece.
    own: Range<u32>,
}

impl Addresses {
    /// The contracts of a page's transfers, and perhaps then of its other events, without their entries.
    pub fn of_contracts(chunks: &Chunks<'_>, only_transfers: bool) -> Result<Self, Damage> {
        Self::outline(chunks, OF_CONTRACTS, &uses_of_contracts(chunks, only_transfers), chunks.directory.contracts.len)
    }

    /// Just the contracts of the events with these ranks.
    pub(super) fn seek_contracts(chunks: &Chunks<'_>, ranks: &[u32]) -> Result<Self, Damage> {
        let uses = uses_of_contracts(chunks, ranks.iter().all(|&rank| rank < chunks.cut.transfers));
        let (all, ranks) = (References::read(chunks, OF_CONTRACTS.references, &uses)?, ranks.iter());
        Self::seek(chunks, OF_CONTRACTS, &all, ranks.map(|&rank| rank as usize), chunks.directory.contracts.len)
    }

    /// What [`Addresses::select`] would give of an outline.
    pub(super) fn seek(
        chunks: &Chunks<'_>,
        columns: Columns,
        all: &References,
        uses: impl Iterator<Item = usize>,
        listed: u32,
    ) -> Result<Self, Damage> {
        let (mut some, tags) = (Self::none(), chunks.fixed(columns.tags)?);
        for nth in uses {
            let found = all.entry(nth).and_then(|entry| all.source(entry)).and_then(|(source, [cells, tagged])| {
                let stored = || tags.get(tagged as usize).copied().map(u16::from_le_bytes);
                Some((source, cells, if source.is_listed() { source.value() as u16 } else { stored()? }))
            });
            let (source, cells, tag) = found.ok_or_else(|| chunks.damage(columns.tags))?;
            some.push(source.0, tag, cells);
        }
        let [first, base] = first_cells(chunks, columns);
        let is_sound = locate(&mut some.shared, &mut some.cells, first, base, listed);
        some.shared.iter().zip(&mut some.cells).filter(|it| *it.0 != INLINE).for_each(|it| *it.1 = some.own.start);
        is_sound.then_some(some).ok_or_else(|| chunks.damage(columns.cells))
    }

    /// Reads so many `uses` from the first or both columns of references, whose IDs must be under `listed`.
    pub(super) fn outline(chunks: &Chunks<'_>, columns: Columns, uses: &[usize], listed: u32) -> Result<Self, Damage> {
        // A reference takes at least half a byte, whatever a damaged page claims.
        let most = columns.references.iter().map(|&column| 2 * chunks.range(column).count()).sum();
        let room = uses.iter().sum::<usize>().min(most) + LANES;
        let (mut ids, mut sources) = (Vec::with_capacity(room), Vec::with_capacity(room));
        for (&column, &count) in columns.references.iter().zip(uses) {
            chunks.read(column, |bytes| references::take(Level::new(), bytes, count, &mut ids, &mut sources))?;
        }
        let (room, [first, base]) = (chunks.range(columns.cells), first_cells(chunks, columns));
        let mut cells = lanes::sums_before(sources.iter().map(|&source| (Source(source) == Source::NEW).into()));
        let own = first..first.saturating_add(cells.pop().unwrap_or(0));
        let mut shared = sources;
        let is_sound = dispatch!(Level::new(), _ => locate(&mut shared, &mut cells, first, base, listed));
        if !is_sound || bytes_of(own.clone()).end > room.end {
            return Err(chunks.damage(columns.cells));
        }
        let tags = tags(&shared, chunks.fixed(columns.tags)?, listed).ok_or_else(|| chunks.damage(columns.tags))?;
        Ok(Self { ids, entries: Vec::new(), shared, tags, cells, own })
    }

    #[inline(always)]
    pub fn get(&self, nth: usize) -> &[u8; 20] {
        &self.entries[self.ids[nth] as usize]
    }

    /// The entries whose cells are before that run, and are read one by one.
    fn earlier(&self) -> Vec<u32> {
        let first = self.own.start;
        lanes::places(self.cells.iter().map(move |&cell| cell < first))
    }

    fn cell(&self, entry: u32) -> Range<u64> {
        let cell = self.cells[entry as usize];
        bytes_of(cell..cell + 1)
    }

    /// Just some uses, each with an entry of its own.
    pub(super) fn select(&self, uses: impl Iterator<Item = usize>) -> Self {
        let mut some = Self::none();
        for entry in uses.map(|nth| self.ids[nth] as usize) {
            let cell = if self.shared[entry] == INLINE { self.cells[entry] } else { some.own.start };
            some.push(self.shared[entry], self.tags[entry], cell);
        }
        some
    }

    /// Of just some uses: leaves the cell of one unread, since the caller knows its address. It says whether the tag agrees.
    pub fn presume(&mut self, nth: usize, address: &[u8; 20]) -> bool {
        let entry = self.ids[nth] as usize;
        self.cells[entry] = self.own.start;
        self.tags[entry] == tag(address)
    }

    fn none() -> Self {
        Self { own: u32::MAX..u32::MAX, ..Self::default() }
    }

    /// Adds a use with an entry of its own.
    fn push(&mut self, shared: u32, tag: u16, cell: u32) {
        self.ids.push(self.shared.len() as u32);
        self.shared.push(shared);
        self.tags.push(tag);
        self.cells.push(cell);
    }

    /// Adds the bytes of the file that the entries need.
    pub(super) fn add_ranges(&self, ranges: &mut Vec<Range<u64>>) {
        ranges.push(bytes_of(self.own.clone()));
        ranges.extend(self.earlier().into_iter().map(|entry| self.cell(entry)));
    }

    /// Puts the entries together. Without `contracts`, the listed ones are zeros.
    pub(super) fn fill(&mut self, chunks: &Chunks<'_>, contracts: Option<&Contracts>) -> Option<()> {
        // Each entry is first made as if it had a cell of the run, which saves a branch.
        let own = Some(chunks.get(&bytes_of(self.own.clone()))?.as_chunks().0).filter(|own| !own.is_empty());
        let (own, first) = (own.unwrap_or(&[[0; CELL_BYTES]]), self.own.start);
        let near = |cell: u32| &own[(cell.wrapping_sub(first) as usize).min(own.len() - 1)];
        let mut entries = Vec::new();
        if contracts.is_none() && self.shared.iter().fold(INLINE, |all, id| all & id) != INLINE {
            entries.resize(self.shared.len(), [0; 20]);
            for entry in lanes::places(self.shared.iter().map(|&id| id == INLINE)).into_iter().map(|it| it as usize) {
                entries[entry] = join(near(self.cells[entry]), self.tags[entry]);
            }
        } else {
            entries.extend(self.cells.iter().zip(&self.tags).map(|(&cell, &tag)| join(near(cell), tag)));
        }
        copy_scattered::<CELL_BYTES>(&mut entries, &self.earlier(), |entry| {
            chunks.get(&self.cell(entry))?.first_chunk()
        })?;
        if let Some(all) = contracts {
            let listed = lanes::places(self.shared.iter().map(|&id| id != INLINE));
            copy_scattered(&mut entries, &listed, |entry| Some(&all.get(self.shared[entry as usize])?.0.0))?;
        }
        self.entries = entries;
        Some(())
    }
}

fn uses_of_contracts(chunks: &Chunks<'_>, only_transfers: bool) -> Vec<usize> {
    let uses = [chunks.cut.transfers, chunks.cut.events - chunks.cut.transfers].map(|count| count as usize);
    uses[..2 - usize::from(only_transfers)].to_vec()
}

/// The number of a page's first cell of its own, and of the first that is not wholly before the page.
fn first_cells(chunks: &Chunks<'_>, columns: Columns) -> [u32; 2] {
    let cell = CELL_BYTES as u64;
    [chunks.range(columns.cells).start.div_ceil(cell) as u32, (chunks.range(0).start / cell) as u32]
}

/// Starts `some` entries with bytes that have left the cache. A loop that only copies waits for many of them at once.
#[inline(always)]
fn copy_scattered<'a, const N: usize>(
    entries: &mut [[u8; 20]],
    some: &[u32],
    find: impl Fn(u32) -> Option<&'a [u8; N]>,
) -> Option<()> {
    let mut sources = vec![&[0; N]; some.len()];
    for (source, &entry) in sources.iter_mut().zip(some) {
        *source = find(entry)?;
    }
    for (source, &entry) in sources.into_iter().zip(some) {
        entries[entry as usize][..N].copy_from_slice(source);
    }
    Some(())
}

/// Turns each [`Source`] into an ID, and each count of new cells before it into a cell's number. The page's own start at
/// `first`, and the earlier ones end at `base`. It says whether all are in the file, or under `listed`.
#[inline(always)]
fn locate(sources: &mut [u32], cells: &mut [u32], first: u32, base: u32, listed: u32) -> bool {
    let mut faults = 0u32;
    for (id, cell) in sources.iter_mut().zip(cells) {
        let (is_new, is_listed, value) = (Source(*id) == Source::NEW, Source(*id).is_listed(), Source(*id).value());
        faults |= u32::from(!is_new & select_unpredictable(is_listed, value >= listed, value.wrapping_sub(1) >= base));
        *cell = select_unpredictable(is_new | is_listed, cell.wrapping_add(first), base.wrapping_sub(value));
        *id = select_unpredictable(is_listed, value, INLINE);
    }
    faults == 0
}

/// The inverse of taking a value's [`tag`] off.
#[inline(always)]
pub(super) fn join<const CELL: usize, const N: usize>(cell: &[u8; CELL], tag: u16) -> [u8; N] {
    let mut value = [0; N];
    value[..CELL].copy_from_slice(cell);
    value[CELL..].copy_from_slice(&tag.to_le_bytes());
    value
}

/// [`Addresses::tags`], from those `stored` for the entries without an ID.
fn tags(shared: &[u32], stored: &[[u8; TAG_BYTES]], listed: u32) -> Option<Vec<u16>> {
    let first = |count| Some(stored.get(..count)?.iter().map(|&tag| u16::from_le_bytes(tag)));
    if listed == 0 {
        return first(shared.len()).map(Vec::from_iter);
    }
    let mut tags = Vec::from_iter(shared.iter().map(|&id| id as u16));
    let inline = lanes::places(shared.iter().map(|&id| id == INLINE));
    first(inline.len())?.zip(inline).for_each(|(tag, entry)| tags[entry as usize] = tag);
    Some(tags)
}

fn bytes_of(cells: Range<u32>) -> Range<u64> {
    u64::from(cells.start) * CELL_BYTES as u64..u64::from(cells.end) * CELL_BYTES as u64
}

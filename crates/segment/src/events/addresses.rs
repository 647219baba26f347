//! A page's contracts or addresses as they are read: a dictionary, and each use's place in it.
//!
//! An entry that is not a listed contract is stored in two parts. Its *tag*, the last two bytes, is in a narrow column of
//! the page, where a search can go through all of them cheaply. The rest is a *cell*: the 18 bytes at some multiple of 18
//! in the file, in this page or in one of those just before it.

use super::references::{self, Source};
use super::{ADDRESS_CELLS, ADDRESS_TAGS, ADDRESSES, CONTRACT_CELLS, CONTRACT_TAGS, CONTRACTS, PARTIES, TOKENS, pick};
use crate::Damage;
use crate::pages::Chunks;
use ledger::Contracts;
use std::hint::select_unpredictable;
use std::ops::Range;

/// In place of the ID of a contract that is stored as an address.
pub const INLINE: u32 = Contracts::UNLISTED;

pub(super) const TAG_BYTES: usize = 2;
pub(super) const CELL_BYTES: usize = 20 - TAG_BYTES;
/// How far before a page the cells that it uses may lie. A scan keeps so much of what it has read.
pub const WINDOW_BYTES: u64 = 4 << 20;

/// Of an address or a hash. Leading bytes are often zeros by choice.
#[inline(always)]
pub fn tag<const N: usize>(value: &[u8; N]) -> u16 {
    u16::from_le_bytes(*value.last_chunk().expect("a value has two bytes"))
}

/// The columns of one of a page's two dictionaries.
#[derive(Clone, Copy)]
pub(super) struct Columns {
    /// The references of transfers, and of the other events.
    references: [usize; 2],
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
    /// A few may be repeated. One that no wanted event uses may be left as zeros.
    pub entries: Vec<[u8; 20]>,
    /// For each entry, its ID among the ledger's [`Contracts`], or [`INLINE`].
    pub shared: Vec<u32>,
    /// For each entry, its tag, or the low bits of its ID.
    pub tags: Vec<u16>,
    /// For each entry, the number of its cell in the file. A listed one has some cell of this page.
    cells: Vec<u32>,
    /// The page's own cells that these entries use.
    own: Range<u32>,
}

impl Addresses {
    /// The contracts of a page's transfers, and perhaps then of its other events, without their entries.
    pub fn of_contracts(chunks: &Chunks<'_>, only_transfers: bool) -> Result<Self, Damage> {
        let uses = [chunks.cut.transfers, chunks.cut.events - chunks.cut.transfers].map(|count| count as usize);
        Self::outline(chunks, OF_CONTRACTS, &uses[..2 - usize::from(only_transfers)], chunks.directory.contracts.len)
    }

    /// Reads so many `uses` from the first or both columns of references, whose IDs must be under `listed`.
    pub(super) fn outline(chunks: &Chunks<'_>, columns: Columns, uses: &[usize], listed: u32) -> Result<Self, Damage> {
        let (mut ids, mut sources) = (Vec::new(), Vec::new());
        for (&column, &count) in columns.references.iter().zip(uses) {
            chunks.read(column, |bytes| references::take(bytes, count, &mut ids, &mut sources))?;
        }
        let (stored, room) = (chunks.fixed::<TAG_BYTES>(columns.tags)?, chunks.range(columns.cells));
        let first = room.start.div_ceil(CELL_BYTES as u64) as u32;
        let base = (chunks.range(0).start / CELL_BYTES as u64) as u32;
        let id = |source: &Source| if source.is_listed() { source.value() } else { INLINE };
        let shared: Vec<u32> = sources.iter().map(id).collect();
        let (mut tags, mut cells) = (vec![0; sources.len()], vec![0; sources.len()]);
        let (padded, mut next, mut tagged) = ([stored, &[[0; TAG_BYTES]]].concat(), first, 0usize);
        for ((&source, tag), cell) in sources.iter().zip(&mut tags).zip(&mut cells) {
            let own = u16::from_le_bytes(*padded.get(tagged).ok_or_else(|| chunks.damage(columns.tags))?);
            let (is_new, is_listed) = (source == Source::NEW, source.is_listed());
            *tag = select_unpredictable(is_listed, source.value() as u16, own);
            *cell = select_unpredictable(is_new | is_listed, next, base.wrapping_sub(source.value()));
            (next, tagged) = (next.wrapping_add(is_new.into()), tagged.wrapping_add((!is_listed).into()));
        }
        let is_known = |it: &Source| {
            (*it == Source::NEW) | if it.is_listed() { it.value() < listed } else { it.value().wrapping_sub(1) < base }
        };
        if !sources.iter().fold(bytes_of(first..next).end <= room.end, |all, source| all & is_known(source)) {
            return Err(chunks.damage(columns.cells));
        }
        Ok(Self { ids, entries: Vec::new(), shared, tags, cells, own: first..next })
    }

    #[inline(always)]
    pub fn get(&self, nth: usize) -> &[u8; 20] {
        &self.entries[self.ids[nth] as usize]
    }

    /// The entries whose cells are in earlier pages.
    fn earlier(&self) -> Vec<u32> {
        let (cells, first) = (&self.cells[..], self.own.start);
        pick(0..cells.len() as u32, |entry| cells[entry as usize] < first)
    }

    fn cell(&self, entry: u32) -> Range<u64> {
        let cell = self.cells[entry as usize];
        bytes_of(cell..cell + 1)
    }

    /// Adds the bytes of the file that some entries need, or else all.
    pub(super) fn add_ranges(&self, entries: Option<&[u32]>, ranges: &mut Vec<Range<u64>>) {
        let is_inline = |&&entry: &&u32| self.shared[entry as usize] == INLINE;
        match entries {
            Some(entries) => ranges.extend(entries.iter().filter(is_inline).map(|&entry| self.cell(entry))),
            None => {
                ranges.push(bytes_of(self.own.clone()));
                ranges.extend(self.earlier().into_iter().map(|entry| self.cell(entry)));
            }
        }
    }

    /// Puts some entries together, or else all. Without `contracts`, the listed ones are left as zeros.
    pub(super) fn fill(
        &mut self,
        chunks: &Chunks<'_>,
        contracts: Option<&Contracts>,
        some: Option<&[u32]>,
    ) -> Option<()> {
        let mut entries = vec![[0; 20]; self.cells.len()];
        let (shared, tags) = (&self.shared[..entries.len()], &self.tags[..entries.len()]);
        let is_listed = |entry: u32| shared[entry as usize] != INLINE;
        let (single, listed) = match some {
            Some(some) => some.iter().partition(|&&entry| !is_listed(entry)),
            None => {
                let own = chunks.get(&bytes_of(self.own.clone()))?.as_chunks().0;
                for (((entry, &cell), &tag), &id) in entries.iter_mut().zip(&self.cells).zip(tags).zip(shared) {
                    let cell = own.get((cell.wrapping_sub(self.own.start) as usize).min(own.len().wrapping_sub(1)));
                    let (cell, tag) = select_unpredictable(id == INLINE, (cell.unwrap_or(&[0; _]), tag), (&[0; _], 0));
                    join(cell, tag, entry);
                }
                (self.earlier(), contracts.map_or(Vec::new(), |_| pick(0..entries.len() as u32, is_listed)))
            }
        };
        for entry in single {
            join(chunks.get(&self.cell(entry))?.first_chunk()?, tags[entry as usize], &mut entries[entry as usize]);
        }
        if let Some(contracts) = contracts {
            for entry in listed {
                entries[entry as usize] = contracts.get(shared[entry as usize])?.0.0;
            }
        }
        self.entries = entries;
        Some(())
    }
}

#[inline(always)]
fn join(cell: &[u8; CELL_BYTES], tag: u16, entry: &mut [u8; 20]) {
    entry[..CELL_BYTES].copy_from_slice(cell);
    entry[CELL_BYTES..].copy_from_slice(&tag.to_le_bytes());
}

fn bytes_of(cells: Range<u32>) -> Range<u64> {
    u64::from(cells.start) * CELL_BYTES as u64..u64::from(cells.end) * CELL_BYTES as u64
}

//! Makes a page's dictionary of contracts or of addresses, and finds where each entry can be had most cheaply.

use super::addresses::{CELL_BYTES, INLINE, TAG_BYTES, WINDOW_BYTES};
use super::numbering::Numbering;
use super::references::{self, Source};
use crate::lanes::{self, LANES};
use crate::scratch;
use corvid::{PREFETCH_DISTANCE, prefetch};
use fearless_simd::{Level, dispatch};
use std::hint::select_unpredictable;

pub const MIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// The size of the table of earlier pages' cells. A window has about half as many.
const HISTORY_BITS: u32 = 17;
/// The bits of a slot there that hold more of the hash, so that few cells are looked at in vain.
const CHECK_BITS: u32 = 8;
const CHECK: u32 = (1 << CHECK_BITS) - 1;

#[inline(always)]
pub fn part<const N: usize>(bytes: &[u8; N], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("it is inside"))
}

/// Writes one of the two dictionaries, page after page.
#[derive(Default)]
pub struct Dictionary {
    /// For each hash, the low bits of the latest cell that had it, above [`CHECK_BITS`]. A lone page does without.
    history: Option<Box<[u32; 1 << HISTORY_BITS]>>,
    /// Of the open page, as is the rest.
    ids: Vec<u32>,
    /// Each entry's [`Source`].
    sources: Vec<u32>,
    /// The entries that the columns so far have used.
    used: u32,
    tags: Vec<[u8; TAG_BYTES]>,
    /// The entries that need a new cell, each with its hash.
    new: Vec<(u32, u32)>,
    /// The number of the first of those cells in the file.
    first_cell: u32,
}

impl Dictionary {
    /// Enters the cells that were last written into the history.
    fn remember_cells(&mut self) {
        if !self.new.is_empty() {
            let empty = || vec![0; 1 << HISTORY_BITS].try_into().expect("it has that length");
            let history = self.history.get_or_insert_with(empty);
            for (cell, (_, hash)) in (self.first_cell..).zip(self.new.drain(..)) {
                history[slot(hash)] = cell << CHECK_BITS | hash & CHECK;
            }
        }
    }

    /// Starts a page, and gives its entries.
    pub fn start<'a>(&mut self, numbering: Numbering<'a, '_>) -> &'a [[u8; 20]] {
        self.remember_cells();
        let entries = numbering.finish(&mut self.ids);
        self.used = 0;
        self.sources.clear();
        self.sources.resize(entries.len() + LANES, Source::NEW.0);
        entries
    }

    /// Notes each entry's ID in the contract dictionary, and gives the places of those that have none.
    pub fn list(&mut self, ids: &[u32]) -> Vec<u32> {
        for (source, &id) in self.sources.iter_mut().zip(ids) {
            *source = select_unpredictable(id == INLINE, Source::NEW, Source::listed(id)).0;
        }
        lanes::places(ids.iter().map(|&id| id == INLINE))
    }

    /// Looks in `file`, which ends where the page will start, for the cells of the `inline` entries.
    pub fn find_cells(&mut self, entries: &[[u8; 20]], inline: &[u32], file: &[u8]) {
        let cells = file.as_chunks::<CELL_BYTES>().0;
        // A slot must name a cell of this dictionary's columns. An unused one names cell 0, and a number may not wrap.
        let history = self.history.as_deref().filter(|_| (cells.len() as u32).leading_zeros() >= CHECK_BITS);
        let mut hashes = scratch::zeros(inline.len());
        self.tags.resize(inline.len(), [0; _]);
        for ((&nth, hash), tag) in inline.iter().zip(&mut hashes).zip(&mut self.tags) {
            let entry = &entries[nth as usize];
            (*hash, *tag) = (hash_of_cell(entry), super::tag(entry).to_le_bytes());
        }
        let mut distances =
            history.map_or_else(|| scratch::zeros(hashes.len()), |it| guess_distances(it, &hashes, cells.len() as u32));
        let likely = lanes::places(distances.iter().map(|&distance| distance > 0));
        let cell = |distance: u32| &cells[cells.len().wrapping_sub(distance as usize)];
        for (turn, &nth) in likely.iter().enumerate() {
            likely.get(turn + PREFETCH_DISTANCE).inspect(|&&later| prefetch(cell(distances[later as usize])));
            let (entry, distance) = (inline[nth as usize] as usize, &mut distances[nth as usize]);
            match entries[entry].starts_with(cell(*distance)) {
                true => self.sources[entry] = Source::earlier(*distance).0,
                false => *distance = 0,
            }
        }
        let new = lanes::places(distances.iter().map(|&distance| distance == 0));
        self.new.extend(new.iter().map(|&nth| (inline[nth as usize], hashes[nth as usize])));
    }

    /// What prefetches an address's slot for [`Dictionary::find_cells`].
    #[inline(always)]
    pub fn prefetcher(&self) -> impl Fn(&[u8; 20]) + Copy {
        let history = self.history.as_deref();
        move |address| history.into_iter().for_each(|history| prefetch(&history[slot(hash_of_cell(address))]))
    }

    /// Appends the references of some of the page's uses, which must be taken in order.
    pub fn put_references(&mut self, uses: impl std::slice::SliceIndex<[u32], Output = [u32]>, out: &mut Vec<u8>) {
        references::put(Level::new(), &self.ids[uses], &self.sources, &mut self.used, out);
    }

    pub fn put_tags(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.tags.as_flattened());
    }

    /// Appends the new cells to a file of `len` bytes, after zeros up to the next cell's place.
    pub fn put_cells(&mut self, entries: &[[u8; 20]], len: usize, out: &mut Vec<u8>) {
        let start = out.len() + len.next_multiple_of(CELL_BYTES) - len;
        out.resize(start + self.new.len() * CELL_BYTES, 0);
        for (cell, &(nth, _)) in out[start..].as_chunks_mut::<CELL_BYTES>().0.iter_mut().zip(&self.new) {
            cell.copy_from_slice(&entries[nth as usize][..CELL_BYTES]);
        }
        self.first_cell = len.div_ceil(CELL_BYTES) as u32;
        // Their slots are still in the cache. The first page's wait until it is clear that a second comes.
        if self.history.is_some() {
            self.remember_cells();
        }
    }
}

#[inline(always)]
fn slot(hash: u32) -> usize {
    (hash >> (u32::BITS - HISTORY_BITS)) as usize
}

#[inline(always)]
fn hash_of_cell(entry: &[u8; 20]) -> u32 {
    ((part(entry, 0) ^ part(entry, 10).rotate_left(29)).wrapping_mul(MIX) >> 32) as u32
}

/// For each hash, how far before the cell `end` one with that hash may be, or 0.
fn guess_distances(history: &[u32; 1 << HISTORY_BITS], hashes: &[u32], end: u32) -> Vec<u32> {
    let reach = (end - 1).min((WINDOW_BYTES / CELL_BYTES as u64) as u32);
    let mut slots: Vec<u32> = scratch::collect(hashes.iter().map(|&hash| history[slot(hash)]));
    dispatch!(Level::new(), _ => for (slot, hash) in slots.iter_mut().zip(hashes) {
        let distance = (end << CHECK_BITS | CHECK).wrapping_sub(*slot) >> CHECK_BITS;
        *slot = if ((*slot ^ hash) & CHECK == 0) & (distance <= reach) { distance } else { 0 };
    });
    slots
}

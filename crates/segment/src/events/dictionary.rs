//! Makes a page's dictionary of contracts or of addresses, and finds where each entry can be had most cheaply.

use super::addresses::{CELL_BYTES, INLINE, TAG_BYTES, WINDOW_BYTES};
use super::references::{self, Source};
use crate::lanes::{self, LANES};
use corvid::Address;
use fearless_simd::Level;
use ledger::Contracts;
use std::hint::select_unpredictable;

pub const MIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// The size of a page's table of addresses, which must stay in the cache beside them.
const SLOT_BITS: u32 = 15;
/// That of the table of earlier pages' cells. A window has about half as many.
const HISTORY_BITS: u32 = 17;
/// The bits of a slot there that hold more of the hash, so that few cells are looked at in vain.
const CHECK_BITS: u32 = 8;
const CHECK: u32 = (1 << CHECK_BITS) - 1;

/// Remembers one address for each value of a short hash, so it neither probes nor branches. Two that collide only
/// repeat an entry.
pub struct Numbering {
    /// The latest entry with each hash.
    slots: Box<[u16; 1 << SLOT_BITS]>,
    /// Changes with each use, so that two busy addresses do not collide in every page.
    salt: u64,
}

impl Numbering {
    pub fn new() -> Self {
        Self { slots: vec![0; 1 << SLOT_BITS].try_into().expect("it has that length"), salt: 0 }
    }

    /// Turns a page's addresses into their dictionary where they are, which leaves more of the cache to the rest.
    fn encode<'a>(&mut self, uses: &'a mut [[u8; 20]], ids: &mut [u32]) -> &'a mut [[u8; 20]] {
        let mut len = 0;
        // A huge page starts afresh before it has more entries than a slot can tell apart, or a reference reach.
        for (start, ids) in (0..).step_by(u16::MAX.into()).zip(ids.chunks_mut(u16::MAX.into())) {
            uses.copy_within(start..start + ids.len(), len);
            let entries = self.number(&mut uses[len..][..ids.len()], ids);
            if len > 0 {
                ids.iter_mut().for_each(|id| *id = id.wrapping_add(len as u32));
            }
            len += entries;
        }
        self.salt = self.salt.wrapping_add(MIX);
        &mut uses[..len]
    }

    /// Gives each address its ID, moves the entries to the start, and says how many they are.
    #[inline(never)]
    fn number(&mut self, uses: &mut [[u8; 20]], ids: &mut [u32]) -> usize {
        let (slots, salt, mut len) = (&mut *self.slots, self.salt, 1u32);
        // A slot that is not set names the first entry, which is as good as any other that differs.
        slots.fill(0);
        ids[0] = 0;
        for (nth, id) in (1..uses.len()).zip(&mut ids[1..]) {
            let address = uses[nth];
            let (first, middle, last) = (part(&uses[nth], 0), part(&uses[nth], 8), part(&uses[nth], 12));
            let hash = (first ^ last.rotate_left(29) ^ salt).wrapping_mul(MIX);
            let slot = &mut slots[(hash >> (u64::BITS - SLOT_BITS)) as usize];
            let known = &uses[usize::from(*slot)];
            let is_known = (part(known, 0) ^ first) | (part(known, 8) ^ middle) | (part(known, 12) ^ last) == 0;
            *id = select_unpredictable(is_known, u32::from(*slot), len);
            uses[len as usize] = address;
            (*slot, len) = (*id as u16, len.wrapping_add((!is_known).into()));
        }
        len as usize
    }
}

#[inline(always)]
fn part<const N: usize>(bytes: &[u8; N], at: usize) -> u64 {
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
    pub fn number<'a>(&mut self, numbering: &mut Numbering, uses: &'a mut [[u8; 20]]) -> &'a [[u8; 20]] {
        self.remember_cells();
        self.ids.resize(uses.len(), 0);
        let entries = numbering.encode(uses, &mut self.ids);
        self.used = 0;
        self.sources.clear();
        self.sources.resize(entries.len() + LANES, Source::NEW.0);
        entries
    }

    /// Notes the IDs of the entries that `contracts` has, and gives the places of the others.
    pub fn list(&mut self, entries: &[[u8; 20]], contracts: &Contracts) -> Vec<u32> {
        let mut ids = Vec::with_capacity(entries.len());
        contracts.ids_of(&Vec::from_iter(entries.iter().map(Address::from)), &mut ids);
        for (source, &id) in self.sources.iter_mut().zip(&ids) {
            *source = select_unpredictable(id == INLINE, Source::NEW, Source::listed(id)).0;
        }
        lanes::places(ids.iter().map(|&id| id == INLINE))
    }

    /// Looks in `file`, which ends where the page will start, for the cells of the `inline` entries.
    pub fn find_cells(&mut self, entries: &[[u8; 20]], inline: &[u32], file: &[u8]) {
        let mut hashes = vec![0; inline.len()];
        self.tags.resize(inline.len(), [0; _]);
        for ((&nth, hash), tag) in inline.iter().zip(&mut hashes).zip(&mut self.tags) {
            let entry = &entries[nth as usize];
            *hash = ((part(entry, 0) ^ part(entry, 10).rotate_left(29)).wrapping_mul(MIX) >> 32) as u32;
            *tag = super::tag(entry).to_le_bytes();
        }
        let cells = file.as_chunks::<CELL_BYTES>().0;
        let mut distances = self.guess_distances(&hashes, cells.len() as u32);
        let likely = lanes::places(distances.iter().map(|&distance| distance > 0));
        // The cells have left the cache, and a loop that only loads them waits for many at once.
        let found =
            Vec::from_iter(likely.iter().map(|&nth| cells[cells.len().wrapping_sub(distances[nth as usize] as usize)]));
        for (&nth, cell) in likely.iter().zip(&found) {
            let (entry, distance) = (inline[nth as usize] as usize, &mut distances[nth as usize]);
            match entries[entry].starts_with(cell) {
                true => self.sources[entry] = Source::earlier(*distance).0,
                false => *distance = 0,
            }
        }
        let new = lanes::places(distances.iter().map(|&distance| distance == 0));
        self.new.extend(new.iter().map(|&nth| (inline[nth as usize], hashes[nth as usize])));
    }

    /// For each hash, how far before the cell `end` one with that hash may be, or 0.
    fn guess_distances(&self, hashes: &[u32], end: u32) -> Vec<u32> {
        // A slot must name a cell of this dictionary's columns. An unused one names cell 0, and a number may not wrap.
        let history = self.history.as_ref().filter(|_| end.leading_zeros() >= CHECK_BITS);
        let Some(history) = history else { return vec![0; hashes.len()] };
        let reach = (end - 1).min((WINDOW_BYTES / CELL_BYTES as u64) as u32);
        let mut slots: Vec<u32> = hashes.iter().map(|&hash| history[slot(hash)]).collect();
        for (slot, hash) in slots.iter_mut().zip(hashes) {
            let distance = (end << CHECK_BITS | CHECK).wrapping_sub(*slot) >> CHECK_BITS;
            *slot = if ((*slot ^ hash) & CHECK == 0) & (distance <= reach) { distance } else { 0 };
        }
        slots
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

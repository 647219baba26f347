//! Keys in memory, on their way into a run.

use crate::format::{self, Entry, Layout, PAGE_BITS, key_of, prefix};
use crate::{Error, overlap};
use bytes::Bytes;
use corvid::Span;
use ledger::locator::{Checksum, Shape};
use ledger::runs::Summed;
use segment::PageKeys;

/// Keys are dealt by this many first bits, so that each tile of a run can be sorted within the cache.
const TILE_BITS: u32 = 10;

/// The pages whose keys are dealt together, within the cache.
const GROUP_PAGES: usize = 32;

/// The keys of a span of blocks, at five bytes each.
pub struct Batch {
    pub span: Span,
    /// Taken from the keys as they came, before anything was done to them.
    pub checksum: Checksum,
    pages: Vec<Span>,
    groups: Vec<Group>,
}

/// The entries of some neighbouring pages, by tile.
struct Group {
    first_page: u32,
    starts: Vec<u32>,
    entries: Vec<Dealt>,
}

/// The end of a key, and the number of a page within its group.
#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
struct Dealt(u32, u8);

impl Batch {
    /// Takes those of `pages` that reach into `span`. They must have every event there. Pure CPU.
    pub fn new(span: Span, pages: &[PageKeys]) -> Self {
        let pages: Vec<&PageKeys> = pages.iter().filter(|page| page.span.overlaps(span)).collect();
        let mut spans: Vec<Span> = pages.iter().map(|page| overlap(page.span, span)).collect();
        // Every run has a page.
        spans.extend(spans.is_empty().then_some(span));
        let mut checksum = Checksum::default();
        (0..).zip(&spans).for_each(|(page, &span)| format::tally_page(&mut checksum.pages, span, page));
        let groups = (0..).step_by(GROUP_PAGES).zip(pages.chunks(GROUP_PAGES));
        let groups = groups.map(|(first_page, pages)| Group::new(first_page, pages, &mut checksum)).collect();
        Self { span, checksum, pages: spans, groups }
    }

    /// Its entries, with an allowance for what it costs to have even none.
    pub fn weight(&self) -> u64 {
        self.checksum.entries.count + ((1 + self.groups.len() as u64) << TILE_BITS)
    }
}

impl Group {
    fn new(first_page: u32, pages: &[&PageKeys], checksum: &mut Checksum) -> Self {
        let (mut next, mut tally) = ([0u32; 1 << TILE_BITS], checksum.entries);
        for (page, keys) in (first_page..).zip(pages) {
            for &fingerprint in &keys.fingerprints {
                let count = &mut next[prefix(fingerprint, TILE_BITS) as usize];
                *count = count.wrapping_add(1);
                format::tally_entry(&mut tally, key_of(fingerprint) | u64::from(page));
            }
        }
        checksum.entries = tally;
        let total = next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let (starts, mut entries) = (next.into_iter().chain([total]).collect(), vec![Dealt::default(); total as usize]);
        for (page, keys) in (0..).zip(pages) {
            for &fingerprint in &keys.fingerprints {
                let at = &mut next[prefix(fingerprint, TILE_BITS) as usize];
                entries[*at as usize] = Dealt((fingerprint >> PAGE_BITS) as u32, page);
                *at = at.wrapping_add(1);
            }
        }
        Self { first_page, starts, entries }
    }
}

/// A run whose bytes have been read back and found to hold exactly its batches.
pub struct Built {
    pub shape: Shape,
    pub checksum: Checksum,
    pub shards: Vec<Bytes>,
}

/// Pure CPU.
pub fn build(batches: Vec<Batch>, shard_bits: u8) -> Result<Built, Error> {
    let (mut checksum, mut pages, mut groups) = (Checksum::default(), Vec::new(), Vec::new());
    for batch in &batches {
        checksum.append(batch.checksum);
        groups.extend(batch.groups.iter().map(|group| (pages.len() as u64 + u64::from(group.first_page), group)));
        pages.extend(&batch.pages);
    }
    let shape = format::shape_for(pages.len() as u32, checksum.entries.count, shard_bits);
    let tile_bits = Layout { shape, shard: 0 }.prefix_bits().min(TILE_BITS);
    let gather = |tile: u32, entries: &mut Vec<Entry>| {
        let finer = TILE_BITS - tile_bits;
        for tile in (tile << finer) as usize..((tile + 1) << finer) as usize {
            for &(first_page, group) in &groups {
                let dealt = &group.entries[group.starts[tile] as usize..group.starts[tile + 1] as usize];
                let base = (tile as u64) << (64 - TILE_BITS) | first_page;
                let entry = |&Dealt(key, page)| (base | u64::from(key) << PAGE_BITS).wrapping_add(page.into());
                entries.extend(dealt.iter().map(entry));
            }
        }
        Ok(())
    };
    let (mut shards, mut found) = (Vec::new(), Checksum::default());
    for layout in (0..shape.shards()).map(|shard| Layout { shape, shard }) {
        let pages = &pages[layout.pages().start as usize..layout.pages().end as usize];
        let bytes = format::write(layout, pages, checksum.entries.count >> shard_bits, tile_bits, gather)?;
        found.add_shard(format::read_back(layout, pages, &bytes).map_err(|_| Error::ReadBack)?);
        shards.push(bytes);
    }
    if found == checksum { Ok(Built { shape, checksum, shards }) } else { Err(Error::ReadBack) }
}

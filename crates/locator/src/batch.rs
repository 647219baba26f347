//! Keys in memory, on their way into a run.

use crate::format::{self, KEY_BITS, Layout, key_of, prefix};
use crate::{Error, Spans, overlap};
use bytes::Bytes;
use corvid::Span;
use ledger::locator::{Checksum, NUMBER_BITS, Shape};
use segment::PageKeys;

/// Keys are dealt by this many first bits, so that each tile of a run can be sorted within the cache.
const TILE_BITS: u32 = 10;

/// What the rest of a key leaves of 32 bits, for the number of a page within its group.
const GROUP_BITS: u32 = 32 - (KEY_BITS - TILE_BITS);

/// The keys of a span of blocks, at four bytes each.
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
    entries: Vec<u32>,
}

impl Batch {
    /// Takes those of `pages` that reach into `span`. They must have every event there. Pure CPU.
    pub fn new(span: Span, pages: &[PageKeys]) -> Self {
        let pages: Vec<&PageKeys> = pages.iter().filter(|page| page.span.overlaps(span)).collect();
        let mut spans: Vec<Span> = pages.iter().map(|page| overlap(page.span, span)).collect();
        // Every run has a page.
        spans.extend(spans.is_empty().then_some(span));
        let mut checksum = Checksum::default();
        (0..).zip(&spans).for_each(|(page, &span)| format::tally_page(&mut checksum.pages, span, page));
        let groups = (0..).step_by(1 << GROUP_BITS).zip(pages.chunks(1 << GROUP_BITS));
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
        let (starts, mut entries) = (next.into_iter().chain([total]).collect(), vec![0; total as usize]);
        for (page, keys) in (0..).zip(pages) {
            for &fingerprint in &keys.fingerprints {
                let at = &mut next[prefix(fingerprint, TILE_BITS) as usize];
                entries[*at as usize] = ((fingerprint >> NUMBER_BITS) as u32) << GROUP_BITS | page;
                *at = at.wrapping_add(1);
            }
        }
        Self { first_page, starts, entries }
    }
}

/// A run of one shard, whose bytes have been read back and found to hold exactly its batches.
pub struct Built {
    pub cover: Spans,
    pub shape: Shape,
    pub checksum: Checksum,
    pub bytes: Bytes,
}

/// Pure CPU.
pub fn build(batches: Vec<Batch>) -> Result<Built, Error> {
    let (mut checksum, mut pages, mut groups) = (Checksum::default(), Vec::new(), Vec::new());
    for batch in &batches {
        checksum.append(batch.checksum);
        groups.extend(batch.groups.iter().map(|group| (pages.len() as u64 + u64::from(group.first_page), group)));
        pages.extend(&batch.pages);
    }
    let shape = format::shape_for(pages.len() as u32, checksum.entries.count, 0);
    let layout = Layout { shape, shard: 0 };
    let tile_bits = layout.prefix_bits().min(TILE_BITS);
    let bytes = format::write(layout, &pages, checksum.entries.count, tile_bits, |tile, entries| {
        let finer = TILE_BITS - tile_bits;
        for tile in (tile << finer) as usize..((tile + 1) << finer) as usize {
            for &(first_page, group) in &groups {
                let dealt = &group.entries[group.starts[tile] as usize..group.starts[tile + 1] as usize];
                let base = (tile as u64) << (64 - TILE_BITS) | first_page;
                let page = |it: u32| u64::from(it % (1 << GROUP_BITS));
                entries.extend(
                    dealt.iter().map(|&it| (base | u64::from(it >> GROUP_BITS) << NUMBER_BITS).wrapping_add(page(it))),
                );
            }
        }
        Ok(())
    })?;
    let cover = Spans::union(batches.into_iter().map(|batch| batch.span).collect());
    if format::read_back(layout, &bytes)? != checksum {
        return Err(Error::ReadBack);
    }
    Ok(Built { cover, shape, checksum, bytes })
}

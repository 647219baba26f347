//! Reads rows and pages' spans from a run's files, through the store.

use crate::Error;
use crate::format::{self, Entry, Layout, Malformed, OFFSET_BYTES, Rows, key_of, prefix};
use bytes::Bytes;
use corvid::{B256, Span};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledger::locator::Run;
use ledger::{File, State};
use std::{ops::Range, sync::Arc};
use store::{Cache, LEAF_BYTES, Store};

/// The pages whose spans are read and kept together, and likewise the rows' offsets. A piece that is not kept costs one
/// small read, so the tables may outgrow the cache.
const PAGES_PER_PIECE: u32 = 512;
const ROWS_PER_PIECE: u32 = 1024;

/// Rows that start closer than this are read as one.
const NEAR_BYTES: u64 = 4 * LEAF_BYTES as u64;

/// The size to which a read may grow by taking in further rows.
const READ_BYTES: u64 = 1 << 20;

/// Rows of more bytes than this are decoded away from the async threads.
const SHORT_BYTES: usize = 64 << 10;

/// Reads that one piece of work has under way.
pub const READS_AT_ONCE: usize = 16;

#[derive(Clone, Copy)]
pub struct Shard<'a> {
    pub file: &'a File,
    pub layout: Layout,
}

impl<'a> Shard<'a> {
    pub fn of(view: &'a State, run: &Run, shard: u32) -> Result<Self, Error> {
        let file = run.shards.get(shard as usize).and_then(|&id| view.files.get(id)).ok_or(Malformed)?;
        Ok(Self { file, layout: Layout { shape: run.shape, shard } })
    }
}

/// Each shard of `run` that may have some of `keys`, with those. The keys are in order.
pub fn by_shard<'k>(run: &Run, keys: &'k [Entry]) -> impl Iterator<Item = (u32, &'k [Entry])> + use<'k> {
    let bits = run.shape.shard_bits.into();
    keys.chunk_by(move |&a, &b| prefix(a, bits) == prefix(b, bits)).map(move |keys| (prefix(keys[0], bits), keys))
}

pub struct Files {
    pub store: Arc<dyn Store>,
    /// The offsets of rows and the spans of pages, by their file's hash and their place in it.
    tables: Cache<(B256, Range<u64>), Bytes>,
}

impl Files {
    pub fn new(store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        Self { store, tables: store::cache(cache_bytes, |_, bytes| bytes.len()) }
    }

    async fn table(&self, file: &File, range: Range<u64>) -> Result<Bytes, Error> {
        // A copy does not keep the rest of the store's buffer alive.
        let read = async { Ok(Bytes::copy_from_slice(&self.store.read(file, range.clone()).await?)) };
        self.tables.get_or_insert_async(&(file.hash, range.clone()), read).await
    }

    async fn rows_at(&self, shard: Shard<'_>, first: u32, offsets: Bytes) -> Result<Rows, Error> {
        let end = format::offset_at(&offsets, (offsets.len() / OFFSET_BYTES).saturating_sub(1))?;
        let bytes = self.store.read(shard.file, format::offset_at(&offsets, 0)?..end).await?;
        Ok(Rows { layout: shard.layout, first, offsets, bytes })
    }

    /// Reads rows that are wanted once, and keeps nothing.
    pub async fn rows(&self, shard: Shard<'_>, rows: Range<u32>) -> Result<Rows, Error> {
        let offsets = self.store.read(shard.file, shard.layout.offset_bytes(rows.clone())).await?;
        self.rows_at(shard, rows.start, offsets).await
    }

    /// The entries of `keys`, which are in order and of this shard. It stops soon after it has more than `most`.
    pub async fn probe(&self, shard: Shard<'_>, keys: &[Entry], most: usize) -> Result<Vec<Entry>, Error> {
        let (layout, Some((&first, &last))) = (shard.layout, keys.first().zip(keys.last())) else {
            return Ok(Vec::new());
        };
        let piece = |key| prefix(key, layout.prefix_bits()) / ROWS_PER_PIECE * ROWS_PER_PIECE;
        let rows = piece(first).max(layout.rows().start)..layout.rows().end.min(piece(last) + ROWS_PER_PIECE);
        let offsets = self.table(shard.file, layout.offset_bytes(rows.clone())).await?;
        let nth = |key: Entry| (prefix(key, layout.prefix_bits()) - rows.start) as usize;
        let (mut reads, mut rest) = (Vec::new(), keys);
        while let Some(&first) = rest.first() {
            let offset = |key| format::offset_at(&offsets, nth(key)).unwrap_or(0);
            let is_near = |&[last, next]: &[Entry; 2]| {
                offset(next) <= (offset(last) + NEAR_BYTES).min(offset(first) + READ_BYTES)
            };
            let keys = rest.split_off(..1 + rest.array_windows().take_while(|pair| is_near(pair)).count());
            let keys = keys.expect("that many are left").to_vec();
            let offsets = offsets.slice(nth(first) * OFFSET_BYTES..(nth(keys[keys.len() - 1]) + 2) * OFFSET_BYTES);
            reads.push((keys, offsets));
        }
        let read = |(keys, offsets): (Vec<Entry>, Bytes)| async move {
            let rows = self.rows_at(shard, prefix(keys[0], layout.prefix_bits()), offsets).await?;
            Ok::<_, Error>(match rows.bytes.len() <= SHORT_BYTES {
                true => entries_of(&rows, &keys, most)?,
                false => store::blocking(move || entries_of(&rows, &keys, most)).await?,
            })
        };
        let (mut reads, mut found) =
            (stream::iter(reads).map(read).buffer_unordered(READS_AT_ONCE).boxed(), Vec::new());
        while found.len() <= most
            && let Some(entries) = reads.try_next().await?
        {
            found.extend(entries);
            // Rows in memory are read without a wait, and the caller would take a long silence for a fault.
            tokio::task::coop::consume_budget().await;
        }
        Ok(found)
    }

    /// The spans of a run's `pages`, which are in order, from the table in the partition of shard `near`.
    pub async fn spans(&self, view: &State, run: &Run, near: u32, pages: &[u32]) -> Result<Vec<Span>, Error> {
        let piece_of = |page: u32| {
            let layout = Layout { shape: run.shape, shard: near }.with_page(page);
            (layout.shard, page - (page - layout.pages().start) % PAGES_PER_PIECE)
        };
        if pages.last().is_some_and(|&last| last >= run.shape.pages) {
            return Err(Malformed.into());
        }
        let read = async |pages: &[u32]| {
            let (shard, first) = piece_of(pages[0]);
            let Shard { file, layout } = Shard::of(view, run, shard)?;
            let piece = first..layout.pages().end.min(first + PAGES_PER_PIECE);
            let records = self.table(file, layout.page_bytes(piece)).await?;
            pages
                .iter()
                .map(|&page| Ok(format::span_at(&records, (page - first) as usize)?))
                .collect::<Result<Vec<_>, _>>()
        };
        let reads: Vec<_> = pages.chunk_by(|&a, &b| piece_of(a) == piece_of(b)).map(|it| read(it).boxed()).collect();
        stream::iter(reads).buffered(4 * READS_AT_ONCE).try_concat().boxed().await
    }
}

fn entries_of(rows: &Rows, keys: &[Entry], most: usize) -> Result<Vec<Entry>, Malformed> {
    let (bits, mut found, mut row) = (rows.layout.prefix_bits(), Vec::new(), Vec::new());
    for keys in keys.chunk_by(|&a, &b| prefix(a, bits) == prefix(b, bits)) {
        rows.read(prefix(keys[0], bits), &mut row)?;
        let is_wanted = |key| (keys[0]..=keys[keys.len() - 1]).contains(&key) && keys.binary_search(&key).is_ok();
        let room = most.saturating_add(1) - found.len();
        found.extend(row.drain(..).filter(|&entry| is_wanted(key_of(entry))).take(room));
    }
    Ok(found)
}

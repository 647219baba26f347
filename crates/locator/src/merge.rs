//! Writes one shard of a merged run, from the same keys of every input.

use crate::format::{self, Layout, Rows, prefix};
use crate::read::Shard;
use crate::{Error, Locator};
use bytes::Bytes;
use corvid::Span;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use ledger::{File, FileId, State};
use ledger::{locator::Checksum, runs::Merge};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use store::{Patience, RemoteTask};

/// The entries that are sorted together. With many inputs there are more, so that few rows are decoded twice.
const TILE_ENTRIES: u64 = 16 << 10;
const TILE_ENTRIES_PER_INPUT: u64 = 2 << 10;

/// What one input gives to a shard.
pub(crate) struct Input {
    /// The number that its first page gets.
    pub first_page: u32,
    pub rows: Rows,
    pub pages: Vec<Span>,
}

/// About how much a merge fetches at once. More would fill the links that questions use.
const FETCH_BYTES: u64 = 2 << 20;

/// Some rows of a shard, under its run's number among the inputs.
type Item = (usize, FileId, Layout, Range<u32>);

type Fetched = Result<Vec<(usize, Rows)>, Error>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch(Vec<Item>);

impl net::Call for Fetch {
    const NAME: &'static str = "locator.rows";
    type Reply = Fetched;
}

struct Fetching<'a>(&'a Locator, &'a State);

impl RemoteTask for Fetching<'_> {
    type Item = Item;
    type Result = (usize, Rows);
    type Error = Error;
    type Call = Fetch;

    fn file<'a>(&'a self, &(_, id, ..): &'a Item) -> Option<(&'a File, usize)> {
        self.1.files.get(id).filter(|file| file.copy_on(self.0.remote.here()).is_none()).map(|file| (file, 0))
    }

    fn patience(&self) -> Patience {
        Patience::Scan
    }

    fn call(&self, items: Vec<Item>) -> Fetch {
        Fetch(items)
    }

    fn here(&self, items: Vec<Item>) -> BoxFuture<'_, Fetched> {
        self.0.fetch(self.1, Fetch(items)).boxed()
    }
}

impl Locator {
    pub(crate) async fn fetch(&self, view: &State, Fetch(items): Fetch) -> Fetched {
        let read = async |(nth, id, layout, rows): Item| {
            let file = view.files.get(id).ok_or(Error::Unlisted)?;
            Ok((nth, self.files.rows(Shard { file, layout }, rows).await?))
        };
        store::in_background(try_join_all(items.into_iter().map(|item| read(item).boxed()).collect_vec())).await
    }

    pub(crate) async fn merged(
        &self,
        view: &State,
        merge: &Merge<Checksum>,
        shard: u32,
    ) -> Result<(Bytes, Checksum), Error> {
        let layout = Layout { shape: merge.shape, shard };
        let runs = merge.inputs.iter().map(|id| &view.locator.by_id[id]).collect_vec();
        let (mut shards, shard_bits) = (Vec::new(), layout.shape.shard_bits);
        for run in &runs {
            shards.push(Shard::of(view, run, shard >> (shard_bits - run.shape.shard_bits))?);
        }
        // One call then brings the rows of several inputs.
        let by_writer = shards.iter().enumerate().sorted_by_key(|(_, it)| it.file.copies.first().map(|it| &it.node));
        let (mut batches, mut bytes) = (Vec::<Vec<Item>>::new(), FETCH_BYTES);
        for (nth, &Shard { file, layout: input }) in by_writer {
            if bytes >= FETCH_BYTES {
                batches.push(Vec::new());
                bytes = 0;
            }
            bytes += file.bytes >> (shard_bits - input.shape.shard_bits);
            let item = (nth, file.id, input, input.rows_of(shard, shard_bits.into()));
            batches.last_mut().expect("one was begun").push(item);
        }
        let mut fetched = Vec::new();
        for batch in batches {
            fetched.extend(store::on_holders(&self.remote, view, &Fetching(self, view), batch).try_concat().await?);
        }
        fetched.sort_unstable_by_key(|&(nth, _)| nth);

        let (mut inputs, mut first_page, mut entries) = (Vec::new(), 0, 0);
        for (run, (_, rows)) in runs.into_iter().zip(fetched) {
            let own = |page: u32| page.saturating_sub(first_page).min(run.shape.pages);
            let pages = (own(layout.pages().start)..own(layout.pages().end)).collect_vec();
            let pages = self.files.spans(view, run, rows.layout.shard, &pages).await?;
            inputs.push(Input { first_page, rows, pages });
            (first_page, entries) = (first_page + run.shape.pages, entries + run.checksum.entries.count);
        }
        self.upkeep.compute(move || merge_shard(layout, &inputs, entries >> shard_bits)).await
    }
}

/// The shard's bytes, and their checksum as read back, which the ledger compares with the inputs'. Pure CPU.
pub(crate) fn merge_shard(layout: Layout, inputs: &[Input], entries: u64) -> Result<(Bytes, Checksum), Error> {
    let pages: Vec<Span> = inputs.iter().flat_map(|input| input.pages.iter().copied()).collect();
    let tiles = entries / TILE_ENTRIES.max(TILE_ENTRIES_PER_INPUT * inputs.len() as u64);
    let tile_bits = (u32::from(layout.shape.shard_bits) + tiles.max(1).ilog2()).min(layout.prefix_bits());
    let mut row = Vec::new();
    let bytes = format::write(layout, &pages, entries, tile_bits, |tile, entries| {
        for Input { first_page, rows, .. } in inputs {
            for number in rows.layout.rows_of(tile, tile_bits) {
                rows.read(number, &mut row)?;
                let own = row.drain(..).filter(|&entry| prefix(entry, tile_bits) == tile);
                entries.extend(own.map(|entry| entry.wrapping_add((*first_page).into())));
            }
        }
        Ok(())
    })?;
    Ok((bytes.clone(), format::read_back(layout, &pages, &bytes)?))
}

//! Writes one shard of a merged run, from the same keys of every input.

use crate::format::{self, Layout, Rows, prefix};
use crate::read::{READS_AT_ONCE, Shard};
use crate::{Error, Locator};
use bytes::Bytes;
use corvid::Span;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledger::locator::{Checksum, LocatorTask, LocatorWork, MergeId, Run};
use ledger::{Grant, State, Task};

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

impl Locator {
    pub(crate) async fn write_shard(&self, merge: MergeId, shard: u32) -> Result<(), Error> {
        let grant = Grant::acquire(&self.ledger, Some(Task::Locate(LocatorTask::Shard(merge, shard)))).await?;
        let result = async {
            let view = self.ledger.view();
            let input = view.locator.merges.get(&merge).ok_or(Error::Taken)?.inputs[0];
            let first = view.locator.by_id[&input].cover[0];
            let (bytes, checksum) = self.merged(&view, merge, shard).await?;
            drop(view);
            self.publish(&grant, bytes, |file| LocatorWork::Shard(file, checksum)).await?;
            // The ledger discards a merge that does not add up to its inputs.
            let view = self.ledger.view();
            let is_kept = view.locator.merges.contains_key(&merge) || !view.locator.is_uncovered(first);
            if is_kept { Ok(()) } else { Err(Error::ReadBack) }
        };
        let result = result.await;
        grant.release().await;
        result
    }

    async fn merged(&self, view: &State, merge: MergeId, shard: u32) -> Result<(Bytes, Checksum), Error> {
        let merge = view.locator.merges.get(&merge).ok_or(Error::Taken)?;
        let layout = Layout { shape: merge.shape, shard };
        let (mut reads, mut first_page, mut entries) = (Vec::new(), 0, 0);
        for run in merge.inputs.iter().map(|id| &view.locator.by_id[id]) {
            reads.push(self.input(view, run, first_page, layout).boxed());
            (first_page, entries) = (first_page + run.shape.pages, entries + run.checksum.entries.count);
        }
        let inputs: Vec<Input> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().boxed().await?;
        self.compute(move || merge_shard(layout, &inputs, entries >> layout.shape.shard_bits)).await
    }

    async fn input(&self, view: &State, run: &Run, first_page: u32, output: Layout) -> Result<Input, Error> {
        let shard = Shard::of(view, run, output.shard >> (output.shape.shard_bits - run.shape.shard_bits))?;
        let rows = self.files.rows(shard, shard.layout.rows_of(output.shard, output.shape.shard_bits.into())).await?;
        let own = |page: u32| page.saturating_sub(first_page).min(run.shape.pages);
        let pages: Vec<u32> = (own(output.pages().start)..own(output.pages().end)).collect();
        Ok(Input { first_page, rows, pages: self.files.spans(view, run, &pages).await? })
    }
}

/// The shard's bytes, and their checksum as read back, which the ledger compares with the inputs'. Pure CPU.
pub(crate) fn merge_shard(layout: Layout, inputs: &[Input], entries: u64) -> Result<(Bytes, Checksum), Error> {
    let pages: Vec<Span> = inputs.iter().flat_map(|input| input.pages.iter().copied()).collect();
    let tiles = entries / TILE_ENTRIES.max(TILE_ENTRIES_PER_INPUT * inputs.len() as u64);
    let tile_bits = (u32::from(layout.shape.shard_bits) + tiles.max(1).ilog2()).min(layout.prefix_bits());
    let bytes = format::write(layout, &pages, entries, tile_bits, |tile, entries| {
        for Input { first_page, rows, .. } in inputs {
            for row in rows.layout.rows_of(tile, tile_bits) {
                rows.each(row, |entry| {
                    if prefix(entry, tile_bits) == tile {
                        entries.push(entry.wrapping_add((*first_page).into()));
                    }
                })?;
            }
        }
        Ok(())
    })?;
    Ok((bytes.clone(), format::read_back(layout, &bytes)?))
}

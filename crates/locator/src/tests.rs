//! Runs of made-up keys against a plain list of their entries, and damaged files against the reader.

use crate::batch::{Batch, build};
use crate::format::{self, Entry, Layout, key_of, page_of};
use crate::read::{Files, Shard, by_shard};
use crate::{Error, merge};
use bytes::Bytes;
use corvid::Span;
use futures::executor::block_on;
use ledger::locator::{Checksum, Run};
use ledger::runs::Summed;
use ledger::{CopyName, Epoch, File};
use proptest::prelude::*;
use segment::PageKeys;
use std::sync::Arc;
use store::{MemoryStore, Priority, Store};

/// Pages of three blocks, with keys that are spread evenly, bunched at either end, or on many pages.
fn pages(first: u64, count: u64, keys: u64) -> Vec<PageKeys> {
    let key = |page: u64, nth: u64| match nth % 16 {
        0 => nth.wrapping_mul(0x9e37_79b9_7f4a_7c15),
        1 => (page * keys + nth) << 26,
        2 => !(page * nth),
        _ => (page * keys + nth).wrapping_mul(0xd6e8_feb8_6659_fd93),
    };
    let page = |page| PageKeys {
        parties: Vec::new(),
        span: Span::new(3 * page, 3 * page + 3),
        fingerprints: (0..keys).map(|nth| key(page, nth)).collect(),
    };
    (first..first + count).map(page).collect()
}

fn batch(pages: &[PageKeys]) -> Batch {
    Batch::new(Span::new(pages[0].span.start, pages[pages.len() - 1].span.end), pages)
}

fn entries_of(pages: &[PageKeys]) -> Vec<Entry> {
    let numbered = (0..).zip(pages).flat_map(|(nth, page)| page.fingerprints.iter().map(move |&it| key_of(it) | nth));
    let mut entries: Vec<Entry> = numbered.collect();
    entries.sort_unstable();
    entries
}

async fn stored(store: &MemoryStore, seq: u64, bytes: Bytes) -> File {
    store.put(vec![(CopyName { epoch: Epoch(1), seq }, bytes)], Priority::Bulk).await.unwrap().remove(0)
}

#[tokio::test]
async fn built_and_merged_runs_have_exactly_the_entries_that_they_were_given() {
    let sizes: [&[(u64, u64)]; 5] =
        [&[(1, 0)], &[(1, 1), (1, 0)], &[(33, 50), (64, 700), (1, 3)], &[(2, 9), (300, 2000)], &[(7, 400); 40]];
    for (sizes, first_bits, shard_bits) in
        sizes.into_iter().flat_map(|it| [(it, 0, 0), (it, 0, 3), (it, 2, 2), (it, 2, 6)])
    {
        let store = Arc::new(MemoryStore::default());
        let files = Files::new(store.clone(), 1 << 20);
        let (mut all, mut inputs, mut expected) = (Vec::new(), Vec::new(), Checksum::default());
        for (seq, &(count, keys)) in (0..).zip(sizes) {
            let own = pages(all.len() as u64, count, keys);
            let built = build(own.chunks(40).map(batch).collect(), first_bits).unwrap();
            expected.append(built.checksum);
            let shards = (seq * 8..).zip(built.shards).map(|(seq, bytes)| stored(&store, seq, bytes));
            inputs.push((all.len() as u32, built.shape, futures::future::join_all(shards).await));
            all.extend(own);
        }
        let entries = entries_of(&all);
        let shape = format::shape_for(all.len() as u32, entries.len() as u64, shard_bits);
        let run = Run { cover: Vec::new(), shape, shards: Vec::new(), checksum: expected };
        let mut keys: Vec<Entry> = entries.iter().map(|&entry| key_of(entry)).collect();
        keys.dedup();
        let (mut found, mut sum) = (Vec::new(), Checksum::default());
        for shard in 0..shape.shards() {
            let (layout, mut parts) = (Layout { shape, shard }, Vec::new());
            for (first_page, shape, shards) in &inputs {
                let input = Layout { shape: *shape, shard: shard >> (shard_bits - first_bits) };
                let rows = files.rows(
                    Shard { file: &shards[input.shard as usize], layout: input },
                    input.rows_of(shard, shard_bits.into()),
                );
                let own = layout.pages().filter(|page| (*first_page..first_page + input.shape.pages).contains(page));
                let pages = own.map(|page| all[page as usize].span).collect();
                parts.push(merge::Input { first_page: *first_page, rows: rows.await.unwrap(), pages });
            }
            let (bytes, checksum) = merge::merge_shard(layout, &parts, entries.len() as u64 >> shard_bits).unwrap();
            sum.add_shard(checksum);
            for (page, other) in (0..shape.pages).map(|page| (page, layout.with_page(page))) {
                let [own, theirs] =
                    [layout, other].map(|it| it.shard >> it.shape.shard_bits.saturating_sub(format::PARTITION_BITS));
                assert!(other.pages().contains(&page) && own == theirs);
            }
            let file = stored(&store, 1000 + u64::from(shard), bytes).await;
            for (_, keys) in by_shard(&run, &keys).filter(|&(nth, _)| nth == shard) {
                found.extend(files.probe(Shard { file: &file, layout }, keys, usize::MAX).await.unwrap());
            }
        }
        found.sort_unstable();
        assert!(found == entries && sum == expected, "{sizes:?} in {shape:?}");
    }
}

#[test]
fn a_run_that_does_not_read_back_as_its_keys_is_refused() {
    // The format cannot hold a page of so many blocks.
    let span = Span::new(0, 1 << 24);
    assert_eq!(
        build(vec![Batch::new(span, &[PageKeys { span, fingerprints: vec![1], parties: Vec::new() }])], 0).err(),
        Some(Error::ReadBack)
    );
    let mut lacking = batch(&pages(0, 3, 100));
    format::tally_entry(&mut lacking.checksum.entries, 1 << 40);
    assert_eq!(build(vec![lacking], 0).err(), Some(Error::ReadBack));
}

#[tokio::test]
async fn a_probe_stops_soon_after_it_has_too_many() {
    let (all, store) = (pages(0, 500, 1000), Arc::new(MemoryStore::default()));
    let built = build(vec![batch(&all)], 0).unwrap();
    let (file, layout) = (stored(&store, 0, built.shards[0].clone()).await, Layout { shape: built.shape, shard: 0 });
    let mut keys: Vec<Entry> = entries_of(&all).into_iter().map(key_of).collect();
    keys.dedup();
    let found = Files::new(store, 1 << 20).probe(Shard { file: &file, layout }, &keys, 100).await.unwrap();
    assert_eq!(found.len(), 101);
}

proptest! {
    /// The store's hashes keep such bytes from a reader. The check before a commit has only this.
    #[test]
    fn a_damaged_shard_never_panics_and_passes_the_check_only_with_the_same_entries(
        flips in prop::collection::vec((any::<prop::sample::Index>(), 1u8..), 1..4),
        is_in_tables: bool,
        cut in prop::option::weighted(0.1, any::<prop::sample::Index>()),
    ) {
        let all = pages(0, 9, 300);
        let built = build(vec![batch(&all)], 0).unwrap();
        let (layout, mut bytes) = (Layout { shape: built.shape, shard: 0 }, built.shards[0].to_vec());
        let reach = if is_in_tables { layout.offset_bytes(layout.rows()).end as usize + 8 } else { bytes.len() };
        flips.into_iter().for_each(|(at, bits)| bytes[at.index(reach)] ^= bits);
        bytes.truncate(cut.map_or(usize::MAX, |cut| cut.index(bytes.len())));
        let (bytes, store, entries) = (Bytes::from(bytes), Arc::new(MemoryStore::default()), entries_of(&all));
        let mut keys: Vec<Entry> = entries.iter().map(|&entry| key_of(entry)).collect();
        keys.dedup();
        let file = block_on(stored(&store, 0, bytes.clone()));
        let found = block_on(Files::new(store, 1 << 20).probe(Shard { file: &file, layout }, &keys, usize::MAX));
        if format::read_back(layout, &Vec::from_iter(all.iter().map(|page| page.span)), &bytes) == Ok(built.checksum) {
            let mut found = found.unwrap();
            found.sort_unstable();
            prop_assert_eq!(&found, &entries);
            let has_span = |&entry: &Entry| format::span_at(&bytes, page_of(entry) as usize) == Ok(all[page_of(entry) as usize].span);
            prop_assert!(found.iter().all(has_span));
        }
    }
}

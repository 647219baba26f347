//! Merging the stored pieces, and reading windows of them.

use crate::rig::{Cluster, entry};
use anyhow::Result;
use ledger::Ledger;
use query_log::Filter;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;

#[tokio::test(flavor = "multi_thread")]
async fn pieces_merge_and_the_newest_entry_costs_one_frame() -> Result<()> {
    let (cluster, mut all) = (Cluster::new().await?, Vec::new());
    for round in 0..70 {
        let entries =
            Vec::from_iter((0..300).map(|nth| entry(round * 300 + nth, format!("{:x}", rand::random::<u128>()))));
        (0..2).try_for_each(|nth| cluster.plant(nth, &entries))?;
        all.extend(entries);
        let before = cluster.ledger.view().revision.0;
        cluster.log(0).collect().await?;
        assert_eq!(cluster.ledger.view().revision.0 - before, 2);
        cluster.log(0).compact().await?;
    }
    let view = cluster.ledger.view();
    assert!(view.query_log.pieces.len() <= 14, "{}", view.query_log.pieces.len());
    assert_eq!(view.files.all().len(), view.query_log.pieces.len());

    let newest = Filter { until: Some(all[10_000].time), ..Filter::default() };
    cluster.store.bytes_read.store(0, Ordering::Relaxed);
    assert_eq!(cluster.read(newest, Some(1)).await?.0, all[9_999..10_000]);
    let read = cluster.store.bytes_read.load(Ordering::Relaxed);
    assert!(read < 100_000 && read < view.files.bytes / 8, "{read} of {}", view.files.bytes);
    assert_eq!(cluster.read(Filter::default(), None).await?, (all, Vec::new()));
    assert_eq!(cluster.ledger.view().revision, view.revision, "an idle log commits nothing");
    assert!(fs::read_dir(cluster.spool(0))?.count() <= 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_window_is_exact_over_large_entries_wrong_clocks_and_merges() -> Result<()> {
    let (cluster, mut all) = (Cluster::new().await?, Vec::new());
    for round in 0..8 {
        let entries = Vec::from_iter((0..6).map(|nth| entry(nth * 8 + round, "x".repeat(500_000))));
        cluster.plant(0, &entries)?;
        cluster.log(0).collect().await?;
        all.extend(entries);
    }
    all.sort_by_key(|entry| entry.time);

    let view = Arc::downgrade(&cluster.ledger.view());
    let mut stalled = cluster.log(4).read(Filter::default(), None).await?;
    let mut read = stalled.next_page().await.expect("a page");
    assert!(read.len() < all.len() / 2);
    cluster.log(0).compact().await?;
    assert_eq!((view.strong_count(), cluster.ledger.view().query_log.pieces.len()), (0, 1));
    while let Some(page) = stalled.next_page().await {
        read.extend(page);
    }
    assert!(read == all);

    for (user, window, limit) in [(None, 0..47, 0), (None, 2..45, 40), (None, 0..47, 100), (Some("user-1"), 5..40, 3)] {
        let (since, until) = (Some(all[window.start].time), Some(all[window.end].time));
        let expected =
            Vec::from_iter(all[window].iter().filter(|entry| user.is_none_or(|user| user == entry.user)).cloned());
        let (entries, _) = cluster.read(Filter { user: user.map(String::from), since, until }, Some(limit)).await?;
        assert!(entries == expected[expected.len().saturating_sub(limit)..], "{user:?} {limit}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_cannot_be_read_is_a_loss_of_its_own_period() -> Result<()> {
    let cluster = Cluster::new().await?;
    let entries = [10, 20, 30].map(|second| entry(second, second.to_string()));
    for piece in [&entries[..2], &entries[2..]] {
        cluster.plant(0, piece)?;
        cluster.log(0).collect().await?;
    }
    cluster.store.files.lose(*cluster.ledger.view().query_log.pieces.keys().next().expect("a piece"));
    let (read, losses) = cluster.read(Filter::default(), None).await?;
    assert_eq!((&read[..], losses.len()), (&entries[2..], 1));
    assert_eq!((losses[0].since, losses[0].until), (Some(entries[0].time), entries[1].time));
    assert_eq!(cluster.read(Filter { since: Some(entries[2].time), ..Filter::default() }, None).await?.1, []);
    Ok(())
}

//! Nothing leaves a spool until the stores have it, and the stores alone lead to the whole log.

use crate::rig::{Cluster, RESERVE_BYTES, WIPE, eventually, noise, of};
use anyhow::Result;
use archive::Fault;
use std::fs;

async fn with_rounds(count: usize) -> Result<Cluster> {
    let cluster = Cluster::of_three_stores().await?;
    for _ in 0..count {
        cluster.ask_and_archive("earlier").await?;
    }
    Ok(cluster)
}

/// Spools still take short lines with this much, and stores no copy.
fn leave_room_for_lines_only(cluster: &Cluster) -> std::io::Result<()> {
    (0..3).try_for_each(|nth| cluster.set_free(nth, RESERVE_BYTES / 2))
}

#[tokio::test(flavor = "multi_thread")]
async fn rounds_that_no_store_takes_stay_in_the_spools_and_outlive_the_archive() -> Result<()> {
    for gets_room_first in [false, true] {
        let cluster = with_rounds(2).await?;
        leave_room_for_lines_only(&cluster)?;
        for question in ["first", "second"] {
            cluster.ask(0, question).await?;
            cluster.reader().collect().await?;
            assert!(cluster.holders(question).len() >= 2 && cluster.problems(0).contains("stay in the spools"));
        }
        if gets_room_first {
            (0..3).try_for_each(|nth| cluster.set_free(nth, 9 * RESERVE_BYTES))?;
            cluster.archive_all().await;
            assert_eq!(cluster.problems(0), "");
        }
        cluster.lose_archive().await?;
        assert_eq!(cluster.summary().await?, of(&["earlier", "earlier", "first", "second"], &[]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_rounds_copies_may_take_half_the_reserve() -> Result<()> {
    let cluster = with_rounds(0).await?;
    (0..3).try_for_each(|nth| cluster.set_free(nth, RESERVE_BYTES * 3 / 4))?;
    cluster.ask_and_archive("asked").await?;
    assert!(cluster.copy_counts().await?.values().all(|&copies| copies == 2));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_is_lost_before_it_has_copies_is_read_from_the_spools_again() -> Result<()> {
    let (cluster, long) = (with_rounds(0).await?, noise(128 << 10));
    cluster.ask(0, &long).await?;
    eventually("three copies", async || cluster.holders(&long).len() == 3).await;
    leave_room_for_lines_only(&cluster)?;
    cluster.reader().collect().await?;
    cluster.objects().await?.iter().filter(|it| it.contains("/pieces/")).for_each(|it| cluster.archive.remove(it));
    (0..3).try_for_each(|nth| cluster.set_free(nth, 9 * RESERVE_BYTES))?;
    cluster.archive_all().await;
    assert!(cluster.summary().await?.0 == [long]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stores_alone_lead_to_the_log_if_the_archive_and_every_spool_are_lost() -> Result<()> {
    let mut cluster = with_rounds(3).await?;
    cluster.restart(0..3, WIPE).await?;
    cluster.lose_archive().await?;
    assert_eq!(cluster.summary().await?.0, ["earlier"; 3]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newest_round_that_has_lost_every_copy_takes_no_other_with_it() -> Result<()> {
    let cluster = with_rounds(3).await?;
    let newest = cluster.round(cluster.rounds().await).await?;
    let is_newest = |path: &std::path::PathBuf| path.ends_with(newest.trim_start_matches("query-log/"));
    cluster.second_copies().into_iter().filter(is_newest).try_for_each(fs::remove_file)?;
    cluster.lose_archive().await?;
    assert_eq!(cluster.summary().await?, of(&["earlier"; 2], &["any"]));
    assert!(cluster.losses().await?[0].since.is_some());
    Ok(())
}

/// As 0.6.0 left a log whose archive was lost just after a round.
#[tokio::test(flavor = "multi_thread")]
async fn a_check_joins_rounds_that_nothing_leads_to() -> Result<()> {
    let mut cluster = with_rounds(3).await?;
    let saved = Vec::from_iter(cluster.second_copies().into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    cluster.lose_second_copies()?;
    cluster.restart(0..3, WIPE).await?;
    cluster.lose_archive().await?;
    cluster.ask_and_archive("later").await?;
    saved.into_iter().try_for_each(|(bytes, path)| fs::write(path, bytes))?;
    assert_eq!(cluster.summary().await?.0, ["later"]);
    assert_eq!([cluster.reader().check().await.is_clean(), cluster.reader().check().await.is_clean()], [false, true]);
    assert_eq!(cluster.summary().await?.0, ["earlier", "earlier", "earlier", "later"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_takes_no_writes_ends_no_further_streams() -> Result<()> {
    let mut cluster = Cluster::with(crate::rig::USUAL_MARKS, "abc").await?;
    cluster.nodes.values_mut().for_each(|node| node.archive.set(Fault::Full));
    for _ in 0..10 {
        cluster.ask(0, "waits").await?;
        assert!(cluster.log(1).collect().await.is_err());
    }
    assert!(cluster.copies(0).len() <= 2, "{} files", cluster.copies(0).len());
    cluster.nodes.values_mut().for_each(|node| node.archive.set(Fault::None));
    cluster.log(1).collect().await?;
    assert_eq!(cluster.summary().await?, of(&["waits"; 10], &[]));
    Ok(())
}

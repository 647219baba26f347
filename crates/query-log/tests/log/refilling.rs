//! Disks that are replaced, put back or removed in turn.

use crate::rig::{Cluster, KEEP, NEW_DISK, eventually, name, noise};
use anyhow::Result;
use archive::Fault;
use std::fs;

async fn with_history() -> Result<(Cluster, Vec<String>)> {
    let cluster = Cluster::of_three_stores().await?;
    let asked = Vec::from_iter((0..12).map(|nth| if nth % 4 == 0 { noise(128 << 10) } else { nth.to_string() }));
    for question in &asked {
        cluster.ask_and_archive(question).await?;
    }
    Ok((cluster, asked))
}

async fn until_ready(cluster: &mut Cluster, nth: usize) {
    assert!(cluster.log(nth).awaits_copies());
    cluster.maintain(nth);
    eventually("its copies", async || !cluster.log(nth).awaits_copies()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_is_ready_only_with_its_copies_so_all_may_be_replaced_in_turn() -> Result<()> {
    let (mut cluster, asked) = with_history().await?;
    let names = cluster.copy_counts().await?;
    for nth in 0..3 {
        cluster.restart([nth], NEW_DISK).await?;
        until_ready(&mut cluster, nth).await;
        let counts = cluster.copy_counts().await?;
        assert!(names.keys().all(|name| counts[name] >= 2), "{counts:?}");
    }
    cluster.lose_archive().await?;
    assert!(cluster.summary().await?.0 == asked);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_waits_for_the_archive_and_across_a_restart_and_an_old_one_does_not() -> Result<()> {
    let (mut cluster, _) = with_history().await?;
    until_ready(&mut cluster, 1).await;
    cluster.restart([0], NEW_DISK).await?;
    cluster.ask_and_archive("it gets a copy of this, or of the next").await?;
    fs::create_dir_all(cluster.spool(0).with_extension("copies"))?;
    cluster.restart([0, 1], KEEP).await?;
    for nth in [0, 1] {
        cluster.nodes[&nth].archive.set(Fault::Gone);
        cluster.maintain(nth);
    }
    eventually("the old disk", async || !cluster.log(1).awaits_copies()).await;
    eventually("a problem", async || cluster.problems(0).contains("does not have its copies")).await;
    assert!(cluster.log(0).awaits_copies());
    cluster.nodes[&0].archive.set(Fault::None);
    eventually("the new disk", async || !cluster.log(0).awaits_copies()).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_disk_is_ready_only_with_the_newest_copies() -> Result<()> {
    let (mut cluster, _) = with_history().await?;
    until_ready(&mut cluster, 2).await;
    cluster.stop(2).await;
    let top = cluster.spool(2).with_extension("copies");
    let own = cluster.second_copies().into_iter().filter(|path| path.starts_with(&top));
    own.skip(2).try_for_each(fs::remove_file)?;
    let names = cluster.copy_counts().await?;
    assert!(names.values().any(|&copies| copies < 2));
    cluster.start(2).await?;
    until_ready(&mut cluster, 2).await;
    let counts = cluster.copy_counts().await?;
    assert!(names.keys().all(|name| counts[name] >= 2), "{counts:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_hands_its_copies_on_before_it_is_removed_and_stays_if_it_cannot() -> Result<()> {
    let (cluster, _) = with_history().await?;
    assert!(!cluster.log(2).depends_on(&name(0)).await?);
    assert!(cluster.stored(1) == cluster.stored(2) && cluster.stored(0).is_subset(&cluster.stored(1)));
    for nth in [1, 2] {
        fs::remove_dir_all(cluster.spool(nth).with_extension("copies"))?;
        cluster.set_free(nth, 0)?;
    }
    assert!(cluster.log(2).depends_on(&name(0)).await?);
    assert!(cluster.problems(2).contains("lacks its copies"));
    Ok(())
}

//! A spool's folder changes under its running node. Renames stand for mounts.

use crate::rig::{Cluster, back_to_image, entry, of};
use anyhow::Result;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;

/// Leaves an empty folder, as a node does in a bare mount point.
fn unmount(cluster: &Cluster, nth: usize) -> std::io::Result<()> {
    let dir = cluster.spool(nth);
    fs::rename(&dir, dir.with_extension("volume"))?;
    fs::create_dir(dir)
}

fn mount(cluster: &Cluster, nth: usize) -> std::io::Result<()> {
    let dir = cluster.spool(nth);
    fs::rename(&dir, dir.with_extension("hidden"))?;
    fs::rename(dir.with_extension("volume"), dir)
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_are_collected_after_each_volume_was_away_in_turn() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    for nth in 0..2 {
        fs::rename(cluster.spool(nth), cluster.spool(nth).with_extension("volume"))?;
        cluster.log(0).collect().await?;
        cluster.ask(nth, "meanwhile").await?;
        mount(&cluster, nth)?;
        cluster.log(0).collect().await?;
    }
    cluster.ask(0, "afterwards").await?;
    assert_eq!(cluster.summary().await?, of(&["meanwhile", "meanwhile", "afterwards"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spool_goes_on_in_a_folder_that_replaces_its_own() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.take_image(1)?;
    back_to_image(cluster.spool(1))?;
    cluster.log(0).collect().await?;
    cluster.ask(0, "kept").await?;
    cluster.alter(1, "kept", |content| content)?;
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_written_while_both_volumes_were_away_are_named_as_a_loss() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    (0..2).try_for_each(|nth| unmount(&cluster, nth))?;
    // The spools are listed, but the ledger keeps the positions that the volumes have.
    cluster.plant(0, &[entry(1, "unstored".into())])?;
    cluster.store.is_full.store(true, Relaxed);
    assert!(cluster.log(0).collect().await.is_err());
    cluster.store.is_full.store(false, Relaxed);
    cluster.ask(0, "hidden").await?;
    (0..2).try_for_each(|nth| mount(&cluster, nth))?;
    assert_eq!(cluster.summary().await?, of(&[], &["n0", "n1"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_that_are_replaced_by_recent_copies_are_named_as_a_loss_and_take_entries_again() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    (0..2).try_for_each(|nth| cluster.take_image(nth))?;
    cluster.ask(0, "lost").await?;
    (0..2).try_for_each(|nth| back_to_image(cluster.spool(nth)))?;
    assert_eq!(cluster.summary().await?, of(&[], &["n0", "n1"]));
    cluster.ask(0, "later").await?;
    assert_eq!(cluster.summary().await?.0, ["later"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn new_files_follow_those_of_a_volume_that_is_mounted_after_the_start() -> Result<()> {
    let mut cluster = Cluster::of(2).await?;
    for nth in 0..2 {
        cluster.restart(nth, |_| Ok(())).await?;
        unmount(&cluster, nth)?;
        fs::write(cluster.spool(nth).join("entries-000000000500-0.jsonl"), "")?;
        cluster.log(0).collect().await?;
    }
    cluster.ask(0, "kept").await?;
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

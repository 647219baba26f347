//! Faults in one spool's lines or folder.

use crate::rig::{Cluster, entry, lines, of};
use anyhow::Result;
use std::fs;
use std::path::PathBuf;

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_line_is_never_read_and_two_are_a_loss() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(0, "select 2").await?;
    cluster.alter(0, "select 2", |content| content.replace("select 2", "select 3"))?;
    assert_eq!(cluster.summary().await?, of(&["select 2"], &[]));

    cluster.ask(0, "select 4").await?;
    cluster.alter(0, "select 4", |content| content.replace("select 4", "select 5"))?;
    cluster.alter(1, "select 4", |content| content.replace("select 4", "select\n4"))?;
    assert_eq!(cluster.summary().await?, of(&["select 2"], &["n0", "n1"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_a_power_loss_cut_short_before_their_answer_are_no_loss() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask_n0_and_n1_alone("kept").await?;
    for (nth, filling) in [(0, 0), (1, 4096)] {
        cluster.alter(nth, "kept", |content| format!("{content}{}{}", &content[..60], "\0".repeat(filling)))?;
        cluster.restart(nth, |_| Ok(())).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn spools_that_0_3_left_unsynced_in_this_boot_are_whole() -> Result<()> {
    let mut cluster = Cluster::of(2).await?;
    let marker = format!("unsynced-{}", fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim());
    for nth in 0..2 {
        let [cut, whole] = ["cut short", "kept"].map(|request| lines(&[entry(nth as i64, request.into())]));
        let old = |dir: PathBuf| {
            fs::write(dir.join("entries-000000000009-0123456789abcdef.jsonl"), format!("{}{whole}", &cut[..40]))?;
            fs::write(dir.join(&marker), "")
        };
        cluster.restart(nth, old).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept", "kept"], &[]));
    assert!(!cluster.spool(0).join(marker).exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spool_whose_folder_is_removed_takes_entries_again_without_a_restart() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    fs::remove_dir_all(cluster.spool(0))?;
    cluster.ask(0, "early").await?;
    assert_eq!(cluster.summary().await?, of(&["early"], &[]));
    cluster.ask(0, "late").await?;
    cluster.alter(0, "late", |content| content)?;
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &[]));
    Ok(())
}

/// A node that has run out of files cannot open it either.
#[tokio::test(flavor = "multi_thread")]
async fn a_moment_in_which_a_spools_folder_cannot_be_opened_is_no_loss() -> Result<()> {
    let cluster = Cluster::new().await?;
    cluster.ask(0, "first").await?;
    let aside = |nth| cluster.spool(nth).with_extension("aside");
    (0..5).try_for_each(|nth| fs::rename(cluster.spool(nth), aside(nth)))?;
    cluster.ask(0, "second").await?;
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    (0..5).try_for_each(|nth| fs::rename(aside(nth), cluster.spool(nth)))?;
    assert_eq!(cluster.summary().await?, of(&["first", "second"], &[]));
    Ok(())
}

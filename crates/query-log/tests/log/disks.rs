//! Faults in a spool's lines or folder.

use crate::rig::{Cluster, KEEP, eventually, of};
use anyhow::Result;
use std::fs;

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_line_is_never_read_and_is_a_loss_only_if_every_copy_has_it() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    let ask_all = async |questions: [&str; 3]| {
        for question in questions {
            cluster.log(0).request("ana", question.into()).record(Ok(None)).await?;
        }
        anyhow::Ok(())
    };
    ask_all(["select 1", "select 2", "select 3"]).await?;
    cluster.alter(0, "select 1", |text| text.replace("select 1", "select 0").replace("select 3", "select 0"))?;
    cluster.alter(1, "select 2", |text| text.replace("select 2", "select 0").replace("holders", "solders"))?;
    assert_eq!(cluster.summary().await?, of(&["select 1", "select 2", "select 3"], &[]));

    ask_all(["select 4", "select 5", "select 6"]).await?;
    cluster.alter(0, "select 5", |text| text.replace("select 5", "select 0"))?;
    cluster.alter(1, "select 5", |text| text.replace("select 5", "select\n5"))?;
    assert_eq!(cluster.summary().await?, of(&["select 1", "select 2", "select 3", "select 4", "select 6"], &["n0"]));
    assert!(cluster.holders("select").is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_a_power_loss_cut_short_before_their_answer_are_no_loss() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    cluster.ask_and_mark(0, "kept").await?;
    cluster.restart(0..3, KEEP).await?;
    for (nth, filling) in [(0, 0), (1, 4096), (2, 1)] {
        cluster.alter(nth, "kept", |text| format!("{text}{}{}", &text[..60], "\0".repeat(filling)))?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    assert!(cluster.holders("kept").is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spool_whose_folder_is_removed_takes_entries_again_without_a_restart() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(0, "early").await?;
    fs::remove_dir_all(cluster.spool(0))?;
    cluster.ask(0, "late").await?;
    assert_eq!(cluster.holders("late"), [0, 1]);
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &[]));
    Ok(())
}

/// Renames stand for a volume that is mounted over each folder for a while.
#[tokio::test(flavor = "multi_thread")]
async fn entries_that_a_mount_hides_are_named_until_they_are_back_and_later_ones_are_not_hidden() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(0, "hidden").await?;
    let aside = |nth| cluster.spool(nth).with_extension("aside");
    (0..2).try_for_each(|nth| fs::rename(cluster.spool(nth), aside(nth)))?;
    cluster.ask(0, "above").await?;
    assert_eq!(cluster.summary().await?, of(&["above"], &["any", "n0"]));

    for nth in 0..2 {
        fs::remove_dir_all(cluster.spool(nth)).and_then(|()| fs::rename(aside(nth), cluster.spool(nth)))?;
    }
    // Every voter has now lost the volume above.
    assert_eq!(cluster.summary().await?, of(&["hidden", "above"], &["any"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_own_spool_takes_nothing_says_so_and_answers() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    fs::remove_dir_all(cluster.spool(0)).and_then(|()| fs::write(cluster.spool(0), ""))?;
    cluster.maintain(0);
    cluster.ask(0, "elsewhere").await?;
    eventually("a problem", async || cluster.problems(0).contains("takes no entries")).await;
    assert_eq!(cluster.summary().await?, of(&["elsewhere"], &[]));
    Ok(())
}

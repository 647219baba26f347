//! Spools on disks that are nearly full.

use crate::rig::{Cluster, RESERVE_BYTES, eventually};
use anyhow::Result;

#[tokio::test(flavor = "multi_thread")]
async fn long_lines_are_refused_first_and_take_no_short_one_with_them() -> Result<()> {
    let (cluster, long) = (Cluster::of(3).await?, "x".repeat(5000));
    (0..3).try_for_each(|nth| cluster.set_free(nth, RESERVE_BYTES / 2))?;
    let (refused, answered) = tokio::join!(cluster.ask(0, &long), cluster.ask(0, "short"));
    assert!(refused.is_err_and(|error| error.to_string().contains("kept for the ledger")) && answered.is_ok());
    (0..3).try_for_each(|nth| cluster.set_free(nth, RESERVE_BYTES / 4))?;
    assert!(cluster.ask(0, "short").await.is_err());

    (0..3).try_for_each(|nth| cluster.set_free(nth, RESERVE_BYTES))?;
    cluster.ask(0, &long).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_answers_and_is_ready_just_while_two_spools_have_room() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    (0..5).for_each(|nth| cluster.maintain(nth));
    (0..3).try_for_each(|nth| cluster.set_free(nth, 0))?;
    eventually("a problem", async || (0..3).all(|nth| cluster.problems(nth).contains("takes no entries"))).await;
    assert_eq!(cluster.log(0).check_ready().await, Ok(()));
    cluster.ask(0, "on the last two").await?;

    cluster.set_free(3, 0)?;
    eventually("no room", async || cluster.log(0).check_ready().await.is_err()).await;
    assert!(cluster.ask(0, "refused").await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_taken_and_logged_when_no_disk_has_any_room() -> Result<()> {
    let cluster = Cluster::of(3).await?;
    cluster.ask(0, "before").await?;
    (0..3).try_for_each(|nth| cluster.set_free(nth, 0))?;
    assert_eq!(cluster.log(0).back_up("admin").await?, []);
    assert_eq!(cluster.summary().await?, crate::rig::of(&["before", "take a backup"], &[]));
    Ok(())
}

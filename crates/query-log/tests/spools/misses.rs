//! Which faults count together with a spool that a collection has missed.

use crate::rig::{Cluster, Fault, back_to_image, entry, eventually, of};
use anyhow::Result;
use ledger::{Command, Ledger};
use std::fs;
use std::sync::atomic::Ordering;
use tokio::task::JoinHandle;

/// Three nodes, of which `n2` has missed `n1` and waits to commit that. `n1` can be reached again.
async fn about_to_miss_n1() -> Result<(Cluster, JoinHandle<bool>)> {
    let cluster = Cluster::of(3).await?;
    cluster.plant(2, &[entry(1, "early".into())])?;
    [0, 2].into_iter().for_each(|nth| cluster.cut(nth, &[1]));
    let (lens, log) = (&cluster.ledgers[&2], cluster.log(2).clone());
    lens.commands.forget_permits(usize::MAX);
    let collecting = tokio::spawn(async move { log.collect().await.is_ok() });
    eventually("it does not commit", async || lens.has_submitted.load(Ordering::Relaxed)).await;
    [0, 2].into_iter().for_each(|nth| cluster.cut(nth, &[]));
    Ok((cluster, collecting))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_written_during_the_round_that_misses_a_node_is_collected_at_once() -> Result<()> {
    let (mut cluster, collecting) = about_to_miss_n1().await?;
    cluster.take_image(0)?;
    cluster.cut(0, &[2]);
    cluster.ask(0, "kept").await?;
    cluster.ledgers[&2].commands.add_permits(1000);
    assert!(collecting.await?);
    cluster.restart(0, back_to_image).await?;
    cluster.restart(1, fs::remove_dir_all).await?;
    let (requests, _) = cluster.summary().await?;
    assert_eq!(requests, ["early", "kept"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_loss_of_such_an_entry_is_named_if_the_collector_stops_after_that_round() -> Result<()> {
    for (fault, named) in [(back_to_image as Fault, &["n1"][..]), (fs::remove_dir_all, &["n0", "n1"])] {
        let (mut cluster, collecting) = about_to_miss_n1().await?;
        let round = cluster.ledger.view().query_log.spools.round;
        cluster.take_image(0)?;
        cluster.cut(0, &[2]);
        cluster.ask(0, "lost").await?;
        cluster.stop(1).await;
        cluster.restart(0, fault).await?;
        // One for its lease, and one for the round.
        cluster.ledgers[&2].commands.add_permits(2);
        eventually("it does not commit", async || cluster.ledger.view().query_log.spools.round > round).await;
        collecting.abort();
        collecting.await.ok();
        cluster.ledgers[&2].commands.add_permits(1000);
        assert_eq!(cluster.summary().await?, of(&["early"], named));
        cluster.ledger.apply(Command::RemoveNode { node: "n1".into(), force: true })?;
        for _ in 0..2 {
            assert_eq!(cluster.summary().await?, of(&["early"], named));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_has_not_heard_of_a_miss_does_not_count_the_missed_spool() -> Result<()> {
    for has_restarted in [false, true] {
        let mut cluster = Cluster::of(3).await?;
        cluster.cut(0, &[2]);
        let outdated = cluster.ledgers[&0].view();
        cluster.plant(2, &[entry(1, "early".into())])?;
        [0, 2].into_iter().for_each(|nth| cluster.cut(nth, &[1]));
        cluster.log(2).collect().await?;
        [0, 2].into_iter().for_each(|nth| cluster.cut(nth, &[]));
        if has_restarted {
            cluster.restart(0, |_| Ok(())).await?;
        }
        *cluster.ledgers[&0].outdated.lock() = Some(outdated);
        cluster.take_image(0)?;
        cluster.ask(0, "kept").await?;
        cluster.restart(0, back_to_image).await?;
        cluster.restart(1, fs::remove_dir_all).await?;
        assert_eq!(cluster.summary().await?, of(&["early", "kept"], &[]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missed_node_counts_for_as_long_as_its_entries_cannot_be_copied() -> Result<()> {
    for (fault, named) in [(back_to_image as Fault, &["n1"][..]), (fs::remove_dir_all, &["n0", "n1"])] {
        let mut cluster = Cluster::of(2).await?;
        cluster.store.is_full.store(true, Ordering::Relaxed);
        cluster.take_image(0)?;
        cluster.ask(0, "lone").await?;
        cluster.stop(1).await;
        for added in 2..6 {
            cluster.nodes.push(None);
            cluster.set_full(added, true)?;
            cluster.start(added).await?;
            assert_eq!(cluster.summary().await?, of(&["lone"], &[]));
            assert!(cluster.is_ready(added).await);
        }
        cluster.restart(0, fault).await?;
        assert_eq!(cluster.summary().await?, of(&[], named));
        cluster.ledger.apply(Command::RemoveNode { node: "n1".into(), force: true })?;
        for _ in 0..2 {
            assert_eq!(cluster.summary().await?, of(&[], named));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_replaced_while_another_node_is_down_is_no_loss_whether_that_returns_or_is_removed() -> Result<()>
{
    for (is_full, is_removed) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut cluster = Cluster::new().await?;
        cluster.store.is_full.store(is_full, Ordering::Relaxed);
        cluster.ask_n0_and_n1_alone("kept").await?;
        cluster.summary().await?;
        cluster.mark_down(1).await?;
        cluster.summary().await?;
        cluster.restart(0, fs::remove_dir_all).await?;
        assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
        if is_removed {
            cluster.ledger.apply(Command::RemoveNode { node: "n1".into(), force: false })?;
        } else {
            cluster.start(1).await?;
        }
        assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    }
    Ok(())
}

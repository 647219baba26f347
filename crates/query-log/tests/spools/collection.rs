//! When the spools are collected, by which node, and when a node is ready.

use crate::rig::{Cluster, entry, of, undo_a_copy_unseen};
use anyhow::Result;
use ledger::Ledger;
use std::fs;
use std::sync::atomic::Ordering;

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_is_followed_by_a_collection_at_once() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    undo_a_copy_unseen(&mut cluster, "kept").await?;
    let (view, collecting) = (cluster.ledger.view(), tokio::spawn(cluster.log(0).clone().maintain()));
    let collected = async {
        while cluster.ledger.view().query_log.spools.round == view.query_log.spools.round {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    // Sooner than the interval of 10 s.
    tokio::time::timeout(std::time::Duration::from_secs(9), collected).await?;
    collecting.abort();
    cluster.restart(1, fs::remove_dir_all).await?;
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn another_node_collects_if_the_collector_is_up_and_does_not() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(1, "kept").await?;
    let standing_in = tokio::spawn(cluster.log(1).clone().maintain());
    let collected = async {
        while cluster.ledger.view().query_log.pieces.is_empty() {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), collected).await.expect("nobody collects");
    standing_in.abort();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_cut_from_the_leader_leaves_the_collection_to_others() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(1, "kept").await?;
    let vitals = cluster.ledgers[&0].vitals();
    vitals.set_cut_from_leader(true);
    let collector = tokio::spawn(cluster.log(0).clone().maintain());
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert!(cluster.ledger.view().query_log.pieces.is_empty());
    vitals.set_cut_from_leader(false);
    while cluster.ledger.view().query_log.pieces.is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    collector.abort();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_not_ready_while_the_last_collection_has_missed_it() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    let log = cluster.log(1).clone();
    assert!(cluster.is_ready(1).await);
    cluster.take_down(1).await?;
    assert!(!log.is_ready(&cluster.ledger.view()).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_new_spool_is_ready_only_once_that_has_been_collected() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    let is_ready = async |cluster: &Cluster, nth| cluster.log(nth).is_ready(&cluster.ledger.view()).await;
    cluster.ask(0, "before").await?;
    cluster.restart(0, |_| Ok(())).await?;
    cluster.restart(1, fs::remove_dir_all).await?;
    // As a restore leaves it: the ledger has never heard of this spool, which holds the backup's log.
    cluster.nodes.push(None);
    cluster.start(3).await?;
    cluster.plant(3, &[entry(1, "restored".into())])?;

    cluster.store.is_full.store(true, Ordering::Relaxed);
    assert!(cluster.log(0).collect().await.is_err());
    assert!(is_ready(&cluster, 0).await && !is_ready(&cluster, 1).await && !is_ready(&cluster, 3).await);
    cluster.store.is_full.store(false, Ordering::Relaxed);
    cluster.log(0).collect().await?;
    assert!(is_ready(&cluster, 1).await && is_ready(&cluster, 3).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collector_that_reaches_one_other_node_collects_all_through_it_and_silences_none() -> Result<()> {
    let (_unserved, dropping) = net::testing::listener().await;
    for (is_full, is_dropped) in [(false, false), (true, false), (false, true)] {
        let cluster = Cluster::new().await?;
        cluster.store.is_full.store(is_full, Ordering::Relaxed);
        cluster.ask(0, "early").await?;
        cluster.cut(4, &[0, 1, 2]);
        if is_dropped {
            cluster.ledgers[&4].cut_from.lock().iter_mut().for_each(|node| node.address = dropping.clone());
        }
        assert_eq!(cluster.summary().await?, of(&["early"], &[]));
        for nth in 0..4 {
            assert!(cluster.is_ready(nth).await);
        }
    }
    Ok(())
}

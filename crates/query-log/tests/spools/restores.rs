//! The log in a backup, and in the cluster that is restored from it.

use crate::rig::{Cluster, of};
use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use ledger::{Command, Genesis, Ledger};
use query_log::{Filter, Loss, json};
use std::fs;
use std::sync::atomic::Ordering;

#[tokio::test(flavor = "multi_thread")]
async fn removed_nodes_leave_a_loss_that_outlives_a_restore_and_log_elsewhere() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask_n0_and_n1_alone("lost").await?;
    for node in ["n0", "n1"] {
        cluster.ledger.apply(Command::RemoveNode { node: node.into(), force: true })?;
    }
    cluster.ask(0, "after its removal").await?;
    assert_eq!(cluster.summary().await?, of(&["after its removal"], &["n0", "n1"]));

    let (backup, restored) = (cluster.dir.path().join("backup"), Cluster::new().await?);
    let text = cluster.text(json::QUERY_LOG, Filter::default(), None).await?;
    for cut in 0..text.len() {
        assert!(json::read(&text[..cut], json::QUERY_LOG, |_| Ok(())).is_err());
    }
    fs::write(&backup, text)?;
    json::restore(&backup, Timestamp::now(), &[restored.spool(0), restored.spool(1)])?;
    let (entries, mut losses) = restored.read(Filter::default(), None).await?;
    assert_eq!(losses.extract_if(.., |loss| loss.is_restore_gap()).count(), 1);
    assert_eq!((entries, losses), cluster.read(Filter::default(), None).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_log_is_a_loss_until_one_copy_is_read_whole_and_its_gap_stays_one() -> Result<()> {
    let old = Cluster::of(2).await?;
    for question in ["first", "second"] {
        old.ask(0, question).await?;
    }
    let (backup, began) = (old.dir.path().join("backup"), Timestamp::now());
    fs::write(&backup, old.text(json::QUERY_LOG, Filter::default(), None).await?)?;
    let now = Timestamp::now();

    let new = Cluster::founded(3, Genesis { restored: Some(now), ..Genesis::default() }).await?;
    let founded = new.ledger.view().query_log.spools.began.expect("it has been collected");
    assert_eq!(new.read(Filter::default(), None).await?, (Vec::new(), vec![Loss::uncollected(founded)]));
    json::restore(&backup, now, &[new.spool(0)])?;
    new.alter(0, "first", |content| content.replace("first", "worst"))?;
    let (entries, losses) = new.read(Filter::default(), None).await?;
    assert_eq!((entries.len(), losses), (1, vec![Loss::uncollected(founded)]));

    json::restore(&backup, now, &[new.spool(1)])?;
    for is_full in [true, false, false] {
        new.store.is_full.store(is_full, Ordering::Relaxed);
        let (entries, losses) = new.read(Filter::default(), None).await?;
        let [Loss { since: Some(since), until, .. }] = losses[..] else { panic!("{losses:?}") };
        assert!(entries.len() == 2 && began - SignedDuration::from_secs(6) < since && since < now && now < until);
        assert_eq!(until, founded);
    }
    Ok(())
}

//! A ledger that an operator has kept, though another one knew more.

use crate::rig::{Cluster, entry, eventually};
use anyhow::Result;
use jiff::Timestamp;
use ledger::{Command, CopyName, Epoch, Ledger};
use query_log::{Entry, Filter, Loss};
use std::{fs, sync::atomic::Ordering};
use store::Store;

fn accept_loss(cluster: &Cluster) -> Result<()> {
    cluster.ledger.apply(Command::AcceptLoss(Timestamp::now().as_millisecond() as u64 + 1))?;
    Ok(())
}

fn covers(losses: &[Loss], time: Timestamp) -> bool {
    losses.iter().any(|loss| loss.since <= Some(time) && time <= loss.until)
}

/// A cluster that has collected each of `entries` as a piece.
async fn having(entries: &[Entry]) -> Result<Cluster> {
    let cluster = Cluster::new().await?;
    for entry in entries {
        cluster.plant(0, std::slice::from_ref(entry))?;
        cluster.log(0).collect().await?;
    }
    Ok(cluster)
}

/// Eight entries, and the piece into which another ledger has merged them.
async fn merged() -> Result<(Vec<Entry>, Vec<u8>)> {
    let entries = Vec::from_iter((0..8).map(|second| entry(second, format!("question {second}"))));
    let lost = having(&entries).await?;
    lost.log(0).compact().await?;
    let view = lost.ledger.view();
    assert_eq!(view.files.all().len(), 1);
    Ok((entries, lost.store.read_all(view.files.all().values().next().expect("it has one")).await?.into()))
}

fn leave_stray(cluster: &Cluster, seq: u64, bytes: &[u8]) -> Result<()> {
    let path = cluster.dir.path().join(format!("stray-{seq}"));
    fs::write(&path, bytes)?;
    cluster.store.strays.hold(CopyName { epoch: Epoch(1000), seq }, path);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn it_names_the_time_since_its_last_collection_and_each_outage_before() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    let in_outage = Timestamp::now();
    for nth in 0..2 {
        cluster.restart(nth, |_| Ok(())).await?;
    }
    assert_eq!(cluster.read(Filter::default(), None).await?.1, []);
    let after_outage = Timestamp::now();
    accept_loss(&cluster)?;
    let (_, losses) = cluster.read(Filter::default(), None).await?;
    let [outage, last] = &losses[..] else { panic!("{losses:?}") };
    assert!(covers(&losses[..1], in_outage) && outage.until <= after_outage && outage.since.is_some(), "{outage:?}");
    assert!(covers(&losses[1..], after_outage) && last.since > outage.since, "{last:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_restart_is_no_outage() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.restart(0, |_| Ok(())).await?;
    cluster.log(4).collect().await?;
    accept_loss(&cluster)?;
    assert_eq!(cluster.read(Filter::default(), None).await?.1.len(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_ledgers_piece_is_taken_back_once_and_replaces_just_those_that_it_holds() -> Result<()> {
    let (mut entries, piece) = merged().await?;
    let only_kept = entry(6, "only the kept ledger has this".into());
    let kept = having(&[&entries[..3], std::slice::from_ref(&only_kept)].concat()).await?;
    kept.ledger.view().files.all().keys().take(3).for_each(|&id| kept.store.files.lose(id));
    accept_loss(&kept)?;
    for (seq, bytes) in (0..).zip([&piece[..], &piece, b"PAR1", &piece[..piece.len() / 2], b""]) {
        leave_stray(&kept, seq, bytes)?;
    }

    kept.store.is_full.store(true, Ordering::Relaxed);
    assert!(kept.log(0).take_back_strays().await.is_err());
    assert_eq!(kept.store.strays.held().len(), 2, "the pieces wait for room, and the others make it");
    kept.store.is_full.store(false, Ordering::Relaxed);
    let maintaining = tokio::spawn(kept.log(0).clone().maintain());
    eventually("the node takes them back by itself", async || kept.store.strays.held().is_empty()).await;
    maintaining.abort();
    assert_eq!(kept.ledger.view().query_log.pieces.len(), 2);

    let (read, losses) = kept.read(Filter::default(), None).await?;
    entries.push(only_kept);
    assert!(read.len() == entries.len() && entries.iter().all(|entry| read.contains(entry)), "{read:?}");
    assert!(matches!(&losses[..], [loss] if loss.error.contains("gave up")), "{losses:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_damage_to_such_a_piece_brings_an_entry_that_it_did_not_have() -> Result<()> {
    let ((entries, piece), kept) = (merged().await?, Cluster::new().await?);
    accept_loss(&kept)?;
    for at in 0..piece.len() {
        let mut damaged = piece.clone();
        damaged[at] ^= 1;
        leave_stray(&kept, at as u64, &damaged)?;
    }
    kept.log(0).take_back_strays().await?;
    let (read, _) = kept.read(Filter::default(), None).await?;
    assert!(read.iter().all(|entry| entries.contains(entry)), "{read:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it is still listed")]
async fn known_issue_a_piece_that_overlapped_another_stays_listed_as_lost_though_its_entries_are_back() {
    let ((entries, piece), kept) = (merged().await.unwrap(), Cluster::new().await.unwrap());
    // The merged piece has another entry between these two.
    kept.plant(0, &[entries[0].clone(), entries[2].clone()]).unwrap();
    kept.log(0).collect().await.unwrap();
    let lost = *kept.ledger.view().files.all().keys().next().expect("it has one piece");
    kept.store.files.lose(lost);
    accept_loss(&kept).unwrap();
    leave_stray(&kept, 0, &piece).unwrap();
    kept.log(0).take_back_strays().await.unwrap();
    let (read, _) = kept.read(Filter::default(), None).await.unwrap();
    assert_eq!(read, entries);
    assert!(kept.ledger.view().files.get(lost).is_none(), "it is still listed");
}

//! The copies of a store that has given up its role, or stays down.

use crate::rig::{Cluster, KEEP, eventually, name, noise};
use anyhow::Result;
use ledger::{Command, Roles};
use std::collections::BTreeSet;
use std::time::Duration;

/// With the names of the objects that have the questions.
async fn with_history(share: u64) -> Result<(Cluster, Vec<String>, BTreeSet<String>)> {
    let cluster = Cluster::of_three_stores().await?;
    (0..3).try_for_each(|nth| cluster.set_share(nth, share))?;
    let asked = Vec::from_iter((0..12).map(|nth| if nth % 2 == 0 { noise(128 << 10) } else { nth.to_string() }));
    for question in &asked {
        cluster.ask_and_archive(question).await?;
    }
    let names = cluster.copy_counts().await?.into_keys().collect();
    Ok((cluster, asked, names))
}

/// `n3` and `n4` have become the only stores, and have no copy of the history yet.
pub async fn with_former_stores() -> Result<(Cluster, Vec<String>, BTreeSet<String>)> {
    let (mut cluster, asked, names) = with_history(1 << 30).await?;
    for zone in ['a', 'b'] {
        cluster.add(zone).await?;
    }
    for nth in 0..3 {
        cluster.ledger.apply(Command::SetCapacity { node: name(nth), bytes: 1 << 40, cache_bytes: None })?;
        cluster.roles.insert(nth, Roles { store: false, ..Roles::ALL });
        cluster.restart([nth], KEEP).await?;
    }
    Ok((cluster, asked, names))
}

#[tokio::test(flavor = "multi_thread")]
async fn former_stores_give_a_lost_archive_its_log_back() -> Result<()> {
    let (cluster, asked, names) = with_former_stores().await?;
    cluster.lose_archive().await?;
    assert!(cluster.summary().await? == (asked, Vec::new()));
    cluster.lose_archive().await?;
    cluster.reader().check().await;
    assert!(names.iter().all(|name| cluster.archive.contains(name)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_store_is_removed_only_once_the_stores_have_its_copies() -> Result<()> {
    let (cluster, _, names) = with_former_stores().await?;
    (3..5).try_for_each(|nth| cluster.set_free(nth, 0))?;
    assert!(cluster.reader().depends_on(&name(0)).await?);
    (3..5).try_for_each(|nth| cluster.set_free(nth, 1 << 40))?;
    assert!(!cluster.reader().depends_on(&name(0)).await?);
    assert!((3..5).all(|nth| names.is_subset(&cluster.stored(nth))));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_store_hands_its_copies_on_before_it_is_ready() -> Result<()> {
    let (mut cluster, _, names) = with_former_stores().await?;
    cluster.maintain(2);
    eventually("its readiness", async || !cluster.log(2).awaits_copies()).await;
    assert!((3..5).all(|nth| names.is_subset(&cluster.stored(nth))));
    Ok(())
}

/// Stops `n0`, and has `n1` take it for gone at once.
async fn lose_first_store(cluster: &mut Cluster) -> Result<()> {
    cluster.timeouts.down = Duration::ZERO;
    cluster.restart([1], KEEP).await?;
    cluster.maintain(1);
    eventually("its start", async || !cluster.log(1).awaits_copies()).await;
    cluster.stop(0).await;
    cluster.mark_down(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_part_of_a_store_that_stays_down_is_copied_again_until_it_is_back() -> Result<()> {
    let (mut cluster, _, names) = with_history(1 << 30).await?;
    lose_first_store(&mut cluster).await?;
    eventually("two copies", async || (1..3).all(|nth| names.is_subset(&cluster.stored(nth)))).await;

    // The third copy of this one stands in for a damaged one, whichever two are meant to stay.
    let rotten = cluster.stored(0).pop_first().expect("it has some");
    let files =
        Vec::from_iter(cluster.second_copies().into_iter().filter(|it| it.ends_with(&rotten["query-log/".len()..])));
    files[..2].iter().try_for_each(|file| std::fs::write(file, "rotten"))?;
    cluster.start(0).await?;
    let has_no_third = async || {
        let counts = cluster.copy_counts().await.unwrap();
        names.iter().all(|name| counts[name] == if *name == rotten { 3 } else { 2 })
    };
    eventually("no third copy", has_no_third).await;
    Ok(())
}

/// The first store is down, and the last has no room for its part. Gives what the last had before, and all the objects.
async fn with_a_full_store_and_a_down_one() -> Result<(Cluster, BTreeSet<String>, BTreeSet<String>)> {
    let (mut cluster, ..) = with_history(1 << 30).await?;
    // The stores of an object are drawn, so the last may have nearly all of the first ones.
    let lacking_bytes = |cluster: &Cluster| -> u64 {
        let top = cluster.spool(1).with_extension("copies");
        let size = |name: &String| top.join(&name["query-log/".len()..]).metadata().unwrap().len();
        cluster.stored(1).difference(&cluster.stored(2)).map(size).sum()
    };
    while lacking_bytes(&cluster) < 256 << 10 {
        cluster.ask_and_archive(&noise(128 << 10)).await?;
    }
    let names: BTreeSet<_> = cluster.copy_counts().await?.into_keys().collect();
    let (before, top) = (cluster.stored(2), cluster.spool(2).with_extension("copies"));
    let own = cluster.second_copies().into_iter().filter(|path| path.starts_with(&top));
    let held: u64 = own.map(|path| path.metadata().unwrap().len().next_multiple_of(4 << 10)).sum();
    // There is room for the rounds that are yet to come, and for no piece.
    cluster.set_share(2, held + (64 << 10))?;
    lose_first_store(&mut cluster).await?;
    eventually("the store with room", async || names.is_subset(&cluster.stored(1))).await;
    assert!(cluster.log(1).check().await.is_clean());
    Ok((cluster, before, names))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_stands_in_for_a_down_stores_pushes_no_other_out() -> Result<()> {
    let (cluster, before, _) = with_a_full_store_and_a_down_one().await?;
    assert!(before.is_subset(&cluster.stored(2)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn known_issue_a_full_share_leaves_a_down_stores_part_with_one_copy() -> Result<()> {
    let (cluster, _, names) = with_a_full_store_and_a_down_one().await?;
    assert!(!names.is_subset(&cluster.stored(2)));
    Ok(())
}

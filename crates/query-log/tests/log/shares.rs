//! A log that outgrows its share of the disks.

use crate::rig::{Cluster, NEW_DISK, covers, eventually, noise};
use anyhow::Result;
use archive::Fault;
use std::collections::BTreeSet;

const SHARE_BYTES: u64 = 300 << 10;

/// Each has a piece of about 70 KiB.
async fn with_long_questions(share: u64) -> Result<(Cluster, Vec<String>)> {
    let (cluster, asked) = (Cluster::of_three_stores().await?, Vec::from_iter((0..16).map(|_| noise(128 << 10))));
    (0..3).try_for_each(|nth| cluster.set_share(nth, share))?;
    for question in &asked {
        cluster.ask_and_archive(question).await?;
    }
    Ok((cluster, asked))
}

fn held(cluster: &Cluster, nth: usize) -> u64 {
    let top = cluster.spool(nth).with_extension("copies");
    let own = cluster.second_copies().into_iter().filter(|path| path.starts_with(&top));
    own.map(|path| path.metadata().map_or(0, |file| file.len())).sum()
}

/// The copies of each piece, oldest first.
async fn pieces(cluster: &Cluster) -> Result<Vec<usize>> {
    let counts = cluster.copy_counts().await?.into_iter();
    Ok(counts.filter(|(name, _)| name.contains("/pieces/")).map(|(_, copies)| copies).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_oldest_copies_give_way_and_are_not_fetched_again_until_there_is_room() -> Result<()> {
    let (mut cluster, asked) = with_long_questions(SHARE_BYTES).await?;
    let audit = cluster.reader().check().await;
    assert!(audit.is_clean() && audit.past_share > 0, "{audit:?}");
    let copies = pieces(&cluster).await?;
    assert!(copies.starts_with(&[0; 4]) && copies.ends_with(&[2; 3]), "{copies:?}");
    assert!((0..3).all(|nth| held(&cluster, nth) <= SHARE_BYTES));
    assert!(cluster.summary().await? == (asked, Vec::new()));

    cluster.restart([0], NEW_DISK).await?;
    (0..3).for_each(|nth| cluster.maintain(nth));
    eventually("its copies", async || !cluster.log(0).awaits_copies()).await;
    let copies = pieces(&cluster).await?;
    assert!(copies.ends_with(&[2; 3]), "{copies:?}");
    eventually("a word of it", async || cluster.problems(1).contains("has filled its share")).await;

    (0..3).try_for_each(|nth| cluster.set_share(nth, 99 * SHARE_BYTES))?;
    let is_whole =
        async || cluster.reader().check().await.is_clean() && (0..3).all(|nth| cluster.problems(nth).is_empty());
    eventually("no word of it", is_whole).await;
    assert!(pieces(&cluster).await?.iter().all(|&copies| copies >= 2));
    Ok(())
}

/// As after an upgrade, since 0.6.0 had no share.
#[tokio::test(flavor = "multi_thread")]
async fn copies_over_the_share_go_only_once_the_archive_is_seen_to_have_them() -> Result<()> {
    let (mut cluster, _) = with_long_questions(99 * SHARE_BYTES).await?;
    let before = cluster.stored(1);
    cluster.objects().await?.iter().filter(|it| it.contains("/pieces/")).for_each(|it| cluster.archive.damage(it));
    cluster.set_share(1, 0)?;
    cluster.nodes[&1].archive.set(Fault::Full);
    cluster.maintain(1);
    eventually("a failed write", async || cluster.nodes[&1].archive.requests() > 0).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let long = BTreeSet::from_iter(before.into_iter().filter(|name| name.contains("/pieces/")));
    assert!(long.is_subset(&cluster.stored(1)));
    cluster.nodes[&1].archive.set(Fault::None);
    eventually("no copy", async || cluster.stored(1).is_empty()).await;
    for name in long {
        assert!(cluster.archive.archive().get(&name).await?.is_some());
    }
    Ok(())
}

/// A new archive numbers its slots from 1, so those come to have the numbers of the lost rounds.
#[tokio::test(flavor = "multi_thread")]
async fn what_was_past_the_share_is_named_once_the_archive_is_lost_and_the_rest_is_read() -> Result<()> {
    for (lost_rounds, later_rounds) in [(8, 1), (20, 24)] {
        let cluster = Cluster::of_three_stores().await?;
        let mut asked = Vec::new();
        while cluster.rounds().await < lost_rounds {
            cluster.ask_and_archive("lost").await?;
        }
        let lost = cluster.read(Default::default(), None).await?.0;
        cluster.lose_second_copies()?;
        for nth in 0..3 + later_rounds {
            if nth == 3 {
                cluster.lose_archive().await?;
            }
            asked.push(nth.to_string());
            cluster.ask_and_archive(&nth.to_string()).await?;
        }
        let audit = cluster.reader().check().await;
        assert!(audit.error.is_none() && !audit.unreadable.is_empty(), "{audit:?}");
        let (entries, losses) = cluster.read(Default::default(), None).await?;
        assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.request)), asked);
        assert!(lost.iter().all(|entry| losses.iter().any(|loss| covers(loss, entry.time))), "{losses:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_fails_for_what_was_lost_with_the_archive_past_the_share_unless_that_is_accepted() -> Result<()> {
    let cluster = Cluster::of_three_stores().await?;
    cluster.ask_and_archive("lost").await?;
    cluster.lose_second_copies()?;
    cluster.ask_and_archive("kept").await?;
    cluster.lose_archive().await?;
    cluster.ask_and_archive("later").await?;
    let known_until = cluster.reader().check().await.unreadable.iter().map(|loss| loss.until).max();
    for nth in 0..20 {
        cluster.ask_and_archive("later").await?;
        let audit = cluster.reader().check().await;
        assert!(!audit.is_clean(), "{nth}: {audit:?}");
        let audit = audit.accepting_losses_until(known_until);
        assert!(audit.is_clean() && !audit.known_losses.is_empty(), "{nth}: {audit:?}");
    }
    Ok(())
}

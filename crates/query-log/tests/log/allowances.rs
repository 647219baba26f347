//! What one user may add to the log.

use crate::rig::{Cluster, KEEP, eventually, name, noise};
use anyhow::Result;
use futures::{StreamExt, stream};
use ledger::Command;
use std::collections::BTreeSet;

#[tokio::test(flavor = "multi_thread")]
async fn past_the_allowance_a_users_long_requests_are_refused_and_cut_and_no_others() -> Result<()> {
    let (cluster, long) = (Cluster::of(3).await?, noise(1 << 20));
    cluster.ledger.apply(Command::SetCapacity { node: name(0), bytes: 400 << 20, cache_bytes: None })?;
    let request = |user, text: &str| cluster.log(0).request(user, text.into());
    cluster.ask(0, &long).await?;
    assert!(cluster.ask(0, &long).await.is_err_and(|error| error.to_string().contains("256 KiB a day")));
    assert!(request("ana", &long).begin(None).await.is_err());
    // Its error could tell as much as an answer.
    assert!(request("ana", &long).record(Err("no such wallet".into())).await.is_err());
    request("ana", "short").record(Err(long.clone())).await?;
    let repetitive = "select 1 union all ".repeat(1000);
    cluster.ask(0, &repetitive).await?;
    request("ben", &long).record(Ok(None)).await?;

    let entries = cluster.read(Default::default(), None).await?.0;
    let cut = format!("{}… (cut from {} bytes)", &long[..256], long.len());
    let requests = Vec::from_iter(entries.iter().map(|entry| entry.request.as_str()));
    assert!(requests == [&long, &cut, &cut, &cut, "short", &repetitive, &long]);
    assert!(entries[1..4].iter().all(|entry| entry.error.as_ref().is_some_and(|it| it.contains("used up"))));
    assert_eq!(entries[4].error, Some(cut));
    Ok(())
}

async fn on_disks_of(bytes: u64) -> Result<Cluster> {
    let cluster = Cluster::of_three_stores().await?;
    for nth in 0..3 {
        cluster.set_share(nth, bytes / 10)?;
        cluster.ledger.apply(Command::SetCapacity { node: name(nth), bytes, cache_bytes: None })?;
    }
    Ok(cluster)
}

/// Asks so many questions that compress to under 256 bytes, through all nodes. Gives those that were answered.
async fn flood(cluster: &Cluster, count: usize) -> Vec<String> {
    let ask = async |nth: usize| {
        let question = noise(416);
        let refusal = cluster.ask(nth % 3, &question).await.err();
        refusal.iter().for_each(|error| assert!(error.to_string().contains("in 20 minutes"), "{error}"));
        refusal.is_none().then_some(question)
    };
    stream::iter(0..count).map(ask).buffer_unordered(512).filter_map(async |answered| answered).collect().await
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_short_questions_nor_their_refusals_fill_the_share() -> Result<()> {
    let (cluster, disk_bytes, asked) = (on_disks_of(24 << 20).await?, 24 << 20, 20_000);
    let answered = flood(&cluster, asked).await;
    cluster.log(0).request("ben", "ben's".into()).record(Ok(None)).await?;
    cluster.archive_all().await;
    // The archive has what the stores have had to drop, too.
    let mut stored = 0;
    for name in cluster.copy_counts().await?.into_keys() {
        stored += cluster.archive.archive().get(&name).await?.map_or(0, |object| object.len() as u64);
    }
    let room = 3 * (disk_bytes / 10) / 2;
    assert!(stored < room / 3, "{stored} bytes of {room} for {} answers", answered.len());
    assert!(answered.len() > 2000, "{} answers", answered.len());

    // Each answer has its whole entry, and each refusal is counted.
    let count = |error: &String| error.rsplit_once(": ")?.1.strip_suffix(')')?.parse::<usize>().ok();
    let entries = async || cluster.read(Default::default(), None).await.unwrap().0;
    let refused = async || entries().await.iter().filter_map(|it| count(it.error.as_ref()?)).sum::<usize>();
    eventually("every refusal", async || refused().await == asked - answered.len()).await;
    let whole = entries().await.into_iter().filter(|entry| entry.error.is_none()).map(|entry| entry.request);
    assert!(BTreeSet::from_iter(whole) == answered.iter().cloned().chain(["ben's".into()]).collect());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_text_cannot_fill_the_share() -> Result<()> {
    let cluster = on_disks_of(24 << 20).await?;
    assert!(cluster.ask(0, &noise(4 << 20)).await.is_err_and(|error| error.to_string().contains("too long")));
    cluster.ask(0, "short").await?;
    assert!(cluster.summary().await?.0.concat().len() < 1000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_that_others_fill_take_no_allowance_away() -> Result<()> {
    let mut cluster = on_disks_of(1 << 30).await?;
    for nth in 0..3 {
        cluster.set_free(nth, 0)?;
        cluster.maintain(nth);
        eventually("a look at its disk", async || cluster.problems(nth).contains("takes no entries")).await;
        cluster.set_free(nth, 1 << 30)?;
    }
    for nth in 0..3 {
        cluster.ledger.apply(Command::SetCapacity { node: name(nth), bytes: 1 << 20, cache_bytes: None })?;
    }
    assert_eq!(flood(&cluster, 4000).await.len(), 4000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_renews_no_allowance() -> Result<()> {
    let mut cluster = on_disks_of(200 << 20).await?;
    cluster.maintain(0);
    cluster.ask(0, &noise(1 << 20)).await?;
    eventually("a note of it", async || cluster.spool(0).join("allowances").exists()).await;
    cluster.restart([0], KEEP).await?;
    assert!(cluster.ask(0, &noise(4 << 10)).await.is_err_and(|error| error.to_string().contains("a day")));
    cluster.log(0).request("ben", noise(4 << 10)).record(Ok(None)).await
}

//! Requests that get no answer, though a spool has their entry as answered.

use crate::rig::{Cluster, KEEP, eventually, noise};
use anyhow::Result;
use archive::Fault;
use futures::{FutureExt, future::BoxFuture};

/// A request to `n0` that has been polled once. That is done on the test's only worker, or the writer could finish meanwhile.
async fn begin_recording(cluster: &Cluster, question: &str) -> Result<BoxFuture<'static, Result<()>>> {
    let mut recording = cluster.log(0).request("ana", question.into()).record(Ok(None)).boxed();
    let (first, recording) = tokio::spawn(async move { (futures::poll!(&mut recording), recording) }).await?;
    assert!(first.is_pending());
    Ok(recording)
}

/// Of two nodes, only `n1` takes the question's entry, and then neither takes any line.
async fn with_a_refused(question: &str) -> Result<Cluster> {
    let cluster = Cluster::of(2).await?;
    cluster.set_free(0, 0)?;
    let recording = begin_recording(&cluster, question).await?;
    eventually("one copy", async || cluster.holders(question) == [1]).await;
    cluster.set_free(1, 0)?;
    assert!(recording.await.is_err());
    // The writer gives lines up in order.
    assert!(cluster.log(0).request("ana", question.to_uppercase()).begin(None).await.is_err());
    Ok(cluster)
}

async fn is_shown_as_refused(cluster: &Cluster, question: &str) -> Result<bool> {
    let entries = cluster.read(Default::default(), None).await?.0;
    let entry = entries.into_iter().find(|entry| entry.request == question).expect("a spool had it");
    Ok(!entry.unfinished && entry.error.is_some())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_refusal_that_no_spool_takes_goes_into_the_next_round() -> Result<()> {
    let mut cluster = with_a_refused("asked").await?;
    assert!(is_shown_as_refused(&cluster, "asked").await?);
    cluster.restart([0], KEEP).await?;
    assert!(is_shown_as_refused(&cluster, "asked").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_refusal_reaches_the_spools_once_they_take_lines_again() -> Result<()> {
    let mut cluster = with_a_refused("asked").await?;
    cluster.nodes.values().for_each(|node| node.archive.set(Fault::Gone));
    (0..2).try_for_each(|nth| cluster.set_free(nth, 1 << 30))?;
    cluster.maintain(0);
    let is_refusal = |line: &str| line.contains("asked") && line.contains("fewer than two nodes");
    let has_it = |nth| cluster.copies(nth).iter().any(|(_, text)| text.lines().any(is_refusal));
    eventually("two copies", async || (0..2).all(has_it)).await;
    cluster.restart(0..2, KEEP).await?;
    assert!(is_shown_as_refused(&cluster, "asked").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn while_many_refusals_wait_no_entry_is_written_as_answered_on_trial() -> Result<()> {
    let cluster = with_a_refused(&noise(2 << 20)).await?;
    cluster.set_free(1, 1 << 30)?;
    assert!(cluster.log(0).request("ana", "next".into()).record(Ok(None)).await.is_err());
    let copies = cluster.copies(1);
    let lines = Vec::from_iter(copies.iter().flat_map(|(_, text)| text.lines()).filter(|it| it.contains("\"next\"")));
    assert!(!lines.is_empty() && lines.iter().all(|line| !line.contains("\"error\":null")), "{lines:?}");
    cluster.set_free(0, 1 << 30)?;
    cluster.ask(0, "answered").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_client_that_leaves_while_its_entry_is_written_has_had_no_answer() -> Result<()> {
    let cluster = Cluster::of(3).await?;
    drop(begin_recording(&cluster, "left").await?);
    assert!(is_shown_as_refused(&cluster, "left").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn known_issue_a_refusal_that_no_disk_took_dies_with_its_node() -> Result<()> {
    let mut cluster = with_a_refused("asked").await?;
    cluster.restart([0], KEEP).await?;
    let entries = cluster.read(Default::default(), None).await?.0;
    assert!(entries.iter().any(|entry| entry.request == "asked" && !entry.unfinished && entry.error.is_none()));
    Ok(())
}

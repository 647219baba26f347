//! What a request leaves in the log, and on how many nodes.

use crate::rig::{Cluster, KEEP, WIPE, eventually, info};
use anyhow::Result;
use ledger::{Ledger, Roles};
use query_log::{Entry, Filter};
use std::sync::atomic::Ordering::Relaxed;

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_reaches_itself_at_another_address_is_no_second_copy() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    for nth in 1..5 {
        cluster.stop(nth).await;
        cluster.mark_down(nth)?;
    }
    let own = cluster.ledger.view().nodes.get(&"n0".into()).expect("it has joined").info.address.clone();
    cluster.ledger.join(info("n1", own, Roles::ALL));
    let refusal = cluster.ask(0, "refused").await.expect_err("it is on one disk").to_string();
    assert!(refusal.contains("that address leads to n0"), "{refusal}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_is_allowed_on_one_spool() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    for nth in 0..4 {
        cluster.stop(nth).await;
    }
    assert!(cluster.ask(4, "refused").await.is_err());
    let (entries, _) = cluster.read(Filter::default(), None).await?;
    assert!(matches!(&entries[..], [Entry { error: Some(_), .. }]), "{entries:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_has_one_entry_with_its_real_end() -> Result<()> {
    let cluster = Cluster::new().await?;
    let begin = async |text: &str| {
        let mut request = cluster.log(0).request("ana", text.into());
        request.begin(None).await.map(|()| request)
    };
    let (whole, failed, left, _sending) =
        (begin("whole").await?, begin("failed").await?, begin("left").await?, begin("sending").await?);
    // The starts are now in one piece, and the ends will be in another.
    cluster.log(4).collect().await?;
    whole.end(Ok(()));
    failed.end(Err("division by zero".into()));
    drop((left, cluster.log(0).request("ana", "left early".into())));

    let (entries, _) = cluster.read(Filter::default(), None).await?;
    let ends =
        entries.iter().map(|entry| (&*entry.request, entry.unfinished, entry.error.as_ref().map(|error| &error[..15])));
    let expected = [
        ("whole", false, None),
        ("failed", false, Some("division by zer")),
        ("left", false, Some("the client left")),
        ("sending", true, Some("no end is recor")),
        ("left early", false, Some("the client left")),
    ];
    assert_eq!(Vec::from_iter(ends), expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_that_is_only_opened_outlives_its_node_under_its_last_name() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    let mut request = cluster.log(0).request("ana", "POST /v1/sql".into());
    request.open();
    request.rename("select 1".into());
    eventually("three copies", async || cluster.holders("select 1").len() == 3).await;
    std::mem::forget(request);
    cluster.restart([0], WIPE).await?;
    let (entries, losses) = cluster.read(Filter::default(), None).await?;
    assert!(matches!(&entries[..], [Entry { unfinished: true, request, .. }] if request == "select 1"), "{entries:?}");
    assert_eq!(losses, []);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn questions_are_logged_and_archived_without_a_leader() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.restart([1], KEEP).await?;
    cluster.nodes.values().for_each(|node| node.ledger.has_no_leader.store(true, Relaxed));
    cluster.ask(1, "meanwhile").await?;
    assert_eq!(cluster.summary().await?, crate::rig::of(&["meanwhile"], &[]));
    cluster.archive_all().await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rounds_on_every_node_at_once_drop_and_repeat_no_question() -> Result<()> {
    let cluster = &Cluster::new().await?;
    let asking = futures::future::try_join_all((0..20).map(async |client| {
        for nth in 0..50 {
            cluster.ask(client % 5, &format!("{client:02} {nth:02}")).await?;
        }
        anyhow::Ok(())
    }));
    let collecting = futures::future::join_all((0..5).map(async |nth| {
        loop {
            cluster.log(nth).collect().await.ok();
        }
    }));
    tokio::select! {
        asked = asking => asked?,
        _ = collecting => unreachable!(),
    };
    let (entries, losses) = cluster.read(Filter::default(), None).await?;
    let distinct = std::collections::BTreeSet::from_iter(entries.iter().map(|entry| &entry.request));
    assert_eq!((entries.len(), distinct.len(), losses), (1000, 1000, Vec::new()));
    assert!(entries.iter().all(|entry| entry.error.is_none()) && cluster.rounds().await > 2);
    Ok(())
}

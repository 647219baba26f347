//! How often the log writes to the archive, and calls other nodes.

use crate::rig::{Cluster, PATIENT, USUAL_MARKS, eventually, info};
use anyhow::Result;
use futures::FutureExt;
use jiff::Timestamp;
use ledger::Roles;
use net::{Call, Routes};
use parking_lot::Mutex;
use query_log::Timeouts;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The call that asks for a place in a batch.
#[derive(Serialize, Deserialize)]
struct Gather;

#[derive(Serialize, Deserialize)]
enum Gathered {
    Saved,
    ComeBackIn(Duration),
    Failed,
}

impl Call for Gather {
    const NAME: &'static str = "query-log/gather";
    type Reply = Gathered;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_failed_batch_costs_a_writer_one_write() -> Result<()> {
    // For each batch, the requests that the writer had made of the archive before it.
    let (cluster, requests) = (Cluster::of(3).await?, Arc::new(Mutex::new(Vec::new())));
    let ((listener, address), mut routes) = (net::testing::listener().await, Routes::of("gatherer"));
    let (noted, archive) = (requests.clone(), cluster.nodes[&0].archive.clone());
    routes.handle(move |Gather| {
        noted.lock().push(archive.requests());
        std::future::ready(if noted.lock().len() == 1 { Gathered::Failed } else { Gathered::Saved })
    });
    let _gatherer = routes.serve(listener, &cluster.credentials)?;
    cluster.ledger.join(info("gatherer", address, Roles::ALL));

    eventually("a second batch", async || cluster.ask(0, "busy").await.is_ok() && requests.lock().len() > 1).await;
    let requests = requests.lock();
    assert_eq!(requests[1] - requests[0], 2, "one write, and its look at the archive's marker");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_archive_does_not_make_a_writer_call_every_node() -> Result<()> {
    let mut cluster = Cluster::with(USUAL_MARKS, "   ").await?;
    for nth in 3..10 {
        cluster.roles.insert(nth, Roles { ledger: false, ..Roles::ALL });
        cluster.add(' ').await?;
    }
    cluster.archive.set(archive::Fault::Gone);
    let witnesses = || Vec::from_iter((3..10).filter(|&nth| !cluster.witnessed(nth).is_empty()));
    cluster.ask(0, "first").await?;
    eventually("three witnesses", async || witnesses().len() >= 3).await;
    cluster.ask(0, "second").await?;
    assert_eq!(witnesses(), [3, 4, 5]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn looks_for_overdue_entries_ask_a_node_once_while_its_answer_holds() -> Result<()> {
    #[derive(Serialize, Deserialize)]
    struct AskOldest;
    impl Call for AskOldest {
        const NAME: &'static str = "query-log/oldest";
        type Reply = Result<Option<Timestamp>, String>;
    }
    let (cluster, oldest) = (Cluster::of(3).await?, Arc::new(Mutex::new(None)));
    let ((listener, address), mut routes) = (net::testing::listener().await, Routes::of("other"));
    let told = oldest.clone();
    routes.handle(move |AskOldest| std::future::ready(Ok(*told.lock())));
    let _other = routes.serve(listener, &cluster.credentials)?;
    let vouches = async || cluster.reader().has_archived_newest().await.is_ok_and(|it| it == Some(true));
    // The answer is only changed to show whether it is asked for.
    eventually("a look that asks nobody", async || {
        *oldest.lock() = None;
        cluster.ledger.join(info("other", address.clone(), Roles::ALL));
        vouches().await && oldest.lock().replace(Timestamp::UNIX_EPOCH).is_none() && vouches().await
    })
    .await;
    cluster.ledger.join(info("other", address, Roles::ALL));
    eventually("its next process to be asked", async || !vouches().await).await;
    Ok(())
}

/// Its answer waits for a mark, or the loss of a lone question could go unnoticed.
#[tokio::test(flavor = "multi_thread")]
async fn known_issue_each_question_after_a_quiet_spell_costs_a_write() {
    let cluster = Cluster::with(Timeouts { quiet: Duration::ZERO, ..PATIENT }, "   ").await.unwrap();
    let (first, asked) = (cluster.nodes[&1].archive.requests(), 3);
    for ended in 1..=asked {
        cluster.log(1).request("ana", "lone".into()).record(Ok(None)).await.unwrap();
        let last_marks = async || cluster.marks().await.iter().filter(|mark| mark["is_final"] == true).count();
        eventually("its stream's end", async || last_marks().await >= ended).await;
    }
    assert!(cluster.nodes[&1].archive.requests() - first >= asked);
}

/// The start of the call that gives a holder lines: the writer and the number of its stream.
#[derive(Serialize, Deserialize)]
struct Append(u64, u64);

impl Call for Append {
    const NAME: &'static str = "query-log/append";
    type Reply = Result<(), ()>;
}

/// `n0` alone has a real spool. So many more holders take `sync` for each call. Also gives the streams that those were sent.
async fn with_slow_holders(timeouts: Timeouts, holders: usize, sync: Duration) -> Result<(Cluster, Streams)> {
    let (cluster, streams) = (Cluster::with(timeouts, " ").await?, Streams::default());
    for name in (0..holders).map(|nth| format!("slow{nth}")) {
        let ((listener, address), mut routes) = (net::testing::listener().await, Routes::of(&name));
        let streams = streams.clone();
        routes.handle(move |Append(_, number)| {
            streams.lock().insert(number);
            tokio::time::sleep(sync).map(Ok)
        });
        routes.serve(listener, &cluster.credentials)?;
        cluster.ledger.join(info(&name, address, Roles { ledger: false, ..Roles::ALL }));
    }
    Ok((cluster, streams))
}

type Streams = Arc<Mutex<BTreeSet<u64>>>;

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_waits_for_one_slow_sync_and_then_for_its_own_is_written() -> Result<()> {
    let write = Duration::from_secs(20);
    let (cluster, streams) = with_slow_holders(Timeouts { write, ..PATIENT }, 2, write * 11 / 20).await?;
    let behind = async {
        eventually("the first call", async || !streams.lock().is_empty()).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.ask(0, "behind").await
    };
    tokio::try_join!(cluster.ask(0, "first"), behind).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_does_not_try_every_node_when_all_have_slow_syncs() -> Result<()> {
    let slow_holder = Timeouts::USUAL.slow_holder;
    let (cluster, streams) = with_slow_holders(Timeouts { slow_holder, ..PATIENT }, 40, 15 * slow_holder).await?;
    let began = Instant::now();
    cluster.ask(0, "first").await?;
    cluster.ask(0, "second").await?;
    let (doublings, streams) = (began.elapsed().div_duration_f64(slow_holder).log2(), streams.lock().len());
    assert!(streams as f64 <= 1.0 + doublings, "{streams} streams in {:?}", began.elapsed());
    Ok(())
}

//! One node collects at a time, and one that cannot finish holds up no other.

use crate::rig::{Cluster, LONG, PATIENT, eventually, info, of};
use anyhow::Result;
use archive::Fault;
use ledger::Roles;
use net::{Call, Routes, Server};
use query_log::Timeouts;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tokio::task::JoinHandle;

const FOR_EVER: Duration = Duration::from_secs(3600);

/// The call with which every pass over the spools begins.
#[derive(Serialize, Deserialize)]
struct Seal;

impl Call for Seal {
    const NAME: &'static str = "query-log/seal";
    type Reply = ();
}

/// Adds a node that runs `on_pass` for each pass and is slow to reply, so each lasts until the next node is due.
async fn watch_passes<F: Future<Output = ()> + Send + 'static>(
    cluster: &Cluster,
    on_pass: impl Fn() -> F + Send + Sync + 'static,
) -> Result<Server> {
    let ((listener, address), mut routes) = (net::testing::listener().await, Routes::of("watcher"));
    routes.handle(move |Seal| {
        let noted = on_pass();
        async {
            noted.await;
            tokio::time::sleep(Timeouts::USUAL.collect).await;
        }
    });
    cluster.ledger.join(info("watcher", address, Roles::ALL));
    Ok(routes.serve(listener, &cluster.credentials)?)
}

async fn with_turns_of(turn: Duration) -> Result<Cluster> {
    let cluster = Cluster::with(Timeouts { turn, ..PATIENT }, "    ").await?;
    cluster.ask(1, "waits").await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_round_is_made_once_however_many_nodes_are_due_or_asked() -> Result<()> {
    let mut cluster = with_turns_of(FOR_EVER).await?;
    let (passes, archive) = (Arc::new(AtomicUsize::new(0)), cluster.archive.archive());
    let counted = passes.clone();
    let count = move || {
        let (counted, archive) = (counted.clone(), archive.clone());
        async move {
            let is_first_round = archive.log(crate::rig::ROUNDS).last_number().await.unwrap() == 1;
            counted.fetch_add(is_first_round.into(), SeqCst);
        }
    };
    let _watcher = watch_passes(&cluster, count).await?;
    (0..4).for_each(|nth| cluster.maintain(nth));
    tokio::try_join!(cluster.log(2).collect(), cluster.log(3).collect())?;
    assert_eq!(passes.load(SeqCst), 1);
    assert_eq!(cluster.summary().await?, of(&["waits"], &[]));
    Ok(())
}

/// The archive of `n0` hangs in the middle of its round.
async fn with_a_stuck_collector(turn: Duration) -> Result<Cluster> {
    Ok(with_a_slow_collector(turn, FOR_EVER).await?.0)
}

/// From the middle of its round, each request of `n0` to the archive takes `delay`. Also gives that round.
async fn with_a_slow_collector(turn: Duration, delay: Duration) -> Result<(Cluster, JoinHandle<Result<()>>)> {
    let cluster = with_turns_of(turn).await?;
    let (archive, passes) = (cluster.nodes[&0].archive.clone(), Arc::new(AtomicUsize::new(0)));
    let counted = passes.clone();
    let hang = move || {
        archive.set(Fault::Slow(delay));
        counted.fetch_add(1, SeqCst);
        async {}
    };
    let (watcher, log) = (watch_passes(&cluster, hang).await?, cluster.log(0).clone());
    let round = tokio::spawn(async move { log.collect().await });
    eventually("a pass", async || passes.load(SeqCst) == 1).await;
    drop(watcher);
    cluster.ledger.apply(ledger::Command::RemoveNode { node: "watcher".into(), force: true })?;
    Ok((cluster, round))
}

async fn another_collects(cluster: &Cluster) -> Result<()> {
    tokio::time::timeout(LONG, cluster.log(1).collect()).await??;
    assert_eq!(cluster.rounds().await, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collector_that_hangs_is_passed_over_when_its_turn_has_run_out() -> Result<()> {
    another_collects(&with_a_stuck_collector(Duration::from_secs(5)).await?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collector_that_dies_or_freezes_is_passed_over_before_that() -> Result<()> {
    let mut cluster = with_a_stuck_collector(FOR_EVER).await?;
    cluster.stop(0).await;
    another_collects(&cluster).await?;

    let mut cluster = with_a_stuck_collector(Duration::from_secs(90)).await?;
    cluster.timeouts.collect = Timeouts::USUAL.collect;
    cluster.restart([1], crate::rig::KEEP).await?;
    let _frozen = cluster.freeze(0).await;
    another_collects(&cluster).await
}

/// With the shorter delay each of its requests succeeds, so it never gives its turn up.
#[tokio::test(flavor = "multi_thread")]
async fn a_collector_whose_archive_is_slow_is_passed_over_by_one_whose_archive_is_not() -> Result<()> {
    for delay in [Duration::from_secs(9), FOR_EVER] {
        let (cluster, first) = with_a_slow_collector(FOR_EVER, delay).await?;
        another_collects(&cluster).await?;
        assert!(delay == FOR_EVER || !first.is_finished(), "it waited for the whole turn");
    }
    Ok(())
}

/// What a collector says to a node whose spool it could not list: no round, not read, not copied, and no copies, marks or retractions.
#[derive(Default, Serialize, Deserialize)]
struct Release(Option<()>, bool, bool, Vec<()>, Vec<()>, Vec<()>);

impl Call for Release {
    const NAME: &'static str = "query-log/release";
    type Reply = Result<(), String>;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_collectors_cannot_read_makes_its_own_round() -> Result<()> {
    let mut cluster = with_turns_of(FOR_EVER).await?;
    cluster.maintain(1);
    let (peers, view) = (net::Peers::new(&cluster.credentials)?, ledger::Ledger::view(&*cluster.ledger));
    let address = view.nodes.get(&crate::rig::name(1)).unwrap().info.callee();
    let has_made_one = async || {
        peers.call(&address, &Release::default(), LONG).await.unwrap().unwrap();
        cluster.rounds().await > 1
    };
    eventually("its round", has_made_one).await;
    Ok(())
}

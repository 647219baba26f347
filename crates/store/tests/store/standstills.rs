//! One store of three that takes no copies, whatever its own heartbeats say.

use crate::cluster::{Cluster, noise, until};
use ledger::{FailureDetector, HEARTBEAT_INTERVAL, Heartbeat, Ledger};
use std::fs;
use std::time::Duration;
use store::Priority;

/// Writes through n1, and gives the number of copies. No failure may be another store's than n3's.
async fn write(cluster: &Cluster) -> Option<usize> {
    let grant = cluster.grant("n1").await;
    let written = cluster.store("n1").put(vec![(grant.next_name(), noise(10))], Priority::Tip).await;
    grant.release().await;
    let files = written.inspect_err(|error| assert!(error.to_string().contains("n3: "), "{error}"));
    files.ok().map(|files| files[0].copies.len())
}

async fn three_stores() -> Cluster {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    for name in ["n1", "n2", "n3"] {
        until("the folder is open", || cluster.home(name).join("sums").exists()).await;
    }
    cluster
}

/// Whether a write succeeds once the others have failed to call n3, and the leader has heard them for a minute of its own
/// clock. `third` gives what it hears from n3 at each beat.
async fn writes_go_on(cluster: &Cluster, mut third: impl FnMut(u32) -> Option<Heartbeat>) -> bool {
    write(cluster).await;
    let mut detector = FailureDetector::new(Duration::ZERO);
    for beat in 0..240 {
        let (now, others) = (beat * HEARTBEAT_INTERVAL, ["n1", "n2"].map(|name| cluster.heartbeat(name)));
        others.into_iter().chain(third(beat)).for_each(|heartbeat| detector.hear(heartbeat, now));
        detector.decide(&cluster.view(), now).into_iter().for_each(|command| _ = cluster.ledger.apply(command));
    }
    write(cluster).await.is_some()
}

#[tokio::test]
async fn writes_go_on_without_a_store_that_sends_heartbeats_and_cannot_be_called_until_it_can() {
    let mut cluster = three_stores().await;
    let heartbeat = cluster.heartbeat("n3");
    cluster.kill("n3").await;
    assert!(writes_go_on(&cluster, |_| Some(heartbeat.clone())).await, "two good stores take no write");
    assert_eq!(cluster.heartbeat("n1").complaints, ["n3".into()]);
    cluster.start("n3").await;
    until("the complaint is withdrawn", || cluster.heartbeat("n1").complaints.is_empty()).await;
}

#[tokio::test]
async fn writes_go_on_without_a_store_that_exits_at_every_start() {
    let mut cluster = three_stores().await;
    cluster.kill("n3").await;
    let info = cluster.view().nodes.get(&"n3".into()).unwrap().info.clone();
    let start = || cluster.ledger.join(info.clone()).vitals().heartbeat(cluster.view().revision);
    assert!(writes_go_on(&cluster, |beat| beat.is_multiple_of(3).then(start)).await, "two good stores take no write");
}

#[tokio::test]
async fn a_store_that_loses_its_folders_makes_them_again() {
    let cluster = three_stores().await;
    for folder in ["files", "sums"].map(|name| cluster.home("n3").join(name)) {
        assert_eq!(cluster.publish("n1", &noise(1000)).await.copies.len(), 3);
        fs::remove_dir_all(&folder).unwrap();
        assert_eq!(write(&cluster).await, Some(3), "the store takes no copy");
        assert!(folder.is_dir());
    }
}

#[tokio::test]
async fn a_store_takes_no_copy_after_a_sync_of_its_nodes_ledger_has_failed() {
    let cluster = three_stores().await;
    let file = cluster.publish("n1", &noise(1000)).await;
    cluster.vitals("n3").note_failed_sync();
    until("the store hears of it", || cluster.heartbeat("n3").problems.concat().contains("failed to sync")).await;
    let copies = || fs::read_dir(cluster.home("n3").join("files")).unwrap().count();
    let before = copies();
    assert!(write(&cluster).await != Some(3) && copies() == before);
    cluster.store("n3").read(&file, 0..1000).await.unwrap();
}

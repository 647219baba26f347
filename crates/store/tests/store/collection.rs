//! Deletion follows revocation.

use crate::cluster::{Cluster, entries, listing, noise, until};
use ledger::Command;
use std::fs;
use store::{Chore, Priority};

/// Returns once `node` has collected a file that was written after this call, and so has judged all earlier ones.
pub async fn let_collect(cluster: &Cluster, node: &str) {
    let grant = cluster.grant(node).await;
    let name = grant.next_name();
    cluster.store(node).put(vec![(name, noise(1))], Priority::Bulk).await.unwrap();
    grant.release().await;
    until("the marker is collected", || !cluster.path(&node.into(), name).exists()).await;
}

#[tokio::test]
async fn a_slow_writers_file_stays_while_it_can_be_committed() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let grant = cluster.grant("n1").await;
    let files = cluster.store("n1").put(vec![(grant.next_name(), noise(9))], Priority::Bulk).await.unwrap();
    let_collect(&cluster, "n2").await;
    grant.commit(files.clone(), listing(&files[0])).await.unwrap();
    let_collect(&cluster, "n2").await;
    assert!(cluster.is_safe(files[0].id, &noise(9)));
}

#[tokio::test]
async fn a_fenced_writers_late_upload_goes_and_its_successors_twin_stays() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let (fenced, bytes) = (cluster.grant("n1").await, noise(1 << 20));
    cluster.ledger.apply(Command::Revoke(fenced.lease().epoch)).unwrap();
    let twin = cluster.publish("n2", &bytes).await;
    cluster.store("n1").put(vec![(fenced.next_name(), bytes.clone())], Priority::Bulk).await.unwrap();
    let holds_one = |node| ["files", "sums"].iter().all(|folder| entries(&cluster.home(node).join(folder)).len() == 1);
    until("only the twin is left", || ["n1", "n2", "n3"].into_iter().all(holds_one)).await;
    assert!(cluster.is_safe(twin.id, &bytes));
}

#[tokio::test]
async fn what_a_crash_left_behind_goes() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    cluster.publish("n1", &noise(1)).await;
    let name = cluster.grant("n1").await.next_name();
    cluster.kill("n1").await;
    let torn = cluster.path(&"n1".into(), name);
    fs::write(&torn, "half of it").unwrap();
    cluster.start("n1").await;
    until("the torn file is collected", || !torn.exists()).await;
}

#[tokio::test]
async fn an_unlisted_copy_stays_until_readers_let_go() {
    let cluster = Cluster::of(&["n1", "n2", "n3", "n4"]).await;
    let file = cluster.publish("n1", &noise(9)).await;
    let holder = &file.copies[0].node;
    cluster.ledger.apply(Command::SetDraining { node: holder.clone(), draining: true }).unwrap();
    until("the copy is unlisted", || cluster.file(file.id).copy_on(holder).is_none()).await;
    cluster.let_work(std::time::Duration::from_secs(2), &[Chore::Collection]).await;
    assert!(cluster.path(holder, file.id).exists());

    cluster.release_readers();
    until("the copy is collected", || !cluster.path(holder, file.id).exists()).await;
}

#[tokio::test]
async fn a_lost_ledgers_file_is_in_no_writes_way_and_stays_until_it_has_been_seen() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let own = cluster.publish("n1", &noise(1)).await;
    let leased = cluster.grant("n2").await.next_name();
    let next = ledger::CopyName { epoch: leased.epoch.next(), seq: 0 };
    cluster.kill("n1").await;
    let paths = [leased, next].map(|name| cluster.path(&"n1".into(), name));
    paths.iter().for_each(|path| fs::write(path, "listed by the lost ledger").unwrap());
    cluster.start("n1").await;
    let strays = || cluster.store("n1").strays().map(|strays| strays.held()).unwrap_or_default();

    cluster.ledger.apply(Command::AcceptLoss(1_800_000_000_000)).unwrap();
    assert!(cluster.publish("n1", &noise(2)).await.id.epoch.0 > 1_800_000_000_000);
    let_collect(&cluster, "n1").await;
    assert!(strays().into_values().eq(paths.clone()) && paths.iter().all(|path| path.exists()));

    cluster.store("n1").strays().unwrap().release(next);
    until("the file that was seen is collected", || !paths[1].exists()).await;
    assert!(paths[0].exists() && cluster.is_safe(own.id, &noise(1)));
}

//! A store with a new disk says when the copies that it lost are back.

use crate::cluster::{Cluster, nodes_of, noise, until};
use ledger::{CopyName, Epoch};
use std::time::Duration;
use store::Chore;

#[tokio::test]
async fn a_new_disk_is_refilled_only_once_its_files_have_three_copies_even_across_a_restart() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let file = cluster.publish("n1", &noise(1000)).await;
    for node in ["n1", "n2", "n3"] {
        cluster.kill(node).await;
    }
    cluster.unmount("n3");
    for _start in 0..2 {
        cluster.start("n3").await;
        until("it says what it waits for", || !cluster.heartbeat("n3").problems.is_empty()).await;
        until("its copy is reported lost", || cluster.file(file.id).copies.len() == 2).await;
        cluster.let_work(Duration::from_secs(1), &[Chore::Collection]).await;
        assert!(!cluster.store("n3").is_refilled());
        cluster.kill("n3").await;
        // With a copy on its way in, the disk is not empty at the next start.
        let unpublished = CopyName { epoch: Epoch(u64::MAX), seq: 0 };
        std::fs::write(cluster.path(&"n3".into(), unpublished), "x").unwrap();
    }

    // A store that has kept its disk does not wait for another's copies.
    cluster.list_as_down("n3");
    cluster.start("n1").await;
    until("n1 is ready", || cluster.store("n1").is_refilled()).await;

    cluster.start("n2").await;
    cluster.start("n3").await;
    until("n3 is ready", || cluster.store("n3").is_refilled()).await;
    assert!(cluster.is_safe(file.id, &noise(1000)));
}

#[tokio::test]
async fn the_copies_of_a_store_that_is_down_do_not_make_up_for_those_of_a_new_disk() {
    let (mut cluster, bytes) = (Cluster::of(&["n1", "n2", "n3", "n4"]).await, noise(1000));
    let id = cluster.publish("n1", &bytes).await.id;
    until("the file has its copies", || cluster.is_safe(id, &bytes)).await;
    let dead = nodes_of(&cluster.file(id))[0].to_owned();
    cluster.kill(&dead).await;
    cluster.list_as_down(&dead);
    until("the file is repaired", || cluster.file(id).copies.len() == 4).await;

    let live: Vec<_> = ["n1", "n2", "n3", "n4"].into_iter().filter(|node| *node != dead).collect();
    for node in &live {
        cluster.kill(node).await;
    }
    cluster.unmount(live[0]);
    cluster.start(live[0]).await;
    until("its copy is reported lost", || cluster.file(id).copies.len() == 3).await;
    cluster.let_work(Duration::from_secs(3), &[Chore::Collection]).await;
    assert!(!cluster.store(live[0]).is_refilled());

    cluster.start(live[1]).await;
    cluster.start(live[2]).await;
    until("the new disk is ready", || cluster.store(live[0]).is_refilled()).await;
    assert!(cluster.is_safe(id, &bytes));
}

#[tokio::test]
async fn new_disks_get_ready_though_the_only_copy_of_a_file_is_on_a_store_that_stays_down() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let id = cluster.publish("n1", &noise(1000)).await.id;
    until("the file has its copies", || cluster.is_safe(id, &noise(1000))).await;
    for node in ["n1", "n2", "n3"] {
        cluster.kill(node).await;
    }
    cluster.list_as_down("n1");
    for node in ["n2", "n3"] {
        cluster.unmount(node);
        cluster.start(node).await;
    }
    until("both are ready", || cluster.store("n2").is_refilled() && cluster.store("n3").is_refilled()).await;
    assert_eq!(nodes_of(&cluster.file(id)), ["n1"]);
}

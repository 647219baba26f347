//! A store with a new disk says when the copies that it lost are back.

use crate::cluster::{Cluster, noise, until};
use ledger::{CopyName, Epoch};
use std::time::Duration;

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
        tokio::time::sleep(Duration::from_secs(1)).await;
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

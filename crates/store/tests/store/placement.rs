//! Where copies go, and how they move when the cluster changes.

use crate::cluster::{Cluster, PATIENCE, listing, nodes_of, noise, until, zones_of};
use ledger::{Command, File};
use std::{collections::BTreeSet, time::Duration};
use store::Chore;

async fn put_bulk(cluster: &Cluster, writer: &str, size: usize) -> File {
    let grant = cluster.grant(writer).await;
    let files = cluster.store(writer).put(vec![(grant.next_name(), noise(size))], store::Priority::Bulk).await.unwrap();
    grant.commit(files.clone(), listing(&files[0])).await.unwrap();
    files[0].clone()
}

fn files_on(cluster: &Cluster, node: &str) -> usize {
    cluster.view().files.all().values().filter(|file| file.copy_on(&node.into()).is_some()).count()
}

#[tokio::test]
async fn copies_start_with_the_writer_and_spread_evenly_over_zones() {
    let names = ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"];
    let cluster = Cluster::with_slack(&names, PATIENCE).await;
    for writer in names {
        let file = put_bulk(&cluster, writer, 9).await;
        assert_eq!((nodes_of(&file)[0], zones_of(&file).len()), (writer, 3));
    }
    assert_eq!(names.map(|name| files_on(&cluster, name)), [3; 9]);
}

#[tokio::test]
async fn every_file_goes_to_a_copy_set_even_while_a_store_of_its_writers_is_down() {
    let cluster = Cluster::with_slack(&["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"], PATIENCE).await;
    for (is_down, expected) in [(false, &["a1b1c1"][..]), (true, &["a2b2c2", "a3b3c3"])] {
        if is_down {
            cluster.list_as_down("b1");
        }
        for size in [9, 1 << 20].repeat(6) {
            let file = put_bulk(&cluster, "a1", size).await;
            let holders = String::from_iter(BTreeSet::from_iter(nodes_of(&file)));
            assert!(expected.contains(&&*holders), "{size} bytes went to {holders}");
        }
    }
}

#[tokio::test]
async fn files_with_one_key_go_to_one_set_whoever_writes_them() {
    let cluster = Cluster::with_slack(&["a1", "a2", "b1", "b2", "c1", "c2"], PATIENCE).await;
    let owners = async |writer, key| {
        let files = vec![(cluster.grant(writer).await.next_name(), noise(9))];
        String::from_iter(BTreeSet::from_iter(nodes_of(&cluster.store(writer).put_keyed(key, files).await.unwrap()[0])))
    };
    let mut sets = BTreeSet::new();
    for key in (0..8).map(|nth| nth << 61) {
        let set = owners("a1", key).await;
        assert_eq!(owners("b2", key).await, set);
        sets.insert(set);
    }
    assert_eq!(Vec::from_iter(sets), ["a1b1c1", "a2b2c2"]);
}

#[tokio::test]
async fn a_large_file_goes_to_a_whole_other_set_if_a_partner_is_silent() {
    // The write waits all of this slack out.
    let mut cluster = Cluster::with_slack(&["a1", "a2", "b1", "b2", "c1", "c2"], Duration::from_secs(15)).await;
    let _paused = cluster.pause("b1").await;
    let file = put_bulk(&cluster, "a1", 1 << 20).await;
    assert_eq!(BTreeSet::from_iter(nodes_of(&file)), BTreeSet::from(["a2", "b2", "c2"]));
}

#[tokio::test]
async fn large_files_pass_over_a_store_that_holds_much_more() {
    let mut cluster = Cluster::with_slack(&["n1", "n2", "n3", "n4", "n5", "n6", "n7", "n8"], PATIENCE).await;
    // Its lease stands, so the store keeps this sparse file.
    let (grant, usual) = (cluster.grant("n1").await, put_bulk(&cluster, "n1", 1 << 20).await);
    let heavy = &usual.copies[1].node;
    cluster.kill(heavy.as_str()).await;
    std::fs::File::create(cluster.path(heavy, grant.next_name())).unwrap().set_len(1 << 40).unwrap();
    cluster.start(heavy.as_str()).await;
    // The set that was chosen before stands for a few more writes.
    let (mut run, mut puts) = (0, 0..200);
    while run < 30 {
        assert!(puts.next().is_some(), "it keeps getting copies");
        run = if put_bulk(&cluster, "n1", 1 << 20).await.copy_on(heavy).is_some() { 0 } else { run + 1 };
    }
}

#[tokio::test]
async fn a_copy_moves_to_a_zone_that_had_no_store() {
    let mut cluster = Cluster::with_slack(&["a1", "a2", "b1"], PATIENCE).await;
    let id = cluster.publish("a1", &noise(100)).await.id;
    cluster.start("c1").await;
    until("the file is in three zones", || zones_of(&cluster.file(id)).len() == 3).await;
    assert_eq!(nodes_of(&cluster.file(id)), ["a1", "b1", "c1"]);
    assert!(cluster.is_safe(id, &noise(100)));
}

#[tokio::test]
async fn a_drained_node_ends_empty_and_no_file_is_ever_short() {
    let cluster = Cluster::of(&["n1", "n2", "n3", "n4"]).await;
    let mut files = Vec::new();
    for size in 0..80 {
        files.push((cluster.publish("n1", &noise(size)).await.id, noise(size)));
    }
    cluster.ledger.apply(Command::SetDraining { node: "n2".into(), draining: true }).unwrap();
    until("n2 holds nothing", || {
        assert!(cluster.view().files.all().values().all(|file| file.copies.len() >= 3));
        files_on(&cluster, "n2") == 0
    })
    .await;
    assert!(files.iter().all(|(id, bytes)| cluster.is_safe(*id, bytes)));
}

#[tokio::test]
async fn new_nodes_get_their_share() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let (bytes, mut files) = (noise(256 << 10), Vec::new());
    for _ in 0..100 {
        files.push(cluster.publish("n1", &bytes).await.id);
    }
    cluster.start("n4").await;
    cluster.start("n5").await;
    let is_even = || ["n1", "n2", "n3", "n4", "n5"].iter().all(|node| (48..=72).contains(&files_on(&cluster, node)));
    until("each node has about 60 of the 300 copies", is_even).await;
    until("every file has three copies", || files.iter().all(|id| cluster.is_safe(*id, &bytes))).await;
}

#[tokio::test]
async fn a_write_waits_for_a_second_zone_however_many_stores_its_own_has() {
    let mut cluster = Cluster::of(&["a1", "a2", "a3", "b1", "c1"]).await;
    cluster.kill("b1").await;
    cluster.kill("c1").await;
    let grant = cluster.grant("a1").await;
    let put = cluster.store("a1").put(vec![(grant.next_name(), noise(9))], store::Priority::Tip).await;
    assert!(put.is_err(), "{put:?}");
    cluster.start("b1").await;
    assert_eq!(zones_of(&cluster.publish("a1", &noise(9)).await), ["a", "b"].into());
}

#[tokio::test]
async fn a_cluster_with_stores_in_two_zones_goes_on_writing_in_one() {
    let mut cluster = Cluster::of(&["a1", "a2", "b1"]).await;
    cluster.kill("b1").await;
    cluster.list_as_down("b1");
    assert_eq!(nodes_of(&cluster.publish("a1", &noise(9)).await), ["a1", "a2"]);
}

#[tokio::test]
async fn a_store_that_is_nearly_full_takes_new_files_and_refuses_repairs() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let (grant, bytes) = (cluster.grant("n1").await, noise(1000));
    cluster.kill("n3").await;
    cluster.list_as_down("n3");
    let short = cluster.publish("n1", &bytes).await.id;
    // Its lease stands, so the store keeps this sparse file. The ledger does not list it, so the senders see room.
    let ballast = cluster.path(&"n3".into(), grant.next_name());
    let free = store::Space::of(&cluster.dir("n3")).unwrap().free;
    std::fs::File::create(&ballast).unwrap().set_len(20 * free).unwrap();
    cluster.start("n3").await;
    assert_eq!(put_bulk(&cluster, "n1", 1000).await.copies.len(), 3);
    cluster.let_work(Duration::from_secs(5), &[Chore::Repair]).await;
    assert_eq!(cluster.file(short).copies.len(), 2);
    cluster.kill("n3").await;
    std::fs::remove_file(ballast).unwrap();
    cluster.start("n3").await;
    until("it is repaired", || cluster.is_safe(short, &bytes)).await;
}

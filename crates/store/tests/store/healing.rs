//! Lost and damaged copies are made again with no operator.

use crate::cluster::{Cluster, PATIENCE, info, nodes_of, noise, until, zones_of};
use ledger::Roles;
use std::fs;
use tokio::time::timeout;

#[tokio::test]
async fn a_node_that_returns_with_an_empty_disk_is_filled_again_under_new_names() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let (small, large) = (noise(10), noise(20 << 20));
    let ids = [cluster.publish("n1", &small).await.id, cluster.publish("n2", &large).await.id];
    cluster.kill("n1").await;
    fs::remove_dir_all(cluster.dir("n1")).unwrap();
    cluster.start("n1").await;
    until("both are repaired", || cluster.is_safe(ids[0], &small) && cluster.is_safe(ids[1], &large)).await;
    assert!(ids.iter().all(|&id| cluster.file(id).copy_on(&"n1".into()).unwrap().name != id));
}

#[tokio::test]
async fn an_older_disk_loses_what_it_lacks_or_has_half_of_and_keeps_the_rest() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let bytes = noise(1000);
    let [kept, torn, absent] =
        [cluster.publish("n1", &bytes).await, cluster.publish("n1", &bytes).await, cluster.publish("n1", &bytes).await];
    cluster.kill("n2").await;
    fs::write(cluster.path(&"n2".into(), torn.id), &bytes[..500]).unwrap();
    fs::remove_file(cluster.path(&"n2".into(), absent.id)).unwrap();
    cluster.start("n2").await;
    until("both are repaired", || cluster.is_safe(torn.id, &bytes) && cluster.is_safe(absent.id, &bytes)).await;
    assert_eq!(cluster.file(kept.id), kept);
}

#[tokio::test]
async fn a_node_that_stays_down_is_replaced_in_its_zone_and_its_return_leaves_no_surplus() {
    let mut cluster = Cluster::of(&["a1", "a2", "b1", "b2", "c1", "c2"]).await;
    let bytes = noise(1000);
    let id = cluster.publish("a1", &bytes).await.id;
    // On a busy machine, a write may pass over a zone whose store is slow.
    let is_spread = |file: ledger::File| file.copies.len() == 3 && zones_of(&file).len() == 3;
    until("the file is in three zones", || is_spread(cluster.file(id))).await;
    let file = cluster.file(id);
    let dead = nodes_of(&file)[1];
    cluster.kill(dead).await;
    cluster.list_as_down(dead);
    // So may a repair, which then moves the copy.
    let is_replaced = |file: ledger::File| nodes_of(&file).get(3).is_some_and(|store| store[..1] == dead[..1]);
    until("the file is repaired in its zone", || cluster.is_safe(id, &bytes) && is_replaced(cluster.file(id))).await;

    cluster.start(dead).await;
    until("the surplus is dropped", || cluster.file(file.id).copies.len() == 3).await;
    assert!(cluster.is_safe(file.id, &bytes) && zones_of(&cluster.file(file.id)).len() == 3);
}

#[tokio::test]
async fn a_file_written_with_two_copies_gets_its_third() {
    let mut cluster = Cluster::of(&["n1", "n2"]).await;
    let file = cluster.publish("n1", &noise(5)).await;
    assert_eq!(file.copies.len(), 2);
    cluster.start("n3").await;
    until("it has three", || cluster.is_safe(file.id, &noise(5))).await;
}

#[tokio::test]
async fn a_full_check_names_the_damage_and_repair_follows() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let bytes = noise(2 << 20);
    let (_, file) = (cluster.publish("n1", &noise(3)).await, cluster.publish("n1", &bytes).await);
    cluster.flip_bit(&file, "n3", bytes.len() - 1);
    let report = store::check(&*cluster.ledger, &cluster.peers()).await.unwrap();
    let damaged = file.copy_on(&"n3".into()).unwrap();
    assert!(!cluster.file(file.id).copies.contains(damaged), "the ledger knows by the end of the check");
    let found: Vec<_> = report.nodes.iter().map(|node| (node.node.as_str(), node.copies, &node.damaged[..])).collect();
    assert_eq!(found, [("n1", 2, &[][..]), ("n2", 2, &[]), ("n3", 2, &[file.id])]);
    assert!(!report.is_clean());

    until("it is repaired", || cluster.is_safe(file.id, &bytes)).await;
    assert!(store::check(&*cluster.ledger, &cluster.peers()).await.unwrap().is_clean());
}

#[tokio::test]
async fn a_full_check_covers_the_copies_of_a_node_that_has_given_up_the_store_role() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3", "w1"]).await;
    cluster.publish("n1", &noise(1000)).await;
    // No other store can take its copy, so it keeps it.
    cluster.kill("n3").await;
    cluster.start_with("n3", Roles { store: false, ..Roles::ALL }).await;
    let checked = async |cluster: &Cluster| {
        let report = store::check(&*cluster.ledger, &cluster.peers()).await.unwrap();
        let nodes = report.nodes.iter().map(|node| format!("{}: {}", node.node, node.copies));
        (nodes.collect::<Vec<_>>().join(", "), report.is_clean())
    };
    // The check has an error until n3 has opened its folder.
    timeout(PATIENCE, async { while !checked(&cluster).await.1 {} }).await.unwrap();
    assert_eq!(checked(&cluster).await, ("n1: 1, n2: 1, n3: 1".into(), true));

    cluster.kill("n3").await;
    assert_eq!(checked(&cluster).await, ("n1: 1, n2: 1, n3: 0".into(), false));
}

#[tokio::test]
async fn the_scrubber_finds_rot_that_nobody_reads() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let bytes = noise(1 << 20);
    let file = cluster.publish("n1", &bytes).await;
    cluster.flip_bit(&file, "n2", 999_999);
    until("it is repaired", || cluster.is_safe(file.id, &bytes)).await;
}

#[tokio::test]
async fn repair_finds_a_way_around_stores_that_are_listed_as_up_and_cannot_be_reached() {
    let mut cluster = Cluster::of(&["a1", "b1"]).await;
    let id = cluster.publish("a1", &noise(5)).await.id;
    cluster.ledger.join(info("c1", net::testing::listener().await.1));
    let (_silent, address) = net::testing::listener().await;
    cluster.ledger.join(info("c2", address));
    cluster.start("a2").await;
    until("it has three copies", || cluster.is_safe(id, &noise(5))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_waits_for_a_store_that_is_slow_to_open_its_folder() {
    let (mut cluster, mut incarnation) = (Cluster::of(&["n1", "n2"]).await, Default::default());
    let unregistered = |ledger: std::sync::Arc<dyn ledger::Ledger>| {
        incarnation = ledger.vitals().incarnation();
        ledger.vitals().set_incarnation(Default::default());
        ledger
    };
    cluster.start_behind("n3", ledger::Roles::ALL, unregistered).await;
    let register = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        cluster.vitals("n3").set_incarnation(incarnation);
    };
    let check = async {
        assert!(store::check(&*cluster.ledger, &cluster.peers()).await.unwrap().is_clean());
        assert!(cluster.store("n3").strays().is_some(), "its folder is not open");
    };
    tokio::join!(check, register);
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_can_wait_go_to_a_store_only_when_it_has_time_for_them() {
    let (mut cluster, bytes) = (Cluster::of(&["n1", "n2", "n3"]).await, noise(1000));
    let id = cluster.publish("n1", &bytes).await.id;
    until("the file has its copies", || cluster.is_safe(id, &bytes)).await;
    cluster.start("n4").await;
    let address = cluster.view().nodes.get(&"n4".into()).unwrap().info.callee();
    assert!(cluster.peers().call(&address, &AskTurn(u64::MAX), PATIENCE).await.unwrap().is_some());
    let booked = std::time::Instant::now();
    cluster.ledger.apply(ledger::Command::SetDraining { node: "n3".into(), draining: true }).unwrap();
    until("the copy is moved", || nodes_of(&cluster.file(id)).contains(&"n4")).await;
    assert!(booked.elapsed().as_secs() >= 10, "{:?}", booked.elapsed());
}

#[derive(serde::Serialize, serde::Deserialize)]
struct AskTurn(u64);

impl net::Call for AskTurn {
    const NAME: &'static str = "store.turn";
    type Reply = Option<std::time::Duration>;
}

//! Reads and writes while nodes and disks fail.

use crate::cluster::{Cluster, entries, info, listing, nodes_of, noise, until};
use ledger::{Command, Genesis, LocalLedger, Refusal};
use std::fs;
use store::{CHUNK_BYTES, Config, Priority, StoreError};

#[tokio::test]
async fn a_write_spills_past_a_dead_and_a_paused_partner() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3", "n4", "n5"]).await;
    cluster.kill("n2").await;
    let _paused = cluster.pause("n3").await;
    let file = cluster.publish("n1", &noise(1000)).await;
    let mut nodes = nodes_of(&file);
    nodes.sort_unstable();
    assert_eq!(nodes, ["n1", "n4", "n5"]);
}

#[tokio::test]
async fn two_copies_suffice_only_once_the_ledger_lists_the_third_store_as_down_and_one_never() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    cluster.kill("n3").await;
    let (grant, store) = (cluster.grant("n1").await, cluster.store("n1").clone());
    let put = || store.put(vec![(grant.next_name(), noise(10))], Priority::Tip);
    let refusal = put().await.unwrap_err().to_string();
    assert!(refusal.contains("2 of the 3 needed; n3: "), "{refusal}");

    cluster.list_as_down("n3");
    assert_eq!(put().await.unwrap()[0].copies.len(), 2);

    cluster.kill("n2").await;
    cluster.list_as_down("n2");
    assert!(matches!(put().await, Err(StoreError::TooFewStores(_))));
}

#[tokio::test]
async fn a_receipt_dies_with_its_stores_incarnation() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let grant = cluster.grant("n1").await;
    let files = cluster.store("n1").put(vec![(grant.next_name(), noise(10))], Priority::Tip).await.unwrap();
    cluster.kill("n2").await;
    cluster.start("n2").await;
    let refused = grant.commit(files.clone(), listing(&files[0])).await;
    assert_eq!(refused, Err(Refusal::StaleIncarnation("n2".into()).into()));
    assert_eq!(cluster.publish("n1", &noise(10)).await.copies.len(), 3);
}

#[tokio::test]
async fn a_read_passes_over_a_paused_and_a_damaged_copy() {
    let mut cluster = Cluster::of(&["w1", "n1", "n2", "n3"]).await;
    let bytes = noise(20 * CHUNK_BYTES);
    let file = cluster.publish("n1", &bytes).await;
    let _paused = cluster.pause("n1").await;
    cluster.flip_bit(&file, "n2", 70_000);
    assert_eq!(cluster.store("w1").read(&file, 69_999..70_001).await, Ok(bytes.slice(69_999..70_001)));
}

#[tokio::test]
async fn a_copy_that_is_damaged_after_a_good_read_is_not_believed() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    for bytes in [noise(100), noise(20 * CHUNK_BYTES)] {
        let file = cluster.publish("n1", &bytes).await;
        assert_eq!(cluster.store("n1").read(&file, 0..10).await, Ok(bytes.slice(..10)));
        cluster.flip_bit(&file, "n1", 5);
        assert_eq!(cluster.store("n1").read(&file, 0..10).await, Ok(bytes.slice(..10)));
        until("it is repaired", || cluster.is_safe(file.id, &bytes)).await;
    }
}

#[tokio::test]
async fn a_read_fails_when_every_copy_is_damaged_and_the_file_is_listed_as_lost() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let file = cluster.publish("n1", &noise(20 * CHUNK_BYTES)).await;
    ["n1", "n2", "n3"].iter().for_each(|node| cluster.flip_bit(&file, node, 5));
    assert!(matches!(cluster.store("n2").read(&file, 0..10).await, Err(StoreError::Unreadable { .. })));
    until("the file has no copies", || cluster.file(file.id).copies.is_empty()).await;
    assert_eq!(store::check(&*cluster.ledger, &cluster.peers()).await.unwrap().lost, [file.id]);
}

#[tokio::test]
async fn damaged_chunk_hashes_are_made_again_and_cost_no_copy() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let bytes = noise(20 * CHUNK_BYTES);
    let file = cluster.publish("n1", &bytes).await;
    let sums = cluster.home("n2").join("sums").join(file.id.to_string());
    let good = fs::read(&sums).unwrap();
    fs::write(&sums, noise(good.len())).unwrap();
    assert_eq!(cluster.store("n2").read(&file, 5..9).await, Ok(bytes.slice(5..9)));
    until("the hashes are saved again", || fs::read(&sums).unwrap() == good).await;
    assert_eq!(cluster.file(file.id), file);
}

#[tokio::test]
async fn a_small_read_takes_only_its_leaves_and_absent_or_wrong_ones_cost_no_copy() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let bytes = noise(20 * CHUNK_BYTES);
    let file = cluster.publish("n1", &bytes).await;
    let sums = cluster.home("n2").join("sums").join(file.id.to_string());
    let (good, read) = (fs::read(&sums).unwrap(), || cluster.store("n2").read(&file, 5..9));
    let (chunks, leaves) = good.split_at(20 * 32);
    for saved in [chunks.to_vec(), [chunks, &noise(leaves.len())].concat()] {
        fs::write(&sums, saved).unwrap();
        assert_eq!([read().await, read().await], [Ok(bytes.slice(5..9)), Ok(bytes.slice(5..9))]);
        assert!(store::check(&*cluster.ledger, &cluster.peers()).await.unwrap().is_clean());
        assert!(fs::read(&sums).unwrap() == good && cluster.file(file.id) == file);
    }
    ["n1", "n2", "n3"].iter().for_each(|node| cluster.flip_bit(&file, node, store::LEAF_BYTES as _));
    assert_eq!(read().await, Ok(bytes.slice(5..9)));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn small_reads_that_wait_for_the_disk_together_are_checked_like_any_other() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let bytes = noise(20 * CHUNK_BYTES);
    let file = cluster.publish("n1", &bytes).await;
    cluster.store("n2").read(&file, 0..1).await.unwrap();
    cluster.flip_bit(&file, "n2", 7 * CHUNK_BYTES + 6);
    let copy = fs::File::open(cluster.path(&"n2".into(), file.id)).unwrap();
    copy.sync_all().unwrap();
    rustix::fs::fadvise(copy, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let read = async |start: usize| {
        let read = cluster.store("n2").read(&file, start as u64 + 5..start as u64 + 9).await;
        assert_eq!(read, Ok(bytes.slice(start + 5..start + 9)));
    };
    futures::future::join_all((0..bytes.len()).step_by(CHUNK_BYTES).map(read)).await;
}

#[tokio::test]
async fn a_failing_disk_takes_no_writes_until_it_works_again() {
    let cluster = Cluster::of(&["n1", "n2", "n3", "n4"]).await;
    cluster.publish("n1", &noise(1)).await;
    until("n2 has opened its folder", || cluster.home("n2").join("sums").exists()).await;
    let (home, away) = (cluster.home("n2"), cluster.dir("away"));
    fs::rename(&home, &away).unwrap();
    assert!(!nodes_of(&cluster.publish("n2", &noise(2)).await).contains(&"n2"));
    until("n2 is unwritable", || !cluster.heartbeat("n2").writable).await;
    assert!(cluster.heartbeat("n2").problems[0].starts_with("the disk fails to write"));

    fs::rename(&away, &home).unwrap();
    until("n2 has recovered", || cluster.heartbeat("n2").writable && cluster.heartbeat("n2").problems.is_empty()).await;
}

#[tokio::test]
async fn another_clusters_folder_is_refused_and_left_alone() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let file = cluster.publish("n1", &noise(10)).await;
    cluster.kill("n1").await;
    let path = cluster.path(&"n1".into(), file.id);

    let other = LocalLedger::new(info("n2", String::new())).join(info("n1", String::new()));
    other.apply(Command::Found(Box::<Genesis>::default())).unwrap();
    let config = Config::new(cluster.dir("n1"), true);
    let _store = store::start(config, other.clone(), cluster.peers(), &mut net::Routes::default()).unwrap();
    let heartbeat = || ledger::Ledger::vitals(&*other).heartbeat(Default::default());
    until("the folder is refused", || !heartbeat().problems.is_empty()).await;
    assert!(heartbeat().problems[0].ends_with("of another chain, cluster or node") && !heartbeat().writable);
    assert!(path.exists() && entries(&cluster.dir("n1")).len() == 1);

    fs::rename(cluster.dir("n1"), cluster.dir("n1").with_extension("moved")).unwrap();
    until("the store has a new folder", || heartbeat().problems.is_empty() && heartbeat().writable).await;
}

#[tokio::test]
async fn an_unknown_format_is_refused() {
    let cluster = Cluster::of(&[]).await;
    fs::create_dir_all(cluster.dir("n1").join("v2-future")).unwrap();
    let config = Config::new(cluster.dir("n1"), true);
    let started = store::start(config, cluster.ledger.clone(), cluster.peers(), &mut net::Routes::default());
    assert!(started.err().unwrap().to_string().ends_with("a format that this version does not know"));
}

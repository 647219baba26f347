//! A copy goes only after another has been read and found whole.

use crate::archived::{BYTES, STORES};
use crate::cluster::{Cluster, nodes_of, noise, until};
use archive::{Fault, Memory};
use ledger::{Command, File, Loss, Task};
use std::{fs, io::ErrorKind, time::Duration};
use store::Chore;

const SEVERAL_ROUNDS: Duration = Duration::from_secs(6);

impl Cluster {
    /// A file on two stores, whose pack is damaged without anyone's knowing.
    async fn with_damaged_pack(bucket: &Memory) -> (Self, File) {
        let cluster = Self::beside(bucket.archive(), None).await;
        let file = cluster.file(cluster.store_segment(None, &noise(BYTES)).await);
        bucket.damage(&cluster.pack_of(file.id));
        (cluster, file)
    }

    fn drain(&self, node: &str) {
        self.ledger.apply(Command::SetDraining { node: node.into(), draining: true }).unwrap();
    }

    fn report_lost(&self, file: &File) {
        for copy in &file.copies {
            let (node, incarnation) = (copy.node.clone(), copy.incarnation);
            self.ledger.apply(Command::Lose { node, incarnation, copies: vec![(file.id, copy.name)] }).unwrap();
        }
    }

    fn allow_collection(&self) {
        self.record();
        self.release_readers();
    }

    async fn collect_until(&self, what: &str, holds: impl Fn() -> bool) {
        until(what, || {
            self.allow_collection();
            holds()
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_keeps_the_last_whole_copy_beside_a_rotten_one() {
    let (cluster, file) = Cluster::with_damaged_pack(&Memory::new()).await;
    let [whole, rotten] = nodes_of(&file)[..] else { unreachable!() };
    cluster.flip_bit(&file, rotten, 5);
    cluster.drain(whole);
    until("it is drained", || !nodes_of(&cluster.file(file.id)).contains(&whole)).await;
    let copies = cluster.file(file.id).copies;
    assert!(copies.iter().any(|copy| fs::read(cluster.path(&copy.node, copy.name)).unwrap() == noise(BYTES)));
}

#[tokio::test(flavor = "multi_thread")]
async fn eviction_keeps_the_last_whole_copy_beside_a_rotten_one() {
    let bucket = Memory::new();
    let (mut cluster, file) = Cluster::with_damaged_pack(&bucket).await;
    bucket.replace(&cluster.pack_of(file.id), "cut short".into());
    let [whole, rotten] = nodes_of(&file)[..] else { unreachable!() };
    cluster.flip_bit(&file, rotten, 5);
    cluster.kill(whole).await;
    cluster.set_cache(Some(0));
    cluster.start(whole).await;
    until("it is evicted", || !nodes_of(&cluster.file(file.id)).contains(&whole)).await;
    assert!(cluster.store("n1").read_all(&cluster.file(file.id)).await.unwrap() == noise(BYTES));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_leaves_no_fewer_copies_while_the_bucket_is_gone() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let file = cluster.file(cluster.store_segment(None, &noise(BYTES)).await);
    bucket.set(Fault::Gone);
    cluster.drain(nodes_of(&file)[0]);
    cluster.let_work(SEVERAL_ROUNDS, &[Chore::Repair, Chore::Caching]).await;
    assert_eq!(cluster.file(file.id).copies.len(), 2);
    bucket.set(Fault::None);
    until("it is drained", || cluster.file(file.id).copies.len() == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_mounted_late_gives_back_files_that_are_listed_in_a_lost_bucket() {
    let bucket = Memory::new();
    let (mut cluster, file) = Cluster::with_damaged_pack(&bucket).await;
    bucket.set(Fault::Gone);
    for node in nodes_of(&file) {
        cluster.kill(node).await;
    }
    cluster.report_lost(&file);
    cluster.allow_collection();
    let (holder, path) = (nodes_of(&file)[0], cluster.path(&file.copies[0].node, file.id));
    cluster.start(holder).await;
    until("it is listed or deleted", || nodes_of(&cluster.file(file.id)) == [holder] || !path.exists()).await;
    assert!(path.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_read_wrong_stay_until_the_buckets_has_been_read() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let file = cluster.file(cluster.store_segment(None, &noise(BYTES)).await);
    bucket.set(Fault::Gone);
    nodes_of(&file).into_iter().for_each(|node| cluster.flip_bit(&file, node, 5));
    cluster.check().await;
    // So that none fetches the file again.
    STORES.into_iter().for_each(|node| cluster.drain(node));
    cluster.allow_collection();
    cluster.let_work(SEVERAL_ROUNDS, &[Chore::Collection]).await;
    let left = || file.copies.iter().filter(|copy| cluster.path(&copy.node, copy.name).exists()).count();
    assert_eq!(left(), 2);
    bucket.set(Fault::None);
    cluster.collect_until("they are deleted", || left() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_pack_stays_while_blocks_that_it_may_hold_are_lost() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), Some(0)).await;
    let older = cluster.pack_of(cluster.store_segment(None, &noise(BYTES)).await);
    let id = cluster.store_segment(Some(Task::Rewrite(corvid::Span::new(0, 64))), &noise(BYTES)).await;
    until("it is evicted", || cluster.file(id).copies.is_empty()).await;
    // An evicted copy that is still on its disk would be listed again, and end the loss.
    STORES.into_iter().for_each(|store| _ = std::fs::remove_file(cluster.path(&store.into(), id)));
    let whole = bucket.raw(&cluster.pack_of(id));
    bucket.remove(&cluster.pack_of(id));
    until("its blocks are lost", || cluster.view().file_loss(id) == Some(Loss::Destroyed)).await;
    cluster.allow_collection();
    cluster.let_work(SEVERAL_ROUNDS, &[Chore::ArchiveCollection]).await;
    assert!(bucket.contains(&older));

    bucket.replace(&cluster.pack_of(id), whole);
    cluster.collect_until("it is deleted", || !bucket.contains(&older)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_that_the_bucket_will_not_serve_is_uploaded_again() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let id = cluster.store_segment(None, &noise(BYTES)).await;
    let rotten = cluster.pack_of(id);
    bucket.withhold(&rotten, ErrorKind::Other);
    assert!(cluster.check().await.archive.error.is_some_and(|error| error.contains("keeps failing")));
    tokio::time::sleep(Duration::from_secs(45)).await;
    assert_eq!(cluster.pack_of(id), rotten, "it is given up only after a minute");
    until("it is given up", || cluster.pack_of(id) != rotten).await;
    cluster.until_safe().await;
    assert!(cluster.check().await.is_clean());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_that_the_bucket_does_not_serve_for_a_while_is_not_called_damaged() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let id = cluster.store_segment(None, &noise(BYTES)).await;
    let pack = cluster.pack_of(id);
    bucket.withhold(&pack, ErrorKind::Other);
    assert!(cluster.check().await.archive.error.is_some());
    bucket.replace(&pack, bucket.raw(&pack));
    assert!(cluster.check().await.is_clean() && cluster.pack_of(id) == pack);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_down_nodes_copy_is_the_last_until_another_reads_whole() {
    let bucket = Memory::new();
    let (mut cluster, file) = Cluster::with_damaged_pack(&bucket).await;
    let [down, rotten] = nodes_of(&file)[..] else { unreachable!() };
    cluster.kill(down).await;
    cluster.list_as_down(down);
    cluster.flip_bit(&file, rotten, 5);
    assert_eq!(cluster.store(rotten).last_copies_on(&down.into()).await, [file.id]);
    // The same bit flips back.
    bucket.damage(&cluster.pack_of(file.id));
    assert_eq!(cluster.store(rotten).last_copies_on(&down.into()).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_files_of_a_node_that_was_removed_by_force_count_again_on_any_store() {
    let mut cluster = Cluster::of(&STORES).await;
    let file = cluster.publish("n1", &noise(BYTES)).await;
    for node in ["n4", "n5"] {
        cluster.start(node).await;
    }
    until("n4 has its folder", || cluster.home("n4").join("files").exists()).await;
    for node in STORES {
        cluster.kill(node).await;
    }
    for node in STORES {
        cluster.ledger.apply(Command::RemoveNode { node: node.into(), force: true }).unwrap();
    }
    cluster.kill("n4").await;
    fs::copy(cluster.path(&"n1".into(), file.id), cluster.path(&"n4".into(), file.id)).unwrap();
    cluster.start("n4").await;
    until("it is back", || cluster.view().file_loss(file.id).is_none()).await;
}

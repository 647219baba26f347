//! Copies that fail for a while, or on every holder at once, are not destroyed.

use crate::cluster::{Cluster, nodes_of, noise, until};
use crate::collection::let_collect;
use async_trait::async_trait;
use ledger::{Command, File, Ledger, LedgerError, Outcome, Revision, Roles, View, Vitals};
use parking_lot::Mutex;
use std::{fs, sync::Arc, time::Duration};

const STORES: [&str; 3] = ["n1", "n2", "n3"];

async fn lose_every_copy(cluster: &Cluster, file: &File) {
    assert!(cluster.store("n1").read_all(file).await.is_err());
    until("the file has no copies", || cluster.file(file.id).copies.is_empty()).await;
    cluster.release_readers();
}

#[tokio::test]
async fn copies_that_all_read_wrong_are_kept_and_the_first_that_reads_right_restores_the_file() {
    let cluster = Cluster::of(&STORES).await;
    let bytes = noise(3 << 20);
    let file = cluster.publish("n1", &bytes).await;
    STORES.iter().for_each(|node| cluster.flip_bit(&file, node, 5));
    lose_every_copy(&cluster, &file).await;
    let path = |node: &str| cluster.path(&node.into(), file.id);
    for node in STORES {
        let_collect(&cluster, node).await;
        assert!(path(node).exists(), "{node} has deleted what may be the last bytes");
    }
    assert!(cluster.file(file.id).copies.is_empty(), "a damaged copy is listed again");

    cluster.flip_bit(&file, "n2", 5);
    until("it is repaired", || cluster.is_safe(file.id, &bytes)).await;
    until("the damaged copies are collected", || !path("n1").exists() && !path("n3").exists()).await;
    assert_eq!(fs::read(path("n2")).unwrap(), bytes);
}

#[tokio::test]
async fn folders_that_all_go_away_for_a_while_lose_nothing() {
    let cluster = Cluster::of(&STORES).await;
    let file = cluster.publish("n1", &noise(1000)).await;
    STORES.iter().for_each(|node| cluster.unmount(node));
    lose_every_copy(&cluster, &file).await;
    STORES.iter().for_each(|node| cluster.mount(node));
    until("the file is back", || cluster.is_safe(file.id, &noise(1000))).await;
}

#[tokio::test]
async fn a_disk_that_was_absent_at_one_start_gives_its_files_back_at_the_next_under_any_name() {
    let mut cluster = Cluster::of(&["n1", "n2"]).await;
    let contents = [noise(1000), noise(1000), noise(1001).slice(1..)];
    let mut ids = Vec::new();
    for bytes in &contents {
        ids.push(cluster.publish("n1", bytes).await.id);
    }
    let are_safe = |cluster: &Cluster| ids.iter().zip(&contents).all(|(&id, bytes)| cluster.is_safe(id, bytes));
    cluster.start("n3").await;
    until("n3 has copies, under names of their own", || are_safe(&cluster)).await;
    for node in STORES {
        cluster.kill(node).await;
        cluster.unmount(node);
    }
    for node in STORES {
        cluster.start(node).await;
    }
    until("no file has a copy", || ids.iter().all(|&id| cluster.file(id).copies.is_empty())).await;
    cluster.release_readers();

    cluster.kill("n3").await;
    cluster.mount("n3");
    cluster.start("n3").await;
    until("the files are back", || are_safe(&cluster)).await;
}

#[tokio::test]
async fn a_copy_that_stays_unreadable_is_made_again_and_then_collected() {
    let cluster = Cluster::of(&STORES).await;
    let file = cluster.publish("n1", &noise(1000)).await;
    let path = cluster.path(&"n1".into(), file.id);
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert_eq!(cluster.store("n1").read_all(&file).await, Ok(noise(1000)));
    until("it is repaired", || cluster.is_safe(file.id, &noise(1000))).await;
    cluster.release_readers();
    until("the unreadable copy is collected", || !path.is_symlink()).await;
}

#[tokio::test]
async fn the_copies_in_a_folder_that_stays_away_are_made_elsewhere_though_nobody_reads_them() {
    let mut cluster = Cluster::of(&STORES).await;
    let (unread, read) = (cluster.publish("n1", &noise(1)).await, cluster.publish("n1", &noise(2)).await);
    cluster.start("n4").await;
    cluster.unmount("n1");
    assert_eq!(cluster.store("n1").read_all(&read).await, Ok(noise(2)));
    until("it is repaired", || cluster.is_safe(unread.id, &noise(1))).await;
}

#[tokio::test]
async fn the_copies_in_a_folder_that_stays_refused_are_made_elsewhere() {
    let mut cluster = Cluster::of(&STORES).await;
    let file = cluster.publish("n1", &noise(1)).await;
    let path = cluster.path(&"n1".into(), file.id);
    cluster.kill("n1").await;
    fs::create_dir(cluster.dir("n1").join("v1-of-another-node")).unwrap();
    cluster.start("n1").await;
    cluster.start("n4").await;
    until("it has moved", || nodes_of(&cluster.file(file.id)).contains(&"n4")).await;
    assert!(cluster.is_safe(file.id, &noise(1)) && path.exists());
}

/// Holds back every request to list a spare again, and says that the ledger did not answer.
struct Delaying {
    ledger: Arc<dyn Ledger>,
    held: Arc<Mutex<Option<Command>>>,
}

#[async_trait]
impl Ledger for Delaying {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        let Command::Regain { .. } = command else { return self.ledger.submit(command).await };
        *self.held.lock() = Some(command);
        Err(LedgerError::Unavailable("it is under way".into()))
    }

    fn view(&self) -> View {
        self.ledger.view()
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        self.ledger.confirmed_view().await
    }

    async fn view_after(&self, seen: Revision) -> View {
        self.ledger.view_after(seen).await
    }

    fn vitals(&self) -> &Vitals {
        self.ledger.vitals()
    }
}

#[tokio::test]
async fn a_spare_stays_while_a_late_request_may_list_it() {
    let (mut cluster, held) = (Cluster::of(&STORES[1..]).await, Arc::<Mutex<_>>::default());
    cluster.start_behind("n1", Roles::ALL, |ledger| Arc::new(Delaying { ledger, held: held.clone() })).await;
    let file = cluster.publish("n1", &noise(1000)).await;
    STORES.iter().for_each(|node| cluster.flip_bit(&file, node, 5));
    lose_every_copy(&cluster, &file).await;
    cluster.flip_bit(&file, "n1", 5);
    until("n1 offers its spare", || held.lock().is_some()).await;

    cluster.ledger.apply(Command::SetDraining { node: "n1".into(), draining: true }).unwrap();
    cluster.start("n4").await;
    cluster.flip_bit(&file, "n2", 5);
    until("it is repaired without n1", || cluster.is_safe(file.id, &noise(1000))).await;
    cluster.release_readers();
    until("n3's spare is collected", || !cluster.path(&"n3".into(), file.id).exists()).await;
    cluster.let_work(Duration::from_secs(2), &[store::Chore::Collection]).await;
    let is_there = cluster.path(&"n1".into(), file.id).exists();
    cluster.ledger.apply(held.lock().take().unwrap()).unwrap();
    assert!(nodes_of(&cluster.file(file.id)).contains(&"n1") && is_there, "the ledger lists a copy that is gone");
}

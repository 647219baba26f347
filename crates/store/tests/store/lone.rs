//! The files of first runs, which have a single copy.

use crate::archived::BYTES;
use crate::cluster::{Cluster, nodes_of, noise};
use archive::Memory;
use futures::FutureExt;
use ledger::accounts::Family;
use ledger::runs::RunTask;
use ledger::{File, Grant, Task};
use store::StoreError;

const FIRST_RUN: Task = Task::Accounts(Family::Balances, RunTask::Build);

async fn put(cluster: &Cluster, task: Task, bytes: usize) -> File {
    let grant = Grant::acquire(cluster.ledger_of("n2"), Some(task)).await.unwrap();
    cluster.store("n2").put_interim(vec![(grant.next_name(), noise(bytes))]).await.unwrap().remove(0)
}

#[tokio::test]
async fn an_interim_file_is_lone_where_the_ledger_allows_it_and_it_takes_little_of_its_store() {
    let cluster = Cluster::beside(Memory::new().archive(), Some(10 * BYTES as u64)).await;
    let file = put(&cluster, FIRST_RUN, BYTES).await;
    assert_eq!((file.is_lone, nodes_of(&file), file.archived), (true, vec!["n2"], None));
    for (task, bytes) in [(Task::Locate(RunTask::Build), BYTES), (FIRST_RUN, 3 * BYTES)] {
        let file = put(&cluster, task, bytes).await;
        assert!(!file.is_lone && file.is_in_bucket());
    }
}

#[tokio::test]
async fn a_read_does_not_wait_for_the_holder_of_a_lone_file_once_that_is_listed_as_down() {
    let mut cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let file = put(&cluster, FIRST_RUN, 100).await;
    assert_eq!(cluster.store("n1").read_all(&file).await, Ok(noise(100)));
    let _paused = cluster.pause("n2").await;
    let mut read = cluster.store("n1").read_all(&file);
    assert_eq!((&mut read).now_or_never(), None);
    cluster.list_as_down("n2");
    assert_eq!(read.await, Err(StoreError::Unreadable { file: file.id, cause: "n2: it is down".into() }));
}

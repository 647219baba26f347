//! A store behind a link that carries short messages well, and long ones slowly or not at all.

use crate::cluster::{Cluster, PATIENCE, noise, until};
use archive::{Fault, Memory};
use ledger::{Command, File, RecordStep, Roles};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{io, time::Duration};
use store::{Chore, Priority};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::{Instant, sleep};

/// What fills a large packet.
const FULL_BYTES: usize = 8 << 10;

/// Starts n3 behind a link, and gives the bytes a second that each connection gets. At 0, a full packet is lost for good.
async fn start_third(cluster: &mut Cluster) -> Arc<AtomicU32> {
    let ((listener, target), (entrance, address)) = (net::testing::listener().await, net::testing::listener().await);
    let rate = Arc::new(AtomicU32::new(u32::MAX));
    let shared = rate.clone();
    tokio::spawn(async move {
        while let (Ok((near, _)), Ok(far)) = (entrance.accept().await, TcpStream::connect(&target).await) {
            let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
            tokio::spawn(relay(from_near, to_far, shared.clone()));
            tokio::spawn(relay(from_far, to_near, shared.clone()));
        }
    });
    cluster.start_at("n3", Roles::ALL, (listener, address), |ledger| ledger);
    until("its folder is open", || cluster.view().nodes.get(&"n3".into()).unwrap().capacity_bytes.is_some()).await;
    rate
}

async fn relay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, rate: Arc<AtomicU32>) -> io::Result<()> {
    let mut packet = [0; FULL_BYTES];
    while let length @ 1.. = from.read(&mut packet).await? {
        if length == FULL_BYTES {
            sleep(Duration::from_secs(length as u64).checked_div(rate.load(Relaxed)).unwrap_or(Duration::MAX)).await;
        }
        to.write_all(&packet[..length]).await?;
    }
    Ok(())
}

async fn write(cluster: &Cluster, bytes: usize) -> Result<File, store::StoreError> {
    let grant = cluster.grant("n1").await;
    Ok(cluster.store("n1").put(vec![(grant.next_name(), noise(bytes))], Priority::Tip).await?.remove(0))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_over_a_narrow_link_takes_as_long_as_it_needs() {
    let mut cluster = Cluster::of(&["n1", "n2"]).await;
    start_third(&mut cluster).await.store(400_000, Relaxed);
    assert_eq!(write(&cluster, 7_000_000).await.unwrap().copies.len(), 3);
}

/// Ends once the process has stood still for a second.
async fn until_stalled() {
    let mut last = Instant::now();
    while std::mem::replace(&mut last, Instant::now()).elapsed() < Duration::from_secs(1) {
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_write_to_a_folder_is_finished_and_not_left_to_a_later_upload() {
    // On a starved machine a write may really stand still, and is then rightly given up.
    for _ in 0..5 {
        let stall = tokio::spawn(until_stalled());
        if are_slow_writes_archived().await {
            return;
        }
        let has_stalled = tokio::time::timeout(Duration::from_secs(1), stall).await.is_ok();
        assert!(has_stalled, "a write that advanced was given up");
    }
    panic!("a write was given up in every cluster");
}

async fn are_slow_writes_archived() -> bool {
    let folder = Memory::like_a_folder();
    let archive = folder.archive();
    let cluster = Cluster::with(&["n1", "n2", "n3"], move |config| config.archive = Some(archive.clone())).await;
    let (voters, above) = Default::default();
    cluster.ledger.apply(Command::Record(RecordStep::Begin { entry: 1, generation: 1, voters, above })).unwrap();
    folder.set(Fault::Narrow(4_000_000));
    let grant = cluster.grant("n1").await;
    let is_archived = async |bytes| {
        let files = cluster.store("n1").put(vec![(grant.next_name(), noise(bytes))], Priority::Bulk).await;
        files.unwrap()[0].archived.is_some()
    };
    if !is_archived(40_000_000).await {
        return false;
    }

    // A write that crawls does not make the next pass the folder over.
    folder.set(Fault::Narrow(200_000));
    tokio::time::timeout(PATIENCE, async { while !is_archived(512 << 10).await {} }).await.unwrap();
    folder.set(Fault::None);
    is_archived(512 << 10).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_over_a_narrow_link_takes_as_long_as_it_needs() {
    let (mut cluster, bytes) = (Cluster::of(&["n1", "n2", "w1"]).await, noise(1_000_000));
    let rate = start_third(&mut cluster).await;
    let file = cluster.publish("n1", &bytes).await;
    for near in ["n1", "n2"] {
        cluster.kill(near).await;
    }
    rate.store(80_000, Relaxed);
    assert!(cluster.store("w1").read_all(&file).await.unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_complaint_of_a_store_that_gets_only_short_messages_stands_until_it_gets_all() {
    let mut cluster = Cluster::of(&["n1", "n2"]).await;
    let rate = start_third(&mut cluster).await;
    rate.store(0, Relaxed);
    write(&cluster, 100_000).await.unwrap_err();
    cluster.let_work(Duration::from_secs(4), &[Chore::Complaints]).await;
    assert_eq!(cluster.heartbeat("n1").complaints, ["n3".into()]);
    rate.store(u32::MAX, Relaxed);
    until("the complaint is withdrawn", || cluster.heartbeat("n1").complaints.is_empty()).await;
}

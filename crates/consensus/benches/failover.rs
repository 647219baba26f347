//! How long reads take on a follower of five members, and on a mirror, while the leader fails: `cargo bench -p consensus --bench failover`.
//!
//! Another follower commits without a pause, so that an entry is usually under way when the fault begins.

#[allow(dead_code)]
#[path = "../tests/cluster/rig.rs"]
mod rig;

use consensus::Consensus;
use ledger::{Command, Ledger, Revision};
use rig::Cluster;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

const SECONDS: usize = 6;
const FAULT: Duration = Duration::from_secs(SECONDS as u64);

/// Prints the longest of the reads that began in each second.
fn time(name: &str, fault: impl FnOnce(&mut Cluster, usize)) {
    let mut cluster = Cluster::running(5);
    (0..5).for_each(|n| cluster.await_own_vote(n));
    let (leader, mirror) = (cluster.leader(), cluster.add(false));
    cluster.start(mirror);
    let writer = cluster.node((leader + 1) % 5);
    let written = writer.ledger.clone();
    writer.runtime.spawn(async move {
        loop {
            written.submit(Command::RaiseReaderFloor(Revision(0))).await.ok();
        }
    });
    sleep(FAULT / 2);
    let reads = [(leader + 2) % 5, mirror].map(|n| cluster.node(n).runtime.spawn(read(cluster.node(n).ledger.clone())));
    fault(&mut cluster, leader);
    let [follower, mirror] = reads.map(|reads| futures::executor::block_on(reads).unwrap());
    println!("{name}: {follower:?} ms on a follower, {mirror:?} on a mirror");
}

async fn read(ledger: Arc<Consensus>) -> [u128; SECONDS] {
    let (began, mut longest) = (Instant::now(), [0; SECONDS]);
    while let Some(longest) = longest.get_mut(began.elapsed().as_secs() as usize) {
        let asked = Instant::now();
        ledger.confirmed_view().await.expect("a read is confirmed");
        *longest = asked.elapsed().as_millis().max(*longest);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    longest
}

fn main() {
    for _ in 0..3 {
        time("killed", Cluster::kill);
        time("paused", |cluster, leader| cluster.while_paused(leader, || sleep(FAULT)));
        time("each follower is paused for a second, the reading one too", |cluster, leader| {
            (1..5).for_each(|nth| cluster.while_paused((leader + nth) % 5, || sleep(Duration::from_secs(1))));
        });
        time("runs a tenth of the time", |cluster, leader| {
            for _ in 0..10 * SECONDS {
                cluster.while_paused(leader, || sleep(Duration::from_millis(90)));
                sleep(Duration::from_millis(10));
            }
        });
    }
}

//! How long reads take on a follower of five members while the leader fails: `cargo bench -p consensus --bench failover`.
//!
//! Another follower commits without a pause, so that an entry is usually under way when the fault begins.

#[allow(dead_code)]
#[path = "../tests/cluster/rig.rs"]
mod rig;

use ledger::{Command, Ledger, Revision};
use rig::Cluster;
use std::thread::sleep;
use std::time::{Duration, Instant};

const SECONDS: usize = 6;
const FAULT: Duration = Duration::from_secs(SECONDS as u64);

/// Prints the longest of the reads that began in each second.
fn time(name: &str, fault: impl FnOnce(&mut Cluster, usize)) {
    let mut cluster = Cluster::running(5);
    (0..5).for_each(|n| cluster.await_own_vote(n));
    let leader = cluster.leader();
    let [writer, reader] = [1, 2].map(|nth| cluster.node((leader + nth) % 5));
    let (written, read) = (writer.ledger.clone(), reader.ledger.clone());
    writer.runtime.spawn(async move {
        loop {
            written.submit(Command::RaiseReaderFloor(Revision(0))).await.ok();
        }
    });
    sleep(FAULT / 2);
    let reads = reader.runtime.spawn(async move {
        let (began, mut longest) = (Instant::now(), [0; SECONDS]);
        while let Some(longest) = longest.get_mut(began.elapsed().as_secs() as usize) {
            let asked = Instant::now();
            read.confirmed_view().await.expect("a read is confirmed");
            *longest = asked.elapsed().as_millis().max(*longest);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        longest
    });
    fault(&mut cluster, leader);
    println!("{name}: {:?} ms", futures::executor::block_on(reads).unwrap());
}

fn main() {
    for _ in 0..3 {
        time("killed", Cluster::kill);
        time("paused", |cluster, leader| cluster.while_paused(leader, || sleep(FAULT)));
        time("runs a tenth of the time", |cluster, leader| {
            for _ in 0..10 * SECONDS {
                cluster.while_paused(leader, || sleep(Duration::from_millis(90)));
                sleep(Duration::from_millis(10));
            }
        });
    }
}

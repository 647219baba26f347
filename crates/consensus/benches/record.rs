//! What the record costs five members in one process: `cargo bench -p consensus --bench record -- [delays] [length] [size]`.

#[allow(dead_code)]
#[path = "../tests/cluster/rig.rs"]
mod rig;

use archive::Fault;
use ledger::{Command, Ledger, Ownership, Revision};
use rig::{Cluster, eventually};
use std::time::{Duration, Instant};

/// Longer than the least time between two entries.
const PAUSE: Duration = Duration::from_millis(25);

fn time(what: &str, count: usize, mut work: impl FnMut() -> Duration) {
    let mut times = Vec::from_iter((0..count).map(|_| work()));
    times.sort();
    println!("{what}: median {:.1?}, worst of {count} {:.1?}", times[count / 2], times[count - 1]);
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    std::thread::sleep(PAUSE);
    let began = Instant::now();
    work();
    began.elapsed()
}

fn submit(cluster: &Cluster, command: &Command) {
    let node = cluster.node(0);
    eventually("a commit", || node.block_on(node.ledger.submit(command.clone())).ok());
}

/// Until the first confirmed read, with the members up to `voters`, whose disks are `emptied`.
fn restart(cluster: &mut Cluster, voters: usize, emptied: bool) -> Duration {
    cluster.write(0);
    cluster.kill_all();
    (0..voters).filter(|_| emptied).for_each(|n| cluster.wipe(n));
    timed(|| {
        cluster.start_all(0..voters);
        cluster.read(0)
    })
}

fn by_delay() {
    for delay in [0, 20, 100].map(Duration::from_millis) {
        println!("Each call to the archive takes {delay:?}");
        let mut cluster = Cluster::running(5);
        cluster.archive.set(Fault::Slow(delay));
        (0..5).for_each(|n| cluster.await_own_vote(n));
        time("  a commit", 50, || timed(|| submit(&cluster, &Command::RaiseReaderFloor(Revision(0)))));
        time("  a recorded change", 50, || timed(|| cluster.write(0)));
        time("  a read", 50, || timed(|| cluster.read(0)));
        time("  a restart of all", 3, || restart(&mut cluster, 5, false));
        time("  a restart of three", 3, || restart(&mut cluster, 3, false));
        eventually("two to be down", || (!cluster.read(0).nodes.is_up(&cluster.name(4))).then_some(()));
        time("  a read on three", 50, || timed(|| cluster.read(0)));
        time("  one of the three restarts", 3, || {
            cluster.write(0);
            cluster.kill(2);
            timed(|| (cluster.start(2), cluster.read(0)))
        });
    }
}

fn by_length() {
    let mut cluster = Cluster::running(5);
    for entries in [100, 900, 2900] {
        while cluster.read(0).record.head.number < entries {
            cluster.write(0);
        }
        time(&format!("A restart on empty disks, after {entries} entries"), 3, || restart(&mut cluster, 5, true));
    }
}

fn by_size() {
    let mut cluster = Cluster::running(5);
    for fund in 0..5 {
        let wallet = |from_block| Ownership { wallet: [fund; 20].into(), from_block, to_block: None };
        submit(&cluster, &Command::ImportFunds([(fund.to_string(), (0..1_000_000).map(wallet).collect())].into()));
    }
    time("A restart of all, with five million wallets", 3, || restart(&mut cluster, 5, false));
    time("The same on empty disks", 3, || restart(&mut cluster, 5, true));
}

fn main() {
    let named = Vec::from_iter(std::env::args().skip(1).filter(|arg| !arg.starts_with('-')));
    for (name, run) in [("delays", by_delay as fn()), ("length", by_length), ("size", by_size)] {
        if named.is_empty() || named.iter().any(|it| it == name) {
            run();
        }
    }
}

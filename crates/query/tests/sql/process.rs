//! The memory and the processor time that a test takes, which only a process of its own can tell.

use crate::fixture::Cluster;
use query::{Ask, Config};
use std::{process::Command, time::Duration};

const ALONE: &str = "LEDGERPROOF_TEST_ALONE";

/// Runs `test`, which is the whole of the calling test, with no other in its process.
pub async fn alone(test: impl Future<Output = ()>) {
    if std::env::var_os(ALONE).is_some() {
        return test.await;
    }
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args([std::thread::current().name().unwrap(), "--exact", "--nocapture"]).env(ALONE, "1");
    let output = again.output().unwrap();
    let [said, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(said.contains(" 1 passed"), "{said}{errors}");
}

/// The most that this process has ever had resident.
pub fn peak_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse::<usize>().unwrap() >> 10
}

fn processor_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2).map(|it| it.parse::<u32>().unwrap());
    Duration::from_millis(10) * ticks.sum::<u32>()
}

/// Whether the process comes to rest within a few seconds of processor time, which a busy machine does not add to.
pub async fn comes_to_rest() -> bool {
    let began = processor_time();
    loop {
        let before = processor_time();
        if before - began > Duration::from_secs(5) {
            return false;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
        if processor_time() - before <= Duration::from_millis(10) {
            return true;
        }
    }
}

/// Gives each statement two seconds, after which its work must end.
pub async fn check_stopped(statements: &[String]) {
    let short = |config: &mut Config| (config.time_limit, config.memory_bytes) = (Duration::from_secs(2), 4 << 30);
    let cluster = Cluster::empty(None, short).await;
    for sql in statements {
        let outcome = cluster.outcome(sql, Ask::default()).await;
        assert!(["ok", "limit"].contains(&outcome), "{sql:.200}: {outcome}");
        assert!(comes_to_rest().await, "{sql:.200} goes on");
    }
}

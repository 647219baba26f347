//! The memory and the time that a test takes, measured so that the machine's load changes neither.

mod heap;
mod time;

pub use heap::{peak_mib, take_peak_mib};
pub use time::{comes_to_rest, in_time, pass, within};

use crate::fixture::Cluster;
use query::{Ask, Config};
use std::{process::Command, time::Duration};

const ALONE: &str = "LEDGERPROOF_TEST_ALONE";

/// Runs `test`, which is the whole of the calling test, with no other in its process.
pub async fn alone(test: impl Future<Output = ()>) {
    if std::env::var_os(ALONE).is_some() {
        heap::start_counting();
        return test.await;
    }
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args([std::thread::current().name().unwrap(), "--exact", "--nocapture"]).env(ALONE, "1");
    let output = again.output().unwrap();
    let [said, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(said.contains(" 1 passed"), "{said}{errors}");
}

/// A cluster that refuses little for memory, and where no clock has a query begin again beside its first run.
pub async fn roomy_cluster() -> Cluster {
    Cluster::empty(None, |it| (it.quick_time, it.memory_bytes) = (it.time_limit, 4 << 30)).await
}

/// Gives each statement two seconds, after which its work must end: once by its time limit, and once by a hang-up. On a
/// busy machine, only the second is sure to come after the slow step has begun.
pub async fn check_stopped(statements: &[String]) {
    const GIVEN: Duration = Duration::from_secs(2);
    let short = |config: &mut Config| (config.time_limit, config.memory_bytes) = (GIVEN, 4 << 30);
    let (limited, roomy) = (Cluster::empty(None, short).await, roomy_cluster().await);
    for sql in statements {
        let check = async |outcome| {
            assert!(matches!(outcome, None | Some("ok" | "limit")), "{sql:.200}: {outcome:?}");
            assert!(comes_to_rest().await, "{sql:.200} goes on");
        };
        check(Some(limited.outcome(sql, Ask::default()).await)).await;
        check(within(GIVEN, roomy.outcome(sql, Ask::default())).await).await;
    }
}

//! A clock that stands still while this process waits for a core.

use std::fs::{read_dir, read_link, read_to_string};
use std::time::Duration;
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(50);

fn processor_time(of: &str) -> Duration {
    let stat = read_to_string(format!("/proc/{of}/stat")).unwrap();
    let ticks = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2).map(|it| it.parse::<u32>().unwrap());
    Duration::from_millis(10) * ticks.sum::<u32>()
}

/// How often each other thread has left its core, unless one of them does not sleep.
fn switches_of_sleepers() -> Option<Vec<String>> {
    let own = read_link("/proc/thread-self").unwrap();
    let threads = read_dir("/proc/self/task").unwrap().map(|thread| thread.unwrap().path());
    let others = threads.filter(|thread| thread.file_name() != own.file_name());
    let switches = |status: String| status.lines().filter(|line| line.contains("ctxt_switches")).collect();
    others
        .map(|it| read_to_string(it.join("status")).ok().filter(|it| it.contains("(sleeping)")).map(switches))
        .collect()
}

/// Whether no other thread runs, or waits for a core or a disk. One look could miss work that passes between threads.
fn is_idle() -> bool {
    switches_of_sleepers().is_some_and(|first| Some(first) == switches_of_sleepers())
}

/// Returns once the process has worked, or has had nothing to do, for so long.
pub async fn pass(mut time: Duration) {
    while !time.is_zero() {
        let before = processor_time("self");
        sleep(TICK).await;
        let worked = TICK.min(processor_time("self") - before);
        time = time.saturating_sub(if worked < TICK && is_idle() { TICK } else { worked });
    }
}

/// Drops `work` if `limit` [passes](pass) first.
pub async fn within<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        result = work => Some(result),
        () = pass(limit) => None,
    }
}

/// For what takes far less than a minute, and would take far more, or never end, with the fault that is tested for.
pub async fn in_time<T>(what: &str, work: impl Future<Output = T>) -> T {
    within(Duration::from_secs(60), work).await.unwrap_or_else(|| panic!("not within a minute: {what:.300}"))
}

/// Whether the work of all other threads ends within a few seconds of processor time.
pub async fn comes_to_rest() -> bool {
    let worked = || processor_time("self").saturating_sub(processor_time("thread-self"));
    let (deadline, mut idle_looks) = (worked() + Duration::from_secs(5), 0);
    // The tasks of the caller's own thread run between the looks.
    while idle_looks < 3 && worked() < deadline {
        idle_looks = if is_idle() { idle_looks + 1 } else { 0 };
        sleep(Duration::from_millis(2)).await;
    }
    idle_looks == 3
}

#[tokio::test]
async fn a_thread_that_never_sleeps_is_not_at_rest() {
    super::alone(async {
        let (go_on, told) = std::sync::mpsc::channel::<()>();
        std::thread::spawn(move || {
            // On a busy machine it hardly gets a core.
            runtime::lower_priority(19);
            while told.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {}
        });
        assert_ne!(tokio::time::timeout(Duration::from_secs(1), comes_to_rest()).await, Ok(true));
        drop(go_on);
        assert!(comes_to_rest().await);
    })
    .await
}

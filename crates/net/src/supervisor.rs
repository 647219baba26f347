//! What becomes of a background task that panics or returns. Each that should last as long as its node runs under this.
//!
//! One that works on what users and sources send is [`restarting`]: the same input would end every node, at every start.
//! Any other is [`vital`].

use futures::FutureExt;
use std::collections::BTreeSet;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const RESTART_PAUSE: Duration = Duration::from_secs(2);

/// How long a restarted task must run before it is no longer named.
const PROBATION: Duration = Duration::from_secs(600);

static PROCESS: LazyLock<Supervisor> = LazyLock::new(Supervisor::default);

/// Runs `task`. If it stops, [`watch`] returns. Dropping it is no failure.
pub async fn vital(name: &'static str, task: impl Future) {
    PROCESS.vital(name, task).await;
}

/// Runs `work` on a new thread of that name. If it panics, [`watch`] returns.
pub fn vital_thread(name: &'static str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let run = move || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| PROCESS.lose(name, true));
    std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
}

/// Runs the task that `start` makes, and a new one whenever that stops.
pub async fn restarting<F: Future>(name: &'static str, start: impl FnMut() -> F) {
    PROCESS.restarting(name, start).await;
}

/// Spawns [`restarting`] as a task of the node's own, which lasts as long as the current runtime.
pub fn spawn_restarting<F: Future + Send + 'static>(name: &'static str, start: impl FnMut() -> F + Send + 'static) {
    tokio::spawn(restarting(name, start));
}

/// Keeps `report` told which tasks were restarted lately, until a vital one stops. The process must then end.
pub async fn watch(report: impl Fn(Option<String>)) -> Stopped {
    PROCESS.watch(report).await
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the task \"{name}\" has {}, and the node cannot go on without it", if *.has_panicked { "panicked" } else { "ended" })]
pub struct Stopped {
    name: &'static str,
    has_panicked: bool,
}

#[derive(Default)]
struct Supervisor(watch::Sender<Failures>);

#[derive(Clone, Default)]
struct Failures {
    vital: Option<Stopped>,
    restarted: BTreeSet<&'static str>,
}

impl Supervisor {
    async fn vital(&self, name: &'static str, task: impl Future) {
        self.lose(name, panics(task).await);
    }

    fn lose(&self, name: &'static str, has_panicked: bool) {
        tracing::error!(task = name, has_panicked, "a vital task has stopped");
        self.0.send_modify(|failures| _ = failures.vital.get_or_insert(Stopped { name, has_panicked }));
    }

    async fn restarting<F: Future>(&self, name: &'static str, mut start: impl FnMut() -> F) {
        let mut has_panicked = panics(start()).await;
        loop {
            tracing::error!(task = name, has_panicked, "a task has stopped, and is restarted");
            self.0.send_if_modified(|failures| failures.restarted.insert(name));
            sleep(RESTART_PAUSE).await;
            let mut task = Box::pin(panics(start()));
            has_panicked = match timeout(PROBATION, &mut task).await {
                Ok(has_panicked) => has_panicked,
                Err(_) => {
                    self.0.send_if_modified(|failures| failures.restarted.remove(name));
                    task.await
                }
            };
        }
    }

    async fn watch(&self, report: impl Fn(Option<String>)) -> Stopped {
        let mut changes = self.0.subscribe();
        loop {
            let Failures { vital, restarted } = changes.borrow_and_update().clone();
            if let Some(stopped) = vital {
                return stopped;
            }
            let names = Vec::from_iter(restarted).join(", ");
            report(
                (!names.is_empty()).then(|| format!("it has restarted tasks that failed, as its log tells: {names}")),
            );
            changes.changed().await.expect("the sender is borrowed");
        }
    }
}

fn panics<F: Future>(task: F) -> impl Future<Output = bool> {
    AssertUnwindSafe(Box::pin(task)).catch_unwind().map(|end| end.is_err())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::{Cell, RefCell};
    use std::future::pending;

    #[tokio::test(start_paused = true)]
    async fn a_vital_task_ends_the_watch_unless_it_is_dropped() {
        for has_panicked in [true, false] {
            let supervisor = Supervisor::default();
            timeout(PROBATION, supervisor.vital("dropped", pending::<()>())).await.unwrap_err();
            timeout(PROBATION, supervisor.watch(drop)).await.unwrap_err();
            supervisor.vital("heartbeats", async { assert!(!has_panicked) }).await;
            assert_eq!(
                timeout(PROBATION, supervisor.watch(drop)).await,
                Ok(Stopped { name: "heartbeats", has_panicked })
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_task_is_restarted_after_a_panic_or_an_end_and_is_named_until_it_has_lasted() {
        let (supervisor, starts, reports) = (Supervisor::default(), Cell::new(0), RefCell::new(Vec::new()));
        let task = || async {
            match starts.replace(starts.get() + 1) {
                0 => sleep(RESTART_PAUSE).then(|()| async { panic!("bad input") }).await,
                1 => {}
                _ => pending().await,
            }
        };
        let watch = supervisor.watch(|problem| reports.borrow_mut().push(problem.map(|it| it.ends_with(": folding"))));
        timeout(2 * PROBATION, futures::future::join(watch, supervisor.restarting("folding", task))).await.unwrap_err();
        assert_eq!((starts.get(), reports.take()), (3, vec![None, Some(true), None]));
    }
}

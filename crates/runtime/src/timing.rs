//! Where a request's time goes: every moment is put down to computing, or to one thing that it waits for.

use parking_lot::Mutex;
use std::fmt;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;
use tokio::time::Instant;

/// What a request is doing. If it waits for several things, the first of them counts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Activity {
    /// It runs on the thread that drives it.
    Computing,
    /// It could run, but that thread is busy.
    Ready,
    /// Admission has not given it a turn.
    Turn,
    /// The ledger's view is being confirmed.
    View,
    /// The query log's holders sync its entry.
    Log,
    /// Another node works for it.
    Peer,
    /// This node's disk reads for it.
    Disk,
    /// Part of its work runs on a pool's thread, or waits for one.
    Pool,
    /// It waits for anything else, such as work that it shares with other requests.
    Other,
}

const NAMES: [&str; 9] = ["cpu", "ready", "turn", "view", "log", "peer", "disk", "pool", "other"];

/// It is displayed as the value of a `Server-Timing` header.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Timing {
    spent: [Duration; NAMES.len()],
    /// How often it began to wait for each while it was not doing so already. For peers, those are its serial round trips.
    rounds: [u32; NAMES.len()],
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut separator = "";
        for ((name, spent), rounds) in NAMES.iter().zip(self.spent).zip(self.rounds).filter(|it| !it.0.1.is_zero()) {
            write!(f, "{separator}{name};dur={}.{:03}", spent.as_millis(), spent.subsec_micros() % 1000)?;
            if rounds > 0 {
                write!(f, ";desc={rounds}")?;
            }
            separator = ", ";
        }
        Ok(())
    }
}

struct Clock(Mutex<State>);

struct State {
    timing: Timing,
    /// Up to when time has been counted.
    counted: Instant,
    under_way: [u32; NAMES.len()],
    task: Waker,
}

impl State {
    /// Counts the time so far, before what is under way changes.
    fn set(&mut self, activity: Activity, count: impl FnOnce(u32) -> u32) {
        let (now, first) = (Instant::now(), self.under_way.iter().position(|&count| count > 0));
        self.timing.spent[first.unwrap_or(Activity::Other as usize)] += now - self.counted;
        self.counted = now;
        self.under_way[activity as usize] = count(self.under_way[activity as usize]);
    }
}

impl Wake for Clock {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = self.0.lock();
        state.set(Activity::Ready, |_| 1);
        let task = state.task.clone();
        drop(state);
        task.wake();
    }
}

tokio::task_local! {
    static CLOCK: Arc<Clock>;
}

/// Runs `work`, and tells where its time went. The tasks that it spawns are not looked into.
pub async fn timed<T>(work: impl Future<Output = T>) -> (T, Timing) {
    let (timing, under_way) = Default::default();
    let state = State { timing, counted: Instant::now(), under_way, task: Waker::noop().clone() };
    let clock = Arc::new(Clock(Mutex::new(state)));
    let (mut work, waker) = (pin!(CLOCK.scope(clock.clone(), work)), Waker::from(clock.clone()));
    let result = poll_fn(|context| {
        let mut state = clock.0.lock();
        state.task.clone_from(context.waker());
        state.set(Activity::Computing, |_| 1);
        state.under_way[Activity::Ready as usize] = 0;
        drop(state);
        let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
        clock.0.lock().set(Activity::Computing, |_| 0);
        polled
    });
    (result.await, clock.0.lock().timing.clone())
}

/// Until it is dropped, the current request counts as waiting, if it is [`timed`].
#[must_use]
pub struct Waiting(Option<(Arc<Clock>, Activity)>);

impl Activity {
    pub fn begin(self) -> Waiting {
        let begin = |clock: &Arc<Clock>| {
            let mut state = clock.0.lock();
            state.timing.rounds[self as usize] += u32::from(state.under_way[self as usize] == 0);
            state.set(self, |count| count + 1);
            (clock.clone(), self)
        };
        Waiting(CLOCK.try_with(begin).ok())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if let Some((clock, activity)) = &self.0 {
            clock.0.lock().set(*activity, |count| count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_moment_counts_once_and_waits_side_by_side_are_one_round() {
        let wait = async |activity: Activity, ms| {
            let _waiting = activity.begin();
            tokio::time::sleep(Duration::from_millis(ms)).await;
        };
        let work = async {
            tokio::join!(wait(Activity::Peer, 2), wait(Activity::Peer, 3), wait(Activity::Disk, 10));
            wait(Activity::Peer, 20).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        };
        let header = timed(work).await.1.to_string();
        assert_eq!(header, "peer;dur=23.000;desc=2, disk;dur=7.000;desc=1, other;dur=100.000");
    }
}

//! Whose work runs next, and who is refused.
//!
//! Cost is measured, since little can be told from a request. The turns that a user may hold, and the queue behind
//! them, follow from how many of that user's turns ended lately. Cheap work so gets many turns and costly work few, and
//! either has about the same wait. A free turn goes to the user who holds the fewest.

use crate::Busy;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::{sync::Arc, time::Duration};
use tokio::{sync::oneshot, time::Instant};

/// Turns that ended count for about this long.
const WINDOW: Duration = Duration::from_secs(2);
/// The part of a window's turns that may run at once. Work that takes over half a second gets no more than the least.
const RUNNING_PART: f64 = 0.25;
/// The part of them that may wait in a queue that never empties.
const WAITING_PART: f64 = 0.5;
/// A queue that is younger than a window may be a burst, such as a question for every fund, and may be this long.
const BURST: usize = 2048;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Turns at once, however long they last. Users who have less than an equal share may double the total.
    pub least: usize,
    /// Turns at once, however short they are.
    pub most: usize,
    /// Those that may wait however slowly turns end, shared equally among the users.
    pub queue: usize,
    /// How long one may wait.
    pub patience: Duration,
}

#[derive(Clone)]
pub struct Turns(Arc<Shared>);

struct Shared {
    what: &'static str,
    limits: Limits,
    state: Mutex<State>,
}

struct State {
    all: Load,
    users: HashMap<String, Queue>,
    tickets: u64,
}

struct Load {
    running: usize,
    /// The turns that ended, each counting less as it ages, as of `counted`.
    ended: f64,
    counted: Instant,
}

struct Queue {
    load: Load,
    /// By ticket.
    waiting: BTreeMap<u64, oneshot::Sender<()>>,
    /// Those that have passed [`Turns::arrive`] and have yet to ask for a turn.
    arriving: usize,
    last_empty: Instant,
}

/// Counts against its user's queue until it is dropped, which is just before its request asks for a turn.
pub struct Arrival {
    turns: Turns,
    user: String,
}

/// Dropping it lets another run.
pub struct Turn {
    turns: Turns,
    user: String,
    ticket: u64,
}

impl Load {
    fn new() -> Self {
        Self { running: 0, ended: 0.0, counted: Instant::now() }
    }

    fn ended_lately(&self) -> f64 {
        self.ended * (-self.counted.elapsed().div_duration_f64(WINDOW)).exp()
    }

    fn end_one(&mut self) {
        *self = Self { running: self.running - 1, ended: self.ended_lately() + 1.0, counted: Instant::now() };
    }

    fn limit(&self, limits: &Limits) -> usize {
        ((self.ended_lately() * RUNNING_PART) as usize).clamp(limits.least, limits.most)
    }
}

impl State {
    fn queue(&mut self, user: &str) -> &mut Queue {
        let new = || Queue { load: Load::new(), waiting: BTreeMap::new(), arriving: 0, last_empty: Instant::now() };
        self.users.entry(user.into()).or_insert_with(new)
    }

    fn active_users(&self) -> usize {
        self.users.values().filter(|queue| queue.load.running + queue.waiting.len() > 0).count().max(1)
    }

    /// Starts all who may start.
    fn dispatch(&mut self, limits: &Limits) {
        let limit = self.all.limit(limits);
        let equal_share = (limit / self.active_users()).max(1);
        loop {
            let may_start = |queue: &&mut Queue| {
                let total = if queue.load.running < equal_share { 2 * limit } else { limit };
                !queue.waiting.is_empty() && self.all.running < total && queue.load.running < queue.load.limit(limits)
            };
            let place = |queue: &&mut Queue| (queue.load.running, queue.waiting.keys().next().copied());
            let Some(queue) = self.users.values_mut().filter(may_start).min_by_key(place) else { return };
            queue.load.running += 1;
            self.all.running += 1;
            queue.waiting.pop_first().into_iter().for_each(|(_, waiter)| _ = waiter.send(()));
        }
    }

    fn is_full(&self, user: &str, limits: &Limits) -> bool {
        let Some(queue) = self.users.get(user).filter(|queue| !queue.waiting.is_empty()) else { return false };
        let waiting = queue.waiting.len() + queue.arriving;
        let least = || if queue.last_empty.elapsed() < WINDOW { BURST } else { limits.queue / self.active_users() };
        waiting >= (queue.load.ended_lately() * WAITING_PART) as usize && waiting >= least()
    }
}

impl Turns {
    /// A refusal names `what`, in the plural.
    pub fn new(what: &'static str, limits: Limits) -> Self {
        let state = State { all: Load::new(), users: HashMap::new(), tickets: 0 };
        Self(Arc::new(Shared { what, limits, state: Mutex::new(state) }))
    }

    /// Refuses as [`Turns::admit`] would, before anything is spent on the request.
    pub fn check(&self, user: &str) -> Result<(), Busy> {
        let Shared { what, limits, state } = &*self.0;
        if state.lock().is_full(user, limits) {
            return Err(Busy(format!("your {what} arrive faster than it can answer them")));
        }
        Ok(())
    }

    /// The same, and keeps a place. Otherwise all who come at once would pass, and be refused after work was done for them.
    pub fn arrive(&self, user: &str) -> Result<Arrival, Busy> {
        self.check(user)?;
        self.0.state.lock().queue(user).arriving += 1;
        Ok(Arrival { turns: self.clone(), user: user.into() })
    }

    /// Refuses at once if the user's queue is full.
    pub async fn admit(&self, user: &str) -> Result<Turn, Busy> {
        self.check(user)?;
        let Shared { what, limits: Limits { patience, .. }, .. } = &*self.0;
        let late = |_| Busy(format!("other {what} have held every turn for {patience:?}"));
        tokio::time::timeout(*patience, self.wait(user)).await.map_err(late)
    }

    /// For a part of work that was admitted already, and so is never refused.
    pub async fn wait(&self, user: &str) -> Turn {
        let (waiter, started) = oneshot::channel();
        let turn = {
            let mut state = self.0.state.lock();
            state.tickets += 1;
            let (ticket, now) = (state.tickets, Instant::now());
            let queue = state.queue(user);
            if queue.waiting.is_empty() {
                queue.last_empty = now;
            }
            queue.waiting.insert(ticket, waiter);
            state.dispatch(&self.0.limits);
            Turn { turns: self.clone(), user: user.into(), ticket }
        };
        started.await.expect("a waiter leaves its queue only to start, or when its turn is dropped");
        turn
    }
}

impl Turn {
    /// Lets others run until `other` is done, and then waits for a turn again.
    pub async fn give_way_during<T>(self, other: impl Future<Output = T>) -> (Self, T) {
        let (turns, user) = (self.turns.clone(), self.user.clone());
        drop(self);
        let outcome = other.await;
        (turns.wait(&user).await, outcome)
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.turns.0.state.lock().queue(&self.user).arriving -= 1;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = self.turns.0.state.lock();
        let queue = state.users.get_mut(&self.user).expect("a user's queue is kept");
        if queue.waiting.remove(&self.ticket).is_none() {
            queue.load.end_one();
            state.all.end_one();
            state.dispatch(&self.turns.0.limits);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, future::join_all};
    use tokio::{sync::Semaphore, time::sleep};

    const LIMITS: Limits = Limits { least: 4, most: 64, queue: 16, patience: Duration::from_secs(8) };

    /// For each question of a steady stream: whether it was answered, and how long that or its refusal took.
    async fn ask(turns: &Turns, cores: &Semaphore, user: &str, rate: u32, cost_ms: u64) -> Vec<(bool, Duration)> {
        let one = async |nth| {
            sleep(Duration::from_secs(1) * nth / rate).await;
            let asked = Instant::now();
            let Ok(_turn) = turns.admit(user).await else { return (false, asked.elapsed()) };
            for _ in 0..cost_ms / 10 {
                let _core = cores.acquire().await;
                sleep(Duration::from_millis(10)).await;
            }
            (true, asked.elapsed())
        };
        join_all((0..30 * rate).map(one)).await
    }

    #[tokio::test(start_paused = true)]
    async fn ten_times_the_capacity_is_refused_at_once_and_another_user_hardly_waits() {
        for cost_ms in [20, 1000] {
            let (turns, cores, capacity) = (Turns::new("questions", LIMITS), Semaphore::new(2), 2000 / cost_ms as u32);
            let (flood, other) =
                tokio::join!(ask(&turns, &cores, "ann", 10 * capacity, cost_ms), ask(&turns, &cores, "bob", 2, 10));
            assert!(other.iter().all(|&(answered, took)| answered && took < Duration::from_millis(300)), "{other:?}");
            let settled = &flood[flood.len() / 2..];
            let answers = settled.iter().filter(|(answered, _)| *answered).count();
            let slow_refusals = settled.iter().filter(|(answered, took)| !answered && !took.is_zero()).count();
            assert!(answers as f64 >= 0.9 * 15.0 * f64::from(capacity), "{answers} answers at {cost_ms} ms");
            assert!(slow_refusals <= settled.len() / 50, "{slow_refusals} slow refusals at {cost_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_only_waits_gets_more_turns_and_a_burst_is_queued() {
        let (turns, cores) = (Turns::new("questions", LIMITS), Semaphore::new(1000));
        assert!(ask(&turns, &cores, "ann", 200, 100).await.iter().all(|(answered, _)| *answered));
        let one = async |_| {
            turns.admit("bob").then(async |turn| (sleep(Duration::from_millis(10)).await, turn).1).await.is_ok()
        };
        assert!(join_all((0..1200).map(one)).await.into_iter().all(|answered| answered));
    }

    #[tokio::test(start_paused = true)]
    async fn arrivals_fill_a_standing_queue_before_they_wait_in_it() {
        let turns = Turns::new("questions", Limits { least: 1, most: 1, ..LIMITS });
        let (_running, mut waiting) = (turns.wait("ann").await, Box::pin(turns.wait("ann")));
        assert!((&mut waiting).now_or_never().is_none());
        sleep(WINDOW).await;
        let mut arrivals: Vec<_> = (0..100).flat_map(|_| turns.arrive("ann")).collect();
        assert_eq!(arrivals.len(), LIMITS.queue - 1);
        arrivals.pop();
        assert!(turns.arrive("ann").is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_who_leaves_takes_no_turn() {
        let turns = Turns::new("questions", Limits { least: 1, most: 1, ..LIMITS });
        let first = turns.wait("ann").await;
        assert!(turns.wait("ann").now_or_never().is_none());
        assert!(turns.admit("ann").await.is_err());
        assert!(turns.wait("bob").now_or_never().is_some());
        let (_first, second) = first.give_way_during(async { turns.wait("ann").now_or_never().is_some() }).await;
        assert!(second);
    }
}

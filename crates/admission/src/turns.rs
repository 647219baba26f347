//! Whose work runs next, and who is refused.
//!
//! Cost is measured, since little can be told from a request. The turns that a user may hold, and the queue behind
//! them, follow from how many of that user's turns ended lately. Cheap work so gets many turns and costly work few, and
//! either has about the same wait. A free turn goes to the user who holds the fewest.
//!
//! A burst and a flood begin alike, so both are queued at first. A flood shows by going on when it is refused. Its backlog
//! is then dropped, oldest first: answering that would make every answer late.
//!
//! Turns that share too few cores, or too narrow a link, all end late. So while a crowd is being refused, brief
//! work gets only the turns that are likely to end soon.

use crate::Busy;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::{sync::Arc, time::Duration};
use tokio::{sync::oneshot, time::Instant};

/// Turns that ended count for about this long.
const WINDOW: Duration = Duration::from_secs(2);
/// The part of a window's turns that may run at once. Work that takes over half a second gets no more than the least.
const RUNNING_PART: f64 = 0.25;
/// The part of them that may wait in a queue that never empties.
const WAITING_PART: f64 = 0.5;
/// The same in a flood, which refills the queue at once.
const FLOOD_WAITING_PART: f64 = 0.125;
/// A user floods if more are refused than this part of those that end.
const FLOOD_REFUSED_PART: f64 = 0.5;
/// Nobody joins a crowd who cannot expect a turn within this time.
const SOON: Duration = Duration::from_secs(4);
/// A queue that is younger than a window may be a burst, such as a question for every fund, and may be this long.
const BURST: usize = 2048;
/// A turn that has run for longer is costly by itself, and keeps nobody of a crowd waiting.
const LONG: Duration = Duration::from_secs(60);
/// However slowly its turns end, a crowd gets this part of the least.
const CROWD_DIVISOR: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Turns at once, however long they last. Users who have less than an equal share may double the total.
    pub least: usize,
    /// Turns at once, however short they are.
    pub most: usize,
    /// Those that may wait however slowly turns end, shared equally among the users.
    pub queue: usize,
    /// The users who may wait in a queue that never empties, however slowly turns end.
    pub crowd: usize,
    /// How long one may wait.
    pub patience: Duration,
    /// Whether its work should take a few seconds at most.
    pub is_brief: bool,
}

#[derive(Clone)]
pub struct Turns(Arc<Shared>);

struct Shared {
    what: &'static str,
    limits: Limits,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    all: Load,
    /// The users who hold turns or wait for them.
    active: BTreeMap<String, Queue>,
    idle: HashMap<String, Queue>,
    tickets: u64,
    /// When each running turn began, by ticket.
    began: BTreeMap<u64, Instant>,
    /// The turns of a crowd. One that ends late leaves one fewer than were running, and one that is prompt adds one.
    width: Option<usize>,
    /// The last few users who were refused because of a crowd, each once, the latest first.
    crowded_out: VecDeque<(String, Instant)>,
}

#[derive(Default)]
struct Load {
    running: usize,
    ended: Recent,
    refused: Recent,
    /// Since when someone has always been waiting.
    queued_since: Option<Instant>,
}

/// A count in which each event weighs less as it ages.
#[derive(Default)]
struct Recent(Option<(f64, Instant)>);

#[derive(Default)]
struct Queue {
    load: Load,
    /// By ticket.
    waiting: BTreeMap<u64, Waiter>,
    /// Those that have passed [`Turns::arrive`] and have yet to ask for a turn.
    arriving: usize,
}

struct Waiter {
    /// It is refused if this is dropped.
    start: oneshot::Sender<()>,
    may_be_refused: bool,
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
    /// Until it has been told whether it runs.
    start: oneshot::Receiver<()>,
    is_running: bool,
}

impl Recent {
    fn count(&self) -> f64 {
        self.0.map_or(0.0, |(count, at)| count * (-at.elapsed().div_duration_f64(WINDOW)).exp())
    }

    fn add_one(&mut self) {
        self.0 = Some((self.count() + 1.0, Instant::now()));
    }
}

impl Load {
    fn end_one(&mut self) {
        self.running -= 1;
        self.ended.add_one();
    }

    fn limit(&self, limits: &Limits) -> usize {
        ((self.ended.count() * RUNNING_PART) as usize).clamp(limits.least, limits.most)
    }

    /// Whether one of so many `users`, who share `limit` turns and have the load `all`, may take another.
    fn may_add(&self, all: &Load, limit: usize, users: usize, limits: &Limits) -> bool {
        let total = if self.running < (limit / users).max(1) { 2 * limit } else { limit };
        all.running < total && self.running < self.limit(limits)
    }

    fn note_queue(&mut self, is_empty: bool) {
        self.queued_since = (!is_empty).then(|| self.queued_since.unwrap_or_else(Instant::now));
    }

    fn has_standing_queue(&self) -> bool {
        self.queued_since.is_some_and(|since| since.elapsed() >= WINDOW)
    }
}

impl State {
    fn queue(&mut self, user: &str) -> &mut Queue {
        match self.active.get_mut(user) {
            Some(queue) => queue,
            None => self.idle.entry(user.into()).or_default(),
        }
    }

    /// Starts all who may start, after a change to the queue of `user`.
    fn dispatch(&mut self, user: &str, limits: &Limits) {
        let queue = self.queue(user);
        if queue.load.running + queue.waiting.len() > 0 {
            self.active.extend(self.idle.remove_entry(user));
        } else {
            queue.load.note_queue(true);
            self.idle.extend(self.active.remove_entry(user));
        }
        let (limit, users) = (self.all.limit(limits), self.active.len());
        loop {
            let may_start =
                |queue: &&mut Queue| !queue.waiting.is_empty() && queue.load.may_add(&self.all, limit, users, limits);
            let place = |queue: &&mut Queue| (queue.load.running, queue.waiting.keys().next().copied());
            let Some(queue) = self.active.values_mut().filter(may_start).min_by_key(place) else { break };
            queue.load.running += 1;
            self.all.running += 1;
            let (ticket, waiter) = queue.waiting.pop_first().expect("it may start");
            self.began.insert(ticket, Instant::now());
            waiter.start.send(()).ok();
        }
        self.active.values_mut().for_each(|queue| queue.load.note_queue(queue.waiting.is_empty()));
        self.all.note_queue(self.active.values().all(|queue| queue.waiting.is_empty()));
    }

    /// Whether a crowd is being refused, and has as many turns as can be expected to end soon.
    fn is_saturated(&self, limits: &Limits) -> bool {
        let lately = self.crowded_out.iter().filter(|(_, at)| at.elapsed() < SOON);
        let is_overloaded = limits.is_brief && lately.count() >= limits.crowd;
        let room = limits.least.div_ceil(CROWD_DIVISOR).max(self.width.unwrap_or(usize::MAX));
        is_overloaded
            && self.all.running >= room
            && self.began.values().filter(|it| it.elapsed() < LONG).count() >= room
    }

    /// Whether `user` would wait behind so many `others` that no turn is to be expected soon.
    fn is_hopeless(&self, user: &str, others: usize, limits: &Limits) -> bool {
        let (turns_soon, idle) = (self.all.ended.count() * SOON.div_duration_f64(WINDOW), Load::default());
        let own = self.active.get(user).map_or(&idle, |queue| &queue.load);
        self.all.has_standing_queue()
            && others >= limits.crowd.max(turns_soon as usize)
            && !own.may_add(&self.all, self.all.limit(limits), self.active.len() + 1, limits)
    }

    /// Whether one more of `user` is refused. One that `has_arrived` is not, for the sake of those that came after it.
    fn refuses(&mut self, user: &str, has_arrived: bool, limits: &Limits) -> bool {
        let others = self.active.iter().filter(|(name, queue)| !queue.waiting.is_empty() && *name != user).count();
        let (all_ended, all_refused) = (self.all.ended.count(), self.all.refused.count());
        // Many users can keep a queue standing, though each has little in it. Costly work may wait, unless that is hopeless.
        let is_crowded =
            self.all.has_standing_queue() && 2 * others >= limits.queue && all_ended >= limits.least as f64;
        let is_hopeless = self.is_hopeless(user, others, limits) || self.is_saturated(limits);
        if is_hopeless {
            self.crowded_out.retain(|(name, _)| name != user);
            self.crowded_out.push_front((user.into(), Instant::now()));
            self.crowded_out.truncate(limits.crowd);
        }
        let free_turns = self.all.limit(limits).saturating_sub(self.all.running);
        let Queue { load, waiting, arriving } = self.queue(user);
        let floods =
            load.refused.count() > load.ended.count() * FLOOD_REFUSED_PART && all_refused > limits.queue as f64;
        let room = if is_hopeless {
            0
        } else if floods || is_crowded || load.has_standing_queue() {
            let part = if floods { FLOOD_WAITING_PART } else { WAITING_PART };
            let share = (all_ended * part) as usize / (others + 1);
            let earned = share.min(((load.ended.count() * part) as usize).max(1));
            earned.max(limits.queue / (others + 1)).max(usize::from(!is_crowded))
        } else if waiting.is_empty() {
            return false;
        } else {
            BURST
        };
        if waiting.len() + if has_arrived { 0 } else { arriving.saturating_sub(free_turns) } < room {
            return false;
        }
        load.refused.add_one();
        if floods && waiting.len() > room + room / 2 {
            let backlog = waiting.len() - room;
            waiting.extract_if(.., |_, waiter| waiter.may_be_refused).take(backlog).for_each(drop);
            self.dispatch(user, limits);
        }
        self.all.refused.add_one();
        true
    }
}

impl Turns {
    /// A refusal names `what`, in the plural.
    pub fn new(what: &'static str, limits: Limits) -> Self {
        Self(Arc::new(Shared { what, limits, state: Mutex::default() }))
    }

    fn too_many(&self) -> Busy {
        Busy(format!("your {} arrive faster than it can answer them", self.0.what))
    }

    /// Refuses as [`Turns::admit`] would, before anything is spent on the request.
    pub fn check(&self, user: &str) -> Result<(), Busy> {
        if self.0.state.lock().refuses(user, false, &self.0.limits) { Err(self.too_many()) } else { Ok(()) }
    }

    /// The same, and keeps a place. Otherwise all who come at once would pass, and be refused after work was done for them.
    pub fn arrive(&self, user: &str) -> Result<Arrival, Busy> {
        self.check(user)?;
        self.0.state.lock().queue(user).arriving += 1;
        Ok(Arrival { turns: self.clone(), user: user.into() })
    }

    /// Refuses at once if the user's queue is full.
    pub async fn admit(&self, user: &str) -> Result<Turn, Busy> {
        let Shared { what, limits: limits @ Limits { patience, .. }, state } = &*self.0;
        if state.lock().refuses(user, true, limits) {
            return Err(self.too_many());
        }
        let late = |_| Busy(format!("other {what} have held every turn for {patience:?}"));
        tokio::time::timeout(*patience, self.enqueue(user, true)).await.map_err(late)?.ok_or_else(|| self.too_many())
    }

    /// For a part of work that was admitted already, and so is never refused.
    pub async fn wait(&self, user: &str) -> Turn {
        self.enqueue(user, false).await.expect("it leaves its queue only to start")
    }

    async fn enqueue(&self, user: &str, may_be_refused: bool) -> Option<Turn> {
        let (start, started) = oneshot::channel();
        let mut turn = {
            let mut state = self.0.state.lock();
            state.tickets += 1;
            let ticket = state.tickets;
            state.queue(user).waiting.insert(ticket, Waiter { start, may_be_refused });
            state.dispatch(user, &self.0.limits);
            Turn { turns: self.clone(), user: user.into(), ticket, start: started, is_running: false }
        };
        turn.is_running = (&mut turn.start).await.is_ok();
        turn.is_running.then_some(turn)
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
        let queue = state.queue(&self.user);
        queue.waiting.remove(&self.ticket);
        if self.is_running || self.start.try_recv().is_ok() {
            queue.load.end_one();
            state.all.end_one();
        }
        if let Some(began) = state.began.remove(&self.ticket) {
            let narrower = state.width.map_or(usize::MAX, |width| width.saturating_sub(1)).min(state.all.running);
            state.width = if began.elapsed() > SOON { Some(narrower) } else { state.width.map(|width| width + 1) };
        }
        state.dispatch(&self.user, &self.turns.0.limits);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, future::join_all};
    use tokio::{sync::Semaphore, time::sleep};

    const LIMITS: Limits =
        Limits { least: 4, most: 64, queue: 16, crowd: 8, patience: Duration::from_secs(8), is_brief: true };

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

    /// A question keeps its turn while its entry in the query log is synced.
    #[tokio::test(start_paused = true)]
    async fn known_issue_questions_that_only_wait_for_slow_syncs_are_refused_as_costly() {
        let (turns, cores) = (Turns::new("questions", Limits { least: 16, most: 256, ..LIMITS }), Semaphore::new(1000));
        let replies = ask(&turns, &cores, "ann", 33, 2000).await;
        let answers = replies.iter().filter(|(answered, _)| *answered).count();
        assert!(answers < replies.len() / 2, "{answers} of {}", replies.len());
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

    /// Each of `users` asks once, for `seconds` of one of two cores. They arrive at `rate` a second.
    async fn crowd(users: u32, rate: u32, seconds: u64) -> Vec<(bool, Duration)> {
        let (turns, cores) = (Turns::new("questions", Limits { least: 16, ..LIMITS }), Semaphore::new(2));
        let one = async |nth: u32| {
            sleep(Duration::from_secs(1) * nth / rate).await;
            let asked = Instant::now();
            let Ok(_turn) = turns.admit(&nth.to_string()).await else { return (false, asked.elapsed()) };
            let (waited, _core) = (asked.elapsed(), cores.acquire().await);
            sleep(Duration::from_secs(seconds)).await;
            (true, waited)
        };
        join_all((0..users).map(one)).await
    }

    #[tokio::test(start_paused = true)]
    async fn costly_questions_of_many_users_are_answered_or_refused_at_once() {
        let replies = crowd(1200, 20, 1).await;
        let settled = &replies[replies.len() / 2..];
        let answers = settled.iter().filter(|(answered, _)| *answered).count();
        let slow_refusals = settled.iter().filter(|(answered, waited)| !answered && !waited.is_zero()).count();
        assert!(answers >= 54 && slow_refusals == 0, "{answers} answers and {slow_refusals} slow refusals");
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_overload_by_many_users_gets_the_capacity_in_timely_answers() {
        let (turns, cores) = (Turns::new("questions", Limits { least: 16, ..LIMITS }), Semaphore::new(2));
        let one = async |nth: u32| {
            sleep(Duration::from_millis(100) * nth).await;
            let asked = Instant::now();
            let _turn = turns.admit(&nth.to_string()).await.ok()?;
            for _ in 0..20 {
                let _core = cores.acquire().await;
                sleep(Duration::from_millis(100)).await;
            }
            Some(asked.elapsed())
        };
        // The second minute has cores for 60.
        let answers = Vec::from_iter(join_all((0..1200).map(one)).await.into_iter().skip(600).flatten());
        assert!(answers.len() >= 54 && answers.iter().all(|took| took.as_secs() < 15), "{answers:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_keeps_nobody_from_a_turn_that_is_free() {
        let (turns, users) =
            (Turns::new("questions", Limits { least: 16, ..LIMITS }), ["a", "b", "c", "d", "e", "f", "g", "h"]);
        let mut crowd = Vec::from_iter(users.iter().cycle().take(40).map(|user| Box::pin(turns.wait(user))));
        let _held = Vec::from_iter(crowd.iter_mut().map(|waiting| waiting.now_or_never()));
        sleep(WINDOW).await;
        assert!(turns.admit("bob").await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn known_issue_the_least_turns_are_given_however_late_that_makes_each_answer() {
        let began = Instant::now();
        assert_eq!(crowd(32, 20, 2).await, [(true, Duration::ZERO); 32]);
        assert_eq!(began.elapsed().as_secs(), 32);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_many_users_is_answered_if_turns_come_free_in_time() {
        assert!(crowd(48, 20, 1).await.iter().all(|(answered, _)| *answered));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_one_user_or_of_many_gets_the_capacity_in_prompt_answers() {
        for users in [1, 5, 20, 100, 1000] {
            let (turns, cores) = (Turns::new("questions", LIMITS), Semaphore::new(2));
            let floods = (0..users).map(async |nth| {
                sleep(Duration::from_millis(nth.into())).await;
                ask(&turns, &cores, &nth.to_string(), 1000 / users, 20).await
            });
            let replies = join_all(floods).await.concat();
            let late = replies.iter().filter(|(_, took)| *took > 3 * WINDOW / 2).count();
            let prompt = replies.iter().filter(|&&(answered, took)| answered && took < WINDOW).count();
            assert!(prompt >= 2700 && late < 300, "{prompt} prompt answers and {late} late replies for {users} users");
        }
    }
}

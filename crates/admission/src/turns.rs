//! Whose work runs next, and who is refused.
//!
//! Cost is measured, since little can be told from a request. The turns that a user may hold, and the queue behind
//! them, follow from how many of that user's turns ended lately. Cheap work so gets many turns and costly work few, and
//! either has about the same wait. A free turn goes to the user who holds the fewest.
//!
//! A burst and a flood begin alike, so both are queued at first. A flood shows by going on when it is refused. Its backlog
//! is then dropped, oldest first: answering that would make every answer late.
//!
//! Where work should be brief, users *overload* the node if they flood it or are part of a crowd that is being refused. They then
//! get only the turns that are likely to end soon, and next to no queue. Their late turns beyond those are [shed](Turn::shed).

mod congestion;
mod narrowing;

pub use congestion::Congestion;

use crate::Busy;
use narrowing::{DEADLINE, Narrowing};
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
/// However slowly their turns end, those who overload the node get this part of the least.
const NARROWEST_DIVISOR: usize = 16;
/// How often a turn that is past its deadline asks whether it may go on.
const SHED_INTERVAL: Duration = Duration::from_millis(250);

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
    /// The last few users who were refused, each once, the latest first.
    refused: VecDeque<(String, Instant)>,
    overload: Option<Overload>,
    congestion: Congestion,
}

struct Overload {
    narrowing: Narrowing,
    /// When it last showed. It is over [`SOON`] after that.
    seen: Instant,
    /// The same for a crowd.
    crowd_seen: Option<Instant>,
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
    /// When each running turn began, by ticket.
    began: BTreeMap<u64, Instant>,
    /// Whether its user did at the last arrival.
    floods: bool,
}

struct Waiter {
    /// It is refused if this is dropped.
    start: oneshot::Sender<()>,
    may_be_refused: bool,
    since: Instant,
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
    asked: Instant,
}

/// Its turn runs again when it is dropped, without waiting.
pub struct Paused<'a> {
    turn: &'a Turn,
    ran: Duration,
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

impl Overload {
    /// Whether the user of a queue is one of those who cause it.
    fn includes(&self) -> impl Fn(&Queue) -> bool + Copy + use<> {
        let is_crowd = self.crowd_seen.is_some_and(|seen| seen.elapsed() < SOON);
        move |queue| is_crowd || queue.floods
    }

    /// How many more turns those may have.
    fn free_turns(&self, active: &BTreeMap<String, Queue>) -> usize {
        let (includes, oldest) = (self.includes(), Instant::now().checked_sub(self.narrowing.longest()));
        let running = active.values().filter(|queue| includes(queue)).flat_map(|queue| queue.began.values());
        self.narrowing.width().saturating_sub(running.filter(|&&began| Some(began) > oldest).count())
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
        self.overload.take_if(|overload| overload.seen.elapsed() >= SOON);
        let includes = self.overload.as_ref().map(Overload::includes);
        let overloads = |queue: &Queue| includes.is_some_and(|includes| includes(queue));
        let mut narrowed = self.overload.as_ref().map_or(0, |overload| overload.free_turns(&self.active));
        loop {
            let may_start = |queue: &&mut Queue| {
                !queue.waiting.is_empty()
                    && (narrowed > 0 || !overloads(queue))
                    && queue.load.may_add(&self.all, limit, users, limits)
            };
            let place = |queue: &&mut Queue| (queue.load.running, queue.waiting.keys().next().copied());
            let Some(queue) = self.active.values_mut().filter(may_start).min_by_key(place) else { break };
            queue.load.running += 1;
            self.all.running += 1;
            let (ticket, waiter) = queue.waiting.pop_first().expect("it may start");
            narrowed -= usize::from(overloads(queue));
            queue.began.insert(ticket, Instant::now());
            waiter.start.send(()).ok();
        }
        self.active.values_mut().for_each(|queue| queue.load.note_queue(queue.waiting.is_empty()));
        self.all.note_queue(self.active.values().all(|queue| queue.waiting.is_empty()));
    }

    /// Gives when the turn began, if it was running.
    fn stop(&mut self, user: &str, ticket: u64) -> Option<Instant> {
        let queue = self.queue(user);
        let began = queue.began.remove(&ticket)?;
        queue.load.running -= 1;
        self.all.running -= 1;
        Some(began)
    }

    fn note_end(&mut self, user: &str, began: Instant) {
        self.all.ended.add_one();
        let (running, includes) = (self.all.running, self.overload.as_ref().map(Overload::includes));
        let queue = self.queue(user);
        queue.load.ended.add_one();
        if includes.is_some_and(|includes| includes(queue)) {
            let has_queued = self.congestion.are_disks_behind();
            self.overload.iter_mut().for_each(|overload| overload.narrowing.note_end(began, running, has_queued));
        }
    }

    /// Begins an overload or prolongs it, and refuses those of its users' waiters that can no longer be answered in time.
    fn note_overload(&mut self, is_crowd: bool, limits: &Limits) {
        let (rate, now) = (self.all.ended.count() / WINDOW.as_secs_f64(), Instant::now());
        self.overload.take_if(|overload| overload.seen.elapsed() >= SOON);
        let overload = self.overload.get_or_insert_with(|| Overload {
            narrowing: Narrowing::begin(rate, limits.least.div_ceil(NARROWEST_DIVISOR)),
            seen: now,
            crowd_seen: None,
        });
        (overload.seen, overload.crowd_seen) = (now, is_crowd.then_some(now).or(overload.crowd_seen));
        let (includes, deadline) = (overload.includes(), overload.narrowing.deadline());
        let is_late = |waiter: &Waiter| now - waiter.since >= deadline;
        let has_late = |queue: &&mut Queue| includes(queue) && queue.waiting.values().next().is_some_and(is_late);
        for queue in self.active.values_mut().filter(has_late) {
            queue.waiting.retain(|_, waiter| !(waiter.may_be_refused && is_late(waiter)));
        }
    }

    fn note_refusal(&mut self, user: &str, limits: &Limits) {
        self.queue(user).load.refused.add_one();
        self.all.refused.add_one();
        self.refused.retain(|(name, at)| name != user && at.elapsed() < SOON);
        self.refused.push_front((user.into(), Instant::now()));
        self.refused.truncate(limits.crowd);
        let is_crowd = self.refused.len() >= limits.crowd;
        if limits.is_brief && is_crowd {
            self.congestion.note_crowd();
        }
        if limits.is_brief && (is_crowd || self.queue(user).floods) {
            self.note_overload(is_crowd, limits);
        }
    }

    /// See [`Turn::shed`]. A crowd may come all at once and find turns free, and then nobody is refused.
    ///
    /// Lateness alone is no sign of an overload, since work may be slow by itself.
    fn sheds(&mut self, user: &str, ticket: u64, asked: Instant, limits: &Limits) -> bool {
        let is_late = |queue: &&Queue| queue.began.values().next().is_some_and(|began| began.elapsed() >= SOON);
        let has_queued = self.congestion.are_disks_behind();
        if has_queued && self.overload.is_none() && self.active.values().filter(is_late).count() > limits.least {
            self.note_overload(true, limits);
        }
        self.overload.take_if(|overload| overload.seen.elapsed() >= SOON);
        let Some(overload @ Overload { narrowing, .. }) = &self.overload else { return false };
        let includes = overload.includes();
        let older = self.active.values().filter(|queue| includes(queue)).flat_map(|queue| queue.began.range(..ticket));
        self.active.get(user).is_some_and(includes)
            && (has_queued || narrowing.covers(asked))
            && asked.elapsed() >= narrowing.deadline()
            && older.count() >= narrowing.width()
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
        if limits.is_brief && self.congestion.is_crowded() {
            self.note_overload(true, limits);
        }
        let others = self.active.iter().filter(|(name, queue)| !queue.waiting.is_empty() && *name != user).count();
        let (all_ended, all_refused) = (self.all.ended.count(), self.all.refused.count());
        // Many users can keep a queue standing, though each has little in it. Costly work may wait, unless that is hopeless.
        let is_crowded =
            self.all.has_standing_queue() && 2 * others >= limits.queue && all_ended >= limits.least as f64;
        let is_hopeless = self.is_hopeless(user, others, limits);
        let free_turns = self.all.limit(limits).saturating_sub(self.all.running);
        let overload = self.overload.as_ref().filter(|overload| overload.seen.elapsed() < SOON);
        let overload = overload
            .map(|overload| (overload.includes(), overload.free_turns(&self.active), overload.narrowing.places()));
        let queue = self.queue(user);
        queue.floods = queue.load.refused.count() > queue.load.ended.count() * FLOOD_REFUSED_PART
            && all_refused > limits.queue as f64;
        let narrowed = overload.filter(|(includes, ..)| includes(queue));
        let &mut Queue { ref load, ref mut waiting, arriving, floods, .. } = queue;
        let room = if let Some((_, free, places)) = narrowed {
            let places = places.min(BURST);
            (free + places).saturating_sub(others).min(free + places.div_ceil(others + 1))
        } else if is_hopeless {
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
        if floods && waiting.len() > room + (room / 2).max(1) {
            let backlog = waiting.len() - room;
            waiting.extract_if(.., |_, waiter| waiter.may_be_refused).take(backlog).for_each(drop);
            self.dispatch(user, limits);
        }
        self.note_refusal(user, limits);
        true
    }
}

impl Turns {
    /// A refusal names `what`, in the plural.
    pub fn new(what: &'static str, limits: Limits) -> Self {
        Self::sharing(what, limits, Congestion::default())
    }

    /// For work that reads from the disks.
    pub fn sharing(what: &'static str, limits: Limits, congestion: Congestion) -> Self {
        Self(Arc::new(Shared { what, limits, state: Mutex::new(State { congestion, ..State::default() }) }))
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
        let ((start, started), asked) = (oneshot::channel(), Instant::now());
        let turn = {
            let mut state = self.0.state.lock();
            state.tickets += 1;
            let ticket = state.tickets;
            state.queue(user).waiting.insert(ticket, Waiter { start, may_be_refused, since: asked });
            state.dispatch(user, &self.0.limits);
            Turn { turns: self.clone(), user: user.into(), ticket, asked }
        };
        started.await.ok().map(|()| turn)
    }
}

impl Turn {
    /// Returns if its work must be given up: it is late, and its user overloads the node with more turns than can end soon.
    ///
    /// The oldest of those go on, however long they take. So do those from before the overload, unless the disks are behind.
    pub fn shed(&self) -> impl Future<Output = Busy> + use<> {
        let (turns, user, ticket, asked) = (self.turns.clone(), self.user.clone(), self.ticket, self.asked);
        async move {
            let Shared { what, limits, state } = &*turns.0;
            if !limits.is_brief {
                return std::future::pending().await;
            }
            tokio::time::sleep_until(asked + DEADLINE).await;
            while !state.lock().sheds(&user, ticket, asked, limits) {
                tokio::time::sleep(SHED_INTERVAL).await;
            }
            Busy(format!("it has more {what} than it can answer in time"))
        }
    }

    /// Lets another run meanwhile. For a wait that costs the node nothing.
    pub fn pause(&mut self) -> Paused<'_> {
        let mut state = self.turns.0.state.lock();
        let ran = state.stop(&self.user, self.ticket).map_or(Duration::ZERO, |began| began.elapsed());
        state.dispatch(&self.user, &self.turns.0.limits);
        Paused { turn: self, ran }
    }

    /// Lets others run until `other` is done, and then waits for a turn again.
    pub async fn give_way_during<T>(self, other: impl Future<Output = T>) -> (Self, T) {
        let (turns, user) = (self.turns.clone(), self.user.clone());
        drop(self);
        let outcome = other.await;
        (turns.wait(&user).await, outcome)
    }
}

impl Drop for Paused<'_> {
    fn drop(&mut self) {
        let Turn { turns, user, ticket, .. } = self.turn;
        let mut state = turns.0.state.lock();
        state.all.running += 1;
        let queue = state.queue(user);
        queue.load.running += 1;
        queue.began.insert(*ticket, Instant::now() - self.ran);
        state.dispatch(user, &turns.0.limits);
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
        state.queue(&self.user).waiting.remove(&self.ticket);
        if let Some(began) = state.stop(&self.user, self.ticket) {
            state.note_end(&self.user, began);
        }
        state.dispatch(&self.user, &self.turns.0.limits);
    }
}

#[cfg(test)]
mod tests;

//! A congestion window: how many bytes a node may have asked of the archive, and whose turn it is. See journal/restore-at-size.md.
//!
//! Requests beyond what the archive carries gain nothing. They queue there, in front of every node's look-ups and of the
//! ledger's record. So they wait here, where they can be put in order, and cost nothing if their question is given up. The
//! window widens while replies are prompt and narrows while they are late, as in FAST TCP. Its lanes share it by weight.

use crate::{CHUNK_BYTES, turns::Turns};
use parking_lot::Mutex;
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::sync::oneshot;
use tokio::task;
use tokio::time::{Instant, sleep, timeout};

const CHUNK: u64 = CHUNK_BYTES as u64;

/// The bytes that may be under way. Even the smallest request counts as a chunk.
const WIDTHS: RangeInclusive<f64> = (8 * CHUNK) as f64..=(128 << 20) as f64;

/// A long read is made of requests of these sizes, of which a few fill the window. One connection gives about 100 MB/s.
pub(super) const REQUEST_BYTES: RangeInclusive<u64> = 4 * CHUNK..=4 << 20;
const REQUESTS_PER_WIDTH: u64 = 4;

/// The requests that each lane may have under way. Each takes a connection.
const MOST_REQUESTS: usize = 128;

/// What a reply may take beyond the quickest. A question makes five to ten requests in a row.
const TOLERATED: Duration = Duration::from_millis(120);

/// What even the narrowest window does not cure is distance. The quickest time moves towards it by this part.
const DRIFT_DIVISOR: u32 = 16;

/// A window that is not used halves in this time, so it is narrow again when a sudden load begins.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// What look-ups may take beyond their share, if they have taken less before. It is enough for a page of movements.
const BURST_BYTES: u64 = 16 << 20;

/// While other lanes wait, the window is only as wide as their delay allows. Look-ups that are well within their
/// share may then fill it so many times. Any others would slow those lanes' requests until they seemed to stand still.
const BURST_WIDTHS: u64 = 4;

/// The other lanes hold no look-up back once their own requests have stood still for so long.
const STALLED: Duration = Duration::from_secs(2);

/// Who waits for a read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Lane {
    /// Whatever a question waits for, but for its scans.
    LookUp,
    /// A scan, a job, or a very long read.
    Scan,
    /// Scrubbing and reading back.
    Upkeep,
    /// The store fetches a copy.
    Refill,
}

impl Lane {
    const ALL: [Self; 4] = [Self::LookUp, Self::Scan, Self::Upkeep, Self::Refill];

    /// What a byte costs it, so its share is the inverse. Only the refill ends the others' need for the archive.
    fn price(self) -> u64 {
        match self {
            Self::Refill => 1,
            Self::LookUp => 2,
            Self::Scan | Self::Upkeep => 4,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Use {
    requests: usize,
    bytes: u64,
}

#[derive(Default)]
struct Queue {
    waiting: Turns<Option<task::Id>, (u64, oneshot::Sender<Slot>)>,
    under_way: Use,
    /// For all that it has begun. The lane that has paid least goes next, as in start-time fair queueing.
    paid: u64,
    last_begun: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Window(Mutex<State>);

struct State {
    queues: [Queue; Lane::ALL.len()],
    width: f64,
    request_bytes: u64,
    quickest: Duration,
    /// The most that a lane had paid when its turn came. One that has asked for less is not owed the rest.
    clock: u64,
    decayed: Instant,
}

/// One request's place in a window, until it is dropped.
pub(super) struct Slot {
    window: Arc<Window>,
    lane: Lane,
    bytes: u64,
    begun: Instant,
}

impl Default for State {
    fn default() -> Self {
        Self {
            queues: Default::default(),
            width: *WIDTHS.start(),
            request_bytes: *REQUEST_BYTES.start(),
            quickest: Duration::MAX,
            clock: BURST_BYTES * Lane::LookUp.price(),
            decayed: Instant::now(),
        }
    }
}

impl Window {
    /// In each lane, the tasks take turns.
    pub async fn slot(self: &Arc<Self>, lane: Lane, task: Option<task::Id>, bytes: u64) -> Slot {
        let (sender, mut slot) = oneshot::channel();
        self.change(|state| {
            let burst = if lane == Lane::LookUp { BURST_BYTES * lane.price() } else { 0 };
            let queue = &mut state.queues[lane as usize];
            queue.paid = queue.paid.max(state.clock - burst);
            queue.waiting.push(task, (bytes.max(CHUNK), sender));
        });
        loop {
            match timeout(STALLED, &mut slot).await {
                Ok(slot) => return slot.expect("the window outlives its waiters"),
                Err(_) => self.change(|_| ()),
            }
        }
    }

    /// The size in which a long read is to be asked for now. It is a power of two.
    pub fn request_bytes(&self) -> u64 {
        1 << self.0.lock().request_bytes.ilog2()
    }

    pub fn has_queue(&self) -> bool {
        self.0.lock().has_queue()
    }

    /// Ends once no request of `lane` waits for a slot.
    pub async fn until_no_queue_in(&self, lane: Lane) {
        while !self.0.lock().queues[lane as usize].waiting.is_empty() {
            sleep(TOLERATED / 8).await;
        }
    }

    /// For how long no request of `lane` has begun, or else none at all.
    pub fn standstill(&self, lane: Lane) -> Duration {
        let state = self.0.lock();
        let own = Some(&state.queues[lane as usize]).filter(|queue| queue.under_way.requests > 0);
        let last = own.map_or_else(|| state.queues.iter().filter_map(|it| it.last_begun).max(), |it| it.last_begun);
        last.map_or(Duration::ZERO, |last| last.elapsed())
    }

    /// Then it lets in those whose turn has come.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let mut admitted = Vec::new();
        {
            let state = &mut *self.0.lock();
            state.decay();
            change(state);
            while let Some(lane) = state.next() {
                let queue = &mut state.queues[lane as usize];
                let Some((bytes, waiter)) = queue.waiting.pop().filter(|it| !it.1.is_closed()) else { continue };
                let begun = Instant::now();
                queue.under_way = Use { requests: queue.under_way.requests + 1, bytes: queue.under_way.bytes + bytes };
                state.clock = state.clock.max(queue.paid);
                (queue.paid, queue.last_begun) = (queue.paid + bytes * lane.price(), Some(begun));
                admitted.push((waiter, Slot { window: self.clone(), lane, bytes, begun }));
            }
        }
        // A slot that nobody takes is dropped, which needs the lock.
        admitted.into_iter().for_each(|(waiter, slot)| drop(waiter.send(slot)));
    }
}

impl State {
    /// A look-up that is within its share waits only for other look-ups.
    fn next(&self) -> Option<Lane> {
        let (look_ups, all) = (self.queues[Lane::LookUp as usize].under_way.bytes, self.bytes_under_way());
        let has_room = |bytes: u64| (bytes as f64) < self.width;
        let mut others = self.queues.iter().skip(1).filter_map(|queue| queue.last_begun);
        let are_others_stuck = !has_room(all - look_ups) && others.all(|begun| begun.elapsed() >= STALLED);
        let is_within_share = self.queues[Lane::LookUp as usize].paid + BURST_BYTES / 2 < self.clock;
        let do_others_wait = self.queues.iter().skip(1).any(|queue| !queue.waiting.is_empty());
        let widths = if is_within_share && do_others_wait { BURST_WIDTHS } else { 1 };
        let competes = |&lane: &Lane| {
            let Queue { waiting, under_way, .. } = &self.queues[lane as usize];
            let is_free = if lane == Lane::LookUp { has_room(look_ups / widths) } else { !are_others_stuck };
            is_free && !waiting.is_empty() && under_way.requests < MOST_REQUESTS
        };
        let next = Lane::ALL.into_iter().filter(competes).min_by_key(|&lane| self.queues[lane as usize].paid);
        next.filter(|&lane| lane == Lane::LookUp || has_room(all))
    }

    fn bytes_under_way(&self) -> u64 {
        self.queues.iter().map(|queue| queue.under_way.bytes).sum()
    }

    fn has_queue(&self) -> bool {
        self.queues.iter().any(|queue| !queue.waiting.is_empty())
    }

    fn is_used(&self) -> bool {
        2.0 * self.bytes_under_way() as f64 >= self.width
    }

    fn decay(&mut self) {
        let idle = std::mem::replace(&mut self.decayed, Instant::now()).elapsed();
        if !self.is_used() {
            self.width = WIDTHS.start().max(self.width / idle.div_duration_f64(HALF_LIFE).exp2());
        }
    }

    /// A reply adds or takes at most its own bytes. A whole window of them also adds a chunk, so nodes' windows even out.
    fn note_reply(&mut self, bytes: f64, took: Duration) {
        self.quickest = self.quickest.min(took);
        let gain = (1.0 - (took - self.quickest).div_duration_f64(TOLERATED)).max(-1.0);
        if gain < 0.0 && self.width <= *WIDTHS.start() {
            self.quickest += (took - self.quickest) / DRIFT_DIVISOR;
        } else if gain < 0.0 || self.is_used() {
            let width = self.width + bytes * (gain + CHUNK as f64 / self.width);
            self.width = width.max(self.width / 2.0).clamp(*WIDTHS.start(), *WIDTHS.end());
        }
        let fitting = (self.width as u64 / REQUESTS_PER_WIDTH).clamp(*REQUEST_BYTES.start(), *REQUEST_BYTES.end());
        self.request_bytes = if gain < 0.0 { fitting } else { fitting.max(self.request_bytes) };
    }
}

impl Slot {
    pub fn note_reply(self) {
        self.window.0.lock().note_reply(self.bytes as f64, self.begun.elapsed());
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.window.change(|state| {
            let under_way = &mut state.queues[self.lane as usize].under_way;
            *under_way = Use { requests: under_way.requests - 1, bytes: under_way.bytes - self.bytes };
        });
    }
}

#[cfg(test)]
mod tests;

//! When the next request may go to an endpoint.
//!
//! Providers do not announce their limits, and each words its refusals differently. So this goes only by which calls were
//! answered. A *lull* is a run of refusals. After one, calls are paced at the rate at which they have lately been answered,
//! and then ever faster, until the next. See `journal/pacing-an-endpoint.md`.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// Refused requests in a row that make a lull. One alone may be chance.
const LULL_REFUSALS: u32 = 2;

/// The bounds of the pause between two requests in a lull.
const LEAST_PAUSE: Duration = Duration::from_millis(25);
const MOST_PAUSE: Duration = Duration::from_secs(1);

/// The shortest and the longest time over which an endpoint is taken to count.
const LEAST_PERIOD: Duration = Duration::from_secs(1);
pub const MOST_PERIOD: Duration = Duration::from_secs(60);

/// At the right pace, a lull takes about an eighth of the period. So the period is hardly more than so many lulls.
const LULLS_IN_A_PERIOD: u32 = 16;

/// Each period is planned with so much more time's worth of calls. Otherwise chance failures would slow the calls ever further.
const HEADROOM: Duration = Duration::from_millis(300);

/// The share of the limit from which calls grow, and their period, if each refusal costs a second.
const BELOW_LIMIT: f64 = 0.95;
const CAUTIOUS_PERIOD: Duration = Duration::from_secs(20);

/// The longest that one request holds up the next. If the rate was measured too low, that is soon found out.
const MOST_COST: Duration = Duration::from_secs(5);

/// How much lateness is made up for. Timers are coarser than the spacing of quick calls.
const CATCH_UP: Duration = Duration::from_millis(20);

/// How much later each waiting request tries than the one before it. None waits for another, which may have been put aside.
const STAGGER: Duration = Duration::from_millis(1);

/// The time after which a lull counts half for the strain.
const STRAIN_HALF_LIFE: Duration = Duration::from_secs(30);

/// Answers that are this close in time are remembered as one.
const GRAIN: Duration = Duration::from_millis(20);

/// Each lane has the whole pace to itself, so neither waits for the other. Refusals bring their sum down to the limit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Prompt,
    Bulk,
}

/// A place in a lane's queue.
pub type Ticket = (Lane, u64);

/// A request that has been let go.
#[derive(Clone, Copy)]
pub struct Sent {
    pub at: Instant,
    pub calls: usize,
    lane: Lane,
    /// What it has added to its lane's time.
    cost: Duration,
}

#[derive(Clone, Copy)]
struct Lull {
    since: Instant,
    refusals: u32,
    /// The endpoint has said when to come back, and so sets the pace itself.
    is_announced: bool,
}

#[derive(Clone, Copy)]
struct Rate {
    since: Instant,
    calls_a_second: f64,
    period: Duration,
    /// The calls that have gone since, and were not refused.
    calls: usize,
}

impl Rate {
    /// The time for each call. It stays level for most of a period, is halved at its end, and is next to nothing after two.
    ///
    /// A period also ends once its calls have gone. So a node that had little to ask is not held to that.
    fn spacing(&self) -> Duration {
        let seconds = self.since.elapsed().as_secs_f64().max(self.calls as f64 / self.calls_a_second);
        let periods = seconds / self.period.as_secs_f64();
        Duration::from_secs_f64((-periods.powi(3)).exp2() / self.calls_a_second)
    }
}

pub struct Pace {
    rate: Option<Rate>,
    lull: Option<Lull>,
    /// What the last lull suggests. It counts once a refused request is answered, since one may be refused at any rate.
    suggested: Option<Rate>,
    /// See [`Pace::strain`]. This was it at that time.
    strain: (f64, Instant),
    /// When the request was sent that ended the last lull.
    reopened: Instant,
    /// The calls that were answered in the last [`MOST_PERIOD`], oldest first.
    answers: VecDeque<(Instant, usize)>,
    last_answer: Option<Instant>,
    last_sent: Instant,
    held_until: Instant,
    next: [Instant; 2],
    waiting: BTreeSet<Ticket>,
    tickets: u64,
}

impl Pace {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            rate: None,
            lull: None,
            suggested: None,
            strain: (0.0, now),
            reopened: now,
            answers: VecDeque::new(),
            last_answer: None,
            last_sent: now,
            held_until: now,
            next: [now; 2],
            waiting: BTreeSet::new(),
            tickets: 0,
        }
    }

    pub fn last_answer(&self) -> Option<Instant> {
        self.last_answer
    }

    pub fn held_until(&self) -> Instant {
        self.held_until
    }

    /// About how many lulls the limit has lately caused.
    pub fn strain(&self) -> f64 {
        self.strain.0 * (-self.strain.1.elapsed().div_duration_f64(STRAIN_HALF_LIFE)).exp2()
    }

    /// The time between two calls.
    pub fn spacing(&self) -> Duration {
        self.rate.map_or(Duration::ZERO, |rate| rate.spacing())
    }

    /// The requests that have been refused since any was answered, unless the endpoint has said why.
    pub fn refusals(&self) -> u32 {
        self.lull.filter(|lull| !lull.is_announced).map_or(0, |lull| lull.refusals)
    }

    pub fn enqueue(&mut self, lane: Lane) -> Ticket {
        self.tickets += 1;
        self.waiting.insert((lane, self.tickets));
        (lane, self.tickets)
    }

    pub fn leave(&mut self, ticket: Ticket) {
        self.waiting.remove(&ticket);
    }

    /// Lets a request go, or tells when to ask again. Nothing is booked, so a change of pace counts at once.
    pub fn admit(&mut self, ticket @ (lane, _): Ticket, calls: usize) -> Result<Sent, Instant> {
        let (now, mut ready) = (Instant::now(), self.held_until.max(self.next[lane as usize]));
        let mut ahead = self.waiting.range((lane, 0)..ticket).count();
        if let Some(lull) = self.lull.filter(|lull| lull.refusals >= LULL_REFUSALS) {
            ready = ready.max(self.last_sent + pause_after(self.last_sent.saturating_duration_since(lull.since)));
            ahead = self.waiting.iter().filter(|other| other.1 < ticket.1).count();
        }
        if ready + STAGGER * ahead as u32 > now {
            return Err(ready + STAGGER * ahead as u32);
        }
        self.rate.iter_mut().for_each(|rate| rate.calls += calls);
        let cost = (self.spacing() * calls as u32).min(MOST_COST);
        if !cost.is_zero() {
            let next = &mut self.next[lane as usize];
            *next = (*next + CATCH_UP).max(now) + cost - CATCH_UP;
        }
        self.last_sent = now;
        Ok(Sent { at: now, calls, lane, cost })
    }

    /// Notes that some calls of a request were answered, and tells whether that has ended a lull.
    pub fn note_answers(&mut self, sent: Sent, calls: usize) -> bool {
        let (now, ended) = (Instant::now(), self.lull.take_if(|lull| sent.at >= lull.since));
        if let Some(lull) = ended {
            if lull.is_announced {
                self.suggested = self.just_below_limit(sent, lull);
                self.rate = self.rate.filter(|_| self.suggested.is_some());
            } else if lull.refusals >= LULL_REFUSALS {
                self.suggested = Some(self.measure(sent, sent.at - lull.since));
            }
            self.reopened = sent.at;
        }
        self.last_answer = Some(now);
        match self.answers.back_mut() {
            Some((at, answered)) if sent.at < *at + GRAIN => *answered += calls,
            _ => self.answers.push_back((sent.at, calls)),
        }
        while self.answers.front().is_some_and(|(at, _)| now - *at > MOST_PERIOD + 2 * MOST_PAUSE) {
            self.answers.pop_front();
        }
        ended.is_some()
    }

    /// The rate of answers before `sent`, which has ended a lull.
    fn measure(&self, sent: Sent, lull: Duration) -> Rate {
        let longest = (lull * LULLS_IN_A_PERIOD).clamp(LEAST_PERIOD, MOST_PERIOD + 2 * MOST_PAUSE);
        let period = sent.at.saturating_duration_since(self.reopened).clamp(LEAST_PERIOD, longest);
        let over = |time: Duration| self.answered_in(time + GRAIN, sent.at).max(sent.calls) as f64 / time.as_secs_f64();
        // A few answers may have cut one lull in two.
        let calls_a_second = over(period).max(over(longest)) * (period + HEADROOM).div_duration_f64(period);
        Rate { since: sent.at, calls_a_second, period, calls: 0 }
    }

    /// A pause is asked for in whole seconds, so under a limit for each second it costs more than it must. Refusals are
    /// then best avoided. Under a limit for a longer period, the pauses alone set the right pace.
    fn just_below_limit(&self, sent: Sent, lull: Lull) -> Option<Rate> {
        let calls = self.answered_in(LEAST_PERIOD, lull.since).max(sent.calls);
        let rate =
            Rate { since: sent.at, calls_a_second: BELOW_LIMIT * calls as f64, period: CAUTIOUS_PERIOD, calls: 0 };
        (sent.at - lull.since < 2 * LEAST_PERIOD).then_some(rate)
    }

    /// The calls that were answered from `time` before `end` on.
    fn answered_in(&self, time: Duration, end: Instant) -> usize {
        self.answers.iter().rev().take_while(|(at, _)| *at + time > end).map(|(_, calls)| calls).sum()
    }

    /// Notes that a request which had been refused was answered as it was, so that the refusal was for the rate.
    pub fn confirm_limit(&mut self) {
        if let Some(rate) = self.suggested.take() {
            (self.rate, self.strain) = (Some(rate), (self.strain() + 1.0, Instant::now()));
        }
    }

    /// Notes that some calls of a request were refused.
    pub fn note_refusals(&mut self, sent: Sent, calls: usize) {
        // They have used none of the allowance, so the next request need not wait as long.
        self.next[sent.lane as usize] -= sent.cost.mul_f64(0.75 * calls as f64 / sent.calls as f64);
        self.rate.iter_mut().for_each(|rate| rate.calls = rate.calls.saturating_sub(calls));
        if sent.at >= self.reopened {
            self.lull.get_or_insert(Lull { since: sent.at, refusals: 0, is_announced: false }).refusals += 1;
        }
    }

    /// Notes that the endpoint has asked to be left alone.
    pub fn hold(&mut self, pause: Duration) {
        let now = Instant::now();
        self.held_until = self.held_until.max(now + pause);
        self.lull.get_or_insert(Lull { since: now, refusals: 0, is_announced: true }).is_announced = true;
    }
}

/// The pause before the next try, when tries have failed for so long. Their end is so noticed about a quarter late at most.
pub fn pause_after(failing: Duration) -> Duration {
    (LEAST_PAUSE + failing / 4).min(MOST_PAUSE)
}

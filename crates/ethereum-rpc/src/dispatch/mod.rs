//! Gets a list of calls answered by one endpoint: in which requests, when, and for how long it keeps trying.
//!
//! A refusal may be for the rate, for the size of the request, or for one of its calls, and its words do not tell which.
//! A *control* does: a plain call, sent just after a refusal. If that is answered, the cause lies with the request.

#[cfg(test)]
mod tests;

use crate::Error;
use crate::batching::Batching;
use crate::pace::{Lane, MOST_PERIOD, Pace, Sent, Ticket, pause_after};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

/// How long an endpoint may answer no call, if the caller has nothing to lose and may have another to turn to.
pub const SHORT_PATIENCE: Duration = Duration::from_secs(10);
/// The same for any other caller. It outlasts a quota, even if other nodes use up its next period.
pub const LONG_PATIENCE: Duration = MOST_PERIOD.saturating_mul(3);

/// How often an endpoint that has never answered is sent a call by itself.
const TRIES: u32 = 6;

/// Refusals for each control, while controls are refused too. An answered control uses the allowance for nothing.
const REFUSALS_FOR_A_CONTROL: u32 = 12;

/// Controls in a row that must be answered between a call's refusals, before it has failed for good. Under a limit,
/// the chance of each is a quarter at most.
const CONTROLS: u32 = 6;
/// The least time for which it must have failed. A limit may weigh it at many controls.
const LEAST_FAILING: Duration = Duration::from_millis(1500);

/// Numbered calls, and a way to their endpoint.
pub trait Calls {
    type Answer;

    /// Sends one request, and gives an outcome for each of its calls.
    fn send(&mut self, ids: &[usize]) -> impl Future<Output = Vec<Result<Self::Answer, Error>>>;

    fn send_control(&mut self) -> impl Future<Output = Result<(), Error>>;

    /// Whether gateways answer them even when a quota is spent, so that their answers say nothing of the limit.
    fn are_free(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy)]
pub struct Manner {
    pub lane: Lane,
    pub patience: Duration,
}

pub struct Dispatcher {
    pub pace: Mutex<Pace>,
    pub batching: Mutex<Batching>,
    /// A waiting request may go sooner than it was told.
    eased: Notify,
    /// The last control was answered, and no refusal has passed since. Each is then worth a control.
    suspects_calls: AtomicBool,
}

/// What has gone wrong since any call of a list was last answered.
struct Trouble {
    since: Instant,
    error: Error,
    /// The size of the request that was refused first.
    calls: usize,
    refusals: u32,
    refused_singly: u32,
    /// The refusals that their size does not explain, since a control was last refused.
    unexplained: u32,
    /// In a row.
    answered_controls: u32,
    /// The requests to try now. Other callers learn of it only if that helps, since an outage says nothing of their size.
    smaller: Option<usize>,
}

impl Trouble {
    fn new(error: Error, calls: usize) -> Self {
        let since = Instant::now();
        Self {
            since,
            error,
            calls,
            refusals: 0,
            refused_singly: 0,
            unexplained: 0,
            answered_controls: 0,
            smaller: None,
        }
    }

    /// The most calls for the next request. A large one may have been refused where a part would still have fitted.
    fn most_calls(&self) -> usize {
        let part = if self.refusals == 2 { self.calls.div_ceil(2) } else { usize::MAX };
        self.smaller.unwrap_or(part)
    }

    fn is_for_good(&self) -> bool {
        let least = if self.error == Error::RateLimited { SHORT_PATIENCE } else { LEAST_FAILING };
        self.answered_controls >= CONTROLS && self.since.elapsed() >= least
    }
}

impl Dispatcher {
    pub fn new() -> Self {
        Self {
            pace: Mutex::new(Pace::new()),
            batching: Mutex::new(Batching::new()),
            eased: Notify::new(),
            suspects_calls: false.into(),
        }
    }

    /// The answers to the first `count` calls. None is asked for again once it has come.
    pub async fn run<C: Calls>(
        &self,
        calls: &mut C,
        count: usize,
        mut manner: Manner,
    ) -> Result<Vec<C::Answer>, Error> {
        let (mut answers, mut open) = (Vec::from_iter((0..count).map(|_| None)), VecDeque::from_iter(0..count));
        let mut trouble = None::<Trouble>;
        while !open.is_empty() {
            let most = trouble.as_ref().map_or(usize::MAX, Trouble::most_calls).min(open.len());
            let sent = self.turn(most, manner, trouble.as_ref()).await?;
            let ids = Vec::from_iter(open.drain(..sent.calls));
            let (outcomes, mut refused, mut failure) = (calls.send(&ids).await, 0, None);
            for (&id, outcome) in ids.iter().zip(outcomes).rev() {
                match outcome {
                    Ok(answer) => answers[id] = Some(answer),
                    Err(error) => {
                        (refused, failure) =
                            (refused + 1, failure.filter(|&it| it == Error::RateLimited).or(Some(error)));
                        open.push_front(id);
                    }
                }
            }
            let is_telling = !calls.are_free() || trouble.is_some() || self.pace.lock().last_answer().is_none();
            if refused < sent.calls && is_telling {
                self.note_answers(sent, refused, trouble.take());
                manner.patience = manner.patience.max(LONG_PATIENCE);
            }
            let Some(error) = failure else { continue };
            if error.is_outage() || error.is_unknown_method() || error == Error::TooLarge {
                return Err(error);
            }
            let trouble = trouble.get_or_insert_with(|| Trouble::new(error, refused));
            (trouble.error, trouble.refusals) = (error, trouble.refusals + 1);
            // What is refused beside answered controls must not hold up the other callers.
            if trouble.answered_controls == 0 {
                self.pace.lock().note_refusals(sent, refused);
            }
            self.eased.notify_waiters();
            if refused == sent.calls {
                self.examine(calls, sent.calls, manner, trouble).await?;
            }
        }
        Ok(answers.into_iter().flatten().collect())
    }

    fn note_answers(&self, sent: Sent, refused: usize, overcome: Option<Trouble>) {
        let (mut pace, mut batching) = (self.pace.lock(), self.batching.lock());
        if pace.note_answers(sent, sent.calls - refused) {
            self.eased.notify_waiters();
        }
        self.suspects_calls.fetch_and(overcome.is_none(), Relaxed);
        match overcome {
            Some(Trouble { smaller: Some(calls), .. }) if refused == 0 => batching.limit_to(calls),
            Some(_) => pace.confirm_limit(),
            None => {}
        }
        if refused == 0 {
            batching.note_answer(sent.calls);
        } else if 2 * refused > sent.calls {
            batching.limit_to(sent.calls.div_ceil(2));
        }
    }

    /// Decides what follows a request of `count` calls that was refused whole, or gives up.
    async fn examine(
        &self,
        calls: &mut impl Calls,
        count: usize,
        manner: Manner,
        trouble: &mut Trouble,
    ) -> Result<(), Error> {
        let (error, proven) = (trouble.error, self.batching.lock().proven());
        trouble.refused_singly += u32::from(count == 1);
        if count > proven && trouble.refusals > 1 {
            trouble.smaller = Some(proven.max(count.div_ceil(2)));
            return Ok(());
        }
        // One that has never answered is more likely to refuse the key.
        if self.pace.lock().last_answer().is_none() && error != Error::RateLimited {
            let tries = if error.may_pass() { TRIES } else { 1 };
            return if trouble.refused_singly < tries { Ok(()) } else { Err(error) };
        } else if count == 1 && trouble.is_for_good() {
            return Err(error);
        }
        trouble.unexplained += 1;
        // Many callers share the few tries of a lull, so its count rises sooner than any of theirs.
        let is_due = |refusals: u32| refusals > 0 && refusals.is_multiple_of(REFUSALS_FOR_A_CONTROL);
        let is_suspect = trouble.answered_controls > 0 || self.suspects_calls.load(Relaxed);
        if is_suspect || is_due(trouble.unexplained) || is_due(self.pace.lock().refusals()) {
            let was_held = self.pace.lock().held_until() > Instant::now();
            let sent = self.turn(1, manner, Some(trouble)).await?;
            let control = calls.send_control().await;
            // After a pause that was asked for, its answer says little.
            self.suspects_calls.store(control.is_ok() && !was_held, Relaxed);
            match control {
                Ok(()) => {
                    self.pace.lock().note_answers(sent, 1);
                    self.eased.notify_waiters();
                    trouble.answered_controls += 1;
                }
                Err(error) if error.is_outage() => return Err(error),
                Err(_) => {
                    self.pace.lock().note_refusals(sent, 1);
                    (trouble.unexplained, trouble.answered_controls) = (0, 0);
                }
            }
        }
        match trouble.answered_controls {
            // A size that has been answered before was refused too, so larger ones are not to blame.
            0 if trouble.smaller.is_some() && trouble.unexplained.is_multiple_of(2) => trouble.smaller = None,
            // The first may have come just as a limit ended.
            2.. if count > 1 => (trouble.smaller, trouble.answered_controls) = (Some(count.div_ceil(2)), 1),
            _ => {}
        }
        if trouble.answered_controls > 0 {
            sleep(pause_after(trouble.since.elapsed().min(LEAST_FAILING))).await;
        }
        Ok(())
    }

    /// Waits until a request of up to `most` calls may go. It fails if the endpoint has answered nobody for too long.
    async fn turn(&self, most: usize, manner: Manner, trouble: Option<&Trouble>) -> Result<Sent, Error> {
        let (since, error) = trouble.map_or((Instant::now(), Error::RateLimited), |it| (it.since, it.error));
        let place = Place(&self.pace, self.pace.lock().enqueue(manner.lane));
        loop {
            let (eased, calls) = (self.eased.notified(), most.min(self.batching.lock().most()));
            let admitted = {
                let mut pace = self.pace.lock();
                let deadline = pace.last_answer().map_or(since, |last| last.max(since)) + manner.patience;
                if pace.held_until() > deadline || (trouble.is_some() && Instant::now() > deadline) {
                    return Err(error);
                }
                pace.admit(place.1, calls)
            };
            match admitted {
                Ok(sent) => return Ok(sent),
                Err(ready) => _ = timeout_at(ready, eased).await,
            }
        }
    }
}

/// A request's place in the queue, for as long as it waits.
struct Place<'a>(&'a Mutex<Pace>, Ticket);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.lock().leave(self.1);
    }
}

//! Asking one endpoint after another for the same thing, in a bounded time.

use super::reply::LONGEST_REPLY_SECONDS;
use super::{Source, SourceError, Standing, rest_after};
use chain::Frame;
use corvid::wire::Request;
use futures::{StreamExt, stream::FuturesUnordered};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;
use store::Priority;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// For how long a round waits while every endpoint rests, and repeats requests that got no answer.
const PATIENCE: Duration = Duration::from_millis(2500);

/// Failures in a row after which an endpoint counts as tried. One that fails 4% of requests at random is then wrongly
/// given up in one round of ten million.
const ENOUGH_FAILURES: u32 = 5;

/// How long a round waits for an honest endpoint to end a rest, before it turns to one that was caught lying.
const WAIT_FOR_HONEST: Duration = Duration::from_millis(200);

/// How often the time for one block can be doubled. That makes an hour, which the largest needs at the least rate.
const MOST_DOUBLINGS: u32 = 7;

pub(crate) struct Round<'a> {
    source: &'a Source,
    first: usize,
    tries_left: Vec<u8>,
    /// Each endpoint's failures in a row in this round.
    failures: Vec<u32>,
    /// The endpoints whose reply took too long. They have no tries left.
    overran: BTreeSet<usize>,
    /// Counted from the first trouble, so that a node that was paused in mid-request still tries again.
    deadline: Option<Instant>,
    /// Whether any endpoint answered [`Round::ask`], however badly.
    pub answered: bool,
}

impl<'a> Round<'a> {
    pub(super) fn new(source: &'a Source, first: usize, tries_each: u8) -> Self {
        let count = source.endpoints().len();
        let (tries_left, failures) = (vec![tries_each; count], vec![0; count]);
        Self { source, first, tries_left, failures, overran: BTreeSet::new(), deadline: None, answered: false }
    }

    /// The ready endpoint to try now. One that is tardy comes after the others, and one that was caught lying last.
    /// It may end with resting endpoints untried, so no gap may be concluded from it: see [`Round::ask`].
    pub async fn next(&mut self) -> Option<usize> {
        let source = self.source;
        self.untried().next()?;
        if !source.endpoints().any(|endpoint| source.is_ready(endpoint)) {
            timeout_at(self.deadline(), source.until_any_ready()).await.ok()?;
        }
        if self.best_ready().is_some_and(|endpoint| source.standing(endpoint).is_lying()) {
            let has_none_to_wait_for = |all: &[Standing]| {
                let honest = || self.untried().map(|endpoint| all[endpoint]).filter(|it| !it.is_lying());
                honest().any(|it| it.ready) || honest().all(|it| it.failures >= ENOUGH_FAILURES)
            };
            timeout(WAIT_FOR_HONEST, source.until(has_none_to_wait_for)).await.ok();
        }
        let endpoint = self.best_ready()?;
        self.tries_left[endpoint] -= 1;
        Some(endpoint)
    }

    /// The endpoints with tries left, in turn.
    fn untried(&self) -> impl Iterator<Item = usize> {
        let count = self.tries_left.len();
        (0..count).map(move |step| (self.first + step) % count).filter(|&endpoint| self.tries_left[endpoint] > 0)
    }

    fn best_ready(&self) -> Option<usize> {
        let source = self.source;
        self.untried().filter(|&endpoint| source.is_ready(endpoint)).min_by_key(|&endpoint| {
            let standing = source.standing(endpoint);
            let is_tardy = standing.doublings() > 0 || source.endpoints[endpoint].is_tardy();
            (standing.is_lying(), Reverse(self.tries_left[endpoint]), is_tardy)
        })
    }

    /// Takes back a try that got no answer.
    pub fn refund(&mut self, endpoint: usize) {
        self.tries_left[endpoint] += u8::from(Instant::now() < self.deadline());
    }

    fn deadline(&mut self) -> Instant {
        *self.deadline.get_or_insert_with(|| Instant::now() + PATIENCE)
    }

    /// The next answer to `request`, and who gave it. There is none only once every endpoint, resting or not, has
    /// answered as often as it may, has taken too long, or has failed [`ENOUGH_FAILURES`] times in a row.
    pub async fn ask(&mut self, request: Request, priority: Priority) -> Option<(usize, Vec<Frame>)> {
        while let Some(endpoint) = self.next().await {
            match self.source.ask(endpoint, request, priority).await {
                Ok(frames) => return Some(self.note_answer(endpoint, frames)),
                Err(SourceError::Slow) => self.note_overrun(endpoint),
                Err(_) if self.failures[endpoint] + 1 < ENOUGH_FAILURES => self.tries_left[endpoint] += 1,
                Err(_) => self.refund(endpoint),
            }
            self.failures[endpoint] += 1;
        }
        match self.ask_resting(request, priority).await {
            None if may_take_long(request, priority) => self.ask_slow(request, priority).await,
            answer => answer,
        }
    }

    /// Asks the endpoints that rest. The requests overlap, so that however many are silent they cost one time-out.
    async fn ask_resting(&mut self, request: Request, priority: Priority) -> Option<(usize, Vec<Frame>)> {
        let source = self.source;
        let resting: Vec<usize> = self.untried().filter(|&it| !source.standing(it).is_found_silent()).collect();
        let attempts = resting.iter().flat_map(|&endpoint| {
            let failures = self.failures[endpoint].max(source.standing(endpoint).failures);
            (1..=ENOUGH_FAILURES.saturating_sub(failures).max(1)).map(move |nth| async move {
                sleep(rest_after(nth)).await;
                (endpoint, source.ask(endpoint, request, priority).await)
            })
        });
        let (mut attempts, mut silent) = (attempts.collect::<FuturesUnordered<_>>(), Vec::new());
        while let Some((endpoint, result)) = attempts.next().await {
            match result {
                Ok(frames) => {
                    self.tries_left[endpoint] -= 1;
                    source.end_rest(endpoint);
                    return Some(self.note_answer(endpoint, frames));
                }
                Err(SourceError::Slow) if may_take_long(request, priority) => self.note_overrun(endpoint),
                Err(SourceError::Silent | SourceError::Slow) => silent.push(endpoint),
                Err(_) => {}
            }
        }
        silent.into_iter().for_each(|endpoint| source.note_found_silent(endpoint));
        None
    }

    /// Asks those that took too long once more, all at once, with more time. One that overruns that too gets twice as
    /// much in its next round, so that any block arrives in the end, and an endless reply is still left.
    async fn ask_slow(&mut self, request: Request, priority: Priority) -> Option<(usize, Vec<Frame>)> {
        let source = self.source;
        let attempts = self.overran.iter().map(|&endpoint| async move {
            let doublings = source.standing(endpoint).doublings().clamp(1, MOST_DOUBLINGS);
            let result = source.ask_within(endpoint, request, priority, LONGEST_REPLY_SECONDS << doublings).await;
            source.note_overrun(endpoint, doublings + u32::from(matches!(result, Err(SourceError::Slow))));
            (endpoint, result)
        });
        let mut attempts = attempts.collect::<FuturesUnordered<_>>();
        while let Some((endpoint, result)) = attempts.next().await {
            self.overran.remove(&endpoint);
            if let Ok(frames) = result {
                return Some(self.note_answer(endpoint, frames));
            }
        }
        None
    }

    fn note_overrun(&mut self, endpoint: usize) {
        self.tries_left[endpoint] = 0;
        self.overran.insert(endpoint);
        self.source.note_overrun(endpoint, 1);
    }

    fn note_answer(&mut self, endpoint: usize, frames: Vec<Frame>) -> (usize, Vec<Frame>) {
        (self.answered, self.failures[endpoint]) = (true, 0);
        (endpoint, frames)
    }
}

/// Only these replies can rightly be large. The tip waits for none: what it cannot get goes to backfill.
fn may_take_long(request: Request, priority: Priority) -> bool {
    matches!((request, priority), (Request::Blocks { .. } | Request::Fingerprints { .. }, Priority::Bulk))
}

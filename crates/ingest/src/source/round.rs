//! Asking one endpoint after another for the same thing, in a bounded time.

use super::{Source, SourceError, Standing, rest_after};
use corvid::wire::{Frame, Request};
use futures::{StreamExt, stream::FuturesUnordered};
use std::cmp::Reverse;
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

pub(crate) struct Round<'a> {
    source: &'a Source,
    first: usize,
    tries_left: Vec<u8>,
    /// Each endpoint's failures in a row in this round.
    failures: Vec<u32>,
    /// Counted from the first trouble, so that a node that was paused in mid-request still tries again.
    deadline: Option<Instant>,
    /// Whether any endpoint answered [`Round::ask`], however badly.
    pub answered: bool,
}

impl<'a> Round<'a> {
    pub(super) fn new(source: &'a Source, first: usize, tries_each: u8) -> Self {
        let count = source.endpoints().len();
        let (tries_left, failures) = (vec![tries_each; count], vec![0; count]);
        Self { source, first, tries_left, failures, deadline: None, answered: false }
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
            let is_lying = source.standing(endpoint).is_lying();
            (is_lying, Reverse(self.tries_left[endpoint]), source.endpoints[endpoint].is_tardy())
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
    /// answered as often as it may or has failed [`ENOUGH_FAILURES`] times in a row.
    pub async fn ask(&mut self, request: Request, priority: Priority) -> Option<(usize, Vec<Frame>)> {
        while let Some(endpoint) = self.next().await {
            match self.source.ask(endpoint, request, priority).await {
                Ok(frames) => return Some(self.note_answer(endpoint, frames)),
                Err(_) if self.failures[endpoint] + 1 < ENOUGH_FAILURES => self.tries_left[endpoint] += 1,
                Err(_) => self.refund(endpoint),
            }
            self.failures[endpoint] += 1;
        }
        self.ask_resting(request, priority).await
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
                Err(error) => {
                    silent.extend(matches!(error, SourceError::Silent | SourceError::Slow).then_some(endpoint))
                }
            }
        }
        silent.into_iter().for_each(|endpoint| source.note_found_silent(endpoint));
        None
    }

    fn note_answer(&mut self, endpoint: usize, frames: Vec<Frame>) -> (usize, Vec<Frame>) {
        (self.answered, self.failures[endpoint]) = (true, 0);
        (endpoint, frames)
    }
}

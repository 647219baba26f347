//! Asking one endpoint after another for the same thing, in a bounded time.

use super::reply::{LONGEST_REPLY_SECONDS, is_large};
use super::{Source, SourceError, Standing, rest_after};
use chain::Frame;
use corvid::wire::Request;
use futures::{StreamExt, stream::FuturesUnordered};
use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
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

/// Once the first endpoint has not served, up to half of all are asked together, and at most so many. In turn, a dozen
/// would take many seconds to show that each is silent or withholds an event.
const MOST_AT_ONCE: usize = 8;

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
    /// How many endpoints [`Round::ask`] asks next, and the answers that it has yet to give.
    width: usize,
    answers: VecDeque<(usize, Vec<Frame>)>,
    /// Whether any endpoint answered [`Round::ask`], however badly.
    pub answered: bool,
}

impl<'a> Round<'a> {
    pub(super) fn new(source: &'a Source, first: usize, tries_each: u8) -> Self {
        let count = source.endpoints().len();
        let (tries_left, failures) = (vec![tries_each; count], vec![0; count]);
        let (overran, answers) = Default::default();
        Self { source, first, tries_left, failures, overran, deadline: None, width: 1, answers, answered: false }
    }

    /// The ready endpoint to try now. After the others come one that is tardy, one that owes a reply, and last a liar.
    /// It may end with resting endpoints untried, so no gap may be concluded from it: see [`Round::ask`].
    pub async fn next(&mut self) -> Option<usize> {
        let source = self.source;
        self.untried().next()?;
        if !source.endpoints().any(|endpoint| source.is_ready(endpoint)) {
            timeout_at(self.deadline(), source.until_any_ready()).await.ok()?;
        }
        if self.best_ready(&[]).is_some_and(|endpoint| source.standing(endpoint).is_lying()) {
            let has_none_to_wait_for = |all: &[Standing]| {
                let honest = || self.untried().map(|endpoint| all[endpoint]).filter(|it| !it.is_lying());
                honest().any(|it| it.ready) || honest().all(|it| it.failures >= ENOUGH_FAILURES)
            };
            timeout(WAIT_FOR_HONEST, source.until(has_none_to_wait_for)).await.ok();
        }
        let endpoint = self.best_ready(&[])?;
        self.tries_left[endpoint] -= 1;
        Some(endpoint)
    }

    /// The endpoints with tries left, in turn.
    fn untried(&self) -> impl Iterator<Item = usize> {
        let count = self.tries_left.len();
        (0..count).map(move |step| (self.first + step) % count).filter(|&endpoint| self.tries_left[endpoint] > 0)
    }

    fn best_ready(&self, besides: &[usize]) -> Option<usize> {
        let source = self.source;
        self.untried().filter(|it| source.is_ready(*it) && !besides.contains(it)).min_by_key(|&endpoint| {
            let standing = source.standing(endpoint);
            let is_tardy = standing.doublings() > 0 || source.endpoints[endpoint].is_tardy();
            (standing.rank(), Reverse(self.tries_left[endpoint]), is_tardy)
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
    ///
    /// All calls on one round must have the same request.
    pub async fn ask(&mut self, request: Request, priority: Priority) -> Option<(usize, Vec<Frame>)> {
        while self.answers.is_empty()
            && let Some(endpoint) = self.next().await
        {
            self.ask_beside(endpoint, request, priority).await;
        }
        if let Some(answer) = self.answers.pop_front() {
            return Some(answer);
        }
        match self.ask_resting(request, priority).await {
            None if may_take_long(request, priority) => self.ask_slow(request, priority).await,
            answer => answer,
        }
    }

    /// Asks `first`, and as many others as the round's width allows. It waits for all, so that the silent ones come to rest.
    async fn ask_beside(&mut self, first: usize, request: Request, priority: Priority) {
        let (source, mut asked) = (self.source, vec![first]);
        let is_as_good = |&other: &usize| source.standing(other).rank() <= source.standing(first).rank();
        while asked.len() < self.width
            && let Some(other) = self.best_ready(&asked).filter(is_as_good)
        {
            self.tries_left[other] -= 1;
            asked.push(other);
        }
        let ask = |endpoint| async move { (endpoint, source.ask(endpoint, request, priority).await) };
        let (mut replies, mut has_large) = (FuturesUnordered::from_iter(asked.into_iter().map(ask)), false);
        while let Some((endpoint, reply)) = replies.next().await {
            match reply {
                // One large answer is held at a time, so the others are asked for again.
                Ok(frames) if frames.iter().any(is_large) && std::mem::replace(&mut has_large, true) => {
                    self.tries_left[endpoint] += 1;
                    continue;
                }
                Ok(frames) => {
                    let answer = self.note_answer(endpoint, frames);
                    self.answers.push_back(answer);
                    continue;
                }
                Err(SourceError::Slow) => self.note_overrun(endpoint),
                Err(_) if self.failures[endpoint] + 1 < ENOUGH_FAILURES => self.tries_left[endpoint] += 1,
                Err(_) => self.refund(endpoint),
            }
            self.failures[endpoint] += 1;
        }
        self.width = if has_large { 1 } else { MOST_AT_ONCE.min(source.endpoints().len() / 2) };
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::{Endpoint, Reply};
    use futures::{FutureExt, stream};
    use ledger::{Command, LocalLedger, NodeInfo, Roles};
    use std::sync::Arc;

    const SECOND: Duration = Duration::from_secs(1);
    const REQUEST: Request = Request::Fingerprints { block: 0 };

    /// Each reply takes a second.
    struct Late {
        is_silent: bool,
    }

    impl Endpoint for Late {
        fn name(&self) -> &str {
            "endpoint"
        }

        fn request(&self, _: Request, _: Priority) -> Reply<'static> {
            let reply = if self.is_silent { Err(SourceError::Silent) } else { Ok(Frame::Fingerprints(Vec::new())) };
            stream::once(sleep(SECOND).map(|()| reply)).boxed()
        }
    }

    /// All are taken to be ready, and the first so many are `silent`.
    fn sixteen_endpoints(silent: usize) -> Source {
        let ledger =
            LocalLedger::new(NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL });
        ledger.apply(Command::Found(Box::default())).unwrap();
        let source = Source::new((0..16).map(|nth| Arc::new(Late { is_silent: nth < silent }) as _).collect(), ledger);
        source.endpoints().for_each(|endpoint| source.change(endpoint, |it| Standing { ready: true, ..it }));
        source
    }

    #[tokio::test(start_paused = true)]
    async fn many_endpoints_give_all_their_answers_in_the_time_of_a_few() {
        let (source, began, mut answers) = (sixteen_endpoints(0), Instant::now(), [0; 16]);
        let mut round = Round::new(&source, 0, 2);
        while let Some((endpoint, _)) = round.ask(REQUEST, Priority::Tip).await {
            answers[endpoint] += 1;
        }
        assert_eq!((answers, began.elapsed()), ([2; 16], 5 * SECOND));
    }

    #[tokio::test(start_paused = true)]
    async fn many_silent_endpoints_cost_a_few_time_outs_and_none_once_they_were_polled() {
        for (is_polled, seconds) in [(false, 3), (true, 1)] {
            let source = sixteen_endpoints(15);
            for endpoint in (0..15).filter(|_| is_polled) {
                source.notices(endpoint).next().await;
            }
            let (began, answer) = (Instant::now(), Round::new(&source, 0, 2).ask(REQUEST, Priority::Tip).await);
            assert_eq!((answer.unwrap().0, began.elapsed()), (15, seconds * SECOND));
        }
    }
}

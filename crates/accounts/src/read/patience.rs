//! The one rule for a question whose work would be spared by runs, or by funds' stored sums, that are not there yet.
//!
//! Short work is done at once. Otherwise the question waits for them while they may be coming, for a few seconds. None is coming
//! if nobody builds the family or the stores take no writes, or if none came in all that time. Long work begins only then, outlives its question, and is
//! remembered. Other work begins in any case.

use super::{ReadError, holes, unavailable};
use crate::Family;
use admission::FairSemaphore;
use corvid::Span;
use ledger::runs::RunId;
use ledger::{IndexGeneration, Segment, State, View};
use locator::{Spans, overlap};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use store::Remote;
use tokio::time::{Instant, sleep, timeout_at};

/// How often a question that waits looks for what it lacks.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How many times at most it tries a run again that could not be read.
const RETRIES: u32 = 16;

/// The pieces of work that may outlive one user's questions at once, and those of all users.
const OUTLIVING: (usize, usize) = (16, 64);

pub enum Waited {
    /// This view may have more that can be read.
    Came(View),
    /// Some came, but the time is up.
    StillComing,
    NoneComing,
}

/// What a node's questions share.
pub struct Waits {
    limit: Duration,
    /// For each family, the last holes that a question waited for in vain. No other waits until something has come there.
    in_vain: Mutex<BTreeMap<Family, (IndexGeneration, Spans)>>,
    outliving: FairSemaphore,
}

impl Waits {
    pub fn new(limit: Duration) -> Self {
        Self { limit, in_vain: Mutex::default(), outliving: FairSemaphore::new(OUTLIVING.0, OUTLIVING.1) }
    }

    /// How long one question waits.
    pub fn limit(&self) -> Duration {
        self.limit
    }

    pub fn begin(&self, family: Family, span: Span) -> Patience<'_> {
        Patience { waits: self, family, span, deadline: Instant::now() + self.limit, has_seen_some_come: false }
    }
}

pub struct Patience<'a> {
    waits: &'a Waits,
    family: Family,
    span: Span,
    deadline: Instant,
    has_seen_some_come: bool,
}

impl Patience<'_> {
    /// It gives runs that were `unreadable` another chance now and then, since their holders may only be starting.
    pub async fn wait_for_runs(&mut self, remote: &Remote, view: &View, unreadable: &mut Vec<RunId>) -> Waited {
        let awaited = holes(view, self.family, overlap(self.span, Span::new(0, view.log.frontier)), unreadable);
        let (family, span, retry) = (self.family, self.span, sleep(self.waits.limit / RETRIES));
        let uncovered = |view: &State| view.accounts.of(family).uncovered(span).map(Span::len).sum();
        tokio::select! {
            biased;
            waited = self.wait(remote, view, awaited, uncovered, |_| false) => waited,
            () = retry, if !unreadable.is_empty() => {
                let mut newer = view.clone();
                move_on(remote, &mut newer, span);
                unreadable.clear();
                Waited::Came(newer)
            }
        }
    }

    /// Waits for the blocks that `view` lacks, until less is `owed` in a newer one. A job that `is_under_way` counts as coming.
    pub async fn wait(
        &mut self,
        remote: &Remote,
        view: &View,
        awaited: Spans,
        owed: impl Fn(&State) -> u64,
        is_under_way: impl Fn(&State) -> bool,
    ) -> Waited {
        if self.was_in_vain(view, &awaited) && !is_under_way(view) {
            return Waited::NoneComing;
        }
        let (before, mut newer) = (owed(view), view.clone());
        loop {
            if !move_on(remote, &mut newer, self.span) || !is_built(&newer, self.family, self.span) {
                return Waited::NoneComing;
            }
            let has_come = owed(&newer) < before;
            self.has_seen_some_come |= has_come;
            if self.deadline <= Instant::now() {
                break;
            } else if has_come {
                return Waited::Came(newer);
            }
            sleep(POLL_INTERVAL).await;
        }
        if self.has_seen_some_come || is_under_way(&newer) {
            return Waited::StillComing;
        }
        self.waits.in_vain.lock().insert(self.family, (view.index_generation, awaited));
        Waited::NoneComing
    }

    fn was_in_vain(&self, view: &State, awaited: &Spans) -> bool {
        self.waits.in_vain.lock().get(&self.family).is_some_and(|(generation, earlier)| {
            let earlier = Spans(earlier.within(self.span).collect());
            *generation == view.index_generation && !earlier.0.is_empty() && earlier.without(awaited).0.is_empty()
        })
    }

    /// `work` is polled once even if the time is up.
    pub async fn within<T>(&self, work: impl Future<Output = T>) -> Result<T, ReadError> {
        timeout_at(self.deadline, tokio::task::unconstrained(work)).await.map_err(|_| ReadError::NotReady(self.span))
    }

    /// Once it has begun, `work` goes on if the time is up, or the question is dropped.
    pub async fn outliving<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, ReadError>> + Send + 'static,
    ) -> Result<T, ReadError> {
        let permit = self.within(self.waits.outliving.acquire(&admission::current_user(), 1)).await?;
        self.within(admission::outlive(permit, work)).await?.map_err(unavailable)?
    }
}

/// Ends once [`move_on`] would give a view whose runs have all of `blocks`. It never does for those of an unreadable run.
pub async fn until_covered(remote: &Remote, mut view: View, family: Family, span: Span, blocks: Spans) {
    let is_covered = |view: &State| blocks.0.iter().all(|&it| view.accounts.of(family).uncovered(it).next().is_none());
    let is_hole = blocks.0.iter().all(|&it| view.accounts.of(family).is_uncovered(it));
    while !(is_hole && is_covered(&view)) {
        sleep(POLL_INTERVAL).await;
        move_on(remote, &mut view, span);
    }
}

fn is_built(view: &State, family: Family, span: Span) -> bool {
    let is_wanted = view.families().get(&family).is_some_and(|&end| span.end.min(view.log.frontier) <= end);
    is_wanted && view.workers().next().is_some() && view.nodes.can_commit()
}

/// Takes this node's newest view, if that has the same blocks in `span`. The last one's hash vouches for those that link to it.
pub fn move_on(remote: &Remote, view: &mut View, span: Span) -> bool {
    let newer = remote.ledger.view();
    let is_linked = |last: &Arc<Segment>| {
        let end = last.span().end;
        end <= newer.log.linked_end() && newer.log.hash_before(end) == Some(last.summary.last_hash)
    };
    let is_same = span.end <= view.log.frontier || view.log.segments_in(span).next_back().is_some_and(is_linked);
    if is_same && newer.revision > view.revision {
        *view = newer;
    }
    is_same
}

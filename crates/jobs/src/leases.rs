//! Work under a lease, and when another node may race a holder that takes too long.
//!
//! No node can tell a job that hangs from one that is large, so neither is stopped. A second attempt runs beside the first, and
//! the first commit ends the other. A job never has more than two, and only a few holders are raced at once.

use crate::{PATIENCE, Workers, unless};
use ledger::{Command, Epoch, Grant, Lease, Ledger, LedgerError, NodeName, Refusal, State, Task};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// A holder has so many times as long as the longest such job has lately taken another node.
const SLACK: f64 = 1.5;

/// A job counts as late for so many times as long as it took.
const MEMORY: u32 = 4;

/// A node that is busy waits so many times as long as an idle one. Each later attempt has so many times as long as the last,
/// so that one of them ends however large the job is.
const GROWTH: u32 = 6;

/// One holder is raced at once for so many workers, and two at least. If more are late, the jobs are large.
const WORKERS_PER_STRAGGLER: usize = 8;

/// Does `work` under a new lease on `task`. If it does not commit, the lease is given up at once.
pub async fn leased<T, E: From<LedgerError>>(
    ledger: &Arc<dyn Ledger>,
    task: Task,
    work: impl AsyncFnOnce(&Grant) -> Result<T, E>,
) -> Result<T, E> {
    let grant = Grant::acquire(ledger, Some(task)).await?;
    let result = work(&grant).await;
    grant.release().await;
    result
}

/// A runner's leases, and what it has seen of everyone's.
pub struct Leases {
    ledger: Arc<dyn Ledger>,
    seen: Mutex<Seen>,
    /// Those whose work was dropped, or has panicked.
    abandoned: Mutex<Vec<Epoch>>,
}

#[derive(Default)]
struct Seen {
    /// Those that may be raced, each with when it was first seen.
    live: BTreeMap<Epoch, (Lease, Instant)>,
    /// Those that have ended lately, each with how long it took and when it is forgotten.
    ended: Vec<(Lease, Duration, Instant)>,
}

struct Held<'a>(&'a Leases, Option<Epoch>);

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.abandoned.lock().extend(self.1);
    }
}

impl Leases {
    /// Outside a runner it sees nobody's, and so never races.
    pub fn new(ledger: Arc<dyn Ledger>) -> Self {
        Self { ledger, seen: Mutex::default(), abandoned: Mutex::default() }
    }

    /// Like [`leased`], but it races a holder that is overdue. `work` is dropped if it loses a race.
    pub async fn hold<T, E: From<LedgerError>>(
        &self,
        task: Task,
        work: impl AsyncFnOnce(&Grant) -> Result<T, E>,
    ) -> Result<T, E> {
        let (ledger, may_be_raced) = (&self.ledger, task.may_be_raced());
        let rival = self.overdue_rival(&ledger.view(), &task);
        let grant = match rival {
            Some(beside) => Grant::race(ledger, task, beside).await?,
            None => Grant::acquire(ledger, Some(task)).await?,
        };
        let epoch = grant.lease().epoch;
        if let Some(rival) = rival {
            tracing::info!(task = ?grant.lease().task, lease = epoch.0, rival = rival.0, "racing a job's holder");
        }
        let mut held = Held(self, Some(epoch));
        let result = unless(&**ledger, |view| may_be_raced && view.leases.get(epoch).is_none(), work(&grant)).await;
        grant.release().await;
        held.1 = None;
        result.unwrap_or_else(|| Err(LedgerError::from(Refusal::Fenced(epoch)).into()))
    }

    pub(crate) async fn release_abandoned(&self) {
        let abandoned = std::mem::take(&mut *self.abandoned.lock());
        for epoch in abandoned.into_iter().filter(|&epoch| self.ledger.view().leases.get(epoch).is_some()) {
            self.ledger.submit(Command::Revoke(epoch)).await.ok();
        }
    }

    pub(crate) fn observe(&self, view: &State) {
        let (Seen { live, ended }, now) = (&mut *self.seen.lock(), Instant::now());
        ended.retain(|(.., forgotten)| now < *forgotten);
        let gone = Vec::from_iter(live.extract_if(.., |&epoch, _| view.leases.get(epoch).is_none()).map(|it| it.1));
        for (nth, (lease, since)) in gone.iter().enumerate() {
            // Only a job's last attempt tells how large it is.
            let is_last = view.leases.is_free(&lease.task) && gone[nth + 1..].iter().all(|it| it.0.task != lease.task);
            let took = now - *since;
            ended.extend((is_last && took > PATIENCE / 2).then(|| (lease.clone(), took, now + took * MEMORY)));
        }
        for lease in view.leases.iter().filter(|lease| lease.task.may_be_raced()) {
            live.entry(lease.epoch).or_insert_with(|| (lease.clone(), now));
        }
    }

    fn overdue_rival(&self, view: &State, task: &Task) -> Option<Epoch> {
        let (rival, lateness) = self.lateness(view, &Workers::of(view), task)?;
        (lateness >= 1.).then_some(rival)
    }

    /// The newest lease in the way of `task`, with how many times its due it has taken. None if this node has one.
    fn lateness(&self, view: &State, workers: &Workers<'_>, task: &Task) -> Option<(Epoch, f64)> {
        let (seen, here) = (self.seen.lock(), self.ledger.vitals().node());
        let rivals = view.leases.rivals(task).map(|it| seen.live.get(&it.epoch).filter(|_| it.holder != *here));
        let rivals: Vec<_> = rivals.collect::<Option<_>>()?;
        let ((_, first), (newest, since)) = (rivals.first()?, rivals.last()?);
        let is_like = |it: &Lease| discriminant(&it.task) == discriminant(task) && it.holder != newest.holder;
        let longest = seen.ended.iter().filter(|it| is_like(&it.0)).map(|it| it.1).max().unwrap_or_default();
        let due = match rivals.len() {
            1 if workers.rests(&newest.holder) => PATIENCE / GROWTH,
            1 => PATIENCE.max(longest.mul_f64(SLACK)),
            _ => PATIENCE.max(*since - *first) * GROWTH,
        };
        Some((newest.epoch, since.elapsed().div_duration_f64(due)))
    }

    /// The tasks for which this node should race their holders now, from the oldest.
    pub(crate) fn to_race<'a>(
        &self,
        view: &'a State,
        is_wanted: impl Fn(&Task) -> bool,
        is_idle: bool,
    ) -> Vec<&'a Task> {
        let (workers, here) = (Workers::of(view), self.ledger.vitals().node());
        let is_work = |task: &Task| task.may_be_raced() || matches!(task, Task::Range(_) | Task::Accounts(..));
        let is_idle = is_idle && !view.leases.iter().any(|it| it.holder == *here && is_work(&it.task));
        let least = f64::from(if is_idle && !workers.rests(here) { 1 } else { GROWTH });
        let most_stragglers = (view.workers().count() / WORKERS_PER_STRAGGLER).max(2);
        let (mut stragglers, mut tasks) = (Vec::<&NodeName>::new(), Vec::new());
        for Lease { holder, task, .. } in view.leases.iter().filter(|it| it.task.may_be_raced()) {
            let lateness = self.lateness(view, &workers, task).map_or(0., |(_, lateness)| lateness);
            let is_raced = || view.leases.rivals(task).last().is_some_and(|newest| newest.holder != *holder);
            if (lateness < 1. && !is_raced()) || !is_wanted(task) {
                continue;
            }
            if !workers.rests(holder) && !stragglers.contains(&holder) {
                if stragglers.len() == most_stragglers {
                    continue;
                }
                stragglers.push(holder);
            }
            tasks.extend((lateness >= least).then_some(task));
        }
        tasks
    }
}

//! Reads new facts ahead of the questions, and writes the tables that fall to this node.

use super::table;
use crate::read::{Parts, holes, unavailable};
use crate::{Family, ReadError};
use corvid::{CHECKPOINT_INTERVAL, Span};
use futures::{FutureExt, future};
use jobs::{Leases, Pace, Runner, Stalls, Workers};
use ledger::{FileId, State, View};
use locator::Spans;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// It looks at the ledger at most this often, and leaves a run that failed alone for the other time.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// While runs are pouring in, a table is written once it has been due for this long.
const TABLE_INTERVAL: Duration = Duration::from_secs(20);

/// For how long a table that is due at once is left to its writer.
const PATIENCE: Duration = Duration::from_secs(10);

/// Of settled blocks, it reads the events of no more than these last ones. Earlier holes are backfill's.
const FOLLOWED_BLOCKS: u64 = 4 * CHECKPOINT_INTERVAL;

/// Whether runs of history are still to come.
fn is_filling(view: &State, family: Family) -> bool {
    let history = Span::new(0, view.log.history_end.min(view.log.frontier));
    view.is_backfilling() || view.accounts.of(family).uncovered(history).next().is_some()
}

impl Parts {
    /// On a node that takes questions, reads new runs and the tip's segments as soon as they are listed, so that no
    /// question has to: after a start, as W moves, and before a new decoder takes over.
    pub(crate) async fn follow(self: Arc<Self>) {
        let (ledger, mut revision, mut frontier) = (&self.remote.ledger, Default::default(), 0);
        loop {
            let view = ledger.view_after(revision).await;
            if std::mem::replace(&mut frontier, view.log.frontier) != view.log.frontier {
                self.recent.forget_covered(&view);
                self.memos.forget_unclaimed();
            }
            let takes_questions = view.nodes.get(self.remote.here()).is_some_and(|node| node.info.roles.query);
            let has_failed = takes_questions && self.catch_up(&view).boxed().await.is_err();
            revision = if has_failed { Default::default() } else { view.revision };
            drop(view);
            sleep(if has_failed { RETRY_INTERVAL } else { FOLLOW_INTERVAL }).await;
        }
    }

    /// Whether another node is writing a table, for runs that cost at least so many `times` what is worth one.
    pub(super) fn awaits_table(&self, view: &State, family: Family, times: u64) -> bool {
        table::families(view).any(|it| it == family)
            && table::writer(view, family).is_some_and(|writer| writer != self.remote.here())
            && table::is_behind(view, family, self.emitters.least_table_cost.saturating_mul(times))
    }

    async fn catch_up(&self, view: &View) -> Result<(), ReadError> {
        let settled = Span::new(0, view.log.frontier);
        let learn = async |family| {
            let known = self.emitters.known(view, family);
            // A backfill's runs list each fact many times over, so they are left to the table's writer.
            if is_filling(view, family) || self.awaits_table(view, family, 1) {
                return Vec::new();
            }
            self.learn_from_runs(view.clone(), family, &known, settled, Vec::new()).await.1
        };
        let failed = future::join_all(Vec::from_iter(table::families(view).map(|it| learn(it).boxed()))).await.concat();
        let tip = Span::new(
            view.log.history_end.max(view.log.frontier.saturating_sub(FOLLOWED_BLOCKS)),
            view.log.linked_end(),
        );
        for family in
            [Family::Balances, Family::Undecoded(view.decoders.active)].into_iter().filter(|_| !tip.is_empty())
        {
            let (known, holes) = (self.emitters.known(view, family), holes(view, family, tip, &[]));
            self.recent.get(view, family, &self.recent.split(view, &holes)?.0).await?;
            let unread = known.unread(&Spans(holes.within(settled).collect()));
            self.learn_recent(view, family, &known, &self.recent.split(view, &unread)?.0).await?;
        }
        if failed.is_empty() { Ok(()) } else { Err(unavailable("a run was not read")) }
    }

    /// It holds up neither the follower nor a question.
    pub(crate) async fn write_tables(self: Arc<Self>) {
        let (ledger, writer, mut stalls) = (&self.remote.ledger, Writer(&self), Stalls::default());
        let runner = Runner::new(&writer, ledger.clone(), "tables of emitters");
        let planner = async {
            loop {
                let (view, now) = (ledger.view(), Instant::now());
                let due = table::families(&view).filter(|&it| table::is_due(&view, it, self.emitters.least_table_cost));
                let due = Vec::from_iter(due.map(|it| (it, table::first_file(&view, it))));
                stalls.observe(due.iter().map(|&(it, last)| (it, (last, is_filling(&view, it)))), now);
                let falls_here = |&&(family, _): &&Job| {
                    let patience = if is_filling(&view, family) { 3 * TABLE_INTERVAL } else { PATIENCE };
                    let stall = jobs::in_growing_turns(stalls.of(&family, now), patience);
                    let falls_to = |it| Workers::of(&view).falls_to(self.remote.here(), it, family, stall, patience);
                    table::writer(&view, family).is_some_and(falls_to)
                };
                runner.offer_share(due.iter().filter(falls_here).copied().collect(), |job| due.contains(job));
                let is_writer = table::families(&view).any(|it| table::writer(&view, it) == Some(self.remote.here()));
                let shortest = if is_writer { FOLLOW_INTERVAL } else { RETRY_INTERVAL };
                Pace { shortest, longest: RETRY_INTERVAL, factor: 0 }.pause(&**ledger, view, Duration::ZERO).await;
            }
        };
        runner.run(planner).await
    }

    async fn tend_table(&self, view: &View, family: Family, leases: &Leases) -> Result<(), ReadError> {
        if !table::is_due(view, family, self.emitters.least_table_cost) {
            return Ok(());
        }
        let (known, settled) = (self.emitters.known(view, family), Span::new(0, view.log.frontier));
        let due_since = *known.table_due_since.lock().get_or_insert_with(Instant::now);
        self.learn_from_runs(view.clone(), family, &known, settled, Vec::new()).await;
        if !known.unread(&table::indexed(view, family, settled)).0.is_empty() {
            return Err(unavailable("a run was not read"));
        }
        if !is_filling(view, family) || due_since.elapsed() >= TABLE_INTERVAL {
            self.write_table(view, family, &known, leases).await?;
            known.table_due_since.lock().take();
        }
        Ok(())
    }
}

/// To write the table of a family, in place of the one that has this first file.
type Job = (Family, Option<FileId>);

struct Writer<'a>(&'a Parts);

impl jobs::Worker for Writer<'_> {
    type Job = Job;
    type Error = ReadError;

    const LONGEST_PAUSE: Duration = RETRY_INTERVAL;

    fn has_room(&self, job: &Job, running: &[Job]) -> bool {
        running.iter().all(|other| other.0 != job.0)
    }

    async fn perform(&self, (family, _): Job, leases: &Leases) -> Result<(), ReadError> {
        self.0.tend_table(&self.0.remote.ledger.view(), family, leases).boxed().await
    }

    fn is_done(&self, view: &State, &(family, last): &Job) -> bool {
        table::first_file(view, family).is_some_and(|newest| Some(newest) != last)
    }
}

//! Begins merges, writes their shards, and gives up the runs that are lost.

use crate::schedule::{self, MANY_UNINDEXED};
use crate::shards::{Delays, OpenShards, Shard};
use crate::{Error, Index, LONGEST_REST, PACE, Upkeep};
use corvid::Span;
use jobs::{Leases, Pace, Runner, Setback, Worker};
use ledger::runs::{RunChange, RunId, RunTask, Runs};
use ledger::{Command, Loss, State, Task, View};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// After a shard of a large merge, a node rests this many times as long as that took. Questions need its link and disk.
const MERGE_REST_FACTOR: u32 = 2;

/// For how many quiet periods after backfill merging also waits for the work that it [yields to](Index::yields_to).
const QUIET_PERIODS_FOR_OTHERS: u32 = 6;

/// Begins merges, and discards the runs that are lost.
struct Planner<'a, I: Index> {
    upkeep: &'a Upkeep<I>,
    /// For each family that no more runs are coming to, since when that has been so.
    calm_since: BTreeMap<I::Family, Instant>,
    stranded: BTreeMap<RunId, Instant>,
    last_search: Instant,
    last_yield: Instant,
}

impl<I: Index> jobs::Planner for Planner<'_, I> {
    const PACE: Pace = PACE;

    async fn plan(&mut self, view: &View) -> Vec<Command> {
        let (config, families, now, mut commands) =
            (&self.upkeep.config, I::families(view), Instant::now(), Vec::new());
        if now - self.last_search >= LONGEST_REST {
            let before = std::mem::take(&mut self.stranded);
            for &(family, _) in &families {
                let lost = self.upkeep.lost(view, I::runs(view, family), &before, &mut self.stranded);
                commands.extend(lost.into_iter().map(|span| I::change(family, RunChange::Discard(span))));
            }
            self.last_search = now;
        }
        let before = std::mem::take(&mut self.calm_since);
        for (family, end) in families {
            let is_busy = view.is_backfilling() || schedule::owed::<I>(view, family, end).nth(MANY_UNINDEXED).is_some();
            let calm_since = before.get(&family).copied().filter(|_| !is_busy).unwrap_or(now);
            self.calm_since.extend((!is_busy).then_some((family, calm_since)));
            let is_urgent = schedule::is_urgent::<I>(view, family, &config.merges);
            // Many workers have cores to spare at the end of a backfill.
            let are_few = !config.merges.has_many_workers(view);
            let yields = !is_urgent && are_few && view.leases.iter().any(|lease| I::yields_to(&lease.task));
            if yields && now - calm_since < QUIET_PERIODS_FOR_OTHERS * config.quiet {
                self.last_yield = now;
            }
            let is_quiet = now - self.last_yield.max(calm_since) >= config.quiet;
            let least = if is_quiet { 0 } else { schedule::least_inputs::<I>(view, family, &config.merges) };
            let merge = schedule::next_merge::<I>(view, family, least, &config.merges);
            commands.extend(merge.map(|(inputs, shape)| I::change(family, RunChange::Merge { inputs, shape })));
        }
        commands
    }
}

impl<I: Index> Upkeep<I> {
    pub(crate) async fn plan(&self) {
        let (now, (calm_since, stranded)) = (Instant::now(), Default::default());
        let planner = Planner { upkeep: self, calm_since, stranded, last_search: now, last_yield: now };
        jobs::keep_planning(&*self.ledger, &Self::merges_name(), planner).await
    }

    fn merges_name() -> String {
        format!("merges of the index `{}`", I::NAME)
    }

    async fn submit(&self, commands: Vec<Command>) {
        for command in commands {
            if let Err(error) = self.ledger.submit(command).await {
                self.report("change its runs", &error.into());
            }
        }
    }

    /// A block of each run that has lost a file which is not expected back. `stranded` gets since when each has had one.
    fn lost(
        &self,
        view: &State,
        runs: &Runs<I::Checksum>,
        before: &BTreeMap<RunId, Instant>,
        stranded: &mut BTreeMap<RunId, Instant>,
    ) -> Vec<Span> {
        let mut lost = Vec::new();
        for (id, run) in &runs.by_id {
            let Some(loss) = run.shards.iter().filter_map(|&file| view.file_loss(file)).max() else { continue };
            let since = *stranded.entry(*id).or_insert(before.get(id).copied().unwrap_or_else(Instant::now));
            if loss == Loss::Destroyed || since.elapsed() >= 2 * self.config.patience {
                lost.extend(run.cover.first());
            }
        }
        lost
    }

    pub(crate) async fn write_shards(&self, index: &I) {
        let merger = Merger { upkeep: self, index };
        let name = Self::merges_name();
        let runner = Runner::new(&merger, self.ledger.clone(), &name);
        let planner = async {
            let mut delays = Delays::default();
            loop {
                let (view, now) = (self.ledger.view(), Instant::now());
                let own = OpenShards::<I>::new(&view, &self.config, &mut delays, now).queue_of(self.here());
                runner.offer_share(own, |shard| !merger.is_done(&view, shard));
                PACE.pause(&*self.ledger, view, now.elapsed()).await;
            }
        };
        runner.run(planner).await
    }
}

struct Merger<'a, I: Index> {
    upkeep: &'a Upkeep<I>,
    index: &'a I,
}

impl<I: Index> Merger<'_, I> {
    async fn write(&self, Shard { family, merge, nth, .. }: Shard<I::Family>, leases: &Leases) -> Result<(), Error> {
        let ledger = &self.upkeep.ledger;
        let writing = leases.hold(I::task(family, RunTask::Shard(merge, nth)), async |grant| {
            let view = ledger.view();
            let runs = I::runs(&view, family);
            let begun = runs.merges.get(&merge).filter(|begun| !runs.is_waiting(begun)).ok_or(Error::Taken)?;
            let inputs = Vec::from_iter(begun.inputs.iter().map(|input| runs.by_id[input].cover[0]));
            let built = self.index.merge(&view, family, begun, nth).await;
            drop(view);
            if built.as_ref().is_err_and(|error| *error == Error::Malformed) {
                // An input would never be read. They are made again from the stored events.
                self.upkeep.submit(inputs.iter().map(|&span| I::doubt(family, span)).collect()).await;
            }
            self.upkeep.publish(grant, family, &built?, false).await?;
            // The ledger discards a merge that does not add up to its inputs.
            let view = ledger.view();
            let runs = I::runs(&view, family);
            if runs.merges.contains_key(&merge) || !runs.is_uncovered(inputs[0]) {
                Ok(())
            } else {
                Err(Error::ReadBack)
            }
        });
        writing.await
    }
}

impl<I: Index> Worker for Merger<'_, I> {
    type Job = Shard<I::Family>;
    type Error = Error;

    const LONGEST_PAUSE: Duration = Duration::from_secs(4);

    fn has_room(&self, job: &Self::Job, running: &[Self::Job]) -> bool {
        job.has_room(running, self.upkeep.config.threads)
    }

    async fn perform(&self, job: Self::Job, leases: &Leases) -> Result<(), Error> {
        store::in_background(self.write(job, leases)).await
    }

    fn setback(error: &Error) -> Setback {
        match error {
            Error::Taken => Setback::Taken,
            Error::Unavailable(_) | Error::Unlisted => Setback::Passing,
            Error::Malformed | Error::ReadBack | Error::Unbalanced(_) | Error::Panicked => Setback::Lasting,
        }
    }

    fn is_done(&self, view: &State, job: &Self::Job) -> bool {
        I::runs(view, job.family).merges.get(&job.merge).is_none_or(|merge| merge.shards.contains_key(&job.nth))
    }

    fn job_of(&self, view: &State, task: &Task) -> Option<Self::Job> {
        let (family, RunTask::Shard(merge, nth)) = I::of_task(task)? else { return None };
        Shard::of::<I>(view, &self.upkeep.config, family, merge, nth)
    }

    fn pause_after(&self, job: &Self::Job, took: Duration, has_failed: bool) -> Duration {
        let goes_on = I::runs(&self.upkeep.ledger.view(), job.family).merges.contains_key(&job.merge);
        match (has_failed, goes_on && !job.is_urgent) {
            // The merge's other shards have the same inputs, and would fail too.
            (true, _) => LONGEST_REST,
            (false, true) => took * MERGE_REST_FACTOR,
            (false, false) => Duration::ZERO,
        }
    }

    fn is_same(a: &Self::Job, b: &Self::Job) -> bool {
        (a.merge, a.nth) == (b.merge, b.nth)
    }
}

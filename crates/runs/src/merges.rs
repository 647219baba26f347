//! Begins merges, writes their shards, and gives up the runs that are lost.

use crate::schedule::{self, MANY_UNINDEXED};
use crate::shards::{Delays, OpenShards, Shard};
use crate::{Error, Index, LONGEST_REST, Upkeep};
use corvid::Span;
use jobs::Runner;
use ledger::runs::{RunChange, RunId, RunTask, Runs};
use ledger::{Command, Loss, State};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// After a shard of a large merge, a node rests this many times as long as that took. Questions need its link and disk.
const MERGE_REST_FACTOR: u32 = 2;

/// For how many quiet periods after backfill merging also waits for the work that it [yields to](Index::yields_to).
const QUIET_PERIODS_FOR_OTHERS: u32 = 6;

impl<I: Index> Upkeep<I> {
    /// The first worker begins merges, and discards the runs that are lost.
    pub(crate) async fn plan(&self) {
        let (mut last_busy, mut stranded) = (BTreeMap::new(), BTreeMap::new());
        let (mut last_search, mut last_yield) = (Instant::now(), Instant::now());
        loop {
            let (view, now, mut commands) = (self.ledger.view(), Instant::now(), Vec::new());
            let families = if view.workers().next() == Some(self.here()) { I::families(&view) } else { Vec::new() };
            last_busy.retain(|family, _| families.iter().any(|(own, _)| own == family));
            if now - last_search >= LONGEST_REST {
                let before = std::mem::take(&mut stranded);
                for &(family, _) in &families {
                    let lost = self.lost(&view, I::runs(&view, family), &before, &mut stranded);
                    commands.extend(lost.into_iter().map(|span| I::change(family, RunChange::Discard(span))));
                }
                last_search = now;
            }
            for (family, end) in families {
                let is_busy =
                    view.is_backfilling() || schedule::owed::<I>(&view, family, end).nth(MANY_UNINDEXED).is_some();
                let last_busy = last_busy.entry(family).or_insert(now);
                *last_busy = if is_busy { now } else { *last_busy };
                let is_urgent = schedule::is_urgent::<I>(&view, family, &self.config.merges);
                // Many workers have cores to spare at the end of a backfill.
                let are_few = (view.workers().count() as u64) < self.config.merges.growth;
                let yields = !is_urgent && are_few && view.leases.iter().any(|lease| I::yields_to(&lease.task));
                if yields && now - *last_busy < QUIET_PERIODS_FOR_OTHERS * self.config.quiet {
                    last_yield = now;
                }
                let is_quiet = now - last_yield.max(*last_busy) >= self.config.quiet;
                let least = if is_quiet { 0 } else { schedule::least_inputs::<I>(&view, family, &self.config.merges) };
                let merge = schedule::next_merge::<I>(&view, family, least, &self.config.merges);
                commands.extend(merge.map(|(inputs, shape)| I::change(family, RunChange::Merge { inputs, shape })));
            }
            let looked_for = now.elapsed();
            drop(view);
            self.submit(commands).await;
            self.rest(looked_for).await;
        }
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
        let runner = Runner::new(&merger);
        let planner = async {
            let mut delays = Delays::default();
            loop {
                let (view, now) = (self.ledger.view(), Instant::now());
                runner.offer(OpenShards::<I>::new(&view, &self.config, &mut delays, now).queue_of(self.here()));
                drop(view);
                self.rest(now.elapsed()).await;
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
    async fn write(&self, Shard { family, merge, nth, .. }: Shard<I::Family>) -> Result<(), Error> {
        let ledger = &self.upkeep.ledger;
        let writing = jobs::leased(ledger, I::task(family, RunTask::Shard(merge, nth)), async |grant| {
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

impl<I: Index> jobs::Worker for Merger<'_, I> {
    type Job = Shard<I::Family>;
    type Error = Error;

    fn has_room(&self, job: &Self::Job, running: &[Self::Job]) -> bool {
        job.has_room(running, self.upkeep.config.threads)
    }

    async fn perform(&self, job: Self::Job) -> Result<(), Error> {
        let started = Instant::now();
        let result = store::in_background(self.write(job)).await;
        let goes_on = I::runs(&self.upkeep.ledger.view(), job.family).merges.contains_key(&job.merge);
        if result.is_err() {
            // The merge's other shards have the same inputs, and would fail too.
            sleep(LONGEST_REST).await;
        } else if goes_on && !job.is_urgent {
            sleep(started.elapsed() * MERGE_REST_FACTOR).await;
        }
        result
    }

    fn back_off(&self, _: &Self::Job, error: &Error, _: u32) -> Duration {
        self.upkeep.report("merge runs", error);
        LONGEST_REST
    }

    fn is_same(a: &Self::Job, b: &Self::Job) -> bool {
        (a.merge, a.nth) == (b.merge, b.nth)
    }
}

//! What the locator's runs hold, for the crate that keeps them.

use crate::batch::{self, Batch};
use crate::{Config, Error, Locator, format};
use corvid::{Height, Span};
use ledger::locator::{Checksum, Run, Runs, Shape};
use ledger::runs::{Merge, RunChange, RunTask, RunWork};
use ledger::{Command, Segment, State, Summary, Task, Work};
use runs::{Built, MergePolicy, Offer, Spans, owner_bits};
use segment::{PageKeys, Reader};

/// With so many runs, a look-up reads more of those than of its pages.
const URGENT_RUNS: usize = 64;

impl Config {
    pub(crate) fn upkeep(&self) -> runs::Config {
        let Self { threads, run_entries, longest_wait, patience, quiet, growth, .. } = *self;
        let merges = MergePolicy { large_entries: run_entries, growth, urgent_runs: URGENT_RUNS };
        runs::Config {
            threads,
            runs_at_once: threads,
            run_weight: run_entries,
            least_run_weight: run_entries,
            longest_wait,
            patience,
            quiet,
            merges,
            computes_in_place: false,
        }
    }
}

/// See [`runs::backlog`].
pub fn backlog(view: &State) -> u64 {
    runs::backlog::<Locator>(view, &Config::default().upkeep().merges)
}

impl Locator {
    /// Takes the keys of a segment that has just been sealed, whether or not it will be committed. Pure CPU.
    ///
    /// The tip's are left to compaction, whose pages are fewer.
    pub fn offer(&self, summary: &Summary, keys: &[PageKeys]) -> Option<Offer> {
        let (view, span) = (self.ledger.view(), summary.span());
        let is_wanted = self.config.builds && span.end <= view.log.frontier && view.locator.is_uncovered(span);
        is_wanted.then(|| self.upkeep.offer(Batch::new(span, keys), summary.last_hash))
    }

    /// See [`runs::Upkeep::until_room`].
    pub async fn until_room(&self) {
        self.upkeep.until_room().await
    }
}

impl runs::Batch<()> for Batch {
    fn family(&self) {}

    fn span(&self) -> Span {
        self.span
    }

    fn weight(&self) -> u64 {
        Batch::weight(self)
    }
}

impl runs::Index for Locator {
    type Family = ();
    type Checksum = Checksum;
    type Batch = Batch;

    const NAME: &str = "locator";

    fn families(view: &State) -> Vec<((), Height)> {
        vec![((), view.log.frontier)]
    }

    fn runs(view: &State, (): ()) -> &Runs {
        &view.locator
    }

    fn task((): (), task: RunTask) -> Task {
        Task::Locate(task)
    }

    fn of_task(task: &Task) -> Option<((), RunTask)> {
        if let &Task::Locate(task) = task { Some(((), task)) } else { None }
    }

    fn change((): (), change: RunChange) -> Command {
        Command::Locator(change)
    }

    fn doubt((): (), span: Span) -> Command {
        Command::Locator(RunChange::Discard(span))
    }

    fn yields_to(task: &Task) -> bool {
        matches!(task, Task::Accounts(..))
    }

    async fn read(&self, view: &State, segment: &Segment, span: Span, _: &[()]) -> Result<Vec<Batch>, Error> {
        let keys = Reader::new(&*self.files.store, view, segment).keys().await?;
        Ok(vec![self.upkeep.compute(move || Batch::new(span, &keys)).await])
    }

    fn build(_: &State, Spans(cover): Spans, batches: Vec<Batch>, owner_bits: u8) -> Result<Built, Error> {
        let batch::Built { shape, checksum, shards } = batch::build(batches, owner_bits)?;
        let work = move |shards| Work::Locate(RunWork::Run(Run { cover: cover.clone(), shape, shards, checksum }));
        Ok(Built { shape, shards: (0..).zip(shards).collect(), work: Box::new(work) })
    }

    fn merged_shape(view: &State, inputs: &[&Run], shard_bits: u8, policy: &MergePolicy) -> Option<Shape> {
        let pages: u64 = inputs.iter().map(|run| u64::from(run.shape.pages)).sum();
        let entries: u64 = inputs.iter().map(|run| run.checksum.entries.count).sum();
        let needed = entries.div_ceil(policy.large_entries).next_power_of_two().ilog2() as u8;
        let shard_bits = shard_bits.max(needed).max(owner_bits(view));
        (pages <= 1 << format::PAGE_BITS).then(|| format::shape_for(pages as u32, entries, shard_bits))
    }

    async fn merge(&self, view: &State, (): (), merge: &Merge<Checksum>, shard: u32) -> Result<Built, Error> {
        let (bytes, checksum) = self.merged(view, merge, shard).await?;
        let work = move |files: Vec<_>| Work::Locate(RunWork::Shard(files[0], checksum));
        Ok(Built { shape: merge.shape, shards: vec![(shard, bytes)], work: Box::new(work) })
    }
}

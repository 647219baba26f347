//! Keeps the runs of an [`Index`] whole and few. The locator and the index by account are both kept so.
//!
//! A worker's `intake` turns the entries of what it sealed into runs, the `feed` adds what is in nobody's memory, and
//! `merges` keep their number down. The `schedule` works out from a view what is owed, and `shards` who writes which part of
//! a merge. `interim` says which first runs stay with their writers.

mod error;
mod feed;
mod intake;
mod interim;
mod merges;
pub mod schedule;
pub mod shards;
mod spans;

pub use error::Error;
pub use intake::Offer;
pub use schedule::{MergePolicy, backlog, holes, is_merged, unindexed_events};
pub use spans::{Spans, overlap};
pub use store::owner_bits;

use bytes::Bytes;
use corvid::{Height, Span};
use jobs::Pace;
use ledger::runs::{Merge, Run, RunChange, RunTask, Runs, Shape, Summed};
use ledger::{Command, FileId, Grant, Ledger, NodeName, Segment, State, Task, Work};
use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;
use store::{NewFiles, Priority, Store};
use tokio::time::sleep;

/// Building and merging share the cores evenly with backfill, and give way to everything that someone waits for.
const NICENESS: i32 = 10;

const LONGEST_REST: Duration = Duration::from_secs(1);

/// That of every look for work.
const PACE: Pace = Pace { shortest: Duration::from_millis(50), longest: LONGEST_REST, factor: 100 };

#[derive(Clone, Debug)]
pub struct Config {
    /// The cores that it may compute on.
    pub threads: usize,
    /// The runs of one family that it builds at once. Memory is needed for one more, which fills meanwhile.
    pub runs_at_once: usize,
    /// The [weight](Batch::weight) at which a worker writes a run.
    pub run_weight: u64,
    /// Towards the end of a backfill its runs shrink to this, so that little is left to write when the last range is stored.
    pub least_run_weight: u64,
    /// How long entries wait in memory for more, while this node has more to seal.
    pub longest_wait: Duration,
    /// How long blocks are left to the node that sealed them or to compaction, and a lost file to its stores.
    pub patience: Duration,
    /// How long backfill must have been over before runs are merged, so that the first answers go first.
    pub quiet: Duration,
    pub merges: MergePolicy,
    /// Whether the runtime stands still while it computes. Only a simulation on virtual time wants that.
    pub computes_in_place: bool,
}

impl Config {
    /// How long a node may leave the last pieces of some work undone, while others have nothing to do.
    fn short_patience(&self) -> Duration {
        ((self.longest_wait + self.patience) / 9).max(LONGEST_REST)
    }
}

/// What one index's runs hold, and how the ledger knows them.
pub trait Index: Send + Sync + Sized + 'static {
    /// Each has runs of its own.
    type Family: Copy + Ord + Debug + Send + Sync;
    type Checksum: Summed + Send + Sync;
    type Batch: Batch<Self::Family>;

    /// For the log and for threads.
    const NAME: &str;

    /// Each family with the end of the blocks that it should cover.
    fn families(view: &State) -> Vec<(Self::Family, Height)>;

    fn runs(view: &State, family: Self::Family) -> &Runs<Self::Checksum>;

    fn task(family: Self::Family, task: RunTask) -> Task;

    /// The reverse, if the task is this index's.
    fn of_task(task: &Task) -> Option<(Self::Family, RunTask)>;

    fn change(family: Self::Family, change: RunChange) -> Command;

    /// Drops the runs that reach `span`, which may be wrong.
    fn doubt(family: Self::Family, span: Span) -> Command;

    /// Whether its merges wait for a while after backfill, as long as someone has such a lease and they are not urgent.
    fn yields_to(_: &Task) -> bool {
        false
    }

    /// Whether a segment has yet to get something else first, which will bring its batch.
    fn must_wait(_: &State, _: Self::Family, _: &Segment) -> bool {
        false
    }

    /// Whether whoever sealed or decoded a segment has made a batch of it.
    fn was_offered(_: Self::Family, _: &Segment) -> bool {
        true
    }

    /// A batch of `span` for each of `families`, from a segment's stored events.
    fn read(
        &self,
        view: &State,
        segment: &Segment,
        span: Span,
        families: &[Self::Family],
    ) -> impl Future<Output = Result<Vec<Self::Batch>, Error>> + Send;

    /// Makes a run of batches of one family, which are [usable](Batch::is_usable) in `view`. Its shards go to
    /// `2^owner_bits` ranges of keys. Pure CPU.
    fn build(view: &State, cover: Spans, batches: Vec<Self::Batch>, owner_bits: u8) -> Result<Built, Error>;

    /// The shape of a merge of `inputs`, with at least so many bits for its shards. `None` if no run can hold them.
    fn merged_shape(
        view: &State,
        inputs: &[&Run<Self::Checksum>],
        shard_bits: u8,
        policy: &MergePolicy,
    ) -> Option<Shape>;

    /// The shard that has a good part of all entries, however many there are.
    fn busiest_shard(_: Shape) -> Option<u32> {
        None
    }

    /// Makes one shard of a merge.
    fn merge(
        &self,
        view: &State,
        family: Self::Family,
        merge: &Merge<Self::Checksum>,
        shard: u32,
    ) -> impl Future<Output = Result<Built, Error>> + Send;
}

/// One family's entries of some blocks, in memory.
pub trait Batch<Family>: Send + 'static {
    fn family(&self) -> Family;

    fn span(&self) -> Span;

    /// In proportion to its memory.
    fn weight(&self) -> u64;

    /// The blocks of which no other batch may be in the same run.
    fn claim(&self) -> Span {
        self.span()
    }

    /// Whether the ledger would take it, given that its blocks are the settled ones and have no run.
    fn is_usable(&self, _: &State) -> bool {
        true
    }
}

/// A run, or one shard of a merge, whose files are not stored yet.
pub struct Built {
    pub shape: Shape,
    /// Each with its number.
    pub shards: Vec<(u32, Bytes)>,
    /// What to commit, given the shards' names.
    pub work: Box<dyn Fn(Vec<FileId>) -> Work + Send + Sync>,
}

/// One node's part in keeping an index.
pub struct Upkeep<I: Index> {
    config: Config,
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    intake: intake::Intake<I>,
    threads: rayon::ThreadPool,
}

impl<I: Index> Upkeep<I> {
    pub fn new(config: Config, ledger: Arc<dyn Ledger>, store: Arc<dyn Store>) -> Self {
        let threads = rayon::ThreadPoolBuilder::new().num_threads(config.threads).thread_name(|_| I::NAME.into());
        let threads = threads.start_handler(|_| runtime::lower_priority(NICENESS));
        let threads = threads.build().expect("a node can start a thread");
        Self { config, ledger, store, intake: intake::Intake::default(), threads }
    }

    /// A worker's background work. It never ends.
    pub async fn run(&self, index: &I) {
        while self.ledger.vitals().incarnation().0 == 0 {
            sleep(PACE.shortest).await;
        }
        tokio::join!(self.write_runs(), self.index_stored(index), self.plan(), self.write_shards(index));
    }

    /// Runs `work` on the index's own threads, among which rayon also shares out whatever it spawns.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.config.computes_in_place {
            let (sender, result) = std::sync::mpsc::channel();
            self.threads.spawn(move || drop(sender.send(work())));
            return result.recv().expect("the job has run");
        }
        compute_on(&self.threads, work).await
    }

    fn here(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    /// Stores each shard on the owners of its keys, unless the run [`is_interim`](interim::is_interim), and commits them.
    async fn publish(
        &self,
        grant: &Grant,
        family: I::Family,
        Built { shape, shards, work }: &Built,
        is_interim: bool,
    ) -> Result<(), Error> {
        let view = self.ledger.view();
        let (owner_bits, outsize) = (owner_bits(&view), shards::outsize_shards::<I>(&view, family, *shape));
        drop(view);
        let work = |files: &mut NewFiles<'_>| {
            let add = |(shard, bytes): &(u32, Bytes)| match is_interim {
                true => files.add_interim(bytes),
                false if outsize.contains(shard) => files.add(bytes),
                false => files.add_keyed(store::shard_key(owner_bits, *shape, *shard), bytes),
            };
            work(shards.iter().map(add).collect())
        };
        Ok(self.store.publish(grant, Priority::Bulk, &[], work).await.map(drop)?)
    }

    fn report(&self, work: &str, error: &Error) {
        match error {
            Error::Taken => {}
            Error::Unavailable(_) | Error::Unlisted => {
                tracing::info!(index = I::NAME, %error, "could not {work}, and will try again")
            }
            _ => tracing::error!(index = I::NAME, %error, "could not {work}"),
        }
    }
}

/// A panic goes to the caller, whose job then fails. Left to rayon, it would end the process.
async fn compute_on<T: Send + 'static>(threads: &rayon::ThreadPool, work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, result) = tokio::sync::oneshot::channel();
    threads.spawn(move || drop(sender.send(catch_unwind(AssertUnwindSafe(work)))));
    result.await.expect("the job has run").unwrap_or_else(|panic| resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn a_panic_in_a_job_reaches_its_task_and_spares_the_process() {
        let threads = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        assert!(AssertUnwindSafe(compute_on::<()>(&threads, || panic!("a bad shard"))).catch_unwind().await.is_err());
        assert_eq!(compute_on(&threads, || 7).await, 7);
    }
}

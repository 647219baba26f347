//! Says on which pages an address, a contract or a transaction may be. `docs/internals/locator.md` has the design.
//!
//! It may name too many blocks, and never too few. A worker's `intake` turns the keys of what it sealed into runs, and
//! `upkeep` does what the `schedule` finds to be owed: runs for what was missed, and each `merge`. A `look_up` probes them.

mod audit;
mod batch;
mod format;
mod full_audit;
mod intake;
mod look_up;
mod merge;
mod read;
mod row;
mod schedule;
mod spans;
#[cfg(test)]
mod tests;
mod upkeep;

pub use audit::AuditError;
pub use batch::{Batch, Built, build};
pub use look_up::Located;
pub use schedule::{backlog, holes};
pub use spans::{Spans, overlap};

use ledger::{Ledger, LedgerError};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use store::{Remote, Store};
use tokio::runtime::Handle;

/// Building and merging share the cores evenly with backfill, and give way to everything that someone waits for.
const NICENESS: i32 = 10;

/// A merge is in no hurry to go round a silent holder.
const MERGE_SILENCE_FACTOR: u32 = 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// Whether this node builds and merges runs. Set it on every node with the worker role.
    pub builds: bool,
    /// The runs that it builds at once.
    pub threads: usize,
    /// The entries at which a worker writes a run, and about the most in a shard. Each takes five bytes of memory.
    pub run_entries: u64,
    /// How long keys wait in memory for more, while this node has more to seal.
    pub longest_wait: Duration,
    /// How long blocks are left to the node that sealed them or to compaction, and a lost file to its stores.
    pub patience: Duration,
    /// How long backfill must have been over before runs are merged, so that the first answers go first.
    pub quiet: Duration,
    /// How long a holder may be silent before its files are read from another copy.
    pub silence: Duration,
    pub cache_bytes: u64,
    /// A merge of more than `run_entries` makes a run at least this many times as large as each input.
    pub growth: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            builds: false,
            threads: 1,
            run_entries: 24 << 20,
            longest_wait: Duration::from_secs(20),
            patience: Duration::from_secs(30),
            quiet: Duration::from_secs(10),
            silence: Duration::from_millis(50),
            cache_bytes: 96 << 20,
            growth: 16,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Unavailable(String),
    #[error("a file of the locator is not listed here")]
    Unlisted,
    #[error("a file of the locator is malformed")]
    Malformed,
    #[error("a run of the locator does not read back as it was written")]
    ReadBack,
    /// Someone else has done the work, or may.
    #[error("the work is taken or no longer needed")]
    Taken,
}

impl From<format::Malformed> for Error {
    fn from(_: format::Malformed) -> Self {
        Self::Malformed
    }
}

impl From<store::StoreError> for Error {
    fn from(error: store::StoreError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<store::Unpublished> for Error {
    fn from(error: store::Unpublished) -> Self {
        match error {
            store::Unpublished::Store(error) => error.into(),
            store::Unpublished::Ledger(error) => error.into(),
        }
    }
}

impl From<LedgerError> for Error {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::Refused(ledger::Refusal::Taken) => Self::Taken,
            other => Self::Unavailable(other.to_string()),
        }
    }
}

impl store::RemoteError for Error {
    fn is_final(&self) -> bool {
        *self == Self::Malformed
    }
}

/// One node's part in the locator.
pub struct Locator {
    config: Config,
    ledger: Arc<dyn Ledger>,
    remote: Remote,
    files: read::Files,
    answers: look_up::Answers,
    long_probes: Arc<tokio::sync::Semaphore>,
    intake: intake::Intake,
    surveys: full_audit::Surveys,
    /// The node's own runtime, which has the sockets.
    home: Handle,
    threads: rayon::ThreadPool,
}

impl Locator {
    /// Starts on the current runtime. Every node that keeps files starts one too, to probe them for others.
    pub fn start(
        config: Config,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: net::Peers,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        let threads = rayon::ThreadPoolBuilder::new().num_threads(config.threads).thread_name(|_| "locator".into());
        let threads = threads.start_handler(|_| runtime::lower_priority(NICENESS));
        let locator = Arc::new(Self {
            remote: Remote::new(ledger.clone(), peers, [config.silence, config.silence * MERGE_SILENCE_FACTOR]),
            files: read::Files::new(store, config.cache_bytes / 3 * 2),
            answers: look_up::answers(config.cache_bytes / 3),
            long_probes: Arc::new(tokio::sync::Semaphore::new(look_up::LONG_PROBES_AT_ONCE)),
            intake: intake::Intake::default(),
            surveys: full_audit::Surveys::default(),
            home: Handle::current(),
            threads: threads.build().expect("a node can start a thread"),
            config,
            ledger,
        });
        let [probing, fetching] = [locator.clone(), locator.clone()];
        routes.handle_question(move |probe: look_up::Probe| {
            let locator = probing.clone();
            async move { locator.probe(&locator.ledger.view(), probe).await }
        });
        routes.handle_question(move |fetch: merge::Fetch| {
            let locator = fetching.clone();
            async move { locator.fetch(&locator.ledger.view(), fetch).await }
        });
        if locator.config.builds {
            let building = locator.clone();
            tokio::spawn(net::supervisor::restarting("locator", move || building.clone().keep_up()));
        }
        locator
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = tokio::sync::oneshot::channel();
        self.threads.spawn(move || drop(sender.send(work())));
        result.await.expect("the job has run")
    }
}

//! Says on which pages an address, a contract or a transaction may be. `docs/internals/locator.md` has the design.
//!
//! It may name too many blocks, and never too few. The crate `runs` has each `batch` of a worker's keys written as a run,
//! and each `merge` made, by way of `upkeep`. A `look_up` probes them.

mod audit;
mod batch;
mod format;
mod full_audit;
mod look_up;
mod merge;
mod read;
mod row;
#[cfg(test)]
mod tests;
mod upkeep;

pub use audit::AuditError;
pub use batch::{Batch, Built, build};
pub use look_up::Located;
pub use runs::{Error, Spans, overlap};
pub use upkeep::backlog;

use ledger::Ledger;
use std::sync::Arc;
use std::time::Duration;
use store::{Remote, Store};
use tokio::runtime::Handle;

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
            longest_wait: Duration::from_secs(60),
            patience: Duration::from_secs(30),
            quiet: Duration::from_secs(10),
            silence: Duration::from_millis(50),
            cache_bytes: 96 << 20,
            growth: 16,
        }
    }
}

impl From<format::Malformed> for Error {
    fn from(_: format::Malformed) -> Self {
        Self::Malformed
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
    upkeep: runs::Upkeep<Self>,
    surveys: full_audit::Surveys,
    /// The node's own runtime, which has the sockets.
    home: Handle,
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
        let locator = Arc::new(Self {
            remote: Remote::new(ledger.clone(), peers, [config.silence, config.silence * MERGE_SILENCE_FACTOR]),
            upkeep: runs::Upkeep::new(config.upkeep(), ledger.clone(), store.clone()),
            files: read::Files::new(store, config.cache_bytes / 3 * 2),
            answers: look_up::answers(config.cache_bytes / 3),
            long_probes: Arc::new(tokio::sync::Semaphore::new(look_up::LONG_PROBES_AT_ONCE)),
            surveys: full_audit::Surveys::default(),
            home: Handle::current(),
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
            tokio::spawn(net::supervisor::restarting("locator", move || {
                let locator = building.clone();
                async move { locator.upkeep.run(&locator).await }
            }));
        }
        locator
    }
}

//! Large funds' stored sums. They are built in the background from the index by account, and only save work.
//!
//! A large definition is a *member* (`members`). Its postings over contiguous blocks are a *piece*, which is stored as a `tree`
//! in a `file`. The first worker opens jobs for what is lacking or scattered (`plan`), and any worker does a `job`. A question
//! has the files' holders sum what it needs (`read`).

mod audit;
mod build;
mod divide;
mod file;
mod files;
mod job;
mod legs;
mod measure;
mod members;
mod plan;
mod postings;
mod read;
mod sizing;
mod tree;
mod upkeep;

pub(crate) use legs::events_in;
pub(crate) use plan::FEW_RUNS;
pub use read::{Size, Stored, lacking};

use crate::cache::Definitions;
use admission::JobMemory;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use store::{Remote, Store};

#[derive(Clone, Debug)]
pub struct Config {
    /// Whether this node builds sums. The work is shared out among the workers, so each of those must.
    pub builds: bool,
    /// The cores that its jobs compute on.
    pub threads: usize,
    /// What its jobs share with the node's others.
    pub memory: JobMemory,
    pub cache_bytes: u64,
    /// How long a file may have copies only on nodes that are down before it is made again.
    pub stranded: Duration,
    /// A fund with no more rows has no stored sums.
    pub small_fund_rows: usize,
    /// Replaced versions that no period pins keep their sums up to as many rows as the current members have, or up to this.
    pub least_replaced_rows: u64,
    /// The legs or trees that go into one file, as they are stored. Making it takes about eight times as much memory.
    pub file_bytes: usize,
    /// The legs that a large job holds.
    pub job_bytes: usize,
    /// About how many legs a leaf has.
    pub leaf_legs: usize,
    /// Blocks with fewer events may be read from the stored events, without waiting for runs.
    pub scanned_events: u64,
    /// So many further copies of a shared wallet's legs may always be in one job.
    pub least_copied_legs: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self::of_workers(runtime::cores())
    }
}

impl Config {
    /// The settings of a node that gives so many cores to ingest.
    pub fn of_workers(workers: usize) -> Self {
        Self {
            builds: true,
            threads: workers.max(1),
            memory: JobMemory::of_workers(workers),
            cache_bytes: 192 << 20,
            stranded: ledger::STRANDED,
            small_fund_rows: 16,
            least_replaced_rows: 100_000,
            file_bytes: 32 << 20,
            job_bytes: workers.clamp(2, 32) * (32 << 20),
            leaf_legs: 4096,
            scanned_events: 1 << 18,
            least_copied_legs: 1 << 14,
        }
    }
}

pub struct Sums {
    pub(crate) config: Config,
    pub(crate) remote: Remote,
    accounts: Arc<accounts::Reader>,
    files: files::Files,
    definitions: Definitions,
    wanted: Mutex<members::Wanted>,
    sharing: Mutex<members::Sharing>,
}

impl Sums {
    pub fn start(
        config: Config,
        remote: Remote,
        store: Arc<dyn Store>,
        accounts: Arc<accounts::Reader>,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        let files = files::Files::new(remote.clone(), store, config.cache_bytes / 4 * 3);
        let (definitions, (wanted, sharing)) = (Definitions::new(config.cache_bytes / 4), Default::default());
        let sums = Arc::new(Self { config, remote, accounts, files, definitions, wanted, sharing });
        let this = sums.clone();
        routes.handle_question(move |read: read::Read| {
            let this = this.clone();
            async move { this.serve(read).await }
        });
        if sums.config.builds {
            let this = sums.clone();
            net::supervisor::spawn_restarting("funds' sums", move || this.clone().keep_up());
        }
        sums
    }
}

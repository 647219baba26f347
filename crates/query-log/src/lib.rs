//! The record of who asked what, at which bound.
//!
//! A node writes its entries as `stream`s to three `spool`s, and an answer waits until two in different zones have synced
//! its entry (`write`). Every 20 s or so one node moves all spools into the archive (`collect`), as a `round` of sorted
//! `piece`s. Each stream has a mark there meanwhile, so a round can tell what is missing (`account`).
//! The spools let go once two stores have a copy of what is `archived`. Each user has an `allowance`.

mod account;
mod allowance;
mod archived;
mod batch;
mod calls;
mod clock;
mod closing;
mod collect;
mod entry;
pub mod json;
mod legacy;
mod line;
mod links;
mod overdue;
mod piece;
mod read;
mod readiness;
mod request;
mod room;
mod roster;
mod round;
mod scan;
mod spool;
mod starts;
mod stream;
mod timeouts;
mod write;

pub use archived::{Audit, archived_until, is_lack_of_copies, is_whole_in};
pub use clock::ReadClock;
pub use closing::forget_handovers;
pub use collect::WAITS_FOR_ARCHIVE;
pub use entry::Entry;
pub use ledger::query_log::Loss;
pub use legacy::restore;
pub use read::Reading;
pub use request::{Outcome, Request};
pub use round::{Inheritance, take_over};
pub use scan::Filter;
pub use timeouts::Timeouts;

use anyhow::Result;
use archive::Archive;
use jiff::Timestamp;
use ledger::Ledger;
use links::Links;
use net::{Peers, Routes, Threads};
use parking_lot::Mutex;
use spool::Spool;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, atomic::AtomicBool};
use std::time::{Duration, Instant};
use store::Store;
use tokio::runtime::Handle;
use write::Writer;

/// How long before a stream was opened one of its lines may have come.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// How soon a clock that was set is noticed.
const CLOCK_INTERVAL: Duration = Duration::from_millis(200);

pub struct Config {
    /// The spool's folder.
    pub dir: PathBuf,
    pub archive: Archive,
    pub clock: fn() -> Timestamp,
    pub gauge: room::Gauge,
    /// The compressed entries that one reader may hold while they cannot be archived.
    pub held_bytes: usize,
    pub timeouts: Timeouts,
}

impl Config {
    pub fn new(dir: PathBuf, archive: Archive) -> Self {
        let (held_bytes, timeouts) = (256 << 20, Timeouts::USUAL);
        Self { dir, archive, clock: Timestamp::now, gauge: store::Space::of, held_bytes, timeouts }
    }
}

pub struct QueryLog {
    links: Arc<Links>,
    /// For short lines and for long ones.
    writers: [Writer; 2],
    held_bytes: usize,
    /// Whether its spool had no room for a short line, when it last looked.
    is_full: AtomicBool,
    /// Whether a round has listed its spool, since this was last cleared.
    was_collected: AtomicBool,
    /// Whether its last round failed, and no other has listed its spool since.
    has_failed: AtomicBool,
    /// When this process started, until a round has listed its spool.
    unnoted_start: Mutex<Option<Instant>>,
    taken_over: Mutex<overdue::TakenOver>,
    cleared: Mutex<overdue::Cleared>,
    turns: collect::Turns,
    allowances: allowance::Allowances,
    /// How many of each user's requests the next shared entry counts.
    turned_away: Mutex<BTreeMap<String, u64>>,
}

impl QueryLog {
    pub fn open(config: Config, ledger: Arc<dyn Ledger>, peers: Peers, routes: &mut Routes) -> Result<Arc<Self>> {
        let Config { dir, archive, clock, gauge, held_bytes, timeouts } = config;
        let (spool, clock) = (Spool::open(dir.clone(), gauge, timeouts.write)?, clock::Clock::new(clock, routes));
        let upkeep = archived::Upkeep::serve(dir, gauge, archive.clone(), routes);
        let (home, thread) = (Handle::current(), Threads::new("query-log", 1, || {})?);
        let open_requests = Arc::default();
        let links =
            Arc::new(Links { ledger, archive, peers, home, thread, spool, upkeep, clock, timeouts, open_requests });
        let writers = [false, true].map(|has_long_lines| Writer::start(links.clone(), has_long_lines));
        let allowances = allowance::Allowances::load(&links.spool);
        let ((is_full, was_collected, has_failed, taken_over, turned_away), turns) =
            (Default::default(), collect::Turns::new(timeouts.turn));
        let unnoted_start = Some(Instant::now()).into();
        let log = Arc::new(Self {
            links,
            writers,
            held_bytes,
            is_full,
            was_collected,
            has_failed,
            unnoted_start,
            taken_over,
            cleared: Mutex::default(),
            turns,
            allowances,
            turned_away,
        });
        log.serve(routes);
        Ok(log)
    }

    /// Does the log's work in the background. `store` may have an earlier version's log. It never returns.
    pub async fn maintain(self: Arc<Self>, store: Arc<dyn Store>) {
        let compare_clocks = async {
            loop {
                self.links.recheck_clock().await;
                tokio::time::sleep(CLOCK_INTERVAL).await;
            }
        };
        // In a task, since it computes for long.
        let migration = tokio::task::JoinSet::from_iter([legacy::migrate(self.clone(), store)]);
        tokio::join!(
            self.resume(),
            self.refill(),
            self.watch_share(),
            self.collect_when_due(),
            self.mend_when_due(),
            self.watch_disk(),
            self.save_allowances(),
            futures::future::join_all(self.writers.each_ref().map(Writer::repeat_retractions)),
            compare_clocks,
            migration.join_all()
        );
    }
}

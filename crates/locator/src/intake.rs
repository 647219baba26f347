//! Collects the keys of the segments that this node seals, and writes them as runs.

use crate::batch::{self, Batch, Built};
use crate::format::Layout;
use crate::{Error, Locator, schedule};
use bytes::Bytes;
use corvid::{B256, Span};
use ledger::locator::{LocatorTask, LocatorWork, Run, is_settled};
use ledger::{FileId, Grant, State, Summary, Task, Work};
use parking_lot::Mutex;
use segment::PageKeys;
use std::time::Duration;
use store::{NewFiles, Priority};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// How often a node that holds keys looks whether it is time to write them.
pub(crate) const POLL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Intake {
    held: Mutex<Held>,
    news: Notify,
}

#[derive(Default)]
struct Held {
    waiting: Vec<Waiting>,
    /// The blocks of the runs that are being written.
    writing: Vec<Span>,
    /// Whether more keys are being read from the store.
    is_fed: bool,
}

struct Waiting {
    batch: Batch,
    /// The hash of its last block, until the ledger shows that those are the settled blocks.
    unconfirmed: Option<B256>,
    since: Instant,
}

impl Held {
    fn has(&self, span: Span) -> bool {
        self.waiting.iter().map(|it| &it.batch.span).chain(&self.writing).any(|held| held.overlaps(span))
    }

    fn weight(&self) -> u64 {
        self.waiting.iter().map(|it| it.batch.weight()).sum()
    }
}

impl Intake {
    pub fn has(&self, span: Span) -> bool {
        self.held.lock().has(span)
    }

    pub fn weight(&self) -> u64 {
        self.held.lock().weight()
    }

    pub fn set_fed(&self, is_fed: bool) {
        self.held.lock().is_fed = is_fed;
    }

    pub fn add(&self, batch: Batch, unconfirmed: Option<B256>) {
        let mut held = self.held.lock();
        if !held.has(batch.span) {
            held.waiting.push(Waiting { batch, unconfirmed, since: Instant::now() });
            self.news.notify_one();
        }
    }
}

impl Locator {
    /// Takes the keys of a segment that has just been sealed, whether or not it will be committed. Pure CPU.
    ///
    /// Keys that do not fit in memory are dropped, and read from the store later.
    pub fn offer(&self, summary: &Summary, keys: &[PageKeys]) {
        let (view, span) = (self.ledger.view(), summary.span());
        let has_room = || self.intake.weight() < self.config.run_entries * (1 + self.config.threads as u64);
        if self.config.builds && span.end <= view.log.frontier && view.locator.is_uncovered(span) && has_room() {
            self.intake.add(Batch::new(span, keys), Some(summary.last_hash));
        }
    }

    pub(crate) async fn write_runs(&self) {
        loop {
            let batches = self.take_due();
            if batches.is_empty() {
                let is_empty = self.intake.held.lock().waiting.is_empty();
                if is_empty {
                    self.intake.news.notified().await
                } else {
                    sleep(POLL).await
                }
                continue;
            }
            let spans: Vec<Span> = batches.iter().map(|batch| batch.span).collect();
            self.report("write a run", self.write_run(batches).await);
            self.intake.held.lock().writing.retain(|span| !spans.contains(span));
        }
    }

    /// The batches of the next run, if there are enough for one or no more are coming.
    fn take_due(&self) -> Vec<Batch> {
        // No batch is newer than the view, which would lack its lease.
        let (mut held, view) = (self.intake.held.lock(), self.ledger.view());
        let leased = view.leases.iter().filter(|lease| lease.holder == *self.remote.here());
        let leased: Vec<Span> =
            leased.filter_map(|it| if let Task::Range(span) = it.task { Some(span) } else { None }).collect();
        held.waiting.retain_mut(|Waiting { batch: Batch { span, .. }, unconfirmed, .. }| {
            unconfirmed.take_if(|hash| is_listed(&view, *span, *hash));
            view.locator.is_uncovered(*span) && (unconfirmed.is_none() || leased.iter().any(|it| it.overlaps(*span)))
        });
        let ready = || held.waiting.iter().filter(|it| it.unconfirmed.is_none());
        let is_idle = !held.is_fed && leased.is_empty() && !schedule::has_fresh_ranges(&view);
        let is_full = ready().map(|it| it.batch.weight()).sum::<u64>() >= self.config.run_entries;
        if !is_idle && !is_full && ready().all(|it| it.since.elapsed() < self.config.longest_wait) {
            return Vec::new();
        }
        let mut weight = 0;
        let is_taken = |it: &mut Waiting| {
            let is_taken = it.unconfirmed.is_none() && weight < self.config.run_entries;
            weight += if is_taken { it.batch.weight() } else { 0 };
            is_taken
        };
        let batches: Vec<Batch> = held.waiting.extract_if(.., is_taken).map(|it| it.batch).collect();
        held.writing.extend(batches.iter().map(|batch| batch.span));
        batches
    }

    async fn write_run(&self, batches: Vec<Batch>) -> Result<(), Error> {
        let shard_bits = schedule::owner_bits(&self.ledger.view());
        let Built { cover, shape, checksum, shards } = self.compute(move || batch::build(batches, shard_bits)).await?;
        let shards = Vec::from_iter((0..).map(|shard| Layout { shape, shard }).zip(shards));
        let run = |shards| LocatorWork::Run(Run { cover: cover.0.clone(), shape, shards, checksum });
        let publish = async |grant: &Grant| self.publish(grant, &shards, run).await;
        jobs::leased(&self.ledger, Task::Locate(LocatorTask::Build), publish).await
    }

    /// Stores each shard on the owners of its keys, and commits them.
    pub(crate) async fn publish(
        &self,
        grant: &Grant,
        shards: &[(Layout, Bytes)],
        work: impl Fn(Vec<FileId>) -> LocatorWork,
    ) -> Result<(), Error> {
        let bits = schedule::owner_bits(&self.ledger.view());
        let work = |files: &mut NewFiles<'_>| {
            let ids = shards.iter().map(|(layout, bytes)| files.add_keyed(layout.start_of_range(bits), bytes));
            Work::Locate(work(ids.collect()))
        };
        Ok(self.files.store.publish(grant, Priority::Bulk, &[], work).await.map(drop)?)
    }
}

/// Whether the settled blocks of `span` end in the block with this hash, which vouches for all before it.
fn is_listed(view: &State, span: Span, last_hash: B256) -> bool {
    is_settled(&view.log, span) && view.log.hash_before(span.end) == Some(last_hash)
}

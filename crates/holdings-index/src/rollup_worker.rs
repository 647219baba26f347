//! Does this node's share of the index's background work.

use crate::agenda::Agenda;
use crate::definition::{Definition, Key, Name};
use crate::gather::{Gatherer, Order};
use crate::plan::{self, Detail};
use crate::posting::Share;
use crate::schedule::{self, FAN_IN, Job};
use crate::section::{self, Excerpt};
use crate::shard::Shard;
use crate::{HoldingsError, Indexer, NotIndexed, file, marks, patching, scan};
use bytes::Bytes;
use corvid::{Height, Span};
use imbl::OrdMap;
use itertools::Itertools;
use ledger::index::{Cohort, Index, IndexWork, Part};
use ledger::{DecoderVersion, File, FundsVersion, Grant, Ledger, LedgerError, Refusal, Segment, Task, View, Work};
use std::sync::Arc;
use std::time::{Duration, Instant};
use store::{Priority, Store, blocking, in_background};

/// Jobs that one node runs at once, so that some compute while others wait for disks, holders and the ledger.
const JOBS_AT_ONCE: usize = 4;

/// Of those, strips. Each keeps many holders busy, and an ordinary fund's patch must not wait for them.
const STRIPS_AT_ONCE: usize = 2;

/// How often a node looks for a change that could bring work: this long for each node, within limits. In a large
/// cluster, few changes bring work for any one node.
const POLL_PER_NODE: Duration = Duration::from_micros(500);
const MIN_POLL: Duration = Duration::from_millis(20);
const MAX_POLL: Duration = Duration::from_millis(200);

/// Looking for work takes longer when much is owed, so a node rests this many times as long before it looks again.
const REST_FACTOR: u32 = 50;

/// The longest rest. It is less than a question waits for a job to start.
const MAX_REST: Duration = Duration::from_millis(500);

/// How long a node waits before it looks again regardless, which is how lost files and failed jobs are taken up.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum JobError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Index(#[from] HoldingsError),
    #[error(transparent)]
    Store(#[from] store::StoreError),
    #[error(transparent)]
    Malformed(#[from] section::Malformed),
    #[error(transparent)]
    NotIndexed(#[from] NotIndexed),
}

pub struct RollupWorker {
    pub ledger: Arc<dyn Ledger>,
    pub store: Arc<dyn Store>,
    pub gatherer: Arc<Gatherer>,
    pub agenda: Arc<Agenda>,
    /// About how much a job holds in memory at once, and the size at which a rollup's file is cut.
    pub batch_bytes: u64,
}

impl jobs::Worker for RollupWorker {
    type Job = Job;
    type Error = JobError;

    fn has_room(&self, job: &Job, running: &[Job]) -> bool {
        let strips = running.iter().filter(|it| it.is_strip()).count();
        running.len() < JOBS_AT_ONCE && (strips < STRIPS_AT_ONCE || !job.is_strip())
    }

    async fn perform(&self, job: Job) -> Result<(), JobError> {
        jobs::leased(&self.ledger, Task::Index(job.task()), async |grant| {
            in_background(self.perform_under(grant, job)).await
        })
        .await
    }

    fn back_off(&self, job: &Job, error: &JobError, _: u32) -> Duration {
        if !matches!(error, JobError::Ledger(LedgerError::Refused(Refusal::Taken | Refusal::Fenced(_)))) {
            tracing::warn!(?job, %error, "the holdings index will try this job again");
        }
        RETRY_INTERVAL
    }

    fn is_same(a: &Job, b: &Job) -> bool {
        a.task() == b.task()
    }
}

impl RollupWorker {
    pub async fn run(self) {
        let runner = jobs::Runner::new(&self);
        let planner = async {
            let mut last = None;
            loop {
                let (jobs, look) = self.look_after(last).await;
                runner.offer(jobs);
                last = Some(look);
            }
        };
        runner.run(planner).await
    }

    /// Waits until there may be new work, and gives this node's share of all that is ready, lowest level first.
    async fn look_after(&self, last: Option<Look>) -> (Vec<Job>, Look) {
        if let Some(last) = last {
            // An import or a new decoder is taken up at once, because someone is waiting for it.
            self.poll((last.took * REST_FACTOR).min(MAX_REST), |view| versions(view) != last.outline.versions).await;
            self.poll(RETRY_INTERVAL, |view| Outline::of(view) != last.outline).await;
        }
        let (vitals, agenda) = (self.ledger.vitals(), self.agenda.clone());
        let here = Some(vitals.node().clone()).filter(|_| vitals.incarnation().0 > 0);
        blocking(move || {
            let started = Instant::now();
            let (view, mut jobs) = agenda.look();
            jobs.retain(|job| here.is_some() && job.owner(&view) == here.as_ref());
            jobs.retain(|job| view.leases.is_free(&Task::Index(job.task())));
            (jobs, Look { outline: Outline::of(&view), took: started.elapsed() })
        })
        .await
    }

    /// Waits for one interval at least.
    async fn poll(&self, limit: Duration, is_met: impl Fn(&View) -> bool) {
        let interval = (POLL_PER_NODE * self.ledger.view().nodes.iter().count() as u32).clamp(MIN_POLL, MAX_POLL);
        let until_met = async {
            tokio::time::sleep(interval).await;
            while !is_met(&self.ledger.view()) {
                tokio::time::sleep(interval).await;
            }
        };
        tokio::time::timeout(limit, until_met).await.ok();
    }

    /// Decides again what is needed, since the view that chose the job may have been behind.
    async fn perform_under(&self, grant: &Grant, job: Job) -> Result<(), JobError> {
        let view = self.ledger.view();
        let (agenda, newest, now) = (self.agenda.clone(), view.clone(), tokio::time::Instant::now());
        let scheduled = blocking(move || agenda.outlook(&newest, now)).await;
        let segments_per_rollup = self.agenda.segments_per_rollup;
        let job = blocking(move || match job {
            // More imports may have come since. They are left to the next patch, or none would ever start.
            Job::Patch { series, span, .. } => patching::is_needed(&scheduled, series, span).then_some(job),
            Job::Join { series, span, .. } => scheduled.index.patches.joinable(series, span).map(|_| job),
            Job::Retire { .. } => Some(job),
            _ => schedule::job_of(&scheduled, job.task(), segments_per_rollup),
        });
        let done = match job.await {
            None => return Ok(()),
            Some(Job::Segment(span)) => self.index_again(grant, &view, span).await,
            Some(Job::Rollup { level, span, cohort, decoder }) => {
                self.roll_up(grant, &view, (level, span), Part { cohort, decoder, files: Vec::new() }).await
            }
            Some(Job::Patch { series, span, .. }) => self.patch(grant, &view, series, span).await,
            Some(Job::Join { series, span, .. }) => self.join(grant, &view, series, span).await,
            Some(Job::Retire { .. }) => Ok((Vec::new(), IndexWork::Retire)),
        };
        let (files, work) = match done {
            Err(JobError::NotIndexed(NotIndexed::Crowded(funds))) if !funds.is_empty() => {
                tracing::warn!(
                    funds = funds.len(),
                    first = funds[0].0,
                    "funds that share a busy wallet are left out of the holdings index"
                );
                (Vec::new(), IndexWork::LeaveOut(funds))
            }
            done => done?,
        };
        Ok(grant.commit(files, Work::Index(work)).await?)
    }

    async fn index_again(&self, grant: &Grant, view: &View, span: Span) -> Result<(Vec<File>, IndexWork), JobError> {
        let (segment, decoder) = (&view.log.segments[&span.start], view.decoders.active);
        let transfers = scan::transfers(&*self.store, view, segment, decoder, span, None).await?;
        let view = view.clone();
        let indexed = blocking(move || Indexer::new(&view).index(span, decoder, &transfers, None)).await?;
        let name = grant.next_name();
        let files = self.store.put(vec![(name, indexed.bytes.clone())], Priority::Bulk).await?;
        Ok((files, IndexWork::Segment(indexed.entry(name))))
    }

    /// In the order of their keys.
    pub(crate) async fn members(&self, view: &View, cohort: &Cohort) -> Result<Vec<Arc<Definition>>, HoldingsError> {
        let mut definitions = self.gatherer.define(view, Name::members(cohort, view).collect()).await?;
        definitions.sort_unstable_by_key(|definition| definition.key);
        Ok(definitions)
    }

    /// Fills `part` with files.
    async fn roll_up(
        &self,
        grant: &Grant,
        view: &View,
        (level, span): (usize, Span),
        mut part: Part,
    ) -> Result<(Vec<File>, IndexWork), JobError> {
        let (definitions, mut files) = (self.members(view, &part.cohort).await?, Vec::new());
        let batch_size = definitions.len().div_ceil(1 + (input_bytes(view, level, span) / self.batch_bytes) as usize);
        let (mut sections, mut rest) = (Vec::<(Key, Bytes)>::new(), &definitions[..]);
        while part.files.is_empty() || !rest.is_empty() {
            while !rest.is_empty()
                && sections.iter().map(|(_, section)| section.len() as u64).sum::<u64>() < self.batch_bytes
            {
                let batch = rest.split_off(..batch_size.min(rest.len())).expect("that many are left");
                sections.extend(self.sums(view, batch, (level, span), part.decoder).await?);
            }
            let name = grant.next_name();
            part.files.push((if part.files.is_empty() { 0 } else { sections[0].0 }, name));
            let (full, contracts) = (std::mem::take(&mut sections), view.contracts.clone());
            let bytes = blocking(move || file::write(&full, &contracts)).await?;
            files.extend(self.store.put(vec![(name, bytes.clone())], Priority::Bulk).await?);
            self.gatherer.holders.sections.keep(name, bytes)?;
        }
        Ok((files, IndexWork::Rollup(part)))
    }

    async fn sums(
        &self,
        view: &View,
        batch: &[Arc<Definition>],
        (level, span): (usize, Span),
        decoder: Option<DecoderVersion>,
    ) -> Result<Vec<(Key, Bytes)>, HoldingsError> {
        let (share, decoder) = decoder.map_or((Share::Balances, view.decoders.active), |it| (Share::All, it));
        let (definitions, detail) = (batch.to_vec(), Detail::SumsBelow(level));
        let order = Order { view: view.clone(), definitions, decoder, span, detail, shard: Shard::ALL, share };
        let excerpts = self.gatherer.for_rollup(order.clone()).await?;
        let mut sums = section::sum_each(excerpts, span).await?;
        for (sum, list) in sums.iter_mut().zip(batch).filter(|(_, it)| it.name.lists_emitters()) {
            let mut earlier = Vec::new();
            for span in spans_before(view, level, span) {
                let order = Order { definitions: vec![list.clone()], span, detail: Detail::SUMS, ..order.clone() };
                if plan::indexed_end(view, list.name.clone(), decoder, span) == span.end {
                    earlier.extend(self.gatherer.for_rollup(order).await?.remove(0));
                }
            }
            if !earlier.is_empty() {
                let own = Excerpt { section: sum.clone(), sources: span };
                *sum = blocking(move || marks::without_earlier(own, earlier)).await?;
            }
        }
        Ok(batch.iter().map(|definition| definition.key).zip(sums).collect())
    }
}

/// The rollups whose emitters a new one of `span` leaves out, so that a node that starts reads most facts only once.
///
/// Reading them costs as much as the whole list, so only the first few rollups of the lower levels do it.
fn spans_before(view: &View, level: usize, span: Span) -> Vec<Span> {
    let most = FAN_IN.pow(level as u32);
    let before: Vec<Span> = view.index.levels[level].range(..span.start).take(most).map(|(_, it)| it.span).collect();
    let join = |a: Span, b: Span| if a.end == b.start { Ok(Span::new(a.start, b.end)) } else { Err((a, b)) };
    if before.len() < most { before.into_iter().coalesce(join).collect() } else { Vec::new() }
}

/// About the memory that the inputs of a rollup of `span` take. With addresses in place of IDs, a file is twice as large.
fn input_bytes(view: &View, level: usize, span: Span) -> u64 {
    let files = match level.checked_sub(1) {
        None => view.log.segments_in(span).filter_map(|segment| Some(segment.index.as_ref()?.file)).collect_vec(),
        Some(below) => view.index.levels[below].range(span.heights()).flat_map(|it| it.1.part.file_ids()).collect(),
    };
    files.into_iter().filter_map(|id| view.files.get(id)).map(|file| 2 * file.bytes).sum()
}

fn versions(view: &View) -> (FundsVersion, DecoderVersion) {
    (view.funds.version, view.decoders.active)
}

/// When a node last looked for work.
struct Look {
    outline: Outline,
    took: Duration,
}

/// What changes whenever there may be new work, other than a loss.
#[derive(PartialEq)]
struct Outline {
    versions: (FundsVersion, DecoderVersion),
    watermark_end: Height,
    segments: OrdMap<Height, Arc<Segment>>,
    index: Index,
}

impl Outline {
    fn of(view: &View) -> Self {
        let (segments, index) = (view.log.segments.clone(), view.index.clone());
        Self { versions: versions(view), watermark_end: view.log.watermark_end(), segments, index }
    }
}

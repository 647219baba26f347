//! Gets the excerpts that a plan names, from files or by scanning. Every answer and every rollup is made from these.

use crate::HoldingsError;
use crate::cache::{Definitions, Sections};
use crate::definition::{Definition, Key, Name};
use crate::holders::{Extent, Holders, Read};
use crate::plan::{Detail, Source};
use crate::posting::Share;
use crate::scan::{ScanClass, Scanner, Scanning};
use crate::schedule::FAN_IN;
use crate::section::{self, Excerpt};
use crate::shard::Shard;
use crate::steps::{Steps, plan_of};
use bytes::Bytes;
use corvid::{Height, Span};
use futures::{FutureExt, TryStreamExt};
use imbl::ordmap::DiffItem;
use itertools::Itertools;
use ledger::index::IndexTask;
use ledger::patch::Patches;
use ledger::{DecoderVersion, FileId, FundsVersion, IndexGeneration, Segment, State, Task, View};
use locator::Locator;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use store::{Cache, Remote, Store, blocking, cache};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// A scan of no more pages than this is a look-up.
const LOOK_UP_PAGES: u64 = 1024;

/// The same for a fund. Beyond the tip's blocks, it is scanned only when it is new, and hundreds may be at once.
const FUND_LOOK_UP_PAGES: u64 = 64;

/// A question waits for the index, as after an upgrade, rather than scan more pages for the lists of emitters. That costs as
/// much as indexing them, and each node would do it for each list.
const LIST_PAGES: u64 = 256;

/// A definition is not cut into shards while more segments than this are to be scanned, since each shard plans that.
const MOST_SEGMENTS_SCANNED_IN_SHARDS: usize = 256;

/// So many reads are planned on the caller's thread, for less than it costs to wake another.
const FEW_STEPS: usize = 256;

/// Long scans that one node runs at once. Each keeps the whole cluster busy.
const LONG_SCANS_AT_ONCE: usize = 2;

/// No patch is coming if no job on the index has been under way for this long.
const ROLLUPS_IDLE: Duration = Duration::from_secs(1);

/// Nor if jobs run, but none has finished for this long.
const ROLLUPS_STUCK: Duration = Duration::from_secs(4);

/// The same while a patch is being made. A scan of the question's own would only halve the speed of both.
const PATCHING_STUCK: Duration = Duration::from_secs(30);

/// How often a question that waits for patches looks for them: less often if that takes long.
const PATCH_POLL: Duration = Duration::from_millis(50);
const SLOWEST_PATCH_POLL: Duration = Duration::from_millis(250);
const POLL_FACTOR: u32 = 20;

/// How long a question waits for patches, or for a long scan, before it is told that the answer is not ready.
pub const PATIENCE: Duration = Duration::from_secs(5);

pub struct Gatherer {
    pub remote: Remote,
    pub holders: Holders,
    pub scanner: Scanner,
    pub locator: Arc<Locator>,
    pub(crate) limits: Limits,
    /// The registry and the patches as a question that waited last saw them, and since when they have been so.
    patching: Mutex<(FundsVersion, Patches, Instant)>,
    definitions: Arc<Definitions>,
    /// The sums of whole questions that needed a long scan, with what the index gave.
    scanned: Cache<(Key, Whole), Bytes>,
    /// Of those that are of certified blocks, the one that goes furthest from each start.
    furthest: Cache<(Key, Origin), Whole>,
    long_scans: Arc<Semaphore>,
    /// What a scan collects before it sums what it has. Without that, a busy wallet's history would fill a node.
    unsummed_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A scan of more pages than this for each store is long. It is left to the patches if they are coming. Otherwise it
    /// waits its turn, and outlives the request that started it.
    pub long_scan_pages: u64,
    /// A definition is summed in shards that have about this much of its widest rollup.
    pub shard_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { long_scan_pages: 2048, shard_bytes: 256 << 10 }
    }
}

/// Names the sum of everything ordered. The last segment's events tell one branch of the tip from another.
type Whole = (Span, Shard, FileId, DecoderVersion, IndexGeneration);

/// What sums have in common if the longer can be made from the shorter.
type Origin = (Height, Shard, DecoderVersion, IndexGeneration);

/// The postings of some definitions from the blocks of a span.
#[derive(Clone)]
pub struct Order {
    pub view: View,
    pub definitions: Vec<Arc<Definition>>,
    pub decoder: DecoderVersion,
    pub span: Span,
    pub detail: Detail,
    pub shard: Shard,
    pub share: Share,
}

impl Order {
    /// Whether the background work is to index what the order lacks of `definition`.
    pub(crate) fn will_be_patched(&self, definition: &Definition) -> bool {
        definition.name.is_indexed(&self.view, self.decoder)
    }

    fn whole(&self) -> Option<Whole> {
        let last = self
            .view
            .log
            .segments_in(self.span)
            .next_back()
            .filter(|_| self.detail != Detail::Legs && self.share == Share::All)?;
        Some((self.span, self.shard, last.events, self.decoder, self.view.index_generation))
    }

    fn origin(&self) -> Origin {
        (self.span.start, self.shard, self.decoder, self.view.index_generation)
    }

    fn not_ready(&self) -> HoldingsError {
        match &self.definitions[..] {
            [only] => HoldingsError::NotReady(only.name.to_string()),
            _ => HoldingsError::NotReady("one of the funds".into()),
        }
    }

    fn extent(&self) -> Extent {
        Extent { span: self.span, detail: self.detail, shard: self.shard }
    }

    /// Moves to a newer view, if that has the same blocks. The last one's hash vouches only for those that link to it.
    fn move_to(&mut self, newer: View) {
        let is_linked = |last: &Arc<Segment>| {
            let end = last.span().end;
            end <= newer.log.linked_end() && newer.log.hash_before(end) == Some(last.summary.last_hash)
        };
        let log = &self.view.log;
        if self.span.end <= log.frontier || log.segments_in(self.span).next_back().is_some_and(is_linked) {
            self.view = newer;
        }
    }
}

impl Gatherer {
    pub fn new(remote: Remote, store: Arc<dyn Store>, locator: Arc<Locator>, cache_bytes: u64, limits: Limits) -> Self {
        Self {
            holders: Holders {
                remote: remote.clone(),
                sections: Sections::new(remote.clone(), store.clone(), cache_bytes / 10 * 6),
            },
            scanner: Scanner::new(remote.clone(), store, cache_bytes / 20 * 3),
            remote,
            locator,
            limits,
            patching: Mutex::new((FundsVersion(0), Patches::default(), Instant::now())),
            definitions: Arc::new(Definitions::new(cache_bytes / 10)),
            scanned: cache(cache_bytes / 20 * 3, |_, bytes| bytes.len()),
            furthest: cache(cache_bytes / 100, |_, _| size_of::<Whole>()),
            long_scans: Arc::new(Semaphore::new(LONG_SCANS_AT_ONCE)),
            unsummed_bytes: (cache_bytes / 16) as usize,
        }
    }

    /// Fails if the names come from a later view.
    pub async fn define(&self, view: &State, names: Vec<Name>) -> Result<Vec<Arc<Definition>>, HoldingsError> {
        let unlisted = || HoldingsError::Unavailable("the fund is not listed here yet".into());
        if !names.iter().all(|name| name.is_known(&view.funds)) {
            return Err(unlisted());
        }
        let at_hand = |name: &Name| match name {
            Name::Wallet(_) => Definition::new(name.clone(), &view.funds).map(Arc::new),
            _ => self.definitions.get(name),
        };
        if let Some(known) = names.iter().map(at_hand).collect() {
            return Ok(known);
        }
        let (cache, funds) = (self.definitions.clone(), view.funds.clone());
        let define = move |name| cache.get_or_make(name, &funds);
        blocking(move || names.into_iter().map(define).collect::<Option<_>>()).await.ok_or_else(unlisted)
    }

    /// [`Gatherer::for_question`] for one definition.
    pub async fn excerpts(
        self: &Arc<Self>,
        view: &View,
        definition: &Arc<Definition>,
        decoder: DecoderVersion,
        span: Span,
        detail: Detail,
    ) -> Result<Vec<Excerpt>, HoldingsError> {
        let order = Order {
            view: view.clone(),
            definitions: vec![definition.clone()],
            decoder,
            span,
            detail,
            shard: Shard::ALL,
            share: Share::All,
        };
        Ok(self.for_question(order).await?.remove(0))
    }

    /// The shards in which the order's one definition is best summed, and its size in the first files, which decides them.
    ///
    /// If a question would wait for patches, so does this, since only they show the size.
    pub async fn shards(&self, mut order: Order) -> Result<(Vec<Shard>, usize), HoldingsError> {
        let definition = order.definitions[0].clone();
        let files = |order: &Order, most| {
            let steps = plan_of(order, &definition, Share::Balances, order.span).take(most);
            let files =
                steps.map_while(|step| if let Source::File(file) = step.ok()?.source { Some(file) } else { None });
            files.filter_map(|file| order.view.files.get(file).cloned()).collect_vec()
        };
        let mut first = files(&order, 1);
        if (first.is_empty() || is_in_strips(&order.view, &definition)) && definition.name.is_current(&order.view) {
            self.steps_in_time(&mut order).await?;
            // The first strip may be a single segment.
            first = files(&order, 2);
        }
        let (mut bytes, order, sections) = (0, &order, &self.holders.sections);
        // Before the first rollup ends, one segment's file stands for several.
        let segments = || order.view.log.segments_in(order.span);
        let of_first_segment = segments().next().and_then(|it| Some(it.index.as_ref()?.file));
        for file in first {
            let mut size = sections.size(&file, definition.key).await.unwrap_or(0);
            if !order.shard.has_items && size > self.limits.shard_bytes {
                size = sections.size_without_items(&file, definition.key).boxed().await.unwrap_or(size);
            }
            let scale = if Some(file.id) == of_first_segment { segments().take(FAN_IN).count() } else { 1 };
            bytes = bytes.max(size * scale);
        }
        let count = usize::div_ceil(bytes, self.limits.shard_bytes);
        let is_indexed = || {
            let mut steps = Steps::new(1);
            steps.sketch(order, 0, order.span).is_ok() && {
                let mut scanned = steps.open.iter().flat_map(|&(_, span, _)| order.view.log.segments_in(span));
                scanned.nth(MOST_SEGMENTS_SCANNED_IN_SHARDS).is_none()
            }
        };
        let shards = Shard::split(if count > 1 && is_indexed() { count } else { 1 });
        Ok((shards.into_iter().map(|shard| Shard { has_items: order.shard.has_items, ..shard }).collect(), bytes))
    }

    /// Each definition's excerpts, however long it takes. Every file is read, and every segment scanned, once for all.
    pub async fn for_rollup(&self, order: Order) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        let steps = self.steps(&order, false).await?.expect("it was not allowed to wait");
        self.fetch(&order, steps, ScanClass::Background).await
    }

    /// The same in a bounded time, or else [`HoldingsError::NotReady`]. Scans are remembered.
    pub async fn for_question(self: &Arc<Self>, mut order: Order) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        if order.span.is_empty() {
            return Ok(vec![Vec::new(); order.definitions.len()]);
        }
        let steps = self.steps_in_time(&mut order).await?;
        if steps.pages == 0 || steps.pages <= self.long_pages(&order.view) {
            let is_fund =
                order.definitions.iter().any(|it| matches!(it.name, Name::Fund { .. } | Name::Narrowed { .. }));
            let class = if steps.pages <= if is_fund { FUND_LOOK_UP_PAGES } else { LOOK_UP_PAGES } {
                ScanClass::LookUp
            } else {
                ScanClass::Medium
            };
            return self.fetch(&order, steps, class).await;
        }
        let not_ready = order.not_ready();
        let long = async {
            let (turn, this) = (self.long_scans.clone().acquire_owned().await, self.clone());
            let task = tokio::spawn(async move { (this.scan_and_remember(order).await, turn).0 });
            task.await.map_err(|error| HoldingsError::Unavailable(error.to_string()))?
        };
        timeout(PATIENCE, long).await.unwrap_or(Err(not_ready))
    }

    async fn steps_in_time(&self, order: &mut Order) -> Result<Steps, HoldingsError> {
        let steps = timeout(PATIENCE, self.steps_once_patched(order)).await;
        steps.unwrap_or_else(|_| Err(order.not_ready()))
    }

    async fn steps_once_patched(&self, order: &mut Order) -> Result<Steps, HoldingsError> {
        let [mut last_job, mut last_progress] = [Instant::now(); 2];
        let (mut seen, mut is_first) = (order.view.clone(), true);
        loop {
            let may_wait = last_job.elapsed() < ROLLUPS_IDLE && last_progress.elapsed() < ROLLUPS_STUCK;
            let started = Instant::now();
            if let Some(steps) = self.steps(order, may_wait).await? {
                return Ok(steps);
            }
            // The question's own view may be from before the patches.
            if !std::mem::take(&mut is_first) {
                tokio::time::sleep((started.elapsed() * POLL_FACTOR).clamp(PATCH_POLL, SLOWEST_PATCH_POLL)).await;
            }
            let view = self.remote.ledger.view();
            if self.is_patching(&view) || has_progressed(&seen, &view) {
                [last_job, last_progress] = [Instant::now(); 2];
            } else if view.leases.iter().any(|lease| matches!(lease.task, Task::Index(_))) {
                last_job = Instant::now();
            }
            seen = view.clone();
            order.move_to(view);
        }
    }

    fn is_patching(&self, view: &State) -> bool {
        let mut seen = self.patching.lock();
        if (seen.0, &seen.1) != (view.funds.version, &view.index.patches) {
            *seen = (view.funds.version, view.index.patches.clone(), Instant::now());
        }
        let is_leased = view.leases.iter().any(|lease| matches!(lease.task, Task::Index(IndexTask::Patch { .. })));
        is_leased && seen.2.elapsed() < PATCHING_STUCK
    }

    pub(crate) fn long_pages(&self, view: &State) -> u64 {
        self.limits.long_scan_pages * view.nodes.iter().filter(|node| node.info.roles.store).count() as u64
    }

    /// `None` if it `may_wait`, and there is much to scan that the background work is about to index.
    async fn steps(&self, order: &Order, may_wait: bool) -> Result<Option<Steps>, HoldingsError> {
        let (mut steps, whole) = (Steps::new(order.definitions.len()), order.whole());
        for (nth, definition) in order.definitions.iter().enumerate() {
            let mut rest = order.span;
            if let Some(Excerpt { section, sources }) = whole.and_then(|whole| self.recall(order, definition, whole)) {
                steps.fill((nth, sources), section);
                rest.start = sources.end;
            }
            steps.sketch(order, nth, rest)?;
        }
        let hull = |a: Span, b: Span| Span::new(a.start.min(b.start), a.end.max(b.end));
        let Some(open) = steps.open.iter().map(|&(_, span, _)| span).reduce(hull) else { return Ok(Some(steps)) };
        let lacking = steps.open.iter().map(|&(nth, ..)| nth).dedup().map(|nth| &order.definitions[nth]).collect_vec();
        let located = self.locate(&order.view, &lacking, open).await;
        let mut long = self.long_pages(&order.view);
        if lacking.iter().any(|definition| is_in_strips(&order.view, definition)) {
            // A fund that takes a long scan waits for the last of its strips too.
            let blocks = steps.open.iter().map(|&(_, span, _)| span.len()).sum::<u64>();
            let share = (blocks as f64 / order.view.log.watermark_end() as f64).min(1.0);
            long = ((long as f64 * share) as u64).max(self.limits.long_scan_pages);
        }
        if lacking.iter().any(|definition| definition.name.lists_emitters()) {
            long = long.min(LIST_PAGES);
        }
        let (order, most_awaited) = (order.clone(), if may_wait { long } else { u64::MAX });
        let is_short = located
            .iter()
            .flat_map(|&span| order.view.log.segments_in(span))
            .nth(FEW_STEPS / steps.open.len())
            .is_none();
        let finish = move || steps.finish(&order, &located, most_awaited);
        if is_short { finish() } else { blocking(finish).await }
    }

    /// What a long scan has summed of the order, from its start. W moves while one runs, so whoever asks again wants more
    /// blocks. A part is of use only for a definition that no patch is coming for.
    fn recall(&self, order: &Order, definition: &Definition, whole: Whole) -> Option<Excerpt> {
        let sum =
            |whole: Whole| Some(Excerpt { section: self.scanned.get(&(definition.key, whole))?, sources: whole.0 });
        sum(whole).or_else(|| {
            let part = self.furthest.get(&(definition.key, order.origin()))?;
            let fits = part.0.end <= order.span.end.min(order.view.log.watermark_end());
            (fits && !order.will_be_patched(definition)).then(|| sum(part))?
        })
    }

    /// The parts of `span` that may have an event of the definitions. A list of emitters has no wallets, and needs all.
    pub(crate) async fn locate(&self, view: &View, definitions: &[&Arc<Definition>], span: Span) -> Vec<Span> {
        if definitions.iter().any(|definition| definition.stakes.is_empty()) {
            return vec![span];
        }
        let wallets = definitions.iter().flat_map(|definition| &*definition.stakes).map(|stake| stake.wallet);
        let keys = wallets.dedup().map(segment::Key::Address).collect_vec();
        self.locator.locate(view, &keys, span).await.spans.to_vec()
    }

    async fn scan_and_remember(&self, mut order: Order) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        // A statement or a rollup of the same span will recall the sum, so holders must not net their part of it.
        if order.detail == Detail::Net {
            order.detail = Detail::SUMS;
        }
        // The scan that this one waited for may have been the same.
        let steps = self.steps(&order, false).await?.expect("it was not allowed to wait");
        let lacking = steps.lacking();
        let excerpts = self.fetch(&order, steps, ScanClass::Long).await?;
        if let Some(whole) = order.whole() {
            for nth in lacking {
                let all = excerpts[nth].clone();
                let sum = blocking(move || section::sum(&all, order.span)).await?;
                let key = order.definitions[nth].key;
                self.scanned.insert((key, whole), sum);
                let known = self.furthest.get(&(key, order.origin())).map_or(0, |known| known.0.end);
                if (known..=order.view.log.watermark_end()).contains(&order.span.end) {
                    self.furthest.insert((key, order.origin()), whole);
                }
            }
        }
        Ok(excerpts)
    }

    /// A question needs little of each file, so the holders sum that. Background work needs all of it, and only once.
    async fn fetch(
        &self,
        order: &Order,
        mut steps: Steps,
        class: ScanClass,
    ) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        let listed =
            |((file, share), slots)| (order.view.files.get(file).expect("it was planned").clone(), share, slots);
        let read = Read {
            keys: order.definitions.iter().map(|definition| definition.key).collect(),
            files: std::mem::take(&mut steps.reads).into_iter().map(listed).collect(),
            extent: order.extent(),
        };
        let reads = async {
            match class {
                ScanClass::Background => self.holders.read_here(&read).await,
                _ => self.holders.read(&order.view, read).await,
            }
        };
        let (sections, ()) = futures::try_join!(reads, self.scan(order, &mut steps, class))?;
        sections.into_iter().for_each(|(slot, section)| steps.fill(slot, section));
        Ok(steps.excerpts)
    }

    async fn scan(&self, order: &Order, steps: &mut Steps, class: ScanClass) -> Result<(), HoldingsError> {
        let lacking = steps.lacking();
        let definitions = lacking.iter().map(|&nth| order.definitions[nth].clone()).collect();
        let scanning =
            Scanning { scanner: &self.scanner, view: &order.view, definitions, extent: order.extent(), class };
        let mut replies = scanning.run(steps.take_scans(&lacking));
        let (mut unsummed, mut summed) = (0, 0);
        while let Some(reply) = replies.try_next().await? {
            for ((place, sources), section) in reply {
                unsummed += section.len();
                steps.fill((lacking[place], sources), section);
            }
            // Waiting for as much again as the sums hold keeps the work linear.
            if unsummed > self.unsummed_bytes.max(summed) && order.detail != Detail::Legs {
                let (excerpts, sources) = (std::mem::take(&mut steps.excerpts), order.span);
                let sum = move |excerpts: Vec<Excerpt>| {
                    Ok(vec![Excerpt { section: section::sum(&excerpts, sources)?, sources }])
                };
                steps.excerpts =
                    blocking(move || excerpts.into_iter().map(sum).collect::<Result<_, HoldingsError>>()).await?;
                summed = steps.excerpts.iter().map(|sum| sum[0].section.len()).sum();
                unsummed = 0;
            }
        }
        Ok(())
    }
}

/// A series' first patch says so.
fn is_in_strips(view: &State, definition: &Definition) -> bool {
    let first = definition.name.since().and_then(|since| view.index.patches.at(None, since, 0));
    first.is_some_and(|patch| patch.strips.is_some())
}

/// Whether a rollup has changed, or a segment's own file has been written again.
fn has_progressed(before: &State, after: &State) -> bool {
    let is_reindexed = |change: DiffItem<_, Arc<Segment>>| matches!(change, DiffItem::Update { old, new } if old.1.events == new.1.events && old.1.index != new.1.index);
    before.index != after.index || before.log.segments.diff(&after.log.segments).any(is_reindexed)
}

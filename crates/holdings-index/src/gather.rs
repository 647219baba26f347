//! Gets the pieces that a plan names, from files or by scanning. Every answer and every fold is made from these.

use crate::HoldingsError;
use crate::cache::{Sections, weight};
use crate::definition::{Definition, Key, Name};
use crate::holders::{Holders, Read, Slot};
use crate::plan::{Detail, Source, plan};
use crate::scan::{Scanner, Target};
use crate::section::{self, Piece};
use bytes::Bytes;
use corvid::Span;
use foldhash::HashMap;
use futures::TryStreamExt;
use imbl::ordmap::DiffItem;
use itertools::Itertools;
use ledger::{DecoderVersion, FileId, IndexEdition, Segment, State, Task, View};
use moka::{policy::EvictionPolicy, sync::Cache};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use store::Remote;
use store::{Store, blocking};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// A scan of more segments than this is long. It is left to the patches if they are coming. Otherwise it waits its
/// turn, and outlives the request that started it.
const SHORT_SCAN_SEGMENTS: usize = 16;

/// Long scans that one node runs at once. Each keeps the whole cluster busy.
const LONG_SCANS_AT_ONCE: usize = 2;

/// No patch is coming if no job on the index has been under way for this long.
const FOLDING_IDLE: Duration = Duration::from_secs(1);

/// Nor if jobs run, but none has finished for this long.
const FOLDING_STUCK: Duration = Duration::from_secs(4);

/// How often a question that waits for patches looks for them.
const PATCH_POLL: Duration = Duration::from_millis(50);

/// How long a question waits for patches, or for a long scan, before it is told that the answer is not ready.
pub const PATIENCE: Duration = Duration::from_secs(5);

pub struct Gatherer {
    pub remote: Remote,
    pub holders: Holders,
    pub scanner: Scanner,
    definitions: Cache<Name, Arc<Definition>>,
    /// What scans found, for single segments and for whole questions. The latter include what the index gave.
    scanned: Cache<(Key, Target, IndexEdition), Bytes>,
    long_scans: Arc<Semaphore>,
    /// What a scan collects before it sums what it has. Without that, a busy wallet's history would fill a node.
    unsummed_bytes: usize,
}

/// The postings of some definitions from the blocks of a span.
#[derive(Clone)]
pub struct Order {
    pub view: View,
    pub definitions: Vec<Arc<Definition>>,
    pub decoder: DecoderVersion,
    pub span: Span,
    pub detail: Detail,
}

impl Order {
    /// Names the sum of everything ordered. The last segment tells one branch of the tip from another.
    fn whole(&self) -> Option<Target> {
        let last = self.view.log.segments_in(self.span).next_back().filter(|_| self.detail != Detail::Legs)?;
        Some(Target { span: self.span, events: last.events, decoder: self.decoder, summed: true })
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

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    /// It needs little of each file, so the holders sum that. Scans are remembered.
    Question,
    /// It needs all of each file, and only once.
    Fold,
}

/// How an order is to be filled.
struct Steps {
    /// What is in hand, for each definition.
    pieces: Vec<Vec<Piece>>,
    reads: BTreeMap<FileId, Vec<Slot>>,
    scans: HashMap<Target, Vec<Slot>>,
}

impl Steps {
    fn fill(&mut self, (nth, sources): Slot, section: Bytes) {
        if !section.is_empty() {
            self.pieces[nth].push(Piece { section, sources });
        }
    }
}

impl Gatherer {
    pub fn new(remote: Remote, store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        let size = |_: &Name, each: &Arc<Definition>| (256 + size_of_val(&*each.stakes)).try_into().unwrap_or(u32::MAX);
        // The default policy may refuse a new entry, and then the question that was told to come back would scan again.
        let scanned = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(cache_bytes / 10 * 3);
        Self {
            holders: Holders { remote: remote.clone(), sections: Sections::new(store.clone(), cache_bytes / 10 * 6) },
            scanner: Scanner::new(remote.clone(), store),
            remote,
            definitions: Cache::builder().max_capacity(cache_bytes / 10).weigher(size).build(),
            scanned: scanned.weigher(|_, bytes| weight(bytes)).build(),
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
        if let Some(known) = names.iter().map(|name| self.definitions.get(name)).collect() {
            return Ok(known);
        }
        let (cache, funds) = (self.definitions.clone(), view.funds.clone());
        let define = move |name: Name| {
            cache.optionally_get_with_by_ref(&name, || Definition::new(name.clone(), &funds).map(Arc::new))
        };
        blocking(move || names.into_iter().map(define).collect::<Option<_>>()).await.ok_or_else(unlisted)
    }

    /// [`Gatherer::for_question`] for one definition.
    pub async fn pieces(
        self: &Arc<Self>,
        view: &View,
        definition: &Arc<Definition>,
        decoder: DecoderVersion,
        span: Span,
        detail: Detail,
    ) -> Result<Vec<Piece>, HoldingsError> {
        let order = Order { view: view.clone(), definitions: vec![definition.clone()], decoder, span, detail };
        Ok(self.for_question(order).await?.remove(0))
    }

    /// Each definition's pieces, however long it takes. Every file is read, and every segment scanned, once for all.
    pub async fn for_fold(&self, order: Order) -> Result<Vec<Vec<Piece>>, HoldingsError> {
        let steps = self.steps(&order, false)?.expect("it was not allowed to wait");
        self.fetch(&order, steps, Purpose::Fold).await
    }

    /// The same in a bounded time, or else [`HoldingsError::NotReady`]. Scans are remembered.
    pub async fn for_question(self: &Arc<Self>, mut order: Order) -> Result<Vec<Vec<Piece>>, HoldingsError> {
        if order.span.is_empty() {
            return Ok(vec![Vec::new(); order.definitions.len()]);
        }
        let definitions = order.definitions.clone();
        let not_ready = |_| match &definitions[..] {
            [only] => HoldingsError::NotReady(only.name.to_string()),
            _ => HoldingsError::NotReady("one of the funds".into()),
        };
        let steps = timeout(PATIENCE, self.steps_once_patched(&mut order)).await.map_err(not_ready)??;
        if steps.scans.len() <= SHORT_SCAN_SEGMENTS {
            return self.fetch(&order, steps, Purpose::Question).await;
        }
        let long = async {
            let (turn, this) = (self.long_scans.clone().acquire_owned().await, self.clone());
            let task = tokio::spawn(async move { (this.scan_and_remember(order).await, turn).0 });
            task.await.map_err(|error| HoldingsError::Unavailable(error.to_string()))?
        };
        timeout(PATIENCE, long).await.map_err(not_ready)?
    }

    async fn steps_once_patched(&self, order: &mut Order) -> Result<Steps, HoldingsError> {
        let [mut last_job, mut last_progress] = [Instant::now(); 2];
        loop {
            let may_wait = last_job.elapsed() < FOLDING_IDLE && last_progress.elapsed() < FOLDING_STUCK;
            if let Some(steps) = self.steps(order, may_wait)? {
                return Ok(steps);
            }
            let before = self.remote.ledger.view();
            tokio::time::sleep(PATCH_POLL).await;
            let view = self.remote.ledger.view();
            if has_progressed(&before, &view) {
                [last_job, last_progress] = [Instant::now(); 2];
            } else if view.leases.iter().any(|lease| matches!(lease.task, Task::Index(_))) {
                last_job = Instant::now();
            }
            order.move_to(view);
        }
    }

    /// `None` if it `may_wait`, and there is much to scan that the background work is about to index.
    fn steps(&self, order: &Order, may_wait: bool) -> Result<Option<Steps>, HoldingsError> {
        let Order { view, definitions, decoder, span, detail } = order;
        let pieces = vec![Vec::new(); definitions.len()];
        let mut steps = Steps { pieces, reads: BTreeMap::new(), scans: HashMap::default() };
        let (whole, mut awaited) = (order.whole(), 0);
        for (nth, definition) in definitions.iter().enumerate() {
            let recall = |target| self.scanned.get(&(definition.key, target, view.index_edition));
            if let Some(section) = whole.and_then(recall) {
                steps.fill((nth, *span), section);
                continue;
            }
            let will_be_patched =
                may_wait && *decoder == view.decoders.active && definition.name.is_current(&view.funds);
            for step in plan(view, definition, *decoder, *span, *detail) {
                match step? {
                    (sources, Source::File(file)) => steps.reads.entry(file).or_default().push((nth, sources)),
                    (sources, Source::Events(segment)) => {
                        let summed = *detail != Detail::Legs && sources == segment.span();
                        let target = Target { span: segment.span(), events: segment.events, decoder: *decoder, summed };
                        match recall(target) {
                            Some(section) => steps.fill((nth, sources), section),
                            None => {
                                steps.scans.entry(target).or_default().push((nth, sources));
                                awaited += usize::from(will_be_patched && sources.end <= view.log.watermark_end());
                            }
                        }
                    }
                }
                if awaited > SHORT_SCAN_SEGMENTS {
                    return Ok(None);
                }
            }
        }
        Ok(Some(steps))
    }

    async fn scan_and_remember(&self, mut order: Order) -> Result<Vec<Vec<Piece>>, HoldingsError> {
        // A statement or a fold of the same span will recall the sum, so holders must not net their part of it.
        if order.detail == Detail::Net {
            order.detail = Detail::SUMS;
        }
        // The scan that this one waited for may have been the same.
        let steps = self.steps(&order, false)?.expect("it was not allowed to wait");
        let lacking = lacking(&steps);
        let pieces = self.fetch(&order, steps, Purpose::Question).await?;
        if let Some(whole) = order.whole() {
            for nth in lacking {
                let all = pieces[nth].clone();
                let sum = blocking(move || section::sum(&all, whole.span)).await?;
                self.scanned.insert((order.definitions[nth].key, whole, order.view.index_edition), sum);
            }
        }
        Ok(pieces)
    }

    async fn fetch(&self, order: &Order, mut steps: Steps, purpose: Purpose) -> Result<Vec<Vec<Piece>>, HoldingsError> {
        let listed = |(file, slots)| (order.view.files.get(file).expect("it was planned").clone(), slots);
        let read = Read {
            keys: order.definitions.iter().map(|definition| definition.key).collect(),
            files: std::mem::take(&mut steps.reads).into_iter().map(listed).collect(),
            span: order.span,
            detail: order.detail,
        };
        let reads = async {
            match purpose {
                Purpose::Question => self.holders.read(&order.view, read).await,
                Purpose::Fold => self.holders.read_here(&read).await,
            }
        };
        let (sections, ()) = futures::try_join!(reads, self.scan(order, &mut steps, purpose == Purpose::Question))?;
        sections.into_iter().for_each(|(slot, section)| steps.fill(slot, section));
        Ok(steps.pieces)
    }

    async fn scan(&self, order: &Order, steps: &mut Steps, mut remembers: bool) -> Result<(), HoldingsError> {
        let (lacking, scans) = (lacking(steps), std::mem::take(&mut steps.scans));
        let definitions: Vec<_> = lacking.iter().map(|&nth| order.definitions[nth].clone()).collect();
        let mut replies = self.scanner.scan(&order.view, &definitions, scans.keys().copied().collect());
        let (mut unsummed, mut summed) = (0, 0);
        while let Some(reply) = replies.try_next().await? {
            for (target, sections) in reply {
                for &slot in &scans[&target] {
                    let section = &sections[lacking.partition_point(|&nth| nth < slot.0)];
                    if remembers {
                        let key = (order.definitions[slot.0].key, target, order.view.index_edition);
                        self.scanned.insert(key, Bytes::copy_from_slice(section));
                    }
                    unsummed += section.len();
                    steps.fill(slot, section.clone());
                }
            }
            // Waiting for as much again as the sums hold keeps the work linear.
            if unsummed > self.unsummed_bytes.max(summed) && order.detail != Detail::Legs {
                let (pieces, sources) = (std::mem::take(&mut steps.pieces), order.span);
                let sum =
                    move |pieces: Vec<Piece>| Ok(vec![Piece { section: section::sum(&pieces, sources)?, sources }]);
                steps.pieces =
                    blocking(move || pieces.into_iter().map(sum).collect::<Result<_, HoldingsError>>()).await?;
                summed = steps.pieces.iter().map(|sum| sum[0].section.len()).sum();
                (unsummed, remembers) = (0, false);
            }
        }
        Ok(())
    }
}

/// Whether a fold has changed, or a segment's own file has been written again.
fn has_progressed(before: &State, after: &State) -> bool {
    let is_reindexed = |change: DiffItem<_, Arc<Segment>>| matches!(change, DiffItem::Update { old, new } if old.1.events == new.1.events && old.1.index != new.1.index);
    before.index != after.index || before.log.segments.diff(&after.log.segments).any(is_reindexed)
}

/// The numbers of the definitions that need a scan, in order.
fn lacking(steps: &Steps) -> Vec<usize> {
    steps.scans.values().flatten().map(|&(nth, _)| nth).sorted_unstable().dedup().collect()
}

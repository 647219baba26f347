//! Makes sections from the stored events, for what the index lacks. The work goes to the nodes that hold the segments.
//!
//! A segment always goes to the same holder, which remembers what it found. So however many ask, it is read once.

use crate::HoldingsError;
use crate::crowding::{Crowds, MOST_EXCESS, MOST_EXCESS_OF_ONE};
use crate::definition::{Definition, Key, Name};
use crate::holders::{Extent, Filled, Found, Slot};
use crate::plan::Detail;
use crate::posting::Share;
use crate::roster::{Roster, Touches};
use crate::section::{self, Excerpt};
use bytes::Bytes;
use corvid::{Height, Span};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream, stream::BoxStream};
use ledger::{DecoderVersion, File, FileId, Revision, Segment, State, View};
use segment::{Decoder, Reader, Transfers, Wallets};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{convert::Infallible, sync::Arc, time::Duration};
use store::{Cache, Patience, Remote, RemoteTask, Store, blocking, cache, in_background, on_background_thread};
use tokio::sync::Semaphore;

/// The events in a page, roughly. Scans are weighed in pages.
const PAGE_EVENTS: u64 = 4096;

/// A target of no more pages was probably located, and is no stretch of a scan.
const FEW_PAGES: u64 = 8;

/// How long a holder waits to learn of a new fund or segment. A large import takes a while to reach every node, and the
/// caller would otherwise fetch whole segments.
pub const CATCH_UP: Duration = Duration::from_secs(3);

/// Memory for rosters, from one call to the next. After an import, every call wants the same one.
const ROSTERS_BYTES: u64 = 96 << 20;
const BYTES_PER_WALLET: usize = 80;

/// A roster of fewer wallets is made anew for each call, which costs less than to keep it.
const SMALL_ROSTER: usize = 256;

/// Single pages that a node reads at once for look-ups, and in any other class. They wait mostly for its disk.
const LOOK_UP_PAGES_AT_ONCE: usize = 64;
const PAGES_AT_ONCE: usize = 16;

/// The same for pages that only the archive has. Each takes a hundred times as long, and must not hold up the others.
const ARCHIVED_LOOK_UP_PAGES_AT_ONCE: usize = 256;
const ARCHIVED_PAGES_AT_ONCE: usize = 64;

/// Each kind of scan has slots of its own on every node, so none waits behind another kind. All but look-ups run
/// at a low priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanClass {
    /// A question that reads few pages, as most wallets' do.
    LookUp,
    /// One that reads thousands, as a new fund's does.
    Medium,
    /// One that keeps the whole cluster busy.
    Long,
    /// Only one definition's located pages are remembered, since a new fund's first question wants the same.
    Background,
}

/// Some blocks of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    pub span: Span,
    /// Tells the segment from any other that has had those blocks.
    pub events: FileId,
    /// Decides which events are undecoded.
    pub decoder: DecoderVersion,
    pub share: Share,
    /// Whether sums over the whole span will do.
    pub summed: bool,
    pub pages: u64,
}

impl Target {
    /// A page's legs are few, so they are kept apart, and serve a list of movements too.
    pub fn new(segment: &Segment, span: Span, (share, decoder): (Share, DecoderVersion), detail: Detail) -> Self {
        let pages = pages_in(segment, span);
        Self {
            span,
            events: segment.events,
            decoder,
            share,
            summed: detail != Detail::Legs && pages > FEW_PAGES,
            pages,
        }
    }
}

/// About how many of a segment's pages have blocks of `span`.
pub fn pages_in(segment: &Segment, span: Span) -> u64 {
    let blocks = locator::overlap(span, segment.span()).len();
    (segment.summary.stored_events * blocks / segment.span().len() / PAGE_EVENTS).max(1)
}

/// The segment that has `block`, unless its events are others.
pub fn listed(view: &State, block: Height, events: FileId) -> Result<&Segment, HoldingsError> {
    let segment = view.log.segment_at(block).filter(|segment| segment.events == events);
    segment.map(Arc::as_ref).ok_or_else(|| HoldingsError::Unavailable(format!("block {block} is not listed here")))
}

/// A target, and the numbers of the definitions that need it.
pub type Job = (Target, Vec<usize>);

#[derive(Serialize, Deserialize)]
pub struct Scan {
    pub names: Vec<Name>,
    pub jobs: Vec<Job>,
    pub extent: Extent,
    pub class: ScanClass,
    /// Of the caller's view.
    revision: Revision,
}

impl Scan {
    /// A view that has the call's funds and segments, unless those have been replaced since.
    pub async fn view(&self, remote: &Remote) -> Result<View, HoldingsError> {
        let has_all = |view: &State| {
            let has =
                |it: &Target| listed(view, it.span.start, it.events).is_ok() && it.decoder <= view.decoders.newest();
            self.names.iter().all(|name| name.is_known(&view.funds)) && self.jobs.iter().all(|(target, _)| has(target))
        };
        Ok(remote.view_with(CATCH_UP, |view| view.revision >= self.revision || has_all(view)).await?)
    }
}

impl net::Call for Scan {
    const NAME: &'static str = "holdings.scan";
    type Reply = Result<Filled, HoldingsError>;
}

/// A roster, and its wallets in the form that segments are searched by.
struct Wanted {
    roster: Roster,
    wallets: Option<Wallets>,
}

impl Wanted {
    fn new(definitions: Vec<Arc<Definition>>) -> Arc<Self> {
        let roster = Roster::new(definitions);
        Arc::new(Self { wallets: roster.wallets().as_deref().map(Wallets::new), roster })
    }
}

/// What the targets of one call share.
#[derive(Clone)]
struct Reading {
    wanted: Arc<Wanted>,
    /// The [`Crowds::excess`] of the targets so far.
    excess: Arc<AtomicUsize>,
    most_excess: usize,
}

impl Reading {
    fn sections(&self, target: Target, transfers: &Transfers) -> Result<Vec<Bytes>, HoldingsError> {
        let roster = &self.wanted.roster;
        let own = Crowds::of(&roster.claims, target.span.start, transfers).excess();
        if self.excess.fetch_add(own, Relaxed) + own > self.most_excess {
            return Err(HoldingsError::Crowded);
        }
        let touches = if target.share == Share::Counts { Touches::default() } else { roster.touches(transfers) };
        let finish = |section| {
            let excerpt = Excerpt { section: section::select(section, target.share)?, sources: target.span };
            Ok(if target.summed { section::sum(&[excerpt], target.span)? } else { excerpt.section })
        };
        roster.sections(target.span, transfers, &touches, None).into_iter().map(finish).collect()
    }
}

fn stakes(definitions: &[Arc<Definition>]) -> usize {
    definitions.iter().map(|definition| definition.stakes.len()).sum()
}

pub struct Scanner {
    remote: Remote,
    store: Arc<dyn Store>,
    /// For each [`ScanClass`], how many targets are read at once, and last for single pages in the background. It bounds memory,
    /// yet lets some compute while others wait.
    slots: [(usize, Arc<Semaphore>); 5],
    /// For single pages that only the archive has: of look-ups, of other questions, and in the background.
    archived_slots: [(usize, Arc<Semaphore>); 3],
    /// The lists of emitters need every event, and a segment's take about 50 MB. A question's stretches get these slots instead.
    unfiltered: Arc<Semaphore>,
    rosters: Cache<Vec<Key>, Arc<Wanted>>,
    /// Files never change, so nothing here is ever stale.
    found: Cache<(Key, Target), Bytes>,
}

/// What the calls of one scan share.
pub struct Scanning<'a> {
    pub scanner: &'a Scanner,
    pub view: &'a View,
    pub definitions: Vec<Arc<Definition>>,
    pub extent: Extent,
    pub class: ScanClass,
}

impl Scanner {
    pub fn new(remote: Remote, store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        let segments = (runtime::cores() / 2).clamp(4, 8);
        let of_width = |width| (width, Arc::new(Semaphore::new(width)));
        let slots = [LOOK_UP_PAGES_AT_ONCE, PAGES_AT_ONCE, segments, segments, PAGES_AT_ONCE].map(of_width);
        let archived_slots =
            [ARCHIVED_LOOK_UP_PAGES_AT_ONCE, ARCHIVED_PAGES_AT_ONCE, ARCHIVED_PAGES_AT_ONCE].map(of_width);
        // The cache would refuse a heavier one, and every call would make it again.
        let weight = |_: &_, it: &Arc<Wanted>| {
            (BYTES_PER_WALLET * stakes(&it.roster.definitions)).min(ROSTERS_BYTES as usize * 2 / 5)
        };
        let rosters = cache(ROSTERS_BYTES, weight);
        let unfiltered = Arc::new(Semaphore::new(segments / 2));
        Self {
            remote,
            store,
            slots,
            archived_slots,
            unfiltered,
            rosters,
            found: cache(cache_bytes, |_, bytes| bytes.len()),
        }
    }
}

impl Scanning<'_> {
    /// The definitions' sections, a call's worth at a time and in no order.
    pub fn run(&self, jobs: Vec<Job>) -> BoxStream<'_, Found<(Slot, Bytes)>> {
        store::on_holders(&self.scanner.remote, self.view, self, jobs)
    }

    async fn wanted(&self) -> Arc<Wanted> {
        let definitions = self.definitions.clone();
        if stakes(&definitions) < SMALL_ROSTER {
            return Wanted::new(definitions);
        }
        let keys: Vec<Key> = definitions.iter().map(|definition| definition.key).collect();
        let make = blocking(|| Ok::<_, Infallible>(Wanted::new(definitions)));
        let Ok(wanted) = self.scanner.rosters.get_or_insert_async(&keys, make).await;
        wanted
    }

    fn slots(&self, target: &Target) -> &(usize, Arc<Semaphore>) {
        let (is_single, is_background) = (target.pages <= FEW_PAGES, self.class == ScanClass::Background);
        if is_single && self.view.files.get(target.events).is_some_and(|file| file.copies.is_empty()) {
            return &self.scanner.archived_slots
                [usize::from(self.class != ScanClass::LookUp) + usize::from(is_background)];
        }
        &self.scanner.slots[self.class as usize + usize::from(is_background && is_single)]
    }

    /// A section for each definition.
    async fn read(&self, reading: &Reading, target: Target) -> Result<Vec<Bytes>, HoldingsError> {
        let is_unfiltered = reading.wanted.wallets.is_none() && target.pages > FEW_PAGES;
        let slots = match self.class {
            ScanClass::LookUp | ScanClass::Medium if is_unfiltered => &self.scanner.unfiltered,
            _ => &self.slots(&target).1,
        };
        // A thread cannot be stopped, so the slot goes with the work, and outlasts a caller that gives up.
        let slot = slots.clone().acquire_owned().await;
        let (store, view, reading) = (self.scanner.store.clone(), self.view.clone(), reading.clone());
        let (is_alone, is_look_up) = (self.definitions.len() == 1, self.class == ScanClass::LookUp);
        let read = async move {
            let (segment, wallets) =
                (listed(&view, target.span.start, target.events)?, reading.wanted.wallets.as_ref());
            let transfers = transfers(&*store, &view, segment, target.decoder, target.span, wallets).await?;
            let is_small = transfers.rows.len() < 64 && is_alone && target.pages == 1;
            let make = move || (reading.sections(target, &transfers), slot).0;
            if is_small || !is_look_up { make() } else { blocking(make).await }
        };
        if is_look_up {
            return read.await;
        }
        // A few pages are searched where they are asked for, which must not be on the threads that answer look-ups.
        on_background_thread(read).await
    }

    async fn recall_or_read(&self, reading: &Reading, (target, needers): Job) -> Result<Filled, HoldingsError> {
        let sections = match &self.definitions[..] {
            [only] if self.class != ScanClass::Background || target.pages <= FEW_PAGES => {
                // A copy has no spare capacity, so the cache's weights are true.
                let read =
                    async { Ok::<_, HoldingsError>(Bytes::copy_from_slice(&self.read(reading, target).await?[0])) };
                vec![self.scanner.found.get_or_insert_async(&(only.key, target), read.boxed()).await?]
            }
            _ => self.read(reading, target).await?,
        };
        let fill = |nth: usize| Ok(((nth, target.span), section::cut(sections[nth].clone(), self.extent.shard)?));
        needers.into_iter().map(fill).collect()
    }

    /// A patch narrows its own order if that is crowded. Any other is summed for half of its definitions at a time.
    async fn scan(&self, jobs: Vec<Job>) -> Result<Filled, HoldingsError> {
        let is_patch = self.class == ScanClass::Background && self.extent.detail == Detail::Legs;
        let width = jobs.iter().map(|(target, _)| self.slots(target).0).max().unwrap_or(1);
        let has_halves = self.definitions.len() > 1;
        let most_excess = if is_patch || has_halves { MOST_EXCESS } else { MOST_EXCESS_OF_ONE };
        let reading = Reading { wanted: self.wanted().await, excess: Arc::default(), most_excess };
        let reads = stream::iter(jobs.clone()).map(|job| self.recall_or_read(&reading, job)).buffer_unordered(width);
        match reads.try_concat().boxed().await {
            Err(HoldingsError::Crowded) if !is_patch && has_halves => self.scan_in_halves(&jobs).await,
            filled => self.extent.combine(filled?).await,
        }
    }

    async fn scan_in_halves(&self, jobs: &[Job]) -> Result<Filled, HoldingsError> {
        let (mut filled, count) = (Vec::new(), self.definitions.len());
        for half in [0..count / 2, count / 2..count] {
            let of_half = |(target, needers): &Job| {
                let needers =
                    Vec::from_iter(needers.iter().filter(|nth| half.contains(nth)).map(|nth| nth - half.start));
                (!needers.is_empty()).then_some((*target, needers))
            };
            let scanning = Scanning { definitions: self.definitions[half.clone()].to_vec(), ..*self };
            let found = scanning.here(jobs.iter().filter_map(of_half).collect()).await?;
            filled.extend(found.into_iter().map(|((nth, span), section)| ((half.start + nth, span), section)));
        }
        Ok(filled)
    }
}

impl RemoteTask for Scanning<'_> {
    type Item = Job;
    type Result = (Slot, Bytes);
    type Error = HoldingsError;
    type Call = Scan;

    fn file<'a>(&'a self, (target, _): &'a Job) -> Option<(&'a File, usize)> {
        store::usual_holder(self.view, target.events)
    }

    fn pages(&self, (target, _): &Job) -> u64 {
        target.pages
    }

    fn patience(&self) -> Patience {
        if self.class == ScanClass::LookUp { Patience::LookUp } else { Patience::Scan }
    }

    fn call(&self, jobs: Vec<Job>) -> Scan {
        let names = self.definitions.iter().map(|definition| definition.name.clone()).collect();
        Scan { names, jobs, extent: self.extent, class: self.class, revision: self.view.revision }
    }

    fn here(&self, jobs: Vec<Job>) -> BoxFuture<'_, Found<Self::Result>> {
        let scan = self.scan(jobs);
        if self.class == ScanClass::LookUp { scan.boxed() } else { in_background(scan).boxed() }
    }
}

/// A segment's transfers in `span`, of some wallets or all.
pub async fn transfers(
    store: &dyn Store,
    view: &State,
    segment: &Segment,
    decoder: DecoderVersion,
    span: Span,
    wallets: Option<&Wallets>,
) -> Result<Transfers, HoldingsError> {
    Ok(Reader::new(store, view, segment).transfers(&self::decoder(view, decoder)?, span, wallets).await?)
}

pub fn decoder(view: &State, version: DecoderVersion) -> Result<Arc<Decoder>, HoldingsError> {
    Decoder::of(&view.decoders, version).map_err(|error| HoldingsError::Unavailable(error.to_string()))
}

//! Holds the entries of the segments that this node seals or reads, and writes them as runs.

use crate::{Batch, Config, Error, Index, LONGEST_REST, Spans, Upkeep, interim, schedule};
use corvid::{B256, Span};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledger::runs::{MergeId, RunTask, is_settled};
use ledger::{Epoch, Grant, Segment, State, View};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// How often at most a node that holds entries looks whether it is time to write them, or whether it has room again.
const POLL: Duration = Duration::from_millis(5);

/// Keeps a sealed segment's batch in memory until the segment's commit has been tried.
pub struct Offer {
    _alive: Arc<()>,
    range: Arc<OnceLock<Epoch>>,
}

impl Offer {
    /// Its segment is of the range with this lease. If another lease stores those blocks, the batch is dropped: that one's
    /// holder has them too, and the ledger would refuse the whole of the second run.
    pub fn bind_to(&self, range: Epoch) {
        self.range.set(range).ok();
    }
}

/// What is kept of an [`Offer`] until the ledger shows that its blocks are the settled ones.
pub(crate) struct Unconfirmed {
    /// It vouches for all blocks before it.
    last_hash: B256,
    offer: Weak<()>,
    range: Arc<OnceLock<Epoch>>,
}

impl Unconfirmed {
    fn has_ended(&self) -> bool {
        self.offer.strong_count() == 0
    }

    /// An offer that has not ended may yet be bound to a range.
    fn is_stored(&self, view: &State, span: Span) -> bool {
        let is_own = |it: &Arc<Segment>| self.range.get().map_or(self.has_ended(), |&range| it.events.epoch == range);
        view.log.segment_at(span.last()).is_some_and(is_own) && view.log.hash_before(span.end) == Some(self.last_hash)
    }
}

pub(crate) struct Intake<I: Index> {
    held: Mutex<Held<I>>,
    news: Notify,
}

struct Held<I: Index> {
    waiting: Vec<Waiting<I::Batch>>,
    /// The claims and weights of the batches that are being written.
    writing: Vec<Claim<I::Family>>,
    /// Whether more entries are being read from the store.
    is_fed: bool,
    /// The ranges of the present backfill, stored or not, as far as this node has seen it.
    ranges: usize,
    /// The leases of the ranges that it has sealed in that backfill. No other node has their batches.
    sealed: BTreeSet<(I::Family, Epoch)>,
}

type Claim<Family> = (Family, Span, u64);

struct Waiting<B> {
    batch: B,
    unconfirmed: Option<Unconfirmed>,
    since: Instant,
    /// Whether it was read from a stored segment.
    is_fed: bool,
}

/// Only batches of one kind make a run.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// History's, which wait for more while this node seals. Once it has ended, the others join them.
    Bulk,
    /// They fill a hole, or are the tip's, which compaction may also bring to another node. The ledger would then refuse a whole
    /// run for their sake. So they wait only for the rest of the feed. A merge that waits for them takes no other blocks.
    Prompt(Option<MergeId>),
}

impl<B> Waiting<B> {
    fn kind<I: Index<Batch = B>>(&self, view: &State, may_seal: bool) -> Kind
    where
        B: Batch<I::Family>,
    {
        let span = self.batch.span();
        let merge = I::runs(view, self.batch.family()).merge_over(span);
        let is_apart = may_seal && (self.is_fed || span.start >= view.log.history_end);
        if is_apart || merge.is_some() { Kind::Prompt(merge) } else { Kind::Bulk }
    }
}

/// One family's batches that a run could have.
#[derive(Default)]
struct Ready {
    batches: usize,
    weight: u64,
    heaviest: u64,
    is_late: bool,
}

impl<I: Index> Default for Intake<I> {
    fn default() -> Self {
        let (waiting, writing, sealed) = Default::default();
        Self { held: Mutex::new(Held { waiting, writing, is_fed: false, ranges: 0, sealed }), news: Notify::new() }
    }
}

fn claim_of<F>(batch: &impl Batch<F>) -> Claim<F> {
    (batch.family(), batch.claim(), batch.weight())
}

impl<I: Index> Held<I> {
    fn claims(&self) -> impl Iterator<Item = Claim<I::Family>> {
        self.waiting.iter().map(|it| claim_of(&it.batch)).chain(self.writing.iter().copied())
    }

    fn weight(&self) -> u64 {
        self.claims().map(|(.., weight)| weight).sum()
    }

    /// Confirms the batches whose segments are settled, and drops those that no run can have.
    ///
    /// The tip's wait for their checkpoint as far as they fit in `tip_room`. Compaction brings the others again.
    fn sift(&mut self, view: &State, mut tip_room: u64) {
        let families = BTreeMap::from_iter(I::families(view));
        // By family and first block. They never overlap.
        let mut ready = BTreeMap::from_iter(self.writing.iter().map(|&(family, it, _)| ((family, it.start), it)));
        self.waiting.retain_mut(|Waiting { batch, unconfirmed, .. }| {
            let (family, span, claim) = (batch.family(), batch.span(), batch.claim());
            if !families.contains_key(&family) || !I::runs(view, family).is_uncovered(span) {
                return false;
            }
            if let Some(offer) = unconfirmed {
                self.sealed.extend(offer.range.get().map(|&range| (family, range)));
                let is_stored = offer.is_stored(view, span);
                if !(is_stored && is_settled(&view.log, span) && batch.is_usable(view)) {
                    let is_at_tip = is_stored && span.end > view.log.frontier && batch.weight() <= tip_room;
                    tip_room -= if is_at_tip { batch.weight() } else { 0 };
                    return is_at_tip || !offer.has_ended();
                }
                *unconfirmed = None;
            }
            let below = ready.range((family, 0)..(family, claim.end)).next_back();
            let is_kept = below.is_none_or(|(_, other)| !other.overlaps(claim)) && batch.is_usable(view);
            ready.extend(is_kept.then_some(((family, claim.start), claim)));
            is_kept
        });
    }
}

impl<I: Index> Intake<I> {
    pub fn has(&self, family: I::Family, span: Span) -> bool {
        self.held.lock().claims().any(|(own, claim, _)| own == family && claim.overlaps(span))
    }

    /// What it does not [have](Self::has) of these ranges was lost here, as when a run could not be written.
    pub fn sealed(&self) -> BTreeSet<(I::Family, Epoch)> {
        self.held.lock().sealed.clone()
    }

    pub fn set_fed(&self, is_fed: bool) {
        self.held.lock().is_fed = is_fed;
        self.news.notify_one();
    }

    pub fn add(&self, batch: I::Batch, unconfirmed: Option<Unconfirmed>) {
        let (is_fed, since) = (unconfirmed.is_none(), Instant::now());
        self.held.lock().waiting.push(Waiting { batch, unconfirmed, since, is_fed });
        self.news.notify_one();
    }
}

impl<I: Index> Upkeep<I> {
    /// Takes a batch of a segment that has just been sealed, and that ends in a block with this hash. It is written once
    /// the ledger has settled those blocks. It is never dropped for lack of memory: see [`Upkeep::until_room`].
    pub fn offer(&self, batch: I::Batch, last_hash: B256) -> Offer {
        let (alive, range) = <(Arc<()>, Arc<OnceLock<Epoch>>)>::default();
        self.intake.add(batch, Some(Unconfirmed { last_hash, offer: Arc::downgrade(&alive), range: range.clone() }));
        Offer { _alive: alive, range }
    }

    /// Waits until there is memory for more batches. Whoever makes many of them does so before each.
    pub async fn until_room(&self) {
        while !self.has_room(&self.intake.held.lock()) {
            sleep(POLL).await;
        }
    }

    /// The tip's batches do not count, since no write can make room of them.
    fn has_room(&self, held: &Held<I>) -> bool {
        let at_tip = held.waiting.iter().filter(|it| it.unconfirmed.as_ref().is_some_and(Unconfirmed::has_ended));
        let weight = held.weight() - at_tip.map(|it| it.batch.weight()).sum::<u64>();
        weight < self.config.run_weight * (1 + self.config.runs_at_once as u64)
    }

    pub(crate) async fn write_runs(&self) {
        self.intake.held.lock().writing.clear();
        let mut writes = FuturesUnordered::new();
        loop {
            let seen = self.ledger.view().revision;
            while let Some((view, batches)) = self.take_due(writes.len()) {
                writes.push(self.write(view, batches));
            }
            let is_holding = !self.intake.held.lock().waiting.is_empty();
            let news = async {
                sleep(POLL).await;
                tokio::select! {
                    biased;
                    () = self.intake.news.notified() => {}
                    _ = self.ledger.view_after(seen), if is_holding => {}
                    () = sleep(LONGEST_REST / 4), if is_holding => {}
                }
            };
            tokio::select! {
                biased;
                Some(()) = writes.next() => {}
                () = news => {}
            }
        }
    }

    /// The batches of the next run, if a family has enough for one or no more are coming.
    fn take_due(&self, writes: usize) -> Option<(View, Vec<I::Batch>)> {
        let mut held = self.intake.held.lock();
        // The view has the commit of each offer that had ended before it was taken.
        let offers = held.waiting.iter().filter_map(|it| it.unconfirmed.as_ref()?.offer.upgrade());
        let (_offers, view) = (Vec::from_iter(offers), self.ledger.view());
        held.sift(&view, self.config.run_weight);

        let may_seal = schedule::may_seal(&view, self.here());
        let is_idle = !held.is_fed && !may_seal;
        let mut ready = BTreeMap::<(I::Family, Kind), Ready>::new();
        for it in held.waiting.iter().filter(|it| it.unconfirmed.is_none()) {
            let ready = ready.entry((it.batch.family(), it.kind::<I>(&view, may_seal))).or_default();
            ready.batches += 1;
            ready.weight += it.batch.weight();
            ready.heaviest = ready.heaviest.max(it.batch.weight());
            ready.is_late |= it.since.elapsed() >= self.config.longest_wait;
        }
        let stored = ready.values().map(|it| it.batches).max().unwrap_or(0);
        held.ranges = if is_idle { 0 } else { held.ranges.max(stored + view.log.pending.len()) };
        if !view.is_backfilling() {
            held.sealed.clear();
        }
        let is_stuck = writes == 0 && !self.has_room(&held);
        // Each family's last run goes at once, beside a full one that may be under way.
        let most_writes = self.config.runs_at_once + if is_idle { ready.len() + 1 } else { 0 };
        let is_whole = |kind: &Kind| is_idle || (*kind != Kind::Bulk && !held.is_fed);
        ready.retain(|(_, kind), it| is_whole(kind) || is_stuck || it.is_late || self.is_full(it, &view, held.ranges));
        // A family never waits for another, which may have a run to write for as long as backfill lasts.
        let is_free = |family| writes < most_writes || held.writing.iter().all(|(other, ..)| *other != family);
        ready.retain(|&(family, kind), it| {
            is_free(family) || (kind != Kind::Bulk && it.weight < self.config.least_run_weight)
        });
        let ((family, kind), _) = ready.into_iter().max_by_key(|(_, it)| it.weight)?;

        let mut weight = 0;
        let is_taken = |it: &mut Waiting<I::Batch>| {
            let is_alike = it.batch.family() == family && it.kind::<I>(&view, may_seal) == kind;
            let is_taken = it.unconfirmed.is_none() && is_alike && weight < self.config.run_weight;
            weight += if is_taken { it.batch.weight() } else { 0 };
            is_taken
        };
        let batches: Vec<I::Batch> = held.waiting.extract_if(.., is_taken).map(|it| it.batch).collect();
        held.writing.extend(batches.iter().map(claim_of));
        Some((view, batches))
    }

    /// Smaller runs take less memory, and leave less to write when the last range is stored. But they must not be so many
    /// that a merge falls due which larger ones would have spared.
    fn is_full(&self, ready: &Ready, view: &State, ranges: usize) -> bool {
        let Config { run_weight, least_run_weight, merges, .. } = &self.config;
        let is_due = || match merges.has_many_workers(view) {
            // A merge needs `growth` times its largest input. The whole backfill is half a run short of that.
            false => {
                view.is_backfilling() && ready.weight * (2 * merges.growth - 1) >= 2 * ready.heaviest * ranges as u64
            }
            true => schedule::should_taper(view, ready.batches, merges),
        };
        ready.weight >= *run_weight || (ready.weight >= *least_run_weight && is_due())
    }

    async fn write(&self, view: View, batches: Vec<I::Batch>) {
        let (family, claims) = (batches[0].family(), Vec::from_iter(batches.iter().map(claim_of)));
        let cover = Spans::union(batches.iter().map(Batch::span).collect());
        let is_interim = interim::is_interim::<I>(&view, family, (&cover, batches.len()), &self.config.merges);
        let owner_bits = if is_interim { 0 } else { store::owner_bits(&view) };
        let writing = async {
            let built = self.compute(move || I::build(&view, cover, batches, owner_bits)).await?;
            let publish = async |grant: &Grant| self.publish(grant, family, &built, is_interim).await;
            let attempt = || jobs::leased(&self.ledger, I::task(family, RunTask::Build), publish);
            match attempt().await {
                // A node that stood still has lost its lease. Reading the blocks again would take ten times as long.
                Err(Error::Unavailable(_)) => attempt().await,
                result => result,
            }
        };
        if let Err(error) = jobs::caught(writing).await.unwrap_or_else(|panic| Err(panic.into()))
            && error != Error::Taken
        {
            self.report("write a run", &error);
            // Its blocks are read again once they are let go of.
            sleep(LONGEST_REST).await;
        }
        self.intake.held.lock().writing.retain(|claim| !claims.contains(claim));
    }
}

//! Scans for accounts' legs, and what is remembered of them.
//!
//! A scan takes all legs, whatever is wanted. So it serves the other parts of its question, and the same question at a
//! later W, which then scans only the new blocks. One that finds too many is given up, and that is remembered too.

use super::patience::{Patience, until_covered};
use super::quota::{Quota, UNLIMITED};
use super::scan::{self, Legs, Length, Subject};
use super::turns::Class;
use super::{Accounts, Parts, ReadError, Slices, legs};
use crate::Family;
use admission::FairSemaphore;
use corvid::Span;
use futures::StreamExt;
use itertools::Itertools;
use ledger::{IndexGeneration, View};
use locator::Spans;
use parking_lot::Mutex;
use segment::Decoder;
use std::future::ready;
use std::time::{Duration, Instant};
use std::{collections::VecDeque, convert::Infallible, sync::Arc};
use store::Cache;

/// A scan of no more pages, for no more accounts, is a look-up.
const LOOK_UP_PAGES: u64 = 1024;
const LOOK_UP_ACCOUNTS: usize = 64;

/// Long scans that one node runs at once. Each keeps the whole cluster busy.
const LONG_SCANS_AT_ONCE: usize = 2;

/// Of one list of accounts: so many while all fit beside the cache, and so many at most. The one of the fewest blocks goes first, and
/// its blocks become part of the next.
const LEAST_SCANS_KEPT: usize = 8;
const MOST_SCANS_KEPT: usize = 64;

/// A scan asks its quota only once it has found this part of the most that it may. A smaller one serves its question whole.
const FREE_PART: u64 = 16;

/// What long scans found is kept beside the cache, and so is any more than this that the cache would refuse.
const LARGE_BYTES: usize = 1 << 20;

/// That is kept up to the bytes of so many whole scans and within these limits, until nobody has asked for it for so long.
const CLAIMABLE_SCANS: usize = 2;
const MOST_CLAIMABLE: usize = 1024;
const CLAIMABLE_FOR: Duration = Duration::from_secs(600);

/// The locator narrows a scan, so what was found counts only within one generation.
type Key = (Family, IndexGeneration, blake3::Hash);

pub struct Memos {
    /// Each with its weight.
    cache: Cache<Key, (Arc<Memo>, usize)>,
    /// The cache would refuse a heavier one.
    most_weight: usize,
    /// See [`ReadConfig::scan_bytes`](super::ReadConfig::scan_bytes).
    scan_bytes: u64,
    /// Those of long or large scans, oldest first. Their questions were perhaps told to come back,
    /// and would never be answered if the cache had forgotten some part by then.
    claimable: Mutex<VecDeque<Claimable>>,
    long_scans: FairSemaphore,
}

struct Claimable {
    key: Key,
    memo: Arc<Memo>,
    bytes: usize,
    asked_at: Instant,
}

impl Memos {
    pub fn new(cache_bytes: u64, scan_bytes: u64) -> Self {
        Self {
            cache: store::cache(cache_bytes, |_, &(_, weight)| weight),
            most_weight: cache_bytes as usize / 5,
            scan_bytes,
            claimable: Mutex::default(),
            long_scans: FairSemaphore::new(LONG_SCANS_AT_ONCE, LONG_SCANS_AT_ONCE),
        }
    }

    fn get(&self, key: Key) -> Arc<Memo> {
        if let Some(Claimable { memo, asked_at, .. }) = self.claimable.lock().iter_mut().find(|it| it.key == key) {
            *asked_at = Instant::now();
            return memo.clone();
        }
        let Ok((memo, _)) = self.cache.get_or_insert_with(&key, || Ok::<_, Infallible>(Default::default()));
        memo
    }

    fn claimable_bytes(&self) -> usize {
        CLAIMABLE_SCANS * self.scan_bytes as usize
    }

    /// The newest stays whatever its size.
    fn keep_claimable(&self, key: Key, memo: &Arc<Memo>) {
        let bytes = memo.scans.lock().iter().map(|it| it.bytes).sum();
        let mut all = self.claimable.lock();
        all.retain(|it| it.key != key);
        all.push_back(Claimable { key, memo: memo.clone(), bytes, asked_at: Instant::now() });
        let most_bytes = self.claimable_bytes();
        while all.len() > if all.iter().map(|it| it.bytes).sum::<usize>() > most_bytes { 1 } else { MOST_CLAIMABLE } {
            all.pop_front();
        }
    }

    pub fn forget_unclaimed(&self) {
        self.claimable.lock().retain(|it| it.asked_at.elapsed() < CLAIMABLE_FOR);
    }

    fn remember(&self, key: Key, memo: &Arc<Memo>, scanned: Arc<Scanned>) {
        let mut scans = memo.scans.lock();
        scans.push(scanned);
        scans.sort_by_cached_key(|it| std::cmp::Reverse(it.lasting.0.iter().map(|span| span.len()).sum::<u64>()));
        let mut bytes: usize = scans.iter().map(|it| it.bytes).sum();
        let most_kept = |bytes| match bytes {
            _ if bytes > self.claimable_bytes() => 1,
            _ if bytes > self.most_weight => LEAST_SCANS_KEPT,
            _ => MOST_SCANS_KEPT,
        };
        while scans.len() > most_kept(bytes) {
            bytes -= scans.pop().map_or(0, |it| it.bytes);
        }
        drop(scans);
        if bytes > self.most_weight.max(LARGE_BYTES) {
            self.keep_claimable(key, memo);
            self.cache.remove(&key);
        } else {
            self.cache.insert(key, (memo.clone(), bytes));
        }
    }
}

/// What is known of one list of accounts.
#[derive(Default)]
struct Memo {
    scans: Mutex<Vec<Arc<Scanned>>>,
    /// Blocks whose scan found too many legs, with about how many bytes they have.
    overflows: Mutex<VecDeque<(Spans, u64)>>,
    /// Held during a short scan and during a long one, so that those who need the same wait for it.
    turns: [Arc<tokio::sync::Mutex<()>>; 2],
}

impl Memo {
    /// The scans that have some of `holes`, with the blocks to take from each, and the blocks that none has.
    fn recall(&self, holes: &Spans) -> (Vec<(Arc<Scanned>, Spans)>, Spans) {
        let (mut recalled, mut rest) = (Vec::new(), holes.clone());
        for scanned in self.scans.lock().iter() {
            let usable = rest.intersect(&scanned.lasting);
            if !usable.0.is_empty() {
                rest = rest.without(&usable);
                recalled.push((scanned.clone(), usable));
            }
        }
        (recalled, rest)
    }

    fn note_overflow(&self, blocks: Spans, bytes: u64) {
        let mut overflows = self.overflows.lock();
        overflows.push_front((blocks, bytes));
        overflows.truncate(MOST_SCANS_KEPT);
    }

    /// The bytes of some of `holes` that are known to have too many legs.
    fn overflow_in(&self, holes: &Spans) -> Option<u64> {
        self.overflows.lock().iter().filter(|(blocks, _)| blocks.without(holes).0.is_empty()).map(|it| it.1).max()
    }
}

/// All legs of some blocks.
struct Scanned {
    blocks: Spans,
    /// Those that were settled, and so are the same in any view.
    lasting: Spans,
    slices: Slices,
    bytes: usize,
}

impl Scanned {
    /// Slices that have no other legs within `span` than those of `usable`. Runs may cover the others by now.
    fn slices_of(&self, usable: &Spans, span: Span) -> Result<Slices, ReadError> {
        if self.blocks.within(span).eq(usable.within(span)) {
            Ok(self.slices.clone())
        } else {
            legs::only_in(&self.slices, usable)
        }
    }
}

/// The large holes of one read.
pub struct Plan {
    view: View,
    key: Key,
    memo: Arc<Memo>,
    accounts: Arc<Accounts>,
    /// What was remembered when it was planned, which may be forgotten since, and the other blocks.
    recalled: Vec<(Arc<Scanned>, Spans)>,
    rest: Spans,
    /// The blocks of `rest` that may have a leg.
    located: Spans,
    class: Class,
    /// `None` for a job, which only its quota bounds, and for a single block, which cannot be divided.
    most_bytes: Option<u64>,
    pub length: Length,
}

impl Plan {
    /// Whether the read had better wait for runs.
    pub fn may_wait(&self) -> bool {
        self.length > Length::Short && (self.length < Length::Long || self.memo.turns[1].try_lock().is_ok())
    }
}

impl Parts {
    pub(super) async fn plan_scan(
        &self,
        view: &View,
        family: Family,
        accounts: &Arc<Accounts>,
        holes: Spans,
        class: Class,
    ) -> Option<Plan> {
        holes.0.first()?;
        let mut digest = blake3::Hasher::new();
        accounts.addresses.iter().for_each(|account| _ = digest.update(account.as_slice()));
        let key = (family, view.index_generation, digest.finalize());
        let memo = self.memos.get(key);
        let (recalled, rest) = memo.recall(&holes);
        let can_divide = rest.0.iter().map(|span| span.len()).sum::<u64>() > 1;
        let most_bytes = (class != Class::Background && can_divide).then_some(self.memos.scan_bytes);
        // Only a contested token's transfers can be undecoded.
        let other = match (family, Decoder::of(&view.decoders, scan::decoder_of(view, family))) {
            (Family::Undecoded(_), Ok(decoder)) => decoder.contested_tokens().map(segment::Key::Contract).collect(),
            _ => vec![segment::Key::Transfers],
        };
        let located = self.locate_in_holes(view, &accounts.addresses, other, &rest).await;
        let targets = scan::targets(view, &located.0);
        let most = if class == Class::Background { Length::Medium } else { Length::Long };
        let length = self.scanner.length::<Legs>(view, &targets).min(most);
        let is_long = length == Length::Long;
        let pages: u64 = targets.iter().map(|target| target.pages).sum();
        let is_look_up = pages <= LOOK_UP_PAGES && accounts.addresses.len() <= LOOK_UP_ACCOUNTS && !is_long;
        let class = class.max(if is_look_up { Class::LookUp } else { Class::of_scan(is_long) });
        let (view, accounts) = (view.clone(), accounts.clone());
        Some(Plan { view, key, memo, accounts, recalled, rest, located, class, most_bytes, length })
    }

    /// `None` if runs have covered the holes meanwhile.
    pub(super) async fn finish_scan(
        self: &Arc<Self>,
        plan: Plan,
        span: Span,
        patience: &Patience<'_>,
        quota: Quota<'_>,
    ) -> Result<Option<Slices>, ReadError> {
        if let Some(bytes) = plan.most_bytes.and_then(|_| plan.memo.overflow_in(&plan.rest)) {
            return Err(ReadError::TooLarge(bytes));
        }
        let turn = plan.memo.turns[usize::from(plan.class == Class::Background)].clone().lock_owned();
        let found = if plan.located.0.is_empty() {
            Some(plan.recalled)
        } else if plan.length == Length::Long {
            let turns = async { (turn.await, self.memos.long_scans.acquire(&admission::current_user(), 1).await) };
            let turns = patience.within(turns).await?;
            let (this, key, memo) = (self.clone(), plan.key, plan.memo.clone());
            self.memos.keep_claimable(key, &memo);
            let scan = async move {
                let found = this.scan_unless_covered(plan, span, ready(turns), UNLIMITED).await;
                this.memos.keep_claimable(key, &memo);
                found
            };
            patience.outliving(scan).await?
        } else {
            self.scan_unless_covered(plan, span, turn, quota).await?
        };
        let Some(found) = found else { return Ok(None) };
        let is_few = found.iter().map(|(scanned, _)| scanned.bytes).sum::<usize>() < 64 << 10;
        let cut = move || found.iter().map(|(scanned, usable)| scanned.slices_of(usable, span)).flatten_ok().collect();
        let slices: Result<Slices, ReadError> = if is_few { cut() } else { store::blocking(cut).await };
        slices.map(Some)
    }

    /// It may queue here and on the holders for longer than the runs take.
    async fn scan_unless_covered<T>(
        self: &Arc<Self>,
        plan: Plan,
        span: Span,
        turn: impl Future<Output = T>,
        quota: Quota<'_>,
    ) -> Result<Option<Vec<(Arc<Scanned>, Spans)>>, ReadError> {
        let covered = until_covered(&self.remote, plan.view.clone(), plan.key.0, span, plan.rest.clone());
        let scan = async {
            let _turn = turn.await;
            self.scan_rest(plan, quota).await
        };
        tokio::select! {
            biased;
            found = scan => found.map(Some),
            () = covered => Ok(None),
        }
    }

    /// Gives scans that have all of the plan's holes, with the blocks to take from each.
    async fn scan_rest(
        self: &Arc<Self>,
        plan: Plan,
        quota: Quota<'_>,
    ) -> Result<Vec<(Arc<Scanned>, Spans)>, ReadError> {
        let Plan { view, key, memo, accounts, mut recalled, rest, located, class, most_bytes, .. } = plan;
        // The scan that this one waited for may have been the same.
        let (more, blocks) = memo.recall(&rest);
        recalled.extend(more);
        if blocks.0.is_empty() {
            return Ok(recalled);
        }
        let scanning = self.scanning(&view, key.0, Legs::of(&accounts.addresses, most_bytes), class);
        let targets = scan::targets(&view, &located.intersect(&blocks).0);
        let all_pages: u64 = targets.iter().map(|target| target.pages).sum();
        let (mut replies, mut slices) = (scanning.run(targets), Vec::new());
        let (mut pages, mut bytes, mut granted) = (0, 0, self.memos.scan_bytes / FREE_PART);
        while let Some(reply) = replies.next().await {
            let found = reply.map(|reply| {
                for (target, more) in reply {
                    (pages, bytes) = (pages + target.pages, bytes + Legs::bytes(&more));
                    slices.extend(more);
                }
            });
            let foreseen = bytes.saturating_mul(all_pages) / pages.max(1);
            let overflow = match found {
                Err(ReadError::TooLarge(of_call)) => Some(foreseen.max(bytes + of_call)),
                found => found.map(|()| most_bytes.is_some_and(|most| bytes > most).then_some(foreseen))?,
            };
            if let Some(bytes) = overflow {
                memo.note_overflow(blocks, bytes);
                self.memos.keep_claimable(key, &memo);
                return Err(ReadError::TooLarge(bytes));
            } else if bytes > granted && !quota(bytes - granted) {
                return Err(ReadError::TooLarge(foreseen));
            }
            granted = granted.max(bytes);
        }
        let lasting = Spans(blocks.within(Span::new(0, view.log.frontier)).collect());
        let bytes = bytes as usize + 2 * size_of_val(&*blocks.0);
        let scanned = Arc::new(Scanned { bytes, blocks: blocks.clone(), lasting, slices });
        self.memos.remember(key, &memo, scanned.clone());
        recalled.push((scanned, blocks));
        Ok(recalled)
    }
}

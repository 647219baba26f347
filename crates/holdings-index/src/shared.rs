//! What is summed directly for a fund of many wallets is summed once, for all its tokens and all its questions.
//!
//! That is all of its history until it has stored sums, and the blocks after those from then on.
//!
//! A *piece* of that work outlives the question that began it, and counts against that user until it ends. So a question waits
//! for a permit first, and one that is dropped meanwhile leaves nothing behind.

use crate::definition::{Definition, Key};
use crate::direct::{Direct, Room};
use crate::order::{Detail, Extent, Focus};
use crate::overdrafts::{Listed, Seen, Watch};
use crate::section::{self, Excerpt};
use crate::{HoldingsError, cpu, sums};
use accounts::{Family, TokenRange, patience::Patience};
use admission::{FairSemaphore, Permit};
use corvid::{Height, Span};
use futures::future::{self, BoxFuture, FutureExt, try_join_all};
use itertools::Itertools;
use ledger::{FileId, IndexGeneration, Ownership, State, View};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

const MOST_PIECES: usize = 1024;

/// The pieces that may be under way for one user, and for all.
const UNFINISHED: (usize, usize) = (64, 256);

/// A piece whose blocks have so many events counts as so many.
const LONG_EVENTS: u64 = 1 << 18;
const LONG_WEIGHT: usize = 16;

/// A piece is given up if nobody has asked for it for so long.
const UNWANTED: Duration = Duration::from_secs(30);

/// A piece that is too large for the memory stays this long after its last use, if it is the largest. Each range of its
/// tokens would otherwise make it again.
const GRACE: Duration = Duration::from_secs(60);

/// A piece has so many of each wallet's later stakes. Every one costs a posting or two for each of the wallet's assets.
const STAKES_AHEAD: usize = 2;

/// If one wallet has more stakes between a piece's blocks and its bound, the piece sums what they carry, and serves only that period.
const MANY_STAKES: usize = 8;

type Outcome = future::Shared<BoxFuture<'static, Result<Made, HoldingsError>>>;

type Made = (Vec<Excerpt>, Vec<Arc<Seen>>);

/// The postings of all tokens from some blocks.
struct Piece {
    key: (Key, Family, IndexGeneration),
    extent: Extent,
    until: Height,
    period_start: Option<Height>,
    branch: Option<FileId>,
    /// The rules by which its wallets were watched.
    listed: Listed,
    outcome: Outcome,
    wanted: Arc<Wanted>,
}

/// When a piece was last asked for. Each question that waits for it has a clone, and so do the piece and its work.
type Wanted = Mutex<Instant>;

impl Piece {
    /// `None` until it has been made.
    fn bytes(&self) -> Option<usize> {
        let of = |(excerpts, seen): &Made| {
            excerpts.iter().map(|it| it.section.len()).chain(seen.iter().map(|it| it.bytes())).sum()
        };
        Some(self.outcome.peek()?.as_ref().map_or(0, of))
    }

    /// Where it ends, and what a question keeps while it waits.
    fn ask(&self) -> (Height, Outcome, Arc<Wanted>) {
        *self.wanted.lock() = Instant::now();
        (self.extent.span.end, self.outcome.clone(), self.wanted.clone())
    }

    /// Whether it has the first half of the extent, or more. A moving tip so adds few pieces to a question.
    fn begins(&self, view: &State, extent: Extent, focus: &Focus) -> bool {
        let Extent { span, detail, tokens, .. } = self.extent;
        span.start == extent.span.start
            && (extent.span.len().div_ceil(2)..=extent.span.len()).contains(&span.len())
            && (detail == extent.detail || detail == Detail::Sums)
            && tokens.has_items >= extent.tokens.has_items
            && match self.period_start {
                Some(_) => (self.period_start, self.until) == (focus.period_start, focus.until),
                None => self.until >= focus.until,
            }
            && self.branch.is_none_or(|it| view.log.segment_at(span.last()).is_some_and(|last| last.events == it))
            && focus
                .watch
                .as_ref()
                .filter(|_| extent.family == Family::Balances)
                .is_none_or(|it| it.is_served_by(&self.listed))
    }
}

pub struct Shared {
    accounts: Arc<accounts::Reader>,
    most_bytes: usize,
    room: Room,
    pieces: Mutex<Vec<Piece>>,
    unfinished: FairSemaphore,
}

impl Shared {
    pub fn new(accounts: Arc<accounts::Reader>, most_bytes: usize, room: Room) -> Self {
        Self {
            accounts,
            most_bytes,
            room,
            pieces: Mutex::default(),
            unfinished: FairSemaphore::new(UNFINISHED.0, UNFINISHED.1),
        }
    }

    /// They have at least what takes effect by [`Focus::until`]. If they are not ready in time, the work goes on.
    pub async fn excerpts(
        self: &Arc<Self>,
        view: &View,
        definition: &Arc<Definition>,
        (extent, focus): (Extent, &Focus),
        patience: Patience<'_>,
    ) -> Result<Vec<Excerpt>, HoldingsError> {
        let all = async {
            let (mut rest, mut outcomes) = (extent, Vec::new());
            while !rest.span.is_empty() {
                let (end, outcome, wanted) = self.first_piece(view, definition, rest, focus).await;
                outcomes.push(outcome.map(move |outcome| (outcome, wanted).0));
                rest.span.start = end;
            }
            try_join_all(outcomes).await
        };
        let (all, seen): (Vec<_>, Vec<_>) = patience.within(all).await??.into_iter().unzip();
        focus.watch_of(definition, extent.family).inspect(|it| it.note_seen(definition, &seen.concat()));
        let all = all.concat();
        let bytes = all.iter().map(|it| it.section.len()).sum::<usize>() / extent.tokens.in_whole();
        let cut = move |it: Excerpt| Ok(Excerpt { section: section::cut(it.section, extent.tokens)?, ..it });
        cpu::compute(bytes, extent.tokens, move || all.into_iter().map(cut).collect()).await
    }

    /// The first blocks of the extent, if they have been summed or are being summed.
    pub fn begun(&self, view: &State, definition: &Definition, extent: Extent, focus: &Focus) -> Option<Span> {
        longest(&self.pieces.lock(), view, definition, extent, focus).map(|piece| piece.extent.span)
    }

    /// One that is known, or else a new one, and where it ends.
    async fn first_piece(
        self: &Arc<Self>,
        view: &View,
        definition: &Arc<Definition>,
        extent: Extent,
        focus: &Focus,
    ) -> (Height, Outcome, Arc<Wanted>) {
        if let Some(piece) = longest(&self.pieces.lock(), view, definition, extent, focus) {
            return piece.ask();
        }
        // Certified blocks are kept apart from those that a fork may replace.
        let (Span { start, end }, certified) = (extent.span, view.log.watermark_end());
        let span = Span::new(start, if start < certified { end.min(certified) } else { end });
        let weight = if sums::events_in(view, span, LONG_EVENTS) < LONG_EVENTS { 1 } else { LONG_WEIGHT };
        let permit = self.unfinished.acquire(&admission::current_user(), weight).await;

        let mut pieces = self.pieces.lock();
        if let Some(piece) = longest(&pieces, view, definition, extent, focus) {
            return piece.ask();
        }
        let tokens = TokenRange { has_items: extent.tokens.has_items, ..TokenRange::ALL };
        pieces.push_mut(self.begin(view, definition, Extent { span, tokens, ..extent }, focus, permit)).ask()
    }

    fn begin(
        self: &Arc<Self>,
        view: &View,
        definition: &Arc<Definition>,
        extent: Extent,
        asked: &Focus,
        permit: Permit,
    ) -> Piece {
        let (key, span) = ((definition.key, extent.family, view.index_generation), extent.span);
        let branch =
            view.log.segment_at(span.last()).filter(|_| span.start >= view.log.watermark_end()).map(|last| last.events);
        let period_start = asked.period_start.filter(|_| has_many_stakes(definition, span.end, asked.until));
        let until = if period_start.is_some() { asked.until } else { reach(definition, asked.until) };

        let of_list = || Arc::new(view.tokens.rules(view.tokens.version).collect());
        let listed: Listed = asked.watch.as_ref().map_or_else(of_list, |it| it.listed.clone());
        let watch = Watch::new(listed.clone(), [definition.key]);

        let (this, view, definitions) = (self.clone(), view.clone(), [definition.clone()]);
        let (wanted, (sender, outcome)) = (Arc::new(Mutex::new(Instant::now())), oneshot::channel());
        let outcome =
            outcome.map(|it| it.unwrap_or_else(|_| Err(HoldingsError::Unavailable("a sum has failed".into()))));
        let outcome = outcome.boxed().shared();
        let (unwanted, known) = (until_unwanted(wanted.clone()), outcome.clone());
        drop(admission::outlive(permit, async move {
            let (accounts, focus) =
                (&*this.accounts, &Focus { period_start, watch: Some(watch.clone()), ..Focus::until(until) });
            let seen = || watch.take(&definitions[0]).expect("it is watched").seen;
            let direct = Direct { accounts, view: &view, definitions: &definitions, extent, focus, room: this.room };
            let excerpts = tokio::select! {
                all = direct.excerpts() => all.map(|mut all| (all.remove(0), seen())),
                () = unwanted => Err(HoldingsError::NotReady("the answer".into())),
            };
            sender.send(excerpts).ok();
            // Only now does its size show.
            known.await.ok();
            this.make_room();
        }));
        Piece { key, extent, until, period_start, branch, listed, outcome, wanted }
    }

    /// Drops those that failed, and those that were used longest ago.
    fn make_room(&self) {
        let mut pieces = self.pieces.lock();
        pieces.retain(|piece| !piece.outcome.peek().is_some_and(Result::is_err));
        pieces.sort_by_cached_key(|piece| std::cmp::Reverse(*piece.wanted.lock()));
        let spared = pieces.iter().position_max_by_key(|it| it.bytes().filter(|_| it.wanted.lock().elapsed() < GRACE));
        let (mut places, mut total) = (0.., 0);
        pieces.retain(|piece| {
            let place = places.next();
            let Some(bytes) = piece.bytes().filter(|_| place != spared) else { return true };
            total += bytes;
            total <= self.most_bytes && place < Some(MOST_PIECES)
        });
    }
}

/// Of those that begin the extent and have not failed.
fn longest<'a>(
    pieces: &'a [Piece],
    view: &State,
    definition: &Definition,
    extent: Extent,
    focus: &Focus,
) -> Option<&'a Piece> {
    let key = (definition.key, extent.family, view.index_generation);
    let has_failed = |piece: &Piece| piece.outcome.peek().is_some_and(Result::is_err);
    let known = pieces.iter().filter(|it| it.key == key && it.begins(view, extent, focus) && !has_failed(it));
    known.max_by_key(|piece| piece.extent.span.end)
}

/// How far beyond `until` a piece has what wallets bring and take, so that it serves questions about later blocks too.
fn reach(definition: &Definition, until: Height) -> Height {
    let too_far =
        |stakes: &[Ownership]| stakes.iter().map(|it| it.from_block).filter(|&it| it > until).nth(STAKES_AHEAD);
    definition.stakes.chunk_by(|a, b| a.wallet == b.wallet).filter_map(too_far).min().map_or(Height::MAX, |it| it - 1)
}

/// Whether one wallet joins over [`MANY_STAKES`] times from `first` through `last`.
fn has_many_stakes(definition: &Definition, first: Height, last: Height) -> bool {
    let has_many = |stakes: &[Ownership]| {
        stakes.iter().filter(|it| (first..=last).contains(&it.from_block)).nth(MANY_STAKES).is_some()
    };
    definition.stakes.chunk_by(|a, b| a.wallet == b.wallet).any(has_many)
}

async fn until_unwanted(wanted: Arc<Wanted>) {
    while Arc::strong_count(&wanted) > 2 || wanted.lock().elapsed() < UNWANTED {
        sleep(UNWANTED / 4).await;
    }
}

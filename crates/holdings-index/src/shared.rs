//! What is summed directly for a fund of many wallets is summed once, for all its tokens and all its questions.
//!
//! That is all of its history until it has stored sums, and the blocks after those from then on.

use crate::definition::{Definition, Key};
use crate::direct::{Direct, Room};
use crate::order::{Detail, Extent, Focus};
use crate::section::{self, Excerpt};
use crate::{HoldingsError, cpu};
use accounts::{Family, TokenRange, patience::Patience};
use corvid::{Height, Span};
use futures::future::{self, BoxFuture, FutureExt, try_join_all};
use itertools::Itertools;
use ledger::{FileId, IndexGeneration, Ownership, State, View};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const MOST_PIECES: usize = 1024;

/// With so many under way, no more is begun.
const MOST_UNFINISHED: usize = 256;

/// A piece that is too large for the memory stays this long after its last use, if it is the largest. Each range of its
/// tokens would otherwise make it again.
const GRACE: Duration = Duration::from_secs(60);

/// A piece has so many of each wallet's later stakes. Every one costs a posting or two for each of the wallet's assets.
const STAKES_AHEAD: usize = 2;

type Outcome = future::Shared<BoxFuture<'static, Result<Vec<Excerpt>, HoldingsError>>>;

/// The postings of all tokens from some blocks.
struct Piece {
    key: (Key, Family, IndexGeneration),
    extent: Extent,
    until: Height,
    branch: Option<FileId>,
    outcome: Outcome,
    used: Instant,
}

impl Piece {
    /// `None` until it has been made.
    fn bytes(&self) -> Option<usize> {
        Some(self.outcome.peek()?.iter().flatten().map(|excerpt| excerpt.section.len()).sum())
    }

    /// Whether it has the first half of the extent, or more. A moving tip so adds few pieces to a question.
    fn begins(&self, view: &State, extent: Extent, until: Height) -> bool {
        let Extent { span, detail, tokens, .. } = self.extent;
        span.start == extent.span.start
            && (extent.span.len().div_ceil(2)..=extent.span.len()).contains(&span.len())
            && (detail == extent.detail || detail == Detail::Sums)
            && tokens.has_items >= extent.tokens.has_items
            && self.until >= until
            && self.branch.is_none_or(|it| view.log.segment_at(span.last()).is_some_and(|last| last.events == it))
    }
}

pub struct Shared {
    accounts: Arc<accounts::Reader>,
    most_bytes: usize,
    room: Room,
    pieces: Mutex<Vec<Piece>>,
}

impl Shared {
    pub fn new(accounts: Arc<accounts::Reader>, most_bytes: usize, room: Room) -> Self {
        Self { accounts, most_bytes, room, pieces: Mutex::default() }
    }

    /// They have at least what takes effect by `until`. If they are not ready in time, the work goes on.
    pub async fn excerpts(
        self: &Arc<Self>,
        view: &View,
        definition: &Arc<Definition>,
        (extent, until): (Extent, Height),
        patience: Patience<'_>,
    ) -> Result<Vec<Excerpt>, HoldingsError> {
        let (mut rest, mut outcomes) = (extent, Vec::new());
        while !rest.span.is_empty() {
            let (end, outcome) = self.first_piece(view, definition, rest, until).ok_or_else(not_ready)?;
            outcomes.push(outcome);
            rest.span.start = end;
        }
        let all = patience.within(try_join_all(outcomes)).await??.concat();
        let bytes = all.iter().map(|it| it.section.len()).sum::<usize>() / extent.tokens.in_whole();
        let cut = move |it: Excerpt| Ok(Excerpt { section: section::cut(it.section, extent.tokens)?, ..it });
        cpu::compute(bytes, extent.tokens, move || all.into_iter().map(cut).collect()).await
    }

    /// The first blocks of the extent, if they have been summed or are being summed.
    pub fn begun(&self, view: &State, definition: &Definition, extent: Extent, until: Height) -> Option<Span> {
        longest(&mut self.pieces.lock(), view, definition, extent, until).map(|piece| piece.extent.span)
    }

    /// One that is known, or else a new one, and where it ends. `None` if too many are under way.
    fn first_piece(
        self: &Arc<Self>,
        view: &View,
        definition: &Arc<Definition>,
        extent: Extent,
        until: Height,
    ) -> Option<(Height, Outcome)> {
        let (key, mut pieces) = ((definition.key, extent.family, view.index_generation), self.pieces.lock());
        if let Some(piece) = longest(&mut pieces, view, definition, extent, until) {
            piece.used = Instant::now();
            return Some((piece.extent.span.end, piece.outcome.clone()));
        }
        if pieces.iter().filter(|piece| piece.outcome.peek().is_none()).count() >= MOST_UNFINISHED {
            return None;
        }
        // Certified blocks are kept apart from those that a fork may replace.
        let (Span { start, end }, certified) = (extent.span, view.log.watermark_end());
        let span = Span::new(start, if start < certified { end.min(certified) } else { end });
        let branch = view.log.segment_at(span.last()).filter(|_| start >= certified).map(|last| last.events);
        let extent =
            Extent { span, tokens: TokenRange { has_items: extent.tokens.has_items, ..TokenRange::ALL }, ..extent };
        let until = reach(definition, until);

        let (accounts, view, definitions) = (self.accounts.clone(), view.clone(), [definition.clone()]);
        let room = self.room;
        let work = tokio::spawn(async move {
            let (accounts, view, definitions, focus) = (&*accounts, &view, &definitions, &Focus::until(until));
            Ok(Direct { accounts, view, definitions, extent, focus, room }.excerpts().await?.remove(0))
        });
        let outcome = work.map(|it| it.unwrap_or_else(|error| Err(HoldingsError::Unavailable(error.to_string()))));
        let (outcome, this) = (outcome.boxed().shared(), self.clone());
        tokio::spawn(outcome.clone().map(move |_| this.make_room()));
        pieces.push(Piece { key, extent, until, branch, outcome: outcome.clone(), used: Instant::now() });
        Some((span.end, outcome))
    }

    /// Drops those that failed, and those that were used longest ago.
    fn make_room(&self) {
        let mut pieces = self.pieces.lock();
        pieces.retain(|piece| !piece.outcome.peek().is_some_and(Result::is_err));
        pieces.sort_by_key(|piece| std::cmp::Reverse(piece.used));
        let spared = pieces.iter().position_max_by_key(|it| it.bytes().filter(|_| it.used.elapsed() < GRACE));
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
    pieces: &'a mut [Piece],
    view: &State,
    definition: &Definition,
    extent: Extent,
    until: Height,
) -> Option<&'a mut Piece> {
    let key = (definition.key, extent.family, view.index_generation);
    let has_failed = |piece: &Piece| piece.outcome.peek().is_some_and(Result::is_err);
    let known = pieces.iter_mut().filter(|it| it.key == key && it.begins(view, extent, until) && !has_failed(it));
    known.max_by_key(|piece| piece.extent.span.end)
}

/// How far beyond `until` a piece has what wallets bring and take, so that it serves questions about later blocks too.
fn reach(definition: &Definition, until: Height) -> Height {
    let too_far =
        |stakes: &[Ownership]| stakes.iter().map(|it| it.from_block).filter(|&it| it > until).nth(STAKES_AHEAD);
    definition.stakes.chunk_by(|a, b| a.wallet == b.wallet).filter_map(too_far).min().map_or(Height::MAX, |it| it - 1)
}

fn not_ready() -> HoldingsError {
    HoldingsError::NotReady("the answer".into())
}

//! Walks a subject's single postings in chain order, a window of blocks at a time.

use crate::HoldingsError;
use crate::parts::Asked;
use crate::tokens::Tokens;
use accounts::token_range::TokenRange;
use corvid::{Asset, Height, Span};
use holdings_index::cpu::compute;
use holdings_index::plan::Detail;
use holdings_index::posting::Posting;
use holdings_index::section::Excerpt;
use ledger::State;
use locator::overlap;

/// About the most postings in a window, wanted or not.
const WINDOW_POSTINGS: u64 = 1 << 17;

/// How many blocks ahead the first look goes, for a subject that holds very many tokens. Each goes further.
const FIRST_HORIZON: u64 = 1 << 10;
const HORIZON_GROWTH: u64 = 8;

pub struct Legs<'a> {
    asked: &'a Asked,
    tokens: &'a Tokens,
    shard: TokenRange,
    horizon: u64,
    survey: Survey,
    /// The end of the blocks walked so far.
    pub end: Height,
}

/// How the blocks before `end` are cut into windows.
///
/// Widths are in the chain's events. A fund's share of those changes far less over history than its rate per block does.
#[derive(Clone, Copy, Default)]
struct Survey {
    end: Height,
    /// Of the next window. Each is twice as wide as the last, which fell short.
    width: u64,
    most_width: u64,
}

impl<'a> Legs<'a> {
    /// Given `only`, the windows may lack other tokens.
    pub fn new(asked: &'a Asked, tokens: &'a Tokens, start: Height, only: Option<Asset>) -> Self {
        let shard = only.map_or(TokenRange::ALL, |only| asked.shard_of(&only.token));
        let horizon = if shard == TokenRange::ALL && asked.shards.len() > 1 { FIRST_HORIZON } else { u64::MAX };
        Self { asked, tokens, shard, horizon, survey: Survey::default(), end: start }
    }

    /// The excerpts of the next window, which is cut to have about `count` wanted postings. `None` once the bound is passed.
    pub async fn next(
        &mut self,
        count: usize,
        is_wanted: impl Fn(Asset, &Posting) -> bool + Send + 'static,
    ) -> Result<Option<Vec<Excerpt>>, HoldingsError> {
        if self.end > self.asked.as_of.block {
            return Ok(None);
        }
        if self.end >= self.survey.end {
            self.look_ahead(count, is_wanted).await?;
        }
        let Survey { end, width, most_width } = self.survey;
        let window =
            Span::new(self.end, end_after(&self.asked.as_of.view, Span::new(self.end, end), width.min(most_width)));
        (self.end, self.survey.width) = (window.end, width.saturating_mul(2));
        self.asked.gather(self.shard, window, Detail::Legs).await.map(Some)
    }

    /// Sums keep their first block and their count. So a quiet start is crossed in one step, and the mean rate is known.
    async fn look_ahead(
        &mut self,
        count: usize,
        is_wanted: impl Fn(Asset, &Posting) -> bool + Send + 'static,
    ) -> Result<(), HoldingsError> {
        let rest = Span::new(self.end, self.end.saturating_add(self.horizon).min(self.asked.as_of.block + 1));
        self.horizon = self.horizon.saturating_mul(HORIZON_GROWTH);
        let (ahead, tokens) = (self.asked.gather(self.shard, rest, Detail::SUMS).await?, self.tokens.clone());
        let survey = merging(ahead, move |ahead| {
            let (mut first, mut wanted, mut all) = (rest.end, 0u64, 0u64);
            let merged = tokens.merge(ahead, |asset, _, postings| {
                for posting in postings {
                    all += posting.count.unsigned_abs();
                    if is_wanted(asset, posting) {
                        (first, wanted) = (first.min(posting.source), wanted + posting.count.unsigned_abs());
                    }
                }
            });
            merged.map(|()| (first, wanted, all))
        });
        let (first, wanted, all) = survey.await?;
        let (view, rest) = (&self.asked.as_of.view, Span::new(first, rest.end));
        let events: u64 = weighed(view, rest).map(|(_, events)| events).sum();
        let events_for = |count: u64, of: u64| events.saturating_mul(count).div_ceil(of.max(1));
        let (width, most_width) = (events_for(count as u64 / 4 * 5 + 4, wanted), events_for(WINDOW_POSTINGS, all));
        // Where few of the postings are wanted, another look may cross many windows.
        let end = if width > most_width { end_after(view, rest, most_width) } else { rest.end };
        (self.end, self.survey) = (first, Survey { end, width, most_width });
        Ok(())
    }
}

/// Runs `work`, which merges the excerpts. That holds all of a contract's items at once, so only a few large ones run together.
pub async fn merging<T: Send + 'static>(
    excerpts: Vec<Excerpt>,
    work: impl FnOnce(&[Excerpt]) -> T + Send + 'static,
) -> T {
    compute(excerpts.iter().map(|it| it.section.len()).sum(), TokenRange::ALL, move || work(&excerpts)).await
}

/// Each segment's blocks in `span`, with about their events. None has less than one.
fn weighed(view: &State, span: Span) -> impl Iterator<Item = (Span, u64)> {
    view.log.segments_in(span).map(move |segment| {
        let part = overlap(segment.span(), span);
        (part, 1 + segment.summary.stored_events * part.len() / segment.span().len())
    })
}

/// The end of the first blocks of `span` that have about so many events. There is at least one, if `span` has any.
fn end_after(view: &State, span: Span, mut events: u64) -> Height {
    for (part, theirs) in weighed(view, span) {
        if events <= theirs {
            return part.end.min(part.start + (part.len() * events).div_ceil(theirs).max(1));
        }
        events -= theirs;
    }
    span.end
}

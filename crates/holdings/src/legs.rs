//! Walks a subject's single postings in chain order, a window of blocks at a time.

use crate::HoldingsError;
use crate::parts::Asked;
use crate::tokens::Tokens;
use accounts::{Family, TokenRange};
use corvid::{Address, Asset, Height, Span};
use holdings_index::cpu::compute;
use holdings_index::gather::{Order, Pace};
use holdings_index::order::{Detail, Kinds};
use holdings_index::posting::Posting;
use holdings_index::section::Excerpt;

/// About the most postings in a window, wanted or not, and what each takes.
const WINDOW_POSTINGS: u64 = 1 << 17;
const POSTING_BYTES: u64 = 16;

/// A window is this many times the last, which fell short.
const GROWTH: u64 = 4;

/// If less than one in so many postings is wanted, a survey looks so many times as far ahead as the walk has come.
const SPARSE: u64 = 16;

/// A survey that finds more tokens does not narrow the windows to them.
const MOST_SOUGHT: usize = 4096;

pub struct Legs<'a> {
    asked: &'a Asked,
    tokens: &'a Tokens,
    /// Of all the blocks to walk.
    order: Order,
    pace: Pace,
    /// How many postings were wanted of the last window, and about how many it had.
    last: Option<(usize, u64)>,
    /// The block below which only some tokens have wanted postings, and those if they are few.
    surveyed: (Height, Option<Vec<Address>>),
    /// The end of the blocks walked so far.
    pub end: Height,
}

impl<'a> Legs<'a> {
    /// The windows may lack the postings of other kinds, and of other tokens than `only`.
    pub fn new(asked: &'a Asked, tokens: &'a Tokens, start: Height, (only, kinds): (Option<Asset>, Kinds)) -> Self {
        let shard = TokenRange { has_items: kinds != Kinds::COUNTS, ..TokenRange::ALL };
        let mut order = asked.order(shard, Span::new(start, asked.as_of.block + 1), Detail::Legs);
        order.focus.kinds = kinds;
        let order = order.narrowed_to(only.map(|only| vec![only.token]));
        Self { asked, tokens, order, pace: Pace { legs: 0, blocks: 0 }, last: None, surveyed: (0, None), end: start }
    }

    /// The excerpts of the next window, which is cut to have about `count` wanted postings. `None` once the bound is passed.
    pub async fn next(
        &mut self,
        count: usize,
        is_wanted: impl Fn(Asset, &Posting) -> bool + Send + 'static,
    ) -> Result<Option<Vec<Excerpt>>, HoldingsError> {
        let gatherer = &self.asked.service.gatherer;
        let read = |order, pace| async move {
            let (window, excerpts) = gatherer.first_legs(&order, pace).await?;
            Ok((window, excerpts.iter().map(|it| it.section.len() as u64).sum::<u64>() / POSTING_BYTES, excerpts))
        };
        self.next_by(count, is_wanted, read).await
    }

    /// The same in any form. `read` gives the first blocks of an order's span, about how many legs those have, and the legs.
    pub async fn next_by<T, F: Future<Output = Result<(Span, u64, Vec<T>), HoldingsError>>>(
        &mut self,
        count: usize,
        is_wanted: impl Fn(Asset, &Posting) -> bool + Send + 'static,
        read: impl FnOnce(Order, Pace) -> F,
    ) -> Result<Option<Vec<T>>, HoldingsError> {
        if self.end >= self.order.span.end {
            return Ok(None);
        }
        let is_sparse = |(wanted, had): (usize, u64)| wanted.saturating_sub(count) as u64 * SPARSE < had;
        if self.end >= self.surveyed.0 && self.last.is_some_and(is_sparse) {
            self.survey(is_wanted).await?;
            return Ok(Some(Vec::new()));
        }
        let (end, sought) =
            if self.end < self.surveyed.0 { self.surveyed.clone() } else { (self.order.span.end, None) };
        let order = Order { span: Span::new(self.end, end), ..self.order.clone() }.narrowed_to(sought);
        self.pace.legs = (self.pace.legs * GROWTH).max(count as u64 / 4 * 5 + 8).min(WINDOW_POSTINGS);
        let (window, had, legs) = read(order, self.pace).await?;
        self.pace.blocks = if had * GROWTH < WINDOW_POSTINGS { window.len() * GROWTH } else { window.len() / 2 };
        (self.end, self.last) = (window.end, Some((count, had.max(self.pace.legs))));
        Ok(Some(legs))
    }

    /// Sums show which tokens have wanted postings ahead, and a block before which there is none.
    async fn survey(
        &mut self,
        is_wanted: impl Fn(Asset, &Posting) -> bool + Send + 'static,
    ) -> Result<(), HoldingsError> {
        let all = self.order.span;
        let span = Span::new(self.end, all.end.min(self.end + (self.end - all.start) * SPARSE));
        let detail = if self.order.focus.kinds == Kinds::COUNTS { Detail::Net } else { Detail::Sums };
        let (order, tokens) = (Order { span, detail, ..self.order.clone() }, self.tokens.clone());
        let ahead = self.asked.service.gatherer.of_family(&order, Family::Balances).await?.remove(0);
        let survey = merging(ahead, move |ahead| {
            let (mut first, mut sought) = (span.end, Vec::new());
            let merged = tokens.merge(ahead, |asset, _, postings| {
                let Some(own) = postings.iter().filter(|it| is_wanted(asset, it)).map(|it| it.source).min() else {
                    return;
                };
                first = first.min(own);
                sought.extend((sought.last() != Some(&asset.token)).then_some(asset.token));
            });
            merged.map(|()| (first, sought))
        });
        let (first, sought) = survey.await?;
        (self.end, self.surveyed) = (first, (span.end, (sought.len() <= MOST_SOUGHT).then_some(sought)));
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

//! Picks the wanted events from pages that a [`Search`](super::search::Search) has fetched. Pure CPU.

use super::search::{Outcomes, Query};
use super::sieve::Sieve;
use crate::decode::Code;
use crate::events::{Outline, PARTIES, Page};
use crate::pages::File;
use crate::{Damage, lanes, outcomes};
use ledger::Contracts;
use std::collections::VecDeque;
use std::sync::Arc;

/// All of a page's values are unpacked if one in so many of its events is wanted.
const WHOLE: usize = 12;
/// With one in so many, the wanted values already lie in most of the bytes that would be read for all.
const DENSE: usize = 64;

/// Some pages, with all that the search needs of them.
pub struct Step {
    pub(super) query: Arc<Query>,
    pub(super) outcomes: Outcomes,
    pub(super) events: File,
    /// The outcomes file, if there is one.
    pub(super) apart: Option<File>,
    pub(super) contracts: Contracts,
    /// Whether much of the page before these was needed.
    pub(super) is_dense: bool,
    /// The first pages, which were fetched whole. Each is unpacked only in its turn, so that it is still in the cache.
    pub(super) whole: VecDeque<usize>,
    /// The others, whose outlines have told what to fetch.
    pub(super) picked: VecDeque<Unfilled>,
}

/// A page without its values, and the events of it that may be wanted.
pub struct Unfilled {
    nth: usize,
    pub page: Page,
    numbers: Vec<u32>,
    /// `None` if they can be told only from the values.
    outcomes: Option<Vec<Code>>,
}

/// Some events of one page, by their numbers in it.
#[derive(Clone, Copy)]
pub struct Picked<'a> {
    pub page: &'a Page,
    pub numbers: &'a [u32],
    /// By the events' numbers, if the search keeps the skipped ones.
    pub outcomes: &'a [Code],
}

impl Step {
    /// Gives a page with any events that may be wanted, and whether they are so many that pages are best fetched whole.
    pub fn pick(&self, nth: usize) -> Result<Option<(Unfilled, bool)>, Damage> {
        let sieves = &self.query.sieves;
        self.pick_by(nth, !self.is_dense && !sieves.is_empty() && sieves.iter().all(Sieve::is_fine))
    }

    fn pick_by(&self, nth: usize, is_sparse: bool) -> Result<Option<(Unfilled, bool)>, Damage> {
        let Query { span, keep, sieves, .. } = &*self.query;
        let (chunks, read) = (self.events.page(nth), if is_sparse { Outline::read_unplaced } else { Outline::read });
        let mut outline = read(&chunks, self.query.needs_of(chunks.cut.span))?;
        let ranks: Option<Vec<_>> = sieves.iter().map(|sieve| sieve.ranks(&chunks, &outline)).collect();
        let ranks = ranks.ok_or_else(|| chunks.damage(PARTIES))?;
        if sieves.iter().zip(&ranks).any(|(sieve, ranks)| ranks.is_empty() && !sieve.is_by_transaction()) {
            return Ok(None);
        } else if is_sparse {
            outline = outline.placed(&chunks)?;
        }
        let mut sieved = sieves.iter().zip(&ranks).map(|(sieve, ranks)| sieve.candidates(&outline, ranks));
        let in_span = outline.events_in(*span);
        let mut numbers = match sieved.next() {
            Some(first) => first.into_iter().filter(|number| in_span.contains(number)).collect(),
            None => Vec::from_iter(in_span),
        };
        sieved.for_each(|others| numbers.retain(|number| others.binary_search(number).is_ok()));
        let mut keep_only = |flags: Vec<u32>| match numbers.len() == flags.len() {
            true => numbers = lanes::places(flags.iter().map(|&flag| flag == 1)),
            false => numbers.retain(|&number| flags[number as usize] == 1),
        };
        let mut outcomes = Some(Vec::new());
        match (&self.outcomes, keep) {
            (Outcomes::Unneeded, _) | (_, None) => {}
            (Outcomes::Decoded, _) => outcomes = None,
            (&Outcomes::ByShape(table), Some((decoder, _))) => {
                let takes = Vec::from_iter(outline.layouts.iter().map(|it| decoder.takes_all(table, &it.shape).into()));
                keep_only(lanes::look_up(&takes, &outline.shapes()));
            }
            (Outcomes::Stored(_), Some((decoder, keep))) => {
                let chunks = self.apart.as_ref().unwrap_or(&self.events).page(nth);
                let codes =
                    outcomes.insert(outcomes::read(&chunks, decoder.version(), &outline.layouts, &outline.shapes())?);
                keep_only(codes.iter().map(|&code| keep.takes(code).into()).collect());
            }
        }
        if numbers.is_empty() {
            return Ok(None);
        }
        if numbers.len() * WHOLE >= outline.cut.events as usize {
            if is_sparse {
                return self.pick_by(nth, false);
            }
            return Ok(Some((Unfilled { nth, page: outline.into_page(), numbers, outcomes }, true)));
        }
        let outcomes =
            outcomes.map(|all| numbers.iter().filter_map(|&number| all.get(number as usize).copied()).collect());
        let is_dense = numbers.len() * DENSE >= outline.cut.events as usize;
        let page = outline.into_page_of(&chunks, &numbers)?;
        Ok(Some((Unfilled { nth, numbers: Vec::from_iter(0..page.cut.events), page, outcomes }, is_dense)))
    }

    /// Gives the next page's events to `visit`, still packed, if there are any. It says whether a page was left.
    pub fn visit_next(&mut self, visit: impl FnOnce(Picked<'_>) -> Result<(), Damage>) -> Result<bool, Damage> {
        let next = match self.whole.pop_front() {
            Some(nth) => self.pick(nth)?.map(|(page, _)| page),
            None if self.picked.is_empty() => return Ok(false),
            None => self.picked.pop_front(),
        };
        let Some(Unfilled { nth, mut page, mut numbers, mut outcomes }) = next else { return Ok(true) };
        page.fill(&self.events.page(nth), &self.contracts)?;
        for sieve in &self.query.sieves {
            numbers = page.pick(numbers.into_iter(), |number| sieve.passes(&page, number));
        }
        if let (None, Some((decoder, keep))) = (&outcomes, &self.query.keep) {
            let codes = outcomes.insert(outcomes::decode(decoder, &page, &numbers)?);
            numbers = page.pick(numbers.into_iter(), |number| keep.takes(codes[number as usize]));
        }
        if !numbers.is_empty() {
            visit(Picked { page: &page, numbers: &numbers, outcomes: &outcomes.unwrap_or_default() })?;
        }
        Ok(true)
    }
}

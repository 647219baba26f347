//! Finds a segment's events by span, outcome and value, a few pages at a time.
//!
//! It narrows in steps: a page's tags rule out the page, its other narrow columns and its outcomes pick events, and only
//! the values of those are read.

use super::fetch::Remote;
use super::sieve::Sieve;
use crate::decode::Code;
use crate::events::{Needs, Outline, Page, WINDOW_BYTES};
use crate::pages::{Content, File};
use crate::{Damage, Decoder, Outcome, ReadError, Reader, lanes, outcomes};
use corvid::Span;
use futures::future::{OptionFuture, try_join};
use ledger::Contracts;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use store::blocking;

/// The most pages that are fetched at once: about 4 MB, which bounds a search's memory and is worth a round trip.
const STEP_PAGES: usize = 16;
/// Or this many bytes, when events are huge.
const STEP_BYTES: u64 = 4 << 20;
/// Each step may have this many times the pages of the one before, if the first has one, for a query that wants few rows.
const GROWTH: usize = 4;
/// The most events that are looked through on the caller's thread, for less than it costs to wake another.
const FEW_EVENTS: u32 = 16_384;
/// Sieves' columns are not read first while so many more pages have passed than not.
const COMMON_SURPLUS: i32 = 3;
/// All of a page's values are read if one in so many of its events is wanted.
const DENSE: usize = 12;

/// Which outcomes a search wants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    Table(u32),
    Skipped,
}

impl Keep {
    #[inline]
    fn takes(self, code: Code) -> bool {
        match self {
            Keep::Table(table) => code == Outcome::Decoded(table).code(),
            Keep::Skipped => code.is_skip(),
        }
    }
}

pub struct Query {
    pub span: Span,
    /// Unless all events are wanted, those that this decoder gives some outcomes.
    pub keep: Option<(Arc<Decoder>, Keep)>,
    pub needs: Needs,
    /// Events that a filter does not want may still pass.
    pub sieves: Vec<Sieve>,
    /// Whether the reader may well stop after a few rows.
    pub is_limited: bool,
}

/// Where a search finds the outcomes that it goes by.
enum Outcomes<'a> {
    /// It wants all events that its pages have.
    Unneeded,
    /// The shapes tell which events are of this table.
    ByShape(u32),
    /// In this column of the events file, or of their own.
    Stored(usize, Option<Remote<'a>>),
    Decoded,
}

pub struct Search<'a> {
    events: Remote<'a>,
    outcomes: Outcomes<'a>,
    contracts: &'a Contracts,
    query: Arc<Query>,
    pages: VecDeque<usize>,
    most_pages: usize,
    /// How many more pages have passed the sieves than not.
    surplus: i32,
    /// Whether the last page was needed whole, so that the next one's values are best read with its outline.
    is_dense: bool,
}

/// Some pages, with all that the search needs of them.
pub struct Step {
    query: Arc<Query>,
    events: File,
    contracts: Contracts,
    pages: std::vec::IntoIter<Unfilled>,
}

/// A page without its values, and the events of it that may be wanted.
struct Unfilled {
    nth: usize,
    page: Page,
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

impl<'a> Outcomes<'a> {
    /// Adds to the query's needs what that takes.
    async fn find(reader: Reader<'a>, events: &File, query: &mut Query) -> Result<Self, ReadError> {
        let Some((decoder, keep)) = &query.keep else { return Ok(Self::Unneeded) };
        if let Keep::Table(table) = *keep
            && decoder.is_told_by_shape(table)
        {
            query.needs.only_transfers = Outcome::Decoded(table) == Outcome::TRANSFER;
            query.needs.shape |= !query.needs.only_transfers;
            return Ok(if query.needs.only_transfers { Self::Unneeded } else { Self::ByShape(table) });
        }
        let Some(decoding) = reader.segment.decodings.get(&decoder.version()).filter(|_| !events.is_converted) else {
            query.needs = Needs { tx_hash: query.needs.tx_hash, ..Needs::ALL };
            return Ok(Self::Decoded);
        };
        query.needs.shape = true;
        let is_apart = decoding.outcomes != reader.segment.events;
        let own = OptionFuture::from(is_apart.then(|| Remote::open(reader, decoding.outcomes, Content::Outcomes)));
        let own = own.await.transpose()?;
        let file = own.as_ref().map_or(events, |own| &own.head);
        outcomes::check_cuts(file, events)?;
        Ok(Self::Stored(outcomes::column(&file.page(0), decoder.version())?, own))
    }
}

impl<'a> Search<'a> {
    pub async fn start(reader: Reader<'a>, mut query: Query) -> Result<Self, ReadError> {
        let (events, contracts) =
            (Remote::open(reader, reader.segment.events, Content::Events).await?, &reader.view.contracts);
        events.directory().check_contracts(contracts)?;
        let pages = events.directory().pages_in(query.span);
        let own = &events.directory().cuts[pages.clone()];
        let is_cut = own.first().is_some_and(|first| first.span.start < query.span.start)
            || own.last().is_some_and(|last| last.span.end > query.span.end);
        query.needs.blocks |= is_cut;
        query.sieves.iter_mut().for_each(|sieve| sieve.prepare(contracts, &mut query.needs));
        let mut outcomes = Outcomes::Unneeded;
        if !pages.is_empty() {
            outcomes = Outcomes::find(reader, &events.head, &mut query).await?;
            if query.needs.narrow_columns().is_empty() {
                // A count reads no page, but must not vouch for events that are lost just because their directory is cached.
                reader.store.read(events.listed, 0..1).await?;
            }
        }
        let most_pages = if query.is_limited { 1 } else { STEP_PAGES };
        let is_dense = query.sieves.is_empty() && matches!(outcomes, Outcomes::Unneeded) && !is_cut;
        Ok(Self {
            events,
            outcomes,
            contracts,
            query: query.into(),
            pages: pages.collect(),
            most_pages,
            surplus: 0,
            is_dense,
        })
    }

    /// Leaves out the pages whose blocks are not wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(Span) -> bool) {
        self.pages.retain(|&page| is_wanted(self.events.directory().cuts[page].span));
    }

    /// The next few pages, in chain order.
    ///
    /// One that this node has in memory comes alone. It is then read, checked and unpacked within one core's cache.
    pub async fn next(&mut self) -> Result<Option<Step>, ReadError> {
        let first = self.events.ranges(self.pages.front().copied().into_iter(), &self.first_columns());
        let most_pages = if self.events.fetch_cached(&first) { 1 } else { self.most_pages };
        self.step(most_pages).await
    }

    /// Whether so few pages pass the sieves that their columns are best read by themselves. A last one was probably located.
    fn is_rare(&self) -> bool {
        !self.query.sieves.is_empty() && self.surplus < COMMON_SURPLUS && self.pages.len() > 1
    }

    fn first_columns(&self) -> Vec<usize> {
        let of_sieves = self.query.sieves.iter().flat_map(|sieve| sieve.columns(self.query.needs.only_transfers));
        if self.is_rare() { of_sieves.collect() } else { self.outline_columns() }
    }

    fn outline_columns(&self) -> Vec<usize> {
        let mut columns = self.query.needs.narrow_columns();
        if let Outcomes::Stored(column, None) = self.outcomes {
            columns.push(column);
        }
        if self.is_dense {
            columns.extend(self.query.needs.wide_columns());
        }
        columns
    }

    async fn step(&mut self, most_pages: usize) -> Result<Option<Step>, ReadError> {
        let (query, is_rare, first_columns) = (self.query.clone(), self.is_rare(), self.first_columns());
        let mut pages = self.take_pages(most_pages);
        let (Some(&first), offered) = (pages.first(), pages.len()) else { return Ok(None) };
        let reach = if query.needs.addresses || query.needs.contract { WINDOW_BYTES } else { 0 };
        self.events.head.forget_before(self.events.directory().range(first, 0).start.saturating_sub(reach));
        if is_rare {
            self.fetch(self.events.ranges(pages.iter().copied(), &first_columns), offered).await?;
            for sieve in &query.sieves {
                let may_pass = |page| sieve.may_pass(&self.events.head.page(page), query.needs.only_transfers);
                let passing = pages.iter().filter_map(|&page| may_pass(page).map(|it| it.then_some(page)).transpose());
                pages = passing.collect::<Result<_, _>>()?;
            }
        }
        self.fetch_outlines(&pages).await?;
        let (mut unfilled, mut ranges) = (Vec::new(), Vec::new());
        self.is_dense = false;
        for nth in pages {
            if let Some((picked, is_whole)) = self.pick(nth)? {
                picked.page.add_ranges(&self.events.head.page(nth), &mut ranges);
                self.is_dense = is_whole;
                unfilled.push(picked);
            }
        }
        self.fetch(ranges, offered).await?;
        self.surplus = (self.surplus + 2 * unfilled.len() as i32 - offered as i32).clamp(0, 2 * COMMON_SURPLUS);
        let (events, contracts) = (self.events.head.clone(), self.contracts.clone());
        Ok(Some(Step { query, events, contracts, pages: unfilled.into_iter() }))
    }

    fn take_pages(&mut self, most: usize) -> Vec<usize> {
        let (mut pages, mut bytes, columns) = (Vec::new(), 0, self.query.needs.wide_columns());
        while let Some(page) = self.pages.pop_front_if(|_| bytes < STEP_BYTES && pages.len() < most) {
            bytes += self.events.ranges(page..page + 1, &columns).iter().map(|it| it.end - it.start).sum::<u64>();
            pages.push(page);
        }
        self.most_pages = STEP_PAGES.min(self.most_pages * GROWTH);
        pages
    }

    /// Reads the bytes of one page where it is asked, if it can.
    async fn fetch(&mut self, ranges: Vec<Range<u64>>, pages: usize) -> Result<(), ReadError> {
        if pages == 1 && self.events.fetch_cached(&ranges) { Ok(()) } else { self.events.fetch(&ranges).await }
    }

    async fn fetch_outlines(&mut self, pages: &[usize]) -> Result<(), ReadError> {
        let ranges = self.events.ranges(pages.iter().copied(), &self.outline_columns());
        let Outcomes::Stored(_, Some(outcomes)) = &mut self.outcomes else {
            return self.fetch(ranges, pages.len()).await;
        };
        // A file of outcomes has a few hundred bytes for each page, so it is read whole.
        let whole = 0..outcomes.listed.bytes;
        try_join(self.events.fetch(&ranges), outcomes.fetch(&[whole])).await.map(drop)
    }

    /// Gives a page with any events that may be wanted, and whether it has all its events.
    fn pick(&self, nth: usize) -> Result<Option<(Unfilled, bool)>, Damage> {
        let Query { span, keep, needs, sieves, .. } = &*self.query;
        let outline = Outline::read(&self.events.head.page(nth), *needs)?;
        let (in_span, mut sieved) = (outline.events_in(*span), sieves.iter().map(|sieve| sieve.candidates(&outline)));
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
            (Outcomes::Stored(_, own), Some((decoder, keep))) => {
                let chunks = own.as_ref().unwrap_or(&self.events).head.page(nth);
                let codes =
                    outcomes.insert(outcomes::read(&chunks, decoder.version(), &outline.layouts, &outline.shapes())?);
                keep_only(codes.iter().map(|&code| keep.takes(code).into()).collect());
            }
        }
        if numbers.is_empty() {
            return Ok(None);
        }
        if numbers.len() * DENSE >= outline.cut.events as usize {
            return Ok(Some((Unfilled { nth, page: outline.into_page(), numbers, outcomes }, true)));
        }
        let outcomes =
            outcomes.map(|all| numbers.iter().filter_map(|&number| all.get(number as usize).copied()).collect());
        let page = outline.into_page_of(&numbers);
        Ok(Some((Unfilled { nth, numbers: Vec::from_iter(0..page.cut.events), page, outcomes }, false)))
    }

    /// Gives each page's events to `visit`, until `is_enough`. Any heavy work runs on a blocking thread.
    pub async fn fold<T: Send + 'static>(
        mut self,
        mut found: T,
        is_enough: impl Fn(&T) -> bool,
        visit: impl Fn(&mut T, Picked<'_>) -> Result<(), Damage> + Clone + Send + 'static,
    ) -> Result<T, ReadError> {
        while !is_enough(&found)
            && let Some(mut step) = self.step(self.most_pages).await?
        {
            let events = step.pages.as_slice().iter().map(|it| it.page.cut.events);
            let (is_light, visit) = (events.fold(0, u32::saturating_add) <= FEW_EVENTS, visit.clone());
            let work = move || {
                while step.visit_next(|picked| visit(&mut found, picked))? {}
                Ok::<_, Damage>(found)
            };
            found = if is_light { work() } else { blocking(work).await }?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(found)
    }
}

impl Step {
    /// Gives the next page's events to `visit`, still packed, if there are any. It says whether a page was left. Pure CPU.
    pub fn visit_next(&mut self, visit: impl FnOnce(Picked<'_>) -> Result<(), Damage>) -> Result<bool, Damage> {
        let Some(Unfilled { nth, mut page, mut numbers, mut outcomes }) = self.pages.next() else { return Ok(false) };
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

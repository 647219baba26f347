//! Finds a segment's events by span, outcome and value, a few pages at a time.
//!
//! It narrows in steps: a page's tags rule out the page, its other narrow columns and its outcomes pick events, and only
//! the values of those are read.

use super::fetch::Remote;
use super::old::OldEvents;
use super::sieve::Sieve;
pub use super::step::Picked;
use super::step::Step;
use crate::decode::Code;
use crate::events::Needs;
use crate::pages::{Content, File};
use crate::{Damage, Decoder, Outcome, ReadError, Reader, outcomes};
use corvid::{Height, Span};
use futures::future::{OptionFuture, try_join};
use ledger::Contracts;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use store::blocking;

/// The most pages that are fetched at once: about 4 MB, which bounds a search's memory and is worth a round trip.
const STEP_PAGES: usize = 16;
/// Or this many bytes, when events are huge.
pub const STEP_BYTES: u64 = 4 << 20;
/// The bytes of the pages that come at once from this node's memory, if there are several.
const CACHED_STEP_BYTES: u64 = 128 << 10;
/// Each step may have this many times the pages of the one before, if the first has one, for a query that wants few rows.
const GROWTH: usize = 4;
/// The most events that are looked through on the caller's thread, for less than it costs to wake another.
const FEW_EVENTS: u32 = 16_384;
/// Sieves' columns are not read first while so many more pages have passed than not.
const COMMON_SURPLUS: i32 = 3;

/// Which outcomes a search wants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    Table(u32),
    Skipped,
}

impl Keep {
    #[inline]
    pub fn takes(self, code: Code) -> bool {
        match self {
            Keep::Table(table) => code == Outcome::Decoded(table).code(),
            Keep::Skipped => code.is_skip(),
        }
    }
}

pub struct Query {
    pub span: Span,
    /// Blocks, rising. A page that one of them cuts in two is read with its blocks, whatever `needs` says.
    pub borders: Vec<Height>,
    /// Unless all events are wanted, those that this decoder gives some outcomes.
    pub keep: Option<(Arc<Decoder>, Keep)>,
    pub needs: Needs,
    /// Events that a filter does not want may still pass.
    pub sieves: Vec<Sieve>,
    /// Whether the reader may well stop after a few rows.
    pub is_limited: bool,
}

impl Query {
    /// For all events that pass `sieves`.
    pub fn new(span: Span, needs: Needs, sieves: Vec<Sieve>) -> Self {
        Self { span, borders: Vec::new(), keep: None, needs, sieves, is_limited: false }
    }

    /// What is needed of the page with these blocks.
    pub fn needs_of(&self, page: Span) -> Needs {
        let next = self.borders.get(self.borders.partition_point(|&block| block <= page.start));
        let is_cut = !self.span.covers(page) || next.is_some_and(|&block| block < page.end);
        Needs { blocks: self.needs.blocks || is_cut, ..self.needs }
    }
}

/// Where a search finds the outcomes that it goes by.
#[derive(Clone, Copy)]
pub(super) enum Outcomes {
    /// It wants all events that its pages have.
    Unneeded,
    /// The shapes tell which events are of this table.
    ByShape(u32),
    /// In this column of the events file, or of their own.
    Stored(usize),
    Decoded,
}

pub struct Search<'a> {
    events: Remote<'a>,
    /// If the file is of an earlier release, this gives `events` one page after another.
    old: Option<Box<OldEvents<'a>>>,
    outcomes: Outcomes,
    /// Their file, unless they are in that of the events.
    apart: Option<Remote<'a>>,
    contracts: &'a Contracts,
    query: Arc<Query>,
    pages: VecDeque<usize>,
    most_pages: usize,
    /// How many more pages have passed the sieves than not.
    surplus: i32,
    /// Whether much of the last page was needed, so that the next one's values are best read with its outline.
    is_dense: bool,
}

impl Outcomes {
    /// Opens any file of their own, and adds to the query's needs what they take.
    async fn find<'a>(
        reader: Reader<'a>,
        events: &File,
        query: &mut Query,
    ) -> Result<(Self, Option<Remote<'a>>), ReadError> {
        let Some((decoder, keep)) = &query.keep else { return Ok((Self::Unneeded, None)) };
        if let Keep::Table(table) = *keep
            && decoder.is_told_by_shape(table)
        {
            query.needs.only_transfers = Outcome::Decoded(table) == Outcome::TRANSFER;
            query.needs.shape |= !query.needs.only_transfers;
            return Ok((if query.needs.only_transfers { Self::Unneeded } else { Self::ByShape(table) }, None));
        }
        let Some(decoding) = reader.segment.decodings.get(&decoder.version()).filter(|_| !events.is_converted) else {
            query.needs = Needs { tx_hash: query.needs.tx_hash, ..Needs::ALL };
            return Ok((Self::Decoded, None));
        };
        query.needs.shape = true;
        let is_apart = decoding.outcomes != reader.segment.events;
        let own = OptionFuture::from(is_apart.then(|| Remote::open(reader, decoding.outcomes, Content::Outcomes)));
        let own = own.await.transpose()?;
        let file = own.as_ref().map_or(events, |own| &own.head);
        outcomes::check_cuts(file, events)?;
        Ok((Self::Stored(outcomes::column(&file.page(0), decoder.version())?), own))
    }
}

impl<'a> Search<'a> {
    pub async fn start(reader: Reader<'a>, mut query: Query) -> Result<Self, ReadError> {
        let (events, old) = OldEvents::or_current(reader, query.span).await?;
        let contracts = &reader.view.contracts;
        events.directory().check_contracts(contracts)?;
        let pages = events.directory().pages_in(query.span);
        let own = &events.directory().cuts[pages.clone()];
        let is_cut = own.first().is_some_and(|first| first.span.start < query.span.start)
            || own.last().is_some_and(|last| last.span.end > query.span.end);
        query.sieves.iter_mut().for_each(|sieve| sieve.prepare(contracts, &mut query.needs));
        let (mut outcomes, mut apart) = (Outcomes::Unneeded, None);
        if !pages.is_empty() {
            (outcomes, apart) = Outcomes::find(reader, &events.head, &mut query).await?;
            if query.needs.narrow_columns().is_empty() && !is_cut {
                // A count reads no page, but must not vouch for events that are lost just because their directory is cached.
                reader.store.read(events.listed, 0..1).await?;
            }
        }
        let most_pages = if query.is_limited { 1 } else { STEP_PAGES };
        let is_dense = query.sieves.is_empty() && matches!(outcomes, Outcomes::Unneeded) && !is_cut;
        Ok(Self {
            events,
            outcomes,
            apart,
            contracts,
            query: query.into(),
            pages: pages.filter(|_| old.is_none()).collect(),
            old,
            most_pages,
            surplus: 0,
            is_dense,
        })
    }

    /// The next few pages, in chain order.
    ///
    /// Of those that this node has in memory, just so many come as are read, checked and unpacked within one core's cache.
    pub async fn next(&mut self) -> Result<Option<Step>, ReadError> {
        let first = self.first_ranges(self.pages.front().copied().as_slice());
        let bytes: u64 = first.iter().map(|range| range.end - range.start).sum();
        let fitting = if self.is_dense && !self.is_rare() { CACHED_STEP_BYTES / bytes.max(1) } else { 1 };
        let fitting = self.most_pages.min(fitting.max(1) as usize);
        let pages = Vec::from_iter(self.pages.iter().copied().take(fitting));
        let ranges = if pages.len() > 1 { self.first_ranges(&pages) } else { first };
        let most_pages = if self.events.fetch_cached(&ranges) { fitting } else { self.most_pages };
        self.step(most_pages).await
    }

    /// Whether so few pages pass the sieves that their columns are best read by themselves. A last one was probably located.
    fn is_rare(&self) -> bool {
        !self.query.sieves.is_empty() && self.surplus < COMMON_SURPLUS && self.pages.len() > 1
    }

    fn first_ranges(&self, pages: &[usize]) -> Vec<Range<u64>> {
        if self.is_rare() { self.sieve_ranges(pages) } else { self.outline_ranges(pages) }
    }

    fn sieve_ranges(&self, pages: &[usize]) -> Vec<Range<u64>> {
        let of_sieves = self.query.sieves.iter().flat_map(|sieve| sieve.columns(self.query.needs.only_transfers));
        self.events.ranges(pages.iter().copied(), &Vec::from_iter(of_sieves))
    }

    fn outline_ranges(&self, pages: &[usize]) -> Vec<Range<u64>> {
        pages.iter().flat_map(|&page| self.events.ranges(page..page + 1, &self.outline_columns(page))).collect()
    }

    fn outline_columns(&self, page: usize) -> Vec<usize> {
        let mut columns = self.query.needs_of(self.events.directory().cuts[page].span).narrow_columns();
        if let (Outcomes::Stored(column), None) = (self.outcomes, &self.apart) {
            columns.push(column);
        }
        if self.is_dense {
            columns.extend(self.query.needs.wide_columns());
        }
        columns
    }

    async fn step(&mut self, most_pages: usize) -> Result<Option<Step>, ReadError> {
        while self.pages.is_empty()
            && let Some(old) = &mut self.old
            && let Some(file) = Box::pin(old.next(&self.query.sieves, self.most_pages)).await?
        {
            (self.pages, self.events.head) = (file.directory.pages_in(self.query.span).collect(), file);
        }
        let (query, is_rare) = (self.query.clone(), self.is_rare());
        let mut pages = self.take_pages(most_pages);
        let (Some(&first), offered) = (pages.first(), pages.len()) else { return Ok(None) };
        self.events.forget_before(first, &query.needs.shared_columns());
        if is_rare {
            self.fetch(self.sieve_ranges(&pages), offered).await?;
            for sieve in &query.sieves {
                let may_pass = |page| sieve.may_pass(&self.events.head.page(page), query.needs.only_transfers);
                let passing = pages.iter().filter_map(|&page| may_pass(page).map(|it| it.then_some(page)).transpose());
                pages = passing.collect::<Result<_, _>>()?;
            }
        }
        // The last page is always looked at here, to learn whether the next ones will be needed whole.
        let (whole, others) = pages.split_at(if self.is_dense { pages.len().saturating_sub(1) } else { 0 });
        let (mut ranges, mut cells) = (self.outline_ranges(&pages), Vec::new());
        if let Some(&last) = pages.last().filter(|_| self.is_dense) {
            cells = self.events.ranges(self.events.window_start(first)..last, &query.needs.shared_columns());
        }
        if !whole.is_empty() {
            ranges.append(&mut cells);
        }
        // From the archive or another node, a located page's values cost less whole than in several more reads.
        let is_located = offered == 1 && self.pages.is_empty() && !query.sieves.is_empty();
        if is_located && !self.events.fetch_local(&ranges).await {
            ranges.extend(self.events.ranges(pages.iter().copied(), &query.needs.wide_columns()));
        }
        self.fetch_with_outcomes(ranges, offered).await?;
        let mut step = Step {
            query,
            outcomes: self.outcomes,
            events: self.events.head.clone(),
            apart: self.apart.as_ref().map(|file| file.head.clone()),
            contracts: self.contracts.clone(),
            is_dense: self.is_dense,
            whole: whole.iter().copied().collect(),
            picked: VecDeque::new(),
        };
        let (mut ranges, has_values) = (Vec::new(), self.is_dense && self.events.has(&cells));
        self.is_dense = false;
        for &nth in others {
            if let Some((picked, is_dense)) = step.pick(nth)? {
                if !has_values {
                    picked.page.add_ranges(&step.events.page(nth), &mut ranges);
                }
                self.is_dense = is_dense;
                step.picked.push_back(picked);
            }
        }
        self.fetch(ranges, offered).await?;
        let passed = (step.whole.len() + step.picked.len()) as i32;
        self.surplus = (self.surplus + 2 * passed - offered as i32).clamp(0, 2 * COMMON_SURPLUS);
        Ok(Some(Step { events: self.events.head.clone(), ..step }))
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

    /// Of one page on this node's own disk, it reads little more than the bytes that are wanted.
    async fn fetch(&mut self, ranges: Vec<Range<u64>>, pages: usize) -> Result<(), ReadError> {
        if pages == 1 { self.events.fetch_sparse(&ranges).await } else { self.events.fetch(&ranges).await }
    }

    async fn fetch_with_outcomes(&mut self, ranges: Vec<Range<u64>>, pages: usize) -> Result<(), ReadError> {
        let Some(outcomes) = &mut self.apart else { return self.fetch(ranges, pages).await };
        // A file of outcomes has a few hundred bytes for each page, so it is read whole.
        let whole = 0..outcomes.listed.bytes;
        try_join(self.events.fetch(&ranges), outcomes.fetch(&[whole])).await.map(drop)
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
            let whole = step.whole.iter().map(|&page| step.events.directory.cuts[page].events);
            let events = whole.chain(step.picked.iter().map(|it| it.page.cut.events));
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

//! Finds a segment's events by span, outcome and value, a few pages at a time.
//!
//! It narrows in steps: a page's dictionaries rule out the page, its IDs and outcomes pick events, and only those are
//! unpacked.

use super::fetch::Remote;
use super::sieve::Sieve;
use crate::decode::Code;
use crate::events::{Needs, Page};
use crate::pages::{Content, File};
use crate::{Damage, Decoder, Outcome, ReadError, Reader, outcomes};
use corvid::Span;
use futures::future::{OptionFuture, try_join};
use std::collections::VecDeque;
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
/// Sieves' columns are no longer read first once so many more pages have passed than not.
const COMMON_SURPLUS: i32 = 3;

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

pub struct Search<'a> {
    events: Remote<'a>,
    outcomes: Option<Remote<'a>>,
    query: Arc<Query>,
    pages: VecDeque<usize>,
    most_pages: usize,
    /// Whether so few pages pass the sieves that their columns are best read first, by themselves.
    is_rare: bool,
    /// Of the cached pages that were read so, how many more passed than did not.
    surplus: i32,
}

/// Some pages, with all that the search needs of them.
pub struct Step {
    query: Arc<Query>,
    events: File,
    outcomes: Option<File>,
    pub pages: Vec<usize>,
}

/// Some events of one page, by their numbers in it.
#[derive(Clone, Copy)]
pub struct Picked<'a> {
    pub page: &'a Page<'a>,
    pub numbers: &'a [u32],
    /// By the events' numbers, if the search keeps the skipped ones.
    pub outcomes: &'a [Code],
}

impl<'a> Search<'a> {
    pub async fn start(reader: Reader<'a>, mut query: Query) -> Result<Self, ReadError> {
        let events = Remote::open(reader, reader.segment.events, Content::Events).await?;
        let pages = events.directory().pages_in(query.span);
        let own = &events.directory().cuts[pages.clone()];
        query.needs.blocks |= own.first().is_some_and(|first| first.span.start < query.span.start)
            || own.last().is_some_and(|last| last.span.end > query.span.end);
        query.sieves.iter().for_each(|sieve| sieve.add_to(&mut query.needs));
        let mut outcomes = None;
        if let Some((decoder, keep)) = query.keep.as_ref().filter(|_| !pages.is_empty()) {
            let is_told = matches!(*keep, Keep::Table(table) if decoder.is_told_by_shape(table));
            if let Some(decoding) = reader.segment.decodings.get(&decoder.version())
                && (!is_told || query.needs.columns().is_empty())
            {
                outcomes = Remote::open_current(reader, decoding.outcomes, Content::Outcomes).await?;
            }
            match &outcomes {
                Some(file) => outcomes::check_cuts(&file.head, &events.head)?,
                None if is_told => query.needs.shape = true,
                None => query.needs = Needs { tx_hash: query.needs.tx_hash, ..Needs::ALL },
            }
        }
        if !pages.is_empty() && query.needs.columns().is_empty() {
            // A count reads no page, but must not vouch for events that are lost just because their directory is cached.
            reader.store.read(events.listed, 0..1).await?;
        }
        let (most_pages, is_rare) = (if query.is_limited { 1 } else { STEP_PAGES }, !query.sieves.is_empty());
        Ok(Self { events, outcomes, query: query.into(), pages: pages.collect(), most_pages, is_rare, surplus: 0 })
    }

    /// Leaves out the pages whose blocks are not wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(Span) -> bool) {
        self.pages.retain(|&page| is_wanted(self.events.directory().cuts[page].span));
    }

    /// The next page alone, if this node has it in memory. It is then read, checked and unpacked within one core's cache.
    pub fn next_cached(&mut self) -> Result<Option<Step>, Damage> {
        let Some(&page) = self.pages.front() else { return Ok(None) };
        let query = self.query.clone();
        if self.is_rare && self.pages.len() > 1 {
            for sieve in &query.sieves {
                let Some(events) = self.events.cached_page(page, &sieve.columns) else { return Ok(None) };
                if sieve.hits(&events.page(page))?.is_none() {
                    (_, self.surplus) = (self.pages.pop_front(), self.surplus - 1);
                    return Ok(Some(Step { query, events, outcomes: None, pages: Vec::new() }));
                }
            }
            self.surplus += 1;
            self.is_rare = self.surplus < COMMON_SURPLUS;
        }
        let mut step = || {
            let events = self.events.cached_page(page, &query.needs.columns())?;
            let outcomes = match &mut self.outcomes {
                Some(file) => Some(file.cached_page(page, &[outcomes::OUTCOME])?),
                None => None,
            };
            Some(Step { query: query.clone(), events, outcomes, pages: Vec::from_iter(self.pages.pop_front()) })
        };
        Ok(step())
    }

    /// The next few pages, in chain order.
    pub async fn next(&mut self) -> Result<Option<Step>, ReadError> {
        let (columns, directory) = (self.query.needs.columns(), self.events.directory());
        let (mut pages, mut bytes) = (Vec::new(), 0);
        while let Some(page) = self.pages.pop_front_if(|_| bytes < STEP_BYTES && pages.len() < self.most_pages) {
            bytes +=
                columns.iter().map(|&column| directory.range(page, column)).map(|it| it.end - it.start).sum::<u64>();
            pages.push(page);
        }
        if pages.is_empty() {
            return Ok(None);
        }
        self.most_pages = STEP_PAGES.min(self.most_pages * GROWTH);
        // A single page was probably located, and is one read.
        if self.is_rare && pages.len() > 1 {
            let offered = pages.len();
            for sieve in &self.query.sieves {
                let file = self.events.pages(pages.iter().copied(), &sieve.columns).await?;
                let passing = pages
                    .iter()
                    .filter_map(|&page| sieve.hits(&file.page(page)).map(|it| it.map(|_| page)).transpose());
                pages = passing.collect::<Result<_, _>>()?;
            }
            self.is_rare = 2 * pages.len() <= offered;
        }
        let step = || pages.iter().copied();
        let outcomes = OptionFuture::from(self.outcomes.as_ref().map(|file| file.pages(step(), &[outcomes::OUTCOME])));
        let (events, outcomes) =
            try_join(self.events.pages(step(), &columns), async { outcomes.await.transpose() }).await?;
        Ok(Some(Step { query: self.query.clone(), events, outcomes, pages }))
    }

    /// Gives each page's events to `visit`, until `is_enough`. Any heavy work runs on a blocking thread.
    pub async fn fold<T: Send + 'static>(
        mut self,
        mut found: T,
        is_enough: impl Fn(&T) -> bool,
        visit: impl Fn(&mut T, Picked<'_>) -> Result<(), Damage> + Clone + Send + 'static,
    ) -> Result<T, ReadError> {
        while !is_enough(&found)
            && let Some(step) = self.next().await?
        {
            let (events, visit) =
                (step.pages.iter().map(|&page| step.events.directory.cuts[page].events), visit.clone());
            let is_light = events.fold(0, u32::saturating_add) <= FEW_EVENTS;
            let work = move || {
                let visited =
                    step.pages.iter().try_for_each(|&page| step.visit(page, |picked| visit(&mut found, picked)));
                visited.map(|()| found)
            };
            found = if is_light { work() } else { blocking(work).await }?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(found)
    }
}

impl Step {
    /// Gives one page's events to `visit`, still packed, if there are any. Pure CPU.
    pub fn visit(&self, nth: usize, visit: impl FnOnce(Picked<'_>) -> Result<(), Damage>) -> Result<(), Damage> {
        let (Query { span, keep, needs, sieves, .. }, chunks) = (&*self.query, self.events.page(nth));
        let hits: Option<Vec<_>> = sieves.iter().map(|sieve| sieve.hits(&chunks)).collect::<Result<_, _>>()?;
        let Some(hits) = hits else { return Ok(()) };
        let stored = self.outcomes.as_ref().map(|file| outcomes::read(&file.page(nth))).transpose()?;
        if let (Some((_, keep)), Some(codes)) = (keep, &stored)
            && !codes.iter().any(|&code| keep.takes(code))
        {
            return Ok(());
        }
        let page = &Page::read(&chunks, *needs)?;
        let mut numbers = Vec::from_iter(page.events_in(*span));
        for passes in hits.iter().map(|hits| hits.events(page)) {
            numbers = page.pick(numbers.into_iter(), |number| passes[number as usize]);
        }
        let mut outcomes = Vec::new();
        match (keep, stored) {
            (None, _) => {}
            (Some((decoder, Keep::Table(table))), None) if decoder.is_told_by_shape(*table) => {
                let takes: Vec<_> =
                    page.layouts.iter().map(|layout| decoder.takes_all(*table, &layout.shape)).collect();
                numbers = page.pick(numbers.into_iter(), |number| takes[page.shapes[number as usize] as usize]);
            }
            (Some((decoder, keep)), stored) => {
                outcomes = stored.map_or_else(|| outcomes::decode(decoder, page, &numbers), Ok)?;
                numbers = page.pick(numbers.into_iter(), |number| keep.takes(outcomes[number as usize]));
            }
        }
        if numbers.is_empty() { Ok(()) } else { visit(Picked { page, numbers: &numbers, outcomes: &outcomes }) }
    }
}

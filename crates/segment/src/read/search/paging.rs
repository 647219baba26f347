//! Follows a search a page at a time, on the caller's thread, so that a page is used while it is still in the cache.

use super::{Found, Search};
use crate::pages::File;
use crate::{ReadError, outcomes};
use futures::future::{OptionFuture, try_join};
use std::collections::VecDeque;

/// The most that is fetched at once. The store checks whole chunks, so short reads of narrow columns waste most.
const STEP_BYTES: u64 = 4 << 20;
/// Each step may have this many times the pages of the one before. The first has one, for a query that wants few rows.
const GROWTH: usize = 8;

pub struct Paging<'a> {
    search: Search<'a>,
    /// The pages at hand that are still to come, with their columns and outcomes.
    step: VecDeque<usize>,
    columns: File,
    outcomes: Option<File>,
    most_pages: usize,
}

impl<'a> Paging<'a> {
    /// With `is_whole`, the caller expects to take every page.
    pub fn new(search: Search<'a>, is_whole: bool) -> Self {
        let (columns, most_pages) = (search.events.head.clone(), if is_whole { usize::MAX } else { 1 });
        Self { search, step: VecDeque::new(), columns, outcomes: None, most_pages }
    }

    /// The events of the next page, in chain order.
    pub async fn next(&mut self) -> Result<Option<Found>, ReadError> {
        if self.step.is_empty() && !self.search.pages.is_empty() {
            self.fetch().await?;
        }
        let Some(page) = self.step.pop_front() else { return Ok(None) };
        let Search { events, dictionaries, plan, .. } = &mut self.search;
        let (pages, used) = plan.pick_all(&self.columns, self.outcomes.as_ref(), vec![page])?;
        events.used_pieces(dictionaries, used).await?;
        Ok(Some(Found { plan: plan.clone(), values: self.columns.clone(), dictionaries: dictionaries.clone(), pages }))
    }

    async fn fetch(&mut self) -> Result<(), ReadError> {
        let Search { events, outcomes, plan, pages, .. } = &mut self.search;
        let (columns, mut bytes) = (plan.query.needs.columns(), 0);
        while let Some(page) = pages.pop_front_if(|_| bytes < STEP_BYTES && self.step.len() < self.most_pages) {
            bytes += events.directory().ranges(page, &columns).map(|range| range.end - range.start).sum::<u64>();
            self.step.push_back(page);
        }
        self.most_pages = self.most_pages.saturating_mul(GROWTH);
        let step = || self.step.iter().copied();
        let outcomes = OptionFuture::from(outcomes.as_ref().map(|file| file.pages(step(), &[outcomes::OUTCOME])));
        (self.columns, self.outcomes) =
            try_join(events.pages(step(), &columns), async { outcomes.await.transpose() }).await?;
        Ok(())
    }
}

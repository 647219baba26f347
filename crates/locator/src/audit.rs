//! Looks a sample of a stored segment's keys up again, as a query would. `full_audit` costs more, and checks them all.

use crate::format::{Entry, key_of, page_of};
use crate::full_audit::is_lost;
use crate::read::{Shard, by_shard};
use crate::{Error, Locator};
use corvid::Span;
use ledger::State;
use ledger::locator::Run;
use segment::{Key, PageKeys};
use std::hash::{BuildHasher, RandomState};

/// The entries of a run that one segment's audit reads, in a random stretch of the keys. A smaller run is read whole.
const ENTRIES_READ: u64 = 1 << 20;

/// The keys that are tried however large the run.
const LEAST_KEYS: usize = 32;

/// In a run of more pages than this, a key that is on more than [`MOST_PAGES`] is not tried: it takes too many reads.
const SMALL_RUN_PAGES: u32 = 1 << 16;
const MOST_PAGES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    /// The runs that reach these blocks are to be discarded.
    #[error("the locator misses a key of blocks {0}")]
    Missed(Span),
    #[error(transparent)]
    Unchecked(Error),
}

impl Locator {
    /// Checks that the runs which cover a segment's `pages` lead to them.
    pub async fn audit_sample(&self, view: &State, pages: Vec<PageKeys>) -> Result<(), AuditError> {
        let Some((first, last)) = pages.first().zip(pages.last()) else { return Ok(()) };
        let (span, pages) = (Span::new(first.span.start, last.span.end), std::sync::Arc::new(pages));
        for run in view.locator.by_id.values().filter(|run| !run.cover_in(span).is_empty() && !is_lost(view, run)) {
            let (pages, entries) = (pages.clone(), run.checksum.entries.count);
            let sample = self.upkeep.compute(move || sample(&pages, entries)).await;
            match self.audit_run(view, run, &sample).await {
                Err(AuditError::Unchecked(Error::Malformed)) => return Err(AuditError::Missed(span)),
                result => result?,
            }
        }
        Ok(())
    }

    async fn audit_run(&self, view: &State, run: &Run, sample: &[(Entry, Span)]) -> Result<(), AuditError> {
        // A page that compaction made of the blocks of two runs does not say which of them has a key.
        let is_within = |page: Span| run.cover_in(page).iter().any(|it| it.covers(page));
        let sample: Vec<(Entry, Span)> = sample.iter().copied().filter(|&(_, page)| is_within(page)).collect();
        let mut keys: Vec<Entry> = sample.iter().map(|&(key, _)| key).collect();
        keys.dedup();
        let (mut entries, mut near) = (Vec::new(), 0);
        for (shard, keys) in by_shard(run, &keys) {
            near = shard;
            let probing = async { self.files.probe(Shard::of(view, run, shard)?, keys, usize::MAX).await };
            entries.extend(probing.await.map_err(AuditError::Unchecked)?);
        }
        let most = if run.shape.pages <= SMALL_RUN_PAGES { usize::MAX } else { MOST_PAGES };
        let (entries, pages) = self.upkeep.compute(move || with_pages(entries, most)).await;
        let spans = self.files.spans(view, run, near, &pages).await.map_err(AuditError::Unchecked)?;
        let is_missed = move |&(key, page): &(Entry, Span)| {
            let rest = &entries[entries.partition_point(|&entry| entry < key)..];
            let found = &rest[..rest.partition_point(|&entry| key_of(entry) == key)];
            let leads_there = |&entry: &Entry| spans[pages.partition_point(|&it| it < page_of(entry))].overlaps(page);
            found.len() <= most && !found.iter().any(leads_there)
        };
        let missed = self.upkeep.compute(move || sample.into_iter().find(is_missed)).await;
        missed.map_or(Ok(()), |(_, page)| Err(AuditError::Missed(page)))
    }
}

/// The keys in a random stretch, in order, each with a page that it is on.
fn sample(pages: &[PageKeys], run_entries: u64) -> Vec<(Entry, Span)> {
    let keys: usize = pages.iter().map(|page| page.fingerprints.len()).sum();
    let share = (ENTRIES_READ as f64 / run_entries as f64).max(LEAST_KEYS as f64 / keys as f64);
    let (start, width) = (RandomState::new().hash_one(()), (share * u64::MAX as f64) as u64);
    let all = pages.iter().flat_map(|page| page.fingerprints.iter().map(|&it| (key_of(it), page.span)));
    // A run of 0.6.0 has other keys in its place, which only a full audit can tell.
    let optional = key_of(Key::Transfers.fingerprint());
    let mut sample: Vec<_> = all.filter(|&(key, _)| key.wrapping_sub(start) <= width && key != optional).collect();
    sample.sort_unstable();
    sample
}

/// `entries` in order, and the pages of the keys that have no more than `most`.
fn with_pages(mut entries: Vec<Entry>, most: usize) -> (Vec<Entry>, Vec<u32>) {
    entries.sort_unstable();
    let tried = entries.chunk_by(|&a, &b| key_of(a) == key_of(b)).filter(|found| found.len() <= most);
    let mut pages: Vec<u32> = tried.flatten().map(|&entry| page_of(entry)).collect();
    pages.sort_unstable();
    pages.dedup();
    (entries, pages)
}

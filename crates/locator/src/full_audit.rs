//! Checks every key of a stored segment against the runs, however large those are.
//!
//! A node reads each run once, and adds up a hash of the entries of each page. A page whose keys have the same sum lacks
//! none. The keys of any other page are looked up one by one, since a run may name more than it need. A page may have its
//! transfers' parties in place of [`Key::Transfers`], as in 0.6.0.

use crate::format::{self, Entry, Layout, key_of, page_of};
use crate::read::{Shard, by_shard};
use crate::{AuditError, Error, Locator, Spans, overlap};
use chain::VerifiedBlock;
use corvid::Span;
use ledger::{Segment, State};
use ledger::{locator::Run, runs::RunId};
use segment::{Decoder, Key, PageKeys, Reader};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::{Mutex, OnceCell};

/// The rows that are read at once: about 3 MB.
const ROWS_AT_ONCE: u32 = 1024;

/// What has been read of each listed run. Its files never change.
pub(crate) type Surveys = parking_lot::Mutex<BTreeMap<RunId, Arc<Mutex<Survey>>>>;

/// An audit that is broken off leaves it to the next.
#[derive(Default)]
pub(crate) struct Survey {
    /// Each page's blocks and number, by its first block.
    pages: Vec<(Span, u32)>,
    /// By page number, over the rows below `rows_read`.
    sums: Vec<u64>,
    rows_read: u32,
}

impl Locator {
    /// Checks that the runs which cover a segment lead from each key to each of its blocks. `keys` are its pages'.
    pub async fn audit_fully(&self, view: &State, segment: &Segment, keys: Vec<PageKeys>) -> Result<(), AuditError> {
        let (span, blocks) = (segment.span(), OnceCell::new());
        let runs = view.locator.by_id.iter().filter(|(_, run)| !run.cover_in(span).is_empty());
        for (&id, run) in runs.filter(|(_, run)| !is_lost(view, run)) {
            let is_whole = async {
                let pages = self.survey(view, id, run, span).await?;
                let paged = Spans::union(pages.iter().map(|&(page, ..)| overlap(page, span)).collect());
                if !run.cover_in(span).iter().all(|&it| paged.within(it).eq([overlap(it, span)])) {
                    return Ok(false);
                }
                let (mut doubted, mut parties, mark) = (Vec::new(), BTreeMap::new(), Key::Transfers.fingerprint());
                for (page, number, sum) in pages {
                    let due = match keys.iter().find(|it| it.span == page) {
                        Some(same) => same.clone(),
                        None => {
                            let read = || Reader::new(&*self.files.store, view, segment).blocks();
                            let (blocks, _) = blocks.get_or_try_init(read).await.map_err(unavailable)?;
                            let own = blocks.iter().filter(|it| page.contains(it.header.height)).cloned().collect();
                            self.upkeep.compute(move || keys_of(page, own)).await?
                        }
                    };
                    let (own, of_parties) = (sum_of(&due.fingerprints), sum_of(&due.parties));
                    let is_of_0_6 = due.fingerprints.contains(&mark)
                        && own.wrapping_add(of_parties) == sum.wrapping_add(sum_of(&[mark]));
                    if own != sum && !is_of_0_6 {
                        let entries = |keys: Vec<u64>| keys.into_iter().map(|key| key_of(key) | u64::from(number));
                        doubted.extend(entries(due.fingerprints));
                        parties.insert(key_of(mark) | u64::from(number), Vec::from_iter(entries(due.parties)));
                    }
                }
                let lacking = self.lacking(view, run, doubted).await?;
                let Some(parties) = lacking.iter().map(|it| parties.remove(it)).collect::<Option<Vec<_>>>() else {
                    return Ok(false);
                };
                Ok(self.lacking(view, run, parties.concat()).await?.is_empty())
            };
            match is_whole.await {
                Ok(true) => {}
                Ok(false) | Err(Error::Malformed) => return Err(AuditError::Missed(span)),
                Err(error) => return Err(AuditError::Unchecked(error)),
            }
        }
        Ok(())
    }

    /// The blocks, number and sum of each of a run's pages that reach into `span`.
    async fn survey(&self, view: &State, id: RunId, run: &Run, span: Span) -> Result<Vec<(Span, u32, u64)>, Error> {
        let survey = {
            let mut surveys = self.surveys.lock();
            surveys.retain(|id, _| view.locator.by_id.contains_key(id));
            surveys.entry(id).or_default().clone()
        };
        let (mut survey, shape) = (survey.lock_owned().await, run.shape);
        if survey.pages.is_empty() {
            let spans = self.page_table(view, run).await?;
            (survey.sums, survey.pages) = (vec![0; spans.len()], spans.into_iter().zip(0..).collect());
            survey.pages.sort_unstable();
        }
        while survey.rows_read < shape.shards() << shape.row_bits {
            let shard = Shard::of(view, run, survey.rows_read >> shape.row_bits)?;
            let numbers = survey.rows_read..shard.layout.rows().end.min(survey.rows_read + ROWS_AT_ONCE);
            let rows = store::in_background(self.files.rows(shard, numbers.clone())).await?;
            let adding = self.upkeep.compute(move || {
                let mut entries = Vec::new();
                numbers.clone().try_for_each(|row| rows.read(row, &mut entries))?;
                if entries.iter().any(|&entry| page_of(entry) >= shape.pages) {
                    return Err(Error::Malformed);
                }
                for entry in entries {
                    let sum = &mut survey.sums[page_of(entry) as usize];
                    *sum = sum.wrapping_add(format::hash_key(entry));
                }
                survey.rows_read = numbers.end;
                Ok(survey)
            });
            survey = adding.await?;
        }
        let rest = &survey.pages[survey.pages.partition_point(|(page, _)| page.end <= span.start)..];
        let within = rest.iter().take_while(|(page, _)| page.start < span.end).filter(|(page, _)| page.overlaps(span));
        Ok(within.map(|&(page, number)| (page, number, survey.sums[number as usize])).collect())
    }

    /// The spans of all of a run's pages, on which its partitions must agree.
    async fn page_table(&self, view: &State, run: &Run) -> Result<Vec<Span>, Error> {
        let pages = Vec::from_iter(0..run.shape.pages);
        let spans = self.files.spans(view, run, 0, &pages).await?;
        let step = Layout { shape: run.shape, shard: 0 }.shards_in_partition();
        for shard in (step..run.shape.shards()).step_by(step as usize) {
            if self.files.spans(view, run, shard, &pages).await? != spans {
                return Err(Error::Malformed);
            }
        }
        Ok(spans)
    }

    /// Those of `entries` that the run does not have, each once.
    async fn lacking(&self, view: &State, run: &Run, mut entries: Vec<Entry>) -> Result<Vec<Entry>, Error> {
        let sorting = self.upkeep.compute(move || {
            entries.sort_unstable();
            entries.dedup();
            entries
        });
        let mut lacking = Vec::new();
        for (shard, entries) in by_shard(run, &sorting.await) {
            let mut keys: Vec<Entry> = entries.iter().map(|&entry| key_of(entry)).collect();
            keys.dedup();
            let mut found = self.files.probe(Shard::of(view, run, shard)?, &keys, usize::MAX).await?;
            let entries = entries.to_vec();
            let comparing = self.upkeep.compute(move || {
                found.sort_unstable();
                Vec::from_iter(entries.into_iter().filter(|entry| found.binary_search(entry).is_err()))
            });
            lacking.extend(comparing.await);
        }
        Ok(lacking)
    }
}

/// A lost run is never read, and is made again.
pub(crate) fn is_lost(view: &State, run: &Run) -> bool {
    run.shards.iter().any(|&file| view.file_loss(file).is_some())
}

/// Compaction cuts pages anew, and a stored page does not say which of its blocks have a key.
fn keys_of(span: Span, blocks: Vec<VerifiedBlock>) -> Result<PageKeys, Error> {
    let sealed = segment::seal::<Decoder>(&blocks, &[], &[]).map_err(unavailable)?;
    let parties = sealed.transfers.accounts.into_iter().map(|it| Key::Address(it).fingerprint()).collect();
    Ok(PageKeys { span, fingerprints: sealed.keys.into_iter().flat_map(|page| page.fingerprints).collect(), parties })
}

fn sum_of(keys: &[u64]) -> u64 {
    keys.iter().fold(0, |sum, &key| sum.wrapping_add(format::hash_key(key)))
}

fn unavailable(error: impl ToString) -> Error {
    Error::Unavailable(error.to_string())
}

//! Reads each run once, however many segments it covers, and adds up the fingerprint of its legs in each of them.

use super::Auditor;
use crate::emitters::{Fact, table};
use crate::format::{each_stored_leg, fingerprint, shard_of};
use crate::read::unavailable;
use crate::{Fingerprint, ReadError};
use bytes::Bytes;
use corvid::Span;
use ledger::accounts::{EmitterTable, Run};
use ledger::runs::RunId;
use ledger::{Contracts, File, FileId, State};
use locator::overlap;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use store::blocking;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::Instant;

/// A survey's memory is freed when no audit has used it for so long.
const KEPT: Duration = Duration::from_secs(3600);

/// What has been read of each listed run, and when that was last used. Its files never change.
#[derive(Default)]
pub struct Surveys(parking_lot::Mutex<BTreeMap<RunId, (Arc<Survey>, Instant)>>);

#[derive(Default)]
struct Survey {
    legs: Mutex<Legs>,
    facts: OnceCell<Arc<[Fact]>>,
}

/// An audit that is broken off leaves it to the next.
#[derive(Default)]
struct Legs {
    /// The run's cover, cut where segments ended when the survey began.
    parts: Arc<[Span]>,
    /// For each part, over the first `shards_read`.
    sums: Vec<Fingerprint>,
    shards_read: usize,
    is_malformed: bool,
}

impl Surveys {
    pub fn forget_unused(&self, view: &State) {
        let is_listed = |id: &RunId| view.files.get(*id).is_some();
        self.0.lock().retain(|id, (_, used)| is_listed(id) && used.elapsed() < KEPT);
    }

    fn of(&self, id: RunId) -> Arc<Survey> {
        let mut all = self.0.lock();
        let (survey, used) = all.entry(id).or_insert_with(|| (Arc::default(), Instant::now()));
        *used = Instant::now();
        survey.clone()
    }
}

impl Legs {
    fn new(view: &State, run: &Run) -> Self {
        let cut = |&span: &Span| view.log.segments_in(span).map(move |segment| overlap(segment.span(), span));
        let parts: Arc<[Span]> = run.cover.iter().flat_map(cut).collect();
        Self { sums: vec![Fingerprint::default(); parts.len()], parts, ..Self::default() }
    }

    /// The places of the parts that make up the run's share of `span`, unless a rewrite has since cut one of them.
    fn places(&self, span: Span) -> Option<std::ops::Range<usize>> {
        let first = self.parts.partition_point(|it| it.end <= span.start);
        let places = first..self.parts.partition_point(|it| it.start < span.end);
        (!places.is_empty() && self.parts[places.clone()].iter().all(|&it| span.covers(it))).then_some(places)
    }
}

impl Auditor {
    /// Of a run's legs in one of the view's segments. `None` if it has a leg that no look-up would find, or of another block.
    pub(super) async fn stored_fingerprint(
        &self,
        view: &State,
        id: RunId,
        run: &Run,
        segment: Span,
    ) -> Result<Option<Fingerprint>, ReadError> {
        let survey = self.surveys.of(id);
        let mut legs = survey.legs.lock().await;
        if legs.places(segment).is_none() {
            *legs = Legs::new(view, run);
        }
        while !legs.is_malformed
            && let Some(&shard) = run.shards.get(legs.shards_read)
        {
            let bytes = self.store.read_all(file(view, shard)?).await?;
            let (parts, contracts) = (legs.parts.clone(), view.contracts.clone());
            let place = (legs.shards_read as u32, run.shape.shard_bits);
            match blocking(move || sums_of(&bytes, place, &parts, &contracts)).await {
                Some(sums) => legs.sums.iter_mut().zip(sums).for_each(|(all, more)| *all += more),
                None => legs.is_malformed = true,
            }
            legs.shards_read += 1;
        }
        Ok(legs.places(segment).filter(|_| !legs.is_malformed).map(|places| legs.sums[places].iter().copied().sum()))
    }

    /// All that a run lists, in order.
    pub(super) async fn stored_facts(&self, view: &State, run: &Run) -> Result<Arc<[Fact]>, ReadError> {
        self.facts_in(&run.shards, |shard| async move { self.files.facts(file(view, shard)?).await }).await
    }

    /// The same of a table.
    pub(super) async fn table_facts(&self, view: &State, table: &EmitterTable) -> Result<Arc<[Fact]>, ReadError> {
        self.facts_in(&table.files, |id| table::read_file(&*self.store, view, id)).await
    }

    async fn facts_in<F>(&self, files: &[FileId], read: impl Fn(FileId) -> F) -> Result<Arc<[Fact]>, ReadError>
    where
        F: Future<Output = Result<Vec<Fact>, ReadError>>,
    {
        let Some(&id) = files.first() else { return Ok(Arc::default()) };
        let read = || async {
            let mut facts = Vec::new();
            for &file in files {
                facts.extend(read(file).await?);
            }
            let sorting = blocking(move || {
                facts.sort_unstable();
                facts.into()
            });
            Ok(sorting.await)
        };
        self.surveys.of(id).facts.get_or_try_init(read).await.cloned()
    }
}

fn file(view: &State, shard: FileId) -> Result<&File, ReadError> {
    view.files.get(shard).ok_or_else(|| unavailable("a shard is not listed"))
}

/// The fingerprint of each part's legs in the shard with this number among `2^bits`.
fn sums_of(shard: &Bytes, (nth, bits): (u32, u8), parts: &[Span], contracts: &Contracts) -> Option<Vec<Fingerprint>> {
    let (mut sums, mut is_sound) = (vec![Fingerprint::default(); parts.len()], true);
    let read = each_stored_leg(shard, contracts, |account, leg| {
        let place = parts.partition_point(|it| it.end <= leg.position.block);
        match parts.get(place).is_some_and(|it| it.contains(leg.position.block)) && shard_of(account, bits) == nth {
            true => sums[place] += fingerprint(account, leg),
            false => is_sound = false,
        }
    });
    (read.is_ok() && is_sound).then_some(sums)
}

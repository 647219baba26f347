//! The ledger's part of the locator, which says on which pages a key may be. It is derived data: it never gates W, and
//! the blocks that no run covers are scanned.
//!
//! Runs cover only settled blocks and name pages by their blocks, so no rewrite of a segment makes one wrong.

use crate::command::require;
use crate::{FileId, IngestLog, Refusal, Revision};
use corvid::{Height, Span};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A run has at most two to this power of pages, and of rows.
pub const NUMBER_BITS: u32 = 27;

/// A run goes by its first file.
pub type RunId = FileId;

/// A merge goes by the revision that began it.
pub type MergeId = Revision;

/// How a run's keys are cut: into `2^shard_bits` files of `2^row_bits` rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub pages: u32,
    pub shard_bits: u8,
    pub row_bits: u8,
}

impl Shape {
    pub fn shards(self) -> u32 {
        1 << self.shard_bits
    }

    pub fn is_valid(self) -> bool {
        u32::from(self.shard_bits) + u32::from(self.row_bits) <= NUMBER_BITS && self.pages <= 1 << NUMBER_BITS
    }
}

/// An order-free sum over pairs of a hash and a page number, which can follow a renumbering of the pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    sum: u64,
    /// The sum of each hash times its page number.
    moment: u64,
}

impl Tally {
    #[inline]
    pub fn add(&mut self, hash: u64, page: u32) {
        self.count = self.count.wrapping_add(1);
        self.sum = self.sum.wrapping_add(hash);
        self.moment = self.moment.wrapping_add(hash.wrapping_mul(page.into()));
    }

    fn join(&mut self, other: Self, first_page: u64) {
        self.count = self.count.wrapping_add(other.count);
        self.sum = self.sum.wrapping_add(other.sum);
        self.moment = self.moment.wrapping_add(other.moment).wrapping_add(other.sum.wrapping_mul(first_page));
    }
}

/// Of a run's entries, and of its pages' spans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub entries: Tally,
    pub pages: Tally,
}

impl Checksum {
    /// Adds `other`, with its pages numbered on from these.
    pub fn append(&mut self, other: Self) {
        self.join(other, self.pages.count);
    }

    /// Adds another shard of the same run.
    pub fn add_shard(&mut self, other: Self) {
        self.join(other, 0);
    }

    fn join(&mut self, other: Self, first_page: u64) {
        self.entries.join(other.entries, first_page);
        self.pages.join(other.pages, first_page);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The blocks whose keys it has all of. In order, and not touching.
    pub cover: Vec<Span>,
    pub shape: Shape,
    pub shards: Vec<FileId>,
    pub checksum: Checksum,
}

impl Run {
    /// The spans of its cover that overlap `span`.
    pub fn cover_in(&self, span: Span) -> &[Span] {
        let rest = &self.cover[self.cover.partition_point(|it| it.end <= span.start)..];
        &rest[..rest.partition_point(|it| it.start < span.end)]
    }
}

/// A run in the making. Any node may write any of its shards, and the last to be committed replaces the inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merge {
    /// Their pages are numbered in this order.
    pub inputs: Arc<[RunId]>,
    pub shape: Shape,
    pub shards: OrdMap<u32, FileId>,
    /// Of the shards so far, as they were read back.
    checksum: Checksum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LocatorTask {
    /// Add a run for blocks that have none. Any number of nodes may at once.
    Build,
    Shard(MergeId, u32),
}

/// The result of a [`LocatorTask`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LocatorWork {
    Run(Run),
    Shard(FileId, Checksum),
}

impl LocatorWork {
    pub(crate) fn files(&self) -> Vec<FileId> {
        match self {
            Self::Run(run) => run.shards.clone(),
            Self::Shard(file, _) => vec![*file],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LocatorChange {
    /// Begins to merge runs that no other merge has.
    Merge { inputs: Vec<RunId>, shape: Shape },
    /// Drops the runs that reach these blocks, and their merges, because they are lost or may be wrong.
    Discard(Span),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Runs {
    /// No two cover the same block.
    pub by_id: OrdMap<RunId, Arc<Run>>,
    pub merges: OrdMap<MergeId, Merge>,
    /// The start and end of each longest stretch of covered blocks.
    covered: OrdMap<Height, Height>,
}

impl Runs {
    /// The parts of `span` that no run covers, in order.
    pub fn uncovered(&self, span: Span) -> impl Iterator<Item = Span> {
        let mut start = self.covered.get_prev(&span.start).map_or(span.start, |(_, &end)| end.max(span.start));
        let later = self.covered.range(start.min(span.end)..span.end).map(|(&start, &end)| (start, end));
        let holes = later.chain([(span.end, span.end)]);
        holes.map(move |(end, next)| Span::new(std::mem::replace(&mut start, next), end)).filter(|it| !it.is_empty())
    }

    /// Whether no run covers any block of `span`.
    pub fn is_uncovered(&self, span: Span) -> bool {
        self.uncovered(span).next() == Some(span)
    }

    /// The runs that are being merged.
    pub fn merging(&self) -> BTreeSet<RunId> {
        self.merges.values().flat_map(|merge| merge.inputs.iter().copied()).collect()
    }

    pub(crate) fn needs(&self, task: LocatorTask) -> bool {
        let LocatorTask::Shard(merge, nth) = task else { return true };
        self.merges.get(&merge).is_some_and(|merge| nth < merge.shape.shards() && !merge.shards.contains_key(&nth))
    }

    /// Returns the files dropped.
    pub(crate) fn change(&mut self, change: LocatorChange, now: Revision) -> Result<Vec<FileId>, Refusal> {
        match change {
            LocatorChange::Merge { inputs, shape } => {
                let (mut taken, mut pages) = (self.merging(), 0);
                for id in &inputs {
                    let input = self.by_id.get(id).filter(|_| taken.insert(*id)).ok_or(Refusal::Taken)?;
                    require!(input.shape.shard_bits <= shape.shard_bits, "a merge must not join shards");
                    pages += u64::from(input.shape.pages);
                }
                require!(shape.is_valid() && pages > 0 && pages == shape.pages.into(), "{shape:?} does not fit");
                let merge =
                    Merge { inputs: inputs.into(), shape, shards: OrdMap::new(), checksum: Checksum::default() };
                self.merges.insert(now, merge);
                Ok(Vec::new())
            }
            LocatorChange::Discard(span) => {
                let doubted = self.by_id.iter().filter(|(_, run)| !run.cover_in(span).is_empty());
                Ok(self.discard(&doubted.map(|(&id, _)| id).collect()))
            }
        }
    }

    /// Applies finished work, and returns the files that it replaces.
    pub(crate) fn commit(
        &mut self,
        task: LocatorTask,
        work: LocatorWork,
        log: &IngestLog,
    ) -> Result<Vec<FileId>, Refusal> {
        match (task, work) {
            (LocatorTask::Build, LocatorWork::Run(run)) => {
                let is_whole = run.shape.is_valid() && run.shards.len() == run.shape.shards() as usize;
                let is_ordered = run.cover.array_windows().all(|[below, above]| below.end < above.start);
                require!(
                    is_whole && is_ordered && run.shape.pages > 0 && !run.cover.is_empty(),
                    "the run is malformed"
                );
                for &span in &run.cover {
                    // Unsettled blocks may have been replaced since they were read.
                    require!(is_settled(log, span), "{span} is not settled");
                    if !self.is_uncovered(span) {
                        return Err(Refusal::Taken);
                    }
                    join(&mut self.covered, span);
                }
                self.by_id.insert(run.shards[0], Arc::new(run));
                Ok(Vec::new())
            }
            (LocatorTask::Shard(id, nth), LocatorWork::Shard(file, checksum)) => {
                let merge =
                    self.merges.get_mut(&id).filter(|it| !it.shards.contains_key(&nth)).ok_or(Refusal::Taken)?;
                merge.shards.insert(nth, file);
                merge.checksum.add_shard(checksum);
                Ok(if merge.shards.len() == merge.shape.shards() as usize { self.finish(id) } else { Vec::new() })
            }
            _ => Err(Refusal::Invalid(format!("that work does not belong to {task:?}"))),
        }
    }

    /// If the shards do not add up to the inputs, either side may be at fault, so both go.
    fn finish(&mut self, id: MergeId) -> Vec<FileId> {
        let Merge { inputs, shape, shards, checksum } = self.merges[&id].clone();
        let mut expected = Checksum::default();
        inputs.iter().for_each(|input| expected.append(self.by_id[input].checksum));
        if checksum != expected {
            return self.discard(&inputs.iter().copied().collect());
        }
        self.merges.remove(&id);
        let inputs: Vec<Arc<Run>> = inputs.iter().filter_map(|input| self.by_id.remove(input)).collect();
        let cover = covered_by(&inputs).into_iter().map(|(start, end)| Span::new(start, end)).collect();
        self.by_id
            .insert(shards[&0], Arc::new(Run { cover, shape, shards: shards.values().copied().collect(), checksum }));
        inputs.iter().flat_map(|input| input.shards.iter().copied()).collect()
    }

    /// Drops each run and merge that has a file which `is_gone`. Returns their files.
    pub(crate) fn drop_files(&mut self, is_gone: impl Fn(FileId) -> bool) -> Vec<FileId> {
        let broken = self.by_id.iter().filter(|(_, run)| run.shards.iter().copied().any(&is_gone));
        let mut dropped = self.discard(&broken.map(|(&id, _)| id).collect());
        for (id, merge) in self.merges.clone() {
            if merge.shards.values().copied().any(&is_gone) {
                self.merges.remove(&id);
                dropped.extend(merge.shards.values());
            }
        }
        dropped
    }

    pub(crate) fn discard_all(&mut self) -> Vec<FileId> {
        self.discard(&self.by_id.keys().copied().collect())
    }

    fn discard(&mut self, runs: &BTreeSet<RunId>) -> Vec<FileId> {
        let mut dropped = Vec::new();
        for (id, merge) in self.merges.clone() {
            if merge.inputs.iter().any(|input| runs.contains(input)) {
                self.merges.remove(&id);
                dropped.extend(merge.shards.values());
            }
        }
        runs.iter().filter_map(|id| self.by_id.remove(id)).for_each(|run| dropped.extend(&run.shards));
        self.covered = covered_by(self.by_id.values());
        dropped
    }
}

/// Whether settled segments hold every block of `span`.
pub fn is_settled(log: &IngestLog, span: Span) -> bool {
    let mut spans = log.segments_in(span).map(|segment| segment.span());
    let end = spans.try_fold(span.start, |at, next| (next.start <= at).then_some(next.end));
    !span.is_empty() && end.is_some_and(|end| span.end <= end && end <= log.frontier)
}

fn covered_by<'a>(runs: impl IntoIterator<Item = &'a Arc<Run>>) -> OrdMap<Height, Height> {
    let mut covered = OrdMap::new();
    runs.into_iter().flat_map(|run| &run.cover).for_each(|&span| join(&mut covered, span));
    covered
}

/// `span` overlaps none of `stretches`.
fn join(stretches: &mut OrdMap<Height, Height>, span: Span) {
    let below = stretches.get_prev(&span.start).filter(|&(_, &end)| end == span.start);
    let start = below.map_or(span.start, |(&start, _)| start);
    let end = stretches.remove(&span.end).unwrap_or(span.end);
    stretches.insert(start, end);
}

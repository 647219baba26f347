//! The runs of an index, each of which has all entries of some settled blocks, cut by key into shards.
//!
//! They are derived data: they never gate W, and the blocks that no run covers are read from the stored events.

mod lone;

use crate::command::require;
use crate::{FileId, IngestLog, Refusal, Revision};
use corvid::{Height, Span};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

pub(crate) const ALL_BLOCKS: Span = Span::new(0, Height::MAX);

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

/// An order-free sum over what a run holds, by which a merge is compared with its inputs.
pub trait Summed: Copy + Default + Eq {
    /// Adds the next input of a merge.
    fn append(&mut self, input: Self);

    /// Adds another shard of the same run.
    fn add_shard(&mut self, shard: Self);

    /// How many entries it is of.
    fn entries(&self) -> u64;

    /// Whether a run of this shape can hold that of a new run, or those of a merge's inputs.
    fn fits(shape: Shape, inputs: &[Shape]) -> bool;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run<C> {
    /// The blocks whose entries it has all of. In order, and not touching.
    pub cover: Vec<Span>,
    pub shape: Shape,
    pub shards: Vec<FileId>,
    pub checksum: C,
}

impl<C> Run<C> {
    /// From its first block to its last.
    pub fn reach(&self) -> Span {
        Span::new(self.cover[0].start, self.cover[self.cover.len() - 1].end)
    }

    /// The spans of its cover that overlap `span`.
    pub fn cover_in(&self, span: Span) -> &[Span] {
        let rest = &self.cover[self.cover.partition_point(|it| it.end <= span.start)..];
        &rest[..rest.partition_point(|it| it.start < span.end)]
    }
}

/// A run in the making. Any node may write any of its shards, and the last to be committed replaces the inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merge<C> {
    /// In the order in which their checksums are appended.
    pub inputs: Arc<[RunId]>,
    pub shape: Shape,
    pub shards: OrdMap<u32, FileId>,
    /// Of the shards so far, as they were read back.
    checksum: C,
    /// Once it has lost a lone input, the blocks and the checksum of all that it began with.
    #[serde(deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    goal: Option<Arc<Run<C>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunTask {
    /// Add a run for blocks that have none. Any number of nodes may at once.
    Build,
    Shard(MergeId, u32),
}

/// The result of a [`RunTask`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RunWork<C> {
    Run(Run<C>),
    Shard(FileId, C),
}

impl<C> RunWork<C> {
    pub fn files(&self) -> Vec<FileId> {
        match self {
            Self::Run(run) => run.shards.clone(),
            Self::Shard(file, _) => vec![*file],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RunChange {
    /// Begins to merge runs that no other merge has.
    Merge { inputs: Vec<RunId>, shape: Shape },
    /// Drops the runs that reach these blocks, and their merges, because they are lost or may be wrong.
    Discard(Span),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Runs<C: Clone> {
    /// No two cover the same block.
    pub by_id: OrdMap<RunId, Arc<Run<C>>>,
    pub merges: OrdMap<MergeId, Merge<C>>,
    /// The start and end of each longest stretch of covered blocks.
    covered: OrdMap<Height, Height>,
    /// The same for the blocks whose lone runs were given up, until they have others.
    #[serde(deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    given_up: OrdMap<Height, Height>,
}

impl<C: Summed> Runs<C> {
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

    /// `span`, widened to every block of the runs that reach it.
    pub fn reach_of(&self, span: Span) -> Span {
        let runs = self.by_id.values().filter(|run| !run.cover_in(span).is_empty());
        runs.map(|run| run.reach()).fold(span, hull)
    }

    /// The runs that are being merged.
    pub fn merging(&self) -> BTreeSet<RunId> {
        self.merges.values().flat_map(|merge| merge.inputs.iter().copied()).collect()
    }

    pub(crate) fn needs(&self, task: RunTask) -> bool {
        let RunTask::Shard(merge, nth) = task else { return true };
        let merge = self.merges.get(&merge).filter(|merge| !self.is_waiting(merge));
        merge.is_some_and(|merge| nth < merge.shape.shards() && !merge.shards.contains_key(&nth))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.by_id.is_empty() && self.given_up.is_empty()
    }

    /// Returns the files dropped.
    pub(crate) fn change(&mut self, change: RunChange, now: Revision) -> Result<Vec<FileId>, Refusal> {
        match change {
            RunChange::Merge { inputs, shape } => {
                let (mut taken, mut shapes) = (self.merging(), Vec::new());
                for id in &inputs {
                    let input = self.by_id.get(id).filter(|_| taken.insert(*id)).ok_or(Refusal::Taken)?;
                    require!(input.shape.shard_bits <= shape.shard_bits, "a merge must not join shards");
                    shapes.push(input.shape);
                }
                require!(shape.is_valid() && !shapes.is_empty() && C::fits(shape, &shapes), "{shape:?} does not fit");
                let (shards, checksum, goal) = Default::default();
                self.merges.insert(now, Merge { inputs: inputs.into(), shape, shards, checksum, goal });
                Ok(Vec::new())
            }
            RunChange::Discard(span) => Ok(self.discard_over(span)),
        }
    }

    /// Applies finished work, and returns the files that it replaces.
    pub(crate) fn commit(&mut self, task: RunTask, work: RunWork<C>, log: &IngestLog) -> Result<Vec<FileId>, Refusal> {
        match (task, work) {
            (RunTask::Build, RunWork::Run(run)) => {
                let is_whole = run.shape.is_valid() && run.shards.len() == run.shape.shards() as usize;
                let is_ordered = run.cover.array_windows().all(|[below, above]| below.end < above.start);
                require!(
                    is_whole && is_ordered && C::fits(run.shape, &[run.shape]) && !run.cover.is_empty(),
                    "the run is malformed"
                );
                for &span in &run.cover {
                    // Unsettled blocks may have been replaced since they were read.
                    require!(is_settled(log, span), "{span} is not settled");
                    if !self.is_uncovered(span) {
                        return Err(Refusal::Taken);
                    }
                    self.cover(span);
                }
                let dropped = self.hand_to_merge(&run);
                self.by_id.insert(run.shards[0], Arc::new(run));
                Ok(dropped)
            }
            (RunTask::Shard(id, nth), RunWork::Shard(file, checksum)) => {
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
        let (Merge { inputs, checksum, .. }, run) = (self.merges[&id].clone(), self.goal_of(&self.merges[&id]));
        if checksum != run.checksum {
            return self.discard(&inputs.iter().copied().collect());
        }
        self.merges.remove(&id);
        // Its last shards may have read an input that has been given up since.
        let holes = Vec::from_iter(run.cover.iter().flat_map(|&span| self.uncovered(span)));
        holes.into_iter().for_each(|hole| self.cover(hole));
        self.by_id.insert(run.shards[0], Arc::new(run));
        inputs.iter().filter_map(|input| self.by_id.remove(input)).flat_map(|input| input.shards.clone()).collect()
    }

    /// No run has had any block of `span` until now.
    fn cover(&mut self, span: Span) {
        join(&mut self.covered, span);
        lone::cut(&mut self.given_up, span);
    }

    /// Drops each run and merge that has a file which `is_gone`. Returns their files.
    pub(crate) fn drop_files(&mut self, is_gone: impl Fn(FileId) -> bool) -> Vec<FileId> {
        let broken = self.by_id.iter().filter(|(_, run)| run.shards.iter().copied().any(&is_gone));
        let dropped = self.discard(&broken.map(|(&id, _)| id).collect());
        [dropped, self.drop_merges(|merge| merge.shards.values().copied().any(&is_gone))].concat()
    }

    /// Drops the runs that reach `span`, and their merges. Returns their files.
    pub(crate) fn discard_over(&mut self, span: Span) -> Vec<FileId> {
        let doubted = self.by_id.iter().filter(|(_, run)| !run.cover_in(span).is_empty());
        let dropped = self.discard(&doubted.map(|(&id, _)| id).collect());
        lone::cut(&mut self.given_up, span);
        [dropped, self.drop_merges(|merge| !merge.goal_in(span).is_empty())].concat()
    }

    fn discard(&mut self, runs: &BTreeSet<RunId>) -> Vec<FileId> {
        let mut dropped = self.drop_merges(|merge| merge.inputs.iter().any(|input| runs.contains(input)));
        runs.iter().filter_map(|id| self.by_id.remove(id)).for_each(|run| dropped.extend(&run.shards));
        self.covered = covered_by(self.by_id.values());
        dropped
    }

    /// Returns their finished shards. Their inputs stay.
    fn drop_merges(&mut self, is_dropped: impl Fn(&Merge<C>) -> bool) -> Vec<FileId> {
        let ids = Vec::from_iter(self.merges.iter().filter(|(_, merge)| is_dropped(merge)).map(|(&id, _)| id));
        ids.iter().filter_map(|id| self.merges.remove(id)).flat_map(|merge| merge.shards).map(|(_, id)| id).collect()
    }
}

/// Whether settled segments hold every block of `span`.
pub fn is_settled(log: &IngestLog, span: Span) -> bool {
    let mut spans = log.segments_in(span).map(|segment| segment.span());
    let end = spans.try_fold(span.start, |at, next| (next.start <= at).then_some(next.end));
    !span.is_empty() && end.is_some_and(|end| span.end <= end && end <= log.frontier)
}

/// The shortest span that has both.
pub(crate) fn hull(a: Span, b: Span) -> Span {
    Span::new(a.start.min(b.start), a.end.max(b.end))
}

fn covered_by<'a, C: 'a>(runs: impl IntoIterator<Item = &'a Arc<Run<C>>>) -> OrdMap<Height, Height> {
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

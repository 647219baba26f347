//! The holdings index of 0.3.0 to 0.6.0, frozen. The upgrade drops it, but until then it decides which commits of an old
//! log are refused, and when a decoder takes over.
//!
//! Each segment brought a file with the legs of every fund. Above those stood levels of rollups, and beside them `patch`es.

mod patch;

use crate::command::require;
use crate::runs::ALL_BLOCKS;
use crate::{DecoderVersion, FileId, FundsVersion, IngestLog, Refusal, State, Task};
use corvid::{Height, Span};
use imbl::{OrdMap, OrdSet};
use patch::{Patch, Patches, Series, Sum};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// Levels of rollups. The highest sums about a million segments.
pub const LEVELS: usize = 6;

/// The part of the index that is written with a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentIndex {
    pub file: FileId,
    /// The registry whose wallets it covers.
    pub funds: FundsVersion,
    /// The version under which it counts undecoded events. Its balances hold for any.
    pub decoder: DecoderVersion,
}

/// The funds of registry version `at` whose definitions date from the versions in `since`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cohort {
    pub at: FundsVersion,
    pub since: Range<FundsVersion>,
}

/// The funds that no cohort has, each under the version that its definition dates from. They share a busy wallet with so many
/// others that the index would be many times the size of the events.
///
/// None is ever taken out, since the files written meanwhile lack it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftOut(OrdMap<FundsVersion, OrdSet<String>>);

impl LeftOut {
    fn add(&mut self, funds: Vec<(String, FundsVersion)>) {
        for (fund, since) in funds {
            self.0.entry(since).or_default().insert(fund);
        }
    }
}

/// A rollup's sums. They are of only what all of its inputs have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub cohort: Cohort,
    /// As in [`SegmentIndex`]. If its inputs are of several versions, it has no counts of undecoded events.
    pub decoder: Option<DecoderVersion>,
    /// Each under the lowest key that belongs in it, in order from 0.
    pub files: Vec<(u128, FileId)>,
}

impl Part {
    pub fn file_ids(&self) -> impl Iterator<Item = FileId> + '_ {
        self.files.iter().map(|&(_, file)| file)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollup {
    pub span: Span,
    pub part: Part,
}

/// Background work on the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexTask {
    /// Write a segment's own file again, because it is lost or lacks most funds.
    Segment(Span),
    Rollup {
        level: usize,
        span: Span,
    },
    Patch {
        series: Series,
        span: Span,
    },
}

impl IndexTask {
    pub fn span(&self) -> Span {
        let (IndexTask::Segment(span) | IndexTask::Rollup { span, .. } | IndexTask::Patch { span, .. }) = self;
        *span
    }

    pub(crate) fn excludes(&self, other: &IndexTask) -> bool {
        match (*self, *other) {
            (IndexTask::Segment(a), IndexTask::Segment(b)) => a.overlaps(b),
            (IndexTask::Rollup { level, span }, IndexTask::Rollup { level: at, span: b }) => {
                level == at && span.overlaps(b)
            }
            (IndexTask::Patch { series: a, span }, IndexTask::Patch { series: b, span: other }) => {
                a.overlaps(b) && (a != b || span.overlaps(other))
            }
            _ => false,
        }
    }
}

/// The result of an [`IndexTask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexWork {
    Segment(SegmentIndex),
    /// Makes the rollup, or replaces the whole of one with the same span.
    Rollup(Part),
    /// It may end before its task does. It replaces the patches whose funds and blocks it has.
    Patch(Box<Patch>),
    /// Makes one patch of those that fill the task's span. It keeps their files, and adds this sum of them all.
    Join(Sum),
    /// Drops a series' patches, since the other files now have all that they do.
    Retire,
    /// Adds to [`LeftOut`], so that the task can be done at the next try.
    LeaveOut(Vec<(String, FundsVersion)>),
}

impl IndexWork {
    /// The files that it refers to, which must be exactly those that its commit lists.
    pub(crate) fn files(&self) -> Vec<FileId> {
        match self {
            IndexWork::Segment(index) => vec![index.file],
            IndexWork::Rollup(part) => part.file_ids().collect(),
            IndexWork::Patch(patch) => patch.file_ids().collect(),
            IndexWork::Join(sum) => vec![sum.file],
            IndexWork::Retire | IndexWork::LeaveOut(_) => Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    /// Each by first block. The rollups of one level never overlap.
    pub levels: [OrdMap<Height, Arc<Rollup>>; LEVELS],
    pub patches: Patches,
}

impl Index {
    /// Applies finished work, and returns the files that it replaces.
    pub(crate) fn commit(
        &mut self,
        task: &IndexTask,
        work: IndexWork,
        log: &mut IngestLog,
        left_out: &mut LeftOut,
    ) -> Result<Vec<FileId>, Refusal> {
        let span = task.span();
        // Unsettled blocks may have been replaced since they were read.
        require!(is_settled(log, span), "{span} is not settled");
        match (*task, work) {
            (IndexTask::Segment(_), IndexWork::Segment(index)) => {
                let segment = log.segments.get_mut(&span.start).filter(|segment| segment.span() == span);
                let old = Arc::make_mut(segment.ok_or(Refusal::Taken)?).index.replace(index);
                Ok(old.iter().map(|old| old.file).collect())
            }
            (IndexTask::Rollup { level: level @ 0..LEVELS, .. }, IndexWork::Rollup(part)) => {
                check_shards(&part)?;
                let rollups = &mut self.levels[level];
                let neighbour = rollups.get_prev(&span.last()).map(|(_, rollup)| rollup.span);
                if neighbour.is_some_and(|other| other != span && other.overlaps(span)) {
                    return Err(Refusal::Taken);
                }
                let old = rollups.insert(span.start, Arc::new(Rollup { span, part }));
                Ok(old.iter().flat_map(|old| old.part.file_ids()).collect())
            }
            (IndexTask::Patch { series, .. }, IndexWork::Patch(patch)) => {
                let is_leased = patch.series == series && patch.legs.iter().all(|tile| span.covers(tile.span));
                require!(is_leased, "that patch is not leased");
                self.patches.insert(*patch)
            }
            (IndexTask::Patch { series, .. }, IndexWork::Join(sum)) => {
                self.patches.join(series, span, sum).map(|()| Vec::new())
            }
            (IndexTask::Patch { series, .. }, IndexWork::Retire) => Ok(self.patches.remove(|it| it.series == series)),
            (_, IndexWork::LeaveOut(funds)) => {
                left_out.add(funds);
                Ok(Vec::new())
            }
            _ => Err(Refusal::Invalid(format!("that work does not belong to {task:?}"))),
        }
    }

    /// Drops the rollups and patches that overlap `span`, and the doubted files of the segments there. Returns the files dropped.
    pub(crate) fn discard(
        &mut self,
        span: Span,
        is_doubted: impl Fn(FileId) -> bool,
        log: &mut IngestLog,
    ) -> Vec<FileId> {
        let mut dropped = self.patches.remove(|patch| patch.span().overlaps(span));
        for rollups in &mut self.levels {
            for rollup in rollups.clone().values().filter(|rollup| rollup.span.overlaps(span)) {
                rollups.remove(&rollup.span.start);
                dropped.extend(rollup.part.file_ids());
            }
        }
        let owners = log.segments_in(span).filter(|it| it.index.as_ref().is_some_and(|index| is_doubted(index.file)));
        for start in owners.map(|segment| segment.span().start).collect::<Vec<_>>() {
            dropped.extend(Arc::make_mut(&mut log.segments[&start]).index.take().map(|index| index.file));
        }
        dropped
    }
}

impl State {
    pub(crate) fn discard_holdings_index(&mut self, span: Span, is_doubted: impl Fn(FileId) -> bool) {
        self.take_holdings_index(span, is_doubted);
        self.index_generation = self.index_generation.next();
    }

    pub(crate) fn drop_holdings_index(&mut self) {
        self.take_holdings_index(ALL_BLOCKS, |_| true);
        self.left_out = LeftOut::default();
    }

    fn take_holdings_index(&mut self, span: Span, is_doubted: impl Fn(FileId) -> bool) {
        self.revoke_where(|lease| matches!(lease.task, Task::Index(task) if task.span().overlaps(span)));
        let dropped = self.index.discard(span, is_doubted, &mut self.log);
        self.files.unlist(dropped, self.revision);
    }

    pub(crate) fn drop_recounts_before(&mut self, version: DecoderVersion) {
        let superseded = self.index.patches.remove(|patch| patch.series.recount.is_some_and(|it| it < version));
        self.files.unlist(superseded, self.revision);
    }

    pub(crate) fn is_recounted(&self, decoder: DecoderVersion, most_uncounted: u64) -> bool {
        let (mut block, mut uncounted) = (0, 0);
        while block < self.log.watermark_end() && uncounted <= most_uncounted {
            if let Some(patch) = self.index.patches.at(Some(decoder), FundsVersion(0), block) {
                block = patch.span().end;
                continue;
            }
            let segment = self.log.segment_at(block).expect("certified blocks are stored");
            // One with no file of the index is read from its events under any version.
            uncounted += segment.index.as_ref().map_or(0, |_| segment.summary.stored_events);
            block = segment.span().end;
        }
        uncounted <= most_uncounted
    }
}

/// Whether settled segments hold every block of `span`.
fn is_settled(log: &IngestLog, span: Span) -> bool {
    let (Some(first), Some(last)) = (log.segments_in(span).next(), log.segments_in(span).next_back()) else {
        return false;
    };
    let run = Span::new(first.span().start, last.span().end);
    span.end <= log.watermark_end() || (run.covers(span) && log.is_settled_run(run))
}

fn check_shards(part: &Part) -> Result<(), Refusal> {
    let starts_at_zero = part.files.first().is_some_and(|&(key, _)| key == 0);
    require!(starts_at_zero && part.files.is_sorted_by(|a, b| a.0 < b.0), "a rollup's files must share out every key");
    Ok(())
}

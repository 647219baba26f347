//! The ledger's part of the holdings index. The index is derived data: it never gates W, and whatever it lacks is read
//! from the stored events instead.
//!
//! Each segment brings a file with the legs of every registered fund. Above those stand levels of rollups, each the sum
//! of a few spans from the level below. Rollups cover only settled blocks, whose transfers never change, so they stay
//! true when segments are rewritten or their borders move. What came too late for those files is in `patch`.

use crate::command::require;
use crate::patch::{Patch, Patches, Series, Sum};
use crate::{DecoderVersion, FileId, FundsVersion, IngestLog, Refusal};
use corvid::{Height, Span};
use imbl::{OrdMap, OrdSet};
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

impl SegmentIndex {
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        [self.file].into_iter()
    }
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
    pub fn has(&self, fund: &str, since: FundsVersion) -> bool {
        self.0.get(&since).is_some_and(|funds| funds.contains(fund))
    }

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
            IndexWork::Segment(index) => index.files().collect(),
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
    pub fn rollup_at(&self, level: usize, block: Height) -> Option<&Arc<Rollup>> {
        self.levels[level].get_prev(&block).map(|(_, rollup)| rollup).filter(|rollup| rollup.span.contains(block))
    }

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
                Ok(old.iter().flat_map(SegmentIndex::files).collect())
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

    /// Drops each part that has a file which `is_gone`, and the rollups above such a rollup. Returns their files.
    pub(crate) fn drop_files(&mut self, is_gone: impl Fn(FileId) -> bool, log: &mut IngestLog) -> Vec<FileId> {
        let mut dropped = Self::default().discard(Span::new(0, Height::MAX), &is_gone, log);
        dropped.extend(self.patches.remove(|patch| patch.file_ids().any(&is_gone)));
        let mut holes = Vec::<Span>::new();
        for rollups in &mut self.levels {
            for rollup in rollups.clone().values() {
                if rollup.part.file_ids().any(&is_gone) || holes.iter().any(|hole| hole.overlaps(rollup.span)) {
                    rollups.remove(&rollup.span.start);
                    dropped.extend(rollup.part.file_ids());
                    holes.push(rollup.span);
                }
            }
        }
        dropped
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

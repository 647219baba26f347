//! Works out from a view what the index still owes, and which node should do each job.

use crate::patching::{self, Stretch};
use crate::plan::survives;
use corvid::{Height, Span, ends_on_checkpoint};
use itertools::Itertools;
use ledger::index::{Cohort, IndexTask, LEVELS, Rollup};
use ledger::patch::Series;
use ledger::{DecoderVersion, Funds, FundsVersion, NodeName, State, Task};
use std::collections::BTreeSet;

/// The rollups that one of the next level sums. A look-up reads fewer than this many from each level.
pub const FAN_IN: usize = 8;

/// Lower rollups leave out the lists of emitters, which date from version 0. So few segments' lists have little in common.
const FIRST_LISTING_LEVEL: usize = 1;

/// A rollup is not made if the largest files of its inputs have more than this together.
///
/// Items that are kept never net out, so a fund's section can grow with history. One node sums it in memory, and it cannot
/// be cut into two files. Such a rollup would also save a look-up few bytes.
const MOST_SECTION_BYTES: u64 = 512 << 20;

/// Files that lack this many funds, and half of all, are written anew. A patch of them would be as large as the index,
/// and one node would have to make it.
const TOO_MANY_TO_PATCH: usize = 64;

/// Rollups are planned past no more than this many ranges that nobody has leased. Only the tip's segments lie beyond.
const PENDING_PLANNED: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Job {
    Segment(Span),
    Rollup {
        level: usize,
        span: Span,
        cohort: Cohort,
        decoder: Option<DecoderVersion>,
    },
    /// A strip, like a join, has its turn among those of its series.
    Patch {
        series: Series,
        span: Span,
        strip: Option<u64>,
    },
    Join {
        series: Series,
        span: Span,
        turn: u64,
    },
    Retire {
        series: Series,
        span: Span,
    },
}

impl Job {
    pub fn task(&self) -> IndexTask {
        match *self {
            Job::Segment(span) => IndexTask::Segment(span),
            Job::Rollup { level, span, .. } => IndexTask::Rollup { level, span },
            Job::Patch { series, span, .. } | Job::Join { series, span, .. } | Job::Retire { series, span } => {
                IndexTask::Patch { series, span }
            }
        }
    }

    pub fn is_strip(&self) -> bool {
        matches!(self, Job::Patch { strip: Some(_), .. })
    }

    /// The worker that wrote the job's first segment, which has some of its files. Failing that, any one worker.
    ///
    /// Patches are dealt round by their first version, which stays the same while a batch grows.
    pub fn owner<'a>(&self, view: &'a State) -> Option<&'a NodeName> {
        let (start, turn) = match *self {
            Job::Patch { series, strip: Some(turn), .. } | Job::Join { series, turn, .. } => {
                (None, series.first.0 + turn)
            }
            Job::Patch { series, .. } | Job::Retire { series, .. } => (None, series.first.0),
            Job::Segment(span) | Job::Rollup { span, .. } => {
                (Some(span.start), span.start / corvid::CHECKPOINT_INTERVAL)
            }
        };
        let holder = start.and_then(|start| view.workers_with(view.log.segment_at(start)?.events).next());
        holder.or_else(|| view.workers().nth(turn as usize % view.workers().count().max(1)))
    }
}

/// How many background jobs the index could start now. It is 0 once the rollups have caught up.
///
/// This walks all of history. [`Holdings::backlog`](crate::Holdings::backlog) gives the same far more cheaply.
pub fn backlog(view: &State, segments_per_rollup: usize) -> u64 {
    let oldest = oldest_to_patch(&view.funds);
    (ready(owed(view, Span::new(0, Height::MAX), oldest, segments_per_rollup)).len()
        + patching::owed(view, oldest).len()) as u64
}

/// What a task on a segment or a rollup has to do now, if anything.
pub fn job_of(view: &State, task: IndexTask, segments_per_rollup: usize) -> Option<Job> {
    ready(owed(view, task.span(), oldest_to_patch(&view.funds), segments_per_rollup))
        .into_iter()
        .find(|job| job.task() == task)
}

/// Every job on a segment or a rollup that overlaps `within`, and perhaps others, lowest level first.
pub fn owed(view: &State, within: Span, oldest_to_patch: FundsVersion, segments_per_rollup: usize) -> Vec<Job> {
    let horizon = view.log.pending.keys().nth(PENDING_PLANNED).map_or(view.log.frontier, |&start| start);
    let leased = view.leases.iter().filter_map(|lease| match lease.task {
        Task::Range(span) => Some(span),
        _ => None,
    });
    let unstored = leased.chain(view.log.pending.range(..horizon).map(|(_, pending)| pending.span));
    let unstored = unstored.sorted_unstable_by_key(|span| span.start).collect();
    let mut schedule =
        Schedule { view, within, oldest_to_patch, segments_per_rollup, horizon, unstored, jobs: Vec::new() };
    schedule.fix_segments();
    (0..LEVELS).for_each(|level| schedule.roll_up(level));
    schedule.jobs
}

/// Leaves out the jobs whose inputs another is still to make.
pub fn ready(mut jobs: Vec<Job>) -> Vec<Job> {
    let mut below = BTreeSet::<Height>::new();
    jobs.retain(|job| {
        let span = job.task().span();
        let is_ready = below.range(span.heights()).next().is_none();
        below.insert(span.start);
        is_ready
    });
    jobs
}

/// The oldest version of the registry that lacks few enough of today's funds.
pub fn oldest_to_patch(funds: &Funds) -> FundsVersion {
    let dates = funds.names(funds.version).map(|(_, since)| since);
    let dates: Vec<FundsVersion> = dates.sorted_unstable().collect();
    dates.iter().nth_back(TOO_MANY_TO_PATCH.max(dates.len() / 2) - 1).copied().unwrap_or_default()
}

struct Schedule<'a> {
    view: &'a State,
    within: Span,
    oldest_to_patch: FundsVersion,
    segments_per_rollup: usize,
    /// The end of the settled blocks that rollups are planned for.
    horizon: Height,
    /// The ranges that backfill has yet to store, in order.
    unstored: Vec<Span>,
    jobs: Vec<Job>,
}

/// A segment or a rollup, or the place where one will be.
#[derive(Clone, Copy)]
struct Place {
    span: Span,
    is_filled: bool,
}

impl Schedule<'_> {
    /// Replaces files that are lost, or lack most funds.
    fn fix_segments(&mut self) {
        let view = self.view;
        for segment in view.log.segments_in(self.within).take_while(|segment| segment.span().end <= self.horizon) {
            let index = segment.index.as_ref().filter(|index| survives(view, index.file));
            if index.is_none_or(|index| index.funds < self.oldest_to_patch) && survives(view, segment.events) {
                self.jobs.push(Job::Segment(segment.span()));
            }
        }
    }

    fn roll_up(&mut self, level: usize) {
        let rollups = &self.view.index.levels[level];
        let mut ends_before = rollups.range(..self.within.start).rev().map(|(_, rollup)| rollup.span.end);
        let mut start = ends_before.find(|&end| end <= self.within.start).unwrap_or(0);
        for (_, rollup) in rollups.range(start..) {
            self.add_rollups(level, Span::new(start, rollup.span.start));
            self.refresh(level, rollup);
            start = rollup.span.end;
            if start >= self.within.end {
                return;
            }
        }
        self.add_rollups(level, Span::new(start, self.horizon));
    }

    fn add_rollups(&mut self, level: usize, uncovered: Span) {
        for next in self.cut(level, uncovered).into_iter().filter(|next| next.is_filled) {
            if self.largest_section(level, next.span) <= MOST_SECTION_BYTES {
                self.jobs.push(self.job(level, next.span));
            }
        }
    }

    /// The most that one fund has in the rollups that a new one would sum.
    fn largest_section(&self, level: usize, span: Span) -> u64 {
        let inputs = self.view.index.levels[..level].last().into_iter().flat_map(|below| below.range(span.heights()));
        let bytes = |id| Some(self.view.files.get(id)?.bytes);
        inputs.filter_map(|(_, input)| input.part.file_ids().filter_map(bytes).max()).sum()
    }

    /// Cuts uncovered blocks into the places of rollups, each marked as filled if all of its inputs are. If a rollup follows
    /// them, the last may be short.
    ///
    /// Inputs that are yet to come count too. So every node makes the same cuts, in whatever order ranges are stored,
    /// and a slow range holds up only the rollups that it is part of.
    fn cut(&self, level: usize, uncovered: Span) -> Vec<Place> {
        if uncovered.is_empty() {
            return Vec::new();
        }
        let inputs =
            level.checked_sub(1).map_or_else(|| self.segments(uncovered), |below| self.rollups(below, uncovered));
        let fan_in = if level == 0 { self.segments_per_rollup } else { FAN_IN };
        let is_hole = self.view.index.levels[level].contains_key(&uncovered.end);
        let join = |inputs: &[Place]| {
            let span = Span::new(inputs[0].span.start, inputs[inputs.len() - 1].span.end);
            let is_whole = inputs.array_windows().all(|[a, b]| a.span.end == b.span.start);
            let is_filled = is_whole && inputs.iter().all(|input| input.is_filled);
            (inputs.len() == fan_in || (is_hole && span.end == uncovered.end)).then_some(Place { span, is_filled })
        };
        inputs.chunks(fan_in).filter_map(join).collect()
    }

    /// The places of segments, cut to `span`. The tip's one-block segments count as the one that they will become.
    fn segments(&self, span: Span) -> Vec<Place> {
        let stored = self.view.log.segments_in(span).map(|segment| Place { span: segment.span(), is_filled: true });
        let unstored = &self.unstored[self.unstored.partition_point(|range| range.end <= span.start)..];
        let unstored = unstored.iter().take_while(|range| range.start < span.end);
        let unstored = unstored.map(|&span| Place { span, is_filled: false });
        let join = |a: Place, b: Place| match a.span.end == b.span.start && !ends_on_checkpoint(a.span.end) {
            true => Ok(Place { span: Span::new(a.span.start, b.span.end), is_filled: a.is_filled && b.is_filled }),
            false => Err((a, b)),
        };
        let places = stored.merge_by(unstored, |a, b| a.span.start <= b.span.start).coalesce(join);
        let clip = |place: Place| Span::new(place.span.start.max(span.start), place.span.end.min(span.end));
        places.map(|place| Place { span: clip(place), ..place }).collect()
    }

    /// The places of a level's rollups within `span`.
    fn rollups(&self, level: usize, span: Span) -> Vec<Place> {
        let planned = |uncovered| self.cut(level, uncovered).into_iter().map(|next| Place { is_filled: false, ..next });
        let (mut places, mut start) = (Vec::new(), span.start);
        for (_, rollup) in self.view.index.levels[level].range(span.heights()) {
            places.extend(planned(Span::new(start, rollup.span.start)));
            places.push(Place { span: rollup.span, is_filled: true });
            start = rollup.span.end;
        }
        places.extend(planned(Span::new(start, span.end)));
        places
    }

    /// A rollup takes only what all of its inputs have. So it never reads events, nor waits for a patch.
    fn job(&self, level: usize, span: Span) -> Job {
        let input = |block| Stretch::at(self.view, level.checked_sub(1), block).filter(|_| block < span.end);
        let inputs = || std::iter::successors(input(span.start), |last| input(last.span.end));
        let funds_end = inputs().map(|input| input.funds_end).min().unwrap_or_default();
        let decoder = inputs().map(|input| input.decoder).all_equal_value().ok().flatten();
        Job::Rollup {
            level,
            span,
            cohort: Cohort {
                at: self.view.funds.version,
                since: FundsVersion((level < FIRST_LISTING_LEVEL).into())..funds_end,
            },
            decoder,
        }
    }

    /// Makes a rollup again if it is lost, or lacks most funds and its inputs no longer do.
    fn refresh(&mut self, level: usize, rollup: &Rollup) {
        let funds_end = rollup.part.cohort.since.end;
        let is_lost = !rollup.part.file_ids().all(|file| survives(self.view, file));
        let job = (is_lost || funds_end <= self.oldest_to_patch).then(|| self.job(level, rollup.span));
        self.jobs.extend(
            job.filter(|job| is_lost || matches!(job, Job::Rollup { cohort, .. } if cohort.since.end > funds_end)),
        );
    }
}

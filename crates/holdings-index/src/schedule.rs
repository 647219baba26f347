//! Works out from a view what the index still owes, and which node should do each piece.

use crate::definition::whole_registry;
use crate::plan::survives;
use corvid::{Height, Span, ends_on_checkpoint};
use itertools::Itertools;
use ledger::index::{Cohort, Fold, IndexTask, LEVELS, Part};
use ledger::{DecoderVersion, Funds, FundsVersion, NodeName, Segment, State, Task};
use std::collections::BTreeSet;

/// The spans that one fold sums. A look-up reads fewer than this many files from each level.
const FAN_IN: usize = 8;

/// Files that lack this many funds, and half of all, are written anew. A patch of them would be as large as the index,
/// and every later import would write it again.
const TOO_MANY_TO_PATCH: usize = 64;

/// Folds are planned past no more than this many ranges that nobody has leased. Only the tip's segments lie beyond.
const PENDING_PLANNED: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Job {
    Segment(Span),
    Base { level: usize, span: Span, cohort: Cohort },
    Patch { level: usize, span: Span, cohort: Cohort },
}

impl Job {
    pub fn task(&self) -> IndexTask {
        match *self {
            Job::Segment(span) => IndexTask::Segment(span),
            Job::Base { level, span, .. } | Job::Patch { level, span, .. } => IndexTask::Fold { level, span },
        }
    }

    /// The worker that wrote the job's first segment, which has some of its files. Failing that, any one worker.
    pub fn owner<'a>(&self, view: &'a State) -> Option<&'a NodeName> {
        let start = self.task().span().start;
        let works = |node: &&ledger::Node| node.info.roles.worker && node.health.up;
        let events = view.log.segment_at(start).and_then(|segment| view.files.get(segment.events));
        let mut holders =
            events.into_iter().flat_map(|file| &file.copies).filter_map(|copy| view.nodes.get(&copy.node));
        let any = || {
            let workers = view.nodes.iter().filter(works).count();
            view.nodes.iter().filter(works).nth((start / corvid::CHECKPOINT_INTERVAL) as usize % workers.max(1))
        };
        holders.find(works).or_else(any).map(|node| &node.info.name)
    }
}

/// How many pieces of background work the index could start now. It is 0 once folding has caught up.
///
/// This walks all of history. [`Holdings::backlog`](crate::Holdings::backlog) gives the same far more cheaply.
pub fn backlog(view: &State) -> u64 {
    ready(owed(view, Span::new(0, Height::MAX), oldest_to_patch(&view.funds))).len() as u64
}

/// What `task` has to do now, if anything.
pub fn job_of(view: &State, task: IndexTask) -> Option<Job> {
    ready(owed(view, task.span(), oldest_to_patch(&view.funds))).into_iter().find(|job| job.task() == task)
}

/// Every job that overlaps `within`, and perhaps others, lowest level first.
pub fn owed(view: &State, within: Span, oldest_to_patch: FundsVersion) -> Vec<Job> {
    let horizon = view.log.pending.keys().nth(PENDING_PLANNED).map_or(view.log.frontier, |&start| start);
    let leased = view.leases.iter().filter_map(|lease| match lease.task {
        Task::Range(span) => Some(span),
        _ => None,
    });
    let unstored = leased.chain(view.log.pending.range(..horizon).map(|(_, pending)| pending.span));
    let unstored = unstored.sorted_unstable_by_key(|span| span.start).collect();
    let mut schedule = Schedule { view, within, oldest_to_patch, horizon, unstored, jobs: Vec::new() };
    schedule.mend_segments();
    (0..LEVELS).for_each(|level| schedule.fold(level));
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

/// The versions that the index is kept up to date with.
pub fn versions(view: &State) -> (FundsVersion, DecoderVersion) {
    (view.funds.version, view.decoders.active)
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
    /// The end of the settled blocks that folds are planned for.
    horizon: Height,
    /// The ranges that backfill has yet to store, in order.
    unstored: Vec<Span>,
    jobs: Vec<Job>,
}

/// A segment or a fold, or the place where one will be.
#[derive(Clone, Copy)]
struct Place {
    span: Span,
    is_filled: bool,
}

impl Schedule<'_> {
    /// Replaces files that are lost, are of an older decoder, or lack most funds. Those that no fold can take yet are
    /// replaced if they lack any.
    fn mend_segments(&mut self) {
        let view = self.view;
        let end = self.horizon;
        let folded_end = view.index.levels[0].get_max().map_or(0, |(_, fold)| fold.span.end);
        let loose_start = self.cut(0, Span::new(folded_end, end)).last().map_or(folded_end, |next| next.span.end);
        for segment in view.log.segments_in(self.within).take_while(|segment| segment.span().end <= end) {
            let oldest = if segment.span().end <= loose_start { self.oldest_to_patch } else { view.funds.version };
            let index = segment.index.as_ref().filter(|index| survives(view, index.file));
            let is_current = index.is_some_and(|index| index.funds >= oldest && index.decoder == view.decoders.active);
            if !is_current && survives(view, segment.events) {
                self.jobs.push(Job::Segment(segment.span()));
            }
        }
    }

    fn fold(&mut self, level: usize) {
        let folds = &self.view.index.levels[level];
        let mut ends_before = folds.range(..self.within.start).rev().map(|(_, fold)| fold.span.end);
        let mut start = ends_before.find(|&end| end <= self.within.start).unwrap_or(0);
        for (_, fold) in folds.range(start..) {
            self.add_bases(level, Span::new(start, fold.span.start));
            self.refresh(level, fold);
            start = fold.span.end;
            if start >= self.within.end {
                return;
            }
        }
        self.add_bases(level, Span::new(start, self.horizon));
    }

    fn add_bases(&mut self, level: usize, unfolded: Span) {
        for next in self.cut(level, unfolded).into_iter().filter(|next| next.is_filled) {
            self.add_base(level, next.span);
        }
    }

    /// Cuts unfolded blocks into the places of folds, each marked as filled if all of its inputs are. If a fold follows
    /// them, the last may be short.
    ///
    /// Inputs that are yet to come count too. So every node makes the same cuts, in whatever order ranges are stored,
    /// and a slow range holds up only the folds that it is part of.
    fn cut(&self, level: usize, unfolded: Span) -> Vec<Place> {
        if unfolded.is_empty() {
            return Vec::new();
        }
        let inputs = level.checked_sub(1).map_or_else(|| self.segments(unfolded), |below| self.folds(below, unfolded));
        let is_hole = self.view.index.levels[level].contains_key(&unfolded.end);
        let join = |inputs: &[Place]| {
            let span = Span::new(inputs[0].span.start, inputs[inputs.len() - 1].span.end);
            let is_whole = inputs.array_windows().all(|[a, b]| a.span.end == b.span.start);
            let is_filled = is_whole && inputs.iter().all(|input| input.is_filled);
            (inputs.len() == FAN_IN || (is_hole && span.end == unfolded.end)).then_some(Place { span, is_filled })
        };
        inputs.chunks(FAN_IN).filter_map(join).collect()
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

    /// The places of a level's folds within `span`.
    fn folds(&self, level: usize, span: Span) -> Vec<Place> {
        let planned = |unfolded| self.cut(level, unfolded).into_iter().map(|next| Place { is_filled: false, ..next });
        let (mut places, mut start) = (Vec::new(), span.start);
        for (_, fold) in self.view.index.levels[level].range(span.heights()) {
            places.extend(planned(Span::new(start, fold.span.start)));
            places.push(Place { span: fold.span, is_filled: true });
            start = fold.span.end;
        }
        places.extend(planned(Span::new(start, span.end)));
        places
    }

    /// A base of the lowest level takes only the funds that all of its segments' files have. A patch adds the rest.
    fn base_cohort(&self, level: usize, span: Span) -> Cohort {
        let mut cohort = whole_registry(self.view.funds.version);
        if level == 0 {
            let version = |segment: &Segment| segment.index.as_ref().map_or(FundsVersion(0), |index| index.funds);
            let oldest = self.view.log.segments_in(span).map(|segment| version(segment)).min();
            cohort.since.end = oldest.unwrap_or_default().next();
        }
        cohort
    }

    fn add_base(&mut self, level: usize, span: Span) {
        self.jobs.push(Job::Base { level, span, cohort: self.base_cohort(level, span) });
    }

    fn refresh(&mut self, level: usize, fold: &Fold) {
        let version = self.view.funds.version;
        let is_usable = |part: &Part| {
            part.decoder == self.view.decoders.active && part.file_ids().all(|file| survives(self.view, file))
        };
        let since = fold.base.cohort.since.end..version.next();
        let is_patched = fold.patch.as_ref().is_some_and(|patch| patch.cohort.at == version && is_usable(patch));
        let is_outdated =
            since.start <= self.oldest_to_patch && self.base_cohort(level, fold.span).since.end > since.start;
        if is_outdated || !is_usable(&fold.base) {
            self.add_base(level, fold.span);
        } else if !since.is_empty() && !is_patched {
            self.jobs.push(Job::Patch { level, span: fold.span, cohort: Cohort { at: version, since } });
        }
    }
}

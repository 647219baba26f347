//! Works out which patches the index owes. It looks at the patches and the widest rollups, and never at all of history.

use crate::plan::survives;
use crate::schedule::{FAN_IN, Job};
use corvid::{Height, Span};
use itertools::Itertools;
use ledger::index::{IndexTask, LEVELS, Rollup};
use ledger::patch::{Patch, Series};
use ledger::{DecoderVersion, FundsVersion, State, Task};

/// While this many patches are being made, further imports gather into one batch.
const PATCHES_AT_ONCE: usize = 4;

/// A merge writes no more than this.
const MERGED_BYTES: u64 = 64 << 20;

/// A smaller patch weighs as much as one of this size, so that the smallest are merged soon.
const LEAST_BYTES: u64 = 64 << 10;

/// A segment's file or a rollup. A rollup has only what every file below it has.
#[derive(Clone, Copy)]
pub struct Stretch {
    pub span: Span,
    /// It has the funds that date from before this version. That is none, if a segment has no file.
    pub funds_end: FundsVersion,
    pub decoder: Option<DecoderVersion>,
}

impl Stretch {
    /// What has `block` at a level of rollups, or below all of them.
    pub fn at(view: &State, level: Option<usize>, block: Height) -> Option<Self> {
        if let Some(level) = level {
            let rollup = view.index.rollup_at(level, block)?;
            return Some(Self {
                span: rollup.span,
                funds_end: rollup.part.cohort.since.end,
                decoder: rollup.part.decoder,
            });
        }
        let segment = view.log.segment_at(block)?;
        let index = segment.index.as_ref();
        let funds_end = index.map_or(FundsVersion(0), |index| index.funds.next());
        Some(Self { span: segment.span(), funds_end, decoder: index.map(|index| index.decoder) })
    }

    /// All that have `block`, widest first.
    fn all_at(view: &State, block: Height) -> impl Iterator<Item = Self> {
        (0..LEVELS).rev().map(Some).chain([None]).filter_map(move |level| Self::at(view, level, block))
    }

    fn has(&self, recount: Option<DecoderVersion>, since: FundsVersion) -> bool {
        since < self.funds_end && (recount.is_none() || recount == self.decoder)
    }
}

/// The fewest stretches that cover the certified blocks.
pub fn widest(view: &State) -> Vec<Stretch> {
    let from = |block| Stretch::all_at(view, block).next().filter(|_| block < view.log.watermark_end());
    std::iter::successors(from(0), |last| from(last.span.end)).collect()
}

/// Whether a fund was imported after the first blocks were indexed, and its patches do not reach both ends of the rolled-up
/// history yet. A question about it may then take seconds.
pub fn is_being_imported(view: &State, fund: &str) -> bool {
    let Some((since, _)) = view.funds.get(fund, view.funds.version) else { return false };
    let lacks = |block| {
        view.index.patches.at(None, since, block).is_none()
            && Stretch::all_at(view, block).next().is_some()
            && !Stretch::all_at(view, block).any(|stretch| stretch.has(None, since))
    };
    let rolled_up = view.index.levels[0].values().next_back().map_or(0, |rollup| rollup.span.end - 1);
    lacks(0) || lacks(rolled_up)
}

/// Every job on patches that is under way or could start.
pub fn owed(view: &State, oldest_to_patch: FundsVersion) -> Vec<Job> {
    let patching = Patching { view, oldest_to_patch, widest: widest(view) };
    let mut jobs = patching.jobs(None, view.funds.version.next());
    // A patch of balances brings its own counts.
    let unpatched = jobs.iter().filter_map(|job| match job {
        Job::Patch { series, .. } => Some(series.first),
        _ => None,
    });
    let end = unpatched.min().unwrap_or(view.funds.version.next());
    let is_decoded = view.decoders.newest_decoded_to >= view.log.watermark_end();
    for decoder in view.decoders.wanted().into_iter().filter(|&it| it == view.decoders.active || is_decoded) {
        jobs.extend(patching.jobs(Some(decoder), end));
    }
    jobs
}

/// Whether a patch can be made, and another node has not just made it.
pub fn is_needed(view: &State, series: Series, span: Span) -> bool {
    let patches = &view.index.patches;
    let is_made = patches.at(series.recount, series.first, span.start).is_some_and(|patch| {
        patch.series == series && patch.span() == span && patch.file_ids().all(|file| survives(view, file))
    });
    !is_made && patches.have_room(series, span) && series.recount.is_none_or(|it| it >= view.decoders.active)
}

struct Patching<'a> {
    view: &'a State,
    oldest_to_patch: FundsVersion,
    widest: Vec<Stretch>,
}

impl Patching<'_> {
    /// New series are begun only for the versions below `end`.
    fn jobs(&self, recount: Option<DecoderVersion>, end: FundsVersion) -> Vec<Job> {
        let leased = self.view.leases.iter().filter_map(|lease| match lease.task {
            Task::Index(IndexTask::Patch { series, span }) if series.recount == recount => Some((series, span)),
            _ => None,
        });
        let leased = leased.collect_vec();
        let mut jobs = leased.iter().map(|&(series, span)| Job::Patch { series, span, strip: None }).collect_vec();
        let mut taken = leased.iter().map(|&(series, _)| series).sorted_unstable().dedup().collect_vec();
        let has_room = taken.len() < PATCHES_AT_ONCE;

        let is_free = |&&Patch { series, .. }: &&Patch| {
            series.recount == recount && taken.iter().all(|&it| it == series || !it.overlaps(series))
        };
        let patches: Vec<&Patch> = self.view.index.patches.iter().map(|patch| &**patch).filter(is_free).collect();
        let mut whole = Vec::new();
        for patches in patches.chunk_by(|a, b| a.series == b.series) {
            let (series, fixes) = (patches[0].series, self.fixes(patches));
            if !taken.contains(&series) {
                taken.push(series);
                whole.extend(fixes.is_empty().then_some(patches));
            }
            let is_leased = |job: &Job| leased.iter().any(|it| it.0 == series && it.1.overlaps(job.task().span()));
            jobs.extend(fixes.into_iter().filter(|job| !is_leased(job)));
        }
        jobs.extend(whole.chunk_by(|a, b| a[0].series.end == b[0].series.first).filter_map(|run| self.merge(run)));

        taken.sort_unstable();
        let starts = [FundsVersion(0)].into_iter().chain(taken.iter().map(|series| series.end));
        let ends = taken.iter().map(|series| series.first.min(end)).chain([end]);
        let gaps = starts.zip(ends).map(|(first, end)| Series { recount, first, end });
        jobs.extend(gaps.filter(|_| has_room).filter_map(|gap| self.begin(gap)));
        jobs
    }

    /// The first patch of those versions in `gap` that need one.
    fn begin(&self, mut gap: Series) -> Option<Job> {
        if gap.recount.is_none() {
            let everywhere = self.widest.iter().map(|stretch| stretch.funds_end).min()?;
            gap.first = gap.first.max(everywhere).max(self.oldest_to_patch.next());
        }
        let certified = Span::new(0, self.view.log.watermark_end());
        let (start, last) = self.first_lack(gap.recount, &self.versions_to_try(gap), certified)?;
        Some(Job::Patch { series: Series { end: last.next(), ..gap }, span: Span { start, ..certified }, strip: None })
    }

    /// What the patches of one series need. The jobs share no block.
    fn fixes(&self, patches: &[&Patch]) -> Vec<Job> {
        let series = patches[0].series;
        if self.widest.iter().all(|stretch| stretch.has(series.recount, before(series.end))) {
            return vec![Job::Retire { series, span: patches[0].span() }];
        }
        if let Some(lost) = patches.iter().find(|patch| !patch.file_ids().all(|file| survives(self.view, file))) {
            return vec![Job::Patch { series, span: lost.span(), strip: None }];
        }
        let level = patches.iter().find_map(|patch| patch.strips);
        let mut jobs = level.map_or_else(Vec::new, |level| self.joins(series, level));
        let (versions, end) = (self.versions_to_try(series), self.view.log.watermark_end());
        let rollups = level.iter().flat_map(|&level| self.view.index.levels[level].values());
        let borders = rollups.flat_map(|rollup| [rollup.span.start, rollup.span.end]).filter(|&border| border < end);
        for (turn, (mut from, end)) in (0..).zip([0].into_iter().chain(borders).chain([end]).dedup().tuple_windows()) {
            while let Some((start, _)) = self.first_lack(series.recount, &versions, Span::new(from, end)) {
                let next = patches.get(patches.partition_point(|patch| patch.span().start <= start));
                from = next.map_or(end, |next| next.span().start.min(end));
                jobs.push(Job::Patch { series, span: Span::new(start, from), strip: level.map(|_| turn) });
            }
        }
        jobs
    }

    /// Strips are joined as the rollups above their level are, so that a look-up reads as few files as for any fund.
    fn joins(&self, series: Series, level: usize) -> Vec<Job> {
        let (index, mut jobs) = (&self.view.index, Vec::<Job>::new());
        // The joins of a level begin while the last strips are made, and so go to the nodes that have none of those.
        let rollups = index.levels[level + 1..].iter().flat_map(|rollups| rollups.values());
        for (turn, &Rollup { span, .. }) in (index.levels[level].len() as u64..).zip(rollups.map(|rollup| &**rollup)) {
            let is_next = || !jobs.iter().any(|lower| lower.task().span().overlaps(span));
            if index.patches.joinable(series, span).is_some() && is_next() {
                jobs.push(Job::Join { series, span, turn });
            }
        }
        jobs
    }

    /// Merges the newest of neighbouring series, if none of their patches is over half of the result. So a byte is written
    /// again only when its patch doubles.
    fn merge(&self, run: &[&[&Patch]]) -> Option<Job> {
        let (mut count, mut bytes, mut largest, mut job) = (0, 0, 0, None);
        let (end, mut span) = (run[run.len() - 1][0].series.end, run[run.len() - 1][0].span());
        for patches in run.iter().rev() {
            for patch in *patches {
                let files = patch.file_ids().filter_map(|id| self.view.files.get(id));
                let size = files.map(|file| file.bytes).sum::<u64>().max(LEAST_BYTES);
                (count, bytes, largest) = (count + 1, bytes + size, size.max(largest));
                span = Span::new(span.start.min(patch.span().start), span.end.max(patch.span().end));
            }
            if bytes > MERGED_BYTES {
                break;
            }
            if count >= FAN_IN && largest * 2 <= bytes {
                job = Some(Job::Patch { series: Series { end, ..patches[0].series }, span, strip: None });
            }
        }
        job
    }

    /// Some of a series' versions, in order. A block that has those has all.
    fn versions_to_try(&self, series: Series) -> Vec<FundsVersion> {
        // Segments and rollups lack the newest versions first. Only patches of balances may count some and not others.
        let balances = self.view.index.patches.iter().map(|patch| patch.series).filter(|it| it.recount.is_none());
        let borders = balances.filter(|_| series.recount.is_some()).flat_map(|it| [it.first, it.end]);
        let ends = borders.chain([series.end]).filter(|&end| series.first < end && end <= series.end);
        ends.sorted_unstable().dedup().map(before).collect()
    }

    /// The first block of `span` at which some of the versions are in no file, and the last such version.
    fn first_lack(
        &self,
        recount: Option<DecoderVersion>,
        versions: &[FundsVersion],
        span: Span,
    ) -> Option<(Height, FundsVersion)> {
        let lacks = versions.iter().filter_map(|&since| Some((self.first_without(recount, since, span)?, since)));
        lacks.reduce(|(a, _), (b, last)| (a.min(b), last))
    }

    fn first_without(&self, recount: Option<DecoderVersion>, since: FundsVersion, span: Span) -> Option<Height> {
        let (patches, mut block) = (&self.view.index.patches, span.start);
        while block < span.end {
            let of_balances = || patches.at(None, since, block).filter(|patch| recount == Some(patch.decoder));
            if let Some(patch) = patches.at(recount, since, block).or_else(of_balances) {
                block = patch.span().end;
                continue;
            }
            let has_it = |stretch: &Stretch| stretch.has(recount, since);
            // Such a file is about to be written anew, with every fund.
            let is_outdated = |stretch: &Stretch| stretch.funds_end <= self.oldest_to_patch;
            match Stretch::all_at(self.view, block).find(|stretch| has_it(stretch) || is_outdated(stretch)) {
                Some(stretch) if has_it(&stretch) => block = stretch.span.end,
                Some(_) => return None,
                None => return Some(block),
            }
        }
        None
    }
}

fn before(version: FundsVersion) -> FundsVersion {
    FundsVersion(version.0 - 1)
}

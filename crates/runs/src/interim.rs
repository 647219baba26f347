//! Interim runs: first runs that are sure to be merged, and so stay with their writers, from whom the merge reads them.
//!
//! Those of the index by account are [lone](ledger::File::is_lone). No run stays so: the leftovers are merged in the end.

use crate::schedule::{self, MergePolicy, owed, unindexed};
use crate::{Index, Spans};
use corvid::Span;
use ledger::State;
use ledger::runs::{Run, RunId, RunTask, Shape};
use store::owner_bits;

/// So many times the runs that a merge needs must follow an interim one. They may be larger than it.
const MARGIN: usize = 3;

/// Whether a run of so many `segments` is. It is never so where each store has every file.
pub fn is_interim<I: Index>(
    view: &State,
    family: I::Family,
    (Spans(cover), segments): (&Spans, usize),
    policy: &MergePolicy,
) -> bool {
    let is_followed = || {
        let needed = (MARGIN * policy.growth as usize + 1) * segments;
        let unindexed = unindexed::<I>(view, family, Span::new(0, view.log.frontier));
        view.log.pending.len() + unindexed.take(needed).count() >= needed
    };
    let is_among_many = policy.has_many_workers(view) && cover[0].start < view.log.history_end;
    let is_awaited = || I::runs(view, family).merge_over(cover[0]).is_some();
    let may_be_lone = I::task(family, RunTask::Build).allows_lone_files();
    owner_bits(view) > 0 && ((may_be_lone && (is_among_many || is_awaited())) || is_followed())
}

/// A merge of the lone runs that no other merge has, once history lacks no run. If need be it has one alone.
pub fn leftovers<I: Index>(view: &State, family: I::Family, policy: &MergePolicy) -> Option<(Vec<RunId>, Shape)> {
    let (runs, merging) = (I::runs(view, family), I::runs(view, family).merging());
    let free = runs.by_id.iter().filter(|(id, run)| !merging.contains(id) && view.is_lone(run));
    let lone: Vec<&Run<I::Checksum>> = free.map(|(_, run)| &**run).collect();
    let (first, end) = (lone.first()?, I::families(view).into_iter().find(|(own, _)| *own == family)?.1);
    if view.is_backfilling() || owed::<I>(view, family, end.min(view.log.history_end)).next().is_some() {
        return None;
    }
    let shape_of = |inputs: &[&Run<I::Checksum>]| schedule::shape_of::<I>(view, inputs, policy);
    let count = Vec::from_iter(1..=lone.len()).partition_point(|&count| shape_of(&lone[..count]).is_some()).max(1);
    Some((lone[..count].iter().map(|run| run.shards[0]).collect(), shape_of(&lone[..count]).unwrap_or(first.shape)))
}

//! Lone runs: first runs of the index by account that only wait to be merged, and so have a single copy.
//!
//! The step that makes one unreadable also gives it up, so no state lists one that is lost. Its blocks are read from the stored
//! events again. A merge that had it keeps its finished shards, and goes on once other runs have just those blocks.

use super::{Merge, MergeId, Run, RunId, Runs, Summed, covered_by, join};
use crate::{FileId, State};
use corvid::{Height, Span};
use imbl::OrdMap;
use std::collections::BTreeSet;
use std::sync::Arc;

impl State {
    /// Whether any shard of `run` is [lone](crate::File::is_lone).
    pub fn is_lone<C>(&self, run: &Run<C>) -> bool {
        run.shards.iter().any(|&id| self.files.get(id).is_some_and(|file| file.is_lone))
    }

    /// Whether it is a lone file that cannot be read.
    pub(crate) fn is_forfeit(&self, id: FileId) -> bool {
        self.files.get(id).is_some_and(|file| file.is_lone && file.loss(&self.nodes).is_some())
    }
}

impl<C: Summed> Runs<C> {
    /// Whether these blocks are some of a run that was given up. Nobody has their entries in memory.
    pub fn is_given_up(&self, span: Span) -> bool {
        self.given_up.get_prev(&span.start).is_some_and(|(_, &end)| span.end <= end)
    }

    /// Whether a merge lacks some of its blocks, so that no further shard of it can be written yet.
    pub fn is_waiting(&self, merge: &Merge<C>) -> bool {
        merge.goal.iter().flat_map(|goal| &goal.cover).any(|&span| self.uncovered(span).next().is_some())
    }

    /// The merge that has lost an input, and whose finished shards have some of these blocks.
    pub fn merge_over(&self, span: Span) -> Option<MergeId> {
        self.merges.iter().find(|(_, merge)| !merge.goal_in(span).is_empty()).map(|(&id, _)| id)
    }

    /// The run that a merge is to become, with the shards that it has so far.
    pub(crate) fn goal_of(&self, merge: &Merge<C>) -> Run<C> {
        let (shape, shards) = (merge.shape, merge.shards.values().copied().collect());
        if let Some(goal) = &merge.goal {
            return Run { shards, ..Run::clone(goal) };
        }
        let (inputs, mut checksum) = (merge.inputs.iter().map(|input| &self.by_id[input]), C::default());
        inputs.clone().for_each(|input| checksum.append(input.checksum));
        let cover = covered_by(inputs).into_iter().map(|(start, end)| Span::new(start, end)).collect();
        Run { cover, shape, shards, checksum }
    }

    /// Gives up each run that has a file which `is_forfeit`. Returns the files that go.
    ///
    /// A merge with nothing to keep goes too, and is planned anew.
    pub(crate) fn give_up(&mut self, is_forfeit: impl Fn(FileId) -> bool) -> Vec<FileId> {
        let lost = self.by_id.iter().filter(|(_, run)| run.shards.iter().copied().any(&is_forfeit));
        let lost = BTreeSet::from_iter(lost.map(|(&id, _)| id));
        if lost.is_empty() {
            return Vec::new();
        }
        for (id, merge) in self.merges.clone() {
            let inputs: Arc<[RunId]> = merge.inputs.iter().copied().filter(|input| !lost.contains(input)).collect();
            if (1..merge.inputs.len()).contains(&inputs.len()) && !merge.shards.is_empty() {
                let goal = Some(Arc::new(Run { shards: Vec::new(), ..self.goal_of(&merge) }));
                self.merges.insert(id, Merge { inputs, goal, ..merge });
            }
        }
        lost.iter().flat_map(|id| &self.by_id[id].cover).for_each(|&span| join(&mut self.given_up, span));
        self.discard(&lost)
    }

    /// Makes a new run an input of the merge that waits for it. Returns the files of the merges that it spoils instead, by
    /// having other blocks too or by being cut more finely.
    pub(super) fn hand_to_merge(&mut self, run: &Run<C>) -> Vec<FileId> {
        let is_within = |merge: &Merge<C>, span| merge.goal_in(span).first().is_some_and(|it| it.covers(span));
        let takes = |merge: &Merge<C>| {
            run.shape.shard_bits <= merge.shape.shard_bits && run.cover.iter().all(|&span| is_within(merge, span))
        };
        match self.merge_over(run.cover[0]).filter(|id| takes(&self.merges[id])) {
            Some(id) => {
                let inputs = &mut self.merges[&id].inputs;
                *inputs = inputs.iter().copied().chain([run.shards[0]]).collect();
                Vec::new()
            }
            None => self.drop_merges(|merge| run.cover.iter().any(|&span| !merge.goal_in(span).is_empty())),
        }
    }
}

impl<C> Merge<C> {
    /// The spans of its goal that overlap `span`. It has none unless it has lost an input.
    pub(super) fn goal_in(&self, span: Span) -> &[Span] {
        self.goal.as_ref().map_or(&[], |goal| goal.cover_in(span))
    }
}

/// Takes `span` out of `stretches`.
pub(super) fn cut(stretches: &mut OrdMap<Height, Height>, span: Span) {
    let first = stretches.get_prev(&span.start).map_or(span.start, |(&start, _)| start);
    let touched = stretches.range(first..span.end.max(first)).map(|(&start, &end)| Span::new(start, end));
    for old in Vec::from_iter(touched.filter(|old| old.overlaps(span))) {
        stretches.remove(&old.start);
        let rest = [(old.start, span.start), (span.end, old.end)];
        stretches.extend(rest.into_iter().filter(|(start, end)| start < end));
    }
}

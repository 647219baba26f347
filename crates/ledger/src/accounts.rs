//! The ledger's part of the index by account: a set of runs for each family of legs, and the proof that each is whole.
//!
//! Sealing measures a segment's legs, and commits their fingerprint with it. From then on every step must add up: a rewrite
//! to the segments that it replaces, a run to the segments that it covers, and a merge to its inputs.

use crate::command::require;
use crate::runs::{ALL_BLOCKS, RunChange, RunTask, RunWork, Shape, Summed, hull};
use crate::{ContractsVersion, DecoderVersion, FileId, IndexGeneration, Refusal, Segment, State, Task};
use corvid::{Height, Span};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

pub type Run = crate::runs::Run<Fingerprint>;
pub type Runs = crate::runs::Runs<Fingerprint>;

/// Which legs a run has. Only the undecoded events depend on the decoder, so each version's have runs of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Family {
    /// Transfers, and the other events that are not harmless.
    Balances,
    Undecoded(DecoderVersion),
}

/// The number of some legs and the sum of their hashes. That of two spans of blocks is the sum of theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub count: u64,
    pub sum: u64,
}

impl std::ops::AddAssign for Fingerprint {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = Self { count: self.count.wrapping_add(other.count), sum: self.sum.wrapping_add(other.sum) };
    }
}

impl std::iter::Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
    }
}

impl Summed for Fingerprint {
    fn append(&mut self, input: Self) {
        *self += input;
    }

    fn add_shard(&mut self, shard: Self) {
        *self += shard;
    }

    fn entries(&self) -> u64 {
        self.count
    }

    fn fits(_: Shape, _: &[Shape]) -> bool {
        true
    }
}

/// What a builder found in all of one segment's stored events. It lets a run cover a part of the segment, or one that has no
/// fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    pub segment: Span,
    /// The blocks that the run has of it.
    pub part: Span,
    pub inside: Fingerprint,
    pub outside: Fingerprint,
    /// Of the view that it was read in. What was measured before a discard may be the very thing that was wrong.
    pub generation: IndexGeneration,
}

/// The result of a [`Task::Accounts`]. Its checksum is the fingerprint of what was read back from its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccountsWork {
    pub runs: RunWork<Fingerprint>,
    /// The dictionary whose IDs its files use.
    pub contracts: ContractsVersion,
    pub measured: Vec<Measured>,
}

/// The first facts about emitters that a family's runs list for some blocks, each once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EmitterTable {
    /// In order, and not touching.
    pub cover: Vec<Span>,
    pub facts: u64,
    pub files: Vec<FileId>,
    /// Of the runs that it was made from.
    pub generation: IndexGeneration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccountRuns(OrdMap<Family, Runs>, OrdMap<Family, EmitterTable>);

impl AccountRuns {
    pub fn of(&self, family: Family) -> &Runs {
        static NONE: LazyLock<Runs> = LazyLock::new(Runs::default);
        self.0.get(&family).unwrap_or(&NONE)
    }

    /// The families that have had runs, and are still kept.
    pub fn iter(&self) -> impl Iterator<Item = (Family, &Runs)> {
        self.0.iter().map(|(&family, runs)| (family, runs))
    }

    pub fn emitters(&self, family: Family) -> Option<&EmitterTable> {
        self.1.get(&family)
    }

    /// Drops each run, merge and table that has a file which `is_gone`. Returns their files.
    pub(crate) fn drop_files(&mut self, is_gone: impl Fn(FileId) -> bool) -> Vec<FileId> {
        let tables = self.drop_tables(|_, table| table.files.iter().copied().any(&is_gone));
        [tables, self.drop_from_each(|_, runs| runs.drop_files(&is_gone))].concat()
    }

    fn drop_tables(&mut self, is_dropped: impl Fn(Family, &EmitterTable) -> bool) -> Vec<FileId> {
        let dropped = self.1.iter().filter(|&(&family, table)| is_dropped(family, table));
        let families = Vec::from_iter(dropped.map(|(&family, _)| family));
        families.iter().filter_map(|family| self.1.remove(family)).flat_map(|table| table.files).collect()
    }

    fn drop_from_each(&mut self, drop: impl Fn(Family, &mut Runs) -> Vec<FileId>) -> Vec<FileId> {
        let families = Vec::from_iter(self.0.keys().copied());
        let dropped = families.into_iter().flat_map(|family| drop(family, &mut self.0[&family])).collect();
        self.0 = self.0.clone().into_iter().filter(|(_, runs)| !runs.is_empty()).collect();
        dropped
    }
}

impl Segment {
    pub fn fingerprint(&self, family: Family) -> Option<Fingerprint> {
        match family {
            Family::Balances => self.legs,
            Family::Undecoded(version) => self.decodings.get(&version)?.legs,
        }
    }

    /// It keeps none for a version whose outcomes it lacks.
    pub fn set_fingerprint(&mut self, family: Family, fingerprint: Option<Fingerprint>) {
        match family {
            Family::Balances => self.legs = fingerprint,
            Family::Undecoded(version) => _ = self.decodings.entry(version).and_modify(|it| it.legs = fingerprint),
        }
    }

    /// Those for which it can keep a fingerprint.
    pub fn families(&self) -> impl Iterator<Item = Family> {
        [Family::Balances].into_iter().chain(self.decodings.keys().map(|&version| Family::Undecoded(version)))
    }

    pub fn forget_fingerprints(&mut self) {
        Vec::from_iter(self.families()).into_iter().for_each(|family| self.set_fingerprint(family, None));
    }
}

/// Checks that the segments of a rewrite add up to those that they replace. One without a fingerprint gets the sum of those
/// whose blocks are just its own.
pub(crate) fn carry_fingerprints(span: Span, old: &[Arc<Segment>], new: &mut [Segment]) -> Result<(), Refusal> {
    for family in BTreeSet::from_iter(new.iter().flat_map(Segment::families)) {
        let before = |span: Span| {
            let parts = old.iter().filter(|it| it.span().overlaps(span));
            parts.map(|it| it.fingerprint(family).filter(|_| span.covers(it.span()))).sum::<Option<Fingerprint>>()
        };
        let differs = |span, after: Option<_>| before(span).zip(after).is_some_and(|(before, after)| before != after);
        for segment in &mut *new {
            if differs(segment.span(), segment.fingerprint(family)) {
                return Err(Refusal::Unbalanced(segment.span()));
            }
            segment.set_fingerprint(family, segment.fingerprint(family).or(before(segment.span())));
        }
        if differs(span, new.iter().map(|it| it.fingerprint(family)).sum()) {
            return Err(Refusal::Unbalanced(span));
        }
    }
    Ok(())
}

impl State {
    /// The families that are kept, each with the end of the blocks that it should cover.
    ///
    /// That of an earlier decoder version is kept for the closed periods that pin it, as far as their answers reach.
    pub fn families(&self) -> BTreeMap<Family, Height> {
        let mut ends = BTreeMap::<Family, Height>::new();
        for period in self.periods.iter() {
            let end = ends.entry(Family::Undecoded(period.terms.decoder_version)).or_default();
            *end = self.log.frontier.min(period.horizon() + 1).max(*end);
        }
        let in_use = self.decoders.wanted().into_iter().map(Family::Undecoded).chain([Family::Balances]);
        ends.extend(in_use.map(|family| (family, self.log.frontier)));
        ends
    }

    pub(crate) fn is_indexed(&self, family: Family) -> bool {
        let Family::Undecoded(version) = family else { return true };
        self.decoders.wanted().contains(&version) || self.periods.iter().any(|it| it.terms.decoder_version == version)
    }

    pub(crate) fn drop_unused_families(&mut self) {
        let kept = self.accounts.0.keys().chain(self.accounts.1.keys()).copied();
        let unused = Vec::from_iter(kept.filter(|&family| !self.is_indexed(family)));
        let tables = self.accounts.drop_tables(|family, _| unused.contains(&family));
        self.files.unlist(tables, self.revision);
        let dropped = self.accounts.drop_from_each(|family, runs| match unused.contains(&family) {
            true => runs.discard_over(ALL_BLOCKS),
            false => Vec::new(),
        });
        self.files.unlist(dropped, self.revision);
    }

    pub(crate) fn change_runs(&mut self, family: Family, change: RunChange) -> Result<(), Refusal> {
        let dropped = self.accounts.0.get_mut(&family).ok_or(Refusal::Taken)?.change(change, self.revision)?;
        self.files.unlist(dropped, self.revision);
        Ok(())
    }

    /// Follows each step that may leave a [lone](crate::File::is_lone) file unreadable.
    pub(crate) fn give_up_lone_runs(&mut self) {
        let mut accounts = self.accounts.clone();
        let dropped = accounts.drop_from_each(|_, runs| runs.give_up(|id| self.is_forfeit(id)));
        if !dropped.is_empty() {
            self.accounts = accounts;
            self.files.unlist(dropped, self.revision);
        }
    }

    /// Applies finished work, and returns the files that it replaces.
    pub(crate) fn commit_accounts(
        &mut self,
        family: Family,
        task: RunTask,
        AccountsWork { runs: work, contracts, measured }: AccountsWork,
    ) -> Result<Vec<FileId>, Refusal> {
        require!(self.contracts.includes(contracts), "the run has contract IDs that the ledger has not given");
        if !self.is_indexed(family) {
            return Err(Refusal::Taken);
        }
        if let Some(file) = work.files().into_iter().find(|&id| self.is_forfeit(id)) {
            return Err(Refusal::TooFewCopies { file, copies: 0, required: 1 });
        }
        let before = self.accounts.of(family).clone();
        let run = if let RunWork::Run(run) = &work { Some(run.clone()) } else { None };
        let replaced = self.accounts.0.entry(family).or_default().commit(task, work, &self.log)?;
        if let Some(run) = run
            && self.fingerprint_of(family, &run.cover, &measured)? != run.checksum
        {
            return Err(Refusal::Unbalanced(run.reach()));
        }
        if let RunTask::Shard(merge, _) = task {
            let merge = &before.merges[&merge];
            // The merge has not added up, so one of its inputs may have been wrong.
            if self.accounts.of(family).is_uncovered(before.by_id[&merge.inputs[0]].cover[0]) {
                self.discard_derived(before.goal_of(merge).reach());
            }
        }
        Ok(replaced)
    }

    /// Returns the files of the table that it replaces.
    pub(crate) fn commit_emitters(&mut self, family: Family, table: EmitterTable) -> Result<Vec<FileId>, Refusal> {
        if table.generation != self.index_generation || !self.is_indexed(family) {
            return Err(Refusal::Taken);
        }
        require!(table.cover.iter().all(|span| span.end <= self.log.frontier), "its blocks are not settled");
        Ok(self.accounts.1.insert(family, table).map_or(Vec::new(), |earlier| earlier.files))
    }

    /// What a run over these settled blocks must add up to. Segments that had no fingerprint keep the one that was measured.
    fn fingerprint_of(&mut self, family: Family, cover: &[Span], all: &[Measured]) -> Result<Fingerprint, Refusal> {
        let (all, mut sum) = (BTreeMap::from_iter(all.iter().map(|it| (it.part, it))), Fingerprint::default());
        for &span in cover {
            for segment in Vec::from_iter(self.log.segments_in(span).cloned()) {
                let (whole, known) = (segment.span(), segment.fingerprint(family));
                let part = Span::new(whole.start.max(span.start), whole.end.min(span.end));
                if let Some(known) = known.filter(|_| part == whole) {
                    sum += known;
                    continue;
                }
                // Compaction or a discard has come between, unless the builder has measured just this.
                let is_current = |it: &&&Measured| it.segment == whole && it.generation == self.index_generation;
                let Measured { inside, outside, .. } = **all.get(&part).filter(is_current).ok_or(Refusal::Taken)?;
                let total = [inside, outside].into_iter().sum();
                if known.is_some_and(|known| known != total) || (part == whole && inside != total) {
                    return Err(Refusal::Unbalanced(whole));
                }
                if known.is_none() && segment.families().any(|own| own == family) {
                    Arc::make_mut(&mut self.log.segments[&whole.start]).set_fingerprint(family, Some(total));
                }
                sum += inside;
            }
        }
        Ok(sum)
    }

    /// See [`Command::DiscardIndex`](crate::Command::DiscardIndex).
    pub(crate) fn doubt_index(&mut self, span: Span, events: Option<FileId>) {
        let doubted = self.log.segments_in(span).find(|it| Some(it.events) == events).map(|it| it.span());
        if let Some(doubted) = doubted {
            Arc::make_mut(&mut self.log.segments[&doubted.start]).forget_fingerprints();
        }
        self.discard_index(doubted.map_or(span, |doubted| hull(span, doubted)));
    }

    /// Drops every family's runs that reach `span`, and ends the leases of those who are writing new ones.
    pub(crate) fn discard_index(&mut self, span: Span) {
        let reach = self.accounts.iter().map(|(_, runs)| runs.reach_of(span)).fold(span, hull);
        let dropped = self.accounts.drop_from_each(|_, runs| runs.discard_over(span));
        self.files.unlist(dropped, self.revision);
        self.revoke_where(|lease| matches!(lease.task, Task::Accounts(_, RunTask::Build)));
        self.discard_derived(reach);
    }

    /// Whatever was worked out from the index for the blocks in `reach` may be wrong. Every discard ends here.
    pub(crate) fn discard_derived(&mut self, reach: Span) {
        let dropped = self.sums.discard(reach);
        self.files.unlist(dropped, self.revision);
        self.index_generation = self.index_generation.next();
        let tables = self.accounts.drop_tables(|_, _| true);
        self.files.unlist(tables, self.revision);
    }
}

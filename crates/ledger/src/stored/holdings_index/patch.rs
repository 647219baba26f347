//! Patches of the holdings index: what its other files lack, because a fund or an ABI came after they were written.
//!
//! A patch is an index of its own for some versions' funds, so its size follows from their events alone.

use super::LEVELS;
use crate::command::require;
use crate::{DecoderVersion, FileId, FundsVersion, Refusal};
use corvid::{Height, Span};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Names the patches of one batch of funds. Two series of one `recount` share no version, and their patches no block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Series {
    /// If set, they have only the counts of undecoded events under this version, and no balances.
    pub recount: Option<DecoderVersion>,
    /// The funds are those whose definitions date from `first` up to, and not including, `end`.
    pub first: FundsVersion,
    pub end: FundsVersion,
}

impl Series {
    pub fn overlaps(self, other: Series) -> bool {
        self.recount == other.recount && self.first < other.end && other.first < self.end
    }

    fn covers(self, other: Series) -> bool {
        self.recount == other.recount && self.first <= other.first && other.end <= self.end
    }
}

/// One file of a patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tile {
    pub span: Span,
    pub file: FileId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    pub series: Series,
    /// The registry that its funds are from.
    pub at: FundsVersion,
    /// The version under which it counts undecoded events.
    pub decoder: DecoderVersion,
    /// A posting for every leg. They follow one another, and there is at least one.
    pub legs: Vec<Tile>,
    /// Sums of runs of those, by first block and then by last.
    pub sums: Vec<Tile>,
    /// If set, the series is too much for one node. The rest of it is made in strips, one for each rollup of this level.
    pub strips: Option<usize>,
}

/// The sum of some patches. `at` and `decoder` are as in those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    pub at: FundsVersion,
    pub decoder: DecoderVersion,
    pub file: FileId,
}

impl Patch {
    pub fn span(&self) -> Span {
        Span::new(self.legs[0].span.start, self.legs[self.legs.len() - 1].span.end)
    }

    pub fn file_ids(&self) -> impl Iterator<Item = FileId> + '_ {
        self.legs.iter().chain(&self.sums).map(|tile| tile.file)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Patches(OrdMap<(Series, Height), Arc<Patch>>);

impl Patches {
    /// By series, and then by block.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Patch>> {
        self.0.values()
    }

    /// The one that has `block` for the funds that date from `since`.
    pub fn at(&self, recount: Option<DecoderVersion>, since: FundsVersion, block: Height) -> Option<&Arc<Patch>> {
        let wanted = Series { recount, first: since, end: since.next() };
        let (&(series, _), _) = self.0.get_prev(&(Series { end: FundsVersion(u64::MAX), ..wanted }, Height::MAX))?;
        let (_, patch) = self.0.get_prev(&(series, block))?;
        (patch.series.covers(wanted) && patch.span().contains(block)).then_some(patch)
    }

    /// Whether a new patch would replace the whole of each one that it meets.
    pub fn have_room(&self, series: Series, span: Span) -> bool {
        self.iter().filter(|other| other.series.overlaps(series)).all(|other| {
            (series.covers(other.series) && span.covers(other.span()))
                || (series == other.series && !span.overlaps(other.span()))
        })
    }

    /// The series' patches that are exactly `span`, if there are several and they count under one version.
    pub fn joinable(&self, series: Series, span: Span) -> Option<Vec<&Patch>> {
        let parts: Vec<&Patch> = self.0.range((series, span.start)..(series, span.end)).map(|(_, it)| &**it).collect();
        let follows = |at, next: &&Patch| (next.span().start == at).then(|| next.span().end);
        let is_exact = parts.len() > 1 && parts.iter().try_fold(span.start, follows) == Some(span.end);
        (is_exact && parts.iter().all(|part| part.decoder == parts[0].decoder)).then_some(parts)
    }

    /// A later registry has only funds that each part has too, since a series gains none.
    pub(crate) fn join(&mut self, series: Series, span: Span, Sum { at, decoder, file }: Sum) -> Result<(), Refusal> {
        let parts = self.joinable(series, span).ok_or(Refusal::Taken)?;
        require!(parts.iter().all(|part| part.at <= at && part.decoder == decoder), "that sum is of other patches");
        let legs = parts.iter().flat_map(|part| &part.legs).copied().collect();
        let mut sums: Vec<Tile> = parts.iter().flat_map(|part| &part.sums).copied().collect();
        sums.push(Tile { span, file });
        sums.sort_unstable_by_key(|tile| (tile.span.start, tile.span.end));
        let strips = parts.iter().find_map(|part| part.strips);
        self.insert(Patch { series, at, decoder, legs, sums, strips }).map(drop)
    }

    /// Returns the files that it replaces.
    pub(crate) fn insert(&mut self, patch: Patch) -> Result<Vec<FileId>, Refusal> {
        let is_whole = patch.legs.array_windows().all(|[a, b]| a.span.end == b.span.start);
        require!(is_whole && !patch.legs.is_empty(), "a patch's tiles must follow one another");
        require!(patch.strips.is_none_or(|level| level < LEVELS), "there is no such level of rollups");
        let (series, span) = (patch.series, patch.span());
        if !self.have_room(series, span) {
            return Err(Refusal::Taken);
        }
        let replaced = self.remove(|other| other.series.overlaps(series) && span.covers(other.span()));
        self.0.insert((series, span.start), Arc::new(patch));
        Ok(replaced)
    }

    /// Returns their files.
    pub(crate) fn remove(&mut self, is_unwanted: impl Fn(&Patch) -> bool) -> Vec<FileId> {
        let unwanted: Vec<Arc<Patch>> = self.iter().filter(|patch| is_unwanted(patch)).cloned().collect();
        for patch in &unwanted {
            self.0.remove(&(patch.series, patch.span().start));
        }
        unwanted.iter().flat_map(|patch| patch.file_ids()).collect()
    }
}

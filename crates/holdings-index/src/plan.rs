//! Chooses the fewest files that hold a definition's postings over a span, each posting exactly once.

use crate::HoldingsError;
use crate::definition::{Definition, Name, whole_registry};
use crate::posting::Share;
use crate::section::{self, Excerpt, Malformed};
use bytes::Bytes;
use corvid::{Height, Span};
use ledger::index::{Cohort, LEVELS};
use ledger::patch::{Patch, Tile};
use ledger::{DecoderVersion, FileId, Loss, Segment, State};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How much a caller needs to know of the blocks within a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    /// What the span adds to each balance will do.
    Net,
    /// Sums of each kind will do, from rollups below this level.
    SumsBelow(usize),
    /// A posting for every leg.
    Legs,
}

impl Detail {
    pub const SUMS: Detail = Detail::SumsBelow(LEVELS);

    /// Makes one section of excerpts of `span`, with no more than this detail.
    pub fn combine(self, excerpts: &[Excerpt], span: Span) -> Result<Bytes, Malformed> {
        match self {
            Detail::Net => section::net(excerpts, span, Height::MAX),
            Detail::SumsBelow(_) => section::sum(excerpts, span),
            Detail::Legs => section::join(excerpts, span),
        }
    }

    /// How many levels of rollups can give it.
    fn levels(self) -> usize {
        match self {
            Detail::Net => LEVELS,
            Detail::SumsBelow(level) => level,
            Detail::Legs => 0,
        }
    }
}

pub enum Source<'a> {
    File(FileId),
    /// No file of the index has the definition here, so the segment's events must be read.
    Events(&'a Arc<Segment>),
}

/// The postings of `share` from the blocks of `span` are to be taken from `source`.
pub struct Step<'a> {
    pub span: Span,
    pub share: Share,
    pub source: Source<'a>,
}

/// Covers `span` in order, for the postings of `share` with undecoded events counted under `decoder`.
///
/// A file of another version gives only [`Share::Balances`]. The caller then plans the counts of those blocks apart.
pub fn plan<'a>(
    view: &'a State,
    definition: &'a Definition,
    (share, decoder): (Share, DecoderVersion),
    span: Span,
    detail: Detail,
) -> impl Iterator<Item = Result<Step<'a>, HoldingsError>> {
    let (share, mut rest) = (share.within(definition.name.share()), span);
    std::iter::from_fn(move || {
        let start = Some(rest.start).filter(|_| !rest.is_empty())?;
        let step = StepPlanner { view, definition, decoder, detail, share: share? }.step(rest);
        rest.start = step.as_ref().map_or(rest.end, |step| step.span.end.min(rest.end));
        let hole = || HoldingsError::Unavailable(format!("block {start} is not stored"));
        Some(step.map(|step| Step { span: Span::new(start, rest.start), ..step }).ok_or_else(hole))
    })
}

/// The block up to which files have all of a list of emitters, from the start of `span`.
pub fn indexed_end(view: &State, list: Name, decoder: DecoderVersion, span: Span) -> Height {
    let definition = Definition::new(list, &view.funds).expect("every registry has the lists");
    let steps = plan(view, &definition, (Share::All, decoder), span, Detail::SUMS).map_while(Result::ok);
    steps.take_while(|step| matches!(step.source, Source::File(_))).last().map_or(span.start, |step| step.span.end)
}

/// Whether some copy of the file is listed, though perhaps on a node that is down.
pub fn survives(view: &State, id: FileId) -> bool {
    view.file_loss(id) != Some(Loss::Destroyed)
}

struct StepPlanner<'a> {
    view: &'a State,
    definition: &'a Definition,
    decoder: DecoderVersion,
    detail: Detail,
    share: Share,
}

impl<'a> StepPlanner<'a> {
    /// Something that has the first block of `rest`.
    fn step(&self, rest: Span) -> Option<Step<'a>> {
        let furthest = |a: Option<Step<'a>>, b| a.into_iter().chain(b).max_by_key(|step| step.span.end);
        let patch = self.patch_at(rest.start);
        furthest(patch.and_then(|patch| self.sums_of(patch, rest)), self.rollup(rest))
            .or_else(|| furthest(patch.and_then(|patch| self.legs_of(patch, rest)), self.segment(rest.start)))
    }

    /// The widest rollup that starts where `rest` does and stays within it.
    fn rollup(&self, rest: Span) -> Option<Step<'a>> {
        let levels = self.view.index.levels[..self.detail.levels()].iter().rev();
        levels.filter_map(|rollups| rollups.get(&rest.start)).filter(|rollup| rollup.span.end <= rest.end).find_map(
            |rollup| {
                let &(_, file) = rollup.part.files.iter().rfind(|&&(lowest, _)| lowest <= self.definition.key)?;
                self.usable(&rollup.part.cohort, rollup.part.decoder, Tile { span: rollup.span, file })
            },
        )
    }

    fn segment(&self, block: Height) -> Option<Step<'a>> {
        let segment = self.view.log.segment_at(block)?;
        // A rewrite may have put a rollup's border inside a segment. Stopping there lets the next step use the rollup.
        let border = self.view.index.rollup_at(0, block).map_or(Height::MAX, |rollup| rollup.span.end);
        let span = Span::new(block, segment.span().end.min(border));
        let own = segment.index.as_ref().and_then(|index| {
            self.usable(&whole_registry(index.funds), Some(index.decoder), Tile { span, file: index.file })
        });
        own.or(Some(Step { span, share: self.share, source: Source::Events(segment) }))
    }

    fn patch_at(&self, block: Height) -> Option<&'a Patch> {
        let (patches, since) = (&self.view.index.patches, self.definition.name.since()?);
        let recount = (self.share == Share::Counts).then(|| patches.at(Some(self.decoder), since, block));
        recount.flatten().or_else(|| patches.at(None, since, block)).map(Arc::as_ref)
    }

    fn sums_of(&self, patch: &Patch, rest: Span) -> Option<Step<'a>> {
        let within = patch.sums.partition_point(|tile| (tile.span.start, tile.span.end) <= (rest.start, rest.end));
        let tiles = patch.sums[..within].iter().rev().take_while(|tile| tile.span.start == rest.start);
        let mut tiles = tiles.filter(|_| self.detail.levels() > 0);
        tiles.find_map(|&tile| self.usable(&patch.cohort(), Some(patch.decoder), tile))
    }

    fn legs_of(&self, patch: &Patch, rest: Span) -> Option<Step<'a>> {
        self.usable(&patch.cohort(), Some(patch.decoder), *patch.legs_in(rest).first()?)
    }

    /// A file whose holders are all down is passed over, since what it was made from may still be within reach.
    fn usable(&self, cohort: &Cohort, decoder: Option<DecoderVersion>, tile: Tile) -> Option<Step<'a>> {
        let share = self.share.within(if decoder == Some(self.decoder) { Share::All } else { Share::Balances })?;
        let has_it = self.definition.name.is_in(cohort, self.view) && self.view.file_loss(tile.file).is_none();
        has_it.then_some(Step { span: tile.span, share, source: Source::File(tile.file) })
    }
}

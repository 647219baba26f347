//! Chooses the fewest files that hold a definition's postings over a span, each block exactly once.

use crate::HoldingsError;
use crate::definition::{Definition, Name, whole_registry};
use crate::section::{self, Malformed, Piece};
use bytes::Bytes;
use corvid::{Height, Span};
use ledger::index::{Cohort, Fold, LEVELS, Part};
use ledger::{DecoderVersion, FileId, Loss, Segment, State};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How much a caller needs to know of the blocks within a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    /// What the span adds to each balance will do.
    Net,
    /// Sums of each kind will do, from folds below this level.
    SumsBelow(usize),
    /// A posting for every leg.
    Legs,
}

impl Detail {
    pub const SUMS: Detail = Detail::SumsBelow(LEVELS);

    /// Makes one section of pieces of `span`, with no more than this detail.
    pub fn combine(self, pieces: &[Piece], span: Span) -> Result<Bytes, Malformed> {
        match self {
            Detail::Net => section::net(pieces, span, Height::MAX),
            Detail::SumsBelow(_) => section::sum(pieces, span),
            Detail::Legs => section::join(pieces, span),
        }
    }

    /// How many levels of folds can give it.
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

/// Covers `span` in order, with files that count undecoded events under `decoder`.
pub fn plan<'a>(
    view: &'a State,
    definition: &'a Definition,
    decoder: DecoderVersion,
    span: Span,
    detail: Detail,
) -> impl Iterator<Item = Result<(Span, Source<'a>), HoldingsError>> {
    let (planner, mut rest) = (Planner { view, definition, decoder }, span);
    std::iter::from_fn(move || {
        let start = Some(rest.start).filter(|_| !rest.is_empty())?;
        let step = planner.sums(rest, detail).or_else(|| planner.legs(start));
        rest.start = step.as_ref().map_or(rest.end, |&(end, _)| end.min(rest.end));
        let hole = || HoldingsError::Unavailable(format!("block {start} is not stored"));
        Some(step.map(|(_, source)| (Span::new(start, rest.start), source)).ok_or_else(hole))
    })
}

/// The block up to which files have all of a list of emitters, from the start of `span`.
pub fn indexed_end(view: &State, list: Name, decoder: DecoderVersion, span: Span) -> Height {
    let definition = Definition::new(list, &view.funds).expect("every registry has the lists");
    let steps = plan(view, &definition, decoder, span, Detail::SUMS).map_while(Result::ok);
    steps.take_while(|(_, source)| matches!(source, Source::File(_))).last().map_or(span.start, |(span, _)| span.end)
}

/// Whether some copy of the file is listed, though perhaps on a node that is down.
pub fn survives(view: &State, id: FileId) -> bool {
    view.file_loss(id) != Some(Loss::Destroyed)
}

struct Planner<'a> {
    view: &'a State,
    definition: &'a Definition,
    decoder: DecoderVersion,
}

impl<'a> Planner<'a> {
    /// The widest fold that starts where `span` does and stays within it.
    fn sums(&self, span: Span, detail: Detail) -> Option<(Height, Source<'a>)> {
        let folds = self.view.index.levels[..detail.levels()].iter().rev().filter_map(|folds| folds.get(&span.start));
        folds.filter(|fold| fold.span.end <= span.end).find_map(|fold| {
            let file = self.file_of(&fold.base).or_else(|| self.patch_of(fold))?;
            Some((fold.span.end, Source::File(file)))
        })
    }

    /// Something that has every leg of `block`. The patches of the lowest level do, since no segment's file has them.
    fn legs(&self, block: Height) -> Option<(Height, Source<'a>)> {
        let segment = self.view.log.segment_at(block)?;
        let own = segment
            .index
            .as_ref()
            .and_then(|index| self.usable(&whole_registry(index.funds), index.decoder, index.file));
        let patch = || {
            let fold = self.view.index.fold_at(0, block)?;
            Some((fold.span.end, Source::File(self.patch_of(fold)?)))
        };
        let own = own.map(|file| (segment.span().end, Source::File(file)));
        // A rewrite may have put a fold's border inside a segment. Stopping there lets the next step use the fold.
        let border = self.view.index.fold_at(0, block).map_or(Height::MAX, |fold| fold.span.end);
        let (end, source) = own.or_else(patch).unwrap_or((segment.span().end, Source::Events(segment)));
        Some((end.min(border), source))
    }

    fn patch_of(&self, fold: &Fold) -> Option<FileId> {
        self.file_of(fold.patch.as_ref()?)
    }

    fn file_of(&self, part: &Part) -> Option<FileId> {
        let &(_, file) = part.files.iter().rfind(|&&(lowest, _)| lowest <= self.definition.key)?;
        self.usable(&part.cohort, part.decoder, file)
    }

    /// A file whose holders are all down is passed over, since what it was made from may still be within reach.
    fn usable(&self, cohort: &Cohort, decoder: DecoderVersion, id: FileId) -> Option<FileId> {
        let covers = decoder == self.decoder && self.definition.name.is_in(cohort, &self.view.funds);
        (covers && self.view.file_loss(id).is_none()).then_some(id)
    }
}

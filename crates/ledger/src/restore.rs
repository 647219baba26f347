//! A ledger that has gone back, by a restore or an operator's choice, answers nothing until W is as high as it ever was.
//!
//! Nobody knows how high that was, but no W is above the chain's newest checkpoint.

use crate::stored::Rules;
use crate::{Node, SourceState, State};
use corvid::{Checkpoint, Height, Span};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Awaited {
    #[default]
    Nothing,
    /// The nodes' word that the ledger has the chain's newest checkpoint.
    SettledTip,
    /// The end of that checkpoint's blocks.
    End(Height),
}

impl Awaited {
    pub fn end(self) -> Option<Height> {
        if let Self::End(end) = self { Some(end) } else { None }
    }
}

impl Rules {
    /// A dispute does not keep W below undisputed blocks that a restore waits for.
    fn returns_to_awaited(self) -> bool {
        self > Self::V0_5
    }
}

impl State {
    /// Whether W may still be below one that was issued before the ledger went back.
    pub fn is_restoring(&self) -> bool {
        self.is_below_issued() || self.awaited != Awaited::Nothing
    }

    /// The block that a restore is known to need.
    pub fn restoring_to(&self) -> Option<Height> {
        match self.awaited {
            Awaited::End(end) => end.checked_sub(1),
            _ => self.issued.filter(|_| self.is_below_issued()).map(|issued| issued.height),
        }
    }

    /// Whether a restore has yet to learn the chain's newest checkpoint.
    pub fn awaits_settled_tip(&self) -> bool {
        self.awaited == Awaited::SettledTip
    }

    pub(crate) fn is_below_issued(&self) -> bool {
        self.issued.is_some_and(|issued| self.log.watermark_end() < issued.end())
    }

    pub(crate) fn above_watermark_through(&self, last: Option<Checkpoint>) -> Span {
        let start = self.log.watermark_end();
        Span::new(start, last.map_or(start, |last| last.end().max(start)))
    }

    /// The ends of the blocks that a restored cluster's W must be able to get back to.
    pub(crate) fn ends_to_return_to(&self) -> impl Iterator<Item = Height> {
        let issued = self.issued.filter(|_| self.rules.returns_to_issued()).map(|issued| issued.end());
        issued.into_iter().chain(self.awaited.end().filter(|_| self.rules.returns_to_awaited()))
    }

    pub(crate) fn await_settled_tip(&mut self, awaits: bool) {
        self.awaited = if awaits { Awaited::SettledTip } else { Awaited::Nothing };
        // What the nodes said of their endpoints is as old as the ledger.
        for name in Vec::from_iter(self.nodes.by_name.keys().cloned()) {
            self.nodes.by_name[&name].health.source = SourceState::Unknown;
        }
    }

    /// The checkpoint is chosen last, so that endpoints which lag or are slow have had the longest.
    pub(crate) fn advance_restore(&mut self) {
        self.release_partly_disputed(self.above_watermark_through(self.issued));
        let is_current = || self.nodes.iter().any(|node| node.health.source == SourceState::Current);
        // Its endpoints may be ahead of the others'.
        let is_listening =
            |node: &Node| node.health.up && node.info.roles.ledger && node.health.source == SourceState::Unknown;
        if self.awaits_settled_tip() && !self.is_below_issued() && is_current() && !self.nodes.iter().any(is_listening)
        {
            self.awaited = Awaited::End(self.log.settled_tip().map_or(0, Checkpoint::end));
        }
        if self.is_frozen() || matches!(self.awaited, Awaited::End(end) if end <= self.log.watermark_end()) {
            self.awaited = Awaited::Nothing;
        }
    }
}

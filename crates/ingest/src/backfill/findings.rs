//! The gaps that this worker last reported, which another may since have replaced with its own.
//!
//! Workers with different endpoints can find different faults in one range. If each held its probes against the listed
//! reports, they would replace each other's for ever. So one that has had its say speaks again only when it has news.

use corvid::{Height, Span};
use ledger::{Gap, IngestLog, NodeName, State};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Findings {
    /// By first block.
    gaps: BTreeMap<Height, Vec<Gap>>,
    workers: Vec<NodeName>,
}

impl Findings {
    /// Notes that this worker has committed `span` with these reports.
    pub fn note(&mut self, span: Span, gaps: Vec<Gap>) {
        self.gaps.extract_if(span.heights(), |_, _| true).for_each(drop);
        gaps.into_iter().for_each(|gap| self.gaps.entry(gap.blocks.start).or_default().push(gap));
    }

    /// Forgets those on stored blocks, and all once a worker has gone, as nobody would keep its reports current.
    pub fn prune(&mut self, view: &State) {
        let workers = Vec::from_iter(view.workers().cloned());
        let is_any_gone = workers != self.workers && self.workers.iter().any(|it| !workers.contains(it));
        self.gaps.retain(|&block, _| !is_any_gone && view.log.segment_at(block).is_none());
        self.workers = workers;
    }

    /// The reports, by block, that a probe of `span` is held against: this worker's own, unless the listed ones say less.
    pub fn to_probe(&self, log: &IngestLog, span: Span) -> Vec<Vec<Gap>> {
        let own = Vec::from_iter(self.gaps.range(span.heights()).map(|(_, gaps)| gaps));
        let listed = Vec::from_iter(log.gaps.range(span.heights()).map(|(_, gaps)| gaps));
        let names_events = |reports: &[&Vec<Gap>]| reports.iter().any(|gaps| gaps[0].events.is_some());
        let says_less = listed.is_empty() || (names_events(&own) && !names_events(&listed));
        if own.is_empty() || says_less { listed } else { own }.into_iter().cloned().collect()
    }
}

//! How often a worker probes a range whose gaps name blocks. Such a probe fetches each block from every endpoint, and
//! providers charge for that.

use corvid::Span;
use ledger::IngestLog;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Backoff(BTreeMap<Span, Probed>);

struct Probed {
    first: Instant,
    /// `None` once there is reason to think that the source has changed.
    last: Option<Instant>,
}

impl Backoff {
    /// Whether to probe `span` now. Each pause is as long as all before it together, up to `longest`.
    pub fn is_due(&self, span: Span, longest: Duration) -> bool {
        let Some(&Probed { first, last: Some(last) }) = self.0.get(&span) else { return true };
        last.elapsed() >= (last - first).min(longest)
    }

    pub fn note_probe(&mut self, span: Span) {
        let now = Instant::now();
        self.0.entry(span).or_insert(Probed { first: now, last: None }).last = Some(now);
    }

    /// Forgets the ranges that no longer wait. Whatever mended a lasting gap may have mended the others, so they are due.
    pub fn follow(&mut self, log: &IngestLog, is_leased: impl Fn(Span) -> bool) {
        let is_gone = |span: Span| log.pending.get(&span.start).is_none_or(|it| it.span != span) && !is_leased(span);
        let gone = self.0.extract_if(.., |&span, _| is_gone(span));
        let Some(lasted) = gone.map(|(_, probed)| probed.first.elapsed()).max() else { return };
        for Probed { first, last } in self.0.values_mut() {
            last.take_if(|_| 2 * lasted >= first.elapsed());
        }
    }
}

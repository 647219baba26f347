//! When a new decoder version takes over, and what becomes of the files of those before it.

use crate::{DecoderVersion, FundsVersion, Segment, State};
use corvid::{Height, Span};
use std::sync::Arc;

/// A takeover waits until the holdings index has counted all but this many certified events under the new version.
/// Questions read the rest from the stored events, for the moment until they are counted too.
const UNCOUNTED_EVENTS: u64 = 1 << 17;

/// The segments that one command looks through for superseded outcomes, so that no command takes long.
const SEGMENTS_PER_COMMAND: usize = 1024;

impl State {
    /// Moves the newest version's own watermark.
    pub(crate) fn note_decoding(&mut self) {
        if self.decoders.active != self.decoders.newest() {
            self.decoders.newest_decoded_to = self.decoded_to();
        }
    }

    fn decoded_to(&self) -> Height {
        let (newest, certified) =
            (self.decoders.newest(), Span::new(self.decoders.newest_decoded_to, self.log.watermark_end()));
        let undecoded = self.log.segments_in(certified).find(|segment| !segment.decodings.contains_key(&newest));
        undecoded.map_or(certified.end, |segment| segment.span().start)
    }

    /// The newest version if it is ready to take over, or else the active one.
    pub(crate) fn next_decoder(&self) -> DecoderVersion {
        let (active, newest) = (self.decoders.active, self.decoders.newest());
        let is_ready = || self.decoded_to() == self.log.watermark_end() && self.is_counted(newest);
        if active != newest && is_ready() { newest } else { active }
    }

    pub(crate) fn take_over(&mut self, version: DecoderVersion) {
        if self.decoders.active != version {
            (self.decoders.active, self.outcomes_collected_to) = (version, 0);
            let superseded = self.index.patches.remove(|patch| patch.series.recount.is_some_and(|it| it < version));
            self.files.unlist(superseded, self.revision);
        }
    }

    fn is_counted(&self, decoder: DecoderVersion) -> bool {
        let (mut block, mut uncounted) = (0, 0);
        while block < self.log.watermark_end() && uncounted <= UNCOUNTED_EVENTS {
            if let Some(patch) = self.index.patches.at(Some(decoder), FundsVersion(0), block) {
                block = patch.span().end;
                continue;
            }
            let segment = self.log.segment_at(block).expect("certified blocks are stored");
            // One with no file of the index is read from its events under any version.
            uncounted += segment.index.as_ref().map_or(0, |_| segment.summary.stored_events);
            block = segment.span().end;
        }
        uncounted <= UNCOUNTED_EVENTS
    }

    /// Drops the next few outcome files of versions before the active one. A question that names one decodes as it reads.
    pub(crate) fn collect_outcomes(&mut self) {
        let rest = Span::new(self.outcomes_collected_to, self.log.watermark_end());
        let next: Vec<Arc<Segment>> = self.log.segments_in(rest).take(SEGMENTS_PER_COMMAND).cloned().collect();
        let mut dropped = Vec::new();
        for segment in next.iter().filter(|segment| self.has_superseded_outcomes(segment)).collect::<Vec<_>>() {
            let decodings = &mut Arc::make_mut(&mut self.log.segments[&segment.span().start]).decodings;
            let kept = decodings.split_off(&self.decoders.active);
            dropped.extend(std::mem::replace(decodings, kept).values().filter_map(|it| segment.own_file_of(it)));
        }
        self.outcomes_collected_to = next.last().map_or(rest.start, |segment| segment.span().end);
        self.files.unlist(dropped, self.revision);
    }

    /// Work that began before a takeover may bring superseded outcomes after they were collected there.
    pub(crate) fn collect_outcomes_again(&mut self, span: Span) {
        if self.log.segments_in(span).any(|segment| self.has_superseded_outcomes(segment)) {
            self.outcomes_collected_to = self.outcomes_collected_to.min(span.start);
        }
    }

    fn has_superseded_outcomes(&self, segment: &Segment) -> bool {
        segment.decodings.range(..self.decoders.active).next().is_some()
    }
}

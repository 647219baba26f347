//! When a new decoder version takes over, and what becomes of the files of those before it.

use crate::accounts::Family;
use crate::stored::Rules;
use crate::{DecoderVersion, Segment, State};
use corvid::{Height, Span};
use std::sync::Arc;

/// A takeover waits until the new version's runs cover all but this many certified events.
/// Questions read the rest from the stored events, for the moment until they are covered too.
const UNCOUNTED_EVENTS: u64 = 1 << 17;

/// It also waits for funds' stored sums of the new version, but for this fraction of those that the active one has. The tip and
/// imports keep the two from ever being just alike.
const UNSUMMED_FRACTION: u64 = 16;

/// The segments that one command looks through for superseded outcomes, so that no command takes long.
const SEGMENTS_PER_COMMAND: usize = 1024;

impl Rules {
    /// A decoder version that is not the newest may be built and take over.
    fn builds_decoders_in_steps(self) -> bool {
        self > Self::V0_5
    }
}

impl State {
    pub(crate) fn building_decoder(&self) -> DecoderVersion {
        if self.rules.builds_decoders_in_steps() { self.decoders.next() } else { self.decoders.newest() }
    }

    /// Moves the own watermark of the version that is being built.
    pub(crate) fn note_decoding(&mut self) {
        if self.decoders.active != self.decoders.newest() {
            self.decoders.newest_decoded_to = self.decoded_to();
        }
    }

    fn decoded_to(&self) -> Height {
        let (building, certified) =
            (self.building_decoder(), Span::new(self.decoders.newest_decoded_to, self.log.watermark_end()));
        let undecoded = self.log.segments_in(certified).find(|segment| !segment.decodings.contains_key(&building));
        undecoded.map_or(certified.end, |segment| segment.span().start)
    }

    /// How many certified segments the version that is being built has yet to decode.
    pub fn undecoded_segments(&self) -> u64 {
        let rest = self.log.segments_in(Span::new(self.decoders.newest_decoded_to, self.log.watermark_end()));
        rest.filter(|segment| !segment.decodings.contains_key(&self.building_decoder())).count() as u64
    }

    /// The version that is being built if it is ready to take over, or else the active one.
    pub(crate) fn next_decoder(&self) -> DecoderVersion {
        let (active, building) = (self.decoders.active, self.building_decoder());
        let is_ready = || self.decoded_to() == self.log.watermark_end() && self.is_counted(building);
        if active != building && is_ready() { building } else { active }
    }

    /// What was decoded for `before` says nothing of another version.
    pub(crate) fn restart_decoding_unless(&mut self, before: DecoderVersion) {
        if self.building_decoder() != before {
            self.decoders.newest_decoded_to = 0;
        }
    }

    pub(crate) fn take_over(&mut self, version: DecoderVersion) {
        if self.decoders.active != version {
            let building = self.building_decoder();
            (self.decoders.active, self.outcomes_collected_to) = (version, 0);
            self.restart_decoding_unless(building);
            self.drop_recounts_before(version);
        }
    }

    /// During a backfill the active version's runs are behind too, and the new one's need do no better.
    fn is_counted(&self, decoder: DecoderVersion) -> bool {
        if !self.rules.indexes_by_account() {
            return self.is_recounted(decoder, UNCOUNTED_EVENTS);
        }
        let lacking = |version| {
            let holes = self.accounts.of(Family::Undecoded(version)).uncovered(Span::new(0, self.log.watermark_end()));
            holes.flat_map(|hole| self.log.segments_in(hole)).map(|it| it.summary.stored_events)
        };
        let allowed = UNCOUNTED_EVENTS + lacking(self.decoders.active).sum::<u64>();
        lacking(decoder).try_fold(allowed, u64::checked_sub).is_some() && self.is_summed(decoder)
    }

    fn is_summed(&self, decoder: DecoderVersion) -> bool {
        let stored = |version| self.sums.stored_area(Family::Undecoded(version), self.log.watermark_end());
        let active = stored(self.decoders.active);
        stored(decoder) >= active - active / UNSUMMED_FRACTION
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

//! A catalogue of the real shape, with nothing in it but sizes.

use super::*;
use corvid::{B256, Checkpoint};
use ledger::merkle::{self, CompactRange};
use ledger::{Decoding, Epoch, Summary, Watermark};

struct Catalogue {
    state: State,
    progress: Progress,
    /// Events that merges have written.
    rewritten: u64,
}

impl Catalogue {
    /// Ranges of one checkpoint each, as backfill leaves the densest blocks.
    fn backfilled(ranges: u64) -> Self {
        let mut catalogue = Self { state: State::default(), progress: Progress::default(), rewritten: 0 };
        (0..ranges).for_each(|_| catalogue.append(300_000));
        catalogue.state.log.history_end = catalogue.state.log.frontier;
        catalogue
    }

    fn insert(&mut self, span: Span, events: u64) {
        let roots: Vec<B256> = merkle::subtrees(span).map(|_| B256::ZERO).collect();
        let leaves: CompactRange = postcard::from_bytes(&postcard::to_stdvec(&(span, roots)).unwrap()).unwrap();
        let (file, none) = (FileId { epoch: Epoch(span.start), seq: 0 }, B256::ZERO);
        let summary = Summary {
            leaves,
            parent: none,
            last_hash: none,
            first_time: 0,
            last_time: 0,
            committed_events: events,
            stored_events: events,
            committed_content: none,
            stored_content: none,
        };
        let decodings =
            [(DecoderVersion(0), Decoding { outcomes: file, decoded: events, no_abi: 0, failed: 0, legs: None })]
                .into();
        let segment = Segment { summary, records: file, events: file, decodings, index: None, legs: None };
        self.state.log.segments.insert(span.start, Arc::new(segment));
    }

    /// Settles one more checkpoint.
    fn append(&mut self, events: u64) {
        let span = Span::new(self.state.log.frontier, self.state.log.frontier + 64);
        self.insert(span, events);
        let checkpoint = Checkpoint { height: span.last(), hash: B256::ZERO, signature: Default::default() };
        let log = &mut self.state.log;
        log.checkpoints.insert(span.last(), checkpoint);
        log.watermark = Some(Watermark { checkpoint, time: 0, events: 0, tree: CompactRange::default() });
        log.frontier = span.end;
    }

    /// Does every merge that is planned, which must be those of a plan that starts afresh.
    fn merge(&mut self) {
        let planner =
            UpkeepPlanner { view: &self.state, sizes: &Sizes::default(), lost: &BTreeSet::new(), is_quiet: true };
        let jobs: Vec<Job> = planner.jobs(&mut self.progress).into_iter().map(|(job, _)| job).collect();
        assert!(planner.jobs(&mut Progress::default()).iter().map(|(job, _)| job).eq(&jobs));
        for span in jobs.into_iter().map(Job::span) {
            let parts: Vec<_> = self.state.log.segments_in(span).cloned().collect();
            parts.iter().for_each(|part| drop(self.state.log.segments.remove(&part.span().start)));
            let events = parts.iter().map(|part| part.summary.stored_events).sum();
            self.insert(span, events);
            self.rewritten += events;
        }
    }
}

#[test]
fn the_tips_checkpoints_merge_to_millions_of_events_and_history_is_left_alone() {
    for (per_block, most_segments, most_rewrites) in [(1_000, 25, 3), (4_000, 70, 1), (9_000, 125, 1)] {
        let mut catalogue = Catalogue::backfilled(300);
        let history = catalogue.state.log.segments.clone();
        for _ in 0..480 {
            catalogue.append(64 * per_block);
            catalogue.merge();
        }
        let segments = &catalogue.state.log.segments;
        assert!(segments.iter().take(300).eq(&history));
        assert!(segments.len() - 300 <= most_segments, "{} segments at {per_block}", segments.len() - 300);
        assert!(segments.values().all(|segment| segment.summary.stored_events <= 2_500_000));
        assert!(catalogue.rewritten <= most_rewrites * 480 * 64 * per_block);
        assert!(catalogue.progress.examined < 100, "a plan looked at {}", catalogue.progress.examined);
    }
}

#[test]
fn a_plan_finds_what_has_changed_far_below_w() {
    let mut catalogue = Catalogue::backfilled(300);
    catalogue.merge();
    catalogue.merge();
    (100..108).for_each(|nth| catalogue.insert(Span::new(64 * nth, 64 * (nth + 1)), 1_000));
    catalogue.merge();
    assert_eq!(catalogue.state.log.segments.len(), 293);
}

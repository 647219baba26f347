//! Turns an order into reads of files and scans of pages. The work follows the pages found, not the length of history.

use crate::HoldingsError;
use crate::definition::Definition;
use crate::gather::Order;
use crate::holders::Slot;
use crate::plan::{Detail, Source, Step, plan};
use crate::posting::Share;
use crate::scan::{Job, Target};
use crate::section::Excerpt;
use bytes::Bytes;
use corvid::Span;
use foldhash::HashMap;
use itertools::Itertools;
use ledger::FileId;
use std::collections::{BTreeMap, VecDeque};

/// Single legs are sought in more files than this only where the locator finds the wallets.
const MOST_FILES_UNLOCATED: usize = 64;

/// How an order is to be filled.
pub struct Steps {
    /// What is in hand, for each definition.
    pub excerpts: Vec<Vec<Excerpt>>,
    pub reads: BTreeMap<(FileId, Share), Vec<Slot>>,
    /// With the numbers of the definitions that need each.
    scans: HashMap<Target, Vec<usize>>,
    /// The pages of events in `scans`, roughly.
    pub pages: u64,
    /// The blocks that are not planned yet, each with the number of its definition.
    pub open: Vec<(usize, Span, Share)>,
}

impl Steps {
    pub fn new(definitions: usize) -> Self {
        let (reads, scans, open) = Default::default();
        Self { excerpts: vec![Vec::new(); definitions], reads, scans, pages: 0, open }
    }

    pub fn fill(&mut self, (nth, sources): Slot, section: Bytes) {
        if !section.is_empty() {
            self.excerpts[nth].push(Excerpt { section, sources });
        }
    }

    /// Plans what files cover of `span`. A stretch that none does is left open, and crossed in steps that double.
    pub fn sketch(&mut self, order: &Order, nth: usize, span: Span) -> Result<(), HoldingsError> {
        let share = order.share.within(order.definitions[nth].name.share());
        share.map_or(Ok(()), |share| self.sketch_share(order, nth, share, span))
    }

    fn sketch_share(&mut self, order: &Order, nth: usize, share: Share, span: Span) -> Result<(), HoldingsError> {
        let (mut rest, mut files, mut open) = (span, Vec::new(), Vec::<Span>::new());
        while let Some(step) = plan_of(order, &order.definitions[nth], share, rest).next() {
            rest.start = match step? {
                _ if order.detail == Detail::Legs && files.len() == MOST_FILES_UNLOCATED => {
                    self.open.push((nth, span, share));
                    return Ok(());
                }
                Step { span: sources, share, source: Source::File(file) } => {
                    files.push((file, share, sources));
                    sources.end
                }
                Step { span: sources, source: Source::Events(_), .. } => {
                    let start = open.pop_if(|last| last.end == rest.start).map_or(rest.start, |last| last.start);
                    let end = rest.end.min(sources.end + (rest.start - start));
                    open.push(Span::new(start, end));
                    end
                }
            };
        }
        self.open.extend(open.into_iter().map(|span| (nth, span, share)));
        let mut uncounted = Vec::<Span>::new();
        for (file, given, sources) in files {
            self.reads.entry((file, given)).or_default().push((nth, sources));
            if given != share {
                let start = uncounted.pop_if(|last| last.end == sources.start).map_or(sources.start, |last| last.start);
                uncounted.push(Span::new(start, sources.end));
            }
        }
        uncounted.into_iter().try_for_each(|span| self.sketch_share(order, nth, Share::Counts, span))?;
        Ok(())
    }

    /// Plans the `located` parts of what is open: the rest has no event of the definitions.
    ///
    /// It gives up, with `None`, once more than `most_awaited` certified pages of current funds are to be scanned.
    pub fn finish(mut self, order: &Order, located: &[Span], most_awaited: u64) -> Result<Option<Self>, HoldingsError> {
        let (view, mut awaited) = (&order.view, 0);
        for (nth, open, share) in std::mem::take(&mut self.open) {
            let (definition, mut last_file) = (&order.definitions[nth], None);
            let will_be_patched = order.will_be_patched(definition);
            let within = located[located.partition_point(|it| it.end <= open.start)..].iter();
            let within = within.take_while(|it| it.start < open.end);
            let within = within.map(|it| Span::new(it.start.max(open.start), it.end.min(open.end)));
            // The counts that a file of another decoder lacks come after all else, so that one file's spans stay together.
            // Each comes with whether only blocks with no event lie between it and the one before.
            let mut unplanned: VecDeque<_> = within.map(|span| (span, share, true)).collect();
            let mut was_uncounted = false;
            while let Some((span, wanted, follows)) = unplanned.pop_front() {
                last_file = last_file.filter(|_| follows);
                for step in plan_of(order, definition, wanted, span) {
                    let Step { span: sources, share, source } = step?;
                    unplanned.extend((share != wanted).then_some((sources, Share::Counts, was_uncounted)));
                    was_uncounted = share != wanted;
                    match source {
                        Source::File(file) => {
                            let file = (file, share);
                            let slots = self.reads.entry(file).or_default();
                            match slots.last_mut().filter(|_| last_file == Some(file)) {
                                Some((_, earlier)) => earlier.end = sources.end,
                                None => slots.push((nth, sources)),
                            }
                            last_file = Some(file);
                        }
                        Source::Events(segment) => {
                            let target = Target::new(segment, sources, (share, order.decoder), order.detail);
                            let needers = self.scans.entry(target).or_default();
                            needers.push(nth);
                            let pages = if needers.len() == 1 { target.pages } else { 0 };
                            self.pages += pages;
                            awaited +=
                                if will_be_patched && sources.end <= view.log.watermark_end() { pages } else { 0 };
                            last_file = None;
                        }
                    }
                    if awaited > most_awaited {
                        return Ok(None);
                    }
                }
            }
        }
        Ok(Some(self))
    }

    /// The numbers of the definitions that need a scan, in order.
    pub fn lacking(&self) -> Vec<usize> {
        self.scans.values().flatten().copied().sorted_unstable().dedup().collect()
    }

    /// The scans in chain order, with each definition numbered by its place in `lacking`.
    pub fn take_scans(&mut self, lacking: &[usize]) -> Vec<Job> {
        let place = |nth: usize| lacking.partition_point(|&other| other < nth);
        let jobs = self.scans.drain().map(|(target, needers)| (target, needers.into_iter().map(place).collect()));
        jobs.sorted_unstable_by_key(|(target, _)| target.span).collect()
    }
}

pub fn plan_of<'a>(
    order: &'a Order,
    definition: &'a Definition,
    share: Share,
    span: Span,
) -> impl Iterator<Item = Result<Step<'a>, HoldingsError>> {
    plan(&order.view, definition, (share, order.decoder), span, order.detail)
}

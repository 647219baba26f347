//! Makes a patch. Its postings come from the files that have them, or else from the pages that the locator names.

use crate::crowding::Crowds;
use crate::definition::Definition;
use crate::gather::Order;
use crate::plan::Detail;
use crate::posting::Share;
use crate::rollup_worker::{JobError, RollupWorker};
use crate::roster::Roster;
use crate::shard::Shard;
use crate::tiles::{Tiler, Written};
use crate::{HoldingsError, NotIndexed, file, scan, section};
use corvid::Span;
use ledger::index::{Cohort, IndexWork};
use ledger::patch::{Patch, Series, Sum, Tile};
use ledger::{File, Grant, View};
use std::sync::Arc;
use store::{Priority, blocking};

/// The segments whose legs are gathered at once: at first, and at most. In between, the number follows their size.
const FIRST_WINDOW: usize = 64;
const WIDEST_WINDOW: usize = 4096;

/// A patch that replaces none ends after about this many tiles of legs, and the next goes on from there. That bounds a
/// commit, and the work lost with a node.
const MOST_TILES: usize = 128;

/// A strip reads at most this many times the pages that a long scan has for each store: about 130 segments.
const STRIP_FACTOR: u64 = 8;

impl RollupWorker {
    pub(crate) async fn patch(
        &self,
        grant: &Grant,
        view: &View,
        series: Series,
        mut span: Span,
    ) -> Result<(Vec<File>, IndexWork), JobError> {
        let (share, decoder) = series.recount.map_or((Share::All, view.decoders.active), |it| (Share::Counts, it));
        let (at, legs, sums) = (view.funds.version, Vec::new(), Vec::new());
        let mut patch = Patch { series, at, decoder, legs, sums, strips: None };
        let definitions = self.members(view, &patch.cohort()).await?;
        if !view.index.patches.iter().any(|it| it.series.overlaps(series)) {
            patch.strips = self.level_of_strips(view, &definitions, span).await;
        }
        // The other nodes wait to learn of it.
        if patch.strips.is_some() {
            span.end = view.log.segment_at(span.start).map_or(span.end, |first| first.span().end.min(span.end));
        }
        let replaces = view.index.patches.iter().any(|it| it.series.overlaps(series) && it.span().overlaps(span));
        let mut tiler = Tiler::new(definitions.clone(), view.contracts.clone(), span.start, self.batch_bytes as usize);
        let whole =
            Order { view: view.clone(), definitions, decoder, span, detail: Detail::Legs, shard: Shard::ALL, share };
        let (mut files, mut rest, mut width, mut widest) = (Vec::new(), span, FIRST_WINDOW, WIDEST_WINDOW);
        loop {
            let end = view.log.segments_in(rest).nth(width).map_or(rest.end, |beyond| beyond.span().start);
            let window = Order { span: Span::new(rest.start, end), ..whole.clone() };
            let excerpts = match self.gatherer.for_rollup(window.clone()).await {
                Err(HoldingsError::Crowded) => {
                    width = view.log.segments_in(window.span).count() / 2;
                    if width == 0 {
                        return Err(self.crowded(window).await?.into());
                    }
                    widest = width;
                    continue;
                }
                excerpts => excerpts?,
            };
            let size: usize = excerpts.iter().flatten().map(|excerpt| excerpt.section.len()).sum();
            width = (width * self.batch_bytes as usize / size.max(1)).clamp(1, widest.min(width * 16));
            let is_last = end == span.end || (!replaces && patch.legs.len() >= MOST_TILES);
            let written;
            (written, tiler) = blocking(move || (tiler.push(excerpts, end, is_last), tiler)).await;

            let mut named = Vec::new();
            for Written { span, is_sum, bytes } in written? {
                let file = grant.next_name();
                (if is_sum { &mut patch.sums } else { &mut patch.legs }).push(Tile { span, file });
                self.gatherer.holders.sections.keep(file, bytes.clone())?;
                named.push((file, bytes));
            }
            if !named.is_empty() {
                files.extend(self.store.put(named, Priority::Bulk).await?);
            }
            if is_last {
                patch.sums.sort_unstable_by_key(|tile| (tile.span.start, tile.span.end));
                return Ok((files, IndexWork::Patch(Box::new(patch))));
            }
            rest.start = end;
        }
    }

    /// Names the funds for which the legs of one segment are too many.
    async fn crowded(
        &self,
        Order { view, definitions, decoder, span, .. }: Order,
    ) -> Result<NotIndexed, HoldingsError> {
        let segment = view.log.segment_at(span.start).expect("it was scanned");
        let transfers = scan::transfers(&*self.store, &view, segment, decoder, span, None).await?;
        let funds = blocking(move || {
            let roster = Roster::new(definitions);
            Crowds::of(&roster.claims, span.start, &transfers).funds_to_leave_out(&roster)
        });
        Ok(NotIndexed::Crowded(funds.await))
    }

    /// `None` unless it takes a long scan, and there are rollups to cut that by.
    async fn level_of_strips(&self, view: &View, definitions: &[Arc<Definition>], span: Span) -> Option<usize> {
        let located = self.gatherer.locate(view, &definitions.iter().collect::<Vec<_>>(), span).await;
        let pages =
            located.iter().flat_map(|&it| view.log.segments_in(it).map(move |of| scan::pages_in(of, it))).sum::<u64>();
        let most = self.gatherer.limits.long_scan_pages * STRIP_FACTOR;
        let counts = view.index.levels.iter().map(|rollups| rollups.range(span.heights()).count() as u64);
        let widest = counts
            .take_while(|&count| count > 1)
            .enumerate()
            .filter(|&(level, count)| level == 0 || pages <= most * count);
        widest.last().map(|(level, _)| level).filter(|_| pages > self.gatherer.long_pages(view))
    }

    /// Sums the series' patches of `span`, a few definitions at a time.
    pub(crate) async fn join(
        &self,
        grant: &Grant,
        view: &View,
        series: Series,
        span: Span,
    ) -> Result<(Vec<File>, IndexWork), JobError> {
        let parts = view.index.patches.joinable(series, span).expect("the job was chosen in this view");
        let (at, decoder, share) =
            (view.funds.version, parts[0].decoder, series.recount.map_or(Share::All, |_| Share::Counts));
        let definitions = self.members(view, &Cohort { at, since: series.first..series.end }).await?;
        let legs = parts.iter().flat_map(|part| &part.legs).filter_map(|tile| view.files.get(tile.file));
        let batches = 1 + legs.map(|file| file.bytes).sum::<u64>() / self.batch_bytes;
        let mut sections = Vec::new();
        for batch in definitions.chunks(definitions.len().div_ceil(batches as usize).max(1)) {
            let (definitions, detail) = (batch.to_vec(), Detail::SUMS);
            let order = Order { view: view.clone(), definitions, decoder, span, detail, shard: Shard::ALL, share };
            let excerpts = self.gatherer.for_rollup(order).await?;
            let sums = section::sum_each(excerpts, span).await?;
            sections.extend(batch.iter().map(|definition| definition.key).zip(sums));
        }
        let contracts = view.contracts.clone();
        let (file, bytes) = (grant.next_name(), blocking(move || file::write(&sections, &contracts)).await?);
        let files = self.store.put(vec![(file, bytes.clone())], Priority::Bulk).await?;
        self.gatherer.holders.sections.keep(file, bytes)?;
        Ok((files, IndexWork::Join(Sum { at, decoder, file })))
    }
}

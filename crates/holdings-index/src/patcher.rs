//! Makes a patch. Its postings come from the files that have them, or else from the pages that the locator names.

use crate::folder::{Folder, JobError};
use crate::gather::Order;
use crate::plan::Detail;
use crate::posting::Share;
use crate::shard::Shard;
use crate::tiles::{Tiler, Written};
use corvid::Span;
use ledger::index::IndexWork;
use ledger::patch::{Patch, Series, Tile};
use ledger::{File, Grant, View};
use store::{Priority, blocking};

/// The segments whose legs are gathered at once: at first, and at most. In between, the number follows their size.
const FIRST_WINDOW: usize = 64;
const WIDEST_WINDOW: usize = 4096;

/// A patch that replaces none ends after about this many tiles of legs, and the next goes on from there. That bounds a
/// commit, and the work lost with a node.
const MOST_TILES: usize = 512;

impl Folder {
    pub(crate) async fn patch(
        &self,
        grant: &Grant,
        view: &View,
        series: Series,
        span: Span,
    ) -> Result<(Vec<File>, IndexWork), JobError> {
        let (share, decoder) = series.recount.map_or((Share::All, view.decoders.active), |it| (Share::Counts, it));
        let mut patch = Patch { series, at: view.funds.version, decoder, legs: Vec::new(), sums: Vec::new() };
        let definitions = self.members(view, &patch.cohort()).await?;
        let replaces = view.index.patches.iter().any(|it| it.series.overlaps(series) && it.span().overlaps(span));
        let mut tiler = Tiler::new(definitions.clone(), span.start, self.batch_bytes as usize);
        let whole =
            Order { view: view.clone(), definitions, decoder, span, detail: Detail::Legs, shard: Shard::ALL, share };
        let (mut files, mut rest, mut width) = (Vec::new(), span, FIRST_WINDOW);
        loop {
            let end = view.log.segments_in(rest).nth(width).map_or(rest.end, |beyond| beyond.span().start);
            let pieces = self.gatherer.for_fold(Order { span: Span::new(rest.start, end), ..whole.clone() }).await?;
            let size: usize = pieces.iter().flatten().map(|piece| piece.section.len()).sum();
            width = (width * self.batch_bytes as usize / size.max(1)).clamp(1, WIDEST_WINDOW.min(width * 16));
            let is_last = end == span.end || (!replaces && patch.legs.len() >= MOST_TILES);
            let written;
            (written, tiler) = blocking(move || (tiler.push(pieces, end, is_last), tiler)).await;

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
}

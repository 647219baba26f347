//! Blocks and headers, from what was saved of them and else from the endpoints.

use super::block::{TRIES, obtain_in};
use super::{Batch, Window};
use crate::pack::Run;
use crate::reports::Named;
use crate::{Class, Ingest};
use chain::VerifiedBlock;
use corvid::Span;
use ledger::{FileId, Gap};
use std::sync::Arc;
use store::Priority;
use tokio::sync::Mutex;

/// It keeps the saved segment that it read last, so blocks that are asked for in order unseal each segment once.
pub(crate) struct Saved<'a> {
    ingest: &'a Ingest,
    /// By its events file. There are no blocks if it could not be read.
    last_read: Mutex<Option<(FileId, Arc<[VerifiedBlock]>)>>,
}

impl<'a> Saved<'a> {
    pub fn new(ingest: &'a Ingest) -> Self {
        Self { ingest, last_read: Mutex::default() }
    }

    pub async fn obtain(&self, wanted: Named) -> Result<VerifiedBlock, Vec<Gap>> {
        self.obtain_in(wanted, TRIES).await
    }

    /// The same with so many `tries` on each endpoint.
    pub async fn obtain_in(&self, wanted: Named, tries: u8) -> Result<VerifiedBlock, Vec<Gap>> {
        match self.find(wanted).await {
            Some(block) => Ok(block),
            None => obtain_in(&self.ingest.source, wanted, Priority::Bulk, tries).await.map_err(|fault| fault.gaps),
        }
    }

    /// The tip asks this too, since a fork rolls back the true blocks that share a segment with an orphan.
    pub async fn find(&self, wanted: Named) -> Option<VerifiedBlock> {
        for segment in self.saved_in(Span::single(wanted.height)) {
            if let Some(block) = self.read(&segment).await.iter().find(|block| block.hash() == wanted.hash) {
                return Some(block.clone());
            }
        }
        None
    }

    /// Looks for headers until all are signed. Tells whether any endpoint answered, or none had to.
    pub async fn find_headers(&self, window: &mut Window) -> bool {
        for segment in self.saved_in(window.span) {
            self.read(&segment).await.iter().for_each(|block| window.add_header(&block.header));
        }
        !window.lacks_headers() || window.find_headers(&self.ingest.source).await
    }

    fn saved_in(&self, span: Span) -> Vec<Arc<ledger::Segment>> {
        let view = self.ingest.ledger.view();
        let unsettled = view.log.segments_in(span).filter(|it| it.span().start >= view.log.frontier);
        unsettled.chain(view.salvage.segments_in(span)).cloned().collect()
    }

    async fn read(&self, segment: &ledger::Segment) -> Arc<[VerifiedBlock]> {
        let mut last_read = self.last_read.lock().await;
        let blocks = match last_read.take().filter(|(file, _)| *file == segment.events) {
            Some((_, blocks)) => blocks,
            None => self.ingest.unpack(&self.ingest.ledger.view(), segment).await.unwrap_or_default().into(),
        };
        last_read.insert((segment.events, blocks)).1.clone()
    }
}

impl Ingest {
    /// The first blocks of `span`, through a checkpoint, if a restore has kept them with a resolved dispute's segment.
    pub(crate) async fn recover_undisputed(&self, span: Span) -> Option<Batch> {
        let (view, mut run, mut rest) = (self.ledger.view(), Run::default(), span);
        rest.end = view.issued?.end().clamp(span.start, span.end);
        loop {
            let segment =
                view.salvage.partly_disputed.iter().find(|it| !rest.is_empty() && it.span().contains(rest.start))?;
            let unsealing = segment::Reader::new(&*self.store, &view, segment).unsealing().await.ok()?;
            let (blocks, within) = self.cpu.computed(Class::Backfill, unsealing).await.ok()?;
            run.blocks.extend(blocks.into_iter().filter(|block| rest.contains(block.header.height)));
            let read = Span::new(rest.start, rest.end.min(segment.span().end));
            run.checkpoints.extend(within.into_iter().filter(|it| read.contains(it.height)));
            run.checkpoints.extend(view.log.checkpoints.get(&read.last()));
            run.checkpoints.dedup_by_key(|it| it.height);
            if let Some(through) = run.checkpoints.last().map(|last| last.end()) {
                run.blocks.retain(|block| block.header.height < through);
                return Some(Batch { through, runs: vec![run], ..Batch::default() });
            }
            rest.start = read.end;
        }
    }
}

//! Settled blocks and headers, from what the tip had saved of them and else from the endpoints.

use super::{Window, obtain};
use crate::Ingest;
use crate::reports::Named;
use corvid::{Span, VerifiedBlock};
use ledger::{Gap, Segment};
use std::sync::Arc;
use store::Priority;

impl Ingest {
    pub(crate) async fn obtain_settled(&self, wanted: Named) -> Result<VerifiedBlock, Vec<Gap>> {
        for segment in self.salvage_in(Span::single(wanted.height)) {
            if let Some(block) = self.salvaged(&segment).await.into_iter().find(|block| block.hash() == wanted.hash) {
                return Ok(block);
            }
        }
        obtain(&self.source, wanted, Priority::Bulk).await
    }

    /// Looks for headers until all are signed. Tells whether any endpoint answered, or none had to.
    pub(crate) async fn find_headers(&self, window: &mut Window) -> bool {
        for segment in self.salvage_in(window.span) {
            self.salvaged(&segment).await.iter().for_each(|block| window.add_header(&block.header));
        }
        !window.lacks_headers() || window.find_headers(&self.source).await
    }

    fn salvage_in(&self, span: Span) -> Vec<Arc<Segment>> {
        self.ledger.view().salvage.segments_in(span).cloned().collect()
    }

    /// None if they cannot be read now.
    async fn salvaged(&self, segment: &Arc<Segment>) -> Vec<VerifiedBlock> {
        self.unpack(&self.ledger.view(), segment).await.unwrap_or_default()
    }
}

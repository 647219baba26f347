//! Checks that the lists of emitters lack nothing. A file may leave out what earlier blocks list, so none can be checked alone.

use crate::auditor::{Auditor, Depth, Unchecked, verdict};
use crate::cpu::blocking_unless_small;
use crate::definition::{Definition, EMITTER_SHARDS, Name};
use crate::first_blocks::{Fact, FirstBlocks};
use crate::plan::Detail;

use crate::{HoldingsError, IndexMismatch, marks};
use corvid::{Height, Span};
use ledger::{DecoderVersion, State};
use segment::Transfers;
use std::collections::BTreeMap;
use std::sync::Arc;
use store::Store;
use tokio::sync::Mutex;

/// What the stored lists of one view were found to have. The audits of many segments share it, and read history once.
#[derive(Default)]
pub struct Listed {
    facts: Arc<FirstBlocks>,
    /// The block up to which each list has been read from block 0: that of tokens, and those of undecoded events.
    ends: Mutex<BTreeMap<Option<DecoderVersion>, Height>>,
}

impl Listed {
    /// Checks that each of a segment's emitters is listed, with its block or an earlier one. `transfers` are all of the
    /// segment's, and come from `decoder`.
    ///
    /// Where some blocks have no file of a list, a full audit reads their events, as questions do.
    pub async fn audit(
        &self,
        store: &dyn Store,
        view: &State,
        span: Span,
        (decoder, transfers): (DecoderVersion, Arc<Transfers>),
        depth: Depth,
    ) -> Result<Result<(), IndexMismatch>, HoldingsError> {
        let events = transfers.rows.len() + transfers.irregular.len() + transfers.undecoded.len();
        let due = blocking_unless_small(events * size_of::<Fact>(), move || {
            marks::facts(&transfers, decoder, None).into_iter().partition::<Vec<_>, _>(|fact| fact.is_undecoded())
        });
        let (auditor, (undecoded, others)) = (Auditor::new(store, view, depth), due.await);
        for (list, due) in [(None, others), (Some(decoder), undecoded)] {
            if !verdict(self.has_all(&auditor, list, span, due).await)? {
                return Ok(Err(IndexMismatch(span)));
            }
        }
        auditor.finish().map(Ok)
    }

    async fn has_all(
        &self,
        auditor: &Auditor<'_>,
        list: Option<DecoderVersion>,
        span: Span,
        due: Vec<Fact>,
    ) -> Result<bool, Unchecked> {
        self.read(auditor, list, span).await?;
        let lacking = self.lacking(due).await;
        if lacking.is_empty() {
            return Ok(true);
        }
        let mut ends = self.ends.lock().await;
        let end = ends.entry(list).or_default();
        self.read(auditor, list, Span::new(*end, span.start.max(*end))).await?;
        *end = span.end.max(*end);
        drop(ends);
        Ok(self.lacking(lacking).await.is_empty())
    }

    async fn lacking(&self, due: Vec<Fact>) -> Vec<Fact> {
        let facts = self.facts.clone();
        blocking_unless_small(size_of_val(&due[..]), move || facts.lacking(due)).await
    }

    async fn read(&self, auditor: &Auditor<'_>, list: Option<DecoderVersion>, span: Span) -> Result<(), Unchecked> {
        let name = if list.is_some() { Name::UndecodedEmitters } else { Name::Emitters };
        let define = |shard| Definition::new(name(shard), &auditor.view.funds).expect("every registry has the lists");
        let shards: Vec<_> = (0..EMITTER_SHARDS).map(define).map(Arc::new).collect();
        for excerpt in auditor.excerpts(&shards, list, span, Detail::SUMS).await?.into_iter().flatten() {
            let (bytes, known, decoder) = (excerpt.section.len(), self.facts.clone(), list.unwrap_or_default());
            let add = move || Fact::all_in(decoder, &[excerpt]).map(|facts| known.note(&facts));
            blocking_unless_small(bytes, add).await?;
        }
        Ok(())
    }
}

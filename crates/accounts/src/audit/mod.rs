//! Compares the index with one segment's stored events, as [`each_leg`] and the plain rules of `facts` define it.
//!
//! A full audit has a `survey` of each run, and so checks every leg. The background audit looks up a `sample`.

mod facts;
mod sample;
mod survey;

use crate::format::{Files, fingerprint};
use crate::{Family, Fingerprint, ReadError, Reader, each_leg};
use corvid::Span;
use ledger::accounts::Run;
use ledger::runs::RunId;
use ledger::{DecoderVersion, Loss, Segment, State, View};
use locator::{Spans, overlap};
use segment::{Decoder, Transfers};
use std::collections::BTreeSet;
use std::sync::Arc;
use store::{Store, blocking};

/// For the ends of shards, whose facts are read once.
const CACHE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Depth {
    /// The background audit's: what costs more than the segment itself is sampled.
    Routine,
    Full,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    /// The segment is to be measured again, and its runs discarded.
    #[error("the ledger's fingerprint of the legs of blocks {0} is not that of their events")]
    Fingerprint(Span),
    /// The runs that reach these blocks are to be discarded, and likewise below.
    #[error("the index by account has other legs than the events of blocks {0}")]
    Legs(Span),
    #[error("the index by account has other emitters than the events of blocks {0}")]
    Emitters(Span),
    #[error(transparent)]
    Unchecked(#[from] ReadError),
}

pub struct Auditor {
    reader: Arc<Reader>,
    store: Arc<dyn Store>,
    files: Files,
    surveys: survey::Surveys,
}

/// One family's events of one segment.
#[derive(Clone)]
struct Events {
    family: Family,
    span: Span,
    transfers: Arc<Transfers>,
}

impl Events {
    /// Of their legs in `blocks`.
    async fn fingerprint(&self, blocks: Spans) -> Fingerprint {
        let Self { family, transfers, .. } = self.clone();
        blocking(move || {
            let mut sum = Fingerprint::default();
            each_leg(&transfers, family, |account, leg| {
                if blocks.within(Span::single(leg.position.block)).next().is_some() {
                    sum += fingerprint(account, leg);
                }
            });
            sum
        })
        .await
    }

    /// The runs that have some of them, each with those blocks. A destroyed run is never read, and is made again.
    fn runs<'a>(&self, view: &'a State) -> Vec<(RunId, &'a Run, Spans)> {
        let all = view.accounts.of(self.family).by_id.iter();
        let parts = |run: &Run| Spans(run.cover_in(self.span).iter().map(|&it| overlap(it, self.span)).collect());
        let own = all.map(|(&id, run)| (id, &**run, parts(run))).filter(|(.., parts)| !parts.0.is_empty());
        own.filter(|(_, run, _)| loss(view, run) != Some(Loss::Destroyed)).collect()
    }
}

fn loss(view: &State, run: &Run) -> Option<Loss> {
    run.shards.iter().filter_map(|&file| view.file_loss(file)).max()
}

impl Auditor {
    pub fn new(reader: Arc<Reader>, store: Arc<dyn Store>) -> Self {
        Self { reader, files: Files::new(store.clone(), CACHE_BYTES), store, surveys: Default::default() }
    }

    /// Checks every family that has a fingerprint or a run there. `transfers` are all of the segment's, which is sound,
    /// and come from `decoder`. What cannot be checked hides nothing that is wrong.
    pub async fn audit(
        &self,
        view: &View,
        segment: &Segment,
        (decoder, transfers): (Option<DecoderVersion>, Arc<Transfers>),
        depth: Depth,
    ) -> Result<(), AuditError> {
        self.surveys.forget_unused(view);
        let (span, mut outcome) = (segment.span(), Ok(()));
        let covering = view.accounts.iter().filter(|(_, runs)| !runs.is_uncovered(span)).map(|(family, _)| family);
        let measured = segment.families().filter(|&family| segment.fingerprint(family).is_some());
        for family in BTreeSet::from_iter(covering.chain(measured)) {
            let audit = async {
                let transfers = match family {
                    Family::Undecoded(own) if Some(own) != decoder => Arc::new(self.decode(view, segment, own).await?),
                    _ => transfers.clone(),
                };
                self.audit_family(view, segment, &Events { family, span, transfers }, depth).await
            };
            match store::in_background(audit).await {
                Ok(()) => {}
                Err(error @ AuditError::Unchecked(_)) => outcome = Err(error),
                wrong => return wrong,
            }
        }
        outcome
    }

    async fn decode(&self, view: &State, segment: &Segment, version: DecoderVersion) -> Result<Transfers, ReadError> {
        let decoder = Decoder::of(&view.decoders, version).expect("an ABI is validated before it is registered");
        let reader = segment::Reader::new(&*self.store, view, segment);
        reader.transfers(&decoder, segment.span(), None).await.map_err(crate::read::unavailable)
    }

    async fn audit_family(
        &self,
        view: &View,
        segment: &Segment,
        events: &Events,
        depth: Depth,
    ) -> Result<(), AuditError> {
        let (span, whole) = (events.span, events.fingerprint(Spans::all()).await);
        if segment.fingerprint(events.family).is_some_and(|recorded| recorded != whole) {
            return Err(AuditError::Fingerprint(span));
        }
        let runs = events.runs(view);
        if runs.iter().any(|(_, run, _)| loss(view, run).is_some()) {
            return Err(ReadError::Unavailable(format!("a run of the index by account: {}", Loss::Unreachable)).into());
        }
        if depth == Depth::Routine {
            for part in Spans::union(runs.into_iter().flat_map(|(.., parts)| parts.0).collect()).0 {
                self.look_up_sample(view, events, part, whole.count).await?;
            }
            return self.look_up_emitters(view, events).await;
        }
        for (id, run, parts) in &runs {
            let due = if parts.0 == [span] { whole } else { events.fingerprint(parts.clone()).await };
            if self.stored_fingerprint(view, *id, run, span).await? != Some(due) {
                return Err(AuditError::Legs(span));
            }
        }
        self.compare_facts(view, events).await
    }
}

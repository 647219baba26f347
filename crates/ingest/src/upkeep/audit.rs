//! A second node's check of each segment: records, anti-joins and keys are recomputed from the stored bytes.

use super::Undone;
use super::plan::{Job, owner};
use crate::backfill::is_busy;
use crate::{Class, Ingest};
use corvid::Span;
use futures::future::{OptionFuture, join_all};
use futures::{StreamExt, TryFutureExt, stream};
use ledger::runs::RunChange;
use ledger::{Command, FileId, Ledger, LedgerError, Loss, NodeName, Segment, State, View};
use locator::AuditError;
use net::{Call, CallError, Peers, Pulse, Routes};
use segment::{Decoder, Verified};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use store::StoreError;
use tokio::time::{Instant, sleep};

/// The background audit rests this many times as long as it worked, and so takes about 1% of one core.
const REST_FACTOR: u32 = 100;
/// Its least rest, and how often it looks whether backfill is over.
const LEAST_REST: Duration = Duration::from_secs(10);

/// Segments in one call, and the time that they may take on a busy node with one core.
const SEGMENTS_PER_CALL: usize = 64;
const CALL_TIMEOUT: Duration = Duration::from_secs(600);

/// The seconds for which an auditor may give no sign that it is working. It outlasts a 20 s pause.
const SILENT_SECONDS: u32 = 25;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AuditReport {
    /// Segments that passed, and their events.
    pub segments: u64,
    pub events: u64,
    pub findings: Vec<AuditFinding>,
}

/// Blocks that failed the audit or could not be checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditFinding {
    pub blocks: Span,
    pub cause: String,
    /// Whether they have been stored anew.
    pub rewritten: bool,
}

impl AuditReport {
    pub fn is_clean(&self) -> bool {
        self.findings.is_empty()
    }

    fn of_failure(blocks: Span, cause: String, rewritten: bool) -> Self {
        Self { findings: vec![AuditFinding { blocks, cause, rewritten }], ..Self::default() }
    }

    fn add(mut self, other: Self) -> Self {
        self.segments += other.segments;
        self.events += other.events;
        self.findings.extend(other.findings);
        self
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Depth {
    /// The background audit's: what costs more than the segment itself is sampled.
    Routine,
    Full,
}

#[derive(Serialize, Deserialize)]
struct Audit(Vec<Span>);

impl Call for Audit {
    const NAME: &'static str = "ingest.audit";
    type Reply = AuditReport;
}

/// Has every settled segment audited now, each by a worker other than its writer.
pub async fn audit(ledger: &dyn Ledger, peers: &Peers) -> Result<AuditReport, LedgerError> {
    let mut shares = BTreeMap::<Option<String>, Vec<Span>>::new();
    let view = ledger.confirmed_view().await?;
    for (_, segment) in view.log.segments.range(..view.log.frontier) {
        let node = auditor(&view, segment).and_then(|node| view.nodes.get(node));
        shares.entry(node.map(|node| node.info.callee())).or_default().push(segment.span());
    }
    drop(view);
    let reports = join_all(shares.into_iter().map(|(address, spans)| audit_on(peers, address, spans))).await;
    let mut report = reports.into_iter().fold(AuditReport::default(), AuditReport::add);
    report.findings.sort_by_key(|finding| finding.blocks);
    Ok(report)
}

async fn audit_on(peers: &Peers, address: Option<String>, spans: Vec<Span>) -> AuditReport {
    let mut report = AuditReport::default();
    let mut address = address.ok_or_else(|| "no worker is up".to_owned());
    for batch in spans.chunks(SEGMENTS_PER_CALL) {
        let reply = match address.clone() {
            Ok(auditor) => match call_while_heard(peers, &auditor, batch).await {
                Some(reply) => reply.map_err(|it| it.to_string()),
                None => {
                    let cause = format!("{auditor} fell silent");
                    address = Err(cause.clone());
                    Err(cause)
                }
            },
            Err(cause) => Err(cause),
        };
        report = match reply {
            Ok(part) => report.add(part),
            Err(cause) => unchecked(batch, &cause).fold(report, AuditReport::add),
        };
    }
    report
}

/// `None` if the auditor falls silent. That is counted in steps, so that a pause of this node is not taken for it.
async fn call_while_heard(peers: &Peers, address: &str, batch: &[Span]) -> Option<Result<AuditReport, CallError>> {
    let (call, pulse, step) = (Audit(batch.to_vec()), Pulse::default(), Duration::from_secs(1));
    let silence = async {
        let mut silent = 0;
        while silent < SILENT_SECONDS {
            sleep(step).await;
            silent = if pulse.silence() < step { 0 } else { silent + 1 };
        }
    };
    tokio::select! {
        biased;
        reply = peers.upload(address, &call, &[], &pulse, CALL_TIMEOUT) => Some(reply),
        () = silence => None,
    }
}

fn unchecked(spans: &[Span], cause: &str) -> impl Iterator<Item = AuditReport> {
    spans.iter().map(move |&span| AuditReport::of_failure(span, format!("not checked: {cause}"), false))
}

/// A file's first copy is its writer's.
fn auditor<'a>(view: &'a State, segment: &Segment) -> Option<&'a NodeName> {
    owner(view, segment, view.files.get(segment.events)?.copies.first().map(|copy| &copy.node))
}

/// Goes round this node's share of the segments, slowly, and not at all during backfill.
pub(crate) async fn run(ingest: Arc<Ingest>) {
    // A node that restarts often still gets round to every segment.
    let mut cursor = jobs::scatter(ingest.ledger.vitals().incarnation());
    let mut rest = LEAST_REST;
    loop {
        sleep(rest).await;
        let (view, started) = (ingest.ledger.view(), Instant::now());
        if !is_busy(&view) && view.log.frontier > 0 {
            cursor %= view.log.frontier;
            let mut ahead = view.log.segments.range(cursor..view.log.frontier).map(|(_, segment)| segment);
            let next = ahead.find(|segment| auditor(&view, segment) == Some(ingest.name())).cloned();
            cursor = next.as_ref().map_or(0, |segment| segment.span().end);
            if let Some(segment) = next {
                ingest.audit_segment(view, segment, Depth::Routine).await;
            }
        }
        rest = (started.elapsed() * REST_FACTOR).clamp(LEAST_REST, LEAST_REST * REST_FACTOR);
    }
}

impl Ingest {
    /// Answers the calls of [`audit`].
    pub fn serve_audits(self: &Arc<Self>, routes: &mut Routes) {
        let ingest = self.clone();
        routes.handle_upload(move |Audit(spans), _| ingest.clone().audit_spans(spans));
    }

    async fn audit_spans(self: Arc<Self>, spans: Vec<Span>) -> AuditReport {
        let view = match self.ledger.confirmed_view().await {
            Ok(view) => view,
            Err(error) => return unchecked(&spans, &error.to_string()).fold(AuditReport::default(), AuditReport::add),
        };
        // Compaction may have merged some of them since the caller looked.
        let mut segments: Vec<Arc<Segment>> =
            spans.iter().flat_map(|&span| view.log.segments_in(span)).cloned().collect();
        segments.dedup_by_key(|segment| segment.events);
        let audits = stream::iter(segments).map(|segment| self.audit_segment(view.clone(), segment, Depth::Full));
        let reports: Vec<AuditReport> = audits.buffered(self.workers.max(1)).collect().await;
        reports.into_iter().fold(AuditReport::default(), AuditReport::add)
    }

    async fn audit_segment(self: &Arc<Self>, view: View, segment: Arc<Segment>, depth: Depth) -> AuditReport {
        let (span, events) = (segment.span(), segment.summary.stored_events);
        let reach = view.locator.reach_of(span);
        let Err(error) = self.check(view, segment, depth).await else {
            return AuditReport { segments: 1, events, findings: Vec::new() };
        };
        let restore = || self.perform(Job::Restore(span));
        let discard_runs = async || {
            self.ledger.submit(Command::Locator(RunChange::Discard(span))).await?;
            Ok(())
        };
        // A restore keeps the fingerprints that were measured from the unsound segment.
        let discard = async || {
            let segments = Vec::from_iter(self.ledger.view().log.segments_in(span).map(|it| it.events));
            for events in segments {
                self.ledger.submit(Command::DiscardIndex { span, file: Some(events) }).await?;
            }
            Ok(())
        };
        let rewriting = match error {
            // Until the segment is sound, the index must not be made again from it.
            Undone::Unsound(_) => restore().and_then(|()| discard_runs()).and_then(|()| discard()).await,
            Undone::Mislocated(AuditError::Missed(_)) => discard_runs().and_then(|()| self.discard_sums(reach)).await,
            _ => return AuditReport::of_failure(span, format!("not checked: {error}"), false),
        };
        tracing::error!(%span, %error, ?rewriting, "a segment failed its audit");
        AuditReport::of_failure(span, error.to_string(), rewriting.is_ok())
    }

    /// Blocks that the index by account lacks are read from the located pages, so a wrong run may have made sums wrong.
    async fn discard_sums(&self, span: Span) -> Result<(), Undone> {
        self.ledger.submit(Command::DiscardIndex { span, file: None }).await?;
        Ok(())
    }

    async fn check(&self, view: View, segment: Arc<Segment>, depth: Depth) -> Result<(), Undone> {
        // By the newest view, since a read from a node that has frozen meanwhile would wait for its whole limit.
        let newest = State::clone(&self.ledger.view());
        let is_stranded = |id: &FileId| newest.file_loss(*id) == Some(Loss::Unreachable);
        if let Some(file) = segment.files().find(is_stranded) {
            return Err(StoreError::Unreadable { file, cause: Loss::Unreachable.to_string() }.into());
        }
        let (records, events) = (self.read(&view, segment.records).await?, self.read(&view, segment.events).await?);
        let mut outcomes = Vec::new();
        for (&version, decoding) in &segment.decodings {
            let rules = Decoder::of(&view.decoders, version).expect("an ABI is validated before it is registered");
            let file = OptionFuture::from(segment.own_file_of(decoding).map(|file| self.read(&view, file)));
            outcomes.push((rules, file.await.transpose()?));
        }
        let (contracts, stored) = (view.contracts.clone(), segment.clone());
        let checking = move || segment::verify(&segment, &records, &events, &outcomes, &contracts);
        let Verified { keys, .. } = self.cpu.computed(Class::Upkeep, checking).await?;
        match (&self.locator, depth) {
            (Some(locator), Depth::Routine) => locator.audit_sample(&view, keys).await?,
            (Some(locator), Depth::Full) => locator.audit_fully(&view, &stored, keys).await?,
            (None, _) => {}
        }
        Ok(())
    }
}

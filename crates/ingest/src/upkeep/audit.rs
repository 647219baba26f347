//! A second node's check of each segment: records, anti-joins, keys and legs are recomputed from the stored bytes. Funds'
//! stored sums are then compared with the legs.

use super::Undone;
use super::plan::{Job, owner};
use crate::backfill::is_busy;
use crate::{Class, Ingest};
use accounts::Depth;
use corvid::Span;
use futures::future::{OptionFuture, join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use holdings_index::sums::Sums;
use ledger::runs::RunChange;
use ledger::sums::Region;
use ledger::{Command, FileId, Ledger, LedgerError, Loss, NodeName, Segment, State, View};
use locator::AuditError;
use net::{Call, CallError, Peers, Pulse, Routes};
use segment::{Decoder, Verified};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use store::StoreError;
use tokio::time::{Instant, sleep};

/// The background audit rests this many times as long as it worked, and so takes about 1% of one core.
const REST_FACTOR: u32 = 100;
/// Its least rest, and how often it looks whether backfill is over.
const LEAST_REST: Duration = Duration::from_secs(10);

/// Segments or files of sums in one call, and the time that they may take on a busy node with one core.
const PARTS_PER_CALL: usize = 64;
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

    fn of_unchecked(blocks: Span, cause: impl std::fmt::Display) -> Self {
        Self::of_failure(blocks, format!("not checked: {cause}"), false)
    }

    fn add(mut self, other: Self) -> Self {
        self.segments += other.segments;
        self.events += other.events;
        self.findings.extend(other.findings);
        self
    }
}

/// What balances are read from.
pub struct Audited {
    pub accounts: accounts::Auditor,
    pub sums: Arc<Sums>,
}

/// It names no file, since compaction or a merge may replace that before its turn comes.
#[derive(Clone, Serialize, Deserialize)]
struct Part {
    blocks: Span,
    /// With this, it is the stored sums of the region, and else the segments of the blocks.
    sums: Option<Region>,
}

#[derive(Serialize, Deserialize)]
struct Audit(Vec<Part>);

impl Call for Audit {
    const NAME: &'static str = "ingest.audit";
    type Reply = AuditReport;
}

/// Has every settled segment audited now, each by a worker other than its writer, and every file of sums.
pub async fn audit(ledger: &dyn Ledger, peers: &Peers) -> Result<AuditReport, LedgerError> {
    let mut shares = BTreeMap::<Option<String>, Vec<Part>>::new();
    let view = ledger.confirmed_view().await?;
    let mut assign = |node: Option<&NodeName>, part| {
        shares.entry(node.and_then(|node| view.nodes.get(node)).map(|node| node.info.callee())).or_default().push(part)
    };
    for (_, segment) in view.log.segments.range(..view.log.frontier) {
        assign(auditor(&view, segment), Part { blocks: segment.span(), sums: None });
    }
    for (&id, file) in &view.sums.files {
        assign(sums_auditor(&view, id), Part { blocks: reach(&view, &file.region), sums: Some(file.region.clone()) });
    }
    drop(view);
    let reports = join_all(shares.into_iter().map(|(address, parts)| audit_on(peers, address, parts))).await;
    let mut report = reports.into_iter().fold(AuditReport::default(), AuditReport::add);
    report.findings.sort_by_key(|finding| finding.blocks);
    Ok(report)
}

async fn audit_on(peers: &Peers, address: Option<String>, parts: Vec<Part>) -> AuditReport {
    let mut report = AuditReport::default();
    let mut address = address.ok_or_else(|| "no worker is up".to_owned());
    for batch in parts.chunks(PARTS_PER_CALL) {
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
async fn call_while_heard(peers: &Peers, address: &str, batch: &[Part]) -> Option<Result<AuditReport, CallError>> {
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

fn unchecked(parts: &[Part], cause: &str) -> impl Iterator<Item = AuditReport> {
    parts.iter().map(move |part| AuditReport::of_unchecked(part.blocks, cause))
}

/// From a region's first block to its last.
fn reach(view: &State, region: &Region) -> Span {
    let spans = view.sums.pieces(region).into_iter().map(|(_, span)| span);
    spans.reduce(|a, b| Span::new(a.start.min(b.start), a.end.max(b.end))).unwrap_or_default()
}

/// A file's first copy is its writer's.
fn auditor<'a>(view: &'a State, segment: &Segment) -> Option<&'a NodeName> {
    owner(
        view,
        &jobs::Workers::of(view),
        segment,
        view.files.get(segment.events)?.copies.first().map(|copy| &copy.node),
    )
}

/// The next holder after the first, which is the writer if that is a store.
fn sums_auditor(view: &State, file: FileId) -> Option<&NodeName> {
    let holders = Vec::from_iter(view.workers_with(file).take(2));
    holders.last().copied().or_else(|| jobs::worker_order(view, file.epoch.0).first().copied())
}

/// Goes round this node's share of the segments and of the stored sums, slowly, and not at all during backfill.
pub(crate) async fn run(ingest: Arc<Ingest>) {
    // A node that restarts often still gets round to every segment.
    let mut cursor = jobs::scatter(ingest.ledger.vitals().incarnation());
    let (mut rest, mut last_sums) = (LEAST_REST, None);
    loop {
        sleep(rest).await;
        let (view, started) = (ingest.ledger.view(), Instant::now());
        if !is_busy(&view) && view.log.frontier > 0 {
            cursor %= view.log.frontier;
            let mut ahead = view.log.segments.range(cursor..view.log.frontier).map(|(_, segment)| segment);
            let next = ahead.find(|segment| auditor(&view, segment) == Some(ingest.name())).cloned();
            cursor = next.as_ref().map_or(0, |segment| segment.span().end);
            // Each round of the segments has at most one of the sums. Where the index has holes, that would take a scan.
            last_sums = last_sums.filter(|_| next.is_some());
            let is_due = |&id: &FileId| Some(id) > last_sums && sums_auditor(&view, id) == Some(ingest.name());
            if let Some(file) = view.sums.files.keys().copied().find(is_due)
                && runs::holes::<accounts::Upkeep>(&view) == 0
            {
                last_sums = Some(file);
                ingest.audit_sums(&view, file).await;
            }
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
        routes.handle_upload(move |Audit(parts), _| ingest.clone().audit_parts(parts));
    }

    async fn audit_parts(self: Arc<Self>, parts: Vec<Part>) -> AuditReport {
        let view = match self.ledger.confirmed_view().await {
            Ok(view) => view,
            Err(error) => return unchecked(&parts, &error.to_string()).fold(AuditReport::default(), AuditReport::add),
        };
        // Compaction may have merged some of them since the caller looked.
        let spans = parts.iter().filter(|part| part.sums.is_none()).map(|part| part.blocks);
        let mut segments: Vec<Arc<Segment>> = spans.flat_map(|span| view.log.segments_in(span)).cloned().collect();
        segments.dedup_by_key(|segment| segment.events);
        let audits = stream::iter(segments).map(|segment| self.audit_segment(view.clone(), segment, Depth::Full));
        let mut reports: Vec<AuditReport> = audits.buffered(self.workers.max(1)).collect().await;
        // Those that a wrong run has had discarded are gone.
        let (view, regions) = (self.ledger.view(), parts.iter().filter_map(|part| part.sums.as_ref()));
        for file in BTreeSet::from_iter(regions.flat_map(|region| view.sums.inputs(region)).map(|(id, _)| id)) {
            reports.push(self.audit_sums(&view, file).await);
        }
        reports.into_iter().fold(AuditReport::default(), AuditReport::add)
    }

    async fn audit_sums(&self, view: &View, file: FileId) -> AuditReport {
        let Some(Audited { sums, .. }) = &self.audited else { return AuditReport::default() };
        let checked = match self.ledger.view().file_loss(file) {
            // It is never read, and is made again.
            Some(Loss::Destroyed) => Ok(None),
            Some(loss) => Err(StoreError::Unreadable { file, cause: loss.to_string() }.into()),
            None => sums.audit(view, file).boxed().await,
        };
        match checked {
            Ok(None) => AuditReport::default(),
            Ok(Some(span)) => {
                let cause = format!("a fund's stored sums of blocks {span} are not those of its wallets' legs");
                let discarding = self.discard_index(span).await;
                tracing::error!(%span, %file, ?discarding, "stored sums failed their audit");
                AuditReport::of_failure(span, cause, discarding.is_ok())
            }
            Err(error) => AuditReport::of_unchecked(reach(view, &view.sums.files[&file].region), error),
        }
    }

    async fn audit_segment(self: &Arc<Self>, view: View, segment: Arc<Segment>, depth: Depth) -> AuditReport {
        let (span, events) = (segment.span(), segment.summary.stored_events);
        let reach = view.locator.reach_of(span);
        let Err(error) = self.check(view, segment, depth).await else {
            return AuditReport { segments: 1, events, findings: Vec::new() };
        };
        let leases = jobs::Leases::new(self.ledger.clone());
        let restore = || self.perform(Job::Restore(span), &leases);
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
            // Blocks that the index by account lacks are read from the located pages, so sums may be wrong too.
            Undone::Mislocated(AuditError::Missed(_)) => discard_runs().and_then(|()| self.discard_index(reach)).await,
            Undone::Misindexed(accounts::AuditError::Fingerprint(_)) => discard().await,
            Undone::Misindexed(accounts::AuditError::Legs(_) | accounts::AuditError::Emitters(_)) => {
                self.discard_index(span).await
            }
            _ => return AuditReport::of_unchecked(span, error),
        };
        tracing::error!(%span, %error, ?rewriting, "a segment failed its audit");
        AuditReport::of_failure(span, error.to_string(), rewriting.is_ok())
    }

    /// Drops the runs of legs that reach `span`, the sums that were made from those, and every cache.
    async fn discard_index(&self, span: Span) -> Result<(), Undone> {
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
        let decoder = outcomes.first().map(|(rules, _)| rules.version());
        let checking = move || segment::verify(&segment, &records, &events, &outcomes, &contracts);
        let Verified { keys, transfers } = self.cpu.computed(Class::Upkeep, checking).await?;
        let located = match (&self.locator, depth) {
            (Some(locator), Depth::Routine) => locator.audit_sample(&view, keys).await,
            (Some(locator), Depth::Full) => locator.audit_fully(&view, &stored, keys).await,
            (None, _) => Ok(()),
        };
        // Keys that cannot be checked must not hide a wrong leg.
        if let (Some(Audited { accounts, .. }), Ok(()) | Err(AuditError::Unchecked(_))) = (&self.audited, &located) {
            accounts.audit(&view, &stored, (decoder, Arc::new(transfers)), depth).boxed().await?;
        }
        Ok(located?)
    }
}

//! Checkpoints that conflict.

use crate::rig::{HISTORY, Rig, is_whole};
use chain::Frame;
use corvid::{Height, wire::Request};
use futures::{StreamExt, stream::BoxStream};
use ingest::{Endpoint, SourceError};
use ledger::{
    Abi, Command, Conflict, DecoderVersion, Ledger, LedgerError, LocalLedger, Outcome, Revision, View, Vitals,
};
use serde_json::json;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use store::Priority;
use tokio::sync::watch;

/// Fails every request for the checkpoints at some heights, and counts those.
struct Gateway(Arc<dyn Endpoint>, Mutex<Range<Height>>, AtomicUsize);

impl Endpoint for Gateway {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn request(&self, request: Request, priority: Priority) -> BoxStream<'static, Result<Frame, SourceError>> {
        match request {
            Request::Checkpoints { span } if self.1.lock().unwrap().contains(&span.start) => {
                self.2.fetch_add(1, Relaxed);
                futures::stream::iter([Err(SourceError::Status(503))]).boxed()
            }
            _ => self.0.request(request, priority),
        }
    }
}

impl Rig {
    /// From block 255 on, the second endpoint has other checkpoints.
    async fn sign_second_history(&self) {
        for height in (4..=HISTORY / 64).rev().map(|nth| 64 * nth - 1) {
            self.control(1, "conflicting_checkpoint", json!({"block": height})).await;
        }
    }

    async fn until_disputed_at(&self, height: Height) -> ledger::View {
        self.until("found the conflict", |view| view.log.conflict.is_some_and(|it| it.lower.height == height)).await
    }

    async fn with_rival_that_fails_at(heights: Range<Height>) -> (Self, Arc<Gateway>) {
        let rig = Self::history(2).await;
        let mut parts = rig.parts(rig.ledger.clone());
        let gateway = Arc::new(Gateway(parts.endpoints[1].clone(), heights.into(), 0.into()));
        parts.endpoints[1] = gateway.clone();
        rig.control(1, "down", json!({})).await;
        rig.sign_second_history().await;
        Self::run(parts);
        rig.certifies(HISTORY).await;
        rig.control(1, "release", json!({"kind": "down"})).await;
        (rig, gateway)
    }
}

#[tokio::test]
async fn a_checkpoint_that_conflicts_with_a_stored_one_freezes_the_watermark() {
    // One that the ledger holds, and one that only a page of records does.
    for height in [HISTORY - 1, 63] {
        let rig = Rig::live(1).await;
        rig.start();
        rig.certifies(HISTORY).await;
        rig.control_all("conflicting_checkpoint", json!({"block": height})).await;
        let view = rig.until("saw the conflict", |view| view.log.conflict.is_some()).await;
        let conflict = view.log.conflict.unwrap();
        assert_eq!((conflict.other, conflict.lower.height), (rig.sim.checkpoint(height), height));
        assert!(conflict.lower.is_signed_by(&rig.sim.chain()) && conflict.lower.hash != conflict.other.hash);
        assert_eq!(view.log.certified_end(), height - 63);

        rig.release().await;
        let later = rig.until("went on", |later| later.log.frontier > view.log.frontier).await;
        assert_eq!(later.log.watermark, view.log.watermark);
    }
}

#[tokio::test]
async fn of_two_histories_the_lowest_conflicting_pair_is_kept() {
    let rig = Rig::history(2).await;
    rig.sign_second_history().await;
    rig.start();
    assert!(rig.until_disputed_at(255).await.log.certified_end() <= 192);
}

#[tokio::test]
async fn a_dispute_is_followed_down_once_older_checkpoints_can_be_had() {
    let (rig, gateway) = Rig::with_rival_that_fails_at(0..HISTORY).await;
    rig.until_disputed_at(HISTORY - 1).await;
    // Long enough for several searches to fail, and on a busy machine one more still has to.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    let failed = gateway.2.load(Relaxed);
    rig.until("searched again", |_| gateway.2.load(Relaxed) > failed).await;
    *gateway.1.lock().unwrap() = 0..0;
    assert_eq!(rig.until_disputed_at(255).await.log.certified_end(), 192);
}

#[tokio::test]
async fn a_dispute_is_followed_past_checkpoints_that_can_never_be_had() {
    let (rig, _) = Rig::with_rival_that_fails_at(256..HISTORY).await;
    assert_eq!(rig.until_disputed_at(255).await.log.certified_end(), 192);
}

#[tokio::test]
async fn new_decoder_versions_take_over_during_a_dispute() {
    let (rig, _) = Rig::with_rival_that_fails_at(0..0).await;
    rig.until_disputed_at(255).await;
    for (version, (name, json)) in (1..=2).zip(rig.sim.abis()) {
        rig.ledger.apply(Command::AddAbi(Abi { name, json: json.into() })).unwrap();
        rig.until("built it", |view| view.decoders.active == DecoderVersion(version)).await;
    }
}

#[tokio::test]
async fn undisputed_blocks_that_are_lost_during_a_dispute_are_fetched_again() {
    let (rig, _) = Rig::with_rival_that_fails_at(0..0).await;
    rig.lose(rig.until_disputed_at(255).await.log.segments[&0].events);
    rig.until("fetched them again", is_whole).await;
}

/// Once it `is_stuck` it commits nothing, and only notes the disputes that it is sent.
struct Stuck {
    ledger: Arc<LocalLedger>,
    is_stuck: AtomicBool,
    waiting: watch::Sender<Vec<Option<Conflict>>>,
}

#[async_trait::async_trait]
impl Ledger for Stuck {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        if !self.is_stuck.load(Relaxed) {
            return self.ledger.submit(command).await;
        } else if let Command::Settle { checkpoints, .. } = command {
            self.waiting.send_modify(|waiting| waiting.push(self.view().dispute_in(&checkpoints)));
        }
        std::future::pending().await
    }

    fn view(&self) -> View {
        self.ledger.view()
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        self.ledger.confirmed_view().await
    }

    async fn view_after(&self, seen: Revision) -> View {
        self.ledger.view_after(seen).await
    }

    fn vitals(&self) -> &Vitals {
        self.ledger.vitals()
    }
}

#[tokio::test]
async fn a_conflict_is_reported_while_an_earlier_report_waits_for_its_commit() {
    let rig = Rig::live(1).await;
    let ledger = Arc::new(Stuck { ledger: rig.ledger.clone(), is_stuck: false.into(), waiting: Default::default() });
    Rig::run(ingest::Parts { ledger: ledger.clone(), ..rig.parts(rig.ledger.clone()) });
    rig.certifies(HISTORY).await;
    ledger.is_stuck.store(true, Relaxed);
    let mut waiting = ledger.waiting.subscribe();
    waiting.wait_for(|reports| !reports.is_empty()).await.unwrap();
    let height = rig.ledger.view().log.watermark_end() - 1;
    rig.control_all("conflicting_checkpoint", json!({"block": height})).await;
    let reported = waiting.wait_for(|reports| reports.iter().flatten().any(|it| it.lower.height == height));
    assert!(tokio::time::timeout(Duration::from_secs(120), reported).await.is_ok());
}

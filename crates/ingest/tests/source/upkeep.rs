//! Lost files, a restored cluster, new decoders and the audit.

use crate::rig::{HISTORY, Rig, is_whole, node};
use ingest::{Ingest, Parts};
use ledger::{Abi, Command, DecoderVersion, Health, IndexGeneration, Ledger};
use serde_json::json;
use std::time::Duration;

#[tokio::test]
async fn lost_events_and_records_are_fetched_again_and_nothing_else_is() {
    let rig = Rig::history(1).await;
    rig.start();
    let before = rig.certifies(HISTORY).await;
    let segments: Vec<_> = before.log.segments.values().collect();
    rig.lose(segments[0].events);
    rig.lose(segments[2].records);
    rig.until("restored them", is_whole).await;
    let after = rig.certifies(HISTORY).await;
    assert_eq!(after.log.watermark, before.log.watermark);
    assert_eq!(after.log.segment_at(segments[1].span().start), Some(segments[1]));
}

#[tokio::test]
async fn a_restored_cluster_cuts_history_into_ranges_and_waits_for_no_new_checkpoint() {
    for issued in [HISTORY - 65, HISTORY - 1] {
        let rig = Rig::restored(1, "block_time_ms = 3_600_000", Some(issued)).await;
        Rig::run(Parts { workers: 0, ..rig.parts(rig.ledger.clone()) });
        let view = rig.until("made history pending", |view| view.log.frontier == HISTORY).await;
        assert!(view.log.fresh_ranges().all(|range| range.len() <= 192), "{:?}", view.log.pending);
        rig.start();
        rig.certifies(HISTORY).await;
    }
}

#[tokio::test]
async fn outcomes_are_made_from_stored_events_with_no_source() {
    let rig = Rig::history(1).await;
    rig.start();
    let before = rig.certifies(HISTORY).await;
    rig.control_all("down", json!({})).await;
    rig.lose(rig.decode_again(0, |_| ()).await);
    rig.until("made the lost outcomes again", is_whole).await;

    for (name, json) in rig.sim.abis() {
        rig.ledger.apply(Command::AddAbi(Abi { name, json: json.into() })).unwrap();
    }
    let after = rig.until("switched decoders", |view| view.decoders.active == view.decoders.newest()).await;
    let decodings = &after.log.segments[&0].decodings;
    assert!(decodings[&after.decoders.active].decoded > before.log.segments[&0].decodings[&DecoderVersion(0)].decoded);
    assert_eq!(decodings.len(), 1, "superseded outcomes are collected");
}

#[tokio::test]
async fn another_node_audits_every_segment_and_rewrites_one_that_fails() {
    let rig = Rig::history(1).await;
    rig.start();
    let view = rig.certifies(HISTORY).await;
    let (listener, address) = net::testing::listener().await;
    let auditor = Ingest::new(rig.parts(rig.ledger.join(node("auditor", &address, true))));
    let (mut routes, credentials) = (net::Routes::default(), net::testing::credentials());
    auditor.serve_audits(&mut routes);
    routes.serve(listener, &credentials).unwrap();
    let peers = net::Peers::new(&credentials).unwrap();
    let report = ingest::audit(&*rig.ledger, &peers).await.unwrap();
    assert!(report.is_clean() && report.events == view.log.watermark.as_ref().unwrap().events, "{report:?}");

    // A writer lists counts that add up, and that are not those of its outcomes file.
    let victim = &view.log.segments[&0];
    rig.decode_again(0, |it| (it.decoded, it.failed) = (it.decoded - 1, it.failed + 1)).await;
    let report = ingest::audit(&*rig.ledger, &peers).await.unwrap();
    let [finding] = &report.findings[..] else { panic!("{report:?}") };
    assert_eq!((finding.blocks, finding.rewritten), (victim.span(), true));
    assert_eq!(rig.ledger.view().index_generation, IndexGeneration(1));
    assert!(ingest::audit(&*rig.ledger, &peers).await.unwrap().is_clean());
}

#[tokio::test]
async fn an_audit_gives_up_on_a_frozen_auditor_long_before_the_limit_of_its_call() {
    let rig = Rig::history(1).await;
    rig.start();
    rig.certifies(HISTORY).await;
    let (_never_accepting, address) = net::testing::listener().await;
    rig.ledger.join(node("auditor", &address, true));
    let peers = net::Peers::new(&net::testing::credentials()).unwrap();
    let ledger = rig.ledger.clone();
    let audit = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let began = tokio::time::Instant::now();
            (ingest::audit(&*ledger, &peers).await.unwrap(), began.elapsed())
        })
    };
    let (report, took) = tokio::task::spawn_blocking(audit).await.unwrap();
    assert!(!report.is_clean() && took < Duration::from_secs(30), "{took:?}: {report:?}");
}

#[tokio::test]
async fn an_audit_does_not_read_from_nodes_that_are_down() {
    let rig = Rig::history(1).await;
    rig.start();
    let view = rig.certifies(HISTORY).await;
    let (victim, mut routes) = (&view.log.segments[&0], net::Routes::default());
    let (credentials, (listener, address)) = (net::testing::credentials(), net::testing::listener().await);
    Ingest::new(rig.parts(rig.ledger.join(node("auditor", &address, true)))).serve_audits(&mut routes);
    routes.serve(listener, &credentials).unwrap();
    for copy in &view.files.get(victim.events).unwrap().copies {
        let (node, incarnation) = (copy.node.clone(), copy.incarnation);
        rig.ledger.apply(Command::SetHealth { node, incarnation, health: Health::DOWN }).unwrap();
    }
    let report = ingest::audit(&*rig.ledger, &net::Peers::new(&credentials).unwrap()).await.unwrap();
    let finding = report.findings.first().expect("the segment was not read");
    assert!(finding.blocks == victim.span() && finding.cause.contains("on a node that is down"), "{report:?}");
}

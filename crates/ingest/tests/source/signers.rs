//! Ethereum's finality signers, whose own endpoints lag, disagree or have pruned old blocks.

use crate::rig::{HISTORY, Rig, node};
use corvid::wire::{Compression, Request};
use corvid::{B256, Height, Span};
use ethereum_rpc::Url;
use ethereum_rpc::signer::{Key, Signer};
use futures::StreamExt;
use ingest::{Config, Parts};
use ledger::{Command, Genesis, LocalLedger};
use serde_json::json;
use store::{MemoryStore, Priority};

const KEY: Key = Key { chain_id: 0, quorum: 1, secret: B256::repeat_byte(7) };
const PROFILE: &str = "ethereum = true\nblock_time_ms = 3_600_000\nhistory_events = 3000\n";

fn key(rig: &Rig) -> Key {
    Key { chain_id: rig.sim.chain().id, ..KEY }
}

async fn ethereum(replicas: u32) -> Rig {
    let mut rig = Rig::new(replicas, PROFILE).await;
    rig.ledger = LocalLedger::new(node("worker", "", true));
    rig.ledger.join(node("store", "", false));
    rig.ledger.apply(Command::Found(Box::new(Genesis { chain: key(&rig).chain(), ..Genesis::default() }))).unwrap();
    rig.store = MemoryStore::new(rig.ledger.clone());
    rig
}

fn rpc(rig: &Rig, replica: usize) -> Url {
    format!("{}/ethereum", rig.urls[replica]).parse().unwrap()
}

async fn signer(key: Key, endpoints: &[Url]) -> Url {
    let (listener, address) = net::testing::listener().await;
    tokio::spawn(Signer::new(key, endpoints).unwrap().serve(listener));
    format!("http://{address}").parse().unwrap()
}

async fn reaches(rig: &Rig, sources: &[Url], signers: &[Url], end: Height) {
    let (sources, signers) = (sources.to_vec(), signers.to_vec());
    let config = Config { sources, signers, workers: 2, watch_checkpoints: true, ..Config::default() };
    Rig::run(Parts::new(config, rig.ledger.clone(), rig.store.clone()).unwrap());
    rig.until("certified", |view| view.log.watermark_end() >= end).await;
}

#[tokio::test]
async fn old_blocks_are_signed_although_the_signers_endpoint_has_pruned_them() {
    let rig = ethereum(2).await;
    rig.control(1, "pruned", json!({"block": 306})).await;
    reaches(&rig, &[rpc(&rig, 0)], &[signer(key(&rig), &[rpc(&rig, 1)]).await], HISTORY).await;
}

#[tokio::test]
async fn two_endpoints_whose_histories_meet_inside_a_window_are_enough() {
    let rig = ethereum(2).await;
    rig.control(0, "behind", json!({"blocks": 340})).await;
    let last = ethereum_rpc::Client::new(rpc(&rig, 0)).head("latest").await.unwrap().number.to::<u64>();
    assert!(!corvid::ends_on_checkpoint(last + 1));
    rig.control(1, "pruned", json!({"block": last + 1})).await;
    reaches(&rig, &[rpc(&rig, 0), rpc(&rig, 1)], &[signer(key(&rig), &[rpc(&rig, 1)]).await], HISTORY).await;
}

#[tokio::test]
async fn a_sound_signer_is_heard_beside_one_that_is_stale_and_one_with_another_key() {
    let rig = ethereum(2).await;
    rig.control(1, "behind", json!({"blocks": 400})).await;
    let (whole, other_key) = ([rpc(&rig, 0)], Key { secret: B256::repeat_byte(8), ..key(&rig) });
    let signers =
        [signer(key(&rig), &[rpc(&rig, 1)]).await, signer(other_key, &whole).await, signer(key(&rig), &whole).await];
    reaches(&rig, &whole, &signers, HISTORY).await;
}

#[tokio::test]
async fn a_disagreement_is_shown_while_an_endpoint_that_lags_makes_a_quorum_below_it() {
    let (rig, other) = (ethereum(2).await, Rig::new(1, &format!("{PROFILE}seed = 8")).await);
    rig.control(1, "behind", json!({"blocks": 400})).await;
    let signer = signer(key(&rig), &[rpc(&rig, 0), rpc(&rig, 1), rpc(&other, 0)]).await;
    reaches(&rig, &[rpc(&rig, 0)], &[signer], 128).await;
    rig.until_problem("answer and agree").await;
}

#[tokio::test]
async fn an_ethereum_endpoint_that_needs_minutes_for_a_window_is_not_taken_for_a_quicker_one() {
    let rig = ethereum(1).await;
    rig.control(0, "latency", json!({"ms": 2000})).await;
    let config = Config { sources: vec![rpc(&rig, 0)], signers: vec![rpc(&rig, 0)], workers: 1, ..Config::default() };
    let endpoint = Parts::new(config, rig.ledger.clone(), rig.store.clone()).unwrap().endpoints.remove(0);
    let mut reply = endpoint.request(Request::Headers { span: Span::single(1) }, Priority::Bulk);
    assert!(!endpoint.is_narrow());
    reply.next().await.unwrap().unwrap();
    assert!(!endpoint.is_narrow(), "it would give a whole batch in the same time");
    let request = Request::Blocks { span: Span::single(0), compression: Compression::None };
    endpoint.request(request, Priority::Bulk).next().await.unwrap().unwrap();
    assert!(endpoint.is_narrow());
}

#[tokio::test]
async fn an_endpoint_that_stops_below_the_signers_checkpoint_is_named() {
    let rig = ethereum(2).await;
    rig.control(1, "behind", json!({"blocks": 400})).await;
    reaches(&rig, &[rpc(&rig, 1)], &[signer(key(&rig), &[rpc(&rig, 0)]).await], 128).await;
    rig.until_problem("newest finalized checkpoint").await;
}

#[tokio::test]
async fn a_signers_other_history_is_a_dispute_though_it_is_shorter_or_no_endpoint_is_up() {
    for is_endpoint_down in [false, true] {
        let (rig, other) = (ethereum(2).await, Rig::new(1, &format!("{PROFILE}seed = 8")).await);
        // The second signer begins to answer once the first one's history is certified.
        let (listener, address) = net::testing::listener().await;
        let signers = [signer(key(&rig), &[rpc(&rig, 1)]).await, format!("http://{address}").parse().unwrap()];
        reaches(&rig, &[rpc(&rig, 0)], &signers, HISTORY).await;
        match is_endpoint_down {
            true => rig.control(0, "down", json!({})).await,
            false => other.control(0, "behind", json!({"blocks": 200})).await,
        };
        tokio::spawn(Signer::new(key(&rig), &[rpc(&other, 0)]).unwrap().serve(listener));
        rig.until("disputed the first checkpoint", |view| view.log.undisputed_end() == 0).await;
    }
}

//! A replay from endpoints that limit the rate, mix two nodes' answers, or serve another history.

use crate::replay::serve;
use crate::world::{BOUND, WORLD, holdings};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, http::StatusCode, routing::post};
use corvid::{B256, ChainKind, FinalityRule};
use corvid_sim::{Profile, Simulator};
use evidence::{Answer, Bound, ReplayError, Replayed, Report, Undecoded};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Replays a report of no funds, from an Ethereum endpoint whose true replies pass through `habit` with their requests.
async fn replay_ethereum(habit: fn(&Value, Value) -> Response) -> Result<Replayed, ReplayError> {
    let dir = tempfile::tempdir().unwrap();
    let profile = Profile::parse("ethereum = true\nhistory_blocks = 384\nhistory_events = 1000\nfunds = 2").unwrap();
    let honest = serve(&Simulator::open(profile, dir.path()).unwrap()).await + "/rpc";
    let client = ethereum_rpc::Client::new(reqwest::Url::parse(&honest).unwrap());
    let block_hash = client.headers(&[BOUND]).await.unwrap().remove(0).unwrap().hash;

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let relay = async move |Json(request): Json<Value>| {
        habit(&request, http.post(honest).json(&request).send().await.unwrap().json().await.unwrap())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(relay))).into_future());

    let bound = Bound { block_hash, ..WORLD.certificate(holdings()).bound.unwrap() };
    let report = Report::new(Answer::Holdings { rows: Vec::new() }, Vec::new(), Undecoded::default(), 1, 1);
    let kind = ChainKind::Ethereum(FinalityRule::sign(&[7; 32].into(), 1, 1));
    Ok(evidence::replay(&[(&bound, &report)], (kind, 1, &url), 3, drop).await?[0])
}

#[tokio::test]
async fn a_block_is_not_called_finalized_if_the_endpoints_finalized_block_is_of_another_history() {
    fn forked(request: &Value, reply: &mut Value) {
        if let Some(calls) = request.as_array() {
            calls.iter().zip(reply.as_array_mut().unwrap()).for_each(|(call, reply)| forked(call, reply));
        } else if request["params"][0] == "finalized" {
            (reply["result"]["hash"], reply["result"]["parentHash"]) = (json!(B256::ZERO), json!(B256::ZERO));
        }
    }
    assert!(replay_ethereum(|_, reply| Json(reply).into_response()).await.unwrap().is_finalized);
    let mixed = replay_ethereum(|request, mut reply| {
        forked(request, &mut reply);
        Json(reply).into_response()
    });
    assert!(!mixed.await.unwrap().is_finalized);
}

#[tokio::test]
async fn a_replay_waits_as_long_as_its_endpoint_asks() {
    static HAS_REFUSED: AtomicBool = AtomicBool::new(false);
    let replayed = replay_ethereum(|request, reply| {
        match request.to_string().contains("Receipts") && !HAS_REFUSED.swap(true, Relaxed) {
            true => (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "16")]).into_response(),
            false => Json(reply).into_response(),
        }
    });
    assert_eq!(replayed.await.unwrap().blocks, BOUND + 1);
    assert!(HAS_REFUSED.load(Relaxed));
}

/// The streams share the room for sums that are not proved, so with a million of them it is soon used up.
#[tokio::test]
async fn large_sums_are_kept_only_of_blocks_whose_headers_lead_to_the_certified_one() {
    let (url, draft) = (serve(&WORLD.chain).await, WORLD.certificate(holdings()));
    let replay = async |bound: &Bound| {
        let certificate = (bound, draft.report.as_ref().unwrap());
        evidence::replay(&[certificate], (ChainKind::Corvid, 0, &url), 1 << 21, drop).await
    };
    let bound = draft.bound.clone().unwrap();
    assert_eq!(replay(&bound).await.unwrap()[0].blocks, BOUND + 1);
    let Err(ReplayError::Source(span, _)) = replay(&Bound { block_hash: B256::ZERO, ..bound }).await else {
        panic!("another history was not the endpoint's fault")
    };
    assert!(span.end < BOUND, "it was added up through {span}");
}

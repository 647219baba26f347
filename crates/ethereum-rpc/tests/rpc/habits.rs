//! What providers do to batches.

use crate::{answer, listen, refusal, serve};
use axum::response::{IntoResponse, Response};
use axum::{Json, http::StatusCode};
use ethereum_rpc::{Client, Error};
use serde_json::{Value, json};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn echo(request: &Value) -> Value {
    answer(request, &|_, params| params[0].clone())
}

#[tokio::test]
async fn every_call_is_answered_however_a_large_batch_is_refused() {
    let habits: [fn(&[Value]) -> Response; 7] = [
        |_| StatusCode::PAYLOAD_TOO_LARGE.into_response(),
        |_| StatusCode::TOO_MANY_REQUESTS.into_response(),
        |_| "<html>Upgrade your plan</html>".into_response(),
        |_| Json(refusal(&Value::Null, -32600, "batch too large")).into_response(),
        |calls| Json([refusal(&calls[0]["id"], -32600, "batch too large")]).into_response(),
        |calls| Json([echo(&calls[1])]).into_response(),
        |calls| {
            Json([echo(&calls[0]), refusal(&calls[1]["id"], -32007, "15/second request limit reached")]).into_response()
        },
    ];
    let trial = async |(habit, most): (fn(&[Value]) -> Response, usize)| {
        let url = serve(move |request| match request.as_array() {
            Some(calls) if calls.len() > most => habit(calls),
            _ => Json(echo(&request)).into_response(),
        });
        echoes_all(url.await, 20).await;
    };
    futures::future::join_all(habits.into_iter().flat_map(|habit| [(habit, 0), (habit, 3)]).map(trial)).await;
}

#[tokio::test]
async fn an_error_with_status_200_is_no_answer_and_pruned_history_is_absent() {
    for (code, message, outcome) in [
        (-32000, "the key hunter2 has expired", Err(Error::Refused(-32000))),
        (4444, "pruned history unavailable", Ok(None)),
    ] {
        let url = serve(move |request| Json(refusal(&request["id"], code, message)).into_response()).await;
        assert_eq!(Client::new(url).call::<u32>("echo", json!([1])).await, outcome);
    }
}

#[tokio::test]
async fn an_unknown_method_is_known_by_its_code_under_any_status_of_refusal() {
    let url = serve(|call| (StatusCode::FORBIDDEN, Json(refusal(&call["id"], -32601, "no"))).into_response()).await;
    assert_eq!(Client::new(url).call::<u32>("echo", json!([1])).await, Err(Error::Refused(-32601)));
}

#[tokio::test]
async fn a_compressed_reply_is_read_whole() {
    let url = serve(|request| {
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        std::io::Write::write_all(&mut gzip, echo(&request).to_string().as_bytes()).unwrap();
        ([("content-encoding", "gzip")], gzip.finish().unwrap()).into_response()
    });
    let numbers = Vec::from_iter(0..30_000u32);
    assert_eq!(Client::new(url.await).call("echo", json!([numbers])).await, Ok(Some(numbers)));
}

/// The time between a request that is refused with these headers, and the next.
async fn pause_after<const N: usize>(headers: [(&'static str, &'static str); N]) -> Duration {
    let (sender, arrivals) = std::sync::mpsc::channel();
    let has_refused = OnceLock::new();
    let url = serve(move |request| {
        sender.send(Instant::now()).unwrap();
        match has_refused.set(()) {
            Ok(()) => (StatusCode::TOO_MANY_REQUESTS, headers).into_response(),
            Err(()) => Json(echo(&request)).into_response(),
        }
    });
    assert_eq!(Client::new(url.await).call("echo", json!([1])).await, Ok(Some(1)));
    let [first, second] = Vec::from_iter(arrivals.try_iter())[..] else { panic!("it took more than two requests") };
    second - first
}

#[tokio::test]
async fn nothing_is_sent_before_retry_after() {
    assert!(pause_after([("retry-after", "1")]).await >= Duration::from_secs(1));
}

#[tokio::test]
async fn retry_after_may_be_a_date_by_the_endpoints_own_clock() {
    let headers = [("date", "Sun, 06 Nov 1994 08:49:37 GMT"), ("retry-after", "Sun, 06 Nov 1994 08:49:39 GMT")];
    assert!(pause_after(headers).await >= Duration::from_secs(2));
}

async fn echoes_all(url: ethereum_rpc::Url, count: u32) {
    let calls = Vec::from_iter((0..count).map(|nth| ("echo", json!([nth]))));
    assert_eq!(Client::new(url).call_all::<u32>(&calls).await, Ok((0..count).map(Some).collect()));
}

#[tokio::test]
async fn a_single_call_that_fails_now_and_then_is_repeated() {
    let faults: [fn(&Value) -> Response; 3] = [
        |_| StatusCode::BAD_GATEWAY.into_response(),
        |_| "<html>Try again</html>".into_response(),
        |call| Json(refusal(&call["id"], -32603, "internal error")).into_response(),
    ];
    for fault in faults {
        let requests = AtomicU32::new(0);
        let url = serve(move |request| match request.is_array() || requests.fetch_add(1, Relaxed) % 5 > 2 {
            true => fault(&request),
            false => Json(echo(&request)).into_response(),
        });
        echoes_all(url.await, 20).await;
    }
}

#[tokio::test]
async fn a_batch_on_which_the_endpoint_hangs_up_is_halved() {
    let (listener, url) = listen().await;
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut bytes = Vec::new();
            let request: Value = loop {
                assert!(socket.read_buf(&mut bytes).await.unwrap() > 0);
                let body = str::from_utf8(&bytes).unwrap().split_once("\r\n\r\n").unwrap_or_default().1;
                if let Ok(request) = serde_json::from_str(body) {
                    break request;
                }
            };
            if request.as_array().is_none_or(|calls| calls.len() <= 20) {
                let reply = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{}", echo(&request));
                socket.write_all(reply.as_bytes()).await.unwrap();
            }
        }
    });
    echoes_all(url, 64).await;
}

/// It refuses so many requests after its first, and records when each one came.
async fn limited(refusals: u32, habit: fn(&Value) -> Response) -> (Client, std::sync::mpsc::Receiver<Instant>) {
    let ((sender, arrivals), requests) = (std::sync::mpsc::channel(), AtomicU32::new(0));
    let url = serve(move |request| {
        sender.send(Instant::now()).ok();
        match (1..=refusals).contains(&requests.fetch_add(1, Relaxed)) {
            true => habit(&request),
            false if request["method"] == "echo" => Json(echo(&request)).into_response(),
            false => Json(answer(&request, &|_, _| Value::Null)).into_response(),
        }
    });
    (Client::new(url.await).with_patience(Duration::from_secs(600)), arrivals)
}

#[tokio::test]
async fn a_limit_in_any_words_slows_the_calls_and_is_waited_out() {
    let habits: [fn(&Value) -> Response; 5] = [
        |call| Json(refusal(&call["id"], -32429, "Throughput limit reached")).into_response(),
        |call| Json(refusal(&call["id"], -32600, "Come back later")).into_response(),
        |call| Json(json!({"id": call["id"], "result": "This key has had enough"})).into_response(),
        |_| StatusCode::FORBIDDEN.into_response(),
        |_| StatusCode::SERVICE_UNAVAILABLE.into_response(),
    ];
    let trial = async |habit| {
        let (client, arrivals) = limited(10, habit).await;
        for nth in 0..2 {
            assert_eq!(client.call("echo", json!([nth])).await, Ok(Some(nth)));
        }
        // Starving this test can only make it longer. Without the slowdown, the tries would take 0.31 s.
        let arrivals = Vec::from_iter(arrivals.try_iter());
        assert!(arrivals[10] - arrivals[2] >= Duration::from_millis(400));
    };
    futures::future::join_all(habits.map(trial)).await;
}

#[tokio::test]
async fn a_call_that_is_always_refused_is_not_waited_for() {
    let url = serve(|call| match call["method"] == "echo" {
        true => Json(refusal(&call["id"], -32000, "Too much for one reply")).into_response(),
        false => Json(answer(&call, &|_, _| Value::Null)).into_response(),
    });
    let client = Client::new(url.await).with_patience(Duration::from_secs(1 << 30));
    assert_eq!(client.call::<u32>("other", json!([])).await, Ok(None));
    assert_eq!(client.call::<u32>("echo", json!([1])).await, Err(Error::Refused(-32000)));
}

#[tokio::test]
async fn a_quota_that_outlasts_the_patience_costs_nothing_that_was_fetched() {
    const PATIENCE: Duration = Duration::from_millis(200);
    static QUOTA: AtomicU32 = AtomicU32::new(10);
    static SPENT: OnceLock<Instant> = OnceLock::new();
    static IS_RENEWED: AtomicBool = AtomicBool::new(false);
    // A control is refused like any call, but takes nothing. So the quota suffices only if no answer is asked for twice.
    let reply = |call: &Value| {
        if SPENT.get().is_some_and(|at| at.elapsed() > 5 * PATIENCE) && !IS_RENEWED.swap(true, Relaxed) {
            QUOTA.fetch_add(5, Relaxed);
        }
        let cost = u32::from(call["method"] == "echo");
        match QUOTA.fetch_update(Relaxed, Relaxed, |left| (left > 0).then(|| left - cost)) {
            Ok(_) if cost == 0 => answer(call, &|_, _| Value::Null),
            Ok(_) => echo(call),
            Err(_) => {
                SPENT.get_or_init(Instant::now);
                refusal(&call["id"], -32005, "rate limit")
            }
        }
    };
    let url = serve(move |request| match request.as_array() {
        Some(calls) => Json(Value::from_iter(calls.iter().map(reply))).into_response(),
        None => Json(reply(&request)).into_response(),
    });
    let client = Client::new(url.await).with_patience(PATIENCE);
    let calls = Vec::from_iter((0..15).map(|nth| ("echo", json!([nth]))));
    assert_eq!(client.call_all::<u32>(&calls).await, Ok((0..15).map(Some).collect()));
}

#[tokio::test]
async fn a_call_that_an_outage_has_swallowed_again_is_answered_once_the_endpoint_is_back() {
    let (listener, url) = listen().await;
    tokio::spawn(async move {
        let _swallowed = [listener.accept().await, listener.accept().await];
        let reply = async |Json(call): Json<Value>| Json(echo(&call));
        axum::serve(listener, axum::Router::new().route("/", axum::routing::post(reply))).await
    });
    let client = Client::new(url);
    assert_eq!(client.call::<u32>("echo", json!([1])).await, Err(Error::Silent));
    assert_eq!(client.call("echo", json!([1])).await, Ok(Some(1)));
}

//! What providers do to batches.

use crate::{answer, serve};
use axum::response::{IntoResponse, Response};
use axum::{Json, http::StatusCode};
use ethereum_rpc::{Client, Error};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

fn echo(request: &Value) -> Value {
    answer(request, &|_, params| params[0].clone())
}

fn refusal(id: &Value, code: i64, message: &str) -> Value {
    json!({"id": id, "error": {"code": code, "message": message}})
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
        let calls = Vec::from_iter((0..20).map(|nth| ("echo", json!([nth]))));
        assert_eq!(Client::new(url.await).call_all::<u32>(&calls).await, Ok((0..20).map(Some).collect()));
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
async fn a_compressed_reply_is_read_whole() {
    let url = serve(|request| {
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        std::io::Write::write_all(&mut gzip, echo(&request).to_string().as_bytes()).unwrap();
        ([("content-encoding", "gzip")], gzip.finish().unwrap()).into_response()
    });
    let numbers = Vec::from_iter(0..30_000u32);
    assert_eq!(Client::new(url.await).call("echo", json!([numbers])).await, Ok(Some(numbers)));
}

#[tokio::test]
async fn nothing_is_sent_before_retry_after() {
    let (sender, arrivals) = std::sync::mpsc::channel();
    let has_refused = std::sync::OnceLock::new();
    let url = serve(move |request| {
        sender.send(Instant::now()).unwrap();
        match has_refused.set(()) {
            Ok(()) => (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "1")]).into_response(),
            Err(()) => Json(echo(&request)).into_response(),
        }
    });
    assert_eq!(Client::new(url.await).call("echo", json!([1])).await, Ok(Some(1)));
    let [first, second] = Vec::from_iter(arrivals.try_iter())[..] else { panic!("it took more than two requests") };
    assert!(second - first >= Duration::from_secs(1));
}

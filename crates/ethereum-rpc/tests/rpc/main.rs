mod choice;
mod deposits;
mod floods;
mod habits;
mod receipts;
mod recorded;
mod signer;
mod state;

use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing::post};
use ethereum_rpc::Url;
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::net::TcpListener;

async fn listen() -> (TcpListener, Url) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    (listener, url)
}

/// A server that gives `reply` each request whole.
async fn serve(reply: impl Fn(Value) -> Response + Send + Sync + 'static) -> Url {
    let ((listener, url), reply) = (listen().await, Arc::new(reply));
    let routes = Router::new().route("/", post(move |Json(request): Json<Value>| std::future::ready(reply(request))));
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

/// Answers a call, or a batch in reverse order.
fn answer(request: &Value, result: &impl Fn(&str, &Value) -> Value) -> Value {
    match request.as_array() {
        Some(calls) => calls.iter().rev().map(|call| answer(call, result)).collect(),
        None => json!({"id": request["id"], "result": result(request["method"].as_str().unwrap(), &request["params"])}),
    }
}

/// An endpoint with no habits, whose `result` takes a method and its parameters.
async fn endpoint(result: impl Fn(&str, &Value) -> Value + Send + Sync + 'static) -> Url {
    serve(move |request| Json(answer(&request, &result)).into_response()).await
}

fn refusal(id: &Value, code: i64, message: &str) -> Value {
    json!({"id": id, "error": {"code": code, "message": message}})
}

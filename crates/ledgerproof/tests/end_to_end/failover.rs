//! The command line, against stand-ins for nodes that pause or are cut off at a chosen moment.

use axum::routing::{get, post};
use axum::{Router, body::Body, http::StatusCode};
use futures::{StreamExt, future, stream};
use std::process::Output;
use std::time::Duration;
use tokio::process::Command;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const ROWS: &str = "n\n1\n";

async fn serve(node: Router) -> String {
    let (listener, address) = net::testing::listener().await;
    tokio::spawn(axum::serve(listener, node).into_future());
    format!("http://{address}")
}

async fn ask(format: &str, urls: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerproof"));
    command.args(["sql", "SELECT 1 AS n", "--format", format, "--token=any", "--url", urls]).kill_on_drop(true);
    timeout(Duration::from_secs(120), command.output()).await.expect("the command ends").unwrap()
}

/// Something that happens once, and that others can wait for.
#[derive(Clone, Default)]
struct Event(watch::Sender<bool>);

impl Event {
    fn happen(&self) {
        self.0.send_replace(true);
    }

    async fn happened(&self) {
        self.0.subscribe().wait_for(|&it| it).await.unwrap();
    }
}

/// A node that sends `start` as the beginning of its answer, and is paused from then on.
async fn pausing(start: &'static str, asked: Event) -> String {
    let is_paused = asked.0.subscribe();
    let health = async move || {
        if *is_paused.borrow() {
            future::pending().await
        }
    };
    let begun = async move || {
        asked.happen();
        Body::from_stream(stream::iter([anyhow::Ok(start)]).chain(stream::pending()))
    };
    serve(Router::new().route("/healthz", get(health)).route("/v1/sql", post(begun))).await
}

#[tokio::test]
async fn an_export_whose_node_is_paused_halfway_ends_as_incomplete() {
    let output = ask("csv", &pausing(ROWS, Event::default()).await).await;
    assert_eq!(output.status.code(), Some(2));
    let file = String::from_utf8_lossy(&output.stdout);
    assert!(file.starts_with(ROWS) && file.contains("INCOMPLETE_EXPORT"), "{file}");
}

#[tokio::test]
async fn a_table_whose_node_is_paused_halfway_is_asked_of_the_next() {
    let first_asked = Event::default();
    let first = pausing("{", first_asked.clone()).await;
    let refuse = async || (StatusCode::BAD_REQUEST, r#"{"error": {"code": "invalid", "message": "asked next"}}"#);
    let next = Router::new().route("/healthz", get(async move || first_asked.happened().await));
    let output = ask("table", &[first, serve(next.route("/v1/sql", post(refuse))).await].join(",")).await;
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(complaint.contains("asked next"), "{complaint}");
}

#[tokio::test]
async fn a_failure_that_a_proxy_words_makes_the_command_ask_again() {
    for status in [408, 500, 502, 522] {
        let has_failed = Event::default();
        let answer = async move || match has_failed.0.send_replace(true) {
            false => Err(StatusCode::from_u16(status).unwrap()),
            true => Ok(ROWS),
        };
        let output = ask("csv", &serve(Router::new().route("/v1/sql", post(answer))).await).await;
        assert_eq!(output.stdout, ROWS.as_bytes(), "{status}");
    }
}

/// The healthy node's probe is under way at the moment when the other node is asked.
#[tokio::test]
async fn a_slow_refusal_by_one_node_does_not_make_the_command_pass_over_a_healthy_one() {
    let (probed, asked) = (Event::default(), Event::default());
    let (was_probed, was_asked) = (probed.clone(), asked.clone());
    let refuse = async move || {
        asked.happen();
        sleep(Duration::from_secs(6)).await;
        StatusCode::SERVICE_UNAVAILABLE
    };
    let late_health = async move || {
        probed.happen();
        was_asked.happened().await
    };
    let cut_off = Router::new().route("/healthz", get(async move || was_probed.happened().await));
    let healthy = Router::new().route("/healthz", get(late_health)).route("/v1/sql", post(async || ROWS));
    let urls = [serve(cut_off.route("/v1/sql", post(refuse))).await, serve(healthy).await];
    let output = ask("csv", &urls.join(",")).await;
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.stdout, ROWS.as_bytes(), "{complaint}");
}

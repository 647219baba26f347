//! The command line, against stand-ins for nodes that pause or are cut off at a chosen moment.

use axum::routing::{get, post};
use axum::{Router, body::Body, http::StatusCode};
use futures::{StreamExt, future, stream};
use std::process::Stdio;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const ROWS: &str = "n\n1\n";

async fn serve(node: Router) -> String {
    let (listener, address) = net::testing::listener().await;
    tokio::spawn(axum::serve(listener, node).into_future());
    format!("http://{address}")
}

fn export(urls: &str) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerproof"));
    command.args(["sql", "SELECT 1 AS n", "--format=csv", "--token=any", "--url", urls]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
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

/// Before a reply begins, the command notices a paused node within 6 s.
#[tokio::test]
#[should_panic(expected = "the command notices that its node is paused")]
async fn known_issue_the_command_waits_for_ever_for_a_node_that_is_paused_during_its_reply() {
    let (pause, is_paused) = watch::channel(false);
    let health = async move || {
        if *is_paused.borrow() {
            future::pending().await
        }
    };
    let begun = async || Body::from_stream(stream::iter([anyhow::Ok(ROWS)]).chain(stream::pending()));
    let mut command = export(&serve(Router::new().route("/healthz", get(health)).route("/v1/sql", post(begun))).await);
    command.stdout.as_mut().unwrap().read_exact(&mut [0; ROWS.len()]).await.unwrap();
    pause.send_replace(true);
    let output = timeout(Duration::from_secs(12), command.wait_with_output()).await;
    let output = output.expect("the command notices that its node is paused").unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stdout).contains("INCOMPLETE_EXPORT"));
}

/// The healthy node's probe is under way at the moment when the other node is asked.
#[tokio::test]
#[should_panic(expected = "the healthy node's answer is printed")]
async fn known_issue_a_slow_refusal_by_one_node_makes_the_command_pass_over_a_healthy_one() {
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
    let output = export(&urls.join(",")).wait_with_output().await.unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || complaint.contains("timed out"), "{complaint}");
    assert_eq!(output.stdout, ROWS.as_bytes(), "the healthy node's answer is printed: {complaint}");
}

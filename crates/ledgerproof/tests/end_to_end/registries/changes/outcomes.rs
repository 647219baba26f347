//! What an admin is told of a change that is repeated, or whose reply is lost.

use super::{command_at, relayed, relayed_as, revision, send, wallet};
use crate::archives::keeping::Archived;
use crate::operations::{assert_refused, cli, text};
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use axum::http::{HeaderMap, StatusCode, header::RETRY_AFTER};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::process::Output;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use tokio::net::{TcpListener, TcpStream};

/// The admin's calls to one node.
struct Calls<'a> {
    node: &'a str,
    token: &'a str,
}

impl<'a> Calls<'a> {
    fn of(world: &'a World) -> Self {
        Self { node: world.client().url().trim_start_matches("http://"), token: &world.cluster.manifest.token }
    }

    async fn revision(&self) -> Result<u64> {
        until("the revision", || async { revision(&mut TcpStream::connect(self.node).await?, self.token).await }).await
    }

    /// The status and the body of the reply.
    async fn send(&self, change: &str, revision: u64) -> Result<(u16, Value)> {
        let reply = send(self.node, self.token, change, Some(revision)).await?;
        let (_, body) = reply.split_once("\r\n\r\n").context("a head")?;
        Ok((reply[9..12].parse()?, serde_json::from_str(body).unwrap_or_default()))
    }
}

fn import(fund: &str, nth: usize) -> String {
    format!("POST /v1/funds fund,wallet\n{fund},{}\n", wallet(nth))
}

/// Runs a command against a server that plays the node.
async fn command_against(node: Router, arguments: &[&str]) -> Result<Output> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let server = tokio::spawn(axum::serve(listener, node.fallback(async || "ok")).into_future());
    command_at(&url, "token", arguments).await.inspect(|_| server.abort())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_succeeds_only_if_the_archive_has_that_very_change() -> Result<()> {
    for state in ["made", "unknown"] {
        let sent = Arc::new(Mutex::new(None));
        let [listed, asked] = [sent.clone(), sent.clone()];
        let remove = async move |headers: HeaderMap| {
            *sent.lock().unwrap() = Some(headers.get("change-id").cloned());
            StatusCode::SERVICE_UNAVAILABLE
        };
        let users =
            async move || Json(json!({"users": [{"name": listed.lock().unwrap().as_ref().map_or("kim", |_| "lee")}]}));
        let outcome = async move |id: axum::extract::Path<String>| {
            assert_eq!(asked.lock().unwrap().clone().flatten().unwrap(), *id);
            Json(json!({"state": state}))
        };
        // The user is seen to be gone, and then nothing waits, as when the disks go back in between.
        let node = Router::new()
            .route("/v1/me", get(async || ([("ledger-revision", "1")], Json(json!({"role": "admin"})))))
            .route("/v1/status", get(async || Json(json!({"archive": {"waiting_changes": 0}}))))
            .route("/v1/users", get(users))
            .route("/v1/users/kim", delete(remove))
            .route("/v1/changes/{id}", get(outcome));
        let output = command_against(node, &["users", "remove", "kim"]).await?;
        assert_eq!(output.status.success(), state == "made", "{output:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxys_retry_after_does_not_give_a_repeat_a_new_revision() -> Result<()> {
    let (revision, named) = (Arc::new(AtomicUsize::new(1)), Arc::new(Mutex::new(Vec::new())));
    let seen = named.clone();
    let rotate = async move |headers: HeaderMap| {
        let mut seen = seen.lock().unwrap();
        seen.push(headers["ledger-revision"].clone());
        (if seen.len() == 1 { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK }, [(RETRY_AFTER, "1")], "{}")
    };
    let me = async move || [("ledger-revision", revision.fetch_add(1, SeqCst))];
    command_against(Router::new().route("/v1/me", get(me)).route("/v1/keys", post(rotate)), &["keys", "rotate"])
        .await?;
    assert_eq!(*named.lock().unwrap(), ["1", "1"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_whose_reply_is_lost_still_tells_what_it_did() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, Calls { node, .. }) = (&world.cluster.manifest, Calls::of(&world));
    let file = |nth| world.turn.site.write("oak.csv", &format!("fund,wallet\nOak,{}\n", wallet(nth)));
    cli(admin, &["funds", "import", text(&file(1)?)]).await?;
    let (output, _) = relayed(&world, node, &["funds", "import", text(&file(2)?)], Some(Box::pin(async {}))).await?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    assert!(output.status.success() && said.contains("were removed") && said.contains(&wallet(1)), "{said}");

    let kim = cli(admin, &["users", "add", "kim", "--role=admin"]).await?;
    let token = kim["token"].as_str().context("a token")?;
    let (output, _) = relayed_as(token, node, &["users", "remove", "kim"], Some(Box::pin(async {}))).await?;
    assert!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_repeat_of_a_change_that_stands_gets_the_first_reply() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let calls = Calls::of(&world);
    let changes = [
        r#"PUT /v1/users/kim {"role": "analyst"}"#,
        r#"POST /v1/periods {"name": "Q1", "at": 100}"#,
        r#"POST /v1/abis?name=pool [{"type": "event", "name": "Swept", "inputs": []}]"#,
    ];
    for (nth, change) in (1..).zip(changes) {
        let named = calls.revision().await?;
        let first = calls.send(change, named).await?;
        assert_eq!([first.0, calls.send(&import("Elm", nth), calls.revision().await?).await?.0], [200; 2], "{first:?}");
        assert_eq!(calls.send(change, named).await?, first);
        assert_ne!(calls.send(change, calls.revision().await?).await?, first, "this is a new change");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_funds_first_import_is_shut_out_by_another_spelling_or_by_its_removal() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let calls = Calls::of(&world);
    for (late, meanwhile) in [
        (import("Oka", 1), "DELETE /v1/funds?fund=Oka "),
        (import("St Mary\u{2019}s", 1), "DELETE /v1/funds?fund=St%20Mary%27s "),
    ] {
        let named = calls.revision().await?;
        assert_eq!(calls.send(meanwhile, named).await?.0, 404);
        let (_, refusal) = calls.send(&late, named).await?;
        assert!(refusal.to_string().contains("came first"), "{refusal}");
    }
    for nth in 0..6 {
        let named = calls.revision().await?;
        let [one, other] = ['\'', '\u{2019}'].map(|mark| import(&format!("St John{mark}s {nth}"), 1));
        let (one, other) = tokio::try_join!(calls.send(&one, named), calls.send(&other, named))?;
        assert!((one.0 == 200) != (other.0 == 200), "{one:?} {other:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn without_the_archive_no_sign_out_passes_for_done_and_no_refused_change_is_promised() -> Result<()> {
    let it = Archived::new(false).await?;
    let password = cli(it.admin(), &["password"]).await?;
    let holder = Calls { token: password["token"].as_str().context("a token")?, ..Calls::of(&it.world) };
    let sign_out = async || holder.send("POST /v1/logout ", 0).await.map(|(status, _)| status);
    it.set_gone(true)?;
    let (first, refused) = tokio::join!(sign_out(), cli(it.admin(), &["users", "remove", "admin"]));
    assert_eq!([first?, sign_out().await?], [503; 2]);
    assert_refused(refused, "must keep an admin");
    it.set_gone(false)?;
    until("the sign-out is recorded", || async { require(sign_out().await? == 401, "it waits") }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_is_taken_for_the_repeat_of_another() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (calls, client) = (Calls::of(&world), reqwest::Client::new());
    let close = |name: &str| format!(r#"POST /v1/periods {{"name": "{name}", "at": 100}}"#);
    let named = calls.revision().await?;
    assert_eq!(calls.send(&close("Q1"), named).await?.0, 200);
    for meanwhile in [close("Q2"), import("Elm", 1)] {
        assert_eq!(calls.send(&meanwhile, calls.revision().await?).await?.0, 200);
    }
    let (status, reply) = calls.send(&close("Q2"), named).await?;
    assert!(status == 503 && reply.to_string().contains("came first"), "{reply}");

    let mut statuses = Vec::new();
    for name in ["Q3", "Q3", "Q2", "Q4"] {
        let request = client.post(format!("http://{}/v1/periods", calls.node)).bearer_auth(calls.token);
        let request = request.header("change-id", "7".repeat(32)).header("ledger-revision", calls.revision().await?);
        statuses.push(request.json(&json!({"name": name, "at": 100})).send().await?.status().as_u16());
    }
    assert_eq!(statuses, [200, 200, 400, 400]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn without_the_archive_no_user_gains_a_right_and_any_can_lose_one() -> Result<()> {
    let it = Archived::new(false).await?;
    let (calls, kim) = (Calls::of(&it.world), cli(it.admin(), &["users", "add", "kim"]).await?);
    let kim = Calls { token: kim["token"].as_str().context("a token")?, ..calls };
    let token = format!("lp_{}", "7".repeat(64));
    let ann = Calls { token: &token, ..calls };
    let change = async |change: &str| calls.send(change, calls.revision().await?).await.map(|(status, _)| status);
    let role = async |of: &Calls<'_>| of.send("GET /v1/me ", 0).await.map(|(_, me)| me["role"].clone());
    it.set_gone(true)?;
    let [addition, promotion] = [("ann", ann.token), ("kim", kim.token)]
        .map(|(name, token)| format!("PUT /v1/users/{name} {}", json!({"role": "admin", "token": token})));
    assert_eq!(tokio::try_join!(change(&addition), change(&promotion))?, (503, 503));
    assert_eq!([role(&ann).await?, role(&kim).await?], [Value::Null, json!("analyst")]);
    assert!(!calls.send("GET /v1/users ", 0).await?.1.to_string().contains("ann"));

    assert_eq!((change("DELETE /v1/users/kim ").await?, role(&kim).await?), (503, Value::Null));
    it.set_gone(false)?;
    until("the addition is recorded", || async { require(role(&ann).await? == "admin", "it waits") }).await?;
    assert_eq!(role(&kim).await?, Value::Null);
    Ok(())
}

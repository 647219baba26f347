//! Signs a person in through their browser, and keeps their token for later commands.

use super::client::{Call, Client};
use anyhow::{Context, Result, bail};
use axum::{Router, http::Uri};
use jiff::Timestamp;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use tokio::sync::mpsc;

/// A token, and the only nodes that it is sent to.
#[derive(Serialize, Deserialize)]
struct Saved {
    urls: Vec<String>,
    token: String,
    expires: Timestamp,
}

fn file() -> Result<PathBuf> {
    Ok(std::env::home_dir().context("there is no home folder to keep the token in")?.join(".ledgerproof-login.json"))
}

fn load() -> Vec<Saved> {
    let all = || Ok::<Vec<Saved>, anyhow::Error>(serde_json::from_slice(&std::fs::read(file()?)?)?);
    all().into_iter().flatten().filter(|saved| saved.expires > Timestamp::now()).collect()
}

/// The token of a sign-in that named all of these nodes.
pub fn saved_token(urls: &[String]) -> Option<String> {
    load().into_iter().find(|saved| urls.iter().all(|url| saved.urls.contains(url))).map(|saved| saved.token)
}

/// Replaces what is kept for these nodes with `session`. Only its owner can read the file.
pub fn save(urls: &[String], session: Option<&Value>) -> Result<()> {
    let (file, mut all) = (file()?, load());
    all.retain(|saved| !urls.iter().any(|url| saved.urls.contains(url)));
    if let Some(session) = session {
        all.push(Saved::deserialize(json!({"urls": urls, "token": session["token"], "expires": session["expires"]}))?);
    }
    let write = || {
        let mut next = tempfile::NamedTempFile::new_in(file.parent().expect("it is in the home folder"))?;
        next.write_all(&serde_json::to_vec(&all)?)?;
        anyhow::Ok(next.persist(&file)?)
    };
    write().map(drop).with_context(|| format!("cannot write {}", file.display()))
}

/// Gives the person, with their token.
pub async fn through_browser(client: &Client, port: u16) -> Result<Value> {
    let taken = || format!("cannot listen on port {port}: give another --port that the identity provider allows");
    let listener = tokio::net::TcpListener::bind(("127.0.0.1", port)).await.with_context(taken)?;
    let redirect_uri = format!("http://{}/callback", listener.local_addr()?);
    let started: Value = client.json(&Call::post("login", json!({"redirect_uri": redirect_uri}).to_string())).await?;
    let url = started["url"].as_str().filter(|url| url.starts_with("http")).context("the node gave no address")?;
    eprintln!("Sign in at this address:\n\n  {url}\n");
    eprintln!("If your browser is on another machine, paste here the address that it ends on.");
    if std::io::stderr().is_terminal() {
        let opener = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };
        Command::new(opener).arg(url).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().ok();
    }
    let code = code(addresses(listener), &started["state"]).await?;
    let returned = json!({"code": code, "verifier": started["verifier"], "redirect_uri": redirect_uri});
    client.json(&Call::new(Method::POST, &["login", "finish"]).body(returned.to_string())).await
}

/// Each address that a browser comes back to, or that the person pastes.
fn addresses(listener: tokio::net::TcpListener) -> mpsc::UnboundedReceiver<String> {
    let (visited, addresses) = mpsc::unbounded_channel();
    let pasted = visited.clone();
    std::thread::spawn(move || std::io::stdin().lines().map_while(Result::ok).try_for_each(|line| pasted.send(line)));
    let page = async move |address: Uri| {
        visited.send(address.to_string()).ok();
        "You can close this tab, and return to the command line."
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/callback", axum::routing::get(page))).into_future());
    addresses
}

async fn code(mut addresses: mpsc::UnboundedReceiver<String>, state: &Value) -> Result<String> {
    loop {
        let address = addresses.recv().await.context("no browser can come back")?;
        let query = address.trim().split_once('?').unwrap_or_default().1;
        let mut fields: HashMap<String, String> = form_urlencoded::parse(query.as_bytes()).into_owned().collect();
        // Any page can send the browser here, with the code of someone else's account.
        if fields.get("state").is_none_or(|given| state != given) {
            eprintln!("That address is not from this sign-in. Still waiting.");
        } else if let Some(code) = fields.remove("code") {
            return Ok(code);
        } else {
            let why = fields.remove("error_description").or(fields.remove("error")).unwrap_or_default();
            bail!("the identity provider refused the sign-in: {why:?}");
        }
    }
}

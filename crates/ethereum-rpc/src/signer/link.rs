//! Requests to one signer. Once it has been silent, they fail at once until a probe gets a reply, so that it holds up no other.

use super::SignerError;
use crate::Http;
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde::de::{DeserializeOwned, IgnoredAny};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::Instant;

/// How long a signer may take over what it knows, and over what it must ask its endpoints.
pub const SHORT_WAIT: Duration = Duration::from_secs(3);
pub const LONG_WAIT: Duration = Duration::from_secs(20);

pub const NEWEST: &str = "checkpoints/newest";

/// A request that fails sooner was refused, which keeps nobody waiting.
const SILENCE: Duration = Duration::from_secs(1);

const LONGEST_REPLY: usize = 64 << 10;

pub struct Link {
    http: Arc<Http>,
    probe: Mutex<Option<JoinHandle<()>>>,
}

impl Link {
    pub fn new(http: Http) -> Self {
        Self { http: Arc::new(http), probe: Mutex::default() }
    }

    pub async fn ask<T: DeserializeOwned>(
        &self,
        path: &str,
        body: Option<Vec<u8>>,
        wait: Duration,
    ) -> Result<T, SignerError> {
        if is_running(&self.probe.lock()) {
            return Err(SignerError::Unreachable);
        }
        let began = Instant::now();
        exchange(&self.http, path, body, wait).await.inspect_err(|&error| {
            let mut probe = self.probe.lock();
            if is_silence(error, began) && !is_running(&probe) {
                *probe = Some(tokio::spawn(outlast_silence(Arc::downgrade(&self.http))));
            }
        })
    }
}

fn is_running(probe: &Option<JoinHandle<()>>) -> bool {
    probe.as_ref().is_some_and(|it| !it.is_finished())
}

/// A proxy before a silent signer may reply with an error of its own.
fn is_silence(error: SignerError, began: Instant) -> bool {
    error == SignerError::Unreachable && began.elapsed() > SILENCE
}

async fn outlast_silence(http: Weak<Http>) {
    while let Some(http) = http.upgrade() {
        let began = Instant::now();
        if !exchange::<IgnoredAny>(&http, NEWEST, None, SHORT_WAIT).await.is_err_and(|error| is_silence(error, began)) {
            return;
        }
    }
}

async fn exchange<T: DeserializeOwned>(
    http: &Http,
    path: &str,
    body: Option<Vec<u8>>,
    wait: Duration,
) -> Result<T, SignerError> {
    let url = format!("{}/v1/{path}", http.url().as_str().trim_end_matches('/'));
    let request = match body {
        Some(body) => http.client().post(url).body(body),
        None => http.client().get(url),
    };
    let response = http.send(request, wait).await.or(Err(SignerError::Unreachable))?;
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        return Err(SignerError::NoQuorum);
    }
    let text = http.read(response, wait).await.ok().filter(|text| text.len() <= LONGEST_REPLY);
    text.and_then(|text| serde_json::from_str(&text).ok()).ok_or(SignerError::Unreachable)
}

//! Asking a finality signer. Its replies count only by their signatures, which the caller checks.

use crate::Http;
use corvid::{Checkpoint, FinalityRule, Height};
use reqwest::StatusCode;
use serde::de::DeserializeOwned;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// How long a signer may take over what it knows, and over what it must ask its endpoints.
const SHORT_WAIT: Duration = Duration::from_secs(3);
const LONG_WAIT: Duration = Duration::from_secs(20);

/// The later is the more telling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum SignerError {
    #[error("no finality signer answers")]
    Unreachable,
    #[error("too few of the finality signer's endpoints answer and agree")]
    NoQuorum,
}

/// Signers that share a key. The last that answered is asked first.
pub struct Signers {
    all: Vec<Http>,
    first: AtomicUsize,
}

impl Signers {
    pub fn new(all: impl IntoIterator<Item: Into<Http>>) -> Self {
        Self { all: all.into_iter().map(Into::into).collect(), first: AtomicUsize::new(0) }
    }

    pub async fn rule(&self) -> Result<FinalityRule, SignerError> {
        self.get("rule", LONG_WAIT).await
    }

    pub async fn newest(&self) -> Result<Option<Checkpoint>, SignerError> {
        self.get("checkpoints/newest", SHORT_WAIT).await
    }

    /// `None` unless a finalized checkpoint stands there.
    pub async fn at(&self, height: Height) -> Result<Option<Checkpoint>, SignerError> {
        self.get(&format!("checkpoints/{height}"), LONG_WAIT).await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str, wait: Duration) -> Result<T, SignerError> {
        let (first, mut worst) = (self.first.load(Ordering::Relaxed), SignerError::Unreachable);
        for nth in (first..self.all.len()).chain(0..first) {
            match get(&self.all[nth], path, wait).await {
                Ok(reply) => {
                    self.first.store(nth, Ordering::Relaxed);
                    return Ok(reply);
                }
                Err(error) => worst = worst.max(error),
            }
        }
        Err(worst)
    }
}

async fn get<T: DeserializeOwned>(signer: &Http, path: &str, wait: Duration) -> Result<T, SignerError> {
    let url = format!("{}/v1/{path}", signer.url().as_str().trim_end_matches('/'));
    let response = signer.send(signer.client().get(url), wait).await.or(Err(SignerError::Unreachable))?;
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        return Err(SignerError::NoQuorum);
    }
    let text = signer.read(response, wait).await.ok();
    text.and_then(|text| serde_json::from_str(&text).ok()).ok_or(SignerError::Unreachable)
}

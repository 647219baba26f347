//! Waiting for a condition.

use anyhow::{Context, Result};
use std::time::Duration;

/// How long anything may take before it counts as stuck. It is generous, because it must hold on two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(240);

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Tries until an attempt succeeds. After [`PATIENCE`] it gives up with the last attempt's error.
pub async fn until<T, F: Future<Output = Result<T>>>(what: &str, attempt: impl FnMut() -> F) -> Result<T> {
    within(PATIENCE, what, attempt).await
}

/// [`until`] with another deadline.
pub async fn within<T, F: Future<Output = Result<T>>>(
    limit: Duration,
    what: &str,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let deadline = tokio::time::Instant::now() + limit;
    loop {
        let outcome = attempt().await;
        if outcome.is_ok() || tokio::time::Instant::now() >= deadline {
            return outcome.with_context(|| format!("waited {limit:?} for {what}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// An attempt's outcome: success if the condition holds.
pub fn require(condition: bool, otherwise: impl Into<String>) -> Result<()> {
    anyhow::ensure!(condition, otherwise.into());
    Ok(())
}

//! One process at a time uses a data folder.

use crate::Config;
use anyhow::{Context, Result, ensure};
use std::time::{Duration, Instant};

/// How long a process that was just killed may still hold the data folder.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Holds the data folder against other processes.
pub fn lock(config: &Config) -> Result<std::fs::File> {
    net::durable::create_dir(&config.data).with_context(|| format!("cannot create {}", config.data.display()))?;
    let (folder, started) = (std::fs::File::open(&config.data)?, Instant::now());
    while folder.try_lock().is_err() {
        ensure!(started.elapsed() < LOCK_PATIENCE, "another process is using {}", config.data.display());
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(folder)
}

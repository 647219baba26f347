//! How a server ends: at once on SIGINT or a second signal, and in good order on SIGTERM if it has asked for that.

use crate::{exit, logs};
use anyhow::Result;
use nix::sys::signal::{SigSet, Signal};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::{oneshot, watch};

/// The process exits this long after SIGTERM, whatever it is doing. Kubernetes allows 30 s by default.
pub const STOP_LIMIT: Duration = Duration::from_secs(28);

/// The status with which a process exits for SIGTERM.
pub const TERMINATED: i32 = 128 + Signal::SIGTERM as i32;

static AWAITS_SIGTERM: Mutex<Option<oneshot::Sender<()>>> = Mutex::new(None);

/// A container's first process ignores every signal that it does not ask for. Later threads inherit the mask.
pub(crate) fn take_signals() -> Result<()> {
    let signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
    signals.thread_block()?;
    let wait = move || {
        while let Ok(signal) = signals.wait() {
            tracing::info!(%signal, "stopping");
            let awaiting = AWAITS_SIGTERM.lock().take().filter(|_| signal == Signal::SIGTERM);
            let limit = || {
                std::thread::sleep(STOP_LIMIT);
                stop(TERMINATED)
            };
            if !awaiting.is_some_and(|it| it.send(()).is_ok() && std::thread::Builder::new().spawn(limit).is_ok()) {
                stop(128 + signal as i32);
            }
        }
    };
    Ok(net::supervisor::vital_thread("signals", wait)?)
}

/// Waits for SIGTERM, which then leaves the process [`STOP_LIMIT`] to [`stop`] by itself.
pub async fn sigterm() {
    let (sender, received) = oneshot::channel();
    *AWAITS_SIGTERM.lock() = Some(sender);
    received.await.ok();
}

pub fn stop(status: i32) -> ! {
    logs::flush();
    exit(status)
}

/// Tells listeners and connections to close once they have nothing under way, and learns when all have.
#[derive(Default)]
pub struct Closer(watch::Sender<bool>);

/// Each listener and connection holds one for as long as it is open.
#[derive(Clone)]
pub struct Open(watch::Receiver<bool>);

impl Closer {
    pub fn open(&self) -> Open {
        Open(self.0.subscribe())
    }

    pub async fn close_all(&self) {
        self.0.send_replace(true);
        self.0.closed().await;
    }
}

impl Open {
    pub async fn until_closing(&mut self) {
        if self.0.wait_for(|&is_closing| is_closing).await.is_err() {
            std::future::pending().await
        }
    }
}

//! A node that has held up a job, which another then did, rests: it comes last in every line, so that no other job waits for it.
//!
//! A job that fails everywhere is never done by another, and so makes no node rest.

use crate::{WATCH_INTERVAL, leased};
use ledger::{Grant, Ledger, LedgerError, Task};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A rest that follows soon after the last is twice as long.
const SHORTEST: Duration = Duration::from_secs(10);
const LONGEST: Duration = Duration::from_secs(320);

const PROBLEM: &str = "it has held up background work, which other nodes now do in its place";

/// The end and the length of the last one.
#[derive(Default)]
pub(crate) struct Rest(Mutex<Option<(Instant, Duration)>>);

impl Rest {
    pub fn begin(&self) {
        let (now, mut last) = (Instant::now(), self.0.lock());
        let length = match *last {
            Some((end, length)) if now < end => length,
            Some((end, length)) if now < end + LONGEST => LONGEST.min(2 * length),
            _ => SHORTEST,
        };
        *last = Some((now + length, length));
    }

    fn lasts(&self) -> bool {
        self.0.lock().is_some_and(|(end, _)| Instant::now() < end)
    }

    /// Tells the other nodes of each rest by a lease, and the operator by a problem under `key`.
    pub async fn announce(&self, ledger: &Arc<dyn Ledger>, key: &str) {
        let hold = async |grant: &Grant| {
            while self.lasts() && ledger.view().leases.get(grant.lease().epoch).is_some() {
                sleep(WATCH_INTERVAL).await;
            }
            Ok::<_, LedgerError>(())
        };
        loop {
            if self.lasts() {
                ledger.vitals().set_problem(key, Some(PROBLEM.into()));
                leased(ledger, Task::Rest, hold).await.ok();
            }
            if !self.lasts() {
                ledger.vitals().set_problem(key, None);
            }
            sleep(WATCH_INTERVAL / 5).await;
        }
    }
}

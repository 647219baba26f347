//! Carries what users have taken of their allowances over a restart. No answer waits for that.

use super::{Allowances, Usage};
use crate::QueryLog;
use crate::spool::Spool;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const FILE: &str = "allowances";

/// A save follows at once when a user has taken this fraction of an allowance since the last, and otherwise in time.
pub(super) const MOST_UNSAVED: f64 = 0.01;
const INTERVAL: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct Saved {
    user: String,
    all: f64,
    long: f64,
    time: Timestamp,
}

impl Allowances {
    /// They are all unused if the file cannot be read.
    pub fn load(spool: &Spool) -> Self {
        let (saved, now) = (spool.read_note::<Vec<Saved>>(FILE).ok().flatten().unwrap_or_default(), Instant::now());
        let usage = |Saved { user, all, long, time }| {
            let age = Duration::try_from(Timestamp::now().duration_since(time)).unwrap_or_default();
            (user, Usage { all, long, at: now.checked_sub(age).unwrap_or(now), unsaved: 0.0 })
        };
        Self { users: std::collections::HashMap::from_iter(saved.into_iter().map(usage)).into(), ..Self::default() }
    }

    fn have_changed(&self) -> bool {
        self.users.lock().values().any(|usage| usage.unsaved > 0.0)
    }

    fn begin_save(&self) -> Vec<Saved> {
        let (mut users, now) = (self.users.lock(), Timestamp::now());
        let saved = users.iter_mut().map(|(user, usage)| {
            usage.unsaved = 0.0;
            let time = now.checked_sub(usage.at.elapsed()).unwrap_or(now);
            Saved { user: user.clone(), all: usage.all, long: usage.long, time }
        });
        saved.collect()
    }
}

impl QueryLog {
    /// It never returns.
    pub(crate) async fn save_allowances(&self) {
        let mut has_failed = false;
        loop {
            timeout(INTERVAL, self.allowances.is_save_due.notified()).await.ok();
            if has_failed || self.allowances.have_changed() {
                let (spool, saved) = (self.links.spool.clone(), self.allowances.begin_save());
                has_failed = store::blocking(move || spool.write_note(FILE, &saved)).await.is_err();
                sleep(PAUSE).await;
            }
        }
    }
}

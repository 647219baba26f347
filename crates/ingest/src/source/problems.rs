//! What the cluster's status says about the source. Each change costs a ledger entry, so it changes slowly.

use super::SourceError;
use ledger::Ledger;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long a problem is shown after it was last seen. Longer than a silent endpoint takes to fail again.
const LINGER: Duration = Duration::from_secs(5);

/// How long every endpoint must fail, with no good reply between, before that is called an outage.
const OUTAGE: Duration = Duration::from_secs(1);

pub(super) struct Problems {
    names: Vec<String>,
    ledger: Arc<dyn Ledger>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// When each problem was last seen.
    last: BTreeMap<String, Instant>,
    /// The first failure of each endpoint that has given no good reply since.
    failing: BTreeMap<usize, (String, Instant)>,
}

impl Problems {
    pub fn new(names: Vec<String>, ledger: Arc<dyn Ledger>) -> Self {
        Self { names, ledger, seen: Mutex::default() }
    }

    pub fn raise(&self, endpoint: usize, error: SourceError) {
        let problem = format!("source {} {error}", self.names[endpoint]);
        let mut seen = self.seen.lock();
        if !matches!(error, SourceError::BadEvents | SourceError::Behind) {
            seen.failing.entry(endpoint).or_insert_with(|| (problem.clone(), Instant::now()));
        }
        if seen.last.insert(problem.clone(), Instant::now()).is_none() {
            tracing::warn!("{problem}");
            self.ledger.vitals().set_problem(&problem, Some(problem.clone()));
        }
    }

    /// Notes a good reply.
    pub fn vouch(&self, endpoint: usize) {
        self.seen.lock().failing.remove(&endpoint);
    }

    /// Withdraws problems that have ceased, and reports outages. It never returns.
    pub async fn tend(&self) {
        let vitals = self.ledger.vitals();
        loop {
            sleep(OUTAGE / 4).await;
            let Seen { last, failing } = &mut *self.seen.lock();
            for (problem, _) in last.extract_if(.., |_, seen| seen.elapsed() > LINGER) {
                vitals.set_problem(&problem, None);
            }
            failing.retain(|_, (problem, _)| last.contains_key(problem));
            let is_outage = failing.values().filter(|(_, since)| since.elapsed() >= OUTAGE).count() == self.names.len();
            let example = failing.values().next().filter(|_| is_outage);
            vitals
                .set_problem("source", example.map(|(problem, _)| format!("source: every endpoint fails: {problem}")));
        }
    }
}

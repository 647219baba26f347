//! What the cluster's status says about the source. Each change costs a ledger entry, so it changes slowly.

use super::SourceError;
use corvid::Checkpoint;
use ledger::{Ledger, SourceState};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long a problem is shown after it was last seen.
const LINGER: Duration = Duration::from_secs(5);

/// How long every endpoint must fail or be behind, with no good reply between, before the status says so.
const OUTAGE: Duration = Duration::from_secs(1);

/// How long the account of a false block is shown.
const ACCOUNT_STANDS: Duration = Duration::from_secs(60);

const TENDING_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Problems {
    names: Vec<String>,
    ledger: Arc<dyn Ledger>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// When each endpoint last had each problem.
    last: BTreeMap<(usize, SourceError), Instant>,
    /// The latest failure of each endpoint that has given no good reply since, and the time of the first.
    failing: BTreeMap<usize, (SourceError, Instant)>,
    /// What the watcher last heard from each endpoint. Empty on a node without one.
    tips: BTreeMap<usize, Tip>,
    /// When an endpoint last ceased to be [`Tip::Current`], or else when the watcher first heard one.
    last_current: Option<Instant>,
    /// The endpoints that have ever given a checkpoint.
    heard: BTreeSet<usize>,
    state: SourceState,
    /// The account of a false block that is shown for an endpoint, and since when.
    accounts: BTreeMap<usize, (String, Instant)>,
}

/// An endpoint's newest checkpoint, beside the ledger's.
#[derive(Clone, Copy, PartialEq)]
enum Tip {
    Current,
    Behind,
    Unknown,
}

impl Problems {
    pub fn new(names: Vec<String>, ledger: Arc<dyn Ledger>) -> Self {
        Self { names, ledger, seen: Mutex::default() }
    }

    fn describe(&self, endpoint: usize, error: SourceError) -> String {
        format!("source {} {error}", self.names[endpoint])
    }

    pub fn raise(&self, endpoint: usize, error: SourceError) {
        let mut seen = self.seen.lock();
        if !matches!(error, SourceError::BadEvents | SourceError::Behind | SourceError::UnknownFormat) {
            seen.failing.entry(endpoint).or_insert_with(|| (error, Instant::now())).0 = error;
        }
        if seen.last.insert((endpoint, error), Instant::now()).is_none() {
            let problem = self.describe(endpoint, error);
            tracing::warn!("{problem}");
            self.ledger.vitals().set_problem(&problem, Some(problem.clone()));
        }
    }

    /// Logs what was wrong with a block, and shows it unless an earlier one of that endpoint is still shown.
    pub fn explain(&self, endpoint: usize, account: &str) {
        let problem = format!("source {} {account}", self.names[endpoint]);
        tracing::warn!("{problem}");
        self.seen.lock().accounts.entry(endpoint).or_insert_with(|| {
            self.ledger.vitals().set_problem(&problem, Some(problem.clone()));
            (problem, Instant::now())
        });
    }

    /// Notes a good reply.
    pub fn vouch(&self, endpoint: usize) {
        self.seen.lock().failing.remove(&endpoint);
    }

    /// Notes an endpoint's newest checkpoint once the ledger has it, or `None` if it gave none that is signed.
    pub fn note_tip(&self, endpoint: usize, newest: Option<Checkpoint>) {
        let known = self.ledger.view().log.settled_tip().map(|known| known.height);
        let tip = match newest {
            Some(newest) if Some(newest.height) >= known => Tip::Current,
            Some(_) => Tip::Behind,
            None => Tip::Unknown,
        };
        let mut seen = self.seen.lock();
        seen.heard.extend(newest.map(|_| endpoint));
        if seen.tips.insert(endpoint, tip) == Some(Tip::Current) || seen.last_current.is_none() {
            seen.last_current = Some(Instant::now());
        }
    }

    fn judge(&self, seen: &Seen) -> SourceState {
        let failing = seen.failing.iter().filter(|(_, (_, since))| since.elapsed() >= OUTAGE);
        let any_is = |tip| seen.tips.values().any(|&it| it == tip);
        if failing.clone().count() == self.names.len()
            && let Some((&endpoint, &(error, _))) = failing.clone().next()
        {
            SourceState::Failing { example: self.describe(endpoint, error) }
        } else if any_is(Tip::Current) {
            SourceState::Current
        } else if seen.last_current.is_some_and(|last| last.elapsed() < OUTAGE) {
            seen.state.clone()
        } else if any_is(Tip::Behind) {
            SourceState::Behind
        } else {
            SourceState::Unknown
        }
    }

    /// What the ledger is told. A restore with no record ends on it, and an endpoint that is not heard yet may be ahead of the rest.
    fn finding(&self, seen: &Seen) -> SourceState {
        let has_listened = seen.heard.len() == self.names.len();
        match seen.state {
            SourceState::Unknown if has_listened => SourceState::Quiet,
            _ if !has_listened && !seen.tips.is_empty() && self.ledger.view().awaits_settled_tip() => {
                SourceState::Unknown
            }
            _ => seen.state.clone(),
        }
    }

    /// Withdraws problems that have ceased, and reports the state of the source as a whole. It never returns.
    pub async fn tend(&self) {
        let vitals = self.ledger.vitals();
        loop {
            sleep(TENDING_INTERVAL).await;
            let seen = &mut *self.seen.lock();
            // A watcher asks all the time, so its endpoint has failed until it replies, however long the next timeout is.
            let has_ceased = |&(endpoint, error): &(usize, SourceError), last: &mut Instant| {
                let is_latest = seen.failing.get(&endpoint).is_some_and(|(latest, _)| *latest == error);
                last.elapsed() > LINGER && !(is_latest && seen.tips.contains_key(&endpoint))
            };
            for ((endpoint, error), _) in seen.last.extract_if(.., has_ceased) {
                vitals.set_problem(&self.describe(endpoint, error), None);
            }
            for (_, (problem, _)) in seen.accounts.extract_if(.., |_, (_, since)| since.elapsed() > ACCOUNT_STANDS) {
                vitals.set_problem(&problem, None);
            }
            seen.failing.retain(|&endpoint, &mut (error, _)| seen.last.contains_key(&(endpoint, error)));
            seen.state = self.judge(seen);
            vitals.set_problem("source", seen.state.complaint());
            vitals.set_source(self.finding(seen));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{Command, LocalLedger, NodeInfo, Roles};

    #[tokio::test(start_paused = true)]
    async fn a_watched_endpoints_latest_failure_stands_until_it_replies() {
        let ledger =
            LocalLedger::new(NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL });
        let problems = Problems::new(vec!["only".into()], ledger.clone());
        let a_minute_later = async || {
            tokio::time::timeout(Duration::from_mins(1), problems.tend()).await.unwrap_err();
            ledger.vitals().problem("source").unwrap_or_default()
        };
        problems.note_tip(0, None);
        for error in [SourceError::Silent, SourceError::RateLimited] {
            problems.raise(0, error);
            assert!(a_minute_later().await.contains(&error.to_string()));
        }
        problems.vouch(0);
        assert!(!a_minute_later().await.contains("source only"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_restore_with_no_record_waits_for_every_endpoint() {
        let tip = Some(Checkpoint { height: 63, hash: corvid::B256::ZERO, signature: Default::default() });
        // What the two endpoints give, and the findings after 5 s and after 65 s.
        for (is_restore, tips, findings) in [
            (true, [tip, tip], [SourceState::Current, SourceState::Current]),
            (true, [tip, None], [SourceState::Unknown, SourceState::Unknown]),
            (true, [None, None], [SourceState::Unknown, SourceState::Unknown]),
            (false, [tip, None], [SourceState::Current, SourceState::Current]),
        ] {
            let node = NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL };
            let ledger = LocalLedger::new(node);
            ledger.apply(Command::AwaitSettledTip(is_restore)).unwrap();
            let problems = Problems::new(vec!["quick".into(), "other".into()], ledger.clone());
            (0..).zip(tips).for_each(|(endpoint, tip)| problems.note_tip(endpoint, tip));
            for (seconds, finding) in [5, 60].into_iter().zip(findings) {
                tokio::time::timeout(Duration::from_secs(seconds), problems.tend()).await.unwrap_err();
                assert_eq!(ledger.vitals().heartbeat(ledger.view().revision).source, finding, "{tips:?}");
            }
        }
    }
}

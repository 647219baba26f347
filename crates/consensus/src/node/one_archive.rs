//! A cluster has one archive: the one that most of its voters reach.
//!
//! A node that missed a move has an old copy, which looks like an archive that went back. So a generation is founded, and a
//! record is mended, only where most voters find a [`Challenge`]. Every node also asks that when it starts and in each new
//! generation, and takes no part if they have another archive. A copy that says where the archive has moved is nobody's,
//! however many voters have it.

use crate::client::Consensus;
use crate::node::LocalNode;
use crate::record::{Record, refused};
use crate::rule::is_majority;
use archive::{Challenge, Error};
use futures::{StreamExt, stream::FuturesUnordered};
use ledger::{NodeName, Voters};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const PROBLEM_KEY: &str = "one archive";

const HAND_OUT: &str = "Stop every node, and give each its NAME.toml from `ledgerproof set-archive`";

/// The pause after a comparison that showed nothing doubles within these bounds.
const RETRY: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(8);

/// A mount or an endpoint can also change under a running node.
const REST: RangeInclusive<Duration> = Duration::from_mins(1)..=Duration::from_hours(1);

/// How long a node that starts waits for its first comparison. It must also start while the archive hangs.
const START_PATIENCE: Duration = Duration::from_secs(1);

/// It outlasts the slowest request that the archive answers.
const CALL_TIMEOUT: Duration = Duration::from_secs(11);

#[derive(Serialize, Deserialize)]
struct Find(Challenge);

impl net::Call for Find {
    const NAME: &'static str = "ledger.challenge";
    /// The node's name, and whether its archive has it. Nothing if that does not answer, or was left behind.
    type Reply = Option<(NodeName, bool)>;
}

#[derive(Clone, PartialEq)]
pub enum Verdict {
    /// Most voters have this node's archive.
    Shared,
    /// Too few have answered, and none has another.
    Unknown(Error),
    /// Too few have answered, and some have another.
    Opposed(Error),
    /// Most have another, or a move has left this one behind.
    Stray(Error),
}

impl Verdict {
    pub fn require_shared(self) -> archive::Result<()> {
        match self {
            Self::Shared => Ok(()),
            Self::Unknown(error) | Self::Opposed(error) | Self::Stray(error) => Err(error),
        }
    }
}

fn is_opposed(verdict: &Option<Verdict>) -> bool {
    matches!(verdict, Some(Verdict::Opposed(_) | Verdict::Stray(_)))
}

/// The verdict of a node's latest regular comparison.
#[derive(Default)]
pub struct Comparisons(watch::Sender<Option<Verdict>>);

impl Comparisons {
    pub async fn until_unopposed(&self) {
        let mut verdicts = self.0.subscribe();
        timeout(START_PATIENCE, verdicts.wait_for(Option::is_some)).await.ok();
        verdicts.wait_for(|verdict| !is_opposed(verdict)).await.ok();
    }
}

impl Consensus {
    /// Waits until it turns out that most voters have another archive than this node, which must then end.
    pub async fn stray_archive(&self) -> Error {
        let mut verdicts = self.local.comparisons.0.subscribe();
        loop {
            if let Some(Verdict::Stray(error)) = verdicts.borrow_and_update().clone() {
                return error;
            }
            verdicts.changed().await.expect("this has the sender");
        }
    }
}

pub fn start(local: Arc<LocalNode>, routes: &mut net::Routes) {
    tokio::spawn(net::supervisor::vital("comparing archives", keep_comparing(local.clone())));
    routes.handle(move |Find(challenge)| {
        let local = local.clone();
        async move {
            let archive = local.record.0.archive();
            let (has_it, moved_to) = tokio::try_join!(archive.holds(challenge), archive.moved_to()).ok()?;
            moved_to.is_none().then(|| (local.node.name.clone(), has_it))
        }
    });
}

async fn keep_comparing(local: Arc<LocalNode>) {
    let (started, mut retry) = (Instant::now(), *RETRY.start());
    let generation = || local.leader.newest().map(|lead| lead.generation);
    loop {
        let compared_in = generation();
        let verdict = match local.compare_archives(&local.known_voters(), local.member_addresses()).await {
            // A folder that is mounted between two requests seems to lack the challenge, once.
            Verdict::Stray(error) if !is_opposed(&local.comparisons.0.borrow()) => Verdict::Opposed(error),
            verdict => verdict,
        };
        let (pause, problem) = match &verdict {
            Verdict::Shared => (local.record.0.archive().rest(started.elapsed(), REST), None),
            Verdict::Unknown(_) => (retry, None),
            Verdict::Opposed(error) | Verdict::Stray(error) => (retry, Some(error.to_string())),
        };
        retry = if verdict == Verdict::Shared { *RETRY.start() } else { (2 * retry).min(*RETRY.end()) };
        local.vitals.set_problem(PROBLEM_KEY, problem);
        local.comparisons.0.send_replace(Some(verdict));
        let due = Instant::now() + pause;
        while Instant::now() < due && generation() == compared_in {
            sleep(*RETRY.start()).await;
        }
    }
}

impl LocalNode {
    /// A node with no state yet has only its configuration.
    fn known_voters(&self) -> Voters {
        let recorded = self.replica.view().record.voters.clone();
        if recorded.is_empty() {
            [self.founders.iter().map(|(name, _)| name.clone()).collect()].into()
        } else {
            recorded
        }
    }

    /// Each of the `members` is a `name@address`.
    pub async fn compare_archives(&self, voters: &Voters, members: Vec<String>) -> Verdict {
        let archive = self.record.0.archive();
        match tokio::join!(archive.moved_to(), self.ask_voters(voters, members)) {
            (Ok(None), verdict) => verdict,
            (Ok(Some(new)), _) => {
                let error = refused(format!("{} has moved to {new}. {HAND_OUT}", archive.location()));
                // A restore leaves such a note too, and a replaced node stays up to say that it was replaced.
                let is_own = Record::is_taken_from(archive, &self.cluster).await == Ok(false);
                if is_own { Verdict::Stray(error) } else { Verdict::Unknown(error) }
            }
            (Err(error), _) => Verdict::Unknown(error),
        }
    }

    /// Asks the `members` until most of the `voters` agree.
    async fn ask_voters(&self, voters: &Voters, members: Vec<String>) -> Verdict {
        let archive = self.record.0.archive();
        let most_say = |found: &BTreeMap<_, _>, word| is_majority(voters, |name| found.get(name) == Some(&word));
        let mut found = BTreeMap::from([(self.node.name.clone(), true)]);
        if most_say(&found, true) {
            return Verdict::Shared;
        }
        let ask = |challenge| async move {
            let call =
                |member: String| async move { self.peers.call(&member, &Find(challenge), CALL_TIMEOUT).await.ok()? };
            let mut replies = FuturesUnordered::from_iter(members.into_iter().map(call));
            while !most_say(&found, true)
                && !most_say(&found, false)
                && let Some(reply) = replies.next().await
            {
                found.extend(reply);
            }
            found
        };
        let found = match archive.challenge(ask).await {
            Ok(found) if most_say(&found, true) => return Verdict::Shared,
            Ok(found) => found,
            Err(error) => return Verdict::Unknown(error),
        };
        let (place, others) = (archive.location(), found.iter().filter(|(_, has_it)| !**has_it));
        let others = Vec::from_iter(others.map(|(name, _)| name.as_str())).join(", ");
        if others.is_empty() {
            return Verdict::Unknown(Error::Unreachable(format!(
                "{}{place} is reached by too few voters",
                Error::PREFIX
            )));
        }
        let error = refused(format!("{place} is not the one of {others}, but another copy. {HAND_OUT}"));
        if most_say(&found, false) { Verdict::Stray(error) } else { Verdict::Opposed(error) }
    }
}

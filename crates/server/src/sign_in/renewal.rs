//! Asks the provider about each person again before their session lapses, and forgets the tokens that have expired.
//!
//! The query nodes that are up and reach the provider share the sessions. A provider may take the second use of a refresh
//! token for theft, and the shares can change at any time, so a node first claims a session in the ledger.

use super::batches::{self, Batches};
use super::{Failure, RelyingParty, Result};
use crate::node::Node;
use corvid::B256;
use jiff::Timestamp;
use ledger::{Command, Ledger, RefreshToken, Sealed, Session, SessionChange};
use rand::seq::SliceRandom;
use std::sync::Arc;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(500);
/// Sessions that are renewed side by side, and committed together.
const BATCH: usize = 32;
const PROBLEM: &str = "it cannot renew sign-ins";

type Due = Vec<(B256, Option<Arc<Session>>)>;

pub async fn run(node: Arc<Node>) {
    let mut failed: Option<(Instant, Failure)> = None;
    let (mut batches, mut collection) = (Batches::default(), None::<tokio::task::JoinHandle<()>>);
    loop {
        tokio::time::sleep(INTERVAL).await;
        let limit = node.ledger.view().access.sign_in.as_ref().map(|it| it.revocation_time().unsigned_abs());
        let (half, pause) = (limit.unwrap_or_default() / 2, limit.unwrap_or_default() / 20);
        // The others take over for that long. If all fail, each keeps trying its own share.
        failed.take_if(|(at, _)| at.elapsed() > half);
        if failed.as_ref().is_none_or(|(at, _)| at.elapsed() > pause) && !due(&node, half).is_empty() {
            // Those that are nearly due come along, which makes for few and full rounds.
            let due = due(&node, half - pause);
            failed = round(&node, &mut batches, due).await.err().map(|failure| (Instant::now(), failure));
            if limit.is_some() && collection.as_ref().is_none_or(|task| task.is_finished()) {
                collection = Some(tokio::spawn(collect_later(node.clone(), half)));
            }
        }
        let problem = failed.as_ref().map(|(_, failure)| format!("{PROBLEM}: {failure}"));
        node.ledger.vitals().set_problem("sign-in", problem);
    }
}

/// Tries until it succeeds once.
async fn collect_later(node: Arc<Node>, delay: Duration) {
    tokio::time::sleep(delay).await;
    while batches::collect(&node).await.is_err() {
        tokio::time::sleep(delay / 10).await;
    }
}

/// This node's tokens that have expired, with `None`, and its sessions whose confirmation has reached `age`.
fn due(node: &Node, age: Duration) -> Due {
    let view = node.ledger.view();
    let (sessions, now) = (&view.access.sessions, Timestamp::now());
    let is_old = |it: &Session| {
        it.refresh_token.is_some() && !it.is_claimed(now) && now.duration_since(it.confirmed).unsigned_abs() >= age
    };
    let people = sessions.people.iter().filter(|(_, it)| it.expires <= now || is_old(it));
    let people = people.map(|(hash, it)| (*hash, (now < it.expires).then(|| it.clone())));
    let short_lived = sessions.short_lived.iter().filter(|(_, it)| it.expires <= now).map(|(hash, _)| (*hash, None));

    let mut able = Vec::from_iter(view.nodes.iter().filter(|node| node.info.roles.query && node.health.up));
    let succeeds = |node: &&ledger::Node| !node.health.problems.iter().any(|problem| problem.contains(PROBLEM));
    if able.iter().any(succeeds) {
        able.retain(succeeds);
    }
    let own = able.iter().position(|it| it.info.name == *node.ledger.vitals().node());
    people
        .chain(short_lived)
        .filter(|(hash, _)| own.is_some_and(|own| usize::from(hash[0]) % able.len() == own))
        .collect()
}

/// Those of the sessions that this node alone may renew now, each with its latest refresh token.
async fn claim(node: &Node, hashes: Vec<B256>) -> Result<Vec<(B256, Arc<Session>)>> {
    let now = Timestamp::now();
    if !hashes.is_empty() {
        node.ledger.submit(Command::Sessions(SessionChange::Claim(hashes.clone(), now))).await?;
    }
    let people = &node.ledger.view().access.sessions.people;
    let sessions = hashes.into_iter().filter_map(|hash| Some((hash, people.get(&hash)?.clone())));
    Ok(sessions.filter(|(_, session)| session.claimed == Some(now)).collect())
}

/// Fails if the provider says nothing of any session.
async fn round(node: &Node, batches: &mut Batches, due: Due) -> Result<()> {
    let (mut old, mut changes): (Vec<_>, Vec<_>) = due.into_iter().partition(|(_, session)| session.is_some());
    // So that sessions which keep failing hold up no others.
    old.shuffle(&mut rand::rng());
    let old = claim(node, old.into_iter().take(BATCH).map(|(hash, _)| hash).collect()).await?;
    let party = RelyingParty::new(node, &node.ledger.view());
    let needed = batches::needed(&node.ledger.view());
    batches.read(&node.archive, needed, &old).await;
    let renewals = old.iter().map(async |(hash, session)| {
        let mut renewed = Session { claimed: None, refresh_token: None, ..Session::clone(session) };
        let outcome = async {
            party.as_ref().map_err(Clone::clone)?.renew(session, batches.token_of(hash, session)?, &mut renewed).await
        }
        .await;
        (renewed, outcome)
    });
    let (mut failures, mut kept) = (Vec::new(), Vec::new());
    for ((renewed, outcome), (hash, session)) in futures::future::join_all(renewals).await.into_iter().zip(&old) {
        if let Err(Failure::Refused(why)) = outcome {
            node.query_log.request(&session.name, "stay signed in".to_owned()).end(Err(why));
            changes.push((*hash, None));
        } else {
            kept.push((*hash, renewed));
            failures.extend(outcome.err());
        }
    }
    batches.write(&node.archive, &mut kept).await;
    changes.extend(kept.into_iter().map(|(hash, session)| (hash, Some(session.into()))));
    // Nothing else leads to the new refresh tokens.
    while !changes.is_empty()
        && node.ledger.submit(Command::Sessions(SessionChange::Renew(changes.clone()))).await.is_err()
    {
        tokio::time::sleep(INTERVAL).await;
    }
    let has_failed = failures.len() == old.len();
    failures.pop().filter(|_| has_failed).map_or(Ok(()), Err)
}

impl RelyingParty<'_> {
    /// Even if it fails, `renewed` may have a new refresh token, and the old one no longer works.
    async fn renew(&self, session: &Session, token: &Sealed, renewed: &mut Session) -> Result<()> {
        let (token, asked) = (self.unseal(token)?, Timestamp::now());
        let tokens = self.grant(&[("grant_type", "refresh_token"), ("refresh_token", &token)]).await?;
        if tokens.refresh_token.as_ref() != Some(&token) {
            renewed.refresh_token = self.seal(&tokens)?.map(RefreshToken::Here);
        }
        let person = self.person(self.id_claims(&tokens).await?, &tokens).await?;
        if (&person.subject, &person.name) != (&session.subject, &session.name) {
            return Err(Failure::Refused(format!("the identity provider now calls this person {}", person.name)));
        }
        (renewed.groups, renewed.confirmed) = (person.groups, asked);
        Ok(())
    }
}

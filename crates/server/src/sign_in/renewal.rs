//! Asks the provider about each person again before their session lapses, and forgets the tokens that have expired.
//!
//! The query nodes that are up and reach the provider share the sessions. A provider may take the second use of a refresh
//! token for theft, and the shares can change at any time, so a node first claims a session in the ledger.

use super::{Failure, RelyingParty, Result};
use crate::node::Node;
use corvid::B256;
use jiff::Timestamp;
use ledger::{Command, Ledger, Session, SessionChange, State};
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
    loop {
        tokio::time::sleep(INTERVAL).await;
        let limit = node.ledger.view().access.sign_in.as_ref().map(|it| it.revocation_time().unsigned_abs());
        // The others take over for that long. If all fail, each keeps trying its own share.
        let (excused, pause) = (limit.unwrap_or_default() / 2, limit.unwrap_or_default() / 20);
        failed.take_if(|(at, _)| at.elapsed() > excused);
        let due = due(&node, &node.ledger.view());
        if failed.as_ref().is_none_or(|(at, _)| at.elapsed() > pause) && !due.is_empty() {
            failed = round(&node, due).await.err().map(|failure| (Instant::now(), failure));
        }
        let problem = failed.as_ref().map(|(_, failure)| format!("{PROBLEM}: {failure}"));
        node.ledger.vitals().set_problem("sign-in", problem);
    }
}

/// This node's tokens that have expired, with `None`, and its sessions whose confirmation is half used up.
fn due(node: &Node, view: &State) -> Due {
    let (sessions, now) = (&view.access.sessions, Timestamp::now());
    let half = view.access.sign_in.as_ref().map(|it| it.revocation_time() / 2).unwrap_or_default();
    let is_old = |it: &Session| {
        it.refresh_token.is_some() && !it.is_claimed(now) && now.duration_since(it.confirmed).abs() >= half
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
async fn round(node: &Node, due: Due) -> Result<()> {
    let (mut old, mut changes): (Vec<_>, Vec<_>) = due.into_iter().partition(|(_, session)| session.is_some());
    // So that sessions which keep failing hold up no others.
    old.shuffle(&mut rand::rng());
    let old = claim(node, old.into_iter().take(BATCH).map(|(hash, _)| hash).collect()).await?;
    let party = RelyingParty::new(node, &node.ledger.view());
    let renewals = old.iter().map(async |(_, session)| {
        let mut renewed = Session { claimed: None, refresh_token: None, ..Session::clone(session) };
        let outcome = async { party.as_ref().map_err(Clone::clone)?.renew(session, &mut renewed).await }.await;
        (renewed, outcome)
    });
    let mut failures = Vec::new();
    for ((renewed, outcome), (hash, session)) in futures::future::join_all(renewals).await.into_iter().zip(&old) {
        if let Err(Failure::Refused(why)) = outcome {
            node.query_log.request(&session.name, "stay signed in".to_owned()).end(Err(why));
            changes.push((*hash, None));
        } else {
            changes.push((*hash, Some(renewed.into())));
            failures.extend(outcome.err());
        }
    }
    // The new refresh tokens are nowhere else.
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
    async fn renew(&self, session: &Session, renewed: &mut Session) -> Result<()> {
        let (token, asked) = (self.unseal(session.refresh_token.as_ref().expect("it is due"))?, Timestamp::now());
        let tokens = self.grant(&[("grant_type", "refresh_token"), ("refresh_token", &token)]).await?;
        if tokens.refresh_token.as_ref() != Some(&token) {
            renewed.refresh_token = self.seal(&tokens)?;
        }
        let person = self.person(self.id_claims(&tokens).await?, &tokens).await?;
        if (&person.subject, &person.name) != (&session.subject, &session.name) {
            return Err(Failure::Refused(format!("the identity provider now calls this person {}", person.name)));
        }
        (renewed.groups, renewed.confirmed) = (person.groups, asked);
        Ok(())
    }
}

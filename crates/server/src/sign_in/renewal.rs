//! Asks the provider about each person again before their session lapses, and forgets the tokens that have expired.
//!
//! The query nodes that are up and reach the provider share the sessions. A provider may take the second use of a refresh
//! token for theft, and the shares can change at any time, so a node first claims a session in the ledger.

use super::batches::{self, Batches};
use super::{Failure, RelyingParty, Result, clock};
use crate::node::Node;
use corvid::B256;
use jiff::Timestamp;
use ledger::{Command, Ledger, RefreshToken, Renewal, Sealed, Session, SessionChange, State, User, Verdict};
use rand::seq::SliceRandom;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const INTERVAL: Duration = Duration::from_millis(500);
/// Sessions that are renewed side by side, and committed together.
const BATCH: usize = 32;
/// An answer that takes longer is committed with a later round, so that it holds up nobody else's.
const ROUND_TIME: Duration = Duration::from_millis(500);
/// A provider that is slow about everyone is not asked about more people at once.
const MOST_UNDER_WAY: usize = 4 * BATCH;
const PROBLEM: &str = "it cannot renew sign-ins";

pub async fn run(node: Arc<Node>) {
    tokio::join!(keep_expiring(&node), keep_renewing(&node));
}

/// Tells the ledger of the tokens that have expired.
///
/// A node with a wrong clock tells it nothing, and its problem gives its share to the others.
async fn keep_expiring(node: &Node) {
    let mut wrong_clock = None;
    loop {
        tokio::time::sleep(INTERVAL).await;
        let now = Timestamp::now();
        let ended = ended(node, now);
        if !ended.is_empty() || wrong_clock.is_some() {
            wrong_clock = clock::check(node).await.err().map(|failure| format!("{PROBLEM}: {failure}"));
        }
        node.ledger.vitals().set_problem("sign-in's clock", wrong_clock.clone());
        if !ended.is_empty() && wrong_clock.is_none() {
            node.ledger.submit(Command::Sessions(SessionChange::Expire(ended, now))).await.ok();
        }
    }
}

/// Those of this node's share that have expired.
fn ended(node: &Node, now: Timestamp) -> Vec<B256> {
    let view = node.ledger.view();
    let (sessions, is_own) = (&view.access.sessions, share(node, &view));
    let people = sessions.people.iter().map(|(hash, it)| (hash, it.expires));
    let all = people.chain(sessions.short_lived.iter().map(|(hash, it)| (hash, it.expires)));
    let all = all.chain(sessions.signed_out.iter().map(|(hash, expires)| (hash, *expires)));
    all.filter(|(hash, expires)| *expires <= now && is_own(hash)).map(|(hash, _)| *hash).collect()
}

async fn keep_renewing(node: &Arc<Node>) {
    let mut failed: Option<(Instant, Failure)> = None;
    let (mut renewer, mut collection) = (Renewer::default(), None::<admission::Task<()>>);
    loop {
        tokio::time::sleep(INTERVAL).await;
        let limit = node.ledger.view().access.sign_in.as_ref().map(|it| it.revocation_time().unsigned_abs());
        let (half, pause) = (limit.unwrap_or_default() / 2, limit.unwrap_or_default() / 20);
        // The others take over for that long. If all fail, each keeps trying its own share.
        failed.take_if(|(at, _)| at.elapsed() > half);
        let is_time = failed.as_ref().is_none_or(|(at, _)| at.elapsed() > pause) && !due(node, half).is_empty();
        // Those that are nearly due come along, which makes for few and full rounds.
        let due = if is_time { due(node, half - pause) } else { Vec::new() };
        let begun = renewer.begin(node, due).await;
        if let Some(outcome) = renewer.conclude(node).await.or(begun.err().map(Err)) {
            failed = outcome.err().map(|failure| (Instant::now(), failure));
            if collection.as_ref().is_none_or(|task| task.is_finished()) {
                collection = Some(admission::spawn(collect_later(node.clone(), half)));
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

/// Whether a token is this node's to look after.
fn share(node: &Node, view: &State) -> impl Fn(&B256) -> bool + use<> {
    let mut able = Vec::from_iter(view.nodes.iter().filter(|node| node.info.roles.query && node.health.up));
    let succeeds = |node: &&ledger::Node| !node.health.problems.iter().any(|problem| problem.contains(PROBLEM));
    if able.iter().any(succeeds) {
        able.retain(succeeds);
    }
    let (own, count) = (able.iter().position(|it| it.info.name == *node.ledger.vitals().node()), able.len());
    move |hash| own.is_some_and(|own| usize::from(hash[0]) % count == own)
}

/// This node's sessions whose confirmation has reached `age`.
fn due(node: &Node, age: Duration) -> Vec<B256> {
    let (view, now) = (node.ledger.view(), Timestamp::now());
    let is_own = share(node, &view);
    let is_old = |it: &Session| now.duration_since(it.confirmed).unsigned_abs() >= age;
    let is_due = |it: &Session| it.refresh_token.is_some() && now < it.expires && !it.is_claimed(now) && is_old(it);
    view.access.sessions.people.iter().filter(|(hash, it)| is_own(hash) && is_due(it)).map(|(hash, _)| *hash).collect()
}

#[derive(Default)]
struct Renewer {
    batches: Batches,
    /// Each comes with the reason, if nothing was learnt.
    under_way: JoinSet<(Renewal, Option<Failure>)>,
}

impl Renewer {
    /// Claims some of the sessions, and starts to ask about those that this node alone may renew now.
    async fn begin(&mut self, node: &Arc<Node>, mut due: Vec<B256>) -> Result<()> {
        // So that sessions which keep failing hold up no others.
        due.shuffle(&mut rand::rng());
        due.truncate(BATCH.min(MOST_UNDER_WAY - self.under_way.len()));
        if due.is_empty() {
            return Ok(());
        }
        clock::check(node).await?;
        let claim = Timestamp::now();
        node.ledger.submit(Command::Sessions(SessionChange::Claim(due.clone(), claim))).await?;
        let people = node.ledger.view().access.sessions.people.clone();
        let sessions = due.into_iter().filter_map(|hash| Some((hash, people.get(&hash)?.clone())));
        let claimed = Vec::from_iter(sessions.filter(|(_, session)| session.claimed == Some(claim)));
        let needed = batches::needed(&node.ledger.view());
        self.batches.read(&node.archive, needed, &claimed).await;
        for (token_hash, session) in claimed {
            let token = self.batches.token_of(&token_hash, &session).cloned();
            let renewal = Renewal { token_hash, claim, refresh_token: None, verdict: Verdict::Unknown };
            self.under_way.spawn(ask(node.clone(), session, token, renewal));
        }
        Ok(())
    }

    /// Commits the answers that have come, if there are any. It fails if the provider has said nothing of any session.
    async fn conclude(&mut self, node: &Node) -> Option<Result<()>> {
        let (mut renewals, mut failures) = (Vec::new(), Vec::new());
        let deadline = tokio::time::Instant::now() + ROUND_TIME;
        while let Ok(Some(Ok((renewal, failure)))) = tokio::time::timeout_at(deadline, self.under_way.join_next()).await
        {
            renewals.push(renewal);
            failures.extend(failure);
        }
        if renewals.is_empty() {
            return None;
        }
        self.batches.write(&node.archive, &mut renewals).await;
        // Nothing else leads to the new refresh tokens.
        while node.ledger.submit(Command::Sessions(SessionChange::Conclude(renewals.clone()))).await.is_err() {
            tokio::time::sleep(INTERVAL).await;
        }
        let has_failed = failures.len() == renewals.len();
        Some(failures.pop().filter(|_| has_failed).map_or(Ok(()), Err))
    }
}

async fn ask(
    node: Arc<Node>,
    session: Arc<Session>,
    token: Result<Sealed>,
    mut renewal: Renewal,
) -> (Renewal, Option<Failure>) {
    let party = RelyingParty::new(&node, &node.ledger.view());
    match async { party?.renew(&session, &token?, &mut renewal).await }.await {
        Err(Failure::Refused(why)) => {
            node.query_log.request(&session.name, "stay signed in".to_owned()).end(Err(why));
            (Renewal { verdict: Verdict::Refused, refresh_token: None, ..renewal }, None)
        }
        outcome => (renewal, outcome.err()),
    }
}

impl RelyingParty<'_> {
    /// Even if it fails, `renewal` may have a new refresh token, and the old one no longer works.
    async fn renew(&self, session: &Session, token: &Sealed, renewal: &mut Renewal) -> Result<()> {
        let (token, asked) = (self.unseal(token)?, Timestamp::now());
        let tokens = self.grant(&[("grant_type", "refresh_token"), ("refresh_token", &token)]).await?;
        if tokens.refresh_token.as_ref() != Some(&token) {
            renewal.refresh_token = self.seal(&tokens)?.map(RefreshToken::Here);
        }
        let person = self.person(self.id_claims(&tokens).await?, &tokens).await?;
        if person.subject != session.subject || !User::is_one_name(&person.name, &session.name) {
            return Err(Failure::Refused(format!("the identity provider now calls this person {}", person.name)));
        }
        renewal.verdict = Verdict::Confirmed(person.groups, asked);
        Ok(())
    }
}

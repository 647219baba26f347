//! Mirroring: keeping this node's view fresh from another's feed.

pub mod feed;
mod saved;
mod stall;
mod witness;

use crate::client::Consensus;
use crate::mirror::feed::{Asks, Follow, Hurry};
use crate::node::LocalNode;
use crate::node::incoming::Ending;
use crate::node::relays::Referral;
use crate::replica;
use futures::{StreamExt, future::OptionFuture};
use ledger::{State, stored::Versioned};
use std::{convert::Infallible, error::Error, path::PathBuf, sync::Arc, time::Duration};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

/// Silence after which a mirror turns to the next member.
const PATIENCE: Duration = Duration::from_millis(700);

/// Each silence doubles a mirror's patience, up to this, so that busy members are not buried in handshakes.
/// Each message takes a tenth off again.
const MAX_PATIENCE: Duration = Duration::from_secs(6);

/// How long a relay may have nothing to pass on. It may be cut off from the members.
const RELAY_PATIENCE: Duration = Duration::from_secs(8);

/// How often a relay may begin a snapshot. Its own feed may keep breaking.
const RELAYED_BEGINNINGS: usize = 3;

/// How long a feed has to bring a revision that someone is waiting for, before it is told to hurry.
const HURRY_AFTER: Duration = Duration::from_millis(1);

/// The pause before a mirror tries the members again, or looks whether it is needed.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The longest such pause. While no leader answers, members have nothing to give, and an election to hold.
const LEADERLESS_INTERVAL: Duration = Duration::from_secs(1);

struct Mirror {
    consensus: Arc<Consensus>,
    patience: Duration,
    /// False from a referral, or from leaving a feed, until the next message that brings something. So a relay that fails
    /// costs one wait, and those that were sent to this mirror meanwhile need not leave it.
    takes_referrals: bool,
}

/// Where a feed that has ended leaves a mirror to turn.
enum Turn {
    Relay(Referral),
    Member(String),
}

/// Keeps the view fresh whenever Raft does not: always on a node without the ledger role.
pub async fn run(consensus: Arc<Consensus>, dir: PathBuf) {
    let local = consensus.local.clone();
    if !local.node.roles.ledger {
        let (saved, ()) = tokio::join!(saved::load(&dir), witness::start(&local, &dir));
        let resumed = OptionFuture::from(saved.map(|saved| saved::resume(&consensus, saved)));
        let saved = resumed.await.flatten().unwrap_or_default();
        tokio::spawn(net::supervisor::vital("saving the mirror", saved::keep_saving(local.clone(), dir, saved)));
    }
    let mut mirror = Mirror { consensus, patience: PATIENCE, takes_referrals: true };
    loop {
        let seen = local.replica.revision();
        if local.node.roles.ledger || local.may_forget(local.viewed()).await {
            mirror.try_members().await;
        }
        let latest = Instant::now() + LEADERLESS_INTERVAL;
        // A feed also ends when its member comes to lead, and readers have waited for that election already.
        if local.replica.revision() == seen {
            sleep(RETRY_INTERVAL).await;
        }
        while !local.leader.is_answering() && Instant::now() < latest {
            sleep(RETRY_INTERVAL / 4).await;
        }
    }
}

impl Mirror {
    fn is_needed(&self) -> bool {
        let local = &self.consensus.local;
        !local.node.roles.ledger || (local.is_left_out() && local.leader.is_answering())
    }

    /// Asks the members in turn, the leader last, until one has brought something and stopped.
    async fn try_members(&mut self) {
        let (local, members) = (self.consensus.local.clone(), self.consensus.members_to_follow());
        for asks in [Asks::Follower, Asks::Member] {
            for mut member in members.iter().cloned() {
                let seen = local.replica.revision();
                while let Some(turn) = self.follow(&member, asks).await {
                    match turn {
                        Turn::Member(other) => member = other,
                        Turn::Relay(Referral { relay, ticket }) => {
                            self.takes_referrals = false;
                            *local.ticket.lock() = Some(ticket);
                            self.follow(&relay, Asks::Relay(ticket)).await;
                            *local.ticket.lock() = None;
                        }
                    }
                }
                if local.replica.revision() > seen {
                    return;
                }
            }
        }
    }

    /// Follows one node until it stops or is not needed.
    async fn follow(&mut self, address: &str, asks: Asks) -> Option<Turn> {
        let (local, id) = (self.consensus.local.clone(), rand::random());
        let followed = tokio::select! {
            followed = self.try_follow(address, asks, id) => followed,
            never = keep_hurrying(&local, address, id), if asks.ticket().is_none() => match never {},
        };
        followed.inspect_err(|error| tracing::debug!(address, error, "the ledger's feed broke")).ok().flatten()
    }

    async fn try_follow(
        &mut self,
        address: &str,
        asks: Asks,
        id: u64,
    ) -> Result<Option<Turn>, Box<dyn Error + Send + Sync>> {
        let local = self.consensus.local.clone();
        let mut state = Versioned::from(State::clone(&local.replica.view()));
        let own = self.takes_referrals.then(|| local.node.callee());
        let generation = state.current().map(|state| state.record.generation).unwrap_or_default();
        let follow = Follow { id, seen: state.revision(), generation, asks, address: own };
        let mut pieces = local.peers.stream(address, &follow, 2 * MAX_PATIENCE);
        let (mut last_bytes, mut whole, mut relay, mut snapshot) = (Instant::now(), Vec::new(), None, None);
        let (mut beginnings, mut has_answered) = (0, false);
        while self.is_needed() {
            let next = tokio::select! {
                biased;
                next = timeout(self.patience, pieces.next()) => next,
                other = self.consensus.replacement_for(address), if asks.ticket().is_none() => {
                    tracing::debug!(address, other, "the ledger's feed holds up a reader, so this node turns to another");
                    self.takes_referrals = false;
                    return Ok(Some(Turn::Member(other)));
                }
            };
            let silence = |_: &_| {
                self.patience = MAX_PATIENCE.min(2 * self.patience);
                self.takes_referrals &= !has_answered;
            };
            let Some(piece) = next.inspect_err(silence)? else { break };
            let (bytes, ending) = piece?;
            has_answered = true;
            self.patience = PATIENCE.max(self.patience.mul_f32(0.9));
            if let Ending::SnapshotBegins(revision) = ending {
                beginnings += 1;
                if asks.ticket().is_some() && beginnings > RELAYED_BEGINNINGS {
                    break;
                }
                whole.clear();
                drop(snapshot.take());
                snapshot = Some(local.incoming.begin(revision));
            }
            if !bytes.is_empty() {
                snapshot.as_ref().inspect(|snapshot| snapshot.push((bytes.clone(), ending)));
                whole.push(bytes);
                last_bytes = Instant::now();
            }
            match ending {
                Ending::More if asks.ticket().is_some() && last_bytes.elapsed() > RELAY_PATIENCE => break,
                Ending::More | Ending::SnapshotBegins(_) => {}
                Ending::Referral => relay = Some(postcard::from_bytes(&std::mem::take(&mut whole).concat())?),
                Ending::Requests => {
                    let requests = postcard::from_bytes(&std::mem::take(&mut whole).concat())?;
                    replica::advance(&local.replica, &mut state, requests).await?;
                }
                Ending::Snapshot => {
                    let (replica, whole) = (local.replica.clone(), std::mem::take(&mut whole));
                    let replaced = std::mem::take(&mut state);
                    let install = move || {
                        let state = postcard::from_bytes(&whole.concat()).inspect(|state| replica.publish(state, &[]));
                        drop(replaced);
                        state
                    };
                    (state, snapshot) = (spawn_blocking(install).await??.into(), None);
                }
            }
            self.takes_referrals |= state.revision() > follow.seen && relay.is_none();
            if self.takes_referrals && follow.address.is_none() && asks.ticket().is_none() {
                // A new feed tells the member so.
                return Ok(Some(Turn::Member(address.into())));
            }
        }
        Ok(relay.map(Turn::Relay))
    }
}

/// A member spaces out its batches by the number of its mirrors, but not for one on which a caller is waiting.
async fn keep_hurrying(local: &LocalNode, address: &str, feed: u64) -> Infallible {
    let mut demanded = local.replica.demanded.subscribe();
    loop {
        demanded.changed().await.expect("the replica has the sender");
        sleep(HURRY_AFTER).await;
        let revision = *demanded.borrow_and_update();
        if revision > local.replica.revision() {
            local.peers.call(address, &Hurry { feed, revision }, MAX_PATIENCE).await.ok();
        }
    }
}

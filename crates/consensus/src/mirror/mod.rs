//! Mirroring: keeping this node's view fresh from another's feed.

pub mod feed;
mod patience;
mod saved;
mod stall;
mod witness;

use crate::client::Consensus;
use crate::mirror::feed::{Asks, Follow, Hurry};
use crate::mirror::patience::Patience;
use crate::node::LocalNode;
use crate::node::incoming::Ending;
use crate::node::relays::Referral;
use crate::replica::{self, Replica};
use crate::types::Encoded;
use bytes::Bytes;
use futures::{StreamExt, future::OptionFuture};
use ledger::{Revision, State, stored::Versioned};
use std::{convert::Infallible, error::Error, path::PathBuf, pin::pin, sync::Arc, time::Duration};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};

/// How long a feed has to bring a revision that someone is waiting for, before it is told to hurry.
const HURRY_AFTER: Duration = Duration::from_millis(1);

/// The pause before a mirror tries the members again, or looks whether it is needed.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The longest such pause. While no leader answers, members have nothing to give, and an election to hold.
const LEADERLESS_INTERVAL: Duration = Duration::from_secs(1);

struct Mirror {
    consensus: Arc<Consensus>,
    patience: Patience,
}

type Failure = Box<dyn Error + Send + Sync>;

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
    let mut mirror = Mirror { consensus, patience: Patience::new() };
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
        let (local, mut members) = (self.consensus.local.clone(), self.consensus.members_to_follow());
        members.sort_by_key(|member| Some(&**member) == self.patience.left());
        for asks in [Asks::Follower, Asks::Member] {
            for mut member in members.iter().cloned() {
                let seen = local.replica.revision();
                while let Some(turn) = self.follow(&member, asks).await {
                    match turn {
                        Turn::Member(other) => member = other,
                        Turn::Relay(Referral { relay, ticket }) => {
                            // A message that keeps pace undoes this.
                            self.patience.leave(&relay);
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

    async fn try_follow(&mut self, address: &str, asks: Asks, id: u64) -> Result<Option<Turn>, Failure> {
        let (consensus, local) = (self.consensus.clone(), self.consensus.local.clone());
        let mut state = Versioned::from(State::clone(&local.replica.view()));
        let generation = state.current().map(|state| state.record.generation).unwrap_or_default();
        let (seen, is_wary) = (state.revision(), self.patience.left().is_some());
        let follow = Follow { id, seen, generation, asks, address: local.node.callee(), is_wary };
        let mut pieces = local.peers.stream(address, &follow, patience::LONGEST_SILENCE);
        let (mut whole, mut receiving, mut after, mut relay) = (Vec::new(), None, None, None);
        let (is_member, mut overtaker) = (asks.ticket().is_none(), pin!(consensus.overtaker_of(address)));
        self.patience.begin_feed(!is_member);
        while self.is_needed() {
            let next = tokio::select! {
                biased;
                next = timeout_at(self.patience.deadline(), pieces.next()) => next,
                other = consensus.replacement_for(address), if is_member && !self.patience.stays() => {
                    return Ok(Some(self.turn(address, other, "holds up a reader")));
                }
                other = &mut overtaker, if is_member && self.patience.is_between_messages() => {
                    return Ok(Some(self.turn(address, other, "is behind")));
                }
            };
            let Some(piece) = next.inspect_err(|_| self.patience.run_out(address))? else { break };
            let (bytes, ending) = piece?;
            if let Ending::Begins(heading) = ending {
                self.patience.begin_message();
                (after, receiving) = (Some(heading.serves.start), Some(local.incoming.begin(heading)));
                continue;
            }
            self.patience.note_piece(bytes.len());
            if !bytes.is_empty() {
                receiving.as_ref().inspect(|receiving| receiving.push((bytes.clone(), ending.clone())));
                whole.push(bytes);
            }
            if ending == Ending::Referral {
                relay = Some(postcard::from_bytes(&whole.concat())?);
            } else if ending.ends_message() {
                self.patience.end_message();
                drop(receiving.take());
                state = apply(&local.replica, state, after.take(), std::mem::take(&mut whole), ending).await?;
            }
        }
        Ok(relay.map(Turn::Relay))
    }

    fn turn(&mut self, address: &str, other: String, fault: &str) -> Turn {
        tracing::debug!(address, other, "the ledger's feed {fault}, so this node turns to another");
        self.patience.leave(address);
        Turn::Member(other)
    }
}

/// Publishes the state that a message leads to. Requests that a relay passes on may begin `after` an earlier revision.
async fn apply(
    replica: &Arc<Replica>,
    mut state: Versioned,
    after: Option<Revision>,
    pieces: Vec<Bytes>,
    ending: Ending,
) -> Result<Versioned, Failure> {
    if ending == Ending::Snapshot {
        let replica = replica.clone();
        let install = move || {
            let next = postcard::from_bytes(&pieces.concat()).inspect(|next| replica.publish(next, &[]));
            drop(state);
            next
        };
        return Ok(spawn_blocking(install).await??.into());
    }
    let seen = state.revision();
    let known = seen.0.checked_sub(after.unwrap_or(seen).0).ok_or("the requests begin too late")?;
    let requests: Vec<Encoded> = postcard::from_bytes(&pieces.concat())?;
    replica::advance(replica, &mut state, requests.into_iter().skip(known as usize).collect()).await?;
    Ok(state)
}

/// A member spaces out its batches by the number of its mirrors, but not for one on which a caller is waiting.
async fn keep_hurrying(local: &LocalNode, address: &str, feed: u64) -> Infallible {
    let mut demanded = local.replica.demanded.subscribe();
    loop {
        demanded.changed().await.expect("the replica has the sender");
        sleep(HURRY_AFTER).await;
        let revision = *demanded.borrow_and_update();
        if revision > local.replica.revision() {
            local.peers.call(address, &Hurry { feed, revision }, patience::LONGEST).await.ok();
        }
    }
}

//! Mirroring: a member streams the requests that it applies, and a node outside Raft applies them too.
//!
//! Hundreds of mirrors can ask a member for more than its link carries, and Raft's own messages share that link. So the
//! leader feeds only those that no other member will, and large messages leave each member one at a time.

use crate::replica;
use crate::{Consensus, member::Post, types::Encoded};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{Revision, State};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use std::{error::Error, sync::Arc, time::Duration};
use tokio::sync::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// A member with nothing to send says so this often.
const IDLE_INTERVAL: Duration = Duration::from_millis(150);

/// Silence after which a mirror turns to the next member.
const PATIENCE: Duration = Duration::from_millis(700);

/// Each silence doubles a mirror's patience, up to this, so that busy members are not buried in handshakes.
/// Each message takes a tenth off again.
const MAX_PATIENCE: Duration = Duration::from_secs(6);

/// The least time between two batches. Under load it saves each of hundreds of mirrors a message per commit.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// The pause before a mirror tries the members again, or looks whether it is needed.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The longest such pause. While no leader answers, members have nothing to give, and an election to hold.
const LEADERLESS_INTERVAL: Duration = Duration::from_secs(1);

/// Anything larger waits its turn, and goes in pieces so that a slow link is not taken for a silent one.
const PIECE_BYTES: usize = 256 << 10;

/// The rate of one member's large messages to all its mirrors together: half of a gigabit link.
const LARGE_BYTES_PER_SECOND: f64 = 62.5e6;

/// How long an encoded snapshot is kept for other mirrors that start at about the same time.
const SNAPSHOT_KEPT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Follow {
    seen: Revision,
    /// False until every member has been asked. Only then will the leader serve, or anyone send a snapshot.
    insists: bool,
}

impl net::Call for Follow {
    const NAME: &'static str = "ledger.follow";
    type Reply = (Bytes, Ending);
}

/// What the pieces since the last ending add up to.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Ending {
    More,
    Requests,
    Snapshot,
}

/// A message, and the revision to which it brings a mirror.
#[derive(Clone)]
struct Update {
    revision: Revision,
    bytes: Bytes,
    ending: Ending,
}

impl Update {
    fn of_requests(seen: Revision, requests: &[Encoded]) -> Option<Self> {
        let bytes = postcard::to_stdvec(requests).ok()?.into();
        Some(Self { revision: Revision(seen.0 + requests.len() as u64), bytes, ending: Ending::Requests })
    }

    fn of_state(state: &State) -> Option<Self> {
        let bytes = postcard::to_stdvec(state).ok()?.into();
        Some(Self { revision: state.revision, bytes, ending: Ending::Snapshot })
    }
}

/// What a member's subscribers share.
struct Outlet {
    post: Arc<Post>,
    /// When the next large message may leave. The lock is fair, so it is also their queue.
    free_at: Mutex<Instant>,
    snapshot: Mutex<Option<Update>>,
}

struct Subscriber {
    outlet: Arc<Outlet>,
    follow: Follow,
    not_before: Instant,
    /// The large message that waits its turn, if any. In a task, so that a stalled mirror holds up no other.
    large: JoinSet<Option<Update>>,
}

pub fn serve(post: Arc<Post>, routes: &mut net::Routes) {
    let outlet = Arc::new(Outlet { post, free_at: Mutex::new(Instant::now()), snapshot: Mutex::default() });
    routes.handle_stream(move |follow: Follow| {
        let subscriber =
            Subscriber { outlet: outlet.clone(), follow, not_before: Instant::now(), large: JoinSet::new() };
        stream::unfold(subscriber, |mut subscriber| async { Some((subscriber.next().await?, subscriber)) })
            .flat_map(|(bytes, ending)| in_pieces(bytes, ending))
    });
}

impl Subscriber {
    /// `None` sends the mirror elsewhere.
    async fn next(&mut self) -> Option<(Bytes, Ending)> {
        let (post, Follow { seen, insists }) = (&self.outlet.post, self.follow);
        let idle = Some((Bytes::new(), Ending::More));
        let leads = post.leader.newest().is_some_and(|lead| lead.seat.name == post.node.name);
        if !post.is_in_touch() || (leads && !insists) {
            return None;
        }
        if !self.large.is_empty() {
            let Ok(update) = timeout(IDLE_INTERVAL, self.large.join_next()).await else { return idle };
            return Some(self.send(update?.ok()??));
        }
        if timeout(IDLE_INTERVAL, post.replica.reach(seen.next())).await.is_err() {
            return idle;
        }
        if Instant::now() < self.not_before {
            sleep_until(self.not_before).await;
        }
        self.not_before = Instant::now() + BATCH_INTERVAL;
        match post.replica.requests_after(seen) {
            Some(requests) if requests.iter().map(|request| request.0.len()).sum::<usize>() <= PIECE_BYTES => {
                Some(self.send(Update::of_requests(seen, &requests)?))
            }
            None if !insists => None,
            _ => {
                self.large.spawn(self.outlet.clone().in_turn(seen));
                idle
            }
        }
    }

    fn send(&mut self, update: Update) -> (Bytes, Ending) {
        self.follow.seen = update.revision;
        (update.bytes, update.ending)
    }
}

impl Outlet {
    /// The large message for a mirror that has `seen`, once those before it have had their time on the link.
    async fn in_turn(self: Arc<Self>, seen: Revision) -> Option<Update> {
        let mut free_at = self.free_at.lock().await;
        let update = match self.post.replica.requests_after(seen) {
            Some(requests) => spawn_blocking(move || Update::of_requests(seen, &requests)).await.ok()??,
            None => self.snapshot().await?,
        };
        sleep_until(*free_at).await;
        *free_at = Instant::now() + Duration::from_secs_f64(update.bytes.len() as f64 / LARGE_BYTES_PER_SECOND);
        Some(update)
    }

    /// An encoded state from which the feed can go on.
    async fn snapshot(self: &Arc<Self>) -> Option<Update> {
        let (mut kept, replica) = (self.snapshot.lock().await, &self.post.replica);
        if kept.as_ref().is_none_or(|kept| replica.requests_after(kept.revision).is_none()) {
            let state = State::clone(&replica.view());
            *kept = spawn_blocking(move || Update::of_state(&state)).await.ok()?;
            let this = self.clone();
            tokio::spawn(async move {
                sleep(SNAPSHOT_KEPT).await;
                this.snapshot.lock().await.take();
            });
        }
        kept.clone()
    }
}

fn in_pieces(bytes: Bytes, ending: Ending) -> BoxStream<'static, (Bytes, Ending)> {
    let count = bytes.len().div_ceil(PIECE_BYTES).max(1);
    let piece = move |nth: usize| {
        let range = nth * PIECE_BYTES..bytes.len().min((nth + 1) * PIECE_BYTES);
        (bytes.slice(range), if nth + 1 == count { ending } else { Ending::More })
    };
    stream::iter((0..count).map(piece)).boxed()
}

impl Consensus {
    /// Keeps the view fresh whenever Raft does not: always on a node without the ledger role.
    pub(crate) async fn mirror(self: Arc<Self>) {
        let mut patience = PATIENCE;
        loop {
            let mut members = self.member_addresses();
            members.shuffle(&mut rand::rng());
            let leader = self.post.leader.newest().map(|lead| lead.seat.address);
            members.sort_by_key(|address| Some(address) == leader.as_ref());
            for turn in 0..2 * members.len() {
                let (address, insists) = (&members[turn % members.len()], turn >= members.len());
                if self.needs_feed() {
                    match self.follow(address, insists, &mut patience).await {
                        Ok(true) => break,
                        Ok(false) => {}
                        Err(error) => tracing::debug!(address, error, "the ledger's feed broke"),
                    }
                }
            }
            let latest = Instant::now() + LEADERLESS_INTERVAL;
            sleep(RETRY_INTERVAL).await;
            while !self.post.leader.is_answering() && Instant::now() < latest {
                sleep(RETRY_INTERVAL / 4).await;
            }
        }
    }

    fn needs_feed(&self) -> bool {
        !self.post.node.roles.ledger || (self.post.is_left_out() && self.post.leader.is_answering())
    }

    /// Follows one member until it stops or is not needed. Returns whether it brought anything.
    async fn follow(
        &self,
        address: &str,
        insists: bool,
        patience: &mut Duration,
    ) -> Result<bool, Box<dyn Error + Send + Sync>> {
        let replica = &self.post.replica;
        let mut state = State::clone(&replica.view());
        let seen = state.revision;
        let mut pieces = self.post.peers.stream(address, &Follow { seen, insists }, 2 * MAX_PATIENCE);
        let mut whole = Vec::new();
        while self.needs_feed() {
            let next = timeout(*patience, pieces.next()).await;
            let Some(piece) = next.inspect_err(|_| *patience = MAX_PATIENCE.min(2 * *patience))? else { break };
            let (bytes, ending) = piece?;
            *patience = PATIENCE.max(patience.mul_f32(0.9));
            whole.extend_from_slice(&bytes);
            match ending {
                Ending::More => {}
                Ending::Requests => {
                    let requests = postcard::from_bytes(&std::mem::take(&mut whole))?;
                    replica::advance(replica, &mut state, requests).await?;
                }
                Ending::Snapshot => {
                    let (replica, whole) = (replica.clone(), std::mem::take(&mut whole));
                    let install = move || postcard::from_bytes(&whole).inspect(|state| replica.publish(state, &[]));
                    state = spawn_blocking(install).await??;
                }
            }
        }
        Ok(state.revision > seen)
    }
}

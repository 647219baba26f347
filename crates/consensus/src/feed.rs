//! Mirroring: a member streams the requests that it applies, and a node outside Raft applies them too.

use crate::replica::{self, Replica};
use crate::{Consensus, member::Post};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{Revision, State};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use std::{error::Error, sync::Arc, time::Duration};
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};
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

/// Anything larger goes in pieces, so that a slow link is not taken for a silent one.
const PIECE_BYTES: usize = 256 << 10;

/// How long an encoded snapshot is kept for other mirrors that start at about the same time.
const SNAPSHOT_KEPT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Follow {
    seen: Revision,
    /// False until every member has been asked for the requests alone.
    takes_snapshot: bool,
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

type SharedSnapshot = Arc<Mutex<Option<(Revision, Bytes)>>>;

struct Subscriber {
    post: Arc<Post>,
    shared: SharedSnapshot,
    follow: Follow,
    not_before: Instant,
    encoding: Option<JoinHandle<Option<(Revision, Bytes)>>>,
}

pub fn serve(post: Arc<Post>, routes: &mut net::Routes) {
    let shared = SharedSnapshot::default();
    routes.handle_stream(move |follow: Follow| {
        let (post, shared) = (post.clone(), shared.clone());
        let subscriber = Subscriber { post, shared, follow, not_before: Instant::now(), encoding: None };
        stream::unfold(subscriber, |mut subscriber| async { Some((subscriber.next().await?, subscriber)) })
            .flat_map(|(bytes, ending)| in_pieces(bytes, ending))
    });
}

impl Subscriber {
    /// `None` sends the mirror elsewhere.
    async fn next(&mut self) -> Option<(Bytes, Ending)> {
        let (replica, seen) = (self.post.replica.clone(), self.follow.seen);
        let idle = Some((Bytes::new(), Ending::More));
        if !self.post.is_in_touch() {
            return None;
        }
        if let Some(encoding) = &mut self.encoding {
            let Ok(encoded) = timeout(IDLE_INTERVAL, encoding).await else { return idle };
            let (revision, bytes) = encoded.ok()??;
            (self.follow.seen, self.encoding) = (revision, None);
            return Some((bytes, Ending::Snapshot));
        }
        if timeout(IDLE_INTERVAL, replica.reach(seen.next())).await.is_err() {
            return idle;
        }
        if Instant::now() < self.not_before {
            sleep_until(self.not_before).await;
        }
        self.not_before = Instant::now() + BATCH_INTERVAL;
        match replica.requests_after(seen) {
            Some(requests) => {
                self.follow.seen.0 += requests.len() as u64;
                Some((postcard::to_stdvec(&requests).ok()?.into(), Ending::Requests))
            }
            None if self.follow.takes_snapshot => {
                self.encoding = Some(tokio::spawn(snapshot(replica, self.shared.clone())));
                idle
            }
            None => None,
        }
    }
}

/// An encoded state from which the feed can go on.
async fn snapshot(replica: Arc<Replica>, shared: SharedSnapshot) -> Option<(Revision, Bytes)> {
    let mut kept = shared.lock().await;
    if kept.as_ref().is_none_or(|(revision, _)| replica.requests_after(*revision).is_none()) {
        let state = State::clone(&replica.view());
        let encode = move || Some((state.revision, postcard::to_stdvec(&state).ok()?.into()));
        *kept = spawn_blocking(encode).await.ok()?;
        let shared = shared.clone();
        tokio::spawn(async move {
            sleep(SNAPSHOT_KEPT).await;
            shared.lock().await.take();
        });
    }
    kept.clone()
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
            for turn in 0..2 * members.len() {
                let (address, takes_snapshot) = (&members[turn % members.len()], turn >= members.len());
                if self.needs_feed() {
                    match self.follow(address, takes_snapshot, &mut patience).await {
                        Ok(true) => break,
                        Ok(false) => {}
                        Err(error) => tracing::debug!(address, error, "the ledger's feed broke"),
                    }
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn needs_feed(&self) -> bool {
        !self.post.node.roles.ledger || (self.post.is_left_out() && self.post.leader.is_answering())
    }

    /// Follows one member until it stops or is not needed. Returns whether it brought anything.
    async fn follow(
        &self,
        address: &str,
        takes_snapshot: bool,
        patience: &mut Duration,
    ) -> Result<bool, Box<dyn Error + Send + Sync>> {
        let replica = &self.post.replica;
        let mut state = State::clone(&replica.view());
        let seen = state.revision;
        let mut pieces = self.post.peers.stream(address, &Follow { seen, takes_snapshot }, 2 * MAX_PATIENCE);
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

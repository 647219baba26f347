//! The feed: a member streams the requests that it applies, for nodes outside Raft to apply too (`mirror`).
//!
//! Hundreds of mirrors can ask for more than a link carries, and Raft's own messages share the members' links. So the
//! leader feeds only those that no other member will, large messages leave each node one at a time, and mirrors that
//! would wait long for one are sent to one another. A feed has only what is committed, so it does not matter which node
//! a mirror hears it from.

use crate::messages::BASE_TIMEOUT;
use crate::node::LocalNode;
use crate::node::incoming::{Cursor, Ending, Heading, Piece};
use crate::node::relays::{Need, Referral, Relays, SHARED_FOR, Ticket};
use crate::types::Encoded;
use bytes::Bytes;
use corvid::B256;
use futures::future::OptionFuture;
use futures::stream::{self, StreamExt};
use ledger::{Generation, Revision, State};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{Mutex, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// A node with nothing to send says so this often.
pub const IDLE_INTERVAL: Duration = Duration::from_millis(150);

/// The least time between two batches to one mirror, for each mirror that this node feeds. So however many there are,
/// and however busy the ledger, a node sends at most 1,000 batches a second that nobody is waiting for.
const BATCH_SPACING: Duration = Duration::from_millis(1);

/// Anything larger waits its turn.
const LARGE_BYTES: usize = 256 << 10;

/// The most that one message has of several requests. So a slow relay holds a mirror up only for that much.
const BATCH_BYTES: usize = 1 << 20;

/// A mirror that would have its turn for requests within this time is not sent to another. A wary one waits for
/// [`BASE_TIMEOUT`], and no longer, so that a tree whose root has failed forms again.
const SHORT_WAIT: Duration = Duration::from_millis(50);

/// A message goes in pieces, so that a slow link is not taken for a silent one.
const PIECE_BYTES: usize = 32 << 10;

/// The rate of one node's large messages of each kind to all its mirrors together: half of a gigabit link.
const LARGE_BYTES_PER_SECOND: f64 = 62.5e6;

/// How far a timer may run late without lowering that rate.
const TIMER_SLACK: Duration = Duration::from_millis(2);

/// A saved state that has missed more is given up for a snapshot, which mirrors can pass to one another.
pub const MAX_MISSED_BYTES: usize = 2 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Follow {
    /// A random number, by which the mirror can [`Hurry`] this feed.
    pub id: u64,
    pub seen: Revision,
    /// That of the state which it has seen.
    pub generation: Generation,
    pub asks: Asks,
    /// Where the mirror would pass a large message on.
    pub address: String,
    /// Whether it would rather have its first message from a member: see `patience`.
    pub is_wary: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Asks {
    /// A member that does not lead, for requests alone.
    Follower,
    /// Any member, for a snapshot if need be.
    Member,
    /// The mirror that it was sent to, for one message.
    Relay(Ticket),
}

impl Asks {
    pub fn ticket(self) -> Option<Ticket> {
        if let Self::Relay(ticket) = self { Some(ticket) } else { None }
    }

    /// A relay gives no whole state for requests that it lacks, since the member has those.
    fn takes_snapshot(self) -> bool {
        self == Self::Member || self.ticket().is_some_and(|ticket| ticket.need == Need::Snapshot)
    }
}

impl net::Call for Follow {
    const NAME: &'static str = "ledger.follow";
    type Reply = Piece;
}

/// Someone on the mirror is waiting for this revision, so its feed is not to be held back until that is sent.
#[derive(Serialize, Deserialize)]
pub struct Hurry {
    pub feed: u64,
    pub revision: Revision,
}

impl net::Call for Hurry {
    const NAME: &'static str = "ledger.hurry";
    type Reply = ();
}

/// Asks for what a saved state has missed, through `confirmed` at least, and for the lineage that it must then have.
#[derive(Serialize, Deserialize)]
pub struct CatchUp {
    pub seen: Revision,
    pub confirmed: Revision,
}

impl net::Call for CatchUp {
    const NAME: &'static str = "ledger.catch_up";
    type Reply = Option<(Vec<Encoded>, B256)>;
}

#[derive(Clone)]
struct Update {
    heading: Heading,
    bytes: Bytes,
}

impl Heading {
    fn of_requests(seen: Revision, requests: &[Encoded]) -> Self {
        Self { need: Need::Requests, serves: seen..Revision(seen.0 + requests.len() as u64) }
    }
}

impl Update {
    fn of_requests(seen: Revision, requests: &[Encoded]) -> Option<Self> {
        Some(Self { heading: Heading::of_requests(seen, requests), bytes: postcard::to_stdvec(requests).ok()?.into() })
    }

    fn of_state(state: &State) -> Option<Self> {
        let heading = Heading { need: Need::Snapshot, serves: Revision(0)..state.revision };
        Some(Self { heading, bytes: postcard::to_stdvec(state).ok()?.into() })
    }

    fn in_pieces(self) -> Vec<Piece> {
        let Self { heading, bytes } = self;
        let (count, is_snapshot) = (bytes.len().div_ceil(PIECE_BYTES).max(1), heading.need == Need::Snapshot);
        let ending = if is_snapshot { Ending::Snapshot } else { Ending::Requests };
        let begins = (is_snapshot || count > 1).then(|| (Bytes::new(), Ending::Begins(heading)));
        let piece = |nth: usize| {
            let range = nth * PIECE_BYTES..bytes.len().min((nth + 1) * PIECE_BYTES);
            (bytes.slice(range), if nth + 1 == count { ending.clone() } else { Ending::More })
        };
        begins.into_iter().chain((0..count).map(piece)).collect()
    }
}

/// What a node's subscribers share.
struct Outlet {
    local: Arc<LocalNode>,
    /// When the next large message may leave, by its [`Need`]. So no reader waits for the snapshots of nodes that start.
    free_at: [parking_lot::Mutex<Instant>; 2],
    snapshot: Mutex<Option<Update>>,
    relays: parking_lot::Mutex<Relays>,
    /// By each feed's ID, the revision that its mirror is waiting for.
    feeds: parking_lot::Mutex<BTreeMap<u64, watch::Sender<Revision>>>,
}

struct Subscriber {
    outlet: Arc<Outlet>,
    follow: Follow,
    not_before: Instant,
    demanded: watch::Receiver<Revision>,
    /// The message that is being passed on as it arrives, if any.
    relayed: Option<(Need, Cursor)>,
    /// The large message that waits its turn, if any. In a task, so that a stalled mirror holds up no other.
    large: JoinSet<Option<Result<Update, Referral>>>,
    is_over: bool,
}

pub fn serve(local: Arc<LocalNode>, routes: &mut net::Routes) {
    let (snapshot, relays, feeds) = Default::default();
    let free_at = [Instant::now(); 2].map(Into::into);
    let outlet = Arc::new(Outlet { local, free_at, snapshot, relays, feeds });
    let (hurried, asked) = (outlet.clone(), outlet.clone());
    routes.handle(move |Hurry { feed, revision }| {
        hurried.feeds.lock().get(&feed).inspect(|demanded| _ = demanded.send(revision));
        std::future::ready(())
    });
    routes.handle(move |call: CatchUp| asked.clone().missed(call));
    routes.handle_stream(move |follow: Follow| {
        let subscriber = Subscriber::new(outlet.clone(), follow);
        stream::unfold(subscriber, |mut subscriber| async { Some((subscriber.next().await?, subscriber)) })
            .flat_map(stream::iter)
    });
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.outlet.feeds.lock().remove(&self.follow.id);
    }
}

impl Subscriber {
    fn new(outlet: Arc<Outlet>, follow: Follow) -> Self {
        let (hurry, demanded) = watch::channel(Revision(0));
        outlet.feeds.lock().insert(follow.id, hurry);
        Self {
            outlet,
            follow,
            not_before: Instant::now(),
            demanded,
            relayed: None,
            large: JoinSet::new(),
            is_over: false,
        }
    }

    /// `None` sends the mirror elsewhere.
    async fn next(&mut self) -> Option<Vec<Piece>> {
        let (LocalNode { replica, incoming, ticket, .. }, Follow { seen, asks, .. }) =
            (&*self.outlet.local, &self.follow);
        let (seen, asks) = (*seen, *asks);
        let idle = Some(vec![(Bytes::new(), Ending::More)]);
        // Two generations that have one number also have the same revisions.
        let (own, theirs) = (replica.view().record.generation, self.follow.generation);
        if self.is_over || (own.number == theirs.number && own != theirs) || !self.outlet.serves(asks) {
            return None;
        }
        if let Some((need, cursor)) = &mut self.relayed {
            let piece = cursor.next().await?;
            let begins = book(&mut self.outlet.free_at[*need as usize].lock(), piece.0.len());
            sleep_until(begins).await;
            return Some(vec![piece]);
        }
        if !self.large.is_empty() {
            let Ok(turn) = timeout(IDLE_INTERVAL, self.large.join_next()).await else { return idle };
            return match turn?.ok()?? {
                Ok(update) => Some(self.send(update)),
                Err(referral) => {
                    self.is_over = true;
                    Some(vec![(postcard::to_stdvec(&referral).ok()?.into(), Ending::Referral)])
                }
            };
        }
        let relayed = asks.ticket().map(async |Ticket { need, .. }| (need, incoming.find(need, seen).await));
        tokio::select! {
            biased;
            Some(relayed) = OptionFuture::from(relayed) => {
                self.relayed = Some(relayed);
                return Some(Vec::new());
            }
            _ = replica.reach(seen.next()) => {}
            () = sleep(IDLE_INTERVAL) => {
                return idle.filter(|_| asks.ticket().is_none_or(|theirs| theirs.may_wait_behind(*ticket.lock())));
            }
        }
        if Instant::now() < self.not_before {
            timeout_at(self.not_before, self.demanded.wait_for(|&demanded| demanded > seen)).await.ok();
        }
        match replica.requests_after(seen).map(first_batch) {
            Some(requests) if bytes_of(&requests) <= LARGE_BYTES => {
                self.not_before = Instant::now() + BATCH_SPACING * self.outlet.feeds.lock().len() as u32;
                Some(self.send(Update::of_requests(seen, &requests)?))
            }
            None if !asks.takes_snapshot() => None,
            requests => {
                self.large.spawn(self.outlet.clone().in_turn(self.follow.clone(), requests));
                idle
            }
        }
    }

    fn send(&mut self, update: Update) -> Vec<Piece> {
        (self.follow.seen, self.follow.is_wary) = (update.heading.serves.end, false);
        self.is_over = self.follow.asks.ticket().is_some();
        update.in_pieces()
    }
}

impl Outlet {
    fn serves(&self, asks: Asks) -> bool {
        let local = &self.local;
        let leads = || local.leader.newest().is_some_and(|lead| lead.info.name == local.node.name);
        match asks {
            Asks::Follower => local.is_in_touch() && !leads(),
            Asks::Member => local.is_in_touch(),
            Asks::Relay(_) => true,
        }
    }

    /// The `requests`, or else a snapshot, once those before it have had their time on the link. Or whom to ask for it.
    async fn in_turn(
        self: Arc<Self>,
        follow: Follow,
        requests: Option<Vec<Encoded>>,
    ) -> Option<Result<Update, Referral>> {
        let Some(requests) = requests else {
            let update = self.snapshot(follow.seen).await?;
            return Some(self.await_turn(&follow, update.heading.clone(), update.bytes.len()).await.map(|()| update));
        };
        Some(match self.await_turn(&follow, Heading::of_requests(follow.seen, &requests), bytes_of(&requests)).await {
            Ok(()) => Ok(spawn_blocking(move || Update::of_requests(follow.seen, &requests)).await.ok()??),
            Err(referral) => Err(referral),
        })
    }

    /// Waits until the message leaves this node, for the mirror itself or for the root of its tree.
    async fn await_turn(
        &self,
        follow: &Follow,
        Heading { need, serves }: Heading,
        bytes: usize,
    ) -> Result<(), Referral> {
        let (begins, referral) = {
            let (mut free_at, now) = (self.free_at[need as usize].lock(), Instant::now());
            let is_soon = match need {
                _ if follow.is_wary => *free_at <= now + BASE_TIMEOUT,
                Need::Requests => *free_at <= now + SHORT_WAIT,
                Need::Snapshot => false,
            };
            let (mut relays, step) = (self.relays.lock(), follow.seen..serves.end);
            let takes_referral = !is_soon && follow.asks.ticket().is_none();
            let (begins, referral) = relays.place(&follow.address, need, step, takes_referral, now.max(*free_at));
            (if referral.is_some() { begins } else { book(&mut free_at, bytes) }, referral)
        };
        sleep_until(begins).await;
        referral.map_or(Ok(()), Err)
    }

    async fn missed(self: Arc<Self>, CatchUp { seen, confirmed }: CatchUp) -> <CatchUp as net::Call>::Reply {
        self.serves(Asks::Member).then_some(())?;
        self.local.replica.reach(confirmed).await;
        let (requests, lineage) = self.local.replica.missed_since(seen, MAX_MISSED_BYTES)?;
        let begins = book(&mut self.free_at[Need::Requests as usize].lock(), bytes_of(&requests));
        sleep_until(begins).await;
        Some((requests, lineage))
    }

    /// An encoded state, past `seen`, from which the feed can go on.
    async fn snapshot(self: &Arc<Self>, seen: Revision) -> Option<Update> {
        let (mut kept, replica) = (self.snapshot.lock().await, &self.local.replica);
        let revision = kept.as_ref().map(|kept| kept.heading.serves.end);
        if revision.is_none_or(|revision| revision <= seen || replica.requests_after(revision).is_none()) {
            let state = State::clone(&replica.view_to_send());
            *kept = spawn_blocking(move || Update::of_state(&state)).await.ok()?;
            kept.as_ref().inspect(|kept| replica.note_state_bytes(kept.bytes.len()));
            let this = self.clone();
            tokio::spawn(async move {
                sleep(SHARED_FOR).await;
                this.snapshot.lock().await.take();
            });
        }
        kept.clone()
    }
}

fn bytes_of(requests: &[Encoded]) -> usize {
    requests.iter().map(|request| request.0.len()).sum()
}

/// As many of the first as one message takes, and at least one.
fn first_batch(mut requests: Vec<Encoded>) -> Vec<Encoded> {
    let mut bytes = 0;
    let overflows = |request: &Encoded| {
        bytes += request.0.len();
        bytes > BATCH_BYTES
    };
    let fit = requests.iter().position(overflows).unwrap_or(requests.len());
    requests.truncate(fit.max(1));
    requests
}

/// Books the link for `bytes`, and gives the time at which they may leave.
fn book(free_at: &mut Instant, bytes: usize) -> Instant {
    let begins = (Instant::now() - TIMER_SLACK).max(*free_at);
    *free_at = begins + Duration::from_secs_f64(bytes as f64 / LARGE_BYTES_PER_SECOND);
    begins
}

//! The feed: a member streams the requests that it applies, for nodes outside Raft to apply too (`mirror`).
//!
//! Hundreds of mirrors can ask for more than a link carries, and Raft's own messages share the members' links. So the
//! leader feeds only those that no other member will, large messages leave each node one at a time, and mirrors that
//! need one at about the same time are sent to one another. Whatever any node has applied is committed, so it does not
//! matter which a mirror hears it from.

use crate::node::LocalNode;
use crate::node::incoming::{Cursor, Ending, Piece};
use crate::node::relays::{Need, Relays, SHARED_FOR, Ticket};
use crate::types::Encoded;
use bytes::Bytes;
use corvid::B256;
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

/// A message goes in pieces, so that a slow link is not taken for a silent one.
const PIECE_BYTES: usize = 32 << 10;

/// The rate of one node's large messages to all its mirrors together: half of a gigabit link.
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
    /// Where the mirror would pass a large message on. Without it, the mirror is not sent to another either.
    pub address: Option<String>,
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

    fn in_pieces(self) -> Vec<Piece> {
        let Self { revision, bytes, ending } = self;
        let heading = (ending == Ending::Snapshot).then(|| (Bytes::new(), Ending::SnapshotBegins(revision)));
        let count = bytes.len().div_ceil(PIECE_BYTES).max(1);
        let piece = |nth: usize| {
            let range = nth * PIECE_BYTES..bytes.len().min((nth + 1) * PIECE_BYTES);
            (bytes.slice(range), if nth + 1 == count { ending } else { Ending::More })
        };
        heading.into_iter().chain((0..count).map(piece)).collect()
    }
}

/// What a node's subscribers share.
struct Outlet {
    local: Arc<LocalNode>,
    /// When the next large message may leave. The lock is fair, so it is also their queue.
    free_at: Mutex<Instant>,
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
    relayed: Cursor,
    /// The large message that waits its turn, if any. In a task, so that a stalled mirror holds up no other.
    large: JoinSet<Option<Update>>,
    is_over: bool,
}

pub fn serve(local: Arc<LocalNode>, routes: &mut net::Routes) {
    let (snapshot, relays, feeds) = Default::default();
    let outlet = Arc::new(Outlet { local, free_at: Mutex::new(Instant::now()), snapshot, relays, feeds });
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
        let (not_before, relayed) = (Instant::now(), Cursor::default());
        Self { outlet, follow, not_before, demanded, relayed, large: JoinSet::new(), is_over: false }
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
        if !self.large.is_empty() {
            let Ok(update) = timeout(IDLE_INTERVAL, self.large.join_next()).await else { return idle };
            return Some(self.send(update?.ok()??));
        }
        let is_relaying = self.relayed.has_begun();
        tokio::select! {
            biased;
            piece = incoming.next_piece(seen, &mut self.relayed), if asks.ticket().is_some() && asks.takes_snapshot() => {
                self.is_over = piece.1 == Ending::Snapshot;
                take_turn(&mut *self.outlet.free_at.lock().await, piece.0.len()).await;
                return Some(vec![piece]);
            }
            _ = replica.reach(seen.next()), if !is_relaying => {}
            () = sleep(IDLE_INTERVAL) => {
                return idle.filter(|_| asks.ticket().is_none_or(|theirs| theirs.may_wait_behind(*ticket.lock())));
            }
        }
        if Instant::now() < self.not_before {
            timeout_at(self.not_before, self.demanded.wait_for(|&demanded| demanded > seen)).await.ok();
        }
        self.not_before = Instant::now() + BATCH_SPACING * self.outlet.feeds.lock().len() as u32;
        let (need, end) = match replica.requests_after(seen) {
            Some(requests) if requests.iter().map(|request| request.0.len()).sum::<usize>() <= LARGE_BYTES => {
                return Some(self.send(Update::of_requests(seen, &requests)?));
            }
            Some(requests) => (Need::Requests, Revision(seen.0 + requests.len() as u64)),
            None if asks.takes_snapshot() => (Need::Snapshot, replica.revision()),
            None => return None,
        };
        let place = |address: &String| self.outlet.relays.lock().place(address, need, seen..end);
        if let Some(referral) = self.follow.address.as_ref().and_then(place) {
            self.is_over = true;
            return Some(vec![(postcard::to_stdvec(&referral).ok()?.into(), Ending::Referral)]);
        }
        self.large.spawn(self.outlet.clone().in_turn(seen, asks));
        idle
    }

    fn send(&mut self, update: Update) -> Vec<Piece> {
        (self.follow.seen, self.is_over) = (update.revision, self.follow.asks.ticket().is_some());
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

    /// The large message for a mirror that has `seen`, once those before it have had their time on the link.
    async fn in_turn(self: Arc<Self>, seen: Revision, asks: Asks) -> Option<Update> {
        let mut free_at = self.free_at.lock().await;
        let update = match self.local.replica.requests_after(seen) {
            Some(requests) => spawn_blocking(move || Update::of_requests(seen, &requests)).await.ok()??,
            None if asks.takes_snapshot() => self.snapshot(seen).await?,
            None => return None,
        };
        take_turn(&mut free_at, update.bytes.len()).await;
        Some(update)
    }

    async fn missed(self: Arc<Self>, CatchUp { seen, confirmed }: CatchUp) -> <CatchUp as net::Call>::Reply {
        self.serves(Asks::Member).then_some(())?;
        self.local.replica.reach(confirmed).await;
        let (requests, lineage) = self.local.replica.missed_since(seen, MAX_MISSED_BYTES)?;
        take_turn(&mut *self.free_at.lock().await, requests.iter().map(|request| request.0.len()).sum()).await;
        Some((requests, lineage))
    }

    /// An encoded state, past `seen`, from which the feed can go on.
    async fn snapshot(self: &Arc<Self>, seen: Revision) -> Option<Update> {
        let (mut kept, replica) = (self.snapshot.lock().await, &self.local.replica);
        if kept.as_ref().is_none_or(|kept| kept.revision <= seen || replica.requests_after(kept.revision).is_none()) {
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

/// Waits until the link is free, and books it for `bytes`.
async fn take_turn(free_at: &mut Instant, bytes: usize) {
    sleep_until(*free_at).await;
    let begins = (Instant::now() - TIMER_SLACK).max(*free_at);
    *free_at = begins + Duration::from_secs_f64(bytes as f64 / LARGE_BYTES_PER_SECOND);
}

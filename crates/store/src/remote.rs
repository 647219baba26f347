//! Has another node do a piece of work, and finds another way if that node fails or is slow.

use crate::hedging::{Hedges, Winner};
use futures::future::{self, FusedFuture, FutureExt};
use ledger::{Ledger, Node, NodeName, State, View};
use net::{CallError, PULSE_INTERVAL, Peers, Pulse};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::Instant;

/// How long a node may take over one call, even if it shows that it is working, for each [`Patience`]. A busy holder
/// shares its time among all scans, so they end together. Giving them up would send each caller to fetch its files.
const CALL_TIMEOUTS: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(300)];

/// A node is not called while a call whose work was begun another way has had no sign from it for this long.
const STALLED: Duration = PULSE_INTERVAL.saturating_mul(3);

/// A node that is silent for this long has missed a pulse, and is examined.
const DOUBTFUL: Duration = PULSE_INTERVAL.saturating_add(Duration::from_millis(10));

/// How long look-ups prefer other holders to one that another's prompt answer has overtaken.
const PASSED_OVER_FOR: Duration = Duration::from_secs(2);

/// A scan that takes so long is logged with its node, since whole jobs may be waiting for that one.
const NOTABLY_SLOW: Duration = Duration::from_secs(10);

/// An error in a call's reply.
pub trait RemoteError: std::fmt::Display {
    /// Whether doing the work another way would give the same.
    fn is_final(&self) -> bool;
}

#[derive(Debug, thiserror::Error)]
#[error("this node's view of the ledger is behind")]
pub struct Behind;

/// How long a node may be silent: a scan costs far more than a look-up when it is made away from its files.
#[derive(Clone, Copy)]
pub enum Patience {
    LookUp,
    Scan,
}

/// What has been heard of one call.
#[derive(Default)]
struct Signs {
    pulse: Pulse,
    has_failed: AtomicBool,
}

/// The calls that have been made for one piece of work, in order.
#[derive(Clone, Default)]
pub(crate) struct Attempts<'a>(Vec<(&'a Node, Arc<Signs>)>);

impl<'a> Attempts<'a> {
    /// With one more, which begins now.
    pub fn and(mut self, node: &'a Node) -> Self {
        self.0.push((node, Arc::default()));
        self
    }

    pub fn have_tried(&self, node: &Node) -> bool {
        self.0.iter().any(|(tried, _)| tried.info.name == node.info.name)
    }

    /// Returns at once if none is under way. It counts in steps, so that a pause of this node is not taken for their silence.
    ///
    /// The wait is short once each silent node `is_gone`.
    pub async fn until_silent_for(&self, limit: Duration, is_gone: impl Fn(&NodeName) -> bool) {
        let mut counted = Duration::ZERO;
        let is_long = |silence| {
            silence >= limit || (silence >= STALLED && self.under_way().all(|(node, _)| is_gone(&node.info.name)))
        };
        while let Some(silence) = self.silence().filter(|&silence| !is_long(silence.min(counted))) {
            tokio::time::sleep(PULSE_INTERVAL).await;
            counted = counted.min(silence) + PULSE_INTERVAL;
        }
    }

    /// For how long none has shown that it is working, if any is under way.
    fn silence(&self) -> Option<Duration> {
        self.under_way().map(|(_, signs)| signs.pulse.silence()).min()
    }

    fn under_way(&self) -> impl Iterator<Item = &(&'a Node, Arc<Signs>)> {
        self.0.iter().filter(|(_, signs)| !signs.has_failed.load(Relaxed))
    }
}

#[derive(Clone)]
pub struct Remote {
    pub ledger: Arc<dyn Ledger>,
    peers: Peers,
    /// For each [`Patience`].
    silences: [Duration; 2],
    /// For each node, one call whose work was begun another way, until the node is heard again.
    overtaken: Arc<Mutex<HashMap<NodeName, Weak<Signs>>>>,
    /// When each node was last at work on a look-up that another holder answered first.
    outrun: Arc<Mutex<HashMap<NodeName, Instant>>>,
    calls: Arc<AtomicU64>,
}

impl Remote {
    /// `silences` has one for each [`Patience`].
    pub fn new(ledger: Arc<dyn Ledger>, peers: Peers, silences: [Duration; 2]) -> Self {
        Self { ledger, peers, silences, overtaken: Arc::default(), outrun: Arc::default(), calls: Arc::default() }
    }

    pub fn here(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    /// How many calls it has begun.
    pub fn calls(&self) -> u64 {
        self.calls.load(Relaxed)
    }

    /// Gives `node`'s reply, or the result of `otherwise` if that fails or is no other node. Both do the same work.
    ///
    /// If the node is silent for too long, `otherwise` starts, and the first to finish counts. The call then goes on until the
    /// node is heard again. So only the first to meet a paused node wait for it, and not all until it is listed as down.
    pub async fn call_or<C, T, E: RemoteError>(
        &self,
        node: Option<&Node>,
        call: impl FnOnce() -> C,
        patience: Patience,
        otherwise: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E>
    where
        C: net::Call<Reply = Result<T, E>>,
    {
        match node.filter(|node| node.info.name != *self.here() && !self.is_stalled(&node.info.name, patience)) {
            Some(node) => self.race(&Attempts::default().and(node), (call(), 1), patience, false, otherwise).await,
            None => otherwise.await,
        }
    }

    /// Makes the last of `attempts`, which reads so many `pages`. `otherwise` starts if that fails, or if all of them are silent
    /// and the retry budget allows it.
    ///
    /// If it `may_be_outrun`, since the other way costs no more, that also starts beside a node that is at work and slow.
    pub(crate) async fn race<C, T, E: RemoteError>(
        &self,
        attempts: &Attempts<'_>,
        (call, pages): (C, u64),
        patience: Patience,
        may_be_outrun: bool,
        otherwise: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E>
    where
        C: net::Call<Reply = Result<T, E>>,
    {
        let (node, signs) = attempts.0.last().expect("a node was chosen");
        self.calls.fetch_add(1, Relaxed);
        let (_waiting, began) = (runtime::Activity::Peer.begin(), Instant::now());
        let (address, limit) = (node.info.callee(), CALL_TIMEOUTS[patience as usize]);
        let mut there = Box::pin(ask(self.peers.clone(), address, call, signs.clone(), limit)).fuse();
        let doubt_if_silent = || {
            if signs.pulse.silence() >= DOUBTFUL {
                self.ledger.vitals().slow_peers.doubt(&node.info.name);
            }
        };
        let judged = (&mut there).map(|reply| {
            doubt_if_silent();
            let cause = match reply {
                Ok(Err(error)) if !error.is_final() => error.to_string(),
                Ok(answer) => return Ok(answer),
                Err(error) => error.to_string(),
            };
            tracing::debug!(node = %node.info.name, call = C::NAME, cause, "a call failed, and its work is done another way");
            signs.has_failed.store(true, Relaxed);
            Err(())
        });
        let mut is_watched = false;
        // From its start, since the other way may lead to the same node.
        let otherwise = async {
            doubt_if_silent();
            is_watched = self.watch(&node.info.name, signs);
            Ok(otherwise.await)
        };
        let ways = vec![judged.left_future(), otherwise.right_future()];
        let (budget, silence) = (&self.ledger.vitals().retries, self.silences[patience as usize]);
        // Work may take twice as long as a silence.
        let hedges = Hedges { budget, pages, patience: silence, usual_time: 2 * silence };
        let overdue = |time: Duration| time.saturating_sub(silence) * u32::from(may_be_outrun);
        // Only a doubt leads to the probes that can show it to be gone.
        let is_free = |_| {
            doubt_if_silent();
            is_gone(&*self.ledger, &node.info.name)
        };
        let first = hedges.race(ways, |time| attempts.silence().unwrap_or_default().max(overdue(time)), is_free).await;
        let Winner { result, nth, is_prompt, .. } = first.expect("the other way always ends the race");
        let is_at_work = || !signs.has_failed.load(Relaxed) && signs.pulse.silence() < STALLED;
        if may_be_outrun && nth > 0 && is_prompt && is_at_work() {
            self.outrun.lock().insert(node.info.name.clone(), Instant::now());
        }
        if matches!(patience, Patience::Scan) && began.elapsed() >= NOTABLY_SLOW {
            let seconds = began.elapsed().as_secs_f32();
            tracing::info!(node = %node.info.name, call = C::NAME, seconds, "a call was slow");
        }
        if is_watched && !there.is_terminated() {
            let heard = until_heard(signs.clone()).boxed();
            tokio::spawn(async move { drop(future::select(there, heard).await) });
        }
        result
    }

    /// Whether this call is now the one by which the node is judged.
    fn watch(&self, node: &NodeName, signs: &Arc<Signs>) -> bool {
        let mut overtaken = self.overtaken.lock();
        let watched = overtaken.entry(node.clone()).or_default();
        (watched.strong_count() == 0).then(|| *watched = Arc::downgrade(signs)).is_some()
    }

    /// Whether the node has already been silent for as long as a new call would wait, or is too slow for a look-up.
    pub(crate) fn is_stalled(&self, node: &NodeName, patience: Patience) -> bool {
        let least = STALLED.max(self.silences[patience as usize]);
        let was_outrun = || self.outrun.lock().get(node).is_some_and(|at| at.elapsed() < PASSED_OVER_FOR);
        if matches!(patience, Patience::LookUp) && (self.ledger.vitals().slow_peers.includes(node) || was_outrun()) {
            return true;
        }
        self.overtaken.lock().get(node).and_then(Weak::upgrade).is_some_and(|signs| signs.pulse.silence() >= least)
    }

    /// Whether a silent node is listed as down by now. A look-up also gives up one that does not even answer probes.
    pub(crate) fn is_gone(&self, node: &NodeName, patience: Patience) -> bool {
        match patience {
            Patience::LookUp => is_gone(&*self.ledger, node),
            Patience::Scan => !self.ledger.view().nodes.is_up(node),
        }
    }

    /// Waits up to `limit` for this node to learn what a caller's view already had.
    ///
    /// One that is starting does not wait. It is listed as up before it has the ledger, and another node will answer sooner.
    pub async fn view_with(&self, limit: Duration, has: impl Fn(&State) -> bool) -> Result<View, Behind> {
        let is_starting = self.ledger.vitals().incarnation() == Default::default();
        let caught_up = async {
            let mut view = self.ledger.view();
            while !has(&view) {
                view = self.ledger.view_after(view.revision).await;
            }
            view
        };
        tokio::time::timeout(if is_starting { Duration::ZERO } else { limit }, caught_up).await.map_err(|_| Behind)
    }
}

/// Whether `node` is listed as down, or answers no probes. That is never said of most nodes, so it costs nothing to leave it.
pub(crate) fn is_gone(ledger: &dyn Ledger, node: &NodeName) -> bool {
    ledger.vitals().slow_peers.includes(node) || !ledger.view().nodes.is_up(node)
}

async fn ask<C: net::Call>(
    peers: Peers,
    address: String,
    call: C,
    signs: Arc<Signs>,
    limit: Duration,
) -> Result<C::Reply, CallError> {
    peers.upload(&address, &call, &[], &signs.pulse, limit).await
}

async fn until_heard(signs: Arc<Signs>) {
    loop {
        tokio::time::sleep(PULSE_INTERVAL).await;
        if signs.pulse.silence() < STALLED {
            return;
        }
    }
}

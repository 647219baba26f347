//! This node's newest state, whether Raft or the feed brought it, and the requests that led up to it.

use crate::types::Encoded;
use corvid::B256;
use ledger::{Outcome, Refusal, Revision, State, View, stored::Versioned};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};
use tokio::sync::watch;

/// The most recent requests that are kept for mirrors, in number and in bytes. One further behind gets a snapshot.
///
/// Those after a snapshot that was sent are kept in any number, and in as many bytes as it has. Its mirror would otherwise
/// need another when it has come, and on a narrow link would never get past that.
const RECENT_REQUESTS: usize = 30_000;
const RECENT_BYTES: usize = 64 << 20;

/// The same number on a node that is no member, and so only passes on what it has just received.
const RELAYED_REQUESTS: usize = 2 * BATCH_REQUESTS;

/// The most requests handed to a mirror at once, so that it publishes as it catches up.
const BATCH_REQUESTS: usize = 1024;

pub struct Replica {
    newest: watch::Sender<View>,
    /// The highest revision that a caller has had to wait for.
    pub demanded: watch::Sender<Revision>,
    history: Mutex<History>,
    most_requests: usize,
    is_member: bool,
}

#[derive(Default)]
struct History {
    /// The last of them made the newest state.
    requests: VecDeque<Encoded>,
    bytes: usize,
    /// How many requests have been remembered in all, and how many had been at each snapshot whose successors are kept.
    count: usize,
    sent_at: VecDeque<usize>,
    state_bytes: usize,
    /// The views that may still be held, oldest first.
    views: VecDeque<(Revision, Weak<State>)>,
    /// What led to the first state of this generation, unless that was sent whole: the revision before, the requests, and that after.
    bridge: Option<(Revision, Vec<Encoded>, Revision)>,
    /// The state at the last cut, on a member.
    at_cut: Option<State>,
}

impl Replica {
    pub fn new(is_member: bool) -> Self {
        let most_requests = if is_member { RECENT_REQUESTS } else { RELAYED_REQUESTS };
        let newest = watch::Sender::<View>::default();
        let views = [(Revision(0), Arc::downgrade(&newest.borrow()))].into();
        Self {
            newest,
            demanded: Default::default(),
            history: Mutex::new(History { views, ..History::default() }),
            most_requests,
            is_member,
        }
    }

    pub fn view(&self) -> View {
        self.newest.borrow().clone()
    }

    /// The same for a snapshot. A member then keeps the requests that follow it for longer.
    pub fn view_to_send(&self) -> View {
        let History { count, sent_at, .. } = &mut *self.history.lock();
        sent_at.extend(self.is_member.then_some(*count));
        self.view()
    }

    pub fn note_state_bytes(&self, bytes: usize) {
        self.history.lock().state_bytes = bytes;
    }

    pub fn revision(&self) -> Revision {
        self.newest.borrow().revision
    }

    /// Waits for a view of `revision` or later.
    pub async fn reach(&self, revision: Revision) -> View {
        self.newest.subscribe().wait_for(|view| view.revision >= revision).await.expect("this is the sender").clone()
    }

    /// The same for a revision that is known to be committed, and that someone is waiting for.
    pub async fn demand(&self, revision: Revision) -> View {
        if revision > self.revision() {
            self.demanded.send_modify(|demanded| *demanded = revision.max(*demanded));
        }
        self.reach(revision).await
    }

    /// Takes the last requests that led up to a snapshot, newest first, if that is all that has been published.
    pub fn recall(&self, snapshot: Revision, requests: impl Iterator<Item = Encoded>) {
        let mut history = self.history.lock();
        if self.revision() == snapshot && history.requests.is_empty() {
            let current: Vec<Encoded> = requests.take_while(|request| ledger::stored::is_current(&request.0)).collect();
            current.into_iter().rev().for_each(|request| history.remember(request, self.most_requests));
        }
    }

    /// Offers a committed state, and the last requests that it applied. An older one is ignored.
    pub fn publish(&self, state: &State, applied: &[Encoded]) {
        let mut history = self.history.lock();
        let Some(news @ 1..) = state.revision.0.checked_sub(self.revision().0) else { return };
        let first_new = applied.len().checked_sub(news as usize);
        if first_new.is_none() {
            (history.requests, history.bytes, history.sent_at) = Default::default();
        }
        for request in &applied[first_new.unwrap_or(0)..] {
            history.remember(request.clone(), self.most_requests);
        }
        let view = Arc::new(state.clone());
        history.views.push_back((view.revision, Arc::downgrade(&view)));
        let replaced = self.newest.send_replace(view);
        // Freeing a state that shares nothing with its successor takes long.
        drop(history);
        drop(replaced);
    }

    /// Keeps the last requests before a generation's `first` state, for members and mirrors that have an earlier one.
    pub fn bridge(&self, (after, mut requests): (Revision, Vec<Encoded>), first: Revision) {
        let mut bytes = 0;
        let fit = |request: &&Encoded| {
            bytes += request.0.len();
            bytes <= RECENT_BYTES
        };
        let dropped = requests.len() - requests.iter().rev().take_while(fit).count();
        self.history.lock().bridge = Some((Revision(after.0 + dropped as u64), requests.split_off(dropped), first));
    }

    /// The requests of the bridge that lead from `seen` to `first`.
    pub fn bridged(&self, seen: Revision, first: Revision) -> Option<Vec<Encoded>> {
        let history = self.history.lock();
        let (after, requests, _) = history.bridge.as_ref().filter(|(.., end)| *end == first)?;
        requests.get(seen.0.checked_sub(after.0)? as usize..).map(<[_]>::to_vec)
    }

    /// The state at the last cut that this node has applied. Views are published less often.
    pub fn at_cut(&self) -> Option<State> {
        self.history.lock().at_cut.clone()
    }

    /// The requests after `after` and through `last`, or `None` if they are no longer kept.
    pub fn requests_between(&self, after: Revision, last: Revision) -> Option<Vec<Encoded>> {
        let history = self.history.lock();
        let requests = history.requests_after(after, self.revision())?;
        Some(requests.take((last.0 - after.0) as usize).cloned().collect())
    }

    /// The next requests after `seen`, or `None` if they are no longer kept.
    pub fn requests_after(&self, seen: Revision) -> Option<Vec<Encoded>> {
        let history = self.history.lock();
        let newest = self.revision();
        Some(history.requests_after(seen.min(newest), newest)?.take(BATCH_REQUESTS).cloned().collect())
    }

    /// All the requests after `seen` if they are kept and fit in `most_bytes`, and the lineage that they lead to.
    pub fn missed_since(&self, seen: Revision, most_bytes: usize) -> Option<(Vec<Encoded>, B256)> {
        let (history, view) = (self.history.lock(), self.view());
        let bridged = history.bridge.as_ref().filter(|(.., first)| seen < *first);
        let (before, seen) = match bridged {
            Some((after, requests, first)) => (requests.get(seen.0.checked_sub(after.0)? as usize..)?, *first),
            None => (&[][..], seen),
        };
        let missed = before.iter().chain(history.requests_after(seen, view.revision)?);
        let bytes: usize = missed.clone().map(|request| request.0.len()).sum();
        (bytes <= most_bytes).then(|| (missed.cloned().collect(), view.lineage))
    }

    /// The revision of the oldest view that anything on this node still holds.
    pub fn oldest_view(&self) -> Revision {
        let views = &mut self.history.lock().views;
        views.retain(|(_, view)| view.strong_count() > 0);
        views.front().expect("the newest view is always held").0
    }
}

impl History {
    fn requests_after(&self, seen: Revision, newest: Revision) -> Option<impl Iterator<Item = &Encoded> + Clone> {
        Some(self.requests.range(self.requests.len().checked_sub(newest.0.checked_sub(seen.0)? as usize)?..))
    }

    fn remember(&mut self, request: Encoded, most_requests: usize) {
        let weight = |request: &Encoded| size_of::<Encoded>() + request.0.len();
        (self.bytes, self.count) = (self.bytes + weight(&request), self.count + 1);
        self.requests.push_back(request);
        loop {
            let dropped = self.count - self.requests.len();
            self.sent_at.retain(|&sent_at| sent_at >= dropped);
            let is_spare = match self.sent_at.front() == Some(&dropped) {
                true => self.bytes > RECENT_BYTES.max(self.state_bytes),
                false => self.bytes > RECENT_BYTES || self.requests.len() > most_requests,
            };
            let Some(oldest) = self.requests.pop_front_if(|_| is_spare) else { return };
            self.bytes -= weight(&oldest);
        }
    }
}

/// Applies committed requests to `state` and publishes it, off the async threads. Members and mirrors both use this.
pub async fn advance(
    replica: &Arc<Replica>,
    state: &mut Versioned,
    requests: Vec<Encoded>,
) -> io::Result<Vec<Result<Outcome, Refusal>>> {
    let (replica, mut next) = (replica.clone(), std::mem::take(state));
    let work = move || {
        let (mut results, mut outdated) = (Vec::new(), 0);
        for request in &requests {
            results.push(next.apply(&request.0).map_err(io::Error::other)?);
            // A mirror has no state to apply an earlier version's requests to, so it is not offered them.
            outdated += usize::from(next.current().is_none());
            let is_at_cut = |state: &&State| state.record.cuts().any(|cut| cut.revision == state.revision);
            if let Some(state) = next.current().filter(|_| replica.is_member).filter(is_at_cut) {
                let earlier = replica.history.lock().at_cut.replace(state.clone());
                drop(earlier);
            }
        }
        next.current().inspect(|state| replica.publish(state, &requests[outdated..]));
        io::Result::Ok((next, results))
    };
    let (next, results) = tokio::task::spawn_blocking(work).await??;
    *state = next;
    Ok(results)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commit(replica: &Replica, count: usize, bytes: usize) {
        let mut state = State::default();
        state.revision = Revision(replica.revision().0 + count as u64);
        replica.publish(&state, &vec![Encoded(vec![0; bytes].into()); count]);
    }

    #[test]
    fn the_requests_after_a_snapshot_are_kept_while_it_is_on_its_way_unless_they_outweigh_it() {
        let replica = Replica::new(true);
        commit(&replica, 10, 1);
        let sent = replica.view_to_send().revision;
        replica.note_state_bytes(2 * RECENT_BYTES);
        let is_kept = || [Revision(0), sent].map(|seen| replica.requests_after(seen).is_some());
        commit(&replica, 3 * RECENT_REQUESTS, 1);
        assert_eq!(is_kept(), [false, true]);
        commit(&replica, 3, RECENT_BYTES / 2);
        assert_eq!(is_kept(), [false, true]);
        commit(&replica, 1, RECENT_BYTES / 2);
        assert_eq!(is_kept(), [false, false]);
        assert!(replica.history.lock().bytes <= RECENT_BYTES);
    }
}

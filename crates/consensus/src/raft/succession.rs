//! Replacing a leader that is gone, silent or slow, well before Raft's election timeout.
//!
//! Each following voter probes the others, and their answers say whom they suspect. Once most voters suspect the leader, the
//! one of them with the best log campaigns as if the leader had handed over to it. That is an ordinary election, and no read
//! rests on a lease, so a wrong suspicion costs only time.

use crate::messages::BASE_TIMEOUT;
use crate::node::{LocalMember, LocalNode, Raft};
use crate::raft::membership::is_majority;
use crate::raft::suspicion::{RoundTrips, Suspicion};
use crate::raft::transport::{Absent, AskOpinion, Envelope, Opinion};
use crate::types::{Ballot, LogId, MemberId, MemberInfo, Vote};
use futures::future::join_all;
use net::CallError;
use openraft::raft::TransferLeaderRequest;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep};

/// The mean pause between probes. Even ones would fall in step with a leader that is throttled, and always find it awake.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// The same in the first [`BASE_TIMEOUT`] of a doubt. After that Raft's own timer has run out, or the others disagree.
const DOUBT_INTERVAL: Duration = Duration::from_millis(10);

/// A voter that has found one leader slow finds no other so for this long. The work of leading may be the cause.
const SLOW_LEADER_SPACING: Duration = Duration::from_secs(60);

/// One voter's watch over one leader, while the voters stay the same.
struct Watch<'a> {
    local: &'a LocalNode,
    member: &'a LocalMember,
    raft: &'a Raft,
    leader: Ballot,
    voters: &'a BTreeSet<MemberId>,
    trips: Mutex<RoundTrips>,
    /// The other voters that suspect the leader, with the ends of their logs.
    doubters: Mutex<BTreeMap<MemberId, Option<LogId>>>,
    /// Held while it tells Raft to campaign.
    standing: tokio::sync::Mutex<()>,
}

impl LocalNode {
    pub async fn watch_leader(&self, member: &LocalMember, raft: &Raft, leader: Ballot) -> Infallible {
        loop {
            let membership = member.membership();
            let watching = async {
                if let [voters] = membership.get_joint_config().as_slice()
                    && voters.contains(&member.id)
                {
                    let (trips, doubters, standing) = Default::default();
                    let watch = Watch { local: self, member, raft, leader, voters, trips, doubters, standing };
                    let others = membership.nodes().filter(|(id, _)| voters.contains(id) && **id != member.id);
                    join_all(others.map(|(id, info)| watch.keep_probing(*id, info))).await;
                }
                std::future::pending().await
            };
            let changed = async {
                while member.membership() == membership {
                    sleep(BASE_TIMEOUT).await;
                }
            };
            tokio::select! {
                () = watching => {}
                () = changed => member.doubts.lock().suspected = None,
            }
        }
    }
}

impl Watch<'_> {
    async fn keep_probing(&self, voter: MemberId, info: &MemberInfo) {
        let probe = Envelope { to: voter, generation: self.member.generation, message: AskOpinion };
        let (address, is_leader, mut trusted_at) = (info.callee(), voter == self.leader.node_id, Instant::now());
        loop {
            let asked = Instant::now();
            if is_leader {
                self.trips.lock().leader_asked(asked);
            }
            let reply = self.local.peers.call(&address, &probe, BASE_TIMEOUT).await;
            self.doubters.lock().remove(&voter);
            match reply {
                Ok(Ok(_)) if is_leader => self.trips.lock().leader_answered(asked.elapsed()),
                Ok(Err(Absent)) | Err(CallError::Unreachable { .. }) if is_leader => self.trips.lock().leader_refused(),
                Ok(Ok(Opinion { suspects, last })) => {
                    self.trips.lock().other_answered(voter, asked.elapsed());
                    self.doubters.lock().extend((suspects == Some(self.leader)).then_some((voter, last)));
                }
                _ => {}
            }
            let suspicion = self.judge();
            if let Some(suspicion) = suspicion.filter(|suspicion| self.is_successor(*suspicion))
                && let Ok(_standing) = self.standing.try_lock()
            {
                tracing::warn!(?suspicion, "most voters suspect the ledger's leader, so this node stands for election");
                let from = Vote { leader_id: self.leader, committed: true };
                self.raft.handle_transfer_leader(TransferLeaderRequest::new(from, self.member.id, None)).await.ok();
            }
            if suspicion.is_none() && !self.trips.lock().is_overdue(Instant::now()) {
                trusted_at = Instant::now();
            }
            let is_doubt_new = trusted_at < asked && trusted_at.elapsed() < BASE_TIMEOUT;
            sleep(if is_doubt_new { DOUBT_INTERVAL } else { PROBE_INTERVAL.mul_f64(rand::random_range(0.5..1.5)) })
                .await;
        }
    }

    /// Forms this voter's opinion, and leaves it for the others to ask for.
    fn judge(&self) -> Option<Suspicion> {
        let (mut trips, mut doubts, now) = (self.trips.lock(), self.member.doubts.lock(), Instant::now());
        let found_another_slow = |(ballot, at)| ballot != self.leader && now - at < SLOW_LEADER_SPACING;
        let suspicion = match trips.suspicion(self.voters.len() / 2, now) {
            gone @ Some(Suspicion::Gone) => gone,
            _ if doubts.excused_until > Some(now) => {
                *trips = RoundTrips::default();
                None
            }
            Some(Suspicion::Slow) if doubts.last_slow.is_some_and(found_another_slow) => None,
            suspicion => suspicion,
        };
        if suspicion == Some(Suspicion::Slow) {
            doubts.last_slow = Some((self.leader, now));
        }
        doubts.suspected = suspicion.map(|_| self.leader);
        suspicion
    }

    fn is_successor(&self, suspicion: Suspicion) -> bool {
        let (doubters, id, last) = (self.doubters.lock(), self.member.id, self.member.log.last());
        // With no entry under way the voters confirm reads by themselves, and a silent leader has its full timeout.
        let is_harmful = suspicion != Suspicion::Silent || last > self.member.applied.lock().entry;
        is_harmful
            && is_majority(self.voters, |voter| *voter == id || doubters.contains_key(voter))
            && doubters.iter().all(|(other, its_last)| (*its_last, *other) < (last, id))
    }
}

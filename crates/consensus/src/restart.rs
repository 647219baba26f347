//! The restart rule: how a member that may have lost promises makes sure that nobody relies on them.
//!
//! An older disk passes every checksum, so every start is suspect. Before Raft runs, the member draws a random number
//! and announces it until the answers come from a part of every quorum that it could have been in. Then:
//!
//! 1. An answerer saves the number, and refuses Raft messages from any sender that does not know it.
//! 2. Whoever learns of it gives up the ballot that it leads or campaigns for, with the votes and acknowledgements
//!    counted so far. With 1, no quorum that includes a forgotten promise can still be completed.
//! 3. The member adopts the highest vote among the answers, so it follows no leader that it had voted out.
//! 4. It backs no candidate, itself included, whose log is behind the answers: its *floor*. So it elects no leader that
//!    lacks an entry which it had helped to commit.
//!
//! `tests/model` checks the rule, and that each part is needed. `transport::tests` checks each part of this code.

use crate::post::{Incumbent, Post};
use crate::types::{Ballot, LogId, Membership, NOBODY, SeatId, Vote};
use futures::stream::{FuturesUnordered, StreamExt};
use ledger::NodeName;
use openraft::raft::VoteRequest;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc, time::Duration};

/// How long one announcement may take: the answerer syncs its disk twice at most.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The pause before a member is asked again.
const ASK_INTERVAL: Duration = Duration::from_millis(100);

/// The random numbers of all the starts that a member has heard of. A counter would go back with its disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Starts {
    numbers: Arc<BTreeSet<u64>>,
    /// Their exclusive or, which stands for them in Raft messages.
    digest: u64,
}

impl Starts {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn insert(&mut self, number: u64) {
        if Arc::make_mut(&mut self.numbers).insert(number) {
            self.digest ^= number;
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Announce(pub Starts);

impl net::Call for Announce {
    const NAME: &'static str = "ledger.announce";
    type Reply = Option<(Starts, Standing)>;
}

/// What a member's disk says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub id: SeatId,
    pub name: NodeName,
    pub vote: Vote,
    pub last: Option<LogId>,
    pub membership: Membership,
}

/// The latest answer of each node.
pub struct Hearing {
    own: Standing,
    answers: BTreeMap<NodeName, Standing>,
}

impl Hearing {
    pub fn new(own: Standing) -> Self {
        Self { own, answers: BTreeMap::new() }
    }

    pub fn note(&mut self, answer: Standing) {
        if answer.name != self.own.name {
            self.answers.insert(answer.name.clone(), answer);
        }
    }

    /// The members according to the best log, since this member's own idea of them may be as old as its disk.
    pub fn membership(&self) -> &Membership {
        &self.answers.values().fold(&self.own, |best, next| if next.last > best.last { next } else { best }).membership
    }

    pub fn highest_ballot(&self) -> Ballot {
        self.answers.values().map(|answer| answer.vote.leader_id).fold(self.own.vote.leader_id, Ballot::max)
    }

    /// The floor, once enough members have answered.
    pub fn floor(&self) -> Option<Option<LogId>> {
        let floors: Option<Vec<_>> = self.membership().get_joint_config().iter().map(|v| self.floor_among(v)).collect();
        floors?.into_iter().max()
    }

    /// Any large enough set of answers gives a safe floor, so this takes the set with the shortest logs. Otherwise an
    /// uncommitted entry of a member that has since died would block every election.
    fn floor_among(&self, voters: &BTreeSet<SeatId>) -> Option<Option<LogId>> {
        let (mut logs, mut emptied, mut silent) = (Vec::new(), 0, 0);
        for id in voters.iter().filter(|&&id| id != self.own.id) {
            let name = &self.membership().get_node(id)?.name;
            match self.answers.get(name) {
                Some(answer) if answer.id == *id => logs.push(answer.last),
                None if *name != self.own.name => silent += 1,
                _ => emptied += 1,
            }
        }
        logs.sort_unstable();
        match logs.get(voters.len().div_ceil(2).checked_sub(1)?) {
            Some(&floor) => Some(floor),
            // Waiting could bring nothing more. If one disk is empty, it is the one bad disk that is tolerated.
            None if silent == 0 && emptied <= 1 => Some(logs.last().copied().flatten()),
            None => None,
        }
    }

    pub fn silent_voters(&self) -> Vec<String> {
        let seats = self.membership().voter_ids().filter_map(|id| self.membership().get_node(&id));
        let is_silent = |name: &&NodeName| **name != self.own.name && !self.answers.contains_key(name);
        seats.map(|seat| &seat.name).filter(is_silent).map(NodeName::to_string).collect()
    }
}

impl Incumbent {
    pub fn standing(&self) -> Standing {
        // The log first: a purge in between then only moves entries into the snapshot that is read next.
        let (header, last, in_log) = (self.log.header(), self.log.last(), self.log.last_membership());
        let snapshot = self.snapshot.meta();
        let membership = match in_log {
            Some((at, membership)) if Some(at) > snapshot.last_log_id => membership,
            _ => snapshot.last_membership.membership().clone(),
        };
        Standing {
            id: header.id,
            name: header.name,
            vote: header.vote,
            last: last.max(snapshot.last_log_id),
            membership,
        }
    }

    pub async fn answer(self: &Arc<Self>, Announce(starts): Announce) -> Option<(Starts, Standing)> {
        self.learn_to_the_end(starts).await?;
        Some((self.log.header().starts, self.standing()))
    }

    /// Tells the node at `address` of the starts known here, and learns of those known there.
    pub async fn exchange(self: &Arc<Self>, peers: &net::Peers, address: &str) -> Option<Standing> {
        let announce = Announce(self.log.header().starts);
        let (starts, standing) = peers.call(address, &announce, ANSWER_TIMEOUT).await.ok()??;
        self.learn_to_the_end(starts).await?;
        Some(standing)
    }

    /// In a task of its own, as the call that led here may be dropped: by Raft on resigning, or by an announcer that
    /// has heard enough. Halfway, the ledger would be left with no leader, or a start taken for saved before it is.
    async fn learn_to_the_end(self: &Arc<Self>, starts: Starts) -> Option<()> {
        let this = self.clone();
        tokio::spawn(async move { this.learn(&starts).await }).await.ok()?.ok()
    }

    /// Parts 1 and 2. A ballot begun after the resignation is safe: the process that forgot had ended by then.
    async fn learn(&self, starts: &Starts) -> io::Result<()> {
        let _one_at_a_time = self.learning.lock().await;
        if !starts.numbers.is_subset(&self.log.header().starts.numbers) {
            let was_leading = self.resign().await.map_err(io::Error::other)?;
            self.log.amend(|header| starts.numbers.iter().for_each(|&number| header.starts.insert(number))).await?;
            if let Some(raft) = self.raft.get().filter(|_| was_leading) {
                // Its followers vote for it at once, without waiting for its lease to run out.
                raft.trigger().elect(false).await.map_err(io::Error::other)?;
            }
        }
        self.log.disk().failure().map_or(Ok(()), |error| Err(error.kind().into()))
    }

    /// Gives up this member's own ballot, if it has one, by voting for nobody. Returns whether it was leading.
    pub async fn resign(&self) -> Result<bool, openraft::errors::RaftError<crate::types::Types>> {
        let Some(raft) = self.raft.get() else { return Ok(false) };
        let mut was_leading = false;
        loop {
            let vote = raft.with_raft_state(|state| *state.vote_ref()).await?;
            if vote.leader_id.node_id != self.id {
                return Ok(was_leading);
            }
            was_leading |= vote.committed;
            let nobody = Vote::new(vote.leader_id.term, NOBODY);
            let last_log_id = Some(LogId::new(nobody.leader_id, 0));
            raft.vote(VoteRequest { vote: nobody, last_log_id, leadership_transfer_from: Some(vote) }).await?;
        }
    }

    /// Announces this start to every member over and over, until `is_done` is content with the answers.
    pub async fn canvass(
        self: &Arc<Self>,
        post: &Post,
        hearing: &mut Hearing,
        mut is_done: impl FnMut(&Hearing) -> bool,
    ) {
        let (mut asked, mut asking) = (BTreeSet::from([post.node.address.clone()]), FuturesUnordered::new());
        let ask = |address: String, pause| async move {
            tokio::time::sleep(pause).await;
            (self.exchange(&post.peers, &address).await, address)
        };
        while !is_done(hearing) {
            let members = hearing.membership().nodes().map(|(_, seat)| &seat.address);
            let unasked = members
                .chain(&post.founder_addresses())
                .filter(|at| asked.insert(at.to_string()))
                .cloned()
                .collect::<Vec<_>>();
            asking.extend(unasked.into_iter().map(|address| ask(address, Duration::ZERO)));
            tokio::select! {
                Some((answer, address)) = asking.next() => {
                    answer.into_iter().for_each(|answer| hearing.note(answer));
                    asking.push(ask(address, ASK_INTERVAL));
                }
                () = tokio::time::sleep(ASK_INTERVAL) => {}
            }
        }
    }
}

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
//! That is enough for one bad disk. But the answers may come from older disks too, unless they are from members that
//! have caught up since their own starts. Failing those:
//!
//! 5. It waits a few seconds more, for silent voters and for any that joined after its disk was copied and announce
//!    themselves. Its floor is the best log of all that still answer.
//! 6. It skips a random number of terms, so that it does not lead again under a ballot that everyone has forgotten.
//!    Entries that were lost in spite of 5 can then be told from their replacements by ID alone: see `conflict`.
//! 7. If there is a sign that a whole quorum may have forgotten something, it waits for every member, however long.
//!
//! The member's earlier process may live on, if its folder was copied. So a start also announces the *end* of each earlier
//! start of its member, as one more number. A process stops rather than learn of its own end, so by 1 it stays refused.
//! Only a process that has seen a start's number can end it, so no dead process or older disk can end a later start.
//! Nor does its answer count in another member's start, once that member has heard of the end from any other answer.
//!
//! `tests/model` checks the rule, and that each part is needed. `transport::tests` checks each part of this code.

use crate::answers::{Answers, Hearsay, MemberState, Reply};
use crate::local::{LocalMember, LocalNode, Phase};
use crate::transport::Declined;
use crate::types::{LogId, MemberId, NOBODY, Vote};
use futures::stream::{FuturesUnordered, StreamExt};
use openraft::raft::VoteRequest;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{io, sync::Arc, time::Duration};

/// The most terms that a start skips. Ballots then repeat once in billions of starts, and last for as many.
const MAX_SKIPPED_TERMS: u64 = 1 << 32;

/// How long one announcement may take: the answerer syncs its disk twice at most.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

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

    /// Adds a new start of the member `id`, with a number that marks it as that member's, and ends its earlier ones.
    pub fn begin(&mut self, id: MemberId, start: u64) {
        self.insert(start);
        self.insert(mark(id, start));
        self.end_others(id, start);
    }

    fn end_others(&mut self, id: MemberId, start: u64) {
        for other in Vec::from_iter(self.unended_others(id, start)) {
            self.insert(mark(NOBODY, other));
        }
    }

    fn unended_others(&self, id: MemberId, start: u64) -> impl Iterator<Item = u64> {
        let is_own = move |number: &u64| *number != start && self.numbers.contains(&mark(id, *number));
        self.numbers.iter().copied().filter(is_own).filter(|&other| !self.has_ended(other))
    }

    pub fn has_ended(&self, start: u64) -> bool {
        self.numbers.contains(&mark(NOBODY, start))
    }
}

/// The number which says that `start` is of the member `id` or, with [`NOBODY`], that it has ended.
fn mark(id: MemberId, start: u64) -> u64 {
    let hash = blake3::hash([id.to_le_bytes(), start.to_le_bytes()].as_flattened());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

/// Part 6.
pub fn unused_term(highest: u64) -> u64 {
    highest + rand::random_range(1..=MAX_SKIPPED_TERMS)
}

/// The call and its reply alike.
#[derive(Serialize, Deserialize)]
pub struct Announce(pub Starts, pub MemberState);

impl net::Call for Announce {
    const NAME: &'static str = "ledger.announce";
    type Reply = Result<Self, Declined>;
}

impl LocalNode {
    /// The member that calls from other members are for.
    pub fn addressee(&self) -> Result<Arc<LocalMember>, Declined> {
        self.alarm.check()?;
        match &*self.phase.lock() {
            Phase::Closed => Err(Declined::Opening),
            Phase::Open(member) => Ok(member.clone()),
            Phase::Failed | Phase::Replaced => Err(Declined::Absent),
        }
    }
}

impl LocalMember {
    pub fn state(&self) -> MemberState {
        // These two first, so that the log which is read next is at least as new.
        let is_caught_up = self.is_caught_up();
        let committed = self.log.history();
        // The log before the snapshot: a purge in between then only moves entries from the one to the other.
        let (header, last, in_log) = (self.log.header(), self.log.last(), self.log.last_membership());
        let snapshot = self.snapshot.meta();
        let membership = match in_log {
            Some((at, membership)) if Some(at) > snapshot.last_log_id => membership,
            _ => snapshot.last_membership.membership().clone(),
        };
        MemberState {
            id: header.id,
            start: self.start,
            name: header.name,
            address: self.address.clone(),
            vote: header.vote,
            last: last.max(snapshot.last_log_id),
            committed,
            membership,
            is_caught_up,
            is_copy: self.is_copy && !is_caught_up,
            heard: self.heard(),
        }
    }

    pub async fn answer(self: &Arc<Self>, announce: Announce) -> Result<Announce, Declined> {
        // A process that has been replaced is only told so. Its address is no longer its member's.
        if !self.log.header().starts.has_ended(announce.1.start) {
            let caller = self.take_in(announce).await?;
            self.callers.lock().insert(caller.name.clone(), caller);
        }
        Ok(self.announcement())
    }

    /// Tells the node at `address` of the starts and commits known here, and learns of those known there.
    pub async fn exchange(self: &Arc<Self>, peers: &net::Peers, address: &str) -> Result<MemberState, Declined> {
        let reply = peers.call(address, &self.announcement(), ANSWER_TIMEOUT).await.or(Err(Declined::Absent))?;
        self.take_in(reply.inspect_err(|declined| self.heed(declined))?).await
    }

    fn announcement(&self) -> Announce {
        Announce(self.log.header().starts, self.state())
    }

    async fn take_in(self: &Arc<Self>, Announce(starts, state): Announce) -> Result<MemberState, Declined> {
        if starts.has_ended(self.start) {
            self.replaced.set(()).ok();
            return Err(Declined::Absent);
        }
        self.compare(&state.name, state.committed.ids())?;
        self.hear_of(state.heard.clone());
        self.learn_to_the_end(starts).await.ok_or(Declined::Absent)?;
        self.whereabouts.note(&state);
        Ok(state)
    }

    /// Ends the starts of this member that its disk did not know of. Returns whether there were any.
    pub async fn end_forgotten_starts(&self) -> io::Result<bool> {
        let _one_at_a_time = self.learning.lock().await;
        if self.log.header().starts.unended_others(self.id, self.start).next().is_none() {
            return Ok(false);
        }
        self.log.amend(|header| header.starts.end_others(self.id, self.start)).await.map(|()| true)
    }

    /// Stops if another member has.
    pub fn heed(&self, declined: &Declined) {
        if let Declined::Conflict(conflict) = declined {
            self.alarm.raise(conflict.clone());
        }
    }

    /// In a task of its own, as the call that led here may be dropped: by Raft on resigning, or by an announcer that
    /// has heard enough. Halfway, the ledger would be left with no leader, or a start taken for saved before it is.
    async fn learn_to_the_end(self: &Arc<Self>, starts: Starts) -> Option<()> {
        let this = self.clone();
        tokio::spawn(async move { this.learn(&starts).await }).await.ok()?.ok()
    }

    /// Parts 1 and 2. A ballot begun after the resignation is safe: the process that forgot is dead or refused by then.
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
    pub async fn announce_until(
        self: &Arc<Self>,
        local: &LocalNode,
        answers: &mut Answers,
        mut is_done: impl FnMut(&mut Answers) -> bool,
    ) {
        let (mut asked, mut asking) = (BTreeSet::from([local.node.callee()]), FuturesUnordered::new());
        let ask = |address: String, pause| async move {
            tokio::time::sleep(pause).await;
            (self.exchange(&local.peers, &address).await, address)
        };
        loop {
            let callers = std::mem::take(&mut *self.callers.lock());
            answers.overhear(Hearsay { callers, committed: self.heard().map(|heard| heard.committed) });
            if is_done(answers) {
                return;
            }
            let (listed, announced) = (|| answers.membership().nodes(), self.whereabouts.recent());
            let announced = announced.iter().filter(|(_, said)| listed().any(|(_, info)| info.name == said.name));
            let members = listed().chain(announced).map(|(_, info)| info.callee());
            let unasked = Vec::from_iter(members.chain(local.contacts()).filter(|at| asked.insert(at.clone())));
            asking.extend(unasked.into_iter().map(|address| ask(address, Duration::ZERO)));
            tokio::select! {
                Some((answer, address)) = asking.next() => {
                    answers.note(&address, match answer {
                        Ok(state) => Reply::Answer(state.into()),
                        Err(Declined::Opening) => Reply::Opening,
                        Err(_) => Reply::Silence,
                    });
                    asking.push(ask(address, ASK_INTERVAL));
                }
                () = tokio::time::sleep(ASK_INTERVAL) => {}
            }
        }
    }
}

//! Confirming reads: finding a revision that includes everything committed so far.
//!
//! The leader is asked first. If it is slow to answer, the voters are asked how far their logs go. A committed entry is
//! in the log of some member of every majority. So if no log of a majority goes past what one member has applied, that
//! member's state has every committed entry, whoever leads. Time decides only whom to ask.
//!
//! A member says nothing until it has caught up since its start, as its disk may have lost what it acknowledged. Nor does
//! one whose log lacks a commit that it was told of meanwhile. The majority must know of the same starts, which keeps a
//! process out of it whose member has started elsewhere.

use crate::leader::{Answer, Ask};
use crate::local::LocalMember;
use crate::types::{LogId, MemberId, Membership};
use crate::{Consensus, client::READ_PATIENCE, membership::is_majority, transport::timeout_for};
use ledger::Revision;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How long the leader has before the voters are asked too, and they before they are asked again.
const FIRST_PAUSE: Duration = Duration::from_millis(25);

/// The pause doubles up to this, since hundreds of nodes may be asking members that have an election to hold.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// Callers of [`ledger::Ledger::confirmed_view`], each waiting for a revision.
pub type Readers = mpsc::UnboundedSender<oneshot::Sender<Revision>>;

/// How far a member has got.
#[derive(Clone, Serialize, Deserialize)]
pub struct Position {
    pub id: MemberId,
    /// The digest of the starts that it knows of.
    pub starts: u64,
    /// The index of the last entry in its log.
    pub last: Option<u64>,
    pub applied: AppliedState,
}

/// The last entry that a member has applied, and what held as of that entry.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AppliedState {
    pub entry: Option<LogId>,
    pub membership: Membership,
    pub revision: Revision,
}

impl LocalMember {
    pub fn position(&self) -> Option<Position> {
        if !self.is_caught_up() || self.heard().is_some_and(|heard| self.log.last() < Some(heard.committed)) {
            return None;
        }
        // The log first: a snapshot in between then only moves entries from the one to the other.
        let last = self.log.last().map(|id| id.index);
        Some(Position {
            id: self.id,
            starts: self.log.header().starts.digest(),
            last,
            applied: self.applied.lock().clone(),
        })
    }
}

/// The revision that `positions` confirm, all of which were given after the read began.
///
/// A change of the members is itself an entry that a majority of the earlier ones must have, so none can be missed.
fn confirmed_by(positions: &[Position], witnessed: Option<LogId>) -> Option<Revision> {
    let best = positions.iter().map(|position| &position.applied).max_by_key(|applied| applied.entry)?;
    let end = Some(best.entry?.index);
    let has_no_more = |id: &MemberId| positions.iter().any(|position| position.id == *id && position.last <= end);
    let configs = best.membership.get_joint_config();
    let is_confirmed = !configs.is_empty() && configs.iter().all(|voters| is_majority(voters, has_no_more));
    (is_confirmed && best.entry >= witnessed).then_some(best.revision)
}

impl Consensus {
    /// One round serves every reader that came before it began. Later ones wait for the next.
    ///
    /// A call that loses the race runs on, because dropping it would close its connection. Its answer is too old for a
    /// later round, which makes no second call to that node until it has come.
    pub(crate) async fn confirm_reads(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<oneshot::Sender<Revision>>) {
        let (mut readers, mut leader_call, mut voter_calls) = (Vec::new(), None::<JoinHandle<_>>, BTreeMap::new());
        while !readers.is_empty() || queue.recv_many(&mut readers, 1).await > 0 {
            readers.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            let is_leader_late = leader_call.as_ref().is_some_and(|call| !call.is_finished());
            let by_voters = async {
                if !is_leader_late {
                    sleep(FIRST_PAUSE).await;
                }
                self.confirm_with_voters(&mut voter_calls).await
            };
            let confirmed = tokio::select! {
                confirmed = self.confirm_with_leader(&mut leader_call) => confirmed,
                revision = by_voters => Some(revision),
            };
            if let Some(revision) = confirmed {
                readers.drain(..).for_each(|reader| _ = reader.send(revision));
            }
            readers.retain(|reader| !reader.is_closed());
        }
    }

    async fn confirm_with_leader(self: &Arc<Self>, call: &mut Option<JoinHandle<Option<Answer>>>) -> Option<Revision> {
        if let Some(earlier) = call {
            earlier.await.ok();
        }
        let this = self.clone();
        let asking = async move { timeout(timeout_for(0), this.ask_leader(Ask::Read, READ_PATIENCE)).await.ok() };
        let answer = call.insert(tokio::spawn(asking)).await;
        *call = None;
        if let Ok(Some(Answer::Read(revision))) = answer { Some(revision) } else { None }
    }

    async fn confirm_with_voters(self: &Arc<Self>, calls: &mut BTreeMap<String, JoinHandle<()>>) -> Revision {
        let (node, witnessed) = (&self.local.node, *self.local.witnessed.lock());
        let ((answered, mut answers), mut positions, mut pause) =
            (mpsc::unbounded_channel(), BTreeMap::new(), FIRST_PAUSE);
        loop {
            calls.retain(|_, call| !call.is_finished());
            for address in self.member_addresses().into_iter().chain(node.roles.ledger.then(|| node.callee())) {
                calls.entry(address).or_insert_with_key(|address| {
                    let (this, address, answered) = (self.clone(), address.clone(), answered.clone());
                    tokio::spawn(async move {
                        let answer = timeout(READ_PATIENCE, this.ask(&address, &Ask::Position)).await;
                        if let Ok(Some(Answer::Position(position))) = answer {
                            answered.send(*position).ok();
                        }
                    })
                });
            }
            let again = Instant::now() + pause;
            while let Ok(Some(position)) = timeout_at(again, answers.recv()).await {
                let alike: &mut Vec<_> = positions.entry(position.starts).or_default();
                alike.push(position);
                if let Some(revision) = confirmed_by(alike, witnessed) {
                    return revision;
                }
            }
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{MemberInfo, Vote};
    use crate::{Config, leader::Question};
    use ledger::{NodeInfo, Roles};
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    fn at(index: u64) -> Option<LogId> {
        Some(LogId::new(Vote::new(1, 0).leader_id, index))
    }

    /// That of a member with this ID, this end of its log and this last entry applied.
    fn position(voters: &[&[MemberId]], (id, last, applied): (MemberId, u64, u64)) -> Position {
        let nodes = (0..9).map(|id| (id, MemberInfo { name: "n".into(), address: String::new() }));
        let configs = voters.iter().map(|voters| voters.iter().copied().collect()).collect();
        let membership = Membership::new(configs, nodes.collect::<BTreeMap<_, _>>()).unwrap();
        let applied = AppliedState { entry: at(applied), membership, revision: Revision(applied) };
        Position { id, starts: 0, last: Some(last), applied }
    }

    fn confirmed(voters: &[&[MemberId]], answers: &[(MemberId, u64, u64)], witnessed: u64) -> Option<u64> {
        let positions = Vec::from_iter(answers.iter().map(|&answer| position(voters, answer)));
        confirmed_by(&positions, at(witnessed)).map(|revision| revision.0)
    }

    const FIVE: &[&[MemberId]] = &[&[0, 1, 2, 3, 4]];

    #[test]
    fn only_a_majority_of_distinct_voters_confirms_a_read() {
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 6), (2, 5, 5)], 0), Some(7));
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 7), (1, 7, 7), (8, 7, 7)], 0), None);
        let joint: &[&[MemberId]] = &[&[0, 1, 2], &[2, 3, 4]];
        assert_eq!(confirmed(joint, &[(0, 7, 7), (1, 7, 7), (2, 7, 7)], 0), None);
        assert_eq!(confirmed(joint, &[(0, 7, 7), (2, 7, 7), (3, 7, 7)], 0), Some(7));
    }

    #[test]
    fn an_entry_that_nobody_has_applied_may_be_committed_and_so_holds_up_a_read() {
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 7), (2, 8, 7)], 0), None);
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 7), (2, 8, 7), (3, 7, 7)], 0), Some(7));
    }

    #[test]
    fn voters_that_have_forgotten_what_the_reader_has_seen_confirm_nothing() {
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 7), (2, 7, 7)], 8), None);
    }

    /// Member 0 is a process that has been replaced. Its twin has committed entry 8 with member 2, which answers late.
    #[tokio::test]
    async fn voters_that_know_of_different_starts_confirm_no_read_together() {
        let (credentials, dir) = (net::testing::credentials(), tempfile::tempdir().unwrap());
        let (asked, mut founders) = (Arc::new([0; 3].map(AtomicUsize::new)), Vec::new());
        for (id, starts, last) in [(0, 1, 7), (1, 2, 7), (2, 2, 8)] {
            let position = Position { starts, ..position(&[&[0, 1, 2]], (id, last, last)) };
            let (asked, mut routes) = (asked.clone(), net::Routes::default());
            routes.handle(move |Question { ask, .. }| {
                let is_ready = id < 2 || asked[..2].iter().all(|times| times.load(SeqCst) > 2);
                let answer = if matches!(ask, Ask::Position) && is_ready {
                    asked[id as usize].fetch_add(1, SeqCst);
                    Answer::Position(position.clone().into())
                } else {
                    Answer::Elsewhere(None)
                };
                std::future::ready(Ok((answer, None)))
            });
            let (listener, address) = net::testing::listener().await;
            routes.serve(listener, &credentials).unwrap();
            founders.push((id.to_string().as_str().into(), address));
        }
        let roles = Roles { ledger: false, ..Roles::ALL };
        let node = NodeInfo { name: "mirror".into(), address: String::new(), zone: None, roles };
        let config = Config { dir: dir.path().into(), witness: dir.path().join("witness"), node, founders };
        let mirror = crate::start(config, net::Peers::new(&credentials).unwrap(), &mut net::Routes::default()).unwrap();
        assert_eq!(timeout(Duration::from_secs(120), mirror.confirmed_revision()).await, Ok(Some(Revision(8))));
    }
}

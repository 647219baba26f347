//! Confirming reads: finding a revision that includes everything committed so far.
//!
//! That takes two things. First, the revision within a generation. The leader gives it, or else the voters tell how far
//! their logs go. A committed entry is in the log of some member of every majority. So if no log of a majority goes past
//! what one member has applied, that member's state has every committed entry, whoever leads.
//!
//! Second, that no later generation has begun. Enough voters vouch for that, or else the reader looks at the record.

use crate::client::Consensus;
use crate::messages::{Answer, Ask, Position, READ_PATIENCE, timeout_for};
use crate::node::watch::Look;
use crate::raft::membership::is_majority;
use crate::rule;
use crate::types::{AppliedState, MemberId, MemberInfo, seats};
use ledger::{Generation, Mark, NodeName, Revision};
use std::sync::atomic::Ordering;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{Mutex, Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// The pause before a member is asked again, or one that is not known to vote is asked at all.
const FIRST_PAUSE: Duration = Duration::from_millis(25);

/// The pause doubles up to this, since hundreds of nodes may be asking members that have an election to hold.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// After so many rounds have failed, every pause is the longest. The members are then starting, and need their cores.
const QUICK_ROUNDS: u32 = 2;

/// How long voters that are up have to vouch, before the reader looks at the record.
const VOUCH_PATIENCE: Duration = Duration::from_millis(100);

/// The same if the last round had to look. Those that failed it are most likely dead or starting, and not yet listed so.
const SHORT_VOUCH_PATIENCE: Duration = Duration::from_millis(10);

/// The pause before any reader calls a member that did not answer.
const FAILURE_PAUSE: Duration = Duration::from_millis(25);

/// While readers overlap, rounds begin no more often than this, so that more of them share one.
const ROUND_INTERVAL: Duration = Duration::from_millis(3);

/// Callers of [`ledger::Ledger::confirmed_view`], each waiting for a revision.
pub type Readers = mpsc::UnboundedSender<oneshot::Sender<Confirmed>>;

/// A state that includes everything committed before a read began.
#[derive(Clone, Copy, Default)]
pub struct Confirmed {
    pub generation: Generation,
    pub revision: Revision,
    pub recorded: Mark,
}

impl AppliedState {
    fn is_vouched_for(&self, vouches: impl Fn(&NodeName) -> bool) -> bool {
        rule::is_vouched_for(&(&rule::names(&seats(&self.membership)) | &self.recorded_voters), vouches)
    }
}

/// The state that `positions` confirm within their generation, all of which were given after the read began.
///
/// A change of the members is itself an entry that a majority of the earlier ones must have, so none can be missed.
fn confirmed_by(positions: &[Position]) -> Option<&AppliedState> {
    let best = positions.iter().map(|it| &it.applied).max_by_key(|it| (it.generation.number, it.entry))?;
    let end = Some(best.entry?.index);
    let has_no_more =
        |id: &MemberId| positions.iter().any(|it| (it.id, it.generation) == (*id, best.generation) && it.last <= end);
    let configs = best.membership.get_joint_config();
    (!configs.is_empty() && configs.iter().all(|voters| is_majority(voters, has_no_more))).then_some(best)
}

/// One call at a time to each member, and to the leader. A call runs on when its round has ended, since dropping it would
/// close its connection. Its answer is too old for the next round.
type Turns = BTreeMap<Option<String>, Arc<Mutex<()>>>;

/// What one round tells the next.
#[derive(Default)]
struct LastRound {
    /// The ledger was busy with an entry.
    was_busy: bool,
    /// Too few voters vouched in time.
    has_looked: bool,
    /// How many in a row have confirmed nothing.
    failures: u32,
}

impl Consensus {
    /// One round serves every reader that came before it began. Later ones wait for the next.
    pub(crate) async fn confirm_reads(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<oneshot::Sender<Confirmed>>) {
        let (mut readers, mut turns, mut last) = (Vec::new(), Turns::new(), LastRound::default());
        while !readers.is_empty() || queue.recv_many(&mut readers, 1).await > 0 {
            readers.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            let (began, is_shared) = (Instant::now(), readers.len() > 1);
            self.is_confirming.store(true, Ordering::Relaxed);
            let confirmed = timeout(READ_PATIENCE, self.confirm(&mut turns, &mut last)).await.ok().flatten();
            last.failures = if confirmed.is_some() { 0 } else { last.failures.saturating_add(1) };
            if let Some(confirmed) = confirmed {
                readers.drain(..).for_each(|reader| _ = reader.send(confirmed));
            }
            self.is_confirming.store(false, Ordering::Relaxed);
            readers.retain(|reader| !reader.is_closed());
            if is_shared {
                sleep_until(began + ROUND_INTERVAL).await;
            }
        }
    }

    /// `None` if it has to begin again.
    ///
    /// The voters suffice unless the ledger is busy with an entry. So the leader, who would call them all again, is asked
    /// only if this round or the last found it so, or after a pause.
    async fn confirm(self: &Arc<Self>, turns: &mut Turns, last: &mut LastRound) -> Option<Confirmed> {
        let LastRound { was_busy: is_busy, has_looked, failures } = last;
        let least_pause = if *failures < QUICK_ROUNDS { FIRST_PAUSE } else { LONGEST_PAUSE };
        let vouch_patience = if *has_looked { SHORT_VOUCH_PATIENCE } else { VOUCH_PATIENCE };
        let (local, began, needs_leader) = (&self.local, Instant::now(), Arc::new(Notify::new()));
        std::mem::take(is_busy).then(|| needs_leader.notify_one());
        let (mut answers, mut positions) = (self.ask_all(turns, &needs_leader, least_pause), Vec::<Position>::new());
        let confirmed = loop {
            // The next round may know of other members.
            match timeout_at(began + timeout_for(0), answers.recv()).await.ok()?? {
                Answer::Read(applied) => break *applied,
                Answer::Position(position) => positions.push(*position),
                _ => {}
            }
            *is_busy = positions.iter().any(|it| it.last > it.applied.entry.map(|entry| entry.index));
            if let Some(applied) = confirmed_by(&positions) {
                break applied.clone();
            }
            is_busy.then(|| needs_leader.notify_one());
        };
        let quickest = positions.iter().find_map(|it| confirmed.membership.get_node(&it.id));
        let looker = quickest.filter(|_| !local.node.roles.ledger).map(MemberInfo::callee);
        let by_voters = async {
            let is_word = |it: &Position, name: &NodeName| {
                it.vouches && it.generation == confirmed.generation && it.name == *name
            };
            while !confirmed.is_vouched_for(|name| positions.iter().any(|it| is_word(it, name))) {
                if let Answer::Position(position) = answers.recv().await? {
                    positions.push(*position);
                }
            }
            Some(())
        };
        let by_record = async {
            let view = local.replica.demand(confirmed.revision).await;
            let slow_peers = &local.vitals.slow_peers;
            let are_enough_up = confirmed.is_vouched_for(|name| view.nodes.is_up(name) && !slow_peers.includes(name));
            drop(view);
            if are_enough_up {
                sleep_until(began + vouch_patience).await;
                confirmed.membership.nodes().for_each(|(_, member)| slow_peers.doubt(&member.name));
            }
            loop {
                match local.look_through(looker.clone(), confirmed.generation).await {
                    Ok(Look::Current(_)) => return Some(()),
                    Ok(Look::Unknown(mark)) => _ = timeout(LONGEST_PAUSE, local.replica.demand(mark.revision)).await,
                    Ok(Look::Superseded) => break,
                    Err(_) => sleep(LONGEST_PAUSE).await,
                }
                sleep(Duration::from_millis(1)).await;
            }
            sleep(LONGEST_PAUSE).await;
            None
        };
        *has_looked = tokio::select! {
            biased;
            vouched = by_voters => vouched.map(|()| false)?,
            looked = by_record => looked.map(|()| true)?,
        };
        Some(Confirmed { generation: confirmed.generation, revision: confirmed.revision, recorded: confirmed.recorded })
    }

    /// Asks the leader for a revision, and every member for its position, over and over until the answers are dropped.
    fn ask_all(
        self: &Arc<Self>,
        turns: &mut Turns,
        needs_leader: &Arc<Notify>,
        least_pause: Duration,
    ) -> mpsc::UnboundedReceiver<Answer> {
        let (local, (answered, answers)) = (&self.local, mpsc::unbounded_channel());
        let voters = local.replica.view().record.voters.clone();
        let votes = |callee: &str| voters.iter().flatten().any(|name| callee.starts_with(&name.at("")));
        let members = local.member_addresses().into_iter().chain(local.node.roles.ledger.then(|| local.node.callee()));
        turns.retain(|_, turn| Arc::strong_count(turn) > 1);
        for member in members.map(Some).chain([None]) {
            let (this, turn, answered) =
                (self.clone(), turns.entry(member.clone()).or_default().clone(), answered.clone());
            let mut pause = if member.as_deref().is_some_and(votes) { Duration::ZERO } else { FIRST_PAUSE };
            let is_needed = if member.is_none() { needs_leader.clone() } else { Arc::default() };
            tokio::spawn(async move {
                loop {
                    let in_turn = async {
                        if !pause.is_zero() {
                            timeout(pause, is_needed.notified()).await.ok();
                        }
                        turn.lock().await
                    };
                    let _turn = tokio::select! {
                        biased;
                        () = answered.closed() => return,
                        turn = in_turn => turn,
                    };
                    let answer = match &member {
                        Some(address) => timeout(READ_PATIENCE, this.ask(address, &Ask::Position)).await.ok().flatten(),
                        None => timeout(timeout_for(0), this.ask_leader(Ask::Read, READ_PATIENCE)).await.ok(),
                    };
                    match answer {
                        Some(answer) => drop(answered.send(answer)),
                        None => sleep(FAILURE_PAUSE).await,
                    }
                    pause = LONGEST_PAUSE.min(least_pause.max(2 * pause));
                }
            });
        }
        answers
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{LogId, Membership, Vote};

    fn at(index: u64) -> Option<LogId> {
        Some(LogId::new(Vote::new(1, 0).leader_id, index))
    }

    /// That of a member with this ID, this end of its log and this last entry applied.
    fn position(voters: &[&[MemberId]], (id, last, applied): (MemberId, u64, u64)) -> Position {
        let nodes = (0..9).map(|id| (id, MemberInfo { name: "n".into(), address: String::new() }));
        let configs = voters.iter().map(|voters| voters.iter().copied().collect()).collect();
        let membership = Membership::new(configs, nodes.collect::<BTreeMap<_, _>>()).unwrap();
        let applied =
            AppliedState { entry: at(applied), membership, revision: Revision(applied), ..Default::default() };
        Position { id, name: "n".into(), generation: applied.generation, last: Some(last), applied, vouches: true }
    }

    fn confirmed(voters: &[&[MemberId]], answers: &[(MemberId, u64, u64)]) -> Option<u64> {
        let positions = Vec::from_iter(answers.iter().map(|&answer| position(voters, answer)));
        confirmed_by(&positions).map(|applied| applied.revision.0)
    }

    const FIVE: &[&[MemberId]] = &[&[0, 1, 2, 3, 4]];

    #[test]
    fn only_a_majority_of_distinct_voters_confirms_a_read() {
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 6), (2, 5, 5)]), Some(7));
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 7), (1, 7, 7), (8, 7, 7)]), None);
        let joint: &[&[MemberId]] = &[&[0, 1, 2], &[2, 3, 4]];
        assert_eq!(confirmed(joint, &[(0, 7, 7), (1, 7, 7), (2, 7, 7)]), None);
        assert_eq!(confirmed(joint, &[(0, 7, 7), (2, 7, 7), (3, 7, 7)]), Some(7));
    }

    #[test]
    fn an_entry_that_nobody_has_applied_may_be_committed_and_so_holds_up_a_read() {
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 7), (2, 8, 7)]), None);
        assert_eq!(confirmed(FIVE, &[(0, 7, 7), (1, 7, 7), (2, 8, 7), (3, 7, 7)]), Some(7));
    }

    #[test]
    fn members_of_different_generations_confirm_no_read_together() {
        let mut positions = [(0, 7, 7), (1, 7, 7), (2, 7, 7)].map(|answer| position(FIVE, answer));
        positions[2].generation.number += 1;
        assert!(confirmed_by(&positions).is_none());
    }
}

//! How a member that waits comes to a generation: it joins one, or founds the next from its log and the record.

use crate::halt::Halt;
use crate::node::{LocalMember, LocalNode};
use crate::raft::leader::PROBLEM_KEY;
use crate::record::{self, Entry, Header, RecordLog};
use crate::rejoin::survey::{Surveyor, cannot_start};
use crate::rejoin::upgrade::Stake;
use crate::rule::{Activity, Decision, Founding, Obstacle, Standing, is_majority, names};
use crate::storage::folder::Folder;
use crate::storage::head_start::HeadStart;
use crate::types::{Encoded, MemberId, MemberInfo, Membership, encode, new_member_id, seats};
use ledger::{Command, Generation, NodeName, RecordStep, Revision, State, Voters, stored::Versioned};
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::time::{Instant, sleep};

pub const SURVEY_INTERVAL: Duration = Duration::from_millis(100);

/// The pause grows to this while an obstacle lasts, since each survey reads the archive.
pub const LONGEST_INTERVAL: Duration = Duration::from_secs(1);

/// How long a majority waits for the other voters.
const LATECOMERS: Duration = Duration::from_secs(1);

/// How long a member waits before it says why.
const QUIET_WAIT: Duration = Duration::from_secs(3);

pub enum Start {
    Join(Generation),
    /// The same, where an operator has chosen another ledger over this member's.
    GiveWay(Generation),
    Founded(Box<Founded>),
}

/// A generation that is in the record, and that no member runs yet.
pub struct Founded {
    pub state: State,
    pub membership: Membership,
    /// The last requests of the generation before and the first of this one, with the revision that they follow.
    pub bridge: (Revision, Vec<Encoded>),
    /// Members of the generation before may vouch for it until then.
    pub not_before: Instant,
}

/// A member's whole log, committed or not, and the state that it leads to.
pub struct OwnLog {
    pub state: Versioned,
    pub requests: Vec<Encoded>,
}

impl OwnLog {
    pub async fn replay(head_start: &HeadStart) -> archive::Result<Self> {
        let state = head_start.state().await;
        let state = state.map_err(|error| record::refused(format!("cannot take this node's log: {error}")))?;
        Ok(Self { state, requests: head_start.requests.clone() })
    }

    /// The state with all that the record has through `last`. It also has the rest of this log, unless that is behind the
    /// record or has parted from it. The second part is then true.
    pub async fn level_with(&self, record: &RecordLog, last: &Header) -> archive::Result<(State, bool)> {
        match self.state.current() {
            Some(own) if own.record.extends(last.end) => Ok((own.clone(), false)),
            own => Ok((record.replay(last, own.cloned()).await?, true)),
        }
    }
}

/// The request that begins the generation after `before`, as the last of entry `entry`.
pub fn beginning(entry: u64, before: u64, voters: &Voters, above: Revision) -> Encoded {
    encode(Command::Record(RecordStep::Begin { entry, generation: before + 1, voters: voters.clone(), above }))
}

/// The request that comes before a [`beginning`] whose entry follows no other.
pub fn mending() -> Encoded {
    encode(Command::Record(RecordStep::Mend))
}

/// The requests with which a ledger goes on from less than clients may have seen. Versions skip ahead, and answers wait for
/// the chain's newest checkpoint, unless `allows_lower_watermark`.
pub fn giving_up(allows_lower_watermark: bool) -> [Encoded; 2] {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    [Command::AcceptLoss(now), Command::AwaitSettledTip(!allows_lower_watermark)].map(encode)
}

impl LocalNode {
    pub async fn await_generation(
        self: &Arc<Self>,
        folder: &Folder,
        member: &LocalMember,
        head_start: &HeadStart,
        mut surveyor: Surveyor,
    ) -> Start {
        let (began, mut told) = (Instant::now(), None);
        let (mut ready_since, mut pause) = (None::<Instant>, Duration::ZERO);
        loop {
            sleep(pause).await;
            // A restarted member goes on in its own generation without the archive, which may be slow.
            surveyor.record = None;
            surveyor.ask_members(self, member).await;
            if surveyor.decide(&self.standing(member), false) == Decision::Join(member.generation)
                && !self.would_waste_trust(folder, &surveyor, member).await
            {
                return Start::Join(member.generation);
            }
            surveyor.read_record(self, member).await;
            *member.fitness.lock() = self.fitness(folder, &surveyor);
            surveyor.ask_members(self, member).await;
            surveyor.note_turns(self, member);
            // The wait for silent members was one for latecomers too.
            let has_waited =
                ready_since.into_iter().chain(surveyor.assembled_since()).any(|since| since.elapsed() >= LATECOMERS);
            let own = self.standing(member);
            let is_overruled =
                own.last.is_some() && surveyor.last_header().is_some_and(|last| own.generation.number < last.overrules);
            let problem = match surveyor.decide(&own, has_waited) {
                Decision::Join(_) if self.would_waste_trust(folder, &surveyor, member).await => None,
                Decision::Join(generation) => match self.check_joining(&surveyor, member, head_start).await {
                    Ok(()) if is_overruled => return Start::GiveWay(generation),
                    Ok(()) => return Start::Join(generation),
                    Err(error) => Some(cannot_start(&error)),
                },
                Decision::Found(founding) => {
                    *member.fitness.lock() = Activity::Founding;
                    let error = match self.found(founding, &surveyor, member, head_start).await {
                        Ok(Some(founded)) => return Start::Founded(founded.into()),
                        failed => failed.err(),
                    };
                    self.missed_turns.fetch_add(error.is_some().into(), Ordering::Relaxed);
                    *member.fitness.lock() = own.activity;
                    error.as_ref().map(cannot_start)
                }
                Decision::Conflict => {
                    self.alarm.raise(Halt::Conflict { node: own.name.clone(), entry: own.remembered });
                    None
                }
                Decision::Wait(obstacle) => surveyor.describe(&obstacle),
                Decision::Stay | Decision::Leave => unreachable!("a member that waits runs no generation"),
            };
            let is_ready = matches!(surveyor.decide(&own, true), Decision::Found(_) | Decision::Wait(Obstacle::Others));
            ready_since = is_ready.then(|| ready_since.unwrap_or_else(Instant::now));
            let is_news = ready_since.is_some_and(|since| since.elapsed() < QUIET_WAIT) || began.elapsed() < QUIET_WAIT;
            pause = if is_news { SURVEY_INTERVAL } else { LONGEST_INTERVAL.min(2 * pause.max(SURVEY_INTERVAL)) };
            if let Some(problem) = problem.filter(|it| began.elapsed() > QUIET_WAIT && Some(it) != told.as_ref()) {
                tracing::warn!(problem, "the ledger has not started");
                self.vitals.set_problem(PROBLEM_KEY, Some(told.insert(problem).clone()));
            }
        }
    }

    /// Joining uses up an operator's word, and survivors may not have noticed yet that their quorum is gone.
    async fn would_waste_trust(&self, folder: &Folder, surveyor: &Surveyor, member: &LocalMember) -> bool {
        let has_seat = surveyor.others.iter().any(|(other, _)| other.seats(member.id));
        folder.waiting(Folder::is_trusted) && !has_seat && !self.has_working_leader().await
    }

    /// The member that began the record has compared its log with those of the members that it gave a seat.
    async fn check_joining(
        &self,
        surveyor: &Surveyor,
        member: &LocalMember,
        head_start: &HeadStart,
    ) -> archive::Result<()> {
        let has_compared =
            |other: &Standing| other.is_running() && other.follows == [Default::default()] && other.seats(member.id);
        if member.generation.number > 0 || surveyor.others.iter().any(|(other, _)| has_compared(other)) {
            return Ok(());
        }
        let stake = OwnLog::replay(head_start).await?.open_stake(&self.record, surveyor.last_header()).await?;
        if stake == Stake::Entries {
            self.alarm.raise(Halt::UpgradeConflict { node: self.node.name.clone() });
        }
        stake.require_nothing()
    }

    /// A process is unfit if a later generation than its own has its node elsewhere. Two that are cut off from each other
    /// would otherwise found generations by turns.
    fn fitness(&self, folder: &Folder, surveyor: &Surveyor) -> Activity {
        let Some(Ok((end, _))) = &surveyor.record else { return Activity::Unfit };
        let ran = self.last_run.load(Ordering::Relaxed);
        let has_moved = |Entry { header, .. }: &Entry| {
            let mut own = header.members.iter().filter(|member| member.name == self.node.name).peekable();
            let is_elsewhere = own.peek().is_some() && own.all(|member| member.address != self.node.address);
            is_elsewhere && (1..header.generation.number).contains(&ran)
        };
        if folder.waiting(Folder::is_trusted) {
            Activity::Trusted
        } else if end.entry.as_ref().is_some_and(has_moved) {
            Activity::Unfit
        } else {
            Activity::Waiting
        }
    }

    /// `None` if another entry came first.
    async fn found(
        &self,
        Founding { voters, mends_after }: Founding,
        surveyor: &Surveyor,
        member: &LocalMember,
        head_start: &HeadStart,
    ) -> archive::Result<Option<Founded>> {
        let Some(Ok((end, _))) = &surveyor.record else { return Ok(None) };
        if end.last == 0 {
            self.check_reservation().await?;
        }
        let at_hand = Vec::from_iter(surveyor.others.iter().map(|(_, callee)| callee.clone()));
        let (verdict, owned, own) =
            tokio::join!(self.compare_archives(&voters, at_hand), self.check_owner(), OwnLog::replay(head_start));
        let (own, last) = (verdict.require_shared().and(owned).and(own)?, end.entry.as_ref());
        let mut present = surveyor.others.clone();
        present.push((self.standing(member), self.node.callee()));
        let (state, mut requests) = match last.filter(|_| mends_after.is_none()) {
            None => own.note_beginning(&self.record).await.map(|()| (own.state, own.requests))?,
            Some(last) => match own.level_with(&self.record, &last.header).await? {
                (state, false) => (state.into(), own.requests),
                (state, true) => {
                    own.open_stake(&self.record, Some(&last.header)).await?.require_nothing()?;
                    tracing::warn!(entry = end.last, "the members' disks are behind the record, and catch up from it");
                    (state.into(), Vec::new())
                }
            },
        };
        let (number, reached) = (mends_after.unwrap_or(end.last) + 1, Versioned::revision(&state));
        let open = last.map(|last| last.header.end).filter(|_| mends_after.is_none());
        let before = member.generation.number.max(last.map_or(0, |last| last.header.generation.number));
        let ended = surveyor.others.iter().map(|(other, _)| other.ended).chain([self.ended.load(Ordering::Relaxed)]);
        let before = ended.fold(before, u64::max);
        let mut steps = Vec::from_iter(open.zip(state.current()).and_then(|(end, state)| record::closing(state, end)));
        // A new disk has nothing to show that no change is lost.
        let has_log = |member: &Standing| member.last.is_some_and(|(.., index)| index > 0) || member.remembered > 0;
        let is_witness = |name: &NodeName| present.iter().any(|(member, _)| member.name == *name && has_log(member));
        if mends_after.is_some()
            && reached > Revision(0)
            && !is_majority(&names(&seats(&member.membership())), is_witness)
        {
            tracing::warn!(
                "the record lacks part of the ledger and most voters are given up or empty, so changes may be lost"
            );
            steps.extend(giving_up(false));
        } else if self.record.is_cut_short_at(end.last).await? {
            // Disks that are ahead of the copy may still be behind the archive that was lost.
            steps.extend(giving_up(false));
        }
        steps.extend(mends_after.and(state.current()).map(|_| mending()));
        steps.push(beginning(number, before, &voters, Revision(0)));
        let follows = Revision(reached.0.saturating_sub(requests.len() as u64));
        requests.extend(steps.clone());
        let state = record::apply(state, steps).await?;

        // Its log may no longer have all that the record lacks.
        let known = open.and_then(|end| end.revision.0.checked_sub(follows.0));
        let unrecorded = known.map(|known| &requests[known as usize..]);
        let membership = self.seat(&voters, surveyor, member);
        let header = Header {
            cluster: self.cluster.clone(),
            generation: state.record.generation,
            overrules: last.map_or(0, |last| last.header.overrules),
            voters,
            members: membership.nodes().map(|(_, info)| info.clone()).collect(),
            after: open.map_or(reached, |end| end.revision),
            end: state.record.head,
            snapshot: match last.zip(unrecorded) {
                Some((last, _)) => last.header.snapshot,
                None => self.record.save(number, state.clone()).await?,
            },
        };
        let appended = match last.filter(|_| mends_after.is_none()) {
            Some(last) => self.record.append(last.position, &header, unrecorded.unwrap_or_default()).await?,
            None => Some(self.record.start_anew(&header).await?),
        };
        if appended.is_none() {
            return Ok(None);
        }
        let wait =
            if before == 0 { Duration::ZERO } else { self.give_notice(surveyor.last_header(), &present).await? };
        Ok(Some(Founded { state, membership, bridge: (follows, requests), not_before: Instant::now() + wait }))
    }

    /// A voter that is absent keeps its seat, under an ID that nobody has.
    fn seat(&self, voters: &Voters, surveyor: &Surveyor, own: &LocalMember) -> Membership {
        let recorded = surveyor.last_header().into_iter().flat_map(|last| &last.members);
        let listed = Vec::from_iter(self.callers.lock().values().chain(recorded).cloned().chain(own.listed()));
        let seat = |name: &NodeName| {
            let mut present = surveyor.others.iter().filter(|(other, _)| other.name == *name && other.can_found());
            let (id, address) = match present.next() {
                _ if *name == self.node.name => (own.id, self.node.address.clone()),
                Some((other, callee)) => (other.id, callee.split_once('@').map_or(&**callee, |it| it.1).to_owned()),
                None => {
                    let known = listed.iter().find(|info| info.name == *name);
                    (new_member_id(), known.map(|info| info.address.clone()).unwrap_or_default())
                }
            };
            (name.clone(), (id, MemberInfo { name: name.clone(), address }))
        };
        let seats: BTreeMap<NodeName, (MemberId, MemberInfo)> = voters.iter().flatten().map(seat).collect();
        let configs = voters.iter().map(|set| set.iter().map(|name| seats[name].0).collect()).collect();
        Membership::new(configs, BTreeMap::from_iter(seats.into_values())).expect("every voter is listed")
    }
}

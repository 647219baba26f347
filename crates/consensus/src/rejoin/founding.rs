//! How a member that waits comes to a generation: it joins one, or founds the next from its log and the record.

use crate::halt::Halt;
use crate::node::watch::VOUCHES_FOR;
use crate::node::{LocalMember, LocalNode};
use crate::raft::leader::PROBLEM_KEY;
use crate::record::{self, Entry, Header, RecordLog};
use crate::rejoin::survey::Surveyor;
use crate::rule::{Activity, Decision, Founding, Obstacle};
use crate::storage::folder::Folder;
use crate::storage::machine::Machine;
use crate::types::{Encoded, MemberId, MemberInfo, Membership, encode, new_member_id};
use ledger::{Command, Generation, NodeName, RecordStep, Revision, State, Voters, stored::Versioned};
use net::on_disk::waiting;
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;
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
    requests: Vec<Encoded>,
}

impl OwnLog {
    pub async fn replay(member: &LocalMember, machine: &Machine) -> archive::Result<Self> {
        let state = machine.after(member.log.requests_after(machine.last_applied())).await;
        let state = state.map_err(|error| record::refused(format!("cannot take this node's log: {error}")))?;
        Ok(Self { state, requests: member.log.requests_after(None) })
    }

    /// The state with all that the record has through `last`. It also has the rest of this log, unless that is behind the
    /// record or has parted from it. The second part is then true.
    pub async fn level_with(&self, record: &RecordLog, last: &Header) -> archive::Result<(State, bool)> {
        match self.state.current() {
            Some(own) if own.record.extends(last.end) => Ok((own.clone(), false)),
            own => Ok((record.replay(last, own.cloned()).await?, true)),
        }
    }

    /// Refuses to give up a log of 0.4.0 or earlier for a record that did not begin with it.
    ///
    /// Those releases acknowledge changes with no record. So if one ran again after an upgrade, only its log has them.
    async fn check_began(&self, record: &RecordLog, last: &Header) -> archive::Result<()> {
        let reached = self.state.revision();
        if reached == Revision(0) || self.state.current().is_some_and(|state| state.record.has_begun()) {
            return Ok(());
        }
        // If the first start was cut short, the others may lack the last requests of the member that began the record.
        let has_only_beginnings = last.end.number <= last.generation.number;
        match record.get_sound(1).await?.map(|first| first.header.after) {
            Some(began) if reached == began || (reached < began && has_only_beginnings) => Ok(()),
            _ => Err(record::refused(
                "is from another upgrade, and may lack changes that the earlier version has made on these disks. To keep \
                 those, name a new archive with `ledgerproof set-archive`. To give them up, move every node's data folder away",
            )),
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

impl LocalNode {
    pub async fn await_generation(self: &Arc<Self>, folder: &Folder, member: &LocalMember, machine: &Machine) -> Start {
        let (mut surveyor, began, mut told) = (Surveyor::default(), Instant::now(), None);
        let (mut ready_since, mut pause) = (None::<Instant>, Duration::ZERO);
        loop {
            sleep(pause).await;
            // A restarted member goes on in its own generation without the archive, which may be slow.
            surveyor.record = None;
            surveyor.ask_members(self, member).await;
            if surveyor.decide(&self.standing(member), false) == Decision::Join(member.generation) {
                return self.join(member.generation, &surveyor);
            }
            surveyor.read_record(self, member).await;
            *member.fitness.lock() = self.fitness(folder, &surveyor);
            surveyor.ask_members(self, member).await;
            let has_waited = ready_since.is_some_and(|since| since.elapsed() >= LATECOMERS);
            let own = self.standing(member);
            let problem = match surveyor.decide(&own, has_waited) {
                Decision::Join(generation) => return self.join(generation, &surveyor),
                Decision::Found(founding) => {
                    *member.fitness.lock() = Activity::Founding;
                    let error = match self.found(founding, &surveyor, member, machine).await {
                        Ok(Some(founded)) => return Start::Founded(founded.into()),
                        failed => failed.err(),
                    };
                    *member.fitness.lock() = own.activity;
                    error.map(|error| format!("its ledger member cannot start: {error}"))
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

    fn join(&self, generation: Generation, surveyor: &Surveyor) -> Start {
        let running = surveyor.others.iter().find(|(other, _)| other.is_running() && other.generation == generation);
        *self.follows.lock() = running.map(|(other, _)| other.follows).unwrap_or_default();
        Start::Join(generation)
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
        if waiting(|| folder.is_trusted()) {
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
        machine: &Machine,
    ) -> archive::Result<Option<Founded>> {
        let Some(Ok((end, _))) = &surveyor.record else { return Ok(None) };
        let (own, last) = (OwnLog::replay(member, machine).await?, end.entry.as_ref());
        let (state, mut requests) = match last.filter(|_| mends_after.is_none()) {
            None => (own.state, own.requests),
            Some(last) => match own.level_with(&self.record, &last.header).await? {
                (state, false) => (state.into(), own.requests),
                (state, true) => {
                    own.check_began(&self.record, &last.header).await?;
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
        *self.follows.lock() = match last.filter(|_| mends_after.is_none()) {
            Some(last) => (last.header.generation, end.last),
            None => (member.generation, member.remembered().number),
        };
        let appended = match last.filter(|_| mends_after.is_none()) {
            Some(last) => self.record.append(last.position, &header, unrecorded.unwrap_or_default()).await?,
            None => Some(self.record.start_anew(&header).await?),
        };
        let not_before = Instant::now() + if before == 0 { Duration::ZERO } else { VOUCHES_FOR };
        Ok(appended.map(|_| Founded { state, membership, bridge: (follows, requests), not_before }))
    }

    /// A voter that is absent keeps its seat, under an ID that nobody has.
    fn seat(&self, voters: &Voters, surveyor: &Surveyor, own: &LocalMember) -> Membership {
        let recorded =
            surveyor.record.iter().flatten().flat_map(|(end, _)| &end.entry).flat_map(|it| &it.header.members);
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

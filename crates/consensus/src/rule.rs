//! When a member joins a generation, leaves one or founds the next. It is pure, and `tests/model` checks this very code.
//!
//! A Raft member is one process: each start draws a new ID, so no member ever forgets a promise, whatever became of its
//! disk. A restarted node gets its seat back by a change of the members, which takes a quorum of those that still run.
//! When they are too few, their generation is over, and a majority of the voters *by name* founds the next:
//!
//! 1. Those that still run leave, so that their logs stand still.
//! 2. The one with the best log brings it level with the record. Without older disks, that log has every commit. With
//!    them, the record has every commit that anyone was told of.
//! 3. It appends the new generation to the record. The old one can then record nothing, and so shows nothing new.
//!
//! A member that answers and gets nothing done must hold up no more than a dead one. So those that have missed the most turns
//! are *passed over*, as if they were absent, wherever a majority is left without them.
//!
//! The old generation may still have a quorum, if a moved member's old process lives on. So a read needs the word of
//! more than a bare majority that they know of no later generation, or else a look at the record: see [`is_vouched_for`].

use crate::types::MemberId;
pub use crate::types::Seats;
use ledger::{Generation, NodeName, Voters};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What a member says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub name: NodeName,
    pub id: MemberId,
    /// That of its log.
    pub generation: Generation,
    /// The term, leader and index of its last entry.
    pub last: Option<(u64, MemberId, u64)>,
    /// According to its log.
    pub seats: Seats,
    /// The last entry that it knows to have been in the record.
    pub remembered: u64,
    /// The generations that its own has gone on from, newest first, each with the last entry that was taken over.
    pub follows: Vec<(Generation, u64)>,
    /// It knows that the generations up to this number are over.
    pub ended: u64,
    pub activity: Activity,
    /// How often it was to found a generation or to lead one, and did not. Whoever hears it adds what it has seen itself.
    pub missed_turns: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// It runs Raft, and has lately heard from a leader.
    Led,
    /// It runs Raft.
    Leaderless,
    /// It has never run Raft under its ID, and can found a generation.
    Waiting,
    /// The same, with an operator's word that the voters who are absent will not come back.
    Trusted,
    /// It can only join one: it does not reach the record, or its node has started elsewhere.
    Unfit,
    /// It has decided to found a generation, and does not run that yet.
    Founding,
}

/// What a member has read of the record.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    /// The number of the last entry, or 0.
    pub last: u64,
    /// That entry, unless it is damaged.
    pub head: Option<Head>,
    /// Whether the record has another entry in place of the one that the member remembers.
    pub contradicts: bool,
}

#[derive(Clone, Debug)]
pub struct Head {
    pub generation: Generation,
    pub voters: Voters,
    /// An operator has given up what only the generations below this number had.
    pub overrules: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Go on running Raft.
    Stay,
    /// Stop running Raft, and never use this ID again.
    Leave,
    Join(Generation),
    Found(Founding),
    Wait(Obstacle),
    /// The record and the other members have gone back, and on, without entries that this one remembers.
    Conflict,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founding {
    pub voters: Voters,
    /// If the record lacks something, it starts again from this member's log, with the entry after this one.
    pub mends_after: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// Another member is to act.
    Others,
    Archive,
    /// No majority is there without some of these.
    Voters(BTreeSet<NodeName>),
    /// The record lacks something, and only these might know more than those at hand.
    EveryVoter(BTreeSet<NodeName>),
    /// The record's last entry is damaged, and no log at hand is known to have all of it.
    Damage,
}

pub fn names(seats: &Seats) -> Voters {
    seats.iter().map(|seats| seats.values().cloned().collect()).collect()
}

pub(crate) fn is_majority(voters: &Voters, counts: impl Fn(&NodeName) -> bool) -> bool {
    !voters.is_empty() && voters.iter().all(|set| 2 * set.iter().filter(|name| counts(name)).count() > set.len())
}

/// Whether the nodes that `vouch` for a generation have two in common with every majority, and so one that has not moved.
///
/// `voters` are the present ones and the recorded ones, since the next generation's founders count those.
pub fn is_vouched_for(voters: &Voters, vouches: impl Fn(&NodeName) -> bool) -> bool {
    let needed = |count: usize| (count.div_ceil(2) + 1).min(count);
    !voters.is_empty() && voters.iter().all(|set| set.iter().filter(|name| vouches(name)).count() >= needed(set.len()))
}

impl Standing {
    pub fn is_running(&self) -> bool {
        matches!(self.activity, Activity::Led | Activity::Leaderless)
    }

    pub fn can_found(&self) -> bool {
        matches!(self.activity, Activity::Waiting | Activity::Trusted)
    }

    /// Whether it has at most the one entry with which a new cluster's founders begin.
    fn is_new(&self) -> bool {
        self.generation.number == 0 && self.last.is_none_or(|(.., index)| index == 0)
    }

    /// What is held against it. A log from before the record may have changes that nothing else has, so it is always awaited.
    fn demerit(&self) -> u32 {
        let is_indispensable = self.generation.number == 0 && !self.is_new();
        if self.activity == Activity::Led || is_indispensable { 0 } else { self.missed_turns }
    }

    pub fn seats(&self, id: MemberId) -> bool {
        self.seats.iter().any(|seats| seats.contains_key(&id))
    }
}

/// All that a member goes by.
pub struct Survey<'a> {
    pub own: &'a Standing,
    /// The members that have just answered.
    pub others: &'a [Standing],
    /// `None` if the archive does not answer.
    pub record: Option<&'a Reading>,
    /// Whether voters that are absent have had their moment to come. They may have commits that an older disk lacks.
    pub has_waited: bool,
}

/// Who is to found the next generation.
struct Plan<'a> {
    founder: &'a Standing,
    founding: Founding,
    has_every_voter: bool,
}

/// As a tolerance: nobody is passed over.
const ANY: u32 = u32::MAX;

impl Survey<'_> {
    pub fn decide(&self) -> Decision {
        let own = self.own;
        if self.record.is_some_and(|record| record.contradicts) && self.remembered(own) > 0 {
            return Decision::Conflict;
        }
        let is_open = |other: &&Standing| {
            let is_invited = other.seats(own.id) || other.activity == Activity::Led;
            other.is_running() && is_invited && other.generation.number >= own.generation.number
        };
        let open = self.others.iter().filter(is_open).filter(|other| !self.is_over(other.generation));
        let latest = open.max_by_key(|other| (other.generation.number, other.remembered));
        if own.is_running() {
            let is_succeeded = latest.is_some_and(|other| other.generation.number > own.generation.number);
            return if is_succeeded || self.is_over(own.generation) { Decision::Leave } else { Decision::Stay };
        }
        match latest {
            Some(other) if other.generation == own.generation || self.may_give_up_log_for(other) => {
                Decision::Join(other.generation)
            }
            _ => self.record.map_or(Decision::Wait(Obstacle::Archive), |record| self.found(record)),
        }
    }

    /// Whether the decision rests on the answers at hand, and on no member's absence. Any decision is safe without that.
    /// But a generation that is left, or founded again, because some members were only slow costs seconds of service.
    pub fn is_conclusive(&self) -> bool {
        if self.own.is_running() {
            self.has_ended(self.own.generation) || self.candidate(self.own.generation, 0).is_some()
        } else {
            matches!(self.decide(), Decision::Join(_))
        }
    }

    /// The others that must act before the ledger can go on, unless it has a leader or is being founded.
    pub fn awaited(&self) -> BTreeSet<MemberId> {
        let is_busy = self.others.iter().any(|other| matches!(other.activity, Activity::Led | Activity::Founding));
        let Some(record) = self.record.filter(|_| !is_busy) else { return BTreeSet::new() };
        let open = self.all().filter(|member| member.is_running() && !self.is_over(member.generation));
        let candidate = open.filter_map(|member| self.candidate(member.generation, ANY)).next();
        let awaited = match candidate {
            Some(it) => self.all().filter(|voter| !voter.is_running() && it.seats(voter.id)).chain([it]).collect(),
            None => Vec::from_iter(self.plan(record).map(|plan| plan.founder)),
        };
        awaited.iter().map(|member| member.id).filter(|id| *id != self.own.id).collect()
    }

    /// Another generation must know of more. A longer history may be a different one, so it must also have what this member
    /// remembers. The record shows that, or the entry that it went on from, or a seat: a founder seats only those who have
    /// read the record.
    fn may_give_up_log_for(&self, other: &Standing) -> bool {
        let remembered = self.remembered(self.own);
        let is_recorded = remembered <= self.record.map_or(0, |record| record.last);
        let is_inherited = other.follows.iter().any(|&(it, last)| it == self.own.generation && remembered <= last);
        other.remembered > remembered && (is_recorded || is_inherited || other.seats(self.own.id))
    }

    fn all(&self) -> impl Iterator<Item = &Standing> {
        self.others.iter().chain([self.own])
    }

    /// The members with no more than this against them.
    fn within(&self, tolerance: u32) -> impl Iterator<Item = &Standing> {
        self.all().filter(move |member| member.demerit() <= tolerance)
    }

    /// Those that pass someone over, from the strictest, and then [`ANY`].
    fn tolerances(&self) -> BTreeSet<u32> {
        let mut tolerances = BTreeSet::from_iter(self.all().map(Standing::demerit));
        tolerances.pop_last();
        tolerances.insert(ANY);
        tolerances
    }

    fn head(&self) -> Option<&Head> {
        self.record?.head.as_ref()
    }

    fn remembered(&self, member: &Standing) -> u64 {
        if self.head().is_some_and(|head| member.generation.number < head.overrules) { 0 } else { member.remembered }
    }

    /// A generation that lacks a quorum is left only for one that can be founded, since its members may be merely cut off.
    fn is_over(&self, generation: Generation) -> bool {
        let is_waived = || self.all().any(|member| member.activity == Activity::Trusted);
        let can_be_succeeded = |tolerance| {
            let is_there =
                |name: &NodeName| self.within(tolerance).any(|it| it.name == *name && it.activity != Activity::Unfit);
            match self.head() {
                _ if tolerance == ANY && is_waived() => true,
                Some(head) if head.generation == generation => is_majority(&head.voters, is_there),
                _ => self.all().any(|member| is_majority(&names(&member.seats), is_there)),
            }
        };
        let is_lost = |tolerance| self.candidate(generation, tolerance).is_none() && can_be_succeeded(tolerance);
        self.has_ended(generation) || (self.record.is_some() && self.tolerances().into_iter().any(is_lost))
    }

    fn has_ended(&self, generation: Generation) -> bool {
        self.all().any(|member| member.ended >= generation.number)
            || self.head().is_some_and(|head| head.generation.number > generation.number)
    }

    /// The best member of `generation` that could win the votes of those at hand. One that waits with a seat is about to join.
    fn candidate(&self, generation: Generation, tolerance: u32) -> Option<&Standing> {
        let runs = |member: &&Standing| member.is_running() && member.generation == generation;
        let can_win = |candidate: &&Standing| {
            let backs = |voter: &Standing| !voter.is_running() || (runs(&voter) && voter.last <= candidate.last);
            let is_won = |id: &&MemberId| self.within(tolerance).any(|voter| voter.id == **id && backs(voter));
            candidate.seats.iter().all(|seats| 2 * seats.keys().filter(is_won).count() > seats.len())
        };
        let seated = self.within(tolerance).filter(runs).filter(|member| member.seats(member.id));
        seated.filter(can_win).max_by_key(|member| (member.last, member.id))
    }

    fn found(&self, record: &Reading) -> Decision {
        if self.others.iter().any(|other| other.activity == Activity::Founding) {
            return Decision::Wait(Obstacle::Others);
        }
        if let Some(running) = self.others.iter().find(|other| other.is_running() && !self.is_over(other.generation)) {
            let is_recorded = self.head().is_some_and(|head| head.generation == running.generation);
            let has_lost = running.remembered <= record.last && record.last < self.remembered(self.own);
            if is_recorded && has_lost && running.activity == Activity::Led {
                return Decision::Conflict;
            }
            if self.candidate(running.generation, ANY).is_some() {
                return Decision::Wait(Obstacle::Others);
            }
        }
        match self.plan(record) {
            Ok(plan) if plan.founder.id == self.own.id && (plan.has_every_voter || self.has_waited) => {
                Decision::Found(plan.founding)
            }
            plan => Decision::Wait(plan.err().unwrap_or(Obstacle::Others)),
        }
    }

    fn plan(&self, record: &Reading) -> Result<Plan<'_>, Obstacle> {
        let plans = self.tolerances().into_iter().map(|tolerance| self.plan_within(record, tolerance));
        plans.reduce(Result::or).expect("there is always one tolerance")
    }

    /// What a member that is passed over remembers still counts. An operator's word is only for voters that are absent.
    fn plan_within(&self, record: &Reading, tolerance: u32) -> Result<Plan<'_>, Obstacle> {
        let remembered = self.all().map(|member| self.remembered(member)).max().unwrap_or(0);
        let whole = record.head.as_ref().filter(|_| remembered <= record.last);
        // A log's own voters count unless the record is further.
        let voters_of = |member: &Standing| match whole {
            Some(head) if member.generation != head.generation || member.remembered + 1 < record.last => {
                Some(head.voters.clone()).filter(|voters| !voters.is_empty()).unwrap_or_else(|| names(&member.seats))
            }
            _ => names(&member.seats),
        };
        let is_trusted =
            tolerance == ANY && self.all().any(|member| member.activity == Activity::Trusted) && self.has_waited;
        let is_voter = |member: &&Standing| voters_of(member).iter().any(|set| set.contains(&member.name));
        let ready = || self.within(tolerance).filter(|member| member.can_found());
        // A standby may be the only one with its folder from `init`.
        let has_first_entry = |member: &Standing| record.last == 0 && member.is_new() && member.last.is_some();
        let candidates = ready().filter(|member| is_trusted || is_voter(member) || has_first_entry(member));
        let Some(best) = candidates.max_by_key(|it| (it.generation.number, it.last, is_voter(it), it.id)) else {
            let is_lost = whole.is_none() && self.all().all(|member| member.last.is_none());
            return Err(if is_lost { Obstacle::Damage } else { Obstacle::Others });
        };

        let voters = voters_of(best);
        let counted = &voters | &whole.map(|head| head.voters.clone()).unwrap_or_default();
        let is_ready = |name: &NodeName| ready().any(|member| member.name == *name);
        let absent = BTreeSet::from_iter(counted.iter().flatten().filter(|name| !is_ready(name)).cloned());
        let has_majority = is_majority(&counted, is_ready);
        // A new cluster's founders have one entry, which lists them. Any other log may be newer than those at hand.
        let is_new = record.last == 0 && best.is_new();
        if whole.is_none() && (best.remembered < remembered.max(record.last) || best.last.is_none()) {
            Err(Obstacle::Damage)
        } else if whole.is_none() && !is_new && !absent.is_empty() && !is_trusted {
            Err(Obstacle::EveryVoter(absent))
        } else if !has_majority && !is_trusted {
            Err(Obstacle::Voters(absent))
        } else {
            let present = || ready().map(|member| member.name.clone());
            let voters = if has_majority && is_voter(&best) { voters } else { [present().collect()].into() };
            let founding = Founding { voters, mends_after: whole.is_none().then_some(remembered) };
            Ok(Plan { founder: best, founding, has_every_voter: absent.is_empty() })
        }
    }
}

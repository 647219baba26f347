//! Raft with the restart rule, carrying the grants and commits of one range.
//!
//! A call and its reply are one step, which counts a promise as early as it could ever be counted. Ballots are drawn
//! from one pool, in any order, as `(term, member)` allows. What a leader has counted is noted on the member counted.
//! So no state names a member, and sorting the members removes their symmetry. Membership is fixed: an emptied member
//! is simply gone, as its new ID starts outside the voters. That no ballot is drawn twice stands for the skipped terms.

pub const MAX_BALLOTS: usize = 4;
pub const MAX_STARTS: usize = 3;

/// A piece of the design that can be left out, to show that the checker notices.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    RefuseTheUnaware,
    Resign,
    AdoptTheVote,
    Floor,
    LastAnswer,
    AskAgain,
    Grace,
    BestLog,
    GraceBeforeLowering,
    SkipTerms,
    CompareCommits,
    Fencing,
    CatchUpBeforeReads,
    WholeLogInReads,
    WaitIfInDoubt,
}

/// Which answers a starting member gets.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answers {
    /// Any member may miss the grace, or fall silent after answering. So a floor is the lowest that the rule allows.
    Late,
    /// Every member answers within the grace, and no bad disk takes the last copy of an acknowledged entry.
    InTime,
    /// Any member may miss the grace, but an older disk is known to be a copy. No bad disk takes the last copy of an
    /// acknowledged entry.
    KnownCopies,
    /// An operator vouches for every disk, so one answer will do.
    Waived,
}

#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    pub members: usize,
    pub ballots: u8,
    pub restarts: u8,
    /// Disks that may go back in time or be emptied.
    pub bad_disks: u8,
    /// Entries besides the grant with which each leader begins.
    pub proposals: u8,
    pub answers: Answers,
    /// Whether members keep a commit index, and stop the cluster at a conflict. It multiplies the states.
    pub compares: bool,
    /// Whether one read is confirmed by the voters, beginning at any moment. That too multiplies the states.
    pub reads: bool,
    pub without: Option<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Op {
    /// Takes the range from its holder and grants it under the next epoch.
    Grant,
    Commit {
        epoch: u8,
    },
}

type Log = Vec<(u8, Op)>;

/// The last entry's ballot, and the log's length.
type LogId = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    /// Restarted, and not yet running Raft.
    Asking,
    Emptied,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Member {
    role: Role,
    vote: u8,
    log: Log,
    /// How many of its entries it knows to be committed.
    committed: u8,
    /// The restarts that it knows of, one bit each.
    starts: u8,
    /// Its own restart, until its log has reached its floor.
    start: Option<u8>,
    floor: LogId,
    /// It knows that its disk is a copy, until its log has reached its floor.
    is_copy: bool,
    /// By ballot: its vote, or later the length of its log, as that ballot's owner has counted it.
    counted: [u8; MAX_BALLOTS],
    /// By restart: what it last answered with.
    answers: [Option<Answer>; MAX_STARTS],
    /// At some moment since the read began, it would have told the reader of a log too short for what the read must see.
    misleads_reader: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Answer {
    last: LogId,
    vote: u8,
    is_caught_up: bool,
    is_copy: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    members: Vec<Member>,
    used_ballots: u8,
    restarts: u8,
    bad_disks: u8,
    proposals: u8,
    /// The longest log that a leader has reported as committed.
    acknowledged: Log,
    /// How many entries were acknowledged when the read began.
    read_must_see: Option<u8>,
    pub lost_an_entry: bool,
    /// The epochs that workers have been given, one bit each.
    granted: u8,
    pub granted_an_epoch_twice: bool,
    /// How many workers were told that their commit of the range counts.
    pub commits: u8,
    pub fenced_a_commit: bool,
    pub has_stopped: bool,
    /// A member went on after it was shown entries that differ from those that it knew to be committed.
    pub missed_a_conflict: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign {
        member: usize,
        ballot: u8,
    },
    Propose {
        leader: usize,
        op: Op,
    },
    /// A candidate's request for a vote, or a leader's entries.
    Send {
        from: usize,
        to: usize,
    },
    Learn {
        member: usize,
        from: usize,
    },
    Announce {
        member: usize,
        to: usize,
    },
    Proceed(usize),
    /// With an older disk, if `kept` says how many of its entries that has.
    Restart {
        member: usize,
        kept: Option<usize>,
    },
    Empty(usize),
    BeginRead,
}

impl Member {
    fn last(&self) -> LogId {
        last(&self.log)
    }

    fn committed(&self) -> &[(u8, Op)] {
        &self.log[..self.committed as usize]
    }

    fn runs(&self) -> bool {
        !matches!(self.role, Role::Asking | Role::Emptied)
    }

    fn has_ballot(&self) -> bool {
        matches!(self.role, Role::Candidate | Role::Leader)
    }
}

impl World {
    /// The reader takes a state that covers the logs of a majority, whenever each of them answered.
    pub fn no_read_is_stale(&self) -> bool {
        self.members.iter().filter(|member| member.misleads_reader).count() <= self.members.len() / 2
    }

    /// This sees one election beyond the bound on ballots.
    pub fn electable_members_are_complete(&self) -> bool {
        let running = || self.members.iter().filter(|member| member.runs());
        running().filter(|member| member.last() >= member.floor).all(|candidate| {
            let backers = running().filter(|voter| candidate.last() >= voter.last().max(voter.floor)).count();
            backers <= self.members.len() / 2 || candidate.log.starts_with(&self.acknowledged)
        })
    }
}

fn last(log: &Log) -> LogId {
    (log.last().map_or(0, |entry| entry.0), log.len() as u8)
}

fn only_if(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Protocol {
    pub fn start(&self) -> World {
        World {
            members: vec![Member::default(); self.members],
            used_ballots: 0,
            restarts: 0,
            bad_disks: 0,
            proposals: 0,
            acknowledged: Log::new(),
            read_must_see: None,
            lost_an_entry: false,
            granted: 0,
            granted_an_epoch_twice: false,
            commits: 0,
            fenced_a_commit: false,
            has_stopped: false,
            missed_a_conflict: false,
        }
    }

    pub fn steps(&self, world: &World, steps: &mut Vec<Step>) {
        let may_read = self.reads && world.read_must_see.is_none() && !world.acknowledged.is_empty();
        steps.extend(may_read.then_some(Step::BeginRead));
        let distinct = |&n: &usize| n == 0 || world.members[n] != world.members[n - 1];
        for member in (0..self.members).filter(distinct).filter(|_| !world.has_stopped) {
            let it = &world.members[member];
            let others = (0..self.members).filter(|&n| n != member && world.members[n].role != Role::Emptied);
            if it.role == Role::Emptied {
                continue;
            }
            if it.runs() && it.last() >= it.floor {
                let free = (it.vote + 1..=self.ballots).filter(|ballot| world.used_ballots & 1 << ballot == 0);
                steps.extend(free.map(|ballot| Step::Campaign { member, ballot }));
            }
            if it.role == Role::Leader && world.proposals < self.proposals {
                let commits = (1..8).filter(|epoch| world.granted & 1 << epoch != 0).map(|epoch| Op::Commit { epoch });
                steps.extend(commits.chain([Op::Grant]).map(|op| Step::Propose { leader: member, op }));
            }
            for other in others {
                steps.extend(it.has_ballot().then_some(Step::Send { from: member, to: other }));
                steps.extend(it.start.map(|_| Step::Announce { member, to: other }));
                let has_news = world.members[other].starts & !it.starts != 0;
                steps.extend(has_news.then_some(Step::Learn { member, from: other }));
            }
            steps.extend((it.role == Role::Asking).then_some(Step::Proceed(member)));
            let is_held = |n: usize| n != member && world.members[n].log.starts_with(&world.acknowledged);
            let may_lose_disk =
                world.bad_disks < self.bad_disks && (!self.takes_the_best_log() || (0..self.members).any(is_held));
            if world.restarts < self.restarts {
                let older = (0..=it.log.len()).map(Some).filter(|_| may_lose_disk);
                steps.extend(older.chain([None]).map(|kept| Step::Restart { member, kept }));
            }
            steps.extend(may_lose_disk.then_some(Step::Empty(member)));
        }
    }

    pub fn take(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Campaign { member, ballot } => {
                world.used_ballots |= 1 << ballot;
                let it = &mut world.members[member];
                (it.role, it.vote, it.counted[ballot as usize]) = (Role::Candidate, ballot, 1);
            }
            Step::Propose { leader, op } => {
                world.proposals += 1;
                append(&mut world.members[leader], op);
            }
            Step::Send { from, to } => self.send(&mut world, from, to)?,
            Step::Learn { member, from } => self.learn(&mut world.members[member], before.members[from].starts),
            Step::Announce { member, to } => self.announce(&mut world, member, to)?,
            Step::Proceed(member) => {
                let (floor, vote) = self.conclusion(&world, member)?;
                only_if(self.is_complete(&world, member))?;
                let it = &mut world.members[member];
                it.role = Role::Follower;
                it.floor = if self.has(Part::Floor) { floor } else { (0, 0) };
                it.vote = if self.has(Part::AdoptTheVote) { it.vote.max(vote) } else { it.vote };
            }
            Step::Restart { member, kept } => {
                if kept.is_some() && world.members[member].has_ballot() && !self.has(Part::SkipTerms) {
                    world.used_ballots &= !(1 << world.members[member].vote);
                }
                world.members[member].is_copy |= kept.is_some() && self.answers == Answers::KnownCopies;
                restart(&mut world, member, kept);
            }
            Step::Empty(member) => {
                world.bad_disks += 1;
                let Member { counted, answers, misleads_reader, .. } = world.members[member];
                world.members[member] =
                    Member { role: Role::Emptied, counted, answers, misleads_reader, ..Member::default() };
            }
            Step::BeginRead => world.read_must_see = Some(world.acknowledged.len() as u8),
        }
        self.answer_reader(&mut world);
        tidy(&mut world);
        (world != *before).then_some(world)
    }

    /// Whether, with any one member dead, the others could elect one of themselves. Besides the floor that is modelled,
    /// they wait for the best of their own logs, and for whatever the dead one may have said is committed.
    pub fn can_elect_without_any_one(&self, world: &World) -> bool {
        !world.members.iter().all(Member::runs)
            || (0..self.members).all(|dead| {
                let mut world = world.clone();
                let live = || (0..self.members).filter(move |&n| n != dead);
                for (member, to) in live().flat_map(|a| live().filter(move |&b| a != b).map(move |b| (a, b))) {
                    self.announce(&mut world, member, to);
                }
                let best = live().map(|n| world.members[n].last()).max();
                let committed = last(&world.acknowledged);
                live().filter(|&n| Some(world.members[n].floor.max(committed)) <= best).count() > self.members / 2
            })
    }

    fn has(&self, part: Part) -> bool {
        self.without != Some(part)
    }

    /// With one bad disk the lowest floor is checked, which covers the higher ones. Several need the real one.
    fn takes_the_best_log(&self) -> bool {
        matches!(self.answers, Answers::InTime | Answers::KnownCopies)
    }

    /// Every member answers after every step, and the reader keeps the worst answer of each.
    fn answer_reader(&self, world: &mut World) {
        let Some(needed) = world.read_must_see else { return };
        for member in world.members.iter_mut().filter(|member| member.runs()) {
            let answers = member.last() >= member.floor || !self.has(Part::CatchUpBeforeReads);
            let told = if self.has(Part::WholeLogInReads) { member.log.len() as u8 } else { member.committed };
            member.misleads_reader |= answers && told < needed;
        }
    }

    fn send(&self, world: &mut World, from: usize, to: usize) -> Option<()> {
        let [sender, receiver] = world.members.get_disjoint_mut([from, to]).unwrap();
        let (ballot, is_election) = (sender.vote, sender.role == Role::Candidate);
        only_if(receiver.runs() && receiver.vote <= ballot)?;
        only_if(sender.starts == receiver.starts || !self.has(Part::RefuseTheUnaware))?;
        only_if(!is_election || sender.last() >= receiver.last().max(receiver.floor))?;
        (receiver.role, receiver.vote) = (Role::Follower, ballot);
        if !is_election {
            (world.has_stopped, world.missed_a_conflict) = self.compare(receiver.committed(), &sender.log);
            if world.has_stopped || world.missed_a_conflict {
                world.has_stopped = true;
                return Some(());
            }
            if !receiver.log.starts_with(&sender.log) {
                receiver.log.clone_from(&sender.log);
            }
            receiver.committed = receiver.committed.max(sender.committed).min(receiver.log.len() as u8);
        }
        let count = if is_election { 1 } else { sender.log.len() as u8 };
        receiver.counted[ballot as usize] = count;
        if world.members.iter().filter(|member| member.counted[ballot as usize] >= count).count() > self.members / 2 {
            if is_election {
                world.members.iter_mut().for_each(|member| member.counted[ballot as usize] = 0);
                world.members[from].role = Role::Leader;
                append(&mut world.members[from], Op::Grant);
            } else {
                world.members[from].committed = if self.compares { count } else { 0 };
                self.acknowledge(world, &world.members[from].log.clone());
            }
        }
        Some(())
    }

    /// Whether a member stops at two logs, of which it sees only the IDs, and whether it should have but does not.
    fn compare(&self, one: &[(u8, Op)], other: &[(u8, Op)]) -> (bool, bool) {
        let stops = self.has(Part::CompareCommits) && one.iter().zip(other).any(|(a, b)| a.0 != b.0);
        (stops, !stops && one.iter().zip(other).any(|(a, b)| a != b))
    }

    /// Applies a committed log, and tells the workers the outcomes that they have not had.
    fn acknowledge(&self, world: &mut World, log: &Log) {
        let known = log.iter().zip(&world.acknowledged).take_while(|(a, b)| a == b).count();
        if known == log.len() {
            return;
        }
        world.lost_an_entry |= known < world.acknowledged.len();
        let (mut last_epoch, mut is_stored) = (0, false);
        for (index, &(_, op)) in log.iter().enumerate() {
            let is_news = index >= known;
            match op {
                Op::Grant if is_stored => {}
                Op::Grant => {
                    last_epoch += 1;
                    world.granted_an_epoch_twice |= is_news && world.granted & 1 << last_epoch != 0;
                    world.granted |= 1 << last_epoch;
                }
                Op::Commit { epoch } if (epoch == last_epoch && !is_stored) || !self.has(Part::Fencing) => {
                    is_stored = true;
                    world.commits += u8::from(is_news);
                }
                Op::Commit { .. } => world.fenced_a_commit = true,
            }
        }
        world.acknowledged.clone_from(log);
    }

    fn learn(&self, member: &mut Member, starts: u8) {
        if starts & !member.starts != 0 && member.has_ballot() && self.has(Part::Resign) {
            member.role = Role::Follower;
        }
        member.starts |= starts;
    }

    fn announce(&self, world: &mut World, member: usize, to: usize) -> Option<()> {
        let [asker, answerer] = world.members.get_disjoint_mut([member, to]).unwrap();
        only_if(asker.role == Role::Asking || self.has(Part::AskAgain))?;
        let start = asker.start? as usize;
        (world.has_stopped, world.missed_a_conflict) = self.compare(asker.committed(), answerer.committed());
        self.learn(answerer, asker.starts);
        let is_caught_up = self.takes_the_best_log() && answerer.start.is_none();
        answerer.answers[start] =
            Some(Answer { last: answerer.last(), vote: answerer.vote, is_caught_up, is_copy: answerer.is_copy });
        self.learn(asker, answerer.starts);
        if let Some((floor, _)) = self.conclusion(world, member)
            && (self.is_complete(world, member) || !self.has(Part::GraceBeforeLowering))
        {
            world.members[member].floor = world.members[member].floor.min(floor);
        }
        Some(())
    }

    /// Whether a starting member has nobody left to wait for.
    fn is_complete(&self, world: &World, member: usize) -> bool {
        if !self.takes_the_best_log() || !self.has(Part::Grace) {
            return true;
        }
        let answer = |other: &Member| other.answers[world.members[member].start? as usize];
        let vouching = world.members.iter().filter_map(answer).filter(|answer| answer.is_caught_up).count();
        let heard = world.members.iter().filter(|other| other.role == Role::Emptied || answer(other).is_some()).count();
        let originals = world.members.iter().filter_map(answer).filter(|answer| !answer.is_copy).count()
            + usize::from(!world.members[member].is_copy);
        let is_in_doubt = originals < self.members.div_ceil(2) && self.has(Part::WaitIfInDoubt);
        let may_go_without = self.answers == Answers::KnownCopies && !is_in_doubt;
        vouching >= self.members.div_ceil(2) || heard == self.members - 1 || may_go_without
    }

    /// The floor and the highest vote, if enough have answered.
    fn conclusion(&self, world: &World, member: usize) -> Option<(LogId, u8)> {
        let start = world.members[member].start? as usize;
        let mut answers: Vec<Answer> = world.members.iter().filter_map(|other| other.answers[start]).collect();
        answers.sort_unstable();
        let needed = self.members.div_ceil(2) - usize::from(!self.has(Part::LastAnswer));
        let needed = if self.answers == Answers::Waived { 1 } else { needed };
        let emptied =
            world.members.iter().filter(|other| other.role == Role::Emptied && other.answers[start].is_none());
        let none_is_silent = answers.len() + emptied.count().min(1) == self.members - 1;
        let least = answers.get(needed - 1).or(answers.last().filter(|_| none_is_silent))?;
        let floor = if self.takes_the_best_log() && self.has(Part::BestLog) { answers.last()? } else { least };
        Some((floor.last, answers.iter().map(|answer| answer.vote).max()?))
    }
}

fn append(leader: &mut Member, op: Op) {
    leader.log.push((leader.vote, op));
    leader.counted[leader.vote as usize] = leader.log.len() as u8;
}

fn restart(world: &mut World, member: usize, kept: Option<usize>) {
    let it = &mut world.members[member];
    if let Some(kept) = kept {
        world.bad_disks += 1;
        it.log.truncate(kept);
        (it.vote, it.starts, it.committed) = (it.last().0, 0, 0);
    }
    (it.role, it.start, it.floor) = (Role::Asking, Some(world.restarts), (0, 0));
    it.starts |= 1 << world.restarts;
    world.restarts += 1;
}

/// Forgets what can no longer matter, so that equivalent states are equal.
fn tidy(world: &mut World) {
    let (mut live_ballots, mut live_starts) = ([false; MAX_BALLOTS], [false; MAX_STARTS]);
    for member in &mut world.members {
        if member.runs() && member.last() >= member.floor {
            (member.start, member.floor, member.is_copy) = (None, (0, 0), false);
        }
        live_ballots[member.vote as usize] |= member.has_ballot();
        member.start.into_iter().for_each(|start| live_starts[start as usize] = true);
    }
    for member in &mut world.members {
        member.counted = std::array::from_fn(|ballot| if live_ballots[ballot] { member.counted[ballot] } else { 0 });
        member.answers = std::array::from_fn(|start| member.answers[start].filter(|_| live_starts[start]));
    }
    world.members.sort_unstable();
}

//! Processes, disks and a record around `consensus::rule`, which makes every decision.
//!
//! Raft is taken as given within a generation, since no member ever forgets anything: a step needs a quorum of the seated
//! members that run, and puts the generation's log on each of them. Time is left out. A survey hears any set of members,
//! and a member vouches for its generation until it learns better, as when it is cut off from the archive.

use consensus::rule::{Activity, Decision, Head, Reading, Standing, Survey};
use ledger::{Generation, NodeName, Voters};
use std::collections::BTreeSet;

/// A set of nodes, of processes or of changes.
pub type Set = u16;

pub const MOST_NODES: usize = 6;

/// The ID in the seat of a voter that was absent.
const NOBODY: u8 = u8::MAX;

thread_local! {
    /// A name counts its clones, and threads that shared one would wait for each other.
    static NAMES: [NodeName; MOST_NODES] = ["a", "b", "c", "d", "e", "f"].map(NodeName::from);
}

fn name_of(node: usize) -> NodeName {
    NAMES.with(|names| names[node].clone())
}

pub fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..Set::BITS as usize).filter(move |nth| set >> nth & 1 == 1)
}

pub fn subsets(set: Set) -> impl Iterator<Item = Set> {
    (0..=set).filter(move |subset| subset & !set == 0)
}

pub fn voters(sets: &[Set]) -> Voters {
    sets.iter().map(|&set| members(set).map(name_of).collect()).collect()
}

pub fn has_name(set: Set, name: &NodeName) -> bool {
    members(set).any(|node| name_of(node) == *name)
}

/// By generation, the last entry that was taken over from that one.
type Follows = [Option<u8>; 6];

/// A log, as what it leads to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub generation: u8,
    /// Zero for an empty log.
    pub length: u8,
    pub changes: Set,
    /// Those that it knows to be recorded, and so shows.
    pub shown: Set,
    pub remembered: u8,
    pub follows: Follows,
    /// By node.
    pub seats: [Option<u8>; MOST_NODES],
    pub recorded_voters: Set,
}

impl Log {
    pub fn voters(&self) -> Set {
        (0..MOST_NODES).filter(|&node| self.seats[node].is_some()).map(|node| 1 << node).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process {
    pub node: usize,
    /// Only one that runs Raft or has a seat needs to be told from the node's earlier ones.
    pub id: u8,
    pub log: Log,
    pub is_running: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub generation: u8,
    pub changes: Set,
    pub follows: Follows,
    pub voters: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct World {
    pub processes: Vec<Process>,
    /// From entry 1. `None` is damaged, or a hole in a mended record.
    pub record: Vec<Option<Entry>>,
    /// Every log that there has been, if disks may go back.
    pub images: BTreeSet<Log>,
    pub generations: u8,
    pub committed: Set,
    pub acknowledged: Set,
    pub has_conflict: bool,
    /// Whether a generation has begun without an acknowledged change.
    pub has_lost: bool,
    /// Whether a member has given up a change that it had shown, for a generation that lacks it.
    pub has_forgotten: bool,
}

impl World {
    /// Every node runs the first generation.
    pub fn new(nodes: usize, voters: usize) -> Self {
        let seats = std::array::from_fn(|node| (node < voters).then_some(16 * node as u8));
        let log = Log {
            generation: 1,
            length: 1,
            remembered: 1,
            seats,
            recorded_voters: (1 << voters) - 1,
            ..Log::default()
        };
        Self {
            processes: (0..nodes).map(|node| Process { node, id: 16 * node as u8, log, is_running: true }).collect(),
            record: vec![Some(Entry { generation: 1, changes: 0, follows: log.follows, voters: log.voters() })],
            images: [Log::default(), log].into(),
            generations: 1,
            committed: 0,
            acknowledged: 0,
            has_conflict: false,
            has_lost: false,
            has_forgotten: false,
        }
    }

    pub fn everyone(&self) -> Set {
        (1 << self.processes.len()) - 1
    }

    pub fn head(&self) -> Option<Entry> {
        self.record.last().copied().flatten()
    }

    pub fn nodes_of(&self, processes: Set) -> Set {
        members(processes).fold(0, |nodes, nth| nodes | 1 << self.processes[nth].node)
    }

    pub fn running(&self, generation: u8) -> Set {
        let runs = |&nth: &usize| self.processes[nth].is_running && self.processes[nth].log.generation == generation;
        members(self.everyone()).filter(runs).map(|nth| 1 << nth).sum()
    }

    /// The log of `generation`, if those of `among` that have its seats are a quorum, and the set of those.
    pub fn quorum(&self, generation: u8, among: Set) -> Option<(Log, Set)> {
        let running = self.running(generation);
        let log = members(running).map(|nth| self.processes[nth].log).max()?;
        let is_seated = |&nth: &usize| log.seats[self.processes[nth].node] == Some(self.processes[nth].id);
        let seated: Set = members(running & among).filter(is_seated).map(|nth| 1 << nth).sum();
        let has_leader = members(seated).any(|nth| self.processes[nth].log == log);
        (has_leader && 2 * seated.count_ones() > log.voters().count_ones()).then_some((log, seated))
    }

    /// Commits the next entry of a log on `processes`.
    pub fn commit(&mut self, mut log: Log, processes: Set) {
        log.length += 1;
        members(processes).for_each(|nth| self.processes[nth].log = log);
        self.images.insert(log);
        (self.committed, self.acknowledged) = (self.committed | log.changes, self.acknowledged | log.shown);
    }

    /// A member of `node` that starts on `log`, under an ID that no seat and no process has.
    pub fn restarted(&self, node: usize, log: Log) -> Process {
        let logs = || self.processes.iter().map(|it| &it.log).chain(&self.images);
        let is_used = |id| self.processes.iter().any(|it| it.id == id) || logs().any(|log| log.seats[node] == Some(id));
        let id = (16 * node as u8..).find(|&id| !is_used(id)).unwrap();
        Process { node, id, log: if log.length == 0 { Log::default() } else { log }, is_running: false }
    }

    pub fn standings(&self, is_led: impl Fn(u8) -> bool) -> Vec<Standing> {
        let standing = |&Process { node, id, log, is_running }: &Process| {
            let seat = |node: usize| Some((u64::from(log.seats[node]?) << 8 | node as u64, name_of(node)));
            Standing {
                name: name_of(node),
                id: u64::from(id) << 8 | node as u64,
                generation: generation(log.generation),
                last: (log.length > 0).then_some((1, 0, log.length.into())),
                seats: Vec::from_iter((log.length > 0).then(|| (0..MOST_NODES).filter_map(seat).collect())),
                remembered: log.remembered.into(),
                follows: (0..)
                    .zip(log.follows)
                    .filter_map(|(nth, last)| Some((generation(nth), last?.into())))
                    .collect(),
                ended: 0,
                missed_turns: 0,
                activity: match is_running {
                    true if is_led(log.generation) => Activity::Led,
                    true => Activity::Leaderless,
                    // It reads the record before it offers itself to a founder.
                    false if self.contradicts(log) => Activity::Unfit,
                    false => Activity::Waiting,
                },
            }
        };
        self.processes.iter().map(standing).collect()
    }

    fn contradicts(&self, log: Log) -> bool {
        let remembered = self.record.get(usize::from(log.remembered).wrapping_sub(1)).copied().flatten();
        remembered.is_some_and(|it| (it.generation, it.changes) != (log.generation, log.shown))
    }

    pub fn reading(&self, own: usize) -> Reading {
        let head =
            |it: Entry| Head { generation: generation(it.generation), voters: voters(&[it.voters]), overrules: 0 };
        let contradicts = self.contradicts(self.processes[own].log);
        Reading { last: self.record.len() as u64, head: self.head().map(head), contradicts }
    }

    /// Those of `processes` that are not of the node of the process `own`.
    fn elsewhere(&self, own: usize, processes: Set) -> Set {
        members(processes).filter(|&it| self.processes[it].node != self.processes[own].node).map(|it| 1 << it).sum()
    }

    /// The processes that such a survey leaves it waiting for.
    pub fn awaited(&self, own: usize, heard: Set, standings: &[Standing]) -> Set {
        let ids = with_survey(own, self.elsewhere(own, heard), standings, Some(&self.reading(own)), |it| it.awaited());
        members(heard).filter(|&nth| ids.contains(&standings[nth].id)).map(|nth| 1 << nth).sum()
    }

    /// What comes of a survey by the process `own` that hears `heard`, if anything does.
    pub fn after_survey(
        &self,
        own: usize,
        heard: Set,
        standings: &[Standing],
        record: Option<&Reading>,
    ) -> Option<Self> {
        let heard = self.elsewhere(own, heard);
        let decision = with_survey(own, heard, standings, record, |survey| survey.decide());
        if matches!(decision, Decision::Stay | Decision::Wait(_)) {
            return None;
        }
        let (mut next, process) = (self.clone(), self.processes[own]);
        match decision {
            Decision::Leave => next.processes[own] = self.restarted(process.node, process.log),
            Decision::Join(joined) => {
                let emptied = Log { generation: joined.number as u8, ..Log::default() };
                let log = if process.log.generation == emptied.generation { process.log } else { emptied };
                let logs = members(self.running(emptied.generation)).map(|nth| self.processes[nth].log);
                next.has_forgotten |= process.log.shown & !logs.fold(log.changes, |all, it| all | it.changes) != 0;
                next.processes[own] = Process { log, is_running: true, ..process };
            }
            Decision::Found(founding) => {
                let is_voter = |node: usize| founding.voters.iter().flatten().any(|name| *name == name_of(node));
                let waiting = || {
                    members(heard | 1 << own).filter(|&nth| standings[nth].can_found()).map(|nth| self.processes[nth])
                };
                let seat =
                    |node| is_voter(node).then(|| waiting().find(|it| it.node == node).map_or(NOBODY, |it| it.id));
                next.found(own, std::array::from_fn(seat), founding.mends_after);
            }
            _ => next.has_conflict = true,
        }
        Some(next)
    }

    fn found(&mut self, own: usize, seats: [Option<u8>; MOST_NODES], mends_after: Option<u64>) {
        let own_log = self.processes[own].log;
        let changes = match (self.head(), mends_after) {
            (Some(head), None) if head.generation != own_log.generation || head.changes & !own_log.changes != 0 => {
                head.changes
            }
            _ => own_log.changes,
        };
        let head = self.head().filter(|_| mends_after.is_none());
        let (mut follows, before, last) = match head {
            Some(head) => (head.follows, head.generation, self.record.len() as u8),
            None => (own_log.follows, own_log.generation, own_log.remembered),
        };
        follows[usize::from(before)] = Some(last);
        self.record.resize(mends_after.map_or(self.record.len(), |last| last as usize), None);
        self.generations += 1;
        self.has_lost |= self.acknowledged & !changes != 0;
        let (generation, remembered) = (self.generations, self.record.len() as u8 + 1);
        let mut log =
            Log { generation, length: 1, changes, shown: changes, remembered, follows, seats, recorded_voters: 0 };
        log.recorded_voters = log.voters();
        self.record.push(Some(Entry { generation, changes, follows, voters: log.voters() }));
        (self.processes[own].log, self.processes[own].is_running) = (log, true);
        self.images.insert(log);
    }
}

fn with_survey<T>(
    own: usize,
    heard: Set,
    standings: &[Standing],
    record: Option<&Reading>,
    judge: impl FnOnce(Survey) -> T,
) -> T {
    let others = Vec::from_iter(members(heard).map(|nth| standings[nth].clone()));
    judge(Survey { own: &standings[own], others: &others, record, has_waited: true })
}

fn generation(number: u8) -> Generation {
    Generation { number: number.into(), id: 0 }
}

//! A backfill of 11 billion events on 96 workers, in virtual time. The ledger and the plans for merges and sums are the real ones.
//! The runs are made up, and the costs are from `journal/backfill-phases.md`. A *rough* one has a real run's faults and stragglers.

use super::*;
use crate::sums::divide;
use accounts::{Fingerprint, Upkeep};
use ledger::accounts::{AccountsWork, EmitterTable, Run};
use ledger::runs::{RunChange, RunTask, RunWork};
use ledger::sums::{JobId, Member, SumsChange};
use ledger::{BlockSummary, Command, CopyName, Epoch, File, FileCopy, Health, NodeInfo, NodeName, Outcome, Task, Work};
use runs::schedule;
use runs::shards::{Delays, OpenShards, Shard};
use std::time::Duration;
use tokio::time::Instant;

const FAMILY: Family = Family::Balances;
const WORKERS: usize = 96;
const CORES: usize = 3;
const STEP: f64 = 0.5;

/// Each segment is one block.
const SEGMENTS: u64 = 22_016;
const SEGMENT_EVENTS: u64 = 500_000;
const RANGES_AT_ONCE: usize = 8;

/// The segments of a full first run, and of the last ones.
const RUN_SEGMENTS: usize = 54;
const LEAST_RUN_SEGMENTS: usize = 7;

/// An event's bytes in a run: of the zero address, of each of the hot accounts, and of all others.
const ZERO_BYTES: f64 = 1.;
const HOT_BYTES: f64 = 0.18;
const HOT_ACCOUNTS: u8 = 8;
const OTHER_BYTES: f64 = 21.5;

/// A shard of so many is mostly one account, whose lanes all threads share.
const HEAVY_BYTES: u64 = 150 << 20;

/// The first funds own a hot account each, and all share so many more bytes by their rows.
const FUNDS: u32 = 1200;
const HOT_FUNDS: u32 = 5;
const FUND_BYTES: f64 = 2.6;

/// What it costs to seek one wallet in one run.
const SEEK_SECONDS: f64 = 10e-6;

/// When the last workers of a rough backfill are paused, and the one whose machine is destroyed.
const PAUSE: [f64; 2] = [30., 50.];
const PAUSED: usize = 6;
const DESTROYED: usize = 50;

/// One whose first run cannot be written.
const FORGETFUL: usize = 51;

/// The seconds at which the machine is destroyed, and at which that run's blocks are read again.
#[derive(Clone, Copy)]
struct Faults {
    destroyed: f64,
    found: f64,
}

enum Job {
    Range(Epoch, Span),
    Run(Vec<Span>),
    /// With its bytes, and the events of its merge.
    Shard(Epoch, Shard<Family>, u64, u64),
    Sums(Epoch, JobId),
}

impl Job {
    fn threads(&self) -> f64 {
        match self {
            Self::Range(..) => CORES as f64 / RANGES_AT_ONCE as f64,
            Self::Run(_) | Self::Shard(_, _, HEAVY_BYTES.., _) => CORES as f64,
            Self::Shard(..) | Self::Sums(..) => 1.,
        }
    }
}

/// A job with the core-seconds that it still needs, and the most cores that it keeps busy.
struct Running(Job, f64, f64);

struct Worker {
    name: NodeName,
    cores: f64,
    running: Vec<Running>,
    /// The segments whose legs it has in memory, and since when.
    held: Vec<Span>,
    held_since: f64,
    is_up: bool,
}

impl Worker {
    /// The `seed` draws their speeds. They lose a quarter to a half of their cores to their hosts and to waits, or less if
    /// the waits are counted apart.
    fn all(seed: u64, is_rough: bool) -> Vec<Self> {
        let least = if is_rough { 0.75 } else { 0.6 };
        let worker = |nth: usize| {
            let cores = CORES as f64 * (least + (jobs::scatter((seed, nth)) % 250) as f64 / 1000.);
            let name = format!("n{nth}").as_str().into();
            Self { name, cores, running: Vec::new(), held: Vec::new(), held_since: 0., is_up: true }
        };
        (0..WORKERS).map(worker).collect()
    }

    fn start(&mut self, job: Job, core_seconds: f64, least_seconds: f64) {
        self.running.push(Running(job, core_seconds, core_seconds / least_seconds));
    }

    fn count(&self, is_counted: fn(&Job) -> bool) -> usize {
        self.running.iter().filter(|it| is_counted(&it.0)).count()
    }

    /// Shares its cores among its threads for one step, and gives the jobs that end.
    fn work(&mut self) -> Vec<Job> {
        self.running.sort_by(|a, b| (a.2 / a.0.threads()).total_cmp(&(b.2 / b.0.threads())));
        let (mut free, mut threads) = (self.cores * STEP, self.running.iter().map(|it| it.0.threads()).sum::<f64>());
        for Running(job, needed, most_cores) in &mut self.running {
            let share = (free * job.threads() / threads).min(*most_cores * STEP).min(*needed);
            (free, threads, *needed) = (free - share, threads - job.threads(), *needed - share);
        }
        self.running.extract_if(.., |it| it.1 <= 0.).map(|it| it.0).collect()
    }
}

struct Cluster {
    state: State,
    /// It stands for the files of all segments.
    events: FileId,
    merged_events: u64,
    waves: usize,
    now: f64,
    is_rough: bool,
    /// The segments that are being indexed again.
    fed: BTreeSet<Height>,
    /// Those of the run that was lost unseen.
    forgotten: Option<Vec<Span>>,
}

impl Cluster {
    fn new(workers: &[Worker]) -> Self {
        let events = CopyName { epoch: Epoch(0), seq: 0 };
        let mut it = Self {
            state: State::default(),
            events,
            merged_events: 0,
            waves: 0,
            now: 0.,
            is_rough: false,
            fed: BTreeSet::new(),
            forgotten: None,
        };
        it.apply(Command::Found(Box::default()));
        for Worker { name, .. } in workers {
            let (address, roles) = (name.to_string(), ledger::Roles::ALL);
            it.apply(Command::Register(NodeInfo { name: name.clone(), address, zone: None, roles }));
        }
        let (epoch, generation) = (it.lease(&workers[0].name, Task::Emitters(FAMILY)), it.state.index_generation);
        it.events = CopyName { epoch, seq: 0 };
        it.commit(epoch, &[1], |files| Work::Emitters(EmitterTable { cover: Vec::new(), facts: 0, files, generation }));
        let member = |rank: u32| {
            let (name, since) = (rank.to_string(), Default::default());
            Member { key: rank.into(), name, since, rows: 40_000 / rank, apart: Vec::new() }
        };
        it.apply(Command::Sums(SumsChange::Members { remove: Vec::new(), add: (1..=FUNDS).map(member).collect() }));
        let log = &mut it.state.log;
        let last = corvid::Checkpoint { height: SEGMENTS - 1, hash: Default::default(), signature: Default::default() };
        log.checkpoints.insert(last.height, last);
        (log.frontier, log.history_end) = (SEGMENTS, SEGMENTS);
        log.pending.extend((0..SEGMENTS).map(|it| (it, ledger::Pending { span: Span::single(it), faulty: false })));
        it
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.state.apply(ledger::Request { id: self.state.revision.0.into(), command }).unwrap()
    }

    fn lease(&mut self, node: &NodeName, task: Task) -> Epoch {
        let Outcome::Granted(lease) = self.apply(Command::Acquire { node: node.clone(), task: Some(task) }) else {
            unreachable!("a lease was asked for")
        };
        lease.epoch
    }

    fn commit(&mut self, epoch: Epoch, sizes: &[u64], work: impl FnOnce(Vec<FileId>) -> Work) {
        let lease = self.state.leases.iter().find(|it| it.epoch == epoch).unwrap();
        let is_lone = self.is_rough && lease.task.allows_lone_files();
        let file = |(seq, &bytes)| {
            let id = CopyName { epoch, seq };
            let copy =
                |it: &ledger::Node| FileCopy { node: it.info.name.clone(), incarnation: it.incarnation, name: id };
            let holders = self.state.nodes.iter().filter(|it| !is_lone || it.info.name == lease.holder);
            let copies = holders.take(ledger::COPIES).map(copy).collect();
            File { id, hash: Default::default(), bytes, copies, archived: None, is_original: false, is_lone }
        };
        let files = (0..).zip(sizes).map(file).collect_vec();
        self.apply(Command::Commit { epoch, work: work(files.iter().map(|it| it.id).collect()), files });
    }

    fn commit_run(&mut self, epoch: Epoch, sizes: &[u64], work: impl FnOnce(Vec<FileId>) -> RunWork<Fingerprint>) {
        let (contracts, measured) = (self.state.contracts.version(), Vec::new());
        self.commit(epoch, sizes, |files| {
            Work::Accounts(AccountsWork { runs: work(files), contracts, measured }.into())
        });
    }

    /// Its files may be as `large_as` those of more events.
    fn add_run(&mut self, writer: &NodeName, spans: Vec<Span>, large_as: Option<u64>) {
        let (checksum, Spans(cover)) = (legs(spans.len() as u64 * SEGMENT_EVENTS), Spans::union(spans));
        let events = large_as.unwrap_or(checksum.count);
        let shape = accounts::format::shape_for((events as f64 * OTHER_BYTES) as u64, 0);
        let sizes = (0..shape.shards()).map(|nth| shard_bytes(events, shape.shard_bits, nth)).collect_vec();
        let epoch = self.lease(writer, Task::Accounts(FAMILY, RunTask::Build));
        self.commit_run(epoch, &sizes, |shards| RunWork::Run(Run { cover, shape, shards, checksum }));
    }

    fn finish(&mut self, worker: &mut Worker, job: Job) {
        match job {
            Job::Range(epoch, span) => {
                self.apply(Command::Revoke(epoch));
                let (hash, events) = (Default::default(), (SEGMENT_EVENTS as u32, Default::default()));
                let (height, committed, stored) = (span.start, events, events);
                let block = BlockSummary { height, parent: hash, hash, time: 0, leaf: hash, committed, stored };
                let (summary, events, legs) =
                    (ledger::Summary::of([block]).unwrap(), self.events, Some(legs(SEGMENT_EVENTS)));
                let segment =
                    ledger::Segment { summary, records: events, events, decodings: [].into(), index: None, legs };
                self.state.log.pending.remove(&height);
                self.state.log.segments.insert(height, segment.into());
                self.state.log.stored_events += SEGMENT_EVENTS;
                worker.held_since = if worker.held.is_empty() { self.now } else { worker.held_since };
                worker.held.push(span);
            }
            Job::Run(mut spans) => {
                spans.iter().for_each(|span| _ = self.fed.remove(&span.start));
                // A merge may have ended with an input that was given up.
                spans.retain(|&span| self.state.accounts.of(FAMILY).is_uncovered(span));
                if !spans.is_empty() {
                    self.add_run(&worker.name, spans, None);
                }
            }
            Job::Shard(epoch, shard, ..) if !self.state.accounts.of(FAMILY).merges.contains_key(&shard.merge) => {
                self.revoke(epoch)
            }
            Job::Shard(epoch, shard, bytes, events) => {
                let own = legs(if shard.nth == 0 { events } else { 0 });
                self.merged_events += own.count;
                self.commit_run(epoch, &[bytes], |files| RunWork::Shard(files[0], own));
            }
            Job::Sums(epoch, id) => match self.parts_of(id) {
                Some(parts) => {
                    let regions = parts.into_iter().map(|it| self.state.sums.region(FAMILY, it)).collect();
                    self.apply(Command::Sums(SumsChange::Open { instead_of: Some(id), regions }));
                    self.apply(Command::Revoke(epoch));
                }
                None => {
                    let (region, bytes) = (Region::clone(&self.state.sums.jobs[&id]), self.bytes_of(id));
                    self.commit(epoch, &[bytes], |files| Work::Sums(vec![(files[0], region)]));
                }
            },
        }
    }

    /// Unless it has ended.
    fn revoke(&mut self, epoch: Epoch) {
        self.state.apply(ledger::Request { id: self.state.revision.0.into(), command: Command::Revoke(epoch) }).ok();
    }

    /// One that goes down loses its leases and its lone runs, and keeps what it has in memory.
    fn set_up(&mut self, worker: &mut Worker, is_up: bool) {
        for Running(job, ..) in worker.running.extract_if(.., |it| !matches!(it.0, Job::Run(_))) {
            if let Job::Range(epoch, _) | Job::Shard(epoch, ..) | Job::Sums(epoch, _) = job {
                self.revoke(epoch);
            }
        }
        let (node, incarnation) = (worker.name.clone(), self.state.nodes.get(&worker.name).unwrap().incarnation);
        let health = Health { up: is_up, writable: is_up, ..Health::DOWN };
        self.apply(Command::SetHealth { node, incarnation, health });
        worker.is_up = is_up;
    }

    /// All workers share the segments of the runs that were given up, and those whose legs are `lost`.
    fn feed(&mut self, workers: &mut [Worker], lost: Vec<Span>) {
        let (runs, mut up) = (self.state.accounts.of(FAMILY), workers.iter_mut().filter(|it| it.is_up).collect_vec());
        let holes = runs.uncovered(Span::new(0, SEGMENTS)).flat_map(Span::heights).map(Span::single);
        let due = holes.filter(|&it| runs.is_given_up(it) && self.fed.insert(it.start)).chain(lost);
        let count = up.len();
        let shares = due.into_group_map_by(|&it| (jobs::scatter(it.start) as usize % count, runs.merge_over(it)));
        for ((nth, _), spans) in shares.into_iter().sorted_by_key(|it| it.0) {
            let segments = spans.len() as f64;
            up[nth].start(Job::Run(spans), segments, 2. + segments);
        }
    }

    /// How many times as long as usual the next job waits for other nodes. A range's slowest 1% took four times the median.
    fn lateness(&self) -> f64 {
        match jobs::scatter(self.state.revision.0) % 100 {
            0 if self.is_rough => 4.,
            1..10 if self.is_rough => 2.,
            _ => 1.,
        }
    }

    fn seeks_of(&self, job: JobId) -> u64 {
        let (pieces, runs) = (self.state.sums.pieces(&self.state.sums.jobs[&job]), self.state.accounts.of(FAMILY));
        let read = runs.by_id.values().filter(|run| !run.cover_in(pieces[0].1).is_empty());
        read.count() as u64 * divide::rows_of(&self.state, &pieces)
    }

    fn events_of(&self, shard: &Shard<Family>) -> u64 {
        let runs = self.state.accounts.of(FAMILY);
        runs.merges[&shard.merge].inputs.iter().map(|id| runs.by_id[id].checksum.count).sum()
    }

    fn weights(&self, job: JobId) -> Vec<(Piece, u64)> {
        let sums = &self.state.sums;
        let (pieces, rows) = (sums.pieces(&sums.jobs[&job]), sums.members.values().map(|it| it.rows).sum::<u32>());
        let weight = |(member, span): Piece| {
            let share = FUND_BYTES * f64::from(sums.members[&member].rows) / f64::from(rows);
            (span.len() * SEGMENT_EVENTS) as f64 * (share + if member < HOT_FUNDS { HOT_BYTES } else { 0. })
        };
        pieces.into_iter().map(|piece| (piece, weight(piece) as u64)).collect()
    }

    fn bytes_of(&self, job: JobId) -> u64 {
        self.weights(job).iter().map(|it| it.1).sum()
    }

    /// If it is too large for a worker.
    fn parts_of(&self, job: JobId) -> Option<Vec<Vec<Piece>>> {
        let (config, bytes) = (Config::of_workers(CORES), self.bytes_of(job));
        let room = config.job_bytes as u64;
        (bytes > room / 2 * 3)
            .then(|| divide::by_cost((&self.state, &config), FAMILY, &self.weights(job), (bytes, room), false))
    }

    /// What the first worker does.
    fn plan(&mut self, runs: &runs::Config) {
        let is_busy = self.state.is_backfilling()
            || schedule::owed::<Upkeep>(&self.state, FAMILY, SEGMENTS).nth(schedule::MANY_UNINDEXED).is_some();
        let least = if is_busy { schedule::least_inputs::<Upkeep>(&self.state, FAMILY, &runs.merges) } else { 0 };
        if let Some((inputs, shape)) = schedule::next_merge::<Upkeep>(&self.state, FAMILY, least, &runs.merges) {
            self.apply(Command::Accounts(FAMILY, RunChange::Merge { inputs, shape }));
        }
        let regions = Plan::new(&self.state, &Config::of_workers(CORES), (FAMILY, SEGMENTS)).jobs;
        if !regions.is_empty() {
            let builds = |job| self.state.sums.inputs(job).next().is_none();
            assert!(regions.iter().all(builds), "after {} s, sums are written a second time", self.now);
            self.waves += regions.len();
            self.apply(Command::Sums(SumsChange::Open { instead_of: None, regions }));
        }
    }

    /// Gives a worker what it has room for. `shards` are those that it may write.
    fn employ(&mut self, worker: &mut Worker, shards: Vec<Shard<Family>>, runs: &runs::Config) {
        while worker.count(|it| matches!(it, Job::Range(..))) < RANGES_AT_ONCE
            && let Some(span) = { self.state.log.fresh_ranges().next() }
        {
            let epoch = self.lease(&worker.name, Task::Range(span));
            let (core_seconds, least) = if self.is_rough { (1.45, 6.1) } else { (1.6, 3.) };
            worker.start(Job::Range(epoch, span), core_seconds, least * self.lateness());
        }
        let held = worker.held.len();
        let is_tapered = held >= LEAST_RUN_SEGMENTS && schedule::should_taper(&self.state, held, &runs.merges);
        // The real machines had memory for runs of three times the size, which took longer to fill than legs may wait.
        let is_late = held > 0 && self.now - worker.held_since >= runs.longest_wait.as_secs_f64();
        let is_full = if self.is_rough { is_late } else { held >= RUN_SEGMENTS };
        let is_due = (is_full || is_tapered) && worker.count(|it| matches!(it, Job::Run(_))) == 0;
        if is_due || (held > 0 && !schedule::may_seal(&self.state, &worker.name)) {
            let spans = std::mem::take(&mut worker.held);
            worker.start(Job::Run(spans), 0.15 * held as f64, (1. + 0.1 * held as f64) * self.lateness());
        }
        for shard in shards {
            let running =
                worker.running.iter().filter_map(|it| if let Job::Shard(_, own, ..) = it.0 { Some(own) } else { None });
            let task = Task::Accounts(FAMILY, RunTask::Shard(shard.merge, shard.nth));
            if shard.has_room(&running.collect_vec(), CORES) && self.state.leases.is_free(&task) {
                let bits = self.state.accounts.of(FAMILY).merges[&shard.merge].shape.shard_bits;
                let (events, epoch) = (self.events_of(&shard), self.lease(&worker.name, task));
                let bytes = shard_bytes(events, bits, shard.nth);
                let seconds = 30e-9 * bytes as f64;
                worker.start(Job::Shard(epoch, shard, bytes, events), seconds, seconds + 3. * self.lateness() - 2.);
            }
        }
        let is_free = |job: &JobId| self.state.leases.is_free(&Task::Sums(*job));
        if worker.count(|it| matches!(it, Job::Sums(..))) < if self.state.is_backfilling() { 1 } else { 2 }
            && let Some(job) = { self.state.sums.jobs.keys().copied().rfind(is_free) }
        {
            let (bytes, epoch) = (self.bytes_of(job) as f64, self.lease(&worker.name, Task::Sums(job)));
            let (per_byte, per_seek) = if self.is_rough { (190e-9, SEEK_SECONDS) } else { (120e-9, 0.) };
            let seconds = per_byte * bytes + per_seek * self.seeks_of(job) as f64;
            match self.parts_of(job) {
                Some(_) => worker.start(Job::Sums(epoch, job), 3., 5.),
                None => {
                    worker.start(Job::Sums(epoch, job), seconds, (1. + per_byte * bytes) * self.lateness().min(1.5))
                }
            }
        }
    }

    /// The faults that are due now. The legs in a destroyed machine's memory are left to it for some `patience`.
    fn suffer(&mut self, workers: &mut [Worker], faults: Faults, patience: f64) {
        if let Some(nth) = PAUSE.iter().position(|&it| it == self.now) {
            workers[WORKERS - PAUSED..].iter_mut().for_each(|worker| self.set_up(worker, nth > 0));
        }
        let (worker, mut lost) = (&mut workers[DESTROYED], Vec::new());
        if self.now == faults.destroyed {
            self.set_up(worker, false);
        } else if self.now == faults.destroyed + patience {
            let writing =
                worker.running.drain(..).filter_map(|it| if let Job::Run(own) = it.0 { Some(own) } else { None });
            lost = writing.flatten().chain(worker.held.drain(..)).collect();
        }
        let mut writing = workers[FORGETFUL].running.extract_if(.., |it| matches!(it.0, Job::Run(_)) && self.now > 60.);
        if self.forgotten.is_none()
            && let Some(Running(Job::Run(spans), ..)) = writing.next()
        {
            self.forgotten = Some(spans);
        } else if self.now == faults.found {
            lost.extend(self.forgotten.iter().flatten());
        }
        drop(writing);
        self.feed(workers, lost);
    }

    /// The part of all members' blocks that have their sums.
    fn summed(&self) -> f64 {
        let rows: u64 = self.state.sums.members.values().map(|it| u64::from(it.rows)).sum();
        self.state.sums.stored_area(FAMILY, SEGMENTS) as f64 / (rows * SEGMENTS) as f64
    }
}

fn legs(events: u64) -> Fingerprint {
    Fingerprint { count: events, sum: 0 }
}

fn shard_bytes(events: u64, bits: u8, nth: u32) -> u64 {
    let is_here = |account: &u8| accounts::format::shard_of(&corvid::Address::repeat_byte(*account), bits) == nth;
    let busy: f64 = (0..=HOT_ACCOUNTS).filter(is_here).map(|it| if it == 0 { ZERO_BYTES } else { HOT_BYTES }).sum();
    (events as f64 * (busy + OTHER_BYTES / f64::from(1 << bits))) as u64
}

#[derive(Debug, Default)]
struct Figures {
    /// The seconds until the last range was stored, and from then until nothing was owed.
    stored: f64,
    tail: f64,
    /// The seconds in which under half of the workers had work.
    mostly_idle: f64,
    /// The parts of history that were merged and summed when the last range was stored.
    merged_by_then: f64,
    summed_by_then: f64,
    times_merged: f64,
    waves: usize,
    runs: usize,
    /// On average, for a question at any block.
    runs_sought: f64,
}

/// It is rough if it has `faults`.
fn backfill(seed: u64, faults: Option<Faults>) -> Figures {
    let (mut workers, runs) = (Worker::all(seed, faults.is_some()), accounts::upkeep_config(CORES));
    let mut cluster = Cluster { is_rough: faults.is_some(), ..Cluster::new(&workers) };
    let (mut delays, start) = (Delays::default(), Instant::now());
    let (mut figures, history) = (Figures::default(), (SEGMENTS * SEGMENT_EVENTS) as f64);
    for now in (0..).map(|step| f64::from(step) * STEP) {
        assert!(now < 1000., "the backfill does not end: {figures:?}");
        cluster.now = now;
        if let Some(faults) = faults {
            cluster.suffer(&mut workers, faults, runs.patience.as_secs_f64());
        }
        cluster.plan(&runs);
        let view = cluster.state.clone();
        if view.is_backfilling() {
            (figures.stored, figures.summed_by_then) = (now, cluster.summed());
            figures.merged_by_then = cluster.merged_events as f64 / history;
        } else if cluster.summed() == 1. && view.sums.jobs.is_empty() && accounts::backlog(&view) == 0 {
            figures.tail = now - figures.stored;
            break;
        }
        let shards = OpenShards::<Upkeep>::new(&view, &runs, &mut delays, start + Duration::from_secs_f64(now));
        for worker in workers.iter_mut().filter(|it| it.is_up) {
            cluster.employ(worker, shards.queue_of(&worker.name), &runs);
        }
        let at_work = workers.iter().filter(|it| !it.running.is_empty()).count();
        figures.mostly_idle += if at_work < WORKERS / 2 { STEP } else { 0. };
        for worker in workers.iter_mut().filter(|it| it.is_up) {
            worker.work().into_iter().for_each(|job| cluster.finish(worker, job));
        }
    }
    let left = &cluster.state.accounts.of(FAMILY).by_id;
    let runs_sought = left.values().map(|run| (SEGMENTS - run.reach().start) as f64 / SEGMENTS as f64).sum();
    let times_merged = cluster.merged_events as f64 / history;
    Figures { times_merged, waves: cluster.waves, runs: left.len(), runs_sought, ..figures }
}

#[test]
fn a_large_backfill_merges_each_leg_once_and_leaves_little_for_its_end() {
    for seed in 0..3 {
        let it = backfill(seed, None);
        println!("{it:.2?}");
        assert!((0.98..=1.).contains(&it.times_merged) && it.merged_by_then > 0.85 && it.summed_by_then > 0.2);
        assert!(it.tail < 42. && it.mostly_idle < (it.stored + it.tail) / 10.);
        // A question reads each wave's piece of a fund, and seeks a wallet in each run.
        assert!(it.waves <= 5 && it.runs <= 14 && it.runs_sought < 7.25);
    }
}

#[test]
fn sums_begin_beside_a_backfill_that_has_stragglers_and_loses_nodes() {
    for (seed, destroyed) in (0..).zip([40., 85., 130.]) {
        let it = backfill(seed, Some(Faults { destroyed, found: 80. }));
        println!("{it:.2?}");
        assert!(it.summed_by_then > 0.15 && it.tail < 60. && it.waves <= 4 && it.runs <= 14);
    }
}

/// That is when the feed would find them overdue. So their sealer must not wait for that.
#[test]
fn a_first_run_that_is_made_up_for_late_holds_up_every_wave() {
    let it = backfill(1, Some(Faults { destroyed: 85., found: 180. }));
    assert!(it.summed_by_then < 0.05, "{it:.2?}");
}

/// A cluster whose history is in a hundred full runs, as at 100 billion events. It has no sums yet.
fn with_full_runs() -> (Cluster, Worker) {
    let mut workers = Worker::all(0, false);
    let (mut cluster, mut worker) = (Cluster::new(&workers), workers.swap_remove(0));
    for span in (0..SEGMENTS).map(Span::single) {
        let epoch = cluster.lease(&worker.name, Task::Range(span));
        cluster.finish(&mut worker, Job::Range(epoch, span));
    }
    let tip = worker.held.split_off(22_000);
    for spans in std::mem::take(&mut worker.held).chunks(220) {
        cluster.add_run(&worker.name, spans.to_vec(), Some(1_000_000_000));
    }
    tip.chunks(2).for_each(|spans| cluster.finish(&mut worker, Job::Run(spans.to_vec())));
    (cluster, worker)
}

#[test]
fn full_runs_do_not_keep_merges_from_resting() {
    let ((cluster, _), policy) = (with_full_runs(), accounts::upkeep_config(CORES).merges);
    assert!(schedule::next_merge::<Upkeep>(&cluster.state, FAMILY, 0, &policy).is_some());
    assert!(!schedule::is_urgent::<Upkeep>(&cluster.state, FAMILY, &policy));
}

#[test]
fn new_funds_among_full_runs_wait_neither_for_another_family_nor_for_a_merge_that_gains_them_little() {
    let (mut cluster, _) = with_full_runs();
    let (inputs, shape) =
        schedule::next_merge::<Upkeep>(&cluster.state, FAMILY, 0, &accounts::upkeep_config(CORES).merges).unwrap();
    cluster.apply(Command::Accounts(FAMILY, RunChange::Merge { inputs, shape }));
    assert!(accounts::backlog(&cluster.state) > 0);
    let (view, config) = (&cluster.state, Config::of_workers(CORES));
    let jobs = Plan::new(view, &config, (FAMILY, SEGMENTS)).jobs;
    let spans = jobs.iter().flat_map(|job| view.sums.pieces(job)).map(|it| it.1).dedup().collect_vec();
    assert_eq!(spans, [Span::new(0, SEGMENTS)]);
}

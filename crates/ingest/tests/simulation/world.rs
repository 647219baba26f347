//! The real ledger and failure detector, and the files of all stores. Every command is followed by a check of the invariants.

use crate::chain::{Canon, Replica};
use crate::dice::Dice;
use crate::{index, invariants};
use bytes::Bytes;
use corvid::B256;
use ledger::{Command, FailureDetector, FileId, Genesis, HEARTBEAT_INTERVAL, Outcome, Refusal, Request, State, View};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub struct World {
    pub dice: Dice,
    pub canon: Arc<Canon>,
    pub started: Instant,
    pub detector: Mutex<FailureDetector>,
    pub files: Mutex<BTreeMap<FileId, Bytes>>,
    /// Of a hundred messages, how many are lost.
    pub loss: AtomicU64,
    /// The milliseconds that a batch of backfill takes to seal.
    pub sealing: Mutex<std::ops::Range<u64>>,
    pub changed: Notify,
    /// That of the nodes which start from now on.
    pub upkeep: Mutex<accounts::UpkeepConfig>,
    state: Mutex<View>,
    /// No other world in this process has the same.
    number: u64,
    last_id: AtomicU64,
    trace: Mutex<DefaultHasher>,
}

impl World {
    /// A founded ledger with a leader.
    pub fn start(dice: Dice, canon: Arc<Canon>) -> Arc<Self> {
        static WORLDS: AtomicU64 = AtomicU64::new(0);
        let genesis = Genesis { chain: canon.chain, ..Genesis::default() };
        let world = Arc::new(Self {
            dice,
            canon,
            started: Instant::now(),
            detector: Mutex::new(FailureDetector::new(Default::default())),
            files: Mutex::default(),
            loss: AtomicU64::new(0),
            sealing: Mutex::new(0..3000),
            changed: Notify::new(),
            upkeep: Mutex::new(index::config()),
            state: Mutex::default(),
            number: WORLDS.fetch_add(1, Ordering::Relaxed),
            last_id: AtomicU64::new(0),
            trace: Mutex::default(),
        });
        world.command(Command::Found(Box::new(genesis))).unwrap();
        tokio::spawn(world.clone().lead());
        world
    }

    /// Endpoints that are honest so far.
    pub fn replicas(&self, count: u64) -> Vec<Replica> {
        let (canon, dice) = (&self.canon, &self.dice);
        let replica =
            |n| Replica { name: format!("r{n}"), canon: canon.clone(), dice: dice.clone(), mood: Arc::default() };
        (0..count).map(replica).collect()
    }

    pub async fn until(&self, goal: &str, within: Duration, holds: impl Fn(&State) -> bool) {
        let deadline = Instant::now() + within;
        while !holds(&self.state()) {
            let log = &self.state().log;
            let (w, frontier) = (log.watermark_end(), log.frontier);
            assert!(
                Instant::now() < deadline,
                "never {goal}: W {w}, frontier {frontier}, {:?}, {:?}",
                log.pending,
                log.gaps
            );
            sleep(Duration::from_millis(250)).await;
        }
    }

    pub fn state(&self) -> View {
        self.state.lock().clone()
    }

    /// A digest of every command so far, with its time and result.
    pub fn trace(&self) -> u64 {
        self.trace.lock().finish()
    }

    /// The process keeps files' directories by their hashes. One that another world had read would save this one a read.
    pub fn hash_of(&self, file: &Bytes) -> B256 {
        store::file_hash(file) ^ B256::left_padding_from(&self.number.to_be_bytes())
    }

    pub fn loses_message(&self) -> bool {
        self.dice.percent(self.loss.load(Ordering::Relaxed))
    }

    pub fn request(&self, command: Command) -> Request {
        Request { id: self.last_id.fetch_add(1, Ordering::Relaxed).into(), command }
    }

    pub fn command(&self, command: Command) -> Result<Outcome, Refusal> {
        self.apply(self.request(command))
    }

    pub fn apply(&self, request: Request) -> Result<Outcome, Refusal> {
        let before = self.state();
        let mut after = (*before).clone();
        let summary = describe(&request.command);
        let committer = if let Command::Commit { epoch, .. } = request.command { Some(epoch) } else { None };
        let result = after.apply(request);
        let line = format!("{:?} {summary} -> {result:?}", self.started.elapsed());
        if std::env::var_os("SIMULATION_SEED").is_some() {
            println!("{line}");
        }
        line.hash(&mut *self.trace.lock());
        invariants::check_step(&self.canon, &before, &after);
        let files = self.files.lock();
        assert!(after.files.all().values().all(|it| it.copies.is_empty() || files.contains_key(&it.id)));
        index::check_step(&self.canon, &files, committer, (&before, &after));
        *self.state.lock() = Arc::new(after);
        self.changed.notify_waiters();
        result
    }

    /// Destroys every copy of one file.
    pub fn destroy(&self, id: FileId) {
        let state = self.state();
        for copy in &state.files.get(id).unwrap().copies {
            let (node, incarnation) = (copy.node.clone(), state.nodes.get(&copy.node).unwrap().incarnation);
            self.command(Command::Lose { node, incarnation, copies: vec![(id, copy.name)] }).unwrap();
        }
        self.files.lock().remove(&id);
    }

    /// Does what the leader does. Any copy that no commit can list any more is collected at once.
    async fn lead(self: Arc<Self>) {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let commands = self.detector.lock().decide(&self.state(), self.started.elapsed());
            commands.into_iter().for_each(|command| drop(self.command(command)));
            let state = self.state();
            self.files.lock().retain(|&id, _| state.files.get(id).is_some() || state.leases.can_publish(id));
        }
    }
}

fn describe(command: &Command) -> String {
    use ledger::Work::{Range, Rewrite, Tip};
    let spans = |segments: &[ledger::Segment]| segments.iter().map(|it| it.span().to_string()).collect::<Vec<_>>();
    match command {
        Command::Commit { epoch, work: Range { through, segments, gaps, .. }, .. } => {
            format!("range {epoch} through {through} {:?} {gaps:?}", spans(segments))
        }
        Command::Commit { epoch, work: Tip { rollback_from, segments, gaps }, .. } => {
            format!("tip {epoch} from {rollback_from:?} {:?} {gaps:?}", spans(segments))
        }
        Command::Commit { epoch, work: Rewrite(segments), .. } => format!("rewrite {epoch} {:?}", spans(segments)),
        Command::Commit { epoch, work, .. } => format!("commit {epoch} {work:?}"),
        other => format!("{other:?}"),
    }
}

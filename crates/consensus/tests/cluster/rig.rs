//! Nodes in one process, each with its own runtime, port and folder. Dropping a runtime is that node's crash.

use archive::Memory;
use consensus::{Config, Consensus, StoppedMember};
use ledger::{Command, Ledger, NodeInfo, NodeName, Revision, Roles, View};
use net::Authority;
use redb::{DatabaseError, ReadOnlyDatabase};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Runtime};

pub const DEADLINE: Duration = Duration::from_secs(120);

/// Marks are long enough not to turn up in a file by chance.
const FIRST_MARK: u64 = 7_000_000_000_000;

pub struct Running {
    pub ledger: Arc<Consensus>,
    pub runtime: Runtime,
    /// The handle that its ledger uses.
    pub archive: archive::Archive,
    server: Option<net::Server>,
}

struct Node {
    info: NodeInfo,
    dir: PathBuf,
    /// Bound and never listening, so that no other test takes the port while the node is down.
    reservation: TcpSocket,
    /// The archive as this node reaches it.
    archive: Memory,
    running: Option<Running>,
}

pub struct Cluster {
    nodes: Vec<Node>,
    /// What the next node to start is configured with.
    pub founders: Vec<(NodeName, String)>,
    pub credentials: net::Credentials,
    pub archive: Memory,
    /// What the next node to start takes for its cluster's ID.
    pub id: String,
    next_mark: AtomicU64,
    root: tempfile::TempDir,
}

fn socket(address: &str) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(address.parse().unwrap()).unwrap();
    socket
}

#[track_caller]
pub fn eventually<T>(what: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(started.elapsed() < DEADLINE, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

impl Cluster {
    /// Marks the founders' folders and starts nothing.
    pub fn init(founders: usize) -> Self {
        Self::init_on(founders, Memory::new())
    }

    pub fn init_on(founders: usize, archive: Memory) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_thread_names(true).with_ansi(false).try_init().ok();
        let (credentials, root) = (net::testing::credentials(), tempfile::tempdir().unwrap());
        let mut cluster = Self {
            nodes: Vec::new(),
            founders: Vec::new(),
            credentials,
            archive,
            id: "first".into(),
            next_mark: FIRST_MARK.into(),
            root,
        };
        for _ in 0..founders {
            let n = cluster.add(true);
            consensus::mark_founder(&cluster.dir(n)).unwrap();
            cluster.founders.push((cluster.name(n), cluster.nodes[n].info.address.clone()));
        }
        cluster
    }

    pub fn running(founders: usize) -> Self {
        let mut cluster = Self::init(founders);
        (0..founders).for_each(|n| cluster.start(n));
        cluster.await_registered();
        cluster
    }

    pub fn add(&mut self, ledger: bool) -> usize {
        let reservation = socket("127.0.0.1:0");
        let name = format!("n{}", self.nodes.len()).as_str().into();
        let address = reservation.local_addr().unwrap().to_string();
        let info = NodeInfo { name, address, zone: None, roles: Roles { ledger, ..Roles::ALL } };
        let dir = self.root.path().join(info.name.as_str());
        self.nodes.push(Node { info, dir, reservation, archive: self.archive.view(), running: None });
        self.nodes.len() - 1
    }

    /// It holds from the node's next start.
    pub fn set_zone(&mut self, n: usize, zone: &str) {
        self.nodes[n].info.zone = Some(zone.into());
    }

    /// Another machine for node `n`, with a copy of its folder.
    pub fn add_twin(&mut self, n: usize, copy: PathBuf) -> usize {
        let twin = self.add(true);
        (self.nodes[twin].info.name, self.nodes[twin].dir) = (self.name(n), copy);
        twin
    }

    pub fn name(&self, n: usize) -> NodeName {
        self.nodes[n].info.name.clone()
    }

    pub fn dir(&self, n: usize) -> PathBuf {
        self.nodes[n].dir.clone()
    }

    pub fn address(&self, n: usize) -> String {
        self.nodes[n].info.address.clone()
    }

    pub fn archive_of(&self, n: usize) -> &Memory {
        &self.nodes[n].archive
    }

    /// It holds from the node's next start.
    pub fn give_archive(&mut self, n: usize, archive: &Memory) {
        self.nodes[n].archive = archive.view();
    }

    pub fn move_to_new_port(&mut self, n: usize) {
        let node = &mut self.nodes[n];
        node.reservation = socket("127.0.0.1:0");
        node.info.address = node.reservation.local_addr().unwrap().to_string();
        self.founders[n].1 = node.info.address.clone();
    }

    /// From its next start, the node listens where it did and is known by `address`.
    pub fn advertise(&mut self, n: usize, address: String) {
        self.founders[n].1.clone_from(&address);
        self.nodes[n].info.address = address;
    }

    /// Starts the node with a certificate from `issuer`. It talks only to nodes whose own are from one of `trusted`.
    pub fn start_trusting<'a>(
        &mut self,
        n: usize,
        issuer: &Authority,
        trusted: impl IntoIterator<Item = &'a Authority>,
    ) {
        self.credentials = issuer.issue("test", &[]).unwrap();
        self.credentials.authorities = trusted.into_iter().map(Authority::certificate).collect();
        self.start(n);
    }

    pub fn start(&mut self, n: usize) {
        self.start_calling_with(n, &self.credentials.clone());
    }

    /// Starts a node that can be called and cannot call.
    pub fn start_mute(&mut self, n: usize) {
        self.start_calling_with(n, &Authority::generate().unwrap().issue("test", &[]).unwrap());
    }

    fn start_calling_with(&mut self, n: usize, credentials: &net::Credentials) {
        let node = self.nodes[n].info.clone();
        std::fs::create_dir_all(self.dir(n)).unwrap();
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name(node.name.as_str()).enable_all().build();
        let runtime = runtime.unwrap();
        let _entered = runtime.enter();
        let listener = socket(&self.nodes[n].reservation.local_addr().unwrap().to_string()).listen(1024).unwrap();
        let mut routes = net::Routes::of(node.name.as_str());
        let (archive, cluster) = (self.archive_of(n).archive(), self.id.clone());
        let config =
            Config { dir: self.dir(n), archive: archive.clone(), cluster, node, founders: self.founders.clone() };
        let ledger = consensus::start(config, net::Peers::new(credentials).unwrap(), &mut routes).unwrap();
        let server = Some(routes.serve(listener, &self.credentials).unwrap());
        self.nodes[n].running = Some(Running { ledger, runtime, archive, server });
    }

    pub fn start_all(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|n| self.start(n));
    }

    pub fn kill_all(&mut self) {
        self.up().into_iter().for_each(|n| self.kill(n));
    }

    pub fn kill(&mut self, n: usize) {
        self.nodes[n].running = None;
        self.await_closed(n);
    }

    /// Works on a stopped member's folder, as an operator's command does.
    pub fn stopped<T>(&self, n: usize, work: impl AsyncFnOnce(StoppedMember) -> T) -> T {
        let archive = self.archive.archive();
        let opened =
            async { work(StoppedMember::open(&self.dir(n), &self.nodes[n].info, &archive).await.unwrap()).await };
        let result = Builder::new_current_thread().enable_all().build().unwrap().block_on(opened);
        self.await_closed(n);
        result
    }

    /// The log's writer is a thread of its own, and lets go of the file a moment after its owner.
    fn await_closed(&self, n: usize) {
        let log = self.dir(n).join("raft/log.redb");
        let is_held = || matches!(ReadOnlyDatabase::open(&log), Err(DatabaseError::DatabaseAlreadyOpen));
        eventually("the log is closed", || (!is_held()).then_some(()));
    }

    pub fn wipe(&mut self, n: usize) {
        self.kill(n);
        std::fs::remove_dir_all(self.dir(n)).unwrap();
    }

    /// Copies a stopped node's folder. Nothing tells that from an image of its disk.
    pub fn back_up(&self, n: usize) -> PathBuf {
        let copy = self.dir(n).with_extension(rand::random::<u64>().to_string());
        copy_dir(&self.dir(n), &copy);
        copy
    }

    /// Copies a running node's folder. Its disk may finish a write during the pause, which would tear the copy.
    pub fn back_up_paused(&self, n: usize) -> PathBuf {
        let log = |dir: &Path| std::fs::read(dir.join("raft/log.redb")).unwrap();
        let whole_copy = || Some(self.back_up(n)).filter(|copy| log(copy) == log(&self.dir(n)));
        self.while_paused(n, || eventually("a whole copy", whole_copy))
    }

    pub fn put_back(&mut self, n: usize, copy: &Path) {
        self.wipe(n);
        copy_dir(copy, &self.dir(n));
    }

    /// From now on the node can call others and cannot be called.
    pub fn deafen(&mut self, n: usize) {
        let running = self.nodes[n].running.as_mut().unwrap();
        running.runtime.block_on(running.server.take().unwrap().stop());
    }

    /// Freezes the node's only async thread until the result is dropped. Its connections stay open and silent.
    pub fn pause(&self, n: usize) -> mpsc::Sender<()> {
        let ((stopping, stopped), (pause, resumed)) = (mpsc::channel(), mpsc::channel());
        self.node(n).runtime.spawn(async move {
            stopping.send(()).unwrap();
            resumed.recv().ok();
        });
        stopped.recv().unwrap();
        pause
    }

    pub fn while_paused<T>(&self, n: usize, meanwhile: impl FnOnce() -> T) -> T {
        let _pause = self.pause(n);
        meanwhile()
    }

    pub fn node(&self, n: usize) -> &Running {
        self.nodes[n].running.as_ref().expect("the node is running")
    }

    pub fn up(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&n| self.nodes[n].running.is_some()).collect()
    }

    pub fn await_registered(&self) {
        for n in self.up() {
            eventually("registration", || (self.node(n).ledger.vitals().incarnation().0 > 0).then_some(()));
        }
    }

    pub fn await_problem(&self, n: usize, part: &str) {
        eventually(part, || self.node(n).ledger.vitals().problem("ledger").filter(|it| it.contains(part)));
    }

    pub fn await_displaced(&self, n: usize) {
        eventually("it to stand aside", || self.node(n).ledger.vitals().problem("process"));
    }

    pub fn leader(&self) -> usize {
        let leads = |&n: &usize| self.node(n).ledger.leader() == Some(self.name(n));
        eventually("a leader", || self.up().into_iter().find(leads))
    }

    fn has_joined(&self, n: usize) -> bool {
        let ledger = &self.node(n).ledger;
        ledger.has_joined() && ledger.vitals().heartbeat(Revision(0)).problems.is_empty()
    }

    /// Waits until the members of node `n` are exactly these voters, and it has taken its own place.
    #[track_caller]
    pub fn await_voters(&self, n: usize, voters: &[usize]) {
        let wanted: Vec<_> = voters.iter().map(|&voter| (self.name(voter), true)).collect();
        let members = || self.node(n).ledger.members().into_iter().map(|member| (member.name, member.voter));
        eventually("the expected voters", || {
            (members().eq(wanted.iter().cloned()) && self.has_joined(n)).then_some(())
        });
    }

    fn is_logged(&self, n: usize, mark: u64) -> bool {
        let (log, mark) = (std::fs::read(self.dir(n).join("raft/log.redb")).unwrap_or_default(), mark.to_string());
        log.windows(mark.len()).any(|bytes| bytes == mark.as_bytes())
    }

    /// Stops every node, and returns the one whose log ends in an entry that was never committed.
    pub fn stop_with_a_tail(&mut self) -> usize {
        eventually("an uncommitted tail", || {
            let (nodes, leader) = (self.up(), self.leader());
            nodes.iter().filter(|&&n| n != leader).for_each(|&n| self.kill(n));
            let mark = self.next_mark.load(Ordering::Relaxed);
            assert_eq!(self.try_write(leader), None);
            self.kill(leader);
            if self.is_logged(leader, mark) {
                return Some(leader);
            }
            nodes.into_iter().for_each(|n| self.start(n));
            None
        })
    }

    /// Waits until Raft itself has brought node `n` a write, and its log lists every member as a voter.
    pub fn await_own_vote(&self, n: usize) {
        // A write that comes in a snapshot, or through the feed, is in no log.
        eventually("a write in its log", || self.is_logged(n, self.write(n)).then_some(()));
        let is_voter = || self.node(n).ledger.members().iter().all(|member| member.voter);
        eventually("it to join", || (is_voter() && self.has_joined(n)).then_some(()));
    }

    /// Commits a new mark through node `n`. Every one that is acknowledged must be in every later confirmed view.
    pub fn write(&self, n: usize) -> u64 {
        eventually("a commit", || self.try_write(n))
    }

    pub fn try_write(&self, n: usize) -> Option<u64> {
        let mark = self.next_mark.fetch_add(1, Ordering::Relaxed);
        let node = self.node(n);
        node.block_on(node.ledger.submit(Command::ImportFunds([(mark.to_string(), Vec::new())].into())))
            .ok()
            .map(|_| mark)
    }

    pub fn read(&self, n: usize) -> View {
        eventually("a confirmed view", || self.try_read(n))
    }

    pub fn try_read(&self, n: usize) -> Option<View> {
        self.node(n).block_on(self.node(n).ledger.confirmed_view()).ok()
    }

    #[track_caller]
    pub fn assert_holds(&self, n: usize, acknowledged: &[u64]) {
        let view = self.read(n);
        for mark in acknowledged {
            assert!(has(&view, *mark), "node {n} lacks mark {mark}");
        }
    }
}

impl Running {
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }
}

pub fn has(state: &ledger::State, mark: u64) -> bool {
    state.funds.get(&mark.to_string(), state.funds.version).is_some()
}

fn copy_dir(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_dir(&entry.path(), &to.join(entry.file_name()));
        } else if let Err(error) = std::fs::copy(entry.path(), to.join(entry.file_name())) {
            assert_eq!(error.kind(), std::io::ErrorKind::NotFound, "only a file that was just renamed may be missed");
        }
    }
}

//! Nodes in one process, with real spools and calls, and a ledger, a store and an archive in memory.

use crate::lens::Lens;
use anyhow::Result;
use archive::Memory;
use futures::StreamExt;
use jiff::{SignedDuration, Timestamp};
use ledger::{Command, Genesis, Health, Ledger, LocalLedger, NodeInfo, NodeName, Revision, Roles};
use net::{Credentials, Peers, Routes, Server};
use query_log::{Config, Entry, Filter, Loss, QueryLog, Timeouts, json};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use store::{MemoryStore, Space};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub const KEY: archive::Key = archive::Key([7; 32]);
pub const HELD_BYTES: usize = 256 << 10;
pub const RESERVE_BYTES: u64 = 1 << 20;
const ROOMY_BYTES: u64 = 1 << 40;

/// Only a test that fails waits so long.
pub const LONG: Duration = Duration::from_secs(180);

/// No stall of the machine passes for a fault. A test that needs a timeout to pass sets that one.
pub const PATIENT: Timeouts = Timeouts {
    write: LONG,
    slow_holder: LONG,
    mark: LONG,
    quiet: LONG,
    seal: LONG,
    collect: LONG,
    turn: LONG,
    read: LONG,
    down: LONG,
};

/// For tests in which the archive hangs.
pub const USUAL_MARKS: Timeouts = Timeouts { mark: Timeouts::USUAL.mark, ..PATIENT };

pub const HANGS: archive::Fault = archive::Fault::Slow(Duration::from_secs(3600));

/// What becomes of a spool's folder while its node is stopped.
pub type Fault = fn(PathBuf) -> std::io::Result<()>;

pub struct Node {
    log: Arc<QueryLog>,
    server: Server,
    pub ledger: Arc<Lens>,
    /// Its own way to the archive, which may have a fault of its own.
    pub archive: Memory,
    background: JoinSet<()>,
    /// The link by which it reaches its folder. It goes with the node, so that no late job touches the folder.
    mount: tempfile::TempDir,
}

pub struct Cluster {
    pub dir: tempfile::TempDir,
    pub credentials: Credentials,
    pub ledger: Arc<LocalLedger>,
    pub store: Arc<MemoryStore>,
    pub archive: Memory,
    /// A letter for each node, or a space if it has none.
    zones: Vec<char>,
    pub nodes: BTreeMap<usize, Node>,
    /// For the nodes that start from now on.
    pub timeouts: Timeouts,
    /// Likewise. A node that is not named has them all.
    pub roles: BTreeMap<usize, Roles>,
    /// The nodes that have ever been stopped.
    stopped: BTreeSet<usize>,
}

pub fn name(nth: usize) -> NodeName {
    format!("n{nth}").as_str().into()
}

pub fn info(name: &str, address: String, roles: Roles) -> NodeInfo {
    NodeInfo { name: name.into(), address, zone: None, roles }
}

impl Cluster {
    /// Five nodes, `n0` to `n4`. Each one's other holders are the next two.
    pub async fn new() -> Result<Self> {
        Self::of(5).await
    }

    pub async fn of(size: usize) -> Result<Self> {
        Self::in_zones(&" ".repeat(size)).await
    }

    pub async fn in_zones(zones: &str) -> Result<Self> {
        Self::with(PATIENT, zones).await
    }

    /// Its first round has noted the disks.
    pub async fn with(timeouts: Timeouts, zones: &str) -> Result<Self> {
        let cluster = Self::found(Memory::with_key(KEY), zones, timeouts).await?;
        cluster.log(0).collect().await.map(|()| cluster)
    }

    pub async fn on(archive: Memory, zones: &str) -> Result<Self> {
        Self::found(archive, zones, PATIENT).await
    }

    /// No node does anything in the background until [`Self::maintain`].
    async fn found(archive: Memory, zones: &str, timeouts: Timeouts) -> Result<Self> {
        let ledger =
            LocalLedger::new(info("store", String::new(), Roles { query: false, ledger: false, ..Roles::ALL }));
        ledger.apply(Command::Found(Genesis::default().into()))?;
        let (store, dir, zones) =
            (MemoryStore::new(ledger.clone()), tempfile::tempdir()?, Vec::from_iter(zones.chars()));
        let (credentials, (nodes, roles, stopped)) = (net::testing::credentials(), Default::default());
        let mut cluster = Self { dir, credentials, ledger, store, archive, zones, nodes, timeouts, roles, stopped };
        for nth in 0..cluster.zones.len() {
            cluster.start(nth).await?;
        }
        Ok(cluster)
    }

    pub fn spool(&self, nth: usize) -> PathBuf {
        self.dir.path().join(nth.to_string())
    }

    fn info(&self, nth: usize, address: String) -> NodeInfo {
        let zone = Some(self.zones[nth]).filter(|zone| *zone != ' ').map(String::from);
        NodeInfo { name: name(nth), address, zone, roles: self.roles.get(&nth).copied().unwrap_or(Roles::ALL) }
    }

    pub async fn add(&mut self, zone: char) -> Result<()> {
        self.zones.push(zone);
        self.start(self.zones.len() - 1).await
    }

    pub async fn start(&mut self, nth: usize) -> Result<()> {
        self.start_with_clock(nth, Timestamp::now).await
    }

    pub async fn start_with_clock(&mut self, nth: usize, clock: fn() -> Timestamp) -> Result<()> {
        let ((listener, address), mut routes) = (net::testing::listener().await, Routes::of(&format!("n{nth}")));
        let ledger = Lens::new(self.ledger.join(self.info(nth, address)));
        let archive = self.archive.view();
        let mount = tempfile::tempdir()?;
        std::os::unix::fs::symlink(self.dir.path(), mount.path().join("disk"))?;
        let usual = Config::new(mount.path().join(format!("disk/{nth}")), archive.archive());
        let config = Config { clock, gauge, held_bytes: HELD_BYTES, timeouts: self.timeouts, ..usual };
        let log = QueryLog::open(config, ledger.clone(), Peers::new(&self.credentials)?, &mut routes)?;
        let server = routes.serve(listener, &self.credentials)?;
        self.nodes.insert(nth, Node { log, server, ledger, archive, background: JoinSet::new(), mount });
        Ok(())
    }

    pub fn maintain(&mut self, nth: usize) {
        let node = self.nodes.get_mut(&nth).expect("it runs");
        node.background.spawn(node.log.clone().maintain(self.store.clone()));
    }

    pub async fn stop(&mut self, nth: usize) {
        self.stopped.insert(nth);
        // Its writer may outlive this call, and must not reach the nodes that start afterwards.
        self.cut(nth, &Vec::from_iter(0..self.zones.len()));
        let mut node = self.nodes.remove(&nth).expect("it runs");
        node.background.shutdown().await;
        node.server.stop().await;
        node.archive.set(archive::Fault::Gone);
        drop(node.mount);
        eventually("its last writes", async || node.log.disk_stall().is_zero()).await;
    }

    /// Stops the nodes, applies `fault` to each one's folder, and starts them again.
    pub async fn restart(&mut self, nodes: impl IntoIterator<Item = usize> + Clone, fault: Fault) -> Result<()> {
        for nth in nodes.clone() {
            self.stop(nth).await;
        }
        for nth in nodes {
            fault(self.spool(nth))?;
            self.start(nth).await?;
        }
        Ok(())
    }

    /// Stops a node. While the result is kept, calls to it get no reply.
    pub async fn freeze(&mut self, nth: usize) -> TcpListener {
        self.stop(nth).await;
        let (listener, address) = net::testing::listener().await;
        self.ledger.join(self.info(nth, address));
        listener
    }

    /// Has the ledger notice that a node has stopped.
    pub fn mark_down(&self, nth: usize) -> Result<()> {
        let incarnation = self.ledger.view().nodes.get(&name(nth)).expect("it has joined").incarnation;
        self.ledger.apply(Command::SetHealth { node: name(nth), incarnation, health: Health::DOWN })?;
        Ok(())
    }

    pub fn remove(&self, nth: usize) -> Result<()> {
        Ok(self.ledger.apply(Command::RemoveNode { node: name(nth), force: true }).map(drop)?)
    }

    /// From now on the calls of a node fail to just these `others`.
    pub fn cut(&self, nth: usize, others: &[usize]) {
        let own = self.ledger.view().nodes.get(&name(nth)).expect("it has joined").info.address.clone();
        *self.nodes[&nth].ledger.cut_from.lock() = others.iter().map(|&other| self.info(other, own.clone())).collect();
    }

    pub fn log(&self, nth: usize) -> &Arc<QueryLog> {
        &self.nodes[&nth].log
    }

    /// That of the last node that runs.
    pub fn reader(&self) -> &Arc<QueryLog> {
        &self.nodes.values().next_back().expect("one runs").log
    }

    pub fn problems(&self, nth: usize) -> String {
        self.nodes[&nth].ledger.vitals().heartbeat(Revision(0)).problems.join("; ")
    }

    pub async fn ask(&self, nth: usize, question: &str) -> Result<()> {
        let mut request = self.log(nth).request("ana", question.into());
        request.open();
        request.record(Ok(None)).await
    }

    /// Also waits until three spools have the question, and the archive has a mark that says so.
    pub async fn ask_and_mark(&self, nth: usize, question: &str) -> Result<()> {
        self.ask(nth, question).await?;
        eventually("three copies", async || self.holders(question).len() >= 3).await;
        let bytes = |nth| self.copies(nth).iter().map(|(_, text)| text.len() as u64).max();
        let is_marked = async || {
            let marks = self.marks().await;
            marks
                .iter()
                .any(|mark| mark["synced"].as_array().is_some_and(|all| all.iter().all(|it| it.as_u64() == bytes(nth))))
        };
        eventually("a mark", is_marked).await;
        Ok(())
    }

    /// Leaves the question in the archive, and no trace of it on any disk. The spools must be empty before.
    ///
    /// An answer waits neither for the third holder nor for the witnesses, whose files could otherwise appear after the round.
    pub async fn ask_and_archive(&self, question: &str) -> Result<()> {
        self.ask(0, question).await?;
        let knows = |&nth: &usize| !self.copies(nth).is_empty() || !self.witnessed(nth).is_empty();
        eventually("a copy or a mark on each node", async || self.nodes.keys().all(knows)).await;
        self.archive_all().await;
        Ok(())
    }

    /// Collects until no copy or mark is left. One that was still on its way during a round is left to the next.
    pub async fn archive_all(&self) {
        let is_done = async || {
            self.reader().collect().await.unwrap();
            self.marks().await.is_empty() && self.nodes.keys().all(|&nth| self.copies(nth).is_empty())
        };
        eventually("no copy or mark", is_done).await;
    }

    pub async fn marks(&self) -> Vec<serde_json::Value> {
        let (archive, mut marks) = (self.archive.archive(), Vec::new());
        for name in archive.list("query-log/marks").await.unwrap() {
            let text = archive.get(&format!("query-log/marks/{name}")).await.unwrap();
            match text.map(|text| serde_json::from_slice(&text).unwrap()) {
                Some(serde_json::Value::Array(batch)) => marks.extend(batch.iter().map(|pair| pair[1].clone())),
                own => marks.extend(own),
            }
        }
        marks
    }

    pub async fn rounds(&self) -> u64 {
        self.archive.archive().log(ROUNDS).last_number().await.unwrap()
    }

    /// The names of the log's objects in the archive, but for the marks.
    pub async fn objects(&self) -> Result<Vec<String>> {
        let (mut folders, mut names) = (vec!["query-log".to_owned()], Vec::new());
        while let Some(folder) = folders.pop() {
            for name in self.archive.archive().list(&folder).await?.iter().filter(|name| *name != "marks") {
                let name = format!("{folder}/{name}");
                if self.archive.contains(&name) { names.push(name) } else { folders.push(name) }
            }
        }
        Ok(names)
    }

    /// The name of a round's object.
    pub async fn round(&self, number: u64) -> Result<String> {
        let start = format!("query-log/history/000000/{number:03}");
        Ok(self.objects().await?.into_iter().find(|name| name.starts_with(&start)).expect("it is there"))
    }

    /// The files of all stores' copies of the log's objects.
    pub fn second_copies(&self) -> Vec<PathBuf> {
        let inside = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
        let tops = (0..self.zones.len()).map(|nth| self.spool(nth).with_extension("copies"));
        tops.flat_map(inside).flat_map(inside).flat_map(inside).collect()
    }

    pub fn lose_second_copies(&self) -> std::io::Result<()> {
        self.second_copies().into_iter().try_for_each(fs::remove_file)
    }

    /// Without the periods that are named only because nodes have restarted together. Those must stand in for no other loss.
    pub async fn read(&self, filter: Filter, limit: Option<usize>) -> Result<(Vec<Entry>, Vec<Loss>)> {
        let (entries, mut losses) = self.read_all(filter, limit).await?;
        losses.retain(|loss| !loss.is_restart_gap() || self.stopped.len() < 2);
        Ok((entries, losses))
    }

    pub async fn read_all(&self, filter: Filter, limit: Option<usize>) -> Result<(Vec<Entry>, Vec<Loss>)> {
        let (text, mut entries) = (json::write(self.reader().read(filter, limit).await?).concat().await, Vec::new());
        let losses = json::read(&*text, |entry| {
            entries.push(entry);
            Ok(())
        })?;
        Ok((entries, losses))
    }

    pub async fn losses(&self) -> Result<Vec<Loss>> {
        Ok(self.read(Filter::default(), None).await?.1)
    }

    /// Every request, and the node of every loss.
    pub async fn summary(&self) -> Result<(Vec<String>, Vec<String>)> {
        self.summary_of(|_| true).await
    }

    pub async fn summary_of(&self, counts: fn(&Loss) -> bool) -> Result<(Vec<String>, Vec<String>)> {
        let (entries, losses) = self.read(Filter::default(), None).await?;
        let node = |loss: Loss| loss.node.map_or("any".into(), |node| node.to_string());
        let mut nodes = Vec::from_iter(losses.into_iter().filter(counts).map(node));
        nodes.sort();
        Ok((entries.into_iter().map(|entry| entry.request).collect(), nodes))
    }

    /// The files of streams in a spool, with their texts.
    pub fn copies(&self, nth: usize) -> Vec<(PathBuf, String)> {
        self.files(nth, "stream")
    }

    /// The marks that a node keeps as a witness.
    pub fn witnessed(&self, nth: usize) -> Vec<String> {
        self.files(nth, "mark").into_iter().map(|(_, text)| text).collect()
    }

    fn files(&self, nth: usize, extension: &str) -> Vec<(PathBuf, String)> {
        let paths = fs::read_dir(self.spool(nth)).into_iter().flatten().flatten().map(|file| file.path());
        let paths = paths.filter(|path| path.extension().is_some_and(|it| it == extension));
        paths.filter_map(|path| Some(path.clone()).zip(fs::read_to_string(path).ok())).collect()
    }

    /// The nodes whose spools have `text`.
    pub fn holders(&self, text: &str) -> Vec<usize> {
        (0..self.zones.len()).filter(|&nth| self.copies(nth).iter().any(|(_, all)| all.contains(text))).collect()
    }

    /// Rewrites the files of a spool that hold `text`.
    pub fn alter(&self, nth: usize, text: &str, change: impl Fn(String) -> String) -> Result<()> {
        let files = Vec::from_iter(self.copies(nth).into_iter().filter(|(_, all)| all.contains(text)));
        anyhow::ensure!(!files.is_empty(), "n{nth} does not have {text}");
        Ok(files.into_iter().try_for_each(|(path, all)| fs::write(path, change(all)))?)
    }

    pub fn set_free(&self, nth: usize, bytes: u64) -> std::io::Result<()> {
        net::durable::write(&self.spool(nth).with_extension("free"), bytes.to_string().as_bytes())
    }

    /// Gives the log's copies that share of a disk.
    pub fn set_share(&self, nth: usize, bytes: u64) -> std::io::Result<()> {
        net::durable::write(&self.spool(nth).with_extension("size"), (10 * bytes).to_string().as_bytes())
    }

    /// Three nodes in three zones, with no other store that could be waited for.
    pub async fn of_three_stores() -> Result<Self> {
        let cluster = Self::found(Memory::with_key(KEY), "abc", PATIENT).await?;
        cluster.ledger.apply(Command::RemoveNode { node: "store".into(), force: true })?;
        cluster.log(0).collect().await.map(|()| cluster)
    }

    /// The names of the objects that a store has.
    pub fn stored(&self, nth: usize) -> BTreeSet<String> {
        let top = self.spool(nth).with_extension("copies");
        let name = |path: PathBuf| Some(format!("query-log/{}", path.strip_prefix(&top).ok()?.display()));
        self.second_copies().into_iter().filter_map(name).collect()
    }

    /// How many stores have each of the archive's rounds and pieces.
    pub async fn copy_counts(&self) -> Result<BTreeMap<String, usize>> {
        let stored = Vec::from_iter((0..self.zones.len()).map(|nth| self.stored(nth)));
        let names = self.objects().await?.into_iter().filter(|name| !name.starts_with(ROUNDS));
        Ok(names.map(|name| (name.clone(), stored.iter().filter(|it| it.contains(&name)).count())).collect())
    }

    pub async fn lose_archive(&self) -> Result<()> {
        self.objects().await.map(|names| names.iter().for_each(|name| self.archive.remove(name)))
    }

    pub fn take_images(&self, nodes: impl IntoIterator<Item = usize>) -> Result<()> {
        for nth in nodes {
            let image = self.spool(nth).with_extension("image");
            fs::create_dir(&image)?;
            for file in fs::read_dir(self.spool(nth))?.collect::<Result<Vec<_>, _>>()? {
                // A witness may rename its new mark meanwhile.
                let copied = fs::copy(file.path(), image.join(file.file_name()));
                anyhow::ensure!(copied.is_ok() || !file.path().exists(), "{copied:?}");
            }
        }
        Ok(())
    }

    /// Adds `entries` to the archive as one round, by way of an earlier version's backup.
    pub async fn plant(&self, entries: &[Entry]) -> Result<()> {
        let file = self.dir.path().join("backup.json");
        fs::write(&file, serde_json::json!({"query_log": entries}).to_string())?;
        query_log::restore(&self.archive.archive(), Some(&file)).await
    }
}

pub const ROUNDS: &str = "query-log/rounds";

/// A disk has the size and the room that files beside its spool name, or else plenty.
fn gauge(dir: &Path) -> std::io::Result<Space> {
    let read = |what| fs::read_to_string(dir.with_extension(what)).map_or(ROOMY_BYTES, |text| text.parse().unwrap());
    Ok(Space { size: read("size"), free: read("free"), reserve: RESERVE_BYTES })
}

pub async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(LONG, wait).await.expect(what);
}

pub const KEEP: Fault = |_| Ok(());
pub const WIPE: Fault = fs::remove_dir_all;
/// The store's copies go too.
pub const NEW_DISK: Fault = |dir| {
    fs::remove_dir_all(dir.with_extension("copies")).ok();
    fs::remove_dir_all(dir)
};
pub const BACK_TO_IMAGE: Fault = |dir| {
    fs::remove_dir_all(&dir)?;
    fs::rename(dir.with_extension("image"), dir)
};

pub fn entry(second: i64, request: String) -> Entry {
    let (time, user) = (Timestamp::UNIX_EPOCH + SignedDuration::from_secs(second), format!("user-{}", second % 3));
    Entry { time, nonce: rand::random(), node: "n0".into(), user, request, ..Entry::default() }
}

/// So many random characters, which compress to half.
pub fn noise(length: usize) -> String {
    (0..length / 32).map(|_| format!("{:032x}", rand::random::<u128>())).collect()
}

pub fn of(requests: &[&str], nodes: &[&str]) -> (Vec<String>, Vec<String>) {
    [requests, nodes].map(|texts| texts.iter().map(ToString::to_string).collect()).into()
}

pub fn covers(loss: &Loss, time: Timestamp) -> bool {
    loss.since <= Some(time) && time <= loss.until
}

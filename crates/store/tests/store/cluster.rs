//! Stores with real sockets and folders, around a ledger in memory.

use bytes::Bytes;
use ledger::{
    Command, CopyName, File, FileId, Grant, Health, Ledger, LocalLedger, NodeInfo, NodeName, Roles, Task, View, Work,
};
use net::{Credentials, Peers, Routes, Server};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, sync::Arc, time::Duration};
use store::{Chore, Config, Priority, Rounds, Store};
use tokio::time::{Instant, sleep};

pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Cluster {
    pub ledger: Arc<LocalLedger>,
    pub credentials: Credentials,
    dir: tempfile::TempDir,
    configure: Box<dyn Fn(&mut Config) + Send + Sync>,
    running: BTreeMap<String, Running>,
}

struct Running {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    server: Server,
    rounds: Arc<Rounds>,
}

impl Cluster {
    /// A node's name is a letter and a number, and its zone is the letter, unless that is `n`. Nodes `w` store nothing.
    pub async fn of(names: &[&str]) -> Self {
        Self::with_slack(names, Duration::ZERO).await
    }

    /// Its writers wait so much longer for a slow store.
    pub async fn with_slack(names: &[&str], slack: Duration) -> Self {
        Self::with(names, move |config| config.slack = slack).await
    }

    /// Every store has opened its folder when this returns.
    pub async fn with(names: &[&str], configure: impl Fn(&mut Config) + Send + Sync + 'static) -> Self {
        let ledger = LocalLedger::new(info("w0", String::new()));
        let chain = corvid::Chain { id: 0, key: chain_key().verifying_key().to_bytes().into() };
        ledger.apply(Command::Found(ledger::Genesis { chain, ..Default::default() }.into())).unwrap();
        let (credentials, dir) = (net::testing::credentials(), tempfile::tempdir().unwrap());
        let mut cluster = Self { ledger, credentials, dir, configure: Box::new(configure), running: BTreeMap::new() };
        for name in names {
            cluster.start(name).await;
        }
        let is_open = |node: &ledger::Node| !node.info.roles.store || node.capacity_bytes.is_some();
        until("every store has told its capacity", || cluster.view().nodes.iter().all(is_open)).await;
        cluster
    }

    /// For the nodes that start from now on.
    pub fn set_cache(&mut self, bytes: Option<u64>) {
        let before = std::mem::replace(&mut self.configure, Box::new(|_| {}));
        self.configure = Box::new(move |config| {
            before(config);
            config.cache_bytes = bytes;
        });
    }

    pub async fn restart_with_cache(&mut self, bytes: Option<u64>) {
        self.set_cache(bytes);
        for name in Vec::from_iter(self.running.keys().map(ToString::to_string).filter(|name| !name.starts_with('w'))) {
            self.kill(&name).await;
            self.start(&name).await;
        }
    }

    pub async fn start(&mut self, name: &str) {
        self.start_with(name, info(name, String::new()).roles).await;
    }

    pub async fn start_with(&mut self, name: &str, roles: Roles) {
        self.start_behind(name, roles, |ledger| ledger).await;
    }

    /// Starts a node that reaches the ledger through what `wrap` makes of its handle.
    pub async fn start_behind(
        &mut self,
        name: &str,
        roles: Roles,
        wrap: impl FnOnce(Arc<dyn Ledger>) -> Arc<dyn Ledger>,
    ) {
        self.start_at(name, roles, net::testing::listener().await, wrap);
    }

    /// Others call it at `address`, which must lead to `listener`.
    pub fn start_at(
        &mut self,
        name: &str,
        roles: Roles,
        (listener, address): (tokio::net::TcpListener, String),
        wrap: impl FnOnce(Arc<dyn Ledger>) -> Arc<dyn Ledger>,
    ) {
        let info = NodeInfo { roles, ..info(name, address) };
        let mut config = Config::new(self.dir(name), info.roles.store);
        (self.configure)(&mut config);
        let (ledger, mut routes) = (wrap(self.ledger.join(info)), Routes::default());
        let rounds = config.rounds.clone();
        let store = store::start(config, ledger.clone(), self.peers(), &mut routes).unwrap();
        let server = routes.serve(listener, &self.credentials).unwrap();
        self.running.insert(name.into(), Running { ledger, store, server, rounds });
    }

    /// The ledger is not told.
    pub async fn kill(&mut self, name: &str) {
        self.running.remove(name).unwrap().server.stop().await;
    }

    /// Leaves the node accepting connections and answering none, as a paused process does, while the result is held.
    pub async fn pause(&mut self, name: &str) -> tokio::net::TcpListener {
        self.kill(name).await;
        let address = self.view().nodes.get(&name.into()).unwrap().info.address.clone();
        tokio::net::TcpListener::bind(address).await.unwrap()
    }

    /// Lets `time` pass for the stores' timers, and then waits until each has done two whole rounds of each of `chores`.
    pub async fn let_work(&self, time: Duration, chores: &[Chore]) {
        sleep(time).await;
        let stores = self.running.iter().filter(|(name, _)| !name.starts_with('w'));
        let counts = stores.flat_map(|(_, node)| chores.iter().map(|&chore| node.rounds.begun(chore)));
        let before = Vec::from_iter(counts.clone());
        until("the rounds are done", || counts.clone().zip(&before).all(|(now, before)| now > before + 2)).await;
    }

    pub fn list_as_down(&self, name: &str) {
        let incarnation = self.view().nodes.get(&name.into()).unwrap().incarnation;
        let health = Health::DOWN;
        self.ledger.apply(Command::SetHealth { node: name.into(), incarnation, health }).unwrap();
    }

    pub fn peers(&self) -> Peers {
        Peers::new(&self.credentials).unwrap()
    }

    pub fn view(&self) -> View {
        self.ledger.view()
    }

    pub fn store(&self, name: &str) -> &Arc<dyn Store> {
        &self.running[name].store
    }

    pub fn ledger_of(&self, name: &str) -> &Arc<dyn Ledger> {
        &self.running[name].ledger
    }

    pub fn vitals(&self, name: &str) -> &ledger::Vitals {
        self.running[name].ledger.vitals()
    }

    pub fn heartbeat(&self, name: &str) -> ledger::Heartbeat {
        self.vitals(name).heartbeat(self.view().revision)
    }

    pub async fn grant(&self, name: &str) -> Grant {
        Grant::acquire(&self.running[name].ledger, Some(Task::Archive)).await.unwrap()
    }

    /// Stores and commits one file.
    pub async fn publish(&self, writer: &str, bytes: &Bytes) -> File {
        let grant = self.grant(writer).await;
        let files = self.store(writer).put(vec![(grant.next_name(), bytes.clone())], Priority::Tip).await.unwrap();
        grant.commit(files.clone(), listing(&files[0])).await.unwrap();
        files[0].clone()
    }

    pub fn file(&self, id: FileId) -> File {
        self.view().files.get(id).unwrap().clone()
    }

    pub fn release_readers(&self) {
        self.ledger.apply(Command::RaiseReaderFloor(self.view().revision)).unwrap();
    }

    pub fn dir(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Takes a node's folder away, with all that it holds.
    pub fn unmount(&self, name: &str) {
        fs::rename(self.dir(name), self.dir(&format!("{name}.away"))).unwrap();
    }

    /// Puts it back, in the place of whatever is there.
    pub fn mount(&self, name: &str) {
        fs::remove_dir_all(self.dir(name)).ok();
        fs::rename(self.dir(&format!("{name}.away")), self.dir(name)).unwrap();
    }

    /// The folder that holds a node's `files` and `sums`.
    pub fn home(&self, name: &str) -> PathBuf {
        entries(&self.dir(name)).pop().unwrap_or_default()
    }

    pub fn path(&self, node: &NodeName, copy: CopyName) -> PathBuf {
        self.home(node.as_str()).join("files").join(copy.to_string())
    }

    /// Whether the file is listed with three copies on nodes that are up, each holding `bytes`.
    pub fn is_safe(&self, id: FileId, bytes: &Bytes) -> bool {
        let (file, view) = (self.file(id), self.view());
        let up = file.copies.iter().filter(|copy| view.nodes.is_up(&copy.node));
        file.copies_up(&view.nodes) == 3
            && up.into_iter().all(|copy| fs::read(self.path(&copy.node, copy.name)).is_ok_and(|held| held == *bytes))
    }

    pub fn flip_bit(&self, file: &File, node: &str, offset: usize) {
        let path = self.path(&node.into(), file.copy_on(&node.into()).unwrap().name);
        let mut bytes = fs::read(&path).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
    }
}

pub fn chain_key() -> ed25519_dalek::SigningKey {
    ed25519_dalek::SigningKey::from_bytes(&[3; 32])
}

pub fn info(name: &str, address: String) -> NodeInfo {
    let roles = Roles { store: !name.starts_with('w'), ..Roles::ALL };
    NodeInfo { name: name.into(), address, zone: (!name.starts_with('n')).then(|| name[..1].to_owned()), roles }
}

pub fn entries(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

pub fn nodes_of(file: &File) -> Vec<&str> {
    file.copies.iter().map(|copy| copy.node.as_str()).collect()
}

pub fn zones_of(file: &File) -> BTreeSet<&str> {
    nodes_of(file).into_iter().map(|name| &name[..1]).collect()
}

/// Different for each length.
pub fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes.into()
}

pub async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true that {what}");
        sleep(Duration::from_millis(20)).await;
    }
}

/// The simplest work that lists a file.
pub fn listing(file: &File) -> Work {
    Work::QueryLog(
        ledger::query_log::Change { piece: Some((file.id, Default::default())), ..Default::default() }.into(),
    )
}

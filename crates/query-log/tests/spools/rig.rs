//! Nodes in one process, with real spools and calls, and a ledger and a store in memory.

use crate::lens::Lens;
use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use jiff::{SignedDuration, Timestamp};
use ledger::{Command, CopyName, File, Genesis, Health, Ledger, LocalLedger, NodeInfo, Roles};
use net::{Credentials, Peers, Routes, Server};
use query_log::{Entry, Filter, Instruments, Loss, QueryLog, json};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use store::{MemoryStore, Priority, Space, Store, StoreError, Strays};

pub const HELD_BYTES: usize = 64 << 10;
pub const RESERVE_BYTES: u64 = 1 << 20;
const ROOMY_BYTES: u64 = 1 << 40;

/// What becomes of a spool's folder while its node is stopped.
pub type Fault = fn(PathBuf) -> std::io::Result<()>;

pub struct Metered {
    pub files: Arc<MemoryStore>,
    pub bytes_read: AtomicU64,
    pub is_full: AtomicBool,
    pub strays: Strays,
}

#[async_trait]
impl Store for Metered {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        if self.is_full.load(Ordering::Relaxed) {
            return Err(StoreError::TooFewStores("every disk is full".into()));
        }
        self.files.put(files, priority).await
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.bytes_read.fetch_add(range.end - range.start, Ordering::Relaxed);
        self.files.read(file, range).await
    }

    fn strays(&self) -> Option<&Strays> {
        Some(&self.strays)
    }
}

pub struct Cluster {
    pub dir: tempfile::TempDir,
    credentials: Credentials,
    pub ledger: Arc<LocalLedger>,
    pub store: Arc<Metered>,
    pub nodes: Vec<Option<(Arc<QueryLog>, Server)>>,
    /// Each node's own handle on `ledger`.
    pub ledgers: std::collections::BTreeMap<usize, Arc<Lens>>,
}

pub fn info(name: &str, address: String, roles: Roles) -> NodeInfo {
    NodeInfo { name: name.into(), address, zone: None, roles }
}

impl Cluster {
    /// Five nodes, `n0` to `n4`. Each one's other spools are the next ones'.
    pub async fn new() -> Result<Self> {
        Self::of(5).await
    }

    pub async fn of(size: usize) -> Result<Self> {
        Self::founded(size, Genesis::default()).await
    }

    pub async fn founded(size: usize, genesis: Genesis) -> Result<Self> {
        let ledger =
            LocalLedger::new(info("store", String::new(), Roles { query: false, ledger: false, ..Roles::ALL }));
        ledger.apply(Command::Found(genesis.into()))?;
        let (bytes_read, is_full, strays) = Default::default();
        let store = Arc::new(Metered { files: MemoryStore::new(ledger.clone()), bytes_read, is_full, strays });
        let (dir, nodes) = (tempfile::tempdir()?, Vec::from_iter((0..size).map(|_| None)));
        let mut cluster =
            Self { dir, credentials: net::testing::credentials(), ledger, store, nodes, ledgers: [].into() };
        for nth in 0..size {
            cluster.start(nth).await?;
        }
        cluster.log(0).collect().await?;
        Ok(cluster)
    }

    pub fn spool(&self, nth: usize) -> PathBuf {
        self.dir.path().join(nth.to_string())
    }

    pub async fn start(&mut self, nth: usize) -> Result<()> {
        self.start_with_clock(nth, Timestamp::now).await
    }

    pub async fn start_with_clock(&mut self, nth: usize, clock: fn() -> Timestamp) -> Result<()> {
        let ((listener, address), mut routes) = (net::testing::listener().await, Routes::of(&format!("n{nth}")));
        let (ledger, peers) = (
            Lens::new(self.ledger.join(info(&format!("n{nth}"), address, Roles::ALL))),
            Peers::new(&self.credentials)?,
        );
        self.ledgers.insert(nth, ledger.clone());
        let instruments = Instruments { clock, gauge, held_bytes: HELD_BYTES };
        let log =
            QueryLog::with_instruments(instruments, self.spool(nth), ledger, self.store.clone(), peers, &mut routes)?;
        self.nodes[nth] = Some((log, routes.serve(listener, &self.credentials)?));
        Ok(())
    }

    pub async fn stop(&mut self, nth: usize) {
        self.nodes[nth].take().expect("it runs").1.stop().await;
    }

    /// Stops a node, and has the ledger and a collection notice.
    pub async fn take_down(&mut self, nth: usize) -> Result<()> {
        self.mark_down(nth).await?;
        self.log(4).collect().await.map(drop)
    }

    /// Stops a node, and has the ledger notice.
    pub async fn mark_down(&mut self, nth: usize) -> Result<()> {
        self.stop(nth).await;
        let node = format!("n{nth}").as_str().into();
        let incarnation = self.ledger.view().nodes.get(&node).expect("it has joined").incarnation;
        self.ledger.apply(Command::SetHealth { node, incarnation, health: Health::DOWN })?;
        Ok(())
    }

    /// From now on the calls of a node fail to just these `others`.
    pub fn cut(&self, nth: usize, others: &[usize]) {
        let view = self.ledger.view();
        let own = &view.nodes.get(&format!("n{nth}").as_str().into()).expect("it has joined").info.address;
        let astray = others.iter().map(|other| info(&format!("n{other}"), own.clone(), Roles::ALL));
        *self.ledgers[&nth].cut_from.lock() = astray.collect();
    }

    pub async fn restart(&mut self, nth: usize, meanwhile: impl FnOnce(PathBuf) -> std::io::Result<()>) -> Result<()> {
        self.stop(nth).await;
        meanwhile(self.spool(nth))?;
        self.start(nth).await
    }

    /// The others are stopped meanwhile, since one would stand in if `n1` were slow.
    pub async fn ask_n0_and_n1_alone(&mut self, question: &str) -> Result<()> {
        for nth in 2..5 {
            self.stop(nth).await;
        }
        self.ask(0, question).await?;
        for nth in 2..5 {
            self.start(nth).await?;
        }
        Ok(())
    }

    pub fn log(&self, nth: usize) -> &Arc<QueryLog> {
        &self.nodes[nth].as_ref().expect("it runs").0
    }

    pub async fn ask(&self, nth: usize, question: &str) -> Result<()> {
        self.log(nth).request("ana", question.into()).record(Ok(None)).await
    }

    pub async fn text(&self, list: &str, filter: Filter, limit: Option<usize>) -> Result<Vec<u8>> {
        Ok(json::write(b"{}".into(), list, self.log(self.nodes.len() - 1).read(filter, limit).await?).concat().await)
    }

    pub async fn read(&self, filter: Filter, limit: Option<usize>) -> Result<(Vec<Entry>, Vec<Loss>)> {
        let (text, mut entries) = (self.text(json::ENTRIES, filter, limit).await?, Vec::new());
        let losses = json::read(&*text, json::ENTRIES, |entry| {
            entries.push(entry);
            Ok(())
        })?;
        Ok((entries, losses))
    }

    /// Every request, and the node of every loss.
    pub async fn summary(&self) -> Result<(Vec<String>, Vec<String>)> {
        let (entries, losses) = self.read(Filter::default(), None).await?;
        let node = |loss: Loss| loss.node.map_or("any".into(), |node| node.to_string());
        let mut nodes = Vec::from_iter(losses.into_iter().map(node));
        nodes.sort();
        Ok((entries.into_iter().map(|entry| entry.request).collect(), nodes))
    }

    /// Rewrites the file of a spool that holds `text`.
    pub fn alter(&self, nth: usize, text: &str, change: impl Fn(String) -> String) -> Result<()> {
        for file in fs::read_dir(self.spool(nth))? {
            let (path, has_text) = (file?.path(), |content: &String| content.contains(text));
            if let Some(content) = fs::read_to_string(&path).ok().filter(has_text) {
                return Ok(fs::write(path, change(content))?);
            }
        }
        anyhow::bail!("n{nth} does not have {text}")
    }

    /// A full disk has an eighth of its reserve left.
    pub fn set_full(&self, nth: usize, is_full: bool) -> std::io::Result<()> {
        self.set_free(nth, if is_full { RESERVE_BYTES / 8 } else { ROOMY_BYTES })
    }

    pub fn set_free(&self, nth: usize, bytes: u64) -> std::io::Result<()> {
        net::durable::write(&self.spool(nth).with_extension("free"), bytes.to_string().as_bytes())
    }

    pub async fn is_ready(&self, nth: usize) -> bool {
        self.log(nth).is_ready(&self.ledger.view()).await
    }

    pub fn take_image(&self, nth: usize) -> Result<()> {
        let image = self.spool(nth).with_extension("image");
        assert!(std::process::Command::new("cp").arg("-r").args([self.spool(nth), image]).status()?.success());
        Ok(())
    }

    /// Leaves `entries` as an earlier version's spool.
    pub fn plant(&self, nth: usize, entries: &[Entry]) -> Result<()> {
        Ok(fs::write(self.spool(nth).join("spool-1.jsonl"), lines(entries))?)
    }
}

/// A disk has the room that a file beside its spool names, or else plenty.
fn gauge(dir: &Path) -> std::io::Result<Space> {
    let free = fs::read_to_string(dir.with_extension("free")).map_or(ROOMY_BYTES, |text| text.parse().unwrap());
    Ok(Space { free, reserve: RESERVE_BYTES })
}

pub async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait).await.expect(what);
}

pub fn back_to_image(dir: PathBuf) -> std::io::Result<()> {
    fs::remove_dir_all(&dir)?;
    fs::rename(dir.with_extension("image"), dir)
}

pub fn lines(entries: &[Entry]) -> String {
    entries.iter().map(|entry| format!("\n{}", serde_json::json!(entry))).collect()
}

pub fn entry(second: i64, request: String) -> Entry {
    let time = Timestamp::UNIX_EPOCH + SignedDuration::from_secs(second);
    Entry {
        time,
        nonce: rand::random(),
        node: "n0".into(),
        user: format!("user-{}", second % 3),
        request,
        ..Entry::default()
    }
}

pub fn of(requests: &[&str], nodes: &[&str]) -> (Vec<String>, Vec<String>) {
    [requests, nodes].map(|texts| texts.iter().map(ToString::to_string).collect()).into()
}

/// Takes an image of `n0`'s spool, has `n0` and `n1` record a question, and restarts `n0` on the image.
pub async fn undo_a_copy_unseen(cluster: &mut Cluster, question: &str) -> Result<()> {
    cluster.take_image(0)?;
    cluster.ask_n0_and_n1_alone(question).await?;
    cluster.restart(0, back_to_image).await
}

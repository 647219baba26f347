//! Nodes in one process, with real spools and calls, and a ledger and a store in memory.

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use jiff::{SignedDuration, Timestamp};
use ledger::{Command, CopyName, File, Genesis, Health, Ledger, LocalLedger, NodeInfo, Roles};
use net::{Credentials, Peers, Routes, Server};
use query_log::{Entry, Filter, Loss, QueryLog, json};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use store::{MemoryStore, Priority, Space, Store, StoreError};

struct Metered {
    files: Arc<MemoryStore>,
    bytes_read: AtomicU64,
    is_full: AtomicBool,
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
}

struct Cluster {
    dir: tempfile::TempDir,
    credentials: Credentials,
    ledger: Arc<LocalLedger>,
    store: Arc<Metered>,
    nodes: Vec<Option<(Arc<QueryLog>, Server)>>,
    /// Each node's own handle on `ledger`.
    ledgers: std::collections::BTreeMap<usize, Arc<LocalLedger>>,
}

fn info(name: &str, address: String, roles: Roles) -> NodeInfo {
    NodeInfo { name: name.into(), address, zone: None, roles }
}

impl Cluster {
    /// Five nodes, `n0` to `n4`. Each one's other spools are the next ones'.
    async fn new() -> Result<Self> {
        Self::of(5).await
    }

    async fn of(size: usize) -> Result<Self> {
        Self::founded(size, Genesis::default()).await
    }

    async fn founded(size: usize, genesis: Genesis) -> Result<Self> {
        let ledger =
            LocalLedger::new(info("store", String::new(), Roles { query: false, ledger: false, ..Roles::ALL }));
        ledger.apply(Command::Found(genesis.into()))?;
        let store =
            Arc::new(Metered { files: MemoryStore::new(ledger.clone()), bytes_read: 0.into(), is_full: false.into() });
        let (dir, nodes) = (tempfile::tempdir()?, Vec::from_iter((0..size).map(|_| None)));
        let mut cluster =
            Self { dir, credentials: net::testing::credentials(), ledger, store, nodes, ledgers: [].into() };
        for nth in 0..size {
            cluster.start(nth).await?;
        }
        cluster.log(0).collect().await?;
        Ok(cluster)
    }

    fn spool(&self, nth: usize) -> PathBuf {
        self.dir.path().join(nth.to_string())
    }

    async fn start(&mut self, nth: usize) -> Result<()> {
        self.start_with_clock(nth, Timestamp::now).await
    }

    async fn start_with_clock(&mut self, nth: usize, clock: fn() -> Timestamp) -> Result<()> {
        let ((listener, address), mut routes) = (net::testing::listener().await, Routes::of(&format!("n{nth}")));
        let (ledger, peers) =
            (self.ledger.join(info(&format!("n{nth}"), address, Roles::ALL)), Peers::new(&self.credentials)?);
        self.ledgers.insert(nth, ledger.clone());
        let log =
            QueryLog::with_instruments(clock, gauge, self.spool(nth), ledger, self.store.clone(), peers, &mut routes)?;
        self.nodes[nth] = Some((log, routes.serve(listener, &self.credentials)?));
        Ok(())
    }

    async fn stop(&mut self, nth: usize) {
        self.nodes[nth].take().expect("it runs").1.stop().await;
    }

    /// Stops a node, and has the ledger and a collection notice.
    async fn take_down(&mut self, nth: usize) -> Result<()> {
        self.stop(nth).await;
        let node = format!("n{nth}").as_str().into();
        let incarnation = self.ledger.view().nodes.get(&node).expect("it has joined").incarnation;
        self.ledger.apply(Command::SetHealth { node, incarnation, health: Health::DOWN })?;
        self.log(4).collect().await.map(drop)
    }

    async fn restart(&mut self, nth: usize, meanwhile: impl FnOnce(PathBuf) -> std::io::Result<()>) -> Result<()> {
        self.stop(nth).await;
        meanwhile(self.spool(nth))?;
        self.start(nth).await
    }

    /// The others are stopped meanwhile, since one would stand in if `n1` were slow.
    async fn ask_n0_and_n1_alone(&mut self, question: &str) -> Result<()> {
        for nth in 2..5 {
            self.stop(nth).await;
        }
        self.ask(0, question).await?;
        for nth in 2..5 {
            self.start(nth).await?;
        }
        Ok(())
    }

    fn log(&self, nth: usize) -> &Arc<QueryLog> {
        &self.nodes[nth].as_ref().expect("it runs").0
    }

    async fn ask(&self, nth: usize, question: &str) -> Result<()> {
        self.log(nth).request("ana", question.into()).record(Ok(None)).await
    }

    async fn text(&self, list: &str, filter: Filter, limit: Option<usize>) -> Result<Vec<u8>> {
        Ok(json::write(b"{}".into(), list, self.log(self.nodes.len() - 1).read(filter, limit).await?).concat().await)
    }

    async fn read(&self, filter: Filter, limit: Option<usize>) -> Result<(Vec<Entry>, Vec<Loss>)> {
        let (text, mut entries) = (self.text(json::ENTRIES, filter, limit).await?, Vec::new());
        let losses = json::read(&*text, json::ENTRIES, |entry| {
            entries.push(entry);
            Ok(())
        })?;
        Ok((entries, losses))
    }

    /// Every request, and the node of every loss.
    async fn summary(&self) -> Result<(Vec<String>, Vec<String>)> {
        let (entries, losses) = self.read(Filter::default(), None).await?;
        let node = |loss: Loss| loss.node.map_or("any".into(), |node| node.to_string());
        let mut nodes = Vec::from_iter(losses.into_iter().map(node));
        nodes.sort();
        Ok((entries.into_iter().map(|entry| entry.request).collect(), nodes))
    }

    /// Rewrites the file of a spool that holds `text`.
    fn alter(&self, nth: usize, text: &str, change: impl Fn(String) -> String) -> Result<()> {
        for file in fs::read_dir(self.spool(nth))? {
            let (path, has_text) = (file?.path(), |content: &String| content.contains(text));
            if let Some(content) = fs::read_to_string(&path).ok().filter(has_text) {
                return Ok(fs::write(path, change(content))?);
            }
        }
        anyhow::bail!("n{nth} does not have {text}")
    }

    fn set_full(&self, nth: usize, is_full: bool) -> std::io::Result<()> {
        let sign = self.spool(nth).with_extension("full");
        if is_full { fs::write(sign, "") } else { fs::remove_file(sign) }
    }

    async fn is_ready(&self, nth: usize) -> bool {
        self.log(nth).is_ready(&self.ledger.view()).await
    }

    fn take_image(&self, nth: usize) -> Result<()> {
        let image = self.spool(nth).with_extension("image");
        assert!(std::process::Command::new("cp").arg("-r").args([self.spool(nth), image]).status()?.success());
        Ok(())
    }

    /// Leaves `entries` as an earlier version's spool.
    fn plant(&self, nth: usize, entries: &[Entry]) -> Result<()> {
        Ok(fs::write(self.spool(nth).join("spool-1.jsonl"), lines(entries))?)
    }
}

/// A disk is full while a file beside its spool says so.
fn gauge(dir: &Path) -> std::io::Result<Space> {
    Ok(Space { free: if dir.with_extension("full").exists() { 0 } else { 1 << 40 }, reserve: 1 << 20 })
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait).await.expect(what);
}

fn back_to_image(dir: PathBuf) -> std::io::Result<()> {
    fs::remove_dir_all(&dir)?;
    fs::rename(dir.with_extension("image"), dir)
}

fn lines(entries: &[Entry]) -> String {
    entries.iter().map(|entry| format!("\n{}", serde_json::json!(entry))).collect()
}

fn entry(second: i64, request: String) -> Entry {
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

fn of(requests: &[&str], nodes: &[&str]) -> (Vec<String>, Vec<String>) {
    [requests, nodes].map(|texts| texts.iter().map(ToString::to_string).collect()).into()
}

#[tokio::test(flavor = "multi_thread")]
async fn two_silent_nodes_are_named_with_the_period_until_they_return() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask(0, "early").await?;
    cluster.log(0).collect().await?;
    let asked = Timestamp::now();
    cluster.ask_n0_and_n1_alone("late").await?;
    cluster.stop(0).await;
    cluster.stop(1).await;
    assert_eq!(cluster.summary().await?, of(&["early"], &["n0", "n1"]));
    let (_, losses) = cluster.read(Filter::default(), Some(1)).await?;
    let since = losses[0].since.expect("it was collected once");
    assert!(losses.iter().all(|loss| loss.since < Some(asked) && asked < loss.until));
    assert_eq!(cluster.read(Filter { until: Some(since), ..Filter::default() }, None).await?.1, []);

    // For all that the log knows, `n1` is back on an image.
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &["n0"]));
    cluster.start(0).await?;
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_way_to_lose_a_spool_is_noticed_but_only_two_at_once_are_a_loss() -> Result<()> {
    /// As 0.3.0 left it, which did not wait for syncs.
    fn power_loss(dir: PathBuf) -> std::io::Result<()> {
        fs::read_dir(&dir)?.try_for_each(|file| fs::write(file?.path(), ""))?;
        fs::write(dir.join("unsynced-an-earlier-boot"), "")
    }
    for fault in [fs::remove_dir_all, back_to_image, power_loss] {
        let mut cluster = Cluster::new().await?;
        (0..4).try_for_each(|nth| cluster.take_image(nth))?;
        for nth in [2, 3] {
            cluster.ask(nth, "kept").await?;
            cluster.restart(nth, fault).await?;
            assert_eq!(cluster.summary().await?.1, [""; 0]);
        }
        cluster.ask(0, "kept").await?;
        cluster.log(4).collect().await?;
        cluster.ask_n0_and_n1_alone("lost").await?;
        cluster.restart(0, fault).await?;
        cluster.restart(1, fault).await?;
        cluster.ask(0, "later").await?;
        for _ in 0..2 {
            assert_eq!(cluster.summary().await?, of(&["kept", "kept", "kept", "later"], &["n0", "n1"]));
        }
    }
    Ok(())
}

/// Takes an image of `n0`'s spool, has `n0` and `n1` record a question, and restarts `n0` on the image.
async fn undo_a_copy_unseen(cluster: &mut Cluster, question: &str) -> Result<()> {
    cluster.take_image(0)?;
    cluster.ask_n0_and_n1_alone(question).await?;
    cluster.restart(0, back_to_image).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_node_or_a_lost_disk_is_a_loss_if_another_node_may_have_restarted_on_a_recent_image() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    undo_a_copy_unseen(&mut cluster, "lost").await?;
    cluster.stop(1).await;
    assert_eq!(cluster.summary().await?, of(&[], &["n1"]));
    fs::remove_dir_all(cluster.spool(1))?;
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&[], &["n1"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_third_spool_keeps_what_two_recent_images_lack() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    (0..2).try_for_each(|nth| cluster.take_image(nth))?;
    cluster.ask(0, "kept").await?;
    let third_copy = async {
        while cluster.alter(2, "kept", |content| content).is_err() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(30), third_copy).await?;
    for nth in 0..2 {
        cluster.restart(nth, back_to_image).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

/// The disks are then the same as after a restart with no question asked, and no other node knew of one.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the loss is not named")]
async fn known_issue_an_entry_goes_unnoticed_if_every_node_that_has_it_returns_to_a_recent_image() {
    let mut cluster = Cluster::new().await.unwrap();
    cluster.take_image(1).unwrap();
    undo_a_copy_unseen(&mut cluster, "lost").await.unwrap();
    cluster.restart(1, back_to_image).await.unwrap();
    assert_ne!(cluster.summary().await.unwrap(), of(&[], &[]), "the loss is not named");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_line_is_never_read_and_two_are_a_loss() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(0, "select 2").await?;
    cluster.alter(0, "select 2", |content| content.replace("select 2", "select 3"))?;
    assert_eq!(cluster.summary().await?, of(&["select 2"], &[]));

    cluster.ask(0, "select 4").await?;
    cluster.alter(0, "select 4", |content| content.replace("select 4", "select 5"))?;
    cluster.alter(1, "select 4", |content| content.replace("select 4", "select\n4"))?;
    assert_eq!(cluster.summary().await?, of(&["select 2"], &["n0", "n1"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_a_power_loss_cut_short_before_their_answer_are_no_loss() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask_n0_and_n1_alone("kept").await?;
    for (nth, filling) in [(0, 0), (1, 4096)] {
        cluster.alter(nth, "kept", |content| format!("{content}{}{}", &content[..60], "\0".repeat(filling)))?;
        cluster.restart(nth, |_| Ok(())).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn spools_that_0_3_left_unsynced_in_this_boot_are_whole() -> Result<()> {
    let mut cluster = Cluster::of(2).await?;
    let marker = format!("unsynced-{}", fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim());
    for nth in 0..2 {
        let [cut, whole] = ["cut short", "kept"].map(|request| lines(&[entry(nth as i64, request.into())]));
        let old = |dir: PathBuf| {
            fs::write(dir.join("entries-000000000009-0123456789abcdef.jsonl"), format!("{}{whole}", &cut[..40]))?;
            fs::write(dir.join(&marker), "")
        };
        cluster.restart(nth, old).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept", "kept"], &[]));
    assert!(!cluster.spool(0).join(marker).exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_reaches_itself_at_another_address_is_no_second_copy() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    for nth in 1..5 {
        cluster.stop(nth).await;
    }
    let own = cluster.ledger.view().nodes.get(&"n0".into()).expect("it has joined").info.address.clone();
    cluster.ledger.join(info("n1", own, Roles::ALL));
    let refusal = cluster.ask(0, "refused").await.expect_err("it is on one disk").to_string();
    assert!(refusal.contains("that address leads to n0"), "{refusal}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_is_read_whole_while_nothing_can_be_stored() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask(0, "stored").await?;
    cluster.log(4).collect().await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    cluster.ask_n0_and_n1_alone("spooled").await?;
    assert_eq!(cluster.summary().await?, of(&["stored", "spooled"], &[]));
    assert_eq!(cluster.read(Filter::default(), Some(1)).await?.0[0].request, "spooled");

    cluster.stop(0).await;
    cluster.stop(1).await;
    cluster.ask(2, "late").await?;
    assert_eq!(cluster.summary().await?, of(&["stored", "late"], &["n0", "n1"]));
    cluster.start(0).await?;
    cluster.start(1).await?;
    cluster.store.is_full.store(false, Ordering::Relaxed);
    assert_eq!(cluster.summary().await?, of(&["stored", "spooled", "late"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_long_after_a_node_fell_silent_is_no_loss_when_its_disk_is() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.stop(1).await;
    cluster.ask(3, "kept").await?;
    cluster.log(4).collect().await?;
    cluster.restart(0, |_| Ok(())).await?;
    fs::remove_dir_all(cluster.spool(1))?;
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_after_a_node_went_down_is_no_loss_though_nothing_was_asked_in_between() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.take_down(1).await?;
    let revision = cluster.ledger.view().revision;
    cluster.log(4).collect().await?;
    assert_eq!(cluster.ledger.view().revision, revision, "an idle log commits nothing");
    cluster.restart(0, |_| Ok(())).await?;
    assert_eq!(cluster.summary().await?, of(&[], &[]));
    fs::remove_dir_all(cluster.spool(1))?;
    cluster.start(1).await?;
    assert_eq!(cluster.summary().await?, of(&[], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loss_is_named_after_a_node_was_out_of_reach_for_a_while() -> Result<()> {
    for (is_busy, is_collected_again) in [(true, true), (false, false)] {
        let mut cluster = Cluster::new().await?;
        let address = |name: &str| cluster.ledger.view().nodes.get(&name.into()).expect("joined").info.address.clone();
        let (wrong, right) = (address("n0"), address("n1"));
        cluster.ledger.join(info("n1", wrong, Roles::ALL));
        if is_busy {
            cluster.plant(3, &[entry(1, "kept".into())])?;
        }
        cluster.log(4).collect().await?;
        cluster.ledger.join(info("n1", right, Roles::ALL));
        if is_collected_again {
            cluster.log(4).collect().await?;
        }
        undo_a_copy_unseen(&mut cluster, "lost").await?;
        cluster.restart(1, fs::remove_dir_all).await?;
        assert_eq!(cluster.summary().await?, of(if is_busy { &["kept"] } else { &[] }, &["n1"]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_is_given_no_entry_until_its_loss_would_be_named() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.take_down(1).await?;
    cluster.start(1).await?;
    assert!(!cluster.log(1).is_ready(&cluster.ledger.view()).await);
    cluster.take_image(0)?;
    assert!(cluster.ask_n0_and_n1_alone("refused").await.is_err(), "n1 took an entry");
    for nth in 2..5 {
        cluster.start(nth).await?;
    }
    cluster.ask(1, "kept").await?;
    cluster.restart(0, back_to_image).await?;
    cluster.restart(1, fs::remove_dir_all).await?;
    let (requests, losses) = cluster.summary().await?;
    assert!(requests.contains(&"kept".into()) && losses.is_empty(), "{requests:?} {losses:?}");

    undo_a_copy_unseen(&mut cluster, "lost").await?;
    cluster.restart(1, fs::remove_dir_all).await?;
    assert_eq!(cluster.summary().await?.1, ["n1"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_beside_full_stores_takes_entries_again() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.take_down(1).await?;
    cluster.ask(3, "early").await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    cluster.start(1).await?;
    let collecting = tokio::spawn(cluster.log(0).clone().maintain());
    let ready = async {
        while !cluster.log(1).is_ready(&cluster.ledger.view()).await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), ready).await?;
    collecting.abort();
    cluster.ask_n0_and_n1_alone("late").await?;
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_full_stores_a_restart_and_later_lost_disks_lose_nothing_and_name_nothing() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    undo_a_copy_unseen(&mut cluster, "kept").await?;
    for nth in [1, 0, 1, 0] {
        assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
        cluster.restart(nth, fs::remove_dir_all).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));

    let asked = Timestamp::now();
    cluster.ask_n0_and_n1_alone("lost").await?;
    cluster.summary().await?;
    for nth in 0..2 {
        cluster.restart(nth, fs::remove_dir_all).await?;
    }
    cluster.store.is_full.store(false, Ordering::Relaxed);
    let (entries, losses) = cluster.read(Filter::default(), None).await?;
    assert!(entries.is_empty() && losses.len() == 2, "{entries:?} {losses:?}");
    assert!(losses.iter().all(|loss| loss.since < Some(asked) && asked < loss.until));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_full_stores_a_lone_entry_is_copied_to_whichever_spool_has_room() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.take_down(3).await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    [1, 2, 4].into_iter().try_for_each(|nth| cluster.set_full(nth, true))?;
    assert!(cluster.ask(0, "refused").await.is_err());
    cluster.start(3).await?;
    cluster.summary().await?;
    assert!(cluster.is_ready(3).await);
    cluster.ask(0, "answered").await?;
    cluster.restart(0, fs::remove_dir_all).await?;
    assert_eq!(cluster.summary().await?, of(&["refused", "answered"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_cannot_be_copied_keeps_no_node_out_and_its_loss_is_still_named() -> Result<()> {
    type Fault = fn(PathBuf) -> std::io::Result<()>;
    let (wipe, image): (Fault, Fault) = (fs::remove_dir_all, back_to_image);
    for (first, second, named) in [(wipe, wipe, &["n0", "n1"][..]), (wipe, image, &["n1"]), (image, wipe, &["n0"])] {
        let mut cluster = Cluster::of(2).await?;
        cluster.store.is_full.store(true, Ordering::Relaxed);
        (0..2).try_for_each(|nth| cluster.take_image(nth))?;
        cluster.ask(0, "lone").await?;
        cluster.restart(1, first).await?;
        cluster.set_full(1, true)?;
        for added in 2..4 {
            cluster.nodes.push(None);
            cluster.set_full(added, true)?;
            cluster.start(added).await?;
            assert_eq!(cluster.summary().await?, of(&["lone"], &[]));
            assert!(cluster.is_ready(1).await && cluster.is_ready(added).await);
        }
        cluster.restart(0, second).await?;
        for _ in 0..2 {
            assert_eq!(cluster.summary().await?, of(&[], named));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_full_stores_a_damaged_line_keeps_no_node_out() -> Result<()> {
    let mut cluster = Cluster::of(2).await?;
    cluster.store.is_full.store(true, Ordering::Relaxed);
    cluster.ask(0, "select 2").await?;
    cluster.alter(0, "select 2", |content| content.replace("select 2", "select 3"))?;
    cluster.nodes.push(None);
    cluster.start(2).await?;
    assert_eq!(cluster.summary().await?, of(&["select 2"], &[]));
    assert!(cluster.is_ready(2).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spool_whose_folder_is_removed_takes_entries_again_without_a_restart() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    fs::remove_dir_all(cluster.spool(0))?;
    cluster.ask(0, "early").await?;
    assert_eq!(cluster.summary().await?, of(&["early"], &[]));
    cluster.ask(0, "late").await?;
    cluster.alter(0, "late", |content| content)?;
    assert_eq!(cluster.summary().await?, of(&["early", "late"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_lacks_room_just_while_fewer_than_two_spools_have_any() -> Result<()> {
    let cluster = Cluster::of(3).await?;
    let _upkeep = tokio::task::JoinSet::from_iter((0..3).map(|nth| cluster.log(nth).clone().maintain()));
    let lacks_room = async |nth| cluster.log(nth).lacks_room(&cluster.ledger.view()).await;
    (1..3).try_for_each(|nth| cluster.set_full(nth, true))?;
    assert!(cluster.ask(0, "refused").await.is_err());
    eventually("it seems to have room", async || lacks_room(0).await && lacks_room(1).await).await;
    cluster.set_full(2, false)?;
    eventually("it still lacks room", async || !lacks_room(0).await && !lacks_room(1).await).await;
    cluster.ask(1, "answered").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_is_followed_by_a_collection_at_once() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    undo_a_copy_unseen(&mut cluster, "kept").await?;
    let (view, collecting) = (cluster.ledger.view(), tokio::spawn(cluster.log(0).clone().maintain()));
    let collected = async {
        while cluster.ledger.view().query_log.spools.round == view.query_log.spools.round {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    // Sooner than the interval of 10 s.
    tokio::time::timeout(std::time::Duration::from_secs(9), collected).await?;
    collecting.abort();
    cluster.restart(1, fs::remove_dir_all).await?;
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn another_node_collects_if_the_collector_is_up_and_does_not() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(1, "kept").await?;
    let standing_in = tokio::spawn(cluster.log(1).clone().maintain());
    let collected = async {
        while cluster.ledger.view().query_log.pieces.is_empty() {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), collected).await.expect("nobody collects");
    standing_in.abort();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_cut_from_the_leader_leaves_the_collection_to_others() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(1, "kept").await?;
    let vitals = cluster.ledgers[&0].vitals();
    vitals.set_cut_from_leader(true);
    let collector = tokio::spawn(cluster.log(0).clone().maintain());
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert!(cluster.ledger.view().query_log.pieces.is_empty());
    vitals.set_cut_from_leader(false);
    while cluster.ledger.view().query_log.pieces.is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    collector.abort();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_not_ready_while_the_last_collection_has_missed_it() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    let log = cluster.log(1).clone();
    assert!(cluster.is_ready(1).await);
    cluster.take_down(1).await?;
    assert!(!log.is_ready(&cluster.ledger.view()).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restarting_every_node_loses_nothing_and_says_so() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask(0, "kept").await?;
    for nth in 0..5 {
        cluster.restart(nth, |_| Ok(())).await?;
    }
    assert_eq!(cluster.summary().await?, of(&["kept"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_nodes_leave_a_loss_that_outlives_a_restore_and_log_elsewhere() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    cluster.ask_n0_and_n1_alone("lost").await?;
    for node in ["n0", "n1"] {
        cluster.ledger.apply(Command::RemoveNode { node: node.into(), force: true })?;
    }
    cluster.ask(0, "after its removal").await?;
    assert_eq!(cluster.summary().await?, of(&["after its removal"], &["n0", "n1"]));

    let (backup, restored) = (cluster.dir.path().join("backup"), Cluster::new().await?);
    let text = cluster.text(json::QUERY_LOG, Filter::default(), None).await?;
    for cut in 0..text.len() {
        assert!(json::read(&text[..cut], json::QUERY_LOG, |_| Ok(())).is_err());
    }
    fs::write(&backup, text)?;
    json::restore(&backup, Timestamp::now(), &[restored.spool(0), restored.spool(1)])?;
    let (entries, mut losses) = restored.read(Filter::default(), None).await?;
    assert_eq!(losses.extract_if(.., |loss| loss.is_restore_gap()).count(), 1);
    assert_eq!((entries, losses), cluster.read(Filter::default(), None).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_log_is_a_loss_until_one_copy_is_read_whole_and_its_gap_stays_one() -> Result<()> {
    let old = Cluster::of(2).await?;
    for question in ["first", "second"] {
        old.ask(0, question).await?;
    }
    let (backup, began) = (old.dir.path().join("backup"), Timestamp::now());
    fs::write(&backup, old.text(json::QUERY_LOG, Filter::default(), None).await?)?;
    let now = Timestamp::now();

    let new = Cluster::founded(3, Genesis { restored: Some(now), ..Genesis::default() }).await?;
    let founded = new.ledger.view().query_log.spools.began.expect("it has been collected");
    assert_eq!(new.read(Filter::default(), None).await?, (Vec::new(), vec![Loss::uncollected(founded)]));
    json::restore(&backup, now, &[new.spool(0)])?;
    new.alter(0, "first", |content| content.replace("first", "worst"))?;
    let (entries, losses) = new.read(Filter::default(), None).await?;
    assert_eq!((entries.len(), losses), (1, vec![Loss::uncollected(founded)]));

    json::restore(&backup, now, &[new.spool(1)])?;
    for is_full in [true, false, false] {
        new.store.is_full.store(is_full, Ordering::Relaxed);
        let (entries, losses) = new.read(Filter::default(), None).await?;
        let [Loss { since: Some(since), until, .. }] = losses[..] else { panic!("{losses:?}") };
        assert!(entries.len() == 2 && began - SignedDuration::from_secs(6) < since && since < now && now < until);
        assert_eq!(until, founded);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_is_allowed_on_one_spool() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    for nth in 0..4 {
        cluster.stop(nth).await;
    }
    assert!(cluster.ask(4, "refused").await.is_err());
    let (entries, _) = cluster.read(Filter::default(), None).await?;
    assert!(matches!(&entries[..], [Entry { error: Some(_), .. }]), "{entries:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_has_one_entry_with_its_real_end() -> Result<()> {
    let cluster = Cluster::new().await?;
    let begin = async |text: &str| {
        let mut request = cluster.log(0).request("ana", text.into());
        request.begin(None).await.map(|()| request)
    };
    let (whole, failed, left, _sending) =
        (begin("whole").await?, begin("failed").await?, begin("left").await?, begin("sending").await?);
    // The starts are now in one piece, and the ends will be in another.
    cluster.log(4).collect().await?;
    whole.end(Ok(()));
    failed.end(Err("division by zero".into()));
    drop((left, cluster.log(0).request("ana", "left early".into())));

    let (entries, _) = cluster.read(Filter::default(), None).await?;
    let ends =
        entries.iter().map(|entry| (&*entry.request, entry.unfinished, entry.error.as_ref().map(|error| &error[..15])));
    let expected = [
        ("whole", false, None),
        ("failed", false, Some("division by zer")),
        ("left", false, Some("the client left")),
        ("sending", true, Some("no end is recor")),
        ("left early", false, Some("the client left")),
    ];
    assert_eq!(Vec::from_iter(ends), expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_merge_and_the_newest_entry_costs_one_frame() -> Result<()> {
    let (cluster, mut all) = (Cluster::new().await?, Vec::new());
    for round in 0..70 {
        let entries =
            Vec::from_iter((0..300).map(|nth| entry(round * 300 + nth, format!("{:x}", rand::random::<u128>()))));
        (0..2).try_for_each(|nth| cluster.plant(nth, &entries))?;
        all.extend(entries);
        let before = cluster.ledger.view().revision.0;
        cluster.log(0).collect().await?;
        assert_eq!(cluster.ledger.view().revision.0 - before, 2);
        cluster.log(0).compact().await?;
    }
    let view = cluster.ledger.view();
    assert!(view.query_log.pieces.len() <= 14, "{}", view.query_log.pieces.len());
    assert_eq!(view.files.all().len(), view.query_log.pieces.len());

    let newest = Filter { until: Some(all[10_000].time), ..Filter::default() };
    cluster.store.bytes_read.store(0, Ordering::Relaxed);
    assert_eq!(cluster.read(newest, Some(1)).await?.0, all[9_999..10_000]);
    let read = cluster.store.bytes_read.load(Ordering::Relaxed);
    assert!(read < 100_000 && read < view.files.bytes / 8, "{read} of {}", view.files.bytes);
    assert_eq!(cluster.read(Filter::default(), None).await?, (all, Vec::new()));
    assert_eq!(cluster.ledger.view().revision, view.revision, "an idle log commits nothing");
    assert!(fs::read_dir(cluster.spool(0))?.count() <= 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_window_is_exact_over_large_entries_wrong_clocks_and_merges() -> Result<()> {
    let (cluster, mut all) = (Cluster::new().await?, Vec::new());
    for round in 0..8 {
        let entries = Vec::from_iter((0..6).map(|nth| entry(nth * 8 + round, "x".repeat(500_000))));
        cluster.plant(0, &entries)?;
        cluster.log(0).collect().await?;
        all.extend(entries);
    }
    all.sort_by_key(|entry| entry.time);

    let view = Arc::downgrade(&cluster.ledger.view());
    let mut stalled = cluster.log(4).read(Filter::default(), None).await?;
    let mut read = stalled.next_page().await.expect("a page");
    assert!(read.len() < all.len() / 2);
    cluster.log(0).compact().await?;
    assert_eq!((view.strong_count(), cluster.ledger.view().query_log.pieces.len()), (0, 1));
    while let Some(page) = stalled.next_page().await {
        read.extend(page);
    }
    assert!(read == all);

    for (user, window, limit) in [(None, 0..47, 0), (None, 2..45, 40), (None, 0..47, 100), (Some("user-1"), 5..40, 3)] {
        let (since, until) = (Some(all[window.start].time), Some(all[window.end].time));
        let expected =
            Vec::from_iter(all[window].iter().filter(|entry| user.is_none_or(|user| user == entry.user)).cloned());
        let (entries, _) = cluster.read(Filter { user: user.map(String::from), since, until }, Some(limit)).await?;
        assert!(entries == expected[expected.len().saturating_sub(limit)..], "{user:?} {limit}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_cannot_be_read_is_a_loss_of_its_own_period() -> Result<()> {
    let cluster = Cluster::new().await?;
    let entries = [10, 20, 30].map(|second| entry(second, second.to_string()));
    for piece in [&entries[..2], &entries[2..]] {
        cluster.plant(0, piece)?;
        cluster.log(0).collect().await?;
    }
    cluster.store.files.lose(*cluster.ledger.view().query_log.pieces.keys().next().expect("a piece"));
    let (read, losses) = cluster.read(Filter::default(), None).await?;
    assert_eq!((&read[..], losses.len()), (&entries[2..], 1));
    assert_eq!((losses[0].since, losses[0].until), (Some(entries[0].time), entries[1].time));
    assert_eq!(cluster.read(Filter { since: Some(entries[2].time), ..Filter::default() }, None).await?.1, []);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_new_spool_is_ready_only_once_that_has_been_collected() -> Result<()> {
    let mut cluster = Cluster::of(3).await?;
    let is_ready = async |cluster: &Cluster, nth| cluster.log(nth).is_ready(&cluster.ledger.view()).await;
    cluster.ask(0, "before").await?;
    cluster.restart(0, |_| Ok(())).await?;
    cluster.restart(1, fs::remove_dir_all).await?;
    // As a restore leaves it: the ledger has never heard of this spool, which holds the backup's log.
    cluster.nodes.push(None);
    cluster.start(3).await?;
    cluster.plant(3, &[entry(1, "restored".into())])?;

    cluster.store.is_full.store(true, Ordering::Relaxed);
    assert!(cluster.log(0).collect().await.is_err());
    assert!(is_ready(&cluster, 0).await && !is_ready(&cluster, 1).await && !is_ready(&cluster, 3).await);
    cluster.store.is_full.store(false, Ordering::Relaxed);
    cluster.log(0).collect().await?;
    assert!(is_ready(&cluster, 1).await && is_ready(&cluster, 3).await);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "nothing was lost")]
async fn known_issue_a_disk_replaced_during_a_total_restart_is_named_as_a_loss() {
    let mut cluster = Cluster::of(2).await.unwrap();
    cluster.ask(0, "kept").await.unwrap();
    cluster.restart(0, fs::remove_dir_all).await.unwrap();
    cluster.restart(1, |_| Ok(())).await.unwrap();
    let (requests, losses) = cluster.summary().await.unwrap();
    assert_eq!(requests, ["kept"]);
    assert!(losses.is_empty(), "nothing was lost");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_clock_is_wrong_or_is_set_logs_by_the_others() -> Result<()> {
    static HOURS_AHEAD: AtomicI64 = AtomicI64::new(0);
    let clock = || Timestamp::now() + SignedDuration::from_hours(HOURS_AHEAD.load(Ordering::Relaxed));
    let (mut cluster, began) = (Cluster::of(3).await?, Timestamp::now());
    cluster.stop(0).await;
    cluster.start_with_clock(0, clock).await?;
    for hours in [24, -24, 0] {
        HOURS_AHEAD.store(hours, Ordering::Relaxed);
        cluster.ask(0, "by a wrong clock").await?;
        cluster.ask(1, "beside it").await?;
    }
    let margin = SignedDuration::from_mins(1);
    let meanwhile = Filter { since: Some(began - margin), until: Some(Timestamp::now() + margin), user: None };
    assert_eq!(cluster.read(meanwhile, None).await?.0.len(), 6);
    Ok(())
}

/// A node that has run out of files cannot open it either.
#[tokio::test(flavor = "multi_thread")]
async fn a_moment_in_which_a_spools_folder_cannot_be_opened_is_no_loss() -> Result<()> {
    let cluster = Cluster::new().await?;
    cluster.ask(0, "first").await?;
    let aside = |nth| cluster.spool(nth).with_extension("aside");
    (0..5).try_for_each(|nth| fs::rename(cluster.spool(nth), aside(nth)))?;
    cluster.ask(0, "second").await?;
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    (0..5).try_for_each(|nth| fs::rename(aside(nth), cluster.spool(nth)))?;
    assert_eq!(cluster.summary().await?, of(&["first", "second"], &[]));
    Ok(())
}

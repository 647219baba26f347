//! The record of who asked what, at which bound.
//!
//! An entry is written to the node's spool before its answer is sent. Every few seconds the spool is moved into the
//! store, where it has the same copies as everything else.

use anyhow::{Context, Result};
use bytes::Bytes;
use corvid::{B256, Height};
use futures::future::join_all;
use ledger::{FileId, Grant, Ledger, NodeName, Task, View, Work};
use net::{Call, Peers, Routes, durable};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use store::{Priority, Store};

/// The entries that a lost disk can take with it.
const ARCHIVE_INTERVAL: Duration = Duration::from_secs(2);

/// A piece is rewritten with new entries until it is this large, so that the catalogue does not fill with small ones.
const PIECE_BYTES: usize = 256 << 10;

const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// JSON lines. The number is the format's version, here and in the store, where they are compressed with zstd.
const SPOOL: &str = "spool-1.jsonl";

/// The spool while it is being archived.
const OUTGOING: &str = "outgoing-1.jsonl";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
#[schema(as = LogEntry)]
pub struct Entry {
    /// By the node's clock.
    #[schema(value_type = String)]
    pub time: jiff::Timestamp,
    /// Tells equal questions apart, and an entry that was archived twice from two entries.
    pub nonce: u32,
    pub node: String,
    pub user: String,
    pub request: String,
    pub block: Option<Height>,
    #[schema(value_type = Option<String>)]
    pub block_hash: Option<B256>,
    pub certified: Option<bool>,
    pub funds_version: Option<u64>,
    pub decoder_version: Option<u64>,
    pub error: Option<String>,
}

/// Asks a node to archive its spool now.
#[derive(Serialize, Deserialize)]
struct Flush;

impl Call for Flush {
    const NAME: &'static str = "query-log/flush";
    type Reply = Result<(), String>;
}

pub struct QueryLog {
    dir: PathBuf,
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    peers: Peers,
    spool: parking_lot::Mutex<File>,
    /// The piece that this process wrote last. Holding the lock is the right to archive.
    open_piece: tokio::sync::Mutex<Option<(FileId, Bytes)>>,
}

impl QueryLog {
    /// Leaves a backup's entries where the node will archive them.
    pub fn restore(dir: &Path, entries: &[Entry]) -> Result<()> {
        durable::create_dir(dir)?;
        Ok(durable::write(&dir.join(SPOOL), &entries.iter().flat_map(line).collect::<Vec<u8>>())?)
    }

    pub fn start(
        dir: PathBuf,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: Peers,
        routes: &mut Routes,
    ) -> Result<Arc<Self>> {
        durable::create_dir(&dir)?;
        let spool = open_spool(&dir)?.into();
        let log = Arc::new(Self { dir, ledger, store, peers, spool, open_piece: Default::default() });
        let (flushed, timed) = (log.clone(), log.clone());
        routes.handle(move |Flush| {
            let log = flushed.clone();
            async move { log.archive().await.map_err(|error| format!("{error:#}")) }
        });
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(ARCHIVE_INTERVAL).await;
                if let Err(error) = timed.archive().await {
                    tracing::warn!(error = format!("{error:#}"), "could not archive the query log yet");
                }
            }
        });
        Ok(log)
    }

    /// Notes a request and how it ended. An answer that cannot be noted must not be sent.
    pub fn record(&self, user: &str, request: String, outcome: Result<Option<&query::Stamp>, String>) -> Result<()> {
        let stamp = outcome.as_ref().ok().copied().flatten();
        let entry = Entry {
            time: jiff::Timestamp::now(),
            nonce: rand::random(),
            node: self.ledger.vitals().node().to_string(),
            user: user.to_owned(),
            request,
            block: stamp.and_then(|stamp| stamp.block),
            block_hash: stamp.and_then(|stamp| stamp.block_hash),
            certified: stamp.map(|stamp| stamp.certified),
            funds_version: stamp.map(|stamp| stamp.funds_version.0),
            decoder_version: stamp.map(|stamp| stamp.decoder_version.0),
            error: outcome.err(),
        };
        self.spool.lock().write_all(&line(&entry)).context("this node cannot write its query log")
    }

    /// Every entry in order of time, with those still in the spools of nodes that are up.
    pub async fn entries(&self) -> Result<Vec<Entry>> {
        let view = self.ledger.view();
        let flush = async |name: &NodeName, address| {
            let flushed = self.peers.call(address, &Flush, FLUSH_TIMEOUT).await.map_err(|error| error.to_string());
            flushed.flatten().map_err(|error| anyhow::anyhow!("{name} could not archive its query log: {error}"))
        };
        let nodes =
            view.nodes.iter().filter(|node| node.health.up && (node.info.roles.query || node.info.roles.ledger));
        join_all(nodes.map(|node| flush(&node.info.name, &node.info.address)))
            .await
            .into_iter()
            .collect::<Result<()>>()?;
        self.read_pieces(&self.ledger.confirmed_view().await?).await
    }

    async fn read_pieces(&self, view: &View) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        // A piece whose every copy is lost is gone for good, and must not take the rest of the log with it.
        for file in view.query_log.iter().filter_map(|&id| view.files.get(id)).filter(|file| !file.copies.is_empty()) {
            let lines = zstd::decode_all(&self.store.read_all(file).await?[..])?;
            // A crash or a full disk can cut a line short. Its answer was never sent.
            entries.extend(
                lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice::<Entry>(line).ok()),
            );
        }
        entries.sort_unstable();
        entries.dedup();
        Ok(entries)
    }

    async fn archive(&self) -> Result<()> {
        let mut open_piece = self.open_piece.lock().await;
        let outgoing = self.dir.join(OUTGOING);
        if outgoing.exists() {
            self.store_outgoing(&outgoing, &mut open_piece).await?;
        }
        {
            let mut spool = self.spool.lock();
            if spool.metadata()?.len() == 0 {
                return Ok(());
            }
            fs::rename(self.dir.join(SPOOL), &outgoing)?;
            match open_spool(&self.dir) {
                Ok(fresh) => *spool = fresh,
                Err(error) => return fs::rename(&outgoing, self.dir.join(SPOOL)).and(Err(error)).map_err(Into::into),
            }
        }
        self.store_outgoing(&outgoing, &mut open_piece).await
    }

    async fn store_outgoing(&self, outgoing: &Path, open_piece: &mut Option<(FileId, Bytes)>) -> Result<()> {
        let (replaces, earlier) = open_piece.take().filter(|(_, bytes)| bytes.len() < PIECE_BYTES).unzip();
        let mut bytes = Vec::from(earlier.unwrap_or_default());
        tokio::task::block_in_place(|| zstd::stream::copy_encode(File::open(outgoing)?, &mut bytes, 1))?;
        let bytes = Bytes::from(bytes);
        let grant = Grant::acquire(&self.ledger, Some(Task::Archive)).await?;
        let piece = grant.next_name();
        let files = self.store.put(vec![(piece, bytes.clone())], Priority::Bulk).await?;
        grant.commit(files, Work::Archive { piece, replaces }).await?;
        *open_piece = Some((piece, bytes));
        Ok(fs::remove_file(outgoing)?)
    }
}

fn open_spool(dir: &Path) -> std::io::Result<File> {
    File::options().create(true).append(true).open(dir.join(SPOOL))
}

/// The line break comes first, so that an entry never joins one that was cut short.
fn line(entry: &Entry) -> Vec<u8> {
    let mut line = vec![b'\n'];
    serde_json::to_writer(&mut line, entry).expect("an entry is plain data");
    line
}
